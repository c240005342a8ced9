//! The records that change a table's rows. With `wal_level = logical`, each new row is there whole.

use freshet_types::Malformed;

use crate::Error;
use crate::fields::Fields;
use crate::record::{File, Record, manager};
use crate::tuple::{self, Tuple};

pub enum Edit<'a> {
    Insert(Tuple<'a>),
    /// COPY's, all for one page. The last record of each batch says so.
    InsertMany {
        rows: PackedRows<'a>,
        ends_batch: bool,
    },
    /// A piece of a long value, which belongs to the transaction's next row.
    InsertChunk(Tuple<'a>),
    /// An upsert's. It counts only once it is confirmed.
    InsertTentatively(Tuple<'a>),
    Confirm,
    /// Of a tentative insert that has lost its race, or of one of its chunks.
    Withdraw,
    /// `old` is left out if the table's replica identity is an index whose columns are unchanged, or is nothing. If
    /// `is_heap_only`, no column of any ordinary index has changed.
    Update {
        old: Option<Old<'a>>,
        new: Tuple<'a>,
        is_heap_only: bool,
    },
    /// A chunk, and a row of a table with no replica identity, are deleted with no word of what they were.
    Delete(Option<Old<'a>>),
    /// A row has changed, and the record does not say enough. That is usual for catalogs, and in a rewrite.
    Unreadable,
}

#[derive(Clone, Copy)]
pub struct Old<'a> {
    pub tuple: Tuple<'a>,
    /// Otherwise it has the replica identity, and NULL in the other columns.
    pub is_whole: bool,
}

/// The place of one version of a row in its table's file, which SQL calls `ctid`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tid {
    pub page: u32,
    /// Of its line pointer, counted from 1.
    pub offset: u16,
}

impl Tid {
    /// Reads the form in which PostgreSQL prints one, such as `(12,3)`.
    pub fn parse(text: &[u8]) -> Option<Tid> {
        let (page, offset) = str::from_utf8(text).ok()?.strip_prefix('(')?.strip_suffix(')')?.split_once(',')?;
        Some(Tid { page: page.parse().ok()?, offset: offset.parse().ok()? })
    }
}

/// Where an [`Edit`] takes place. The two differ only for an update. For [`Edit::InsertMany`] they give
/// the page, and [`PackedRows::offsets`] the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tids {
    pub old: Tid,
    pub new: Tid,
}

impl Tids {
    /// By the `xl_heap_*` structs of PostgreSQL's `heapam_xlog.h`.
    #[inline(always)]
    pub(crate) fn of(record: &Record) -> Result<Tids, Malformed> {
        let at =
            |page, skipped| Ok::<_, Malformed>(Tid { page, offset: Fields(record.main_data).skip(skipped)?.u16()? });
        let only = match (record.manager, record.info & 0x70) {
            (manager::HEAP, 0x00 | 0x50) => at(record.page, 0)?,
            (manager::HEAP, 0x10) => at(record.page, 4)?,
            (manager::HEAP, 0x20 | 0x40) => {
                return Ok(Tids { old: at(record.second_page.unwrap_or(record.page), 4)?, new: at(record.page, 12)? });
            }
            _ => Tid { page: record.page, offset: 0 },
        };
        Ok(Tids { old: only, new: only })
    }
}

const UNKNOWN_FLAG: Error = Error::Unknown("a change of a row has an unknown flag");

impl<'a> Edit<'a> {
    #[inline(always)]
    pub(super) fn of(record: &Record<'a>) -> Result<Option<(File, Edit<'a>)>, Error> {
        let edit = match (record.manager, record.info & 0x70) {
            (manager::HEAP, 0x00) => insert(record)?,
            (manager::HEAP, 0x10) => delete(record)?,
            (manager::HEAP, 0x20) => update(record, false)?,
            (manager::HEAP, 0x40) => update(record, true)?,
            (manager::HEAP, 0x50) => Edit::Confirm,
            (manager::HEAP2, 0x50) => insert_many(record)?,
            // Locks, pruning, freezing, and what concerns only catalogs.
            _ => return Ok(None),
        };
        let file = record.file.ok_or(Error::Unknown("a change of a row names no page"))?;
        Ok(Some((file, if record.is_cut_short { Edit::Unreadable } else { edit })))
    }
}

mod inserting {
    pub const ENDS_BATCH: u8 = 1 << 1;
    pub const IS_TENTATIVE: u8 = 1 << 2;
    pub const HAS_ROW: u8 = 1 << 3;
    pub const IS_CHUNK: u8 = 1 << 4;
    pub const KNOWN: u8 = 0x3f;
}

#[inline(always)]
fn insert<'a>(record: &Record<'a>) -> Result<Edit<'a>, Error> {
    use inserting::*;
    let row = Tuple(record.block_data);
    Ok(match Fields(record.main_data).skip(2)?.u8()? {
        flags if flags & !KNOWN != 0 => return Err(UNKNOWN_FLAG),
        flags if flags & HAS_ROW == 0 => Edit::Unreadable,
        flags if flags & IS_CHUNK != 0 => Edit::InsertChunk(row),
        flags if flags & IS_TENTATIVE != 0 => Edit::InsertTentatively(row),
        _ => Edit::Insert(row),
    })
}

#[inline(always)]
fn insert_many<'a>(record: &Record<'a>) -> Result<Edit<'a>, Error> {
    use inserting::*;
    const BEGINS_PAGE: u8 = 0x80;
    let mut fields = Fields(record.main_data);
    let (flags, count) = (fields.u8()?, fields.skip(1)?.u16()?);
    let listed_offsets = if record.info & BEGINS_PAGE == 0 { fields.take(2 * usize::from(count))? } else { &[] };
    let rows = PackedRows { data: record.block_data, offset: 0, count, listed_offsets };
    Ok(match flags {
        _ if flags & !KNOWN != 0 => return Err(UNKNOWN_FLAG),
        _ if flags & HAS_ROW == 0 => Edit::Unreadable,
        _ => Edit::InsertMany { rows, ends_batch: flags & ENDS_BATCH != 0 },
    })
}

#[inline(always)]
fn update<'a>(record: &Record<'a>, is_heap_only: bool) -> Result<Edit<'a>, Error> {
    const HAS_OLD_ROW: u8 = 1 << 2;
    const HAS_OLD_KEY: u8 = 1 << 3;
    const HAS_ROW: u8 = 1 << 4;
    const IS_DIFFERENCE: u8 = 3 << 5;
    const KNOWN: u8 = 0x7f;
    let mut fields = Fields(record.main_data);
    let (flags, old) = (fields.skip(7)?.u8()?, Tuple(fields.skip(6)?.0));
    let old =
        (flags & (HAS_OLD_ROW | HAS_OLD_KEY) != 0).then_some(Old { tuple: old, is_whole: flags & HAS_OLD_ROW != 0 });
    Ok(match flags {
        _ if flags & !KNOWN != 0 => return Err(UNKNOWN_FLAG),
        _ if flags & HAS_ROW == 0 || flags & IS_DIFFERENCE != 0 => Edit::Unreadable,
        _ => Edit::Update { old, new: Tuple(record.block_data), is_heap_only },
    })
}

#[inline(always)]
fn delete<'a>(record: &Record<'a>) -> Result<Edit<'a>, Error> {
    const HAS_OLD_ROW: u8 = 1 << 1;
    const HAS_OLD_KEY: u8 = 1 << 2;
    const WITHDRAWS: u8 = 1 << 3;
    let known = if record.version.is_at_least(19) { 0x3f } else { 0x1f };
    let mut fields = Fields(record.main_data);
    Ok(match fields.skip(7)?.u8()? {
        flags if flags & !known != 0 => return Err(UNKNOWN_FLAG),
        flags if flags & WITHDRAWS != 0 => Edit::Withdraw,
        flags if flags & (HAS_OLD_ROW | HAS_OLD_KEY) == 0 => Edit::Delete(None),
        flags => Edit::Delete(Some(Old { tuple: Tuple(fields.0), is_whole: flags & HAS_OLD_ROW != 0 })),
    })
}

/// Each row is behind its length, at an even offset.
pub struct PackedRows<'a> {
    data: &'a [u8],
    offset: usize,
    count: u16,
    /// Empty if the rows are the first of their page.
    listed_offsets: &'a [u8],
}

impl<'a> PackedRows<'a> {
    /// The [`Tid::offset`] of each row in turn, from the first. It may go on past the last.
    pub fn offsets(&self) -> impl Iterator<Item = u16> + use<'a> {
        let listed = self.listed_offsets.as_chunks().0.iter().copied().map(u16::from_le_bytes);
        listed.chain(1..=u16::MAX)
    }
}

impl<'a> Iterator for PackedRows<'a> {
    type Item = Result<Tuple<'a>, Malformed>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.count = self.count.checked_sub(1)?;
        let mut fields = Fields(self.data);
        let length = fields.skip(self.offset.next_multiple_of(2)).and_then(Fields::u16);
        let row = length.and_then(|length| fields.take(tuple::HEADER_BYTES + usize::from(length)));
        self.offset = self.data.len() - fields.0.len();
        Some(row.map(Tuple))
    }
}
