//! Who belongs to the group. A change is an entry in the log, and takes effect once that is committed. Each
//! change adds or removes one voter at most, so any majority before it overlaps any majority after it.

use serde::{Deserialize, Serialize};

/// Drawn when a member is added, so one that is removed and added again is a new member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VoterId(pub u64);

impl VoterId {
    /// Takes the place of a vote that a disk may have forgotten.
    pub(crate) const UNKNOWN: VoterId = VoterId(u64::MAX);

    /// Neither [`VoterId::UNKNOWN`] nor zero, which is Raft's word for nobody.
    pub(crate) fn from_random(bits: u64) -> VoterId {
        VoterId((bits >> 2) + 1)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: VoterId,
    /// Where the others reach it.
    pub address: String,
    /// It is sent the log, but neither votes nor counts.
    pub is_learner: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members(pub Vec<Member>);

impl Members {
    pub fn get(&self, id: VoterId) -> Option<&Member> {
        self.0.iter().find(|member| member.id == id)
    }

    pub fn at(&self, address: &str) -> Option<&Member> {
        self.0.iter().find(|member| member.address == address)
    }

    pub fn voters(&self) -> impl Iterator<Item = &Member> {
        self.0.iter().filter(|member| !member.is_learner)
    }

    pub fn quorum(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    pub fn sole_voter(&self) -> Option<VoterId> {
        self.voters().next().filter(|_| self.voters().count() == 1).map(|member| member.id)
    }

    pub(crate) fn without(&self, id: VoterId) -> Members {
        Members(self.0.iter().filter(|member| member.id != id).cloned().collect())
    }

    /// Adds the member, or replaces the one with its id.
    pub(crate) fn with(&self, member: Member) -> Members {
        let mut members = self.clone();
        match members.0.iter_mut().find(|old| old.id == member.id) {
            Some(old) => *old = member,
            None => members.0.push(member),
        }
        members
    }
}
