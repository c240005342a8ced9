//! Everything that one node can say to another. Variants are only ever added at the end.

use bytes::Bytes;
use freshet_types::{DatabaseId, Frame, Lsn, Table, Xid};
use serde::{Deserialize, Serialize};

use crate::Holdings;
use crate::seed::Manifest;
use crate::verify::{Sum, Summed};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The primary's durable log after a position, or from the oldest that it keeps.
    Wal { after: Option<Lsn> },
    /// The commit lane.
    Commits { after: Lsn },
    /// The bulk lane.
    Spools(Holdings),
    /// The primary's durable position, now.
    Position { hops: u8 },
    /// A copy of the nearest store.
    Seed,
    /// Checksums of the node's own store: see [`crate::verify`].
    Verify,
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
    /// The answer to [`Request::Position`]; from a decoder, how far it has room for more.
    Position(Lsn),
    Manifest(Manifest),
    /// The next bytes of a chunk, or of a seed's files in the manifest's order.
    Piece(Bytes),
    VerifyAt(Lsn),
    Tables(Vec<Table>),
    Sum(Sum),
    Summed(Summed),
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
        }
    }
}
