//! Writes versions in batches of bounded size.

use std::mem::replace;

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::partial::PartialRow;
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Change, Fault, Lsn, Malformed, Op, TableId};

use crate::engine::{Batch, Engine};
use crate::layout::{Origin, SYSTEM, Stored, stored_position};
use crate::shared::Shared;
use crate::system::Key;

/// A full memtable is switched only between batches, and every writer waits for that.
const BATCH_BYTES: usize = 256 << 10;

pub struct VersionWriter<'a> {
    shared: &'a Shared,
    batch: Batch,
    /// The rows that tell the vacuum of the moves in `batch`. They are written after it.
    moves: Batch,
    highest: Lsn,
    /// The versions in `batch`, for the indexes' logs.
    versions: Vec<(Lsn, Origin, Change<'a>)>,
}

impl<'a> VersionWriter<'a> {
    pub fn new(shared: &'a Shared, change_bytes: usize) -> VersionWriter<'a> {
        VersionWriter {
            shared,
            batch: Batch::with_capacity(2 * change_bytes.min(BATCH_BYTES)),
            moves: Batch::default(),
            highest: Lsn::ZERO,
            versions: Vec::new(),
        }
    }

    pub fn put(&mut self, position: Lsn, origin: Origin, change: &Change<'a>) -> Result<(), Fault> {
        if change.table == SYSTEM {
            return Err(Malformed("a change names a reserved table").into());
        }
        let change = &Change { row: if change.op == Op::Decrement { &[] } else { change.row }, ..*change };
        note_if_wide(self.shared, change)?;
        if self.batch.bytes() >= BATCH_BYTES {
            replace(self, VersionWriter::new(self.shared, BATCH_BYTES)).finish()?;
        }
        if change.op == Op::Moved {
            self.note_move(position, change)?;
        }
        if change.op == Op::Delete && !change.row.is_empty() {
            self.shared.visibility.note_key_change(position);
        }
        let position = stored_position(position, origin, change);
        self.highest = self.highest.max(position);
        Stored::encode(position, origin, change, |key, value| self.batch.put(key, value));
        self.versions.push((position, origin, *change));
        Ok(())
    }

    fn note_move(&mut self, position: Lsn, &Change { op, table, key, row }: &Change) -> Result<(), Fault> {
        let old_key = PartialRow::decode(op, row)?.old_key.expect("a move has an old key");
        if let Some(bytes) = self.shared.visibility.wide_rows().map(|rows| rows.at(table, old_key)) {
            self.shared.metadata_writer().note_wide(table, key, bytes)?;
        }
        self.shared.visibility.hold_for_move(table);
        Key::Move(table, position).put(&mut self.moves, &key);
        Ok(())
    }

    pub fn finish(self) -> Result<(), Fault> {
        self.shared.visibility.flush_boundary.before_write(self.highest);
        let mut batches = [self.batch, self.moves].into_iter().filter(|batch| !batch.is_empty());
        batches.try_for_each(|batch| self.shared.engine.write(batch))?;
        self.shared.indexes.note_written(&self.versions);
        for (position, _, change) in self.versions.iter().filter(|(.., change)| change.table == TableId::CATALOG) {
            self.shared.visibility.troubles.note_written(*position, change);
        }
        Ok(())
    }
}

/// Comes before the change is written, so that the row's very first reader waits for memory.
///
/// Writes are blind, so each value that an update leaves unchanged is taken to weigh what the update does. The `n`th value
/// to be set leaves `n - 1` unchanged. So in whatever order they are written, a row of `n` long values is at most
/// `1 + 1/2 + ... + 1/n` times the highest guess. Whoever [reads](crate::combine) it notes what it really weighs.
#[inline]
pub fn note_if_wide(shared: &Shared, &Change { op, table, key, row }: &Change) -> Result<(), Fault> {
    let row_bytes = match op {
        Op::Partial | Op::Moved => {
            let unchanged = PartialRow::decode(op, row).unwrap_or_default().unchanged.len();
            (row.len() * (1 + unchanged)).min(ROW_BYTES_MAX)
        }
        _ => row.len(),
    };
    if row_bytes > ORDINARY_ROW_BYTES_MAX { shared.metadata_writer().note_wide(table, key, row_bytes) } else { Ok(()) }
}
