//! What the engine alone shows in a stretch: of each row, the newest version that the snapshot sees there.
//! Where too many segments overlap to be read by column, it holds the stretch's rows from wherever they lie.

use std::ops::Range;
use std::sync::Arc;

use freshet_segments::is_whole_row;
use freshet_types::{Fault, KeyRange, Lsn, Op, TableId};

use crate::engine::{Cursor, STEPS_BEFORE_SEEK};
use crate::layout::{self, Stored, Target};
use crate::snapshot::Snapshot;
use crate::snapshot::scan::RowScan;
use crate::transactions::{StatusLookup, TransactionTable};

const BYTES_MAX: usize = 512 << 10;
/// Counts rows that do not show too.
const ROWS_MAX: u64 = 16 << 10;
/// Each stretch that is read by row opens all of its segments again.
const ALL_ROWS_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct Delta {
    bytes: Vec<u8>,
    /// In key order.
    pub versions: Vec<DeltaVersion>,
}

pub struct DeltaVersion {
    key: Range<usize>,
    /// Empty unless it is a whole row.
    row: Range<usize>,
    pub position: Lsn,
    pub op: Op,
}

impl Delta {
    pub fn key(&self, version: &DeltaVersion) -> &[u8] {
        &self.bytes[version.key.clone()]
    }

    pub fn row(&self, version: &DeltaVersion) -> &[u8] {
        &self.bytes[version.row.clone()]
    }

    /// Ends `stretch` early if the engine has too much in it. `transactions` is no newer than `cursor`.
    pub fn read(
        &mut self,
        snapshot: &Snapshot,
        table: TableId,
        engine: (Arc<TransactionTable>, Box<dyn Cursor>),
        stretch: &mut KeyRange,
    ) -> Result<(), Fault> {
        self.bytes.clear();
        self.versions.clear();
        walk_engine(snapshot, table, engine, stretch, ROWS_MAX, |version| {
            match version.op {
                // A count has no use for a row's values, nor for those that it takes from earlier versions.
                Op::Insert | Op::Update | Op::Copied | Op::Partial | Op::Moved if snapshot.is_counting => {
                    self.push(version.key(), &[], version.position, Op::Update);
                }
                op => self.push(version.key(), version.row, version.position, op),
            }
            self.bytes.len() < BYTES_MAX
        })?;
        snapshot.note_rows_scanned(table, self.versions.len() as u64);
        Ok(())
    }

    /// Takes the rows that show in the engine and the segments together, and ends `stretch` early if they are many.
    pub fn read_all(&mut self, snapshot: &Snapshot, table: TableId, stretch: &mut KeyRange) -> Result<(), Fault> {
        self.bytes.clear();
        self.versions.clear();
        let next = RowScan::new(snapshot.clone(), table, layout::span(table, stretch)).first_rows(|key, row| {
            match self.versions.last_mut().filter(|last| self.bytes[last.key.clone()] == *key) {
                // A row that occurs several times will be looked up.
                Some(last) => last.op = Op::Total,
                None => self.push(key, row, Lsn::ZERO, Op::Insert),
            }
            self.bytes.len() < ALL_ROWS_BYTES_MAX
        })?;
        stretch.end = next.or(stretch.end.take());
        Ok(())
    }

    fn push(&mut self, key: &[u8], row: &[u8], position: Lsn, op: Op) {
        let [key, row] = [key, if is_whole_row(op) { row } else { &[] }].map(|part| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() - part.len()..self.bytes.len()
        });
        self.versions.push(DeltaVersion { key, row, position, op });
    }
}

/// Shows `visit` the newest version of each row that the snapshot sees in the engine. Ends `stretch` early once `visit`
/// wants no more, or after `rows_max` rows. `transactions` is no newer than `cursor`.
#[inline]
pub fn walk_engine(
    snapshot: &Snapshot,
    table: TableId,
    (transactions, mut cursor): (Arc<TransactionTable>, Box<dyn Cursor>),
    stretch: &mut KeyRange,
    rows_max: u64,
    mut visit: impl FnMut(&Stored) -> bool,
) -> Result<(), Fault> {
    let (span, mut statuses) = (layout::span(table, stretch), StatusLookup::new(transactions));
    let (mut target, mut visited, mut wants_more) = (Target::default(), 0, true);
    // Versions of the row above the ceiling are passed over, and so are all once one has shown.
    let (mut ceiling, mut passed) = (Lsn::ZERO, 0);
    cursor.seek(&span.start);
    while let Some(entry) = cursor.entry()?.filter(|(key, _)| *key < &span.end[..]) {
        let version = Stored::decode(entry)?;
        if version.prefix != target.prefix() {
            if !wants_more || visited == rows_max {
                stretch.end = Some(version.key().to_vec());
                break;
            }
            target.move_to_row(version.prefix);
            (ceiling, passed, visited) = (snapshot.ceiling(), 0, visited + 1);
        }
        if version.position > ceiling {
            passed += 1;
            if passed % STEPS_BEFORE_SEEK == 0 {
                target.move_to_position(ceiling);
                cursor.seek(target.bytes());
                continue;
            }
        } else if snapshot.shows(&mut statuses, &version, &mut ceiling)? {
            ceiling = Lsn::ZERO;
            wants_more = visit(&version);
        }
        cursor.step();
    }
    Ok(())
}
