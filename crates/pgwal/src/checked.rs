//! Records that one thread has cut out of the WAL and checked, so that another need not.
//!
//! Invariant: all bytes here are those of whole records that [`Pages`](crate::pages::Pages) has given out.

use std::ops::Range;

use freshet_types::Lsn;

use crate::Version;
use crate::record::Record;

/// Copies of records, back to back.
pub struct CheckedRecords {
    version: Version,
    bytes: Vec<u8>,
    places: Vec<Place>,
}

struct Place {
    start: Lsn,
    end: Lsn,
    /// Where its bytes end. They begin where those of the record before it do.
    bytes_end: usize,
}

/// Where some bytes of a record lie among the copies.
#[derive(Clone, Copy)]
pub struct Part {
    start: u32,
    end: u32,
}

impl CheckedRecords {
    /// With room for records of so many bytes together.
    pub fn with_capacity(version: Version, bytes: usize) -> CheckedRecords {
        CheckedRecords { version, bytes: Vec::with_capacity(bytes), places: Vec::new() }
    }

    /// Adds a copy of the record. Returns false, and does not, if it was too large to be kept whole.
    #[inline]
    #[must_use]
    pub fn push(&mut self, record: &Record) -> bool {
        let is_whole = record.is_whole();
        if is_whole {
            self.bytes.extend_from_slice(record.bytes);
            self.places.push(Place { start: record.start, end: record.end, bytes_end: self.bytes.len() });
        }
        is_whole
    }

    /// Adds a record that [is only about an index](Record::is_only_about_index), with nothing but its place.
    pub fn push_stand_in(&mut self, start: Lsn, end: Lsn) {
        self.places.push(Place { start, end, bytes_end: self.bytes.len() });
    }

    /// Finds the copy of some `bytes` of the record that was pushed last.
    #[inline]
    pub fn part_of_last(&self, record: &Record, bytes: &[u8]) -> Part {
        let (whole, part) = (record.bytes.as_ptr_range(), bytes.as_ptr_range());
        assert!(whole.start <= part.start && part.end <= whole.end, "the bytes are the record's");
        let end = self.bytes.len() - (whole.end.addr() - part.end.addr());
        Part { start: (end - bytes.len()) as u32, end: end.try_into().expect("a slice has some megabytes at most") }
    }

    /// The bytes that [`CheckedRecords::part_of_last`] has found.
    #[inline]
    pub fn part(&self, Part { start, end }: Part) -> &[u8] {
        &self.bytes[start as usize..end as usize]
    }

    /// Where the record with this index lies in the WAL.
    #[inline]
    pub fn span(&self, index: usize) -> Range<Lsn> {
        self.places[index].start..self.places[index].end
    }

    /// How many records there are.
    #[inline]
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// The record with this index, as it was given.
    #[inline]
    pub fn get(&self, index: usize) -> Record<'_> {
        let Place { start, end, bytes_end } = self.places[index];
        let bytes = &self.bytes[index.checked_sub(1).map_or(0, |before| self.places[before].bytes_end)..bytes_end];
        if bytes.is_empty() {
            return Record::stand_in(self.version, start, end);
        }
        let mut record =
            Record::parse_unsummed(self.version, start, bytes, bytes.len()).expect("it has been parsed before");
        record.end = end;
        record
    }
}
