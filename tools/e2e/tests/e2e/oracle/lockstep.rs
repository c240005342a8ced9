//! Several sessions, run one statement at a time on every system.
//!
//! A step is over when each statement under way has either been answered or is blocked, and it is the
//! server that says so: PostgreSQL through `pg_blocking_pids`, a primary through `lock_waits` in its status.
//! Nothing is concluded from how long an answer takes.
//!
//! Which session a deadlock falls on is a matter of chance. So every system must find the deadlock, with one
//! victim, and then all that is open is rolled back.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use futures::future::{join_all, select_all};
use tokio::time::timeout;
use tokio_postgres::Client;

use super::session::{Reply, Session};
use crate::harness::{DEADLINE, Node, Postgres, in_fair_time, sql};

pub const SESSIONS: [char; 3] = ['a', 'b', 'c'];
const POLL: Duration = Duration::from_millis(4);

/// Which rows a statement holds when it blocks depends on the order that it visits them in. Ours is key order.
const SETTINGS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET deadlock_timeout = 10";

/// What a step has brought about.
#[derive(Default)]
pub struct Outcome {
    pub replies: BTreeMap<char, Reply>,
    pub blocked: BTreeSet<char>,
}

impl Outcome {
    pub fn is_deadlock(&self) -> bool {
        let errors = self.replies.values().filter_map(|reply| reply.error.as_ref());
        errors.filter(|error| error.sqlstate == "40P01").count() == 1
    }
}

/// As in `a: COMMIT; b: (1,90) UPDATE 1; c: blocked`.
impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_deadlock() {
            return f.write_str("deadlock");
        }
        let replies = self.replies.iter().map(|(name, Reply { rows, tag, error, .. })| {
            let rows: String = rows.iter().map(|row| format!("({}) ", row.join(","))).collect();
            format!("{name}: {rows}{}", error.as_ref().map_or(tag, |error| &error.sqlstate))
        });
        let blocked = self.blocked.iter().map(|name| format!("{name}: blocked"));
        f.write_str(&replies.chain(blocked).collect::<Vec<_>>().join("; "))
    }
}

#[derive(Clone, Copy)]
pub enum Action<'a> {
    Send(&'a str),
    Cancel,
}

enum Server<'a> {
    Postgres(Client),
    Freshet(&'a Node),
}

struct System<'a> {
    name: &'a str,
    server: Server<'a>,
    sessions: BTreeMap<char, Session>,
    under_way: BTreeSet<char>,
}

impl<'a> System<'a> {
    async fn open(name: &'a str, server: Server<'a>, address: &str, database: &str) -> System<'a> {
        let mut sessions = BTreeMap::new();
        for name in SESSIONS {
            let mut session = Session::open(address, database).await;
            if let Server::Postgres(_) = server {
                session.ask(SETTINGS).await;
            }
            sessions.insert(name, session);
        }
        System { name, server, sessions, under_way: BTreeSet::new() }
    }

    async fn step(&mut self, name: char, action: Action<'_>) -> Outcome {
        let (session, mut replies) = (self.sessions.get_mut(&name).unwrap(), BTreeMap::new());
        match action {
            Action::Send(statement) => {
                assert!(self.under_way.insert(name), "{name} is blocked, and cannot send {statement}");
                session.send(statement).await;
            }
            Action::Cancel => {
                session.cancel().await;
                replies.insert(name, session.reply().await);
                self.under_way.remove(&name);
            }
        }
        while !self.under_way.is_empty() {
            if let Ok((name, reply)) = timeout(POLL, self.next_reply()).await {
                self.under_way.remove(&name);
                replies.insert(name, reply);
            } else if self.count_blocked().await == self.under_way.len() {
                break;
            }
        }
        Outcome { replies, blocked: self.under_way.clone() }
    }

    /// One session may be blocked, and goes last.
    async fn roll_back(&mut self) {
        let (blocked, free): (Vec<_>, Vec<_>) = SESSIONS.iter().partition(|name| self.under_way.contains(name));
        for name in free.into_iter().chain(blocked) {
            self.step(name, Action::Send("ROLLBACK")).await;
        }
    }

    async fn next_reply(&mut self) -> (char, Reply) {
        let asked = self.sessions.iter_mut().filter(|(name, _)| self.under_way.contains(name));
        select_all(asked.map(|(&name, session)| Box::pin(async move { (name, session.reply().await) }))).await.0
    }

    /// Two that block each other do not count, since one of them is about to fail.
    async fn count_blocked(&self) -> usize {
        match &self.server {
            Server::Freshet(node) => node.status().await.lock_waits as usize,
            Server::Postgres(observer) => {
                let pids: Vec<i32> = self.sessions.values().map(|session| session.process_id).collect();
                let query = format!(
                    "WITH waits AS MATERIALIZED (SELECT pid, unnest(pg_blocking_pids(pid)) AS blocker FROM unnest(ARRAY{pids:?}) pid)
                     SELECT DISTINCT pid FROM waits WHERE (blocker, pid) NOT IN (TABLE waits)"
                );
                sql(observer, &query).await.len()
            }
        }
    }
}

pub struct Lockstep<'a> {
    systems: Vec<System<'a>>,
    /// The steps so far, as a story.
    history: String,
}

impl<'a> Lockstep<'a> {
    /// Nothing else may use the database or the primaries meanwhile.
    pub async fn open(postgres: &Postgres, database: &str, primaries: &'a [(&'a str, Node)]) -> Lockstep<'a> {
        let observer = Server::Postgres(postgres.connect().await);
        let mut systems = vec![System::open("PostgreSQL", observer, &postgres.address, database).await];
        for (name, node) in primaries {
            systems.push(System::open(name, Server::Freshet(node), &node.sql_address, "freshet").await);
        }
        Lockstep { systems, history: String::new() }
    }

    pub fn begin_story(&mut self, title: &str) {
        self.history = format!("# {title}\n");
    }

    /// Fails, and tells the story so far, unless every system does what PostgreSQL does.
    pub async fn step(&mut self, name: char, action: Action<'_>) -> Outcome {
        let words = if let Action::Send(statement) = action { statement } else { "cancel" };
        self.history += &format!("{name}: {words}\n");
        let steps = in_fair_time(DEADLINE, join_all(self.systems.iter_mut().map(|system| system.step(name, action))));
        let mut outcomes = steps.await.unwrap_or_else(|| panic!("\n{}is neither answered nor blocked", self.history));
        self.history += &format!("=> {}\n", outcomes[0]);
        for (system, outcome) in self.systems.iter().zip(&outcomes) {
            assert!(
                outcome.to_string() == outcomes[0].to_string(),
                "\n{}but {} gives\n=> {outcome}",
                self.history,
                system.name
            );
        }
        if outcomes[0].is_deadlock() {
            join_all(self.systems.iter_mut().map(System::roll_back)).await;
        }
        outcomes.swap_remove(0)
    }
}
