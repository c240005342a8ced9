//! What the store needs of a log-structured merge tree, and no more.
//!
//! An engine promises that:
//! - a write that has returned is seen by every cursor opened afterwards. A cursor may also see any
//!   part of a write that was under way when it was opened, and sees none that began later;
//! - a crash keeps or loses each batch whole, and if it keeps one, it keeps all that had returned
//!   before that one began;
//! - a compaction shows its filter *some* of the entries in key order. It may leave out any of a
//!   row's versions, and may show one that a later write has deleted;
//! - a full disk fails a flush or a checkpoint, and never a write.

mod batch;
mod rocks;
mod simulated;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

pub use batch::Batch;
use freshet_env::Env;
use freshet_types::Fault;
use tokio::sync::watch;

use crate::flush_boundary::FlushBoundary;
use crate::layout::Span;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineKind {
    Rocks,
    /// An in-memory stand-in whose files are on [`Env::disk`], so that a simulated power cut hits it.
    Simulated,
}

/// Says whether to keep an entry, given its key and value. Of a value beyond an ordinary row it may get only that much.
pub type Filter = Box<dyn FnMut(&[u8], &[u8]) -> bool + Send>;

/// Called once a compaction's inputs are fixed.
pub type Filters = Arc<dyn Fn() -> Filter + Send + Sync>;

pub struct Setup<'a> {
    pub kind: EngineKind,
    pub dir: &'a Path,
    pub create: bool,
    pub memory_bytes: u64,
    pub filters: Filters,
    /// Told of each flush, once its memtables are full and before their file can be seen.
    pub flush_boundary: Arc<FlushBoundary>,
    /// Told of the first damage that is found once the engine is open.
    pub damage: watch::Sender<Option<String>>,
}

pub fn open(env: &Env, setup: Setup) -> Result<Box<dyn Engine>, Fault> {
    Ok(match setup.kind {
        EngineKind::Rocks => Box::new(rocks::Rocks::open(env, setup)?),
        EngineKind::Simulated => Box::new(simulated::Simulated::open(env, setup)?),
    })
}

/// How a cursor will be used.
#[derive(Clone, Copy)]
pub enum Access<'a> {
    /// Each seek is to a version key, and the cursor ends with that row. Files without it are skipped.
    Row,
    /// The same, but what it reads is not kept in the cache.
    PassingRow,
    /// The same, in the memtables only. It ends at a value of which some has been flushed.
    RecentRow,
    /// The cursor ends before this key.
    Until(&'a [u8]),
    /// The same, but over so much that it should not push other blocks out of the cache.
    Bulk(&'a [u8]),
    /// The cursor goes back from the span's end. Before the span's start it may leave out any entry.
    Back(&'a Span),
}

pub trait Engine: Send + Sync {
    fn write(&self, batch: Batch) -> Result<(), Fault>;

    fn delete_span(&self, span: &Span) -> Result<(), Fault>;

    /// A cursor holds on to memtables and files, so none is kept for long.
    fn cursor(&self, access: Access) -> Box<dyn Cursor>;

    /// The value that a crash would leave. Only for the store's own rows.
    fn get_flushed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Fault>;

    fn flush(&self) -> Result<(), Fault>;

    /// Filters and rewrites the span. It may stop short without saying so.
    fn compact(&self, span: &Span) -> Result<(), Fault>;

    /// Gives back some of the room that compactions have overlooked. Repeated calls give back all of it.
    fn sweep(&self) -> Result<(), Fault> {
        Ok(())
    }

    /// Makes flushes and compactions return promptly, now and from now on. Cursors still work.
    fn stop(&self);

    /// Reads every file, to check its checksums.
    fn scrub(&self) -> Result<(), Fault>;

    /// Flushes, makes a flat directory that can be opened, and returns a cursor over that copy.
    fn checkpoint(&self, into: &Path, access: Access) -> Result<Box<dyn Cursor>, Fault>;

    /// Roughly, as stored, memtables included.
    fn span_bytes(&self, span: &Span) -> u64;

    /// A nearer end for a cursor that wants only the span's first rows. It spares that cursor a long run of tombstones.
    fn end_of_first_window(&self, _span: &Span) -> Option<Vec<u8>> {
        None
    }

    /// A later start for a cursor that wants only the span's last rows. It is where a row begins.
    fn start_of_last_window(&self, _span: &Span) -> Option<Vec<u8>> {
        None
    }

    fn usage(&self) -> Usage;

    fn resize(&self, memory_bytes: u64) -> Result<(), Fault>;

    /// See [`Store::pace_compactions`](crate::Store::pace_compactions).
    fn pace_compactions(&self, rate_max: Option<f64>);

    /// Whether flushes or compactions are so far behind that bulk writers should wait. `slack`
    /// multiplies the limits on compactions.
    fn is_behind(&self, slack: u64) -> bool;

    /// How long to rest before the next vacuum.
    fn vacuum_pause(&self) -> Duration;
}

#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub disk_bytes: u64,
    pub memory_bytes: u64,
    /// The size at which a memtable is flushed.
    pub memtable_bytes: u64,
    pub has_unflushed: bool,
}

pub trait Cursor: Send {
    /// Moves to the first entry at or after `key`.
    fn seek(&mut self, key: &[u8]);

    /// Not for a row's cursor.
    fn seek_last(&mut self);

    /// The cursor must be at an entry.
    fn step(&mut self);

    /// The same. Not for a row's cursor.
    fn step_back(&mut self);

    fn entry(&self) -> Result<Option<Entry<'_>>, Fault>;
}

/// A key and its value.
pub type Entry<'a> = (&'a [u8], &'a [u8]);

/// About as many steps as cost the same as one seek.
pub const STEPS_BEFORE_SEEK: usize = 8;

impl dyn Cursor {
    /// Moves forward to the first entry at or after `key`. Returns whether that was near enough to
    /// step to: most rows have a version or two, but a hot one has thousands.
    #[inline]
    pub fn advance(&mut self, key: &[u8]) -> Result<bool, Fault> {
        for _ in 0..STEPS_BEFORE_SEEK {
            if self.entry()?.is_none_or(|(here, _)| here >= key) {
                return Ok(true);
            }
            self.step();
        }
        self.seek(key);
        Ok(false)
    }
}
