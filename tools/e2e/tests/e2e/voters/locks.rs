//! Locks and snapshots keep their meaning while leaders are killed and paused.
//!
//! Clerks take turns by `FOR UPDATE` to number orders, each with its line. A cleaner deletes orders that have no line. Bankers
//! move money under `REPEATABLE READ`, and audit all of it. The invariants hold whichever commits in doubt were kept.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use futures::future::join_all;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use super::orders::{execute, session};
use crate::harness::{Budgets, Group, wait_for};

const TABLES: &str = "CREATE TABLE IF NOT EXISTS desk (id int PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY, number bigint);
    CREATE TABLE IF NOT EXISTS lines (id int PRIMARY KEY, note text);
    CREATE TABLE IF NOT EXISTS accounts (id int PRIMARY KEY, balance int);
    INSERT INTO desk VALUES (1) ON CONFLICT DO NOTHING;
    INSERT INTO accounts VALUES (0, 100), (1, 100), (2, 100) ON CONFLICT DO NOTHING";
/// Of each job, between one fault and the next.
const ROUNDS: u32 = 20;

#[derive(Clone, Copy)]
enum Job {
    Clerk,
    Cleaner,
    Banker,
}

#[derive(Default)]
struct Office {
    last_id: Cell<i64>,
    /// The order whose clerk last had the desk.
    newest: Cell<i64>,
    acknowledged: RefCell<BTreeSet<i64>>,
    /// By job.
    rounds: [Cell<u32>; 3],
}

#[tokio::test]
async fn locks_and_snapshots_keep_their_meaning_while_leaders_are_killed_and_paused() {
    let mut group = Group::start(3, Budgets::TINY.primary).await;
    let (url, office) = (group.write_url(), Office::default());
    execute(&url, TABLES).await;

    let staff = [Job::Clerk, Job::Clerk, Job::Clerk, Job::Cleaner, Job::Banker, Job::Banker];
    let faults = async {
        for is_killed in [true, false, true] {
            office.go_on().await;
            let [leader, others @ ..] = group.roles().await;
            match is_killed {
                true => group.voters[leader].kill(),
                false => group.voters[leader].pause(),
            }
            group.leader_among(others).await;
            match is_killed {
                true => group.voters[leader].start(),
                false => group.voters[leader].resume(),
            }
        }
        office.go_on().await;
    };
    tokio::select! { _ = join_all(staff.map(|job| office.work(job, &url))) => {}, () = faults => {} }

    let kept = wait_for("the orders", async || numbers(&session(&url).await, "SELECT id FROM orders").await.ok()).await;
    let lost: Vec<_> = office.acknowledged.take().difference(&BTreeSet::from_iter(kept)).copied().collect();
    assert!(lost.is_empty(), "acknowledged orders are lost: {lost:?}");
    wait_for("the last audit", async || audit(&session(&url).await).await.ok()).await;
}

impl Office {
    async fn go_on(&self) {
        self.rounds.iter().for_each(|rounds| rounds.set(0));
        wait_for("more work", async || self.rounds.iter().all(|rounds| rounds.get() >= ROUNDS).then_some(())).await;
    }

    async fn work(&self, job: Job, url: &str) {
        let mut client = session(url).await;
        loop {
            let outcome = match job {
                Job::Clerk => self.take_order(&client).await,
                Job::Cleaner => self.clean(&client).await,
                Job::Banker => self.transfer(&client).await,
            };
            let Err(error) = outcome else {
                self.rounds[job as usize].update(|rounds| rounds + 1);
                continue;
            };
            let is_conflict = error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE);
            if !is_conflict || client.batch_execute("ROLLBACK").await.is_err() {
                client = session(url).await;
            }
        }
    }

    /// Every fourth is a large transaction.
    async fn take_order(&self, client: &Client) -> Result<(), Error> {
        let id = self.next_id();
        client.batch_execute("BEGIN; SELECT * FROM desk WHERE id = 1 FOR UPDATE").await?;
        self.newest.set(id);
        let width = if id % 4 == 0 { 5000 } else { 1 };
        let order = format!(
            "INSERT INTO orders VALUES ({id}, (SELECT count(*) + 1 FROM orders));
             INSERT INTO lines VALUES ({id}, repeat('x', {width})); COMMIT"
        );
        client.batch_execute(&order).await?;
        self.acknowledged.borrow_mut().insert(id);
        Ok(())
    }

    async fn clean(&self, client: &Client) -> Result<(), Error> {
        let id = self.newest.get();
        let delete = format!("DELETE FROM orders WHERE id = {id} AND NOT EXISTS (SELECT 1 FROM lines WHERE id = {id})");
        assert_eq!(client.execute(&delete, &[]).await?, 0, "an order was seen without its line");
        Ok(())
    }

    async fn transfer(&self, client: &Client) -> Result<(), Error> {
        let balances = audit(client).await?;
        let (low, amount) = (self.next_id() as usize % 2, self.next_id() % 21 - 10);
        for (id, change) in [(low, -amount), (low + 1, amount)] {
            let update = format!("UPDATE accounts SET balance = {} WHERE id = {id}", balances[id] + change);
            client.batch_execute(&update).await?;
        }
        client.batch_execute("COMMIT").await
    }

    fn next_id(&self) -> i64 {
        self.last_id.update(|id| id + 1);
        self.last_id.get()
    }
}

/// Begins a transaction, and returns the balances that it sees.
async fn audit(client: &Client) -> Result<Vec<i64>, Error> {
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let given = numbers(client, "SELECT number FROM orders ORDER BY number").await?;
    assert_eq!(given.iter().zip(1..).find(|(number, place)| *number != place), None, "a clerk missed the last order");
    assert_eq!(numbers(client, "SELECT count(*) FROM lines").await?, [given.len() as i64], "the snapshot has moved");
    let balances = numbers(client, "SELECT balance FROM accounts ORDER BY id").await?;
    assert_eq!(balances.iter().sum::<i64>(), 300, "an update of {balances:?} was lost");
    Ok(balances)
}

async fn numbers(client: &Client, query: &str) -> Result<Vec<i64>, Error> {
    let number = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap().parse().unwrap()),
        _ => None,
    };
    Ok(client.simple_query(query).await?.into_iter().filter_map(number).collect())
}
