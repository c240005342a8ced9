//! Where garbage probably lies in one table, and about how much. It tells the vacuum where to look.
//! A large transaction's reaches every key that it has staged, so it also tells which zones its commit changes.

use std::collections::BTreeMap;

use freshet_types::{Change, KeyRange, Lsn, Op, TableId, key};
use serde::{Deserialize, Serialize};

/// A guess at the size of the row that a delete marker hides.
const DELETED_ROW_BYTES: u64 = 256;
/// What a version takes beyond its key and row.
const VERSION_BYTES: u64 = 24;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GarbageEstimate {
    first: Vec<u8>,
    last: Vec<u8>,
    /// None of it can be collected until every reader is past this.
    pub since: Lsn,
    /// Garbage if the writer aborts.
    pub written_bytes: u64,
    /// Garbage if the writer commits.
    pub replaced_bytes: u64,
}

impl GarbageEstimate {
    pub fn at(key: &[u8], since: Lsn) -> GarbageEstimate {
        GarbageEstimate { first: key.to_vec(), last: key.to_vec(), since, written_bytes: 0, replaced_bytes: 0 }
    }

    pub fn add(&mut self, change: &Change, since: Lsn) {
        self.reach(change.key);
        self.since = self.since.min(since);
        let bytes = (change.key.len() + change.row.len()) as u64 + VERSION_BYTES;
        self.written_bytes += bytes;
        self.replaced_bytes += match change.op {
            Op::Insert | Op::Copied | Op::Moved | Op::Increment => 0,
            Op::Update | Op::Partial | Op::Lock => bytes,
            Op::Delete | Op::Decrement | Op::Total => bytes + DELETED_ROW_BYTES,
        };
    }

    pub fn merge(&mut self, other: &GarbageEstimate) {
        self.reach(&other.first);
        self.reach(&other.last);
        self.since = self.since.min(other.since);
        self.written_bytes += other.written_bytes;
        self.replaced_bytes += other.replaced_bytes;
    }

    pub fn union<'a>(estimates: impl IntoIterator<Item = &'a GarbageEstimate>) -> Option<GarbageEstimate> {
        let mut estimates = estimates.into_iter();
        let mut union = estimates.next()?.clone();
        estimates.for_each(|estimate| union.merge(estimate));
        Some(union)
    }

    pub fn key_bytes(&self) -> usize {
        self.first.len() + self.last.len()
    }

    pub fn range(&self) -> KeyRange {
        KeyRange { start: self.first.clone(), end: key::successor(&self.last) }
    }

    fn reach(&mut self, key: &[u8]) {
        if *key < *self.first {
            key.clone_into(&mut self.first);
        } else if *key > *self.last {
            key.clone_into(&mut self.last);
        }
    }
}

pub fn add_to_estimate(estimates: &mut BTreeMap<TableId, GarbageEstimate>, change: &Change, since: Lsn) {
    estimates.entry(change.table).or_insert_with(|| GarbageEstimate::at(change.key, since)).add(change, since);
}
