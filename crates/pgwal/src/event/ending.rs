//! The record of a commit or an abort. Flags say which of its lists it has.

use crate::fields::Fields;
use crate::record::{File, Record};
use crate::{Error, Oid, Xid};

/// In the record's header.
const HAS_FLAGS: u8 = 0x80;
const FILE_BYTES: usize = 12;
const INVALIDATION_BYTES: usize = 16;

mod has {
    pub const DATABASE: u32 = 1;
    pub const SUBXIDS: u32 = 1 << 1;
    pub const FILES: u32 = 1 << 2;
    pub const INVALIDATIONS: u32 = 1 << 3;
    pub const PREPARED_XID: u32 = 1 << 4;
    pub const STATISTICS: u32 = 1 << 8;
    /// With those of parts that come last, and those that only tell a standby what to do.
    pub const KNOWN: u32 = 0xe000_01ff;
}

pub struct Ending<'a> {
    pub xid: Xid,
    /// By the server's clock.
    pub time: u64,
    subxids: &'a [u8],
    files: &'a [u8],
    invalidations: &'a [u8],
}

impl<'a> Ending<'a> {
    pub(super) fn of(record: &Record<'a>) -> Result<Ending<'a>, Error> {
        if record.is_cut_short {
            return Err(Error::Unknown("a transaction has millions of subtransactions"));
        }
        let mut fields = Fields(record.main_data);
        let time = fields.u64()?;
        let flags = if record.info & HAS_FLAGS != 0 { fields.u32()? } else { 0 };
        if flags & !has::KNOWN != 0 {
            return Err(Error::Unknown("the end of a transaction has an unknown part"));
        }
        fields.skip(if flags & has::DATABASE != 0 { 8 } else { 0 })?;
        let mut list = |flag, item_bytes| if flags & flag != 0 { fields.list(item_bytes) } else { Ok(&[][..]) };
        let (subxids, files) = (list(has::SUBXIDS, size_of::<Xid>())?, list(has::FILES, FILE_BYTES)?);
        let _statistics = list(has::STATISTICS, if record.version.is_at_least(18) { 16 } else { 12 })?;
        let invalidations = list(has::INVALIDATIONS, INVALIDATION_BYTES)?;
        // Another session ends a prepared transaction, so the header does not name it.
        let xid = if flags & has::PREPARED_XID != 0 { fields.u32()? } else { record.xid };
        Ok(Ending { xid, time, subxids, files, invalidations })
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

    /// The relations of this database that other sessions must look up again. Zero stands for all of them.
    pub fn invalidated(&self, database: Oid) -> impl Iterator<Item = Oid> + use<'a> {
        const OF_A_RELATION: u8 = -2_i8 as u8;
        self.invalidations.chunks_exact(INVALIDATION_BYTES).filter_map(move |message| {
            let mut fields = Fields(message);
            let (kind, of_database, oid) = (fields.u8().ok()?, fields.skip(3).ok()?.u32().ok()?, fields.u32().ok()?);
            (kind == OF_A_RELATION && of_database == database).then_some(oid)
        })
    }
}
