//! What a session remembers of the [bookmarks](super::bookmark) that it has left for one job.

use freshet_types::Lsn;

use super::saved_blocks::SavedBlocks;
use crate::pgoutput::SourceXid;

/// The bookmarks that no rollback has voided, oldest first.
#[derive(Default)]
pub(super) struct Marks {
    marks: Vec<Mark>,
    /// The last state that went into a bookmark, void or not.
    pub written: Option<WrittenState>,
    pub blocks: SavedBlocks,
}

#[derive(Clone, Copy)]
pub(super) struct Mark {
    /// In the source's WAL.
    pub read_through: Lsn,
    /// In the stream.
    pub end: Lsn,
    /// The subtransaction that had written last. Only its rollback can cut the bookmark out.
    pub writer: SourceXid,
}

#[derive(Clone, Copy)]
pub(super) struct WrittenState {
    /// `None` once a cut has voided it.
    pub digest: Option<u128>,
    pub bytes: usize,
    /// As in its bookmark's [`Mark`].
    pub read_through: Lsn,
    pub end: Lsn,
}

impl Marks {
    pub fn push(&mut self, mark: Mark) {
        self.marks.push(mark);
    }

    /// Forgets the last but one, if it is nearer than this to the one before it in the WAL.
    pub fn thin_out(&mut self, spacing_bytes: u64) {
        if let [.., earlier, later, _] = self.marks[..]
            && later.read_through.0 - earlier.read_through.0 < spacing_bytes
        {
            self.marks.remove(self.marks.len() - 2);
        }
    }

    /// Forgets those from which no session can go on, since the WAL is kept only from here.
    pub fn forget_before(&mut self, kept_from: Lsn) {
        self.marks.drain(..self.marks.partition_point(|mark| mark.read_through < kept_from));
    }

    /// Keeps later bookmarks from naming one that ends beyond here, since the spool has been cut.
    pub fn cut(&mut self, from: Lsn) {
        self.blocks.cut(from);
        self.written.iter_mut().filter(|state| state.end > from).for_each(|state| state.digest = None);
    }

    /// Forgets those that a rollback may have voided, and returns whether there were any.
    pub fn roll_back(&mut self, is_void: impl Fn(SourceXid) -> bool) -> bool {
        let count = self.marks.len();
        while self.marks.pop_if(|mark| is_void(mark.writer)).is_some() {}
        self.marks.len() < count
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Mark> {
        self.marks.iter().copied()
    }
}
