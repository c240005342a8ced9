//! Reads a segment version by version, in either direction.
//!
//! Rows come from the [row pages](crate::row_pages). So do the keys and stamps of a sharing cursor, which
//! thus needs one page for a row. Any other cursor moves by the [columns](crate::column_cursor), and
//! reads a row page only if it is asked for a row.

use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Fault, Lsn};

use crate::column_cursor::ColumnCursor;
use crate::row_pages::RowReader;
use crate::segment::Segment;
use crate::version::{Head, Stamp};

/// A cursor that has moved this often since it last sought is scanning, and keeps out of the cache.
const SHARED_MOVES_MAX: u32 = 256;

/// Stands on no version until it seeks, after it has stepped off either end, and after an error in moving.
pub struct Cursor {
    segment: Arc<Segment>,
    current: Option<Current>,
    /// Whether it moves by the row pages, rather than by the columns.
    moves_by_rows: bool,
    /// For how many more moves its pages go through the cache.
    shared_moves_left: u32,
    rows: RowReader,
    columns: Option<Box<ColumnCursor>>,
}

#[derive(Clone, Copy)]
struct Current {
    number: u32,
    stamp: Stamp,
}

impl Segment {
    /// A cursor for reads by key and short ranges. The pages near each version that it seeks are shared with
    /// other such cursors, through the cache.
    pub fn sharing_cursor(self: &Arc<Self>) -> Cursor {
        Cursor { moves_by_rows: self.summary().row_tree.is_some(), ..self.cursor() }
    }

    /// A cursor for scans and folds. It reads every page from the file, and leaves none in the cache.
    pub fn cursor(self: &Arc<Self>) -> Cursor {
        let (segment, rows) = (self.clone(), RowReader::default());
        Cursor { segment, current: None, moves_by_rows: false, shared_moves_left: 0, rows, columns: None }
    }
}

impl Cursor {
    /// To the first version whose key is `key` or above.
    pub fn seek(&mut self, key: &[u8]) -> Result<(), Fault> {
        let number = self.count_below(key)?;
        self.go_to(number)
    }

    /// To the last version whose key is below `key`, or to the very last.
    pub fn seek_before(&mut self, key: Option<&[u8]>) -> Result<(), Fault> {
        let count = key.map_or(Ok(self.segment.summary().versions as u32), |key| self.count_below(key))?;
        self.seek_number(count.wrapping_sub(1))
    }

    /// As [`Cursor::go_to`], but a sharing cursor takes it for a seek, and not for one more step of a scan.
    pub fn seek_number(&mut self, number: u32) -> Result<(), Fault> {
        self.begin_sharing();
        self.go_to(number)
    }

    #[inline]
    pub fn step(&mut self) -> Result<(), Fault> {
        self.current.map_or(Ok(()), |current| self.go_to(current.number + 1))
    }

    pub fn step_back(&mut self) -> Result<(), Fault> {
        self.current.map_or(Ok(()), |current| self.go_to(current.number.wrapping_sub(1)))
    }

    #[inline]
    pub fn head(&self) -> Option<Head<'_>> {
        let Current { number, stamp: Stamp { position, origin, op } } = self.current?;
        let key = match self.moving_columns() {
            Some(columns) => columns.keys.loaded(number),
            None => self.rows.loaded_key(number),
        };
        Some(Head { key, position, origin, op })
    }

    /// How many versions come before the one that the cursor stands on.
    #[inline]
    pub fn number(&self) -> Option<u32> {
        self.current.map(|current| current.number)
    }

    /// For how many versions, from those that they stand on, both cursors are known to have the same keys. It looks no
    /// further than the pages in hand, and knows nothing of a sharing cursor.
    pub fn keys_in_common(&self, other: &Cursor) -> u32 {
        let [ours, theirs] = [self, other].map(|cursor| cursor.moving_columns().zip(cursor.number()));
        let Some(((ours, our_number), (theirs, their_number))) = ours.zip(theirs) else { return 0 };
        ours.keys.count_equal(our_number, &theirs.keys, their_number)
    }

    /// Of the version that has `number` others before it. The cursor stays where it is.
    #[inline]
    pub fn position_of(&mut self, number: u32) -> Result<Lsn, Fault> {
        self.columns()?.position(number)
    }

    /// Shows `visit` the key of each version with these numbers, and reads nothing else. It leaves the cursor on none.
    #[inline]
    pub fn for_each_key(&mut self, numbers: Range<u32>, mut visit: impl FnMut(&[u8])) -> Result<(), Fault> {
        self.current = None;
        let columns = self.columns()?;
        numbers.into_iter().try_for_each(|number| columns.key(number).map(&mut visit))
    }

    /// Of the version that the cursor stands on.
    #[inline]
    pub fn row(&mut self) -> Result<&[u8], Fault> {
        let number = self.number().expect("only a version has a row");
        match self.segment.summary().row_tree {
            Some(_) => Ok(self.rows.version(&self.segment, number)?.1),
            None => self.columns()?.row(number),
        }
    }

    /// How many versions have a key below `key`. It leaves the cursor on none.
    pub fn count_below(&mut self, key: &[u8]) -> Result<u32, Fault> {
        self.current = None;
        self.begin_sharing();
        let summary = self.segment.summary();
        if key <= summary.first_key() {
            Ok(0)
        } else if key > summary.last_key() {
            Ok(summary.versions as u32)
        } else if self.moves_by_rows {
            self.rows.count_below(&self.segment, key)
        } else {
            self.columns()?.count_below(key)
        }
    }

    /// To the version that has `number` others before it, if there is one.
    #[inline]
    pub fn go_to(&mut self, number: u32) -> Result<(), Fault> {
        self.current = None;
        self.shared_moves_left = self.shared_moves_left.saturating_sub(1);
        self.rows.is_sharing = self.shared_moves_left > 0;
        let (versions, staged_by) = (self.segment.summary().versions, self.segment.summary().staged_by);
        if u64::from(number) < versions {
            let stamp = match self.moves_by_rows {
                true => self.rows.version(&self.segment, number)?.0,
                false => self.columns()?.stamp(number, staged_by)?,
            };
            self.current = Some(Current { number, stamp });
        }
        Ok(())
    }

    fn begin_sharing(&mut self) {
        self.rows.is_sharing = self.moves_by_rows;
        self.shared_moves_left = if self.moves_by_rows { SHARED_MOVES_MAX } else { 0 };
    }

    /// The columns, if it is they that stand on the present version.
    #[inline(always)]
    fn moving_columns(&self) -> Option<&ColumnCursor> {
        self.columns.as_deref().filter(|_| !self.moves_by_rows)
    }

    #[inline(always)]
    fn columns(&mut self) -> Result<&mut ColumnCursor, Fault> {
        Ok(match &mut self.columns {
            Some(columns) => columns,
            none => none.insert(Box::new(ColumnCursor::new(self.segment.file()?))),
        })
    }
}
