//! Finds versions in a segment's row pages, by key or by number.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use freshet_types::{Fault, crc32c};

use super::page::{Link, RowPage};
use super::{RowTree, filter};
use crate::compression::decompress;
use crate::segment::Segment;
use crate::version::Stamp;

/// A thread keeps its buffer for compressed pages, up to this size.
const KEPT_BUFFER_BYTES_MAX: usize = 16 << 10;

/// Reads the row pages of one segment, which must have them. It holds the leaf that it last needed, and that leaf's parent.
#[derive(Default)]
pub struct RowReader {
    /// Whether pages are looked for in the cache, and left there.
    pub is_sharing: bool,
    parent: Option<Held>,
    leaf: Option<Held>,
}

struct Held {
    /// Of the versions beneath the page.
    numbers: Range<u32>,
    page: Arc<RowPage>,
}

impl Segment {
    /// False only if the segment has no version of this key. It reads no leaf.
    pub fn may_hold_key(&self, key: &[u8]) -> Result<bool, Fault> {
        let summary = self.summary();
        let is_within = (summary.first_key()..=summary.last_key()).contains(&key);
        if !is_within || summary.row_tree.is_none() {
            return Ok(is_within);
        }
        // The key's oldest version is in the last leaf that does not begin above it.
        let last_not_above = |page: &RowPage| page.count_keys(|first| first <= key).saturating_sub(1);
        let parent = descend(self, true, last_not_above)?.page;
        let (_, filter) = parent.child(last_not_above(&parent)).map_err(|cause| self.damaged(cause))?;
        Ok(filter::may_hold(filter, key))
    }

    /// Takes the segment's row pages out of the cache. Those whose parent has been evicted follow in their turn.
    pub(crate) fn forget_row_pages(&self) {
        let mut pending = Vec::from_iter(self.summary().row_tree.map(|tree| (tree.root.offset, tree.height)));
        while let Some((offset, height)) = pending.pop() {
            let Some(page) = self.cache.remove_page(self.slot, offset).filter(|_| height > 0) else { continue };
            let children = (0..page.records()).filter_map(|record| page.child(record).ok());
            pending.extend(children.map(|(link, _)| (link.offset, height - 1)));
        }
    }
}

impl RowReader {
    /// How many of the segment's versions have a key below `key`.
    pub fn count_below(&mut self, segment: &Segment, key: &[u8]) -> Result<u32, Fault> {
        let is_around = |Held { page, .. }: &Held| page.key(0) < key && key <= page.key(page.records() - 1);
        let last_below = |page: &RowPage| page.count_keys(|first| first < key).saturating_sub(1);
        let leaf = self.leaf(segment, is_around, last_below)?;
        Ok(leaf.numbers.start + leaf.page.count_keys(|other| other < key) as u32)
    }

    /// The version with this number, but for its key.
    #[inline]
    pub fn version(&mut self, segment: &Segment, number: u32) -> Result<(Stamp, &[u8]), Fault> {
        let leaf = self.leaf(segment, |held| held.numbers.contains(&number), |page| page.record_above(number))?;
        if !leaf.numbers.contains(&number) {
            return Err(segment.damaged("its row pages lack a version"));
        }
        let version = leaf.page.version((number - leaf.numbers.start) as usize, segment.summary());
        version.map_err(|cause| segment.damaged(cause))
    }

    /// The key of a version in the leaf that was last read.
    #[inline]
    pub fn loaded_key(&self, number: u32) -> &[u8] {
        let leaf = self.leaf.as_ref().expect("a leaf has been read");
        leaf.page.key((number - leaf.numbers.start) as usize)
    }

    /// The leaf to which `choose` leads, by picking a record of each inner page. A page in hand that `suits` spares the way to it.
    #[inline]
    fn leaf(
        &mut self,
        segment: &Segment,
        suits: impl Fn(&Held) -> bool,
        choose: impl Fn(&RowPage) -> usize,
    ) -> Result<&Held, Fault> {
        if !self.leaf.as_ref().is_some_and(&suits) {
            let parent = match self.parent.take().filter(&suits) {
                Some(parent) => parent,
                None => descend(segment, self.is_sharing, &choose)?,
            };
            let link = link_in(segment, &self.parent.insert(parent).page, &choose)?;
            let spare = self.leaf.take().map(|leaf| leaf.page);
            let leaf = fetch(segment, self.is_sharing, &link, link.versions as usize, spare)?;
            if leaf.page.records() != leaf.numbers.len() {
                return Err(segment.damaged("a page of rows has the wrong number of versions"));
            }
            self.leaf = Some(leaf);
        }
        Ok(self.leaf.as_ref().expect("a leaf is in hand"))
    }
}

/// Goes from the root to a page just above the leaves.
fn descend(segment: &Segment, is_sharing: bool, choose: impl Fn(&RowPage) -> usize) -> Result<Held, Fault> {
    let mut held = fetch(segment, is_sharing, &tree_of(segment).root, 0, None)?;
    for _ in 1..tree_of(segment).height {
        held = fetch(segment, is_sharing, &link_in(segment, &held.page, &choose)?, 0, Some(held.page))?;
    }
    Ok(held)
}

fn tree_of(segment: &Segment) -> &RowTree {
    segment.summary().row_tree.as_ref().expect("the segment has row pages")
}

#[inline]
fn link_in(segment: &Segment, page: &RowPage, choose: impl Fn(&RowPage) -> usize) -> Result<Link, Fault> {
    page.child(choose(page)).map(|(link, _)| link).map_err(|cause| segment.damaged(cause))
}

/// Gets a page that is likely to have `records`. A reader that does not share reuses the buffers of `spare`.
fn fetch(
    segment: &Segment,
    is_sharing: bool,
    link: &Link,
    records: usize,
    spare: Option<Arc<RowPage>>,
) -> Result<Held, Fault> {
    if is_sharing && let Some(page) = segment.cache.page(segment.slot, link.offset) {
        return Ok(Held { numbers: link.numbers(), page });
    }
    let mut page = spare.filter(|spare| !is_sharing && Arc::strong_count(spare) == 1).unwrap_or_default();
    let own = Arc::get_mut(&mut page).expect("nobody else has this page");
    read(segment, link, &mut own.bytes)?;
    own.parse(records).map_err(|cause| segment.damaged(cause))?;
    if is_sharing {
        segment.cache.insert_page(segment.slot, link.offset, page.clone());
    }
    Ok(Held { numbers: link.numbers(), page })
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
