//! A snapshot's rows in key order.
//!
//! A scan reads a page at a time, each through a new cursor. So one that waits an hour for its client
//! holds a page, and no memtable or file. Pages start small, for a query that wants a few rows.
//! A reader that can take rows as they come is fed from the cursor, with no page between.

use std::mem::{replace, take};

use freshet_types::database::{Scan, Take};
use freshet_types::{Fault, Lsn, Malformed, Op, SqlResult, TableId};

use super::Snapshot;
use crate::engine::{Access, Engine, Entry, STEPS_BEFORE_SEEK};
use crate::layout::{Span, Stored, TABLE_BYTES, Target};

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
    /// The next page has no more rows than this.
    expected_rows: usize,
    /// Keys and rows, back to back.
    page: Vec<u8>,
    /// Where each key starts, where its row starts, and where that ends.
    rows: Vec<[usize; 3]>,
    returned: usize,
    /// What comes between the page and the rest.
    repeats: Repeats,
    /// A report is reading a table that it could not read by column.
    is_in_bulk: bool,
}

/// A row of a table that has no key, and how many more times it is to be returned.
#[derive(Default)]
pub struct Repeats {
    pub key: Vec<u8>,
    pub row: Vec<u8>,
    pub times: u64,
}

impl Repeats {
    fn show(&mut self, show: &mut impl FnMut(&[u8], &[u8]) -> Result<bool, Malformed>) -> Result<bool, Malformed> {
        while self.times > 0 {
            self.times -= 1;
            if !show(&self.key, &self.row)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl RowScan {
    pub fn new(snapshot: Snapshot, table: TableId, span: Span) -> RowScan {
        RowScan {
            snapshot,
            table,
            rest: span,
            page_bytes: PAGE_BYTES_MIN,
            expected_rows: usize::MAX,
            page: Vec::new(),
            rows: Vec::new(),
            returned: 0,
            repeats: Repeats::default(),
            is_in_bulk: false,
        }
    }

    pub fn next_row(&mut self) -> Result<Option<Entry<'_>>, Fault> {
        while self.returned == self.rows.len() {
            if self.is_all_read() {
                return Ok(None);
            }
            self.read_page()?;
        }
        let [key, row, end] = self.rows[self.returned];
        self.returned += 1;
        Ok(Some((&self.page[key..row], &self.page[row..end])))
    }

    /// Shows the first rows, each with its key, until `show` wants no more or they have been many. Returns the key at which
    /// the others begin, if there are any. Of equal rows it may show only two.
    pub fn first_rows(mut self, mut show: impl FnMut(&[u8], &[u8]) -> bool) -> Result<Option<Vec<u8>>, Fault> {
        self.in_bulk();
        self.walk(|key, row| Ok(show(key, row)))?;
        if self.repeats.times > 0 {
            show(&self.repeats.key, &self.repeats.row);
        }
        Ok((!self.rest.is_empty()).then(|| self.rest.start.split_off(TABLE_BYTES)))
    }

    fn is_all_read(&self) -> bool {
        self.rest.is_empty() && self.repeats.times == 0
    }

    fn read_page(&mut self) -> Result<(), Fault> {
        let (mut page, mut rows, page_bytes) = (take(&mut self.page), take(&mut self.rows), self.page_bytes);
        let rows_max = replace(&mut self.expected_rows, usize::MAX);
        page.clear();
        rows.clear();
        self.returned = 0;
        self.walk(|key, row| {
            let start = page.len();
            page.extend_from_slice(key);
            page.extend_from_slice(row);
            rows.push([start, start + key.len(), page.len()]);
            Ok(page.len() < page_bytes && rows.len() < rows_max)
        })?;
        (self.page, self.rows) = (page, rows);
        Ok(())
    }

    /// Takes rows off the rest, through one cursor, and returns whether `show` still wants more. Each version is
    /// fetched from the cursor once, since that is most of what a scan costs.
    #[inline]
    fn walk(&mut self, mut show: impl FnMut(&[u8], &[u8]) -> Result<bool, Malformed>) -> Result<bool, Fault> {
        if self.repeats.times > 0 {
            return Ok(self.repeats.show(&mut show)?);
        }
        let access = if self.page_bytes < PAGE_BYTES_MAX { Access::Until } else { Access::Bulk };
        self.page_bytes = (4 * self.page_bytes).min(PAGE_BYTES_MAX);
        let window_end = self.snapshot.shared.engine.end_of_first_window(&self.rest);
        let end = window_end.as_ref().unwrap_or(&self.rest.end);
        let versions = &mut self.snapshot.read(access(end));
        versions.cursor.seek(&self.rest.start);
        let (mut target, mut visited, mut wants_more) = (Target::default(), 0, true);
        // Versions of the row above the ceiling are passed over, and so are all once one has shown.
        let (mut ceiling, mut passed) = (Lsn::ZERO, 0);
        while let Some(entry) = versions.cursor.entry()? {
            let version = Stored::decode(entry)?;
            if version.prefix != target.prefix() {
                if !wants_more || visited == PAGE_ROWS_MAX {
                    version.prefix.clone_into(&mut self.rest.start);
                    self.note_visited(visited);
                    return Ok(wants_more);
                }
                target.move_to_row(version.prefix);
                (ceiling, passed, visited) = (self.snapshot.ceiling(), 0, visited + 1);
            }
            if version.position > ceiling {
                passed += 1;
                if passed % STEPS_BEFORE_SEEK == 0 {
                    target.move_to_position(ceiling);
                    versions.cursor.seek(target.bytes());
                    continue;
                }
            } else if self.snapshot.shows(&mut versions.statuses, &version, &mut ceiling)? {
                ceiling = Lsn::ZERO;
                match version.op {
                    Op::Insert | Op::Update | Op::Copied => wants_more = show(version.key(), version.row)?,
                    Op::Delete => {}
                    _ => {
                        let (key, (row, times)) = (version.key().to_vec(), self.snapshot.combine(versions)?);
                        self.repeats = Repeats { key, row, times };
                        wants_more = self.repeats.show(&mut show)?;
                        continue;
                    }
                }
            }
            versions.cursor.step();
        }
        self.rest.start.clone_from(end);
        self.note_visited(visited);
        Ok(wants_more)
    }

    fn note_visited(&self, rows: usize) {
        if self.is_in_bulk {
            self.snapshot.note_rows_scanned(self.table, rows as u64);
        }
    }
}

impl Scan for RowScan {
    fn expect_rows(&mut self, rows: usize) {
        self.expected_rows = rows;
    }

    fn next(&mut self) -> SqlResult<Option<(&[u8], &[u8])>> {
        Ok(self.next_row()?)
    }

    fn feed(&mut self, take: Take<'_>) -> SqlResult<bool> {
        let mut wants_more = true;
        while wants_more && let Some(&[_, row, end]) = self.rows.get(self.returned) {
            self.returned += 1;
            wants_more = take(&self.page[row..end])?;
        }
        while wants_more && !self.is_all_read() {
            wants_more = self.walk(|_, row| take(row))?;
        }
        Ok(wants_more)
    }

    fn in_bulk(&mut self) {
        (self.page_bytes, self.is_in_bulk) = (PAGE_BYTES_MAX, true);
    }

    fn rest(&mut self) {
        if self.page.capacity() <= 2 * PAGE_BYTES_MIN {
            self.page_bytes = PAGE_BYTES_MIN;
            return;
        }
        let key_of = |&[key, row, _]: &[usize; 3]| &self.page[key..row];
        let (given, left) = self.rows.split_at(self.returned);
        // A key does not say where to resume among equal rows.
        let equal = left.iter().take_while(|it| given.last().map(key_of) == Some(key_of(it))).count();
        if let Some(next) = left.get(equal) {
            self.rest.start = [&self.table.0.to_be_bytes(), key_of(next)].concat();
            self.repeats.times = 0;
        }
        let times = self.repeats.times + equal as u64;
        let repeats = match left[..equal].first() {
            Some(it @ &[_, row, end]) => Repeats { key: key_of(it).to_vec(), row: self.page[row..end].to_vec(), times },
            None if times > 0 => take(&mut self.repeats),
            None => Repeats::default(),
        };
        *self = RowScan { repeats, ..RowScan::new(self.snapshot.clone(), self.table, take(&mut self.rest)) };
    }
}
