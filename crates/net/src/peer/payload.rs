//! What the larger messages carry. The crate `stream` fills these in and acts on them.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_types::{Checksum, Lsn, RecoveryPoint, Term, Tip, Value, Xid};
use serde::{Deserialize, Serialize};

/// What a reader has of the spools.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    /// It needs nothing of the transactions that committed up to here.
    pub whole: Lsn,
    /// Of those that began before here, it needs only the ones in `held`.
    pub known: Lsn,
    pub held: BTreeMap<Xid, Lsn>,
}

impl From<&RecoveryPoint> for Holdings {
    fn from(point: &RecoveryPoint) -> Holdings {
        let held = point.unfinished.iter().map(|&(xid, progress)| (xid, progress.through)).collect();
        Holdings { whole: point.applied, known: point.applied, held }
    }
}

/// By which a replica knows itself in a route. It is drawn at each start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteId(pub u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProgressReport {
    /// How far it can send the commit log.
    pub commits: Lsn,
    /// Its spools hold all that was logged before here.
    pub spools: Lsn,
    /// The replicas through which it gets the stream, itself first.
    pub route: Vec<RouteId>,
    /// It takes in all that it is sent, and would turn to another upstream if that were better. So if
    /// it is behind, its followers could do no better. Never true of a decoder.
    pub is_relaying: bool,
    /// Behind PostgreSQL, the source's timeline at the end of what it holds.
    pub timeline: Option<u32>,
    /// A decoder has found that the source may lack some of this. The frame that says so may be long in coming.
    pub withdrawn: Option<Tip>,
    /// Where the last term of what it holds begins.
    pub term_start: Lsn,
    /// Behind PostgreSQL, the latest vouch that the sender has made or heard.
    pub vouch: Option<Vouch>,
    /// How many pings the sender had received on this link when it made the report. The watcher
    /// knows when it sent each, and so how old the report can be.
    pub pings: u64,
}

/// A decoder's word that its PostgreSQL source still had every commit of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    /// The source had them this long ago, or later.
    pub age: Duration,
    /// The log's latest terms, oldest first. None is from before a loss of commits.
    pub terms: Vec<Term>,
    /// Where the log ends. `Lsn::MAX` while its last term is still reading the source.
    pub through: Lsn,
}

impl Vouch {
    /// Whether a log that ends at `tip` is a prefix of the one that is vouched for.
    pub fn covers(&self, tip: Tip) -> bool {
        let term = self.terms.iter().rfind(|term| term.start < tip.lsn);
        tip.lsn <= self.through && term.is_some_and(|&term| Some(term) == tip.term)
    }
}

/// What a voter tells the decoders that watch it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct VoterReport {
    /// How far it can send the log.
    pub committed: Lsn,
    pub is_leader: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub point: RecoveryPoint,
    /// Names and sizes.
    pub files: Vec<(String, u64)>,
}

impl Manifest {
    /// The receiver makes an empty store of its own.
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn total_bytes(&self) -> u64 {
        self.files.iter().fold(0, |total, (_, size)| total.saturating_add(*size))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sum {
    /// Its place among the [`Message::Tables`](super::Message::Tables).
    pub table: usize,
    pub start: Vec<u8>,
    pub end: Option<Vec<u8>>,
    pub rows_max: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summed {
    pub rows: u64,
    pub checksum: Checksum,
    /// The first row that `rows_max` left out.
    pub next: Option<Border>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Border {
    pub key: Vec<u8>,
    /// Of the primary key's columns, since a key cannot be decoded.
    pub values: Vec<Value>,
}
