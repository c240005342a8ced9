//! A sorted map that keeps its entries in small compressed pages.
//!
//! Neighbouring catalog rows are much alike, so they take a third of their packed size or less, and
//! no allocation each. A look-up costs one page's decompression, about a microsecond, unless its thread has just read that page.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use freshet_types::compression;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use xxhash_rust::xxh3::xxh3_64;

/// A page is split when it has grown to twice this, before compression.
const PAGE_BYTES: usize = 2 << 10;
/// What a page takes beside its bytes: its entry in the tree, and its allocation's header and slack.
const PAGE_OVERHEAD_BYTES: usize = 128;
/// So much of a key tells its catalog and its object.
const OBJECT_BYTES: usize = 5;
/// A table's rows lie in about a dozen pages, and the next table's mostly in the same.
const PAGES_REMEMBERED: usize = 32;
/// A piece has this many pages on average, and at most so many bytes and one page.
const PIECE_PAGES: u64 = 256;
const PIECE_BYTES_MAX: usize = 2 << 20;

/// Keys compare as their bytes do.
pub(super) type Key = [u8; 13];

/// Some neighbouring pages as they are stored, each after its first key.
pub(crate) type Piece = Vec<(Key, ByteBuf)>;

/// Clones share their pages.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PackedMap {
    /// By its first key. Each entry in a page is a key, a length of four bytes, and a value.
    pages: BTreeMap<Key, Arc<[u8]>>,
    bytes: usize,
}

impl PackedMap {
    /// The memory that the map takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Calls `visit` for each entry in the range, in order.
    pub fn scan(&self, keys: RangeInclusive<Key>, mut visit: impl FnMut(Key, &[u8])) {
        let first = self.page_of(keys.start()).unwrap_or(*keys.start());
        for (_, page) in self.pages.range(first..=*keys.end()) {
            let page = read(page);
            let from_start = entries(&page).skip_while(|(key, _)| key < keys.start());
            from_start.take_while(|(key, _)| key <= keys.end()).for_each(|(key, value)| visit(key, value));
        }
    }

    /// Gives `take` all pages, in pieces. The keys say where a piece ends, so an edit changes no other piece.
    pub fn each_piece<E>(&self, mut take: impl FnMut(Piece) -> Result<(), E>) -> Result<(), E> {
        let (mut piece, mut bytes) = (Piece::new(), 0);
        for (key, page) in &self.pages {
            piece.push((*key, page.to_vec().into()));
            bytes += page.len();
            if xxh3_64(key).is_multiple_of(PIECE_PAGES) || bytes > PIECE_BYTES_MAX {
                take(std::mem::take(&mut piece))?;
                bytes = 0;
            }
        }
        take(piece)
    }

    /// Takes in one of the pieces that another map has [given](PackedMap::each_piece).
    pub fn add_piece(&mut self, piece: Piece) {
        for (first, page) in piece {
            self.bytes += page.len() + PAGE_OVERHEAD_BYTES;
            self.pages.insert(first, page.into_vec().into());
        }
    }

    /// Sets or removes each of these entries. Every page that they touch is rewritten once.
    pub fn edit(&mut self, edits: BTreeMap<Key, Option<Vec<u8>>>) {
        let mut edits = edits.into_iter().peekable();
        while let Some((first_edited, _)) = edits.peek() {
            let next_page = self.pages.range((Excluded(*first_edited), Unbounded)).next().map(|(&key, _)| key);
            let (page, end) = match self.page_of(first_edited) {
                Some(page) => (Some(page), next_page),
                None => (next_page, self.pages.keys().nth(1).copied()),
            };
            let old = page.map(|page| self.take_page(page)).unwrap_or_default();
            let (mut old, mut merged) = (entries(&old).peekable(), Vec::with_capacity(2 * PAGE_BYTES));
            while let Some((edited, value)) = edits.next_if(|(key, _)| end.is_none_or(|end| *key < end)) {
                while let Some((key, value)) = old.next_if(|(key, _)| *key < edited) {
                    append(&mut merged, key, value);
                }
                old.next_if(|(key, _)| *key == edited);
                value.iter().for_each(|value| append(&mut merged, edited, value));
            }
            old.for_each(|(key, value)| append(&mut merged, key, value));
            self.add_pages(&merged);
        }
    }

    /// The first key of the last page that begins at or before `key`.
    fn page_of(&self, key: &Key) -> Option<Key> {
        self.pages.range(..=*key).next_back().map(|(&first, _)| first)
    }

    fn take_page(&mut self, first: Key) -> Vec<u8> {
        let page = self.pages.remove(&first).expect("it was just found");
        self.bytes -= page.len() + PAGE_OVERHEAD_BYTES;
        decompress(&page)
    }

    fn add_pages(&mut self, mut plain: &[u8]) {
        while let Some(&first) = plain.first_chunk() {
            let mut rest = if plain.len() < 2 * PAGE_BYTES { &[] } else { plain };
            while plain.len() - rest.len() < PAGE_BYTES && take_entry(&mut rest).is_some() {}
            let page = compress(&plain[..plain.len() - rest.len()], !rest.is_empty());
            self.bytes += page.len() + PAGE_OVERHEAD_BYTES;
            self.pages.insert(first, page.into());
            plain = rest;
        }
    }
}

/// A page within one object, such as a wide table, is seldom read by itself. If it `is_full`, and so
/// is not being added to, it gets zstd, which is slower and half the size. The last byte tells which.
fn compress(plain: &[u8], is_full: bool) -> Vec<u8> {
    let is_of_one_object = is_full && entries(plain).all(|(key, _)| plain.starts_with(&key[..OBJECT_BYTES]));
    let mut page = match is_of_one_object {
        true => compression::compress(plain),
        false => lz4_flex::block::compress_prepend_size(plain),
    };
    page.push(is_of_one_object.into());
    page
}

/// A page's entries. No page is ever changed, and one that is remembered is not freed, so its address identifies it.
fn read(page: &Arc<[u8]>) -> Rc<[u8]> {
    type Remembered = (Arc<[u8]>, Rc<[u8]>);
    thread_local!(static LATEST_FIRST: RefCell<VecDeque<Remembered>> = RefCell::default());
    LATEST_FIRST.with_borrow_mut(|pages| {
        let known = pages.iter().position(|(it, _)| Arc::ptr_eq(it, page)).and_then(|place| pages.remove(place));
        let (page, plain) = known.unwrap_or_else(|| (page.clone(), decompress(page).into()));
        if plain.len() <= 2 * PAGE_BYTES {
            pages.truncate(PAGES_REMEMBERED - 1);
            pages.push_front((page, plain.clone()));
        }
        plain
    })
}

fn decompress(page: &[u8]) -> Vec<u8> {
    let plain = match page.split_last().expect("a page is not empty") {
        (0, page) => lz4_flex::block::decompress_size_prepended(page).ok(),
        (_, page) => {
            let bytes = zstd::zstd_safe::get_frame_content_size(page).ok().flatten();
            bytes.and_then(|bytes| compression::decompress(page, bytes as usize))
        }
    };
    plain.expect("it was compressed here")
}

fn append(page: &mut Vec<u8>, key: Key, value: &[u8]) {
    page.extend_from_slice(&key);
    page.extend_from_slice(&(value.len() as u32).to_le_bytes());
    page.extend_from_slice(value);
}

fn take_entry<'a>(page: &mut &'a [u8]) -> Option<(Key, &'a [u8])> {
    let (&key, rest) = page.split_first_chunk()?;
    let (&length, rest) = rest.split_first_chunk()?;
    let (value, rest) = rest.split_at(u32::from_le_bytes(length) as usize);
    *page = rest;
    Some((key, value))
}

fn entries(mut page: &[u8]) -> impl Iterator<Item = (Key, &[u8])> {
    std::iter::from_fn(move || take_entry(&mut page))
}
