//! A version's bytes in the engine.
//!
//! ```text
//! key     table (8)  primary key  !position (8)       big-endian; all but the position is the *row*
//! value   op | STAGED (1)  commit LSN or id (8)  row
//! ```
//!
//! No primary key of a table is a prefix of another, so a row's versions are adjacent, newest first.

use std::ops::Range;

use freshet_segments::Head;
pub use freshet_segments::Origin;
use freshet_types::wire::Cursor;
use freshet_types::{Change, KeyRange, Lsn, Malformed, Op, TableId, Xid, copy};

pub const TABLE_BYTES: usize = 8;
pub const POSITION_BYTES: usize = 8;
const STAGED: u8 = 0x80;

/// Holds the store's own rows, which are not versions.
pub const SYSTEM: TableId = TableId(0);

/// Freshet's own tables come before this one. In some, one key may begin with another.
pub const FIRST_TABLE: TableId = TableId(16);

/// The position under which a change is stored. That of an [`Op::Copied`] is beneath every streamed version of its table,
/// none of which comes before the table's id.
///
/// Two ranges of a copy may bring one key, and the one that aborts must not have overwritten the other. So each
/// transaction has a position of its own. Behind PostgreSQL a table's id is at least 2^32, and so above every rank.
#[inline]
pub fn stored_position(position: Lsn, origin: Origin, change: &Change) -> Lsn {
    match (change.op, origin) {
        (Op::Copied, Origin::Committed(_)) => Lsn(1),
        (Op::Copied, Origin::Staged(xid)) => {
            Lsn(2 + copy::range_rank(change.table, xid) % (change.table.0.max(Lsn::FIRST.0) - 2))
        }
        _ => position,
    }
}

/// A range of engine keys.
pub type Span = Range<Vec<u8>>;

/// A version that still lives in the engine's buffers.
#[derive(Clone, Copy, Debug)]
pub struct Stored<'a> {
    /// The table and primary key: what the engine keys of this row's versions begin with.
    pub prefix: &'a [u8],
    pub position: Lsn,
    pub origin: Origin,
    pub op: Op,
    pub row: &'a [u8],
}

impl<'a> Stored<'a> {
    #[inline]
    pub fn decode((key, value): (&'a [u8], &'a [u8])) -> Result<Stored<'a>, Malformed> {
        let (prefix, position) = key
            .split_last_chunk::<POSITION_BYTES>()
            .filter(|(prefix, _)| prefix.len() >= TABLE_BYTES)
            .ok_or(Malformed("a version's key is too short"))?;
        let mut value = Cursor(value);
        let (tag, lsn) = (value.byte()?, Lsn(u64::from_le_bytes(value.array()?)));
        Ok(Stored {
            prefix,
            position: Lsn(!u64::from_be_bytes(*position)),
            origin: if tag & STAGED == 0 { Origin::Committed(lsn) } else { Origin::Staged(Xid(lsn)) },
            op: Op::try_from(tag & !STAGED)?,
            row: value.0,
        })
    }

    /// Hands over the parts of the engine key, and those of the value.
    #[inline]
    pub fn encode(position: Lsn, origin: Origin, change: &Change, put: impl FnOnce(&[&[u8]], &[&[u8]])) {
        let (tag, lsn) = match origin {
            Origin::Committed(at) => (change.op as u8, at),
            Origin::Staged(xid) => (change.op as u8 | STAGED, xid.0),
        };
        let key = [&change.table.0.to_be_bytes(), change.key, &(!position.0).to_be_bytes()];
        put(&key, &[&[tag], &lsn.0.to_le_bytes(), change.row]);
    }

    pub fn key(&self) -> &'a [u8] {
        &self.prefix[TABLE_BYTES..]
    }

    pub fn head(&self) -> Head<'a> {
        Head { key: self.key(), position: self.position, origin: self.origin, op: self.op }
    }
}

/// The engine key at which a row's versions at or before some position begin.
#[derive(Default)]
pub struct Target(Vec<u8>);

impl Target {
    pub fn new(table: TableId, key: &[u8], position: Lsn) -> Target {
        Target([&table.0.to_be_bytes(), key, &(!position.0).to_be_bytes()].concat())
    }

    pub fn move_to_row(&mut self, prefix: &[u8]) {
        self.0.clear();
        self.0.extend_from_slice(prefix);
        self.0.extend((!Lsn::MAX.0).to_be_bytes());
    }

    pub fn move_to_key(&mut self, table: TableId, key: &[u8]) {
        self.0.clear();
        [&table.0.to_be_bytes(), key, &(!Lsn::MAX.0).to_be_bytes()].iter().for_each(|it| self.0.extend_from_slice(it));
    }

    pub fn move_to_position(&mut self, position: Lsn) {
        self.0.truncate(self.prefix().len());
        self.0.extend((!position.0).to_be_bytes());
    }

    pub fn prefix(&self) -> &[u8] {
        prefix_of(&self.0)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }
}

#[inline]
pub fn prefix_of(key: &[u8]) -> &[u8] {
    &key[..key.len().saturating_sub(POSITION_BYTES)]
}

pub fn table_of(key: &[u8]) -> Option<TableId> {
    key.first_chunk().map(|id| TableId(u64::from_be_bytes(*id)))
}

pub fn span(table: TableId, range: &KeyRange) -> Span {
    let within = |key: &[u8]| [&table.0.to_be_bytes(), key].concat();
    let end = range.end.as_deref().map_or_else(|| table.0.saturating_add(1).to_be_bytes().to_vec(), within);
    within(&range.start)..end
}

/// The table in which the span starts, and its keys that the span takes in.
pub fn range_of(span: &Span) -> Option<(TableId, KeyRange)> {
    let table = table_of(&span.start)?;
    Some((table, KeyRange { start: span.start[TABLE_BYTES..].to_vec(), end: end_within(table, &span.end) }))
}

/// The end of a span, as a bound on one table's keys.
pub fn end_within(table: TableId, end: &[u8]) -> Option<Vec<u8>> {
    let id = table.0.to_be_bytes();
    end.strip_prefix(&id).map(<[u8]>::to_vec).or((*end < id[..]).then(Vec::new))
}

pub fn table_span(table: TableId) -> Span {
    span(table, &KeyRange::default())
}

/// Every version of every table.
pub fn versions_span() -> Span {
    table_span(SYSTEM).end..u64::MAX.to_be_bytes().to_vec()
}
