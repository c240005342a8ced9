//! What a record means to someone who follows rows. Most mean nothing: they are about indexes, vacuum or locks.

mod ending;
mod heap;
mod preparation;

pub use ending::{Ending, invalidated_by_command};
pub use heap::{Edit, Old, PackedRows, Tid, Tids};
pub use preparation::Preparation;

use crate::fields::Fields;
use crate::record::{File, Record, manager};
use crate::{Error, Oid};

pub enum Event<'a> {
    Edit(File, Edit<'a>, Tids),
    FileCreated(File),
    /// As images, as when a table is clustered or moved, or an index is built.
    PagesWritten(File),
    /// In this database, the tables with these [`oids`]. Each has just been given a new file, unless the same
    /// subtransaction has made the one that it had.
    Truncated(Oid, &'a [u8]),
    Commit(Ending<'a>),
    /// Of a transaction, or of a subtransaction alone.
    Abort(Ending<'a>),
    /// The record's transaction will outlive its session, and any crash.
    Prepare(Preparation<'a>),
    /// The server has stopped or been promoted. Every open transaction that was not prepared has aborted, and no record
    /// will say so.
    Restart,
    /// This database's files have been copied into a tablespace, as when it is moved there.
    DatabaseCopied(Oid),
    /// Its files have been removed from some tablespaces. That also ends a move.
    DatabaseDropped(Oid),
}

impl<'a> Event<'a> {
    #[inline(always)]
    pub fn of(record: &Record<'a>) -> Result<Option<Event<'a>>, Error> {
        const SHUTDOWN_CHECKPOINT: u8 = 0x00;
        const END_OF_RECOVERY: u8 = 0x90;
        const PAGE_IMAGES: u8 = 0xb0;
        const TRUNCATE: u8 = 0x30;
        const CREATE_FILE: u8 = 0x10;
        const COPY_FILES: u8 = 0x00;
        // From here on they are extensions'. A table that one of them stores is set aside.
        const FIRST_CUSTOM_MANAGER: u8 = 128;
        let last_manager = if record.version.is_at_least(19) { 22 } else { 21 };
        let drop_database = if record.version.is_at_least(15) { 0x20 } else { 0x10 };

        Ok(match (record.manager, record.info) {
            (manager::HEAP, TRUNCATE) => {
                let mut fields = Fields(record.main_data);
                let (database, count) = (fields.u32()?, fields.u32()? as usize);
                Some(Event::Truncated(database, fields.skip(4)?.take(count * size_of::<Oid>())?))
            }
            (manager::STORAGE, CREATE_FILE) => {
                let mut fields = Fields(record.main_data);
                let (file, is_main_fork) = (File::read(&mut fields)?, fields.u32()? == 0);
                is_main_fork.then_some(Event::FileCreated(file))
            }
            (manager::HEAP | manager::HEAP2, _) => match Edit::of(record)? {
                Some((file, edit)) => Some(Event::Edit(file, edit, Tids::of(record)?)),
                None => None,
            },
            (manager::TRANSACTION, _) => transaction_event(record)?,
            (manager::XLOG, SHUTDOWN_CHECKPOINT | END_OF_RECOVERY) => Some(Event::Restart),
            (manager::XLOG, PAGE_IMAGES) => record.file.map(Event::PagesWritten),
            (manager::DATABASE, COPY_FILES) => Some(Event::DatabaseCopied(Fields(record.main_data).u32()?)),
            (manager::DATABASE, info) if info == drop_database => {
                Some(Event::DatabaseDropped(Fields(record.main_data).u32()?))
            }
            (manager, _) if manager <= last_manager || manager >= FIRST_CUSTOM_MANAGER => None,
            _ => return Err(Error::Unknown("a record is of an unknown resource manager")),
        })
    }
}

pub fn oids(bytes: &[u8]) -> impl Iterator<Item = Oid> {
    bytes.as_chunks().0.iter().copied().map(Oid::from_le_bytes)
}

/// Of the records about transactions.
mod kind {
    pub const MASK: u8 = 0x70;
    pub const COMMIT: u8 = 0x00;
    pub const PREPARE: u8 = 0x10;
    pub const ABORT: u8 = 0x20;
    pub const COMMIT_PREPARED: u8 = 0x30;
    pub const ABORT_PREPARED: u8 = 0x40;
    pub const ASSIGNMENT: u8 = 0x50;
    pub const INVALIDATIONS: u8 = 0x60;
}

fn transaction_event<'a>(record: &Record<'a>) -> Result<Option<Event<'a>>, Error> {
    Ok(match record.info & kind::MASK {
        kind::COMMIT | kind::COMMIT_PREPARED => Some(Event::Commit(Ending::of(record)?)),
        kind::ABORT | kind::ABORT_PREPARED => Some(Event::Abort(Ending::of(record)?)),
        kind::PREPARE => Some(Event::Prepare(Preparation::of(record)?)),
        kind::ASSIGNMENT | kind::INVALIDATIONS => None,
        _ => return Err(Error::Unknown("a transaction's record is of an unknown kind")),
    })
}
