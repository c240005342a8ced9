//! Has the source [count](super::counts) a table that goes on answering meanwhile.
//!
//! This is the net for losses of which the source says nothing, and whose signs are too common to
//! keep readers waiting for each. A replica whose rows differ from the count has the table copied.
//!
//! | A table with a key is due once | Since it may hide |
//! |---|---|
//! | a polled catalog has shown it with another file | a [`CLUSTER`](crate::clustering) by an index that is gone |
//! | an extension has been made, with `pgoutput` | `pg_surgery`, which may have been dropped again |
//! | an earlier release has stored it | rows that this release would not have lost, and the lack of a balance |
//!
//! Invariant: a table stays due until its count has been kept, so one that a session leaves half
//! done, with a balance that means nothing, is made again by the next.

use freshet_types::Lsn;
use freshet_types::balance::Entry;

use super::counts::{BackgroundCount, Counts};
use crate::catalog::{Replicated, Rows};
use crate::pgoutput::Oid;
use crate::sequencer::Sequencer;
use crate::snapshot::CopySnapshot;
use crate::transaction::Transaction;

impl Counts {
    /// The first table that is due, from the one after `last` on and round again.
    pub fn next_due<'a>(&self, log: &'a Sequencer, last: Oid) -> Option<&'a Replicated> {
        let is_due = |table: &&Replicated| {
            table.counted_after != Some(self.extensions_made)
                && table.rows == Rows::Current
                && table.transition.is_none()
                && table.schema.can_stream()
                && !table.schema.key.is_empty()
        };
        log.catalog().tables.values().filter(is_due).min_by_key(|table| (table.schema.oid <= last, table.schema.oid))
    }

    /// The snapshot must see every commit that has gone by.
    pub(crate) fn begin_in_background(&mut self, log: &mut Sequencer, oid: Oid, snapshot: CopySnapshot) {
        let Replicated { id, schema, .. } = &log.catalog().tables[&oid];
        let count = BackgroundCount { oid, id: *id, file: schema.file, extensions_made: self.extensions_made };
        log.table_mut(oid).expect("it was just read").counted_after = None;
        log.commit_catalog();
        log.commit_entries(&[(count.id, Entry::Reopen)]);
        self.snapshots.insert(oid, snapshot);
        self.background = Some(count);
    }

    /// Whether a count is under way in the background, of rows that its table still has.
    pub fn is_counting_in_background(&self, log: &Sequencer) -> bool {
        self.background.is_some_and(|count| {
            let is_same = |table: &Replicated| (table.id, table.schema.file) == (count.id, count.file);
            log.catalog().tables.get(&count.oid).is_some_and(|table| is_same(table) && table.rows == Rows::Current)
        })
    }

    /// [`Counts::discount`] for the count in the background, whose table's writers are not noted.
    pub(crate) fn discount_in_background(&mut self, log: &mut Sequencer, committing: &Transaction, commit_start: Lsn) {
        if let Some(count) = self.background.filter(|_| self.is_counting_in_background(log)) {
            self.discount(log, count.oid, committing, commit_start);
        }
    }

    /// Ends the count in the background. It has found so many `rows`, if the stream has passed its snapshot.
    pub fn end_in_background(&mut self, log: &mut Sequencer, rows: Option<u64>) {
        let Some(count) = self.background else { return };
        if let Some(rows) = rows.filter(|_| self.is_counting_in_background(log)) {
            log.commit_entries(&[(count.id, Entry::Add(rows as i64)), (count.id, Entry::Compare)]);
            log.table_mut(count.oid).expect("it is being counted").counted_after = Some(count.extensions_made);
        }
        self.end(count.oid);
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::{SourcePosition, TableId};

    use super::*;
    use crate::catalog::Catalog;
    use crate::schema::TableSchema;

    #[test]
    fn a_table_that_an_earlier_release_stored_is_due() {
        let table = |oid, counted_after| {
            let schema = TableSchema {
                oid,
                file: Some(oid),
                key: vec![1],
                memberships: vec![String::new()],
                ..Default::default()
            };
            (oid, Replicated { counted_after, ..Replicated::new(TableId(oid.into()), schema, Rows::Current) })
        };
        let stored = Default::default();
        let catalog =
            Catalog { tables: [table(1, stored), table(2, Some(0)), table(3, stored)].into(), ..Catalog::default() };
        let log = Sequencer::keeping(&[], Lsn::ZERO, Lsn(1), SourcePosition::default(), catalog);
        let after = |last| Counts::default().next_due(&log, last).map(|table| table.schema.oid);
        assert_eq!([0, 1, 3].map(after), [Some(1), Some(3), Some(1)]);
    }
}
