//! The one batch of replies that is waiting for the log, and then for the socket.
//!
//! Waking a thread costs more than a small transaction's statements do. So a session is not woken to
//! send its replies: the thread that finds the log durable writes them, as a [`Courier`], and the session
//! sleeps on until its client says more. The courier never blocks. Whatever it cannot do at once, it
//! wakes the session for.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use freshet_env::Connection;
use freshet_types::database::Database;
use freshet_types::{Lsn, SqlResult};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, WriteHalf};
use tokio::time::{Sleep, sleep};

use super::connection_lost;

/// A longer batch would hold up the courier's other deliveries.
const COURIER_BYTES_MAX: usize = 8 << 10;

#[derive(Default)]
pub struct Batch {
    pub bytes: Vec<u8>,
    pub rests_on: Lsn,
}

pub struct Outbox {
    sending: Mutex<Sending>,
    session: AtomicWaker,
    send_timeout: Duration,
}

struct Sending {
    batch: Batch,
    written: usize,
    durable: Lsn,
    /// Ends when the batch may leave.
    wait: Option<BoxFuture<'static, SqlResult<()>>>,
    /// The session has something to do once the batch has left.
    awaited: bool,
    /// Runs from when the socket last refused a byte, until it takes one.
    stall: Option<Pin<Box<Sleep>>>,
    socket: WriteHalf<Connection>,
    /// From the login on. Nothing before that rests on the log.
    database: Option<Arc<dyn Database>>,
    courier: Waker,
}

impl Outbox {
    pub fn new(socket: WriteHalf<Connection>, send_timeout: Duration) -> Arc<Outbox> {
        Arc::new_cyclic(|outbox| {
            let (batch, courier) = (Batch::default(), Arc::new(Courier(outbox.clone())).into());
            let sending = Sending {
                batch,
                written: 0,
                durable: Lsn::ZERO,
                wait: None,
                awaited: false,
                stall: None,
                socket,
                database: None,
                courier,
            };
            Outbox { sending: Mutex::new(sending), session: AtomicWaker::new(), send_timeout }
        })
    }

    pub fn bind(&self, database: Arc<dyn Database>) {
        let earlier = self.sending.lock().database.replace(database);
        assert!(earlier.is_none(), "a position means something only in one database");
    }

    /// Sends batches until `refill`, which is given one that has left, empties it. The caller is woken when
    /// a batch leaves only if `is_awaited`, which is asked once that batch is in place.
    pub fn poll_send(
        &self,
        cx: &mut Context,
        mut refill: impl FnMut(&mut Batch),
        is_awaited: impl Fn() -> bool,
    ) -> Poll<SqlResult<()>> {
        self.session.register(cx.waker());
        let sending = &mut *self.sending.lock();
        loop {
            if sending.written == sending.batch.bytes.len() {
                refill(&mut sending.batch);
                (sending.written, sending.awaited) = (0, false);
            }
            let is_last = sending.batch.bytes.is_empty();
            sending.awaited |= !is_last && is_awaited();
            match if is_last { sending.poll_socket(cx) } else { sending.poll_batch(cx) }? {
                Poll::Ready(()) if is_last => return Poll::Ready(Ok(())),
                Poll::Ready(()) => {}
                Poll::Pending if sending.wait.is_some() => return Poll::Pending,
                Poll::Pending => {
                    sending.keep_only_unwritten();
                    let stall = sending.stall.get_or_insert_with(|| Box::pin(sleep(self.send_timeout)));
                    return stall.poll_unpin(cx).map(|()| Err(connection_lost("the client has stopped reading")));
                }
            }
        }
    }

    #[cfg(test)]
    pub fn capacity(&self) -> usize {
        self.sending.lock().batch.bytes.capacity()
    }

    pub fn poll_close(&self, cx: &mut Context) -> Poll<SqlResult<()>> {
        Pin::new(&mut self.sending.lock().socket).poll_shutdown(cx).map_err(connection_lost)
    }
}

impl Sending {
    /// The log wakes the courier, and the socket wakes `cx`. An error is met again by the next call.
    fn poll_batch(&mut self, cx: &mut Context) -> Poll<SqlResult<()>> {
        if self.batch.rests_on > self.durable {
            let wait = self.wait.get_or_insert_with(|| {
                let (database, lsn) =
                    (self.database.clone().expect("statements follow the login"), self.batch.rests_on);
                Box::pin(async move { database.durable(lsn).await })
            });
            let outcome = ready!(wait.poll_unpin(&mut Context::from_waker(&self.courier)));
            // The log is not asked twice about a commit that it has left in doubt.
            self.wait = outcome.as_ref().err().map(|error| std::future::ready(Err(error.clone())).boxed());
            outcome.map_err(connection_lost)?;
            self.durable = self.batch.rests_on;
        }
        self.poll_socket(cx)
    }

    fn poll_socket(&mut self, cx: &mut Context) -> Poll<SqlResult<()>> {
        while self.written < self.batch.bytes.len() {
            let rest = &self.batch.bytes[self.written..];
            match ready!(Pin::new(&mut self.socket).poll_write(cx, rest)).map_err(connection_lost)? {
                0 => return Poll::Ready(Err(connection_lost("the client has gone"))),
                count => (self.written, self.stall) = (self.written + count, None),
            }
        }
        ready!(Pin::new(&mut self.socket).poll_flush(cx)).map_err(connection_lost)?;
        self.stall = None;
        Poll::Ready(Ok(()))
    }

    /// Frees what the batch no longer needs, since its client may never read on.
    fn keep_only_unwritten(&mut self) {
        // A long row stalls many times, and must not be moved at each.
        if self.written >= self.batch.bytes.len() / 2 {
            self.batch.bytes.drain(..std::mem::take(&mut self.written));
        }
        self.batch.bytes.shrink_to_fit();
    }

    /// Returns whether the session may sleep on.
    fn deliver(&mut self) -> bool {
        if self.wait.is_none() || self.batch.bytes.len() > COURIER_BYTES_MAX {
            return false;
        }
        let sent = tokio::task::unconstrained(poll_fn(|cx| self.poll_batch(cx))).now_or_never();
        matches!(sent, Some(Ok(()))) && !self.awaited
    }
}

struct Courier(Weak<Outbox>);

impl Wake for Courier {
    fn wake(self: Arc<Self>) {
        let Some(outbox) = self.0.upgrade() else { return };
        if !outbox.sending.try_lock().is_some_and(|mut sending| sending.deliver()) {
            outbox.session.wake();
        }
    }
}
