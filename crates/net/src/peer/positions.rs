//! Asks another node for the primary's position, over a link that is kept for the next question.
//!
//! Each client's `WAIT FOR LSN` costs a question. A new connection would add a handshake to each,
//! and a thousand of those a second would use up the machine's ports.

use std::time::Duration;

use freshet_env::Env;
use freshet_types::{DatabaseId, Tip};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Broken, Link, Message, Reach, Request, STALE_AFTER, WhileBehind, dial, welcomed};

/// An asker uses a link again for this long after an answer. The other node waits twice as long.
pub(super) const KEPT_FOR: Duration = Duration::from_secs(1);
const KEPT_MAX: usize = 4;

/// One node's idle links to those that it asks.
#[derive(Default)]
pub struct PositionAsker {
    /// The one that was used last is last.
    kept: Mutex<Vec<Kept>>,
}

struct Kept {
    address: String,
    link: Link,
    since: Instant,
}

/// The fields of a [`Request::Position`], and the database that it is about.
#[derive(Clone, Copy)]
pub struct Question {
    pub database: DatabaseId,
    pub tip: Tip,
    /// How many more times it may be passed on.
    pub hops: u8,
    pub reach: Reach,
}

impl PositionAsker {
    /// The primary's committed position, at some moment after this call began. Any node passes the
    /// question on towards the primary. [`Broken::Forked`] if the primary's log lacks the `tip`.
    pub async fn ask(
        &self,
        env: &Env,
        address: &str,
        Question { database, tip, hops, reach }: Question,
        mut while_behind: WhileBehind<'_>,
    ) -> Result<Tip, Broken> {
        let hops =
            hops.checked_sub(1).ok_or_else(|| Broken::Peer("the upstreams form a loop with no primary".into()))?;
        let mut link = self.put(env, address, database, Request::Position { tip, hops, reach }).await?;
        loop {
            match (link.receiver.receive(2 * STALE_AFTER).await?, &mut while_behind) {
                (Message::Tip(position), _) => {
                    self.keep(address, link);
                    return Ok(position);
                }
                (Message::Ping, WhileBehind::GiveUp) => return Err(Broken::behind_the_source()),
                (Message::Ping, WhileBehind::Wait(note)) => note(),
                (Message::Ping, WhileBehind::Relay(asker)) => asker.send(&Message::Ping).await?,
                (other, _) => return Err(Broken::unexpected(&other)),
            }
        }
    }

    /// Returns a link on which the request has been welcomed.
    async fn put(&self, env: &Env, address: &str, database: DatabaseId, request: Request) -> Result<Link, Broken> {
        if let Some(mut link) = self.take(address) {
            let (began, hello) =
                (Instant::now(), Message::Hello { database: Some(database), request: request.clone() });
            let again = async move {
                link.sender.send(&hello).await?;
                welcomed(link).await
            };
            match again.await {
                Ok((link, _)) => return Ok(link),
                // A new connection would meet the same silence, and double the wait.
                Err(silence) if began.elapsed() >= STALE_AFTER => return Err(silence),
                // The node may have restarted.
                Err(_) => {}
            }
        }
        Ok(dial(env, address, Some(database), request).await?.0)
    }

    fn take(&self, address: &str) -> Option<Link> {
        let mut kept = self.kept.lock();
        kept.retain(|it| it.since.elapsed() < KEPT_FOR);
        let place = kept.iter().rposition(|it| it.address == address)?;
        Some(kept.remove(place).link)
    }

    fn keep(&self, address: &str, link: Link) {
        let mut kept = self.kept.lock();
        if kept.len() == KEPT_MAX {
            kept.remove(0);
        }
        kept.push(Kept { address: address.to_owned(), link, since: Instant::now() });
    }
}
