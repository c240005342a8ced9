//! What a node says about itself, as `/status` serves it and `freshet status` prints it. It holds
//! no row data.

use std::fmt;
use std::ops::Add;

use freshet_types::{Lsn, RefusedColumn, TableState, Xid};
use serde::{Deserialize, Serialize};

use crate::trace::CommitTimes;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    #[default]
    Primary,
    Decoder,
    Replica,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Role::Primary => "primary",
            Role::Decoder => "decoder",
            Role::Replica => "replica",
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    pub role: Role,
    pub database: Option<String>,
    /// Its `--peer-listen`.
    pub peer: Option<String>,
    /// Drawn at each start, so that a command can be sure that `peer` has led it to this node.
    pub process_id: Option<String>,
    /// The device and the inode of its `--data`, by which a command knows a local cluster's own node.
    pub directory_id: Option<String>,
    /// Its `--region`.
    pub region: Option<String>,
    pub ready: bool,
    /// On a voter.
    pub group: Option<GroupStatus>,
    /// On the leader: in plain words, what the loss of one more voter would do.
    pub one_more_loss: Option<String>,
    /// In plain words, why the node is not ready or is behind.
    pub cause: Option<String>,
    /// What a person can do about it, unless `cause` says so.
    pub advice: Option<String>,
    /// `cause` says only that a primary is slowing its large transactions, which is part of its work.
    pub is_pacing: bool,
    pub holdup: Option<Holdup>,
    pub limit: Option<Limit>,
    pub pressure: Pressure,
    /// Durable on a primary, forwarded on a decoder, visible on a replica.
    pub position: Lsn,
    /// The end of the commit log, which on a replica may be ahead of `position`.
    pub received: Option<Lsn>,
    /// The age of the newest heartbeat that has been passed, by this machine's clock.
    pub lag_seconds: Option<f64>,
    /// Behind PostgreSQL, how long ago a decoder last found all of this node's commits on the source.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_silence_seconds: Option<f64>,
    /// On a replica behind PostgreSQL, how long that may be before it refuses queries, if there is a bound.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_silence_max_seconds: Option<f64>,
    /// On a replica, where commits spend their time. A status that is passed from node to node leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commit_times: Option<CommitTimes>,
    pub upstream: Option<String>,
    /// Of one of two decoders behind PostgreSQL.
    pub duty: Option<Duty>,
    /// Whether it leaves a large transaction's rows unstaged until the commit.
    pub applies_at_commit: bool,
    pub followers: u64,
    #[serde(rename = "seed")]
    pub base_backup: Option<CopyProgress>,
    pub memory: MemoryStatus,
    pub disk: DiskStatus,
    /// Transactions on a primary that another's lock has held up for more than a moment.
    pub lock_waits: u64,
    pub open_transactions: Vec<TransactionStatus>,
    /// Behind PostgreSQL.
    #[serde(skip_serializing_if = "TablesStatus::is_empty")]
    pub tables: TablesStatus,
    /// In plain words, where a replica does not order text as its PostgreSQL source does.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub collations: Vec<String>,
    /// In plain words, which indexes a replica cannot keep, and why.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub index_problems: Vec<String>,
    /// In plain words, what the active decoder's mirror of the source's catalog lacks, and why.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mirror: Vec<String>,
    /// On a decoder with `--read auto`: the front end that it has chosen, and why, in plain words.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reads: Option<String>,
    /// The directories in which a replica keeps commits that its PostgreSQL source may have lost.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub kept_copies: Vec<String>,
    /// On a node that takes SQL clients.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statements: Option<StatementsStatus>,
    pub totals: Totals,
}

/// What a person is told of one of [`NodeStatus::kept_copies`].
pub fn describe_kept_copy(dir: &str) -> String {
    format!(
        "commits that the source may have lost are kept in {dir}; \
         read them with `freshet replica --salvage --data {dir} ...`, and then delete that directory"
    )
}

impl NodeStatus {
    /// Whether it takes writes now.
    pub fn is_leader(&self) -> bool {
        self.ready && self.group.as_ref().is_some_and(|group| group.state == VoterState::Leader)
    }
}

/// The Raft group, as one voter sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct GroupStatus {
    pub term: u64,
    pub state: VoterState,
    /// Its peer address.
    pub leader: Option<String>,
    pub voters: Vec<VoterStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum VoterState {
    /// It neither votes nor counts yet, since its disk may be old.
    #[default]
    Joining,
    Follower,
    Candidate,
    Leader,
}

impl fmt::Display for VoterState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// Only the leader knows the last three of other voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct VoterStatus {
    pub address: String,
    /// It is being added, and does not vote yet.
    pub is_learner: bool,
    pub is_self: bool,
    pub is_in_contact: bool,
    /// Its WAL has taken nothing for some seconds, so no commit can count on it.
    pub is_stuck: bool,
    pub synced: Lsn,
    pub applied: Lsn,
}

/// The tables that a replica does not answer for. One that is being altered, which takes a moment, is not counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct TablesStatus {
    pub copying: u64,
    pub set_aside: u64,
    /// Those that are set aside come first. A status that is passed from node to node lists only some.
    pub not_streaming: Vec<TableStatus>,
    /// The columns that it refuses in tables that it answers for. These are cut short in the same way.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub refused_columns: Vec<RefusedColumn>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    /// `copying` or `set aside`.
    pub state: String,
    pub reason: String,
    /// What a person must do, if it is set aside.
    pub remedy: Option<String>,
}

impl TablesStatus {
    pub fn is_empty(&self) -> bool {
        self.not_streaming.is_empty() && self.refused_columns.is_empty()
    }

    /// How many are counted, and not listed.
    pub fn unlisted(&self) -> u64 {
        (self.copying + self.set_aside).saturating_sub(self.not_streaming.len() as u64)
    }
}

impl FromIterator<(String, TableState)> for TablesStatus {
    fn from_iter<Tables: IntoIterator<Item = (String, TableState)>>(tables: Tables) -> TablesStatus {
        let describe = |(name, state): (String, TableState)| {
            let (reason, remedy) = (state.reason()?.to_owned(), state.remedy().map(str::to_owned));
            Some(TableStatus { name, state: state.name().to_owned(), reason, remedy })
        };
        let mut not_streaming: Vec<_> = tables.into_iter().filter_map(describe).collect();
        not_streaming.sort_by_key(|table| table.remedy.is_none());
        let set_aside = not_streaming.partition_point(|table| table.remedy.is_some()) as u64;
        TablesStatus {
            copying: not_streaming.len() as u64 - set_aside,
            set_aside,
            not_streaming,
            refused_columns: Vec::new(),
        }
    }
}

impl fmt::Display for TableStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let TableStatus { name, reason, .. } = self;
        match &self.remedy {
            Some(remedy) => write!(f, "table {name} is set aside, because {reason}; {remedy}"),
            None => write!(f, "table {name} is being copied, because {reason}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Duty {
    /// It reads the slot, and its standby has all that replicas have.
    Active,
    /// It reads the slot, and its standby is away or behind.
    Alone,
    Standby,
}

/// Beyond this, a node counts as behind.
pub const NOTABLE_LAG_SECONDS: f64 = 0.5;
/// So does one that has this much of an open transaction still to receive or to stage.
pub const NOTABLE_BACKLOG_BYTES: u64 = 100_000_000;

/// Where in a node's pipeline the work is piling up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holdup {
    /// Before the commit lane.
    Arrival,
    /// Before the bulk lane, with the commit lane waiting.
    Delivery(Xid),
    /// Before the bulk lane. Nothing waits yet, since the transaction is open.
    OpenDelivery(Xid),
    /// Before the stagers, with the applier waiting.
    Staging(Xid),
    OpenStaging(Xid),
    /// Before the applier.
    Backlog,
    /// On the leader, between a commit's sync and its reply.
    Quorum,
}

impl Holdup {
    /// What the node lacks has not reached it yet, so it cannot pass that on either.
    pub fn is_inbound(self) -> bool {
        matches!(self, Holdup::Arrival | Holdup::Delivery(_) | Holdup::OpenDelivery(_))
    }
}

impl fmt::Display for Holdup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Holdup::Arrival => write!(f, "commits arrive late"),
            Holdup::Delivery(xid) => {
                write!(f, "transaction {xid} has committed, but the link is still delivering its rows")
            }
            Holdup::OpenDelivery(xid) => write!(f, "open transaction {xid} is written faster than it arrives"),
            Holdup::Staging(xid) => write!(f, "transaction {xid} has committed, and its rows are still being applied"),
            Holdup::OpenStaging(xid) => write!(f, "open transaction {xid} arrives faster than it is staged"),
            Holdup::Backlog => write!(f, "commits arrive faster than they are applied"),
            Holdup::Quorum => {
                write!(f, "commits are waiting for a majority of the voters' disks; see each voter's status")
            }
        }
    }
}

/// What is to blame for a [`Holdup`], or keeps a node from running at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    FullDisk,
    #[serde(rename = "seed")]
    BaseBackup,
    Upstream,
    Link,
    Processor,
    Disk,
    Memory,
    /// The replica stages nothing before a commit.
    ApplyMode,
    /// Nothing is short, but there is a lot to do.
    Volume,
}

impl Limit {
    pub const ALL: [Limit; 9] = {
        use Limit::*;
        [FullDisk, BaseBackup, Upstream, Link, Processor, Disk, Memory, ApplyMode, Volume]
    };
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// How the last few seconds were spent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pressure {
    /// By the threads that take the stream off the network.
    pub receiving: ThreadTime,
    /// By those that write it to the store, flush and compact.
    pub storing: ThreadTime,
    /// The share in which bulk writers had to wait for flushes or compactions.
    pub stalled: f64,
}

/// How many threads, on average, were in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ThreadTime {
    pub running: f64,
    /// Runnable, but given no core.
    pub queued: f64,
    pub in_io: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CopyProgress {
    pub copied_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct MemoryStatus {
    pub budget_bytes: u64,
    pub resident_bytes: u64,
    pub peak_bytes: u64,
    /// Open transactions' changes in a decoder's reorder buffer.
    pub buffered_bytes: u64,
    /// How much the budget lets a store gather for one flush.
    pub memtable_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskStatus {
    /// On the file system that holds the node's directory.
    pub free_bytes: u64,
    /// Less than `--reserve` is free.
    pub is_full: bool,
    pub retain_bytes: u64,
    /// The WAL or the commit log.
    pub log_bytes: u64,
    pub spool_bytes: u64,
    pub store_bytes: u64,
    /// The columnar files in a replica's store, and their part of its size.
    pub segments: u64,
    pub segment_bytes: u64,
    /// The WAL that a decoder's slot holds on a PostgreSQL source.
    pub source_retained_bytes: Option<u64>,
}

/// One large transaction. Sizes are before compression.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TransactionStatus {
    pub xid: Xid,
    /// Changes logged or received, including those cut since.
    pub received_bytes: u64,
    /// Of those, how many are in the store.
    pub staged_bytes: u64,
    /// Of those, how many a ROLLBACK TO has voided.
    pub cut_bytes: u64,
    /// The node joined after the transaction began, and does not count the changes before that.
    #[serde(default)]
    pub is_partial: bool,
    /// On a replica, all of its changes before here are in the store.
    #[serde(default)]
    pub staged_through: Lsn,
}

impl TransactionStatus {
    pub fn begun(xid: Xid) -> TransactionStatus {
        TransactionStatus {
            xid,
            received_bytes: 0,
            staged_bytes: 0,
            cut_bytes: 0,
            is_partial: false,
            staged_through: xid.0,
        }
    }

    pub fn unstaged_bytes(&self) -> u64 {
        self.received_bytes.saturating_sub(self.staged_bytes)
    }
}

/// Counts since the process started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Totals {
    pub commits: u64,
    pub log_syncs: u64,
    pub chunks: u64,
    /// Changes in those chunks, before compression.
    pub chunk_change_bytes: u64,
    /// Everything written to spools, indexes included.
    pub spool_written_bytes: u64,
    pub cuts: u64,
    pub cut_seconds_max: f64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    #[serde(rename = "seeds")]
    pub base_backups: u64,
    /// Times that the stream was thrown away, to be fetched again.
    pub refills: u64,
    /// Since a replica opened its store: segments made of large transactions' rows, and folds of settled ranges.
    pub sealed_segments: u64,
    pub folds: u64,
}

/// For so long a statement's failure counts as recent.
pub const RECENT_SECONDS: u64 = 300;

/// What a node's clients have asked of it. This has no text of a statement, no role and no message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StatementsStatus {
    pub sessions: u64,
    pub totals: StatementTotals,
    pub per_second: u64,
    /// In the last [`RECENT_SECONDS`].
    pub recent_errors: u64,
    pub recent_refusals: u64,
    /// The few that have failed most, and then the few that have taken the most time.
    pub notable: Vec<StatementStatus>,
}

/// The statements of one shape, whoever has sent them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StatementStatus {
    /// Its `queryid` in `pg_stat_statements`. JavaScript would round a number of that size.
    pub query_id: String,
    pub command: Option<String>,
    pub totals: StatementTotals,
    pub seconds_max: f64,
    /// A [`ReportReason`], in words.
    pub report_reason: Option<String>,
    /// That of one of its errors.
    pub sqlstate: Option<String>,
}

/// Counts of some statements.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct StatementTotals {
    /// Executions that have not failed. The next three are of those.
    pub calls: u64,
    pub seconds: f64,
    pub rows: u64,
    pub reports: u64,
    pub errors: u64,
    /// The errors that say that something is not supported.
    pub refusals: u64,
}

impl Add for StatementTotals {
    type Output = StatementTotals;

    fn add(self, other: StatementTotals) -> StatementTotals {
        StatementTotals {
            calls: self.calls + other.calls,
            seconds: self.seconds + other.seconds,
            rows: self.rows + other.rows,
            reports: self.reports + other.reports,
            errors: self.errors + other.errors,
            refusals: self.refusals + other.refusals,
        }
    }
}

/// Why a query runs as a report, and not by row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReportReason {
    Search,
    Length,
    Form,
    Setting,
}

impl fmt::Display for ReportReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            ReportReason::Search => "no key or index finds its rows",
            ReportReason::Length => "it reads too many rows",
            ReportReason::Form => "it has a form that only reports run",
            ReportReason::Setting => "enable_nestloop is off",
        })
    }
}
