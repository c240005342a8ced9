//! `freshet primary`

use anyhow::ensure;
use bytesize::ByteSize;
use sysinfo::System;

use crate::node::{LimitArgs, NodeArgs, at_least, member, peer_address};

/// Reports and sessions get one part in this many of `--memory`.
const REPORT_MEMORY_DIVISOR: u64 = 4;

const EXAMPLES: &str = "\
With --decoders, a primary answers only once every one of them has. If one holds more than this directory does, it
first catches up as a replica. If another node has been promoted, it stays a replica.

Examples:
  freshet primary --init --data p --listen 127.0.0.1:7400 --peer-listen 127.0.0.1:7500 --http 127.0.0.1:7600
  freshet primary --init --data p --decoders 127.0.0.1:7511,127.0.0.1:7512 \\
      --listen 127.0.0.1:7400 --peer-listen 127.0.0.1:7500 --http 127.0.0.1:7600
  freshet primary --config primary.toml --memory 16GB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// Where SQL clients connect
    #[arg(long, value_name = "ADDR")]
    listen: String,

    /// Make a new database if the directory and every decoder are empty
    #[arg(long)]
    init: bool,

    /// The most that the whole process keeps resident. A quarter of it is for reports and connections [default: a quarter of the machine's, between 1GB and 4GB]
    #[arg(long, value_name = "SIZE", value_parser = at_least::<256>)]
    memory: Option<ByteSize>,

    /// The --peer-listen addresses of the decoders, any one of which holds the second copy of a commit
    #[arg(long, value_name = "ADDR,ADDR", value_delimiter = ',', value_parser = peer_address)]
    decoders: Vec<String>,

    /// How many disks hold a commit before it is acknowledged [default: 2 with --decoders, else 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=2))]
    commit_copies: Option<u8>,

    /// One of --decoders that is gone for good, and is not to be waited for
    #[arg(long, value_name = "ADDR", value_delimiter = ',', value_parser = peer_address)]
    lost: Vec<String>,

    /// The size from which a transaction is streamed while it is open
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    large_transaction: Option<ByteSize>,

    #[command(flatten)]
    limits: LimitArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    ensure!(
        args.commit_copies != Some(2) || !args.decoders.is_empty(),
        "the second copy of a commit is a decoder's; name them with --decoders, or pass --commit-copies 1"
    );
    let memory = args.memory.unwrap_or_else(default_memory);
    let report_memory = ByteSize(memory.as_u64() / REPORT_MEMORY_DIVISOR);
    let mut options = member::options(&args.node, memory - report_memory);
    options.is_founder = true;
    options.decoders = member::remaining_decoders(args.decoders, &args.lost)?;
    options.primary.init = args.init;
    options.primary.two_copies = args.commit_copies != Some(1);
    if let Some(size) = args.large_transaction {
        options.primary.large_bytes = size.as_u64();
    }
    member::run(&args.node, &args.listen, &args.limits, report_memory, options).await
}

/// Unlike a follower, a primary reads a row before it writes it, so its speed on a large store depends on its cache.
fn default_memory() -> ByteSize {
    let machine_bytes = System::new().map_or(0, |mut system| {
        system.refresh_memory();
        system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory)
    });
    ByteSize(machine_bytes / 4).clamp(ByteSize::gb(1), ByteSize::gb(4))
}
