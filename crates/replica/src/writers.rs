//! Threads that share the applier's work when, and only when, it has a backlog.
//!
//! Applying is a blind write, so a batch can be cut anywhere and its parts written in any order. None of it shows
//! until the applier publishes, which it does once every part has returned. A batch too small to be worth waking
//! a thread for is written by the applier alone.

use std::sync::Arc;

use bytes::Bytes;
use freshet_env::{Priority, Task};
use freshet_store::Store;
use freshet_types::{Fault, Lsn};
use tokio::sync::{mpsc, oneshot};

use crate::node::Node;

/// Besides the applier itself.
const WRITERS: usize = 3;
/// A few hundred small transactions, and a millisecond or two of work.
const PART_BYTES_MIN: u64 = 64 << 10;

/// The start of its record, and its changes.
pub(crate) type Commit = (Lsn, Bytes);

struct Part {
    commits: Vec<Commit>,
    written: oneshot::Sender<Result<(), Fault>>,
}

pub(crate) struct Writers {
    store: Store,
    /// Each has at most one part at a time.
    writers: Vec<mpsc::Sender<Part>>,
    part_bytes_min: usize,
}

impl Writers {
    pub fn start(node: &Arc<Node>, store: &Store) -> (Writers, Vec<Task>) {
        let writer = |_| {
            let (sender, parts) = mpsc::channel(1);
            (sender, node.env.spawn("applier's writer", Priority::Normal, write_parts(store.clone(), parts)))
        };
        let (writers, tasks) = (0..WRITERS).map(writer).unzip();
        // Only a simulation's budget is small enough to matter here.
        let part_bytes_min = (node.options.memory_bytes / 2048).clamp(1, PART_BYTES_MIN) as usize;
        (Writers { store: store.clone(), writers, part_bytes_min }, tasks)
    }

    /// Writes and empties a batch whose changes come to `bytes`.
    pub async fn write(&self, batch: &mut Vec<Commit>, bytes: usize) -> Result<(), Fault> {
        let parts = (bytes / self.part_bytes_min).min(batch.len()).clamp(1, 1 + WRITERS);
        let (part_commits, mut pending) = (batch.len() / parts, Vec::new());
        for writer in &self.writers[..parts - 1] {
            let (commits, (written, outcome)) = (batch.split_off(batch.len() - part_commits), oneshot::channel());
            writer.send(Part { commits, written }).await.map_err(|_| Fault::Stopping)?;
            pending.push(outcome);
        }
        self.store.apply(batch)?;
        batch.clear();
        for outcome in pending {
            outcome.await.map_err(|_| Fault::Stopping)??;
        }
        Ok(())
    }
}

async fn write_parts(store: Store, mut parts: mpsc::Receiver<Part>) -> Result<(), Fault> {
    while let Some(Part { commits, written }) = parts.recv().await {
        let _ = written.send(store.apply(&commits));
    }
    Ok(())
}
