//! Keeps position order equal to commit order for every key, which the store relies on.
//!
//! PostgreSQL logs an inserted row before it checks that the key is free. Meanwhile another transaction
//! can delete the key's old row and commit. That delete is logged later but commits first; given the
//! higher position, it would hide the insert for ever.
//!
//! For a statement that inserts row by row, the translator prevents this: it never places a transaction's
//! latest change, and by the time that another follows, the deleter's commit has been sent. COPY, however,
//! logs up to a thousand rows before it checks any. So the keys of the last inserts that were placed are
//! kept here. If one is deleted, the session ends with the deleter's commit, and the next receives the
//! inserter again, above it.
//!
//! The sender tells of a rollback late or never, and others may insert and delete its keys meanwhile. So the
//! source is asked first. A COPY that has really been overtaken is still its transaction's latest statement, so
//! there is nothing to send again if the latest has been rolled back.

use std::borrow::Cow;
use std::collections::BTreeMap;

use freshet_types::change::positioned;
use freshet_types::{Lsn, Op, Xid};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::budget::{Budget, Scales};
use super::pgoutput::SourceXid;
use super::spill::Spilled;
use crate::Result;

/// No fewer than the rows that COPY buffers.
const UNCHECKED_ROWS_MAX: usize = 1024;

/// The hash of a key.
pub(super) type Key = [u8; 8];

pub(super) struct Races {
    budget: Budget,
    scales: Scales,
    /// For each open transaction, and each of ours that it travels as. Those are not placed in the order of their rows.
    inserts: BTreeMap<(SourceXid, Xid), Inserts>,
    /// Pairs of a deleter and the inserter that it has overtaken.
    overtakings: FxHashSet<(SourceXid, SourceXid)>,
}

/// Two generations of keys, each in order. The older comes first, and is full.
enum Inserts {
    Here(Vec<Key>),
    Spilled(Spilled),
}

impl Inserts {
    fn keys(&self) -> Result<Cow<'_, [Key]>> {
        match self {
            Inserts::Here(keys) => Ok(keys.into()),
            Inserts::Spilled(spilled) => Ok(spilled.read()?.as_chunks().0.to_vec().into()),
        }
    }

    fn memory_bytes(&self) -> usize {
        if let Inserts::Here(keys) = self { keys.capacity() * size_of::<Key>() } else { 0 }
    }

    /// Keys that cannot be read back may be any.
    fn has_any(&self, wanted: &[Key]) -> bool {
        let has =
            |generation: &[Key]| wanted.iter().any(|key| generation.binary_search_by_key(&rank(key), rank).is_ok());
        self.keys().ok().is_none_or(|keys| keys.chunks(UNCHECKED_ROWS_MAX).any(has))
    }
}

impl Races {
    pub fn new(budget: Budget) -> Races {
        let (scales, inserts, overtakings) = Default::default();
        Races { budget, scales, inserts, overtakings }
    }

    /// The changes are being placed.
    pub fn note_inserts(&mut self, inserter: SourceXid, xid: Xid, changes: &[u8]) {
        let mut new = keys(changes, Op::Insert).peekable();
        if new.peek().is_none() {
            return;
        }
        let inserts = self.inserts.entry((inserter, xid)).or_insert(Inserts::Here(Vec::new()));
        let Ok(mut keys) = inserts.keys().map(Cow::into_owned) else { return };
        keys.extend(new);
        keys.drain(..keys.len().div_ceil(UNCHECKED_ROWS_MAX).saturating_sub(2) * UNCHECKED_ROWS_MAX);
        keys.chunks_mut(UNCHECKED_ROWS_MAX).for_each(|generation| generation.sort_unstable_by_key(rank));
        keys.shrink_to_fit();
        *inserts = Inserts::Here(keys);

        let grown_bytes = inserts.memory_bytes();
        let weights = self.inserts.iter().map(|(&xid, inserts)| (inserts.memory_bytes(), xid));
        for xid in self.scales.heaviest(grown_bytes, self.budget.share_bytes / 2, weights) {
            if let Some(Inserts::Here(keys)) = self.inserts.get_mut(&xid) {
                let spilled = self.budget.spill.put(std::mem::take(keys).into_flattened());
                self.inserts.insert(xid, Inserts::Spilled(spilled));
            }
        }
    }

    /// The changes are being placed.
    pub fn note_deletes(&mut self, deleter: SourceXid, changes: &[u8]) {
        let overtaken = self.overtaken_by(deleter, changes);
        self.overtakings.extend(overtaken.into_iter().map(|inserter| (deleter, inserter)));
    }

    /// The inserters that it seems to have overtaken, with these changes or those that have been placed.
    pub fn overtaken_by(&self, deleter: SourceXid, changes: &[u8]) -> FxHashSet<SourceXid> {
        if self.inserts.is_empty() && self.overtakings.is_empty() {
            return FxHashSet::default();
        }
        let mut overtaken: FxHashSet<_> =
            self.overtakings.iter().filter(|&&(by, _)| by == deleter).map(|&(_, inserter)| inserter).collect();
        let others = || self.inserts.iter().filter(|&(&(inserter, _), _)| inserter != deleter);
        if others().next().is_some() {
            let deleted = Vec::from_iter(keys(changes, Op::Delete));
            let holders = others().filter(|(_, inserts)| !deleted.is_empty() && inserts.has_any(&deleted));
            overtaken.extend(holders.map(|(&(inserter, _), _)| inserter));
        }
        overtaken
    }

    /// The keys that are kept of a transaction, for its bookmark. `None` if it is party to an overtaking.
    pub fn save(&self, inserter: SourceXid, xid: Xid) -> Option<Vec<Key>> {
        if self.overtakings.iter().any(|&(deleter, overtaken)| [deleter, overtaken].contains(&inserter)) {
            return None;
        }
        self.inserts.get(&(inserter, xid)).map_or(Some(Vec::new()), |inserts| inserts.keys().ok().map(Cow::into_owned))
    }

    /// Takes back what [`Races::save`] gave in an earlier session.
    pub fn restore(&mut self, inserter: SourceXid, xid: Xid, keys: Vec<Key>) {
        if !keys.is_empty() {
            self.inserts.insert((inserter, xid), Inserts::Here(keys));
        }
    }

    /// Its latest statement has been rolled back.
    pub fn forget_inserts(&mut self, inserter: SourceXid) {
        self.forget_keys(inserter);
        self.overtakings.retain(|&(_, overtaken)| overtaken != inserter);
    }

    /// Forgets a transaction that has ended, and returns whether it overtook one that is still open.
    pub fn end(&mut self, ended: SourceXid) -> bool {
        self.forget_keys(ended);
        let has_overtaken = self.overtakings.iter().any(|&(deleter, _)| deleter == ended);
        self.overtakings.retain(|&(deleter, inserter)| deleter != ended && inserter != ended);
        has_overtaken
    }

    fn forget_keys(&mut self, inserter: SourceXid) {
        let all = (inserter, Xid(Lsn::ZERO))..=(inserter, Xid(Lsn::MAX));
        while let Some((&entry, _)) = self.inserts.range(all.clone()).next() {
            self.inserts.remove(&entry);
        }
    }
}

fn keys(changes: &[u8], op: Op) -> impl Iterator<Item = Key> {
    let changes = positioned(Lsn::ZERO, changes).flatten().map(|(_, change)| change);
    changes
        .filter(move |change| change.op == op)
        .map(|change| xxh3_64_with_seed(change.key, change.table.0).to_le_bytes())
}

fn rank(key: &Key) -> u64 {
    u64::from_le_bytes(*key)
}

#[cfg(test)]
mod tests {
    use freshet_types::{Change, TableId};

    use super::*;

    #[test]
    fn held_rows_that_are_placed_late_do_not_push_out_the_keys_of_a_copy() {
        let changes = |op, table, keys: std::ops::Range<u32>| {
            let mut bytes = Vec::new();
            keys.for_each(|key| {
                Change { op, table: TableId(table), key: &key.to_be_bytes(), row: &[] }.encode(&mut bytes)
            });
            bytes
        };
        let mut races = Races::new(Budget::default());
        races.note_inserts(100, Xid(Lsn(1)), &changes(Op::Insert, 8, 0..5000));
        races.note_inserts(100, Xid(Lsn(2)), &changes(Op::Insert, 9, 0..5000));
        assert!(races.overtaken_by(200, &changes(Op::Delete, 8, 4000..4001)).contains(&100));
        assert!(races.overtaken_by(200, &changes(Op::Delete, 8, 0..1)).is_empty());
        races.end(100);
        assert!(races.inserts.is_empty());
    }
}
