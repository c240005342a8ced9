//! Keeps the WAL to its size. A checkpoint is simply a flush of the store: its files then say where
//! replay must start, and the WAL before there is kept only for decoders.

use std::time::Duration;

use freshet_types::Fault;

use crate::copies;
use crate::node::Running;

const PERIOD: Duration = Duration::from_millis(100);

pub async fn recycle(node: Running) -> Result<(), Fault> {
    loop {
        let retain_bytes = node.env.room.retention(node.options.retain_bytes, node.log.bytes());
        node.log.maintain()?;
        let replay_from = node.store.flushed().replay_from;
        node.log.trim(retain_bytes, replay_from.min(copies::needed_after(&node)))?;
        let held_by_recovery = node.applied.get() - replay_from > retain_bytes / 2;
        if node.log.bytes() > retain_bytes && held_by_recovery {
            node.store.flush().or_else(Fault::unless_full_disk)?;
        }
        tokio::time::sleep(PERIOD).await;
    }
}
