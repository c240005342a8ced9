//! How much a short plan may do before it is given up for a report.
//!
//! The bounds are near those of one batch of a streamed read, since neither leaves its thread.
//! They are also the most that a query can waste before it starts again.

use freshet_types::{SqlError, SqlResult, SqlState};

use crate::plan::rows::BATCH_BYTES_MAX;

/// What is left of one bound.
pub struct Allowance(usize);

pub struct Budget {
    /// Keys and ranges that are sought. Each may cost as much as hundreds of rows in a range.
    pub lookups: Allowance,
    /// Rows that are looked at.
    pub rows: Allowance,
    /// Tables of a hierarchy that are opened.
    partitions: Allowance,
    /// Visits to rows that are in memory already, such as those of an `IN (SELECT …)`.
    pub comparisons: Allowance,
    /// The memory of a run. No pool counts it, as each thread has only one run at a time.
    pub bytes: Allowance,
    /// The footprint of the answer, which outlasts the run.
    pub answer_bytes: Allowance,
    /// Whether a row may be read by its key though it is wide, and so may be too large to keep.
    pub takes_wide_rows: bool,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget {
            lookups: Allowance(512),
            rows: Allowance(4096),
            partitions: Allowance(2048),
            comparisons: Allowance(1 << 16),
            bytes: Allowance(2 << 20),
            answer_bytes: Allowance(BATCH_BYTES_MAX),
            takes_wide_rows: true,
        }
    }
}

/// A query that could be streamed is first tried as a run if it is to give no more rows than this.
pub const TRIED_ROWS_MAX: usize = 1024;

impl Budget {
    /// For a run that is only a quicker way to what streaming would give, so that little is lost if it is given up.
    pub fn for_a_try() -> Budget {
        let (rows, bytes) = (Allowance(TRIED_ROWS_MAX), Allowance(256 << 10));
        let (lookups, answer_bytes) = (Allowance(128), Allowance(256 << 10));
        Budget { lookups, rows, bytes, answer_bytes, takes_wide_rows: false, ..Budget::default() }
    }

    /// Pays for a partition and for one lookup in it. A key that cannot prune is sought in each, and
    /// a miss costs far less than the row that a lookup is priced for.
    pub fn open_partition(&mut self) -> SqlResult<()> {
        self.partitions.spend(1).map(|()| self.lookups.0 += 1)
    }
}

impl Allowance {
    /// Fails unless `amount` is left.
    pub fn check(&self, amount: usize) -> SqlResult<()> {
        if amount <= self.0 { Ok(()) } else { Err(too_long()) }
    }

    /// Adds `amount` to what is left.
    pub fn raise(&mut self, amount: usize) {
        self.0 += amount;
    }

    pub fn spend(&mut self, amount: usize) -> SqlResult<()> {
        self.check(amount).map(|()| self.0 -= amount)
    }
}

/// No client sees this error.
pub fn too_long() -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the query is too long to be run by row")
}
