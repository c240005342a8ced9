//! Keeps each table's segments few, free of garbage, and in the form that reports read fastest.
//!
//! Only what has committed by the horizon is folded, so no replay after a crash writes it again. Until then a
//! transaction's segments are merged among themselves, which bounds how many a reader must look into.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshet_types::{Fault, KeyRange, TableId, Xid};

use super::fold::Rewrite;
use super::plan::{self, Survey};
use super::{SLICE_BYTES, TOMBSTONES_MAX, step, totals};
use crate::engine::Engine;
use crate::layout;
use crate::readers::Bounds;
use crate::segments::{Edit, Piece};
use crate::shared::{Shared, TaskAccess};
use crate::transactions::TransactionStatus;

/// About what an open segment's cursor holds. A merge may have as much in cursors as in the segment that it writes.
const CURSOR_BYTES: u64 = 256 << 10;
const DEPTH_MIN: u64 = 4;
/// Scanning a row of the engine, and not of a segment, loses about as much as folding this many bytes costs.
const BYTES_FOR_A_ROW_SCANNED: u64 = 128;
/// Files are removed in the middle of a rewrite once they weigh as much as this many segments.
const UNNAMED_SEGMENTS_MAX: u64 = 16;

/// `copying` must be as of the horizon of `bounds`, and no transaction may have been retired since those were taken.
/// Returns the tables that it has folded.
pub async fn tend(
    access: &TaskAccess,
    bounds: &Bounds,
    copying: &BTreeSet<TableId>,
) -> Result<BTreeSet<TableId>, Fault> {
    let (tables, segment_bytes) = access.with(|Shared { engine, .. }| {
        let scanned = Vec::from_iter(engine.rows_scanned.lock().keys().copied());
        Ok((BTreeSet::from_iter(engine.manifest.set().tables().chain(scanned)), engine.manifest.segment_bytes))
    })?;
    let (depth_max, mut folded) = ((segment_bytes / CURSOR_BYTES).max(DEPTH_MIN) as usize, BTreeSet::new());
    for table in tables.into_iter().filter(|_| segment_bytes > 0) {
        let tending = Tending { access, bounds, table, depth_max };
        match tending.tend(copying.contains(&table)).await {
            Ok(has_folded) => folded.extend(has_folded.then_some(table)),
            Err(fault) => fault.unless_full_disk()?,
        }
    }
    Ok(folded)
}

struct Tending<'a> {
    access: &'a TaskAccess,
    bounds: &'a Bounds,
    table: TableId,
    depth_max: usize,
}

/// A table's pieces. Those under `None` have committed by the horizon, and the others are under their transactions.
type Groups = BTreeMap<Option<Xid>, Vec<Arc<Piece>>>;

impl Tending<'_> {
    async fn tend(&self, is_being_copied: bool) -> Result<bool, Fault> {
        self.access.with(|shared| self.drop_aborted(shared))?;
        for group in Vec::from_iter(self.groups()?.into_keys()) {
            self.merge_to_depth(group, self.depth_max).await?;
        }
        let ranges =
            if is_being_copied { Vec::new() } else { self.access.with(|shared| self.ranges_to_fold(shared))? };
        for rest in ranges.iter().cloned() {
            let inputs = self.group(None)?.into_iter().filter(|piece| piece.overlaps(&rest)).collect();
            self.rewrite(Rewrite { table: self.table, inputs, rest, is_fold: true, is_committed: true, run: None })
                .await?;
            self.access.with(|shared| Ok(shared.engine.folds.fetch_add(1, Ordering::Relaxed)))?;
        }
        // What was too little to be worth a fold must still not pile up, nor keep its transaction from being retired.
        self.merge_to_depth(None, (self.depth_max / 4).max(2)).await?;
        for piece in self.group(None)? {
            if self.access.with(|shared| Ok(may_hold_void_versions(shared, &piece)))? {
                self.merge(None, vec![piece]).await?;
            }
        }
        Ok(!ranges.is_empty())
    }

    fn groups(&self) -> Result<Groups, Fault> {
        self.access.with(|shared| Ok(self.groups_in(shared)))
    }

    fn groups_in(&self, shared: &Shared) -> Groups {
        let (set, mut groups) = (shared.engine.manifest.set(), Groups::new());
        let transactions = shared.visibility.transactions.load();
        for piece in set.of(self.table) {
            let is_committed = piece.committed_by(&transactions).is_some_and(|at| at <= self.bounds.horizon);
            groups.entry(piece.summary().staged_by.filter(|_| !is_committed)).or_default().push(piece.clone());
        }
        groups
    }

    fn group(&self, group: Option<Xid>) -> Result<Vec<Arc<Piece>>, Fault> {
        Ok(self.groups()?.remove(&group).unwrap_or_default())
    }

    fn drop_aborted(&self, shared: &Shared) -> Result<(), Fault> {
        let (layers, transactions) = (&shared.engine, shared.visibility.transactions.load());
        let is_aborted = |xid| matches!(transactions.get(xid).map(|it| it.status), Some(TransactionStatus::Aborted(_)));
        let set = layers.manifest.set();
        let aborted = set.of(self.table).iter().filter(|piece| piece.summary().staged_by.is_some_and(is_aborted));
        let unnamed = aborted.map(|piece| piece.number).collect();
        layers.manifest.edit(&*layers.rows, self.table, Edit { unnamed, ..Edit::default() })
    }

    fn ranges_to_fold(&self, shared: &Shared) -> Result<Vec<KeyRange>, Fault> {
        let (layers, span) = (&shared.engine, layout::table_span(self.table));
        let cost = layers.span_bytes(&span);
        let has_paid =
            |table: &TableId, rows: &mut u64| *table == self.table && *rows * BYTES_FOR_A_ROW_SCANNED >= cost;
        let is_scanned = layers.rows_scanned.lock().extract_if(.., has_paid).count() > 0;
        let pieces = self.groups_in(shared).remove(&None).unwrap_or_default();
        let writers = pieces.iter().filter_map(|piece| piece.summary().staged_by).collect();
        let replaced = shared.metadata_writer().replaced_in(self.table, &writers, self.bounds);
        let survey = Survey {
            pieces: &pieces,
            segment_bytes: layers.manifest.segment_bytes,
            oldest: self.bounds.oldest(),
            replaced: &replaced,
            is_scanned: is_scanned && !totals::is_counted(shared, &span)?,
            engine_bytes: &|range| {
                if range.is_empty() { 0 } else { layers.rows.span_bytes(&layout::span(self.table, range)) }
            },
        };
        Ok(survey.ranges_to_fold())
    }

    /// Segments that are sealed meanwhile wait for the next vacuum, so a fast job does not keep this from ending.
    async fn merge_to_depth(&self, group: Option<Xid>, depth_max: usize) -> Result<(), Fault> {
        for _ in 0..self.group(group)?.len() / depth_max {
            let Some(inputs) = plan::pieces_to_merge(&self.group(group)?, depth_max, self.depth_max) else { break };
            self.merge(group, inputs).await?;
        }
        Ok(())
    }

    async fn merge(&self, group: Option<Xid>, inputs: Vec<Arc<Piece>>) -> Result<(), Fault> {
        let (table, rest, is_committed) = (self.table, KeyRange::default(), group.is_none());
        self.rewrite(Rewrite { table, inputs, rest, is_fold: false, is_committed, run: None }).await
    }

    async fn rewrite(&self, mut rewrite: Rewrite) -> Result<(), Fault> {
        tracing::debug!(table = self.table.0, inputs = rewrite.inputs.len(), rewrite.is_fold, "rewriting segments");
        let (mut uncompacted, mut tombstones) = (rewrite.rest.clone(), 0);
        while !rewrite.rest.is_empty() {
            step(self.access, |shared| {
                let (rows, manifest) = (&*shared.engine.rows, &shared.engine.manifest);
                manifest.env.room.check()?;
                tombstones += rewrite.step(shared, self.bounds)?;
                let end =
                    if rewrite.rest.is_empty() { uncompacted.end.clone() } else { Some(rewrite.rest.start.clone()) };
                let done = layout::span(self.table, &KeyRange { start: uncompacted.start.clone(), end });
                if tombstones >= TOMBSTONES_MAX && (rewrite.rest.is_empty() || rows.span_bytes(&done) >= SLICE_BYTES) {
                    rows.compact(&done)?;
                    (uncompacted.start, tombstones) = (rewrite.rest.start.clone(), 0);
                }
                let is_due = manifest.unnamed_bytes() >= UNNAMED_SEGMENTS_MAX * manifest.segment_bytes;
                if is_due { manifest.remove_unnamed(rows) } else { Ok(()) }
            })
            .await?;
        }
        Ok(())
    }
}

fn may_hold_void_versions(shared: &Shared, piece: &Piece) -> bool {
    let transactions = shared.visibility.transactions.load();
    piece.summary().staged_by.and_then(|xid| transactions.get(xid)).is_some_and(|it| it.has_voided_changes())
}
