//! The versions of several pieces, in one order. A version that two of them hold comes once.
//!
//! A piece is opened only when the merge reaches its versions, and closed as it leaves them. So what a merge costs depends
//! on how many pieces overlap, and not on how many there are. Those that its [`Allowance`] has no room for are read in
//! excerpts, which share a fixed amount of memory.

use std::cmp::{Ordering, Reverse};
use std::iter::{empty, from_fn};
use std::mem::{replace, take};
use std::sync::Arc;

use freshet_segments::{Cursor, Excerpt, Head};
use freshet_types::{Fault, Lsn};

use super::allowance::{Allowance, Grant, UNCHARGED_SEGMENTS};
use super::piece::Piece;

/// For all of a merge's excerpts, and for one.
const EXCERPTS_BYTES_MAX: usize = 2 << 20;
const EXCERPT_BYTES_MAX: usize = 32 << 10;

pub struct Merge {
    allowance: Allowance,
    /// Each uncharged cursor has a clone.
    uncharged: Arc<()>,
    /// The next piece to be opened.
    next: Option<Arc<Piece>>,
    /// The pieces after that one. They are looked up only as the merge comes to them.
    later: Box<dyn Iterator<Item = Arc<Piece>> + Send>,
    /// The one that is at the present version is last, and the next before it.
    #[allow(clippy::vec_box, reason = "they change places at most steps")]
    open: Vec<Box<Open>>,
    is_backward: bool,
    /// Whether the cursors go through the cache of pages.
    is_sharing: bool,
}

struct Open {
    piece: Arc<Piece>,
    reader: Reader,
}

#[allow(clippy::large_enum_variant, reason = "most are cursors, and are asked for their heads at every step")]
enum Reader {
    Cursor { cursor: Cursor, _room: Room },
    Excerpt(Excerpt),
}

enum Room {
    Uncharged { _place: Arc<()> },
    Granted { _grant: Grant },
}

impl Open {
    #[inline]
    fn head(&self) -> Option<Head<'_>> {
        match &self.reader {
            Reader::Cursor { cursor, .. } => cursor.head(),
            Reader::Excerpt(excerpt) => excerpt.head(),
        }
    }

    fn seek(&mut self, key: &[u8]) -> Result<(), Fault> {
        let key = key.max(&self.piece.from);
        match &mut self.reader {
            Reader::Cursor { cursor, .. } => cursor.seek(key),
            Reader::Excerpt(excerpt) => excerpt.seek(key),
        }
    }

    fn seek_before(&mut self, key: Option<&[u8]>) -> Result<(), Fault> {
        match &mut self.reader {
            Reader::Cursor { cursor, .. } => cursor.seek_before(key),
            Reader::Excerpt(excerpt) => excerpt.seek_before(key),
        }
    }
}

/// The order of the engine's keys.
pub fn rank<'a>(head: &Head<'a>) -> (&'a [u8], Reverse<Lsn>) {
    (head.key, Reverse(head.position))
}

impl Merge {
    pub fn new(allowance: Allowance) -> Merge {
        let (uncharged, later) = (Arc::default(), Box::new(empty()));
        Merge { allowance, uncharged, next: None, later, open: Vec::new(), is_backward: false, is_sharing: false }
    }

    /// Has the merge share the pages near the keys that it seeks, as reads by key and short ranges should.
    pub fn sharing_pages(self, is_sharing: bool) -> Merge {
        Merge { is_sharing, ..self }
    }

    /// Starts at the first version whose key is `key` or later. `pieces` come in the order of their
    /// first ranks, and none ends before `key`.
    pub fn seek(&mut self, pieces: impl Iterator<Item = Arc<Piece>> + Send + 'static, key: &[u8]) -> Result<(), Fault> {
        let mut pieces = pieces.peekable();
        let holding = Vec::from_iter(from_fn(|| pieces.next_if(|piece| &piece.from[..] <= key)));
        let (mut before, depth) = (take(&mut self.open), holding.partition_point(|piece| &piece.from[..] < key));
        let mut closed = Vec::new();
        (self.next, self.is_backward) = (None, false);
        for piece in holding {
            // A cursor that was open already may have the right pages at hand.
            let mut open = match before.iter().position(|open| open.piece.number == piece.number) {
                Some(index) => before.swap_remove(index),
                None if &piece.from[..] < key => self.open(piece, depth)?,
                None => {
                    closed.push(piece);
                    continue;
                }
            };
            open.seek(key)?;
            self.insert(open);
        }
        drop(before);
        self.go_on_with(closed.into_iter().chain(pieces))
    }

    /// Goes backwards from the last version whose key is before `end`. `pieces` come with the highest
    /// last rank first, and all begin before `end`.
    pub fn seek_before(
        &mut self,
        pieces: impl Iterator<Item = Arc<Piece>> + Send + 'static,
        end: Option<&[u8]>,
    ) -> Result<(), Fault> {
        let mut pieces = pieces.peekable();
        let across = Vec::from_iter(from_fn(|| pieces.next_if(|piece| end.is_some_and(|end| piece.last_key() >= end))));
        (self.next, self.open, self.is_backward) = (None, Vec::new(), true);
        let depth = across.len();
        for piece in across {
            let mut open = self.open(piece, depth)?;
            open.seek_before(end)?;
            self.insert(open);
        }
        self.go_on_with(pieces)
    }

    fn go_on_with(&mut self, mut closed: impl Iterator<Item = Arc<Piece>> + Send + 'static) -> Result<(), Fault> {
        self.next = closed.next();
        self.later = Box::new(closed);
        self.open_due()
    }

    #[inline]
    pub fn head(&self) -> Option<Head<'_>> {
        self.open.last()?.head()
    }

    #[inline]
    pub fn row(&mut self) -> Result<&[u8], Fault> {
        match &mut self.open.last_mut().expect("the merge is at a version").reader {
            Reader::Cursor { cursor, .. } => cursor.row(),
            Reader::Excerpt(excerpt) => excerpt.row(),
        }
    }

    /// In the direction in which it was started.
    pub fn step(&mut self) -> Result<(), Fault> {
        let present = self.open.pop().expect("the merge is at a version");
        let is_same = |other: &mut Box<Open>| other.head().as_ref().map(rank) == present.head().as_ref().map(rank);
        while let Some(same) = self.open.pop_if(is_same) {
            self.move_on(same)?;
        }
        self.move_on(present)?;
        self.open_due()
    }

    /// About `depth` pieces will be open with it.
    fn open(&self, piece: Arc<Piece>, depth: usize) -> Result<Box<Open>, Fault> {
        let room = match Arc::strong_count(&self.uncharged) <= UNCHARGED_SEGMENTS {
            true => Some(Room::Uncharged { _place: self.uncharged.clone() }),
            false => self.allowance.take(piece.segment.cursor_bytes()?).map(|_grant| Room::Granted { _grant }),
        };
        let reader = match room {
            Some(_room) if self.is_sharing => Reader::Cursor { cursor: piece.segment.sharing_cursor(), _room },
            Some(_room) => Reader::Cursor { cursor: piece.segment.cursor(), _room },
            None => Reader::Excerpt(piece.segment.excerpt(self.excerpt_bytes(depth))),
        };
        Ok(Box::new(Open { piece, reader }))
    }

    fn excerpt_bytes(&self, depth: usize) -> usize {
        (EXCERPTS_BYTES_MAX.min(self.allowance.bytes_max) / depth.max(1)).min(EXCERPT_BYTES_MAX)
    }

    fn move_on(&mut self, mut open: Box<Open>) -> Result<(), Fault> {
        match &mut open.reader {
            Reader::Cursor { cursor, .. } if self.is_backward => cursor.step_back()?,
            Reader::Cursor { cursor, .. } => cursor.step()?,
            Reader::Excerpt(excerpt) => {
                excerpt.bytes_max = self.excerpt_bytes(self.open.len());
                excerpt.step()?;
            }
        }
        self.insert(open);
        Ok(())
    }

    /// Drops it if it is past its end.
    fn insert(&mut self, open: Box<Open>) {
        let Some(head) = open.head().filter(|head| head.key >= &open.piece.from[..]) else { return };
        let comes_later = |other: &Open| {
            let order = rank(&other.head().expect("an open piece is at a version")).cmp(&rank(&head));
            order == if self.is_backward { Ordering::Less } else { Ordering::Greater }
        };
        let place = match self.open.last() {
            Some(next) if !comes_later(next) => self.open.partition_point(|other| comes_later(other)),
            _ => self.open.len(),
        };
        self.open.insert(place, open);
    }

    /// Opens each piece that may hold the present version, or one that comes before it.
    #[inline]
    fn open_due(&mut self) -> Result<(), Fault> {
        while let Some(next) = &self.next {
            let reaches = |head: Head| match self.is_backward {
                true => next.last_rank() >= rank(&head),
                false => next.first_rank() <= rank(&head),
            };
            if !self.head().is_none_or(reaches) {
                break;
            }
            let piece = replace(&mut self.next, self.later.next()).expect("there is a next piece");
            let mut open = self.open(piece, self.open.len())?;
            if self.is_backward { open.seek_before(None) } else { open.seek(&[]) }?;
            self.insert(open);
        }
        Ok(())
    }
}
