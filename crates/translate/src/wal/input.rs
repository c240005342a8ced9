//! Where a cursor's records come from: its own reader of pages, or a [slice](super::slice) that a worker has read.
//!
//! The cursor *joins* a slice once it has itself read the slice's first record. From there on both
//! readers are in the same state and have the same bytes, so the worker's records are those that the
//! cursor would find. After the slice's last message, the worker's reader becomes the cursor's.
//!
//! Invariant: with a slice or without, the same records come between two messages, but for those that
//! are only about an index. The last is always among them.

use std::ops::Range;

use bytes::Bytes;
use freshet_pgwal::checked::CheckedRecords;
use freshet_pgwal::pages::Pages;
use freshet_pgwal::record::{File, Record};
use freshet_pgwal::{Error, Xid};
use freshet_types::{Lsn, Malformed};

use super::open::Origin;
use super::slice::{Records, wal_in};
use super::summary::Summary;
use super::ticket::Ticket;

pub(super) struct Input {
    pages: Pages,
    slice: Option<Slice>,
}

struct Slice {
    records: Records,
    /// Of its first record.
    start: Lsn,
    first_ticket: Ticket,
    /// How many of its messages have been pushed.
    pushed: usize,
    /// `None` until it is joined.
    next: Option<usize>,
    /// Of the last record that has been given out, once it is joined.
    end: Lsn,
}

/// `message` is the body of one CopyData from a physical sender.
pub fn push_wal(pages: &mut Pages, message: Bytes) -> Result<(), Malformed> {
    wal_in(&message)?.map_or(Ok(()), |(start, wal)| pages.push(start, wal))
}

impl Input {
    pub fn new(pages: Pages) -> Input {
        Input { pages, slice: None }
    }

    /// Of the last record.
    #[inline]
    pub fn end(&self) -> Lsn {
        match &self.slice {
            Some(Slice { next: Some(_), end, .. }) => *end,
            _ => self.pages.end(),
        }
    }

    /// Whether some of a slice's messages have yet to be pushed or read.
    pub fn has_slice(&self) -> bool {
        self.slice.is_some()
    }

    /// Takes what a worker has found in the messages that will be pushed next.
    pub fn expect(&mut self, records: Records, first_ticket: Ticket) {
        assert!(self.slice.is_none(), "slices do not overlap");
        let start = records.checked.span(0).start;
        self.slice = Some(Slice { records, start, first_ticket, pushed: 0, next: None, end: start });
    }

    /// Call this only once [`Input::next_record`] has given `None`.
    pub fn push(&mut self, message: Bytes) -> Result<(), Malformed> {
        if let Some(slice) = &mut self.slice {
            slice.pushed += 1;
            if slice.next.is_some() {
                return Ok(());
            }
        }
        push_wal(&mut self.pages, message)
    }

    /// The next record, if a worker has summed it up, and `is_enough` says that this will do for its file and its place.
    #[inline(always)]
    pub fn next_summary(
        &mut self,
        is_enough: impl FnOnce(File, Range<Lsn>) -> bool,
    ) -> Option<(&Summary, &CheckedRecords, Origin)> {
        let Slice { records: Records { checked, notes, counts, .. }, first_ticket, pushed, next, end, .. } =
            self.slice.as_mut()?;
        let next = next.as_mut().filter(|next| **next < counts[*pushed - 1])?;
        let ((ticket, summary), span) = (&notes[*next], checked.span(*next));
        let summary = summary.as_ref().filter(|summary| is_enough(summary.file, span.clone()))?;
        (*next, *end) = (*next + 1, span.end);
        let ticket = ticket.in_slice_from(*first_ticket);
        Some((summary, checked, Origin { xid: summary.xid, start: span.start, end: span.end, ticket }))
    }

    /// The next record, and the ticket of its first change. `None` if another message must come first.
    #[inline(always)]
    pub fn next_record(&mut self) -> Result<Option<(Record<'_>, Ticket)>, Error> {
        if self.slice.as_ref().is_none_or(|slice| slice.next.is_none()) {
            let Some(record) = self.pages.next_record()? else { return Ok(None) };
            let mut ticket = Ticket::NONE;
            if let Some(slice) = self.slice.as_mut().filter(|slice| slice.start == record.start) {
                (slice.next, slice.end, ticket) = (Some(1), record.end, slice.first_ticket);
            }
            return Ok(Some((record, ticket)));
        }
        let slice = self.slice.as_mut().expect("it has been joined");
        let (Records { checked, notes, counts, .. }, Some(next)) = (&slice.records, &mut slice.next) else {
            unreachable!("it has been joined");
        };
        if *next == counts[slice.pushed - 1] {
            return Ok(None);
        }
        let (record, ticket) = (checked.get(*next), notes[*next].0.in_slice_from(slice.first_ticket));
        (*next, slice.end) = (*next + 1, record.end);
        Ok(Some((record, ticket)))
    }

    /// Call this whenever [`Input::next_record`] has given `None`. `take` is as for [`Pages::take_subxids`].
    pub fn end_message(&mut self, take: impl FnOnce(Lsn, std::vec::IntoIter<Xid>)) {
        if let Some(Slice { records, next: Some(_), end, .. }) =
            self.slice.take_if(|slice| slice.pushed == slice.records.counts.len())
        {
            assert_eq!(records.pages.end(), end, "the worker's reader stands where the cursor does");
            self.pages = records.pages;
        }
        self.pages.take_subxids(take);
    }
}
