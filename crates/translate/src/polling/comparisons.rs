//! The net under [the rules](super::doubts): a migrated table is [compared](freshet_types::comparison) with the source.
//!
//! ```text
//! migrated → the transactions that were open end → summed on the source → a replica agrees
//!                                                 ↘ or copied             ↘ or differs: a new sender, and a copy
//! ```
//!
//! A snapshot may see concurrent commits in another order than the WAL's. So each commit is held against it. The mark goes
//! before the first that writes the table unseen, and the comparison is void if one that is seen writes it after that.
//!
//! Invariant: a table stays due until a replica has given a verdict, or a copy has begun after those transactions. And replicas
//! get a sum only if the table has kept its id and its schema until the stream has passed the source's whole scan.

use freshet_types::comparison::{Step, Verdict};
use freshet_types::{Checksum, Lsn, TableId};
use tracing::{info, warn};

use crate::catalog::{Replicated, Rows};
use crate::migrations::Uncompared;
use crate::pgoutput::{Oid, SourceXid};
use crate::sequencer::Sequencer;
use crate::snapshot::{CopySnapshot, precedes};
use crate::transaction::Transaction;

/// The comparison that is under way, if one is.
#[derive(Default)]
pub struct Comparisons(Option<Comparison>);

struct Comparison {
    oid: Oid,
    id: TableId,
    version: u64,
    snapshot: CopySnapshot,
    /// All earlier transactions had ended before the snapshot.
    oldest: u64,
    is_marked: bool,
    /// No place in the stream matches the snapshot.
    is_unmatched: bool,
}

impl Replicated {
    /// `None` unless the table is to be compared with the source, and could be now. Otherwise the transactions
    /// before this one must first have ended.
    pub fn awaits_comparison_after(&self) -> Option<u64> {
        let can_be_read = || self.rows == Rows::Current && self.transition.is_none() && self.schema.can_stream();
        self.uncompared().filter(|_| can_be_read()).map(|it| it.first_open_before)
    }

    fn uncompared(&self) -> Option<Uncompared> {
        self.migrations.as_ref()?.uncompared
    }
}

/// Makes a table due. The transactions that were open across its migration have ids below `open_before`.
pub(crate) fn note_migration(log: &mut Sequencer, oid: Oid, open_before: u64, is_of_file_alone: bool) {
    let earlier = log.catalog().tables[&oid].uncompared();
    let due = Uncompared {
        first_open_before: earlier.map_or(open_before, |it| it.first_open_before.min(open_before)),
        open_before,
        covered_from: None,
        is_of_file_alone: is_of_file_alone && earlier.is_none_or(|it| it.is_of_file_alone),
    };
    set(log, oid, Some(due));
}

/// The stream has brought a `TRUNCATE` of the table.
pub(super) fn note_truncation(log: &mut Sequencer, oid: Oid) {
    forget_if(log, oid, |it| it.is_of_file_alone);
}

/// A copy of the table has begun, by when the transactions before the `oldest` had ended.
pub(crate) fn note_copy(log: &mut Sequencer, oid: Oid, oldest: SourceXid) {
    forget_if(log, oid, |it| !precedes(oldest, it.open_before as SourceXid));
}

fn forget_if(log: &mut Sequencer, oid: Oid, is_settled: impl FnOnce(Uncompared) -> bool) {
    if log.catalog().tables.get(&oid).and_then(Replicated::uncompared).is_some_and(is_settled) {
        set(log, oid, None);
    }
}

fn set(log: &mut Sequencer, oid: Oid, uncompared: Option<Uncompared>) {
    log.table_mut(oid).expect("it was found before").migrations.get_or_insert_default().uncompared = uncompared;
}

/// Takes a replica's verdict. Returns the table if it differs, and still has those rows.
pub(super) fn take_verdict(log: &mut Sequencer, Verdict { table: id, at, differs }: Verdict) -> Option<Oid> {
    let table = log.catalog().tables.values().find(|table| table.id == id)?;
    let (oid, name) = (table.schema.oid, table.schema.name());
    if differs {
        warn!("table {name} differs from the source after its migration, so the source's sender has lost changes");
        return Some(oid);
    }
    if table.uncompared()?.covered_from.is_some_and(|from| from <= at) {
        info!("table {name} matches the source after its migration");
        set(log, oid, None);
    }
    None
}

impl Comparisons {
    /// Begins one under a snapshot that was taken since the last message, and after the transactions before the `oldest`
    /// had ended.
    pub fn begin(&mut self, table: &Replicated, snapshot: CopySnapshot, oldest: u64) {
        assert!(self.0.is_none(), "replicas keep only one mark");
        let (oid, id, version) = (table.schema.oid, table.id, table.version);
        self.0 = Some(Comparison { oid, id, version, snapshot, oldest, is_marked: false, is_unmatched: false });
    }

    /// Whether one is under way, and its sum could still be used.
    pub fn is_sound(&self, log: &Sequencer) -> bool {
        self.0.as_ref().is_some_and(|it| {
            let is_same = |table: &Replicated| {
                (table.id, table.version) == (it.id, it.version) && table.awaits_comparison_after().is_some()
            };
            !it.is_unmatched && log.catalog().tables.get(&it.oid).is_some_and(is_same)
        })
    }

    /// This transaction's commit is the next to be appended.
    #[inline]
    pub(crate) fn approach(&mut self, log: &mut Sequencer, committing: &Transaction, commit_start: Lsn) {
        let Some(comparison) = &mut self.0 else { return };
        let is_seen = comparison.snapshot.sees(committing.id, commit_start..=commit_start);
        if is_seen == Some(!comparison.is_marked) || !committing.has_written(comparison.id) {
            return;
        }
        match is_seen {
            Some(false) => comparison.mark(log),
            _ => comparison.is_unmatched = true,
        }
    }

    /// Sends replicas the source's sum. The stream must have passed the end of its scan, and the comparison be sound.
    pub fn finish(&mut self, log: &mut Sequencer, rows: u64, checksum: Checksum) {
        assert!(self.is_sound(log), "another sum would be a false alarm");
        let mut comparison = self.0.take().expect("it is sound");
        if !comparison.is_marked {
            comparison.mark(log);
        }
        let table = &log.catalog().tables[&comparison.oid];
        let (name, mut due) = (table.schema.name(), table.uncompared().expect("it is due"));
        let at = log.commit_small(Step::Sum { table: comparison.id, name, rows, checksum }.to_changes());
        due.first_open_before = due.open_before;
        due.covered_from = due.covered_from.or((due.open_before <= comparison.oldest).then_some(at));
        set(log, comparison.oid, Some(due));
    }

    /// Gives up the one that is under way. Its table stays due.
    pub fn cancel(&mut self, log: &mut Sequencer) {
        if self.0.take().is_some_and(|comparison| comparison.is_marked) {
            log.commit_small(Step::Cancel.to_changes());
        }
    }
}

impl Comparison {
    fn mark(&mut self, log: &mut Sequencer) {
        log.commit_small(Step::Mark.to_changes());
        self.is_marked = true;
    }
}
