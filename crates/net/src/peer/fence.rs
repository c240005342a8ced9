//! What a primary and its decoders say to each other about who the primary is.

use std::fmt;
use std::time::Duration;

use freshet_types::{DatabaseId, Epoch, Lsn};
use serde::{Deserialize, Serialize};

/// The node that may be the primary. Only a promotion changes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// The database's first primary, which each decoder knows by its own `--source`.
    Founder,
    Promoted {
        since: Epoch,
        address: String,
    },
}

impl Owner {
    /// Of two owners, the later has deposed the other.
    pub fn since(&self) -> Epoch {
        match self {
            Owner::Founder => Epoch(0),
            Owner::Promoted { since, .. } => *since,
        }
    }

    pub fn address(&self) -> Option<&String> {
        match self {
            Owner::Founder => None,
            Owner::Promoted { address, .. } => Some(address),
        }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.address() {
            None => f.write_str("the first primary"),
            Some(address) => write!(f, "the node at {address}"),
        }
    }
}

/// A decoder's promise to take nothing more from any earlier epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    pub owner: Owner,
}

impl Fence {
    pub fn supersedes(&self, earlier: &Fence) -> bool {
        self.epoch > earlier.epoch && (self.owner == earlier.owner || self.owner.since() > earlier.owner.since())
    }
}

/// Drawn anew at each start of a decoder, whose disk may be another since the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// What a decoder has promised, and what it holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub incarnation: Incarnation,
    pub fence: Option<Fence>,
    /// `None` if it is empty.
    pub database: Option<DatabaseId>,
    /// The end of its commit log.
    pub position: Lsn,
    /// How long this incarnation has been listening.
    pub age: Duration,
    /// The furthest of the replicas that have called on it lately.
    pub witness: Option<Witness>,
}

/// A replica's word that the log goes at least so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Witness {
    pub address: String,
    pub received: Lsn,
}
