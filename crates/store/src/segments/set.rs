//! Which segments a store has. A [`SegmentSet`] is an immutable value, replaced at each change, so
//! readers hold no lock. Its versions share all that a change leaves alone, so a change costs the
//! logarithm of the number of segments and tables.

use std::sync::Arc;

use freshet_types::TableId;
use imbl::OrdMap;
use smallvec::SmallVec;

use super::directory::{KeyDirectory, KeyHash};
use super::piece::Piece;
use super::tree::{PieceTree, Totals};

#[derive(Clone, Default)]
pub struct SegmentSet {
    /// No tree is empty.
    tables: OrdMap<TableId, PieceTree>,
    by_number: OrdMap<u64, Arc<Piece>>,
    /// The directories that list a table's pieces, oldest first. No list is empty.
    listings: OrdMap<TableId, Vec<Listing>>,
    /// The tree of every other table.
    empty: PieceTree,
}

#[derive(Clone)]
struct Listing {
    directory: Arc<KeyDirectory>,
    /// How many of the set's pieces it lists. At least one.
    pieces: usize,
}

impl SegmentSet {
    /// Whether no table has a segment.
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// The tables that have segments.
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.keys().copied()
    }

    /// One table's pieces.
    pub fn of(&self, table: TableId) -> &PieceTree {
        self.tables.get(&table).unwrap_or(&self.empty)
    }

    /// The table's pieces that may have a version of the key, in the order of their first ranks.
    #[inline]
    pub fn around(&self, table: TableId, key: &[u8]) -> SmallVec<[&Arc<Piece>; 4]> {
        let mut found = self.of(table).unlisted_around(key);
        if let Some(listings) = self.listings.get(&table) {
            let (hash, unlisted) = (KeyHash::of(key), found.len());
            let listed = listings.iter().flat_map(|it| it.directory.segments_with(hash)).filter_map(|it| self.get(it));
            found.extend(listed.filter(|it| it.table == table && it.from[..] <= *key && key <= it.last_key()));
            if found.len() > unlisted {
                found.sort_unstable_by_key(|&piece| (piece.first_rank(), piece.number));
                found.dedup_by_key(|piece| piece.number);
            }
        }
        found
    }

    /// The directories that list the table's pieces, oldest first.
    pub fn directories_of(&self, table: TableId) -> impl DoubleEndedIterator<Item = &Arc<KeyDirectory>> {
        self.listings.get(&table).into_iter().flatten().map(|listing| &listing.directory)
    }

    /// The piece with this number.
    #[inline]
    pub fn get(&self, number: u64) -> Option<&Arc<Piece>> {
        self.by_number.get(&number)
    }

    /// Every table's pieces, in the order of their numbers.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Piece>> {
        self.by_number.values()
    }

    /// The sums over every table's pieces.
    pub fn totals(&self) -> Totals {
        self.tables.values().map(PieceTree::totals).fold(Totals::default(), Totals::plus)
    }

    /// Adds the piece, in the place of any that has its number.
    pub fn insert(&mut self, piece: Arc<Piece>) {
        self.remove(piece.number);
        self.by_number.insert(piece.number, piece.clone());
        if let Some(directory) = &piece.directory {
            let listings = self.listings.entry(piece.table).or_default();
            match listings.iter_mut().find(|it| Arc::ptr_eq(&it.directory, directory)) {
                Some(listing) => listing.pieces += 1,
                None => listings.push(Listing { directory: directory.clone(), pieces: 1 }),
            }
        }
        self.tables.entry(piece.table).or_default().insert(piece);
    }

    /// Takes out the piece with this number, if there is one.
    pub fn remove(&mut self, number: u64) -> Option<Arc<Piece>> {
        let piece = self.by_number.remove(&number)?;
        let tree = self.tables.get_mut(&piece.table).expect("each piece is in its table's tree");
        tree.remove(&piece);
        if tree.is_empty() {
            self.tables.remove(&piece.table);
        }
        if let Some(directory) = &piece.directory {
            let listings = self.listings.get_mut(&piece.table).expect("each directory is among its table's");
            listings.retain_mut(|listing| {
                listing.pieces -= usize::from(Arc::ptr_eq(&listing.directory, directory));
                listing.pieces > 0
            });
            if listings.is_empty() {
                self.listings.remove(&piece.table);
            }
        }
        Some(piece)
    }
}
