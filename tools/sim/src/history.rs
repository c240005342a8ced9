//! The commits that clients made, in the order that the leaders gave them, each with the state that must follow it.
//!
//! A commit is listed once it has a place in a leader's log, and is in doubt until it is acknowledged or shown. If that
//! leader is lost meanwhile, the matter is settled as a real client would settle it: every transaction leaves a
//! receipt, and any node that has passed the commit's position either shows that receipt or never will.

use std::time::Duration;

use freshet_types::Lsn;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::state::State;

#[derive(Clone)]
pub struct Commit {
    pub transaction: u32,
    pub client: u8,
    pub at: Lsn,
    pub state: State,
    pub acknowledged: Option<Duration>,
    pub is_shown: bool,
}

impl Commit {
    pub fn is_in_doubt(&self) -> bool {
        self.acknowledged.is_none() && !self.is_shown
    }
}

/// What a node showed at about the time of a fork.
pub struct ForkAnswer {
    pub host: String,
    pub lsn: Lsn,
    pub shown: State,
    /// The number of the first fork whose lost history the node may show.
    pub first_fork: usize,
}

#[derive(Default)]
pub struct History {
    /// The term of the latest leader that has had clients. No commit of an earlier one is in doubt.
    pub term: u64,
    /// A commit of that term has been found lost, so all its later ones will be.
    pub is_term_over: bool,
    /// The furthest position at which any node has answered.
    pub shown: Lsn,
    /// The commits as they were before each time that the only voter was given an old disk.
    pub abandoned: Vec<Vec<Commit>>,
    /// That has just happened, and nobody knows yet how much the disk holds.
    pub is_forking: bool,
    /// How many of those times came before the last restore, which has accepted their losses.
    pub accepted_forks: usize,
    /// These wait to be checked until that is known.
    pub answers_during_fork: Vec<ForkAnswer>,
    commits: Vec<Commit>,
    /// Of each transaction in `commits`.
    indexes: FxHashMap<u32, usize>,
    /// The transactions that asked to commit with every write rolled back.
    pub hollow: FxHashSet<u32>,
    transactions: u32,
    empty: State,
}

impl History {
    pub fn new_transaction(&mut self) -> u32 {
        self.transactions += 1;
        self.transactions
    }

    /// Whether a commit that this term's leader has just placed can still succeed.
    pub fn may_keep(&self, term: u64, at: Lsn) -> bool {
        term == self.term && !self.is_term_over && at > self.shown
    }

    pub fn push(&mut self, commit: Commit) {
        self.indexes.insert(commit.transaction, self.commits.len());
        self.commits.push(commit);
    }

    pub fn acknowledge(&mut self, transaction: u32, now: Duration) {
        self.commits[self.indexes[&transaction]].acknowledged.get_or_insert(now);
    }

    /// A node has shown the commits through `lsn`.
    pub fn note_shown(&mut self, lsn: Lsn) {
        let passed = self.through(lsn).len();
        self.commits[..passed].iter_mut().rev().take_while(|it| !it.is_shown).for_each(|it| it.is_shown = true);
        self.shown = self.shown.max(lsn);
    }

    /// Forgets the commits that were lost with a leader.
    pub fn truncate(&mut self, kept: usize) {
        for lost in self.commits.drain(kept..) {
            self.indexes.remove(&lost.transaction);
            self.is_term_over = true;
        }
    }

    /// The only voter has been given an old disk. Every commit is in doubt again, and terms are counted anew.
    pub fn fork(&mut self) {
        self.abandoned.push(self.commits.clone());
        self.commits.iter_mut().for_each(|commit| (commit.acknowledged, commit.is_shown) = (None, false));
        (self.term, self.shown, self.is_forking) = (0, Lsn::ZERO, true);
    }

    /// Every voter has been put back to a snapshot, at which these were the commits. One that has been lost since may
    /// now be kept.
    pub fn rewind(&mut self, commits: Vec<Commit>) {
        self.fork();
        self.truncate(0);
        commits.into_iter().for_each(|commit| self.push(Commit { acknowledged: None, is_shown: false, ..commit }));
    }

    /// Whether the database was in that state at `lsn`, on a history that was abandoned at fork number `first` or later.
    pub fn was_abandoned(&self, first: usize, lsn: Lsn, shown: &State) -> bool {
        self.abandoned[first..].iter().any(|commits| self.leads_to(commits, lsn, shown))
    }

    /// The same for the present history, without settling which of the commits in doubt were kept.
    pub fn may_be_at(&self, lsn: Lsn, shown: &State) -> bool {
        self.leads_to(&self.commits, lsn, shown)
    }

    fn leads_to(&self, commits: &[Commit], lsn: Lsn, shown: &State) -> bool {
        let through = &commits[..commits.partition_point(|commit| commit.at <= lsn)];
        let certain = through.iter().rposition(|commit| !commit.is_in_doubt());
        through[certain.unwrap_or(0)..].iter().any(|commit| commit.state == *shown)
            || certain.is_none() && *shown == self.empty
    }

    pub fn commits(&self) -> &[Commit] {
        &self.commits
    }

    pub fn commit_of(&self, transaction: u32) -> Option<&Commit> {
        self.indexes.get(&transaction).map(|&index| &self.commits[index])
    }

    pub fn may_have_committed(&self, transaction: u32) -> bool {
        self.indexes.contains_key(&transaction) || self.hollow.contains(&transaction)
    }

    pub fn through(&self, lsn: Lsn) -> &[Commit] {
        &self.commits[..self.commits.partition_point(|commit| commit.at <= lsn)]
    }

    pub fn after(&self, lsn: Lsn) -> &[Commit] {
        &self.commits[self.through(lsn).len()..]
    }

    pub fn state_at(&self, lsn: Lsn) -> &State {
        self.through(lsn).last().map_or(&self.empty, |commit| &commit.state)
    }

    pub fn last_acknowledged(&self) -> Lsn {
        self.acknowledged_by(Duration::MAX)
    }

    pub fn acknowledged_by(&self, time: Duration) -> Lsn {
        let last = self.commits.iter().rfind(|commit| commit.acknowledged.is_some_and(|at| at <= time));
        last.map_or(Lsn::ZERO, |commit| commit.at)
    }
}
