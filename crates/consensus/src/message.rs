//! All that voters say to each other. Each connection begins with a [`Call`].

use std::time::Duration;

use bytes::Bytes;
use freshet_env::Env;
use freshet_net::peer::{self, Broken, Link, Message, Receiver, Request, STALE_AFTER};
use freshet_net::status::GroupStatus;
use freshet_types::{DatabaseId, Lsn, Malformed};
use raft::eraftpb::{self, MessageType};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Point};
use crate::members::VoterId;
use crate::outline::Outline;
use crate::starts::{Incarnation, Start};
use crate::wal::Contents;

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Answered with a [`Report`]. A voter that is joining names its start, once it knows which member it is.
    /// If its log names a member at the address that it calls, `caller` is that member and that log.
    Report { start: Option<Start>, caller: Option<(VoterId, Summary)> },
    /// Answered with pings, while the caller sends [`Packet`]s. `address` is where it takes the replies to those.
    Replicate { from: VoterId, to: VoterId, lane: Lane, address: String, report: Report },
    /// Answered with the voter's [`GroupStatus`], and an [`Outcome`]. `reached_at` is the address that was called.
    Administer { change: Option<Change>, reached_at: String },
    /// The caller holds `log`, and has been shown that its whole group is behind. It is not answered.
    Behind { log: Summary, why: String },
}

/// One of the two connections from a voter to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Heartbeats, votes and all answers. None of them is large.
    Control,
    Entries,
}

impl Lane {
    pub const ALL: [Lane; 2] = [Lane::Control, Lane::Entries];
}

/// What a voter holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub incarnation: Incarnation,
    pub disk: Disk,
    /// The addresses of its `--voters`.
    pub listed: Vec<String>,
    pub starts: Vec<Start>,
    pub election_timeout: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Disk {
    Empty,
    /// Empty, and about to copy a database; or to make a new one, unless another voter is too.
    Founding,
    /// It has held the database, and counts as holding nothing now.
    Damaged,
    Log(Summary),
    /// Its disk was shown to be behind, and it has stopped. It counts as holding nothing.
    Behind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub database: DatabaseId,
    pub me: Option<VoterId>,
    pub term: u64,
    /// It leads, and a quorum has lately said so.
    pub holds_lease: bool,
    pub committed: u64,
    /// Synced or not.
    pub last: Point,
    pub outline: Outline,
}

impl Summary {
    pub(crate) fn of(Contents { control, committed, tail, .. }: &Contents) -> Summary {
        Summary {
            database: control.database,
            me: control.me,
            term: control.term,
            holds_lease: false,
            committed: committed.index,
            last: tail.last().map_or(*committed, Entry::point),
            outline: control.outline.clone(),
        }
    }

    /// Why the voter that holds `other` cannot be in a group with this one.
    pub fn conflict_with(&self, other: &Summary) -> Option<String> {
        if self.database != other.database {
            Some(format!(
                "it holds database {}, not {}; correct the address, or empty it",
                other.database, self.database
            ))
        } else if self.outline.contradicts(&other.outline, self.committed.min(other.committed)) {
            Some("it has another history, as after a restore; empty whichever of the two is not to be kept".into())
        } else {
            None
        }
    }
}

impl Report {
    pub fn summary(&self) -> Option<&Summary> {
        match &self.disk {
            Disk::Log(summary) if summary.outline.covers(summary.committed) => Some(summary),
            _ => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Packet {
    Raft(RaftMessage),
    Starts(Vec<Start>),
    /// How far the sender's WAL is synced, and its store has applied it; and whether its disk has room for new work.
    Progress {
        synced: Lsn,
        applied: Lsn,
        has_room: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Add(String),
    Remove(String),
    Lead(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    /// A step is under way. Ask again.
    Working,
    /// Nothing can be done yet, for this reason.
    Blocked(String),
    Refused(String),
}

pub type Administered = (GroupStatus, Outcome);

/// The fields of Raft's message that we use. Its sender and receiver are those of the link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    kind: u8,
    term: u64,
    index: u64,
    log_term: u64,
    commit: u64,
    commit_term: u64,
    rejected_with_hint: Option<u64>,
    context: Bytes,
    entries: Vec<Bytes>,
}

/// Any other is a voter's word to itself. Proposals are not passed on, since only the leader gives out positions.
const KINDS: [MessageType; 12] = {
    use MessageType::*;
    [
        MsgAppend,
        MsgAppendResponse,
        MsgHeartbeat,
        MsgHeartbeatResponse,
        MsgRequestPreVote,
        MsgRequestPreVoteResponse,
        MsgRequestVote,
        MsgRequestVoteResponse,
        MsgReadIndex,
        MsgReadIndexResp,
        MsgSnapshot,
        MsgTimeoutNow,
    ]
};

impl RaftMessage {
    pub fn from_raft(message: eraftpb::Message) -> RaftMessage {
        let kind = KINDS.iter().position(|&kind| kind == message.msg_type).expect("only these leave a voter");
        let (index, log_term) = match message.snapshot.as_ref().map(|snapshot| snapshot.get_metadata()) {
            Some(trimmed) => (trimmed.index, trimmed.term),
            None => (message.index, message.log_term),
        };
        RaftMessage {
            kind: kind as u8,
            term: message.term,
            index,
            log_term,
            commit: message.commit,
            commit_term: message.commit_term,
            rejected_with_hint: message.reject.then_some(message.reject_hint),
            context: message.context,
            entries: message.entries.into_iter().map(|entry| entry.data).collect(),
        }
    }

    pub fn into_raft(self, from: VoterId, to: VoterId) -> Result<eraftpb::Message, Malformed> {
        let msg_type = *KINDS.get(usize::from(self.kind)).ok_or(Malformed("unknown kind of Raft message"))?;
        let is_append = msg_type == MessageType::MsgAppend;
        let entry = |(data, before): (Bytes, u64)| match is_append {
            true => match Entry::from_bytes(data)? {
                entry if entry.index - 1 == self.index.saturating_add(before) => Ok(entry.to_raft()),
                _ => Err(Malformed("entries are out of order")),
            },
            false => Ok(eraftpb::Entry { data, ..Default::default() }),
        };
        let entries: Vec<_> = self.entries.into_iter().zip(0..).map(entry).collect::<Result<_, _>>()?;
        if msg_type == MessageType::MsgReadIndex && entries.len() != 1 {
            return Err(Malformed("a request to confirm the commit index has no name"));
        }
        Ok(eraftpb::Message {
            msg_type,
            from: from.0,
            to: to.0,
            term: self.term,
            index: self.index,
            log_term: self.log_term,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.rejected_with_hint.is_some(),
            reject_hint: self.rejected_with_hint.unwrap_or(0),
            context: self.context,
            entries: entries.into(),
            ..Default::default()
        })
    }

    pub fn lane(&self) -> Lane {
        if KINDS[usize::from(self.kind)] == MessageType::MsgAppend { Lane::Entries } else { Lane::Control }
    }

    /// Whether it brings the same entries first as one that is still to be sent.
    pub fn repeats(&self, waiting: &RaftMessage) -> bool {
        let start = |message: &RaftMessage| (message.kind, message.term, message.index);
        self.lane() == Lane::Entries && start(self) == start(waiting) && !waiting.entries.is_empty()
    }

    pub fn bytes(&self) -> usize {
        size_of::<RaftMessage>() + self.entries.iter().map(|entry| entry.len() + size_of::<Bytes>()).sum::<usize>()
    }
}

pub fn wrap(value: &impl Serialize) -> Message {
    Message::Group(postcard::to_stdvec(value).expect("a message is plain data").into())
}

pub fn unwrap<T: DeserializeOwned>(message: Message) -> Result<T, Broken> {
    let Message::Group(bytes) = &message else { return Err(Broken::unexpected(&message)) };
    postcard::from_bytes(bytes).map_err(|_| Broken::unexpected(&message))
}

pub async fn receive<T: DeserializeOwned>(receiver: &mut Receiver) -> Result<T, Broken> {
    unwrap(receiver.receive(STALE_AFTER).await?)
}

pub async fn call(env: &Env, address: &str, call: &Call) -> Result<Link, Broken> {
    let request = Request::Group { is_bulk: matches!(call, Call::Replicate { lane: Lane::Entries, .. }) };
    let mut link = peer::call(env, address, None, request).await?;
    link.sender.send(&wrap(call)).await?;
    Ok(link)
}

pub async fn ask_for_report(
    env: &Env,
    address: &str,
    start: Option<Start>,
    own: Option<&Summary>,
) -> Result<Report, Broken> {
    let caller = own.and_then(|own| Some((own.outline.members_at(u64::MAX).at(address)?.id, own.clone())));
    receive(&mut call(env, address, &Call::Report { start, caller }).await?.receiver).await
}
