//! Finds the bookmarks from which a new session can go on with the open transactions.
//!
//! A spool's index does not list them. They are frequent, so its last chunks are read instead.

use std::ops::Range;

use freshet_types::{Bookmark, Fault, Lsn, Record, Xid};

use super::Spool;
use crate::Stream;

impl Stream {
    /// Each open transaction's last bookmark that no cut has voided. They are read one at a time.
    ///
    /// Only those of the commit log's last term count. Its session may have cut an earlier term's on
    /// the replicas, with a chunk that a crash has since taken from us.
    pub fn bookmarks(&self) -> impl Iterator<Item = Result<Bookmark, Fault>> {
        let (end, open) = (self.received(), Vec::from_iter(self.spool_table().open.values().cloned()));
        let term = self.tip_at(end).term;
        open.into_iter().filter_map(move |spool| {
            // The bulk lane may be any distance behind the commit lane.
            let sought_from = Lsn(end.min(spool.progress().through).0.saturating_sub(Bookmark::SOUGHT_WITHIN));
            spool.last_bookmark(&(term?.start.max(sought_from)..end)).transpose()
        })
    }

    /// The bookmark that ends here in an open transaction's spool. It must lie before one that no cut has voided.
    pub fn bookmark_ending(&self, xid: Xid, end: Lsn) -> Result<Option<Bookmark>, Fault> {
        let spool = self.spool_table().open.get(&xid).cloned();
        let found = spool.map(|spool| spool.last_bookmark_in_chunks_before(end, &(Lsn::ZERO..end))).transpose()?;
        Ok(found.flatten().filter(|bookmark| bookmark.end == end))
    }
}

impl Spool {
    pub(super) fn last_bookmark(&self, within: &Range<Lsn>) -> Result<Option<Bookmark>, Fault> {
        self.last_bookmark_in_chunks_before(Lsn::MAX, within)
    }

    fn last_bookmark_in_chunks_before(&self, mut unread: Lsn, within: &Range<Lsn>) -> Result<Option<Bookmark>, Fault> {
        // Nothing from `limit` on counts, being cut or too late. The chunks from `unread` on have been read.
        let mut limit = within.end;
        loop {
            let Some(entry) = self.state.lock().index.before(unread).cloned() else { return Ok(None) };
            unread = entry.span.start;
            let parts = if entry.is_page() { self.files.read_page(&entry)? } else { vec![entry] };
            for chunk in parts.iter().rev().map(|part| part.span) {
                if chunk.progress.through <= within.start {
                    return Ok(None);
                }
                // A cut that is only now being written has taken the chunk, and we have not seen how deep it goes.
                let Some(frame) = self.read(&chunk)? else { return Ok(None) };
                for located in frame.records()?.iter().rev() {
                    match &located.record {
                        Record::Cut { from, .. } => limit = limit.min(*from),
                        Record::Bookmark { xid, state } if (within.start..limit).contains(&located.start) => {
                            return Ok(Some(Bookmark { xid: *xid, end: located.end(), state: state.to_vec() }));
                        }
                        _ => {}
                    }
                }
            }
        }
    }
}
