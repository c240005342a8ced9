//! `freshet replica`

use std::sync::Arc;

use bytesize::ByteSize;
use freshet_net::status::Role;
use freshet_replica::{Apply, Replica, ReplicaOptions, SOURCE_SILENCE_MAX};
use freshet_sql::indexes::{AddedIndex, IndexChoices, IndexPattern, Indexes};

use crate::machine;
use crate::node::{LimitArgs, Node, NodeArgs, SqlPort, at_least, directory, peer_address, process};

/// This much has room for the huge blocks that the allocator keeps, and which reports then use again.
const ROOMY_MEMORY: ByteSize = ByteSize::mb(512);
/// A smaller sum of both budgets has no room for the 35 MB of freed blocks that the allocator may
/// keep while reports run.
const ROOMY_TOTAL: ByteSize = ByteSize::mb(224);

const EXAMPLES: &str = "\
Examples:
  freshet replica --data r1 --upstream 127.0.0.1:7511,127.0.0.1:7512 \\
      --listen 127.0.0.1:7401 --peer-listen 127.0.0.1:7501 --http 127.0.0.1:7601
  freshet replica --config replica.toml --query-memory 8GB";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,

    /// The --peer-listen addresses of decoders or other replicas, in order of preference. It turns to the next
    /// when one fails, and returns when that has recovered
    #[arg(long, value_name = "ADDR,ADDR", required_unless_present = "salvage", value_delimiter = ',', value_parser = peer_address)]
    upstream: Vec<String>,

    /// Where SQL clients connect
    #[arg(long, value_name = "ADDR")]
    listen: String,

    /// The most that the whole process keeps resident, apart from reports [default: an eighth of the machine's, from 512MB to 16GB]
    #[arg(long, value_name = "SIZE", value_parser = at_least::<128>)]
    memory: Option<ByteSize>,

    /// What all reports and connections together may add to that [default: a quarter of the machine's, and at least 256MB]
    #[arg(long, value_name = "SIZE", value_parser = at_least::<32>)]
    query_memory: Option<ByteSize>,

    /// When a large transaction goes into the store: as it arrives (eager), or only at-commit
    #[arg(long, value_name = "MODE", default_value_t)]
    apply: Apply,

    /// How much of a large transaction is sorted into a columnar file at a time; 0 keeps every row in RocksDB
    /// [default: a thirty-second of --memory, up to 16MiB]
    #[arg(long, value_name = "SIZE")]
    seal_size: Option<ByteSize>,

    /// Behind PostgreSQL, refuse queries once no decoder has confirmed for this long that the source still has
    /// this replica's commits, since it may have been restored. 0 is no bound. A session may set its own
    #[arg(long, value_name = "TIME", default_value_t = SOURCE_SILENCE_MAX.into())]
    max_source_silence: humantime::Duration,

    /// The source's indexes that this replica does not keep, as name or schema.name. * stands for any text
    #[arg(long, value_name = "NAME,NAME", value_delimiter = ',')]
    skip_indexes: Vec<IndexPattern>,

    /// An index that only this replica keeps, as after CREATE INDEX: 'by_mail ON customers (lower(email))'.
    /// May be given many times
    #[arg(long, value_name = "DEFINITION")]
    add_index: Vec<AddedIndex>,

    /// Follow nobody, and answer from a kept copy of commits that PostgreSQL may have lost, or from a stopped
    /// replica's directory, which --data names
    #[arg(long)]
    salvage: bool,

    /// With --salvage, also show the tables and columns that have been excluded since the copy was made
    #[arg(long)]
    lift_exclusions: bool,

    #[command(flatten)]
    limits: LimitArgs,
}

impl Args {
    /// Whether the budgets are too small for the allocator's usual settings.
    pub fn is_cramped(&self) -> bool {
        self.memory() + self.query_memory() < ROOMY_TOTAL
    }

    fn memory(&self) -> ByteSize {
        self.memory.unwrap_or_else(|| machine::replica_memory(1))
    }

    fn query_memory(&self) -> ByteSize {
        self.query_memory.unwrap_or_else(|| machine::query_memory(1))
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    if args.salvage {
        directory::become_owner(&args.node.data)?;
    }
    let memory = args.memory();
    if memory < ROOMY_MEMORY {
        process::free_huge_blocks_at_once();
    }
    let query_memory = args.query_memory();
    let node = Node::open(Role::Replica, &args.node, memory + query_memory, Replica::status)?;
    let sql = SqlPort::bind(&node, &args.node, &args.listen, &args.limits, query_memory)?;
    let sql = sql.with_source_silence_max(args.max_source_silence.into()).with_salvage(args.salvage);
    let choices = IndexChoices { skipped: args.skip_indexes, added: args.add_index };
    let indexes = Arc::new(Indexes::new(&node.env, choices));
    let sql = sql.with_indexes(indexes.clone());
    let peers = node.listen_for_peers(&args.node.peer_listen)?;
    let options = ReplicaOptions {
        memory_bytes: memory.as_u64(),
        processors: std::thread::available_parallelism().map_or(1, |count| count.get() as u64),
        retain_bytes: args.node.retain_bytes(),
        apply: args.apply,
        seal_bytes: args.seal_size.map(|size| size.as_u64()),
        source_silence_max: args.max_source_silence.into(),
        inherited_files: directory::INHERITED_FILES,
        is_salvage: args.salvage,
        lifts_exclusions: args.lift_exclusions,
        role_names: sql.role_names(),
        indexes: Some(indexes),
        log: args.node.log_options(),
        gossip: Some(node.monitor.clone()),
        ..ReplicaOptions::new(args.node.data.clone(), args.upstream)
    };
    let replica = Replica::start(&node.env, options, peers)?;
    let sessions = sql.serve(Arc::new(replica.database()))?;

    let replica = node.run_until_signal(replica).await;
    sessions.stop().await;
    replica.stop().await;
    Ok(())
}
