//! Reads the rows that satisfy a WHERE clause, a batch at a time, and locks them if asked to.
//!
//! Rows are chosen in the statement's view. Locking may then wait for another transaction, and finds
//! the row as that left it: the writer asks the clause again, and returns only what still qualifies.
//!
//! A statement reads one snapshot. So only one that has read nothing else may take a single key's newest row, as if it
//! had come a little later.
//!
//! A cursor that may meet a wide row waits for memory before each batch. It keeps the memory until the next one
//! only if it did meet one, and never while it waits for a lock or a permit. So a wide row is locked in a batch of its own.
//!
//! Nor does it keep a batch through such a wait. It gives the rows that it could lock, and puts off the others by their
//! keys. The next call waits for the first of those alone.

use std::mem::take;
use std::sync::Arc;
use std::vec;

use freshet_context::helpers::WideBatches;
use freshet_types::database::{KeyedRow, Scan, View};
use freshet_types::row::Field;
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{KeyRange, SqlResult, Table, TableId};

use super::access::{Access, Keys};
use super::ahead::Ahead;
use super::backwards::Backwards;
use super::execution::{Execution, Portion, WITHOUT_PERMIT};
use super::filter::Filter;
use super::lookups::Lookups;
use super::rows::BATCH_ROWS_MAX;
use crate::memory::{RowRoom, Tally};

/// A batch closes after this many rows have been looked at, so that a search can be cancelled.
const EXAMINED_ROWS_MAX: usize = 4096;
/// Fewer keys than this are got one by one, which is the faster way for rows that are written often.
const KEYS_TOGETHER_MIN: usize = 16;

pub struct Cursor<'a> {
    filter: Filter<'a>,
    /// `None` at the end.
    feed: Option<Feed>,
    /// The table whose rows are to be locked.
    locks: Option<TableId>,
    wide: Option<WideBatches<'a>>,
    started: bool,
    /// The widest row that it may meet, or zero if all are ordinary.
    row_bytes_max: usize,
    room: Option<Arc<RowRoom>>,
    /// The keys of rows that have passed the filter, and were left out of their batches. They come before the feed's.
    put_off: Vec<Vec<u8>>,
    /// Another transaction holds the first of those.
    is_held_up: bool,
    /// For the feed's keys.
    _tally: Tally,
}

/// Where rows come from. It never waits.
enum Feed {
    /// Found and locked in one step, with no view.
    LockedKey(TableId, Vec<u8>),
    Keys(Arc<dyn View>, TableId, vec::IntoIter<Vec<u8>>),
    /// Of rows that have passed the filter in this view, and need not again: it may draw a random number.
    Chosen(Arc<dyn View>, TableId, vec::IntoIter<Vec<u8>>),
    Lookups(Box<Ahead<Lookups>>),
    Ranges(Arc<dyn View>, TableId, vec::IntoIter<KeyRange>, Option<Box<dyn Scan>>),
    Backwards(Box<Backwards>),
    Series {
        next: Option<i64>,
        last: i64,
        step: i64,
    },
    Listed(vec::IntoIter<KeyedRow>),
}

/// What one step of a feed has come to.
enum Fed {
    Found(KeyedRow),
    Skipped,
    End,
}

impl<'a> Cursor<'a> {
    pub async fn open(
        table: &Arc<Table>,
        access: &Access,
        filter: Filter<'a>,
        locking: bool,
        execution: &mut Execution<'_>,
    ) -> SqlResult<Cursor<'a>> {
        let mut tally = Tally::default();
        let keys = access.keys(&filter.scope, &mut tally)?;
        let wide_rows = match keys {
            Keys::One(_) if locking => execution.txn.writer()?.wide_rows(),
            _ if locking => execution.view_of(table.id).await?.wide_rows(),
            _ => execution.view().await?.wide_rows(),
        };
        let row_bytes_max = wide_rows.map_or(0, |wide| keys.widest_row(table.id, &wide));
        let may_be_long = match &keys {
            Keys::One(_) => false,
            Keys::List(keys) => keys.len() > BATCH_ROWS_MAX,
            Keys::Ranges(_) => locking && !access.descending,
        };
        let feed = match keys {
            Keys::One(key) if locking && !execution.has_view() => Feed::LockedKey(table.id, key),
            Keys::List(mut keys) if keys.len() >= KEYS_TOGETHER_MIN && row_bytes_max == 0 => {
                if access.descending {
                    keys.reverse();
                }
                let lookups = Lookups::new(execution.view().await?, table.clone(), keys, filter);
                Feed::Lookups(Box::new(Ahead::new(lookups)))
            }
            keys => Feed::of_keys(execution.view().await?, table.id, keys, access.descending),
        };
        let wide = may_be_long.then(|| filter.scope.context.runtime.helpers.wide_batches()).flatten();
        Ok(Cursor { wide, row_bytes_max, _tally: tally, ..Cursor::new(feed, locking.then_some(table.id), filter) })
    }

    fn new(feed: Feed, locks: Option<TableId>, filter: Filter<'a>) -> Cursor<'a> {
        Cursor {
            filter,
            feed: Some(feed),
            locks,
            wide: None,
            started: false,
            row_bytes_max: 0,
            room: None,
            put_off: Vec::new(),
            is_held_up: false,
            _tally: Tally::default(),
        }
    }

    /// Locks the rows that the statement's view has at these keys. They have passed the filter there.
    pub async fn locking(
        table: TableId,
        (keys, tally): (Vec<Vec<u8>>, Tally),
        filter: Filter<'a>,
        execution: &mut Execution<'_>,
    ) -> SqlResult<Cursor<'a>> {
        let view = execution.view().await?;
        let widest = view.wide_rows().and_then(|rows| keys.iter().map(|key| rows.at(table, key)).max());
        let feed = Feed::Chosen(view, table, keys.into_iter());
        Ok(Cursor { row_bytes_max: widest.unwrap_or(0), _tally: tally, ..Cursor::new(feed, Some(table), filter) })
    }

    /// Rows of one integer, and no key.
    pub fn series(first: i64, last: i64, step: i64, filter: Filter<'a>) -> Cursor<'a> {
        Cursor::new(Feed::Series { next: Some(first), last, step }, None, filter)
    }

    /// Rows that are already in hand.
    pub fn listed(rows: Vec<KeyedRow>, filter: Filter<'a>) -> Cursor<'a> {
        Cursor::new(Feed::Listed(rows.into_iter()), None, filter)
    }

    /// Whether the next call is likely to wait for a lock.
    pub fn is_held_up(&self) -> bool {
        self.is_held_up
    }

    /// Lets go of its page, and of the room for the rows that it has given.
    pub fn rest(&mut self) {
        self.feed.iter_mut().for_each(Feed::rest);
        self.room = None;
    }

    /// At most `rows_max` rows, and perhaps none, until the end.
    pub async fn next(&mut self, rows_max: usize, execution: &mut Execution<'_>) -> SqlResult<Option<Vec<KeyedRow>>> {
        if self.feed.is_none() && self.put_off.is_empty() {
            return Ok(None);
        }
        if self.row_bytes_max > 0 {
            self.room = None;
            if self.locks.is_some() && !self.is_held_up && !matches!(self.feed, Some(Feed::LockedKey(..))) {
                execution.take_permit(|| ()).await?;
            }
            self.room = Some(execution.room_for_row(self.row_bytes_max).await?);
        }
        let is_put_off = !self.put_off.is_empty();
        let mut feed = match self.locks.filter(|_| is_put_off) {
            Some(table) => Feed::Chosen(execution.view().await?, table, take(&mut self.put_off).into_iter()),
            None => self.feed.take().expect("it has not ended"),
        };
        let filter = &self.filter;
        if let Feed::LockedKey(table, key) = &feed {
            execution.lend(self.room.as_ref())?;
            let found = execution.txn.writer()?.lock_key(*table, key, &|row| filter.passes(row)).await?;
            execution.lend(None)?;
            return Ok(found.map(|row| vec![row]));
        }
        // A range may have few rows, so its first batch is an ordinary one, among the short statements.
        let wide = self.wide.as_ref().filter(|_| self.started || matches!(feed, Feed::Lookups(_)));
        let rows_max = rows_max.min(wide.map_or(BATCH_ROWS_MAX, |wide| wide.rows));
        if std::mem::replace(&mut self.started, true) || wide.is_some() {
            execution.pause().await?;
        }
        let is_held_up = take(&mut self.is_held_up);
        let portion = match is_held_up {
            true => Portion { rows: 1, bytes: usize::MAX },
            false if self.room.is_some() => execution.permit_if_free()?,
            false => execution.take_permit(|| feed.rest()).await?,
        };
        let has_permit = portion != WITHOUT_PERMIT;
        // So that a wide row is the last of its batch.
        let bytes_max = if self.room.is_some() && self.locks.is_some() { ORDINARY_ROW_BYTES_MAX } else { usize::MAX };
        let portion = Portion { rows: rows_max.min(portion.rows), bytes: bytes_max.min(portion.bytes) };
        let (mut rows, has_more) = feed.steps(portion, filter)?;
        if self.room.is_some() || !has_permit {
            feed.rest();
        }
        if self.room.is_some() {
            if self.locks.is_some() && rows.len() > 1 {
                self.put_off.extend(rows.pop_if(|last| last.row.len() > ORDINARY_ROW_BYTES_MAX).map(|last| last.key));
            }
            self.room.take_if(|_| rows.iter().all(|found| found.row.len() <= ORDINARY_ROW_BYTES_MAX));
        }
        match feed {
            Feed::Chosen(.., keys) if is_put_off => self.put_off.extend(keys),
            feed => self.feed = has_more.then_some(feed),
        }
        match self.locks {
            Some(table) if !rows.is_empty() => self.lock(table, rows, is_held_up, execution).await.map(Some),
            _ => Ok(Some(rows)),
        }
    }

    async fn lock(
        &mut self,
        table: TableId,
        rows: Vec<KeyedRow>,
        may_wait: bool,
        execution: &mut Execution<'_>,
    ) -> SqlResult<Vec<KeyedRow>> {
        let filter = &self.filter;
        execution.lend(self.room.as_ref())?;
        let (locked, left) = execution.lock_rows(table, rows, &|row| filter.passes(row), may_wait).await?;
        if !left.is_empty() {
            self.feed.iter_mut().for_each(Feed::rest);
            self.put_off.splice(..0, left);
            self.is_held_up = true;
        }
        execution.lend(None).map(|()| locked)
    }
}

impl Feed {
    /// The rows at `keys`, read on the caller's thread.
    fn of_keys(view: Arc<dyn View>, table: TableId, keys: Keys, descending: bool) -> Feed {
        match keys {
            Keys::One(key) => Feed::Keys(view, table, vec![key].into_iter()),
            Keys::List(mut keys) => {
                if descending {
                    keys.reverse();
                }
                Feed::Keys(view, table, keys.into_iter())
            }
            Keys::Ranges(ranges) if descending => Feed::Backwards(Box::new(Backwards::new(view, table, ranges))),
            Keys::Ranges(ranges) => Feed::Ranges(view, table, ranges.into_iter(), None),
        }
    }

    fn rest(&mut self) {
        match self {
            Feed::Lookups(lookups) => lookups.rest(),
            Feed::Ranges(.., Some(scan)) => scan.rest(),
            Feed::Backwards(rows) => rows.rest(),
            _ => {}
        }
    }

    /// The next rows, and whether there may be more.
    fn steps(&mut self, portion: Portion, filter: &Filter<'_>) -> SqlResult<(Vec<KeyedRow>, bool)> {
        if let Feed::Lookups(lookups) = self {
            return Ok((
                lookups.take(portion, portion.rows, &filter.scope.context.runtime.helpers)?,
                lookups.has_more(),
            ));
        }
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for _ in 0..EXAMINED_ROWS_MAX {
            if rows.len() >= portion.rows || bytes >= portion.bytes {
                break;
            }
            match self.step(filter)? {
                Fed::Found(row) => {
                    bytes += row.key.len() + row.row.len();
                    rows.push(row);
                }
                Fed::Skipped => {}
                Fed::End => return Ok((rows, false)),
            }
        }
        Ok((rows, true))
    }

    /// Looks at one row at most.
    fn step(&mut self, filter: &Filter<'_>) -> SqlResult<Fed> {
        let offer = |row: KeyedRow| Ok(if filter.passes(&row.row)? { Fed::Found(row) } else { Fed::Skipped });
        match self {
            Feed::LockedKey(..) | Feed::Lookups(_) => Ok(Fed::End),
            Feed::Keys(view, table, keys) => {
                let Some(key) = keys.next() else { return Ok(Fed::End) };
                view.get(*table, &key)?.map_or(Ok(Fed::Skipped), |row| offer(KeyedRow { key, row }))
            }
            Feed::Chosen(view, table, keys) => {
                let Some(key) = keys.next() else { return Ok(Fed::End) };
                Ok(view.get(*table, &key)?.map_or(Fed::Skipped, |row| Fed::Found(KeyedRow { key, row })))
            }
            Feed::Ranges(view, table, ranges, scan) => {
                if let Some(scan) = scan
                    && let Some((key, row)) = scan.next()?
                {
                    let found = filter.passes(row)?.then(|| KeyedRow { key: key.to_vec(), row: row.to_vec() });
                    return Ok(found.map_or(Fed::Skipped, Fed::Found));
                }
                let Some(range) = ranges.next() else { return Ok(Fed::End) };
                *scan = Some(view.scan(*table, &range)?);
                Ok(Fed::Skipped)
            }
            Feed::Backwards(rows) if rows.has_ended() => Ok(Fed::End),
            Feed::Backwards(rows) => rows.next()?.map_or(Ok(Fed::Skipped), offer),
            Feed::Series { next, last, step } => {
                let within = |value: &i64| if *step > 0 { value <= last } else { value >= last };
                let Some(value) = next.filter(within) else { return Ok(Fed::End) };
                *next = value.checked_add(*step);
                let mut row = Vec::with_capacity(16);
                Field::Int(value).encode(&mut row);
                offer(KeyedRow { key: Vec::new(), row })
            }
            Feed::Listed(rows) => rows.next().map_or(Ok(Fed::End), offer),
        }
    }
}
