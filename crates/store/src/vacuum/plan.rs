//! Chooses which segments to rewrite, from their summaries and the engine's estimates. It reads no version.
//!
//! A range is folded once that wins an eighth of what it rewrites. Rows that the engine holds count as a gain only in a
//! table that reports have been scanning, and only once the scans have lost about as much as the fold will cost. So a
//! hot table that is read by key stays in the engine.
//!
//! A job that has replaced nearly every row of a range, in key order, is not folded at all. Its segments are what a fold
//! would write, so the earlier ones are only trimmed to the few rows that it has left. Scans must then merge the two,
//! so they may pay for a fold in the same way. So do probes of indexes, for the stale entries that they meet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::{KeyRange, Lsn, key};

use super::EFFORT_MAX;
use crate::estimate::GarbageEstimate;
use crate::segments::{Piece, Run};

/// A segment of less than this part of the usual size is small, and so many small ones in a row are joined.
const SMALL_SHARE: u64 = 8;
const SMALL_IN_A_ROW: usize = 8;
/// Only a job of this many segments has earlier ones trimmed, and only if it has replaced this much of them.
const TRIMMING_SEGMENTS_MIN: u64 = 4;
const REPLACED_PERCENT_MIN: u64 = 80;
/// A probe that steps over an entry loses about as much as folding this many bytes costs.
const BYTES_FOR_A_WASTED_STEP: u64 = 64;

/// What is known of one table.
pub struct Survey<'a> {
    /// Those that have committed by the horizon, in the order of their first keys.
    pub pieces: &'a [Arc<Piece>],
    pub segment_bytes: u64,
    /// No reader is before this commit.
    pub oldest: Lsn,
    /// About how many bytes have been replaced or deleted in each of these ranges.
    pub replaced: &'a [(KeyRange, u64)],
    /// Whether scans have paid for moving the engine's rows, and for joining pieces that overlap.
    pub is_scanned: bool,
    pub engine_bytes: &'a dyn Fn(&KeyRange) -> u64,
}

/// The keys of some pieces that overlap one another, or those between two such groups.
struct Stretch<'a> {
    range: KeyRange,
    pieces: &'a [Arc<Piece>],
}

impl Survey<'_> {
    /// In key order. No piece lies partly within one.
    pub fn ranges_to_fold(&self) -> Vec<KeyRange> {
        let small_bytes = self.segment_bytes / SMALL_SHARE;
        let shares = Vec::from_iter(self.replaced.iter().map(|(range, replaced)| {
            let in_pieces: u64 = self.pieces.iter().filter(|it| it.overlaps(range)).map(|it| it.bytes()).sum();
            (range, *replaced as f64 / (in_pieces + (self.engine_bytes)(range)).max(1) as f64)
        }));
        let stretches = stretches(self.pieces);
        let in_engine = Vec::from_iter(stretches.iter().map(|stretch| (self.engine_bytes)(&stretch.range)));
        let is_much_in_engine = in_engine.iter().sum::<u64>() >= small_bytes;
        let is_worth_it = |(stretch, &in_engine): (&Stretch, &u64)| {
            let bytes = stretch.bytes() + in_engine;
            let overlapping = shares.iter().filter(|(range, _)| stretch.pieces.iter().any(|it| it.overlaps(range)));
            let replaced = overlapping.map(|(_, share)| share * bytes as f64).sum::<f64>() as u64;
            let overlap = overlap_bytes(stretch.pieces);
            let slow_to_scan = overlap + if is_much_in_engine { in_engine } else { 0 };
            let scanned = if self.is_scanned { slow_to_scan * EFFORT_MAX } else { 0 };
            let gain = overlap + stretch.bytes_kept_for(self.oldest) + replaced + scanned;
            let wasted_steps: u64 = stretch.pieces.iter().map(|piece| piece.wasted_steps.load(Relaxed)).sum();
            (gain * EFFORT_MAX).max(wasted_steps * BYTES_FOR_A_WASTED_STEP) >= bytes.max(1)
        };
        let mut chosen = Vec::from_iter(stretches.iter().zip(&in_engine).map(is_worth_it));

        // Stretches take turns: a gap, some pieces, a gap.
        let is_small = |index: usize| stretches[index].bytes() + in_engine[index] < small_bytes;
        let mut small_from = 0;
        for index in 0..stretches.len() {
            if !is_small(index) {
                small_from = index + 1;
            } else if index + 1 - small_from >= 2 * SMALL_IN_A_ROW {
                chosen[small_from..=index].fill(true);
            }
        }
        for gap in (2..stretches.len().saturating_sub(1)).step_by(2) {
            chosen[gap] |= is_small(gap) && chosen[gap - 1] && chosen[gap + 1];
        }
        let both = Vec::from_iter(stretches.iter().zip(chosen));
        let ranges = both.split(|(_, is_chosen)| !is_chosen).filter_map(|some| {
            Some(KeyRange { start: some.first()?.0.range.start.clone(), end: some.last()?.0.range.end.clone() })
        });
        ranges.collect()
    }
}

fn stretches(pieces: &[Arc<Piece>]) -> Vec<Stretch<'_>> {
    let (mut stretches, mut rest, mut start) = (Vec::new(), pieces, Some(Vec::new()));
    while let [first, ..] = rest {
        let (mut last, mut count) = (first.last_key(), 0);
        while let Some(next) = rest.get(count).filter(|next| &next.from[..] <= last) {
            (last, count) = (last.max(next.last_key()), count + 1);
        }
        // No key begins with another, so none lies between the last and this.
        let end = key::successor(last);
        let gap = KeyRange { start: start.expect("a later key follows"), end: Some(first.from.clone()) };
        stretches.push(Stretch { range: gap, pieces: &[] });
        stretches
            .push(Stretch { range: KeyRange { start: first.from.clone(), end: end.clone() }, pieces: &rest[..count] });
        (rest, start) = (&rest[count..], end);
    }
    stretches.extend(start.map(|start| Stretch { range: KeyRange { start, end: None }, pieces: &[] }));
    stretches
}

impl Stretch<'_> {
    fn bytes(&self) -> u64 {
        total_bytes(self.pieces)
    }

    /// Of pieces that hold markers or earlier versions, which no reader may need any longer.
    fn bytes_kept_for(&self, oldest: Lsn) -> u64 {
        let is_due =
            |piece: &Piece| !piece.summary().is_plain && !piece.is_final && piece.summary().committed_by <= oldest;
        self.pieces.iter().filter(|piece| is_due(piece)).map(|piece| piece.bytes()).sum()
    }
}

/// The least that must be taken from the pieces, which are in the order of their first keys, for none to overlap.
fn overlap_bytes(pieces: &[Arc<Piece>]) -> u64 {
    // The most that can stay of the pieces from each one on.
    let mut staying = vec![0; pieces.len() + 1];
    for (index, piece) in pieces.iter().enumerate().rev() {
        let next = pieces.partition_point(|later| &later.from[..] <= piece.last_key());
        staying[index] = staying[index + 1].max(piece.bytes() + staying[next]);
    }
    total_bytes(pieces) - staying[0]
}

fn total_bytes(pieces: &[Arc<Piece>]) -> u64 {
    pieces.iter().map(|piece| piece.bytes()).sum()
}

/// Of the `others` in a job's range, those that lie beneath its `own` pieces, if it is better to trim
/// those than to fold them all. `engine_bytes` are in the job's range, and a trim leaves them.
pub fn pieces_to_trim(
    own: &[Arc<Piece>],
    others: impl Iterator<Item = Arc<Piece>>,
    estimate: &GarbageEstimate,
    engine_bytes: u64,
    segment_bytes: u64,
) -> Option<Vec<Arc<Piece>>> {
    let bytes = total_bytes(own);
    let unfit: u64 = own.iter().filter(|piece| !piece.summary().is_plain).map(|piece| piece.bytes()).sum();
    let is_large = bytes >= TRIMMING_SEGMENTS_MIN * segment_bytes;
    let is_tidy = (unfit + overlap_bytes(own) + engine_bytes) * EFFORT_MAX <= bytes;
    if !is_large || !is_tidy || 2 * estimate.replaced_bytes < estimate.written_bytes {
        return None;
    }
    let last = own.iter().map(|piece| *piece.summary().positions.end()).max()?;
    let beneath = Vec::from_iter(others.filter(|piece| *piece.summary().positions.start() < last));
    let versions = |pieces: &[Arc<Piece>]| pieces.iter().map(|piece| piece.summary().versions).sum::<u64>();
    (!beneath.is_empty() && 100 * versions(own) >= REPLACED_PERCENT_MIN * versions(&beneath)).then_some(beneath)
}

fn run_bytes(pieces: &[Arc<Piece>]) -> BTreeMap<Run, u64> {
    let mut runs = BTreeMap::new();
    pieces.iter().for_each(|piece| *runs.entry(piece.run).or_default() += piece.bytes());
    runs
}

/// The small pieces, if there are many. Those of a run of several have been merged already, and are as large as they can be.
pub fn pieces_to_join(mut pieces: Vec<Arc<Piece>>, segment_bytes: u64) -> Option<Vec<Arc<Piece>>> {
    let runs = run_bytes(&pieces);
    pieces.retain(|piece| piece.bytes() < segment_bytes / SMALL_SHARE && runs[&piece.run] == piece.bytes());
    (pieces.len() >= 2 * SMALL_IN_A_ROW).then_some(pieces)
}

/// Plans merges for wherever more than `depth_max` runs overlap. Each merge takes the pieces of the
/// smallest runs there, of at most `runs_max` runs and never of the largest. No two share a run.
/// `pieces` are in the order of their first ranks.
pub fn merges(pieces: &[Arc<Piece>], depth_max: usize, runs_max: usize) -> Vec<Vec<Arc<Piece>>> {
    let peaks = peaks(pieces, depth_max);
    if peaks.is_empty() {
        return Vec::new();
    }
    let (bytes, mut merge_of_run, mut merges) = (run_bytes(pieces), BTreeMap::new(), Vec::new());
    sweep(pieces, |index, runs| {
        if !peaks.contains(&index) {
            return;
        }
        let mut runs = Vec::from_iter(runs.keys().copied().filter(|run| !merge_of_run.contains_key(run)));
        runs.sort_by_key(|run| bytes[run]);
        let mut depth = runs.len();
        runs.pop();
        for candidates in runs.chunks(runs_max) {
            let count = count_of_like_size(candidates.iter().map(|run| bytes[run]));
            if depth <= depth_max || count < 2 {
                break;
            }
            merge_of_run.extend(candidates[..count].iter().map(|&run| (run, merges.len())));
            merges.push(Vec::new());
            depth -= count - 1;
            if count < runs_max {
                break;
            }
        }
    });
    for piece in pieces {
        if let Some(&merge) = merge_of_run.get(&piece.run) {
            merges[merge].push(piece.clone());
        }
    }
    merges
}

/// How many of these ascending sizes to merge. A run that outweighs all the smaller ones is left
/// for later, or it would be rewritten again and again.
fn count_of_like_size(sizes: impl Iterator<Item = u64>) -> usize {
    let mut smaller = 0;
    let is_small = |&(index, bytes): &(usize, u64)| {
        let outweighs = index >= 2 && bytes > smaller;
        smaller += bytes;
        !outweighs
    };
    sizes.enumerate().take_while(is_small).count()
}

/// For each range of keys in which more than `depth_max` runs overlap, the index of the piece at
/// whose start most do.
fn peaks(pieces: &[Arc<Piece>], depth_max: usize) -> BTreeSet<usize> {
    let (mut peaks, mut peak, mut peak_depth) = (BTreeSet::new(), None, depth_max);
    sweep(pieces, |index, runs| {
        if runs.len() > peak_depth {
            (peak, peak_depth) = (Some(index), runs.len());
        } else if runs.len() <= depth_max {
            peaks.extend(peak.take());
            peak_depth = depth_max;
        }
    });
    peaks.extend(peak);
    peaks
}

/// Calls `visit` with each piece's index, and with how many pieces of each run lie over its start.
fn sweep(pieces: &[Arc<Piece>], mut visit: impl FnMut(usize, &BTreeMap<Run, usize>)) {
    let (mut ends, mut runs) = (BinaryHeap::new(), BTreeMap::new());
    for (index, piece) in pieces.iter().enumerate() {
        while let Some(&Reverse((end, run))) = ends.peek()
            && end < piece.first_rank()
        {
            ends.pop();
            if let Some(count @ 2..) = runs.remove(&run) {
                runs.insert(run, count - 1);
            }
        }
        ends.push(Reverse((piece.last_rank(), piece.run)));
        *runs.entry(piece.run).or_insert(0) += 1;
        visit(index, &runs);
    }
}
