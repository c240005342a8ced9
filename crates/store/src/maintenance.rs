//! The store's files and memory: flushing, copying, collecting and measuring them. None of it changes what a
//! snapshot shows.

use std::path::Path;
use std::sync::atomic::Ordering;

use freshet_types::{Fault, RecoveryPoint, TableId};

use crate::engine::{Access, Engine};
use crate::shared::Shared;
use crate::system::{self, Flushed, Recovered};
use crate::{Store, layout, vacuum};

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatus {
    pub disk_bytes: u64,
    /// Memtables, the cache and table readers.
    pub memory_bytes: u64,
    /// The size at which a memtable is flushed.
    pub memtable_bytes: u64,
    /// Bulk writers are waiting for flushes or compactions.
    pub throttled: bool,
    /// Entries in the transaction table: open ones, and ended ones that are not yet retired.
    pub transactions: u64,
    pub segments: u64,
    /// Part of `disk_bytes`.
    pub segment_disk_bytes: u64,
    /// Another part of `disk_bytes`.
    pub index_disk_bytes: u64,
    /// What marks take, with the rows that they hold. Part of `memory_bytes`.
    pub mark_bytes: u64,
    /// Since the store was opened.
    pub sealed_segments: u64,
    pub folds: u64,
}

impl Store {
    /// For a store whose directory is about to go. It is flushed and vacuumed no more, whoever still holds a clone.
    /// Its snapshots can still be read.
    pub fn retire(&self) {
        self.0.background.access.revoke();
        self.0.shared.engine.manifest.keep_open();
    }

    /// Keeps old snapshots from holding more than about `bytes` in the entries of transactions that began after them.
    /// The commits that [`Newest`](crate::Newest) gives can then be compared only with a snapshot that is held.
    pub fn limit_waiting_transactions(&self, bytes: u64) {
        self.0.shared.metadata.lock().waiting_bytes_max = Some(bytes);
    }

    /// A crash goes back no further than this. It is at most about ten seconds old.
    pub fn flushed(&self) -> Flushed {
        self.0.shared.visibility.flushed()
    }

    /// Blocks until all that has been written is in files.
    pub fn flush(&self) -> Result<(), Fault> {
        self.0.shared.flush()
    }

    /// Replaces `into` with a flat directory of files, and returns the recovery point of a copy of it.
    pub fn checkpoint(&self, into: &Path) -> Result<RecoveryPoint, Fault> {
        Ok(self.copy_files(into)?.recovery_point())
    }

    /// The same, for a node that will have a stream of its own. That could not finish an [overdue](Store::overdue_commits)
    /// commit, so a checkpoint that has one is refused.
    pub fn base_backup(&self, into: &Path) -> Result<RecoveryPoint, Fault> {
        let copy = self.copy_files(into)?;
        let (mut deferred, applied) = (copy.summaries.values().filter_map(|it| it.deferred), copy.mark.applied);
        if deferred
            .any(|commit| commit.at <= applied && !copy.transactions.entries[&commit.xid].status.has_ended_by(applied))
        {
            return Err(Fault::TooFarBehind("part of a table's copy is yet to be applied".into()));
        }
        Ok(copy.recovery_point())
    }

    fn copy_files(&self, into: &Path) -> Result<Recovered, Fault> {
        // Making the directory makes its parents, which the engine needs; the directory itself it does not.
        let disk = &self.0.env.disk;
        disk.create_dir(into).and_then(|()| disk.remove_dir(into)).map_err(Fault::disk(into))?;
        Recovered::read(self.0.shared.engine.checkpoint(into, Access::Bulk(&system::span().end))?)
    }

    /// Waits until anyone finds a file damaged: a reader, a compaction or [`Snapshot::scrub`]. The
    /// owner must then give the store up.
    pub async fn damaged(&self) -> Fault {
        let mut damage = self.0.shared.visibility.damage.subscribe();
        let found = damage.wait_for(Option::is_some).await.ok().and_then(|what| what.clone());
        found.map_or(Fault::Stopping, Fault::DamagedStore)
    }

    /// Collects the garbage that is worth it now, as the store does by itself every few seconds.
    pub async fn vacuum(&self) -> Result<(), Fault> {
        let _permit = self.0.background.vacuum_permit.acquire().await;
        vacuum::vacuum(&self.0.background.access).await
    }

    /// Rewrites every file, without the garbage that a compaction may drop. Blocks.
    pub fn compact(&self) -> Result<(), Fault> {
        self.0.shared.engine.compact(&(system::span().start..layout::versions_span().end))
    }

    /// Has the next vacuum fold all of the table's segments, however little that gains.
    pub fn make_folds_due(&self, table: TableId) {
        for piece in self.0.shared.engine.manifest.set().of(table).iter() {
            piece.wasted_steps.fetch_max(u32::MAX.into(), std::sync::atomic::Ordering::Relaxed);
        }
    }

    /// How many versions the table has, garbage included. It reads them all.
    pub fn count_versions(&self, table: TableId) -> Result<u64, Fault> {
        let span = layout::table_span(table);
        let (mut cursor, mut count) = (self.0.shared.engine.cursor(Access::Bulk(&span.end)), 0);
        cursor.seek(&span.start);
        while cursor.entry()?.is_some() {
            count += 1;
            cursor.step();
        }
        Ok(count)
    }

    /// Takes another budget. The cache gives up what is over it as new blocks are read.
    pub fn resize(&self, memory_bytes: u64) -> Result<(), Fault> {
        self.0.shared.engine.resize(memory_bytes)
    }

    /// Holds compactions to so many bytes a second, counting 256 more for each version. One core does about 400 MB.
    pub fn pace_compactions(&self, rate_max: Option<f64>) {
        self.0.shared.engine.pace_compactions(rate_max);
    }

    pub fn status(&self) -> StoreStatus {
        let Shared { engine, visibility, indexes, .. } = &*self.0.shared;
        let (usage, mark_bytes) = (engine.usage(), engine.manifest.marks.bytes_taken() as u64);
        StoreStatus {
            disk_bytes: usage.disk_bytes + indexes.files.disk_bytes(),
            memory_bytes: usage.memory_bytes + indexes.memory_bytes() + mark_bytes,
            mark_bytes,
            memtable_bytes: usage.memtable_bytes,
            throttled: self.0.admission.available_permits() == 0,
            transactions: visibility.transactions.load().entries.len() as u64,
            segments: engine.manifest.set().totals().pieces,
            segment_disk_bytes: engine.manifest.disk_and_memory_bytes().0,
            index_disk_bytes: indexes.files.disk_bytes(),
            sealed_segments: engine.sealed.load(Ordering::Relaxed),
            folds: engine.folds.load(Ordering::Relaxed),
        }
    }
}
