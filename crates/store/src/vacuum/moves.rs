//! Fills in the rows that changed their key and left a column unchanged, so that what lies under the old key can go.
//!
//! The whole row takes the moved version's place in the engine. That is done only for commits behind the horizon, which
//! no replay writes again. The table's own horizon moves on only once the rows are in files, since a compaction that
//! drops the old key's versions is not undone by a crash.
//!
//! A row may pass through many keys between two vacuums. It is filled in only under those at which a snapshot can see it, so
//! the room that this takes does not grow with the number of moves.
//!
//! A row that has grown too large is never in memory whole. Each value that it lacks becomes a partial version of its own, just above the moved
//! one, at a position that the move's own bytes take up in the log. Then the moved one becomes an insert, with those left NULL.

use std::collections::BTreeSet;

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::partial::PartialRow;
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Change, Fault, Lsn, Op, TableId};

use super::step;
use crate::combine::{self, Assembled};
use crate::engine::{Access, Batch, Engine};
use crate::layout::{Origin, Span, Stored, Target};
use crate::readers::Bounds;
use crate::shared::{Shared, TaskAccess, VersionCursor};
use crate::system::{self, Key};
use crate::transactions::VersionStatus;

/// One step ends after so many moves, or once it has read about so much.
const STEP_MOVES: usize = 1 << 10;
const STEP_BYTES: usize = 1 << 20;
/// The delete that ends a moved version is sought within so many positions, and then [`SEARCH_GROWTH`] times as far.
const SEARCH_BYTES_MIN: u64 = 4 << 10;
const SEARCH_GROWTH: u64 = 16;

enum Outcome {
    /// It is filled in, or void, or no snapshot will see it.
    Done,
    /// It has not committed by the horizon.
    Later,
    /// It has, and cannot be filled in yet.
    Blocked,
}

pub async fn fill_in(access: &TaskAccess, bounds: &Bounds, copying: &BTreeSet<TableId>) -> Result<(), Fault> {
    let horizon = bounds.horizon;
    let tables = access.with(|shared| Ok(shared.visibility.moves_filled()))?.into_keys();
    let mut filled = Vec::new();
    for table in tables.filter(|table| !copying.contains(table)) {
        let (mut rest, mut is_blocked) =
            (Key::Move(table, Lsn::ZERO).encode()..Key::Move(table, horizon).encode(), false);
        while !rest.is_empty() {
            is_blocked |= step(access, |shared| fill_some(shared, bounds, &mut rest)).await?;
        }
        if !is_blocked {
            filled.push(table);
        }
    }
    if filled.is_empty() {
        return Ok(());
    }
    access.with(|shared| {
        let note = |()| filled.iter().for_each(|&table| shared.visibility.note_moves_filled(table, horizon));
        shared.flush().map(note).or_else(Fault::unless_full_disk)
    })
}

/// Takes the first moves of `rest`, and moves it on. Returns whether one of them was blocked.
fn fill_some(shared: &Shared, bounds: &Bounds, rest: &mut Span) -> Result<bool, Fault> {
    let mut is_blocked = false;
    let (mut moves, mut rows, mut done) =
        (shared.engine.cursor(Access::Bulk(&rest.end)), Batch::default(), Batch::default());
    moves.seek(&rest.start);
    for _ in 0..STEP_MOVES {
        let Some((name, key)) = moves.entry()?.filter(|_| rows.bytes() < STEP_BYTES) else { break };
        let Key::Move(table, position) = Key::decode(name)? else { unreachable!("the span holds only moves") };
        match fill(shared, bounds, (table, &system::value::<Vec<u8>>(key)?, position), &mut rows)? {
            Outcome::Done => done.delete(name),
            Outcome::Later => {}
            Outcome::Blocked => is_blocked = true,
        }
        moves.step();
    }
    rest.start = moves.entry()?.map_or(&*rest.end, |(name, _)| name).to_vec();
    [rows, done].into_iter().filter(|batch| !batch.is_empty()).try_for_each(|batch| shared.engine.write(batch))?;
    Ok(is_blocked)
}

fn fill(
    shared: &Shared,
    bounds @ &Bounds { horizon, .. }: &Bounds,
    (table, key, position): (TableId, &[u8], Lsn),
    rows: &mut Batch,
) -> Result<Outcome, Fault> {
    let (target, mut versions) = (Target::new(table, key, position), shared.read(Access::Row));
    versions.cursor.seek(target.bytes());
    let found =
        versions.cursor.entry()?.filter(|(found, _)| *found == target.bytes()).map(Stored::decode).transpose()?;
    let Some(version) = found.filter(|version| version.op == Op::Moved) else { return Ok(Outcome::Done) };
    let origin = version.origin;
    match versions.statuses.of(&version) {
        VersionStatus::Void => return Ok(Outcome::Done),
        status if !combine::is_committed_by(status, horizon) => return Ok(Outcome::Later),
        // A write of it that is still in flight would undo ours.
        _ if matches!(origin, Origin::Staged(xid) if versions.statuses.is_held(xid)) => return Ok(Outcome::Blocked),
        VersionStatus::Committed(at) | VersionStatus::Retired(at) => {
            // If the row has moved on, it has done so by the horizon, and this pass comes to that move too.
            let end = next_delete(&mut versions, (table, key, position), horizon)?;
            if end.is_some_and(|end| !bounds.may_read_in(at.min(end)..end)) {
                return Ok(Outcome::Done);
            }
            versions.cursor.seek(target.bytes());
        }
        _ => {}
    }
    // Only a table whose copy was given up lacks the old row. Nobody reads it, and it is about to be dropped.
    let row = match combine::assemble(&mut versions, horizon, true)? {
        Assembled::Whole(row) => row,
        Assembled::TooLarge => {
            versions.cursor.seek(target.bytes());
            let Some(row) = fill_by_value(shared, &mut versions, horizon, table)? else { return Ok(Outcome::Blocked) };
            row
        }
        Assembled::Elsewhere | Assembled::Lost => return Ok(Outcome::Blocked),
    };
    if row.len() > ORDINARY_ROW_BYTES_MAX {
        shared.metadata_writer().note_wide(table, key, row.len())?;
    }
    Stored::encode(position, origin, &Change { op: Op::Insert, table, key, row: &row }, |key, value| {
        rows.put(key, value)
    });
    Ok(Outcome::Done)
}

/// The commit, by the horizon, of the key's first delete after `position`. The search widens from there, since a key to
/// which rows come again and again has any number of later versions.
fn next_delete(
    VersionCursor { statuses, cursor }: &mut VersionCursor,
    (table, key, position): (TableId, &[u8], Lsn),
    horizon: Lsn,
) -> Result<Option<Lsn>, Fault> {
    let (mut target, mut searched, mut reach) = (Target::new(table, key, position), position, SEARCH_BYTES_MIN);
    while searched < horizon {
        let (top, mut nearest) = (Lsn(position.0.saturating_add(reach)).min(horizon), None);
        target.move_to_position(top);
        cursor.seek(target.bytes());
        while let Some(version) = cursor.entry()?.map(Stored::decode).transpose()?
            && version.prefix == target.prefix()
            && version.position > searched
        {
            if let (Op::Delete, VersionStatus::Committed(at) | VersionStatus::Retired(at)) =
                (version.op, statuses.of(&version))
            {
                nearest = Some(at);
            }
            cursor.step();
        }
        if nearest.is_some() {
            return Ok(nearest.filter(|&at| at <= horizon));
        }
        (searched, reach) = (top, reach.saturating_mul(SEARCH_GROWTH));
    }
    Ok(None)
}

/// Writes the values that the moved version at the cursor lacks. Returns its own row, unless one of them was not found.
/// Each value has its own position, so doing this again after a crash writes the same.
fn fill_by_value(
    shared: &Shared,
    versions: &mut VersionCursor,
    horizon: Lsn,
    table: TableId,
) -> Result<Option<Vec<u8>>, Fault> {
    let version = Stored::decode(versions.cursor.entry()?.expect("the cursor is at the moved version"))?;
    let (key, bytes, position, origin) =
        (version.key().to_vec(), version.row.to_vec(), version.position, version.origin);
    let moved = PartialRow::decode(Op::Moved, &bytes)?;
    let mut lacking = moved.unchanged.clone();
    shared.metadata_writer().note_wide(table, &key, ROW_BYTES_MAX)?;
    let outcome = combine::walk(versions, horizon, true, |earlier| {
        let Ok(values) = earlier.values_at(&lacking) else { return Ok(Some(Assembled::Lost)) };
        for (place, value) in values {
            let (mut row, mut batch) = (Vec::new(), Batch::default());
            let Ok(op) = moved.encode_one_value(place, value, &mut row) else { return Ok(Some(Assembled::Lost)) };
            // Each place takes at least a byte of the move, and so does its key.
            let above = position + (1 + place) as u64;
            Stored::encode(above, origin, &Change { op, table, key: &key, row: &row }, |key, value| {
                batch.put(key, value)
            });
            shared.visibility.flush_boundary.before_write(above);
            shared.engine.write(batch)?;
            lacking.retain(|&other| other != place);
        }
        Ok(lacking.is_empty().then(|| Assembled::Whole(moved.row.to_vec())))
    })?;
    Ok(if let Assembled::Whole(row) = outcome { Some(row) } else { None })
}
