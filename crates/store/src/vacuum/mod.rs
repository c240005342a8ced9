//! Collects what compactions leave: they come late to cold keys, may not drop a delete marker, and
//! know nothing of dropped tables.
//!
//! A table is vacuumed when its garbage is worth the reading. If there is much, each slice is compacted
//! first. Either way the slice is then *read*, and whatever garbage is left is deleted by name. That
//! reading is the proof on which a transaction's entry is retired; no compaction is taken on trust.
//!
//! That is for the engine's versions. Segments are [rewritten](segments) first, and a delete marker stays in the engine
//! for as long as a segment may hold its row.
//!
//! A table that is being copied is left alone: a delete marker must outlast the copied row that is yet to come beneath.

mod fold;
mod moves;
mod parts;
mod plan;
mod segments;
mod totals;

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use freshet_types::{Change, Fault, Lsn, Op, Table, TableId, Xid};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::engine::{Access, Batch, Engine};
use crate::estimate::GarbageEstimate;
use crate::garbage::{Disposition, VersionsSeen};
use crate::layout::{self, Origin, Span, Stored};
use crate::metadata::VacuumWork;
use crate::readers::Bounds;
use crate::segments::Edit;
use crate::shared::{Shared, TaskAccess, VersionCursor};
use crate::snapshot::tables_being_copied;
use crate::transactions::{StatusLookup, VersionStatus};
use crate::{split, system};

/// The most bytes that are read or rewritten for one byte of garbage.
const EFFORT_MAX: u64 = 8;
/// A span this small is read for any garbage at all.
const CHEAP_SPAN_BYTES: u64 = 8 << 20;
/// Less garbage than this is deleted by name only, since a compaction also forces a flush.
const COMPACTED_BYTES_MIN: u64 = 1 << 20;
/// Entries and cuts cost memory, so they count as this much garbage each.
const ENTRY_WEIGHT_BYTES: u64 = 256 << 10;
const CUT_WEIGHT_BYTES: u64 = 4 << 10;

const SLICE_BYTES: u64 = 512 << 20;
/// One step reads about this many entries, through one cursor.
const STEP_ENTRIES: usize = 16 << 10;
/// A step also ends once it holds this much of keys to delete.
const STEP_KEY_BYTES: usize = 2 << 20;
/// A slice that gains this many tombstones is compacted, or scans would have to step over them.
const TOMBSTONES_MAX: usize = 16 << 10;
const BEHIND_PAUSE: Duration = Duration::from_millis(50);

pub async fn vacuum(access: &TaskAccess) -> Result<(), Fault> {
    // No transaction may be retired under a folder that a cancelled vacuum has left running.
    access.with(|shared| Ok(shared.engine.manifest.folders.clone()))?.all_idle().await;
    access.with(|shared| Ok(take(&mut shared.metadata.lock().unvacuumed_bytes)))?;
    for neighbours in access.with(dropped_tables)? {
        remove_tables(access, &neighbours).await?;
    }
    access.with(unname_dropped_tables)?;
    retire(access).await?;
    let bounds = access.with(|shared| Ok(shared.visibility.bounds()))?;
    let copying = access.with(|shared| tables_being_copied(shared, bounds.horizon))?;
    moves::fill_in(access, &bounds, &copying).await?;
    let folded = segments::tend(access, &bounds, &copying).await?;
    for (table, work) in access.with(|shared| Ok(shared.metadata_writer().vacuum_work(&bounds)))? {
        if !copying.contains(&table) {
            vacuum_table(access, &bounds, table, work, folded.contains(&table)).await?;
        }
    }
    retire(access).await?;
    access.with(|shared| shared.engine.sweep())?;
    access.with(|shared| shared.engine.manifest.remove_unnamed(&*shared.engine.rows))
}

/// Takes one step, once the engine has room for it.
async fn step<T>(access: &TaskAccess, work: impl FnOnce(&Shared) -> Result<T, Fault>) -> Result<T, Fault> {
    yield_now().await;
    while access.with(|shared| Ok(shared.engine.is_behind(1)))? {
        sleep(BEHIND_PAUSE).await;
    }
    access.with(work)
}

async fn vacuum_table(
    access: &TaskAccess,
    bounds: &Bounds,
    table: TableId,
    mut work: VacuumWork,
    is_folded: bool,
) -> Result<(), Fault> {
    let span_of = |estimates: &[GarbageEstimate]| {
        layout::span(table, &GarbageEstimate::union(estimates).expect("work has a range").range())
    };
    // Markers that wait for a fold are not worth reading again and again.
    let counts_segments = work.transactions.is_empty() && !is_folded;
    let span_bytes = access.with(|Shared { engine, .. }| {
        Ok(if counts_segments { engine } else { &*engine.rows }.span_bytes(&span_of(&work.estimates)))
    })?;
    let weight =
        work.garbage_bytes + work.transactions.len() as u64 * ENTRY_WEIGHT_BYTES + work.cuts * CUT_WEIGHT_BYTES;
    if span_bytes > CHEAP_SPAN_BYTES.max(weight * EFFORT_MAX) {
        return Ok(());
    }
    let is_counted = access.with(|shared| totals::is_counted(shared, &span_of(&work.estimates)))?;
    let settled_below =
        access.with(|shared| Ok(shared.metadata_writer().settled_below(&shared.visibility.bounds())))?;
    if is_counted && work.transactions.is_empty() && work.estimates.iter().all(|it| it.since > settled_below) {
        return Ok(());
    }
    let compacts = is_worth_compacting(work.garbage_bytes, span_bytes);

    work.estimates.extend(access.with(|shared| Ok(shared.metadata_writer().start_vacuum(table)))?);
    let mut left = Left::default();
    for slice in access.with(|shared| split::slices(&*shared.engine.rows, &span_of(&work.estimates), SLICE_BYTES))? {
        let mut rest = slice.clone();
        while is_counted && !rest.is_empty() {
            step(access, |shared| totals::write(shared, table, &mut rest)).await?;
        }
        if compacts {
            step(access, |shared| shared.engine.compact(&slice)).await?;
        }
        let (mut rest, mut deleted) = (slice.clone(), Deleted::default());
        while !rest.is_empty() {
            step(access, |shared| delete_garbage(shared, table, &mut rest, &mut left, &mut deleted)).await?;
        }
        // What is deleted by name keeps its room until a compaction comes, and in a quiet store none does.
        let slice_bytes = access.with(|shared| Ok(shared.engine.rows.span_bytes(&slice)))?;
        if deleted.versions >= TOMBSTONES_MAX || is_worth_compacting(deleted.bytes, slice_bytes) {
            step(access, |shared| shared.engine.compact(&slice)).await?;
        }
    }
    work.transactions.retain(|xid| !left.held.contains(xid));
    tracing::debug!(table = table.0, span_bytes, work.garbage_bytes, compacts, "vacuumed a table");
    access.with(|shared| shared.metadata_writer().finish_vacuum(table, &work.transactions, left.markers, bounds))
}

fn is_worth_compacting(garbage_bytes: u64, span_bytes: u64) -> bool {
    garbage_bytes >= COMPACTED_BYTES_MIN.max(span_bytes / EFFORT_MAX)
}

/// The garbage that a vacuum deleted by name.
#[derive(Default)]
struct Deleted {
    versions: usize,
    bytes: u64,
}

/// The garbage that a vacuum met too early.
#[derive(Default)]
struct Left {
    held: BTreeSet<Xid>,
    markers: Option<GarbageEstimate>,
}

/// What the versions of one row have shown so far.
#[derive(Default)]
struct Row {
    prefix: Vec<u8>,
    /// Has a staged version or a marker. Other rows, hot ones among them, are left to compactions.
    needs_vacuum: bool,
    spent_marker: Option<Vec<u8>>,
}

/// Deletes the garbage of the first rows of `rest`, and moves it on.
fn delete_garbage(
    shared: &Shared,
    table: TableId,
    rest: &mut Span,
    left: &mut Left,
    deleted: &mut Deleted,
) -> Result<(), Fault> {
    let mut collector = shared.visibility.collector(VersionsSeen::All);
    let (mut cursor, segments) = shared.engine.capture(Access::Bulk(&rest.end));
    let pieces = segments.of(table);
    cursor.seek(&rest.start);
    rest.start.clone_from(&rest.end);
    let (mut versions, mut markers, mut row) = (Batch::default(), Batch::default(), Row::default());
    for visited in 0.. {
        let Some(entry) = cursor.entry()? else { break };
        let version = Stored::decode(entry)?;
        if version.prefix != row.prefix {
            if visited >= STEP_ENTRIES || versions.bytes() + markers.bytes() >= STEP_KEY_BYTES {
                version.prefix.clone_into(&mut rest.start);
                break;
            }
            row.spent_marker.take().inspect(|marker| markers.delete(marker));
            version.prefix.clone_into(&mut row.prefix);
            row.needs_vacuum = false;
        }
        row.needs_vacuum |= matches!(version.op, Op::Delete | Op::Total) || matches!(version.origin, Origin::Staged(_));
        let disposition = match collector.disposition(&version) {
            Disposition::SpentMarker if pieces.covers(version.key()) => Disposition::Marker(Lsn::ZERO),
            disposition => disposition,
        };
        match disposition {
            Disposition::Void | Disposition::Shadowed if row.needs_vacuum => {
                versions.delete(entry.0);
                deleted.bytes += entry.1.len() as u64;
            }
            Disposition::SpentMarker => row.spent_marker = Some(entry.0.to_vec()),
            Disposition::Marker(at) => {
                let marker = Change { op: Op::Delete, table, key: version.key(), row: version.row };
                left.markers.get_or_insert_with(|| GarbageEstimate::at(marker.key, at)).add(&marker, at);
            }
            Disposition::Held(xid) => {
                left.held.insert(xid);
                row.spent_marker = None;
            }
            // A retired transaction's version hides nothing from a compaction, so the vacuum must come back for what it replaced.
            Disposition::Keep if matches!(version.op, Op::Update | Op::Partial) => {
                if let Some(at) = collector.retired_early(&version) {
                    let update = Change { op: version.op, table, key: version.key(), row: version.row };
                    left.markers.get_or_insert_with(|| GarbageEstimate::at(update.key, at)).add(&update, at);
                }
            }
            Disposition::Keep | Disposition::Void | Disposition::Shadowed => {}
        }
        if versions.len() == STEP_ENTRIES || versions.bytes() >= 2 * STEP_KEY_BYTES {
            deleted.versions += versions.len();
            shared.engine.write(take(&mut versions))?;
        }
        cursor.step();
    }
    row.spent_marker.inspect(|marker| markers.delete(marker));

    // Two writes, since a cursor may see part of one: a marker gone too soon brings its row back.
    for batch in [versions, markers].into_iter().filter(|batch| !batch.is_empty()) {
        deleted.versions += batch.len();
        shared.engine.write(batch)?;
    }
    Ok(())
}

async fn retire(access: &TaskAccess) -> Result<(), Fault> {
    let retiring = access.with(|shared| {
        // A transaction with void versions goes only after a vacuum that found it settled, so it seals nothing later.
        let set = shared.engine.manifest.set();
        let sealed = set.all().filter(|piece| !piece.is_final).filter_map(|piece| piece.summary().staged_by).collect();
        shared.metadata_writer().retire(&shared.visibility.bounds(), &sealed)
    })?;
    for xid in retiring {
        let mut rest = system::transaction_span(xid);
        while !rest.is_empty() {
            step(access, |shared| delete_rows(shared, &mut rest)).await?;
        }
    }
    Ok(())
}

/// Deletes the first entries of `rest`, and moves it on. One range tombstone for each transaction
/// would be less to write, but would slow every cursor until it was compacted away.
fn delete_rows(shared: &Shared, rest: &mut Span) -> Result<(), Fault> {
    let (mut cursor, mut batch) = (shared.engine.cursor(Access::Bulk(&rest.end)), Batch::default());
    cursor.seek(&rest.start);
    while let Some((key, _)) = cursor.entry()?.filter(|_| batch.len() < STEP_ENTRIES && batch.bytes() < STEP_KEY_BYTES)
    {
        batch.delete(key);
        cursor.step();
    }
    rest.start = cursor.entry()?.map_or(&*rest.end, |(key, _)| key).to_vec();
    shared.engine.write(batch)
}

/// The tables that hold versions which nobody can reach again, in groups that have no other table's rows between them.
///
/// A table's rows may be written before its definition is. So a table counts as dropped only if one
/// of its rows committed before every reader: its creation did too, and would be in the catalog.
fn dropped_tables(shared: &Shared) -> Result<Vec<Vec<TableId>>, Fault> {
    let bounds = shared.visibility.bounds();
    let wanted = wanted_tables(shared, &bounds)?;

    let mut tables = Vec::new();
    let statuses = StatusLookup::new(shared.visibility.transactions.load());
    let mut reading =
        VersionCursor { statuses, cursor: shared.engine.rows.cursor(Access::Bulk(&layout::versions_span().end)) };
    // Lower ids are reserved, and need no definition.
    reading.cursor.seek(&layout::table_span(TableId(Lsn::FIRST.0)).start);
    while let Some(table) = reading.cursor.entry()?.and_then(|(key, _)| layout::table_of(key)) {
        let mut is_dropped = false;
        for _ in (0..STEP_ENTRIES).take_while(|_| !wanted.contains(&table)) {
            let Some(entry) = reading.cursor.entry()?.filter(|(key, _)| layout::table_of(key) == Some(table)) else {
                break;
            };
            if let VersionStatus::Committed(at) | VersionStatus::Retired(at) =
                reading.statuses.of(&Stored::decode(entry)?)
            {
                is_dropped = at <= bounds.oldest();
                break;
            }
            reading.cursor.step();
        }
        tables.push((table, is_dropped));
        reading.cursor.seek(&layout::table_span(table).end);
    }
    let groups = tables.split(|&(_, is_dropped)| !is_dropped).filter(|group| !group.is_empty());
    Ok(groups.map(|group| group.iter().map(|&(table, _)| table).collect()).collect())
}

/// The same for segments, which need only lose their names.
fn unname_dropped_tables(shared: &Shared) -> Result<(), Fault> {
    let (bounds, manifest) = (shared.visibility.bounds(), &shared.engine.manifest);
    let (set, transactions) = (manifest.set(), shared.visibility.transactions.load());
    if set.is_empty() {
        return Ok(());
    }
    let wanted = wanted_tables(shared, &bounds)?;
    for table in set.tables().filter(|table| table.0 >= Lsn::FIRST.0 && !wanted.contains(table)) {
        if set.of(table).iter().any(|piece| piece.committed_by(&transactions).is_some_and(|at| at <= bounds.oldest())) {
            let unnamed = set.of(table).iter().map(|piece| piece.number).collect();
            manifest.edit(&*shared.engine.rows, table, Edit { unnamed, ..Edit::default() })?;
            shared.engine.rows_scanned.lock().remove(&table);
        }
    }
    Ok(())
}

/// The tables whose rows someone may yet reach. A copy may fill one before the catalog names it.
fn wanted_tables(shared: &Shared, bounds: &Bounds) -> Result<BTreeSet<TableId>, Fault> {
    let mut wanted = tables_being_copied(shared, bounds.horizon)?;
    wanted.append(&mut named_tables(shared)?);
    wanted.append(&mut shared.metadata_writer().tables_in_use(bounds));
    Ok(wanted)
}

/// The tables that some version of the catalog names, other than garbage.
fn named_tables(shared: &Shared) -> Result<BTreeSet<TableId>, Fault> {
    let (span, mut named) = (layout::table_span(TableId::CATALOG), BTreeSet::new());
    let mut collector = shared.visibility.collector(VersionsSeen::All);
    let mut cursor = shared.engine.cursor(Access::Until(&span.end));
    cursor.seek(&span.start);
    while let Some(entry) = cursor.entry()? {
        let version = Stored::decode(entry)?;
        let is_garbage = matches!(collector.disposition(&version), Disposition::Void | Disposition::Shadowed);
        if !is_garbage && matches!(version.op, Op::Insert | Op::Update) {
            named.insert(Table::from_catalog_row(version.row)?.id);
        }
        cursor.step();
    }
    Ok(named)
}

/// One compaction serves them all: each copy of a table leaves one behind, and a compaction each would not keep up.
/// They are deleted one by one, since a table between them may be about to get its first row.
async fn remove_tables(access: &TaskAccess, tables: &[TableId]) -> Result<(), Fault> {
    let [first, last] = [0, tables.len() - 1].map(|index| layout::table_span(tables[index]));
    let slices = access.with(|shared| split::slices(&*shared.engine.rows, &(first.start..last.end), SLICE_BYTES))?;
    for &table in tables {
        access.with(|shared| shared.engine.delete_span(&layout::table_span(table)))?;
    }
    for slice in slices {
        step(access, |shared| shared.engine.compact(&slice)).await?;
    }
    tracing::debug!(?tables, "removed dropped tables");
    Ok(())
}
