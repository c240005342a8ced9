//! Fetches the rows of one opened path from the store, and charges the run's budget for that.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::vec;

use bumpalo::Bump;
use freshet_types::database::{Finder, Scan, View};
use freshet_types::index::{Found, IndexRead, IndexScan, Probe};
use freshet_types::wide::{RowClaim, RowMemory};
use freshet_types::{KeyRange, SqlResult, Table, TableId, WideRows, row};

use super::budget::{Budget, too_long};
use super::choice::Read;
use super::way::Way;
use crate::indexes::rows_within;
use crate::placement::note_work;
use crate::plan::access::Keys;
use crate::plan::backwards::Backwards;
use crate::plan::search::Search;
use crate::scalar::Scope;

/// How many stale or unindexed versions one probe may look at.
const WASTE_MAX: u64 = 200_000;
/// A report scans about so many rows in the time that fetching one by an index takes.
const SCANNED_PER_FETCHED: f64 = 100.0;
/// The most rows, and bytes of them, by which indexes can raise a run's budget. It never lets go of its thread.
const EXTRA_ROWS_MAX: usize = 60_000;
const EXTRA_BYTES_PER_ROW: usize = 64;
/// So many entries are counted in the time that fetching one row takes, and so many between two checks for a cancel.
const COUNTED_PER_FETCHED: u64 = 64;
const COUNTED_AT_ONCE_MAX: u64 = 4096;
/// The [work](note_work) of seeking one key or row. That of the next row in a range is 1.
const LOOKUP_WORK: usize = 4;
/// Reading so many bytes of a row is one more unit.
const BYTES_FOR_A_UNIT: usize = 2048;
/// Each holds a few pages that no pool counts, and a run may go through thousands of partitions.
const IDLE_SCANS_MAX: usize = 16;
/// A row that is longer than this is kept without the columns that the statement does not name.
const WHOLE_ROW_BYTES_MAX: usize = 128;

/// What all the readers of one run share.
pub struct Store<'a> {
    pub(super) view: &'a Arc<dyn View>,
    wide_rows: Option<Arc<WideRows>>,
    /// All but the row.
    pub(super) scope: Scope<'a>,
    pub(super) arena: &'a Bump,
    /// An inner loop seeks its scan again for each outer row.
    idle_scans: Option<IdleScans>,
    /// By how many rows the budget has been raised.
    extra_rows: usize,
    /// The last row, without its unused columns.
    projected: Vec<u8>,
}

/// Scans that no read is using, each with the address of its search, which outlasts the run.
/// The last is the most recent.
type IdleScans = Rc<RefCell<Vec<(*const Search, Box<dyn IndexScan>)>>>;

/// A scan that becomes idle again when its read is dropped, which may be before its end.
pub struct BorrowedScan {
    search: *const Search,
    /// `None` only while it is dropped.
    scan: Option<Box<dyn IndexScan>>,
    idle: IdleScans,
}

impl Drop for BorrowedScan {
    fn drop(&mut self) {
        let mut idle = self.idle.borrow_mut();
        if idle.len() == IDLE_SCANS_MAX {
            idle.remove(0);
        }
        idle.extend(self.scan.take().map(|scan| (self.search, scan)));
    }
}

/// A row in the run's arena.
#[derive(Clone, Copy)]
pub struct Fetched<'a> {
    /// Empty unless it was asked for.
    pub key: &'a [u8],
    pub row: &'a [u8],
}

/// A read that has begun.
pub enum Fetch<'a> {
    /// The key is taken when it is looked up.
    Key(TableId, Option<Vec<u8>>),
    Keys(Finder<'a>, vec::IntoIter<Vec<u8>>),
    Ranges(TableId, vec::IntoIter<KeyRange>, Option<Box<dyn Scan>>),
    Backwards(Box<Backwards>),
    Probe(BorrowedScan),
}

impl Fetch<'_> {
    /// See [`IndexScan::count_ahead`].
    pub fn count_ahead(&mut self, budget: &mut Budget) -> SqlResult<u64> {
        let Fetch::Probe(BorrowedScan { scan: Some(scan), .. }) = self else { return Ok(0) };
        let count = scan.count_ahead(COUNTED_AT_ONCE_MAX)?;
        note_work((count / COUNTED_PER_FETCHED) as usize * LOOKUP_WORK);
        budget.rows.spend((count / COUNTED_PER_FETCHED) as usize).map(|()| count)
    }
}

impl<'a> Store<'a> {
    /// Rows that are read from `view` are copied to `arena`.
    pub fn new(view: &'a Arc<dyn View>, scope: Scope<'a>, arena: &'a Bump) -> Store<'a> {
        Store {
            view,
            wide_rows: view.wide_rows(),
            scope,
            arena,
            idle_scans: None,
            extra_rows: 0,
            projected: Vec::new(),
        }
    }

    /// Raises the budget to about what a report would spend on scanning `table`, as it has no indexes.
    pub(super) fn raise_budget(&mut self, table: &Table, budget: &mut Budget) {
        let worth = rows_within(&**self.view, table, &KeyRange::default()) / SCANNED_PER_FETCHED;
        let more = (worth as usize).min(EXTRA_ROWS_MAX).saturating_sub(self.extra_rows);
        self.extra_rows += more;
        budget.rows.raise(more);
        budget.lookups.raise(more / 4);
        budget.bytes.raise(more * EXTRA_BYTES_PER_ROW);
    }

    /// Room for the widest row that a read by keys may meet, if any is wide. A probe claims its own.
    pub(super) fn room_for(&self, way: &Way, read: &Read<'_>, budget: &Budget) -> SqlResult<Option<RowClaim>> {
        let (Some(wide), Read::Keys { keys, .. }) = (&self.wide_rows, read) else { return Ok(None) };
        match keys.widest_row(way.table.id, wide) {
            0 => Ok(None),
            _ if !budget.takes_wide_rows => Err(too_long()),
            bytes => self.scope.context.runtime.memory.try_for_row(bytes).map(Some).ok_or_else(too_long),
        }
    }

    pub(super) fn begin(
        &mut self,
        way: &'a Way,
        read: Read<'a>,
        wants_key: bool,
        budget: &mut Budget,
    ) -> SqlResult<Fetch<'a>> {
        note_work(LOOKUP_WORK);
        let table = way.table.id;
        let (search, probe) = match read {
            Read::Probe(search, probe) => (search, probe),
            Read::Keys { keys, descending } => {
                budget.lookups.spend(keys.count().max(1))?;
                return Ok(match keys {
                    Keys::One(key) => Fetch::Key(table, Some(key)),
                    Keys::List(mut keys) => {
                        if descending {
                            keys.reverse();
                        }
                        Fetch::Keys(self.view.finder(table), keys.into_iter())
                    }
                    Keys::Ranges(ranges) if descending => {
                        Fetch::Backwards(Box::new(Backwards::new(self.view.clone(), table, ranges)))
                    }
                    Keys::Ranges(ranges) => Fetch::Ranges(table, ranges.into_iter(), None),
                });
            }
        };
        let lookups = probe.ranges.len().max(1);
        if budget.lookups.check(lookups).is_err() {
            self.raise_budget(&way.table, budget);
        }
        budget.lookups.spend(lookups)?;
        let idle = self.idle_scans.get_or_insert_default().clone();
        let kept = idle.borrow_mut().extract_if(.., |(other, _)| std::ptr::eq(*other, search)).next();
        let new = || {
            let (index, interrupt) = (search.index.clone(), Arc::new(self.scope.context.interrupt.clone()));
            let memory = self.wide_rows.is_some().then(|| self.scope.context.runtime.memory.clone() as _);
            let read = IndexRead { index, places: way.places.clone(), waste_max: WASTE_MAX, interrupt, memory };
            self.view.scan_index(table, read)
        };
        let mut scan = kept.map(|(_, scan)| scan).or_else(new).ok_or_else(too_long)?;
        scan.seek(Probe { needs_no_keys: !wants_key, ..probe });
        Ok(Fetch::Probe(BorrowedScan { search, scan: Some(scan), idle }))
    }

    /// The next row of a read. `None` at its end.
    pub(super) fn fetch(
        &mut self,
        way: &Way,
        fetch: &mut Fetch<'a>,
        wants_key: bool,
        expected_rows: usize,
        budget: &mut Budget,
    ) -> SqlResult<Option<Fetched<'a>>> {
        let (arena, projected) = (self.arena, &mut self.projected);
        let places = way.places.as_deref().filter(|_| way.has_unused_columns);
        let mut keep = |key: &[u8], row: &[u8]| {
            let key = if wants_key { key } else { &[] };
            let row = match places {
                Some(places) if row.len() > WHOLE_ROW_BYTES_MAX => {
                    note_work(row.len() / BYTES_FOR_A_UNIT);
                    projected.clear();
                    row::project(row, places, projected).map(|()| &projected[..])?
                }
                _ => row,
            };
            budget.rows.spend(1)?;
            budget.bytes.spend(key.len() + row.len())?;
            Ok(Some(Fetched { key: arena.alloc_slice_copy(key), row: arena.alloc_slice_copy(row) }))
        };
        loop {
            self.scope.context.interrupt.check()?;
            note_work(if matches!(fetch, Fetch::Ranges(..) | Fetch::Backwards(_)) { 1 } else { LOOKUP_WORK });
            match fetch {
                Fetch::Key(table, key) => {
                    let Some(key) = key.take() else { return Ok(None) };
                    return self.view.get(*table, &key)?.map_or(Ok(None), |row| keep(&key, &row));
                }
                Fetch::Keys(find, keys) => {
                    let Some(key) = keys.next() else { return Ok(None) };
                    if let Some(row) = find(&key)? {
                        return keep(&key, &row);
                    }
                }
                Fetch::Ranges(table, ranges, scan) => {
                    if let Some(scan) = scan
                        && let Some((key, row)) = scan.next()?
                    {
                        return keep(key, row);
                    }
                    let Some(range) = ranges.next() else { return Ok(None) };
                    scan.insert(self.view.scan(*table, &range)?).expect_rows(expected_rows);
                }
                Fetch::Backwards(rows) if rows.has_ended() => return Ok(None),
                Fetch::Backwards(rows) => {
                    if let Some(found) = rows.next()? {
                        return keep(&found.key, &found.row);
                    }
                }
                Fetch::Probe(borrowed) => {
                    return match borrowed.scan.as_mut().expect("it has not been dropped").next()? {
                        Found::Row { key, row } => keep(key, row),
                        Found::End => Ok(None),
                        Found::GaveUp => Err(too_long()),
                    };
                }
            }
        }
    }
}
