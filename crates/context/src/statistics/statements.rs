//! The calls, times and errors of statements, by role and [shape](Shape).
//!
//! Finding a shape takes a pass over the text, which a short query cannot afford. So each thread remembers which counts
//! a text's [`Digest`] has led to, and a call that has been seen before touches nothing shared but those counts.
//!
//! The table is bounded in entries and in bytes. The entries that have been used least of late make room, and their
//! counts stay in the totals, which therefore never fall.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::status::{ReportReason, StatementTotals};
use freshet_syntax::{Shape, without_outer_comments};
use freshet_types::rights::RoleId;
use freshet_types::{SqlError, SqlState};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::activity::Detour;
use crate::user::User;

const SHARDS: usize = 32;
const SHARD_ENTRIES_MAX: usize = 128;
const SHARD_TEXT_BYTES_MAX: usize = 96 << 10;
/// Statements that differ only beyond this are counted as one.
const STATEMENT_BYTES_MAX: usize = 16 << 10;
const MESSAGE_BYTES_MAX: usize = 256;
const SHORTCUTS: usize = 1024;
/// An error keeps an entry as long as so many short calls do.
const ERROR_USAGE: u64 = 100;

/// The part of a statement that decides its shape.
pub fn kept_text(statement: &str) -> &str {
    &statement[..statement.floor_char_boundary(STATEMENT_BYTES_MAX)]
}

pub(super) fn kept_message(message: &str) -> &str {
    &message[..message.floor_char_boundary(MESSAGE_BYTES_MAX)]
}

pub(super) fn shape_of(statement: &str) -> Shape {
    Shape::of(kept_text(statement))
}

/// Whether PostgreSQL might have answered. It gives the same code for a prepared statement whose columns have changed.
pub(super) fn is_refusal(error: &SqlError) -> bool {
    error.state == SqlState::FEATURE_NOT_SUPPORTED && !error.message.starts_with("cached plan")
}

/// Stands for a text, or for a template's. Statements that have the same one have the same shape.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    /// Costs a few nanoseconds, unless the text has comments around it.
    pub fn of(text: &str) -> Digest {
        Digest(xxh3_64(without_outer_comments(kept_text(text)).as_bytes()))
    }
}

/// One execution that has not failed.
pub struct Call {
    pub time: Duration,
    pub rows: u64,
    /// It only fetches more rows of a portal, and is no new call.
    pub is_resumed: bool,
    pub detour: Option<Detour>,
}

/// Words that may quote a value, and so are only for the login whose statement led to them.
pub struct Remark {
    pub login: Arc<str>,
    pub message: Box<str>,
}

/// What is known of one shape's calls by one role.
#[derive(Clone, Default)]
pub struct Counts {
    /// The entry has left the table.
    is_retired: bool,
    /// Grows with calls, their time and errors, and decays whenever room is made.
    usage: u64,
    pub totals: StatementTotals,
    pub seconds_min: f64,
    pub seconds_max: f64,
    squared_seconds: f64,
    /// Why it last ran as a report, and the planner's own words for that.
    pub last_report: Option<(ReportReason, Option<Arc<Remark>>)>,
    pub last_error: Option<(SqlState, Arc<Remark>)>,
}

impl Counts {
    /// The mean time of a call, in seconds.
    pub fn mean(&self) -> f64 {
        self.totals.seconds / self.totals.calls.max(1) as f64
    }

    /// The standard deviation of that.
    pub fn deviation(&self) -> f64 {
        (self.squared_seconds / self.totals.calls.max(1) as f64 - self.mean().powi(2)).max(0.0).sqrt()
    }

    fn add(&mut self, call: &Call, user: &User) {
        let seconds = call.time.as_secs_f64();
        self.seconds_min = if self.totals.calls == 0 { seconds } else { self.seconds_min.min(seconds) };
        self.seconds_max = self.seconds_max.max(seconds);
        self.squared_seconds += seconds * seconds;
        self.usage += 1 + call.time.as_millis() as u64;
        self.totals.calls += u64::from(!call.is_resumed);
        self.totals.seconds += seconds;
        self.totals.rows += call.rows;
        if let Some(Detour { reason, obstacle }) = &call.detour {
            self.totals.reports += 1;
            self.last_report = Some((*reason, obstacle.as_deref().map(|message| Remark::new(user, message))));
        }
    }
}

impl Remark {
    fn new(user: &User, message: &str) -> Arc<Remark> {
        Arc::new(Remark { login: user.name.clone(), message: kept_message(message).into() })
    }
}

/// An entry of the table. `C` is its counts.
#[derive(Clone)]
pub struct Recorded<C = Counts> {
    pub query_id: i64,
    pub text: Arc<str>,
    /// The current user's name when the entry was made, and its role of the source's if it has one.
    pub user: Arc<str>,
    pub role: Option<RoleId>,
    pub counts: C,
}

type SharedCounts = Arc<Mutex<Counts>>;

/// One role of one table, or one login that is no role.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Author(u64);

struct Shortcut {
    digest: Digest,
    author: Author,
    counts: SharedCounts,
}

thread_local! {
    static KNOWN: RefCell<Vec<Option<Shortcut>>> = RefCell::new(Vec::from_iter((0..SHORTCUTS).map(|_| None)));
}

#[derive(Default)]
struct Shard {
    entries: FxHashMap<(i64, Author), Recorded<SharedCounts>>,
    text_bytes: usize,
    retired: StatementTotals,
}

/// A node's table of statements.
pub struct Statements {
    shards: [Mutex<Shard>; SHARDS],
    /// Keeps its shortcuts apart from those of another table in the process.
    number: u64,
}

impl Default for Statements {
    fn default() -> Statements {
        static TABLES: AtomicU64 = AtomicU64::new(0);
        Statements { shards: Default::default(), number: TABLES.fetch_add(1, Relaxed) }
    }
}

impl Statements {
    /// Counts a call of `statement`, which has this `digest`.
    pub fn add(&self, user: &User, statement: &str, digest: Digest, call: &Call) {
        let author = self.author(user);
        KNOWN.with_borrow_mut(|known| {
            let place = &mut known[(digest.0 ^ author.0) as usize % SHORTCUTS];
            if let Some(shortcut) = place.as_ref().filter(|it| (it.digest, it.author) == (digest, author))
                && let mut counts = shortcut.counts.lock()
                && !counts.is_retired
            {
                return counts.add(call, user);
            }
            let counts = self.update(user, statement, |counts| counts.add(call, user));
            *place = Some(Shortcut { digest, author, counts });
        });
    }

    /// Counts a failure of `statement`.
    pub fn add_failure(&self, user: &User, statement: &str, error: &SqlError) {
        self.update(user, statement, |counts| {
            counts.usage += ERROR_USAGE;
            counts.totals.errors += 1;
            counts.totals.refusals += u64::from(is_refusal(error));
            counts.last_error = Some((error.state, Remark::new(user, &error.message)));
        });
    }

    /// Every entry as it is now.
    pub fn all(&self) -> Vec<Recorded> {
        let copy = |Recorded { query_id, text, user, role, counts }: Recorded<SharedCounts>| {
            let counts = counts.lock().clone();
            Recorded { query_id, text, user, role, counts }
        };
        self.shards.iter().flat_map(|shard| Vec::from_iter(shard.lock().entries.values().cloned())).map(copy).collect()
    }

    /// The totals of all statements, with those that have left the table.
    pub fn totals(&self) -> StatementTotals {
        let of_shard =
            |shard: &Shard| shard.entries.values().fold(shard.retired, |sum, it| sum + it.counts.lock().totals);
        self.shards.iter().fold(StatementTotals::default(), |sum, shard| sum + of_shard(&shard.lock()))
    }

    /// Empties the table.
    pub fn reset(&self) {
        for shard in &self.shards {
            let mut shard = shard.lock();
            Vec::from_iter(shard.entries.keys().copied()).into_iter().for_each(|key| shard.retire(key));
        }
    }

    fn author(&self, user: &User) -> Author {
        let own = user.current_role().map_or_else(|| xxh3_64(user.name.as_bytes()) | 1 << 63, u64::from);
        Author(own ^ self.number << RoleId::BITS)
    }

    fn update(&self, user: &User, statement: &str, change: impl FnOnce(&mut Counts)) -> SharedCounts {
        let (Shape { id: query_id, text }, author) = (shape_of(statement), self.author(user));
        let (mut shard, text) = (self.shards[(query_id as u64 ^ author.0) as usize % SHARDS].lock(), kept_text(&text));
        if !shard.entries.contains_key(&(query_id, author)) {
            shard.make_room(text.len());
            let (user, role) = (user.current_name().into(), user.current_role());
            shard.entries.insert(
                (query_id, author),
                Recorded { query_id, text: text.into(), user, role, counts: Arc::default() },
            );
            shard.text_bytes += text.len();
        }
        let counts = &shard.entries[&(query_id, author)].counts;
        change(&mut counts.lock());
        counts.clone()
    }
}

impl Shard {
    fn make_room(&mut self, text_bytes: usize) {
        if self.entries.len() < SHARD_ENTRIES_MAX && self.text_bytes + text_bytes <= SHARD_TEXT_BYTES_MAX {
            return;
        }
        let mut by_usage = Vec::from_iter(self.entries.iter().map(|(&key, it)| {
            let mut counts = it.counts.lock();
            let usage = counts.usage;
            counts.usage = usage - usage.div_ceil(8);
            (usage, key)
        }));
        by_usage.sort_unstable_by_key(|&(usage, _)| usage);
        // More is freed than is needed, so that a new entry has time to be called again before the next choice.
        for (_, key) in by_usage {
            if self.entries.len() <= SHARD_ENTRIES_MAX / 8 * 7
                && self.text_bytes + text_bytes <= SHARD_TEXT_BYTES_MAX / 8 * 7
            {
                break;
            }
            self.retire(key);
        }
    }

    fn retire(&mut self, key: (i64, Author)) {
        let entry = self.entries.remove(&key).expect("the caller has the key from this shard");
        let mut counts = entry.counts.lock();
        self.retired =
            self.retired + std::mem::replace(&mut *counts, Counts { is_retired: true, ..Counts::default() }).totals;
        self.text_bytes -= entry.text.len();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call(statements: &Statements, login: &str, statement: &str, millis: u64) {
        let call = Call { time: Duration::from_millis(millis), rows: 1, is_resumed: false, detour: None };
        statements.add(&User { name: login.into(), ..User::default() }, statement, Digest::of(statement), &call);
    }

    #[test]
    fn calls_are_counted_by_user_and_shape_and_afresh_after_a_reset() {
        let statements = Statements::default();
        for (login, statement, millis) in [("a", "SELECT 1", 1000), ("a", "select 2", 3000), ("b", "SELECT 1", 0)] {
            call(&statements, login, statement, millis);
        }
        let all = statements.all();
        let counts = &all.iter().find(|it| &*it.user == "a").unwrap().counts;
        assert_eq!((all.len(), counts.totals.calls, counts.seconds_min, counts.seconds_max), (2, 2, 1.0, 3.0));
        assert_eq!((counts.mean(), counts.deviation()), (2.0, 1.0));

        statements.reset();
        call(&statements, "a", "SELECT 1", 0);
        let calls = Vec::from_iter(statements.all().iter().map(|it| it.counts.totals.calls));
        assert_eq!((calls, statements.totals().calls), (vec![1], 4));
    }

    #[test]
    fn a_flood_of_shapes_is_bounded_and_spares_a_slow_one() {
        let (statements, long) = (Statements::default(), "x".repeat(2000));
        call(&statements, "a", "SELECT slow", 3000);
        for number in 0..10_000 {
            call(&statements, "a", &format!("SELECT c{number}{}", if number < 5000 { "" } else { &long }), 0);
            assert!(number != 4999 || statements.all().len() <= SHARDS * SHARD_ENTRIES_MAX);
        }
        let all = statements.all();
        assert!(all.iter().map(|it| it.text.len()).sum::<usize>() <= SHARDS * SHARD_TEXT_BYTES_MAX);
        assert!(all.iter().any(|it| &*it.text == "SELECT slow"));
        assert_eq!(statements.totals().calls, 10_001);
    }
}
