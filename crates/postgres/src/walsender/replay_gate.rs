//! A standby sends the WAL that it has received, however little of that it has replayed. This holds the rest back.
//!
//! Invariant: the translator gets no byte that the standby has yet to replay. So, as on a primary, a query
//! sees every commit in the stream, and the stream never has what a promotion at a recovery target leaves out.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use freshet_types::Lsn;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::connection::Connection;
use crate::{Interruption, Result};

/// Of an XLogData message: its kind, where its WAL starts, where the server's ends, and the time.
const HEADER_BYTES: usize = 25;
/// Between two questions to a standby that has replayed nothing more. It doubles.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(50);

pub(super) struct ReplayGate {
    replayed: watch::Receiver<Lsn>,
    /// The end of the last message that has had to wait.
    wanted: watch::Sender<Lsn>,
    /// That message, or its rest, with where its WAL starts.
    held: Option<(Lsn, Bytes)>,
}

impl ReplayGate {
    /// The future must run beside the gate. It asks the standby through `sql`, and ends once that has been promoted.
    pub fn new(sql: Connection) -> (ReplayGate, impl Future<Output = Result<Infallible>>) {
        let ((tell, replayed), (wanted, wishes)) = (watch::channel(Lsn::ZERO), watch::channel(Lsn::ZERO));
        (ReplayGate { replayed, wanted, held: None }, watch_replay(sql, wishes, tell))
    }

    pub fn is_holding(&self) -> bool {
        self.held.is_some()
    }

    /// Returns the message, unless it must wait. No other may be offered while one does.
    pub fn admit(&mut self, message: Bytes) -> Option<Bytes> {
        let Some(header @ [b'w', ..]) = message.first_chunk::<HEADER_BYTES>() else { return Some(message) };
        let start = Lsn(u64::from_be_bytes(*header[1..].first_chunk().expect("the header is longer")));
        let end = start + (message.len() - HEADER_BYTES) as u64;
        if end <= *self.replayed.borrow() {
            return Some(message);
        }
        self.wanted.send_replace(end);
        self.held = Some((start, message));
        None
    }

    /// As much of the held message as has been replayed, once any has. Loses nothing if it is cancelled.
    pub async fn release(&mut self) -> Bytes {
        let (start, message) = self.held.clone().expect("a message is held");
        let Ok(replayed) = self.replayed.wait_for(|&replayed| replayed > start).await.map(|it| *it) else {
            return std::future::pending().await;
        };
        let cut = message.len().min(HEADER_BYTES.saturating_add((replayed - start) as usize));
        let rest = || [b"w", &replayed.0.to_be_bytes()[..], &message[9..HEADER_BYTES], &message[cut..]].concat();
        self.held = (cut < message.len()).then(|| (replayed, rest().into()));
        message.slice(..cut)
    }
}

async fn watch_replay(
    mut sql: Connection,
    mut wanted: watch::Receiver<Lsn>,
    replayed: watch::Sender<Lsn>,
) -> Result<Infallible> {
    let (mut known, mut pause) = (Lsn::ZERO, PAUSE_MIN);
    while wanted.wait_for(|&wanted| wanted > known).await.is_ok() {
        let answer: Option<String> =
            sql.ask("SELECT to_json(pg_last_wal_replay_lsn()) WHERE pg_is_in_recovery()").await?;
        known = answer.ok_or_else(|| Interruption::Reconnect("it has been promoted".into()))?.parse()?;
        pause = if replayed.send_replace(known) == known { (pause * 2).min(PAUSE_MAX) } else { PAUSE_MIN };
        sleep(pause).await;
    }
    std::future::pending().await
}
