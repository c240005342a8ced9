//! The process of `freshet primary` and of `freshet replica`. The two differ in their flags and in what
//! they make of a new directory; after that, either may come to play the other's part.

use anyhow::{bail, ensure};
use bytesize::ByteSize;
use freshet_member::{Member, MemberOptions};
use freshet_net::credentials::Credentials;
use freshet_net::status::Role;
use freshet_primary::PrimaryOptions;
use freshet_replica::ReplicaOptions;
use freshet_server::SqlOptions;

use super::{LimitArgs, Node, NodeArgs};

/// What the flags that all nodes share say about both roles. `memory` leaves out the reports'.
pub fn options(node: &NodeArgs, memory: ByteSize) -> MemberOptions {
    let (memory_bytes, retain_bytes, log) = (memory.as_u64(), node.retain_bytes(), node.log_options());
    let (primary, replica) = (PrimaryOptions::new(&node.data), ReplicaOptions::new(node.data.clone(), Vec::new()));
    MemberOptions {
        gossip: None,
        is_founder: false,
        decoders: Vec::new(),
        primary: PrimaryOptions { two_copies: true, memory_bytes, retain_bytes, log, ..primary },
        replica: ReplicaOptions { memory_bytes, retain_bytes, log, ..replica },
    }
}

pub async fn run(
    args: &NodeArgs,
    listen: &str,
    limits: &LimitArgs,
    query_memory: ByteSize,
    mut options: MemberOptions,
) -> anyhow::Result<()> {
    let role = if options.is_founder { Role::Primary } else { Role::Replica };
    let node = Node::open(role, args, query_memory + options.primary.memory_bytes, Member::status)?;
    let clients = node.listen_for_clients(listen)?;
    let peers = node.listen_for_peers(&args.peer_listen)?;
    let sql = SqlOptions {
        query_memory_bytes: query_memory.as_u64(),
        query_threads: std::thread::available_parallelism().map_or(1, usize::from),
        spill_dir: args.data.join("spill"),
        cluster: node.monitor.for_sql(),
        limits: limits.limits(),
        logins: node.credentials.as_ref().map(Credentials::logins).transpose()?,
    };
    options.gossip = Some(node.monitor.clone());
    let member = Member::start(&node.env, options, peers).await?;
    let sessions = freshet_server::serve(&node.env, clients, std::sync::Arc::new(member.database()), sql)?;

    let member = node.run_until_signal(member).await;
    sessions.stop().await;
    member.stop().await;
    Ok(())
}

/// `--decoders` without `--lost`.
pub fn remaining_decoders(mut decoders: Vec<String>, lost: &[String]) -> anyhow::Result<Vec<String>> {
    if let Some(stranger) = lost.iter().find(|lost| !decoders.contains(lost)) {
        bail!("--lost {stranger} is not among --decoders; give the same address to both");
    }
    decoders.retain(|decoder| !lost.contains(decoder));
    ensure!(
        lost.is_empty() || !decoders.is_empty(),
        "every decoder is lost; start a new one, and add it to --decoders"
    );
    Ok(decoders)
}
