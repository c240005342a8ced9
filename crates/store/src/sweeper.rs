//! Collects what compactions leave: they come late to cold keys, may not drop a delete marker, and
//! know nothing of dropped tables.
//!
//! A table is swept when its garbage is worth the reading. If there is much, each slice is compacted
//! first. Either way the slice is then *read*, and whatever garbage is left is deleted by name. That
//! reading is the proof on which a transaction's entry is retired; no compaction is taken on trust.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use freshet_types::{Change, Fault, Lsn, Op, Table, TableId, Xid};
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::background::Lease;
use crate::engine::{Access, Batch};
use crate::fates::Standing;
use crate::garbage::{Sight, Verdict};
use crate::layout::{self, Origin, Span, Stored};
use crate::ledger::Debt;
use crate::litter::Litter;
use crate::shared::Shared;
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
/// A slice that gains this many tombstones is compacted, or scans would have to step over them.
const TOMBSTONES_MAX: usize = 16 << 10;
const BEHIND_PAUSE: Duration = Duration::from_millis(50);

pub async fn sweep(lease: &Lease) -> Result<(), Fault> {
    let bounds = lease.with(|shared| Ok(shared.visibility.bounds()))?;
    for table in lease.with(dropped_tables)? {
        remove_table(lease, table).await?;
    }
    retire(lease).await?;
    for (table, debt) in lease.with(|shared| Ok(shared.ledger().debts(&bounds)))? {
        sweep_table(lease, table, debt).await?;
    }
    retire(lease).await
}

/// Takes one step, once the engine has room for it.
async fn step<T>(lease: &Lease, work: impl FnOnce(&Shared) -> Result<T, Fault>) -> Result<T, Fault> {
    yield_now().await;
    while lease.with(|shared| Ok(shared.engine.is_behind(1)))? {
        sleep(BEHIND_PAUSE).await;
    }
    lease.with(work)
}

async fn sweep_table(lease: &Lease, table: TableId, mut debt: Debt) -> Result<(), Fault> {
    let span_of = |litter: &[Litter]| layout::span(table, &Litter::union(litter).expect("a debt has litter").range());
    let span_bytes = lease.with(|shared| Ok(shared.engine.span_bytes(&span_of(&debt.litter))))?;
    let weight =
        debt.garbage_bytes + debt.transactions.len() as u64 * ENTRY_WEIGHT_BYTES + debt.cuts * CUT_WEIGHT_BYTES;
    if span_bytes > CHEAP_SPAN_BYTES.max(weight * EFFORT_MAX) {
        return Ok(());
    }
    let compacts = debt.garbage_bytes >= COMPACTED_BYTES_MIN.max(span_bytes / EFFORT_MAX);

    debt.litter.extend(lease.with(|shared| Ok(shared.ledger().start_sweep(table)))?);
    let mut left = Left::default();
    for slice in lease.with(|shared| split::slices(&*shared.engine, &span_of(&debt.litter), SLICE_BYTES))? {
        if compacts {
            step(lease, |shared| shared.engine.compact(&slice)).await?;
        }
        let (mut rest, mut tombstones) = (slice.clone(), 0);
        while !rest.is_empty() {
            tombstones += step(lease, |shared| delete_garbage(shared, table, &mut rest, &mut left)).await?;
        }
        if tombstones >= TOMBSTONES_MAX {
            step(lease, |shared| shared.engine.compact(&slice)).await?;
        }
    }
    debt.transactions.retain(|xid| !left.held.contains(xid));
    tracing::debug!(table = table.0, span_bytes, debt.garbage_bytes, compacts, "swept a table");
    lease.with(|shared| shared.ledger().finish_sweep(table, &debt.transactions, left.markers))
}

/// The garbage that a sweep met too early.
#[derive(Default)]
struct Left {
    held: BTreeSet<Xid>,
    markers: Option<Litter>,
}

/// What the versions of one row have shown so far.
#[derive(Default)]
struct Row {
    prefix: Vec<u8>,
    /// Has a staged version or a marker. Other rows, hot ones among them, are left to compactions.
    is_littered: bool,
    spent_marker: Option<Vec<u8>>,
}

/// Deletes the garbage of the first rows of `rest`, and moves it on. Returns how many versions went.
fn delete_garbage(shared: &Shared, table: TableId, rest: &mut Span, left: &mut Left) -> Result<usize, Fault> {
    let mut collector = shared.visibility.collector(Sight::Whole);
    let mut cursor = shared.engine.cursor(Access::Bulk(&rest.end));
    cursor.seek(&rest.start);
    rest.start.clone_from(&rest.end);
    let (mut versions, mut markers, mut row, mut deleted) = (Batch::default(), Batch::default(), Row::default(), 0);
    for visited in 0.. {
        let Some(entry) = cursor.entry()? else { break };
        let version = Stored::decode(entry)?;
        if version.prefix != row.prefix {
            if visited >= STEP_ENTRIES {
                version.prefix.clone_into(&mut rest.start);
                break;
            }
            row.spent_marker.take().inspect(|marker| markers.delete(marker));
            version.prefix.clone_into(&mut row.prefix);
            row.is_littered = false;
        }
        row.is_littered |= version.op == Op::Delete || matches!(version.origin, Origin::Staged(_));
        match collector.verdict(&version) {
            Verdict::Void | Verdict::Shadowed if row.is_littered => versions.delete(entry.0),
            Verdict::SpentMarker => row.spent_marker = Some(entry.0.to_vec()),
            Verdict::Marker(at) => {
                let marker = Change { op: Op::Delete, table, key: version.key(), row: version.row };
                left.markers.get_or_insert_with(|| Litter::at(marker.key, at)).add(&marker, at);
            }
            Verdict::Held(xid) => {
                left.held.insert(xid);
                row.spent_marker = None;
            }
            Verdict::Keep | Verdict::Void | Verdict::Shadowed => {}
        }
        if versions.len() == STEP_ENTRIES {
            deleted += versions.len();
            shared.engine.write(take(&mut versions))?;
        }
        cursor.step();
    }
    row.spent_marker.inspect(|marker| markers.delete(marker));

    // Two writes, since a cursor may see part of one: a marker gone too soon brings its row back.
    for batch in [versions, markers].into_iter().filter(|batch| !batch.is_empty()) {
        deleted += batch.len();
        shared.engine.write(batch)?;
    }
    Ok(deleted)
}

async fn retire(lease: &Lease) -> Result<(), Fault> {
    for xid in lease.with(|shared| shared.ledger().retire(&shared.visibility.bounds()))? {
        let mut rest = system::transaction_span(xid);
        while !rest.is_empty() {
            step(lease, |shared| delete_rows(shared, &mut rest)).await?;
        }
    }
    Ok(())
}

/// Deletes the first entries of `rest`, and moves it on. One range tombstone for each transaction
/// would be less to write, but would slow every cursor until it was compacted away.
fn delete_rows(shared: &Shared, rest: &mut Span) -> Result<(), Fault> {
    let (mut cursor, mut batch) = (shared.engine.cursor(Access::Bulk(&rest.end)), Batch::default());
    cursor.seek(&rest.start);
    while let Some((key, _)) = cursor.entry()?.filter(|_| batch.len() < STEP_ENTRIES) {
        batch.delete(key);
        cursor.step();
    }
    rest.start = cursor.entry()?.map_or(&*rest.end, |(key, _)| key).to_vec();
    shared.engine.write(batch)
}

/// The tables that hold versions which nobody can reach again.
///
/// A table's rows may be written before its definition is. So a table counts as dropped only if one
/// of its rows committed before every reader: its creation did too, and would be in the catalog.
fn dropped_tables(shared: &Shared) -> Result<Vec<TableId>, Fault> {
    let bounds = shared.visibility.bounds();
    let mut wanted = named_tables(shared)?;
    wanted.append(&mut shared.ledger().tables_in_use(&bounds));

    let mut dropped = Vec::new();
    let mut reading = shared.read(Access::Bulk(&layout::versions_span().end));
    // Lower ids are reserved, and need no definition.
    reading.cursor.seek(&layout::table_span(TableId(Lsn::FIRST.0)).start);
    while let Some(table) = reading.cursor.entry()?.and_then(|(key, _)| layout::table_of(key)) {
        for _ in (0..STEP_ENTRIES).take_while(|_| !wanted.contains(&table)) {
            let Some(entry) = reading.cursor.entry()?.filter(|(key, _)| layout::table_of(key) == Some(table)) else {
                break;
            };
            if let Standing::Committed(at) | Standing::Retired(at) = reading.judge.standing(&Stored::decode(entry)?) {
                dropped.extend((at <= bounds.oldest()).then_some(table));
                break;
            }
            reading.cursor.step();
        }
        reading.cursor.seek(&layout::table_span(table).end);
    }
    Ok(dropped)
}

/// The tables that some version of the catalog names, other than garbage.
fn named_tables(shared: &Shared) -> Result<BTreeSet<TableId>, Fault> {
    let (span, mut named) = (layout::table_span(TableId::CATALOG), BTreeSet::new());
    let mut collector = shared.visibility.collector(Sight::Whole);
    let mut cursor = shared.engine.cursor(Access::Until(&span.end));
    cursor.seek(&span.start);
    while let Some(entry) = cursor.entry()? {
        let version = Stored::decode(entry)?;
        let is_garbage = matches!(collector.verdict(&version), Verdict::Void | Verdict::Shadowed);
        if !is_garbage && matches!(version.op, Op::Insert | Op::Update) {
            named.insert(Table::from_catalog_row(version.row)?.id);
        }
        cursor.step();
    }
    Ok(named)
}

async fn remove_table(lease: &Lease, table: TableId) -> Result<(), Fault> {
    let span = layout::table_span(table);
    let slices = lease.with(|shared| split::slices(&*shared.engine, &span, SLICE_BYTES))?;
    lease.with(|shared| shared.engine.delete_span(&span))?;
    for slice in slices {
        step(lease, |shared| shared.engine.compact(&slice)).await?;
    }
    tracing::debug!(table = table.0, "removed a dropped table");
    Ok(())
}
