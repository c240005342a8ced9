//! Writes a segment's row pages: the leaves, and then each level above them.

use std::io;
use std::ops::Range;

use freshet_env::File;
use freshet_types::crc32c;

use super::page::{Link, put_child, put_version};
use super::{RowTree, filter};
use crate::compression::{Codec, Compressor};
use crate::version::{Summary, Version};

/// A page ends with the record that takes it past this size. A read by key decompresses one leaf.
pub const PAGE_BYTES: usize = 4 << 10;
/// So that each level is smaller than the last, even with long keys.
const CHILDREN_MIN: usize = 4;
/// Zstd decodes a page several times as slowly as LZ4, which matters less beside the cost of so long a row.
const ZSTD_ROW_BYTES_MIN: u64 = 1 << 10;
/// A page is left uncompressed unless that would save at least one byte in this many.
const SAVING_MIN: usize = 8;
const WRITTEN_AT_ONCE_BYTES: usize = 256 << 10;

/// A page that has been written, as its parent will name it.
struct Child {
    link: Link,
    filter: Vec<u8>,
}

struct Writer<'a> {
    file: &'a dyn File,
    /// Where `unwritten` will lie in the file.
    offset: u64,
    unwritten: Vec<u8>,
    /// The records of the page that is being filled.
    page: Vec<u8>,
    page_bytes_max: u32,
    compressor: Compressor,
}

/// Writes the row pages of `versions` from `start` on. Returns their tree, and the offset of their end.
pub fn write(file: &dyn File, start: u64, versions: &[Version], summary: &Summary) -> io::Result<(RowTree, u64)> {
    let (unwritten, page, compressor) = Default::default();
    let mut writer = Writer { file, offset: start, unwritten, page, page_bytes_max: 0, compressor };
    let (mut level, mut height) = (writer.leaves(versions, summary)?, 0);
    while height == 0 || level.len() > 1 {
        level = writer.parents(&level, versions)?;
        height += 1;
    }
    writer.flush()?;
    Ok((RowTree { start, root: level[0].link, height, page_bytes_max: writer.page_bytes_max }, writer.offset))
}

impl Writer<'_> {
    fn leaves(&mut self, versions: &[Version], summary: &Summary) -> io::Result<Vec<Child>> {
        let codec = if summary.row_bytes / summary.versions >= ZSTD_ROW_BYTES_MIN { Codec::Zstd } else { Codec::Lz4 };
        let (mut leaves, mut first, mut scratch) = (Vec::new(), 0, Vec::new());
        for (end, version) in (1..).zip(versions) {
            put_version(&mut self.page, version, summary, &mut scratch);
            // A long row gets a leaf to itself, so that reading its neighbours does not decompress it.
            if self.page.len() >= PAGE_BYTES || versions.get(end).is_none_or(|next| next.row.len() > 4 * PAGE_BYTES) {
                let filter = filter::build(versions[first..end].iter().map(|version| version.head.key));
                leaves.push(Child { link: self.end_page(first as u32..end as u32, Some(codec))?, filter });
                first = end;
            }
        }
        Ok(leaves)
    }

    fn parents(&mut self, children: &[Child], versions: &[Version]) -> io::Result<Vec<Child>> {
        let (mut parents, mut first) = (Vec::new(), 0);
        for (end, Child { link, filter }) in (1..).zip(children) {
            put_child(&mut self.page, versions[link.first as usize].head.key, link, filter);
            if self.page.len() >= PAGE_BYTES && end - first >= CHILDREN_MIN || end == children.len() {
                let numbers = children[first].link.first..link.numbers().end;
                parents.push(Child { link: self.end_page(numbers, None)?, filter: Vec::new() });
                first = end;
            }
        }
        Ok(parents)
    }

    /// Ends the page that is being filled, which has the versions with these `numbers` beneath it.
    fn end_page(&mut self, numbers: Range<u32>, codec: Option<Codec>) -> io::Result<Link> {
        let plain_bytes = u32::try_from(self.page.len()).map_err(io::Error::other)?;
        let compressed = codec.map(|codec| self.compressor.compress(codec, &self.page)).transpose()?;
        let compressed = compressed.filter(|it| it.len() <= self.page.len() - self.page.len() / SAVING_MIN);
        let stored = compressed.unwrap_or(&self.page);
        let link = Link {
            first: numbers.start,
            versions: numbers.end - numbers.start,
            offset: self.offset + self.unwritten.len() as u64,
            file_bytes: stored.len() as u32,
            plain_bytes,
            checksum: crc32c(&[stored]),
            codec: compressed.and(codec),
        };
        self.unwritten.extend_from_slice(stored);
        self.page_bytes_max = self.page_bytes_max.max(plain_bytes);
        self.page.clear();
        if self.unwritten.len() >= WRITTEN_AT_ONCE_BYTES {
            self.flush()?;
        }
        Ok(link)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_at(self.offset, &self.unwritten)?;
        self.offset += self.unwritten.len() as u64;
        self.unwritten.clear();
        Ok(())
    }
}
