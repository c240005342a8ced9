//! Lets a function wait for a position, by asking `pg_last_wal_replay_lsn()` in a loop.
//!
//! A function has only its caller's snapshot, and is told that snapshot's position, since it may go on to read rows. So
//! such a loop would never end. A `WHILE` or `LOOP` that has asked in [`TURNS_MAX`] turns, and read no table meanwhile,
//! is told the node's. A query or a `FOR` ends by itself, however often it asks.
//!
//! Invariant: under READ COMMITTED, no statement is told a later position and also has a function read a table, in either
//! order. Whichever comes second is refused. The order is not the source's, since calls are folded and remembered.
//!
//! A `VOLATILE` function may also wait for a row, which the source shows it once that is committed. Such a loop gives itself
//! away by a turn that changes no variable, and is refused too.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU32};

use freshet_types::{SqlError, SqlResult};

/// In how many turns a loop is told its snapshot's position before it is taken to wait for a later one.
const TURNS_MAX: u32 = 10_000;

const HAS_READ: u8 = 1;
const IS_AHEAD: u8 = 2;

/// What the functions of one statement have done that bears on which position they are told.
#[derive(Default)]
pub struct Polling {
    /// Whether the position has been asked for since a loop's last turn began.
    has_asked: AtomicBool,
    /// The turns that have asked, since an outermost call began or a table was read.
    turns: AtomicU32,
    /// [`HAS_READ`] and [`IS_AHEAD`].
    done: AtomicU8,
}

impl Polling {
    /// Takes a function's request for the position, and tells whether that function is waiting for it to move.
    pub fn is_waiting(&self) -> bool {
        self.has_asked.store(true, Relaxed);
        self.turns.load(Relaxed) >= TURNS_MAX
    }

    /// Notes another turn of a loop that only a condition can end.
    pub fn note_turn(&self) {
        if self.has_asked.load(Relaxed) && self.turns.load(Relaxed) < TURNS_MAX {
            self.has_asked.store(false, Relaxed);
            self.turns.fetch_add(1, Relaxed);
        }
    }

    /// Notes that a function is to be told a position beyond the snapshot, of which the source would show it the rows.
    pub fn go_ahead(&self) -> SqlResult<()> {
        self.note(IS_AHEAD)
    }

    /// Forgets the requests so far, which have led somewhere.
    pub(super) fn restart(&self) {
        if self.turns.load(Relaxed) > 0 {
            self.turns.store(0, Relaxed);
        }
    }

    /// Notes that a function is to run a query that may read a table.
    pub fn note_read(&self) -> SqlResult<()> {
        self.restart();
        self.note(HAS_READ)
    }

    /// Whether a function has run such a query.
    pub fn has_read(&self) -> bool {
        self.done.load(Relaxed) & HAS_READ != 0
    }

    fn note(&self, deed: u8) -> SqlResult<()> {
        if self.done.load(Relaxed) == deed || self.done.fetch_or(deed, Relaxed) | deed == deed {
            return Ok(());
        }
        Err(cannot_wait())
    }
}

/// The refusal of a loop that waits for a later commit, whose rows the source would show it.
pub fn cannot_wait() -> SqlError {
    SqlError::unsupported("waiting for a position or a row in a statement whose functions read tables")
        .with_hint("A function sees only its caller's snapshot. Wait in the client, as with WAIT FOR LSN.")
}
