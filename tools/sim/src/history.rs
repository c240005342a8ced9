//! The commits that clients made, in the order that the primary gave them, each with the state that
//! must follow it.
//!
//! A commit is listed once it has a place in the log, and is in doubt until it is acknowledged. If
//! the primary crashes meanwhile, its client settles the matter as a real one would: every
//! transaction leaves a receipt, and the client looks for it in the next epoch.

use std::time::Duration;

use freshet_types::{Epoch, Lsn};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::state::State;

pub struct Commit {
    pub transaction: u32,
    pub client: u8,
    pub at: Lsn,
    pub state: State,
    pub acknowledged: Option<Duration>,
}

#[derive(Default)]
pub struct History {
    /// The latest that anyone has seen. No commit of an earlier one is in doubt.
    pub epoch: Option<Epoch>,
    commits: Vec<Commit>,
    /// Of each transaction in `commits`.
    indexes: FxHashMap<u32, usize>,
    /// The transactions that asked to commit with every write rolled back.
    pub hollow: FxHashSet<u32>,
    transactions: u32,
    empty: State,
}

/// For logs as short as these, which never outgrow an epoch's range.
pub fn epoch_of(lsn: Lsn) -> Option<Epoch> {
    Some(Epoch((lsn.0 >> 32) as u32))
}

impl History {
    pub fn new_transaction(&mut self) -> u32 {
        self.transactions += 1;
        self.transactions
    }

    pub fn push(&mut self, commit: Commit) {
        self.indexes.insert(commit.transaction, self.commits.len());
        self.commits.push(commit);
    }

    pub fn acknowledge(&mut self, transaction: u32, now: Duration) {
        self.commits[self.indexes[&transaction]].acknowledged = Some(now);
    }

    /// Forgets the commits that a crash took back.
    pub fn truncate(&mut self, kept: usize) {
        for lost in self.commits.drain(kept..) {
            self.indexes.remove(&lost.transaction);
        }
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

    pub fn after(&self, lsn: Lsn) -> &[Commit] {
        &self.commits[self.commits.partition_point(|commit| commit.at <= lsn)..]
    }

    pub fn state_at(&self, lsn: Lsn) -> &State {
        let through = &self.commits[..self.commits.len() - self.after(lsn).len()];
        through.last().map_or(&self.empty, |commit| &commit.state)
    }

    pub fn last_acknowledged(&self) -> Lsn {
        self.commits.iter().rfind(|commit| commit.acknowledged.is_some()).map_or(Lsn::ZERO, |commit| commit.at)
    }
}
