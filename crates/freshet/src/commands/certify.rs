//! `freshet certify`

use std::path::PathBuf;

const EXAMPLES: &str = "\
Add a user with `freshet user set`, copy the directory to every node, and start each with --credentials. Leave out
ca.key, which only this command needs. SQL clients need ca.crt alone.

On a directory that has been used, it keeps the authority and the users, and makes a new certificate for the nodes.
They can then be restarted with it one at a time.

Examples:
  freshet certify --credentials secrets
  freshet certify --credentials secrets --hosts db1.example.com,db2.example.com,10.0.0.7";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The directory to write, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    credentials: PathBuf,

    /// Every name and IP address by which SQL clients will reach a node, besides loopback's
    #[arg(long, value_name = "HOST,HOST", value_delimiter = ',')]
    hosts: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    freshet_net::credentials::certify(&args.credentials, &args.hosts)?;
    println!("The certificates in {} are good for ten years.", args.credentials.display());
    Ok(())
}
