//! One table id in a replica's store. Rows are put together as in the store's `combine.rs`.

use std::collections::BTreeMap;

use crate::rules::{Rule, Rules};
use crate::source::{Key, Lsn, Row};

#[derive(Clone, Copy)]
pub enum Version {
    Whole(Row),
    /// Takes its long value from the row at `base`: a `Partial` if that is its own key, or else a `Moved`.
    Lacking {
        id: u8,
        short: u32,
        base: Key,
    },
    Delete,
    /// An `Increment` or a `Decrement`.
    Count(isize),
}

#[derive(Default)]
pub struct Replica {
    /// The versions of one key and position come from one update, and are in their order.
    streamed: BTreeMap<Key, Vec<(Lsn, Version)>>,
    /// These rank below all that is streamed, and equal to each other.
    copied: BTreeMap<Key, Vec<Row>>,
    /// Ranges that the stream has committed, and that the replica has yet to.
    overdue: Vec<Vec<(Key, Row)>>,
    /// Whether the stream has said that the copy is over.
    pub has_ended: bool,
}

impl Replica {
    /// Adds a committed version. Versions rank by where they were written, not by their commits.
    pub fn apply(&mut self, key: Key, position: Lsn, version: Version) {
        let versions = self.streamed.entry(key).or_default();
        versions.insert(versions.partition_point(|&(at, _)| at <= position), (position, version));
    }

    /// Loses the kept copies of these keys, as when staged rows get the same keys in the engine.
    pub fn overwrite(&mut self, staged: &[(Key, Row)]) {
        for (key, _) in staged {
            self.copied.remove(key);
            self.overdue.iter_mut().for_each(|rows| rows.retain(|(kept, _)| kept != key));
        }
    }

    /// Takes a range, which later commits need not wait for.
    pub fn receive_range(&mut self, rows: Vec<(Key, Row)>) {
        self.overdue.push(rows);
    }

    /// Commits the latest overdue range, so that ranges commit out of order.
    pub fn commit_range(&mut self) {
        for (key, row) in self.overdue.pop().unwrap_or_default() {
            self.copied.entry(key).or_default().push(row);
        }
    }

    /// Whether the table answers queries.
    pub fn is_whole(&self, rules: Rules) -> bool {
        self.has_ended && (self.overdue.is_empty() || !rules.has(Rule::AnswerAfterEveryRange))
    }

    /// Fills in rows, and drops deleted ones with their `Delete`s.
    pub fn vacuum(&mut self, rules: Rules) {
        if rules.has(Rule::VacuumOnlyWhenWhole) && !self.is_whole(rules) {
            return;
        }
        let keyed = self.streamed.iter().filter(|(key, _)| !matches!(key, Key::Digest(_)));
        let folded: Result<Vec<_>, String> =
            keyed.map(|(&key, versions)| Ok((key, versions.last().unwrap().0, self.row(key, Lsn::MAX)?))).collect();
        for (key, position, row) in folded.unwrap_or_default() {
            self.copied.remove(&key);
            self.streamed.remove(&key);
            if let Some(row) = row {
                self.apply(key, position, Version::Whole(row));
            }
        }
    }

    /// Whether two ranges have brought different rows for one key.
    pub fn has_rival_copies(&self) -> bool {
        self.copied.values().any(|rows| rows.iter().any(|row| *row != rows[0]))
    }

    /// All rows, sorted, or why one cannot be put together.
    pub fn rows(&self) -> Result<Vec<Row>, String> {
        let mut rows = Vec::new();
        for &key in self.streamed.keys().chain(self.copied.keys().filter(|key| !self.streamed.contains_key(key))) {
            if let Key::Digest(row) = key {
                let steps = self.versions(key).iter().map(|(_, it)| if let Version::Count(by) = it { *by } else { 0 });
                let count = self.copies(key).len().checked_add_signed(steps.sum());
                rows.extend(std::iter::repeat_n(row, count.ok_or_else(|| format!("{row:?} has a negative count"))?));
            } else {
                rows.extend(self.row(key, Lsn::MAX)?);
            }
        }
        rows.sort();
        Ok(rows)
    }

    /// The row that the versions before `end` make. It is an error if it matters which copy of a
    /// key wins, so a store is free to keep any. Of a base, only the long value matters.
    fn row(&self, key: Key, end: Lsn) -> Result<Option<Row>, String> {
        match self.versions(key).iter().rfind(|&&(position, _)| position < end) {
            Some(&(_, Version::Whole(row))) => Ok(Some(row)),
            Some(&(position, Version::Lacking { id, short, base })) => {
                let base = self.row(base, position)?.ok_or_else(|| format!("{key:?} has no base"))?;
                Ok(Some(Row { id, short, long: base.long }))
            }
            Some((_, Version::Delete)) => Ok(None),
            Some((_, Version::Count(_))) => unreachable!("only digests are counted"),
            None => {
                let copies = self.copies(key);
                let agrees = |row: &Row| if end == Lsn::MAX { *row == copies[0] } else { row.long == copies[0].long };
                if copies.iter().all(agrees) {
                    Ok(copies.first().copied())
                } else {
                    Err(format!("{key:?} has rival copies"))
                }
            }
        }
    }

    fn versions(&self, key: Key) -> &[(Lsn, Version)] {
        self.streamed.get(&key).map_or(&[], Vec::as_slice)
    }

    fn copies(&self, key: Key) -> &[Row] {
        self.copied.get(&key).map_or(&[], Vec::as_slice)
    }
}
