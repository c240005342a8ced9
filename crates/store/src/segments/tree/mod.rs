//! A persistent interval tree of one table's pieces.
//!
//! The tree is weight-balanced, and ordered by where each piece begins. Each node also knows which
//! piece of its subtree ends last, so a search skips every subtree that ends before its key:
//!
//! ```text
//!                 [40..49] reach 99
//!        [10..99] reach 99      [60..69] reach 79      A search for 75 visits [40..49], [10..99],
//!   [0..9]      [20..29]   [50..59]      [70..79]      [60..69] and [70..79].
//! ```
//!
//! An edit copies one path and shares the rest, so a clone is free and never changes. A lookup
//! costs `O(log n)` for each piece that it finds, and an edit `O(log n)`.

mod walk;

#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::sync::{Arc, Weak};

use freshet_types::{KeyRange, Lsn, Xid};
use smallvec::SmallVec;

use super::piece::Piece;

/// No subtree weighs more than this many times its sibling. With `INNER_WEIGHT_RATIO`, these are the
/// only whole numbers for which one rotation always restores the balance (Hirai and Yamamoto, 2011).
const WEIGHT_RATIO_MAX: u64 = 3;
/// A single rotation is enough while the inner grandchild is lighter than this many outer ones.
const INNER_WEIGHT_RATIO: u64 = 2;

/// Pieces in the order of their [first ranks](Piece::first_rank), and then of their numbers.
#[derive(Clone, Default)]
pub struct PieceTree(Option<Arc<Node>>);

/// Names one state of a tree, and keeps none of its pieces alive.
pub struct TreeId(Option<Weak<Node>>);

struct Node {
    piece: Arc<Piece>,
    left: PieceTree,
    right: PieceTree,
    /// The piece of this subtree with the highest [last rank](Piece::last_rank).
    reach: Arc<Piece>,
    /// The transaction that staged every piece of this subtree, if one did.
    staged_by: Option<Xid>,
    /// Whether every piece of this subtree has a [directory](Piece::directory).
    is_listed: bool,
    totals: Totals,
}

/// Sums over some pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub pieces: u64,
    pub versions: u64,
    pub file_bytes: u64,
    /// The sum of [`Piece::bytes`].
    pub bytes: u64,
    /// The same, without what folds have cut off the pieces' starts.
    pub uncut_bytes: u64,
    /// No version has a later position.
    pub highest_position: Lsn,
}

impl Totals {
    fn of(piece: &Piece) -> Totals {
        Totals {
            pieces: 1,
            versions: piece.summary().versions,
            file_bytes: piece.summary().file_bytes,
            bytes: piece.bytes(),
            uncut_bytes: piece.bytes_in(&KeyRange::default()),
            highest_position: *piece.summary().positions.end(),
        }
    }

    /// The totals of both groups of pieces together.
    pub fn plus(self, other: Totals) -> Totals {
        Totals {
            pieces: self.pieces + other.pieces,
            versions: self.versions + other.versions,
            file_bytes: self.file_bytes + other.file_bytes,
            bytes: self.bytes + other.bytes,
            uncut_bytes: self.uncut_bytes + other.uncut_bytes,
            highest_position: self.highest_position.max(other.highest_position),
        }
    }
}

fn order(a: &Piece, b: &Piece) -> Ordering {
    a.first_rank().cmp(&b.first_rank()).then(a.number.cmp(&b.number))
}

impl PieceTree {
    /// Whether the tree has no piece.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The name of the tree as it is now.
    pub fn id(&self) -> TreeId {
        TreeId(self.0.as_ref().map(Arc::downgrade))
    }

    /// Whether the tree has the same pieces as when `id` was taken. Any edit makes it false.
    pub fn is(&self, id: &TreeId) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == id.0.as_ref().map(Weak::as_ptr)
    }

    /// The sums over all pieces, in constant time.
    pub fn totals(&self) -> Totals {
        self.0.as_ref().map_or_else(Totals::default, |node| node.totals)
    }

    /// The pieces with no [directory](Piece::directory) whose keys surround `key`, in order.
    #[inline]
    pub fn unlisted_around(&self, key: &[u8]) -> SmallVec<[&Arc<Piece>; 4]> {
        let mut found = SmallVec::new();
        self.each_reaching(key, false, &|last_key| last_key >= key, &mut |piece| found.push(piece));
        found
    }

    /// The pieces that begin at or before `key` and whose last keys pass `reaches`, in order.
    /// If `reaches` passes a key, it must pass every later key of the table.
    pub fn reaching(&self, key: &[u8], reaches: impl Fn(&[u8]) -> bool) -> Vec<Arc<Piece>> {
        let mut found = Vec::new();
        self.each_reaching(key, true, &reaches, &mut |piece| found.push(piece.clone()));
        found
    }

    fn each_reaching<'a>(
        &'a self,
        key: &[u8],
        wants_listed: bool,
        reaches: &impl Fn(&[u8]) -> bool,
        take: &mut impl FnMut(&'a Arc<Piece>),
    ) {
        let is_wanted = |node: &&Arc<Node>| (wants_listed || !node.is_listed) && reaches(node.reach.last_key());
        let Some(node) = self.0.as_ref().filter(is_wanted) else { return };
        node.left.each_reaching(key, wants_listed, reaches, take);
        if node.piece.from[..] <= *key {
            if (wants_listed || node.piece.directory.is_none()) && reaches(node.piece.last_key()) {
                take(&node.piece);
            }
            node.right.each_reaching(key, wants_listed, reaches, take);
        }
    }

    /// Whether any piece's keys surround `key`. It follows one path, however many do.
    pub fn covers(&self, key: &[u8]) -> bool {
        let Some(node) = &self.0 else { return false };
        if node.piece.from[..] > *key {
            return node.left.covers(key);
        }
        let left_reaches = node.left.0.as_ref().is_some_and(|left| left.reach.last_key() >= key);
        left_reaches || node.piece.last_key() >= key || node.right.covers(key)
    }

    /// The sum of [`Piece::bytes_in`]. It visits only the pieces that lie across the range's ends.
    pub fn bytes_in(&self, range: &KeyRange) -> u64 {
        self.bytes_within(range, range.start.is_empty())
    }

    /// With `begins_within`, no piece of this subtree begins before the range does.
    fn bytes_within(&self, range: &KeyRange, begins_within: bool) -> u64 {
        let Some(node) = self.0.as_ref().filter(|node| node.reach.last_key() >= &range.start[..]) else { return 0 };
        let is_before_end = |key: &[u8]| range.end.as_deref().is_none_or(|end| key < end);
        if begins_within && is_before_end(node.reach.last_key()) {
            return node.totals.uncut_bytes;
        }
        let left = node.left.bytes_within(range, begins_within);
        if !is_before_end(&node.piece.from) {
            return left;
        }
        left + node.piece.bytes_in(range) + node.right.bytes_within(range, node.piece.from >= range.start)
    }

    /// Adds a piece that the tree does not have.
    pub fn insert(&mut self, piece: Arc<Piece>) {
        *self = self.with(piece);
    }

    /// Removes a piece that the tree has. Its `from` must be as it was when it was inserted.
    pub fn remove(&mut self, piece: &Piece) {
        *self = self.without(piece);
    }

    fn with(&self, piece: Arc<Piece>) -> PieceTree {
        let Some(node) = &self.0 else { return join(PieceTree(None), piece, PieceTree(None)) };
        match order(&piece, &node.piece) {
            Ordering::Less => balance(node.left.with(piece), node.piece.clone(), node.right.clone()),
            Ordering::Greater => balance(node.left.clone(), node.piece.clone(), node.right.with(piece)),
            Ordering::Equal => panic!("segment {} is in the tree already", piece.number),
        }
    }

    fn without(&self, piece: &Piece) -> PieceTree {
        let node = self.0.as_ref().expect("a piece that is removed is in the tree");
        match order(piece, &node.piece) {
            Ordering::Less => balance(node.left.without(piece), node.piece.clone(), node.right.clone()),
            Ordering::Greater => balance(node.left.clone(), node.piece.clone(), node.right.without(piece)),
            Ordering::Equal => match node.right.first() {
                Some(next) => balance(node.left.clone(), next.clone(), node.right.without(next)),
                None => node.left.clone(),
            },
        }
    }

    fn first(&self) -> Option<&Arc<Piece>> {
        self.0.as_ref().map(|node| node.left.first().unwrap_or(&node.piece))
    }

    fn weight(&self) -> u64 {
        self.totals().pieces + 1
    }

    /// The left subtree, the piece and the right subtree of a tree that is known to be heavy.
    fn parts(&self) -> (PieceTree, Arc<Piece>, PieceTree) {
        let node = self.0.as_ref().expect("the heavier side has a piece");
        (node.left.clone(), node.piece.clone(), node.right.clone())
    }

    fn of_sorted(pieces: &[Arc<Piece>]) -> PieceTree {
        let (left, [middle, right @ ..]) = pieces.split_at(pieces.len() / 2) else { return PieceTree(None) };
        join(PieceTree::of_sorted(left), middle.clone(), PieceTree::of_sorted(right))
    }
}

impl FromIterator<Arc<Piece>> for PieceTree {
    fn from_iter<I: IntoIterator<Item = Arc<Piece>>>(pieces: I) -> PieceTree {
        let mut pieces = Vec::from_iter(pieces);
        pieces.sort_by(|a, b| order(a, b));
        PieceTree::of_sorted(&pieces)
    }
}

/// Makes a node, and works out what it knows of its subtree.
fn join(left: PieceTree, piece: Arc<Piece>, right: PieceTree) -> PieceTree {
    let (mut reach, mut staged_by, mut totals) = (&piece, piece.summary().staged_by, Totals::of(&piece));
    for child in left.0.iter().chain(&right.0) {
        if child.reach.last_rank() > reach.last_rank() {
            reach = &child.reach;
        }
        staged_by = staged_by.filter(|_| child.staged_by == staged_by);
        totals = totals.plus(child.totals);
    }
    let reach = reach.clone();
    let is_listed = piece.directory.is_some() && left.0.iter().chain(&right.0).all(|child| child.is_listed);
    PieceTree(Some(Arc::new(Node { piece, left, right, reach, staged_by, is_listed, totals })))
}

/// Joins two subtrees that were in balance before one of them gained or lost one piece.
fn balance(left: PieceTree, piece: Arc<Piece>, right: PieceTree) -> PieceTree {
    if right.weight() > WEIGHT_RATIO_MAX * left.weight() {
        let (inner, top, outer) = right.parts();
        if inner.weight() < INNER_WEIGHT_RATIO * outer.weight() {
            return join(join(left, piece, inner), top, outer);
        }
        let (inner_left, middle, inner_right) = inner.parts();
        join(join(left, piece, inner_left), middle, join(inner_right, top, outer))
    } else if left.weight() > WEIGHT_RATIO_MAX * right.weight() {
        let (outer, top, inner) = left.parts();
        if inner.weight() < INNER_WEIGHT_RATIO * outer.weight() {
            return join(outer, top, join(inner, piece, right));
        }
        let (inner_left, middle, inner_right) = inner.parts();
        join(join(outer, top, inner_left), middle, join(inner_right, piece, right))
    } else {
        join(left, piece, right)
    }
}
