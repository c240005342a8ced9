//! One entry of Raft's log is one frame of the WAL. The same bytes are stored and sent:
//!
//! ```text
//! tag | last change of members | header: index, term, committed, positions, and what else it changes | the frame's payload
//! ```

use bytes::Bytes;
use freshet_types::{Frame, Lsn, Malformed};
use serde::{Deserialize, Serialize};

use crate::members::Members;

/// No plain frame's payload begins with either of these. An entry of formats 7 to 10 does not give the last change.
const TAG: u8 = 0xE1;
const TAG_BEFORE_FORMAT_11: u8 = 0xE0;

/// The end of an entry, and so of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// The order of the fields makes the more up-to-date of two logs the greater.
    pub term: u64,
    pub index: u64,
    pub lsn: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub index: u64,
    pub term: u64,
    /// The leader's commit index when it made this entry. A voter that restarts learns it from its last entry.
    pub committed: u64,
    /// Only a term's first entry has one.
    pub term_id: Option<u64>,
    pub members: Option<Members>,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    pub(crate) committed: u64,
    pub(crate) term_id: Option<u64>,
    /// The index of the last entry, through this one, that changes the members. Zero if it is not known.
    pub(crate) last_change: u64,
    /// Who belongs to the group once this is committed, if that changes.
    pub members: Option<Members>,
    /// The records, as a store or a decoder takes them.
    pub frame: Frame,
    /// All of the above. `frame` shares its memory.
    pub(crate) bytes: Bytes,
}

impl Entry {
    /// `earlier_change` is the index of the last entry before this one that changes the members.
    pub(crate) fn encode(header: &Header, earlier_change: u64, frame: &Frame) -> Bytes {
        let last_change = if header.members.is_some() { header.index } else { earlier_change };
        let mut bytes = Vec::with_capacity(64 + frame.payload.len());
        postcard::to_io(&(TAG, last_change, header, frame.start, frame.end), &mut bytes)
            .expect("a header is plain data");
        bytes.extend_from_slice(&frame.payload);
        bytes.into()
    }

    /// From a frame as the WAL holds it.
    pub fn decode(stored: &Frame) -> Result<Entry, Malformed> {
        let entry = Entry::from_bytes(stored.payload.clone())?;
        let is_in_place = (entry.frame.start, entry.frame.end) == (stored.start, stored.end);
        is_in_place.then_some(entry).ok_or(Malformed("an entry names other positions than its frame"))
    }

    pub(crate) fn from_bytes(bytes: Bytes) -> Result<Entry, Malformed> {
        let malformed = Malformed("a frame of the WAL is not an entry");
        let (last_change, rest) = match bytes.split_first() {
            Some((&TAG, rest)) => postcard::take_from_bytes(rest).map_err(|_| malformed)?,
            Some((&TAG_BEFORE_FORMAT_11, rest)) => (0, rest),
            _ => return Err(malformed),
        };
        match postcard::take_from_bytes::<(Header, Lsn, Lsn)>(rest) {
            Ok(((Header { index, term, committed, term_id, members }, start, end), payload))
                if start < end && committed < index && members.as_ref().is_none_or(|it| it.voters().count() > 0) =>
            {
                let frame = Frame { start, end, payload: bytes.slice_ref(payload) };
                Ok(Entry { index, term, committed, term_id, last_change, members, frame, bytes })
            }
            _ => Err(malformed),
        }
    }

    pub(crate) fn stored(&self) -> Frame {
        Frame { start: self.frame.start, end: self.frame.end, payload: self.bytes.clone() }
    }

    pub(crate) fn point(&self) -> Point {
        Point { term: self.term, index: self.index, lsn: self.frame.end }
    }

    pub(crate) fn to_raft(&self) -> raft::eraftpb::Entry {
        raft::eraftpb::Entry { index: self.index, term: self.term, data: self.bytes.clone(), ..Default::default() }
    }
}
