//! Encodes columns as Parquet's pages, notes where each page lies, and puts the file together in memory.

use std::sync::Arc;

use bytes::Bytes;
use freshet_types::crc32c;
use parquet::basic::{Compression, Encoding, Repetition, Type as PhysicalType};
use parquet::column::page::{CompressedPage, Page as ParquetPage, PageWriteSpec, PageWriter};
use parquet::column::writer::{ColumnCloseResult, ColumnWriterImpl};
use parquet::data_type::Int64Type;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::types::{ColumnDescPtr, ColumnDescriptor, Type};
use rustc_hash::FxHashMap;

use crate::compression::{Codec, Compressor};
use crate::index::{Index, Numbers, PAGE_ROWS_MAX, Page, SUFFIX_BYTES, Strings};

const MAGIC: &[u8] = b"PAR1";
const DICTIONARY_BYTES_MAX: usize = 8 << 10;
const DICTIONARY_ENTRIES_MAX: usize = 256;
/// A reader holds a page of each column, so pages shrink as rows widen: to about this much in all.
const ROW_OF_PAGES_BYTES: usize = 256 << 10;
/// A selective scan decompresses a whole page for one value, at about a microsecond for each kilobyte.
const STRING_PAGE_BYTES_MAX: usize = 24 << 10;
/// Strings of this length on average, which make up half of their rows, get no column. A scan takes them
/// from the row pages about as fast, and the file is spared a second copy of most of its bytes.
const IN_ROWS_BYTES_MIN: usize = 64;
/// The weight of such strings is the highest mean among so many neighbours.
const WEIGHED_TOGETHER: usize = 8;

pub struct Encoder {
    properties: Arc<WriterProperties>,
    string_page_bytes: usize,
    chunks: Vec<(Bytes, ColumnCloseResult)>,
    /// Where the next chunk will lie in the file.
    offset: u64,
    /// Of all the segment's keys and rows.
    row_bytes: u64,
    compressor: Compressor,
}

impl Encoder {
    pub fn new(places: usize, row_bytes: u64) -> Encoder {
        let page_bytes = ROW_OF_PAGES_BYTES / places.max(1);
        let page_rows = (page_bytes / size_of::<i64>()).next_power_of_two().clamp(128, PAGE_ROWS_MAX);
        let properties = WriterProperties::builder()
            .set_dictionary_enabled(false)
            .set_encoding(Encoding::DELTA_BINARY_PACKED)
            .set_statistics_enabled(EnabledStatistics::None)
            .set_offset_index_disabled(true)
            .set_write_batch_size(page_rows)
            .set_data_page_row_count_limit(page_rows)
            .set_created_by("freshet".into());
        Encoder {
            properties: Arc::new(properties.build()),
            string_page_bytes: (2 * page_bytes).clamp(4 << 10, STRING_PAGE_BYTES_MAX),
            chunks: Vec::new(),
            offset: MAGIC.len() as u64,
            row_bytes,
            compressor: Compressor::default(),
        }
    }

    pub fn numbers(&mut self, name: &str, values: &[i64]) -> Result<Numbers> {
        let first = values.first().copied().unwrap_or(0);
        let (min, max) = values.iter().fold((first, first), |(min, max), &value| (min.min(value), max.max(value)));
        if min == max {
            return Ok(Numbers { min, max, pages: Vec::new() });
        }
        let (mut sink, mut pages) = (TrackedWrite::new(Vec::new()), Vec::new());
        let page_writer = Box::new(NotingWriter { inner: SerializedPageWriter::new(&mut sink), pages: &mut pages });
        let column = descriptor(name, PhysicalType::INT64)?;
        let mut writer = ColumnWriterImpl::<Int64Type>::new(column, self.properties.clone(), page_writer);
        writer.write_batch(values, None, None)?;
        let closed = writer.close()?;
        self.add_chunk(sink.into_inner()?, closed, &mut pages);
        Ok(Numbers { min, max, pages })
    }

    pub fn strings(&mut self, name: &str, values: &[&[u8]]) -> Result<Strings> {
        let weigh = |values: &[&[u8]]| values.iter().map(|value| value.len()).sum::<usize>();
        match dictionary_of(values) {
            Some((dictionary, codes)) => {
                Ok(Strings::Coded { dictionary, codes: self.numbers(&format!("{name}_code"), &codes)? })
            }
            None if weigh(values) >= (IN_ROWS_BYTES_MIN * values.len()).max(self.row_bytes as usize / 2) => {
                let heaviest = values.chunks(WEIGHED_TOGETHER).map(|near| weigh(near) / near.len()).max();
                Ok(Strings::InRows { bytes: narrow(heaviest.unwrap_or(0))? })
            }
            None => self.plain_strings(name, values, Codec::Zstd),
        }
    }

    pub fn plain_strings(&mut self, name: &str, values: &[&[u8]], codec: Codec) -> Result<Strings> {
        let (mut sink, mut pages) = (TrackedWrite::new(Vec::new()), Vec::new());
        let mut writer = NotingWriter { inner: SerializedPageWriter::new(&mut sink), pages: &mut pages };
        let (mut plain, mut rows, mut uncompressed_bytes) = (Vec::new(), 0, 0);
        for (row, value) in values.iter().enumerate() {
            plain.extend(narrow(value.len())?.to_le_bytes());
            plain.extend_from_slice(value);
            rows += 1;
            if plain.len() >= self.string_page_bytes || rows == PAGE_ROWS_MAX || row + 1 == values.len() {
                let page = ParquetPage::DataPage {
                    buf: Bytes::copy_from_slice(self.compressor.compress(codec, &plain)?),
                    num_values: narrow(rows)?,
                    encoding: Encoding::PLAIN,
                    def_level_encoding: Encoding::RLE,
                    rep_level_encoding: Encoding::RLE,
                    statistics: None,
                };
                uncompressed_bytes += writer.write_page(CompressedPage::new(page, plain.len()))?.uncompressed_size;
                plain.clear();
                rows = 0;
            }
        }
        let chunk = sink.into_inner()?;
        let metadata = ColumnChunkMetaData::builder(descriptor(name, PhysicalType::BYTE_ARRAY)?)
            .set_compression(match codec {
                Codec::Lz4 => Compression::LZ4_RAW,
                Codec::Zstd => Compression::ZSTD(Default::default()),
            })
            .set_encodings(vec![Encoding::PLAIN])
            .set_num_values(values.len() as i64)
            .set_total_compressed_size(chunk.len() as i64)
            .set_total_uncompressed_size(uncompressed_bytes as i64)
            .build()?;
        let closed = ColumnCloseResult {
            bytes_written: chunk.len() as u64,
            rows_written: values.len() as u64,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        self.add_chunk(chunk, closed, &mut pages);
        Ok(Strings::Plain { codec, pages })
    }

    /// Gives `pages` their checksums, and their offsets in the file rather than in `chunk`.
    fn add_chunk(&mut self, chunk: Vec<u8>, closed: ColumnCloseResult, pages: &mut [Page]) {
        for page in pages {
            let bytes = &chunk[page.offset as usize..][..page.file_bytes as usize];
            page.offset += self.offset;
            let before = if page.offset == MAGIC.len() as u64 { MAGIC } else { &[] };
            page.checksum = crc32c(&[before, bytes]);
            page.offset -= before.len() as u64;
            page.file_bytes += before.len() as u32;
            page.header_bytes += before.len() as u32;
        }
        self.offset += chunk.len() as u64;
        self.chunks.push((chunk.into(), closed));
    }

    /// The file as far as its row pages.
    pub fn finish(self, index: &Index) -> Result<Vec<u8>> {
        let index = index.encode();
        let fields = self.chunks.iter().map(|(_, closed)| closed.metadata.column_descr().self_type_ptr());
        let schema = Type::group_type_builder("segment").with_fields(fields.collect()).build()?;
        let file = Vec::with_capacity(self.offset as usize + index.len() + 128 * (self.chunks.len() + 1));
        let mut writer = SerializedFileWriter::new(file, Arc::new(schema), self.properties)?;
        let mut group = writer.next_row_group()?;
        for (chunk, closed) in self.chunks {
            group.append_column(&chunk, closed)?;
        }
        group.close()?;
        assert_eq!(writer.bytes_written() as u64, self.offset, "the index must say where the pages are");
        writer.write_all(&index)?;
        writer.write_all(&narrow(index.len())?.to_le_bytes())?;
        writer.write_all(&[0; 4])?;
        let mut file = writer.into_inner()?;
        let (before, footer) = file[self.offset as usize..].split_at_mut(index.len() + SUFFIX_BYTES);
        let (covered, checksum) = before.split_at_mut(index.len() + 4);
        checksum.copy_from_slice(&crc32c(&[covered, footer]).to_le_bytes());
        Ok(file)
    }
}

/// The distinct values, and the number of each value among them, if they are few and mostly repeated.
fn dictionary_of(values: &[&[u8]]) -> Option<(Vec<Vec<u8>>, Vec<i64>)> {
    if values.iter().all(|value| value.is_empty()) {
        return Some((vec![Vec::new()], Vec::new()));
    }
    let (mut dictionary, mut known, mut bytes) = (Vec::new(), FxHashMap::default(), 0);
    let mut codes = Vec::with_capacity(values.len());
    for &value in values {
        codes.push(*known.entry(value).or_insert_with(|| {
            bytes += value.len();
            dictionary.push(value);
            dictionary.len() as i64 - 1
        }));
        if bytes > DICTIONARY_BYTES_MAX || dictionary.len() > DICTIONARY_ENTRIES_MAX.min(values.len() / 2) {
            return None;
        }
    }
    Some((dictionary.into_iter().map(Vec::from).collect(), codes))
}

fn descriptor(name: &str, physical: PhysicalType) -> Result<ColumnDescPtr> {
    let field = Type::primitive_type_builder(name, physical).with_repetition(Repetition::REQUIRED).build()?;
    Ok(Arc::new(ColumnDescriptor::new(Arc::new(field), 0, 0, name.into())))
}

pub fn narrow(count: usize) -> Result<u32> {
    u32::try_from(count).map_err(|_| ParquetError::General(format!("{count} is more than a segment can count")))
}

/// Writes pages, and notes where in the chunk they went.
struct NotingWriter<'a> {
    inner: SerializedPageWriter<'a, Vec<u8>>,
    pages: &'a mut Vec<Page>,
}

impl PageWriter for NotingWriter<'_> {
    fn write_page(&mut self, page: CompressedPage) -> Result<PageWriteSpec> {
        let (body_bytes, uncompressed_bytes) = (page.compressed_size(), page.uncompressed_size());
        let written = self.inner.write_page(page)?;
        self.pages.push(Page {
            offset: written.offset,
            file_bytes: narrow(written.bytes_written as usize)?,
            header_bytes: narrow(written.bytes_written as usize - body_bytes)?,
            uncompressed_bytes: narrow(uncompressed_bytes)?,
            checksum: 0,
            first_row: self.pages.last().map_or(0, |last| last.first_row + last.rows),
            rows: written.num_values,
        });
        Ok(written)
    }

    fn close(&mut self) -> Result<()> {
        self.inner.close()
    }
}
