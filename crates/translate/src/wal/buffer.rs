//! The changes of one transaction that have not been translated yet, as the WAL has them. They are never written anywhere.

use std::ops::Range;

use freshet_pgwal::event::{Old, Tids};
use freshet_pgwal::record::File;
use freshet_pgwal::tuple::Tuple;

use super::new_files::StepId;
use crate::RUN_BYTES;
use crate::pgoutput::SourceXid;

/// Room for the rows of most small transactions.
const TUPLE_BYTES_MIN: usize = 512;

#[derive(Clone, Default)]
pub(super) struct Buffer {
    entries: Vec<Entry>,
    tuples: Vec<u8>,
    /// How many have been translated, if a full frame has interrupted that. No change comes or goes meanwhile.
    pub translated: usize,
    /// The room that the first change reserves for rows, since growing would copy them.
    expected_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Insert,
    /// The chunks that have come so far may be for the next row too.
    InsertOfBatch,
    Update,
    HeapOnlyUpdate,
    Delete,
    Unreadable,
    Chunk,
    /// The chunks that have come so far are for a row that never will.
    Withdrawal,
}

impl Kind {
    /// Whether it changes a row of a table.
    pub fn is_row(self) -> bool {
        !matches!(self, Kind::Chunk | Kind::Withdrawal)
    }

    /// Whether the chunks before it may be for a later row. An update deletes the chunks of its
    /// old values after it has inserted the new.
    pub fn keeps_chunks(self) -> bool {
        matches!(self, Kind::InsertOfBatch | Kind::Delete)
    }
}

pub(super) struct Buffered<'a> {
    pub xid: SourceXid,
    pub file: File,
    pub kind: Kind,
    pub tids: Tids,
    /// What says how to read it, unless the committed catalog does.
    pub writing: Option<StepId>,
    pub old: Option<Old<'a>>,
    /// Empty unless its kind has one.
    pub new: Tuple<'a>,
}

impl Buffered<'_> {
    /// What the change adds to [`Buffer::bytes`].
    pub fn bytes(&self) -> usize {
        size_of::<Entry>() + self.old.map_or(0, |old| old.tuple.0.len()) + self.new.0.len()
    }
}

#[derive(Clone)]
struct Entry {
    xid: SourceXid,
    file: File,
    kind: Kind,
    tids: Tids,
    writing: Option<StepId>,
    /// `None` if there is no old row. That lies before the new.
    is_old_whole: Option<bool>,
    new: Range<usize>,
}

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.tuples.len() + self.entries.len() * size_of::<Entry>()
    }

    pub fn memory_bytes(&self) -> usize {
        self.tuples.capacity() + self.entries.capacity() * size_of::<Entry>()
    }

    pub fn push(&mut self, Buffered { xid, file, kind, tids, writing, old, new }: Buffered) {
        if self.tuples.capacity() == 0 {
            self.tuples.reserve_exact(self.expected_bytes.max(TUPLE_BYTES_MIN));
        }
        old.inspect(|old| self.tuples.extend_from_slice(old.tuple.0));
        let start = self.tuples.len();
        self.tuples.extend_from_slice(new.0);
        let is_old_whole = old.map(|old| old.is_whole);
        self.entries.push(Entry { xid, file, kind, tids, writing, is_old_whole, new: start..self.tuples.len() });
    }

    /// An empty buffer that expects as much as this one has. It takes no memory until it is used.
    pub fn successor(&self) -> Buffer {
        Buffer { expected_bytes: self.tuples.len().min(RUN_BYTES) / 8 * 9, ..Buffer::default() }
    }

    /// Drops the latest changes, for as long as `is_void` holds for those who made them.
    pub fn roll_back(&mut self, is_void: impl Fn(SourceXid) -> bool) {
        while self.entries.pop_if(|entry| is_void(entry.xid)).is_some() {}
        self.tuples.truncate(self.entries.last().map_or(0, |last| last.new.end));
    }

    pub fn iter(&self) -> impl Iterator<Item = Buffered<'_>> {
        self.iter_from(0)
    }

    /// How many changes it holds.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The changes from the one with this index on.
    pub fn iter_from(&self, first: usize) -> impl Iterator<Item = Buffered<'_>> {
        let mut start = self.entries[..first].last().map_or(0, |before| before.new.end);
        self.entries[first..].iter().map(move |&Entry { xid, file, kind, tids, writing, is_old_whole, ref new }| {
            let tuple = Tuple(&self.tuples[std::mem::replace(&mut start, new.end)..new.start]);
            let old = is_old_whole.map(|is_whole| Old { tuple, is_whole });
            Buffered { xid, file, kind, tids, writing, old, new: Tuple(&self.tuples[new.clone()]) }
        })
    }
}
