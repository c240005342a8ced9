//! Rows in descending order of their keys. A view scans only forwards, so this reads the tail of a range,
//! turns it round, and goes on with what is before it. Tails start small, for a query that wants one row.

use std::sync::Arc;

use freshet_types::database::{KeyedRow, View};
use freshet_types::{KeyRange, SqlResult, TableId, key};

const TAIL_ROWS_MIN: usize = 8;
const TAIL_ROWS_MAX: usize = 512;
/// Through a wait.
const KEPT_BYTES_MAX: usize = 16 << 10;

pub struct Backwards {
    view: Arc<dyn View>,
    table: TableId,
    /// What is not yet read. Both this and `rows` ascend, and are taken from the end.
    ranges: Vec<KeyRange>,
    rows: Vec<KeyedRow>,
    tail_rows: usize,
}

impl Backwards {
    pub fn new(view: Arc<dyn View>, table: TableId, ranges: Vec<KeyRange>) -> Backwards {
        Backwards { view, table, ranges, rows: Vec::new(), tail_rows: TAIL_ROWS_MIN }
    }

    pub fn has_ended(&self) -> bool {
        self.rows.is_empty() && self.ranges.is_empty()
    }

    /// Lets go of a long tail, which is then read again.
    pub fn rest(&mut self) {
        if let Some((first, last)) = self.rows.first().zip(self.rows.last())
            && self.rows.iter().map(|found| found.key.len() + found.row.len()).sum::<usize>() > KEPT_BYTES_MAX
        {
            self.ranges.push(KeyRange { start: first.key.clone(), end: key::successor(&last.key) });
            (self.rows, self.tail_rows) = (Vec::new(), TAIL_ROWS_MIN);
        }
    }

    /// Reads one tail at most, and that may show no row.
    pub fn next(&mut self) -> SqlResult<Option<KeyedRow>> {
        if self.rows.is_empty()
            && let Some(range) = self.ranges.pop()
        {
            let tail = self.view.tail(self.table, &range, self.tail_rows)?;
            let mut scan = self.view.scan(self.table, &tail)?;
            while let Some((key, row)) = scan.next()? {
                self.rows.push(KeyedRow { key: key.to_vec(), row: row.to_vec() });
            }
            self.ranges
                .extend(Some(KeyRange { start: range.start, end: Some(tail.start) }).filter(|rest| !rest.is_empty()));
            self.tail_rows = (4 * self.tail_rows).min(TAIL_ROWS_MAX);
        }
        Ok(self.rows.pop())
    }
}
