//! Everything that one node can say to another. Variants are only ever added at the end, each with a
//! sample in `tools/e2e/tests/samples`.

use std::time::Duration;

use bytes::Bytes;
use freshet_types::comparison::Verdict;
use freshet_types::{DatabaseId, Frame, History, Lsn, Table, TableId, Tip, Xid};
use serde::{Deserialize, Serialize};

use super::partner::{PartnerReply, PartnerRequest};
use super::payload::{Holdings, Manifest, ProgressReport, Sum, Summed, VoterReport};
use crate::trace::Trace;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// A voter's committed log, from where a decoder needs it, or else from the oldest that it keeps.
    Wal(Option<WalReader>),
    /// A voter's [`VoterReport`], again and again. A decoder that has a stream shows its tip.
    WatchVoter(Option<Tip>),
    /// The commit lane. `follower` is the peer address of the replica that asks, and `tip` the furthest that it holds.
    Commits {
        after: Lsn,
        tip: Tip,
        follower: String,
    },
    /// The bulk lane.
    Spools {
        holdings: Holdings,
        tip: Tip,
    },
    /// The primary's committed position, now, unless its log lacks the asker's tip. A decoder of
    /// PostgreSQL knows it only once it has read that far, and sends [`Message::Ping`] meanwhile.
    Position {
        tip: Tip,
        hops: u8,
        reach: Reach,
    },
    /// A copy of the nearest store.
    BaseBackup,
    /// Checksums of the node's own store, for `freshet verify`.
    Verify,
    /// An upstream's [`ProgressReport`], again and again. `tip` is the furthest that the replica holds.
    Watch {
        follower: String,
        tip: Tip,
    },
    /// One [`Message::StatusReports`] each way. No role answers this: it is for the process around them.
    StatusReports,
    Partner(PartnerRequest),
    /// Has a decoder copy this table from PostgreSQL again. It answers with the tables whose rows it has given up.
    Recopy(String),
    /// From another voter, or from `freshet voters`. What follows is in [`Message::Group`]s.
    Group {
        is_bulk: bool,
    },
    /// A copy of a voter's store, after the place in its WAL from which that must be replayed.
    VoterBaseBackup,
    /// What the stream that has fed a replica kept off it. For a decoder of PostgreSQL that lacks the end of that stream.
    Protections,
    /// [`Message::RoleNames`] in both directions, for as long as the link lasts.
    RoleNames,
    /// A replica's rows of these tables do not [add up](freshet_types::balance). Each node passes this on toward the
    /// active decoder of PostgreSQL, and answers [`Message::Ping`].
    Miscounts {
        tables: Vec<TableId>,
        hops: u8,
    },
    /// How a replica's table [compares](freshet_types::comparison) with the source. It is passed on in the same way.
    Compared {
        verdict: Verdict,
        hops: u8,
    },
}

impl Request {
    /// The furthest that the caller holds of the log, or the node for which it asks.
    pub fn tip(&self) -> Option<Tip> {
        use Request::*;
        match *self {
            Wal(Some(WalReader { tip, .. })) | WatchVoter(Some(tip)) => Some(tip),
            Commits { tip, .. } | Spools { tip, .. } | Position { tip, .. } | Watch { tip, .. } => Some(tip),
            _ => None,
        }
    }

    /// These may be put to a node that belongs to no database yet, and are answered with no welcome.
    pub(super) fn is_call(&self) -> bool {
        matches!(self, Request::StatusReports | Request::Partner(PartnerRequest::State) | Request::Group { .. })
    }

    /// The answers to these may need more of a long link than one connection can use.
    pub(super) fn is_striped(&self) -> bool {
        use Request::*;
        matches!(self, Wal(_) | Commits { .. } | Spools { .. } | BaseBackup | VoterBaseBackup | Group { is_bulk: true })
    }
}

/// Which position is wanted. The first three differ only where the source is a standby of PostgreSQL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// The standby's, beyond which no replica has ever been.
    Source,
    /// That of the standby's primary.
    Primary,
    /// The primary's, unless the decoder's URL names only standbys.
    NamedPrimary,
    /// Only a position from which the log is of the source's present history, however far that has gone since.
    History,
}

/// A decoder that asks for the primary's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WalReader {
    pub after: Lsn,
    /// The end of its commit log. It reads what lies before only for the sake of open transactions.
    pub tip: Tip,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    TooOld(String),
    Forked,
    Other(String),
    Overruled(u32),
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
    /// One more piece or chunk has been taken off the bulk lane. With it comes the end of the follower's commit log,
    /// unless that has no room for more.
    Receipt(Option<Lsn>),
    /// From a decoder: how far it has room for more.
    Position(Lsn),
    /// The answer to [`Request::Position`].
    Tip(Tip),
    /// Comes before a voter's oldest log.
    History(History),
    VoterReport(VoterReport),
    Manifest(Manifest),
    /// The next bytes of a chunk, or of a base backup's files in the manifest's order.
    Piece(Bytes),
    VerifyAt(Lsn),
    Tables(Vec<Table>),
    Sum(Sum),
    Summed(Summed),
    /// Nodes' statuses, packed. A caller that wants the whole cluster's says how long it will wait.
    StatusReports {
        packed: Bytes,
        patience: Option<Duration>,
    },
    ProgressReport(ProgressReport),
    /// Comes first on each connection of a bundle. The hello follows, on the stream that they make.
    Stripe(Stripe),
    Partner(PartnerReply),
    /// What voters say to each other, which the crate `consensus` encodes.
    Group(Bytes),
    /// Comes before the frame that holds its heartbeat.
    Trace(Trace),
    /// On the bulk lane, the pieces so far are set aside until the next chunk is whole.
    Interruption,
    /// Comes before a hello that is meant only for the process with this id.
    Addressee(u64),
    /// As a replica's store has them, at this position.
    Protections {
        at: Lsn,
        row: Bytes,
    },
    /// Behind PostgreSQL, comes before a manifest. The last is that of the node whose manifest it is.
    Timeline(u32),
    /// Names that roles of the PostgreSQL source have, or have had.
    RoleNames(Vec<String>),
}

impl Message {
    pub fn name(&self) -> &'static str {
        match self {
            Message::Hello { .. } => "a hello",
            Message::Welcome { .. } => "a welcome",
            Message::Refused(_) => "a refusal",
            Message::Group(_) => "a voter's message",
            Message::Trace(_) => "a trace",
            Message::Interruption => "an interruption",
            Message::Addressee(_) => "an addressee",
            Message::Protections { .. } => "a stream's protections",
            Message::Timeline(_) => "a timeline",
            Message::RoleNames(_) => "names of roles",
            Message::Ping => "a ping",
            Message::Frame(_) => "a frame",
            Message::Chunk { .. } => "a chunk",
            Message::Receipt(_) => "a receipt",
            Message::Position(_) => "a position",
            Message::Manifest(_) => "a manifest",
            Message::Piece(_) => "a piece",
            Message::VerifyAt(_) => "a commit to verify",
            Message::Tables(_) => "a list of tables",
            Message::Sum(_) => "a range to sum",
            Message::Summed(_) => "a checksum",
            Message::Tip(_) => "the primary's position",
            Message::History(_) => "a history",
            Message::VoterReport(_) => "a voter's report",
            Message::StatusReports { .. } => "nodes' statuses",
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
