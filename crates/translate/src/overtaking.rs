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
//!
//! The physical WAL's second cursor *lags*: the last inserts that it has placed may be long checked, and
//! even committed. So the verdict on those waits until it has come to the deleter's commit.
//!
//! A delete costs one lookup, however many transactions are open. The index for that stays in memory, at
//! about ten bytes for each key that is kept.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use freshet_types::change::positioned;
use freshet_types::{Lsn, Op, Xid};
use hashbrown::HashTable;
use rustc_hash::{FxHashMap, FxHashSet};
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
    inserts: BTreeMap<Holder, Inserts>,
    /// Covers every key that is kept, but those of the `unindexed`. It also has some that have gone.
    index: HashTable<Clue>,
    /// Each with the number of its latest keys that the index lacks. It gets those at the next delete.
    unindexed: BTreeMap<Holder, usize>,
    /// By deleter: those whom it seems to have overtaken.
    overtakings: FxHashMap<SourceXid, Vec<Suspect>>,
    /// The transactions whose rows have been read only up to some earlier place in the WAL.
    lagging: FxHashSet<SourceXid>,
    /// Those of them whose deleters have committed, each with the end of that commit, in order.
    undecided: VecDeque<(Lsn, Suspect)>,
}

/// An open transaction, and one of ours that it travels as. Those are not placed in the order of their rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Holder {
    /// The low half of the inserter's id, which is all that the index has room for.
    tag: u16,
    inserter: SourceXid,
    xid: Xid,
}

/// Says that a holder with this tag may have a key.
#[derive(Clone, Copy, PartialEq)]
struct Clue {
    /// Bits of the key that the hash table does not use.
    check: u16,
    tag: u16,
}

/// A holder of a key that another transaction has deleted.
#[derive(Clone, Copy)]
struct Suspect {
    holder: Holder,
    /// Its [`Inserts::count`] at that time.
    count: u64,
}

/// A holder's latest inserts.
#[derive(Default)]
struct Inserts {
    /// Oldest first. It is empty while they are `spilled`.
    keys: Vec<Key>,
    spilled: Option<Spilled>,
    /// Of all that it has placed.
    count: u64,
}

impl Holder {
    fn new(inserter: SourceXid, xid: Xid) -> Holder {
        Holder { tag: inserter as u16, inserter, xid }
    }

    fn all_of(inserter: SourceXid) -> RangeInclusive<Holder> {
        Holder::new(inserter, Xid(Lsn::ZERO))..=Holder::new(inserter, Xid(Lsn::MAX))
    }

    fn all_with(tag: u16) -> RangeInclusive<Holder> {
        Holder { tag, inserter: 0, xid: Xid(Lsn::ZERO) }..=Holder { tag, inserter: SourceXid::MAX, xid: Xid(Lsn::MAX) }
    }
}

impl Inserts {
    fn keys(&self) -> Result<Cow<'_, [Key]>> {
        match &self.spilled {
            None => Ok(self.keys.as_slice().into()),
            Some(spilled) => Ok(spilled.read()?.as_chunks().0.to_vec().into()),
        }
    }

    fn len(&self) -> usize {
        self.count.min(UNCHECKED_ROWS_MAX as u64) as usize
    }

    fn memory_bytes(&self) -> usize {
        self.keys.capacity() * size_of::<Key>()
    }
}

impl Races {
    pub fn new(budget: Budget) -> Races {
        let (scales, inserts, index, unindexed, overtakings, lagging, undecided) = Default::default();
        Races { budget, scales, inserts, index, unindexed, overtakings, lagging, undecided }
    }

    /// The changes are being placed.
    pub fn note_inserts(&mut self, inserter: SourceXid, xid: Xid, changes: &[u8]) {
        self.add(Holder::new(inserter, xid), keys(changes, Op::Insert).collect());
    }

    fn add(&mut self, holder: Holder, new: Vec<Key>) {
        if new.is_empty() {
            return;
        }
        let inserts = self.inserts.entry(holder).or_default();
        *self.unindexed.entry(holder).or_default() += new.len();
        let Ok(old) = inserts.keys() else { return };
        let kept_new = last(&new, UNCHECKED_ROWS_MAX);
        let keys = [last(&old, UNCHECKED_ROWS_MAX - kept_new.len()), kept_new].concat();
        let grown_bytes = size_of_val(&keys[..]).saturating_sub(inserts.memory_bytes());
        *inserts = Inserts { keys, spilled: None, count: inserts.count + new.len() as u64 };

        let weights = self.inserts.iter().map(|(&holder, inserts)| (inserts.memory_bytes(), holder));
        for holder in self.scales.heaviest(grown_bytes, self.budget.share_bytes / 4, weights) {
            let inserts = self.inserts.get_mut(&holder).expect("it was weighed");
            inserts.spilled = Some(self.budget.spill.put(std::mem::take(&mut inserts.keys).into_flattened()));
        }
    }

    /// The changes are being placed.
    pub fn note_deletes(&mut self, deleter: SourceXid, changes: &[u8]) {
        for holder in self.holders_of_deleted(deleter, changes) {
            let suspects = self.overtakings.entry(deleter).or_default();
            suspects.retain(|earlier| earlier.holder != holder);
            suspects.push(Suspect { holder, count: self.inserts[&holder].count });
        }
    }

    /// The inserters that it seems to have overtaken, with these changes or those that have been placed.
    pub fn overtaken_by(&mut self, deleter: SourceXid, changes: &[u8]) -> Vec<SourceXid> {
        let mut holders = self.holders_of_deleted(deleter, changes);
        let earlier = self.overtakings.get(&deleter).into_iter().flatten();
        holders.extend(earlier.filter(|it| self.may_be_unchecked(it)).map(|it| it.holder));
        holders.iter().map(|holder| holder.inserter).collect()
    }

    /// The other transactions' holders that have a key which these changes delete.
    fn holders_of_deleted(&mut self, deleter: SourceXid, changes: &[u8]) -> Vec<Holder> {
        if self.inserts.keys().all(|holder| holder.inserter == deleter) {
            return Vec::new();
        }
        let mut deleted = Vec::from_iter(keys(changes, Op::Delete));
        if deleted.is_empty() {
            return Vec::new();
        }
        self.update_index();
        let (mut candidates, mut tags) = (BTreeSet::from_iter(self.unindexed.keys().copied()), BTreeSet::new());
        deleted.retain(|key| {
            let clues = self.index.iter_hash(hash(key)).filter(|clue| clue.check == check(key));
            let is_hinted = clues.inspect(|clue| _ = tags.insert(clue.tag)).count() > 0;
            is_hinted || !candidates.is_empty()
        });
        candidates.extend(tags.into_iter().flat_map(|tag| self.inserts.range(Holder::all_with(tag))).map(|it| *it.0));
        let deleted = FxHashSet::from_iter(deleted);
        // Keys that cannot be read back may be any.
        let has_any = |it: &Inserts| it.keys().ok().is_none_or(|keys| keys.iter().any(|key| deleted.contains(key)));
        candidates.into_iter().filter(|holder| holder.inserter != deleter && has_any(&self.inserts[holder])).collect()
    }

    /// Gives the index the keys that it lacks, but for those that cannot be read back.
    fn update_index(&mut self) {
        let Races { inserts, index, unindexed, .. } = self;
        let lacking: usize = unindexed.iter().map(|(holder, &count)| count.min(inserts[holder].len())).sum();
        if index.len() + lacking > index.capacity() {
            // A clue has too little of its key to be moved. So the index is made anew, which also drops the stale
            // ones, and with room for half as many again, which pays for that.
            *index = HashTable::new();
            *index = HashTable::with_capacity(inserts.values().map(Inserts::len).sum::<usize>() * 3 / 2);
            *unindexed = inserts.iter().map(|(&holder, inserts)| (holder, inserts.len())).collect();
        }
        unindexed.retain(|holder, count| {
            let Ok(keys) = inserts[holder].keys() else { return true };
            for key in last(&keys, *count) {
                let clue = Clue { check: check(key), tag: holder.tag };
                if index.find(hash(key), |other| *other == clue).is_none() {
                    index.insert_unique(hash(key), clue, |_| unreachable!("the index has room"));
                }
            }
            false
        });
    }

    /// False once the suspect has gone on by more than a COPY buffers. It would have waited for the deleter.
    fn may_be_unchecked(&self, suspect: &Suspect) -> bool {
        self.inserts.get(&suspect.holder).is_some_and(|now| now.count < suspect.count + UNCHECKED_ROWS_MAX as u64)
    }

    /// The keys that are kept of a transaction, for its bookmark. `None` if it is party to an overtaking.
    pub fn save(&self, inserter: SourceXid, xid: Xid) -> Option<Vec<Key>> {
        assert!(self.undecided.is_empty(), "no bookmark is left while a cursor lags");
        let is_party = |(&deleter, suspects): (&SourceXid, &Vec<Suspect>)| {
            suspects.iter().any(|it| [deleter, it.holder.inserter].contains(&inserter) && self.may_be_unchecked(it))
        };
        if self.overtakings.iter().any(is_party) {
            return None;
        }
        let inserts = self.inserts.get(&Holder::new(inserter, xid));
        inserts.map_or(Some(Vec::new()), |inserts| inserts.keys().ok().map(Cow::into_owned))
    }

    /// Takes back what [`Races::save`] gave in an earlier session.
    pub fn restore(&mut self, inserter: SourceXid, xid: Xid, keys: Vec<Key>) {
        self.add(Holder::new(inserter, xid), keys);
    }

    /// Notes that the transaction's rows are being read behind the commits. It must have no bookmark,
    /// since a session that ends before the verdict must leave nothing of it.
    pub fn note_lagging(&mut self, inserter: SourceXid) {
        self.lagging.insert(inserter);
    }

    /// The end of the first commit at which the lagging cursor must stop, to [decide](Races::decide).
    pub fn next_undecided(&self) -> Option<Lsn> {
        self.undecided.front().map(|&(commit_end, _)| commit_end)
    }

    /// Returns the lagging inserters that have been overtaken by commits up to here, where their cursor stands.
    pub fn decide(&mut self, lsn: Lsn) -> Vec<SourceXid> {
        let due = self.undecided.partition_point(|&(commit_end, _)| commit_end <= lsn);
        let suspects = Vec::from_iter(self.undecided.drain(..due).map(|(_, suspect)| suspect));
        suspects.iter().filter(|it| self.may_be_unchecked(it)).map(|it| it.holder.inserter).collect()
    }

    /// Notes that no transaction lags any more.
    pub fn end_lag(&mut self) {
        assert!(self.undecided.is_empty(), "the cursor has stopped at each deleter's commit");
        self.lagging.clear();
    }

    /// Its latest statement has been rolled back.
    pub fn forget_inserts(&mut self, inserter: SourceXid) {
        let mut had_any = false;
        while let Some((&holder, _)) = self.inserts.range(Holder::all_of(inserter)).next() {
            self.inserts.remove(&holder);
            self.unindexed.remove(&holder);
            had_any = true;
        }
        if !had_any {
            return;
        }
        self.overtakings.retain(|_, suspects| {
            suspects.retain(|suspect| suspect.holder.inserter != inserter);
            !suspects.is_empty()
        });
        self.undecided.retain(|(_, suspect)| suspect.holder.inserter != inserter);
        if self.inserts.is_empty() {
            self.index = HashTable::new();
        }
    }

    /// Forgets a transaction that has ended, and of which nothing commits.
    pub fn end(&mut self, ended: SourceXid) {
        self.forget_inserts(ended);
        self.overtakings.remove(&ended);
        self.lagging.remove(&ended);
    }

    /// Forgets a transaction whose commit record ends here. Returns the open ones that it has overtaken.
    pub fn commit(&mut self, committed: SourceXid, commit_end: Lsn) -> Vec<SourceXid> {
        let mut suspects = self.overtakings.remove(&committed).unwrap_or_default();
        self.end(committed);
        suspects.retain(|suspect| self.may_be_unchecked(suspect));
        let lagging = suspects.extract_if(.., |suspect| self.lagging.contains(&suspect.holder.inserter));
        self.undecided.extend(lagging.map(|suspect| (commit_end, suspect)));
        suspects.iter().map(|suspect| suspect.holder.inserter).collect()
    }
}

fn keys(changes: &[u8], op: Op) -> impl Iterator<Item = Key> {
    let changes = positioned(Lsn::ZERO, changes).flatten().map(|(_, change)| change);
    changes
        .filter(move |change| change.op == op)
        .map(|change| xxh3_64_with_seed(change.key, change.table.0).to_le_bytes())
}

fn last(keys: &[Key], count: usize) -> &[Key] {
    &keys[keys.len().saturating_sub(count)..]
}

fn hash(key: &Key) -> u64 {
    u64::from_le_bytes(*key)
}

fn check(key: &Key) -> u16 {
    (hash(key) >> 32) as u16
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;
    use freshet_types::{Change, TableId};

    use super::*;
    use crate::Spill;

    fn changes(op: Op, table: u64, keys: std::ops::Range<u32>) -> Vec<u8> {
        let mut bytes = Vec::new();
        keys.for_each(|key| Change { op, table: TableId(table), key: &key.to_be_bytes(), row: &[] }.encode(&mut bytes));
        bytes
    }

    #[test]
    fn held_rows_that_are_placed_late_do_not_push_out_the_keys_of_a_copy() {
        let mut races = Races::new(Budget::default());
        races.note_inserts(100, Xid(Lsn(1)), &changes(Op::Insert, 8, 0..5000));
        races.note_inserts(100, Xid(Lsn(2)), &changes(Op::Insert, 9, 0..5000));
        assert!(races.overtaken_by(200, &changes(Op::Delete, 8, 4000..4001)).contains(&100));
        assert!(races.overtaken_by(200, &changes(Op::Delete, 8, 0..1)).is_empty());
        races.end(100);
        assert!(races.inserts.is_empty());
    }

    #[test]
    fn a_delete_reads_the_keys_of_no_job_that_lacks_its_own() {
        World::run(1, async |world| {
            let spill = Spill::new(&world.machine("decoder").env(), "/spill".into());
            let mut races = Races::new(Budget { share_bytes: 0, spill: spill.clone(), ..Budget::default() });
            // Pairs of them share a tag.
            let id = |job: u32| job / 2 + (job % 2) * 65_536;
            for part in 0..5 {
                for job in 0..300 {
                    let first = job * 10_000 + part * 400;
                    races.note_inserts(id(job), Xid(Lsn(1)), &changes(Op::Insert, 8, first..first + 400));
                    let overtaken = races.overtaken_by(900, &changes(Op::Delete, 8, first..first + 1));
                    assert_eq!(overtaken, [id(job)]);
                }
            }
            let reads = spill.reads();
            for first in (5_000_000..5_100_000).step_by(100) {
                assert!(races.overtaken_by(900, &changes(Op::Delete, 8, first..first + 100)).is_empty());
            }
            assert!(spill.reads() - reads < 10);
            for job in 0..300 {
                let oldest = job * 10_000 + 2000 - UNCHECKED_ROWS_MAX as u32;
                assert_eq!(races.overtaken_by(900, &changes(Op::Delete, 8, oldest..oldest + 1)), [id(job)]);
            }
        });
    }

    #[test]
    fn a_lagging_inserter_is_overtaken_only_if_it_has_not_gone_on_by_the_deleters_commit() {
        let mut races = Races::new(Budget::default());
        let [stalled, busy, ended] = [1, 2, 3];
        for job in [stalled, busy, ended] {
            races.note_lagging(job);
            races.note_inserts(job, Xid(Lsn(1)), &changes(Op::Insert, 8, job..job + 1));
        }
        races.note_deletes(200, &changes(Op::Delete, 8, 0..10));
        assert!(races.commit(200, Lsn(50)).is_empty());
        races.note_inserts(stalled, Xid(Lsn(1)), &changes(Op::Insert, 8, 100..1099));
        races.note_inserts(busy, Xid(Lsn(1)), &changes(Op::Insert, 8, 2000..4000));
        races.end(ended);
        assert_eq!((races.next_undecided(), races.decide(Lsn(50))), (Some(Lsn(50)), vec![stalled]));
    }
}
