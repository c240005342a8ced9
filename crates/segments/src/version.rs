//! What a segment holds, and what is known of it without opening its file.

use std::ops::{Range, RangeInclusive};

use freshet_types::{Lsn, Op, Xid};
use serde::{Deserialize, Serialize};

use crate::row_pages::RowTree;

/// What a version says about the transaction that wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Committed(Lsn),
    Staged(Xid),
}

/// All of a version but its row. Versions are ordered by key, and then by position, descending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head<'a> {
    pub key: &'a [u8],
    pub position: Lsn,
    pub origin: Origin,
    pub op: Op,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Version<'a> {
    pub head: Head<'a>,
    pub row: &'a [u8],
}

/// Where a key is in a segment, or would be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// Of its versions. It starts with how many versions have lower keys.
    pub numbers: Range<u32>,
    /// Of its newest version, if it has one.
    pub position: Option<Lsn>,
}

/// Some versions that follow one another in one of several segments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pick {
    /// An index among those segments.
    pub source: u32,
    pub numbers: Range<u32>,
}

/// A segment is never empty. Either one transaction staged all of its versions, or all are committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub versions: u64,
    pub file_bytes: u64,
    /// Of its keys and rows, as they were given.
    pub row_bytes: u64,
    /// The first key, a few at even steps, and the last. There are at least two, which may be equal.
    pub keys: Vec<Vec<u8>>,
    pub staged_by: Option<Xid>,
    /// The latest commit among its versions, or zero if they are staged.
    pub committed_by: Lsn,
    pub positions: RangeInclusive<Lsn>,
    /// No key occurs twice, and every version is a whole row.
    pub is_plain: bool,
    /// `None` for a segment of format 7, which has only columns.
    #[serde(default)]
    pub row_tree: Option<RowTree>,
}

impl Summary {
    #[inline]
    pub fn first_key(&self) -> &[u8] {
        self.keys.first().expect("a segment is never empty")
    }

    #[inline]
    pub fn last_key(&self) -> &[u8] {
        self.keys.last().expect("a segment is never empty")
    }
}

/// Whether a version with this operation holds all of a row, and nothing else.
pub fn is_whole_row(op: Op) -> bool {
    matches!(op, Op::Insert | Op::Update | Op::Copied)
}

/// All of a version but its key and its row.
#[derive(Clone, Copy)]
pub struct Stamp {
    pub position: Lsn,
    pub origin: Origin,
    pub op: Op,
}
