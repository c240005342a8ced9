//! A segment's columns, with their index at hand. No byte leaves here before its checksum has held.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use freshet_types::Fault;
use freshet_types::crc32c;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::descriptor::Descriptor;
use crate::index::{Index, Page, SUFFIX_BYTES};
use crate::version::{Location, Pick, Summary};

/// So many bytes may be read beyond the end of a page.
pub const PADDING_BYTES: usize = 16;

pub struct SegmentFile {
    descriptor: Arc<Descriptor>,
    pub index: Index,
    pub recalled: Mutex<Recalled>,
}

/// What scans have [worked out](crate::recall) since the file was opened.
#[derive(Default)]
pub struct Recalled {
    pub locations: FxHashMap<Box<[u8]>, Location>,
    pub location_bytes: usize,
    /// The oldest first.
    pub merges: Vec<(MergeInputs, Arc<[Pick]>)>,
}

/// Each segment's id, and the numbers of the versions that were merged.
pub type MergeInputs = Vec<(u64, Range<u32>)>;

impl SegmentFile {
    pub fn open(descriptor: Arc<Descriptor>, summary: &Summary) -> Result<SegmentFile, Fault> {
        let size = descriptor.size()?;
        if size != summary.file_bytes {
            return Err(descriptor.damaged(format_args!("it has {size} bytes rather than {}", summary.file_bytes)));
        }
        // Both the footer and the index are followed by their length.
        let start_of_part_before = |end: u64| {
            let suffix = end.checked_sub(SUFFIX_BYTES as u64).ok_or_else(|| descriptor.damaged("it is too short"))?;
            let mut length = [0; 4];
            descriptor.read_at(suffix, &mut length)?;
            suffix.checked_sub(u32::from_le_bytes(length).into()).ok_or_else(|| descriptor.damaged("it is too short"))
        };
        let end = summary.row_tree.map_or(size, |tree| tree.start.min(size));
        let footer_start = start_of_part_before(end)?;
        let index_start = start_of_part_before(footer_start)?;
        let mut tail = vec![0; (end - index_start) as usize];
        descriptor.read_at(index_start, &mut tail)?;
        let (before, footer) = tail.split_at((footer_start - index_start) as usize);
        let (covered, checksum) = before.split_at(before.len() - 4);
        if crc32c(&[covered, footer]).to_le_bytes() != checksum {
            return Err(descriptor.damaged("its index fails its checksum"));
        }
        let index = Index::decode(&before[..before.len() - SUFFIX_BYTES])
            .filter(|index: &Index| {
                index.is_sound(end, summary.row_bytes) && u64::from(index.versions) == summary.versions
            })
            .ok_or_else(|| descriptor.damaged("its index is not that of this segment"))?;
        Ok(SegmentFile { descriptor, index, recalled: Mutex::default() })
    }

    pub fn memory_bytes(&self) -> usize {
        let recalled = self.recalled.lock();
        let merges = recalled.merges.iter().map(|(inputs, picks)| size_of_val(&inputs[..]) + size_of_val(&picks[..]));
        self.index.memory_bytes() + recalled.location_bytes + merges.sum::<usize>()
    }

    pub fn damaged(&self, cause: impl Display) -> Fault {
        self.descriptor.damaged(cause)
    }
}

/// Some pages of one column, as they lie in the file. It reads further ahead for as long as they are wanted in order.
#[derive(Default)]
pub struct PageBuffer {
    pages: Range<usize>,
    bytes: Vec<u8>,
}

impl PageBuffer {
    /// The body of `pages[number]`, and [`PADDING_BYTES`] more.
    pub fn body(
        &mut self,
        file: &SegmentFile,
        pages: &[Page],
        number: usize,
        ahead_bytes_max: usize,
    ) -> Result<&[u8], Fault> {
        let length = |pages: &[Page]| pages.iter().map(|page| page.file_bytes as usize).sum::<usize>();
        if !self.pages.contains(&number) {
            let is_in_order = !self.pages.is_empty() && (self.pages.end..self.pages.end + 2).contains(&number);
            let mut end = pages.len().min(number + if is_in_order { 4 * self.pages.len() } else { 1 });
            while end > number + 1 && length(&pages[number..end]) > ahead_bytes_max {
                end = number + (end - number) / 2;
            }
            let bytes = length(&pages[number..end]);
            self.pages = 0..0;
            self.bytes.resize(bytes + PADDING_BYTES, 0);
            file.descriptor.read_at(pages[number].offset, &mut self.bytes[..bytes])?;
            self.pages = number..end;
        }
        let (page, bytes) = (&pages[number], &self.bytes[length(&pages[self.pages.start..number])..]);
        if crc32c(&[&bytes[..page.file_bytes as usize]]) != page.checksum {
            return Err(file.damaged(format_args!("the page at offset {} fails its checksum", page.offset)));
        }
        Ok(&bytes[page.header_bytes as usize..page.file_bytes as usize + PADDING_BYTES])
    }
}

/// The memory that an allocation takes. The allocator has four sizes from each power of two to the next.
pub fn allocated(bytes: usize) -> usize {
    bytes.next_multiple_of((bytes.next_power_of_two() / 8).max(16))
}
