//! `freshet primary`

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use freshet_net::status::Role;
use freshet_primary::{PrimaryOptions, StagingWait, Voter};

use crate::machine;
use crate::node::{LimitArgs, Node, NodeArgs, SqlPort, at_least, directory, peer_address, process};

/// Reports and sessions get one part in this many of `--memory`.
const REPORT_MEMORY_DIVISOR: u64 = 4;
/// The pages of the program itself count as resident, and a voter that has run reports has about this much of them.
const PROGRAM_BYTES: u64 = 80 << 20;

const EXAMPLES: &str = "\
Without --voters it is the only voter. Three voters elect a leader, which takes the writes, and lose nothing with
any one machine. A voter whose directory is empty, old or damaged catches up from the others by itself.

Examples:
  freshet primary --init --data p --listen 127.0.0.1:7400 --peer-listen 127.0.0.1:7500 --http 127.0.0.1:7600
  freshet primary --init --data v1 --voters v1:7500,v2:7500,v3:7500 --credentials secrets \\
      --listen v1:7400 --peer-listen v1:7500 --http v1:7600
  freshet primary --config primary.toml --memory 16GB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// Where SQL clients connect
    #[arg(long, value_name = "ADDR")]
    listen: String,

    /// Make a new database if every voter's directory is empty; otherwise this changes nothing
    #[arg(long)]
    init: bool,

    /// The most that the whole process keeps resident. A quarter of it is for reports and connections [default: a quarter of the machine's, between 1GB and 4GB]
    #[arg(long, value_name = "SIZE", value_parser = at_least::<256>)]
    memory: Option<ByteSize>,

    /// The --peer-listen addresses of all the voters, this one too. They say only where to find the group:
    /// `freshet voters` changes who belongs to it
    #[arg(long, value_name = "ADDR,ADDR", value_delimiter = ',', value_parser = peer_address)]
    voters: Vec<String>,

    /// Vote without first hearing from the other voters, whatever a follower holds. It is your word, for this one start, that the directory is
    /// just as this voter left it; if it is an older copy, commits may be lost
    #[arg(long)]
    trust_disk: bool,

    /// How long followers wait for a silent leader before they elect another; the same on every voter [default: 1s]
    #[arg(long, value_name = "TIME", help_heading = "Tuning", value_parser = election_timeout)]
    election_timeout: Option<Duration>,

    /// Hold a large transaction's COMMIT for up to this long, until the replicas have staged nearly all of it. Later
    /// commits then do not queue behind it on a slow replica [default: no wait]
    #[arg(long, value_name = "TIME", help_heading = "Tuning", value_parser = humantime::parse_duration)]
    wait_for_staging: Option<Duration>,

    /// The size from which a transaction is streamed while it is open
    #[arg(long, value_name = "SIZE", help_heading = "Tuning")]
    large_transaction: Option<ByteSize>,

    #[command(flatten)]
    limits: LimitArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    process::free_huge_blocks_at_once();
    let memory = args.memory.unwrap_or_else(machine::primary_memory);
    let query_memory = ByteSize(memory.as_u64() / REPORT_MEMORY_DIVISOR);
    let node = Node::open(Role::Primary, &args.node, memory, Voter::status)?;
    let sql = SqlPort::bind(&node, &args.node, &args.listen, &args.limits, query_memory)?;
    let peers = node.listen_for_peers(&args.node.peer_listen)?;
    let defaults = PrimaryOptions::new(&args.node.data);
    let monitor = node.monitor.clone();
    let slowest = Arc::new(move |xid| monitor.slowest_staged(xid));
    let options = PrimaryOptions {
        init: args.init,
        voters: args.voters,
        trust_disk: directory::may_trust(&args.node.data, args.trust_disk)?,
        election_timeout: args.election_timeout.unwrap_or(defaults.election_timeout),
        memory_bytes: (memory - query_memory).as_u64() - PROGRAM_BYTES,
        retain_bytes: args.node.retain_bytes().unwrap_or(freshet_stream::RETAIN_BYTES_MIN),
        large_bytes: args.large_transaction.map_or(defaults.large_bytes, |size| size.as_u64()),
        staging_wait: args.wait_for_staging.map(|limit| StagingWait { limit, slowest }),
        log: args.node.log_options(),
        gossip: Some(node.monitor.clone()),
        ..defaults
    };
    let voter = Voter::start(&node.env, options, peers)?;
    let sessions = sql.serve(voter.sessions())?;

    // A leader hands over first, so that the commits under way still get their replies.
    node.run_until_signal(voter).await.stop().await;
    sessions.stop().await;
    Ok(())
}

fn election_timeout(text: &str) -> Result<Duration, String> {
    let timeout = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_sane = (Duration::from_millis(100)..=Duration::from_secs(600)).contains(&timeout);
    if is_sane { Ok(timeout) } else { Err("give between 100ms and 10min".into()) }
}
