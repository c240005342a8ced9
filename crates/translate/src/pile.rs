//! The older entries of a list that an open transaction keeps, [spilled](crate::spill) in blocks.
//!
//! A block never changes, and is known by its digest. So a [bookmark](crate::wal) names a job's
//! blocks, and carries only those that no earlier one has.

use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::spill::{Spill, Spilled};
use crate::{Budget, Result};

/// A block with fewer than this many times [`Sizes::unspilled_entries`](crate::Sizes::unspilled_entries)
/// is merged with the next, since each takes some memory and a page of the disk.
const MERGED_BELOW: usize = 16;

/// The hash of a block's bytes.
pub(crate) type Digest = [u8; 16];

/// Some entries. Its serialized form lacks their bytes, and must be [filled](Block::fill) before it is read.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Block {
    pub digest: Digest,
    pub bytes: usize,
    #[serde(skip)]
    spilled: Option<Arc<Spilled>>,
}

impl Block {
    pub fn new<T: Serialize>(entries: &[T], spill: &Spill) -> Block {
        Block::of_bytes(postcard::to_stdvec(entries).expect("entries are plain data"), spill)
    }

    /// Takes back what [`Block::to_bytes`] has given.
    pub fn of_bytes(bytes: Vec<u8>, spill: &Spill) -> Block {
        Block { digest: xxh3_128(&bytes).to_le_bytes(), bytes: bytes.len(), spilled: Some(spill.put(bytes).into()) }
    }

    pub fn to_bytes(&self) -> Result<Vec<u8>> {
        self.spilled.as_ref().expect("a bookmark's blocks are filled before its job goes on").read()
    }

    pub fn entries<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        Ok(postcard::from_bytes(&self.to_bytes()?).expect("they were encoded here"))
    }

    /// Gives it the bytes of an equal block.
    pub fn fill(&mut self, equal: &Block) {
        assert_eq!(self.digest, equal.digest);
        self.spilled.clone_from(&equal.spilled);
    }
}

/// A stack of blocks, each with the number of its entries.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Pile<T> {
    blocks: Vec<(usize, Block)>,
    len: usize,
    entry: PhantomData<T>,
}

impl<T> Default for Pile<T> {
    fn default() -> Pile<T> {
        Pile { blocks: Vec::new(), len: 0, entry: PhantomData }
    }
}

impl<T: Serialize + DeserializeOwned> Pile<T> {
    /// The number of entries.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    pub fn push(&mut self, mut entries: Vec<T>, budget: &Budget) {
        if entries.is_empty() {
            return;
        }
        // A block that cannot be read stays, and fails whoever needs it.
        if self.blocks.last().is_some_and(|&(count, _)| count < MERGED_BELOW * budget.sizes.unspilled_entries)
            && let Ok(earlier) = self.pop()
        {
            entries.splice(..0, earlier);
        }
        self.len += entries.len();
        self.blocks.push((entries.len(), Block::new(&entries, &budget.spill)));
    }

    /// Takes off the last block, if there is one. A failure leaves it.
    pub fn pop(&mut self) -> Result<Vec<T>> {
        let Some((_, block)) = self.blocks.last() else { return Ok(Vec::new()) };
        let entries = block.entries()?;
        self.blocks.pop();
        self.len -= entries.len();
        Ok(entries)
    }

    /// The entries of each block, oldest first.
    pub fn read(&self) -> impl Iterator<Item = Result<Vec<T>>> {
        self.blocks.iter().map(|(_, block)| block.entries())
    }

    pub fn blocks(&mut self) -> impl Iterator<Item = &mut Block> {
        self.blocks.iter_mut().map(|(_, block)| block)
    }
}
