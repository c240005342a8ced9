//! The two directions of a client's socket, as messages.
//!
//! Replies gather for as long as there is input to work on. They leave when the session has to wait,
//! for input or in a statement, so a pipelined transaction costs one read and one write.

mod bind;
mod inbox;
mod outbox;
mod replies;
mod requests;

use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

pub use bind::Bind;
use freshet_env::Connection;
use freshet_sql::interrupt::Interrupt;
use freshet_sql::memory::{Backlogs, Memory};
use freshet_types::{SqlError, SqlResult, SqlState};
use futures::FutureExt;
use inbox::Inbox;
pub use replies::{Replies, Severity, put_message};
pub use requests::{MESSAGE_BYTES_MAX, Request, Requests};

pub struct Client {
    pub requests: Requests,
    pub replies: Replies,
}

impl Client {
    pub fn new(socket: Connection, memory: Arc<Memory>, backlogs: Arc<Backlogs>, send_timeout: Duration) -> Client {
        let (reader, writer) = tokio::io::split(socket);
        Client {
            requests: Requests::new(Inbox::new(reader, backlogs), memory),
            replies: Replies::new(writer, send_timeout),
        }
    }

    /// Waits for more input, and meanwhile sends the replies. Input does not wait for them: what it
    /// commits can still share their sync.
    pub async fn exchange(&mut self) -> SqlResult<()> {
        tokio::select! {
            biased;
            Err(error) = self.replies.flush_meanwhile() => Err(error),
            outcome = self.requests.read() => outcome,
        }
    }
}

/// Runs a statement's work until it ends, it is interrupted, or its client vanishes. While it waits,
/// earlier replies leave: the client may need them to end the wait. The work is pinned by the caller since it
/// is large, and would otherwise be copied twice.
pub async fn attend<T>(
    requests: &mut Requests,
    replies: &Replies,
    interrupt: &Interrupt,
    work: Pin<&mut impl Future<Output = SqlResult<T>>>,
) -> SqlResult<T> {
    interrupt.check()?;
    tokio::select! {
        biased;
        outcome = AssertUnwindSafe(work).catch_unwind() => outcome.unwrap_or_else(|_| Err(panicked())),
        error = interrupt.raised() => Err(error),
        error = requests.closed() => Err(error),
        Err(error) = replies.flush_meanwhile() => Err(error),
    }
}

fn panicked() -> SqlError {
    SqlError::new(SqlState::INTERNAL_ERROR, "the statement met a bug in Freshet, and was rolled back")
        .with_hint("The node's log has the details; please report them.")
}

fn connection_lost(cause: impl std::fmt::Display) -> SqlError {
    SqlError::new(SqlState::CONNECTION_FAILURE, format!("connection lost: {cause}"))
}

pub fn protocol_violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}
