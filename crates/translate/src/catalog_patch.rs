//! How the [`Catalog`] travels in the stream, so that a decoder which follows another always has the one for its
//! place there. The source position that ends a frame carries what the frame changed in the catalog's bytes.
//!
//! Most changes are to one table, so a patch is one splice: what lies between a common start and a common end.
//! The bytes of a large catalog are many and much alike, so they are kept, compared and sent in compressed blocks.

use std::io::{self, BufWriter, Write};
use std::ops::Range;

use freshet_types::format::catalog_patch_base;
use freshet_types::{Format, Malformed};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::catalog::Catalog;

/// A patch must fit in a row. A larger one is left empty, and fails its checksum: its reader then starts over from
/// its partner's whole catalog.
const PACKED_BYTES_MAX: usize = 8 << 20;
pub const CATALOG_BYTES_MAX: usize = 1 << 30;
const BLOCK_BYTES: usize = 256 << 10;
const MISFIT: Malformed = Malformed("a change of the catalog does not fit the catalog before it");

#[derive(Serialize, Deserialize)]
struct Patch {
    kept_start: usize,
    kept_end: usize,
    between: Vec<Block>,
    /// Of the result.
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
struct Block {
    bytes: usize,
    #[serde(with = "serde_bytes")]
    packed: Box<[u8]>,
}

impl Block {
    fn of(bytes: &[u8]) -> Block {
        Block { bytes: bytes.len(), packed: lz4_flex::block::compress(bytes)[..].into() }
    }

    fn unpack(&self) -> Result<Vec<u8>, Malformed> {
        lz4_flex::block::decompress(&self.packed, self.bytes.min(BLOCK_BYTES)).map_err(|_| MISFIT)
    }
}

/// A catalog's bytes, which are the same on every decoder.
#[derive(Default)]
pub struct EncodedCatalog {
    blocks: Vec<Block>,
    bytes: usize,
    checksum: Box<Xxh3>,
}

impl EncodedCatalog {
    pub fn of(catalog: &Catalog) -> EncodedCatalog {
        let mut writer = BufWriter::with_capacity(BLOCK_BYTES, EncodedCatalog::default());
        let written = Format::CATALOG.encode_into(catalog, &mut writer);
        written.ok().and_then(|()| writer.into_inner().ok()).expect("a catalog is plain data")
    }

    fn of_bytes(bytes: &[u8]) -> EncodedCatalog {
        let mut encoded = EncodedCatalog::default();
        encoded.write_all(bytes).expect("writing to memory cannot fail");
        encoded
    }

    /// Becomes `catalog`, and returns the patch for that, which is empty if nothing has changed.
    pub fn update(&mut self, catalog: &Catalog) -> Vec<u8> {
        let old = std::mem::replace(self, EncodedCatalog::of(catalog));
        if old.checksum.digest128() == self.checksum.digest128() {
            Vec::new()
        } else {
            difference(&old, self, PACKED_BYTES_MAX)
        }
    }

    fn patched(&self, patch: &[u8]) -> Result<Catalog, Malformed> {
        Format::CATALOG.decode(&apply(self, patch)?).ok_or(MISFIT)
    }

    fn unpacked(&self) -> impl DoubleEndedIterator<Item = Vec<u8>> {
        self.blocks.iter().map(|block| block.unpack().expect("it was packed here"))
    }

    fn visit(&self, Range { mut start, mut end }: Range<usize>, mut take: impl FnMut(&[u8])) {
        for block in &self.blocks {
            if start < end.min(block.bytes) {
                take(&block.unpack().expect("it was packed here")[start..end.min(block.bytes)]);
            }
            (start, end) = (start.saturating_sub(block.bytes), end.saturating_sub(block.bytes));
        }
    }
}

impl Write for EncodedCatalog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.blocks.extend(bytes.chunks(BLOCK_BYTES).map(Block::of));
        self.checksum.update(bytes);
        self.bytes += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The catalog that `patch` makes of `before`. The patch may be an earlier release's.
pub fn patched(before: &Catalog, patch: &[u8]) -> Result<Catalog, Malformed> {
    let base = catalog_patch_base(patch, before);
    base.map_or_else(|| EncodedCatalog::of(before), |bytes| EncodedCatalog::of_bytes(&bytes)).patched(patch)
}

/// For a reader that has none.
pub fn pack_whole(catalog: &Catalog) -> Vec<u8> {
    difference(&EncodedCatalog::default(), &EncodedCatalog::of(catalog), usize::MAX)
}

pub fn unpack_whole(packed: &[u8]) -> Result<Catalog, Malformed> {
    EncodedCatalog::default().patched(packed)
}

fn difference(old: &EncodedCatalog, new: &EncodedCatalog, packed_bytes_max: usize) -> Vec<u8> {
    let kept_start = old.unpacked().flatten().zip(new.unpacked().flatten()).take_while(|(old, new)| old == new).count();
    let ends = old.unpacked().flatten().rev().zip(new.unpacked().flatten().rev());
    let kept_end = ends.take(old.bytes.min(new.bytes) - kept_start).take_while(|(old, new)| old == new).count();
    let mut between = Vec::new();
    new.visit(kept_start..new.bytes - kept_end, |bytes| between.push(Block::of(bytes)));
    if between.iter().map(|block| block.packed.len()).sum::<usize>() > packed_bytes_max {
        between.clear();
    }
    let patch = Patch { kept_start, kept_end, between, checksum: new.checksum.digest() };
    Format::CATALOG_PATCH.encode(&patch)
}

fn apply(old: &EncodedCatalog, patch: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (patch, mut new): (Patch, _) = (Format::CATALOG_PATCH.decode(patch).ok_or(MISFIT)?, Vec::new());
    let end_start = old.bytes.checked_sub(patch.kept_end).filter(|&start| patch.kept_start <= start).ok_or(MISFIT)?;
    old.visit(0..patch.kept_start, |bytes| new.extend_from_slice(bytes));
    for block in &patch.between {
        new.extend(block.unpack()?);
        if new.len() > CATALOG_BYTES_MAX {
            return Err(MISFIT);
        }
    }
    old.visit(end_start..old.bytes, |bytes| new.extend_from_slice(bytes));
    if xxh3_64(&new) == patch.checksum { Ok(new) } else { Err(MISFIT) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In blocks of three bytes.
    fn encoded(text: &[u8]) -> EncodedCatalog {
        let mut encoded = EncodedCatalog::default();
        text.chunks(3).for_each(|block| encoded.write_all(block).unwrap());
        encoded
    }

    #[test]
    fn a_patch_turns_its_own_original_into_the_result_and_nothing_else() {
        let texts: [&[u8]; 6] = [b"", b"aa", b"aaaa", b"orders lines", b"orders items lines", b"lines"];
        let patch = |old, new, packed_bytes_max| difference(&encoded(old), &encoded(new), packed_bytes_max);
        for (old, new) in texts.into_iter().flat_map(|old| texts.map(|new| (old, new))) {
            assert_eq!(apply(&encoded(old), &patch(old, new, 100)).as_deref(), Ok(new));
        }
        assert_eq!(apply(&encoded(b"ORDERS lines"), &patch(texts[3], texts[4], 100)), Err(MISFIT));
        assert_eq!(apply(&encoded(texts[3]), &patch(texts[3], texts[4], 1)), Err(MISFIT));
    }
}
