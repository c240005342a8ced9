//! With PostgreSQL as the source, positions are the decoder's own. A bookmark ties them to the source's: it
//! is a small commit to one reserved row, so it reaches every log, store and seed with the commits before it.

use crate::wire::Cursor;
use crate::{Change, Lsn, Op, TableId};

/// Every commit up to this place in the source's WAL comes before the bookmark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bookmark(pub Lsn);

impl Bookmark {
    pub const TABLE: TableId = TableId(2);
    pub const KEY: &[u8] = &[0];

    pub fn to_changes(self) -> Vec<u8> {
        let (mut changes, row) = (Vec::new(), &self.0.0.to_le_bytes());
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
        Some(Bookmark(Lsn(u64::from_le_bytes(row.try_into().ok()?))))
    }
}
