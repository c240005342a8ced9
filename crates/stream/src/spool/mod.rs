//! A spool holds the chunks of one large transaction, from its first change until nobody needs them.
//!
//! Invariant: `origin <= synced <= progress`. What was received but not synced is fetched again after
//! a crash, unless it is [salvaged](Spool::salvage), and nothing else is.
//!
//! A cut moves no data. It costs one entry in the index and a read of the one chunk and page that it divides,
//! whatever it voids. The space goes back later, once that entry is synced.
//!
//! No lock that a reader or the commit lane takes is ever held across I/O.

mod bookmark;
mod files;
mod index;
mod running_sum;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use files::Files;
pub(crate) use files::{Reading, is_mark, owner};
use freshet_env::Env;
use freshet_net::status::TransactionStatus;
use freshet_types::{Checksum, Fault, Frame, FrameBuilder, Located, Lsn, Malformed, Progress, Record, Xid};
pub use index::Chunk;
pub(crate) use index::Entry;
use index::{Hole, Index, Place, Totals};
use parking_lot::Mutex;
use running_sum::RunningSum;

/// With this much unsynced, before compression, a spool asks for a checkpoint: a crash would cost that much again.
const SYNC_DUE_BYTES: u64 = 16 << 20;
/// The least and the most that is read of a chunk at a time. Between those it follows the size of segments, so that small
/// chunks too come in parts where those are tiny.
const PART_BYTES: (u64, u64) = (256, 512 << 10);
const PARTS_IN_SEGMENT: u64 = 4;
/// So many of the last chunks are in no page, since followers are likely to want them. This too is less where segments are tiny.
const UNPAGED_CHUNKS_MAX: u64 = 256;
const SEGMENT_BYTES_FOR_AN_UNPAGED_CHUNK: u64 = 1 << 10;
/// This much of a chunk that has arrived whole is copied, to go in one write with its header.
const COPIED_BYTES_MAX: usize = 2 << 20;

pub struct Spool {
    xid: Xid,
    files: Files,
    segment_bytes: u64,
    state: Mutex<State>,
    /// Where the transaction committed, and how far the spool then goes.
    pub(crate) commit: OnceLock<(Lsn, Progress)>,
    pub(crate) is_copy: AtomicBool,
    /// Held while appending. False once the spool is closed.
    appending: Mutex<bool>,
    /// Held while syncing. The size of the index file; `None` once closed, or once a sync has failed.
    syncing: Mutex<Option<u64>>,
    /// Held while the segments are synced, since only one of two syncs might learn of a failure. Whether one has failed.
    flushing: Mutex<bool>,
}

struct State {
    index: Index,
    synced: Lsn,
    /// How far the chunks' own bytes are durable, and how far they will be once the flush that is under way has ended.
    flushed: Lsn,
    flushing: Lsn,
    /// The chunks that the index file does not name yet.
    unsynced: Vec<Chunk>,
    unsynced_change_bytes: u64,
    /// Freed space, each with the position that must be synced before it is given back.
    holes: Vec<(Lsn, Hole)>,
}

impl State {
    fn unsynced_after(&self, position: Lsn) -> &[Chunk] {
        &self.unsynced[self.unsynced.partition_point(|chunk| chunk.progress.through <= position)..]
    }
}

/// What one call of [`Spool::append`] did.
#[derive(Default)]
pub(crate) struct Appended {
    pub stored_bytes: u64,
    pub change_bytes: u64,
    pub cuts: u64,
    pub made_sync_due: bool,
}

impl Spool {
    pub(crate) fn new(env: &Env, dir: &Path, xid: Xid, origin: Progress, segment_bytes: u64) -> Spool {
        let state = State {
            index: Index::new(origin),
            synced: origin.through,
            flushed: Lsn::ZERO,
            flushing: Lsn::ZERO,
            unsynced: vec![],
            unsynced_change_bytes: 0,
            holes: vec![],
        };
        Spool {
            xid,
            files: Files::new(env, dir, xid),
            segment_bytes,
            state: Mutex::new(state),
            commit: OnceLock::new(),
            is_copy: AtomicBool::new(false),
            appending: Mutex::new(true),
            syncing: Mutex::new(Some(0)),
            flushing: Mutex::new(false),
        }
    }

    /// Reads the index of a spool that an earlier run left, and that was synced through `promised`.
    pub(crate) fn recover(mut self, promised: Lsn) -> Result<Spool, Fault> {
        let (mut sure, mut end, mut holes) = (0, 0, Vec::new());
        let size = self.files.read_index(0..u64::MAX, |Entry { span: chunk, filed, .. }| {
            (sure, end) = (if chunk.progress.through <= promised { filed.end } else { sure }, filed.end);
            chunk.cuts_from.map_or(Ok(()), |from| self.unpage(from))?;
            let index = &mut self.state.lock().index;
            holes.extend(index.push(chunk));
            index.note_filed(&chunk, filed);
            index.make_pages(self.unpaged_chunks());
            Ok(())
        })?;
        let state = self.state.get_mut();
        holes.extend(state.index.trim(state.index.origin()));
        state.holes = holes.into_iter().map(|hole| (Lsn::ZERO, hole)).collect();
        state.synced = state.index.progress().through;
        if state.synced < promised {
            return Err(Fault::damaged(&self.files.index_path(), end)(Malformed("a spool's index has lost entries")));
        }
        if sure < size {
            self.files.settle_index(sure, end)?;
        }
        *self.syncing.get_mut() = Some(end);
        Ok(self)
    }

    pub fn xid(&self) -> Xid {
        self.xid
    }

    /// Whether the transaction is known to be part of a table's [copy](freshet_types::copy), for which no other commit
    /// waits. A restart may forget that.
    pub fn is_copy(&self) -> bool {
        self.is_copy.load(Relaxed)
    }

    /// Where the transaction committed, and how far its spool goes once it is whole.
    pub fn commit(&self) -> Option<(Lsn, Progress)> {
        self.commit.get().copied()
    }

    /// A reader that holds less than this cannot be served from here.
    pub fn origin(&self) -> Progress {
        self.state.lock().index.origin()
    }

    /// The origin that the spool would have if it were trimmed to `bytes`.
    pub(crate) fn origin_leaving(&self, bytes: u64) -> Progress {
        self.state.lock().index.origin_leaving(bytes)
    }

    /// Where it begins, if that is not with its transaction.
    pub(crate) fn late_origin(&self) -> Option<Lsn> {
        Some(self.origin().through).filter(|&origin| origin > Progress::none(self.xid).through)
    }

    pub fn progress(&self) -> Progress {
        self.state.lock().index.progress()
    }

    pub fn synced(&self) -> Lsn {
        self.state.lock().synced
    }

    pub fn stored_bytes(&self) -> u64 {
        self.state.lock().index.stored_bytes()
    }

    /// In memory.
    pub(crate) fn index_bytes(&self) -> u64 {
        self.state.lock().index.memory_bytes()
    }

    pub fn status(&self, staged_through: Lsn) -> TransactionStatus {
        let is_partial = self.late_origin().is_some();
        let state = self.state.lock();
        let totals = |chunk: Option<Chunk>| chunk.map(|chunk| chunk.totals).unwrap_or_default();
        let (all, staged) =
            (totals(state.index.last()), totals(state.index.before(staged_through).map(|entry| entry.span)));
        let cut_bytes = all.received.saturating_sub(all.surviving);
        TransactionStatus {
            xid: self.xid,
            received_bytes: all.received,
            staged_bytes: staged.received,
            cut_bytes,
            is_partial,
            staged_through,
        }
    }

    /// Has the next chunk for a reader that holds everything through `held`, skipping those that are cut.
    pub(crate) fn entry_after(&self, held: Lsn) -> Result<Option<Entry>, Trimmed> {
        let state = self.state.lock();
        if held < state.index.origin().through { Err(Trimmed) } else { Ok(state.index.after(held).cloned()) }
    }

    /// That chunk, which may take a read. `None` if the entry has been cut, trimmed or aborted since it was found.
    pub(crate) fn chunk_in(&self, entry: &Entry, held: Lsn) -> Result<Option<Chunk>, Fault> {
        if !entry.is_page() {
            return Ok(Some(entry.span));
        }
        match self.files.read_page(entry) {
            Err(_) if !self.state.lock().index.is_live(&entry.span) => Ok(None),
            parts => Ok(parts?.into_iter().map(|part| part.span).find(|chunk| chunk.progress.through > held)),
        }
    }

    /// Readies the index for a cut from `position`. Only whoever appends makes pages, so it stays so.
    fn unpage(&self, position: Lsn) -> Result<(), Fault> {
        let page = self.state.lock().index.before(position).filter(|entry| entry.is_page()).cloned();
        let Some(page) = page else { return Ok(()) };
        let parts = self.files.read_page(&page)?;
        self.state.lock().index.unpage(&page, parts);
        Ok(())
    }

    fn unpaged_chunks(&self) -> usize {
        (self.segment_bytes / SEGMENT_BYTES_FOR_AN_UNPAGED_CHUNK).clamp(1, UNPAGED_CHUNKS_MAX) as usize
    }

    /// Whether a later chunk has voided all of this one.
    pub fn has_cut(&self, chunk: &Chunk) -> bool {
        let index = &self.state.lock().index;
        index.origin().through <= chunk.start && !index.is_live(chunk)
    }

    /// `None` if the chunk has been cut, trimmed or aborted since it was found.
    pub fn read(&self, chunk: &Chunk) -> Result<Option<Frame>, Fault> {
        match self.files.read(chunk) {
            Err(_) if !self.state.lock().index.is_live(chunk) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// The same for the next part of a chunk, so that the reader never holds the whole of a wide row.
    pub(crate) fn read_on(&self, reading: &mut Reading) -> Result<Option<Bytes>, Fault> {
        match self.files.read_on(reading, self.part_bytes()) {
            Err(_) if !self.state.lock().index.is_live(&reading.chunk) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Adds whatever part of the chunk is new.
    pub(crate) fn append(&self, frame: Frame) -> Result<Appended, Fault> {
        let (open, held) = (self.appending.lock(), self.progress().through);
        if !*open || frame.end <= held {
            return Ok(Appended::default());
        }
        let frame = frame.after(held)?;
        let (head, tail) = frame.payload.split_at(frame.payload.len().min(COPIED_BYTES_MAX));
        self.add(frame.start..frame.end, &frame.records()?, || self.write(frame.start..frame.end, head, tail))
    }

    /// Makes a chunk of those that are new. If it ends in a long run, that is written from where it is.
    pub(crate) fn append_records(&self, records: &[Located]) -> Result<Appended, Fault> {
        let (open, held) = (self.appending.lock(), self.progress().through);
        let records = &records[records.partition_point(|located| located.start < held)..];
        let Some((last, others)) = records.split_last().filter(|_| *open) else { return Ok(Appended::default()) };
        let mut chunk = FrameBuilder::new(held);
        others.iter().for_each(|located| chunk.place(located));
        let (head, tail) = chunk.finish_in_two(last, self.part_bytes());
        self.add(held..last.end(), records, || self.write(held..last.end(), &head, &tail))
    }

    fn write(&self, positions: Range<Lsn>, head: &[u8], tail: &[u8]) -> Result<Place, Fault> {
        let last = self.state.lock().index.last();
        let (segment, offset) = match last.map(|chunk| chunk.place) {
            None => (0, 0),
            Some(place) if place.end() >= self.segment_bytes => (place.segment + 1, 0),
            Some(place) => (place.segment, place.end()),
        };
        self.files.write(segment, offset, positions, head, tail)
    }

    fn part_bytes(&self) -> usize {
        (self.segment_bytes / PARTS_IN_SEGMENT).clamp(PART_BYTES.0, PART_BYTES.1) as usize
    }

    /// Takes in the chunks that an earlier run wrote after its last sync, as far as they are whole and follow on.
    pub(crate) fn salvage(&self) -> Result<(), Fault> {
        let _appending = self.appending.lock();
        loop {
            let last = self.state.lock().index.last();
            let (segment, offset) = last.map_or((0, 0), |chunk| (chunk.place.segment, chunk.place.end()));
            // A run before that one may have left chunks too, of the same changes but divided differently.
            let follows_on = |segment, offset| {
                let Some((place, frame)) = self.files.find(segment, offset)? else { return Ok::<_, Fault>(false) };
                self.files.write_again(place)?;
                let held = self.progress().through;
                let add = |records: Vec<Located>| self.add(frame.start..frame.end, &records, || Ok(place)).is_ok();
                Ok(held <= frame.start && frame.start < frame.end && frame.records().is_ok_and(add))
            };
            if !follows_on(segment, offset)? && !follows_on(segment + 1, 0)? {
                return Ok(());
            }
        }
    }

    /// Checks a chunk against those before it, has it stored, and enters it in the index. `appending` must be held.
    fn add(
        &self,
        Range { start, end }: Range<Lsn>,
        records: &[Located],
        store: impl FnOnce() -> Result<Place, Fault>,
    ) -> Result<Appended, Fault> {
        let (held, last) = {
            let state = self.state.lock();
            (state.index.progress(), state.index.last())
        };
        let totals = last.map(|chunk| chunk.totals).unwrap_or_default();
        let (cuts_from, before) = match records.first().map(|first| &first.record) {
            Some(&Record::Cut { from, checksum, .. }) if from <= held.through => {
                (Some(from), self.sum_before(from, checksum)?)
            }
            _ if start == held.through => (None, RunningSum { checksum: held.checksum, bytes: totals.surviving }),
            _ => return Err(Malformed("a chunk is missing from a spool").into()),
        };
        let after = before.through(self.xid, records)?;

        let change_bytes = after.bytes - before.bytes;
        let chunk = Chunk {
            start,
            progress: Progress { through: end, checksum: after.checksum },
            cuts_from,
            checksum_before: before.checksum,
            place: store()?,
            totals: Totals { received: totals.received + change_bytes, surviving: after.bytes },
            change_bytes,
        };
        let mut state = self.state.lock();
        assert!(chunk.start >= held.through, "chunks must not overlap");
        assert!(chunk.start == held.through || cuts_from.is_some(), "only a cut may void a gap between chunks");
        let holes = state.index.push(chunk);
        state.index.make_pages(self.unpaged_chunks());
        state.holes.extend(holes.into_iter().map(|hole| (end, hole)));
        state.unsynced.push(chunk);
        let was_due = state.unsynced_change_bytes >= SYNC_DUE_BYTES;
        state.unsynced_change_bytes += change_bytes;
        let made_sync_due = !was_due && state.unsynced_change_bytes >= SYNC_DUE_BYTES;
        let cuts = records.iter().filter(|located| matches!(located.record, Record::Cut { .. })).count() as u64;
        Ok(Appended { stored_bytes: chunk.stored_bytes(), change_bytes, cuts, made_sync_due })
    }

    /// What a cut from `position` leaves. If that is before all we hold, the primary's word must do.
    fn sum_before(&self, position: Lsn, primary_says: Checksum) -> Result<RunningSum, Fault> {
        self.unpage(position)?;
        let divided = self.state.lock().index.before(position).map(|entry| entry.span);
        let Some(chunk) = divided else {
            let earlier_cut = self.state.lock().index.after(Lsn::ZERO).and_then(|first| first.span.cuts_from);
            if earlier_cut.is_some_and(|from| from < position) {
                return Err(Malformed("a cut counts on changes that an earlier one has voided").into());
            }
            return Ok(RunningSum { checksum: primary_says, bytes: 0 });
        };
        let records = self.files.read(&chunk)?.records()?;
        let run_bytes = |located: &Located| match &located.record {
            Record::Changes { run, .. } => u64::from(run.length),
            _ => 0,
        };
        let bytes = chunk.totals.surviving.saturating_sub(records.iter().map(run_bytes).sum());
        Ok(RunningSum { checksum: chunk.checksum_before, bytes }.before(position, &records)?)
    }

    /// What no [flush](Spool::flush) has begun on.
    pub fn unflushed_bytes(&self) -> u64 {
        let state = self.state.lock();
        state.unsynced_after(state.flushing).iter().map(Chunk::stored_bytes).sum()
    }

    /// Whether a [flush](Spool::flush) would have nothing to do or to wait for.
    pub fn is_flushed(&self) -> bool {
        let state = self.state.lock();
        state.unsynced_after(state.flushed).is_empty()
    }

    /// Makes the bytes of all chunks durable, but neither their files' names nor their entries in the index.
    /// Once the names are durable too, they can be [salvaged](Spool::salvage) after any crash.
    pub fn flush(&self) -> Result<(), Fault> {
        let mut has_failed = self.flushing.lock();
        if std::mem::replace(&mut *has_failed, true) {
            return Err(Fault::Stopping);
        }
        let (through, mut segments) = {
            let state = &mut *self.state.lock();
            state.flushing = state.index.progress().through;
            (state.flushing, Vec::from_iter(state.unsynced_after(state.flushed).iter().map(|it| it.place.segment)))
        };
        segments.dedup();
        segments.into_iter().try_for_each(|segment| self.files.sync_segment(segment))?;
        (self.state.lock().flushed, *has_failed) = (through, false);
        Ok(())
    }

    /// Makes all that was appended durable, and returns how many bytes that added to the index. If it finds the
    /// disk full, it may be tried again.
    pub(crate) fn sync(&self) -> Result<u64, Fault> {
        let mut index_size = self.syncing.lock();
        let offset = index_size.take().ok_or(Fault::Stopping)?;
        let chunks = {
            let mut state = self.state.lock();
            state.unsynced_change_bytes = 0;
            state.unsynced.clone()
        };
        let mut end = offset;
        if let Some(last) = chunks.last() {
            self.flush()?;
            let filed = self.files.enter(&chunks, offset);
            let filed = filed.inspect_err(|fault| *index_size = fault.is_full_disk().then_some(offset))?;
            end = filed.last().map_or(end, |last| last.end);
            let state = &mut *self.state.lock();
            chunks.iter().zip(filed).for_each(|(chunk, filed)| state.index.note_filed(chunk, filed));
            assert!(state.synced < last.progress.through, "each chunk is synced once, in order");
            state.synced = last.progress.through;
            state.unsynced = state.unsynced.split_off(chunks.len());
        }
        *index_size = Some(end);
        Ok(end - offset)
    }

    /// Forgets the oldest chunks, down to `bytes`. Their space is not given back before
    /// [`Spool::reclaim`], which must wait until the new origin is durable.
    pub(crate) fn trim_to(&self, bytes: u64) {
        let state = &mut *self.state.lock();
        let holes = state.index.trim(state.index.origin_leaving(bytes));
        state.holes.extend(holes.into_iter().map(|hole| (state.index.progress().through, hole)));
    }

    /// The freed space that no recovery could need, given that the present origin is durable.
    pub(crate) fn take_holes(&self) -> Holes {
        let state = &mut *self.state.lock();
        let synced = state.synced;
        let ready = state.holes.extract_if(.., |(needs, _)| *needs <= synced).map(|(_, hole)| hole).collect::<Vec<_>>();
        // A chunk that a later, unsynced cut has dropped is still needed, and so is its segment.
        let unused =
            |segment| !state.index.uses(segment) && state.holes.iter().all(|(_, hole)| hole.segment != segment);
        Holes(ready.into_iter().map(|hole| (unused(hole.segment), hole)).collect())
    }

    pub(crate) fn reclaim(&self, holes: Holes) -> Result<(), Fault> {
        holes.0.into_iter().try_for_each(|(whole_segment, hole)| match whole_segment {
            true => self.files.remove_segment(hole.segment),
            false => self.files.punch(&hole),
        })
    }

    /// Closes the spool, and says durably that its transaction has aborted.
    pub(crate) fn mark_aborted(&self) -> Result<(), Fault> {
        self.close();
        self.files.mark_aborted()
    }

    /// Waits for writes in flight, lets no more begin, and tells readers that the chunks are gone.
    pub(crate) fn close(&self) {
        *self.appending.lock() = false;
        *self.syncing.lock() = None;
        let _flushing = self.flushing.lock();
        let State { index, unsynced, .. } = &mut *self.state.lock();
        unsynced.clear();
        index.trim(index.progress());
    }
}

/// The reader needs chunks from before the spool's origin.
#[derive(Debug)]
pub(crate) struct Trimmed;

/// Space to give back, and for each hole whether its whole segment can go.
pub(crate) struct Holes(Vec<(bool, Hole)>);

impl Holes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Visits the live chunks of the spool with this index file, each with its offset in its segment.
pub fn inspect_spool(env: &Env, index_file: &Path, visit: &mut dyn FnMut(u64, Frame)) -> Result<(), Fault> {
    let xid = index_file.file_name().and_then(|name| owner(name.to_str()?));
    let xid = xid.ok_or_else(|| Fault::Setup(format!("{} is not named <xid>.index", index_file.display())))?;
    env.disk.open(index_file).map_err(Fault::disk(index_file))?;
    let files = Files::new(env, index_file.parent().unwrap_or(Path::new("")), xid);
    let mut index = Index::new(Progress::none(xid));
    files.read_index(0..u64::MAX, |entry| {
        index.push(entry.span);
        Ok(())
    })?;
    let after = |held| index.after(held).map(|entry| entry.span);
    let chunks = std::iter::successors(after(Lsn::ZERO), |chunk| after(chunk.progress.through));
    // The oldest chunks of a finished spool may have been trimmed; a failure after those is damage.
    for (chunk, frame) in chunks.map(|chunk| (chunk, files.read(&chunk))).skip_while(|(_, frame)| frame.is_err()) {
        visit(chunk.place.offset, frame?);
    }
    Ok(())
}
