//! Brings a replica's store as far as its own stream goes, with no upstream. It is for `freshet restore` and for kept
//! copies: the store's files are some seconds behind what the replica had received and shown.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, WorkerPool};
use freshet_store::Store;
use freshet_stream::Stream;
use freshet_types::{DatabaseId, Fault, Timestamp};

use crate::node::Node;
use crate::staging::Staging;
use crate::{ReplicaOptions, applier};

const POLL: Duration = Duration::from_millis(10);

pub struct Replayed {
    pub database: DatabaseId,
    /// Its snapshot is right, but its files may hold parts of later commits, which it must never publish.
    pub store: Store,
    /// Of the last heartbeat that was replayed.
    pub time: Option<Timestamp>,
    /// Why the store stops short of the commit log's end, if it does.
    pub shortfall: Option<String>,
}

/// Writes in the directory, so give it a copy.
pub async fn replay(env: &Env, options: ReplicaOptions) -> Result<Replayed, Fault> {
    let node = Arc::new(Node::new(env, options, String::new()));
    let empty = || Fault::Setup("that replica has no whole store; choose another directory".into());
    let current = node.directory.current_store()?.ok_or_else(empty)?;
    let store = node.directory.open_store(&current)?;
    let shortfall = apply_own_stream(&node, &store).await?;
    let time = node.activity.lock().heartbeat;
    Ok(Replayed { database: current.database, store, time, shortfall })
}

/// Opens the node's stream, which must be closed, and applies all of it that is whole. Returns why the store stops
/// short of its end, or may.
pub(crate) async fn apply_own_stream(node: &Arc<Node>, store: &Store) -> Result<Option<String>, Fault> {
    let Some(current) = node.directory.current_store()? else { return Ok(None) };
    let (stream, doubt) = match node.directory.open_stream(&current, store) {
        Ok(Some(stream)) => (Ok(Some(stream)), None),
        Ok(None) if node.directory.open_any_stream()?.is_some() => {
            return Ok(Some("its stream does not go back to its store".into()));
        }
        Ok(None) => {
            let missing = Fault::missing(&Stream::checkpoint_in(&node.directory.stream()));
            (node.directory.open_rest_of_stream(&current, store), Some(missing))
        }
        Err(damage @ Fault::Damaged { .. }) => (node.directory.open_rest_of_stream(&current, store), Some(damage)),
        Err(fault) => return Err(fault),
    };
    let shortfall = match stream {
        Ok(Some(stream)) => apply_all(node, &stream, store).await,
        other => other.map(|_| None),
    };
    node.activity.lock().awaited = None;
    match shortfall {
        Err(damage @ Fault::Damaged { .. }) => Ok(Some(damage.to_string())),
        other => Ok(other?.or(doubt.map(|damage| damage.to_string()))),
    }
}

async fn apply_all(node: &Arc<Node>, stream: &Stream, store: &Store) -> Result<Option<String>, Fault> {
    stream.salvage_spools()?;
    node.activity.lock().awaited = None;
    let (staging, mut tasks) = Staging::start(node, stream, store);
    let (pool, workers) = WorkerPool::start(&node.env, "applier-worker", Priority::Normal);
    store.snapshot().load_balances()?;
    let applying = applier::apply(node.clone(), stream.clone(), store.clone(), staging, pool);
    tasks.extend(workers);
    tasks.push(node.env.spawn("applier", Priority::Normal, stream.clone().supervise(applying)));

    let went_as_far_as_it_can = async {
        while store.applied() < stream.received() {
            let awaited = node.activity.lock().awaited;
            if let Some((xid, end)) = awaited
                && stream.spool(xid).is_none_or(|spool| spool.progress().through < end)
            {
                return Some(format!(
                    "transaction {xid} committed next, but the replica had not received all its rows"
                ));
            }
            tokio::time::sleep(POLL).await;
        }
        None
    };
    let shortfall = tokio::select! {
        biased;
        shortfall = went_as_far_as_it_can => shortfall,
        () = stream.failed() => None,
    };
    while let Some(task) = tasks.pop() {
        task.stop().await;
    }
    stream.close().map_or(Ok(shortfall), Err)
}
