//! What a node says about itself, as `/status` serves it and `freshet status` prints it. It holds
//! no row data.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Lsn, Xid};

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
    pub ready: bool,
    /// In plain words, why the node is not ready or is behind.
    pub cause: Option<String>,
    /// Durable on a primary, forwarded on a decoder, visible on a replica.
    pub position: Lsn,
    /// The end of the commit log, which on a replica may be ahead of `position`.
    pub received: Option<Lsn>,
    /// The age of the newest heartbeat that has been passed, by this machine's clock.
    pub lag_seconds: Option<f64>,
    pub upstream: Option<String>,
    pub followers: u64,
    pub seed: Option<SeedStatus>,
    pub memory: MemoryStatus,
    pub disk: DiskStatus,
    /// Transactions on a primary that another's lock has held up for more than a moment.
    pub lock_waits: u64,
    pub open_transactions: Vec<TransactionStatus>,
    pub totals: Totals,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SeedStatus {
    pub copied_bytes: u64,
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MemoryStatus {
    pub budget_bytes: u64,
    pub resident_bytes: u64,
    pub peak_bytes: u64,
    /// Open transactions' changes in a decoder's reorder buffer.
    pub buffered_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskStatus {
    pub retain_bytes: u64,
    /// The WAL or the commit log.
    pub log_bytes: u64,
    pub spool_bytes: u64,
    pub store_bytes: u64,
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
    pub seeds: u64,
    /// Times that the stream was thrown away, to be fetched again.
    pub refills: u64,
}
