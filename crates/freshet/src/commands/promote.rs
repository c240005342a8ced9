//! `freshet promote`

use std::time::{Duration, Instant};

use anyhow::Context;

use crate::credentials::{self, CredentialArgs};
use crate::node::member::remaining_decoders;
use crate::node::peer_address;

const NOTICE_EVERY: Duration = Duration::from_secs(3);

const EXAMPLES: &str = "\
The replica fences every decoder, fetches whatever they hold that it lacks, and then takes writes at its own
--listen address. Decoders and replicas follow it by themselves. The old primary can acknowledge nothing more;
if it is running, or is started again, it becomes a replica. Asking twice is harmless.

Examples:
  freshet promote --replica 127.0.0.1:7501 --decoders 127.0.0.1:7511,127.0.0.1:7512
  freshet promote --replica r1:7500 --decoders d1:7500,d2:7500 --lost d2:7500";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The replica's --peer-listen address, as the decoders can reach it
    #[arg(long, value_name = "ADDR", value_parser = peer_address)]
    replica: String,

    /// The --peer-listen addresses of all the old primary's decoders, as the replica can reach them
    #[arg(long, value_name = "ADDR,ADDR", required = true, value_delimiter = ',', value_parser = peer_address)]
    decoders: Vec<String>,

    /// One of them that is gone for good. Commits that only it and the old primary held are lost
    #[arg(long, value_name = "ADDR", value_delimiter = ',', value_parser = peer_address)]
    lost: Vec<String>,

    #[command(flatten)]
    credentials: CredentialArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let (replica, decoders) = (args.replica, remaining_decoders(args.decoders, &args.lost)?);
    let mut noticed = Instant::now();
    let notice = |cause| {
        if noticed.elapsed() > NOTICE_EVERY {
            eprintln!("Waiting for {replica}: {cause}");
            noticed = Instant::now();
        }
    };
    let env = credentials::env(args.credentials.dir.as_deref())?;
    let promoted = freshet_member::promote(&env, &replica, decoders, notice).await;
    println!("{replica} is the primary, at {}.", promoted.with_context(|| format!("cannot promote {replica}"))?);
    Ok(())
}
