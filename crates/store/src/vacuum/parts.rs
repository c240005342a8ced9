//! Runs a [`Rewrite`] on several threads, each of which takes a range of keys.
//!
//! A piece can lose only its first keys, so a rewrite's steps must take effect in key order. But
//! nearly all of a step's work is to read its inputs and write its files, and nobody sees that. So
//! *folders* prepare consecutive *parts* at once, and the vacuum commits their steps in order:
//!
//! ```text
//! keys     | committed | part 1: folder A | part 2: folder B | part 3: folder C | not yet begun
//!                      ^ every input is cut off here
//! ```
//!
//! Every state that a reader or a crash can see is one that a single thread would pass through.
//! Files that were prepared and never named are removed, here or at the next start.
//!
//! A part holds one of the store's folders until it is committed,
//! which bounds memory across all rewrites. A rewrite waits for a folder only while it holds none,
//! so rewrites never wait for one another in a circle.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use freshet_env::{Env, Priority, Task};
use freshet_types::{Fault, KeyRange};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::fold::{OVERHEAD_BYTES, Rewrite, Step};
use super::{SLICE_BYTES, TOMBSTONES_MAX, step};
use crate::layout;
use crate::readers::Bounds;
use crate::segments::PieceTree;
use crate::shared::{Shared, TaskAccess};

/// About how many segments a part writes. Its last one is half full on average.
const PART_SEGMENTS: u64 = 8;
/// Borders are only estimates. A folder stops after so many steps, and goes on once they are committed.
const STEPS_MAX: usize = 32;
/// It also stops once the keys that its steps will delete from the engine weigh this part of a segment.
const DELETIONS_SHARE: u64 = 4;
/// Files are removed in the middle of a rewrite once they weigh as much as this many segments.
const UNNAMED_SEGMENTS_MAX: u64 = 16;

/// Does all of the rewrite. If it fails, the steps that it has committed stay.
pub async fn run(access: &TaskAccess, bounds: &Bounds, mut rewrite: Rewrite) -> Result<(), Fault> {
    let (env, folders, segment_bytes) = access.with(|shared| {
        let manifest = &shared.engine.manifest;
        Ok((manifest.env.clone(), manifest.folders.clone(), manifest.segment_bytes))
    })?;
    let part_bytes = PART_SEGMENTS * segment_bytes;
    let mut tombstones = Tombstones { from: rewrite.rest.start.clone(), end: rewrite.rest.end.clone(), count: 0 };
    let (mut parts, mut unassigned) = (VecDeque::new(), Some(rewrite.rest.start.clone()));
    while !rewrite.rest.is_empty() {
        while let Some(start) = unassigned.clone() {
            // Near a full disk, the room is left to the first part, whose commit frees some.
            let has_room = || env.room.check_fits((parts.len() as u64 + 1) * part_bytes).is_ok();
            let folder =
                if parts.is_empty() { Some(folders.take().await) } else { folders.try_take().filter(|_| has_room()) };
            let Some(folder) = folder else { break };
            let rest = KeyRange { start, end: rewrite.rest.end.clone() };
            unassigned = (folders.count > 1).then(|| border(&rewrite.pieces, &rest, part_bytes)).flatten();
            parts.push_back(Part::begin(&env, access, bounds, rewrite.part(rest.start, unassigned.clone()), folder));
        }

        let Part { border, prepared, _task } = parts.pop_front().expect("the rest has a part");
        let mut prepared = prepared.await.map_err(|_| Fault::Stopping)?;
        while !prepared.unnamed.steps.is_empty() {
            step(access, |shared| {
                let next = prepared.unnamed.steps.pop_front().expect("there is a step");
                tombstones.count += rewrite.commit(shared, next)?;
                tombstones.compact_if_due(shared, &rewrite)?;
                let manifest = &shared.engine.manifest;
                let is_due = manifest.unnamed_bytes() >= UNNAMED_SEGMENTS_MAX * segment_bytes;
                if is_due { manifest.remove_unnamed(&*shared.engine.rows) } else { Ok(()) }
            })
            .await?;
        }
        prepared.outcome?;
        if !rewrite.rest.is_empty() && border.as_ref() != Some(&rewrite.rest.start) {
            let rest_of_part = rewrite.part(rewrite.rest.start.clone(), border);
            parts.push_front(Part::begin(&env, access, bounds, rest_of_part, prepared.folder));
        }
    }
    Ok(())
}

/// A key within `rest` and after its start, before which the pieces hold about `bytes` as a fold
/// weighs them. It is `None` if all of `rest` holds less.
fn border(pieces: &PieceTree, rest: &KeyRange, bytes: u64) -> Option<Vec<u8>> {
    // Each key of a summary stands for the versions between it and the key before.
    let (mut pieces, mut samples) = (pieces.overlapping(rest).peekable(), BinaryHeap::<Reverse<(Vec<u8>, u64)>>::new());
    let mut passed = 0;
    loop {
        while let Some(piece) =
            pieces.next_if(|piece| samples.peek().is_none_or(|Reverse((key, _))| piece.from <= *key))
        {
            let summary = piece.summary();
            let weight =
                (summary.row_bytes + summary.versions * OVERHEAD_BYTES as u64) / (summary.keys.len() as u64 - 1);
            let ahead = summary.keys[1..].iter().filter(|&key| *key > rest.start && *key >= piece.from);
            samples.extend(ahead.map(|key| Reverse((key.clone(), weight))));
        }
        let Reverse((key, weight)) = samples.pop()?;
        passed += weight;
        if passed >= bytes {
            // A small remainder goes with this part.
            let is_last =
                pieces.peek().is_none() && samples.iter().map(|Reverse((_, weight))| weight).sum::<u64>() < bytes / 2;
            return Some(key).filter(|key| rest.contains(key) && !is_last);
        }
    }
}

/// A range of keys that a folder is working on. Dropping it stops the folder.
struct Part {
    /// Where the next part begins.
    border: Option<Vec<u8>>,
    prepared: oneshot::Receiver<Prepared>,
    _task: Task,
}

/// What a folder hands back. It may have stopped before its part's end.
struct Prepared {
    unnamed: UnnamedSteps,
    /// A fault comes after the steps, which are sound.
    outcome: Result<(), Fault>,
    folder: OwnedSemaphorePermit,
}

/// Steps that have yet to be committed. Dropping them removes their files.
struct UnnamedSteps {
    access: TaskAccess,
    steps: VecDeque<Step>,
}

impl Drop for UnnamedSteps {
    fn drop(&mut self) {
        // Once access is revoked, the directory and these numbers may belong to another store.
        _ = self.access.with(|shared| {
            self.steps.iter().for_each(|step| step.discard(&shared.engine.manifest));
            Ok(())
        });
    }
}

impl Part {
    fn begin(env: &Env, access: &TaskAccess, bounds: &Bounds, part: Rewrite, folder: OwnedSemaphorePermit) -> Part {
        let (border, bounds, (done, prepared)) = (part.border.clone(), bounds.clone(), oneshot::channel());
        let unnamed = UnnamedSteps { access: access.clone(), steps: VecDeque::new() };
        let work = async move {
            // Kept in one value, so that a folder that is stopped removes its files before it is free.
            let mut prepared = Prepared { unnamed, outcome: Ok(()), folder };
            prepared.outcome = prepare(part, &bounds, &mut prepared.unnamed).await;
            _ = done.send(prepared);
            Ok(())
        };
        Part { border, prepared, _task: env.spawn("store-fold", Priority::Bulk, work) }
    }
}

async fn prepare(
    mut part: Rewrite,
    bounds: &Bounds,
    UnnamedSteps { access, steps }: &mut UnnamedSteps,
) -> Result<(), Fault> {
    let (mut deletion_bytes, mut is_full) = (0, false);
    while !part.rest.is_empty() && !is_full {
        step(access, |shared| {
            let manifest = &shared.engine.manifest;
            manifest.env.room.check()?;
            let step = part.prepare(shared, bounds)?;
            deletion_bytes += step.deletion_bytes() as u64;
            steps.push_back(step);
            is_full = steps.len() == STEPS_MAX || deletion_bytes > manifest.segment_bytes / DELETIONS_SHARE;
            Ok(())
        })
        .await?;
    }
    Ok(())
}

/// What a rewrite has deleted from the engine since it last compacted that. Scans would step over it.
struct Tombstones {
    from: Vec<u8>,
    /// The end of the rewrite's range.
    end: Option<Vec<u8>>,
    count: usize,
}

impl Tombstones {
    fn compact_if_due(&mut self, shared: &Shared, rewrite: &Rewrite) -> Result<(), Fault> {
        let (rows, is_done) = (&shared.engine.rows, rewrite.rest.is_empty());
        let end = if is_done { self.end.clone() } else { Some(rewrite.rest.start.clone()) };
        let span = layout::span(rewrite.table, &KeyRange { start: self.from.clone(), end });
        if self.count >= TOMBSTONES_MAX && (is_done || rows.span_bytes(&span) >= SLICE_BYTES) {
            rows.compact(&span)?;
            (self.from, self.count) = (rewrite.rest.start.clone(), 0);
        }
        Ok(())
    }
}
