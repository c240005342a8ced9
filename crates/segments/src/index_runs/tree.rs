//! A static B-tree of (entry, number), written from the bottom up in one pass.
//!
//! An item's *rank* is how many come before it. Inner blocks hold their children's first ranks, so a
//! range of entries becomes a range of ranks, whose length is known and which can be read either way.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use freshet_types::KeyRange;
use serde::{Deserialize, Serialize};

use super::block::{BlockBuilder, Items};
use super::files::{Appender, Block, Extent, RunFile};
use crate::page_cache::{Page, Slots};

/// Where a tree is. An empty one has no block.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tree {
    root: Extent,
    pub levels: u8,
    pub count: u64,
}

/// Takes items in order, and holds one block of each level.
#[derive(Default)]
pub struct TreeWriter {
    /// The leaf first.
    levels: Vec<BlockBuilder>,
    count: u64,
}

impl TreeWriter {
    #[inline]
    pub fn push(&mut self, out: &mut Appender, entry: &[u8], number: u32) -> io::Result<()> {
        self.count += 1;
        self.push_at(out, 0, (entry, number), self.count - 1, None)
    }

    pub fn finish(mut self, out: &mut Appender) -> io::Result<Tree> {
        let mut level = 0;
        while level + 1 < self.levels.len() {
            self.close(out, level)?;
            level += 1;
        }
        let Some(top) = self.levels.last_mut() else { return Ok(Tree::default()) };
        Ok(Tree { root: out.put(&top.finish())?, levels: self.levels.len() as u8, count: self.count })
    }

    #[inline]
    fn push_at(
        &mut self,
        out: &mut Appender,
        level: usize,
        (entry, number): (&[u8], u32),
        rank: u64,
        child: Option<Extent>,
    ) -> io::Result<()> {
        if level == self.levels.len() {
            self.levels.push(BlockBuilder::new(level == 0));
        }
        while !self.levels[level].try_push(entry, number, rank, child) {
            self.close(out, level)?;
        }
        Ok(())
    }

    /// Writes a level's block, and enters it in the level above.
    fn close(&mut self, out: &mut Appender, level: usize) -> io::Result<()> {
        let (block, mut first) = (self.levels[level].finish(), Vec::new());
        let (extent, number) = (out.put(&block)?, Items::new(&block, level == 0).read(0, &mut first));
        self.push_at(out, level + 1, (&first, number), self.levels[level].first_rank, Some(extent))
    }
}

/// Searches one tree of a run. It keeps the blocks on the way to the last item that it read.
pub struct RunReader {
    file: Arc<RunFile>,
    tree: Tree,
    root: Slots<Block>,
    is_sharing: bool,
    /// The root first.
    path: Vec<Node>,
}

struct Node {
    block: Arc<Page<Block>>,
    /// Among its parent's children.
    index: usize,
    ranks: Range<u64>,
}

impl RunReader {
    pub(super) fn new(file: &Arc<RunFile>, tree: Tree, root: &Slots<Block>) -> RunReader {
        RunReader { file: file.clone(), tree, root: root.clone(), is_sharing: true, path: Vec::new() }
    }

    /// The same reader, but one that keeps out of the cache.
    pub fn in_bulk(self) -> RunReader {
        RunReader { is_sharing: false, ..self }
    }

    /// How many items the tree has.
    pub fn count(&self) -> u64 {
        self.tree.count
    }

    /// The ranks of the items whose entries are in `range`.
    pub fn ranks(&mut self, range: &KeyRange) -> io::Result<Range<u64>> {
        let end = range.end.as_ref().map_or(Ok(self.tree.count), |end| self.rank(end, 0))?;
        Ok(if range.start.is_empty() { 0 } else { self.rank(&range.start, 0)?.min(end) }..end)
    }

    /// How many items come before this entry and number.
    pub fn rank(&mut self, entry: &[u8], number: u32) -> io::Result<u64> {
        let Some(leaf) = usize::from(self.tree.levels).checked_sub(1) else { return Ok(0) };
        self.load_root()?;
        for depth in 0..leaf {
            let block = &self.path[depth].block;
            let below = Items::new(&block.bytes, false).count_below(entry, number, &block.heads);
            self.descend(depth, below.saturating_sub(1))?;
        }
        let Node { block, ranks, .. } = &self.path[leaf];
        Ok(ranks.start + Items::new(&block.bytes, true).count_below(entry, number, &block.heads) as u64)
    }

    /// Replaces `entry` with that of the item at `rank`, and returns its number.
    #[inline]
    pub fn read(&mut self, rank: u64, entry: &mut Vec<u8>) -> io::Result<u32> {
        self.item(rank).map(|(items, index)| items.read(index, entry))
    }

    /// The number of the item at `rank`.
    #[inline]
    pub fn number(&mut self, rank: u64) -> io::Result<u32> {
        self.item(rank).map(|(items, index)| items.number(index))
    }

    /// The leaf that has the item at `rank`, and its index there.
    #[inline]
    fn item(&mut self, rank: u64) -> io::Result<(Items<'_>, usize)> {
        assert!(rank < self.tree.count, "only an item's rank is read");
        let leaf = usize::from(self.tree.levels) - 1;
        if !self.path.get(leaf).is_some_and(|node| node.ranks.contains(&rank)) {
            self.load_root()?;
            for depth in 0..leaf {
                let Node { block, ranks, .. } = &self.path[depth];
                self.descend(depth, Items::new(&block.bytes, false).child_with(rank, ranks))?;
            }
        }
        let Node { block, ranks, .. } = &self.path[leaf];
        Ok((Items::new(&block.bytes, true), (rank - ranks.start) as usize))
    }

    fn load_root(&mut self) -> io::Result<()> {
        if self.path.is_empty() { self.load(0, self.tree.root, 0..self.tree.count) } else { Ok(()) }
    }

    /// Makes the path go on with one child of its block at `depth`.
    fn descend(&mut self, depth: usize, index: usize) -> io::Result<()> {
        if self.path.get(depth + 1).is_some_and(|node| node.index == index) {
            return Ok(());
        }
        let items = Items::new(&self.path[depth].block.bytes, false);
        let child = items.child(index);
        let end =
            if index + 1 < items.count() { items.child(index + 1).first_rank } else { self.path[depth].ranks.end };
        self.path.truncate(depth + 1);
        self.load(index, child.extent, child.first_rank..end)
    }

    /// Adds the root to an empty path, or else a child of its last block.
    fn load(&mut self, index: usize, extent: Extent, ranks: Range<u64>) -> io::Result<()> {
        let slots = self.path.last().map_or(&self.root, |parent| &parent.block.children);
        let is_leaf = self.path.len() + 1 == usize::from(self.tree.levels);
        let block = if !self.is_sharing {
            Page::private(self.file.read(extent)?)
        } else if let Some(block) = slots.get(index) {
            block
        } else if !is_leaf {
            let bytes = self.file.read(extent)?.bytes;
            let items = Items::new(&bytes, false);
            let (heads, children) = (items.heads(), items.count());
            self.file.share(slots, index, Block { bytes, heads }, children)
        } else if self.file.cache().admits(slots, index) {
            self.file.share(slots, index, self.file.read(extent)?, 0)
        } else {
            Page::private(self.file.read(extent)?)
        };
        self.path.push(Node { block, index, ranks });
        Ok(())
    }
}
