//! How a PostgreSQL decoder with no stream gets the start of one, from its partner or from a replica.

use bytes::Bytes;
use freshet_env::Env;
use freshet_net::peer::{Broken, Link, Message, PartnerReply, PartnerRequest, Request, SILENCE_MAX, dial};
use freshet_types::{DatabaseId, Lsn, RecoveryPoint};

const PIECE_BYTES: usize = 1 << 20;
const CATALOG_BYTES_MAX: usize = 1 << 30;

/// A place from which the giver can serve its stream, and the decoder's catalog at a later one.
pub struct StreamStart {
    pub point: RecoveryPoint,
    pub catalog_at: Lsn,
    pub catalog: Bytes,
}

impl StreamStart {
    /// Answers [`PartnerRequest::Start`].
    pub async fn send(self, link: &mut Link) -> Result<(), Broken> {
        let StreamStart { point: oldest, catalog_at, mut catalog } = self;
        while catalog.len() > PIECE_BYTES {
            link.sender.send(&Message::Partner(PartnerReply::CatalogPiece(catalog.split_to(PIECE_BYTES)))).await?;
        }
        link.sender.send(&Message::Partner(PartnerReply::Start { oldest, catalog_at, catalog })).await
    }

    /// Asks the node at `address`, and also returns the database that its stream is of.
    pub async fn request(
        env: &Env,
        address: &str,
        database: Option<DatabaseId>,
    ) -> Result<(StreamStart, DatabaseId), Broken> {
        let (mut link, database) = dial(env, address, database, Request::Partner(PartnerRequest::Start)).await?;
        let mut pieces = Vec::new();
        loop {
            match link.receiver.receive(SILENCE_MAX).await? {
                Message::Partner(PartnerReply::CatalogPiece(piece)) if pieces.len() < CATALOG_BYTES_MAX => {
                    pieces.extend_from_slice(&piece)
                }
                Message::Partner(PartnerReply::Start { oldest: point, catalog_at, catalog }) => {
                    pieces.extend_from_slice(&catalog);
                    return Ok((StreamStart { point, catalog_at, catalog: pieces.into() }, database));
                }
                other => return Err(Broken::unexpected(&other)),
            }
        }
    }
}
