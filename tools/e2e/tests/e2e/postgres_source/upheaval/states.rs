//! Every state that the source's tables have had, in whichever of its histories, and the replicas' answers among them.
//!
//! Commits take turns, and each leaves something random. So the tables' contents name the state, even after a commit
//! that only migrates.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fmt;
use std::iter::successors;

use rand::prelude::*;
use tokio_postgres::{Client, Error};

use super::record::{Digest, Rows};
use crate::harness::sql;

const TABLES: [&str; 2] = ["t0", "t1"];
/// Enough for the source to stream a transaction that changes them all.
const ROWS: u32 = 600;
pub const TAKE_TURN: &str = "BEGIN; SELECT pg_advisory_xact_lock(0)";
const REFUSALS: [&str; 3] = ["55006", "40001", "55000"];

struct State {
    contents: Vec<Digest>,
    parent: Option<usize>,
    statement: String,
    /// It is lost. Reads may show it only if they began before this many others had been forbidden.
    forbidden_after: Option<usize>,
}

/// A state is known by its number, which is higher than its parent's.
pub struct States {
    all: Vec<State>,
    forbidden: usize,
    /// For each reader, in order.
    answers: [Vec<usize>; 2],
    refusals: u64,
}

async fn contents(client: &Client) -> Result<Vec<Digest>, Error> {
    let mut digests = Vec::new();
    for table in TABLES {
        digests.push(Digest::of(&Rows::of(client, &format!("SELECT * FROM {table}")).await?));
    }
    Ok(digests)
}

fn draw_statement(dice: &mut StdRng) -> String {
    let (table, id, salt) = (TABLES.choose(dice).unwrap(), dice.random_range(1..=ROWS), dice.random::<u64>() >> 24);
    match dice.random_range(0..100) {
        0 => format!("ALTER TABLE {table} ALTER n TYPE bigint USING n # {salt}"),
        1 | 2 => format!("ALTER TABLE {table} DROP IF EXISTS extra, ADD extra bigint DEFAULT {salt}"),
        3..12 => format!("UPDATE {table} SET n = n # {salt}"),
        12..30 => format!("DELETE FROM {table} WHERE id = {id}; INSERT INTO {table} (id, n) VALUES ({id}, {salt})"),
        30..50 => TABLES.map(|table| format!("UPDATE {table} SET n = {salt} WHERE id = {id}")).join("; "),
        _ => format!("UPDATE {table} SET n = n # {salt} WHERE id = {id}"),
    }
}

/// It is noted before it is made, so all that a replica can show is known.
pub async fn commit(states: &RefCell<States>, source: &Client, dice: &mut StdRng) -> Result<(), Error> {
    source.batch_execute(TAKE_TURN).await?;
    let (before, statement) = (contents(source).await?, draw_statement(dice));
    source.batch_execute(&statement).await?;
    let contents = contents(source).await?;
    let parent = Some(states.borrow().number_of(&before));
    states.borrow_mut().all.push(State { contents, parent, statement, forbidden_after: None });
    source.batch_execute("COMMIT").await
}

pub async fn read(states: &RefCell<States>, reader: usize, replica: &Client) -> Result<(), Error> {
    let forbidden = states.borrow().forbidden;
    replica.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    match contents(replica).await {
        Ok(shown) => states.borrow_mut().note_answer(reader, &shown, forbidden),
        Err(error) if error.code().is_some_and(|it| REFUSALS.contains(&it.code())) => states.borrow_mut().refusals += 1,
        Err(error) => return Err(error),
    }
    replica.batch_execute("ROLLBACK").await
}

/// The state that a server holds. It panics if the source never held those rows.
pub async fn present(states: &RefCell<States>, server: &Client) -> Result<usize, Error> {
    server.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let shown = contents(server).await?;
    server.batch_execute("ROLLBACK").await?;
    Ok(states.borrow().number_of(&shown))
}

/// The states that the source has newly lost, and the number of its next.
pub async fn find_lost(states: &RefCell<States>, source: &Client) -> (Vec<usize>, usize) {
    sql(source, TAKE_TURN).await;
    let present = contents(source).await.unwrap();
    let found = {
        let states = states.borrow();
        let kept = BTreeSet::from_iter(states.ancestry(states.number_of(&present)));
        let is_new_loss = |state: &usize| !kept.contains(state) && states.all[*state].forbidden_after.is_none();
        ((0..states.count()).filter(is_new_loss).collect(), states.count())
    };
    sql(source, "COMMIT").await;
    found
}

impl States {
    pub async fn begin(source: &Client) -> States {
        for table in TABLES {
            let create = format!("CREATE TABLE {table} (id int PRIMARY KEY, n bigint)");
            sql(source, &format!("{create}; INSERT INTO {table} SELECT g, g FROM generate_series(1, {ROWS}) g")).await;
        }
        let (contents, statement) = (contents(source).await.unwrap(), "the beginning".into());
        let all = vec![State { contents, parent: None, statement, forbidden_after: None }];
        States { all, forbidden: 0, answers: Default::default(), refusals: 0 }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn forbid(&mut self, lost: &[usize]) {
        lost.iter().for_each(|&state| self.all[state].forbidden_after = Some(self.forbidden));
        self.forbidden += lost.len();
    }

    pub fn have_all_reached(&self, state: usize) -> bool {
        self.answers.iter().all(|answers| answers.last() >= Some(&state))
    }

    fn number_of(&self, contents: &[Digest]) -> usize {
        let found = self.all.iter().rposition(|state| state.contents == contents);
        found.unwrap_or_else(|| panic!("the source never held {contents:?}"))
    }

    fn ancestry(&self, state: usize) -> impl Iterator<Item = usize> {
        successors(Some(state), |&state| self.all[state].parent)
    }

    fn note_answer(&mut self, reader: usize, shown: &[Digest], forbidden: usize) {
        let number = self.number_of(shown);
        let State { statement, forbidden_after, .. } = &self.all[number];
        assert!(forbidden_after.is_none_or(|after| forbidden <= after), "replica {reader} shows the lost {statement}");
        self.answers[reader].push(number);
    }

    pub fn check_none_went_back(&self) {
        for pair in self.answers.iter().flat_map(|answers| answers.windows(2)) {
            let is_lost = self.all[pair[0]].forbidden_after.is_some();
            let follows = self.ancestry(pair[1]).find(|&state| state <= pair[0]) == Some(pair[0]);
            assert!(is_lost || follows, "a replica showed state {} and then {}", pair[0], pair[1]);
        }
    }
}

impl fmt::Display for States {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (answers, refusals) = (self.answers.iter().map(Vec::len).sum::<usize>(), self.refusals);
        write!(f, "{} states, {} lost, {answers} answers, {refusals} refusals", self.count(), self.forbidden)
    }
}
