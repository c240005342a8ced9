//! A segment's bytes. The file is named after its first LSN; numbers are little-endian.
//!
//! ```text
//! segment  envelope(salt 4, start 8, synced 8) | frame | frame | ... | zeros or stale bytes
//! frame    salt 4 | length 4 | start 8 | end 8 | synced 8 | payload CRC 4 | header CRC 4 | payload
//! ```
//!
//! A header's CRC also covers the segment's start and the frame's offset, so a frame is valid only in
//! the place that it was written for, and not once its file is recycled. The salt is drawn once for
//! each log: a row's bytes cannot pose as a frame, and recovery can search for frames behind a gap.
//!
//! `synced` is how far the log was durable when those bytes were written. It is what tells damage
//! from a torn tail.

use std::path::{Path, PathBuf};

use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::wire::Cursor;
use freshet_types::{Fault, Frame, Lsn, Malformed, crc32c};

use crate::envelope::{self, ENVELOPE_BYTES, Magic};

const MAGIC: &Magic = b"FRESHLOG";

pub const SEGMENT_HEADER_BYTES: usize = ENVELOPE_BYTES + 20;
pub const FRAME_HEADER_BYTES: usize = 40;

pub type Salt = [u8; 4];

pub fn segment_path(dir: &Path, start: Lsn) -> PathBuf {
    dir.join(format!("{:016x}.log", start.0))
}

pub fn segment_start(name: &str) -> Option<Lsn> {
    let digits = name.strip_suffix(".log").filter(|digits| digits.len() == 16)?;
    u64::from_str_radix(digits, 16).ok().map(Lsn)
}

#[derive(Clone, Copy)]
pub struct Segment {
    pub start: Lsn,
    /// How much of the file may be read.
    pub bytes: u64,
}

/// Which segment of which log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentId {
    pub salt: Salt,
    pub start: Lsn,
}

#[derive(Clone, Copy)]
pub struct SegmentHeader {
    pub id: SegmentId,
    pub synced: Lsn,
}

impl SegmentHeader {
    pub fn encode(&self) -> Vec<u8> {
        let body = [&self.id.salt[..], &self.id.start.0.to_le_bytes(), &self.synced.0.to_le_bytes()].concat();
        envelope::wrap(MAGIC, &body)
    }

    pub fn decode(path: &Path, bytes: &[u8]) -> Result<SegmentHeader, Fault> {
        let fields = |mut cursor: Cursor| {
            let id = SegmentId { salt: cursor.array()?, start: lsn(&mut cursor)? };
            Ok(SegmentHeader { id, synced: lsn(&mut cursor)? })
        };
        fields(Cursor(envelope::unwrap(MAGIC, path, bytes)?)).map_err(Fault::damaged(path, 0))
    }
}

#[derive(Clone, Copy)]
pub struct FrameHeader {
    pub length: usize,
    pub start: Lsn,
    pub end: Lsn,
    pub synced: Lsn,
    pub payload_checksum: u32,
}

impl FrameHeader {
    /// Of the header and its payload together.
    pub fn frame_bytes(&self) -> u64 {
        (FRAME_HEADER_BYTES + self.length) as u64
    }
}

impl SegmentId {
    pub fn encode_frame(&self, offset: u64, frame: &Frame, synced: Lsn, out: &mut Vec<u8>) {
        assert!(frame.payload.len() <= FRAME_BYTES_MAX, "a frame over the limit could not be read back");
        let first = out.len();
        out.extend(self.salt);
        out.extend((frame.payload.len() as u32).to_le_bytes());
        out.extend([frame.start, frame.end, synced].iter().flat_map(|lsn| lsn.0.to_le_bytes()));
        out.extend(crc32c(&[&frame.payload]).to_le_bytes());
        out.extend(self.header_checksum(offset, &out[first..]));
        out.extend_from_slice(&frame.payload);
    }

    pub fn decode_frame_header(&self, offset: u64, bytes: &[u8]) -> Result<FrameHeader, Malformed> {
        let sound = |&(fields, sum): &(&[u8], &[u8; 4])| self.header_checksum(offset, fields) == *sum;
        let checked = bytes.split_last_chunk().filter(sound);
        let mut cursor = Cursor(checked.ok_or(Malformed("a frame's header does not match its checksum"))?.0);
        let salt: Salt = cursor.array()?;
        let header = FrameHeader {
            length: u32::from_le_bytes(cursor.array()?) as usize,
            start: lsn(&mut cursor)?,
            end: lsn(&mut cursor)?,
            synced: lsn(&mut cursor)?,
            payload_checksum: u32::from_le_bytes(cursor.array()?),
        };
        let possible = header.length <= FRAME_BYTES_MAX && header.synced <= header.start && header.start < header.end;
        (possible && salt == self.salt).then_some(header).ok_or(Malformed("a frame is not one of this log"))
    }

    fn header_checksum(&self, offset: u64, fields: &[u8]) -> [u8; 4] {
        crc32c(&[&self.start.0.to_le_bytes(), &offset.to_le_bytes(), fields]).to_le_bytes()
    }
}

fn lsn(cursor: &mut Cursor) -> Result<Lsn, Malformed> {
    cursor.array().map(u64::from_le_bytes).map(Lsn)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_valid_only_in_the_place_that_it_was_written_for() {
        let (id, mut bytes) = (SegmentId { salt: *b"salt", start: Lsn(100) }, Vec::new());
        id.encode_frame(
            64,
            &Frame { start: Lsn(200), end: Lsn(210), payload: [].as_slice().into() },
            Lsn(0),
            &mut bytes,
        );
        assert!(id.decode_frame_header(64, &bytes).is_ok());
        assert!(id.decode_frame_header(65, &bytes).is_err());
        assert!(SegmentId { start: Lsn(101), ..id }.decode_frame_header(64, &bytes).is_err());
        assert!(SegmentId { salt: *b"else", ..id }.decode_frame_header(64, &bytes).is_err());
    }
}
