//! Finds the bookmarks from which a new session can go on with the open transactions.
//!
//! A spool's index does not list them. They are frequent, so its last chunks are read instead.

use std::ops::Range;

use freshet_types::{Bookmark, Fault, Lsn, Record};

use super::Spool;
use crate::Stream;

impl Stream {
    /// Each open transaction's last bookmark that no cut has voided, up to `bytes_max` in all.
    ///
    /// Only those of the commit log's last term count. Its session may have cut an earlier term's on
    /// the replicas, with a chunk that a crash has since taken from us.
    pub fn bookmarks(&self, mut bytes_max: usize) -> Result<Vec<Bookmark>, Fault> {
        let (end, mut found) = (self.received(), Vec::new());
        let Some(term) = self.tip_at(end).term else { return Ok(found) };
        let within = term.start.max(Lsn(end.0.saturating_sub(Bookmark::SOUGHT_WITHIN)))..end;
        let open = Vec::from_iter(self.spool_table().open.values().cloned());
        for spool in open {
            if let Some(bookmark) = spool.last_bookmark(&within)?.filter(|it| it.state.len() <= bytes_max) {
                bytes_max -= bookmark.state.len();
                found.push(bookmark);
            }
        }
        Ok(found)
    }
}

impl Spool {
    pub(super) fn last_bookmark(&self, within: &Range<Lsn>) -> Result<Option<Bookmark>, Fault> {
        // Nothing from `limit` on counts, being cut or too late. The chunks from `unread` on have been read.
        let (mut limit, mut unread) = (within.end, Lsn::MAX);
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
