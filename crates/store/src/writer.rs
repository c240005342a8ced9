//! Writes versions in batches of bounded size.

use std::mem::replace;

use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Change, Fault, Lsn, Malformed};

use crate::engine::Batch;
use crate::layout::{Origin, SYSTEM, Stored};
use crate::shared::Shared;

/// A full memtable is switched only between batches, and every writer waits for that.
const BATCH_BYTES: usize = 256 << 10;

pub struct VersionWriter<'a> {
    shared: &'a Shared,
    batch: Batch,
    highest: Lsn,
}

impl VersionWriter<'_> {
    pub fn new(shared: &Shared, change_bytes: usize) -> VersionWriter<'_> {
        VersionWriter { shared, batch: Batch::with_capacity(2 * change_bytes.min(BATCH_BYTES)), highest: Lsn::ZERO }
    }

    pub fn put(&mut self, position: Lsn, origin: Origin, change: &Change) -> Result<(), Fault> {
        if change.table == SYSTEM {
            return Err(Malformed("a change names a reserved table").into());
        }
        if change.row.len() > ORDINARY_ROW_BYTES_MAX {
            self.shared.metadata_writer().note_wide(change)?;
        }
        if self.batch.bytes() >= BATCH_BYTES {
            replace(self, VersionWriter::new(self.shared, BATCH_BYTES)).finish()?;
        }
        self.highest = self.highest.max(position);
        Stored::encode(position, origin, change, |key, value| self.batch.put(key, value));
        Ok(())
    }

    pub fn finish(self) -> Result<(), Fault> {
        self.shared.visibility.flush_boundary.before_write(self.highest);
        if self.batch.is_empty() { Ok(()) } else { self.shared.engine.write(self.batch) }
    }
}
