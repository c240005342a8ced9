//! A segment's layout, and the index that finds its pages.
//!
//! ```text
//! "PAR1" | pages | version, index | index's length | checksum | Parquet's footer | footer's length | "PAR1" | row pages
//! ```
//!
//! The checksum covers the index and the footer, and the index has a checksum for each page, which reaches back to
//! the end of the page before. So no byte is unchecked. We read the index, which is smaller than Parquet's footer, and
//! says what that cannot. Without its row pages the file is Parquet, which lets a test check the columns with another reader.
//!
//! Every column has a value for every version. Where a version has none to give, a neighbour's number or the empty
//! string stands in. A column whose values are all the same takes no pages.

use freshet_types::format::{split_version, version_prefix};
use serde::{Deserialize, Serialize};

use crate::compression::Codec;

/// The version of a segment's layout, which is independent of every other file's. The index is stored by position, so
/// any new field raises it. Version 7 has no prefix to say so, and no row pages.
const VERSION: u8 = 8;

/// The length and the checksum that follow the index; also the length and the magic that end the file.
pub const SUFFIX_BYTES: usize = 8;
pub const PAGE_ROWS_MAX: usize = 1024;
/// A merge has many cursors, so each reads little ahead.
pub const CURSOR_AHEAD_BYTES_MAX: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
pub struct Index {
    pub versions: u32,
    /// Never coded.
    pub keys: Strings,
    /// Of each page of `keys`.
    pub first_keys: Vec<Vec<u8>>,
    pub positions: Numbers,
    /// How far each commit lies beyond its version's position. Zero in a staged segment.
    pub commits: Numbers,
    pub ops: Numbers,
    pub places: Vec<Place>,
    /// What is left of each row after its places: nothing, if it is an ordinary row.
    pub rests: Strings,
    /// No whole row has a rest.
    pub is_all_split: bool,
}

impl Index {
    /// The index as it lies in a file, behind the segment's version.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, version_prefix(VERSION).to_vec()).expect("an index is plain data")
    }

    /// `None` if the bytes are bad, or of a later version.
    pub fn decode(bytes: &[u8]) -> Option<Index> {
        let (7..=VERSION, body) = split_version(bytes) else { return None };
        postcard::from_bytes(body).ok()
    }
}

/// The values at one place of the rows.
#[derive(Serialize, Deserialize)]
pub struct Place {
    pub kinds: Numbers,
    pub numbers: Numbers,
    pub strings: Strings,
}

/// Bit-packed differences. There are no pages if `min == max`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Numbers {
    pub min: i64,
    pub max: i64,
    pub pages: Vec<Page>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Strings {
    /// Few distinct values: each version has the number of one.
    Coded { dictionary: Vec<Vec<u8>>, codes: Numbers },
    /// Each value behind its length, compressed a page at a time.
    Plain { codec: Codec, pages: Vec<Page> },
    /// Only the row pages have them. Where they are longest, one weighs about `bytes`.
    InRows { bytes: u32 },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Page {
    pub offset: u64,
    /// With its header.
    pub file_bytes: u32,
    pub header_bytes: u32,
    pub uncompressed_bytes: u32,
    pub checksum: u32,
    pub first_row: u32,
    pub rows: u32,
}

impl Strings {
    pub fn pages(&self) -> &[Page] {
        match self {
            Strings::Coded { codes, .. } => &codes.pages,
            Strings::Plain { pages, .. } => pages,
            Strings::InRows { .. } => &[],
        }
    }

    pub fn dictionary(&self) -> &[Vec<u8>] {
        match self {
            Strings::Coded { dictionary, .. } => dictionary,
            Strings::Plain { .. } | Strings::InRows { .. } => &[],
        }
    }
}

impl Index {
    /// Each column's pages.
    pub fn columns(&self) -> impl Iterator<Item = &[Page]> {
        let heads = [self.keys.pages(), &self.positions.pages, &self.commits.pages, &self.ops.pages];
        let places = self.places.iter().flat_map(|at| [&at.kinds.pages, &at.numbers.pages, at.strings.pages()]);
        heads.into_iter().chain(places).chain([self.rests.pages()])
    }

    pub fn memory_bytes(&self) -> usize {
        let dictionaries = self.places.iter().map(|place| &place.strings).chain([&self.rests]);
        let strings = dictionaries.flat_map(Strings::dictionary).chain(&self.first_keys);
        size_of::<Index>()
            + size_of_val(&self.places[..])
            + self.columns().map(size_of_val).sum::<usize>()
            + strings.map(|string| size_of_val(string) + string.len().next_multiple_of(16)).sum::<usize>()
    }

    /// About the most that a reader holds of the versions' heads, and of the values at `places`. That takes in this index.
    pub fn reader_bytes(&self, places: impl Iterator<Item = usize>) -> usize {
        // A page is held as it is in the file, and decoded.
        let bytes = |page: &Page| page.file_bytes as usize + page.uncompressed_bytes as usize + 8 * page.rows as usize;
        let heads =
            [self.keys.pages(), &self.positions.pages, &self.commits.pages, &self.ops.pages, self.rests.pages()];
        let places = places.filter_map(|place| self.places.get(place));
        let columns = places.flat_map(|at| [&at.kinds.pages, &at.numbers.pages, at.strings.pages()]).chain(heads);
        let pages = columns.filter_map(|pages| pages.iter().map(bytes).max());
        self.memory_bytes() + pages.map(|bytes| bytes + CURSOR_AHEAD_BYTES_MAX).sum::<usize>()
    }

    /// Whether each column's pages follow one another, hold every version, and fit the file and its rows.
    pub fn is_sound(&self, file_bytes: u64, row_bytes: u64) -> bool {
        let is_sound = |pages: &[Page]| {
            let end = pages.iter().try_fold(0u32, |row, page| {
                let fits = page.offset.checked_add(page.file_bytes.into()).is_some_and(|end| end <= file_bytes)
                    && page.header_bytes <= page.file_bytes
                    && u64::from(page.uncompressed_bytes) <= row_bytes + (PAGE_ROWS_MAX * 16) as u64
                    && (1..=PAGE_ROWS_MAX).contains(&(page.rows as usize));
                row.checked_add(page.rows).filter(|_| fits && page.first_row == row)
            });
            pages.is_empty() || end == Some(self.versions)
        };
        let key_pages = self.first_keys.len();
        matches!(&self.keys, Strings::Plain { pages, .. } if key_pages > 0 && pages.len() == key_pages)
            && self.columns().all(is_sound)
    }
}
