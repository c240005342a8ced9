//! Changing the members, or the leader. Each request takes the next step that it can, and says whether there is
//! more to do. So it keeps no state, and whoever asks can go on with the next leader.
//!
//! A new member is a learner until it has caught up. No step is taken that would leave less than a quorum in contact.
//!
//! Raft counts a change, and what follows it, among the members before it. That is not enough where a disk may be lost:
//! the only copy left could be on a node that can no longer be elected, or not yet. So there are two more rules.
//!
//! - A change commits only once a quorum of the *new* members has it too. So a removed voter is never needed.
//! - Nothing is proposed after a change until it has committed. So whoever holds a later entry knows who votes.

use raft::StateRole;
use raft::eraftpb::{ConfChange, ConfChangeType, MessageType};

use super::Machine;
use crate::members::{Member, Members, VoterId};
use crate::message::{Change, Outcome};

const MEMBERS_MAX: usize = 7;
/// How far behind a voter may be, and still count as caught up.
const CAUGHT_UP_BYTES: u64 = 64 << 20;

impl Machine {
    /// `own_address` is where a voter that has been alone is to be reached from now on.
    pub fn change(&mut self, change: &Change, own_address: &str) -> Outcome {
        let Some(leadership) = self.leadership() else { return Outcome::Blocked("there is no leader".into()) };
        // At once, or two calls that name different leaders could undo each other for ever.
        if matches!(change, Change::Lead(address) if self.members.at(address).is_some_and(|it| it.id == self.me)) {
            return Outcome::Done;
        }
        // One that has been deposed would call a change done by the members that it last knew.
        if !leadership.lease.holds() || !self.takes_proposals() || self.next_members.is_some() {
            return Outcome::Working;
        }
        // Until then a voter that restarts must hear from the members before the change too, so none may be switched off.
        let storage = self.storage();
        if *storage.control.outline.members_at(storage.committed_on_disk) != self.members {
            return Outcome::Working;
        }
        let (Change::Add(address) | Change::Remove(address) | Change::Lead(address)) = change;
        let (members, me) = (&self.members, self.me);
        match (change, members.at(address).cloned()) {
            (Change::Add(_), None) if members.0.len() >= MEMBERS_MAX => {
                Outcome::Refused(format!("a group has at most {MEMBERS_MAX} members; remove one first"))
            }
            (Change::Add(_), None) => {
                let id = VoterId::from_random(self.settings.random.next_u64());
                let mut next = members.with(Member { id, address: address.clone(), is_learner: true });
                if members.0.len() == 1 {
                    next = next.with(Member { id: me, address: own_address.to_owned(), is_learner: false });
                }
                self.propose_members(next)
            }
            (Change::Add(_), Some(member)) if !member.is_learner => Outcome::Done,
            (Change::Add(_), Some(learner)) if !self.is_caught_up(learner.id) => Outcome::Working,
            (Change::Add(_), Some(learner)) => {
                self.propose_members(members.with(Member { is_learner: false, ..learner }))
            }

            (Change::Remove(_), None) => Outcome::Done,
            (Change::Remove(_), Some(member)) if member.id != me => self.propose_members(members.without(member.id)),
            (Change::Remove(_), Some(_)) if self.is_sole_voter() => {
                Outcome::Refused("it is the only voter; add another first".into())
            }
            (Change::Remove(_), Some(_)) => self.hand_over(),

            (Change::Lead(_), Some(member)) if self.contact(member.id).is_some_and(|contact| !contact.has_room) => {
                Outcome::Refused(format!("the disk of {address} is full; make room there first"))
            }
            (Change::Lead(_), Some(member)) if !member.is_learner => self.hand_over_to(member.id),
            (Change::Lead(_), _) => Outcome::Refused(format!("{address} is not a voter; see `freshet voters list`")),
        }
    }

    /// For a voter whose disk is full. It goes on leading unless a quorum has room, since under another leader the
    /// full ones would have to use up their reserves.
    pub fn hand_over_for_room(&mut self) {
        let has_room = |voter: VoterId| self.contact(voter).is_some_and(|contact| contact.has_room);
        let able = self.members.voters().filter(|voter| has_room(voter.id) && self.is_caught_up(voter.id));
        if self.takes_proposals() && able.count() >= self.members.quorum() {
            self.hand_over();
        }
    }

    /// To the voter whose store is furthest, among those with room if there are any.
    pub fn hand_over(&mut self) -> Outcome {
        let others = self.members.voters().filter(|voter| self.is_caught_up(voter.id));
        match others.max_by_key(|voter| self.contact(voter.id).map(|contact| (contact.has_room, contact.applied))) {
            Some(best) if self.is_leader() => self.hand_over_to(best.id),
            _ => Outcome::Blocked("no other voter has caught up".into()),
        }
    }

    fn hand_over_to(&mut self, voter: VoterId) -> Outcome {
        if !self.is_caught_up(voter) {
            return Outcome::Blocked("that voter has not caught up; see `freshet status`".into());
        }
        self.give_up_lease();
        self.raft.transfer_leader(voter.0);
        self.advance();
        Outcome::Working
    }

    /// The word to take over may arrive at any later time, and the election that it starts waits for no lease. So where Raft
    /// would give the hand-over up and go on leading, the term ends.
    pub(super) fn finish_handing_over(&mut self) {
        let raft = &self.raft.raft;
        if raft.msgs.iter().any(|message| message.msg_type == MessageType::MsgTimeoutNow) {
            self.handed_over_in = Some(raft.term);
        }
        if self.is_leader() && raft.lead_transferee.is_none() && self.handed_over_in == Some(raft.term) {
            self.step_down();
        }
    }

    fn is_caught_up(&self, voter: VoterId) -> bool {
        let is_replicating = |it: &raft::Progress| it.state == raft::ProgressState::Replicate;
        self.raft.raft.prs().get(voter.0).is_some_and(is_replicating)
            && self.contact(voter).is_some_and(|contact| self.committed().lsn - contact.applied <= CAUGHT_UP_BYTES)
    }

    fn is_quorum_in_contact(&self, members: &Members) -> bool {
        let in_contact = members.voters().filter(|voter| voter.id == self.me || self.contact(voter.id).is_some());
        in_contact.count() >= members.quorum()
    }

    /// The members to report: the new ones, if a change waits for a quorum of them, since nothing commits meanwhile.
    pub(super) fn deciding_members(&self) -> &Members {
        let next = self.newest_members();
        if self.is_leader() && !self.is_quorum_in_contact(next) { next } else { &self.members }
    }

    fn propose_members(&mut self, next: Members) -> Outcome {
        if !self.is_quorum_in_contact(&next) {
            return Outcome::Blocked("too few of the voters would be in contact; remove one that is lost first".into());
        }
        self.next_members = Some(next);
        Outcome::Working
    }

    pub(super) fn is_changing_members(&self) -> bool {
        self.storage().control.outline.last_change() > self.raft.raft.raft_log.committed
    }

    /// How much of a follower's acknowledgement Raft may count yet. It asks for the rest again at each heartbeat.
    pub(super) fn countable_index(&mut self, from: VoterId, acknowledged: u64) -> u64 {
        let change @ (_, index) = (self.raft.raft.term, self.storage().control.outline.last_change());
        if !self.is_changing_members() || acknowledged < index {
            return acknowledged;
        }
        self.acknowledged_changes.retain(|_, known| *known == change);
        self.acknowledged_changes.insert(from, change);
        let has_it = |voter: &&Member| match voter.id == self.me {
            true => self.raft.raft.raft_log.persisted >= index,
            false => self.acknowledged_changes.contains_key(&voter.id),
        };
        let next = self.newest_members();
        if next.voters().filter(has_it).count() >= next.quorum() { acknowledged } else { index - 1 }
    }

    /// Tells Raft of each change that is committed, one member at a time.
    pub(super) fn apply_members(&mut self) {
        let outline = &self.storage().control.outline;
        if *outline.members_at(self.raft.raft.raft_log.committed) == self.members {
            return;
        }
        let committed = outline.members_at(self.raft.raft.raft_log.committed).clone();
        let before = std::mem::replace(&mut self.members, committed.clone());
        let kind = |it: &Member| if it.is_learner { ConfChangeType::AddLearnerNode } else { ConfChangeType::AddNode };
        let added = committed.0.iter().map(|member| (kind(member), member.id));
        let removed = before.0.iter().filter(|old| committed.get(old.id).is_none());
        for (change_type, id) in added.chain(removed.map(|old| (ConfChangeType::RemoveNode, old.id))) {
            let change = ConfChange { change_type, node_id: id.0, ..Default::default() };
            self.raft.apply_conf_change(&change).expect("a voter remains, since additions come first");
        }
        // A lone voter's lease had no end, and a candidate's votes were counted among other members.
        self.give_up_lease();
        self.reads.ask_again();
        // A voter may be elected with its own removal in its log, and then be the one to commit that.
        let is_removed_leader = self.is_leader() && self.members.get(self.me).is_none();
        if is_removed_leader || matches!(self.raft.raft.state, StateRole::PreCandidate | StateRole::Candidate) {
            self.step_down();
        }
    }
}
