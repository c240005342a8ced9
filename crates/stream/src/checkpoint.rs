//! Makes a stream durable, and bounds its size.
//!
//! A checkpoint is the spool table at one position of the commit log, written once that much of the log
//! and of every listed spool is synced. Nothing is deleted until a checkpoint that does without it is durable.
//!
//! Under a quota not even a checkpoint may fit. An aborted transaction's spool is then [marked](Spool::mark_aborted), which
//! takes no room, and its chunks are deleted. Recovery heeds the mark as it would a checkpoint without the spool.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_log::control;
use freshet_types::{DatabaseId, Fault, History, Lsn, Progress, Xid};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::yield_now;

use crate::spool::{Holes, is_mark, owner};
use crate::spool_table::Needs;
use crate::{Spool, Stream};

const INTERVAL: Duration = Duration::from_millis(500);
/// Checkpoints whose garbage may be waiting for deletion, which can take seconds for one huge spool.
const GARBAGE_QUEUED_MAX: usize = 256;
pub(crate) const FILE: &str = "checkpoint";

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub database: DatabaseId,
    pub received: Lsn,
    pub history: History,
    pub floor: Lsn,
    /// See [`RestartPositions::resume`].
    pub resume: Lsn,
    /// Committed ones first, in commit order.
    pub spools: Vec<Listed>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Listed {
    pub xid: Xid,
    pub origin: Progress,
    pub synced: Lsn,
    pub committed: Option<Commit>,
}

/// Where a transaction committed, and how far its spool goes.
type Commit = (Lsn, Progress);

/// The owner's positions, asked for at the start of each checkpoint.
#[derive(Clone, Copy)]
pub struct RestartPositions {
    /// The owner's own recovery may need everything after here.
    pub needed: Lsn,
    /// Every record up to here has been appended. [`Stream::open`] hands this back.
    pub resume: Lsn,
}

/// The spool table at one moment, on its way to becoming a checkpoint.
struct Draft {
    positions: RestartPositions,
    received: Lsn,
    whole: Lsn,
    floor: Lsn,
    /// Each with its commit, if it has one.
    spools: Vec<(Arc<Spool>, Option<Commit>)>,
    discarded: Vec<Arc<Spool>>,
}

struct Garbage {
    spools: Vec<Arc<Spool>>,
    holes: Vec<(Arc<Spool>, Holes)>,
}

impl Stream {
    /// Starts the tasks that checkpoint the stream and delete what it no longer needs.
    pub fn maintain(&self, positions: impl Fn() -> RestartPositions + Send + 'static) -> [Task; 2] {
        let (garbage, mut to_delete) = mpsc::channel(GARBAGE_QUEUED_MAX);
        let stream = self.clone();
        let checkpointer = async move {
            loop {
                // Preparing segments writes them twice, which pays only where commits wait for a sync.
                if stream.totals().log_syncs > 0 {
                    stream.0.log.maintain()?;
                }
                tokio::time::timeout(INTERVAL, stream.0.checkpoint_due.notified()).await.ok();
                // The lanes run on between these steps. Yielding lets them do so in a simulation too.
                let draft = stream.draft(positions());
                yield_now().await;
                match stream.sync(&draft).and_then(|checkpoint| stream.save(&checkpoint)) {
                    // To open the stream again would end its look ahead, perhaps always short of the abort.
                    Err(fault) if fault.is_full_disk() && stream.0.env.room.check().is_err() => {
                        stream.make_room(draft)?;
                        continue;
                    }
                    saved => saved?,
                }
                stream.0.checkpointed.send_replace(draft.whole);
                yield_now().await;
                garbage.send(stream.let_go(draft)?).await.map_err(|_| Fault::Stopping)?;
            }
        };
        let stream = self.clone();
        let reclaimer = async move {
            while let Some(garbage) = to_delete.recv().await {
                stream.delete(garbage)?;
            }
            Ok(())
        };
        [
            self.0.env.spawn("checkpointer", Priority::Normal, self.clone().supervise(checkpointer)),
            self.0.env.spawn("reclaimer", Priority::Bulk, self.clone().supervise(reclaimer)),
        ]
    }

    /// One checkpoint, now. Not while the tasks of [`Stream::maintain`] run.
    pub fn checkpoint(&self, positions: RestartPositions) -> Result<(), Fault> {
        let draft = self.draft(positions);
        self.save(&self.sync(&draft)?)?;
        self.delete(self.let_go(draft)?)
    }

    fn draft(&self, mut positions: RestartPositions) -> Draft {
        let followers = self.slowest_pin();
        if followers < *self.0.held_through.lock() {
            positions.needed = positions.needed.min(followers);
        }
        let needs = Needs { own: positions.needed, followers, log_start: self.0.log.start() };
        let retain_bytes = self.retain_bytes();
        let mut table = self.spool_table();
        let cap = self.0.env.room.retention(retain_bytes / 2, table.finished_bytes());
        table.retain(cap, self.0.options.memory_bytes, &needs);
        let committed = table.committed.iter().map(|entry| (entry.spool.clone(), Some((entry.at, entry.last))));
        let spools: Vec<_> = committed.chain(table.open.values().map(|spool| (spool.clone(), None))).collect();
        let discarded = std::mem::take(&mut table.discarded);
        Draft { positions, received: table.received, whole: table.whole(), floor: table.floor, spools, discarded }
    }

    fn sync(&self, &Draft { positions, received, floor, ref spools, .. }: &Draft) -> Result<Checkpoint, Fault> {
        self.0.log.sync()?;
        let mut listed = Vec::with_capacity(spools.len());
        for (spool, committed) in spools {
            self.sync_spool(spool)?;
            listed.push(Listed {
                xid: spool.xid(),
                origin: spool.origin(),
                synced: spool.synced(),
                committed: *committed,
            });
        }
        let history = self.0.history.lock().history.through(received);
        Ok(Checkpoint { database: self.database(), received, history, floor, resume: positions.resume, spools: listed })
    }

    fn save(&self, checkpoint: &Checkpoint) -> Result<(), Fault> {
        control::write(&self.0.env, &self.0.dir.join(FILE), checkpoint)
    }

    /// For a draft that could not be saved. What it has discarded is left for the next.
    fn make_room(&self, Draft { discarded, .. }: Draft) -> Result<(), Fault> {
        self.spool_table().discarded.extend(discarded.iter().cloned());
        let mut aborted = BTreeSet::new();
        for spool in discarded.iter().filter(|spool| spool.commit().is_none()) {
            spool.mark_aborted()?;
            aborted.insert(spool.xid());
        }
        self.remove_spool_files(|xid, name| aborted.contains(&xid) && !is_mark(name))
    }

    /// Gives up what the saved draft does without.
    fn let_go(&self, Draft { positions, received, spools, discarded, .. }: Draft) -> Result<Garbage, Fault> {
        let cap = self.0.env.room.retention(self.retain_bytes() / 2, self.0.log.bytes());
        self.0.log.trim(cap, positions.needed.min(received))?;
        discarded.iter().for_each(|spool| spool.close());
        let holes = spools.into_iter().map(|(spool, _)| (spool.clone(), spool.take_holes()));
        Ok(Garbage { spools: discarded, holes: holes.filter(|(_, holes)| !holes.is_empty()).collect() })
    }

    fn delete(&self, garbage: Garbage) -> Result<(), Fault> {
        garbage.holes.into_iter().try_for_each(|(spool, holes)| spool.reclaim(holes))?;
        self.remove_spools(&garbage.spools.iter().map(|spool| spool.xid()).collect())
    }

    pub(crate) fn remove_spools(&self, xids: &BTreeSet<Xid>) -> Result<(), Fault> {
        if xids.is_empty() {
            return Ok(());
        }
        self.remove_spool_files(|xid, _| xids.contains(&xid))
    }

    fn remove_spool_files(&self, goes: impl Fn(Xid, &str) -> bool) -> Result<(), Fault> {
        self.spool_files()?.iter().filter(|(xid, name)| goes(*xid, name)).try_for_each(|(_, name)| {
            let path = self.spools_dir().join(name);
            self.0.env.disk.remove(&path).map_err(Fault::disk(&path))
        })
    }

    pub(crate) fn spool_files(&self) -> Result<Vec<(Xid, String)>, Fault> {
        let dir = self.spools_dir();
        let names = self.0.env.disk.list(&dir).map_err(Fault::needed(&dir))?;
        Ok(names.into_iter().filter_map(|name| Some((owner(&name)?, name))).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use freshet_env::sim::World;
    use freshet_log::LogOptions;
    use freshet_types::RecoveryPoint;

    use super::*;
    use crate::StreamOptions;

    #[test]
    fn the_default_cap_is_a_quarter_of_the_free_disk_or_a_gigabyte() {
        World::run(1, async |world| {
            let (machine, at) = (world.machine("decoder"), RecoveryPoint::at(Lsn::FIRST));
            let env = machine.env().with_reserve(Path::new("/"), None).unwrap();
            let options =
                StreamOptions { retain_bytes: None, memory_bytes: 0, log: LogOptions { segment_bytes: 1024 } };
            let stream = Stream::create(&env, Path::new("/stream"), options, DatabaseId(1), &at).unwrap();
            for (free_gb, cap_gb) in [(400, 100), (8, 2), (1, 1), (40, 10)] {
                machine.set_disk_capacity(Some(free_gb * 1_000_000_000));
                tokio::time::sleep(INTERVAL).await;
                assert_eq!((stream.retain_bytes() as f64 / 1e9).round(), f64::from(cap_gb));
            }
        });
    }
}
