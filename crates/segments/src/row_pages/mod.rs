//! Row pages: a segment's versions again, whole, in a B-tree that follows its columns in the file.
//!
//! A row that is put together from columns costs a read and a decode for each of them. Here it costs
//! one read of a small page, however wide it is. The leaves hold the versions in order. An inner page
//! holds, for each child, its first key and a [`Link`] to it; for a leaf also a filter of its keys.
//!
//! Each link has its page's checksum, and the root's link is in the segment's [summary](crate::Summary).
//! So a read by key needs no index of the columns, and cannot take another file's page for its own.

mod filter;
mod page;
mod reader;
mod writer;

use serde::{Deserialize, Serialize};

pub use self::page::{Link, RowPage};
pub use self::reader::RowReader;
pub use self::writer::write;

/// Where a segment's row pages are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowTree {
    /// The offset of the first row page. The columns end here.
    pub start: u64,
    pub(crate) root: Link,
    /// How many levels of inner pages lie above the leaves. There is at least one.
    pub(crate) height: u8,
    /// Of the largest page, uncompressed.
    pub(crate) page_bytes_max: u32,
}

impl RowTree {
    /// About the most that a reader holds: a page of each level, its offsets, and one page as the file has it.
    pub(crate) fn reader_bytes(&self) -> usize {
        2 * self.page_bytes_max as usize + 2 * writer::PAGE_BYTES * usize::from(self.height)
    }
}
