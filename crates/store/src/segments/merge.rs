//! The versions of several pieces, in one order. A version that two of them hold comes once.
//!
//! A piece is opened only when the merge reaches its keys, and closed as it leaves them. So what a merge costs depends on
//! how many pieces overlap, and not on how many there are.

use std::cmp::{Ordering, Reverse};
use std::sync::Arc;

use freshet_segments::{Cursor, Head};
use freshet_types::{Fault, Lsn};

use super::set::Piece;

#[derive(Default)]
pub struct Merge {
    /// The next to be opened is last.
    closed: Vec<Arc<Piece>>,
    /// The one that is at the present version is last, and the next before it.
    #[allow(clippy::vec_box, reason = "they change places at most steps")]
    open: Vec<Box<Open>>,
    is_backward: bool,
}

struct Open {
    piece: Arc<Piece>,
    cursor: Cursor,
}

impl Open {
    fn head(&self) -> Option<Head<'_>> {
        self.cursor.head().filter(|head| head.key >= &self.piece.from[..])
    }
}

/// The order of the engine's keys.
pub fn rank<'a>(head: &Head<'a>) -> (&'a [u8], Reverse<Lsn>) {
    (head.key, Reverse(head.position))
}

impl Merge {
    /// Starts at the first version whose key is `key` or later. The pieces are in the order of their first keys.
    pub fn seek(&mut self, pieces: impl IntoIterator<Item = Arc<Piece>>, key: &[u8]) -> Result<(), Fault> {
        let mut before = std::mem::take(self).open;
        for piece in pieces.into_iter().filter(|piece| piece.last_key() >= key) {
            if &piece.from[..] >= key && before.iter().all(|open| open.piece.number != piece.number) {
                self.closed.push(piece);
                continue;
            }
            // A cursor that was open already may have the right pages at hand.
            let known = before.iter().position(|open| open.piece.number == piece.number);
            let mut open = known.map_or_else(|| Merge::open(piece), |index| before.swap_remove(index));
            open.cursor.seek(key.max(&open.piece.from))?;
            self.insert(open);
        }
        self.closed.reverse();
        self.open_due()
    }

    /// Goes backwards from the last version whose key is before `end`.
    pub fn seek_before(&mut self, pieces: Vec<Arc<Piece>>, end: Option<&[u8]>) -> Result<(), Fault> {
        *self = Merge { is_backward: true, ..Merge::default() };
        for piece in pieces {
            if end.is_none_or(|end| piece.last_key() < end) {
                self.closed.push(piece);
            } else {
                let mut open = Merge::open(piece);
                open.cursor.seek_before(end)?;
                self.insert(open);
            }
        }
        self.closed.sort_by(|a, b| a.last_key().cmp(b.last_key()));
        self.open_due()
    }

    #[inline]
    pub fn head(&self) -> Option<Head<'_>> {
        self.open.last()?.cursor.head()
    }

    #[inline]
    pub fn row(&mut self) -> Result<&[u8], Fault> {
        self.open.last_mut().expect("the merge is at a version").cursor.row()
    }

    /// In the direction in which it was started.
    pub fn step(&mut self) -> Result<(), Fault> {
        let present = self.open.pop().expect("the merge is at a version");
        let is_same =
            |other: &mut Box<Open>| other.cursor.head().as_ref().map(rank) == present.cursor.head().as_ref().map(rank);
        while let Some(same) = self.open.pop_if(is_same) {
            self.move_on(same)?;
        }
        self.move_on(present)?;
        self.open_due()
    }

    fn open(piece: Arc<Piece>) -> Box<Open> {
        Box::new(Open { cursor: piece.segment.cursor(), piece })
    }

    fn move_on(&mut self, mut open: Box<Open>) -> Result<(), Fault> {
        if self.is_backward { open.cursor.step_back() } else { open.cursor.step() }?;
        self.insert(open);
        Ok(())
    }

    /// Drops it if it is past its end.
    fn insert(&mut self, open: Box<Open>) {
        let Some(head) = open.head() else { return };
        let comes_later = |other: &Open| {
            let order = rank(&other.cursor.head().expect("an open piece is at a version")).cmp(&rank(&head));
            order == if self.is_backward { Ordering::Less } else { Ordering::Greater }
        };
        let place = match self.open.last() {
            Some(next) if !comes_later(next) => self.open.partition_point(|other| comes_later(other)),
            _ => self.open.len(),
        };
        self.open.insert(place, open);
    }

    /// Opens each piece that may hold the present key, or an earlier one.
    #[inline]
    fn open_due(&mut self) -> Result<(), Fault> {
        while let Some(next) = self.closed.last() {
            let reaches =
                |head: Head| if self.is_backward { next.last_key() >= head.key } else { &next.from[..] <= head.key };
            if !self.head().is_none_or(reaches) {
                break;
            }
            let mut open = Merge::open(self.closed.pop().expect("there is a next piece"));
            if self.is_backward { open.cursor.seek_before(None) } else { open.cursor.seek(&open.piece.from) }?;
            self.insert(open);
        }
        Ok(())
    }
}
