//! How the [`Catalog`] travels in the stream, so that a decoder which follows another always has the one for its
//! place there. The source position that ends a frame carries what the frame changed in the catalog, and
//! the digest of the result.
//!
//! A patch has the tables and the mirror's pages that have changed, and so costs the same among any number
//! of others. For the overrides and the rest it has a splice of their bytes: what lies between a common
//! start and a common end. A patch of format 7 is such a splice of the whole catalog.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::Arc;

use freshet_types::decoder_catalog::{self, Update};
use freshet_types::format::{catalog_patch_base, split_version, version_prefix};
use freshet_types::mirror::PageId;
use freshet_types::{Format, Malformed, SourcePosition};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::catalog::{Catalog, Replicated, StoredPatches};
use super::pgoutput::Oid;
use super::table_map::TableMap;

/// A patch must fit in a row. A larger one is left empty, and does not decode: its reader then starts over from
/// its partner's whole catalog.
const PACKED_BYTES_MAX: usize = 8 << 20;
const CATALOG_BYTES_MAX: usize = 1 << 30;
const BLOCK_BYTES: usize = 256 << 10;
/// Replicas store this much of patches for each table, which is less than its part of a whole version,
const STORED_BYTES_PER_TABLE: usize = 64;
/// and this much besides.
const STORED_BYTES_MIN: usize = 64 << 10;
const MISFIT: Malformed = Malformed("a change of the catalog does not fit the catalog before it");

#[derive(Serialize, Deserialize)]
struct Patch {
    /// Of the catalog before, and of the one after.
    history_digests: [u64; 2],
    /// A list of oids, each with its table as it is afterwards. There is no block if that is empty.
    tables: Vec<Block>,
    table_count: usize,
    /// `None` if they have not changed.
    overrides: Option<Splice>,
    rest: Splice,
    #[serde(default)]
    stored_patches: Option<StoredPatches>,
    /// The mirror's pages that have come or gone. `None` before format 10, when the rest had them all.
    #[serde(default)]
    toggled_pages: Option<BTreeSet<PageId>>,
}

#[derive(Serialize, Deserialize)]
struct Splice {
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

/// The bytes of a part of a catalog, which are the same on every decoder. They may be many and
/// much alike, so they are kept in compressed blocks.
#[derive(Default)]
struct Encoded {
    blocks: Vec<Block>,
    bytes: usize,
    checksum: Box<Xxh3>,
}

impl Encoded {
    fn of(value: &impl Serialize) -> Encoded {
        let mut writer = BufWriter::with_capacity(BLOCK_BYTES, Encoded::default());
        let written = Format::CATALOG.encode_into(value, &mut writer);
        written.ok().and_then(|()| writer.into_inner().ok()).expect("a catalog is plain data")
    }

    /// All of the catalog but its tables, its overrides and its mirror's pages.
    fn of_rest(catalog: &Catalog) -> Encoded {
        Encoded::of_rest_with(catalog, Arc::default())
    }

    fn of_rest_with(catalog: &Catalog, mirror_pages: Arc<BTreeSet<PageId>>) -> Encoded {
        Encoded::of(&Catalog {
            mirror_pages,
            tables: TableMap::default(),
            overrides: Arc::default(),
            history_digest: 0,
            stored_patches: None,
            ..catalog.clone()
        })
    }

    fn of_bytes(bytes: &[u8]) -> Encoded {
        let mut encoded = Encoded::default();
        encoded.write_all(bytes).expect("writing to memory cannot fail");
        encoded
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

impl Write for Encoded {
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

impl Patch {
    fn between(old: &Catalog, new: &Catalog) -> Patch {
        let changed = Vec::from_iter(new.tables.since(&old.tables).map(|difference| (difference.oid, difference.new)));
        let are_same = Arc::ptr_eq(&old.overrides, &new.overrides) || old.overrides == new.overrides;
        Patch {
            history_digests: [old.history_digest, new.history_digest],
            tables: if changed.is_empty() { Vec::new() } else { Encoded::of(&changed).blocks },
            table_count: new.tables.len(),
            overrides: (!are_same).then(|| difference(&Encoded::of(&old.overrides), &Encoded::of(&new.overrides))),
            rest: difference(&Encoded::of_rest(old), &Encoded::of_rest(new)),
            stored_patches: new.stored_patches,
            toggled_pages: Some(match Arc::ptr_eq(&old.mirror_pages, &new.mirror_pages) {
                true => BTreeSet::new(),
                false => &*old.mirror_pages ^ &*new.mirror_pages,
            }),
        }
    }
}

/// Makes `catalog` the version that follows `sent`, and returns the patch for the stream. That is
/// empty if nothing has changed.
pub(super) fn advance(sent: &Catalog, catalog: &mut Catalog) -> Vec<u8> {
    let mut patch = Patch::between(sent, catalog);
    let is_rest_same = || patch.rest.checksum == Encoded::of_rest(sent).checksum.digest();
    let are_pages_same = patch.toggled_pages.as_ref().is_some_and(BTreeSet::is_empty);
    if patch.tables.is_empty() && patch.overrides.is_none() && are_pages_same && is_rest_same() {
        return Vec::new();
    }
    let draft = Format::NEW.encode(&patch);
    let stored = stored_with(draft.len(), sent).filter(|_| catalog.origin == sent.origin).unwrap_or_default();
    catalog.history_digest = xxh3_64(&draft).max(1);
    drop(draft);
    patch.history_digests[1] = catalog.history_digest;
    (catalog.stored_patches, patch.stored_patches) = (Some(stored), Some(stored));
    let bytes = Format::NEW.encode(&patch);
    if bytes.len() <= PACKED_BYTES_MAX { bytes } else { Format::NEW.encode(&()) }
}

/// Whether a frame has this in the place of a patch that was too large for it.
pub fn is_left_out(patch: &[u8]) -> bool {
    patch == Format::NEW.encode(&())
}

/// What replicas would store after one more patch. `None` if they had better be sent a whole version,
/// as they must be after a new origin too: a replica that begins there has nothing from before.
fn stored_with(patch_bytes: usize, sent: &Catalog) -> Option<StoredPatches> {
    let StoredPatches { count, bytes } = sent.stored_patches?;
    let bytes_max = STORED_BYTES_MIN + STORED_BYTES_PER_TABLE * sent.tables.len();
    let fits = patch_bytes <= decoder_catalog::ROW_BYTES_MAX && bytes + patch_bytes <= bytes_max;
    fits.then_some(StoredPatches { count: count + 1, bytes: bytes + patch_bytes })
}

/// Has replicas store the version that [`advance`] has just made with this patch.
pub(super) fn to_stored(catalog: &Catalog, patch: &[u8]) -> Update {
    match catalog.stored_patches.filter(|_| !patch.is_empty()) {
        None => Update::default(),
        Some(StoredPatches { count: 0, .. }) => Update::whole(&pack_whole(catalog)),
        Some(StoredPatches { count, .. }) => Update::patch(count, patch),
    }
}

/// What the [note](freshet_types::SourcePosition::note_in) of a frame's source position says of the catalog.
pub struct Note<'a> {
    /// The [`Catalog::history_digest`] of the version that holds after the frame. Formats 7 to 10 did not give it.
    pub history_digest: Option<u64>,
    /// Empty if the frame has changed nothing.
    pub patch: &'a [u8],
}

impl Note<'_> {
    /// An earlier format's note is a bare patch, whose own prefix has a lower version.
    const VERSION: u8 = 11;

    pub(super) fn encode(catalog: &Catalog, patch: &[u8]) -> Vec<u8> {
        [&version_prefix(Note::VERSION), &catalog.history_digest.to_le_bytes()[..], patch].concat()
    }

    /// The note in a commit's changes. `None` unless that is a source position.
    pub fn of(changes: &[u8]) -> Option<Note<'_>> {
        let note = SourcePosition::note_in(changes)?;
        Some(match split_version(note) {
            (Note::VERSION, body) if let Some((digest, patch)) = body.split_first_chunk() => {
                Note { history_digest: Some(u64::from_le_bytes(*digest)), patch }
            }
            _ => Note { history_digest: None, patch: note },
        })
    }
}

/// The catalog that a replica has [read](decoder_catalog::read) from its store.
pub fn from_stored(stored: &[u8]) -> Result<Catalog, Malformed> {
    decoder_catalog::parts(stored)?.into_iter().try_fold(Catalog::default(), |before, part| patched(&before, part))
}

/// The patch, of any size, that makes `new` of `old`.
pub fn between(old: &Catalog, new: &Catalog) -> Vec<u8> {
    Format::NEW.encode(&Patch::between(old, new))
}

/// The catalog that `patch` makes of `before`. The patch may be an earlier release's.
pub fn patched(before: &Catalog, patch: &[u8]) -> Result<Catalog, Malformed> {
    if let Some(base) = catalog_patch_base(patch, before) {
        let splice = Format::CATALOG_PATCH.decode(patch).ok_or(MISFIT)?;
        return Format::CATALOG.decode(&apply(&Encoded::of_bytes(&base), &splice)?).ok_or(MISFIT);
    }
    let patch: Patch = Format::NEW.decode(patch).ok_or(MISFIT)?;
    let spliced_pages = if patch.toggled_pages.is_none() { before.mirror_pages.clone() } else { Arc::default() };
    let rest = apply(&Encoded::of_rest_with(before, spliced_pages), &patch.rest)?;
    let mut rest: Catalog = Format::CATALOG.decode(&rest).ok_or(MISFIT)?;
    match &patch.toggled_pages {
        Some(toggled) if toggled.is_empty() => rest.mirror_pages = before.mirror_pages.clone(),
        Some(toggled) => rest.mirror_pages = Arc::new(&*before.mirror_pages ^ toggled),
        None => {}
    }
    let (mut tables, mut bytes) = (before.tables.clone(), Vec::new());
    unpack_into(&mut bytes, &patch.tables)?;
    if !bytes.is_empty() {
        let changed: Vec<(Oid, Option<Box<Replicated>>)> = Format::NEW.decode(&bytes).ok_or(MISFIT)?;
        for (oid, table) in changed {
            match table {
                Some(table) => tables.insert(oid, *table),
                None => tables.remove(&oid),
            }
        }
    }
    let overrides = match &patch.overrides {
        Some(splice) => Format::CATALOG.decode(&apply(&Encoded::of(&before.overrides), splice)?).ok_or(MISFIT)?,
        None => before.overrides.clone(),
    };
    let [base_digest, history_digest] = patch.history_digests;
    let fits = base_digest == before.history_digest && tables.len() == patch.table_count;
    if fits {
        Ok(Catalog { tables, overrides, history_digest, stored_patches: patch.stored_patches, ..rest })
    } else {
        Err(MISFIT)
    }
}

/// The whole catalog, for a reader that has none.
pub fn pack_whole(catalog: &Catalog) -> Vec<u8> {
    between(&Catalog::default(), catalog)
}

/// Reads what [`pack_whole`] has made.
pub fn unpack_whole(packed: &[u8]) -> Result<Catalog, Malformed> {
    patched(&Catalog::default(), packed)
}

fn unpack_into(bytes: &mut Vec<u8>, blocks: &[Block]) -> Result<(), Malformed> {
    for block in blocks {
        bytes.extend(block.unpack()?);
        if bytes.len() > CATALOG_BYTES_MAX {
            return Err(MISFIT);
        }
    }
    Ok(())
}

fn difference(old: &Encoded, new: &Encoded) -> Splice {
    let kept_start = old.unpacked().flatten().zip(new.unpacked().flatten()).take_while(|(old, new)| old == new).count();
    let ends = old.unpacked().flatten().rev().zip(new.unpacked().flatten().rev());
    let kept_end = ends.take(old.bytes.min(new.bytes) - kept_start).take_while(|(old, new)| old == new).count();
    let mut between = Vec::new();
    new.visit(kept_start..new.bytes - kept_end, |bytes| between.push(Block::of(bytes)));
    Splice { kept_start, kept_end, between, checksum: new.checksum.digest() }
}

fn apply(old: &Encoded, patch: &Splice) -> Result<Vec<u8>, Malformed> {
    let mut new = Vec::new();
    let end_start = old.bytes.checked_sub(patch.kept_end).filter(|&start| patch.kept_start <= start).ok_or(MISFIT)?;
    old.visit(0..patch.kept_start, |bytes| new.extend_from_slice(bytes));
    unpack_into(&mut new, &patch.between)?;
    old.visit(end_start..old.bytes, |bytes| new.extend_from_slice(bytes));
    if xxh3_64(&new) == patch.checksum { Ok(new) } else { Err(MISFIT) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In blocks of three bytes.
    fn encoded(text: &[u8]) -> Encoded {
        let mut encoded = Encoded::default();
        text.chunks(3).for_each(|block| encoded.write_all(block).unwrap());
        encoded
    }

    #[test]
    fn a_patch_turns_its_own_original_into_the_result_and_nothing_else() {
        let texts: [&[u8]; 6] = [b"", b"aa", b"aaaa", b"orders lines", b"orders items lines", b"lines"];
        let patch = |old, new| difference(&encoded(old), &encoded(new));
        for (old, new) in texts.into_iter().flat_map(|old| texts.map(|new| (old, new))) {
            assert_eq!(apply(&encoded(old), &patch(old, new)).as_deref(), Ok(new));
        }
        assert_eq!(apply(&encoded(b"ORDERS lines"), &patch(texts[3], texts[4])), Err(MISFIT));
    }

    fn with_pages(numbers: Range<u64>) -> Catalog {
        let mirror_pages = Arc::new(numbers.map(|n| xxh3_64(&n.to_le_bytes())).collect());
        Catalog { mirror_pages, ..Catalog::default() }
    }

    #[test]
    fn a_mirror_with_few_other_pages_makes_a_small_patch() {
        let (old, new) = (with_pages(0..50_000), with_pages(10..50_010));
        let patch = between(&old, &new);
        assert!(patch.len() < 500, "{} bytes", patch.len());
        assert!(patched(&old, &patch).unwrap().mirror_pages == new.mirror_pages);
    }

    #[test]
    fn an_earlier_formats_patch_has_the_pages_in_its_rest() {
        let (old, new) = (with_pages(0..5), with_pages(3..9));
        let [before, after] = [&old, &new].map(|it| Encoded::of_rest_with(it, it.mirror_pages.clone()));
        let patch = Patch { rest: difference(&before, &after), toggled_pages: None, ..Patch::between(&old, &new) };
        assert_eq!(patched(&old, &Format::NEW.encode(&patch)).unwrap().mirror_pages, new.mirror_pages);
    }

    #[test]
    fn a_patch_that_is_too_large_for_a_row_does_not_apply() {
        let empty = Catalog::default();
        let patch = advance(&empty, &mut with_pages(0..1_000_000));
        assert!(is_left_out(&patch) && (1..100).contains(&patch.len()) && patched(&empty, &patch).is_err());
    }
}
