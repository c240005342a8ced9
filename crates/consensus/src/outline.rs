//! The few entries of a log at which a term begins or the members change. With them a voter knows any entry's
//! term, and who belonged to the group there, without reading the WAL.
//!
//! A lone voter that comes back with an old disk uses terms and indexes again, for other entries. So each term also
//! has a random id, by which two voters can tell that their logs are different *histories*.

use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::members::Members;

/// Terms are remembered after their entries are trimmed, to compare histories by.
const TERMS_KEPT_MIN: usize = 256;
/// So are members, to tell a removed voter's address from one that the log is too old to know.
const CHANGES_KEPT_MIN: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TermStart {
    index: u64,
    term: u64,
    id: u64,
}

/// Both lists are in the order of their indexes, and neither is ever empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    terms: Vec<TermStart>,
    members: Vec<(u64, Members)>,
}

impl Outline {
    /// Of a new log, which stands at index 1 of term 1.
    pub fn new(term_id: u64, members: Members) -> Outline {
        Outline { terms: vec![TermStart { index: 1, term: 1, id: term_id }], members: vec![(1, members)] }
    }

    /// For one that came from a file or a peer: whether it says what holds at `index`.
    pub fn covers(&self, index: u64) -> bool {
        self.term_at(index).is_some() && self.members.first().is_some_and(|&(first, _)| first <= index)
    }

    /// `None` if it is forgotten.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.terms[..self.terms.partition_point(|start| start.index <= index)].last().map(|start| start.term)
    }

    /// `None` if it is forgotten.
    pub fn id_of(&self, term: u64) -> Option<u64> {
        self.terms.iter().find(|start| start.term == term).map(|start| start.id)
    }

    /// The members at `index`, and after each later change.
    pub fn members_from(&self, index: u64) -> impl Iterator<Item = &Members> {
        let first = self.members.partition_point(|&(since, _)| since <= index).saturating_sub(1);
        self.members[first..].iter().map(|(_, members)| members)
    }

    /// The index of the last entry that changes the members.
    pub fn last_change(&self) -> u64 {
        self.members.last().expect("an outline names members").0
    }

    pub fn members_at(&self, index: u64) -> &Members {
        self.members_from(index).next().expect("an outline names members")
    }

    /// Returns whether that changed anything, as [`Outline::truncate`] does.
    pub fn note(&mut self, entry: &Entry) -> bool {
        self.terms.extend(entry.term_id.map(|id| TermStart { index: entry.index, term: entry.term, id }));
        self.members.extend(entry.members.clone().map(|members| (entry.index, members)));
        assert_eq!(self.term_at(entry.index), Some(entry.term), "a term's first entry has its id");
        entry.term_id.is_some() || entry.members.is_some()
    }

    /// Keeps what it says of the entries through `last`.
    pub fn truncate(&mut self, last: u64) -> bool {
        let before = self.terms.len() + self.members.len();
        self.terms.retain(|start| start.index <= last);
        self.members.retain(|&(since, _)| since <= last);
        assert!(self.covers(last), "what is truncated has not been trimmed");
        before != self.terms.len() + self.members.len()
    }

    /// The log no longer has the entries through `trimmed`.
    pub fn trim(&mut self, trimmed: u64) {
        let unneeded = self.terms.partition_point(|start| start.index <= trimmed) - 1;
        self.terms.drain(..unneeded.min(self.terms.len().saturating_sub(TERMS_KEPT_MIN)));
        let unneeded = self.members.partition_point(|&(since, _)| since <= trimmed) - 1;
        self.members.drain(..unneeded.min(self.members.len().saturating_sub(CHANGES_KEPT_MIN)));
    }

    /// As though these had always been the members, which no entry can bring about. The log's entries still
    /// name their `last_change`, so the outline has one there.
    pub fn replace_members(&mut self, members: Members, last_change: u64) {
        self.members = vec![(1, members.clone())];
        self.members.extend((last_change > 1).then_some((last_change, members)));
    }

    /// Whether the members that `other` has at `theirs` were ours once, and have been changed by `committed`.
    pub fn has_replaced(&self, committed: u64, other: &Outline, theirs: u64) -> bool {
        let present = other.members.iter().rfind(|&&(since, _)| since <= theirs);
        self.members.windows(2).any(|pair| Some(&pair[0]) == present && pair[1].0 <= committed)
    }

    /// Whether the two cannot be logs of one group. Both are known to be committed through `committed`.
    pub fn contradicts(&self, other: &Outline, committed: u64) -> bool {
        let is_used_twice = |ours: &TermStart| other.terms.iter().any(|it| it.term == ours.term && it != ours);
        let terms = self.term_at(committed).zip(other.term_at(committed));
        self.terms.iter().any(is_used_twice) || terms.is_some_and(|(ours, theirs)| ours != theirs)
    }
}
