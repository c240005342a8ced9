//! Where a commit spends its time between the primary's log and a replica's readers.
//!
//! The primary logs a heartbeat twenty times a second, and it takes the path of the commits around it. Its [`Trace`]
//! goes ahead of it on each link, and every node adds a [`Hop`]. A replica divides the result into [`Stage`]s.
//! Each node uses its own clock, so a link's time includes the difference between two clocks.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use freshet_types::{Lsn, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    /// The end of the heartbeat.
    pub position: Lsn,
    /// In the order of travel. The first are missing if a node did not keep them, as a voter that follows does not.
    pub hops: Vec<Hop>,
}

/// One node's part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hop {
    /// As the next node dialled it.
    pub address: String,
    /// What the node does between `arrived` and `released`.
    pub stage: Stage,
    /// When the node logged the heartbeat, or took it off the link.
    pub arrived: Timestamp,
    /// For how long before that it was not reading the link, because it was writing what had come earlier.
    pub busy: Duration,
    /// When it was committed on a voter, or in the commit log of another node.
    pub released: Timestamp,
    pub sent: Timestamp,
    /// For how long the node's whole process stood still, from when the last node sent the heartbeat until this one did.
    pub stalled: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Whatever came before the first node that kept a trace.
    Upstream,
    /// On the primary, until a majority of the voters has synced it.
    Commit,
    /// Sorting it into a decoder's commit log.
    Decode,
    /// Writing it to a replica's commit log.
    Log,
    /// Reading it back, and waiting for room on the link.
    Send,
    Link,
    /// Behind the commit of a large transaction whose rows had not all arrived, or were not all staged.
    Staging,
    Apply,
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub stage: Stage,
    /// The node's address, and for a link that of its sender. `None` is the replica itself.
    pub node: Option<String>,
    pub seconds: f64,
}

/// A time in which a node's whole process stood still. It is part of some span, and not in addition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    /// `None` is the replica itself.
    pub node: Option<String>,
    pub seconds: f64,
}

/// One heartbeat's way to a replica's readers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommitPath {
    pub position: Lsn,
    /// By the primary's clock.
    pub logged: Timestamp,
    /// The sum of the spans.
    pub seconds: f64,
    pub spans: Vec<Span>,
    pub stalls: Vec<Stall>,
}

impl fmt::Display for CommitPath {
    /// Names the longest spans first, and leaves out those that are under a fiftieth of the whole.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a commit took {:.0} ms to become visible", self.seconds * 1e3)?;
        let mut spans = Vec::from_iter(self.spans.iter().filter(|span| span.seconds >= self.seconds / 50.0));
        spans.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        for (index, Span { stage, node, seconds }) in spans.into_iter().enumerate() {
            write!(f, "{} {stage} {:.0} ms", if index == 0 { ":" } else { "," }, seconds * 1e3)?;
            if let Some(node) = node {
                write!(f, " {} {node}", if *stage == Stage::Link { "from" } else { "at" })?;
            }
        }
        self.stalls.iter().try_for_each(|Stall { node, seconds }| {
            write!(f, "; {} stood still for {:.0} ms", node.as_deref().unwrap_or("this process"), seconds * 1e3)
        })
    }
}

/// What a replica has learned from the traces since it was first ready.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CommitTimes {
    pub traced: u64,
    /// The sums over all of those.
    pub stage_seconds: BTreeMap<Stage, f64>,
    /// How many took much longer than is usual here.
    pub slow: u64,
    /// The worst of each of the last runs of slow ones, oldest first.
    pub slowest: Vec<CommitPath>,
}
