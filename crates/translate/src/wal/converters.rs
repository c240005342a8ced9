//! Converters are threads that encode a transaction's buffered rows ahead of the translator.
//!
//! The buffer is cut into pieces. The translator takes them from the front, as it would alone,
//! and the converters from the back:
//!
//! ```text
//! translator ─→ 0 1 2 │ 3 4 5 6 7 8 9 ←─ converters
//! ```
//!
//! Invariant: the stream is the same, byte for byte, with any number of converters. The translator
//! still decides for each row in turn whether it is sent, by which schema and to which id. It takes
//! a converter's bytes only if those were made with that very reader and id, and from the same
//! long values. It encodes every other row itself, so all errors are its own too.
//!
//! Nobody waits: the translator does a piece again that is not ready when it comes to it. That
//! wastes at most one piece for each converter.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_env::{Env, Priority, Task, WorkerPool};
use freshet_pgwal::record::File;
use freshet_types::TableId;
use parking_lot::Mutex;

use super::buffer::{Buffer, Buffered, Kind};
use super::chunks::Chunks;
use super::new_files::StepId;
use super::row_reader::{LongValues, RowReader};
use crate::Scratch;

/// Fewer bytes of a buffer are not worth waking one more thread for.
const BYTES_OF_A_THREAD: usize = 12 << 10;
/// A larger buffer ends in a wide row, which must not be in memory once more.
const BUFFER_BYTES_MAX: usize = 512 << 10;
/// Rows whose long values take more than this are left to the translator.
const EXPANDED_BYTES_MAX: usize = 128 << 10;
/// The converters stop once they have made this much of one buffer.
const ENCODED_BYTES_MAX: usize = 1 << 20;
const PIECE_BYTES_MIN: usize = 2 << 10;
const PIECES_MAX: usize = 32;
/// Rows of further tables are left to the translator.
const GUESSES_MAX: usize = 16;

/// The threads, which end when this is dropped.
pub struct Converters {
    pool: WorkerPool,
    tasks: Vec<Task>,
}

/// How the translator is likely to encode a file's rows.
pub(super) struct Guess {
    pub reader: Arc<RowReader>,
    pub table: TableId,
}

/// The rows that one guess holds for.
type Origin = (File, Option<StepId>);

/// What the translator and the converters share of one buffer.
struct Work {
    buffer: Buffer,
    guesses: Vec<(Origin, Guess)>,
    pieces: Vec<Piece>,
    /// The pieces that nobody has begun.
    unclaimed: Mutex<Range<usize>>,
    encoded_bytes: AtomicUsize,
}

struct Piece {
    /// Indexes into the buffer.
    changes: Range<usize>,
    encoded: OnceLock<Encoded>,
}

struct Encoded {
    bytes: Vec<u8>,
    /// One for each of the piece's first changes. `None` if it is no row, or was not encoded.
    rows: Vec<Option<EncodedRow>>,
}

struct EncodedRow {
    /// An index into the guesses.
    guess: usize,
    bytes: Range<usize>,
}

/// The translator's hold on the converters' work. Dropping it stops them.
pub(super) struct Ahead {
    work: Arc<Work>,
    /// The first piece that the translator has not entered.
    next_piece: usize,
    /// No long value waited for its row when it entered the last one, as converters assume.
    began_between_rows: bool,
}

impl Converters {
    /// `None` if `count` is zero.
    pub fn start(env: &Env, count: usize) -> Option<Converters> {
        let (pool, tasks) = WorkerPool::with_workers(env, "converter", Priority::Normal, count);
        (count > 0).then_some(Converters { pool, tasks })
    }

    /// Sets the converters to work on the buffer, unless that would gain nothing.
    pub(super) fn begin(
        &self,
        buffer: &Buffer,
        chunks: &Chunks,
        guess: impl FnMut(&Buffered) -> Option<Guess>,
    ) -> Option<Ahead> {
        if !(2 * BYTES_OF_A_THREAD..=BUFFER_BYTES_MAX).contains(&buffer.bytes()) {
            return None;
        }
        let ahead = Ahead::plan(buffer, chunks, guess)?;
        for _ in 0..self.tasks.len().min(buffer.bytes() / BYTES_OF_A_THREAD - 1) {
            // The reference is weak so that a converter that falls behind keeps no buffers queued.
            let work = Arc::downgrade(&ahead.work);
            self.pool.submit(move || work.upgrade().into_iter().for_each(|work| work.convert()));
        }
        Some(ahead)
    }
}

impl Ahead {
    fn plan(buffer: &Buffer, chunks: &Chunks, mut guess: impl FnMut(&Buffered) -> Option<Guess>) -> Option<Ahead> {
        let piece_bytes = PIECE_BYTES_MIN.max(buffer.bytes() / PIECES_MAX);
        let (mut guesses, mut last_origin, mut starts) = (Vec::<(Origin, Guess)>::new(), None, vec![0]);
        let (mut bytes, mut has_chunks) = (0, !chunks.is_empty());
        for (index, change) in buffer.iter().enumerate() {
            if bytes >= piece_bytes && !has_chunks {
                starts.push(index);
                bytes = 0;
            }
            bytes += change.bytes();
            has_chunks = change.kind == Kind::Chunk || has_chunks && change.kind.keeps_chunks();
            let origin = (change.file, change.writing);
            if change.kind.is_row()
                && last_origin.replace(origin) != Some(origin)
                && guesses.len() < GUESSES_MAX
                && guesses.iter().all(|(known, _)| *known != origin)
            {
                guesses.extend(guess(&change).map(|guess| (origin, guess)));
            }
        }
        if guesses.is_empty() || starts.len() < 2 {
            return None;
        }
        starts.push(buffer.len());
        let piece = |ends: &[usize]| Piece { changes: ends[0]..ends[1], encoded: OnceLock::new() };
        let pieces = Vec::from_iter(starts.windows(2).map(piece));
        let (unclaimed, encoded_bytes) = (Mutex::new(0..pieces.len()), AtomicUsize::new(0));
        let work = Arc::new(Work { buffer: buffer.clone(), guesses, pieces, unclaimed, encoded_bytes });
        Some(Ahead { work, next_piece: 0, began_between_rows: false })
    }

    /// Call this for each of the buffer's changes in turn, with the long values that precede it.
    #[inline]
    pub fn come_to(&mut self, index: usize, chunks: &Chunks) {
        if self.work.pieces.get(self.next_piece).is_some_and(|piece| piece.changes.start == index) {
            self.next_piece += 1;
            self.work.unclaimed.lock().start = self.next_piece;
            self.began_between_rows = chunks.is_empty();
        }
    }

    /// What `reader` would write for the change that the translator has come to, if that is known.
    #[inline]
    pub fn encoded(&self, index: usize, reader: &Arc<RowReader>, table: TableId) -> Option<&[u8]> {
        let piece = &self.work.pieces[self.next_piece - 1];
        let encoded = piece.encoded.get().filter(|_| self.began_between_rows)?;
        let row = encoded.rows.get(index - piece.changes.start)?.as_ref()?;
        let (_, guess) = &self.work.guesses[row.guess];
        (Arc::ptr_eq(&guess.reader, reader) && guess.table == table).then(|| &encoded.bytes[row.bytes.clone()])
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        *self.work.unclaimed.lock() = 0..0;
    }
}

impl Work {
    fn convert(&self) {
        let (mut scratch, claim) = (Scratch::default(), || self.unclaimed.lock().next_back());
        while let Some(piece) = claim().map(|piece| &self.pieces[piece]) {
            let _ = piece.encoded.set(self.encode(piece.changes.clone(), &mut scratch));
        }
    }

    fn encode(&self, changes: Range<usize>, scratch: &mut Scratch) -> Encoded {
        let (mut bytes, mut rows) = (Vec::new(), Vec::with_capacity(changes.len()));
        let (mut chunks, room) =
            (Chunks::default(), ENCODED_BYTES_MAX.saturating_sub(self.encoded_bytes.load(Relaxed)));
        for change in self.buffer.iter_from(changes.start).take(changes.len()) {
            if bytes.len() >= room {
                break;
            }
            let guess = self.guesses.iter().position(|(origin, _)| *origin == (change.file, change.writing));
            rows.push(guess.filter(|_| change.kind.is_row()).and_then(|guess| {
                let ((_, Guess { reader, table }), start) = (&self.guesses[guess], bytes.len());
                let long_values = LongValues { chunks: &chunks, bytes_max: EXPANDED_BYTES_MAX };
                reader.encode(&change, long_values, *table, scratch, &mut bytes).ok()?;
                Some(EncodedRow { guess, bytes: start..bytes.len() })
            }));
            match change.kind {
                Kind::Chunk => chunks.add(change.new),
                kind if kind.keeps_chunks() => {}
                _ => chunks.clear(),
            }
        }
        self.encoded_bytes.fetch_add(bytes.len(), Relaxed);
        Encoded { bytes, rows }
    }
}
