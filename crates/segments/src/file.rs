//! An open segment. No byte leaves here before its checksum has held.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use freshet_env::{Disk, File};
use freshet_types::Fault;
use freshet_types::crc32c;

use crate::index::{Index, Page, SUFFIX_BYTES};
use crate::version::Summary;

pub struct SegmentFile {
    path: PathBuf,
    file: Arc<dyn File>,
    pub index: Index,
}

impl SegmentFile {
    pub fn open(disk: &dyn Disk, path: &Path, summary: &Summary) -> Result<SegmentFile, Fault> {
        let file = disk.open(path).map_err(|cause| failed(path, cause))?;
        let size = file.size().map_err(|cause| failed(path, cause))?;
        if size != summary.file_bytes {
            return Err(damaged(path, format_args!("it has {size} bytes rather than {}", summary.file_bytes)));
        }
        // Both the footer and the index are followed by their length.
        let start_of_part_before = |end: u64| {
            let suffix = end.checked_sub(SUFFIX_BYTES as u64).ok_or_else(|| damaged(path, "it is too short"))?;
            let mut length = [0; 4];
            file.read_at(suffix, &mut length).map_err(|cause| failed(path, cause))?;
            suffix.checked_sub(u32::from_le_bytes(length).into()).ok_or_else(|| damaged(path, "it is too short"))
        };
        let footer_start = start_of_part_before(size)?;
        let index_start = start_of_part_before(footer_start)?;
        let mut tail = vec![0; (size - index_start) as usize];
        file.read_at(index_start, &mut tail).map_err(|cause| failed(path, cause))?;
        let (before, footer) = tail.split_at((footer_start - index_start) as usize);
        let (covered, checksum) = before.split_at(before.len() - 4);
        if crc32c(&[covered, footer]).to_le_bytes() != checksum {
            return Err(damaged(path, "its index fails its checksum"));
        }
        let index = postcard::from_bytes(&before[..before.len() - SUFFIX_BYTES])
            .ok()
            .filter(|index: &Index| index.is_sound(size) && u64::from(index.versions) == summary.versions)
            .ok_or_else(|| damaged(path, "its index is not that of this segment"))?;
        Ok(SegmentFile { path: path.to_owned(), file, index })
    }

    /// The bodies of pages that follow one another in a column, in one read.
    pub fn read(&self, pages: &[Page]) -> Result<Vec<Bytes>, Fault> {
        let Some(first) = pages.first() else { return Ok(Vec::new()) };
        let mut bytes = vec![0; pages.iter().map(|page| page.file_bytes as usize).sum()];
        self.file.read_at(first.offset, &mut bytes).map_err(|cause| failed(&self.path, cause))?;
        let mut bytes = Bytes::from(bytes);
        let body = |page: &Page| {
            let mut whole = bytes.split_to(page.file_bytes as usize);
            if crc32c(&[&whole]) != page.checksum {
                return Err(self.damaged(format_args!("the page at offset {} fails its checksum", page.offset)));
            }
            Ok(whole.split_off(page.header_bytes as usize))
        };
        pages.iter().map(body).collect()
    }

    pub fn damaged(&self, cause: impl Display) -> Fault {
        damaged(&self.path, cause)
    }
}

fn damaged(path: &Path, cause: impl Display) -> Fault {
    Fault::DamagedStore(format!("{}: {cause}", path.display()))
}

fn failed(path: &Path, cause: io::Error) -> Fault {
    match cause.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => damaged(path, cause),
        _ => Fault::disk(path)(cause),
    }
}
