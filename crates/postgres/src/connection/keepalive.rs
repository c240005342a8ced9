//! Keeps a connection from falling silent between its queries.
//!
//! A proxy such as HAProxy closes a connection that has carried no byte for a while, whatever TCP's
//! keepalives do. Some of ours wait hours for their next query, and hold a snapshot or a lock.
//!
//! So a task sends `Sync` on a resting connection, and reads the `ReadyForQuery` that answers it.
//! That is no statement: `PostgresMain` leaves the transaction as it is, and a replication
//! connection keeps the snapshot that it has exported, which any command would end. It also restarts
//! `idle_in_transaction_session_timeout`, so the server still hangs up once we are paused.
//!
//! Invariant: the task has the socket only from a `ReadyForQuery` until its owner's next use.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::BytesMut;
use freshet_net::sql_client::Socket;
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::{Interruption, Result};

/// A resting connection is silent for less than twice this long.
const PERIOD: Duration = Duration::from_secs(1);

/// A connection's socket, which a task keeps busy while its owner does not.
pub(super) struct KeptAlive {
    line: Arc<Mutex<Line>>,
    /// `None` while the connection rests.
    in_use: Option<OwnedMutexGuard<Line>>,
    /// Empty until the first rest. Dropping it ends the task.
    pinger: JoinSet<()>,
}

struct Line {
    /// `None` once it has been closed, or a ping has failed.
    socket: Option<Box<dyn Socket>>,
    resting_since: Instant,
}

impl KeptAlive {
    pub fn new(socket: Box<dyn Socket>) -> KeptAlive {
        let line = Arc::new(Mutex::new(Line { socket: Some(socket), resting_since: Instant::now() }));
        KeptAlive { line, in_use: None, pinger: JoinSet::new() }
    }

    /// The socket, which is the caller's until [`KeptAlive::rest`]. It waits for a ping that is under way.
    pub async fn take(&mut self) -> Result<&mut Box<dyn Socket>> {
        if self.in_use.is_none() {
            self.in_use = Some(self.line.clone().lock_owned().await);
        }
        let socket = self.in_use.as_mut().and_then(|line| line.socket.as_mut());
        socket.ok_or_else(|| Interruption::Reconnect("it has closed the connection".into()))
    }

    /// Closes the socket, unless a ping has it. That goes when this is dropped.
    pub fn close(&mut self) {
        if let Some(line) = &mut self.in_use {
            line.socket = None;
        }
    }

    /// Lets pings begin. The server must be ready for a query, and all that it has sent must have been read.
    pub fn rest(&mut self) {
        if let Some(mut line) = self.in_use.take() {
            line.resting_since = Instant::now();
        }
        if self.pinger.is_empty() {
            self.pinger.spawn(keep_pinging(Arc::downgrade(&self.line)));
        }
    }
}

/// The reference is weak so that the socket closes as soon as its owner drops it.
async fn keep_pinging(line: Weak<Mutex<Line>>) {
    loop {
        sleep(PERIOD).await;
        let Some(line) = line.upgrade() else { return };
        if let Ok(mut line) = line.try_lock_owned()
            && line.resting_since.elapsed() >= PERIOD
            && let Some(mut socket) = line.socket.take()
            && ping(&mut socket).await.is_ok()
        {
            line.socket = Some(socket);
        }
    }
}

/// Reads no byte beyond the answer. A server that is ending the session sends an error, and then closes.
async fn ping(socket: &mut Box<dyn Socket>) -> io::Result<()> {
    let mut sync = BytesMut::new();
    frontend::sync(&mut sync);
    socket.write_all(&sync).await?;
    socket.flush().await?;
    loop {
        let (tag, length) = (socket.read_u8().await?, socket.read_u32().await?);
        let mut body = (&mut *socket).take(u64::from(length).saturating_sub(4));
        tokio::io::copy(&mut body, &mut tokio::io::sink()).await?;
        if tag == b'Z' {
            return Ok(());
        }
    }
}
