//! The log's one writer. An append goes to one segment; beginning a segment syncs nothing.

use std::io;
use std::path::Path;
use std::sync::Arc;

use freshet_env::Env;
use freshet_types::{Fault, Frame, Lsn};

use super::format::{FRAME_HEADER_BYTES, Segment, SegmentHeader, SegmentId, segment_path};
use super::handle::Shared;
use super::recovery::{Recovered, recover};
use super::scanner::SegmentFile;
use super::witness::{self, Witness};
use super::{LogHandle, LogOptions, reader, spares};

/// With this many segments waiting for a sync, the writer does it. That bounds the open files, and
/// what recovery has to read.
const UNSYNCED_SEGMENTS_MAX: usize = 64;

/// A larger append is written in parts, from one buffer that stays in the processor's cache.
const WRITE_BYTES: usize = 256 << 10;

pub struct Log {
    handle: LogHandle,
    /// The tail is the one that `create` or `open` left. It grows with each append, which makes syncs
    /// slow, so it is closed as soon as there is a spare.
    provisional: bool,
    /// A write failed, and may have left frames that other frames must not follow.
    failed: bool,
}

/// Where an append goes.
struct Place {
    segment: Arc<SegmentFile>,
    start: Lsn,
    offset: u64,
}

impl Log {
    /// An empty log at `start`, in place of all that `dir` held. Durable on return.
    pub fn create(env: &Env, dir: &Path, start: Lsn, options: LogOptions) -> Result<Log, Fault> {
        env.disk.remove_dir(dir).and_then(|()| env.disk.create_dir(dir)).map_err(Fault::disk(dir))?;
        // The lowest bit is set, so that the salt is not found all over a run of zeros.
        let id = SegmentId { salt: (env.random.next_u64() as u32 | 1).to_le_bytes(), start };
        let header = SegmentHeader { id, synced: start }.encode();
        let tail = SegmentFile::create(env, segment_path(dir, start))?;
        tail.write_at(0, &header)?;
        tail.sync()?;
        env.disk.sync_dir(dir).map_err(Fault::disk(dir))?;
        let segments = vec![Segment { start, bytes: header.len() as u64 }];
        Ok(Log::new(env, dir, options, Recovered { segments, tail, tail_id: id, end: start }, None))
    }

    /// Cuts off a torn tail, and makes the rest durable. Other damage near the end is an error here;
    /// further back, it is one for the reader that meets it.
    pub fn open(env: &Env, dir: &Path, options: LogOptions) -> Result<Log, Fault> {
        spares::remove_all(env, dir)?;
        Ok(Log::new(env, dir, options, recover(env, dir, Lsn::ZERO)?, None))
    }

    /// For a log that may be the only copy: it also notes in another file how far it is synced, and so knows when it
    /// has lost its end. That needs [`LogHandle::sync_witness`] to outlast a power cut.
    pub fn open_witnessed(env: &Env, dir: &Path, options: LogOptions) -> Result<Log, Fault> {
        spares::remove_all(env, dir)?;
        let recovered = recover(env, dir, witness::read(env, dir)?)?;
        let witness = Witness::begin(env, dir, recovered.end)?;
        Ok(Log::new(env, dir, options, recovered, Some(witness)))
    }

    fn new(env: &Env, dir: &Path, options: LogOptions, recovered: Recovered, witness: Option<Witness>) -> Log {
        let handle = LogHandle::new(env, dir.to_owned(), options, recovered, witness);
        Log { handle, provisional: true, failed: false }
    }

    pub fn handle(&self) -> LogHandle {
        self.handle.clone()
    }

    /// On return readers can read the frames, but they are not durable. After one failure it always
    /// fails, until the log is opened again.
    pub fn append(&mut self, frames: &[Frame]) -> Result<(), Fault> {
        if self.begin_append(frames)? {
            let place = self.place(frames)?;
            self.write(&place, frames)?;
        }
        Ok(())
    }

    /// The same, but it waits while the disk is full. Every try puts the same frames in the same
    /// place, so it covers whatever part of them the last one left.
    pub async fn append_when_room(&mut self, frames: &[Frame]) -> Result<(), Fault> {
        if self.begin_append(frames)? {
            let room = self.handle.0.env.room.clone();
            let place = room.insist(|| self.place(frames)).await?;
            room.insist(|| self.write(&place, frames)).await?;
        }
        Ok(())
    }

    /// Removes the frames from `end` on, durably. No reader may have been let past there, and no trim either.
    /// The newest go first, so a crash leaves a log that ends somewhere between the old end and the new.
    pub fn truncate(&mut self, end: Lsn) -> Result<(), Fault> {
        self.handle.sync()?;
        let shared @ Shared { env, dir, state, sync_failed, witness, .. } = &*self.handle.0;
        let _no_sync_meanwhile = sync_failed.lock();
        let kept = state.lock().segment_after(end).expect("what is truncated has not been trimmed");
        let mut scanner = reader::open(shared, kept)?;
        while scanner.at < end {
            let header = scanner.peek()?;
            scanner.skip(&header);
        }
        assert_eq!(scanner.at, end, "a log is truncated between two frames");

        self.failed = true;
        witness.iter().try_for_each(|witness| witness.note(end).and_then(|()| witness.sync()))?;
        let removed = {
            let mut state = state.lock();
            let count = state.segments.partition_point(|segment| segment.start <= end);
            let removed = state.segments.split_off(count);
            state.segments[count - 1].bytes = scanner.offset;
            state.bytes = state.segments.iter().map(|segment| segment.bytes).sum();
            (state.synced, state.end, state.unsynced) = (end, end, vec![Arc::new(scanner.segment.clone())]);
            state.truncations += 1;
            removed
        };
        for segment in removed.iter().rev() {
            let path = segment_path(dir, segment.start);
            env.disk.remove(&path).and_then(|()| env.disk.sync_dir(dir)).map_err(Fault::disk(&path))?;
        }
        scanner.segment.set_size(scanner.offset)?;
        scanner.segment.sync()?;
        (self.failed, self.provisional) = (false, true);
        Ok(())
    }

    /// Returns whether there is anything to write. The append counts as failed until that is done.
    fn begin_append(&mut self, frames: &[Frame]) -> Result<bool, Fault> {
        if self.failed {
            return Err(Fault::disk(&self.handle.0.dir)(io::Error::other("an earlier write failed")));
        }
        self.failed = !frames.is_empty();
        Ok(self.failed)
    }

    fn write(&mut self, &Place { ref segment, start, offset }: &Place, frames: &[Frame]) -> Result<(), Fault> {
        let Shared { salt, state, .. } = &*self.handle.0;
        let (synced, mut end) = {
            let state = state.lock();
            (state.synced, state.end)
        };

        let id = SegmentId { salt: *salt, start };
        let mut bytes = if offset == 0 { SegmentHeader { id, synced }.encode() } else { Vec::new() };
        bytes.reserve_exact(stored_bytes(frames).min(2 * WRITE_BYTES));
        let mut written = 0;
        for frame in frames {
            assert!(frame.start == end && frame.end > end, "frame {}..{} cannot follow {end}", frame.start, frame.end);
            if bytes.len() >= WRITE_BYTES {
                segment.write_at(offset + written, &bytes)?;
                written += bytes.len() as u64;
                bytes.clear();
            }
            id.encode_frame(offset + written + bytes.len() as u64, frame, synced, &mut bytes);
            end = frame.end;
        }
        segment.write_at(offset + written, &bytes)?;
        written += bytes.len() as u64;

        let mut state = state.lock();
        if offset == 0 {
            state.segments.push_back(Segment { start, bytes: 0 });
            state.unsynced.push(segment.clone());
        }
        state.segments.back_mut().expect("a log has a segment").bytes += written;
        state.bytes += written;
        state.end = end;
        self.failed = false;
        Ok(())
    }

    /// The end of the tail if the frames belong there, and else a new segment.
    fn place(&mut self, frames: &[Frame]) -> Result<Place, Fault> {
        let length = stored_bytes(frames) as u64;
        let Shared { env, dir, options, state, .. } = &*self.handle.0;
        let mut state = state.lock();
        let tail = *state.segments.back().expect("a log has a segment");
        let full = tail.bytes + length > options.segment_bytes || self.provisional && !state.spares.is_empty();
        if !full || tail.start == state.end {
            let segment = state.unsynced.last().expect("the tail is open").clone();
            return Ok(Place { segment, start: tail.start, offset: tail.bytes });
        }
        let (start, spare, unsynced) = (state.end, state.spares.pop(), state.unsynced.len());
        drop(state);

        if unsynced >= UNSYNCED_SEGMENTS_MAX {
            self.handle.sync()?;
        }
        let path = segment_path(dir, start);
        let segment = match spare {
            Some(spare) => {
                env.disk.rename(&spare.path, &path).map_err(Fault::disk(&path))?;
                SegmentFile { path, ..spare }
            }
            None => SegmentFile::create(env, path)?,
        };
        self.provisional = false;
        Ok(Place { segment: Arc::new(segment), start, offset: 0 })
    }
}

fn stored_bytes(frames: &[Frame]) -> usize {
    frames.iter().map(|frame| FRAME_HEADER_BYTES + frame.payload.len()).sum()
}
