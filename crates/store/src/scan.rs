//! A snapshot's rows in key order.
//!
//! A scan reads a page at a time, each through a new cursor. So one that waits an hour for its client
//! holds a page, and no memtable or file. Pages start small, for a query that wants a few rows.

use freshet_types::database::Scan;
use freshet_types::{Fault, Lsn, Op, SqlResult, TableId};

use crate::engine::Access;
use crate::layout::{self, Span, Target};
use crate::snapshot::Snapshot;

const PAGE_BYTES_MIN: usize = 8 << 10;
const PAGE_BYTES_MAX: usize = 512 << 10;
/// Counts rows that do not show too.
const PAGE_ROWS_MAX: usize = 16 << 10;

pub struct RowScan {
    snapshot: Snapshot,
    table: TableId,
    /// What is not yet in a page.
    rest: Span,
    page_bytes: usize,
    /// Keys and rows, back to back.
    page: Vec<u8>,
    /// Where each key starts, where its row starts, and where that ends.
    rows: Vec<[usize; 3]>,
    returned: usize,
}

impl RowScan {
    pub fn new(snapshot: Snapshot, table: TableId, span: Span) -> RowScan {
        RowScan {
            snapshot,
            table,
            rest: span,
            page_bytes: PAGE_BYTES_MIN,
            page: Vec::new(),
            rows: Vec::new(),
            returned: 0,
        }
    }

    fn read_page(&mut self) -> Result<(), Fault> {
        self.page.clear();
        self.rows.clear();
        self.returned = 0;
        let access = if self.page_bytes < PAGE_BYTES_MAX { Access::Until } else { Access::Bulk };
        let (mut reading, mut target) = (self.snapshot.read(access(&self.rest.end)), Target::default());
        reading.cursor.seek(&self.rest.start);
        for visited in 0.. {
            let Some((key, _)) = reading.cursor.entry()? else {
                self.rest.start.clone_from(&self.rest.end);
                break;
            };
            if self.page.len() >= self.page_bytes || visited == PAGE_ROWS_MAX {
                layout::prefix_of(key).clone_into(&mut self.rest.start);
                break;
            }
            target.move_to_row(layout::prefix_of(key));
            self.snapshot.find(&mut reading, &mut target, |version| {
                if version.op == Op::Delete {
                    return;
                }
                let (key, row) = (self.page.len(), self.page.len() + version.key().len());
                self.page.extend_from_slice(version.key());
                self.page.extend_from_slice(version.row);
                self.rows.push([key, row, self.page.len()]);
            })?;
            target.move_to_position(Lsn::ZERO);
            reading.cursor.advance(target.bytes())?;
        }
        self.page_bytes = (4 * self.page_bytes).min(PAGE_BYTES_MAX);
        Ok(())
    }
}

impl Scan for RowScan {
    fn next(&mut self) -> SqlResult<Option<(&[u8], &[u8])>> {
        while self.returned == self.rows.len() {
            if self.rest.is_empty() {
                return Ok(None);
            }
            self.read_page().inspect_err(|_| self.rows.clear())?;
        }
        let [key, row, end] = self.rows[self.returned];
        self.returned += 1;
        Ok(Some((&self.page[key..row], &self.page[row..end])))
    }

    fn rest(&mut self) {
        if self.page.capacity() <= 2 * PAGE_BYTES_MIN {
            self.page_bytes = PAGE_BYTES_MIN;
            return;
        }
        if let Some(&[key, row, _]) = self.rows.get(self.returned) {
            self.rest.start = [&self.table.0.to_be_bytes(), &self.page[key..row]].concat();
        }
        *self = RowScan::new(self.snapshot.clone(), self.table, std::mem::take(&mut self.rest));
    }
}
