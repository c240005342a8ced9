//! A worker's part: all that can be done with some consecutive messages of the WAL, without knowing
//! what came before them.
//!
//! ```text
//! pages      │ … rest of a record │ A  B  index  C │ index  D  E … │
//! the cursor   reads up to A's end itself, ──────────────────────→ and goes on from the worker's state
//! the worker                        finds A, checks B to D, converts their rows, and drops the indexes'
//! ```
//!
//! A slice that has anything wrong with it yields nothing. The cursor then reads its bytes, and meets the error itself.

use bytes::Bytes;
use freshet_pgwal::checked::CheckedRecords;
use freshet_pgwal::event::{Edit, Event, Tids};
use freshet_pgwal::pages::{PAGE_BYTES, Pages};
use freshet_pgwal::record::File;
use freshet_types::{Lsn, Malformed};
use rustc_hash::FxHashMap;

use super::WalFormat;
use super::buffer::{Buffered, Kind, each_change};
use super::chunks::Chunks;
use super::conversions::{Converted, Guesses};
use super::summary::Summary;
use super::ticket::Ticket;
use crate::Scratch;
use crate::pgoutput::SourceXid;

/// The records of a slice, from the first that begins on a page of it to the last that ends in it.
pub(super) struct Records {
    /// Those that are only about an index are left out, but for the first record and the last of each message.
    pub checked: CheckedRecords,
    /// For each record, the ticket within the slice of its first change, and its summary if it has one.
    pub notes: Vec<(Ticket, Option<Summary>)>,
    /// For each message, how many records have ended by its end.
    pub counts: Vec<usize>,
    /// The reader, as it stands after the last message.
    pub pages: Pages,
}

/// Converts the changes of one slice in their order.
struct Converter<'a> {
    guesses: &'a Guesses,
    converted: Converted,
    /// By subtransaction, since a worker does not know whose that is.
    chunks: FxHashMap<SourceXid, Chunks>,
    scratch: Scratch,
}

/// The WAL in the body of one CopyData from a physical sender, and where it starts. `None` for a keepalive.
pub(super) fn wal_in(message: &Bytes) -> Result<Option<(Lsn, Bytes)>, Malformed> {
    const HEADER_BYTES: usize = 25;
    match message.split_first().and_then(|(kind, rest)| Some((kind, rest.first_chunk()?))) {
        Some((b'k', _)) => Ok(None),
        Some((b'w', &start)) if message.len() >= HEADER_BYTES => {
            Ok(Some((Lsn(u64::from_be_bytes(start)), message.slice(HEADER_BYTES..))))
        }
        _ => Err(Malformed("unknown kind of replication message")),
    }
}

/// Reads a slice. `None` if it has no record, or any that the cursor must see for itself.
pub(super) fn read(format: WalFormat, guesses: &Guesses, messages: &[Bytes]) -> Option<(Records, Converted)> {
    let wal_bytes = messages.iter().map(Bytes::len).sum();
    let (chunks, scratch, mut notes, mut counts) = <(_, _, Vec<_>, Vec<_>)>::default();
    let mut converter = Converter { guesses, converted: Converted::with_capacity(wal_bytes), chunks, scratch };
    let (mut checked, mut pages) = (CheckedRecords::with_capacity(format.version, wal_bytes), None);
    for message in messages {
        if let Some((mut start, mut wal)) = wal_in(message).ok()? {
            if pages.is_none() {
                // Only a page's header says where a record begins.
                let skipped = (start.0.wrapping_neg() % PAGE_BYTES).min(wal.len() as u64);
                (start, wal) = (Lsn(start.0.checked_add(skipped)?), wal.slice(skipped as usize..));
                pages = (!wal.is_empty()).then(|| Pages::seeking(format.version, format.segment_bytes, start));
            }
            let Some(pages) = &mut pages else {
                counts.push(0);
                continue;
            };
            pages.push(start, wal).ok()?;
            let mut left_out = None;
            while let Some(record) = pages.next_record().ok()? {
                left_out = (record.is_only_about_index() && checked.count() > 0).then_some((record.start, record.end));
                if left_out.is_some() {
                    continue;
                }
                checked.push(&record).then_some(())?;
                let event = Event::of(&record).ok()?;
                let summary = Summary::of(&record, event.as_ref(), format.database, &checked);
                notes.push((converter.converted.next_ticket(), summary));
                if let Some(Event::Edit(file, edit, tids)) = event
                    && file.database == format.database
                {
                    converter.add(record.xid, file, edit, tids).ok()?;
                }
            }
            // The cursor and its feeder must stand where they would without a worker.
            if let Some((start, end)) = left_out {
                checked.push_stand_in(start, end);
                notes.push((Ticket::NONE, None));
            }
        }
        counts.push(checked.count());
    }
    converter.converted.shrink();
    let pages = pages.filter(|_| checked.count() > 0)?;
    Some((Records { checked, notes, counts, pages }, converter.converted))
}

impl Converter<'_> {
    #[inline(always)]
    fn add(&mut self, xid: SourceXid, file: File, edit: Edit, tids: Tids) -> Result<(), Malformed> {
        let (guess, no_chunks) = (self.guesses.get(file), Chunks::default());
        each_change(edit, tids, |kind, tids, old, new| {
            let ticket = self.converted.next_ticket();
            let change = Buffered { xid, file, kind, tids, writing: None, ticket, old, new };
            let chunks = self.chunks.get(&xid).unwrap_or(&no_chunks);
            self.converted.add(&change, guess.filter(|_| kind.is_row()), chunks, &mut self.scratch);
            if kind == Kind::Chunk {
                self.chunks.entry(xid).or_default().add_to_run(ticket, new);
            } else if !kind.keeps_chunks() && !self.chunks.is_empty() {
                self.chunks.remove(&xid);
            }
        })
    }
}
