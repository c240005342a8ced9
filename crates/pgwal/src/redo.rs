//! What a record does to the tuples of heap pages, as PostgreSQL's `heap_redo` reads it.
//!
//! A catalog's rows are not logged for decoding. A delete names only a place. An update may leave
//! out the bytes that it shares with the old tuple, and a page's image stands in for any new one.
//! So whoever follows a catalog must keep its tuples, and this module says how they change.

use freshet_types::{Lsn, Malformed};

use crate::event::{Tid, Tids};
use crate::fields::Fields;
use crate::record::{BLOCK_BYTES, Block, Compression, File, Record, manager};
use crate::tuple::{self, Tuple};
use crate::{Oid, Xid};

const PAGE_HEADER_BYTES: usize = 24;
/// The part of a tuple's header that is not logged: its transactions, command and place.
const UNLOGGED_HEADER_BYTES: usize = 18;

/// A tuple of a page's image.
pub struct PageTuple<'a> {
    pub offset: u16,
    pub xmin: Xid,
    pub tuple: Tuple<'a>,
}

/// A change of a heap. A new tuple is `None` if the record has its page's image, which holds it.
pub enum HeapChange<'a> {
    Insert(Vec<(Tid, Option<Tuple<'a>>)>),
    Update {
        old: Tid,
        new: Tid,
        difference: Option<Difference<'a>>,
    },
    Delete(Tid),
    /// The tuple's values are overwritten, whatever becomes of the transaction.
    InPlace(Tid, Option<&'a [u8]>),
}

/// A new tuple, without the first and last bytes of its values that the old one has too.
pub struct Difference<'a> {
    pub prefix_bytes: usize,
    pub suffix_bytes: usize,
    rest: Tuple<'a>,
}

impl Difference<'_> {
    /// The bytes of the whole new tuple.
    pub fn apply(&self, old: Tuple) -> Result<Vec<u8>, Malformed> {
        let ((_, old), (header, middle)) = (old.split()?, self.rest.split()?);
        let suffix = old.len().checked_sub(self.suffix_bytes).map(|start| &old[start..]);
        match (old.get(..self.prefix_bytes), suffix) {
            (Some(prefix), Some(suffix)) => Ok([header, prefix, middle, suffix].concat()),
            _ => Err(Malformed("an update shares more with the old tuple than that has")),
        }
    }
}

impl<'a> HeapChange<'a> {
    /// `None` if the record changes no tuple's values, as when it locks, prunes or freezes.
    pub fn of(record: &Record<'a>) -> Result<Option<HeapChange<'a>>, Malformed> {
        let blocks = record.blocks()?;
        let Some(first) = blocks.first().filter(|block| block.id == 0) else { return Ok(None) };
        let (Tids { old, new }, data) = (Tids::of(record)?, first.image.is_none().then_some(first.data));
        Ok(Some(match (record.manager, record.info & 0x70) {
            (manager::HEAP, 0x00) => HeapChange::Insert(vec![(new, data.map(Tuple))]),
            (manager::HEAP, 0x10) => HeapChange::Delete(old),
            (manager::HEAP, 0x20 | 0x40) => {
                let flags = Fields(record.main_data).skip(7)?.u8()?;
                HeapChange::Update { old, new, difference: data.map(|data| difference(flags, data)).transpose()? }
            }
            (manager::HEAP, 0x70) => HeapChange::InPlace(Tid { offset: Fields(record.main_data).u16()?, ..new }, data),
            (manager::HEAP2, 0x50) => {
                const STARTS_PAGE: u8 = 0x80;
                let (mut tuples, mut main, mut rest) = (Vec::new(), Fields(record.main_data), data.map(Fields));
                for number in 1..=main.skip(2)?.u16()? {
                    let offset = if record.info & STARTS_PAGE != 0 { number } else { main.u16()? };
                    let tuple = rest.as_mut().map(|rest| {
                        let padding = (first.data.len() - rest.0.len()) % 2;
                        let length = rest.skip(padding)?.u16()?;
                        rest.take(tuple::HEADER_BYTES + usize::from(length)).map(Tuple)
                    });
                    tuples.push((Tid { offset, ..new }, tuple.transpose()?));
                }
                HeapChange::Insert(tuples)
            }
            _ => return Ok(None),
        }))
    }
}

fn difference(flags: u8, data: &[u8]) -> Result<Difference<'_>, Malformed> {
    const HAS_PREFIX: u8 = 1 << 5;
    const HAS_SUFFIX: u8 = 1 << 6;
    let mut fields = Fields(data);
    let mut length = |flag| if flags & flag != 0 { fields.u16().map(usize::from) } else { Ok(0) };
    let (prefix_bytes, suffix_bytes) = (length(HAS_PREFIX)?, length(HAS_SUFFIX)?);
    Ok(Difference { prefix_bytes, suffix_bytes, rest: Tuple(fields.0) })
}

impl Block<'_> {
    /// The page as it is after the record, if the record has its image.
    pub fn page_image(&self) -> Result<Option<Vec<u8>>, Malformed> {
        const DAMAGED: Malformed = Malformed("a page's image does not decompress to a page");
        let Some((header, packed)) = self.image else { return Ok(None) };
        let bytes = BLOCK_BYTES.checked_sub(header.hole_bytes).filter(|&it| it >= header.hole_offset).ok_or(DAMAGED)?;
        let mut page = vec![0; bytes];
        let written = match header.compression {
            Compression::None => (packed.len() == bytes).then(|| page.copy_from_slice(packed)).map(|()| bytes),
            Compression::Pglz => pglz::decompress_into(packed, &mut page, true),
            Compression::Lz4 => lz4_flex::block::decompress_into(packed, &mut page).ok(),
            Compression::Zstd => zstd::bulk::decompress_to_buffer(packed, &mut page[..]).ok(),
        };
        page.splice(header.hole_offset..header.hole_offset, std::iter::repeat_n(0, header.hole_bytes));
        if written == Some(bytes) { Ok(Some(page)) } else { Err(DAMAGED) }
    }
}

fn line_pointers(page: &[u8]) -> Result<&[u8], Malformed> {
    let end = usize::from(Fields(page).skip(12)?.u16()?);
    Fields(page).skip(PAGE_HEADER_BYTES)?.take(end.saturating_sub(PAGE_HEADER_BYTES))
}

/// The tuples that have storage in a heap's page, dead or alive.
pub fn tuples_of(page: &[u8]) -> Result<Vec<PageTuple<'_>>, Malformed> {
    const IN_USE: u32 = 1;
    let (pointers, mut tuples) = (line_pointers(page)?, Vec::new());
    for (offset, pointer) in (1..).zip(pointers.as_chunks().0.iter().copied().map(u32::from_le_bytes)) {
        if pointer >> 15 & 3 == IN_USE {
            let stored = Fields(page).skip(pointer as usize & 0x7fff)?.take(pointer as usize >> 17)?;
            let tuple = Tuple(Fields(stored).skip(UNLOGGED_HEADER_BYTES)?.0);
            tuples.push(PageTuple { offset, xmin: Fields(stored).u32()?, tuple });
        }
    }
    Ok(tuples)
}

/// The files of the catalogs that `pg_class` does not give one, such as `pg_class` itself.
pub struct RelationMap {
    /// Zero for the map of the shared catalogs.
    pub database: Oid,
    /// Each catalog's oid, and the number of its file.
    pub files: Vec<(Oid, u32)>,
}

impl Record<'_> {
    /// The file of the first page that the record changes.
    #[inline]
    pub fn file(&self) -> Option<File> {
        self.file
    }

    /// Whether the record has the image of a heap's page that holds rows, or has held them. A vacuum
    /// logs images only of empty pages, and of those of a table's maps.
    pub fn has_image_of_rows(&self) -> Result<bool, Malformed> {
        for block in self.blocks()?.iter().filter(|block| block.is_of_main_fork) {
            if let Some(page) = block.page_image()?
                && !line_pointers(&page)?.is_empty()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If this is a checkpoint: from where on the first change of each page has come with its image.
    #[inline]
    pub fn redo_point(&self) -> Option<Lsn> {
        const CHECKPOINTS: [u8; 2] = [0x00, 0x10];
        let is_checkpoint = self.manager == manager::XLOG && CHECKPOINTS.contains(&self.info);
        is_checkpoint.then(|| Fields(self.main_data).u64().ok().map(Lsn)).flatten()
    }

    /// The new map, if the record replaces one. That comes just before its transaction commits.
    #[inline]
    pub fn relation_map(&self) -> Result<Option<RelationMap>, Malformed> {
        if self.manager != manager::RELATION_MAP {
            return Ok(None);
        }
        let mut fields = Fields(self.main_data);
        let (database, pairs) = (fields.u32()?, fields.skip(12)?.list(8)?);
        let pairs = pairs.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        Ok(Some(RelationMap { database, files: pairs.map(|pair| (pair as u32, (pair >> 32) as u32)).collect() }))
    }
}
