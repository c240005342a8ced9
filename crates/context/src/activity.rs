//! What each session is doing, so that another can find a runaway statement and end it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use freshet_net::status::ReportReason;
use freshet_types::Timestamp;
use freshet_types::database::View;
use freshet_types::rights::RoleId;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::interrupt::Interrupt;

/// As much of a statement as PostgreSQL shows by default.
const QUERY_BYTES_MAX: usize = 1023;

/// Every session of this node.
pub type Activities = Arc<dyn Fn() -> Vec<Arc<Activity>> + Send + Sync>;

#[derive(Default)]
pub struct Activity {
    pub pid: i32,
    pub user: Arc<str>,
    /// The source's role that the login is bound to.
    pub role: Option<RoleId>,
    /// Its client's address and port.
    pub peer: String,
    pub started: Timestamp,
    pub interrupt: Interrupt,
    /// Ends the session.
    pub terminate: Notify,
    pub doing: Mutex<Doing>,
    /// Those that it holds, each with how many times it has taken it.
    pub advisory_locks: Mutex<BTreeMap<AdvisoryLock, u64>>,
    /// Its named portals. Each is open for as long as its entry lives.
    pub cursors: Mutex<Vec<Weak<OpenCursor>>>,
    /// Set by a statement that runs as a report, and taken when that is recorded.
    pub detour: Mutex<Option<Detour>>,
    pub transactions: Mutex<Transactions>,
}

/// Why a query has left the path of short ones.
#[derive(Clone)]
pub struct Detour {
    pub reason: ReportReason,
    /// The words of the planner of short queries. They may quote the statement.
    pub obstacle: Option<Arc<str>>,
}

/// A session's transactions so far.
#[derive(Default)]
pub struct Transactions {
    pub commits: u64,
    pub rollbacks: u64,
    /// The database's [doubts](freshet_types::database::Database::doubts) at the last BEGIN, and so before its snapshots.
    pub doubts: u64,
    /// The snapshots that the open transaction has exported, each with its name.
    pub exported: Vec<(String, Arc<dyn View>)>,
}

/// A row of `pg_cursors`.
pub struct OpenCursor {
    pub name: String,
    pub statement: String,
    pub is_held: bool,
    pub created: Timestamp,
}

/// An advisory lock, in one of its two modes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct AdvisoryLock {
    /// One `bigint`, or two `integer`s.
    pub key: (i64, Option<i64>),
    pub is_shared: bool,
}

#[derive(Clone, Default)]
pub struct Doing {
    pub state: State,
    pub application: String,
    /// The statement that is running, or else the last one.
    pub query: String,
    pub query_start: Option<Timestamp>,
    pub transaction_start: Option<Timestamp>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum State {
    #[default]
    Idle,
    Active,
    InTransaction,
    InFailedTransaction,
}

impl State {
    pub fn name(self) -> &'static str {
        match self {
            State::Idle => "idle",
            State::Active => "active",
            State::InTransaction => "idle in transaction",
            State::InFailedTransaction => "idle in transaction (aborted)",
        }
    }
}

pub fn shown(query: &str) -> &str {
    &query[..query.floor_char_boundary(QUERY_BYTES_MAX)]
}

impl Activity {
    pub fn begin(&self, query: &str, now: Timestamp) {
        let mut doing = self.doing.lock();
        doing.query.clear();
        doing.query.push_str(shown(query));
        (doing.state, doing.query_start) = (State::Active, Some(now));
        doing.transaction_start.get_or_insert(now);
    }

    /// Lists a cursor until the result is dropped.
    pub fn list_cursor(&self, cursor: OpenCursor) -> Arc<OpenCursor> {
        let (cursor, mut cursors) = (Arc::new(cursor), self.cursors.lock());
        cursors.retain(|listed| listed.strong_count() > 0);
        cursors.push(Arc::downgrade(&cursor));
        cursor
    }

    /// A statement that is computing sees only its interrupt.
    pub fn end(&self) {
        self.terminate.notify_one();
        self.interrupt.raise();
    }

    /// Counts a transaction that has ended, and withdraws its exported snapshots.
    pub fn end_transaction(&self, has_committed: bool) {
        let mut transactions = self.transactions.lock();
        transactions.exported.clear();
        *(if has_committed { &mut transactions.commits } else { &mut transactions.rollbacks }) += 1;
    }

    pub fn rest(&self, state: State) {
        let mut doing = self.doing.lock();
        doing.state = state;
        doing.transaction_start.take_if(|_| state == State::Idle);
    }
}
