//! Values out of pages. A reader of one column keeps the page that it last needed, decoded.

use std::cell::RefCell;
use std::ops::Range;
use std::slice;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use freshet_types::Fault;
use parquet::basic::{Encoding, Repetition, Type as PhysicalType};
use parquet::column::page::{Page as ParquetPage, PageMetadata, PageReader};
use parquet::column::reader::ColumnReaderImpl;
use parquet::data_type::Int64Type;
use parquet::errors::Result as ParquetResult;
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor, Type};

use crate::file::SegmentFile;
use crate::index::{Codec, Numbers, Page, Strings, page_of};

/// Appends the numbers in `pages`, which follow one another.
pub fn numbers(file: &SegmentFile, pages: &[Page], out: &mut Vec<i64>) -> Result<(), Fault> {
    static COLUMN: LazyLock<ColumnDescPtr> = LazyLock::new(|| {
        let field = Type::primitive_type_builder("", PhysicalType::INT64).with_repetition(Repetition::REQUIRED);
        Arc::new(ColumnDescriptor::new(Arc::new(field.build().expect("a plain type")), 0, 0, "".into()))
    });
    let read = file.read(pages)?.into_iter().zip(pages).map(|(buf, page)| ParquetPage::DataPage {
        buf,
        num_values: page.rows,
        encoding: Encoding::DELTA_BINARY_PACKED,
        def_level_encoding: Encoding::RLE,
        rep_level_encoding: Encoding::RLE,
        statistics: None,
    });
    let read = Box::new(ReadPages(read.collect::<Vec<_>>().into_iter()));
    let rows = pages.iter().map(|page| page.rows as usize).sum();
    out.reserve(rows);
    match ColumnReaderImpl::<Int64Type>::new(COLUMN.clone(), read).read_records(rows, None, None, out) {
        Ok((decoded, ..)) if decoded == rows => Ok(()),
        Ok(_) => Err(file.damaged("a page has too few numbers")),
        Err(cause) => Err(file.damaged(cause)),
    }
}

/// Appends a page's bytes to `bytes`, and where each of its strings lies in them to `spans`.
pub fn strings(
    file: &SegmentFile,
    codec: Codec,
    (page, body): (&Page, &Bytes),
    bytes: &mut Vec<u8>,
    spans: &mut Vec<Range<u32>>,
) -> Result<(), Fault> {
    thread_local!(static ZSTD: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default());
    let mut at = bytes.len();
    let end = u32::try_from(at + page.uncompressed_bytes as usize).map_err(|_| file.damaged("a page is too long"))?;
    bytes.resize(end as usize, 0);
    let plain = &mut bytes[at..];
    let length = match codec {
        Codec::Lz4 => lz4_flex::block::decompress_into(body, plain).ok(),
        Codec::Zstd => ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(body, plain)).ok(),
    };
    if length != Some(page.uncompressed_bytes as usize) {
        return Err(file.damaged("a page does not decompress"));
    }
    spans.reserve(page.rows as usize);
    for _ in 0..page.rows {
        let end = bytes[at..].first_chunk().map(|length| at + 4 + u32::from_le_bytes(*length) as usize);
        let end = end.filter(|end| *end <= bytes.len()).ok_or_else(|| file.damaged("a page has too few strings"))?;
        spans.push((at + 4) as u32..end as u32);
        at = end;
    }
    Ok(())
}

#[derive(Default)]
pub struct NumberReader {
    first_row: u32,
    values: Vec<i64>,
}

impl NumberReader {
    #[inline(always)]
    pub fn get(&mut self, file: &SegmentFile, column: &Numbers, row: u32) -> Result<i64, Fault> {
        if column.pages.is_empty() {
            return Ok(column.min);
        }
        match self.values.get(row.wrapping_sub(self.first_row) as usize) {
            Some(value) => Ok(*value),
            None => self.load(file, column, row),
        }
    }

    #[cold]
    fn load(&mut self, file: &SegmentFile, column: &Numbers, row: u32) -> Result<i64, Fault> {
        let page = page_of(&column.pages, row).expect("the first page starts at row 0");
        self.first_row = page.first_row;
        self.values.clear();
        numbers(file, slice::from_ref(page), &mut self.values).inspect_err(|_| self.values.clear())?;
        Ok(self.values[(row - page.first_row) as usize])
    }
}

#[derive(Default)]
pub struct StringReader {
    codes: NumberReader,
    first_row: u32,
    bytes: Vec<u8>,
    spans: Vec<Range<u32>>,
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
                if row.wrapping_sub(self.first_row) as usize >= self.spans.len() {
                    self.load(file, *codec, pages, row)?;
                }
                Ok(self.loaded(row))
            }
        }
    }

    /// A string of the plain page that was last read.
    #[inline(always)]
    pub fn loaded(&self, row: u32) -> &[u8] {
        self.at(&self.spans[(row - self.first_row) as usize])
    }

    /// The first row of the plain page that was last read whose string is not below `bound`, or the row after the page.
    pub fn first_not_below(&self, bound: &[u8]) -> u32 {
        self.first_row + self.spans.partition_point(|span| self.at(span) < bound) as u32
    }

    #[inline(always)]
    fn at(&self, span: &Range<u32>) -> &[u8] {
        &self.bytes[span.start as usize..span.end as usize]
    }

    #[cold]
    fn load(&mut self, file: &SegmentFile, codec: Codec, pages: &[Page], row: u32) -> Result<(), Fault> {
        let page = page_of(pages, row).ok_or_else(|| file.damaged("a column has no pages"))?;
        self.first_row = page.first_row;
        self.spans.clear();
        self.bytes.clear();
        self.bytes.shrink_to(2 * page.uncompressed_bytes as usize);
        let bodies = file.read(slice::from_ref(page))?;
        strings(file, codec, (page, &bodies[0]), &mut self.bytes, &mut self.spans).inspect_err(|_| self.spans.clear())
    }
}

/// Hands Parquet's decoder pages that have been read and checked.
struct ReadPages(std::vec::IntoIter<ParquetPage>);

impl Iterator for ReadPages {
    type Item = ParquetResult<ParquetPage>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.next().map(Ok)
    }
}

impl PageReader for ReadPages {
    fn get_next_page(&mut self) -> ParquetResult<Option<ParquetPage>> {
        Ok(self.0.next())
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        let rows = self.0.as_slice().first().map(|page| page.num_values() as usize);
        Ok(rows.map(|rows| PageMetadata { num_rows: Some(rows), num_levels: Some(rows), is_dict: false }))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.0.next();
        Ok(())
    }
}
