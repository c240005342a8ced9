//! Rows that workers have converted ahead of the translator, and the guesses by which they have.
//!
//! A worker knows neither the catalog nor the transactions at its place in the WAL. It converts each
//! row as the translator last converted one of that file. The translator still decides for each row
//! in turn whether it is sent, by which schema, and to which id.
//!
//! Invariant: the translator takes a worker's bytes only if they were made by the very reader that it
//! would use, for the same id, and from the same chunks. So they are the bytes that it would make.
//! It converts every other row itself, and all errors are its own.
//!
//! Any conversion may therefore be dropped at any time. An open transaction has only [`Ticket`]s, and
//! so keeps no slice in memory.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_pgwal::record::File;
use freshet_types::TableId;
use rustc_hash::FxHashMap;

use super::buffer::Buffered;
use super::chunks::{ChunkRun, Chunks};
use super::row_reader::{LongValues, RowReader};
use super::ticket::Ticket;
use crate::Scratch;

/// A row whose long values take more than this is left to the translator.
const EXPANDED_BYTES_MAX: usize = 256 << 10;
/// So are the rest of a slice's rows, once they have come to this much.
const CONVERTED_BYTES_MAX: usize = 1 << 20;

/// How the translator last converted a row of some file.
#[derive(Clone)]
pub(super) struct Guess {
    reader: Arc<RowReader>,
    table: TableId,
}

/// Clones are snapshots, and share their memory until one changes.
#[derive(Clone, Default)]
pub(super) struct Guesses(Arc<FxHashMap<File, Guess>>);

/// What a worker has made of the changes in one slice.
pub(super) struct Converted {
    /// One for each change, by its ticket within the slice.
    rows: Vec<Row>,
    bytes: Vec<u8>,
    /// Each time that a row needs another than the row before it, there is one more.
    guesses: Vec<Guess>,
}

struct Row {
    /// Where its bytes end. They begin where those of the row before it do, and it has none if it was not converted.
    end: u32,
    guess: u32,
    /// The chunks among which its long values were sought, if it has any.
    chunks: Option<ChunkRun>,
}

/// The translator's side: its guesses, and the conversions that it may still need.
#[derive(Default)]
pub(super) struct Conversions {
    pub guesses: Guesses,
    /// Oldest first, each with the ticket of its first change.
    slices: VecDeque<(Ticket, Converted)>,
    memory_bytes: usize,
    tickets_given: u64,
    /// How many rows the translator has been spared.
    pub rows_taken: u64,
}

impl Guess {
    #[inline]
    fn is(&self, reader: &Arc<RowReader>, table: TableId) -> bool {
        Arc::ptr_eq(&self.reader, reader) && self.table == table
    }
}

impl Guesses {
    #[inline]
    pub fn get(&self, file: File) -> Option<&Guess> {
        self.0.get(&file)
    }

    /// The translator is converting a row of this file.
    #[inline]
    pub fn note(&mut self, file: File, reader: &Arc<RowReader>, table: TableId) {
        if self.get(file).is_none_or(|guess| !guess.is(reader, table)) {
            Arc::make_mut(&mut self.0).insert(file, Guess { reader: reader.clone(), table });
        }
    }

    /// The translator has left out a row of this file.
    pub fn forget(&mut self, file: File) {
        if self.0.contains_key(&file) {
            Arc::make_mut(&mut self.0).remove(&file);
        }
    }
}

impl Converted {
    /// With room for the rows of so many bytes of WAL.
    pub fn with_capacity(wal_bytes: usize) -> Converted {
        Converted { rows: Vec::new(), bytes: Vec::with_capacity(wal_bytes), guesses: Vec::new() }
    }

    /// The ticket within the slice that the next change gets.
    #[inline]
    pub fn next_ticket(&self) -> Ticket {
        Ticket::nth(self.rows.len() as u64)
    }

    /// Takes the slice's next change, and converts it if there is a guess and that goes well.
    #[inline]
    pub fn add(&mut self, change: &Buffered, guess: Option<&Guess>, chunks: &Chunks, scratch: &mut Scratch) {
        let (start, long_values) = (self.bytes.len(), LongValues::new(chunks, EXPANDED_BYTES_MAX));
        if let Some(guess @ Guess { reader, table }) = guess.filter(|_| start < CONVERTED_BYTES_MAX) {
            if self.guesses.last().is_none_or(|last| !last.is(reader, *table)) {
                self.guesses.push(guess.clone());
            }
            // A row that fails has no bytes. The translator will meet the same error, if it wants the row.
            let _ = reader.encode(change, &long_values, *table, scratch, &mut self.bytes);
            scratch.uses.clear();
        }
        let (end, guess) = (self.bytes.len() as u32, self.guesses.len().saturating_sub(1) as u32);
        self.rows.push(Row { end, guess, chunks: long_values.were_sought().then(|| chunks.run()) });
    }

    /// Gives back the room of a slice that has had few rows.
    pub fn shrink(&mut self) {
        if self.bytes.len() < self.bytes.capacity() / 3 {
            self.bytes.shrink_to_fit();
        }
    }

    fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.rows.capacity() * size_of::<Row>() + self.guesses.capacity() * size_of::<Guess>()
    }
}

impl Conversions {
    /// Takes a slice that is about to be read, and returns the ticket of its first change.
    pub fn add(&mut self, converted: Converted) -> Ticket {
        let first = Ticket::nth(self.tickets_given);
        self.tickets_given += converted.rows.len() as u64;
        self.memory_bytes += converted.memory_bytes();
        self.slices.push_back((first, converted));
        first
    }

    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    /// Drops the slices that end before the `oldest` ticket in any buffer, and then the oldest ones
    /// until the rest are within `bytes_max`.
    pub fn trim(&mut self, oldest: Ticket, bytes_max: usize) {
        while let Some((_, dropped)) = self
            .slices
            .pop_front_if(|(first, it)| first.plus(it.rows.len() as u64) <= oldest || self.memory_bytes > bytes_max)
        {
            self.memory_bytes -= dropped.memory_bytes();
        }
    }

    /// The bytes that `reader` would write for the change with this ticket, if a worker has made them.
    #[inline]
    pub fn take(&mut self, ticket: Ticket, reader: &Arc<RowReader>, table: TableId, chunks: &Chunks) -> Option<&[u8]> {
        let (first, Converted { rows, bytes, guesses }) =
            self.slices.iter().rev().find(|(first, _)| *first <= ticket)?;
        let index = ticket.index_from(*first)?;
        let (row, start) = (rows.get(index)?, index.checked_sub(1).map_or(0, |before| rows[before].end));
        let is_right = start < row.end
            && guesses[row.guess as usize].is(reader, table)
            && row.chunks.is_none_or(|run| run.in_slice_from(*first) == chunks.run());
        self.rows_taken += u64::from(is_right);
        is_right.then(|| &bytes[start as usize..row.end as usize])
    }
}
