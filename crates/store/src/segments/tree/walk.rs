//! Lazy walks over a [`PieceTree`]. A reader that stops after one row has paid for one path.
//!
//! A walk owns the nodes that it has yet to visit, so it borrows nothing from the tree.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::iter::from_fn;
use std::sync::Arc;

use freshet_types::KeyRange;

use super::{Node, Piece, PieceTree};

impl PieceTree {
    /// All pieces, in order.
    pub fn iter(&self) -> impl Iterator<Item = Arc<Piece>> + use<> {
        self.overlapping(&KeyRange::default())
    }

    /// The pieces that [overlap](Piece::overlaps) `range`, in order.
    pub fn overlapping(&self, range: &KeyRange) -> impl Iterator<Item = Arc<Piece>> + use<> {
        self.forward(range, |_| true)
    }

    /// The pieces that overlap `range` and pass `shows`, in order. `shows` must give one answer for
    /// all that a transaction has staged, so that an open job is skipped by whole subtrees.
    pub fn forward<F: Fn(&Piece) -> bool>(
        &self,
        range: &KeyRange,
        shows: F,
    ) -> impl Iterator<Item = Arc<Piece>> + use<F> {
        let (range, mut subtree, mut ancestors) = (range.clone(), self.0.clone(), Vec::new());
        from_fn(move || {
            loop {
                while let Some(node) = subtree.take() {
                    if node.reach.last_key() >= &range.start[..] && node.may_show(&shows) {
                        subtree.clone_from(&node.left.0);
                        ancestors.push(node);
                    }
                }
                let node = ancestors.pop()?;
                if range.end.as_ref().is_some_and(|end| node.piece.from >= *end) {
                    return None;
                }
                subtree.clone_from(&node.right.0);
                if node.piece.last_key() >= &range.start[..] && shows(&node.piece) {
                    return Some(node.piece.clone());
                }
            }
        })
    }

    /// The pieces that begin before `end` and pass `shows`, the highest [last rank](Piece::last_rank)
    /// first. `shows` is as for [`PieceTree::forward`].
    pub fn backward<F: Fn(&Piece) -> bool>(
        &self,
        end: Option<&[u8]>,
        shows: F,
    ) -> impl Iterator<Item = Arc<Piece>> + use<F> {
        // The tree is not in this order, so the walk always opens the subtree that reaches furthest.
        let (end, mut candidates) = (end.map(<[u8]>::to_vec), BinaryHeap::from_iter(Candidate::subtree(self)));
        from_fn(move || {
            loop {
                match candidates.pop()? {
                    Candidate::Piece(piece) => return Some(piece),
                    Candidate::Subtree(node) if node.may_show(&shows) => {
                        candidates.extend(Candidate::subtree(&node.left));
                        if end.as_ref().is_none_or(|end| node.piece.from < *end) {
                            candidates.extend(Candidate::subtree(&node.right));
                            candidates.extend(shows(&node.piece).then(|| Candidate::Piece(node.piece.clone())));
                        }
                    }
                    Candidate::Subtree(_) => {}
                }
            }
        })
    }
}

impl Node {
    /// False only if no piece of this subtree passes `shows`.
    fn may_show(&self, shows: impl Fn(&Piece) -> bool) -> bool {
        self.staged_by.is_none() || shows(&self.piece)
    }
}

/// What a backward walk has yet to visit, ordered by how far it reaches.
enum Candidate {
    Piece(Arc<Piece>),
    Subtree(Arc<Node>),
}

impl Candidate {
    fn subtree(tree: &PieceTree) -> Option<Candidate> {
        tree.0.clone().map(Candidate::Subtree)
    }

    fn reach(&self) -> &Piece {
        match self {
            Candidate::Piece(piece) => piece,
            Candidate::Subtree(node) => &node.reach,
        }
    }
}

impl Ord for Candidate {
    fn cmp(&self, other: &Candidate) -> Ordering {
        self.reach().last_rank().cmp(&other.reach().last_rank())
    }
}

impl PartialOrd for Candidate {
    fn partial_cmp(&self, other: &Candidate) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Candidate {
    fn eq(&self, other: &Candidate) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Candidate {}
