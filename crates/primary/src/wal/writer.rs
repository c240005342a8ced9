//! Group commit: the one task that writes and syncs the WAL.

use std::time::Duration;

use freshet_env::{Priority, WorkerPool};
use freshet_log::Log;
use freshet_types::{Fault, Frame, FrameBuilder, Located};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::node::Running;

const HEARTBEAT_PERIOD: Duration = Duration::from_millis(50);
const RUNNING_PERIOD: Duration = Duration::from_secs(1);
/// A frame is closed by the record that takes it past this size.
const FRAME_BYTES: usize = 1 << 20;

/// Hands each group to `synced` once it is on this disk. The first failure ends the task, and the node.
pub async fn write_groups(node: Running, mut log: Log, synced: mpsc::Sender<Vec<Located>>) -> Result<(), Fault> {
    let (mut heartbeat_due, mut running_due) = (Instant::now(), Instant::now() + RUNNING_PERIOD);
    let (wakers, _workers) = WorkerPool::start(&node.env, "wal-waker", Priority::Normal);
    loop {
        let _ = timeout_at(heartbeat_due, node.wal.group_opened.notified()).await;
        // A closed log refuses these two records, but its last group must still be written.
        let now = Instant::now();
        if now >= heartbeat_due {
            heartbeat_due = now + HEARTBEAT_PERIOD;
            let _ = node.wal.heartbeat(node.env.clock.now());
        }
        if now >= running_due {
            running_due = now + RUNNING_PERIOD;
            let _ = node.wal.list_running();
        }

        let group = node.wal.take_group();
        if group.is_empty() {
            continue;
        }
        log.append_when_room(&frames(&group)).await?;
        let end = node.log.sync()?;
        node.synced.send_replace(end);
        if !node.options.two_copies {
            node.durable.advance_with(end, &wakers);
        }
        synced.send(group).await.map_err(|_| Fault::Stopping)?;
    }
}

fn frames(group: &[Located]) -> Vec<Frame> {
    let mut frames = Vec::new();
    let mut open: Option<FrameBuilder> = None;
    for located in group {
        open.get_or_insert_with(|| FrameBuilder::new(located.start)).place(located);
        frames.extend(open.take_if(|frame| frame.payload_bytes() >= FRAME_BYTES).map(FrameBuilder::finish));
    }
    frames.extend(open.map(FrameBuilder::finish));
    frames
}
