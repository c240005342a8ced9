//! What the two decoders of one PostgreSQL slot say to each other.

use bytes::Bytes;
use freshet_types::{Lsn, RecoveryPoint, Tip};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartnerRequest {
    State,
    /// What a decoder with no stream needs to begin one.
    Start,
    /// A commit lane of all that is synced, released or not. The asker answers with the positions that it has synced.
    Fetch {
        after: Tip,
    },
    /// The same, for only as long as the other holds the slot.
    Follow {
        after: Tip,
    },
    /// Its checkpoint of the source's catalog, and each later one. The asker has the pieces with these names.
    Checkpoints {
        held: Vec<String>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PartnerReply {
    /// `received` is the end of its commit log, if it has a stream that another could go on from.
    State { id: u64, is_active: bool, received: Option<Lsn>, timeline: Option<u32> },
    /// The start of its stream, and what it knows of the source's tables at a later position.
    Start { oldest: RecoveryPoint, catalog_at: Lsn, catalog: Bytes },
    /// The first bytes of a catalog that one message cannot hold. `Start` follows the last of these, with the rest.
    CatalogPiece(Bytes),
    /// A piece of the checkpoint whose head is to follow.
    CheckpointPiece(Bytes),
    /// Where a checkpoint stands, and the names of its pieces.
    CheckpointHead(Bytes),
}
