//! Keeps a standby decoder's [checkpoint of the catalog](crate::checkpoints) as recent as its partner's.
//!
//! Checkpoints travel on a link of their own, and not in the stream: replicas have no use for them,
//! and no commit should queue behind one. Only the pieces that the standby lacks are sent.

use std::collections::BTreeSet;
use std::convert::Infallible;

use freshet_env::{Env, Priority, Task};
use freshet_net::peer::{
    self, Broken, Link, Message, PING_INTERVAL, PartnerReply, PartnerRequest, RETRY_PAUSE, Request, SILENCE_MAX,
};
use freshet_types::{DatabaseId, Format};
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::Node;
use crate::Interruption;
use crate::checkpoints::{Checkpoints, Head, PieceName};

impl Node {
    /// Answers [`PartnerRequest::Checkpoints`], until the link breaks. The partner has the `held` pieces.
    pub(super) async fn send_checkpoints(&self, held: Vec<PieceName>, link: &mut Link) -> Result<(), Broken> {
        let (env, checkpoints) = (&self.shell.env, &self.status.checkpoints);
        let (mut held, mut latest) = (BTreeSet::from_iter(held), checkpoints.watch_latest());
        loop {
            let head = latest.borrow_and_update().clone();
            if let Some(head) = head {
                for name in &head.pieces {
                    // One that is gone has made way for a later checkpoint.
                    if !held.contains(name)
                        && let Ok(piece) = checkpoints.read_piece(env, name)
                    {
                        link.sender.send(&Message::Partner(PartnerReply::CheckpointPiece(piece))).await?;
                        held.insert(name.clone());
                    }
                }
                if head.pieces.iter().all(|name| held.contains(name)) {
                    let encoded = Format::NEW.encode(&*head).into();
                    link.sender.send(&Message::Partner(PartnerReply::CheckpointHead(encoded))).await?;
                    held = head.pieces.iter().cloned().collect();
                }
            }
            while timeout(PING_INTERVAL, latest.changed()).await.is_err() {
                link.sender.send(&Message::Ping).await?;
            }
        }
    }

    /// Stores the partner's checkpoints for as long as the task is kept.
    pub(super) fn fetch_checkpoints(&self, partner: &str, database: DatabaseId) -> Task {
        let (env, status, partner) = (self.shell.env.clone(), self.status.clone(), partner.to_owned());
        self.shell.env.spawn("checkpoints", Priority::Normal, async move {
            loop {
                let Err(why) = fetch(&env, &status.checkpoints, &partner, database).await;
                debug!("cannot fetch the checkpoint of the catalog from {partner}: {why}");
                sleep(RETRY_PAUSE).await;
            }
        })
    }
}

async fn fetch(
    env: &Env,
    checkpoints: &Checkpoints,
    partner: &str,
    database: DatabaseId,
) -> Result<Infallible, Broken> {
    env.room.wait().await;
    let request = Request::Partner(PartnerRequest::Checkpoints { held: checkpoints.held().into_iter().collect() });
    let (mut link, _) = peer::dial(env, partner, Some(database), request).await?;
    let broken = |why: Interruption| Broken::Peer(why.to_string());
    loop {
        match link.receiver.receive(SILENCE_MAX).await? {
            Message::Partner(PartnerReply::CheckpointPiece(piece)) => {
                checkpoints.add_piece(env, piece).map_err(broken)?
            }
            Message::Partner(PartnerReply::CheckpointHead(encoded)) => {
                let head: Head = Format::NEW.decode(&encoded).ok_or(Broken::Peer("its head does not decode".into()))?;
                checkpoints.await_stream(&head.place).await;
                checkpoints.add_head(env, head).map_err(broken)?;
            }
            Message::Ping => {}
            other => return Err(Broken::unexpected(&other)),
        }
    }
}
