//! Reads one segment front to back, a block at a time.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use freshet_env::{Env, File};
use freshet_types::{Fault, Frame, Lsn, Malformed, crc32c};

use super::format::{FRAME_HEADER_BYTES, FrameHeader, SEGMENT_HEADER_BYTES, SegmentHeader, SegmentId};

/// How far a scanner reads ahead, and so the memory that it keeps.
const BLOCK_BYTES: usize = 128 << 10;

/// An open segment.
#[derive(Clone)]
pub struct SegmentFile {
    pub path: PathBuf,
    pub file: Arc<dyn File>,
}

impl SegmentFile {
    pub fn open(env: &Env, path: PathBuf) -> Result<SegmentFile, Fault> {
        Ok(SegmentFile { file: env.disk.open(&path).map_err(Fault::needed(&path))?, path })
    }

    pub fn create(env: &Env, path: PathBuf) -> Result<SegmentFile, Fault> {
        Ok(SegmentFile { file: env.disk.create(&path).map_err(Fault::disk(&path))?, path })
    }

    pub fn size(&self) -> Result<u64, Fault> {
        self.file.size().map_err(Fault::disk(&self.path))
    }

    pub fn set_size(&self, size: u64) -> Result<(), Fault> {
        self.file.set_size(size).map_err(Fault::disk(&self.path))
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Fault> {
        self.file.read_at(offset, buffer).map_err(Fault::disk(&self.path))
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), Fault> {
        self.file.write_at(offset, bytes).map_err(Fault::disk(&self.path))
    }

    pub fn sync(&self) -> Result<(), Fault> {
        self.file.sync().map_err(Fault::disk(&self.path))
    }

    pub fn header(&self) -> Result<SegmentHeader, Fault> {
        let mut bytes = vec![0; self.size()?.min(SEGMENT_HEADER_BYTES as u64) as usize];
        self.read_at(0, &mut bytes)?;
        SegmentHeader::decode(&self.path, &bytes)
    }

    pub fn check_header(&self, id: SegmentId) -> Result<(), Fault> {
        if self.header()?.id == id { Ok(()) } else { Err(misplaced(&self.path)) }
    }
}

pub fn misplaced(path: &Path) -> Fault {
    Fault::damaged(path, 0)(Malformed("the header is that of another segment"))
}

pub struct Scanner {
    pub segment: SegmentFile,
    pub id: SegmentId,
    /// Nothing from here on is read: the writer may not have got there yet.
    pub limit: u64,
    /// Where the next frame is, in the file and in the log.
    pub offset: u64,
    pub at: Lsn,
    block: Vec<u8>,
    block_offset: u64,
}

impl Scanner {
    pub fn new(segment: SegmentFile, id: SegmentId, limit: u64) -> Scanner {
        let offset = SEGMENT_HEADER_BYTES as u64;
        Scanner { segment, id, limit, offset, at: id.start, block: Vec::new(), block_offset: 0 }
    }

    /// The header of the next frame, which `skip` or `take` then passes.
    pub fn peek(&mut self) -> Result<FrameHeader, Fault> {
        let (id, offset) = (self.id, self.offset);
        if offset + FRAME_HEADER_BYTES as u64 > self.limit {
            return Err(self.damaged("a frame is missing"));
        }
        let header = id.decode_frame_header(offset, &self.ahead(offset, FRAME_HEADER_BYTES)?[..FRAME_HEADER_BYTES]);
        let header = header.map_err(Fault::damaged(&self.segment.path, offset))?;
        if header.start != self.at {
            return Err(self.damaged("a frame does not start where the last one ended"));
        }
        if offset + header.frame_bytes() > self.limit {
            return Err(self.damaged("a frame runs past the end of the file"));
        }
        Ok(header)
    }

    pub fn skip(&mut self, header: &FrameHeader) {
        self.offset += header.frame_bytes();
        self.at = header.end;
    }

    /// The payload is a copy, so that a frame which is kept for long does not keep a whole block.
    pub fn take(&mut self, header: &FrameHeader) -> Result<Frame, Fault> {
        let offset = self.offset + FRAME_HEADER_BYTES as u64;
        let payload = if header.length <= BLOCK_BYTES {
            self.ahead(offset, header.length)?[..header.length].to_vec()
        } else {
            let mut payload = vec![0; header.length];
            self.segment.read_at(offset, &mut payload)?;
            payload
        };
        if crc32c(&[&payload]) != header.payload_checksum {
            return Err(self.damaged("a frame does not match its checksum"));
        }
        self.skip(header);
        Ok(Frame { start: header.start, end: header.end, payload: payload.into() })
    }

    /// The furthest that any frame of the segment, even one behind a gap, declares the log synced.
    pub fn declared_synced(&mut self) -> Result<Lsn, Fault> {
        let (id, mut offset, mut synced) = (self.id, self.offset, Lsn::ZERO);
        while offset + FRAME_HEADER_BYTES as u64 <= self.limit {
            let bytes = self.ahead(offset, FRAME_HEADER_BYTES)?;
            let mut places = bytes.windows(FRAME_HEADER_BYTES).zip(offset..);
            let found = places.find_map(|(bytes, offset)| {
                let header = bytes.starts_with(&id.salt).then(|| id.decode_frame_header(offset, bytes))?.ok()?;
                Some((offset, header))
            });
            match found {
                Some((at, header)) => (offset, synced) = (at + header.frame_bytes(), synced.max(header.synced)),
                None => offset += (bytes.len() - FRAME_HEADER_BYTES + 1) as u64,
            }
        }
        self.block.clear();
        Ok(synced)
    }

    /// At least `length` bytes from `offset` on. They must lie within the limit, and fit a block.
    fn ahead(&mut self, offset: u64, length: usize) -> Result<&[u8], Fault> {
        if offset < self.block_offset || offset + length as u64 > self.block_offset + self.block.len() as u64 {
            self.block.resize((self.limit - offset).min(BLOCK_BYTES as u64) as usize, 0);
            self.block_offset = offset;
            self.segment.read_at(offset, &mut self.block).inspect_err(|_| self.block.clear())?;
        }
        Ok(&self.block[(offset - self.block_offset) as usize..])
    }

    fn damaged(&self, cause: &'static str) -> Fault {
        Fault::damaged(&self.segment.path, self.offset)(Malformed(cause))
    }
}
