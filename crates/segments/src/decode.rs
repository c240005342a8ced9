//! Values out of pages. A reader of one column keeps the page that it last needed, decoded.

use std::ops::Range;

use freshet_types::Fault;

use crate::compression::Codec;
use crate::deltas;
use crate::file::{PADDING_BYTES, PageBuffer, SegmentFile};
use crate::index::{CURSOR_AHEAD_BYTES_MAX, Numbers, Page, Strings};
use crate::strings::{LENGTH_BYTES, StringPage};

#[derive(Default)]
pub struct PlaceReader {
    pub kinds: NumberReader,
    pub numbers: NumberReader,
    pub strings: StringReader,
}

#[derive(Default)]
pub struct NumberReader {
    buffer: PageBuffer,
    first_row: u32,
    values: Vec<i64>,
}

impl NumberReader {
    #[inline(always)]
    pub fn get(&mut self, file: &SegmentFile, column: &Numbers, row: u32) -> Result<i64, Fault> {
        if column.pages.is_empty() {
            return Ok(column.min);
        }
        if row.wrapping_sub(self.first_row) as usize >= self.values.len() {
            self.load(file, column, row, CURSOR_AHEAD_BYTES_MAX)?;
        }
        Ok(self.values[(row - self.first_row) as usize])
    }

    /// Appends what `convert` makes of the numbers in `rows`, which ascend.
    #[inline]
    pub fn gather<T: Clone>(
        &mut self,
        (file, ahead_bytes_max): (&SegmentFile, usize),
        column: &Numbers,
        mut rows: &[u32],
        out: &mut Vec<T>,
        convert: impl Fn(i64) -> T,
    ) -> Result<(), Fault> {
        if column.pages.is_empty() {
            out.resize(out.len() + rows.len(), convert(column.min));
            return Ok(());
        }
        while let Some(&first) = rows.first() {
            if first.wrapping_sub(self.first_row) as usize >= self.values.len() {
                self.load(file, column, first, ahead_bytes_max)?;
            }
            let values = &self.values[(first - self.first_row) as usize..];
            let here = take_below(&mut rows, first + values.len() as u32);
            if (here[here.len() - 1] - first) as usize == here.len() - 1 {
                out.extend(values[..here.len()].iter().map(|&value| convert(value)));
            } else {
                out.extend(here.iter().map(|row| convert(values[row.wrapping_sub(first) as usize])));
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn load(&mut self, file: &SegmentFile, column: &Numbers, row: u32, ahead_bytes_max: usize) -> Result<(), Fault> {
        let number = page_of(&column.pages, row).expect("the first page starts at row 0");
        let (page, body) = (&column.pages[number], self.buffer.body(file, &column.pages, number, ahead_bytes_max)?);
        self.first_row = page.first_row;
        deltas::decode(body, page.rows as usize, &mut self.values).map_err(|cause| {
            self.values.clear();
            file.damaged(cause)
        })
    }
}

#[derive(Default)]
pub struct StringReader {
    pub codes: NumberReader,
    buffer: PageBuffer,
    /// The rows of `page`. There are none until a page has been read.
    rows: Range<u32>,
    page: StringPage,
}

impl StringReader {
    #[inline(always)]
    pub fn get<'a>(&'a mut self, file: &SegmentFile, column: &'a Strings, row: u32) -> Result<&'a [u8], Fault> {
        match column {
            Strings::Coded { dictionary, codes } => {
                let string = dictionary.get(self.codes.get(file, codes, row)? as usize);
                string.map(Vec::as_slice).ok_or_else(|| file.damaged("a code is not in its dictionary"))
            }
            Strings::Plain { codec, pages } => {
                if !self.rows.contains(&row) {
                    self.load(file, *codec, pages, row)?;
                }
                Ok(self.loaded(row))
            }
            Strings::InRows { .. } => Err(file.damaged("it lacks the row pages that its index names")),
        }
    }

    /// A string of the plain page that was last read.
    #[inline(always)]
    pub fn loaded(&self, row: u32) -> &[u8] {
        let page = &self.page;
        page.at(&page.spans[(row - self.rows.start) as usize])
    }

    /// The first row of the plain page that was last read whose string is not below `bound`, or the row after the page.
    pub fn first_not_below(&self, bound: &[u8]) -> u32 {
        let page = &self.page;
        self.rows.start + page.spans.partition_point(|span| page.at(span) < bound) as u32
    }

    /// How many strings of the plain page that was last read, from `row` on, are those of `other`'s from `its_row` on.
    pub fn count_equal(&self, row: u32, other: &StringReader, its_row: u32) -> u32 {
        // Each string is behind its length, so equal bytes are equal strings.
        let [(spans, ours), (_, theirs)] = [(self, row), (other, its_row)].map(|(reader, row)| {
            let spans = &reader.page.spans[(row - reader.rows.start) as usize..];
            (spans, &reader.page.bytes[spans[0].start as usize - LENGTH_BYTES..])
        });
        let words = ours.as_chunks::<32>().0.iter().zip(theirs.as_chunks::<32>().0);
        let mut equal = 32 * words.take_while(|(ours, theirs)| ours == theirs).count();
        equal += ours[equal..].iter().zip(&theirs[equal..]).take_while(|(ours, theirs)| ours == theirs).count();
        let end = self.page.bytes.len() - ours.len() + equal;
        spans.partition_point(|span| span.end as usize <= end) as u32
    }

    #[inline(never)]
    fn load(&mut self, file: &SegmentFile, codec: Codec, pages: &[Page], row: u32) -> Result<(), Fault> {
        let number = page_of(pages, row).ok_or_else(|| file.damaged("a column has no pages"))?;
        let page = &pages[number];
        self.rows = 0..0;
        let body = self.buffer.body(file, pages, number, CURSOR_AHEAD_BYTES_MAX)?;
        self.page.decode(codec, page, &body[..body.len() - PADDING_BYTES]).map_err(|cause| file.damaged(cause))?;
        self.rows = page.first_row..page.first_row + page.rows;
        Ok(())
    }
}

/// The number of the page that holds `row`.
fn page_of(pages: &[Page], row: u32) -> Option<usize> {
    pages.partition_point(|page| page.first_row <= row).checked_sub(1)
}

/// Takes the rows below `end` off `rows`, which ascend.
#[inline]
fn take_below<'a>(rows: &mut &'a [u32], end: u32) -> &'a [u32] {
    let are_all_below = rows.last().is_some_and(|&last| last < end);
    let count = if are_all_below { rows.len() } else { rows.partition_point(|&row| row < end) };
    rows.split_off(..count).expect("a count of these rows")
}
