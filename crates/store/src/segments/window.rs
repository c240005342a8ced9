//! Narrows a span to its first or last rows, so that a cursor which wants only those steps over few tombstones.
//!
//! A fold leaves a tombstone in the engine for each row that it moves, until the next compaction. A seek in the engine
//! passes every one of them on the way to a live version, or to the cursor's bound, though the segments have the
//! next row at once. With a far bound, each page of a scan and each short read would pass millions.
//!
//! ```text
//! engine    x x x x x x x x x x x x x x x x x x x 90 91 92       x: a tombstone
//! folded   [1 . . . 12 . . . 24 . . . 36][37 . . . 48 . . .      the keys that the summaries have
//! window              [-------]                                  for a read from 15 on
//! ```
//!
//! A window is only a bound. Whoever reaches its end goes on with the next.

use freshet_types::{KeyRange, key};

use super::piece::Piece;
use super::tree::PieceTree;

/// A window takes in about this part of a segment, or up to the next key that a summary has.
const WINDOW_SHARE: u64 = 16;
/// If so many pieces are too small to fill a window, there is none.
const PIECES_MAX: usize = 8;

/// Where a window at the start of `range` ends, if that is within it.
pub fn end_of_first(pieces: &PieceTree, range: &KeyRange, segment_bytes: u64) -> Option<Vec<u8>> {
    let mut passed = 0;
    let last = pieces.forward(range, is_rewritten).take(PIECES_MAX).find_map(|piece| {
        let mut ahead = piece.summary().keys[1..].iter().filter(|&key| *key >= range.start && *key >= piece.from);
        ahead.find(|_| fills_window(&mut passed, &piece, segment_bytes)).cloned()
    });
    key::successor(&last?).filter(|end| range.contains(end))
}

/// Where a window at the end of `range` starts, if that is after its start.
pub fn start_of_last(pieces: &PieceTree, range: &KeyRange, segment_bytes: u64) -> Option<Vec<u8>> {
    let mut passed = 0;
    let first = pieces.backward(range.end.as_deref(), is_rewritten).take(PIECES_MAX).find_map(|piece| {
        let is_behind = |key: &&Vec<u8>| **key >= piece.from && range.end.as_ref().is_none_or(|end| *key < end);
        let mut behind = piece.summary().keys.iter().rev().skip(1).filter(is_behind);
        behind.find(|_| fills_window(&mut passed, &piece, segment_bytes)).cloned()
    });
    first.filter(|first| *first > range.start)
}

/// Only these may lie over a fold's tombstones.
fn is_rewritten(piece: &Piece) -> bool {
    piece.summary().staged_by.is_none()
}

/// Adds the bytes between two of a summary's keys to `passed`.
fn fills_window(passed: &mut u64, piece: &Piece, segment_bytes: u64) -> bool {
    *passed += piece.bytes() / (piece.summary().keys.len() as u64 - 1);
    *passed >= segment_bytes / WINDOW_SHARE
}
