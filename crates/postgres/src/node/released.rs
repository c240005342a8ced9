//! What has been released to replicas: their tables, and where the source's latest commits lie in our stream.

use std::collections::VecDeque;

use freshet_translate::{Batch, Catalog, Committed, SourceSnapshot};
use freshet_types::Lsn;

/// Some seconds' worth, at the sender's best.
const COMMITS_KEPT_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Released {
    pub catalog: Catalog,
    /// The catalog has not changed since this place in the source's WAL.
    pub catalog_since: Lsn,
    /// From `since` to `passed` in the source's WAL, every commit is listed.
    since: Lsn,
    pub passed: Lsn,
    commits: VecDeque<Committed>,
    /// Of our stream.
    pub end: Lsn,
}

impl Released {
    pub fn new(catalog: Catalog, passed: Lsn, end: Lsn) -> Released {
        Released { catalog, catalog_since: passed, since: passed, passed, commits: VecDeque::new(), end }
    }

    pub fn extend(&mut self, Batch { frame, source_position, catalog, committed, .. }: Batch) {
        if let Some(catalog) = catalog {
            // A copy of all tables puts the stream at another place in the WAL, and hides its commits.
            let copy_of = |it: &Catalog| (it.whole_copy(), it.is_hidden());
            if copy_of(&catalog) != copy_of(&self.catalog) {
                return *self = Released::new(catalog, source_position.passed, frame.end);
            }
            if catalog.history_digest != self.catalog.history_digest {
                self.catalog_since = source_position.passed;
            }
            self.catalog = catalog;
        }
        // A session's first frame may step back, to where a failover has cut the WAL short.
        (self.since, self.catalog_since) =
            (self.since.min(source_position.passed), self.catalog_since.min(source_position.passed));
        (self.passed, self.end) = (source_position.passed, frame.end);
        self.commits.extend(committed);
        let excess = self.commits.len().saturating_sub(COMMITS_KEPT_MAX);
        self.since = self.commits.drain(..excess).next_back().map_or(self.since, |forgotten| forgotten.end);
    }

    /// The last position at which replicas show just what the source had committed by this LSN, if that is known.
    pub fn position_of(&self, source_lsn: Lsn) -> Option<Lsn> {
        let next = self.commits.get(self.commits.partition_point(|commit| commit.end <= source_lsn));
        let is_known = self.catalog.whole_copy().is_some() && (self.since..=self.passed).contains(&source_lsn);
        is_known.then(|| next.map_or(self.end, |next| next.before))
    }

    /// The same for an ordinary snapshot, which was taken between `began_after` and `passed`. `None` if the
    /// commits that it sees are no prefix.
    pub fn position_seen_by(&self, snapshot: &SourceSnapshot, began_after: Lsn) -> Option<Lsn> {
        let mut rest = self.commits.iter().skip_while(|commit| snapshot.has_ended(commit.xid));
        let at = rest.next().map_or(self.end, |unseen| unseen.before);
        let is_known = self.catalog.whole_copy().is_some() && self.since <= began_after;
        (is_known && !rest.any(|commit| snapshot.has_ended(commit.xid))).then_some(at)
    }
}
