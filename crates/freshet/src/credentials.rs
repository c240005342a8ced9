//! `--credentials`, for the nodes and for the commands that call their peer ports.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_net::credentials::Credentials;

#[derive(clap::Args)]
pub struct CredentialArgs {
    /// The cluster's directory from `freshet certify`. With it, nodes and SQL clients must prove who they are, over TLS
    #[arg(long = "credentials", id = "credentials", value_name = "DIR")]
    pub dir: Option<PathBuf>,
}

/// The real machine, with mutual TLS on its network if there are credentials.
pub fn env(dir: Option<&Path>) -> anyhow::Result<Env> {
    dir.map_or_else(|| Ok(Env::system()), |dir| Credentials::read(dir)?.secure(Env::system()))
}
