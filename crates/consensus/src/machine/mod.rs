//! One voter's Raft, as a state machine. Messages, ticks, proposals and finished syncs go in. Writes and messages
//! come out, and a message that promises something comes out only once the write behind it is synced.
//!
//! Where we depart from the plain use of the crate `raft`:
//!
//! - Every entry is a frame, so the empty entry with which a leader begins its term is given a record.
//! - A change of members rides on an ordinary entry, since only the primary can give it a position.
//! - A snapshot is only a notice that the follower must fetch a base backup.
//! - A disk is not trusted: see [`crate::join`].

mod changes;
mod reads;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Clock, Random};
use freshet_net::status::{GroupStatus, VoterState, VoterStatus};
use freshet_types::{Frame, FrameBuilder, Lsn, Malformed, Record};
use raft::eraftpb::{self, Message, MessageType};
use raft::{RawNode, StateRole};
pub use reads::{Confirmed, Leadership, Lease};

use self::reads::Reads;
use crate::entry::{Entry, Header, Point};
use crate::join::Admission;
use crate::members::{Member, Members, VoterId};
use crate::message::{RaftMessage, Summary};
use crate::storage::Storage;
use crate::wal::{Base, Contents, Writes};

/// A follower that hears from no leader for this long, and up to half as long again, calls an election.
pub const ELECTION_TICKS: usize = 20;
const HEARTBEAT_TICKS: usize = 2;
const LEASE_TICKS: u64 = ELECTION_TICKS as u64 * 8 / 10;
/// A follower whose store is this far behind would be slow to take over, so it lets the others stand first.
const REPLAY_BACKLOG_BYTES: u64 = 96 << 20;
/// A leader steps down when no quorum has answered for this long, or one write has taken this long.
const UNCONFIRMED_TICKS_MAX: usize = ELECTION_TICKS * 13 / 10;
const WRITE_TICKS_MAX: usize = ELECTION_TICKS * 5;
pub const MESSAGE_BYTES_MAX: usize = 1 << 20;
const MESSAGES_IN_FLIGHT_MAX: usize = 512;

pub struct Settings {
    pub tick: Duration,
    /// Of committed entries, for followers that are a little behind.
    pub cache_bytes: usize,
    /// Its terms are marked as a restore's.
    pub is_restoring: bool,
    pub random: Arc<dyn Random>,
    pub clock: Arc<dyn Clock>,
}

/// What another voter last said of itself.
#[derive(Clone, Copy, Default)]
struct Contact {
    tick: u64,
    /// When it last had synced more than before, or as much as we had.
    kept_up_tick: u64,
    synced: Lsn,
    applied: Lsn,
    has_room: bool,
}

/// For how long a leader has had entries that do not commit.
#[derive(Default)]
struct Stall {
    committed: u64,
    ticks: usize,
    /// Those whose connection for entries has failed meanwhile.
    unreached: BTreeSet<VoterId>,
}

pub struct Machine {
    raft: RawNode<Storage>,
    pub me: VoterId,
    settings: Settings,
    /// As of Raft's commit index.
    members: Members,
    /// Goes out with the next proposal.
    next_members: Option<Members>,
    /// The term and index of the last change that each voter has acknowledged to us.
    acknowledged_changes: BTreeMap<VoterId, (u64, u64)>,
    reads: Reads,
    contacts: BTreeMap<VoterId, Contact>,
    /// How far this voter's store has come.
    pub applied: Lsn,
    /// The leader whose WAL no longer reaches back to ours.
    pub too_far_behind: Option<VoterId>,

    /// See [`Admission::committed`].
    floor_min: Point,
    ticks: u64,
    election_ticks: usize,
    /// It may have helped to give a lease just before it stopped, so it votes for nobody until this tick.
    abstains_until: u64,
    /// The last term in which it has told another voter to take over.
    handed_over_in: Option<u64>,
    stall: Stall,

    unwritten: Vec<Entry>,
    writing: Option<Writing>,
    /// The number of Raft's last batch of work.
    last_batch: u64,
    /// Messages that wait for the sync of their batch.
    held: VecDeque<(u64, Message)>,
    outbox: Vec<(VoterId, RaftMessage)>,
    synced: Lsn,
}

struct Writing {
    batch: u64,
    end: Lsn,
    has_control: bool,
    since_tick: u64,
}

impl Machine {
    pub fn new(contents: Contents, admission: &Admission, settings: Settings) -> Machine {
        let (mut storage, me) = (Storage::new(contents), admission.me);
        let control = &mut storage.control;
        if admission.term >= control.term || control.me != Some(me) {
            (control.term, control.vote) = (control.term.max(admission.term), Some(VoterId::UNKNOWN));
        }
        (control.me, control.floor, storage.is_control_changed) = (Some(me), admission.floor, true);
        let config = raft::Config {
            id: me.0,
            applied: storage.committed.index,
            election_tick: ELECTION_TICKS,
            max_election_tick: 2 * ELECTION_TICKS,
            heartbeat_tick: HEARTBEAT_TICKS,
            max_size_per_msg: MESSAGE_BYTES_MAX as u64,
            max_inflight_msgs: MESSAGES_IN_FLIGHT_MAX,
            check_quorum: true,
            pre_vote: true,
            // The next entry brings the news, and there are twenty a second even when nothing is written.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let members = storage.control.outline.members_at(storage.committed.index).clone();
        let (synced, has_had_leader) = (storage.last.lsn, storage.control.term > 1);
        let others_lease_ticks = (admission.election_timeout * 8 / 10).div_duration_f64(settings.tick).round() as u64;
        let mut machine = Machine {
            raft: RawNode::new(&config, storage, &slog::Logger::root(slog::Discard, slog::o!()))
                .expect("the settings are constants"),
            me,
            members,
            next_members: None,
            acknowledged_changes: BTreeMap::new(),
            reads: Reads::new(settings.random.next_u64(), settings.tick * ELECTION_TICKS as u32),
            settings,
            contacts: BTreeMap::new(),
            applied: Lsn::ZERO,
            too_far_behind: None,
            floor_min: admission.committed,
            ticks: 0,
            election_ticks: ELECTION_TICKS,
            abstains_until: if has_had_leader { LEASE_TICKS.max(others_lease_ticks) } else { 0 },
            handed_over_in: None,
            stall: Stall::default(),
            unwritten: Vec::new(),
            writing: None,
            last_batch: 0,
            held: VecDeque::new(),
            outbox: Vec::new(),
            synced,
        };
        if machine.is_sole_voter() && machine.may_campaign() {
            machine.raft.campaign().expect("a follower may campaign");
        }
        machine.advance();
        machine
    }

    pub fn receive(&mut self, from: VoterId, message: RaftMessage) -> Result<(), Malformed> {
        let mut message = message.into_raft(from, self.me)?;
        // A leader knows who the members are. Any other caller is from before a removal or a restore.
        if self.is_leader() && self.members.get(from).is_none() {
            return Ok(());
        }
        let (log, theirs) = (&self.raft.raft.raft_log, (message.log_term, message.index));
        let is_for_raft = match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                let floor = self.storage().control.floor;
                // A leader that hands over has given up its lease.
                let is_handed_over = !message.context.is_empty();
                theirs >= (floor.term, floor.index) && (self.ticks >= self.abstains_until || is_handed_over)
            }
            MessageType::MsgTimeoutNow => self.may_campaign(),
            MessageType::MsgSnapshot => {
                let has_it = message.index <= log.committed || log.match_term(message.index, message.log_term);
                if !has_it && message.term >= self.raft.raft.term {
                    self.too_far_behind = Some(from);
                }
                false
            }
            MessageType::MsgHeartbeat => {
                // Its commit index rests on what we once acknowledged, maybe with another disk. An append's does not.
                message.commit = 0;
                true
            }
            MessageType::MsgAppendResponse if message.reject => true,
            MessageType::MsgAppendResponse => {
                let is_possible = message.index <= log.last_index();
                if is_possible && self.is_leader() && message.term == self.raft.raft.term {
                    message.index = self.countable_index(from, message.index);
                }
                is_possible
            }
            _ => true,
        };
        if is_for_raft {
            // It refuses only answers from voters that it no longer knows.
            let _ = self.raft.step(message);
            self.advance();
        }
        Ok(())
    }

    pub fn note_progress(&mut self, from: VoterId, synced: Lsn, applied: Lsn, has_room: bool) {
        self.contacts.retain(|&id, _| self.members.get(id).is_some());
        let unmoved = self.contacts.get(&from).filter(|before| before.synced == synced && synced < self.synced);
        let kept_up_tick = unmoved.map_or(self.ticks, |before| before.kept_up_tick);
        self.contacts.insert(from, Contact { tick: self.ticks, kept_up_tick, synced, applied, has_room });
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
        let is_failing = self.reads.count_tick() > UNCONFIRMED_TICKS_MAX || self.is_stuck();
        if self.is_leader() && is_failing && !self.is_sole_voter() {
            self.step_down();
        }
        if self.count_stall() > WRITE_TICKS_MAX && !self.do_entries_reach_a_quorum() {
            self.step_down();
            // Its log is the longest, so it would often be elected again.
            self.abstains_until = self.ticks + 2 * ELECTION_TICKS as u64;
        }
        if self.raft.raft.election_elapsed == 0 {
            let is_behind = self.committed().lsn - self.applied > REPLAY_BACKLOG_BYTES;
            let drawn = self.settings.random.next_u64() as usize % (ELECTION_TICKS / 2);
            self.election_ticks = ELECTION_TICKS + if is_behind { ELECTION_TICKS / 2 + drawn / 2 } else { drawn };
        }
        if self.is_leader() || self.may_campaign() {
            // Left to itself it would draw from a source that the simulator cannot replay.
            self.raft.raft.set_randomized_election_timeout(self.election_ticks);
            self.raft.tick();
        } else if self.raft.raft.state != StateRole::Candidate {
            self.raft.raft.election_elapsed += 1;
        }
        if self.ticks.is_multiple_of(HEARTBEAT_TICKS as u64) {
            self.reads.ask_again();
        }
        self.advance();
    }

    /// The connection on which we send entries to the voter has broken, or could not be made.
    pub fn note_unreached(&mut self, voter: VoterId) {
        self.stall.unreached.insert(voter);
    }

    fn count_stall(&mut self) -> usize {
        let (committed, last) = (self.raft.raft.raft_log.committed, self.raft.raft.raft_log.last_index());
        let is_stalled = self.is_leader() && committed < last && committed == self.stall.committed;
        match is_stalled {
            true => self.stall.ticks += 1,
            false => self.stall = Stall { committed, ..Stall::default() },
        }
        self.stall.ticks
    }

    /// Heartbeats say nothing of this, since they travel apart. Nor does a stall alone: a wide row may take any time on a thin
    /// link. A voter whose disk is full stops reading, and would under any leader.
    fn do_entries_reach_a_quorum(&self) -> bool {
        let is_reached = |id| !self.stall.unreached.contains(&id) || self.contact(id).is_some_and(|it| !it.has_room);
        self.members.voters().filter(|voter| is_reached(voter.id)).count() >= self.members.quorum()
    }

    /// Its disk is full, or does not answer.
    fn is_stuck(&self) -> bool {
        self.writing.as_ref().is_some_and(|writing| self.ticks - writing.since_tick > WRITE_TICKS_MAX as u64)
    }

    /// Not while it hands over, nor while the members change: see [`changes`].
    pub fn takes_proposals(&self) -> bool {
        self.leadership().is_some() && self.raft.raft.lead_transferee.is_none() && !self.is_changing_members()
    }

    /// The frames go on from the end of the log.
    pub fn propose(&mut self, frames: &[Frame]) {
        assert!(self.takes_proposals(), "only an established leader proposes");
        if frames.is_empty() {
            return;
        }
        let (term, committed) = (self.raft.raft.term, self.raft.raft.raft_log.committed);
        let last = self.storage().last.index + frames.len() as u64;
        let earlier_change = self.storage().control.outline.last_change();
        let entries = frames.iter().zip(self.storage().last.index + 1..).map(|(frame, index)| {
            let header =
                Header { index, term, committed, term_id: None, members: self.next_members.take_if(|_| index == last) };
            eraftpb::Entry { data: Entry::encode(&header, earlier_change, frame), ..Default::default() }
        });
        let entries = Vec::from_iter(entries).into();
        let proposal = Message { msg_type: MessageType::MsgPropose, from: self.me.0, entries, ..Default::default() };
        self.raft.raft.step(proposal).expect("a leader that is not handing over takes proposals");
        self.advance();
    }

    /// The voter has started again, maybe with another disk.
    pub fn forget(&mut self, voter: VoterId) {
        assert_ne!(voter, self.me, "a voter knows its own disk");
        self.contacts.remove(&voter);
        self.acknowledged_changes.remove(&voter);
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(voter.0) {
            progress.matched = 0;
        }
        self.probe(voter);
        if self.raft.raft.state == StateRole::Candidate {
            self.step_down();
        }
        self.advance();
    }

    /// Messages to the voter may have been lost, so the leader finds out anew where its log ends.
    pub fn probe(&mut self, voter: VoterId) {
        let last = self.raft.raft.raft_log.last_index();
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(voter.0) {
            progress.become_probe();
            progress.next_idx = last + 1;
        }
    }

    /// Any round of questions gives a safe floor. An earlier one may have counted entries that no voter has kept.
    pub fn lower_floor(&mut self, floor: Point) {
        let (floor, storage) = (floor.max(self.floor_min), self.raft.mut_store());
        if floor < storage.control.floor {
            (storage.control.floor, storage.is_control_changed) = (floor, true);
        }
    }

    /// The indexes that the follower is ready for, if they must be read from the WAL.
    pub fn wanted_by(&self, follower: VoterId) -> Option<(u64, u64)> {
        let (progress, storage) = (self.raft.raft.prs().get(follower.0)?, self.storage());
        let is_on_disk = (storage.trimmed + 1..storage.first_in_memory()).contains(&progress.next_idx);
        let is_wanted = self.is_leader() && is_on_disk && !progress.is_paused();
        is_wanted.then(|| (progress.next_idx, storage.first_in_memory() - 1))
    }

    pub fn send_fetched(&mut self, follower: VoterId, entries: Vec<Entry>) {
        if self.wanted_by(follower).is_some() {
            self.raft.mut_store().fetched = entries;
            self.raft.raft.send_append(follower.0);
            self.raft.mut_store().fetched = Vec::new();
            self.advance();
        }
    }

    pub fn note_trimmed(&mut self, through: u64) {
        self.raft.mut_store().trim(through);
    }

    pub fn has_writes(&self) -> bool {
        !self.unwritten.is_empty() || self.storage().is_control_changed
    }

    pub fn unwritten_bytes(&self) -> usize {
        let held = self.held.len() * size_of::<Message>();
        held + self.unwritten.iter().map(|entry| entry.bytes.len() + size_of::<Entry>()).sum::<usize>()
    }

    /// [`Machine::on_synced`] must follow before more are taken.
    pub fn take_writes(&mut self) -> Option<Writes> {
        assert!(self.writing.is_none(), "one write at a time");
        self.has_writes().then(|| {
            let storage = self.raft.mut_store();
            let control = std::mem::take(&mut storage.is_control_changed).then(|| storage.control.clone());
            let (end, has_control) = (storage.last.lsn, control.is_some());
            self.writing = Some(Writing { batch: self.last_batch, end, has_control, since_tick: self.ticks });
            Writes { control, entries: std::mem::take(&mut self.unwritten) }
        })
    }

    pub fn on_synced(&mut self) {
        let Writing { batch, end, .. } = self.writing.take().expect("a write was under way");
        self.synced = end;
        self.release(if self.has_writes() { batch } else { self.last_batch });
        self.advance();
    }

    pub fn take_messages(&mut self) -> Vec<(VoterId, RaftMessage)> {
        std::mem::take(&mut self.outbox)
    }

    /// Takes from Raft all that the last event has given it to do.
    fn advance(&mut self) {
        loop {
            self.begin_term();
            self.finish_handing_over();
            self.advance_reads();
            if !self.raft.has_ready() {
                return;
            }
            let mut ready = self.raft.ready();
            if let Some(state) = ready.hs() {
                let (storage, vote) = (self.raft.mut_store(), Some(VoterId(state.vote)).filter(|vote| vote.0 != 0));
                storage.is_control_changed |= (storage.control.term, storage.control.vote) != (state.term, vote);
                (storage.control.term, storage.control.vote) = (state.term, vote);
            }
            for entry in ready.take_entries() {
                let entry = Entry::from_bytes(entry.data).expect("it was checked when it arrived");
                self.unwritten.truncate(self.unwritten.partition_point(|earlier| earlier.index < entry.index));
                self.unwritten.push(entry.clone());
                self.raft.mut_store().append(entry);
            }
            if let Some(last) = ready.committed_entries().last() {
                let kept_bytes = if self.members.0.len() > 1 { self.settings.cache_bytes } else { 0 };
                self.raft.mut_store().commit(last.index, kept_bytes);
            }
            self.reads.note_answers(ready.take_read_states());
            self.last_batch = ready.number();

            // A leader's entries leave while it syncs them, once its term is on disk. Heartbeats promise nothing.
            let is_term_synced =
                !self.storage().is_control_changed && self.writing.as_ref().is_none_or(|it| !it.has_control);
            let own = ready.take_messages().into_iter().map(|message| (is_term_synced, message));
            for (may_leave, message) in own.chain(ready.take_persisted_messages().into_iter().map(|it| (false, it))) {
                use MessageType::{MsgHeartbeat, MsgHeartbeatResponse, MsgReadIndex};
                if may_leave || matches!(message.msg_type, MsgHeartbeat | MsgHeartbeatResponse | MsgReadIndex) {
                    self.send(message);
                } else {
                    self.held.push_back((self.last_batch, message));
                }
            }
            self.raft.advance_append_async(ready);
            self.raft.advance_apply();
            if self.is_all_synced() {
                self.release(self.last_batch);
            }
            self.apply_members();
        }
    }

    fn release(&mut self, through_batch: u64) {
        self.raft.on_persist_ready(through_batch);
        while let Some((_, message)) = self.held.pop_front_if(|(batch, _)| *batch <= through_batch) {
            self.send(message);
        }
    }

    fn send(&mut self, message: Message) {
        let to = VoterId(message.to);
        if message.msg_type == MessageType::MsgSnapshot {
            // Raft would wait to be told that it has arrived. We probe at each heartbeat until the follower is back.
            self.probe(to);
            self.raft.raft.mut_prs().get_mut(to.0).into_iter().for_each(|progress| progress.pause());
        }
        self.outbox.push((to, RaftMessage::from_raft(message)));
    }

    /// Fills in the empty entry of a leader that has just been elected, in its log and in its messages.
    fn begin_term(&mut self) {
        let (start, earlier_change) = (self.storage().last.lsn, self.storage().control.outline.last_change());
        let raft = &mut self.raft.raft;
        let committed = raft.raft_log.committed;
        let Some(first) = raft.r.raft_log.unstable.entries.last_mut().filter(|it| it.data.is_empty()) else { return };
        let id = freshet_types::Term::id_from(self.settings.random.next_u64(), self.settings.is_restoring);
        let mut frame = FrameBuilder::new(start);
        frame.append(&Record::Term { id, kept: Vec::new() });
        let header = Header { index: first.index, term: first.term, committed, term_id: Some(id), members: None };
        first.data = Entry::encode(&header, earlier_change, &frame.finish());
        let sent = raft.msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
        sent.filter(|entry| entry.index == first.index).for_each(|entry| entry.data = first.data.clone());
    }

    fn step_down(&mut self) {
        self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
    }

    fn is_all_synced(&self) -> bool {
        self.writing.is_none() && !self.has_writes()
    }

    /// A voter whose disk does not answer would make no leader.
    fn may_campaign(&self) -> bool {
        let is_synced = self.writing.is_none() && self.unwritten.is_empty();
        is_synced && !self.is_below_floor() && (self.ticks >= self.abstains_until || self.has_been_led_or_is_alone())
    }

    fn has_been_led_or_is_alone(&self) -> bool {
        // Once led, it waits for its own election timeout anyway, which outlasts only a lease of its own length.
        let has_been_led = self.raft.raft.leader_id != raft::INVALID_ID;
        has_been_led && self.ticks + LEASE_TICKS >= self.abstains_until || self.is_sole_voter()
    }

    pub fn is_below_floor(&self) -> bool {
        self.storage().last < self.storage().control.floor
    }

    pub fn is_sole_voter(&self) -> bool {
        self.members.sole_voter() == Some(self.me)
    }

    /// If so, its log has all that was ever committed, unless its disk is behind.
    pub fn leads_alone(&self) -> bool {
        self.is_leader() && self.is_sole_voter()
    }

    fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// The one that it has heard from lately.
    pub fn leader(&self) -> Option<VoterId> {
        let raft = &self.raft.raft;
        let is_current = raft.leader_id != raft::INVALID_ID && raft.election_elapsed < 2 * ELECTION_TICKS;
        is_current.then_some(VoterId(raft.leader_id))
    }

    fn storage(&self) -> &Storage {
        self.raft.store()
    }

    /// Committed, and synced here.
    pub fn committed(&self) -> Point {
        self.storage().committed
    }

    pub fn synced(&self) -> Lsn {
        self.synced
    }

    /// Committed or not.
    pub fn newest_members(&self) -> &Members {
        self.storage().control.outline.members_at(u64::MAX)
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    fn contact(&self, voter: VoterId) -> Option<&Contact> {
        self.contacts.get(&voter).filter(|contact| self.ticks - contact.tick <= ELECTION_TICKS as u64)
    }

    /// The addresses of the other members that have not been heard lately.
    pub fn silent_members(&self) -> Vec<String> {
        let silent = self.members.0.iter().filter(|member| member.id != self.me && self.contact(member.id).is_none());
        silent.map(|member| member.address.clone()).collect()
    }

    /// How far the store of the best voter that could take over has come.
    pub fn applied_by_successor(&self) -> Option<Lsn> {
        self.members.voters().filter_map(|voter| Some(self.contact(voter.id)?.applied)).max()
    }

    /// For a base backup. `index` must be committed and not trimmed.
    pub fn base(&self, index: u64, lsn: Lsn) -> Option<Base> {
        let Storage { control, trimmed, committed, .. } = self.storage();
        let term = control.outline.term_at(index).filter(|_| (*trimmed..=committed.index).contains(&index))?;
        let mut outline = control.outline.clone();
        outline.truncate(index);
        Some(Base { database: control.database, point: Point { term, index, lsn }, outline, founder: None })
    }

    pub fn summary(&self) -> Summary {
        let Storage { control, committed, last, .. } = self.storage();
        Summary {
            database: control.database,
            me: Some(self.me),
            term: control.term,
            holds_lease: self.leadership().is_some_and(|leadership| leadership.lease.holds()),
            committed: committed.index,
            last: *last,
            outline: control.outline.clone(),
        }
    }

    pub fn status(&self) -> GroupStatus {
        let voter = |member: &Member| {
            let is_self = member.id == self.me;
            let own = Contact { synced: self.synced, applied: self.applied, ..Contact::default() };
            let said = if is_self { own } else { self.contacts.get(&member.id).copied().unwrap_or_default() };
            VoterStatus {
                address: member.address.clone(),
                is_learner: member.is_learner,
                is_self,
                is_in_contact: is_self || self.contact(member.id).is_some(),
                is_stuck: if is_self {
                    self.is_stuck()
                } else {
                    said.tick - said.kept_up_tick > WRITE_TICKS_MAX as u64
                },
                synced: said.synced,
                applied: said.applied,
            }
        };
        GroupStatus {
            term: self.raft.raft.term,
            state: match self.raft.raft.state {
                StateRole::Leader => VoterState::Leader,
                _ if self.is_below_floor() => VoterState::Joining,
                StateRole::Follower => VoterState::Follower,
                StateRole::PreCandidate | StateRole::Candidate => VoterState::Candidate,
            },
            leader: self.leader().and_then(|leader| Some(self.newest_members().get(leader)?.address.clone())),
            voters: self.deciding_members().0.iter().map(voter).collect(),
        }
    }
}
