//! The changes of one transaction that have not been translated yet, as the WAL has them. They are never written anywhere.

use std::ops::Range;

use freshet_pgwal::event::{Old, Tids};
use freshet_pgwal::record::File;
use freshet_pgwal::tuple::Tuple;

use super::new_files::StepId;
use crate::pgoutput::SourceXid;

#[derive(Default)]
pub(super) struct Buffer {
    entries: Vec<Entry>,
    tuples: Vec<u8>,
    /// How many have been translated, if a full frame has interrupted that. No change comes or goes meanwhile.
    pub translated: usize,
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
        old.inspect(|old| self.tuples.extend_from_slice(old.tuple.0));
        let start = self.tuples.len();
        self.tuples.extend_from_slice(new.0);
        let is_old_whole = old.map(|old| old.is_whole);
        self.entries.push(Entry { xid, file, kind, tids, writing, is_old_whole, new: start..self.tuples.len() });
    }

    /// Drops the latest changes, for as long as `is_void` holds for those who made them.
    pub fn roll_back(&mut self, is_void: impl Fn(SourceXid) -> bool) {
        while self.entries.pop_if(|entry| is_void(entry.xid)).is_some() {}
        self.tuples.truncate(self.entries.last().map_or(0, |last| last.new.end));
    }

    pub fn iter(&self) -> impl Iterator<Item = Buffered<'_>> {
        let mut start = 0;
        self.entries.iter().map(move |&Entry { xid, file, kind, tids, writing, is_old_whole, ref new }| {
            let tuple = Tuple(&self.tuples[std::mem::replace(&mut start, new.end)..new.start]);
            let old = is_old_whole.map(|is_whole| Old { tuple, is_whole });
            Buffered { xid, file, kind, tids, writing, old, new: Tuple(&self.tuples[new.clone()]) }
        })
    }
}
