//! Random stories: three sessions fight over a few rows. `SEEDS=100..5000` plays others than the usual.
//!
//! PostgreSQL's answer must not be a matter of chance. So a second session that blocks is cancelled at once,
//! and no two race for a lock; and a statement changes at most one key, so the order of rows decides nothing.
//! Three known differences, all in `docs/sql.md`, are stepped around by the rules in [`Author::statement`].

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::lockstep::{Action, Lockstep, Outcome, SESSIONS};
use super::primaries;
use crate::harness::Postgres;

const SEEDS: Range<u64> = 0..120;
const STORIES_AT_ONCE: usize = 4;
const STEPS: usize = 60;
const KEYS: i32 = 8;

/// What a session's replies have told of it.
#[derive(Default)]
struct Actor {
    state: Option<char>,
    savepoints: usize,
    /// Its last statement, which it may still be waiting for.
    statement: String,
    repeatable_read: bool,
    has_made_key: bool,
}

struct Author {
    dice: StdRng,
    /// Decides after how many changes a transaction grows large.
    padding: String,
}

impl Author {
    /// `waiting` is the statement that another session is blocked in.
    fn statement(&mut self, actor: &mut Actor, waiting: Option<&str>) -> String {
        let writes_many = |sql: &str| !sql.starts_with("SELECT") && (sql.contains("BETWEEN") || sql.contains(" IN "));
        let makes_key = |sql: &str| sql.starts_with("INSERT") || sql.contains("SET k");
        let (statement, savepoints) = loop {
            let (statement, savepoints) = self.any_statement(actor);
            // PostgreSQL writes each row before it locks the next, so an insert may wait where ours fails at once.
            let races = makes_key(&statement) && waiting.is_some_and(writes_many);
            // PostgreSQL's snapshot may show a deleted row beside the new one that has its key.
            let sees_double = actor.repeatable_read && actor.has_made_key && statement.contains(" t");
            // PostgreSQL waits for a row's lock before it says that the row is too new. We say so at once.
            let may_be_late =
                actor.repeatable_read && !actor.statement.starts_with("BEGIN") && statement.contains("DO UPDATE");
            if !(races || sees_double || may_be_late) {
                break (statement, savepoints);
            }
        };
        if actor.state.is_none_or(|state| state == 'I') {
            (actor.repeatable_read, actor.has_made_key) = (statement.contains("REPEATABLE"), false);
        }
        actor.has_made_key |= makes_key(&statement);
        (actor.statement, actor.savepoints) = (statement.clone(), savepoints);
        statement
    }

    /// Also returns how many savepoints it leaves.
    fn any_statement(&mut self, actor: &Actor) -> (String, usize) {
        let savepoint = self.dice.random_range(0..actor.savepoints.max(1));
        match (actor.state, self.dice.random_range(0..100)) {
            (Some('T'), 0..10) => ("COMMIT".into(), 0),
            (Some('T'), 10..14) => ("ROLLBACK".into(), 0),
            (Some('T'), 14..28) => (format!("SAVEPOINT s{}", actor.savepoints), actor.savepoints + 1),
            (Some('T'), 28..40) | (Some('E'), 0..85) if actor.savepoints > 0 => {
                (format!("ROLLBACK TO s{savepoint}"), savepoint + 1)
            }
            // Only the outermost: PostgreSQL keeps waiters waiting if what was released is then rolled back.
            (Some('T'), 40..43) if actor.savepoints > 0 => ("RELEASE s0".into(), 0),
            (Some('T'), _) => (self.work(), actor.savepoints),
            (Some('E'), _) => ("COMMIT".into(), 0),
            (_, 0..50) => ("BEGIN".into(), 0),
            (_, 50..75) => ("BEGIN ISOLATION LEVEL REPEATABLE READ".into(), 0),
            _ => (self.work(), 0),
        }
    }

    fn work(&mut self) -> String {
        let (key, amount, rows) = (self.key(), self.dice.random_range(1..10), self.rows());
        let new_row = format!("({key}, {amount}, '{}')", self.padding);
        match self.dice.random_range(0..100) {
            0..12 => format!("SELECT k, v FROM t WHERE {rows} ORDER BY k"),
            12..16 => "SELECT count(*), sum(k * v) FROM t".into(),
            16..28 => format!("SELECT k, v FROM t WHERE {rows} ORDER BY k FOR UPDATE"),
            28..55 => format!("UPDATE t SET v = v + {amount} WHERE {rows} RETURNING k, v"),
            55..65 => format!("UPDATE t SET k = {key} WHERE k = {} RETURNING k, v", self.key()),
            65..75 => format!("DELETE FROM t WHERE {rows} RETURNING k, v"),
            75..85 => format!("INSERT INTO t VALUES {new_row}"),
            85..92 => {
                format!("INSERT INTO t VALUES {new_row}, ({}, 0, '') ON CONFLICT DO NOTHING RETURNING k", self.key())
            }
            _ => {
                format!("INSERT INTO t VALUES {new_row} ON CONFLICT (k) DO UPDATE SET v = t.v + excluded.v RETURNING v")
            }
        }
    }

    fn rows(&mut self) -> String {
        let key = self.key();
        let keys = match self.dice.random_range(0..10) {
            0..6 => format!("k = {key}"),
            6..9 => format!("k BETWEEN {key} AND {}", key + self.dice.random_range(1..4)),
            _ => format!("k IN ({key}, {})", self.key()),
        };
        keys + ["", "", " AND v % 2 = 0", " AND v < 10"].choose(&mut self.dice).unwrap()
    }

    fn key(&mut self) -> i32 {
        self.dice.random_range(0..KEYS)
    }
}

/// Counts each SQLSTATE that comes up in `tally`.
async fn play(lockstep: &mut Lockstep<'_>, seed: u64, tally: &mut BTreeMap<String, usize>) {
    let mut dice = StdRng::seed_from_u64(seed);
    let padding = "p".repeat(*[0, 30, 100].choose(&mut dice).unwrap());
    let setup = format!(
        "DROP TABLE IF EXISTS t; CREATE TABLE t (k int PRIMARY KEY, v int, padding text); \
         INSERT INTO t SELECT g, 0, '{padding}' FROM generate_series(1, {}) g",
        KEYS - 2
    );
    lockstep.begin_story(&format!("seed {seed}"));
    let mut last = lockstep.step('a', Action::Send(&setup)).await;
    let (mut author, mut actors) = (Author { dice, padding }, BTreeMap::<char, Actor>::new());
    let free =
        |outcome: &Outcome| SESSIONS.into_iter().filter(|name| !outcome.blocked.contains(name)).collect::<Vec<_>>();

    for _ in 0..STEPS {
        let name = *free(&last).choose(&mut author.dice).unwrap();
        let waiting = last.blocked.first().map(|name| actors[name].statement.clone());
        let statement = author.statement(actors.entry(name).or_default(), waiting.as_deref());
        last = lockstep.step(name, Action::Send(&statement)).await;
        if last.blocked.len() > 1 {
            last = lockstep.step(name, Action::Cancel).await;
        }
        for (name, reply) in &last.replies {
            actors.entry(*name).or_default().state = Some(reply.state);
            reply.error.iter().for_each(|error| *tally.entry(error.sqlstate.clone()).or_default() += 1);
        }
        if last.is_deadlock() {
            return;
        }
    }
    for name in free(&last).into_iter().chain(last.blocked) {
        lockstep.step(name, Action::Send("COMMIT")).await;
    }
    lockstep.step('a', Action::Send("SELECT k, v FROM t ORDER BY k")).await;
}

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("SEEDS") else { return SEEDS };
    let (first, end) = range.split_once("..").expect("SEEDS is a range, such as 7..8");
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test]
async fn random_stories_go_as_on_postgres() {
    let postgres = Postgres::start().await;
    let share = async |share| {
        let (database, primaries, mut tally) = (format!("share {share}"), primaries().await, BTreeMap::new());
        postgres.create_database(&database).await;
        let mut lockstep = Lockstep::open(&postgres, &database, &primaries).await;
        for seed in seeds().skip(share).step_by(STORIES_AT_ONCE) {
            play(&mut lockstep, seed, &mut tally).await;
        }
        tally
    };
    let tallies = join_all((0..STORIES_AT_ONCE).map(share)).await;
    println!("errors met: {tallies:?}");
    if seeds() == SEEDS {
        for sqlstate in ["23505", "40001", "40P01", "57014"] {
            assert!(tallies.iter().any(|tally| tally.contains_key(sqlstate)), "the stories never met {sqlstate}");
        }
    }
}
