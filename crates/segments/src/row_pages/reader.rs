//! Finds versions in a segment's row pages, by key or by number.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Fault, crc32c};

use super::page::{Link, RowPage};
use super::{RowTree, filter};
use crate::compression::decompress;
use crate::page_cache::{Page, Slots};
use crate::segment::Segment;
use crate::version::{Head, Stamp, Version};

/// A thread keeps its buffers for pages, up to this size.
const KEPT_BUFFER_BYTES_MAX: usize = 16 << 10;
/// A thread keeps so many buffers for leaves that the cache does not take. A join holds several at once.
const KEPT_LEAVES_MAX: usize = 6;

type SharedPage = Arc<Page<RowPage>>;

/// Reads the row pages of one segment, which must have them. It holds the leaf that it last needed, and that leaf's parent.
#[derive(Default)]
pub struct RowReader {
    /// Whether pages are looked for in the cache, and left there.
    pub is_sharing: bool,
    root: Option<SharedPage>,
    parent: Option<SharedPage>,
    leaf: Option<SharedPage>,
}

impl Segment {
    /// False only if the segment has no version of this key. It reads no leaf.
    pub fn may_hold_key(&self, key: &[u8]) -> Result<bool, Fault> {
        self.numbers_around(key).map(|numbers| !numbers.is_empty())
    }

    /// A few versions among which the key's oldest is, if it has any. It reads no leaf.
    pub fn numbers_around(&self, key: &[u8]) -> Result<Range<u32>, Fault> {
        let summary = self.summary();
        if !(summary.first_key()..=summary.last_key()).contains(&key) {
            return Ok(0..0);
        } else if summary.row_tree.is_none() {
            return Ok(0..summary.versions as u32);
        }
        // The key's oldest version is in the last leaf that does not begin above it.
        let last_not_above = |page: &RowPage| page.count_through(key).saturating_sub(1);
        let parent = descend(self, true, &root(self, true)?, last_not_above)?;
        let (link, filter) = parent.child(last_not_above(&parent)).map_err(|cause| self.damaged(cause))?;
        Ok(if filter::may_hold(filter, key) { link.numbers() } else { 0..0 })
    }

    /// Shows `look` the key's versions, newest first, until it returns false. The segment must have row pages.
    #[inline]
    pub fn each_version_of(&self, key: &[u8], mut look: impl FnMut(Version) -> bool) -> Result<(), Fault> {
        let mut reader = RowReader { is_sharing: true, ..RowReader::default() };
        for number in reader.count_below(self, key)?..self.summary().versions as u32 {
            reader.load(self, number)?;
            if reader.loaded_key(number) != key {
                break;
            }
            let (Stamp { position, origin, op }, row) = reader.version(self, number)?;
            if !look(Version { head: Head { key, position, origin, op }, row }) {
                break;
            }
        }
        Ok(())
    }
}

impl RowReader {
    /// How many of the segment's versions have a key below `key`.
    pub fn count_below(&mut self, segment: &Segment, key: &[u8]) -> Result<u32, Fault> {
        let is_around = |page: &RowPage| page.key(0) < key && key <= page.key(page.records() - 1);
        let leaf = self.leaf(segment, is_around, |page| page.count_below(key).saturating_sub(1))?;
        Ok(leaf.numbers.start + leaf.count_below(key) as u32)
    }

    /// The version with this number, but for its key.
    #[inline]
    pub fn version(&mut self, segment: &Segment, number: u32) -> Result<(Stamp, &[u8]), Fault> {
        let leaf = self.load(segment, number)?;
        let version = leaf.version((number - leaf.numbers.start) as usize, segment.summary());
        version.map_err(|cause| segment.damaged(cause))
    }

    /// The key of a version in the leaf that was last read.
    #[inline]
    pub fn loaded_key(&self, number: u32) -> &[u8] {
        let leaf = self.leaf.as_ref().expect("a leaf has been read");
        leaf.key((number - leaf.numbers.start) as usize)
    }

    /// The leaf of the version with this number.
    #[inline]
    fn load(&mut self, segment: &Segment, number: u32) -> Result<&RowPage, Fault> {
        let leaf = self.leaf(segment, |page| page.numbers.contains(&number), |page| page.record_above(number))?;
        if leaf.numbers.contains(&number) { Ok(leaf) } else { Err(segment.damaged("its row pages lack a version")) }
    }

    /// The leaf to which `choose` leads, by picking a record of each inner page. A page in hand that `suits` spares the way to it.
    #[inline]
    fn leaf(
        &mut self,
        segment: &Segment,
        suits: impl Fn(&RowPage) -> bool,
        choose: impl Fn(&RowPage) -> usize,
    ) -> Result<&RowPage, Fault> {
        if !self.leaf.as_ref().is_some_and(|leaf| suits(leaf)) {
            // The last leaf is dropped first, so that its buffer can take the next.
            self.leaf = None;
            let parent = match (self.parent.take().filter(|parent| suits(parent)), &mut self.root) {
                (Some(parent), _) => parent,
                (None, Some(root)) => descend(segment, self.is_sharing, root, &choose)?,
                (None, none) => {
                    descend(segment, self.is_sharing, none.insert(root(segment, self.is_sharing)?), &choose)?
                }
            };
            let parent = self.parent.insert(parent);
            self.leaf = Some(fetch_leaf(segment, self.is_sharing, parent, choose(parent))?);
        }
        Ok(self.leaf.as_ref().expect("a leaf is in hand"))
    }
}

fn tree_of(segment: &Segment) -> &RowTree {
    segment.summary().row_tree.as_ref().expect("the segment has row pages")
}

fn root(segment: &Segment, is_sharing: bool) -> Result<SharedPage, Fault> {
    fetch_inner(segment, is_sharing, &segment.root, 0, || Ok(tree_of(segment).root))
}

/// Goes from the root to a page just above the leaves.
#[inline]
fn descend(
    segment: &Segment,
    is_sharing: bool,
    root: &SharedPage,
    choose: impl Fn(&RowPage) -> usize,
) -> Result<SharedPage, Fault> {
    let mut below = None;
    for _ in 1..tree_of(segment).height {
        let page: &SharedPage = below.as_ref().unwrap_or(root);
        let record = choose(page);
        below = Some(fetch_inner(segment, is_sharing, &page.children, record, || link_in(segment, page, record))?);
    }
    Ok(below.unwrap_or_else(|| root.clone()))
}

fn link_in(segment: &Segment, page: &RowPage, record: usize) -> Result<Link, Fault> {
    page.child(record).map(|(link, _)| link).map_err(|cause| segment.damaged(cause))
}

#[inline]
fn fetch_inner(
    segment: &Segment,
    is_sharing: bool,
    slots: &Slots<RowPage>,
    index: usize,
    link: impl FnOnce() -> Result<Link, Fault>,
) -> Result<SharedPage, Fault> {
    if is_sharing && let Some(page) = slots.get(index) {
        return Ok(page);
    }
    let (link, mut page) = (link()?, RowPage::default());
    read(segment, &link, &mut page.bytes)?;
    page.parse_inner(link.numbers()).map_err(|cause| segment.damaged(cause))?;
    let (bytes, children) = (page.memory_bytes(), page.records());
    Ok(if is_sharing { segment.cache.pages.keep(slots, index, page, bytes, children) } else { Page::private(page) })
}

#[inline]
fn fetch_leaf(segment: &Segment, is_sharing: bool, parent: &SharedPage, record: usize) -> Result<SharedPage, Fault> {
    if is_sharing && let Some(page) = parent.children.get(record) {
        return Ok(page);
    }
    let (link, cache) = (link_in(segment, parent, record)?, &segment.cache.pages);
    if !is_sharing || !cache.admits(&parent.children, record) {
        return read_passing_leaf(segment, &link);
    }
    let mut page = RowPage::default();
    read_leaf(segment, &link, &mut page)?;
    page.abbreviate_keys();
    let bytes = page.memory_bytes();
    Ok(cache.keep(&parent.children, record, page, bytes, 0))
}

/// Reads a leaf into one of the thread's own buffers, which are likely to be in the processor's cache.
fn read_passing_leaf(segment: &Segment, link: &Link) -> Result<SharedPage, Fault> {
    thread_local!(static LEAVES: RefCell<Vec<SharedPage>> = RefCell::default());
    LEAVES.with_borrow_mut(|leaves| {
        let unused = leaves.iter().rposition(|leaf| Arc::strong_count(leaf) == 1);
        let mut leaf = unused.map(|index| leaves.remove(index)).unwrap_or_default();
        read_leaf(segment, link, &mut Arc::get_mut(&mut leaf).expect("nobody else has this page").contents)?;
        if leaf.bytes.capacity() <= KEPT_BUFFER_BYTES_MAX {
            if leaves.len() == KEPT_LEAVES_MAX {
                leaves.remove(0);
            }
            leaves.push(leaf.clone());
        }
        Ok(leaf)
    })
}

fn read_leaf(segment: &Segment, link: &Link, page: &mut RowPage) -> Result<(), Fault> {
    read(segment, link, &mut page.bytes)?;
    page.parse_leaf(link.numbers()).map_err(|cause| segment.damaged(cause))
}

/// Replaces `plain` with the page's bytes, checked and uncompressed.
fn read(segment: &Segment, link: &Link, plain: &mut Vec<u8>) -> Result<(), Fault> {
    thread_local!(static COMPRESSED: RefCell<Vec<u8>> = RefCell::default());
    if link.file_bytes > link.plain_bytes || link.plain_bytes > tree_of(segment).page_bytes_max {
        return Err(segment.damaged("a page of rows is too large"));
    }
    let read_checked = |stored: &mut [u8]| {
        segment.descriptor.read_at(link.offset, stored)?;
        match crc32c(&[stored]) == link.checksum {
            true => Ok(()),
            false => Err(segment.damaged(format_args!("the page at offset {} fails its checksum", link.offset))),
        }
    };
    plain.resize(link.plain_bytes as usize, 0);
    plain.shrink_to(2 * plain.len());
    let Some(codec) = link.codec else { return read_checked(plain) };
    COMPRESSED.with_borrow_mut(|compressed| {
        compressed.resize(link.file_bytes as usize, 0);
        read_checked(compressed)?;
        let decompressed = decompress(codec, compressed, plain).map_err(|cause| segment.damaged(cause));
        compressed.truncate(KEPT_BUFFER_BYTES_MAX);
        compressed.shrink_to(KEPT_BUFFER_BYTES_MAX);
        decompressed
    })
}
