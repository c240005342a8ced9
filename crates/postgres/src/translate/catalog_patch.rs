//! How the [`Catalog`] travels in the stream, so that a decoder which follows another always has the one for its
//! place there. The source position that ends a frame carries what the frame changed in the catalog's bytes.
//!
//! Most changes are to one table, so a patch is one splice: what lies between a common start and a common end.

use freshet_types::Malformed;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::catalog::Catalog;

/// A patch must fit in a row. A larger one is left empty, and fails its checksum: its reader then starts over from
/// its partner's whole catalog.
const PACKED_BYTES_MAX: usize = 8 << 20;
const UNPACKED_BYTES_MAX: usize = 1 << 30;
const MISFIT: Malformed = Malformed("a change of the catalog does not fit the catalog before it");

#[derive(Serialize, Deserialize)]
struct Patch<'a> {
    kept_start: usize,
    kept_end: usize,
    between_bytes: usize,
    between_packed: &'a [u8],
    /// Of the result.
    checksum: u64,
}

/// A catalog's bytes, which are the same on every decoder.
#[derive(PartialEq, Eq)]
pub struct EncodedCatalog(Vec<u8>);

impl EncodedCatalog {
    pub fn of(catalog: &Catalog) -> EncodedCatalog {
        EncodedCatalog(postcard::to_stdvec(catalog).expect("a catalog is plain data"))
    }

    /// Becomes `catalog`, and returns the patch for that, which is empty if nothing has changed.
    pub fn update(&mut self, catalog: &Catalog) -> Vec<u8> {
        let old = std::mem::replace(self, EncodedCatalog::of(catalog));
        if old == *self { Vec::new() } else { difference(&old.0, &self.0, PACKED_BYTES_MAX) }
    }

    pub fn patched(&self, patch: &[u8]) -> Result<Catalog, Malformed> {
        postcard::from_bytes(&apply(&self.0, patch)?).map_err(|_| MISFIT)
    }
}

/// For a reader that has none.
pub fn pack_whole(catalog: &Catalog) -> Vec<u8> {
    difference(&[], &EncodedCatalog::of(catalog).0, usize::MAX)
}

pub fn unpack_whole(packed: &[u8]) -> Result<Catalog, Malformed> {
    EncodedCatalog(Vec::new()).patched(packed)
}

fn difference(old: &[u8], new: &[u8], packed_bytes_max: usize) -> Vec<u8> {
    let kept_start = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let ends = old[kept_start..].iter().rev().zip(new[kept_start..].iter().rev());
    let kept_end = ends.take_while(|(old, new)| old == new).count();
    let between = &new[kept_start..new.len() - kept_end];
    let packed = lz4_flex::block::compress(between);
    let between_packed = if packed.len() <= packed_bytes_max { &packed[..] } else { &[] };
    let patch = Patch { kept_start, kept_end, between_bytes: between.len(), between_packed, checksum: xxh3_64(new) };
    postcard::to_stdvec(&patch).expect("a patch is plain data")
}

fn apply(old: &[u8], patch: &[u8]) -> Result<Vec<u8>, Malformed> {
    let patch: Patch = postcard::from_bytes(patch).map_err(|_| MISFIT)?;
    let (start, rest) = old.split_at_checked(patch.kept_start).ok_or(MISFIT)?;
    let end = &rest[rest.len().checked_sub(patch.kept_end).ok_or(MISFIT)?..];
    let between = lz4_flex::block::decompress(patch.between_packed, patch.between_bytes.min(UNPACKED_BYTES_MAX));
    let new = [start, &between.map_err(|_| MISFIT)?, end].concat();
    if xxh3_64(&new) == patch.checksum { Ok(new) } else { Err(MISFIT) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_patch_turns_its_own_original_into_the_result_and_nothing_else() {
        let texts: [&[u8]; 6] = [b"", b"aa", b"aaaa", b"orders lines", b"orders items lines", b"lines"];
        for (old, new) in texts.iter().flat_map(|old| texts.map(|new| (old, new))) {
            assert_eq!(apply(old, &difference(old, new, 100)).as_deref(), Ok(new));
        }
        assert_eq!(apply(b"ORDERS lines", &difference(texts[3], texts[4], 100)), Err(MISFIT));
        assert_eq!(apply(texts[3], &difference(texts[3], texts[4], 1)), Err(MISFIT));
    }
}
