//! The commits that the stream has passed, and that no query of the source has yet been seen to show.
//!
//! A commit is in the WAL a little before other sessions can see it. The stream does not wait for
//! that, so whatever reads the source beside it must:
//!
//! - A table's copy begins only with a snapshot that sees them all.
//! - A mirror covers a change of the catalog only if it was read after that change showed.
//! - The next session reads them again, so that its copies know of them too.

use std::collections::VecDeque;

use freshet_types::Lsn;

use crate::pgoutput::SourceXid;
use crate::snapshot::{CopySnapshot, SourceSnapshot};

/// Its length is bounded by the commits of the quarter second for which a probe vouches.
#[derive(Default)]
pub(crate) struct Unseen {
    /// In the order of the WAL.
    commits: VecDeque<Commit>,
    /// The last that was learned.
    snapshot: SourceSnapshot,
    /// For the next change of the catalog. These go on from the numbers of the poller's readings.
    next_number: u64,
}

struct Commit {
    xid: SourceXid,
    start: Lsn,
    /// If it has changed the catalog.
    number: Option<u64>,
}

impl Unseen {
    /// Takes a commit that the stream is passing.
    #[inline]
    pub fn note(&mut self, xid: SourceXid, start: Lsn, number: Option<u64>) {
        if !self.snapshot.has_ended(xid) {
            self.commits.push_back(Commit { xid, start, number });
        }
    }

    pub fn learn(&mut self, snapshot: &SourceSnapshot) {
        if snapshot.next >= self.snapshot.next {
            self.snapshot.clone_from(snapshot);
            self.commits.retain(|commit| !snapshot.has_ended(commit.xid));
        }
    }

    /// Whether this transaction is among them.
    pub fn has(&self, xid: SourceXid) -> bool {
        self.commits.iter().any(|commit| commit.xid == xid)
    }

    pub fn are_seen_by(&self, snapshot: &CopySnapshot) -> bool {
        self.commits.iter().all(|it| snapshot.sees(it.xid, it.start..=it.start) == Some(true))
    }

    /// The start of the first one's record, or `Lsn::MAX`.
    pub fn start(&self) -> Lsn {
        self.commits.front().map_or(Lsn::MAX, |first| first.start)
    }

    pub fn number_from(&mut self, reading: u64) {
        self.next_number = reading;
    }

    pub fn number_change(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    /// Takes all the commits so far for one change of the catalog, and returns its number.
    pub fn number_all(&mut self) -> u64 {
        let number = self.number_change();
        self.commits.iter_mut().for_each(|commit| commit.number = Some(number));
        number
    }

    /// The number of the first change that may not show yet, if there is one.
    pub fn first_change(&self) -> Option<u64> {
        self.commits.iter().find_map(|commit| commit.number)
    }

    /// Any query from now on sees the changes with lower numbers.
    pub fn changes_seen(&self) -> u64 {
        self.first_change().unwrap_or(self.next_number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_holds_back_copies_mirrors_and_the_restart_until_it_shows() {
        let (mut unseen, snapshot) =
            (Unseen::default(), |running: &[u64]| SourceSnapshot { next: 12, running: running.into() });
        unseen.number_from(5);
        let number = unseen.number_change();
        unseen.note(10, Lsn(100), Some(number));
        unseen.note(11, Lsn(200), None);
        unseen.learn(&snapshot(&[10]));
        assert!(!unseen.are_seen_by(&CopySnapshot::OnPrimary(snapshot(&[10]))));
        assert!(unseen.are_seen_by(&CopySnapshot::OnPrimary(snapshot(&[]))));
        assert_eq!((unseen.changes_seen(), unseen.start()), (5, Lsn(100)));
        unseen.learn(&snapshot(&[]));
        assert_eq!((unseen.changes_seen(), unseen.start()), (6, Lsn::MAX));
    }
}
