//! What sessions hold, and who waits when that would be too much. It all comes out of the queries' budget.
//!
//! | Share | For                                                          | Beyond it                  |
//! |-------|--------------------------------------------------------------|----------------------------|
//! | 5/8   | connections, what they keep by name, and middling statements | refused; statements queue  |
//! | 3/32  | long messages, and the copies that are made of them          | they wait, unread          |
//! | 1/8   | the trees and plans of long statements                       | they wait, unparsed        |
//! | 1/32  | COPY's batches                                               | it loads smaller ones      |
//! | 1/8   | wide stored rows, and the copies that are made of them       | they wait, unread          |
//!
//! What is used of the first is taken from the queries' pool, so analytical queries spill sooner. A statement of ordinary
//! length is part of its connection's cost, and never comes here.
//!
//! A statement that has memory may be waiting for a row lock, whose holder may be waiting for memory. So a session
//! in a transaction does not wait on a queue that has stopped moving: it borrows from the first share, and if that
//! stays full too, its statement fails.

mod queue;
mod reservation;

use std::sync::Arc;
use std::time::Duration;

use freshet_types::{SqlError, SqlResult, SqlState, Value};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use self::queue::Queue;
pub use self::reservation::{ROW_COPIES, RowReservation};
use crate::syntax;

const CONNECTION_BYTES: usize = 24 << 10;
/// A token, and its part of the tree and of the plan.
const TOKEN_BYTES: usize = 400;
/// A message is held as it came, as values, as rows and as changes.
const MESSAGE_COPIES: usize = 4;
const COPY_BATCH_BYTES: usize = 1 << 20;
const ORDINARY_TEXT_BYTES_MAX: usize = 1 << 10;
const MIDDLING_BYTES_MAX: usize = 256 << 10;

const STALL: Duration = Duration::from_millis(200);
const STALLS_MAX: u32 = 50;

/// Bytes that are taken out of the query engine's pool, so that queries do without them.
pub trait Reservation: Send {
    fn size(&self) -> usize;
    fn grow(&mut self, bytes: usize);
    fn shrink(&mut self, bytes: usize);
}

pub struct Memory {
    budget_bytes: usize,
    /// Of the queries' pool.
    held: Mutex<Box<dyn Reservation>>,
    messages: Queue,
    trees: Queue,
    copies: Queue,
    rows: Queue,
}

/// Dropping it gives the memory back.
#[derive(Default)]
pub struct Claim {
    _held: Option<Held>,
    _queued: Option<OwnedSemaphorePermit>,
}

struct Held(Arc<Memory>, usize);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.held.lock().shrink(self.1);
    }
}

impl Memory {
    pub fn new(budget_bytes: usize, held: Box<dyn Reservation>) -> Arc<Memory> {
        let [messages, trees, copies, rows] = [3, 4, 1, 4].map(|share| Queue::new(budget_bytes / 32 * share));
        Arc::new(Memory { budget_bytes, held: Mutex::new(held), messages, trees, copies, rows })
    }

    pub fn for_connection(self: &Arc<Self>) -> SqlResult<Claim> {
        self.hold(CONNECTION_BYTES).ok_or_else(|| {
            SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, there is no memory for another client")
                .with_hint(format!("Close some connections or prepared statements, {MORE_MEMORY}"))
        })
    }

    /// For the tree of a statement that is kept. An ordinary one with no name soon makes way for the next.
    pub fn for_prepared(self: &Arc<Self>, text: &str, is_named: bool) -> SqlResult<Claim> {
        if !is_named && text.len() <= ORDINARY_TEXT_BYTES_MAX {
            return Ok(Claim::default());
        }
        self.hold(syntax::tokens_at_once(text) * TOKEN_BYTES + text.len())
            .ok_or_else(|| out_of_memory("to keep this prepared statement", "Close some that are no longer needed"))
    }

    /// For the parameters of a portal that has a name, and so outlasts the message that brought them.
    pub fn for_portal(self: &Arc<Self>, parameters: &[Value]) -> SqlResult<Claim> {
        self.hold(parameters.iter().map(footprint).sum())
            .ok_or_else(|| out_of_memory("to keep this portal", "Close some that are no longer needed"))
    }

    pub async fn for_message(self: &Arc<Self>, length: usize, in_transaction: bool) -> SqlResult<Claim> {
        self.claim(&self.messages, length * MESSAGE_COPIES, in_transaction).await
    }

    /// `None` if the text is too short to count.
    pub fn for_parsing(
        self: &Arc<Self>,
        text: &str,
        in_transaction: bool,
    ) -> Option<impl Future<Output = SqlResult<Claim>> + use<>> {
        let bytes = (text.len() > ORDINARY_TEXT_BYTES_MAX).then(|| syntax::tokens_at_once(text) * TOKEN_BYTES)?;
        let memory = self.clone();
        Some(async move {
            if bytes > memory.budget_bytes {
                return Err(out_of_memory("to parse so long a statement", "Send several statements, use COPY"));
            }
            memory.claim(&memory.trees, bytes, in_transaction).await
        })
    }

    /// Never waits, since a COPY keeps its batch for as long as its client likes.
    pub fn for_copy_batch(&self) -> Option<Claim> {
        self.copies.try_enter(COPY_BATCH_BYTES).map(Claim::queued)
    }

    fn hold(self: &Arc<Self>, bytes: usize) -> Option<Claim> {
        let mut held = self.held.lock();
        (held.size() + bytes <= self.budget_bytes / 8 * 5).then(|| {
            held.grow(bytes);
            Claim { _held: Some(Held(self.clone(), bytes)), _queued: None }
        })
    }

    async fn claim(self: &Arc<Self>, queue: &Queue, bytes: usize, in_transaction: bool) -> SqlResult<Claim> {
        if bytes <= MIDDLING_BYTES_MAX
            && let Some(claim) = self.hold(bytes)
        {
            return Ok(claim);
        }
        let borrow = async {
            let mut stalls = 0;
            while stalls < STALLS_MAX {
                stalls = if queue.moves_within(STALL).await { 0 } else { stalls + 1 };
                if stalls > 0
                    && let Some(claim) = self.hold(bytes)
                {
                    return Ok(claim);
                }
            }
            Err(out_of_memory(
                "for another long statement or wide row, and those that have it may be waiting for this transaction",
                "Run the transaction again, send shorter statements",
            ))
        };
        tokio::select! {
            biased;
            permit = queue.enter(bytes) => Ok(Claim::queued(permit)),
            outcome = borrow, if in_transaction => outcome,
        }
    }
}

impl Claim {
    fn queued(permit: OwnedSemaphorePermit) -> Claim {
        Claim { _held: None, _queued: Some(permit) }
    }
}

/// About how much memory a value takes.
pub fn footprint(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::Text(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
}

const MORE_MEMORY: &str = "or raise --query-memory on a replica, or --memory on a primary.";

fn out_of_memory(purpose: &str, advice: &str) -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, format!("there is no memory {purpose}"))
        .with_hint(format!("{advice}, {MORE_MEMORY}"))
}

#[cfg(test)]
mod tests;
