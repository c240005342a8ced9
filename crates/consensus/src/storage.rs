//! The log as the crate `raft` reads it. It never waits for a disk: the newest entries are in memory, and older
//! ones are *temporarily unavailable* until the link to the follower that lacks them has read them from the WAL.
//!
//! Invariant: `trimmed <= committed.index <= last.index`, and every entry after `committed` is in memory.

use std::collections::VecDeque;

use raft::eraftpb::{self, ConfState, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::entry::{Entry, Point};
use crate::wal::{Contents, Control};

/// What an entry costs in memory beyond its bytes.
const ENTRY_OVERHEAD_BYTES: usize = size_of::<Entry>() + 32;

pub struct Storage {
    pub control: Control,
    /// Whether `control` has changed since it was last given to the disk.
    pub is_control_changed: bool,
    pub trimmed: u64,
    /// Committed, and synced here.
    pub committed: Point,
    /// The commit index that is written in the entry at `committed`, so that a quorum knows it even after a restart.
    pub committed_on_disk: u64,
    /// Synced or not.
    pub last: Point,
    recent: VecDeque<Entry>,
    recent_bytes: usize,
    /// Read from the WAL for the message that is being made.
    pub fetched: Vec<Entry>,
}

impl Storage {
    pub fn new(Contents { control, trimmed, committed, tail }: Contents) -> Storage {
        Storage {
            control,
            is_control_changed: false,
            trimmed,
            committed,
            committed_on_disk: 0,
            last: tail.last().map_or(committed, Entry::point),
            recent_bytes: tail.iter().map(cost).sum(),
            recent: tail.into(),
            fetched: Vec::new(),
        }
    }

    pub fn first_in_memory(&self) -> u64 {
        self.last.index + 1 - self.recent.len() as u64
    }

    /// In place of any entries from its index on.
    pub fn append(&mut self, entry: Entry) {
        assert!(entry.index > self.committed.index, "a committed entry is never replaced");
        while let Some(replaced) = self.recent.pop_back_if(|old| old.index >= entry.index) {
            self.recent_bytes -= cost(&replaced);
            self.last = self.recent.back().map_or(self.committed, Entry::point);
        }
        assert_eq!((self.last.index + 1, self.last.lsn), (entry.index, entry.frame.start), "a log has no gaps");
        self.is_control_changed |= self.control.outline.truncate(entry.index - 1);
        self.is_control_changed |= self.control.outline.note(&entry);
        (self.last, self.recent_bytes) = (entry.point(), self.recent_bytes + cost(&entry));
        self.recent.push_back(entry);
    }

    /// Keeps up to `kept_bytes` in memory, for followers that are a little behind.
    pub fn commit(&mut self, index: u64, kept_bytes: usize) {
        assert!(index > self.committed.index, "the commit index only rises");
        let entry = &self.recent[(index - self.first_in_memory()) as usize];
        (self.committed, self.committed_on_disk) = (entry.point(), entry.committed);
        while let Some(old) = self.recent.pop_front_if(|old| old.index <= index && self.recent_bytes > kept_bytes) {
            self.recent_bytes -= cost(&old);
        }
    }

    pub fn trim(&mut self, through: u64) {
        assert!(through <= self.committed.index, "only what is committed is trimmed");
        self.trimmed = self.trimmed.max(through);
        self.control.outline.trim(self.trimmed);
    }
}

fn cost(entry: &Entry) -> usize {
    entry.bytes.len() + ENTRY_OVERHEAD_BYTES
}

/// Gives at least one.
fn take_some<'a>(entries: impl Iterator<Item = &'a Entry>, high: u64, bytes_max: u64) -> Vec<eraftpb::Entry> {
    let mut bytes = 0;
    let fitting = entries.take_while(|entry| {
        let is_first = bytes == 0;
        bytes += entry.bytes.len() as u64;
        entry.index < high && (is_first || bytes <= bytes_max)
    });
    fitting.map(Entry::to_raft).collect()
}

impl raft::Storage for Storage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Control { term, vote, ref outline, .. } = self.control;
        let (vote, commit) = (vote.map_or(raft::INVALID_ID, |vote| vote.0), self.committed.index);
        let members = &outline.members_at(commit).0;
        let ids = |is_learner| members.iter().filter(move |it| it.is_learner == is_learner).map(|it| it.id.0);
        let hard_state = HardState { term, vote, commit, ..Default::default() };
        Ok(RaftState { hard_state, conf_state: ConfState::from((ids(false), ids(true))) })
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.trimmed {
            Err(StorageError::Compacted.into())
        } else if let Some(skipped) = low.checked_sub(self.first_in_memory()) {
            Ok(take_some(self.recent.range(skipped as usize..), high, bytes_max.into().unwrap_or(u64::MAX)))
        } else if self.fetched.first().is_some_and(|first| first.index == low) {
            Ok(take_some(self.fetched.iter(), high, u64::MAX))
        } else {
            Err(StorageError::LogTemporarilyUnavailable.into())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index > self.last.index {
            return Err(StorageError::Unavailable.into());
        }
        self.control.outline.term_at(index).ok_or(StorageError::Compacted.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.trimmed + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.index)
    }

    /// It has no data. It only tells a follower where the log begins, so that it fetches a base backup.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        (snapshot.mut_metadata().index, snapshot.mut_metadata().term) = (self.trimmed, self.term(self.trimmed)?);
        Ok(snapshot)
    }
}
