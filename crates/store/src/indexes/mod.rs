//! Secondary indexes: what is kept of them. The [indexer](crate::indexer) makes it in the background,
//! and [snapshots](crate::snapshot) probe it.
//!
//! ```text
//! where a version is    what finds it
//! a segment             a run of (entry, version's number), over one segment or merged over many
//! the engine            a sheet: runs of (entry, key's number), and the keys
//! the same, if new      a log in memory, sorted for an index only when that is probed
//! ```
//!
//! Invariants:
//! - An entry is only a candidate, and is checked at the reader's snapshot. So cuts, aborts and
//!   updates change nothing here, and a stale entry costs only time. That time is counted, and pays
//!   for rewriting whatever held the entry.
//! - A writer only appends to a log. It computes no entry and never waits for the indexer: if that
//!   falls behind, the table's log is dropped, and its sheets are made again from the engine.
//! - All of it is derived. Whatever is missing or damaged is made again, and meanwhile a probe reads
//!   those rows themselves, or gives up.
//!
//! Runs of segments outlast the process. Sheets and logs do not, since a crash takes the engine back.

mod budget;
mod coverage;
mod dead_ranks;
mod inputs;
mod keys_only;
mod log;
mod queue;
mod recent;
mod registry;
mod replaced;
mod segment_run;
mod sheet;
mod visibility_map;

pub use self::coverage::{Coverage, Covering, KeptIndex};
pub use self::inputs::{IndexList, Inputs, entries_of, storable_entries_of};
pub use self::log::{KeyedEntry, Log};
pub use self::queue::Queue;
pub use self::recent::{Recent, Rescan};
pub use self::registry::{Indexes, TableIndexes};
pub use self::segment_run::{Member, SegmentRun};
pub use self::sheet::{Sheet, SheetWriter};
pub use self::visibility_map::{DirtyBits, VisibilityMap};
