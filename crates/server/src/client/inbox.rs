//! The bytes from a client, some of which may be waiting in a file.
//!
//! Invariant: they come in the order of the file, of those that it refused, and of the socket.
//!
//! A client's `tcp_user_timeout` ends a connection whose window stays closed, though the node is healthy. So a session
//! that cannot use its input yet still takes enough of it to open the window, several times a second. A file has no name,
//! and goes when it has been read.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use freshet_env::Connection;
use freshet_sql::memory::{Backlog, Backlogs};
use freshet_types::{SqlError, SqlResult};
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf, ReadHalf};
use tokio::time::{Instant, sleep_until};

use super::connection_lost;

const READ_BYTES: usize = 8 << 10;
const CHUNK_BYTES: usize = 32 << 10;
/// Linux opens a window once a sixteenth of the socket's buffer is free.
const ROUND_BYTES: usize = 512 << 10;
const ROUND: Duration = Duration::from_millis(250);

pub struct Inbox {
    socket: ReadHalf<Connection>,
    backlogs: Arc<Backlogs>,
    backlog: Option<Backlog>,
    refused: Vec<u8>,
    /// When the next round is, and how much has been taken from the socket since the last.
    round: (Instant, usize),
}

impl Inbox {
    pub fn new(socket: ReadHalf<Connection>, backlogs: Arc<Backlogs>) -> Inbox {
        Inbox { socket, backlogs, backlog: None, refused: Vec::new(), round: (Instant::now(), 0) }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog.as_ref().map_or(0, Backlog::unread_bytes) + self.refused.len()
    }

    /// Adds to `buffer`. It waits only if there is no backlog. Safe to cancel, like all that follows.
    pub async fn read(&mut self, buffer: &mut BytesMut) -> SqlResult<()> {
        buffer.reserve(READ_BYTES);
        if self.backlog.is_some() && Instant::now() >= self.round.0 {
            // If the client has gone, what it has sent still comes first.
            let _ = self.take_round();
        }
        if let Some(backlog) = &mut self.backlog {
            let start = buffer.len();
            buffer.resize(buffer.capacity().min(start + backlog.unread_bytes()), 0);
            if let Err(cause) = backlog.read(&mut buffer[start..]) {
                buffer.truncate(start);
                return Err(connection_lost(cause));
            }
            self.backlog.take_if(|backlog| backlog.unread_bytes() == 0);
        } else if !self.refused.is_empty() {
            buffer.extend_from_slice(&std::mem::take(&mut self.refused));
        } else {
            self.round.1 += arrived(self.socket.read_buf(buffer).await)?;
        }
        Ok(())
    }

    /// Has these bytes, which were the last to be read, come again. Returns false if the disk cannot take them.
    pub fn put_back(&mut self, bytes: &[u8]) -> bool {
        self.backlog_bytes() == 0 && self.backlogs.has_room(bytes.len()) && self.append(bytes)
    }

    /// Waits for more, and adds it to the backlog. Returns false at once if the disk cannot take it.
    pub async fn gather(&mut self) -> SqlResult<bool> {
        if !self.refused.is_empty() || !self.backlogs.has_room(CHUNK_BYTES) {
            return Ok(false);
        }
        poll_fn(|cx| {
            let mut chunk = [0; CHUNK_BYTES];
            let mut chunk = ReadBuf::new(&mut chunk);
            let outcome = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut chunk));
            self.round.1 += arrived(outcome.map(|()| chunk.filled().len()))?;
            if !self.append(chunk.filled()) {
                self.refused = chunk.filled().to_vec();
            }
            Poll::Ready(Ok(true))
        })
        .await
    }

    /// Returns only if the client has gone.
    pub async fn keep_open(&mut self) -> SqlError {
        if self.backlog.is_none() && self.round.0 + ROUND < Instant::now() {
            // Most waits are short, and need no file.
            self.round = (Instant::now() + ROUND, 0);
        }
        loop {
            sleep_until(self.round.0).await;
            if let Err(error) = self.take_round() {
                return error;
            }
        }
    }

    fn take_round(&mut self) -> SqlResult<()> {
        self.round.0 = Instant::now() + ROUND;
        while self.round.1 < ROUND_BYTES
            && tokio::task::unconstrained(self.gather()).now_or_never().transpose()? == Some(true)
        {}
        self.round.1 = 0;
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> bool {
        self.backlogs.append(&mut self.backlog, bytes)
    }
}

fn arrived(outcome: std::io::Result<usize>) -> SqlResult<usize> {
    match outcome.map_err(connection_lost)? {
        0 => Err(connection_lost("the client has gone")),
        bytes => Ok(bytes),
    }
}
