//! The stream: what a decoder makes of the primary's log, and what every replica holds of it.
//!
//! ```text
//!              ┌─ commit log ── commit lane ─→ commit log ─┐
//!   upstream ──┤                                           ├── follower, which can feed others
//!              └─ spools ────── bulk lane ───→ spools ─────┘
//! ```
//!
//! The commit log holds small transactions whole, and the beginning and end of large ones. Each
//! large transaction's changes are in a spool of its own. Both are addressed by positions in the
//! primary's log, never by file offsets, so a follower can resume from any upstream.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod base_backup;
mod checkpoint;
mod failure;
mod feed;
mod history;
mod holdings;
pub mod lanes;
mod recovery;
pub mod role_names;
mod spool;
mod spool_table;
mod stalls;
mod start;
mod stream;
mod synced_spools;
mod traces;
mod trouble;
pub mod verify;
mod vouch;
mod whole_commits;

pub use checkpoint::RestartPositions;
pub use feed::{Due, Feed, FeedScope};
pub use spool::{Chunk, Spool, inspect_spool};
pub use start::StreamStart;
pub use stream::{RETAIN_BYTES_MIN, SecondCopy, Stream, StreamOptions};
pub use traces::{Passage, Traces};
pub use trouble::Trouble;
pub use vouch::LatestVouch;
