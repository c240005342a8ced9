//! Which segments a store has. A [`SegmentSet`] is an immutable value, replaced at each change, so
//! readers hold no lock. Its versions share all that a change leaves alone, so a change costs the
//! logarithm of the number of segments and tables.

use std::sync::Arc;

use freshet_types::TableId;
use imbl::OrdMap;

use super::piece::Piece;
use super::tree::{PieceTree, Totals};

#[derive(Clone, Default)]
pub struct SegmentSet {
    /// No tree is empty.
    tables: OrdMap<TableId, PieceTree>,
    by_number: OrdMap<u64, Arc<Piece>>,
    /// The tree of every other table.
    empty: PieceTree,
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
        Some(piece)
    }
}
