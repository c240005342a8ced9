//! Raft over the write-ahead log. One, three or five *voters* each keep the WAL, and elect a leader that writes it.
//! A frame is *committed* once a majority has synced it, and only what is committed may leave the WAL: for a
//! store, a decoder or a client. So only a WAL's tail is ever truncated, and nothing downstream can fork.
//!
//! ```text
//!   leader     |--term 3--|--term 5------------|------|     committed: two of three have synced it
//!   follower   |--term 3--|--term 5------------|
//!   follower   |--term 3--|-3-|                             its last entry will be truncated
//!                                              ^ committed
//! ```
//!
//! Raft itself is the crate `raft`, inside our [`machine`], which does no I/O. Around it are:
//!
//! - [`wal`], the files; [`entry`], a frame with its term and index; [`outline`], where terms and members change.
//! - [`join`]. Raft trusts its disk, and we do not: after any start a voter first hears from the others.
//! - [`driver`] and [`links`], the tasks that carry the machine's writes and messages.
//! - [`admin`], which changes the members one at a time, and [`Group`], which is all of it as a primary sees it.
//!
//! Nothing here knows of a store. A voter that is too far behind for the leader's WAL ends with
//! [`End::NeedsBaseBackup`]; its owner copies a store, and starts a new WAL at the [`Base`] that came with it.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod admin;
mod driver;
mod entry;
mod group;
mod join;
mod links;
mod machine;
mod members;
mod message;
mod outbox;
mod outline;
#[cfg(test)]
mod scripts;
mod starts;
mod storage;
mod wal;

pub use driver::{End, Proposer};
pub use entry::Entry;
pub use group::{Group, GroupOptions, Joined, Participation};
pub use join::Admission;
pub use machine::{Leadership, Lease};
pub use members::{Member, Members, VoterId};
pub use message::Disk;
pub use wal::{Base, Wal};
