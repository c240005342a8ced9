//! `freshet replica`

use bytesize::ByteSize;
use freshet_replica::{Apply, Replica, ReplicaOptions};
use freshet_types::status::Role;

use crate::node::{Node, NodeArgs, peer_address, sql_options};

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

    /// The --peer-listen addresses of decoders or other replicas, in order of preference
    #[arg(long, value_name = "ADDR,ADDR", required = true, value_delimiter = ',', value_parser = peer_address)]
    upstream: Vec<String>,

    /// Where SQL clients connect
    #[arg(long, value_name = "ADDR")]
    listen: String,

    /// The most that the whole process keeps resident, apart from reports
    #[arg(long, value_name = "SIZE", default_value = "512MB")]
    memory: ByteSize,

    /// What all reports together may add to that
    #[arg(long, value_name = "SIZE", default_value = "256MB")]
    query_memory: ByteSize,

    /// When a large transaction goes into the store: as it arrives (eager), or only at-commit
    #[arg(long, value_name = "MODE", default_value_t)]
    apply: Apply,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let options = ReplicaOptions {
        memory_bytes: args.memory.as_u64(),
        retain_bytes: args.node.retain.as_u64(),
        apply: args.apply,
        log: args.node.log_options(),
        ..ReplicaOptions::new(args.node.data.clone(), args.upstream)
    };

    let node = Node::open(Role::Replica, &args.node, args.memory + args.query_memory, Replica::status)?;
    let clients = node.listen("--listen", &args.listen)?;
    let peers = node.listen("--peer-listen", &args.node.peer_listen)?;
    let replica = Replica::start(&node.env, options, peers)?;
    let sql = sql_options(&args.node.data, args.query_memory);
    let sessions = freshet_sql::serve(&node.env, clients, replica.database(), sql)?;

    let replica = node.run_until_signal(replica).await;
    sessions.stop().await;
    Ok(replica.stop().await?)
}
