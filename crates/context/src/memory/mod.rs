//! What sessions hold, and who waits when that would be too much. It all comes out of the queries' budget.
//!
//! | Share | For                                                          | Beyond it                  |
//! |-------|--------------------------------------------------------------|----------------------------|
//! | 5/8   | connections, what they keep or [tally], middling statements  | refused; statements queue  |
//! | 3/32  | long messages, and the copies that are made of them          | they wait, unread          |
//! | 1/8   | the trees and plans of long statements                       | they wait, unparsed        |
//! | 1/32  | COPY's batches                                               | it loads smaller ones      |
//! | 1/8   | wide stored rows, and the copies that are made of them       | they wait, unread          |
//! | 1/4   | what answers on their way, and cursors, have read ahead      | they go to disk            |
//!
//! What is used of the first is taken from the queries' pool, so analytical queries spill sooner. A statement of ordinary
//! length is part of its connection's cost, and never comes here.
//!
//! **Nobody keeps a place in a [queue] while waiting** for a lock, a client or another claim:
//!
//! - What can be had again is given up. A writer reads a wide row again once it has the lock, a write drops its tree
//!   once it is bound, and a message that is slow to come waits on disk.
//! - What has to stay in memory is *parked* when its queue stops moving: it is counted in the first share instead.
//!
//! Only if that share has no room does a waiter keep its place, and it may be waiting for a session that wants memory.
//! So one that holds locks or cursors does not wait on a queue that has stopped moving: it borrows from the first share,
//! and if that stays full too, its statement fails. A write that waits for a lock, with wide rows that cannot be parked,
//! fails once another insists on its place. The last of the first share is [for logins](held::Use).
//!
//! A short run, or a probe of an index, cannot wait. It reads a wide row if there is room at once, and else gives up.
//!
//! Writers of wide rows go only as fast as jobs are admitted, so a reader borrows too, rather than queue behind them.

mod backlog;
mod held;
mod queue;
mod reservation;
mod tally;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_syntax as syntax;
use freshet_types::wide::{RowClaim, RowMemory};
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub use self::backlog::{Backlog, Backlogs};
pub use self::held::Reservation;
use self::held::{Held, Share, Use};
use self::queue::{Place, Queue};
pub use self::reservation::{ROW_COPIES, RowReservation, RowRoom};
pub use self::tally::Tally;

const CONNECTION_BYTES: usize = 24 << 10;
/// A token, and its part of the tree and of the plan.
const TOKEN_BYTES: usize = 400;
/// The plan's part of that is one in so many.
const PLAN_DIVISOR: usize = 4;
/// A message is held as it came, as values, as rows and as changes.
const MESSAGE_COPIES: usize = 4;
const COPY_BATCH_BYTES: usize = 1 << 20;
const ORDINARY_TEXT_BYTES_MAX: usize = 1 << 10;
const MIDDLING_BYTES_MAX: usize = 256 << 10;
/// A session that keeps fewer statements, or portals, is not refused a short one because another has a leak.
const FEW_KEPT: usize = 100;

/// An answer that finds no room is counted with the connections once it has passed one part in so many of the budget.
/// A shorter one just ends.
const LONG_ANSWER_DIVISOR: usize = 32;
const HUGE_ANSWER_DIVISOR: usize = 4;
/// Answers run on until their files take so many times the budget, lest a cursor's first fetch read a huge table to its end.
const ANSWER_FILES_FACTOR: u64 = 16;
/// Or until the disk has room for only one more part in so many of them.
const ANSWER_FILES_LEFT_DIVISOR: u64 = 4;
/// The budget that pays for each turn.
const ANSWER_TURN_BYTES: usize = 16 << 20;
const ANSWER_TURNS_MIN: usize = 4;

const STALL: Duration = Duration::from_millis(200);
const STALLS_MAX: u32 = 50;
/// Before they insist. A writer may be about to wait for the same lock, so it does that only as a last resort.
const READER_STALLS: u32 = 3;
const WRITER_STALLS: u32 = 40;

pub struct Memory {
    budget_bytes: usize,
    share: Arc<Share>,
    messages: Queue,
    trees: Queue,
    copies: Queue,
    rows: Queue,
    answers: Queue,
    answer_files: Arc<Backlogs>,
    /// For scans that go on with no claim.
    pub answer_turns: Arc<Semaphore>,
    /// Its holder is the one statement that may wait for its tally to grow. True if the last such wait was in vain.
    growing: Arc<tokio::sync::Mutex<bool>>,
    /// Each statement that has gathered much has a reference to this. It is when the last that had found room gave that back.
    gatherers: Arc<Mutex<Option<Instant>>>,
}

/// Dropping it gives the memory back.
#[derive(Default)]
pub struct Claim {
    held: Option<Held>,
    place: Option<Place>,
}

impl Memory {
    pub fn new(budget_bytes: usize, held: Box<dyn Reservation>, answer_files: Arc<Backlogs>) -> Arc<Memory> {
        let [messages, trees, copies, rows, answers] =
            [3, 4, 1, 4, 8].map(|share| Queue::new(budget_bytes / 32 * share));
        let share = Share::new(budget_bytes, held);
        Arc::new(Memory {
            budget_bytes,
            share,
            messages,
            trees,
            copies,
            rows,
            answers,
            answer_files,
            answer_turns: Arc::new(Semaphore::new(ANSWER_TURNS_MIN.max(budget_bytes / ANSWER_TURN_BYTES))),
            growing: Arc::default(),
            gatherers: Arc::default(),
        })
    }

    pub fn for_connection(self: &Arc<Self>) -> SqlResult<Claim> {
        self.hold(CONNECTION_BYTES, Use::Connection).ok_or_else(|| {
            SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, there is no memory for another client")
                .with_hint(format!("Close some connections or prepared statements, {MORE_MEMORY}"))
        })
    }

    /// For the tree of a statement that its session keeps beside `others`. An ordinary one with no name soon makes way
    /// for the next.
    pub fn for_prepared(
        self: &Arc<Self>,
        text: &str,
        columns: usize,
        is_named: bool,
        others: usize,
    ) -> SqlResult<Claim> {
        if !is_named && text.len() <= ORDINARY_TEXT_BYTES_MAX {
            return Ok(Claim::default());
        }
        // A `*` is one token, and its plan has every column.
        let bytes = syntax::tokens_at_once(text).max(columns) * TOKEN_BYTES + text.len();
        let claim = if is_named { self.keep(bytes, others) } else { self.hold(bytes, Use::Statement) };
        claim.ok_or_else(|| out_of_memory("to keep this prepared statement", "Close some that are no longer needed"))
    }

    /// For a plan that all sessions share. `None` if there is no room to spare.
    pub fn for_shared_plan(&self, bytes: usize) -> Option<Claim> {
        self.hold(bytes, Use::Kept)
    }

    /// For the parameters of a portal that has a name, and so outlasts the message that brought them.
    pub fn for_portal(self: &Arc<Self>, parameters: &[Value], others: usize) -> SqlResult<Claim> {
        self.keep(parameters.iter().map(footprint).sum(), others)
            .ok_or_else(|| out_of_memory("to keep this portal", "Close some that are no longer needed"))
    }

    pub async fn for_message(self: &Arc<Self>, length: usize, in_transaction: bool) -> SqlResult<Claim> {
        self.claim(&self.messages, length * MESSAGE_COPIES, in_transaction, None).await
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
            memory.claim(&memory.trees, bytes, in_transaction, None).await
        })
    }

    /// Never waits, since a COPY keeps its batch for as long as its client likes.
    pub fn for_copy_batch(&self) -> Option<Claim> {
        Some(self.copies.join(COPY_BATCH_BYTES, None)).filter(Place::has_entered).map(Claim::queued)
    }

    /// For what a statement has read ahead, when it has given `answer_bytes` with no claim. Never waits.
    pub fn for_answer(&self, bytes: usize, answer_bytes: usize) -> Option<Claim> {
        let has_passed = |divisor| answer_bytes > self.budget_bytes / divisor;
        let purpose = if has_passed(HUGE_ANSWER_DIVISOR) { Use::Parked } else { Use::ReadAhead };
        let place = Some(self.answers.join(bytes, None)).filter(Place::has_entered);
        place.map(Claim::queued).or_else(|| has_passed(LONG_ANSWER_DIVISOR).then(|| self.hold(bytes, purpose))?)
    }

    /// For rows that a report has fetched through an index. Never waits.
    pub fn for_fetched_rows(&self, bytes: usize) -> Option<Claim> {
        self.hold(bytes, Use::ReadAhead)
    }

    /// Adds to an answer's file. Returns false if there is no room. One that `runs_on` leaves some for those with a single batch.
    pub fn put_aside(&self, file: &mut Option<Backlog>, bytes: &[u8], runs_on: bool) -> bool {
        let files = &self.answer_files;
        let left_bytes = if runs_on { (files.bytes() / ANSWER_FILES_LEFT_DIVISOR) as usize } else { 0 };
        (!runs_on || files.bytes() < ANSWER_FILES_FACTOR * self.budget_bytes as u64)
            && (file.is_some() || files.may_open_another())
            && files.has_room(bytes.len() + left_bytes)
            && files.append(file, bytes)
    }

    fn hold(&self, bytes: usize, purpose: Use) -> Option<Claim> {
        self.share.hold(bytes, purpose).map(|held| Claim { held: Some(held), place: None })
    }

    fn keep(&self, bytes: usize, others: usize) -> Option<Claim> {
        self.hold(bytes, if others < FEW_KEPT && bytes <= MIDDLING_BYTES_MAX { Use::Statement } else { Use::Kept })
    }

    async fn claim(
        &self,
        queue: &Queue,
        bytes: usize,
        in_transaction: bool,
        may_park: Option<Arc<AtomicBool>>,
    ) -> SqlResult<Claim> {
        if bytes <= MIDDLING_BYTES_MAX
            && let Some(claim) = self.hold(bytes, Use::Statement)
        {
            return Ok(claim);
        }
        let writes = may_park.as_ref().is_some_and(|may_park| may_park.load(Relaxed));
        let place = queue.join(bytes, may_park);
        let borrow = async {
            let mut stalls = 0;
            while stalls < STALLS_MAX || !in_transaction {
                if !writes
                    && place.is_behind_a_writer()
                    && let Some(claim) = self.hold(bytes, Use::Statement)
                {
                    return Ok(claim);
                }
                if queue.moves_within(STALL).await {
                    stalls = 0;
                    continue;
                }
                queue.park(STALL, &self.share);
                if place.has_entered() {
                    continue;
                }
                stalls += 1;
                if in_transaction && let Some(claim) = self.hold(bytes, Use::Statement) {
                    return Ok(claim);
                }
                if stalls == if writes { WRITER_STALLS } else { READER_STALLS } {
                    place.insist();
                }
            }
            Err(out_of_memory(
                "for another long statement or wide row, and those that have it may be waiting for this transaction",
                "Run the transaction again, send shorter statements",
            ))
        };
        tokio::select! {
            biased;
            () = place.entered() => {}
            outcome = borrow => return outcome,
        }
        Ok(Claim::queued(place))
    }
}

impl RowMemory for Memory {
    fn try_for_row(&self, row_bytes: usize) -> Option<RowClaim> {
        let place = self.rows.join(row_bytes * ROW_COPIES, None);
        place.has_entered().then(|| Box::new(place) as RowClaim)
    }
}

impl Claim {
    fn queued(place: Place) -> Claim {
        Claim { held: None, place: Some(place) }
    }

    fn is_in_the_way(&self) -> bool {
        self.place.as_ref().is_some_and(Place::is_in_the_way)
    }

    /// For a claim for parsing, once nothing is left of its text's trees but one plan.
    pub fn keep_only_for_plan(&mut self) {
        self.held.iter_mut().for_each(|held| held.divide(PLAN_DIVISOR));
        self.place.iter_mut().for_each(|place| place.divide(PLAN_DIVISOR));
    }
}

/// About how much memory a value takes.
#[inline]
pub fn footprint(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::Text(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
}

const MORE_MEMORY: &str = "or raise --query-memory on a replica, or --memory on a primary.";

pub fn out_of_memory(purpose: &str, advice: &str) -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, format!("there is no memory {purpose}"))
        .with_hint(format!("{advice}, {MORE_MEMORY}"))
}

#[cfg(test)]
mod tests;
