//! Makes a row of several versions, where the newest alone does not say what it is.
//!
//! ```text
//! notes, 7, position 950   Partial   (7, 'seen', as before)        visits, #a1, position 950   Decrement
//! notes, 7, position 610   Partial   (7, 'new', as before)         visits, #a1, position 610   Increment
//! notes, 7, position 420   Moved     (7, 'new', as before) from 3  visits, #a1, position 420   Total 5
//! notes, 3, position 110   Insert    (3, 'new', 'a long text')     visits, #a1, position 110   garbage
//! ```
//!
//! On the left, the long text comes from the highest visible version that has it. On the right, five rows are equal.
//! Applying stays a blind write. The cost falls on readers, until compactions drop the versions in between, and the
//! vacuum fills in moved rows and writes totals. A fold moves a total of one into a segment, as a plain `Insert`.
//!
//! Invariant: a row that cannot be put together costs only its table. Its readers fail, and the vacuum leaves it as it is.
//! Nor is one put together that would be longer than any one version may be. Its values are kept, for when it is shorter again.

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::partial::{PartialRow, RowAssembler};
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::wire::{Cursor, put_varint};
use freshet_types::{Fault, Lsn, Malformed, Op};

use crate::engine::Access;
use crate::layout::{self, Stored, TABLE_BYTES, Target};
use crate::shared::{Shared, VersionCursor};
use crate::transactions::VersionStatus;

const UNMEASURED_BYTES_MAX: usize = 1 << 20;
/// What a value takes the place of.
const NULL_BYTES: usize = 1;

pub enum Assembled {
    Whole(Vec<u8>),
    /// The rest is under another key, where this cursor was not to go.
    Elsewhere,
    /// No earlier version has the value.
    Lost,
    /// It would weigh more than [`ROW_BYTES_MAX`].
    TooLarge,
}

/// The target's row for a snapshot at `lsn`, whose newest visible version the cursor is at. The cursor is left in
/// that row, or just after it.
pub fn whole_row(
    shared: &Shared,
    versions: &mut VersionCursor,
    target: &mut Target,
    lsn: Lsn,
) -> Result<Vec<u8>, Fault> {
    let mut assembled = assemble(versions, lsn, false)?;
    if let Assembled::Elsewhere = assembled {
        // One cursor must see both keys: the old key's versions may go as soon as the vacuum has filled in the new.
        // It begins at the top of the row, since what has been filled in may lie above the moved version.
        let mut versions = shared.read(Access::Row);
        target.move_to_position(lsn);
        versions.cursor.seek(target.bytes());
        assembled = assemble(&mut versions, lsn, true)?;
    }
    // Its writers could only guess its weight, which later readers wait for. This one can do without that being noted.
    let note_wide = |bytes| {
        let (table, key) = (layout::table_of(target.prefix()), &target.prefix()[TABLE_BYTES..]);
        table.inspect(|&table| _ = shared.metadata_writer().note_wide(table, key, bytes));
    };
    match assembled {
        Assembled::Whole(row) => {
            if row.len() > ORDINARY_ROW_BYTES_MAX {
                note_wide(row.len().next_power_of_two());
            }
            Ok(row)
        }
        Assembled::TooLarge => {
            note_wide(ROW_BYTES_MAX);
            Err(Fault::RowTooLarge { bytes_max: ROW_BYTES_MAX })
        }
        _ => Err(Fault::Inconsistent("no earlier version of a row has the value that an update left unchanged".into())),
    }
}

/// Goes down from the version that the cursor is at, through those committed by `lsn`.
/// A row that is being made of several long values is measured first, so that one that is too large takes no memory.
pub fn assemble(versions: &mut VersionCursor, lsn: Lsn, follows_moves: bool) -> Result<Assembled, Fault> {
    let Some(newest) = versions.cursor.entry()?.map(|(key, _)| key.to_vec()) else { return Ok(Assembled::Lost) };
    match assemble_within(versions, lsn, follows_moves, UNMEASURED_BYTES_MAX)? {
        Assembled::TooLarge => versions.cursor.seek(&newest),
        outcome => return Ok(outcome),
    }
    match measure(versions, lsn, follows_moves)? {
        Assembled::Whole(_) => versions.cursor.seek(&newest),
        outcome => return Ok(outcome),
    }
    assemble_within(versions, lsn, follows_moves, ROW_BYTES_MAX)
}

/// Gives up on a row that weighs more than `lacking_bytes_max` and would still lack a value.
fn assemble_within(
    versions: &mut VersionCursor,
    lsn: Lsn,
    follows_moves: bool,
    lacking_bytes_max: usize,
) -> Result<Assembled, Fault> {
    let (mut assembler, mut lacking) = (None::<RowAssembler>, Vec::new());
    walk(versions, lsn, follows_moves, |partial| {
        match &mut assembler {
            None => (lacking, assembler) = (partial.unchanged.clone(), Some(RowAssembler::new(partial))),
            Some(assembler) => {
                lacking.retain(|place| partial.unchanged.contains(place));
                let bytes_max = if lacking.is_empty() { ROW_BYTES_MAX } else { lacking_bytes_max };
                let may_be_too_large = assembler.bytes() + partial.row.len() > bytes_max;
                if may_be_too_large && assembler.bytes_with(&partial).is_ok_and(|bytes| bytes > bytes_max) {
                    return Ok(Some(Assembled::TooLarge));
                }
                if assembler.fill_from(&partial).is_err() {
                    return Ok(Some(Assembled::Lost));
                }
            }
        }
        Ok(assembler.take_if(|assembler| assembler.is_whole()).map(|whole| Assembled::Whole(whole.finish())))
    })
}

/// What assembling would come to, but with an empty row.
fn measure(versions: &mut VersionCursor, lsn: Lsn, follows_moves: bool) -> Result<Assembled, Fault> {
    let mut so_far = None::<(usize, Vec<usize>)>;
    walk(versions, lsn, follows_moves, |partial| {
        let (bytes, lacking) = so_far.get_or_insert_with(|| (partial.row.len(), partial.unchanged.clone()));
        let Ok(values) = partial.values_at(lacking) else { return Ok(Some(Assembled::Lost)) };
        *bytes += values.iter().map(|(_, value)| value.len() - NULL_BYTES).sum::<usize>();
        lacking.retain(|place| partial.unchanged.contains(place));
        let whole = lacking.is_empty().then(|| Assembled::Whole(Vec::new()));
        Ok(if *bytes > ROW_BYTES_MAX { Some(Assembled::TooLarge) } else { whole })
    })
}

/// Shows `visit` the versions that a row is made of, newest first, until it has an outcome.
pub fn walk(
    VersionCursor { statuses, cursor }: &mut VersionCursor,
    lsn: Lsn,
    follows_moves: bool,
    mut visit: impl FnMut(PartialRow) -> Result<Option<Assembled>, Fault>,
) -> Result<Assembled, Fault> {
    let mut target = Target::default();
    cursor.entry()?.map(Stored::decode).transpose()?.inspect(|newest| target.move_to_row(newest.prefix));
    while let Some(entry) = cursor.entry()? {
        let version = Stored::decode(entry)?;
        if version.prefix != target.prefix() {
            break;
        }
        if !is_committed_by(statuses.of(&version), lsn) || version.op == Op::Lock {
            cursor.step();
            continue;
        }
        if version.op == Op::Delete {
            break;
        }
        let partial = PartialRow::decode(version.op, version.row)?;
        let old_key = partial.old_key;
        if let Some(outcome) = visit(partial)? {
            return Ok(outcome);
        }
        match old_key {
            None => cursor.step(),
            Some(_) if !follows_moves => return Ok(Assembled::Elsewhere),
            Some(old_key) => {
                target.move_to_row(&[&version.prefix[..TABLE_BYTES], old_key].concat());
                target.move_to_position(Lsn(version.position.0.saturating_sub(1)));
                cursor.seek(target.bytes());
            }
        }
    }
    Ok(Assembled::Lost)
}

/// The sum of some versions of one row of a table that has no key.
#[derive(Default)]
pub struct Count {
    pub rows: i64,
    /// How many versions were summed.
    pub versions: u64,
    /// Empty if they were all decrements.
    pub row: Vec<u8>,
}

impl Count {
    /// Sums the versions committed by `lsn`, from the one that the cursor is at, down to a total. The cursor is left
    /// in that row, or just after it.
    pub fn read(
        VersionCursor { statuses, cursor }: &mut VersionCursor,
        prefix: &[u8],
        lsn: Lsn,
    ) -> Result<Count, Fault> {
        let mut count = Count::default();
        while let Some(entry) = cursor.entry()? {
            let version = Stored::decode(entry)?;
            if version.prefix != prefix {
                break;
            }
            if is_committed_by(statuses.of(&version), lsn) {
                let (rows, row) = Count::decode(&version)?;
                (count.rows, count.versions) = (count.rows.saturating_add(rows), count.versions + 1);
                if count.row.is_empty() {
                    count.row.extend_from_slice(row);
                }
                if matches!(version.op, Op::Total | Op::Insert) {
                    break;
                }
            }
            cursor.step();
        }
        Ok(count)
    }

    /// What one version adds, and its row.
    pub fn decode<'a>(version: &Stored<'a>) -> Result<(i64, &'a [u8]), Malformed> {
        let mut row = Cursor(version.row);
        let rows = match version.op {
            Op::Increment | Op::Insert => 1,
            Op::Decrement => -1,
            Op::Total => row.varint()?.try_into().map_err(|_| Malformed("a total is out of range"))?,
            _ => return Err(Malformed("a table with no key has a version with one")),
        };
        Ok((rows, row.0))
    }

    /// The row of an [`Op::Total`]. A negative sum has none.
    pub fn to_total(&self) -> Option<Vec<u8>> {
        let mut total = Vec::new();
        put_varint(&mut total, self.rows.try_into().ok()?);
        total.extend_from_slice(if self.rows == 0 { &[] } else { &self.row });
        Some(total)
    }
}

pub fn is_committed_by(status: VersionStatus, lsn: Lsn) -> bool {
    matches!(status, VersionStatus::Committed(at) | VersionStatus::Retired(at) if at <= lsn)
}
