//! Reads a segment by column: the values at one place, of chosen versions. It is cheapest if those ascend from call to call.

use std::ops::RangeInclusive;
use std::sync::Arc;

use freshet_types::Fault;
use freshet_types::cell::{Cell, Content, Kind, Shape};
use freshet_types::columnar::Values;
use freshet_types::row::tag;

use crate::decode::PlaceReader;
use crate::file::SegmentFile;
use crate::index::{Place, Strings};
use crate::row_pages::RowReader;
use crate::segment::Segment;

pub struct Columns {
    file: Arc<SegmentFile>,
    readers: Vec<Option<Box<PlaceReader>>>,
    ahead_bytes_max: usize,
    segment: Arc<Segment>,
    /// For strings that have no column.
    rows: RowReader,
}

impl Segment {
    /// It reads each column up to `ahead_bytes_max` at a time.
    pub fn columns(self: &Arc<Self>, ahead_bytes_max: usize) -> Result<Columns, Fault> {
        let file = self.file()?;
        let readers = file.index.places.iter().map(|_| None).collect();
        Ok(Columns { readers, file, ahead_bytes_max, segment: self.clone(), rows: RowReader::default() })
    }
}

impl Columns {
    /// Whether all of every whole row is in its places. Bytes that are no values are not, nor is the end of a row that is
    /// far longer than the others. Only a cursor reads those.
    pub fn has_whole_rows(&self) -> bool {
        self.file.index.is_all_split
    }

    /// False only if every version has NULL at `place`, or an integer, date or time beyond `bounds`.
    pub fn may_hold(&self, place: usize, bounds: &RangeInclusive<i64>) -> bool {
        self.file.index.places.get(place).is_none_or(|Place { kinds, numbers, .. }| {
            kinds.max > tag::TIMESTAMP.into() || (numbers.max >= *bounds.start() && numbers.min <= *bounds.end())
        })
    }

    /// About what a string at `place` weighs, where they are longest.
    pub fn string_bytes(&self, place: usize) -> usize {
        let longest = self.file.index.places.get(place).and_then(|place| match &place.strings {
            Strings::Coded { dictionary, .. } => dictionary.iter().map(Vec::len).max(),
            Strings::Plain { pages, .. } => pages.iter().map(|it| (it.uncompressed_bytes / it.rows) as usize).max(),
            Strings::InRows { bytes } => Some(*bytes as usize),
        });
        longest.unwrap_or(0)
    }

    /// Empty values, with this segment's dictionary if it has one. They can take the values of no other segment.
    pub fn own_values(&self, place: usize) -> Values {
        let mut values = Values::default();
        let dictionary = self.file.index.places.get(place).map_or(&[][..], |place| place.strings.dictionary());
        if dictionary.iter().any(|string| !string.is_empty()) {
            dictionary.iter().for_each(|string| values.strings.push(string));
            values.codes = Some(Vec::new());
        }
        values
    }

    /// Appends the values at `place` of the versions with these `numbers`, which ascend.
    #[inline]
    pub fn read(&mut self, place: usize, numbers: &[u32], out: &mut Values) -> Result<(), Fault> {
        let (file, source) = (&*self.file, (&*self.file, self.ahead_bytes_max));
        let Some(column) = file.index.places.get(place) else {
            out.add_rows(Kind::ABSENT, numbers.len());
            return Ok(());
        };
        let reader = self.readers[place].get_or_insert_default();
        let kind = Kind(column.kinds.min as u16);
        let (has_numbers, has_strings) = match kind.shape() {
            _ if !column.kinds.pages.is_empty() => (true, true),
            None | Some(Shape::Nothing) => (false, false),
            Some(Shape::Counted | Shape::Fixed(_)) => (false, true),
            Some(_) => (true, false),
        };
        if has_numbers {
            reader.numbers.gather(source, &column.numbers, numbers, out.padded_numbers(), |number| number)?;
        }
        if has_strings {
            out.padded_strings();
            match (&column.strings, &mut out.codes) {
                (Strings::Coded { dictionary, codes: column }, Some(codes)) => {
                    let last = dictionary.len() as u64 - 1;
                    reader.strings.codes.gather(source, column, numbers, codes, |code| last.min(code as u64) as i64)?;
                }
                (Strings::Coded { dictionary, .. }, None) if matches!(&dictionary[..], [only] if only.is_empty()) => {
                    let strings = &mut out.strings;
                    strings.offsets.resize(strings.offsets.len() + numbers.len(), strings.bytes.len() as i32);
                }
                (Strings::InRows { .. }, _) if self.segment.summary().row_tree.is_some() => {
                    for &number in numbers {
                        // Where the row has no string, its kind says so, and what is pushed here is never read.
                        match Cell::at(self.rows.version(&self.segment, number)?.1, place) {
                            Ok(Cell { content: Content::String(string), .. }) => out.strings.push(string),
                            _ => out.strings.push(&[]),
                        }
                    }
                }
                (strings, _) => {
                    for &number in numbers {
                        out.strings.push(reader.strings.get(file, strings, number)?);
                    }
                }
            }
        }
        if column.kinds.pages.is_empty() {
            out.add_rows(kind, numbers.len());
        } else {
            reader.kinds.gather(source, &column.kinds, numbers, out.padded_kinds(), |kind| Kind(kind as u16))?;
            out.rows += numbers.len();
        }
        Ok(())
    }
}
