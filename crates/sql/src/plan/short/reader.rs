//! Reads one table by its [way](super::way), a row at a time, and in the order that the way promised.

use std::cmp::Ordering;

use freshet_types::row::Field;
use freshet_types::wide::RowClaim;
use freshet_types::wire::Cursor;
use freshet_types::{SqlResult, Value};
use rustc_hash::FxHashSet;

use super::budget::{Budget, too_long};
use super::choice::{Choice, Chooser, Opened};
pub use super::fetch::Store;
use super::fetch::{Fetch, Fetched};
use super::path::Sequence;
use super::way::Way;
use crate::memory::footprint;
use crate::plan::search::{Ordered, Search};
use crate::scalar::Scope;

/// After so many rows, the store is asked whether there are too many to go on.
const ROWS_BEFORE_ESTIMATE: usize = 128;
/// Estimates are rough, and count stale versions. A path is given up only if this share of one is too many.
const ESTIMATE_TRUSTED: f64 = 0.5;
/// A range of keys is estimated from the mean size of every table's recent rows, and may be far off.
const KEY_ESTIMATE_TRUSTED: f64 = 0.05;

/// One pass over the rows that a way finds.
pub struct Reader<'a> {
    pub way: &'a Way,
    /// The values of the way's outer slots, as they were when it was opened.
    outer_row: &'a [Field<'a>],
    opened: Opened<'a>,
    fetch: Option<Fetch<'a>>,
    /// For the wide rows that `fetch` may meet.
    room: Option<RowClaim>,
    fetched_rows: usize,
    /// How many rows the loop is likely to take at most.
    pub expected_rows: usize,
    /// The path to turn to if this one has not stopped early after all.
    narrowest: Option<Opened<'a>>,
    /// The keys of the rows that have come from this read, if another may find them again.
    keys: Vec<&'a [u8]>,
    /// Those of earlier reads. Equal rows of a table with no key share one, so a read skips none of its own.
    earlier_keys: FxHashSet<&'a [u8]>,
    /// Rows that have been sorted. The next is the last.
    sorted: Vec<Fetched<'a>>,
    /// The row that ended the last group of ties.
    ahead: Option<Fetched<'a>>,
}

impl<'a> Reader<'a> {
    /// `row` has the slots that the way's [values](Way::values) read.
    pub fn open(way: &'a Way, row: &[Field<'a>], store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<Reader<'a>> {
        let chooser = Chooser { way, view: &**store.view, scope: Scope { row, ..store.scope } };
        let Choice { best, narrowest } = chooser.choose()?;
        budget.bytes.spend(way.outer_slots.len() * size_of::<Field>())?;
        let mut reader = Reader {
            way,
            outer_row: store.arena.alloc_slice_fill_iter(way.outer_slots.iter().map(|&slot| row[slot])),
            opened: best,
            fetch: None,
            room: None,
            fetched_rows: 0,
            expected_rows: usize::MAX,
            narrowest: narrowest.filter(|_| !way.table.primary_key.is_empty()),
            keys: Vec::new(),
            earlier_keys: FxHashSet::default(),
            sorted: Vec::new(),
            ahead: None,
        };
        if reader.opened.rows.is_some_and(|rows| rows > ROWS_BEFORE_ESTIMATE as f64) && way.stops_early {
            reader.check_length(store, budget)?;
        }
        Ok(reader)
    }

    /// The next encoded row, which lasts as long as the run.
    pub fn next(&mut self, store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<Option<&'a [u8]>> {
        let has_cost_more = |other: &mut Opened<'_>| other.rows < Some(self.fetched_rows as f64);
        if let Some(narrowest) = self.narrowest.take_if(has_cost_more) {
            // The rows so far are the first in order, so the other path has only to leave them out.
            (self.opened, self.fetch, self.ahead) = (narrowest, None, None);
            self.sorted.clear();
            self.check_length(store, budget)?;
        }
        let path = self.opened.path;
        let next = match (&path.sequence, path.search()) {
            _ if !self.sorted.is_empty() => self.sorted.pop(),
            (Sequence::Sorted, _) => {
                while let Some(row) = self.next_unsorted(store, budget)? {
                    self.sorted.push(row);
                }
                self.sort(store, budget)?
            }
            (Sequence::ByIndex(ordered), Some(search)) if ordered.may_be_cut || !ordered.has_all_keys => {
                self.read_ties(search, ordered, store, budget)?;
                self.sort(store, budget)?
            }
            _ => self.next_unsorted(store, budget)?,
        };
        if self.narrowest.is_some() {
            self.keys.extend(next.map(|next| next.key));
        }
        Ok(next.map(|next| next.row))
    }

    /// Passes over some rows that are like the last as far as the query can tell, and returns how many.
    pub fn count_ahead(&mut self, store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<u64> {
        let Some(fetch) = self.fetch.as_mut().filter(|_| self.opened.path.is_countable) else { return Ok(0) };
        if budget.rows.check(ROWS_BEFORE_ESTIMATE).is_err() {
            store.raise_budget(&self.way.table, budget);
        }
        let count = fetch.count_ahead(budget)?;
        if count > 0 {
            // The number of entries no longer says how many rows will be fetched.
            self.opened.rows = Some(0.0);
        }
        Ok(count)
    }

    /// The next row as the store gives it.
    fn next_unsorted(&mut self, store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<Option<Fetched<'a>>> {
        let is_union = self.opened.path.legs.len() > 1;
        let wants_key = is_union || self.narrowest.is_some() || !self.keys.is_empty() || !self.earlier_keys.is_empty();
        loop {
            let fetch = match &mut self.fetch {
                Some(fetch) => fetch,
                None => {
                    let Some(read) = self.opened.reads.pop() else { return Ok(None) };
                    budget.bytes.spend(2 * size_of_val(&self.keys[..]))?;
                    self.earlier_keys.extend(self.keys.drain(..));
                    self.room = None;
                    self.room = store.room_for(self.way, &read, budget)?;
                    self.fetch.insert(store.begin(self.way, read, wants_key, budget)?)
                }
            };
            if matches!(fetch, Fetch::Probe(_)) && budget.rows.check(1).is_err() {
                store.raise_budget(&self.way.table, budget);
            }
            let Some(fetched) = store.fetch(self.way, fetch, wants_key, self.expected_rows, budget)? else {
                (self.fetch, self.room) = (None, None);
                continue;
            };
            self.fetched_rows += 1;
            match self.fetched_rows {
                2 if self.way.counts_on_one_row => return Err(too_long()),
                ROWS_BEFORE_ESTIMATE => self.check_length(store, budget)?,
                _ => {}
            }
            if !wants_key || !self.earlier_keys.contains(fetched.key) {
                self.keys.extend(is_union.then_some(fetched.key));
                return Ok(Some(fetched));
            }
        }
    }

    /// For a path that has many rows: raises the budget if a report would be worse, and gives up at
    /// once if that will still not do.
    fn check_length(&mut self, store: &mut Store<'a>, budget: &mut Budget) -> SqlResult<()> {
        let (way, path) = (self.way, self.opened.path);
        if path.uses_index() || self.narrowest.is_some() {
            store.raise_budget(&way.table, budget);
        }
        if way.stops_early && path.is_ordered() {
            return Ok(());
        }
        if self.opened.rows.is_none() {
            let mut row = vec![Field::Null; way.outer_slots.last().map_or(0, |last| last + 1)];
            way.outer_slots.iter().zip(self.outer_row).for_each(|(&slot, field)| row[slot] = *field);
            let chooser = Chooser { way, view: &**store.view, scope: Scope { row: &row, ..store.scope } };
            self.opened.rows = chooser.open(path)?.map(|again| chooser.estimate(&again.reads));
        }
        let trusted = if path.uses_index() { ESTIMATE_TRUSTED } else { KEY_ESTIMATE_TRUSTED };
        budget.rows.check((self.opened.rows.unwrap_or(0.0) * trusted) as usize)
    }

    /// Reads the next rows among which the index has no order.
    fn read_ties(
        &mut self,
        search: &Search,
        ordered: &Ordered,
        store: &mut Store<'a>,
        budget: &mut Budget,
    ) -> SqlResult<()> {
        let (mut slots, mut first_rank, mut rank) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(next) = self.ahead.take().map_or_else(|| self.next_unsorted(store, budget), |it| Ok(Some(it)))? {
            self.decode(next.row, &mut slots)?;
            rank.clear();
            let is_whole = search.rank(ordered, &slots[self.way.first..], &mut rank)?;
            if self.sorted.is_empty() {
                std::mem::swap(&mut first_rank, &mut rank);
            } else if rank != first_rank {
                self.ahead = Some(next);
                break;
            }
            self.sorted.push(next);
            if is_whole && ordered.has_all_keys {
                break;
            }
        }
        Ok(())
    }

    /// Sorts the rows in `sorted`, and takes the first.
    fn sort(&mut self, store: &Store<'a>, budget: &mut Budget) -> SqlResult<Option<Fetched<'a>>> {
        if self.sorted.len() > 1 {
            let (order, mut slots, mut bytes) = (&self.way.order, Vec::new(), 0);
            let mut values = Vec::with_capacity(order.len() * self.sorted.len());
            for fetched in &self.sorted {
                self.decode(fetched.row, &mut slots)?;
                for key in order {
                    let value = key.value.value(&Scope { row: &slots, ..store.scope })?;
                    bytes += footprint(&value);
                    budget.bytes.check(bytes)?;
                    values.push(value);
                }
            }
            let mut rows: Vec<(&[Value], _)> = values.chunks(order.len()).zip(self.sorted.drain(..)).collect();
            rows.sort_by(|(left, _), (right, _)| {
                let pairs = order.iter().zip(left.iter().zip(*right));
                let mut orders = pairs.map(|(key, (left, right))| key.compare(left.into(), right.into()));
                orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
            });
            self.sorted.extend(rows.into_iter().rev().map(|(_, fetched)| fetched));
        }
        Ok(self.sorted.pop())
    }

    /// Puts a row's columns in their slots. The slots before those are NULL.
    fn decode(&self, row: &'a [u8], slots: &mut Vec<Field<'a>>) -> SqlResult<()> {
        slots.resize(self.way.first, Field::Null);
        let mut cursor = Cursor(row);
        for column in &self.way.table.columns {
            slots.push(column.read(&mut cursor)?);
        }
        Ok(())
    }
}
