//! `freshet primary`

use std::sync::Arc;

use anyhow::ensure;
use bytesize::ByteSize;
use freshet_primary::{Primary, PrimaryOptions};
use freshet_types::status::Role;

use crate::node::{Node, NodeArgs, peer_address, sql_options};

/// Reports get one part in this many of `--memory`.
const REPORT_MEMORY_DIVISOR: u64 = 4;

const EXAMPLES: &str = "\
Examples:
  freshet primary --init --data p --listen 127.0.0.1:7400 --peer-listen 127.0.0.1:7500 --http 127.0.0.1:7600
  freshet primary --config primary.toml --memory 4GB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// Where SQL clients connect
    #[arg(long, value_name = "ADDR")]
    listen: String,

    /// Make a new database if the folder holds none
    #[arg(long)]
    init: bool,

    /// The most that the whole process keeps resident. A quarter of it is for reports
    #[arg(long, value_name = "SIZE", default_value = "1GB")]
    memory: ByteSize,

    /// The decoders that could hold a second copy of each commit
    #[arg(long, value_name = "ADDR,ADDR", value_delimiter = ',', value_parser = peer_address)]
    decoders: Vec<String>,

    /// How many disks hold a commit before it is acknowledged; only 1 so far [default: 2 with --decoders, else 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=2))]
    commit_copies: Option<u8>,

    /// A decoder that will not come back; not supported yet
    #[arg(long, value_name = "ADDR")]
    lost: Option<String>,

    /// The size from which a transaction is streamed while it is open
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    large_transaction: Option<ByteSize>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    require_one_copy(args.commit_copies.unwrap_or(if args.decoders.is_empty() { 1 } else { 2 }))?;
    ensure!(args.lost.is_none(), "--lost is not supported yet, as the primary waits for no decoder; leave it out");

    let report_memory = ByteSize(args.memory.as_u64() / REPORT_MEMORY_DIVISOR);
    let defaults = PrimaryOptions::new(args.node.data.clone());
    let options = PrimaryOptions {
        init: args.init,
        memory_bytes: (args.memory - report_memory).as_u64(),
        retain_bytes: args.node.retain.as_u64(),
        large_bytes: args.large_transaction.map_or(defaults.large_bytes, |size| size.as_u64()),
        log: args.node.log_options(),
        ..defaults
    };

    let node = Node::open(Role::Primary, &args.node, args.memory, Primary::status)?;
    let clients = node.listen("--listen", &args.listen)?;
    let peers = node.listen("--peer-listen", &args.node.peer_listen)?;
    let primary = Primary::start(&node.env, options).await?;
    let peers = primary.serve_peers(peers);
    let sql = sql_options(&args.node.data, report_memory);
    let sessions = freshet_sql::serve(&node.env, clients, Arc::new(primary.clone()), sql)?;

    let primary = node.run_until_signal(primary).await;
    sessions.stop().await;
    primary.stop().await?;
    peers.stop().await;
    Ok(())
}

pub fn require_one_copy(commit_copies: u8) -> anyhow::Result<()> {
    ensure!(
        commit_copies == 1,
        "a second copy of each commit, on a decoder, is not supported yet; \
         pass --commit-copies 1 to acknowledge commits once they are on the primary's disk"
    );
    Ok(())
}
