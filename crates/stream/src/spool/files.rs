//! A spool on disk: `<xid>.0`, `<xid>.1`, … hold its chunks back to back, and `<xid>.index` says
//! where each one is and what its checksum is. If the transaction aborts while the disk has no room to say so, the index
//! is renamed to `<xid>.aborted`.
//!
//! An entry is written only after its chunk is synced, so the index never names lost data. No file
//! stays open between calls, so thousands of spools need no descriptors.
//!
//! Each chunk follows a header, so that a restore can find those that the index does not name yet:
//!
//! ```text
//!   checksum of the rest: u32 | length of the payload: u32 | start: u64 | end: u64 | payload
//! ```

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use freshet_env::Env;
use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::wire::Cursor;
use freshet_types::{Fault, Frame, Lsn, Malformed, RunningCrc, Xid, crc32c};

use super::index::{Chunk, Entry, Hole, Place};

const HEADER_BYTES: usize = 24;
/// An index is read this much at a time, which is many entries.
const INDEX_BLOCK_BYTES: u64 = 64 << 10;
const ABORTED: &str = "aborted";

/// A chunk that is being read in parts.
pub(crate) struct Reading {
    pub chunk: Chunk,
    /// Of its stored bytes.
    done: usize,
    sum: RunningCrc,
}

impl Reading {
    pub fn new(chunk: Chunk) -> Reading {
        Reading { chunk, done: 0, sum: RunningCrc::default() }
    }

    pub fn is_done(&self) -> bool {
        self.done as u64 == self.chunk.stored_bytes()
    }

    pub fn frame(&self, payload: Bytes) -> Frame {
        Frame { start: self.chunk.start, end: self.chunk.progress.through, payload }
    }
}

pub(super) struct Files {
    env: Env,
    dir: PathBuf,
    xid: Xid,
}

/// The transaction that a file in the directory of spools belongs to.
pub(crate) fn owner(name: &str) -> Option<Xid> {
    name.split_once('.')?.0.parse().ok().map(|lsn| Xid(Lsn(lsn)))
}

/// Whether the file says that its transaction has aborted.
pub(crate) fn is_mark(name: &str) -> bool {
    name.split_once('.').is_some_and(|(_, extension)| extension == ABORTED)
}

impl Files {
    pub fn new(env: &Env, dir: &Path, xid: Xid) -> Files {
        Files { env: env.clone(), dir: dir.to_owned(), xid }
    }

    pub fn index_path(&self) -> PathBuf {
        self.dir.join(format!("{}.index", self.xid))
    }

    fn segment_path(&self, segment: u32) -> PathBuf {
        self.dir.join(format!("{}.{segment}", self.xid))
    }

    /// The payload is `head`, which is copied, and then `tail`, which is not.
    pub fn write(
        &self,
        segment: u32,
        offset: u64,
        positions: Range<Lsn>,
        head: &[u8],
        tail: &[u8],
    ) -> Result<Place, Fault> {
        let length = ((head.len() + tail.len()) as u32).to_le_bytes();
        let (start, end) = (positions.start.0.to_le_bytes(), positions.end.0.to_le_bytes());
        let checksum = crc32c(&[&length, &start, &end, head, tail]);
        let first = [&checksum.to_le_bytes()[..], &length, &start, &end, head].concat();
        let path = self.segment_path(segment);
        let file = if offset == 0 { self.env.disk.create(&path) } else { self.env.disk.open(&path) };
        let file = file.map_err(disk_or_missing(&path))?;
        file.write_at(offset, &first).map_err(disk_or_missing(&path))?;
        if !tail.is_empty() {
            file.write_at(offset + first.len() as u64, tail).map_err(disk_or_missing(&path))?;
        }
        Ok(Place { segment, offset, length: (first.len() + tail.len()) as u32, checksum })
    }

    pub fn read(&self, chunk: &Chunk) -> Result<Frame, Fault> {
        let Place { segment, offset, length, .. } = chunk.place;
        let positions = chunk.start..chunk.progress.through;
        match self.read_stored(segment, offset, length as usize)? {
            Some((place, frame)) if place == chunk.place && (frame.start..frame.end) == positions => Ok(frame),
            _ => Err(self.damaged(chunk.place)),
        }
    }

    /// The next part of a chunk's payload. The last is given only if the whole has passed its checksum.
    pub fn read_on(&self, reading: &mut Reading, bytes: usize) -> Result<Bytes, Fault> {
        let Reading { chunk: Chunk { place, .. }, done, sum } = reading;
        let header_bytes = if *done == 0 { HEADER_BYTES } else { 0 };
        let length = (header_bytes + bytes).min(place.length as usize - *done);
        let block = self.read_bytes(place.segment, place.offset + *done as u64, length)?;
        let block = block.filter(|block| block.len() > header_bytes).ok_or_else(|| self.damaged(*place))?;
        let (stored_sum, covered) = block.split_at(header_bytes.min(size_of::<u32>()));
        sum.add(covered);
        *done += length;
        let is_last = *done == place.length as usize;
        if !place.checksum.to_le_bytes().starts_with(stored_sum) || is_last && sum.value() != place.checksum {
            return Err(self.damaged(*place));
        }
        Ok(block.slice(header_bytes..))
    }

    fn damaged(&self, Place { segment, offset, .. }: Place) -> Fault {
        Fault::damaged(&self.segment_path(segment), offset)(Malformed("a chunk is missing or fails its checksum"))
    }

    /// The chunk that begins there, if it is whole.
    pub fn find(&self, segment: u32, offset: u64) -> Result<Option<(Place, Frame)>, Fault> {
        let Some(header) = self.read_bytes(segment, offset, HEADER_BYTES)? else { return Ok(None) };
        let payload_bytes = (&header[4..]).get_u32_le() as usize;
        self.read_stored(segment, offset, HEADER_BYTES + payload_bytes)
    }

    /// After a failed sync, what can be read of a chunk may be only in the page cache, where no later sync would look for it.
    pub fn write_again(&self, Place { segment, offset, length, .. }: Place) -> Result<(), Fault> {
        let (path, mut stored) = (self.segment_path(segment), vec![0; length as usize]);
        let file = self.env.disk.open(&path).map_err(Fault::disk(&path))?;
        file.read_at(offset, &mut stored).and_then(|()| file.write_at(offset, &stored)).map_err(Fault::disk(&path))
    }

    fn read_stored(&self, segment: u32, offset: u64, length: usize) -> Result<Option<(Place, Frame)>, Fault> {
        if !(HEADER_BYTES..=HEADER_BYTES + FRAME_BYTES_MAX).contains(&length) {
            return Ok(None);
        }
        let Some(mut stored) = self.read_bytes(segment, offset, length)? else { return Ok(None) };
        let checksum = stored.get_u32_le();
        let is_whole = checksum == crc32c(&[&stored]);
        let (_payload_bytes, start, end) = (stored.get_u32_le(), Lsn(stored.get_u64_le()), Lsn(stored.get_u64_le()));
        let place = Place { segment, offset, length: length as u32, checksum };
        Ok(is_whole.then_some((place, Frame { start, end, payload: stored })))
    }

    /// `None` if the segment is missing, or ends too soon.
    fn read_bytes(&self, segment: u32, offset: u64, length: usize) -> Result<Option<Bytes>, Fault> {
        let (path, mut bytes) = (self.segment_path(segment), vec![0; length]);
        match self.env.disk.open(&path).and_then(|file| file.read_at(offset, &mut bytes)) {
            Ok(()) => Ok(Some(bytes.into())),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => Ok(None),
            Err(error) => Err(Fault::disk(&path)(error)),
        }
    }

    pub fn sync_segment(&self, segment: u32) -> Result<(), Fault> {
        let path = self.segment_path(segment);
        self.env.disk.open(&path).and_then(|file| file.sync()).map_err(disk_or_missing(&path))
    }

    /// Makes the names of the segments of synced `chunks` durable, and then their entries, at `offset` of the index. Returns where each lies.
    pub fn enter(&self, chunks: &[Chunk], offset: u64) -> Result<Vec<Range<u64>>, Fault> {
        let disk = &self.env.disk;
        let path = self.index_path();
        let index = if offset == 0 { disk.create(&path) } else { disk.open(&path) }.map_err(disk_or_missing(&path))?;
        if chunks.iter().any(|chunk| chunk.place.offset == 0) {
            disk.sync_dir(&self.dir).map_err(Fault::disk(&self.dir))?;
        }
        let mut entries = Vec::new();
        let filed = Vec::from_iter(chunks.iter().map(|chunk| {
            let start = offset + entries.len() as u64;
            chunk.encode(&mut entries);
            start..offset + entries.len() as u64
        }));
        index.write_at(offset, &entries).and_then(|()| index.sync()).map_err(Fault::disk(&path))?;
        Ok(filed)
    }

    /// Visits the entries that lie there, up to the first bad one. Returns the file's size.
    pub fn read_index(
        &self,
        Range { mut start, end }: Range<u64>,
        mut visit: impl FnMut(Entry) -> Result<(), Fault>,
    ) -> Result<u64, Fault> {
        let path = self.index_path();
        let (size, file) = match self.env.disk.open(&path).and_then(|file| Ok((file.size()?, file))) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            opened => opened.map_err(Fault::disk(&path))?,
        };
        while start < end.min(size) {
            let mut block = vec![0; (end.min(size) - start).min(INDEX_BLOCK_BYTES) as usize];
            file.read_at(start, &mut block).map_err(Fault::disk(&path))?;
            let (mut cursor, block_start) = (Cursor(&block), start);
            while let Ok(chunk) = Chunk::decode(&mut cursor) {
                let entry_end = block_start + (block.len() - cursor.0.len()) as u64;
                visit(Entry::of(chunk, std::mem::replace(&mut start, entry_end)..entry_end))?;
            }
            if start == block_start {
                break;
            }
        }
        Ok(size)
    }

    pub fn read_page(&self, page: &Entry) -> Result<Vec<Entry>, Fault> {
        let mut parts = Vec::new();
        self.read_index(page.filed.clone(), |entry| {
            parts.push(entry);
            Ok(())
        })?;
        let lost =
            || Fault::damaged(&self.index_path(), page.filed.start)(Malformed("a spool's index has lost entries"));
        page.adopt(&mut parts).then_some(parts).ok_or_else(lost)
    }

    /// Cuts the index at `end` and writes its tail from `start` again, durably. After a crash, what
    /// can be read of that tail may be only in the page cache.
    pub fn settle_index(&self, start: u64, end: u64) -> Result<(), Fault> {
        let path = self.index_path();
        let settled = self.env.disk.open(&path).and_then(|file| {
            let mut tail = vec![0; (end - start) as usize];
            file.read_at(start, &mut tail)?;
            file.write_at(start, &tail)?;
            file.set_size(end)?;
            file.sync()
        });
        settled.map_err(Fault::disk(&path))
    }

    /// A spool with no index needs no mark, since no recovery would look for its chunks.
    pub fn mark_aborted(&self) -> Result<(), Fault> {
        let index = self.index_path();
        unless_missing(self.env.disk.rename(&index, &index.with_extension(ABORTED)), &index)?;
        self.env.disk.sync_dir(&self.dir).map_err(Fault::disk(&self.dir))
    }

    pub fn punch(&self, hole: &Hole) -> Result<(), Fault> {
        let (path, bytes) = (self.segment_path(hole.segment), &hole.bytes);
        let punched = self.env.disk.open(&path).and_then(|file| file.punch_hole(bytes.start, bytes.end - bytes.start));
        unless_missing(punched, &path)
    }

    pub fn remove_segment(&self, segment: u32) -> Result<(), Fault> {
        let path = self.segment_path(segment);
        unless_missing(self.env.disk.remove(&path), &path)
    }
}

/// A file that the spool has written and that is gone is damage, which its upstream can mend.
fn disk_or_missing(path: &Path) -> impl FnOnce(io::Error) -> Fault {
    move |error| match error.kind() {
        ErrorKind::NotFound => Fault::damaged(path, 0)(Malformed("it is missing")),
        _ => Fault::disk(path)(error),
    }
}

fn unless_missing(outcome: io::Result<()>, path: &Path) -> Result<(), Fault> {
    match outcome {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Fault::disk(path)(error)),
        _ => Ok(()),
    }
}
