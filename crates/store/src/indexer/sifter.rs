//! Chooses the engine's versions that belong in a sheet: those that a snapshot shows, or may come to.
//!
//! A sheet does not outlast a crash, so unlike the engine it keeps nothing for a replay. A hot row
//! thus has one version here, and one more for each old reader.

use std::mem::replace;
use std::sync::Arc;

use freshet_types::partial::PartialRow;
use freshet_types::{Fault, Lsn, Op};

use crate::combine::{self, Assembled, is_committed_by};
use crate::engine::{Access, Cursor};
use crate::garbage::VersionsSeen;
use crate::indexes::{IndexList, Sheet, SheetWriter};
use crate::layout::{self, Stored, Target};
use crate::readers::{Bounds, SnapshotPin};
use crate::shared::Shared;
use crate::transactions::{StatusLookup, VersionStatus};

/// Takes versions in the engine's order. It must be made before the cursor that reads them.
pub struct Sifter<'a> {
    shared: &'a Shared,
    pub writer: SheetWriter,
    pin: Arc<SnapshotPin>,
    bounds: Bounds,
    statuses: StatusLookup,
    seen: VersionsSeen,
    prefix: Vec<u8>,
    /// The earliest commit among the present row's versions that hide those beneath.
    above: Option<Lsn>,
    has_decrement: bool,
}

impl<'a> Sifter<'a> {
    pub fn new(shared: &'a Shared, list: Arc<IndexList>, seen: VersionsSeen) -> Sifter<'a> {
        let Shared { indexes, visibility, .. } = shared;
        Sifter {
            shared,
            writer: SheetWriter::new(&indexes.files, list, indexes.budget.sorter_bytes),
            pin: visibility.readers.pin(),
            bounds: visibility.readers.bounds(Lsn::MAX),
            statuses: StatusLookup::new(visibility.transactions.load()),
            seen,
            prefix: Vec::new(),
            above: None,
            has_decrement: false,
        }
    }

    /// Takes the versions of the target's row, from the one that the cursor is at. The cursor is left
    /// just after the row, or at a version that nobody can see.
    pub fn take_row(&mut self, cursor: &mut dyn Cursor, target: &Target) -> Result<(), Fault> {
        while let Some(entry) = cursor.entry()?.filter(|(key, _)| layout::prefix_of(key) == target.prefix()) {
            if !self.take(&Stored::decode(entry)?)? {
                break;
            }
            cursor.step();
        }
        Ok(())
    }

    /// Returns false if neither this version nor any beneath it matters.
    pub fn take(&mut self, version: &Stored) -> Result<bool, Fault> {
        if version.prefix != self.prefix {
            version.prefix.clone_into(&mut self.prefix);
            (self.above, self.has_decrement) = (None, false);
        } else if self.above.is_some_and(|above| above <= self.bounds.oldest()) {
            return Ok(false);
        }
        let status = self.statuses.of(version);
        if status == VersionStatus::Void || version.op == Op::Lock {
            return Ok(true);
        } else if version.op == Op::Decrement {
            // It has no entry, but its key must be known, since it may take away a row that a segment has.
            if !replace(&mut self.has_decrement, true) {
                self.writer.push(version.key(), version.op, &[]).map_err(self.shared.indexes.failed())?;
            }
            return Ok(true);
        }
        if version.op.is_counted() {
            // Every version of such a row has the same values, so one stands for them all.
            self.above = Some(Lsn::ZERO);
        } else if let VersionStatus::Committed(at) | VersionStatus::Retired(at) = status {
            let is_hidden = self.above.is_some_and(|above| !self.bounds.may_read_in(at..above));
            // A log may hold a void version of a transaction that has been retired since.
            if self.seen == VersionsSeen::All || status == VersionStatus::Committed(at) {
                self.above = Some(self.above.map_or(at, |above| above.min(at)));
            }
            if is_hidden {
                return Ok(true);
            }
        }
        let may_fill = version.op != Op::Delete && is_committed_by(status, self.pin.lsn);
        let whole = if may_fill { self.filled_in(version)? } else { None };
        let (op, row) = whole.as_deref().map_or((version.op, version.row), |row| (Op::Update, row));
        self.writer.push(version.key(), op, row).map_err(self.shared.indexes.failed())?;
        Ok(true)
    }

    pub fn finish(self) -> Result<Vec<Arc<Sheet>>, Fault> {
        self.writer.finish().map_err(self.shared.indexes.failed())
    }

    /// The whole row of a committed version that lacks an input, if the store can put it together.
    fn filled_in(&self, version: &Stored) -> Result<Option<Vec<u8>>, Fault> {
        let is_input = |place: &usize| self.writer.list.indexes.iter().any(|index| index.inputs().contains(place));
        let lacks_input = matches!(version.op, Op::Partial | Op::Moved)
            && PartialRow::decode(version.op, version.row).is_ok_and(|partial| partial.unchanged.iter().any(is_input));
        if !lacks_input && !version.row.is_empty() {
            return Ok(None);
        }
        let (mut target, mut versions) = (Target::default(), self.shared.read(Access::PassingRow));
        target.move_to_row(version.prefix);
        target.move_to_position(version.position);
        versions.cursor.seek(target.bytes());
        let found =
            versions.cursor.entry()?.filter(|(key, _)| *key == target.bytes()).map(Stored::decode).transpose()?;
        if found.is_none_or(|found| found.op != version.op) {
            return Ok(None);
        }
        Ok(if let Assembled::Whole(row) = combine::assemble(&mut versions, self.pin.lsn, true)? {
            Some(row)
        } else {
            None
        })
    }
}
