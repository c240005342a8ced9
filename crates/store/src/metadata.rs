//! Every change to the transaction table, and to the records of garbage and of wide rows.
//!
//! Changes are made under one lock, first in the engine and then in memory, so that both see them in
//! one order. Each writes a row or two; versions are never written under the lock.
//!
//! Invariant: a transaction has a [`WriteSummary`] exactly while it has an entry, and an entry goes only once none
//! of its void versions is left. An old id with no entry counts as committed, so a slip would revive aborted rows.
//!
//! An entry usually stays until every reader is past its commit, since the vacuum then knows best what it has replaced. Once
//! those that wait take too much memory, they are retired *early*, and what they have replaced is left to their tables' markers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Fault, History, KeyRange, Lsn, Progress, RecoveryPoint, TableId, Xid};
use parking_lot::MutexGuard;
use tokio::sync::Notify;

use crate::engine::{Batch, Engine};
use crate::estimate::GarbageEstimate;
use crate::readers::Bounds;
use crate::system::{self, DeferredCommit, Key, WriteSummary};
use crate::transactions::{Transaction, TransactionPin, TransactionStatus, TransactionTable};
use crate::visibility::Visibility;

/// About what an entry takes in memory, and what each of its estimates and cuts does.
const ENTRY_BYTES: usize = 1024;
const ESTIMATE_BYTES: usize = 256;
const CUT_BYTES: usize = 64;
/// Each time that transactions have ended whose entries take this much, the vacuum is called at once.
pub const ENDED_BYTES_MAX: u64 = 4 << 20;

#[derive(Default)]
pub struct Metadata {
    /// What the entries that wait for an old reader may take, if there is a limit.
    pub waiting_bytes_max: Option<u64>,
    /// They took more, when that was last looked at.
    pub is_crowded: bool,
    /// What the entries take of those that have ended since the vacuum was last called.
    pub ended_bytes: u64,
    /// The same, since a vacuum last began.
    pub unvacuumed_bytes: u64,
    pub vacuum_call: Arc<Notify>,
    pub staged_below: Lsn,
    pub history: History,
    pub announced: Lsn,
    pub summaries: BTreeMap<Xid, WriteSummary>,
    /// The delete markers, and the replaced rows, that no large transaction answers for.
    pub markers: BTreeMap<TableId, GarbageEstimate>,
    /// Those that the vacuum under way has taken on. They stay on disk until it ends.
    pub vacuuming: BTreeMap<TableId, GarbageEstimate>,
    /// Transactions that were retired before the start, and still have rows.
    pub left_over: BTreeSet<Xid>,
}

/// What a vacuum of one table would collect.
#[derive(Default)]
pub struct VacuumWork {
    pub estimates: Vec<GarbageEstimate>,
    pub garbage_bytes: u64,
    pub transactions: Vec<Xid>,
    pub cuts: u64,
}

pub struct MetadataWriter<'a> {
    engine: &'a dyn Engine,
    visibility: &'a Visibility,
    metadata: MutexGuard<'a, Metadata>,
    transactions: Arc<TransactionTable>,
}

impl<'a> MetadataWriter<'a> {
    pub fn new(
        engine: &'a dyn Engine,
        visibility: &'a Visibility,
        metadata: MutexGuard<'a, Metadata>,
    ) -> MetadataWriter<'a> {
        MetadataWriter { engine, visibility, metadata, transactions: visibility.transactions.load() }
    }

    fn change_transactions(&mut self, change: impl FnOnce(&mut TransactionTable)) {
        change(Arc::make_mut(&mut self.transactions));
        self.visibility.transactions.store(self.transactions.clone());
    }

    fn summary(&mut self, xid: Xid) -> &mut WriteSummary {
        self.metadata.summaries.entry(xid).or_default()
    }

    fn set_status(&mut self, xid: Xid, status: TransactionStatus) -> Result<(), Fault> {
        let is_open = self.transactions.get(xid).is_none_or(|known| known.status == TransactionStatus::Open);
        assert!(is_open, "transaction {xid} ends only once");
        self.engine.write(Key::Status(xid).set(&status))?;
        self.summary(xid);
        self.change_transactions(|transactions| transactions.entry(xid).status = status);
        if status != TransactionStatus::Open {
            self.note_end(xid);
        }
        Ok(())
    }

    fn note_end(&mut self, xid: Xid) {
        let bytes = entry_bytes(&self.transactions.entries[&xid], &self.metadata.summaries[&xid]);
        self.metadata.ended_bytes += bytes;
        self.metadata.unvacuumed_bytes += bytes;
        if self.metadata.ended_bytes >= ENDED_BYTES_MAX {
            self.metadata.ended_bytes = 0;
            self.metadata.vacuum_call.notify_one();
        }
    }

    pub fn begin(&mut self, xid: Xid) -> Result<(), Fault> {
        if self.transactions.get(xid).is_some() || xid.0 < self.visibility.readers.applied() {
            return Ok(());
        }
        self.set_status(xid, TransactionStatus::Open)
    }

    /// Accounts for versions about to be staged, all before `end`. Without a hold they must be discarded.
    pub fn admit(
        &mut self,
        xid: Xid,
        end: Lsn,
        estimates: BTreeMap<TableId, GarbageEstimate>,
    ) -> Result<Option<TransactionPin>, Fault> {
        let Some(transaction) = self.transactions.open(xid) else { return Ok(None) };
        let hold = transaction.hold();
        if !transaction.writes_catalog && estimates.keys().any(|table| table.is_catalog()) {
            self.change_transactions(|transactions| transactions.entry(xid).writes_catalog = true);
        }
        self.metadata.staged_below = self.metadata.staged_below.max(end);
        let mut batch = Key::StagedBelow.set(&self.metadata.staged_below);
        for (table, estimate) in estimates {
            Key::Estimate(xid, table).put(&mut batch, merge(&mut self.summary(xid).estimates, table, estimate));
        }
        self.engine.write(batch)?;
        Ok(Some(hold))
    }

    pub fn cut(&mut self, xid: Xid, range: Range<Lsn>) -> Result<(), Fault> {
        if self.transactions.open(xid).is_some_and(|transaction| !transaction.cuts.covers(&range)) {
            self.engine.write(Key::Cut(xid, range.clone()).set(&()))?;
            self.change_transactions(|transactions| transactions.entry(xid).cuts.insert(range));
        }
        Ok(())
    }

    pub fn mark_staged(&mut self, xid: Xid, progress: Progress) -> Result<(), Fault> {
        if self.transactions.open(xid).is_some() && self.staged(xid).is_some_and(|old| old.through <= progress.through)
        {
            self.engine.write(Key::Progress(xid).set(&progress))?;
            self.summary(xid).progress = Some(progress);
        }
        Ok(())
    }

    pub fn commit(&mut self, xid: Xid, at: Lsn) -> Result<(), Fault> {
        let (stamper, logger) = (self.visibility.zones.stamper(at), self.visibility.marks.logger(at));
        for (&table, estimate) in self.metadata.summaries.get(&xid).into_iter().flat_map(|summary| &summary.estimates) {
            let range = estimate.range();
            stamper.stamp_range(table, &range, at);
            logger.log_large(table, &range, at);
        }
        match self.transactions.get(xid).map(|transaction| (transaction.status, transaction.writes_catalog)) {
            Some((TransactionStatus::Open, writes_catalog)) => {
                if writes_catalog {
                    self.visibility.note_catalog_commit(at);
                }
                self.set_status(xid, TransactionStatus::Committed(at))
            }
            Some((TransactionStatus::Committed(known), _)) if known == at => Ok(()),
            None if at <= self.visibility.readers.applied() => Ok(()),
            Some((status, _)) => {
                Err(Fault::Inconsistent(format!("transaction {xid} commits at {at} but is {status:?}")))
            }
            None => Err(Fault::Inconsistent(format!("transaction {xid} commits at {at} but never began"))),
        }
    }

    pub fn defer_commit(&mut self, commit: DeferredCommit) -> Result<(), Fault> {
        if self.transactions.open(commit.xid).is_none() {
            return Err(Fault::Inconsistent(format!("transaction {} commits but is not open", commit.xid)));
        }
        self.engine.write(Key::Deferred(commit.xid).set(&commit))?;
        self.summary(commit.xid).deferred = Some(commit);
        Ok(())
    }

    /// Each with its transaction's status here.
    pub fn deferred_commits(&self) -> Vec<(DeferredCommit, TransactionStatus)> {
        let deferred = self.metadata.summaries.values().filter_map(|summary| summary.deferred);
        deferred.map(|commit| (commit, self.transactions.entries[&commit.xid].status)).collect()
    }

    /// Below this position, every version is there, and every reader agrees on whether it counts.
    pub fn settled_below(&self, bounds: &Bounds) -> Lsn {
        let unsettled = self.transactions(bounds).filter(|(.., is_settled)| !is_settled);
        unsettled.fold(bounds.oldest(), |below, (xid, ..)| below.min(xid.0))
    }

    pub fn abort(&mut self, xid: Xid, at: Lsn) -> Result<(), Fault> {
        self.begin(xid)?;
        match self.transactions.get(xid).map(|transaction| transaction.status) {
            Some(TransactionStatus::Open) => self.set_status(xid, TransactionStatus::Aborted(at)),
            Some(TransactionStatus::Aborted(_)) | None => Ok(()),
            Some(status) => Err(Fault::Inconsistent(format!("transaction {xid} aborts at {at} but is {status:?}"))),
        }
    }

    pub fn staged(&self, xid: Xid) -> Option<Progress> {
        self.metadata.summaries.get(&xid).map(|summary| summary.progress.unwrap_or(Progress::none(xid)))
    }

    pub fn recovery_point(&self) -> RecoveryPoint {
        system::recovery_point(
            self.visibility.readers.applied(),
            &self.transactions,
            &self.metadata.summaries,
            &self.metadata.history,
        )
    }

    /// Comes before the row is written.
    pub fn note_wide(&mut self, table: TableId, key: &[u8], row_bytes: usize) -> Result<(), Fault> {
        let known = self.visibility.wide_rows().unwrap_or_default();
        if known.at(table, key) < row_bytes {
            let mut rows = Arc::unwrap_or_clone(known);
            rows.add(table, key, row_bytes);
            self.engine.write(Key::WideRows.set(&rows))?;
            self.visibility.set_wide_rows(rows);
        }
        Ok(())
    }

    pub fn note_markers(&mut self, markers: BTreeMap<TableId, GarbageEstimate>) -> Result<(), Fault> {
        let mut batch = Batch::default();
        for (table, estimate) in markers {
            merge(&mut self.metadata.markers, table, estimate);
            self.put_markers(&mut batch, table);
        }
        self.engine.write(batch)
    }

    fn put_markers(&self, batch: &mut Batch, table: TableId) {
        match GarbageEstimate::union(
            self.metadata.markers.get(&table).into_iter().chain(self.metadata.vacuuming.get(&table)),
        ) {
            Some(estimate) => Key::Markers(table).put(batch, &estimate),
            None => batch.delete(&Key::Markers(table).encode()),
        }
    }

    /// Each transaction, and whether it is *settled*: over for good, crash or not, with no write in
    /// flight and no reader that could tell it from any other of the past.
    fn transactions(&self, bounds: &Bounds) -> impl Iterator<Item = (Xid, &Transaction, &WriteSummary, bool)> {
        assert_eq!(self.transactions.entries.len(), self.metadata.summaries.len(), "each entry has one summary");
        self.transactions.entries.iter().map(|(&xid, transaction)| {
            let summary = self.metadata.summaries.get(&xid).expect("each entry has a summary");
            let limit = if matches!(transaction.status, TransactionStatus::Aborted(_)) {
                bounds.horizon
            } else {
                bounds.oldest()
            };
            (xid, &**transaction, summary, transaction.status.has_ended_by(limit) && !transaction.is_held())
        })
    }

    /// The same, but a transaction that may be retired early counts as settled.
    fn retirable(&self, bounds: &Bounds) -> impl Iterator<Item = (Xid, &Transaction, &WriteSummary, bool)> {
        self.transactions(bounds).map(|(xid, transaction, summary, is_settled)| {
            let is_early = self.metadata.is_crowded && only_waits(xid, transaction, bounds);
            (xid, transaction, summary, is_settled || is_early)
        })
    }

    fn note_crowding(&mut self, bounds: &Bounds) {
        let waiting =
            self.transactions(bounds).filter(|(xid, it, _, is_settled)| !is_settled && only_waits(*xid, it, bounds));
        let bytes = waiting.map(|(_, transaction, summary, _)| entry_bytes(transaction, summary));
        self.metadata.is_crowded = self.metadata.waiting_bytes_max.is_some_and(|max| bytes.sum::<u64>() > max);
    }

    /// Takes the transaction's estimate for the table. If an old reader may still see what it has replaced, the table's
    /// markers answer for that from now on. Returns whether they have changed.
    fn take_estimate(&mut self, xid: Xid, table: TableId, bounds: &Bounds) -> bool {
        match (self.summary(xid).estimates.remove(&table), self.transactions.entries[&xid].status) {
            (Some(mut estimate), TransactionStatus::Committed(at))
                if at > bounds.oldest() && estimate.replaced_bytes > 0 =>
            {
                estimate.since = at;
                merge(&mut self.metadata.markers, table, estimate);
                true
            }
            _ => false,
        }
    }

    pub fn vacuum_work(&self, bounds: &Bounds) -> BTreeMap<TableId, VacuumWork> {
        let mut vacuum_work = BTreeMap::<TableId, VacuumWork>::new();
        let mut add = |table: TableId, estimate: &GarbageEstimate, garbage_bytes: u64, writer: Option<(Xid, usize)>| {
            let work = vacuum_work.entry(table).or_default();
            work.estimates.push(estimate.clone());
            work.garbage_bytes += garbage_bytes;
            work.transactions.extend(writer.map(|(xid, _)| xid));
            work.cuts += writer.map_or(0, |(_, cuts)| cuts as u64);
        };
        for (&table, estimate) in self.metadata.markers.iter().filter(|(_, estimate)| estimate.since <= bounds.oldest())
        {
            add(table, estimate, estimate.replaced_bytes, None);
        }
        for (xid, transaction, summary, _) in self.retirable(bounds).filter(|(.., is_settled)| *is_settled) {
            for (&table, estimate) in &summary.estimates {
                add(table, estimate, garbage_bytes(transaction, estimate), Some((xid, transaction.cuts.len())));
            }
        }
        vacuum_work
    }

    /// Where in the table rows have been replaced or deleted, and about how many bytes: by the markers that every reader
    /// is past, and by those of `writers` whose commits every reader is past.
    pub fn replaced_in(&self, table: TableId, writers: &BTreeSet<Xid>, bounds: &Bounds) -> Vec<(KeyRange, u64)> {
        let markers = self.metadata.markers.get(&table).filter(|estimate| estimate.since <= bounds.oldest());
        let settled = self.transactions(bounds).filter(|(xid, .., is_settled)| *is_settled && writers.contains(xid));
        let estimates = settled.filter_map(|(_, _, summary, _)| summary.estimates.get(&table)).chain(markers);
        estimates.map(|estimate| (estimate.range(), estimate.replaced_bytes)).collect()
    }

    /// Each transaction that has written to the table, with its estimate, and whether it is settled.
    pub fn writers_of(&self, table: TableId, bounds: &Bounds) -> Vec<(Xid, GarbageEstimate, bool)> {
        let writer = |(xid, _, summary, is_settled): (_, _, &WriteSummary, _)| {
            Some((xid, summary.estimates.get(&table)?.clone(), is_settled))
        };
        self.transactions(bounds).filter_map(writer).collect()
    }

    pub fn settled_with_cuts(&self, bounds: &Bounds) -> Vec<Xid> {
        let with_cuts = self.retirable(bounds).filter(|(_, it, _, is_settled)| *is_settled && !it.cuts.is_empty());
        with_cuts.map(|(xid, ..)| xid).collect()
    }

    pub fn tables_in_use(&self, bounds: &Bounds) -> BTreeSet<TableId> {
        let unsettled = self.transactions(bounds).filter(|(.., is_settled)| !is_settled);
        unsettled.flat_map(|(_, _, summary, _)| summary.estimates.keys().copied()).collect()
    }

    /// Takes on the table's markers as they are now, and returns where they lie.
    pub fn start_vacuum(&mut self, table: TableId) -> Option<GarbageEstimate> {
        if let Some(estimate) = self.metadata.markers.remove(&table) {
            merge(&mut self.metadata.vacuuming, table, estimate);
        }
        self.metadata.vacuuming.get(&table).cloned()
    }

    /// The table holds no void version of `transactions`, and of the markers taken on, only `left`.
    pub fn finish_vacuum(
        &mut self,
        table: TableId,
        transactions: &[Xid],
        left: Option<GarbageEstimate>,
        bounds: &Bounds,
    ) -> Result<(), Fault> {
        let mut batch = Batch::default();
        for &xid in transactions {
            self.take_estimate(xid, table, bounds);
            batch.delete(&Key::Estimate(xid, table).encode());
        }
        self.metadata.vacuuming.remove(&table);
        if let Some(left) = left {
            merge(&mut self.metadata.markers, table, left);
        }
        self.put_markers(&mut batch, table);
        self.engine.write(batch)
    }

    /// Forgets the settled transactions that have left no garbage, in one write. The caller deletes their other rows.
    /// Segments still name those in `sealed`, and may hold what they have voided.
    pub fn retire(&mut self, bounds: &Bounds, sealed: &BTreeSet<Xid>) -> Result<Vec<Xid>, Fault> {
        self.note_crowding(bounds);
        let is_clean = |transaction: &Transaction, summary: &WriteSummary| {
            let is_early = !transaction.status.has_ended_by(bounds.oldest());
            is_early && !transaction.has_voided_changes()
                || summary.estimates.values().all(|estimate| garbage_bytes(transaction, estimate) == 0)
        };
        let retiring: Vec<Xid> = self
            .retirable(bounds)
            .filter_map(|(xid, transaction, summary, is_settled)| {
                let is_in_segments = transaction.has_voided_changes() && sealed.contains(&xid);
                (is_settled && !is_in_segments && is_clean(transaction, summary)).then_some(xid)
            })
            .collect();
        if !retiring.is_empty() {
            let mut marked = BTreeSet::new();
            for &xid in &retiring {
                let tables = Vec::from_iter(self.summary(xid).estimates.keys().copied());
                let has_void_versions = self.transactions.entries[&xid].has_voided_changes();
                assert!(!has_void_versions || tables.is_empty(), "{xid} is retired before its vacuum");
                marked.extend(tables.into_iter().filter(|&table| self.take_estimate(xid, table, bounds)));
                self.metadata.summaries.remove(&xid);
            }
            self.change_transactions(|transactions| {
                transactions.old_readers = bounds.readers[..].into();
                retiring.iter().for_each(|&xid| transactions.retire(xid));
            });
            assert!(
                self.transactions.retired.committed_by <= self.visibility.readers.applied(),
                "a retired commit shows"
            );
            let mut batch = Key::Retired.set(&self.transactions.retired);
            retiring.iter().for_each(|&xid| batch.delete(&Key::Status(xid).encode()));
            marked.into_iter().for_each(|table| self.put_markers(&mut batch, table));
            self.engine.write(batch)?;
            self.note_crowding(bounds);
        }
        Ok(retiring.into_iter().chain(std::mem::take(&mut self.metadata.left_over)).collect())
    }
}

fn entry_bytes(transaction: &Transaction, summary: &WriteSummary) -> u64 {
    let estimates = summary.estimates.values().map(|estimate| ESTIMATE_BYTES + estimate.key_bytes());
    (ENTRY_BYTES + CUT_BYTES * transaction.cuts.len() + estimates.sum::<usize>()) as u64
}

/// Whether it has committed for good, with no write in flight, and no snapshot was taken while it was open.
fn only_waits(xid: Xid, transaction: &Transaction, bounds: &Bounds) -> bool {
    matches!(transaction.status, TransactionStatus::Committed(at) if bounds.has_none_within(xid, at))
        && !transaction.is_held()
}

/// Zero only if there is certainly none. How much was cut is not known, so all of it may have been.
fn garbage_bytes(transaction: &Transaction, estimate: &GarbageEstimate) -> u64 {
    match transaction.has_voided_changes() {
        false => estimate.replaced_bytes,
        true => estimate.replaced_bytes.max(estimate.written_bytes),
    }
}

fn merge(all: &mut BTreeMap<TableId, GarbageEstimate>, table: TableId, estimate: GarbageEstimate) -> &GarbageEstimate {
    all.entry(table).and_modify(|known| known.merge(&estimate)).or_insert(estimate)
}
