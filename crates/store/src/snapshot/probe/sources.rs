//! Everything in which a probe looks for candidates, taken at its start.

use std::io;
use std::ops::{Bound, Range};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use freshet_segments::index_runs::{IndexRun, PrefixHash};
use freshet_types::index::{EntryRange, Index, IndexEstimate, Interruptible};
use freshet_types::{Fault, KeyRange, TableId, Xid};

use crate::Snapshot;
use crate::engine::Access;
use crate::indexes::{Coverage, Covering, DirtyBits, KeptIndex, KeyedEntry, Log, Recent, Sheet, VisibilityMap};
use crate::layout;
use crate::segments::{Piece, SegmentSet};
use crate::shared::{Shared, VersionCursor};
use crate::transactions::{StatusLookup, TransactionTable};

/// About what a version takes in the engine.
const ENGINE_BYTES_FOR_A_VERSION: u64 = 64;
/// An estimate counts so many of a log's entries in a range at most.
const COUNTED_ENTRIES_MAX: usize = 1024;

/// Every version that the snapshot shows is in `set`, or is found through `recent`.
pub struct Sources {
    pub(super) snapshot: Snapshot,
    pub(super) table: TableId,
    pub(super) kept: Arc<KeptIndex>,
    pub(super) transactions: Arc<TransactionTable>,
    /// `None` if the engine's rows are not indexed.
    pub(super) recent: Option<Arc<Recent>>,
    /// If not, memory was short or the asker was interrupted, and the logs' last versions have to be read one by one.
    pub(super) are_logs_sorted: bool,
    pub(super) set: Arc<SegmentSet>,
    pub(super) coverage: Arc<Coverage>,
    is_map_complete: OnceLock<bool>,
}

/// Those of a segment's versions that are whole rows of a snapshot, as far as that is known without their keys.
#[derive(Clone, Copy)]
pub struct SureVersions<'a> {
    bits: DirtyBits<'a>,
    contested: &'a [Range<u32>],
}

impl SureVersions<'_> {
    /// Whether the version with this number is one of them.
    #[inline]
    pub fn has(self, number: u32) -> bool {
        self.bits.is_clean(number) && !self.contested.iter().any(|range| range.contains(&number))
    }
}

impl Sources {
    /// Also has the store keep the index, and sorts its part of the logs.
    pub fn capture(
        snapshot: &Snapshot,
        table: TableId,
        index: &Arc<dyn Index>,
        interrupt: &dyn Interruptible,
    ) -> Sources {
        let Shared { indexes, engine, visibility, .. } = &*snapshot.shared;
        let mut of_table = indexes.table(table);
        let (kept, of_table) = loop {
            match of_table.and_then(|of_table| Some((of_table.index(index.id())?, of_table))) {
                Some(found) => break found,
                None => of_table = Some(indexes.keep(&engine.manifest, table, std::slice::from_ref(index))),
            }
        };
        let tick = indexes.tick.load(Relaxed);
        if kept.probed_at.load(Relaxed) != tick {
            [&kept.probed_at, &kept.wanted_at].iter().for_each(|at| at.store(tick, Relaxed));
        }
        // In this order. A void version leaves the segments before its transaction is retired, and a
        // version that is folded reaches them before it leaves the sheets.
        let (transactions, recent, set) = (visibility.transactions.load(), of_table.recent(), engine.manifest.set());
        let recent = Some(recent).filter(|recent| recent.covered.position(kept.id).is_some());
        let sort = |log: &Arc<Log>| {
            log.sort(log.list.position(kept.id).expect("it is covered"), indexes.budget.logs_bytes, interrupt)
        };
        let are_logs_sorted = recent.iter().flat_map(|recent| &recent.logs).all(sort);
        if !are_logs_sorted {
            indexes.for_sheets.push(table);
        }
        let (snapshot, coverage) = (snapshot.clone(), kept.coverage(table, &set));
        Sources {
            snapshot,
            table,
            kept,
            transactions,
            recent,
            are_logs_sorted,
            set,
            coverage,
            is_map_complete: OnceLock::new(),
        }
    }

    /// What a probe of `ranges` would find. A run that cannot be read counts as not indexed.
    pub fn estimate(&self, ranges: &[EntryRange]) -> IndexEstimate {
        let in_engine =
            self.recent.as_ref().map_or_else(|| 1 + self.unindexed_engine_bytes() / ENGINE_BYTES_FOR_A_VERSION, |_| 0);
        let mut estimate = IndexEstimate { candidates: 0, unindexed: self.lacking_versions() + in_engine };
        let of_segments = self.runs().map(|(_, it)| (&it.run.run, it.live_versions as f64 / it.versions() as f64));
        for (run, live_share) in of_segments.chain(self.sheets().map(|(_, run)| (run, 1.0))) {
            match count_entries(run, ranges) {
                Ok(count) => estimate.candidates += (count as f64 * live_share).ceil() as u64,
                Err(_) => estimate.unindexed += run.entry_count(),
            }
        }
        for sorted in self.logs().map(|(log, position)| log.sorted(position).read()) {
            let within = ranges.iter().filter(|range| !range.entries.is_empty());
            let within = within.flat_map(|range| sorted.entries.range(log_bounds(&range.entries)));
            estimate.candidates += (sorted.untold.len() + within.take(COUNTED_ENTRIES_MAX).count()) as u64;
        }
        estimate
    }

    /// Whether every version that may show is indexed.
    pub(super) fn is_complete(&self) -> bool {
        self.recent.is_some() && self.are_logs_sorted && self.lacking().next().is_none()
    }

    /// The segments that may show, and have no run.
    pub(super) fn lacking(&self) -> impl Iterator<Item = &Arc<Piece>> {
        let pieces = self.coverage.lacking.iter().filter_map(|&number| self.set.get(number));
        pieces.filter(|piece| self.may_show(piece.summary().staged_by))
    }

    /// How many versions the [lacking](Sources::lacking) segments have.
    pub(super) fn lacking_versions(&self) -> u64 {
        self.lacking().map(|piece| piece.summary().versions).sum()
    }

    /// False only if the snapshot shows no version of the key outside `set`.
    pub(super) fn engine_may_have(&self, key: &[u8]) -> bool {
        self.recent.as_ref().is_none_or(|recent| recent.may_have(key))
    }

    /// The visibility map, if there is one that has every key which the snapshot shows outside `set`.
    #[inline]
    pub(super) fn map(&self) -> Option<&VisibilityMap> {
        let recent = self.recent.as_ref()?;
        let map = recent.map.as_deref()?;
        let catch_up = || {
            let Shared { indexes, engine, .. } = &*self.snapshot.shared;
            map.wanted_at.store(indexes.tick.load(Relaxed), Relaxed);
            // Keys dirty only the segments that the table has when they are taken.
            map.catch_up(&engine.manifest, &recent.logs).unwrap_or(false)
                && self.has_segments_of(&engine.manifest.set())
        };
        self.is_map_complete.get_or_init(catch_up).then_some(map)
    }

    /// Says that a map would have answered for so many versions, which pays for making one.
    pub(super) fn note_unmapped(&self, versions: u64) {
        let Some(recent) = &self.recent else { return };
        let before = recent.unmapped.fetch_add(versions, Relaxed);
        if (before + 1..=before + versions).contains(&recent.cost_of_map(self.set.of(self.table))) {
            self.snapshot.shared.indexes.for_sheets.push(self.table);
        }
    }

    fn has_segments_of(&self, now: &Arc<SegmentSet>) -> bool {
        Arc::ptr_eq(now, &self.set) || now.of(self.table).is(&self.set.of(self.table).id())
    }

    /// The versions of a segment that the snapshot is sure to show. `None` if it is sure of none.
    pub(super) fn sure_versions(&self, segment: u64) -> Result<Option<SureVersions<'_>>, Fault> {
        let Some(bits) = self.map().and_then(|map| map.of(segment)) else { return Ok(None) };
        let piece = self.set.get(segment).expect("it is one of the probe's");
        let transaction = piece.summary().staged_by.and_then(|xid| self.transactions.get(xid));
        let has_all_committed = piece.committed_by(&self.transactions).is_some_and(|at| at <= self.snapshot.pin.lsn)
            && transaction.is_none_or(|it| it.cuts.is_empty());
        let sure = || Ok(SureVersions { bits, contested: self.coverage.contested(&self.set, piece)? });
        has_all_committed.then(sure).transpose()
    }

    /// A cursor over the engine alone, unless the table's segments are no longer those of `set`. Versions
    /// may then have left the engine for segments that the probe does not know.
    pub(super) fn engine_beside_segments(&self, access: Access) -> Option<VersionCursor> {
        let statuses = StatusLookup::new(self.snapshot.shared.visibility.transactions.load());
        let (cursor, now) = self.snapshot.shared.engine.capture(access);
        self.has_segments_of(&now).then_some(VersionCursor { statuses, cursor })
    }

    pub(super) fn unindexed_engine_bytes(&self) -> u64 {
        self.snapshot.shared.engine.rows.span_bytes(&layout::table_span(self.table))
    }

    /// The runs of segments that may show, each with its place in the coverage.
    pub(super) fn runs(&self) -> impl Iterator<Item = (usize, &Covering)> {
        self.coverage.runs.iter().enumerate().filter(|(_, it)| it.writers.iter().any(|&writer| self.may_show(writer)))
    }

    /// Each sheet, with its run for this index.
    pub(super) fn sheets(&self) -> impl Iterator<Item = (&Arc<Sheet>, &IndexRun)> {
        (0..self.recent.as_ref().map_or(0, |recent| recent.all_sheets().count())).map(|index| self.sheet(index))
    }

    /// One of the [sheets](Sources::sheets).
    #[inline]
    pub(super) fn sheet(&self, index: usize) -> (&Arc<Sheet>, &IndexRun) {
        let sheet =
            self.recent.as_ref().and_then(|recent| recent.all_sheets().nth(index)).expect("there is such a sheet");
        (sheet, &sheet.runs[sheet.list.position(self.kept.id).expect("the index is covered")])
    }

    /// Each log, with this index's position in its list.
    pub(super) fn logs(&self) -> impl Iterator<Item = (&Arc<Log>, usize)> {
        let logs = self.recent.iter().flat_map(|recent| &recent.logs);
        logs.map(|log| (log, log.list.position(self.kept.id).expect("the index is covered")))
    }

    /// False only if the snapshot sees nothing that this transaction staged.
    #[inline]
    pub(super) fn may_show(&self, staged_by: Option<Xid>) -> bool {
        staged_by.is_none_or(|xid| self.transactions.commit_of(xid).is_some_and(|at| at <= self.snapshot.pin.lsn))
    }
}

/// The hash by which filters know a range, if it fixes any columns.
pub fn prefix_hash(range: &EntryRange) -> Option<PrefixHash> {
    (range.equal_bytes > 0).then(|| PrefixHash::of(&range.entries.start[..range.equal_bytes]))
}

/// A range of entries, as one of a log's.
pub fn log_bounds(range: &KeyRange) -> (Bound<KeyedEntry>, Bound<KeyedEntry>) {
    let end = range.end.as_ref().map_or(Bound::Unbounded, |end| Bound::Excluded(KeyedEntry::new(end, &[])));
    (Bound::Included(KeyedEntry::new(&range.start, &[])), end)
}

fn count_entries(run: &IndexRun, ranges: &[EntryRange]) -> io::Result<u64> {
    let (mut reader, mut count) = (run.entries(), run.untold_count());
    for range in ranges.iter().filter(|range| run.overlaps(&range.entries)) {
        if prefix_hash(range).map_or(Ok(true), |hash| run.may_hold(hash))? {
            let ranks = reader.ranks(&range.entries)?;
            count += ranks.end - ranks.start;
        }
    }
    Ok(count)
}
