//! The record of a commit or an abort. Flags say which of its lists it has.
//!
//! It may be of any size. Its files are all kept, and its subtransactions unless the reader [takes them](crate::pages::Pages::take_subxids)
//! as they arrive. If it is too large, invalidations are shed, and it counts as having altered every relation of its database.

use std::ops::RangeInclusive;

use super::kind;
use crate::fields::Fields;
use crate::record::{File, Record, manager};
use crate::{Error, Oid, Xid};

/// In the record's header.
const HAS_FLAGS: u8 = 0x80;
const FILE_BYTES: usize = 12;
const INVALIDATION_BYTES: usize = 16;
/// `INDEXRELID` is 32 up to PostgreSQL 17, and 34 from 18. Its neighbours are of foreign tables and of languages.
const CACHE_OF_PG_INDEX: RangeInclusive<u8> = 32..=34;

mod has {
    pub const DATABASE: u32 = 1;
    pub const SUBXIDS: u32 = 1 << 1;
    pub const FILES: u32 = 1 << 2;
    pub const INVALIDATIONS: u32 = 1 << 3;
    pub const PREPARED_XID: u32 = 1 << 4;
    pub const ORIGIN: u32 = 1 << 5;
    pub const STATISTICS: u32 = 1 << 8;
    /// With those of parts that come last, and those that only tell a standby what to do.
    pub const KNOWN: u32 = 0xe000_01ff;
}

pub struct Ending<'a> {
    pub xid: Xid,
    /// By the server's clock.
    pub time: u64,
    /// Of a transaction that was replayed from another server, by that one's clock. Logical decoding gives this instead.
    pub origin_time: Option<u64>,
    subxids: &'a [u8],
    files: &'a [u8],
    invalidations: &'a [u8],
    /// The one that it ran in, if the record says.
    pub database: Option<Oid>,
    /// Its database, if some of those have been shed.
    shed_in: Option<Oid>,
}

impl<'a> Ending<'a> {
    pub(super) fn of(record: &Record<'a>) -> Result<Ending<'a>, Error> {
        let (mut ending, flags, mut fields) = Ending::up_to_invalidations(record)?;
        if flags & has::INVALIDATIONS != 0 {
            ending.invalidations = fields.list(INVALIDATION_BYTES)?;
        }
        // Another session ends a prepared transaction, so the header does not name it.
        if flags & has::PREPARED_XID != 0 {
            ending.xid = fields.u32()?;
        }
        if flags & has::ORIGIN != 0 {
            ending.origin_time = fields.0.last_chunk().copied().map(u64::from_le_bytes);
        }
        Ok(ending)
    }

    /// With its flags, and the rest of the record.
    fn up_to_invalidations(record: &Record<'a>) -> Result<(Ending<'a>, u32, Fields<'a>), Error> {
        let (time, flags, database, mut fields) = Ending::up_to_lists(record)?;
        let mut list = |flag, item_bytes| if flags & flag != 0 { fields.list(item_bytes) } else { Ok(&[][..]) };
        let (subxids, files) = (list(has::SUBXIDS, size_of::<Xid>())?, list(has::FILES, FILE_BYTES)?);
        let _statistics = list(has::STATISTICS, if record.version.is_at_least(18) { 16 } else { 12 })?;
        let shed_in = database.filter(|_| record.is_cut_short);
        Ok((
            Ending { xid: record.xid, time, origin_time: None, subxids, files, invalidations: &[], database, shed_in },
            flags,
            fields,
        ))
    }

    /// Its time, its flags and its database, and the rest of the record.
    fn up_to_lists(record: &Record<'a>) -> Result<(u64, u32, Option<Oid>, Fields<'a>), Error> {
        let mut fields = Fields(record.main_data);
        let time = fields.u64()?;
        let flags = if record.info & HAS_FLAGS != 0 { fields.u32()? } else { 0 };
        if flags & !has::KNOWN != 0 {
            return Err(Error::Unknown("the end of a transaction has an unknown part"));
        }
        let database = (flags & has::DATABASE != 0).then(|| Fields(fields.take(8)?).u32()).transpose()?;
        Ok((time, flags, database, fields))
    }

    /// How far before the end of what has arrived the list of subtransactions begins. `None` if it has not begun.
    pub(crate) fn subxids_from_end(record: &Record) -> Option<usize> {
        let (_, flags, _, rest) = Ending::up_to_lists(record).ok()?;
        (flags & has::SUBXIDS != 0).then_some(rest.0.len())
    }

    /// Takes out all that have arrived, and corrects their count.
    pub(crate) fn take_subxids(record: &mut Vec<u8>, from_end: usize) -> Vec<Xid> {
        let list = record.len() - from_end;
        let Some((count, arrived)) = record[list..].split_first_chunk_mut() else { return Vec::new() };
        let listed = u32::from_le_bytes(*count) as usize;
        let taken = Vec::from_iter(arrived.as_chunks().0.iter().take(listed).copied().map(Xid::from_le_bytes));
        *count = ((listed - taken.len()) as u32).to_le_bytes();
        let first = list + size_of::<u32>();
        record.drain(first..first + size_of_val(&taken[..]));
        taken
    }

    pub(crate) fn is_in(record: &Record) -> bool {
        let kinds = [kind::COMMIT, kind::ABORT, kind::COMMIT_PREPARED, kind::ABORT_PREPARED];
        record.manager == manager::TRANSACTION && kinds.contains(&(record.info & kind::MASK))
    }

    /// How far before the end of what has arrived their list begins. `None` if it has not begun.
    pub(crate) fn invalidations_from_end(record: &Record) -> Option<usize> {
        let (_, flags, rest) = Ending::up_to_invalidations(record).ok()?;
        (flags & has::INVALIDATIONS != 0).then_some(rest.0.len())
    }

    /// Takes out all that have arrived but the first, and corrects their count.
    pub(crate) fn shed_invalidations(record: &mut Vec<u8>, from_end: usize) {
        let list = record.len() - from_end;
        let Some((count, arrived)) = record[list..].split_first_chunk_mut() else { return };
        let listed = u32::from_le_bytes(*count) as usize;
        let shed = listed.min(arrived.len() / INVALIDATION_BYTES).saturating_sub(1);
        *count = ((listed - shed) as u32).to_le_bytes();
        if shed > 0 {
            let second = list + size_of::<u32>() + INVALIDATION_BYTES;
            record.drain(second..second + shed * INVALIDATION_BYTES);
        }
    }

    /// Those that end with it. None has been rolled back before.
    pub fn subxids(&self) -> impl Iterator<Item = Xid> + use<'a> {
        self.subxids.as_chunks().0.iter().copied().map(Xid::from_le_bytes)
    }

    pub fn dropped_files(&self) -> impl Iterator<Item = File> + use<'a> {
        self.files.chunks_exact(FILE_BYTES).flat_map(|file| File::read(&mut Fields(file)))
    }

    /// Whether it has changed any catalog that sessions cache, of any database.
    pub fn has_changed_catalog(&self) -> bool {
        !self.invalidations.is_empty()
    }

    /// The same, of this database's own catalogs. Every kind of message about those has the database in the same place.
    pub fn has_changed_catalog_of(&self, database: Oid) -> bool {
        let is_of_it = |message: &[u8]| message[4..8] == database.to_le_bytes();
        self.shed_in == Some(database) || self.invalidations.chunks_exact(INVALIDATION_BYTES).any(is_of_it)
    }

    /// Whether it may have changed a cached row of a catalog that all databases share. Such a message has no database, and
    /// begins with the number of a cache, where other kinds have a negative one.
    pub fn may_have_changed_roles(&self) -> bool {
        let is_of_shared_row = |message: &[u8]| message[0] as i8 >= 0 && message[4..8] == [0; 4];
        self.shed_in.is_some() || self.invalidations.chunks_exact(INVALIDATION_BYTES).any(is_of_shared_row)
    }

    /// Whether it may have written a row of `pg_index`. A message about a cached row begins with the number of its cache.
    pub fn may_have_written_pg_index(&self) -> bool {
        let is_of_index = |message: &[u8]| CACHE_OF_PG_INDEX.contains(&message[0]);
        self.shed_in.is_some() || self.invalidations.chunks_exact(INVALIDATION_BYTES).any(is_of_index)
    }

    /// The relations of this database that other sessions must look up again. Zero stands for all of them.
    pub fn invalidated(&self, database: Oid) -> impl Iterator<Item = Oid> + use<'a> {
        relations(self.invalidations, database).chain((self.shed_in == Some(database)).then_some(0))
    }
}

/// If the record ends a command that has changed a catalog, the relations of this database that it
/// has changed. Zero stands for all of them.
#[inline]
pub fn invalidated_by_command<'a>(record: &Record<'a>, database: Oid) -> Option<impl Iterator<Item = Oid> + use<'a>> {
    (record.manager == manager::TRANSACTION && record.info & kind::MASK == kind::INVALIDATIONS).then(|| {
        let messages = Fields(record.main_data).list(INVALIDATION_BYTES).ok();
        relations(messages.unwrap_or_default(), database).chain(messages.is_none().then_some(0))
    })
}

fn relations(invalidations: &[u8], database: Oid) -> impl Iterator<Item = Oid> {
    const OF_A_RELATION: u8 = -2_i8 as u8;
    invalidations.chunks_exact(INVALIDATION_BYTES).filter_map(move |message| {
        let mut fields = Fields(message);
        let (kind, of_database, oid) = (fields.u8().ok()?, fields.skip(3).ok()?.u32().ok()?, fields.u32().ok()?);
        (kind == OF_A_RELATION && of_database == database).then_some(oid)
    })
}
