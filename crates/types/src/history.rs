//! Tells whether two nodes hold the same log, as PostgreSQL's timeline history does.
//!
//! Raft never takes back what it has committed, so normally every node holds a prefix of one log. But a lone voter
//! that starts on an old disk, or one made by `freshet restore`, goes on from an earlier position and uses the later
//! ones again. The log has then *forked*, and positions alone cannot show it:
//!
//! ```text
//!                     term a      term b
//!   a replica holds   |-----------|---------------|        its tip is in term b
//!   the primary has   |-----------|-----|--------------|   at that position, the primary was in term c
//!                                        term c
//! ```
//!
//! So the first record of each term has a random id, and every node remembers where each term began. Two logs that
//! are in the same term at one position are equal up to there.

use serde::{Deserialize, Serialize};

use crate::{Lsn, SqlError, SqlResult, SqlState};

/// One leader's time in office, or one session of a decoder with PostgreSQL, as its
/// [`Record::Term`](crate::Record::Term) names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The start of that record.
    pub start: Lsn,
    pub id: u64,
}

impl Term {
    /// The first half of the id of a restore's own term, which has no commit, and leaps over many positions.
    const LEAP: u64 = 0x1ea9_1ea9;

    pub fn id_from(random: u64, is_leap: bool) -> u64 {
        match (is_leap, random >> 32 == Term::LEAP) {
            (true, _) => Term::LEAP << 32 | random >> 32,
            (false, true) => !random,
            (false, false) => random,
        }
    }
}

/// The end of some node's log, and the term that it ends in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub lsn: Lsn,
    pub term: Option<Term>,
}

/// How another node's log relates to ours, as far as both go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Same,
    Forked,
    /// It ends before the oldest term that we remember, or its last term begins after our end.
    Unknown,
}

/// The latest terms of one log, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(Vec<Term>);

impl History {
    pub const TERMS_MAX: usize = 1024;

    /// Does nothing for a term that is replayed.
    pub fn push(&mut self, term: Term) {
        if self.0.last().is_none_or(|last| last.start < term.start) {
            self.0.push(term);
            self.0.drain(..self.0.len().saturating_sub(History::TERMS_MAX));
        }
    }

    pub fn terms(&self) -> &[Term] {
        &self.0
    }

    /// The history of the log's prefix that ends there.
    pub fn through(&self, end: Lsn) -> History {
        History(self.terms_before(end).to_vec())
    }

    /// The tip of the log's prefix that ends there.
    pub fn tip(&self, lsn: Lsn) -> Tip {
        Tip { lsn, term: self.terms_before(lsn).last().copied() }
    }

    /// `end` is that of our own log.
    pub fn compare(&self, end: Lsn, theirs: Tip) -> Comparison {
        let common = end.min(theirs.lsn);
        let ours = self.tip(common).term;
        // Only the first term of a log begins at its first position, so older ones have been forgotten.
        let is_forgotten = ours.is_none() && self.0.first().is_some_and(|oldest| oldest.start > Lsn::FIRST);
        if ours == theirs.term {
            Comparison::Same
        } else if is_forgotten || theirs.term.is_some_and(|term| term.start >= common) {
            Comparison::Unknown
        } else {
            Comparison::Forked
        }
    }

    /// Whether a restore has left this position unused. Only another history can have given it out.
    pub fn has_leapt_over(&self, lsn: Lsn) -> bool {
        self.tip(lsn).term.is_some_and(|term| term.id >> 32 == Term::LEAP) && self.0.iter().all(|it| it.start != lsn)
    }

    /// Fails with `55000` for a position that the log [has leapt over](History::has_leapt_over).
    pub fn check_has_used(&self, lsn: Lsn) -> SqlResult<()> {
        if !self.has_leapt_over(lsn) {
            return Ok(());
        }
        let message = format!("LSN {lsn} is not of the history that this replica holds");
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_hint("A restore has lost that commit, or this replica follows another restore than your primary."))
    }

    fn terms_before(&self, lsn: Lsn) -> &[Term] {
        &self.0[..self.0.partition_point(|term| term.start < lsn)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn history(terms: impl IntoIterator<Item = (u64, u64)>) -> History {
        let mut history = History::default();
        terms.into_iter().for_each(|(start, id)| history.push(Term { start: Lsn::FIRST + start, id }));
        history
    }

    fn compare(ours: &History, our_end: u64, theirs: &History, their_end: u64) -> Comparison {
        ours.compare(Lsn::FIRST + our_end, theirs.tip(Lsn::FIRST + their_end))
    }

    #[test]
    fn a_fork_shows_from_the_first_position_after_it() {
        let (old, new) = (history([(0, 1), (100, 2)]), history([(0, 1), (100, 2), (150, 3)]));
        assert_eq!(compare(&new, 900, &old, 150), Comparison::Same);
        assert_eq!(compare(&new, 900, &old, 151), Comparison::Forked);
        assert_eq!(compare(&new, 151, &old, 900), Comparison::Forked, "however far ahead the other is");
        assert_eq!(compare(&old, 151, &new, 900), Comparison::Forked);
    }

    #[test]
    fn two_terms_that_begin_at_one_position_differ_by_their_ids() {
        let (one, other) = (history([(0, 1), (100, 2)]), history([(0, 1), (100, 3)]));
        assert_eq!(compare(&one, 200, &other, 200), Comparison::Forked);
    }

    #[test]
    fn a_node_that_is_a_term_behind_cannot_tell_yet() {
        let log = history([(0, 1), (100, 2)]);
        assert_eq!(compare(&log.through(Lsn::FIRST + 100), 100, &log, 200), Comparison::Unknown);
    }

    #[test]
    fn only_a_restores_own_term_leaps_however_long_another_lasts() {
        let [plain, leap] = [false, true].map(|is_leap| Term::id_from(Term::LEAP << 32, is_leap));
        let log = history([(0, plain), (1 << 50, leap), (1 << 51, 3)]);
        let places = [1 << 49, 1 << 50, (1 << 50) + 1, (1 << 51) - 1, 1 << 51, 1 << 52];
        assert_eq!(places.map(|at| log.has_leapt_over(Lsn::FIRST + at)), [false, false, true, true, false, false]);
    }

    #[test]
    fn a_tip_in_a_forgotten_term_is_neither_trusted_nor_blamed() {
        let (long, short) = (history((0..2000).map(|term| (10 * term, term))), history([(0, 0)]));
        assert_eq!(compare(&long, 30_000, &short, 5), Comparison::Unknown);
    }
}
