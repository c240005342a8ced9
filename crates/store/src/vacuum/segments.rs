//! Keeps each table's segments few, free of garbage, and in the form that reports read fastest.
//!
//! Only what has committed by the horizon is folded, so no replay after a crash writes it again. Until then a
//! transaction's segments are merged among themselves, which bounds how many a reader must look into.
//!
//! Tables, and rewrites that share no piece, are tended side by side in the vacuum's own task. Only
//! their reading and writing runs on [other threads](super::parts).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use freshet_segments::{Head, Summary};
use freshet_types::{Fault, KeyRange, TableId, Xid};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::fold::{DEPTH_MIN, Rewrite, cursors_bytes_max};
use super::plan::{self, Survey};
use super::{parts, step};
use crate::cuts::is_among;
use crate::engine::Engine;
use crate::layout;
use crate::readers::Bounds;
use crate::segments::{Edit, Layers, Piece};
use crate::shared::{Shared, TaskAccess};
use crate::transactions::TransactionStatus;

/// About what an open segment's cursor holds. A merge usually has as much in cursors as in the segment that it writes.
const CURSOR_BYTES: u64 = 256 << 10;
/// Scanning a row of the engine, and not of a segment, loses about as much as folding this many bytes costs.
const BYTES_FOR_A_ROW_SCANNED: u64 = 128;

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
    let folders = access.with(|shared| Ok(shared.engine.manifest.folders.clone()))?;
    let (depth_max, at_once) = (DEPTH_MIN.max((segment_bytes / CURSOR_BYTES) as usize), folders.count);
    let tend_table = |table| async move {
        let depth_max = access.with(|shared| Ok(depth_for(shared, table, depth_max)))?;
        match (Tending { access, bounds, table, depth_max, at_once }).tend(copying.contains(&table)).await {
            Ok(has_folded) => Ok(has_folded.then_some(table)),
            Err(fault) => fault.unless_full_disk().map(|()| None),
        }
    };
    let tables = if segment_bytes > 0 { tables } else { BTreeSet::new() };
    let folded: Result<Vec<_>, Fault> =
        stream::iter(tables).map(tend_table).buffer_unordered(at_once).try_collect().await;
    folders.all_idle().await;
    Ok(folded?.into_iter().flatten().collect())
}

/// Fewer of a table's segments are merged at a time if their cursors are heavy, as those of hundreds of columns are.
fn depth_for(Shared { engine, .. }: &Shared, table: TableId, depth_max: usize) -> usize {
    let pieces = Vec::from_iter(engine.manifest.set().of(table).iter());
    let merges = plan::merges(&pieces, DEPTH_MIN, depth_max);
    // Whoever merges a segment that cannot be read will report that.
    let cursor_bytes = merges.iter().flatten().next().and_then(|piece| piece.segment.cursor_bytes().ok());
    cursor_bytes.map_or(depth_max, |bytes| (cursors_bytes_max(&engine.manifest) / bytes).clamp(DEPTH_MIN, depth_max))
}

struct Tending<'a> {
    access: &'a TaskAccess,
    bounds: &'a Bounds,
    table: TableId,
    depth_max: usize,
    /// How many rewrites are worth running side by side.
    at_once: usize,
}

/// A table's pieces. Those under `None` have committed by the horizon, and the others are under their transactions.
/// A piece of small commits is left out until the horizon has passed it.
type Groups = BTreeMap<Option<Xid>, Vec<Arc<Piece>>>;

impl Tending<'_> {
    async fn tend(&self, is_being_copied: bool) -> Result<bool, Fault> {
        self.access.with(|shared| self.drop_aborted(shared))?;
        for group in Vec::from_iter(self.groups()?.into_keys()) {
            self.merge_to_depth(group, self.depth_max).await?;
            if let Some(xid) = group {
                self.join_small(xid).await?;
            }
        }
        let may_fold = !is_being_copied && !self.has_piece_across_horizon()? && self.trim().await?;
        let ranges = if may_fold { self.access.with(|shared| self.ranges_to_fold(shared))? } else { Vec::new() };
        let has_ranges = !ranges.is_empty();
        self.rewrite_each(ranges, |rest| {
            let inputs = self.committed_in(&rest)?;
            Ok(Rewrite { rest, is_fold: true, ..self.merging(None, inputs)? })
        })
        .await?;
        // What was too little to be worth a fold must still not pile up, nor keep its transaction from being retired.
        // A copy's ranges are spared that: they are folded as soon as the table is whole.
        if !is_being_copied {
            self.merge_to_depth(None, (self.depth_max / 4).max(2)).await?;
        }
        let with_cuts = self.access.with(|shared| Ok(shared.metadata_writer().settled_with_cuts(self.bounds)))?;
        self.finalize(&with_cuts).await?;
        Ok(has_ranges)
    }

    /// After a crash, small commits may be applied again in other batches. A segment from before may
    /// then hold versions on both sides of the horizon, and a fold must see all that lie behind it.
    fn has_piece_across_horizon(&self) -> Result<bool, Fault> {
        let horizon = self.bounds.horizon;
        let is_across = |it: &Summary| *it.positions.start() < horizon && horizon < it.committed_by;
        self.access
            .with(|shared| Ok(shared.engine.manifest.set().of(self.table).iter().any(|it| is_across(it.summary()))))
    }

    /// Returns false if a trim must wait for an old reader. A fold would then rewrite everything, and drop nothing.
    async fn trim(&self) -> Result<bool, Fault> {
        let writers = self.access.with(|shared| Ok(shared.metadata_writer().writers_of(self.table, self.bounds)))?;
        let (mut staged, mut is_waiting) = (self.staged_and_committed()?, false);
        for (xid, estimate, is_settled) in writers {
            let Some(own) = staged.remove(&xid).filter(|own| own.iter().any(|piece| !piece.is_final)) else { continue };
            let beneath = self.access.with(|shared| {
                let Layers { rows, manifest, .. } = &shared.engine;
                let in_engine = rows.span_bytes(&layout::span(self.table, &estimate.range()));
                let others = self.committed(shared, &estimate.range()).filter(|it| it.summary().staged_by != Some(xid));
                Ok(plan::pieces_to_trim(&own, others, &estimate, in_engine, manifest.segment_bytes))
            })?;
            is_waiting |= beneath.is_some() && !is_settled;
            if let Some(mut pieces) = beneath.filter(|_| is_settled) {
                // A file is removed only once nobody holds its piece.
                drop(staged);
                pieces.extend(own);
                self.rewrite(Rewrite { above: Some(xid), ..self.merging(None, pieces)? }).await?;
                self.finalize(&[xid]).await?;
                staged = self.staged_and_committed()?;
            }
        }
        Ok(!is_waiting)
    }

    /// Makes settled transactions' pieces final, and rewrites only those that need it.
    async fn finalize(&self, transactions: &[Xid]) -> Result<(), Fault> {
        if transactions.is_empty() {
            return Ok(());
        }
        for piece in self.group(None)?.into_iter().filter(|piece| !piece.is_final) {
            let Some(xid) = piece.summary().staged_by.filter(|xid| transactions.contains(xid)) else { continue };
            let is_final = step(self.access, |shared| {
                let Layers { rows, manifest, .. } = &shared.engine;
                if !piece.summary().is_plain || manifest.damage.note(holds_cut_version(shared, xid, &piece))? {
                    return Ok(false);
                }
                let named = vec![Piece { is_final: true, ..Piece::clone(&piece) }];
                manifest.edit(&**rows, self.table, Edit { named, ..Edit::default() }).map(|()| true)
            });
            if !is_final.await? {
                self.rewrite(self.merging(None, vec![piece])?).await?;
            }
        }
        Ok(())
    }

    fn groups(&self) -> Result<Groups, Fault> {
        self.access.with(|shared| Ok(self.groups_in(shared)))
    }

    fn groups_in(&self, shared: &Shared) -> Groups {
        let (set, mut groups) = (shared.engine.manifest.set(), Groups::new());
        let transactions = shared.visibility.transactions.load();
        for piece in set.of(self.table).iter() {
            let is_committed = piece.committed_by(&transactions).is_some_and(|at| at <= self.bounds.horizon);
            if is_committed || piece.summary().staged_by.is_some() {
                groups.entry(piece.summary().staged_by.filter(|_| !is_committed)).or_default().push(piece);
            }
        }
        groups
    }

    fn group(&self, group: Option<Xid>) -> Result<Vec<Arc<Piece>>, Fault> {
        Ok(self.groups()?.remove(&group).unwrap_or_default())
    }

    /// The pieces that overlap `range` and have committed by the horizon. They are looked up lazily.
    fn committed(&self, shared: &Shared, range: &KeyRange) -> impl Iterator<Item = Arc<Piece>> + use<> {
        let (set, horizon) = (shared.engine.manifest.set(), self.bounds.horizon);
        let transactions = shared.visibility.transactions.load();
        set.of(self.table)
            .forward(range, move |piece| piece.committed_by(&transactions).is_some_and(|at| at <= horizon))
    }

    fn committed_in(&self, range: &KeyRange) -> Result<Vec<Arc<Piece>>, Fault> {
        self.access.with(|shared| Ok(self.committed(shared, range).collect()))
    }

    /// The pieces that have committed by the horizon and still name their transactions, by those.
    fn staged_and_committed(&self) -> Result<BTreeMap<Xid, Vec<Arc<Piece>>>, Fault> {
        let mut staged = BTreeMap::<_, Vec<_>>::new();
        for piece in self.committed_in(&KeyRange::default())? {
            if let Some(xid) = piece.summary().staged_by {
                staged.entry(xid).or_default().push(piece);
            }
        }
        Ok(staged)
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
        let pieces = Vec::from_iter(self.committed(shared, &KeyRange::default()));
        let writers =
            pieces.iter().filter(|piece| !piece.is_final).filter_map(|piece| piece.summary().staged_by).collect();
        let replaced = shared.metadata_writer().replaced_in(self.table, &writers, self.bounds);
        let survey = Survey {
            pieces: &pieces,
            segment_bytes: layers.manifest.segment_bytes,
            oldest: self.bounds.oldest(),
            replaced: &replaced,
            is_scanned,
            engine_bytes: &|range| {
                if range.is_empty() { 0 } else { layers.rows.span_bytes(&layout::span(self.table, range)) }
            },
        };
        Ok(survey.ranges_to_fold())
    }

    /// Segments that are sealed meanwhile wait for the next vacuum, so a fast job does not keep this from ending.
    async fn merge_to_depth(&self, group: Option<Xid>, depth_max: usize) -> Result<(), Fault> {
        let mut pieces = self.group(group)?;
        let mut merges_left = pieces.len() / depth_max;
        while merges_left > 0 {
            let mut merges = plan::merges(&take(&mut pieces), depth_max, self.depth_max);
            merges.truncate(merges_left);
            if merges.is_empty() {
                break;
            }
            merges_left -= merges.len();
            self.rewrite_each(merges, |inputs| self.merging(group, inputs)).await?;
            pieces = self.group(group)?;
        }
        Ok(())
    }

    /// Each segment takes memory however small it is, and a job that is slow, or writes many tables, seals small ones.
    async fn join_small(&self, xid: Xid) -> Result<(), Fault> {
        let segment_bytes = self.access.with(|shared| Ok(shared.engine.manifest.segment_bytes))?;
        let Some(inputs) = plan::pieces_to_join(self.group(Some(xid))?, segment_bytes) else { return Ok(()) };
        self.rewrite(self.merging(Some(xid), inputs)?).await
    }

    fn merging(&self, group: Option<Xid>, inputs: Vec<Arc<Piece>>) -> Result<Rewrite, Fault> {
        Ok(Rewrite {
            table: self.table,
            pieces: inputs.into_iter().collect(),
            above: None,
            rest: KeyRange::default(),
            is_fold: false,
            is_committed: group.is_none(),
            run: self.access.with(|shared| Ok(shared.engine.manifest.new_run()))?,
            border: None,
        })
    }

    /// Runs one rewrite for each of `jobs`, side by side. No two may share a piece.
    async fn rewrite_each<T>(&self, jobs: Vec<T>, plan: impl Fn(T) -> Result<Rewrite, Fault>) -> Result<(), Fault> {
        stream::iter(jobs).map(plan).try_for_each_concurrent(self.at_once, |rewrite| self.rewrite(rewrite)).await
    }

    async fn rewrite(&self, rewrite: Rewrite) -> Result<(), Fault> {
        tracing::debug!(
            table = self.table.0,
            inputs = rewrite.pieces.totals().pieces,
            rewrite.is_fold,
            "rewriting segments"
        );
        let drops_garbage = rewrite.is_fold || rewrite.above.is_some();
        parts::run(self.access, self.bounds, rewrite).await?;
        self.access.with(|shared| Ok(_ = shared.engine.folds.fetch_add(drops_garbage.into(), Ordering::Relaxed)))
    }
}

fn holds_cut_version(shared: &Shared, xid: Xid, piece: &Piece) -> Result<bool, Fault> {
    let transactions = shared.visibility.transactions.load();
    let cuts = transactions.get(xid).map_or_else(Vec::new, |it| it.cuts.among(&piece.summary().positions));
    if cuts.is_empty() {
        return Ok(false);
    }
    let mut cursor = piece.segment.cursor();
    cursor.seek(&piece.from)?;
    while let Some(Head { position, .. }) = cursor.head() {
        if is_among(&cuts, position) {
            return Ok(true);
        }
        cursor.step()?;
    }
    Ok(false)
}
