//! Which versions nobody can need. Compactions and the vacuum ask the same [`Collector`].
//!
//! A committed version is seen from its commit up to that of the next one above it. It is garbage if
//! no reader is in between, so an hour-old reader pins one version of each row, and not an hour's.
//! A version of an open transaction neither shadows nor is shadowed.
//! A delete is kept for every older reader, who may have to follow the row to its new key, or tell it from a later row at
//! the same one. Of several plain deletes in a row the last is enough for that. A compaction sees only some versions, so
//! it knows that they are in a row only if no key at all has been changed since.
//!
//! Versions that are [combined](crate::combine) hide less. Beneath a partial one that someone may see, the highest
//! version that has each of its unchanged columns is kept, so a row with one long value settles at two versions.
//! Increments and decrements hide nothing. What a move needs lies in another row, which a compaction may not see
//! beside it, so its whole table's horizon is held back until it has been filled in.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::partial::PartialRow;
use freshet_types::{Lsn, Op, TableId, Xid};

use crate::combine::Count;
use crate::engine::Filter;
use crate::layout::{self, Origin, SYSTEM, Stored};
use crate::readers::Bounds;
use crate::transactions::{StatusLookup, VersionStatus};

/// What a collector is shown of each row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum VersionsSeen {
    /// Through a cursor: exactly the versions that exist.
    All,
    /// In a compaction: some of them, and maybe some that have been deleted since. One with a retired
    /// id may be such a ghost of an aborted write, so it shadows nothing.
    Subset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disposition {
    Keep,
    /// Garbage, but for a hold on its transaction.
    Held(Xid),
    /// Aborted, cut, or a lock that has been released.
    Void,
    Shadowed,
    /// A delete marker that every reader is past. It can go only after all that lies beneath it.
    SpentMarker,
    /// A delete marker or a decrement, which will be spent once every reader is past this commit.
    Marker(Lsn),
}

pub struct Collector {
    statuses: StatusLookup,
    store_bounds: Bounds,
    moves_filled: BTreeMap<TableId, Lsn>,
    /// Those of this row's table.
    bounds: Bounds,
    seen: VersionsSeen,
    prefix: Vec<u8>,
    /// The earliest commit among this row's versions so far.
    above: Option<Lsn>,
    /// The position of the last of them.
    position: Lsn,
    /// The unchanged columns of those that someone may see, for which no value has been met.
    lacking: BTreeSet<usize>,
    /// The nearest delete above names no new key, and no crash can take it back.
    is_deleted_above: bool,
    /// No delete after this position names a new key.
    last_key_change: Lsn,
}

impl Collector {
    pub fn new(
        statuses: StatusLookup,
        bounds: Bounds,
        moves_filled: BTreeMap<TableId, Lsn>,
        seen: VersionsSeen,
    ) -> Collector {
        Collector {
            statuses,
            store_bounds: bounds.clone(),
            moves_filled,
            bounds,
            seen,
            lacking: BTreeSet::new(),
            prefix: Vec::new(),
            above: None,
            position: Lsn::MAX,
            is_deleted_above: false,
            last_key_change: Lsn::MAX,
        }
    }

    pub fn after_key_change(self, last_key_change: Lsn) -> Collector {
        Collector { last_key_change, ..self }
    }

    /// Versions must come in the engine's order.
    pub fn disposition(&mut self, version: &Stored) -> Disposition {
        if version.prefix != self.prefix {
            self.begin_row(version.prefix);
        }
        assert!(version.position <= self.position, "a row's versions come newest first");
        self.position = version.position;
        let disposition = match self.statuses.of(version) {
            VersionStatus::Open(_) | VersionStatus::Later(_) => Disposition::Keep,
            VersionStatus::Void => Disposition::Void,
            VersionStatus::Committed(at) => self.committed(version, at, true),
            VersionStatus::Retired(by) => self.committed(version, by, self.seen == VersionsSeen::All),
        };
        match (disposition, version.origin) {
            (Disposition::Keep | Disposition::Marker(_), _) => disposition,
            (_, Origin::Staged(xid)) if self.statuses.is_held(xid) => Disposition::Held(xid),
            _ => disposition,
        }
    }

    /// The commit of the version just shown, if its transaction has been retired although some reader is not past that.
    pub fn retired_early(&mut self, version: &Stored) -> Option<Lsn> {
        match self.statuses.of(version) {
            VersionStatus::Retired(by) if by > self.store_bounds.oldest() => Some(by),
            _ => None,
        }
    }

    fn begin_row(&mut self, prefix: &[u8]) {
        let table = layout::table_of(prefix);
        if table != layout::table_of(&self.prefix) {
            let filled = table.and_then(|table| self.moves_filled.get(&table));
            self.bounds = self.store_bounds.held_at(filled.copied().unwrap_or(Lsn::MAX));
        }
        prefix.clone_into(&mut self.prefix);
        (self.above, self.position, self.is_deleted_above) = (None, Lsn::MAX, false);
        self.lacking.clear();
    }

    fn committed(&mut self, version: &Stored, at: Lsn, shadows: bool) -> Disposition {
        let &Stored { op, row, .. } = version;
        if op == Op::Lock {
            return if at <= self.bounds.horizon { Disposition::Void } else { Disposition::Keep };
        }
        let is_hidden = self.above.is_some_and(|above| !self.bounds.may_read_in(at..above));
        let is_shadowed = !self.supplies_column(version, is_hidden, shadows) && is_hidden;
        if shadows && !matches!(op, Op::Increment | Op::Decrement) {
            self.above = Some(self.above.map_or(at, |above| above.min(at)));
        }
        let is_marker = op == Op::Delete || op == Op::Total && matches!(Count::decode(version), Ok((0, _)));
        let knows_key_changes = self.seen == VersionsSeen::All || version.position > self.last_key_change;
        let is_repeat = row.is_empty() && self.is_deleted_above && knows_key_changes;
        if op == Op::Delete {
            self.is_deleted_above = row.is_empty() && shadows && at <= self.bounds.horizon;
        }
        match op {
            Op::Delete if !is_repeat && at > self.bounds.oldest() => Disposition::Marker(at),
            _ if is_shadowed => Disposition::Shadowed,
            _ if is_marker && at <= self.bounds.oldest() => Disposition::SpentMarker,
            _ if is_marker || op == Op::Decrement => Disposition::Marker(at),
            _ => Disposition::Keep,
        }
    }

    /// Whether the version has a value that one above it lacks. Those that it lacks itself are then sought beneath.
    fn supplies_column(&mut self, &Stored { op, row, .. }: &Stored, is_hidden: bool, shadows: bool) -> bool {
        if op != Op::Partial && self.lacking.is_empty() {
            return false;
        }
        let unchanged = match op {
            Op::Partial => PartialRow::decode(op, row).unwrap_or_default().unchanged,
            _ => Vec::new(),
        };
        let supplies = op != Op::Delete && self.lacking.iter().any(|place| !unchanged.contains(place));
        if shadows {
            self.lacking.retain(|place| unchanged.contains(place));
        }
        if !is_hidden {
            self.lacking.extend(unchanged);
        }
        supplies
    }

    /// A compaction keeps delete markers, since an older version may lie in a file that it does not
    /// read. It keeps what does not decode too, for a reader to report.
    pub fn into_filter(mut self) -> Filter {
        Box::new(move |key, value| match Stored::decode((key, value)) {
            Ok(version) if layout::table_of(key) != Some(SYSTEM) => {
                !matches!(self.disposition(&version), Disposition::Void | Disposition::Shadowed)
            }
            _ => true,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::Disposition::{Held, Keep, Marker, Shadowed, SpentMarker, Void};
    use super::*;
    use crate::transactions::{TransactionStatus, TransactionTable};

    const JOB: Xid = Xid(Lsn(15));

    fn small(op: Op, at: u64) -> (Op, Origin, u64) {
        (op, Origin::Committed(Lsn(at)), at - 1)
    }

    fn staged(op: Op, position: u64) -> (Op, Origin, u64) {
        (op, Origin::Staged(JOB), position)
    }

    fn job(status: TransactionStatus) -> TransactionTable {
        let mut transactions = TransactionTable::default();
        transactions.entry(JOB).status = status;
        transactions
    }

    /// On one row's versions, newest first, with the horizon at 100.
    fn dispositions(
        transactions: &TransactionTable,
        readers: &[u64],
        seen: VersionsSeen,
        versions: &[(Op, Origin, u64)],
    ) -> Vec<Disposition> {
        let bounds = Bounds { horizon: Lsn(100), readers: readers.iter().copied().map(Lsn).collect() };
        let mut collector =
            Collector::new(StatusLookup::new(Arc::new(transactions.clone())), bounds, BTreeMap::new(), seen);
        let stored = |&(op, origin, position)| Stored { prefix: b"row", position: Lsn(position), origin, op, row: &[] };
        versions.iter().map(|version| collector.disposition(&stored(version))).collect()
    }

    #[test]
    fn each_reader_keeps_one_version_and_the_horizon_keeps_all_above_it() {
        let versions = [120, 110, 90, 70, 50, 30, 10].map(|at| small(Op::Update, at));
        let found = dispositions(&TransactionTable::default(), &[30, 69], VersionsSeen::Subset, &versions);
        assert_eq!(found, [Keep, Keep, Keep, Shadowed, Keep, Keep, Shadowed]);
    }

    #[test]
    fn a_staged_version_shadows_from_its_commit_and_not_from_its_position() {
        let versions = [staged(Op::Update, 20), small(Op::Insert, 10)];
        let decided = |status, readers| dispositions(&job(status), readers, VersionsSeen::Subset, &versions);
        assert_eq!(decided(TransactionStatus::Open, &[]), [Keep, Keep]);
        assert_eq!(decided(TransactionStatus::Committed(Lsn(101)), &[]), [Keep, Keep]);
        assert_eq!(decided(TransactionStatus::Committed(Lsn(80)), &[79]), [Keep, Keep]);
        assert_eq!(decided(TransactionStatus::Committed(Lsn(80)), &[80]), [Keep, Shadowed]);
        assert_eq!(decided(TransactionStatus::Aborted(Lsn(80)), &[]), [Void, Keep]);
    }

    #[test]
    fn locks_and_cut_versions_shadow_nothing_and_a_hold_keeps_them() {
        let mut transactions = job(TransactionStatus::Committed(Lsn(80)));
        transactions.entry(JOB).cuts.insert(Lsn(20)..Lsn(21));
        let versions = [staged(Op::Lock, 21), staged(Op::Delete, 20), small(Op::Insert, 10)];
        assert_eq!(dispositions(&transactions, &[], VersionsSeen::All, &versions), [Void, Void, Keep]);
        let _hold = transactions.entry(JOB).hold();
        assert_eq!(dispositions(&transactions, &[], VersionsSeen::All, &versions), [Held(JOB), Held(JOB), Keep]);
    }

    #[test]
    fn a_marker_is_spent_once_every_reader_is_past_it() {
        let versions = [small(Op::Delete, 50), small(Op::Insert, 10)];
        assert_eq!(
            dispositions(&TransactionTable::default(), &[49], VersionsSeen::All, &versions),
            [Marker(Lsn(50)), Keep]
        );
        assert_eq!(
            dispositions(&TransactionTable::default(), &[50], VersionsSeen::All, &versions),
            [SpentMarker, Shadowed]
        );
    }

    #[test]
    fn a_retired_id_shadows_for_the_vacuum_but_may_be_a_ghost_in_a_compaction() {
        let mut transactions = job(TransactionStatus::Committed(Lsn(80)));
        transactions.retire(JOB);
        let versions = [staged(Op::Update, 20), small(Op::Insert, 10)];
        assert_eq!(dispositions(&transactions, &[], VersionsSeen::All, &versions), [Keep, Shadowed]);
        assert_eq!(dispositions(&transactions, &[], VersionsSeen::Subset, &versions), [Keep, Keep]);
    }
}
