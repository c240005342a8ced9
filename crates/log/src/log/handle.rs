//! What the writer shares with other threads, and all that they may do: sync, trim and prepare.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use freshet_env::Env;
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;

use super::LogOptions;
use super::format::{Salt, Segment, segment_path};
use super::recovery::Recovered;
use super::scanner::SegmentFile;
use super::spares::{self, SPARES_MAX};
use super::witness::Witness;

#[derive(Clone)]
pub struct LogHandle(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub env: Env,
    pub dir: PathBuf,
    pub options: LogOptions,
    pub salt: Salt,
    pub state: Mutex<State>,
    /// Held through a sync. Tells whether one has failed.
    pub sync_failed: Mutex<bool>,
    /// Written only while `sync_failed` is held.
    pub witness: Option<Witness>,
    /// Held through trimming and maintenance. Numbers the spares.
    spares_made: Mutex<u64>,
}

pub(super) struct State {
    /// Oldest first, and never empty.
    pub segments: VecDeque<Segment>,
    /// The sum over `segments`.
    pub bytes: u64,
    pub synced: Lsn,
    pub end: Lsn,
    /// The last segment, after any that were closed since the last sync. If there are such, the
    /// directory needs a sync too.
    pub unsynced: Vec<Arc<SegmentFile>>,
    pub spares: Vec<SegmentFile>,
    /// Tells a reader that what it has read ahead may be gone.
    pub truncations: u64,
}

impl State {
    pub fn start(&self) -> Lsn {
        self.segments[0].start
    }

    /// Whether the first of `unsynced` was closed with nothing left to sync.
    fn is_first_unsynced_clean(&self) -> bool {
        let second = self.segments.get(self.segments.len() + 1 - self.unsynced.len());
        second.is_some_and(|second| second.start <= self.synced)
    }

    /// The segment that holds the first frame to end after `lsn`, or will; `None` if it is trimmed.
    pub fn segment_after(&self, lsn: Lsn) -> Option<Segment> {
        let later = self.segments.partition_point(|segment| segment.start <= lsn);
        Some(self.segments[later.checked_sub(1)?])
    }
}

impl LogHandle {
    pub(super) fn new(
        env: &Env,
        dir: PathBuf,
        options: LogOptions,
        recovered: Recovered,
        witness: Option<Witness>,
    ) -> LogHandle {
        let state = State {
            bytes: recovered.segments.iter().map(|segment| segment.bytes).sum(),
            segments: recovered.segments.into(),
            synced: recovered.end,
            end: recovered.end,
            unsynced: vec![Arc::new(recovered.tail)],
            spares: Vec::new(),
            truncations: 0,
        };
        LogHandle(Arc::new(Shared {
            env: env.clone(),
            dir,
            options,
            salt: recovered.tail_id.salt,
            state: Mutex::new(state),
            sync_failed: Mutex::new(false),
            witness,
            spares_made: Mutex::new(0),
        }))
    }

    pub fn start(&self) -> Lsn {
        self.0.state.lock().start()
    }

    pub fn end(&self) -> Lsn {
        self.0.state.lock().end
    }

    /// Where each segment begins, oldest first. A reader that starts at one has nothing to skip.
    pub fn segment_starts(&self) -> Vec<Lsn> {
        self.0.state.lock().segments.iter().map(|segment| segment.start).collect()
    }

    /// Where the log would start if it were trimmed to `bytes`, but for the last two segments.
    pub fn start_within(&self, bytes: u64) -> Lsn {
        let state = self.0.state.lock();
        let (mut left, mut first) = (state.bytes, 0);
        while left > bytes && first + 2 < state.segments.len() {
            (left, first) = (left - state.segments[first].bytes, first + 1);
        }
        state.segments[first].start
    }

    /// The size of the segments, without spares.
    pub fn bytes(&self) -> u64 {
        self.0.state.lock().bytes
    }

    /// Makes all that was appended before the call durable, and returns how far that is. After one
    /// failure it always fails: the system may have dropped the bytes, and would not say so again.
    pub fn sync(&self) -> Result<Lsn, Fault> {
        let Shared { env, dir, state, sync_failed, witness, .. } = &*self.0;
        let mut failed = sync_failed.lock();
        if *failed {
            return Err(Fault::disk(dir)(io::Error::other("an earlier sync failed")));
        }
        let (end, files, is_first_synced) = match &*state.lock() {
            state if state.synced == state.end => return Ok(state.end),
            state => (state.end, state.unsynced.clone(), state.is_first_unsynced_clean()),
        };
        *failed = true;
        files.iter().skip(is_first_synced.into()).try_for_each(|file| file.sync())?;
        if files.len() > 1 {
            env.disk.sync_dir(dir).map_err(Fault::disk(dir))?;
        }
        witness.iter().try_for_each(|witness| witness.note(end).or_else(Fault::unless_full_disk))?;
        *failed = false;
        let mut state = state.lock();
        state.synced = end;
        state.unsynced.drain(..files.len() - 1);
        Ok(end)
    }

    /// After this, not even a power cut lets damage to what has been synced pass for a tear.
    pub fn sync_witness(&self) -> Result<(), Fault> {
        self.0.witness.iter().try_for_each(Witness::sync)
    }

    /// Gives up the oldest segments while the log is over `retain_bytes`, but never the last one, nor
    /// one with a frame that ends after `keep_after`.
    pub fn trim(&self, retain_bytes: u64, keep_after: Lsn) -> Result<(), Fault> {
        let mut spares_made = self.0.spares_made.lock();
        loop {
            let (oldest, next, synced) = match &*self.0.state.lock() {
                State { segments, bytes, synced, .. }
                    if *bytes > retain_bytes && segments.get(1).is_some_and(|next| next.start <= keep_after) =>
                {
                    (segments[0], segments[1], *synced)
                }
                _ => return Ok(()),
            };
            // Recovery relies on the oldest segment being durable.
            if synced <= next.start {
                self.sync()?;
            }
            self.retire(oldest, &mut spares_made)?;
        }
    }

    fn retire(&self, oldest: Segment, spares_made: &mut u64) -> Result<(), Fault> {
        let Shared { env, dir, state, .. } = &*self.0;
        // Readers must be able to learn that it is gone before its bytes can change.
        let recycle = {
            let mut state = state.lock();
            state.segments.pop_front();
            state.bytes -= oldest.bytes;
            state.spares.len() < SPARES_MAX
        } && self.has_room_for_spare();
        let (path, spare) = (segment_path(dir, oldest.start), self.name_spare(spares_made));
        let retired = if recycle { env.disk.rename(&path, &spare) } else { env.disk.remove(&path) };
        // One at a time, or a power cut could bring back a segment without its successor.
        retired.and_then(|()| env.disk.sync_dir(dir)).map_err(Fault::disk(&path))?;
        if recycle { self.add_spare(SegmentFile::open(env, spare)?) } else { Ok(()) }
    }

    /// Syncs the witness, and prepares the next segment unless one is ready. Call it a few times a second
    /// from a bulk task; without it the log loses nothing, but is slower to sync.
    pub fn maintain(&self) -> Result<(), Fault> {
        self.sync_witness()?;
        let mut spares_made = self.0.spares_made.lock();
        if !self.0.state.lock().spares.is_empty() || !self.has_room_for_spare() {
            return Ok(());
        }
        let created = SegmentFile::create(&self.0.env, self.name_spare(&mut spares_made));
        created.and_then(|spare| self.add_spare(spare)).or_else(Fault::unless_full_disk)
    }

    fn has_room_for_spare(&self) -> bool {
        self.0.env.room.check_fits(2 * self.0.options.segment_bytes).is_ok()
    }

    fn name_spare(&self, spares_made: &mut u64) -> PathBuf {
        *spares_made += 1;
        spares::path(&self.0.dir, *spares_made)
    }

    fn add_spare(&self, spare: SegmentFile) -> Result<(), Fault> {
        if let Err(fault) = spares::fill(&spare, self.0.options.segment_bytes) {
            fault.unless_full_disk()?;
            return self.0.env.disk.remove(&spare.path).map_err(Fault::disk(&spare.path));
        }
        self.0.state.lock().spares.push(spare);
        Ok(())
    }
}
