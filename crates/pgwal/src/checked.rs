//! Records that one thread has cut out of the WAL and checked, so that another need not.
//!
//! Invariant: all bytes here are those of whole records that [`Pages`](crate::pages::Pages) has given out.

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
