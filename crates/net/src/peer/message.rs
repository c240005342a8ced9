//! Everything that one node can say to another. Variants are only ever added at the end, each with a
//! sample in `crates/freshet/tests/samples`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use freshet_types::{DatabaseId, Frame, Lsn, Table, Xid};
use serde::{Deserialize, Serialize};

use super::partner::{PartnerReply, PartnerRequest};
use super::payload::{Holdings, Manifest, ProgressReport, Sum, Summed};
use super::{Fence, Incarnation, Standing};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The primary's log, from where a decoder needs it, or else from the oldest that it keeps.
    Wal(Option<WalReader>),
    /// The commit lane. `follower` is the peer address of the replica that asks.
    Commits {
        after: Lsn,
        follower: String,
    },
    /// The bulk lane.
    Spools(Holdings),
    /// The primary's durable position, now.
    Position {
        hops: u8,
    },
    /// A copy of the nearest store.
    BaseBackup,
    /// Checksums of the node's own store, for `freshet verify`.
    Verify,
    /// A copy of any store, however stale, for a primary that has lost its own.
    Salvage,
    /// A decoder's [`Standing`], once it has been offered the fence, if there is one.
    Fence(Option<Fence>),
    /// The node that others reach at `address` is to be the primary.
    Promote {
        address: String,
        decoders: Vec<String>,
    },
    /// An upstream's [`ProgressReport`], again and again. `received` is the end of the follower's commit log.
    Watch {
        received: Lsn,
        follower: String,
    },
    /// A replica answers with a ping once its disk holds each of these transactions through that position.
    Vouch(BTreeMap<Xid, Lsn>),
    /// One [`Message::StatusReports`] each way. No role answers this: it is for the process around them.
    StatusReports,
    /// The primary's durable position, once it knows whether this decoder's confirmations count.
    Admission(Incarnation),
    Partner(PartnerRequest),
    /// Has a decoder copy this table from PostgreSQL again. It answers with the tables whose rows it has given up.
    Recopy(String),
}

impl Request {
    /// These may be put to a node that belongs to no database yet, and are answered with no welcome.
    pub(super) fn is_call(&self) -> bool {
        matches!(
            self,
            Request::Fence(_)
                | Request::Promote { .. }
                | Request::StatusReports
                | Request::Partner(PartnerRequest::State)
        )
    }

    /// The answers to these may need more of a long link than one connection can use.
    pub(super) fn is_striped(&self) -> bool {
        matches!(
            self,
            Request::Wal(_) | Request::Commits { .. } | Request::Spools(_) | Request::BaseBackup | Request::Salvage
        )
    }
}

/// A decoder that asks for the primary's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WalReader {
    pub after: Lsn,
    /// The end of its commit log. It reads what lies before only for the sake of open transactions.
    pub received: Lsn,
    pub incarnation: Incarnation,
    pub fence: Option<Fence>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    TooOld(String),
    Other(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Hello {
        database: Option<DatabaseId>,
        request: Request,
    },
    Welcome {
        database: DatabaseId,
    },
    /// The last message on a connection.
    Refused(Refusal),
    Ping,
    /// Of the WAL or the commit log.
    Frame(Frame),
    /// Its payload goes on from that of the pieces before it, if there were any.
    Chunk {
        xid: Xid,
        frame: Frame,
    },
    /// One more piece or chunk has been taken off the bulk lane.
    Receipt,
    /// The answer to [`Request::Position`]; from a decoder, how far it has room for more; on a watch, how far
    /// the follower's disk holds the database.
    Position(Lsn),
    Manifest(Manifest),
    /// The next bytes of a chunk, or of a base backup's files in the manifest's order.
    Piece(Bytes),
    VerifyAt(Lsn),
    Tables(Vec<Table>),
    Sum(Sum),
    Summed(Summed),
    /// From a decoder: every commit through here is synced on its disk.
    Confirmed(Lsn),
    Standing(Standing),
    /// What a promotion is waiting for.
    Progress(String),
    /// As `Confirmed`, but it lacks early changes of the transactions that committed at these positions.
    ConfirmedExcept {
        through: Lsn,
        commits: Vec<Lsn>,
    },
    /// Nodes' statuses, packed. A caller that wants the whole cluster's says how long it will wait.
    StatusReports {
        packed: Bytes,
        patience: Option<Duration>,
    },
    ProgressReport(ProgressReport),
    /// Comes first on each connection of a bundle. The hello follows, on the stream that they make.
    Stripe(Stripe),
    Partner(PartnerReply),
}

impl Message {
    pub fn name(&self) -> &'static str {
        match self {
            Message::Hello { .. } => "a hello",
            Message::Welcome { .. } => "a welcome",
            Message::Refused(_) => "a refusal",
            Message::Ping => "a ping",
            Message::Frame(_) => "a frame",
            Message::Chunk { .. } => "a chunk",
            Message::Receipt => "a receipt",
            Message::Position(_) => "a position",
            Message::Manifest(_) => "a manifest",
            Message::Piece(_) => "a piece",
            Message::VerifyAt(_) => "a commit to verify",
            Message::Tables(_) => "a list of tables",
            Message::Sum(_) => "a range to sum",
            Message::Summed(_) => "a checksum",
            Message::Confirmed(_) | Message::ConfirmedExcept { .. } => "a confirmation",
            Message::Standing(_) => "a decoder's standing",
            Message::StatusReports { .. } => "nodes' statuses",
            Message::Progress(_) => "a report of progress",
            Message::ProgressReport(_) => "a progress report",
            Message::Stripe(_) => "a stripe",
            Message::Partner(_) => "a decoder's answer to its partner",
        }
    }
}

/// A connection's place in its bundle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stripe {
    pub(super) bundle: u64,
    pub(super) index: u8,
    pub(super) count: u8,
}
