//! A segment as the store knows it: how much of it still counts, and who may see it.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use freshet_segments::{Segment, Summary};
use freshet_types::{KeyRange, Lsn, TableId};
use parking_lot::Mutex;

use super::directory::KeyDirectory;
use crate::transactions::TransactionTable;

/// What a version takes beyond its key and row.
const VERSION_BYTES: u64 = 24;

/// Segments that one sealing or one merge wrote, and which therefore do not overlap, though neighbours may share a
/// row that has many versions. It is a number that was taken no later than any of theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run(pub u64);

/// A segment, or what is left of one that is being folded from its first key on.
///
/// A piece is immutable, and an [edit](super::Edit) replaces it by its number. So whatever is later derived from a
/// segment can hang on its piece, and readers see that appear at one instant, like any other change of the set.
#[derive(Clone)]
pub struct Piece {
    pub number: u64,
    pub table: TableId,
    pub run: Run,
    pub segment: Arc<Segment>,
    /// Versions with lower keys no longer count.
    pub from: Vec<u8>,
    /// Folding it by itself would drop nothing: it was folded when no reader could tell its versions' commits apart, or it
    /// is plain, and its transaction has committed and cut none of it.
    pub is_final: bool,
    /// What probes of indexes have spent on its stale versions, in steps over an entry. That pays for a fold.
    pub wasted_steps: Arc<AtomicU64>,
    pub stale_met: Arc<StaleMet>,
    /// The directory that lists all of its keys, if one does.
    pub directory: Option<Arc<KeyDirectory>>,
}

/// How many of a segment's versions probes have fetched only to find them void, or replaced in another segment.
#[derive(Default)]
pub struct StaleMet {
    pub count: AtomicU64,
    /// The snapshot at which all such versions were last marked. The probe that does that holds the lock.
    pub swept_at: Mutex<Option<Lsn>>,
}

impl Piece {
    /// All of a segment, of which nothing is known yet.
    pub fn whole(number: u64, table: TableId, run: Run, segment: Arc<Segment>) -> Piece {
        let (from, (wasted_steps, stale_met)) = (segment.summary().first_key().to_vec(), Default::default());
        Piece { number, table, run, segment, from, is_final: false, wasted_steps, stale_met, directory: None }
    }

    pub fn summary(&self) -> &Summary {
        self.segment.summary()
    }

    pub fn last_key(&self) -> &[u8] {
        self.summary().last_key()
    }

    /// None of its versions comes before this, in the engine's order.
    #[inline]
    pub fn first_rank(&self) -> (&[u8], Reverse<Lsn>) {
        (&self.from, Reverse(*self.summary().positions.end()))
    }

    /// Nor after this. So pieces that hold one row each overlap only if their positions do.
    #[inline]
    pub fn last_rank(&self) -> (&[u8], Reverse<Lsn>) {
        (self.last_key(), Reverse(*self.summary().positions.start()))
    }

    pub fn overlaps(&self, range: &KeyRange) -> bool {
        self.last_key() >= &range.start[..] && range.end.as_ref().is_none_or(|end| self.from < *end)
    }

    /// As the whole segment would weigh in memory.
    pub fn bytes(&self) -> u64 {
        self.summary().row_bytes + self.summary().versions * VERSION_BYTES
    }

    /// Judged by the few keys that the summary has.
    pub fn bytes_in(&self, range: &KeyRange) -> u64 {
        let keys = &self.summary().keys;
        let below = |border: &Vec<u8>| keys.partition_point(|key| key < border);
        let (start, end) = (below(&range.start).max(below(&self.from)), range.end.as_ref().map_or(keys.len(), below));
        self.bytes() * end.saturating_sub(start) as u64 / keys.len() as u64
    }

    /// A commit at which all of its versions show, unless they are cut. `None` while their transaction has not committed.
    pub fn committed_by(&self, transactions: &TransactionTable) -> Option<Lsn> {
        self.summary().staged_by.map_or(Some(self.summary().committed_by), |xid| transactions.commit_of(xid))
    }

    /// False only if a snapshot at `lsn` sees none of its versions.
    pub fn may_show(&self, transactions: &TransactionTable, lsn: Lsn) -> bool {
        self.summary().staged_by.is_none() || self.committed_by(transactions).is_some_and(|at| at <= lsn)
    }
}
