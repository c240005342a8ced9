//! A decoder whose source is a PostgreSQL server. It turns `pgoutput`, or the server's physical WAL, into the records
//! that Freshet's own primary logs, so the reorder buffer, the spools, the lanes and the replicas cannot tell the two apart.
//!
//! ```text
//!               ┌─ copies of tables ─┐
//!  PostgreSQL ──┼─ walsender ────────┼─→ translator ─→ sequencer ─→ the decoder's sorting ─→ stream
//!               ├─ catalog poller ───┤
//!               └─ prober ───────────┘
//! ```
//!
//! | Module | Its job |
//! |---|---|
//! | `connection` | logs in to the server, and chooses among its hosts |
//! | `preflight` | finds what must change on the server before it can be followed |
//! | `catalog` | reads the server's tables, settings and other definitions |
//! | `history` | proves that the server has all that replicas show |
//! | `copy` | reads tables, or ranges of their pages |
//! | `slot`, `publication` | the only objects that the decoder keeps on the server |
//! | `walsender` | the replication connection, and the queries that accompany it |
//! | `session` | one connection's story: check, stream, and copy beside that |
//! | `node` | the files, what replicas and `freshet verify` ask, and a new session whenever one ends |
//!
//! The state machine from messages to records does no I/O, and is [a crate of its own](freshet_translate).

mod catalog;
mod checkpoints;
mod connection;
mod copy;
mod history;
mod node;
mod preflight;
mod publication;
mod pulse;
mod rate_limit;
mod session;
mod slot;
mod walsender;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

pub use catalog::settings::locale_problems;
pub use connection::hosts::choose_host;
use freshet_net::sql_client::Server;
pub use freshet_translate::choices::{Choices, ColumnName};
pub use freshet_translate::schema::Obstacle;
pub use freshet_translate::{Interruption, Result};
use freshet_types::TableName;
pub use node::start_decoder;
pub use preflight::failover::failover_risks;
pub use preflight::front_end::{choose_front_end, wal_obstacle};
pub use preflight::{check, may_fail_migrations, opaque_columns, refused_columns, roles_to_trust, wal_advice};
pub use publication::identities::identity_statement;
pub use slot::claim::check_is_free;
pub use slot::remove;

/// How long commits wait for a standby that lacks them, unless the operator says otherwise.
pub const STANDBY_PATIENCE: std::time::Duration = std::time::Duration::from_secs(5);

/// What to follow.
#[derive(Clone)]
pub struct Source {
    pub server: Server,
    /// Also begins the name of the publication that the decoder makes, if it makes one.
    pub slot: String,
    /// `None` leaves the front end to be [chosen](choose_front_end).
    pub read: Option<FrontEnd>,
    /// The most WAL that the slot may hold.
    pub wal_bytes_max: u64,
    /// How long commits wait for a standby that lacks them. `None` is for ever.
    pub standby_patience: Option<std::time::Duration>,
    /// How many connections copy large tables. `None` goes by their size.
    pub copy_readers: Option<u16>,
    /// No table is copied in smaller ranges than this.
    pub range_bytes_min: u64,
    pub selection: Selection,
    /// Left out of the selection, with their partitions. Named as in SQL.
    pub excluded: Vec<String>,
    /// Kept off the replicas, in the tables beneath theirs too.
    pub excluded_columns: Vec<ColumnName>,
    /// Those of them that no table need have yet.
    pub future_columns: Vec<ColumnName>,
    /// Whether tables with row security show every row to every user of a replica.
    pub ignores_row_security: bool,
    /// Whether the roles' passwords are to log in to replicas. A decoder then needs `verifier_key`.
    pub follows_passwords: bool,
    pub verifier_key: Option<Arc<freshet_net::credentials::VerifierKey>>,
    /// Whether the decoder may give a replica identity to a table that `pgoutput` could not follow without.
    pub sets_replica_identity: bool,
    /// What earlier settings kept off the replicas, and these need not.
    pub lifted: Vec<String>,
    /// The columns among those. They are replicated unless `excluded_columns` names them.
    pub lifted_columns: Vec<ColumnName>,
    /// For some of the source's collations, another that replicas are to use in its place, unchecked.
    pub collation_stand_ins: BTreeMap<String, String>,
    pub seen: Arc<Seen>,
}

/// What this process has seen of the source, and must not forget from one connection to the next.
#[derive(Default)]
pub struct Seen {
    /// The latest that any host has shown, or that the stream has followed.
    timeline: AtomicU32,
    /// The name of our own publication, if the stream has had one.
    publication: parking_lot::Mutex<Option<String>>,
    /// The oid of the one that the stream was last read through, or zero.
    streams_publication: AtomicU32,
    /// Something other than a decoder has streamed from the slot that has our name.
    has_other_reader: AtomicBool,
    /// The server has hung up in the middle of the schemas, as it does if a slow link leaves them unread for a second.
    has_lost_schemas: AtomicBool,
    /// Where a session has last begun since this decoder started. That host is not mistyped.
    session_host: parking_lot::Mutex<Option<String>>,
    /// The starts of a primary and of a standby that has caught up with it since. A restore takes a new start.
    followed_starts: parking_lot::Mutex<Option<(String, String)>>,
    /// We have a partner, which was silent or unsure of the slot when the present session began.
    is_partner_unfit: AtomicBool,
    /// Another decoder had the slot when we wanted it.
    was_turned_away: AtomicBool,
    /// When that last happened, if it was making the first copy of its stream.
    first_copy_at: parking_lot::Mutex<Option<tokio::time::Instant>>,
    /// The servers in the whereabouts of the stream's catalog.
    followed_servers: parking_lot::Mutex<BTreeMap<String, u32>>,
    /// Whether each of the URL's hosts was a standby when it last answered.
    standbys: parking_lot::Mutex<BTreeMap<String, bool>>,
    /// Whom the latest login to each of the URL's hosts has met.
    occupants: parking_lot::Mutex<BTreeMap<String, connection::hosts::Occupant>>,
    /// The hosts for which commits no longer wait.
    given_up: parking_lot::Mutex<BTreeSet<String>>,
    unnamed_standbys: parking_lot::Mutex<walsender::unnamed_standbys::Awaited>,
    /// The hosts that have been found with more WAL than their primary.
    standbys_ahead: parking_lot::Mutex<BTreeMap<String, walsender::host_receipts::Excess>>,
    /// Those of the catalog's former servers that have no slot of ours any more.
    cleared_servers: parking_lot::Mutex<BTreeSet<(String, u32)>>,
    /// For each host, the last commit that was looked for there before a session, when it had started, and what was found.
    sightings:
        parking_lot::Mutex<BTreeMap<String, (freshet_types::CommitRecord, String, history::last_commit::Sighting)>>,
    /// The stream comes from 0.1.0, which set tables with row security aside, and nobody has lifted that.
    has_kept_guarded_tables_off: AtomicBool,
    /// As of the poller's last reading.
    has_timescaledb: AtomicBool,
    /// A session could not look for it.
    lacks_a_second_sender: AtomicBool,
    front_end: parking_lot::Mutex<KnownFrontEnd>,
    excluded_tables: Arc<freshet_translate::protections::ExcludedTables>,
    judged_columns: Arc<freshet_translate::protections::ExcludedColumns>,
}

/// What [`choose_front_end`] goes by, and what it has come to.
#[derive(Default)]
struct KnownFrontEnd {
    /// That of the decoder's stream, once that has had a copy.
    of_stream: Option<FrontEnd>,
    /// That of the stream which the decoder's directory had before it was emptied.
    of_emptied_stream: Option<FrontEnd>,
    choice: Option<Choice>,
    /// When `choice` was made by a look at the source, with no precedent.
    looked_at: Option<tokio::time::Instant>,
}

impl KnownFrontEnd {
    /// Takes up a precedent. If that comes of our own choice, the first reason says more, and stays.
    fn follow(&mut self, precedent: Choice) -> Choice {
        self.looked_at = None;
        self.choice.take_if(|choice| choice.front_end != precedent.front_end);
        self.choice.get_or_insert(precedent).clone()
    }
}

impl Seen {
    /// Returns the latest so far.
    fn note_timeline(&self, timeline: Option<u32>) -> u32 {
        let timeline = timeline.unwrap_or(0);
        self.timeline.fetch_max(timeline, Relaxed).max(timeline)
    }
}

/// How the source's changes are read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrontEnd {
    /// The source decodes its WAL, for a logical slot and a publication.
    Pgoutput,
    /// It sends its WAL as it is, for a physical slot.
    Wal,
}

impl FrontEnd {
    /// The front end of a stream that has been copied with these choices.
    fn of(choices: &Choices) -> FrontEnd {
        if choices.reads_wal { FrontEnd::Wal } else { FrontEnd::Pgoutput }
    }
}

impl fmt::Display for FrontEnd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            FrontEnd::Pgoutput => "pgoutput",
            FrontEnd::Wal => "the physical WAL",
        })
    }
}

/// A front end, and why it is the one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Choice {
    pub front_end: FrontEnd,
    /// In plain words, to follow "because".
    pub reason: String,
}

impl Choice {
    fn kept(front_end: FrontEnd) -> Choice {
        Choice { front_end, reason: "its directory has been filled that way, and only --read changes that".into() }
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, because {}", self.front_end, self.reason)
    }
}

#[derive(Clone)]
pub enum Selection {
    /// Every permanent table outside the system's schemas.
    All,
    /// Named as in SQL.
    Tables(Vec<String>),
    /// One that the database's owner keeps.
    Publication(String),
}

impl Source {
    pub fn choices(&self) -> Choices {
        let spelled =
            |names: &[String]| names.iter().filter_map(|it| Some(TableName::parse(it)?.to_string())).collect();
        Choices {
            tables: if let Selection::Tables(names) = &self.selection { Some(spelled(names)) } else { None },
            publication: self.is_given_publication().then(|| self.publication()),
            excluded: spelled(&self.excluded),
            excluded_columns: self.excluded_columns.iter().cloned().collect(),
            heeds_row_security: !self.ignores_row_security,
            reads_wal: self.reads_wal(),
            follows_policies: !self.seen.has_kept_guarded_tables_off.load(Relaxed)
                || self.lifted.iter().any(|it| it == freshet_translate::choices::ROW_SECURITY),
        }
    }

    fn owns_publication(&self) -> bool {
        !self.is_given_publication() && !self.reads_wal()
    }

    fn is_given_publication(&self) -> bool {
        matches!(self.selection, Selection::Publication(_))
    }

    fn reads_wal(&self) -> bool {
        self.front_end() == FrontEnd::Wal
    }

    /// Until one has been chosen there is no slot, so it does not matter which is assumed.
    fn front_end(&self) -> FrontEnd {
        let chosen = || self.seen.front_end.lock().choice.as_ref().map(|choice| choice.front_end);
        self.read.or_else(chosen).unwrap_or(FrontEnd::Pgoutput)
    }

    fn reading(&self, front_end: FrontEnd) -> Source {
        Source { read: Some(front_end), ..self.clone() }
    }

    fn publication(&self) -> String {
        match &self.selection {
            Selection::Publication(name) => name.clone(),
            Selection::All | Selection::Tables(_) => self.own_publication(),
        }
    }

    fn own_publication(&self) -> String {
        self.seen.publication.lock().clone().unwrap_or_else(|| self.slot.clone())
    }
}
