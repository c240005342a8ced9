//! The flags that every role takes, and checks for those that several do.

use std::path::PathBuf;

use bytesize::ByteSize;
use freshet_log::LogOptions;

use crate::credentials::CredentialArgs;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's data directory, which is made if it is missing
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,

    /// What status and the dashboard call this node; no two may share a name [default: its peer address]
    #[arg(long)]
    pub name: Option<String>,

    /// Where other nodes connect
    #[arg(long, value_name = "ADDR")]
    pub peer_listen: String,

    /// Where the dashboard, /health, /status, /cluster and /metrics are served
    #[arg(long, value_name = "ADDR")]
    pub http: String,

    /// Where the node is. It is shown in the status, and decides nothing
    #[arg(long, value_name = "NAME")]
    pub region: Option<String>,

    /// How much log, and how much of finished spools, to keep for followers that are behind [default: a quarter of the free disk, or 1GB on a voter]
    #[arg(long, value_name = "SIZE")]
    pub retain: Option<ByteSize>,

    /// Take no more writes while less than this is free on the disk [default: 256MB, or 1/8 of a small disk]
    #[arg(long, value_name = "SIZE")]
    pub reserve: Option<ByteSize>,

    #[command(flatten)]
    pub credentials: CredentialArgs,

    /// Do without credentials for other users of this machine, beyond loopback, or after having had them, so that anyone who can connect may do anything
    #[arg(long)]
    pub insecure: bool,

    /// The size of one file of the log
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    pub segment_size: Option<ByteSize>,
}

impl NodeArgs {
    pub fn retain_bytes(&self) -> Option<u64> {
        self.retain.map(|size| size.as_u64())
    }

    pub fn log_options(&self) -> LogOptions {
        self.segment_size.map_or_else(LogOptions::default, |size| LogOptions { segment_bytes: size.as_u64() })
    }
}

/// For clap: a memory budget. Below some number of megabytes, a role cannot keep to it.
pub fn at_least<const MEGABYTES: u64>(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    if size < ByteSize::mb(MEGABYTES) {
        return Err(format!("a node cannot keep within so little; give at least {MEGABYTES}MB"));
    }
    Ok(size)
}

/// For clap: another node's `--peer-listen`. It is not resolved here, since that node may not exist yet.
pub fn peer_address(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    if text.contains("://") {
        return Err("only a decoder's --source may be a URL; give a Freshet node's --peer-listen address");
    }
    // An address is logged, so nothing that may hold a password must pass for one.
    let is_host =
        |host: &str| !host.is_empty() && !host.contains(['@', '=', ',', ';']) && !host.contains(char::is_whitespace);
    match text.rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<u16>().is_ok() => Ok(text.to_owned()),
        _ => Err("give a host and a port, as in 127.0.0.1:7500"),
    }
}
