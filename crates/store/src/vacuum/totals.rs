//! Sums the old increments and decrements of a table that has no key.
//!
//! A cursor may see part of a write, so a pair that cancels cannot simply be deleted. Instead one write turns the highest
//! settled version into the total of all up to there. Those beneath are then shadowed, and go like any other garbage.

use freshet_types::{Change, Fault, Op, TableId};

use super::STEP_ENTRIES;
use crate::combine::{self, Count};
use crate::engine::{Access, Batch, Engine};
use crate::layout::{Origin, Span, Stored, TABLE_BYTES, Target};
use crate::shared::{Shared, VersionCursor};
use crate::transactions::StatusLookup;

const STEP_BYTES: usize = 1 << 20;

/// Whether the engine's versions in the span are of a table that has no key.
pub fn is_counted(shared: &Shared, span: &Span) -> Result<bool, Fault> {
    let mut cursor = shared.engine.rows.cursor(Access::Until(&span.end));
    cursor.seek(&span.start);
    Ok(cursor.entry()?.map(Stored::decode).transpose()?.is_some_and(|version| version.op.is_counted()))
}

/// Writes the totals of the first rows of `rest`, and moves it on.
pub fn write(shared: &Shared, table: TableId, rest: &mut Span) -> Result<(), Fault> {
    let bounds = shared.visibility.bounds();
    let (oldest, settled_below) = (bounds.oldest(), shared.metadata_writer().settled_below(&bounds));
    let statuses = StatusLookup::new(shared.visibility.transactions.load());
    let (cursor, segments) = shared.engine.capture(Access::Bulk(&rest.end));
    let (mut versions, mut with_segments, mut totals) = (VersionCursor { statuses, cursor }, None, Batch::default());
    versions.cursor.seek(&rest.start);
    rest.start.clone_from(&rest.end);
    let (mut prefix, mut is_summed, mut rows) = (Vec::new(), false, 0);
    while let Some(entry) = versions.cursor.entry()? {
        let version = Stored::decode(entry)?;
        if version.prefix != prefix {
            if rows == STEP_ENTRIES || totals.bytes() >= STEP_BYTES {
                version.prefix.clone_into(&mut rest.start);
                break;
            }
            version.prefix.clone_into(&mut prefix);
            (is_summed, rows) = (false, rows + 1);
        }
        let position = version.position;
        if is_summed || position >= settled_below || !combine::is_committed_by(versions.statuses.of(&version), oldest) {
            versions.cursor.step();
            continue;
        }
        is_summed = true;
        let (key, mut count) = (&prefix[TABLE_BYTES..], Count::read(&mut versions, &prefix, oldest)?);
        if (count.versions > 1 || count.rows < 0) && segments.of(table).covers(key) {
            let versions = with_segments.get_or_insert_with(|| shared.read(Access::PassingRow));
            versions.cursor.seek(Target::new(table, key, position).bytes());
            count = Count::read(versions, &prefix, oldest)?;
        }
        if let Some(row) = count.to_total().filter(|_| count.versions > 1) {
            let total = Change { op: Op::Total, table, key, row: &row };
            Stored::encode(position, Origin::Committed(oldest), &total, |key, value| totals.put(key, value));
        }
    }
    if totals.is_empty() { Ok(()) } else { shared.engine.write(totals) }
}
