//! Joins a primary to its group: what gathers at the head of the WAL goes out as frames, and word of what is
//! committed comes back to the sessions that wait for it.

use std::sync::Arc;
use std::time::Duration;

use freshet_consensus::Proposer;
use freshet_env::{Priority, Task, WorkerPool};
use freshet_net::trace::Stage;
use freshet_types::{Fault, Frame, FrameBuilder, Located, Lsn, Record};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::node::{Node, Running};

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(50);
const HEARTBEATS_PER_RUNNING: u64 = 20;
/// A frame is closed by the record that takes it past this size.
const FRAME_BYTES: usize = 1 << 20;

pub struct GroupCommit {
    node: Arc<Node>,
    /// The end of the last frame.
    framed: Mutex<Lsn>,
    /// Bounded by [`Budget::backlog_bytes`](crate::budget::Budget::backlog_bytes).
    to_apply: mpsc::UnboundedSender<Vec<Located>>,
    wakers: WorkerPool,
    _workers: Vec<Task>,
}

impl GroupCommit {
    pub fn new(node: Arc<Node>, to_apply: mpsc::UnboundedSender<Vec<Located>>) -> GroupCommit {
        let (wakers, _workers) = WorkerPool::start(&node.env, "wal-waker", Priority::Normal);
        GroupCommit { framed: Mutex::new(node.durable.get()), node, to_apply, wakers, _workers }
    }
}

impl Proposer for GroupCommit {
    fn take_frames(&self) -> Vec<Frame> {
        let (group, mut framed) = (self.node.wal.take_group(), self.framed.lock());
        let (mut frames, mut open) = (Vec::new(), None);
        for located in &group {
            if let Record::Heartbeat { time } = located.record {
                let _batch = self.node.traces.begin_batch(Stage::Commit);
                self.node.traces.on_heartbeat(located.end(), time);
            }
            open.get_or_insert_with(|| FrameBuilder::new(*framed)).place(located);
            *framed = located.end();
            frames.extend(open.take_if(|frame| frame.payload_bytes() >= FRAME_BYTES).map(FrameBuilder::finish));
        }
        frames.extend(open.map(FrameBuilder::finish));
        if !group.is_empty() {
            let _ = self.to_apply.send(group);
        }
        frames
    }

    fn on_commit(&self, committed: Lsn) {
        self.node.traces.on_released(committed);
        self.node.durable.advance_with(committed, &self.wakers);
    }

    fn on_deposed(&self) {
        self.node.halt();
    }
}

/// Logs the primary's clock, and now and then its open transactions.
pub async fn log_heartbeats(node: Running) -> Result<(), Fault> {
    for count in 1u64.. {
        // A closed log refuses these, but its last group must still be applied.
        let _ = node.wal.heartbeat(node.env.clock.now());
        sleep(HEARTBEAT_PERIOD).await;
        if count.is_multiple_of(HEARTBEATS_PER_RUNNING) {
            let _ = node.wal.list_running();
        }
    }
    Ok(())
}
