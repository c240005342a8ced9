//! With PostgreSQL as the source, positions are the decoder's own. A bookmark ties them to the source's: it
//! is a small commit to one reserved row, so it reaches every log, store and seed with the commits before it.

use crate::wire::Cursor;
use crate::{Change, Lsn, Op, TableId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    /// Every commit up to this place in the source's WAL comes before the bookmark.
    pub passed: Lsn,
    /// The last of them that changed a row.
    pub landmark: Landmark,
}

/// A commit record in the source's WAL. A source that was put back to an earlier day has another in its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Landmark {
    pub start: Lsn,
    pub end: Lsn,
    /// By the source's clock.
    pub time: u64,
}

impl Bookmark {
    pub const TABLE: TableId = TableId(2);
    pub const KEY: &[u8] = &[0];

    pub fn to_changes(self) -> Vec<u8> {
        let Bookmark { passed, landmark: Landmark { start, end, time } } = self;
        let (mut changes, row) = (Vec::new(), &[passed.0, start.0, end.0, time].map(u64::to_le_bytes).concat());
        Change { op: Op::Update, table: Bookmark::TABLE, key: Bookmark::KEY, row }.encode(&mut changes);
        changes
    }

    /// `None` for any other commit.
    #[inline]
    pub fn from_changes(changes: &[u8]) -> Option<Bookmark> {
        changes.get(1).filter(|&&table| u64::from(table) == Bookmark::TABLE.0)?;
        Bookmark::from_row(Change::decode(&mut Cursor(changes)).ok()?.row)
    }

    pub fn from_row(row: &[u8]) -> Option<Bookmark> {
        let [passed, start, end, time] = <[_; 4]>::try_from(row.as_chunks().0).ok()?.map(u64::from_le_bytes);
        Some(Bookmark { passed: Lsn(passed), landmark: Landmark { start: Lsn(start), end: Lsn(end), time } })
    }
}
