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
//! The decoder adds up the commits that the count's snapshot misses, and tells replicas only the total.
//!
//! Invariant: until a count has been kept, its table stays due, and its old balance stays in force.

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
    pub(crate) fn begin_in_background(&mut self, log: &Sequencer, oid: Oid, snapshot: CopySnapshot) {
        let Replicated { id, schema, .. } = &log.catalog().tables[&oid];
        let count =
            BackgroundCount { oid, id: *id, file: schema.file, extensions_made: self.extensions_made, unseen_rows: 0 };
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

    /// Adds a committing transaction's rows to the count in the background, if that misses them. If a standby's
    /// snapshot does not tell, the count is void.
    #[inline]
    pub(crate) fn add_to_background(&mut self, committing: &Transaction, commit_start: Lsn) {
        let Some(count) = &mut self.background else { return };
        let (oid, net) = (count.oid, committing.net_rows(count.id));
        match self.snapshots[&oid].sees(committing.id, commit_start..=commit_start) {
            Some(false) => count.unseen_rows += net,
            None if net != 0 => self.end(oid),
            _ => {}
        }
    }

    /// Ends the count in the background. It has found so many `rows`, if the stream has passed its snapshot.
    pub fn end_in_background(&mut self, log: &mut Sequencer, rows: Option<u64>) {
        let Some(count) = self.background else { return };
        if let Some(rows) = rows.filter(|_| self.is_counting_in_background(log)) {
            let entries = [Entry::Reopen, Entry::Add(rows as i64 + count.unseen_rows), Entry::Compare];
            log.commit_entries(&entries.map(|entry| (count.id, entry)));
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
