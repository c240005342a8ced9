//! A transaction's changes that are not in the store: the batch that it is writing, and those that
//! are on their way there. Each is kept as the log will hold it, with an index by row.
//!
//! A batch only grows while anyone else can see it, so a view of the write set is just the batches
//! and a count. Taking one costs the same however much has been written.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use freshet_types::wire::Cursor;
use freshet_types::{Change, Lsn, Op};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::budget::{Budget, Counted};
use crate::row_id::RowId;

/// Room for a small transaction, so that its batch need not grow again and again.
const FIRST_BYTES: usize = 512;

pub type SharedBatch = Arc<RwLock<Batch>>;

#[derive(Clone, Default)]
pub struct Batch {
    bytes: Vec<u8>,
    /// One for each change, in order.
    links: Vec<Link>,
    /// By the row's hash, the index of the last change with that hash.
    last: FxHashMap<u64, u32>,
    /// Once it is sealed.
    counted: Option<Arc<Counted>>,
}

#[derive(Clone, Copy)]
struct Link {
    offset: u32,
    /// The index of the change before with the same hash.
    previous: Option<u32>,
}

impl Batch {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn count(&self) -> usize {
        self.links.len()
    }

    pub fn changes(&self) -> impl DoubleEndedIterator<Item = Change<'_>> + Clone {
        self.links.iter().map(|link| self.change(link))
    }

    /// The last change to the row among the first `count`.
    pub fn find(&self, row: &RowId, count: usize) -> Option<Change<'_>> {
        self.locate(row, count).map(|(_, change)| change)
    }

    /// The same, with its offset.
    pub fn locate(&self, row: &RowId, count: usize) -> Option<(usize, Change<'_>)> {
        std::iter::successors(self.last.get(&row.hash).copied(), |&index| self.links[index as usize].previous)
            .filter(|&index| (index as usize) < count)
            .map(|index| &self.links[index as usize])
            .map(|link| (link.offset as usize, self.change(link)))
            .find(|(_, change)| change.table == row.table && change.key == &row.key[..])
    }

    /// Returns the change's bytes.
    pub fn push(&mut self, id: &RowId, op: Op, row: &[u8]) -> &[u8] {
        let offset = self.bytes.len();
        self.bytes.reserve(FIRST_BYTES.saturating_sub(offset));
        Change { op, table: id.table, key: &id.key, row }.encode(&mut self.bytes);
        let previous = self.last.insert(id.hash, self.links.len() as u32);
        self.links.push(Link { offset: offset as u32, previous });
        &self.bytes[offset..]
    }

    /// Keeps the first `length` bytes, and returns the rows of the changes that go.
    fn truncate(&mut self, length: usize) -> Vec<RowId> {
        let mut rows = Vec::new();
        while let Some(link) = self.links.pop_if(|link| link.offset as usize >= length) {
            let row = RowId::of(&self.change(&link));
            match link.previous {
                Some(previous) => self.last.insert(row.hash, previous),
                None => self.last.remove(&row.hash),
            };
            rows.push(row);
        }
        self.bytes.truncate(length);
        self.bytes.shrink_to(2 * length);
        rows
    }

    fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.links.capacity() * (size_of::<Link>() + size_of::<(u64, u32)>())
    }

    fn change(&self, link: &Link) -> Change<'_> {
        Change::decode(&mut Cursor(&self.bytes[link.offset as usize..])).expect("a batch holds what it encoded")
    }
}

#[derive(Clone, Default)]
pub struct WriteSet {
    /// Oldest first.
    sealed: VecDeque<SharedBatch>,
    pub open: SharedBatch,
    /// The batches before these are in the store, at positions below this one.
    pub staged_through: Option<Lsn>,
    /// Where the changes ended when the transaction's last view was taken. Those from there on are its statement's own.
    viewed: End,
    /// And when it last asked for a mark, which no view moves.
    marked: End,
}

/// Where the changes once ended.
#[derive(Clone, Copy)]
enum End {
    /// After so many of the batches, and so many bytes of the next.
    Here {
        batches: usize,
        bytes: usize,
    },
    Staged(Lsn),
}

impl Default for End {
    fn default() -> End {
        End::Here { batches: 0, bytes: 0 }
    }
}

impl End {
    /// How much of the batch at this index lies before it.
    fn bytes_of(self, index: usize) -> usize {
        match self {
            End::Here { batches, .. } if index < batches => usize::MAX,
            End::Here { batches, bytes } if index == batches => bytes,
            _ => 0,
        }
    }

    /// The changes that have left for the store lie before it if they are below this position.
    fn position(self) -> Lsn {
        if let End::Staged(position) = self { position } else { Lsn::MAX }
    }

    fn retire_oldest(&mut self, start: Lsn) {
        match self {
            End::Here { batches: 0, bytes } => *self = End::Staged(start + *bytes as u64),
            End::Here { batches, .. } => *batches -= 1,
            End::Staged(_) => {}
        }
    }
}

impl WriteSet {
    /// Oldest first.
    pub fn batches(&self) -> impl DoubleEndedIterator<Item = &SharedBatch> {
        self.sealed.iter().chain([&self.open])
    }

    fn end(&self) -> End {
        End::Here { batches: self.sealed.len(), bytes: self.open.read().bytes.len() }
    }

    pub fn note_view(&mut self) {
        self.viewed = self.end();
    }

    pub fn mark(&mut self) {
        self.marked = self.end();
    }

    /// The batches, newest first, each with the offset below which the last view shows its changes.
    pub fn newest_first(&self) -> impl Iterator<Item = (&SharedBatch, usize)> {
        self.batches().rev().zip((0..=self.sealed.len()).rev().map(|index| self.viewed.bytes_of(index)))
    }

    /// The position below which the last view shows the changes that have left for the store.
    pub fn viewed_below(&self) -> Lsn {
        self.viewed.position()
    }

    /// Whether the row's last change here is a write that came after the mark. `None` if it has none here.
    pub fn is_written_since_mark(&self, row: &RowId) -> Option<bool> {
        self.batches().rev().zip((0..=self.sealed.len()).rev()).find_map(|(batch, index)| {
            let batch = batch.read();
            let (offset, change) = batch.locate(row, usize::MAX)?;
            Some(change.op != Op::Lock && offset >= self.marked.bytes_of(index))
        })
    }

    /// The position from which the changes that have left for the store came after the mark.
    pub fn marked_at(&self) -> Lsn {
        self.marked.position()
    }

    /// What the last change to the row was.
    pub fn last_op(&self, row: &RowId) -> Option<Op> {
        self.batches().rev().find_map(|batch| batch.read().find(row, usize::MAX).map(|change| change.op))
    }

    pub fn seal(&mut self, budget: &Budget) -> SharedBatch {
        let batch = std::mem::take(&mut self.open);
        let counted = budget.count_sealed(batch.read().memory_bytes());
        batch.write().counted = Some(Arc::new(counted));
        self.sealed.push_back(batch.clone());
        batch
    }

    pub fn retire_oldest(&mut self, run: Range<Lsn>) {
        self.sealed.pop_front().expect("a batch is retired once");
        self.staged_through = Some(run.end);
        self.viewed.retire_oldest(run.start);
        self.marked.retire_oldest(run.start);
    }

    /// Keeps the first `length` bytes of the open batch, and returns the rows left with no change here.
    pub fn truncate(&mut self, length: usize) -> Vec<RowId> {
        if self.open.read().bytes.len() == length {
            return Vec::new();
        }
        if Arc::get_mut(&mut self.open).is_none() {
            let copy = self.open.read().clone();
            self.open = Arc::new(RwLock::new(copy));
        }
        let mut rows = self.open.write().truncate(length);
        rows.retain(|row| self.last_op(row).is_none());
        rows
    }
}
