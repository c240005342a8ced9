//! Rewrites some of a table's segments as one run, a segment at a time.
//!
//! A *merge* takes segments alone, and drops only what is void. A *trim* is a merge that also drops what one later
//! transaction has replaced: it reads the keys of that one's segments, and leaves them as they are. A *fold* takes all that
//! is committed in a range of keys, from the engine too, and so may drop every kind of garbage.
//!
//! A step is *prepared* first: its versions are read, and its files written. That may happen [ahead](super::parts) of
//! earlier steps. Then it is *committed* in four writes, and after any of them, or after a crash, every snapshot shows
//! what it did before:
//!
//! 1. The engine loses the versions beneath delete markers that are about to go.
//! 2. One edit names the new segments, and cuts the keys that they cover off the old ones.
//! 3. The engine loses the versions that have moved, and its garbage.
//! 4. The engine loses those delete markers.
//!
//! A step ends between two rows, and one row may have any number of versions. Those that do not fit in memory are
//! written out meanwhile, as further segments, and what they have made garbage in the engine goes at once.

use std::cmp::Ordering;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use freshet_segments::{Head, Version};
use freshet_types::partial::{PartialRow, RowAssembler};
use freshet_types::{Fault, KeyRange, Lsn, Op, TableId, Xid};

use crate::combine::Count;
use crate::engine::{Access, Batch};
use crate::garbage::{Collector, Disposition, VersionsSeen};
use crate::indexer::index_ahead;
use crate::layout::{self, Origin, Stored};
use crate::readers::Bounds;
use crate::segments::{Allowance, Edit, Manifest, Merge, Piece, PieceTree, Run, fits_in_segment, rank};
use crate::shared::Shared;
use crate::transactions::{StatusLookup, VersionStatus};

/// What a version that waits to be written, or to be deleted, takes in memory beyond its key and row.
pub const OVERHEAD_BYTES: usize = 96;
/// A step that finds mostly garbage ends once it has passed over as many versions as a segment has bytes, over this.
const BYTES_FOR_A_VERSION_PASSED: usize = 16;
/// A row is divided among segments only once it has so many versions in one, and those weigh this part of a segment.
const DIVIDED_VERSIONS_MIN: usize = 4;
const DIVIDED_SHARE: usize = 4;
/// However small segments are, or however heavy their cursors, this many are merged at a time.
pub const DEPTH_MIN: usize = 4;

/// What a step may keep of its inputs' pages.
pub fn cursors_bytes_max(manifest: &Manifest) -> usize {
    2 * manifest.segment_bytes as usize
}

pub struct Rewrite {
    pub table: TableId,
    /// What is left of the inputs, all of which lie within `rest`, and of the pieces of `above`.
    pub pieces: PieceTree,
    /// For a trim: the transaction whose pieces are read, and stay as they are.
    pub above: Option<Xid>,
    pub rest: KeyRange,
    /// If so, the inputs are all the pieces in the range that have committed by the horizon.
    pub is_fold: bool,
    /// If so, their versions are given their commits, and no longer name their transactions.
    pub is_committed: bool,
    pub run: Run,
    /// For a [part](Rewrite::part) of a rewrite: the key at which the next part begins, and `rest` ends.
    pub border: Option<Vec<u8>>,
}

/// A step that has been prepared. Nothing that it has done shows yet.
pub struct Step {
    /// In files, and not yet named.
    written: Vec<Piece>,
    deletions: Deletions,
    /// The key at which the next step begins, unless the rewrite ends here.
    next: Option<Vec<u8>>,
}

impl Step {
    /// The memory in which the step keeps the keys that it will delete from the engine.
    pub fn deletion_bytes(&self) -> usize {
        self.deletions.memory_bytes()
    }

    /// Removes the files of a step that will never be committed.
    pub fn discard(&self, manifest: &Manifest) {
        manifest.discard(&self.written);
    }
}

/// The versions for one new segment.
#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    versions: Vec<Kept>,
}

struct Kept {
    key: Range<usize>,
    row: Range<usize>,
    position: Lsn,
    origin: Origin,
    op: Op,
}

/// What leaves the engine, by the writes of a step.
#[derive(Default)]
struct Deletions {
    beneath_markers: Batch,
    versions: Batch,
    markers: Batch,
    /// Goes with `versions`, but may go at any time.
    garbage: Batch,
    /// How many have gone early.
    done: usize,
}

/// What the versions of one row have shown so far.
#[derive(Default)]
struct Row {
    prefix: Vec<u8>,
    /// The first of its versions in the output.
    first: usize,
    is_beneath_marker: bool,
    /// A committed version that someone may need stays in the engine, or has been written out.
    is_split: bool,
    /// In a table with no key: the lowest version so far that counts, if it could go into a segment.
    single: Option<Single>,
}

/// An increment, or a total of one, that every reader sees and beneath which nothing can still be written. If it is
/// its row's lowest version, it is as good as an insert. Other counted versions stay in the engine.
struct Single {
    engine_key: Vec<u8>,
    position: Lsn,
    commit: Lsn,
    row: Vec<u8>,
}

impl Rewrite {
    /// A copy that prepares the steps from `start` to `border`, or with no border to the end.
    pub fn part(&self, start: Vec<u8>, border: Option<Vec<u8>>) -> Rewrite {
        let rest = KeyRange { start, end: border.clone().or_else(|| self.rest.end.clone()) };
        Rewrite { pieces: self.pieces.clone(), rest, border, ..*self }
    }

    /// Prepares the first step of `rest`, which usually writes one segment, and takes its keys off
    /// `rest`. `bounds` are the same at each step.
    pub fn prepare(&mut self, shared: &Shared, bounds: &Bounds) -> Result<Step, Fault> {
        let manifest = &shared.engine.manifest;
        let moves_filled = shared.visibility.moves_filled();
        let oldest = bounds.held_at(moves_filled.get(&self.table).copied().unwrap_or(Lsn::MAX)).oldest();
        let statuses = || StatusLookup::new(shared.visibility.transactions.load());
        let collector = Collector::new(statuses(), bounds.clone(), moves_filled, VersionsSeen::All);
        let mut reading = Reading {
            statuses: statuses(),
            collector: (self.is_fold || self.above.is_some()).then_some(collector),
            horizon: bounds.horizon,
            oldest,
            settled_below: if self.is_fold { shared.metadata_writer().settled_below(bounds) } else { Lsn::ZERO },
            output: Output::default(),
            written: Vec::new(),
            deletions: Deletions::default(),
            row: Row::default(),
        };
        let next = manifest.damage.note(reading.read(shared, self));
        let next = next.and_then(|next| reading.write_out(shared, self).map(|()| next));
        let next = next.inspect_err(|_| manifest.discard(&reading.written))?;
        self.move_to(next.clone());
        Ok(Step { written: reading.written, deletions: reading.deletions, next })
    }

    /// Commits a step that a part has prepared from the start of `rest`. Returns how many versions
    /// have left the engine.
    pub fn commit(&mut self, shared: &Shared, Step { written, deletions, next }: Step) -> Result<usize, Fault> {
        let (rows, manifest) = (&*shared.engine.rows, &shared.engine.manifest);
        let Deletions { beneath_markers, versions, markers, garbage, done } = deletions;
        assert!(written.iter().all(|piece| piece.from >= self.rest.start), "steps are committed in key order");
        let mut edit = Edit { named: written, ..Edit::default() };
        self.cut_inputs(next, &mut edit);
        let deleted = done + beneath_markers.len() + versions.len() + markers.len() + garbage.len();
        let delete = |batch: Batch| if batch.is_empty() { Ok(()) } else { rows.write(batch) };
        delete(beneath_markers)?;
        manifest.edit(rows, self.table, edit)?;
        let moved = versions.len();
        [garbage, versions, markers].into_iter().try_for_each(delete)?;
        shared.indexes.note_folded(self.table, moved as u64);
        Ok(deleted)
    }

    /// Takes the keys before `next` off the inputs and off the rest. With no `next`, nothing is left.
    fn cut_inputs(&mut self, next: Option<Vec<u8>>, edit: &mut Edit) {
        for piece in self.pieces.overlapping(&KeyRange { start: Vec::new(), end: next.clone() }) {
            let is_input = self.above.is_none() || piece.summary().staged_by != self.above;
            match next.as_ref().filter(|next| piece.last_key() >= &next[..]) {
                Some(next) if is_input => {
                    let rest = Piece { from: next.clone(), ..Piece::clone(&piece) };
                    self.pieces.remove(&piece);
                    self.pieces.insert(Arc::new(rest.clone()));
                    edit.named.push(rest);
                }
                Some(_) => {}
                None => {
                    self.pieces.remove(&piece);
                    edit.unnamed.extend(is_input.then_some(piece.number));
                }
            }
        }
        self.move_to(next);
    }

    fn move_to(&mut self, next: Option<Vec<u8>>) {
        self.rest = match next {
            Some(start) => KeyRange { start, end: self.rest.end.take() },
            None => KeyRange { start: Vec::new(), end: Some(Vec::new()) },
        };
    }
}

/// The reading half of one step.
struct Reading {
    statuses: StatusLookup,
    collector: Option<Collector>,
    horizon: Lsn,
    /// No reader of this table is before this commit.
    oldest: Lsn,
    /// No version is yet to be written below this position.
    settled_below: Lsn,
    output: Output,
    /// In files, and not yet named.
    written: Vec<Piece>,
    deletions: Deletions,
    row: Row,
}

impl Reading {
    /// Reads whole rows until it has enough for a segment. Returns the key at which the next step begins.
    fn read(&mut self, shared: &Shared, rewrite: &Rewrite) -> Result<Option<Vec<u8>>, Fault> {
        let (span, budget) =
            (layout::span(rewrite.table, &rewrite.rest), shared.engine.manifest.segment_bytes as usize);
        let mut engine = rewrite.is_fold.then(|| shared.engine.rows.cursor(Access::Bulk(&span.end)));
        engine.iter_mut().for_each(|cursor| cursor.seek(&span.start));
        let mut merge = Merge::new(Allowance::new(cursors_bytes_max(&shared.engine.manifest) as u64));
        merge.seek(rewrite.pieces.overlapping(&rewrite.rest), &rewrite.rest.start)?;
        let mut passed = 0;
        loop {
            let entry = engine.as_ref().map(|cursor| cursor.entry()).transpose()?.flatten();
            let stored = entry.map(Stored::decode).transpose()?;
            // Rows that were read with a wrong guess at their key may have keys that begin with others', which the engine
            // orders differently. Their table is about to be replaced by a copy, and they stay where they are.
            let reached = self.row.prefix.get(layout::TABLE_BYTES..).unwrap_or(&rewrite.rest.start);
            if stored.is_some_and(|stored| stored.key() < reached) {
                engine.iter_mut().for_each(|cursor| cursor.step());
                continue;
            }
            let (order, head) = match (stored.as_ref().map(Stored::head), merge.head()) {
                (None, None) => return self.end_row(rewrite).map(|()| rewrite.border.clone()),
                (Some(ours), Some(theirs)) if rank(&ours) >= rank(&theirs) => (rank(&ours).cmp(&rank(&theirs)), theirs),
                (None, Some(theirs)) => (Ordering::Greater, theirs),
                (Some(ours), _) => (Ordering::Less, ours),
            };
            if self.row.prefix.get(layout::TABLE_BYTES..) != Some(head.key) {
                self.end_row(rewrite)?;
                if rewrite.border.as_deref().is_some_and(|border| head.key >= border) {
                    return Ok(rewrite.border.clone());
                }
                if self.memory_bytes().max(passed * BYTES_FOR_A_VERSION_PASSED) >= budget || !self.written.is_empty() {
                    return Ok(Some(head.key.to_vec()));
                }
                self.row.begin(rewrite.table, head.key, self.output.versions.len());
            } else if self.memory_bytes() >= budget {
                self.make_room(shared, rewrite, budget / DIVIDED_SHARE)?;
            }
            let Head { position, origin, op, .. } = head;
            let engine_key = entry.map(|(key, _)| key).filter(|_| order.is_le());
            match stored.filter(|_| order.is_lt()) {
                Some(stored) => {
                    self.take(rewrite, (position, origin, op), engine_key, &mut Place::Engine(stored.row))?
                }
                None => self.take(rewrite, (position, origin, op), engine_key, &mut Place::Segment(&mut merge))?,
            }
            engine.iter_mut().filter(|_| order.is_le()).for_each(|cursor| cursor.step());
            if order.is_ge() {
                merge.step()?;
            }
            passed += 1;
        }
    }

    /// In the middle of a row. Less than `bytes_min` is not worth a write.
    fn make_room(&mut self, shared: &Shared, rewrite: &Rewrite, bytes_min: usize) -> Result<(), Fault> {
        let Deletions { beneath_markers, garbage, done, .. } = &mut self.deletions;
        for batch in [beneath_markers, garbage].into_iter().filter(|batch| weight(batch) > bytes_min) {
            *done += batch.len();
            shared.engine.rows.write(take(batch))?;
        }
        let of_row = &self.output.versions[self.row.first..];
        let bytes = |first: &Kept| self.output.bytes.len() - first.key.start + of_row.len() * OVERHEAD_BYTES;
        if of_row.len() >= DIVIDED_VERSIONS_MIN && bytes(&of_row[0]) >= bytes_min {
            shared.engine.manifest.env.room.check()?;
            self.write_out(shared, rewrite)?;
            (self.row.first, self.row.is_split) = (0, true);
        }
        Ok(())
    }

    fn write_out(&mut self, shared: &Shared, rewrite: &Rewrite) -> Result<(), Fault> {
        if !self.output.versions.is_empty() {
            let versions = self.output.versions();
            let mut piece = shared.engine.manifest.write(rewrite.table, Some(rewrite.run), &versions)?;
            if !rewrite.is_fold && rewrite.above.is_none() {
                piece = shared.engine.manifest.list_if_deep(piece, &versions);
            }
            index_ahead(shared, &piece, &versions, |_| true);
            self.written
                .push(Piece { is_final: rewrite.is_fold && piece.summary().committed_by <= self.oldest, ..piece });
            self.output.truncate(0);
        }
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.output.bytes.len() + self.output.versions.len() * OVERHEAD_BYTES + self.deletions.memory_bytes()
    }

    /// Decides where one version goes. `engine_key` is given if the engine has it, whether or not a segment has too.
    #[inline]
    fn take(
        &mut self,
        rewrite: &Rewrite,
        (position, origin, op): (Lsn, Origin, Op),
        engine_key: Option<&[u8]>,
        place: &mut Place,
    ) -> Result<(), Fault> {
        // The collector looks into no whole row, so one that is garbage is never decoded.
        let row = if matches!(op, Op::Insert | Op::Update | Op::Copied) { &[] } else { place.row()? };
        let version = Stored { prefix: &self.row.prefix, position, origin, op, row };
        let status = self.statuses.of(&version);
        let disposition = match &mut self.collector {
            Some(collector) => collector.disposition(&version),
            None if status == VersionStatus::Void => Disposition::Void,
            None => Disposition::Keep,
        };
        if rewrite.above.is_some_and(|xid| origin == Origin::Staged(xid)) {
            return Ok(());
        }
        let commit = status.commit_by(self.horizon);
        let deletions = match disposition {
            // Only a fold sees all that lies beneath a marker.
            Disposition::SpentMarker if rewrite.is_fold => {
                self.row.is_beneath_marker = true;
                &mut self.deletions.markers
            }
            Disposition::Void | Disposition::Shadowed if self.row.is_beneath_marker => {
                &mut self.deletions.beneath_markers
            }
            Disposition::Void | Disposition::Shadowed => &mut self.deletions.garbage,
            // A write of it may be in flight, and the vacuum comes back for it.
            Disposition::Held(_) if status == VersionStatus::Void => return Ok(()),
            Disposition::Keep | Disposition::Marker(_) | Disposition::SpentMarker | Disposition::Held(_) => {
                self.row.single = None;
                if op.is_counted()
                    && let Ok((1, row)) = Count::decode(&version)
                    && let Some((engine_key, commit)) = engine_key.zip(commit.filter(|&at| at <= self.oldest))
                    && position < self.settled_below
                    && fits_in_segment(rewrite.table, Op::Insert, row)
                {
                    self.row.single =
                        Some(Single { engine_key: engine_key.to_vec(), position, commit, row: row.to_vec() });
                }
                if matches!(place, Place::Engine(row) if commit.is_none() || !fits_in_segment(rewrite.table, op, row)) {
                    self.row.is_split |= commit.is_some();
                    return Ok(());
                }
                let origin = match rewrite.is_committed {
                    true => Origin::Committed(commit.expect("these pieces have committed by the horizon")),
                    false => origin,
                };
                self.output
                    .push(Head { key: &self.row.prefix[layout::TABLE_BYTES..], position, origin, op }, place.row()?);
                &mut self.deletions.versions
            }
        };
        engine_key.inspect(|key| deletions.delete(key));
        Ok(())
    }

    /// If every reader sees a partial version, it takes the values that it lacks from those beneath, which then go.
    fn end_row(&mut self, &Rewrite { table, is_fold, .. }: &Rewrite) -> Result<(), Fault> {
        if let Some(Single { engine_key, position, commit, row }) = self.row.single.take() {
            let key = &self.row.prefix[layout::TABLE_BYTES..];
            self.output.push(Head { key, position, origin: Origin::Committed(commit), op: Op::Insert }, &row);
            self.deletions.versions.delete(&engine_key);
        }
        let Output { bytes, versions } = &self.output;
        let [newest, earlier @ ..] = &versions[self.row.first..] else { return Ok(()) };
        let is_for_all = matches!(newest.origin, Origin::Committed(at) if at <= self.oldest);
        if newest.op != Op::Partial || !is_for_all || self.row.is_split || !is_fold {
            return Ok(());
        }
        let decode = |kept: &Kept| PartialRow::decode(kept.op, &bytes[kept.row.clone()]);
        let mut assembler = RowAssembler::new(decode(newest)?);
        for kept in earlier.iter().take_while(|kept| kept.op != Op::Delete) {
            if assembler.fill_from(&decode(kept)?).is_err() {
                return Ok(());
            }
        }
        let whole = assembler.is_whole().then(|| assembler.finish());
        if let Some(row) = whole.filter(|row| fits_in_segment(table, Op::Update, row)) {
            let key = &self.row.prefix[layout::TABLE_BYTES..];
            let head = Head { key, position: newest.position, origin: newest.origin, op: Op::Update };
            self.output.truncate(self.row.first);
            self.output.push(head, &row);
        }
        Ok(())
    }
}

impl Deletions {
    fn memory_bytes(&self) -> usize {
        [&self.beneath_markers, &self.versions, &self.markers, &self.garbage].map(weight).iter().sum()
    }
}

fn weight(deletions: &Batch) -> usize {
    deletions.bytes() + deletions.len() * OVERHEAD_BYTES / 3
}

/// Where a version's row is to be had.
enum Place<'a> {
    Engine(&'a [u8]),
    Segment(&'a mut Merge),
}

impl Place<'_> {
    #[inline]
    fn row(&mut self) -> Result<&[u8], Fault> {
        match self {
            Place::Engine(row) => Ok(row),
            Place::Segment(merge) => merge.row(),
        }
    }
}

impl Row {
    fn begin(&mut self, table: TableId, key: &[u8], first: usize) {
        self.prefix.clear();
        self.prefix.extend(table.0.to_be_bytes());
        self.prefix.extend_from_slice(key);
        (self.first, self.is_beneath_marker, self.is_split) = (first, false, false);
    }
}

impl Output {
    #[inline]
    fn push(&mut self, Head { key, position, origin, op }: Head, row: &[u8]) {
        let [key, row] = [key, row].map(|part| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() - part.len()..self.bytes.len()
        });
        self.versions.push(Kept { key, row, position, origin, op });
    }

    fn truncate(&mut self, versions: usize) {
        self.bytes.truncate(self.versions[versions].key.start);
        self.versions.truncate(versions);
    }

    fn versions(&self) -> Vec<Version<'_>> {
        let version = |&Kept { ref key, ref row, position, origin, op }| Version {
            head: Head { key: &self.bytes[key.clone()], position, origin, op },
            row: &self.bytes[row.clone()],
        };
        self.versions.iter().map(version).collect()
    }
}
