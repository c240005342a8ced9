//! The application. Its statements cannot fail by themselves, so whatever fails is Freshet's doing.
//!
//! A transaction locks its tables first, in order and in the strongest mode that it will need, keeps to its writer's own range of ids
//! unless it has them to itself, and takes the clock last. So there is no deadlock and no duplicate key.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::prelude::*;
use tokio::time::sleep;
use tokio_postgres::{Client, Error};

use super::Run;
use super::record::{Digest, Rows};
use super::statements::{self, TABLES};
use crate::harness::connect;

pub struct Transaction<'a> {
    pub client: &'a Client,
    /// What it has run, for the report of a failure.
    pub statements: Vec<String>,
}

impl<'a> Transaction<'a> {
    pub fn on(client: &'a Client) -> Transaction<'a> {
        Transaction { client, statements: Vec::new() }
    }

    /// Rolls it back if it has failed.
    pub async fn note_any_failure(self, run: &Run, outcome: Result<(), Error>) {
        if let Err(error) = outcome {
            let statements = self.statements.join("; ");
            run.record.borrow_mut().note_failure(format!("the source refused the last of {statements}: {error:?}"));
            self.client.batch_execute("ROLLBACK").await.unwrap();
        }
    }

    pub async fn run(&mut self, statement: String) -> Result<(), Error> {
        self.statements.push(statement.split_whitespace().collect::<Vec<_>>().join(" "));
        self.client.batch_execute(&statement).await
    }
}

pub async fn write(run: &Run, source: &str, writer: u64, mut dice: StdRng) {
    let client = connect(source).await.unwrap();
    while !run.is_over() {
        let mut transaction = Transaction::on(&client);
        let outcome = match dice.random_ratio(1, 40) {
            true => maintain(&mut transaction, &mut dice).await,
            false => transact(run, &mut transaction, writer, &mut dice).await,
        };
        transaction.note_any_failure(run, outcome).await;
        client.batch_execute("SELECT pg_advisory_unlock_all()").await.unwrap();
        sleep(Duration::from_millis(dice.random_range(0..40))).await;
    }
}

async fn transact(run: &Run, transaction: &mut Transaction<'_>, writer: u64, dice: &mut StdRng) -> Result<(), Error> {
    let (client, migrates, is_job) = (transaction.client, dice.random_ratio(1, 8), dice.random_ratio(1, 6));
    let numbers: BTreeSet<_> = (0..dice.random_range(1..=2)).map(|_| dice.random_range(0..TABLES.len())).collect();
    // An advisory lock stands for a table's name, which may have no table.
    let lock = if migrates { "pg_advisory_xact_lock" } else { "pg_advisory_xact_lock_shared" };
    let locks: String = numbers.iter().map(|number| format!("SELECT {lock}({number});")).collect();
    client.batch_execute(&format!("BEGIN; {locks}")).await?;

    for _ in 0..dice.random_range(1..if migrates || is_job { 6 } else { 3 }) {
        let (table, is_rolled_back) = (TABLES[*numbers.iter().choose(dice).unwrap()], dice.random_ratio(1, 8));
        if is_rolled_back || dice.random_ratio(1, 4) {
            transaction.run("SAVEPOINT step".into()).await?;
        }
        let statement = match statements::describe(client, table).await {
            Some(found) if migrates && dice.random_bool(0.6) => statements::migration(table, &found, dice),
            Some(found) => statements::write(table, &found, writer, is_job, dice),
            None if migrates => statements::create_any(table, dice),
            None => "SELECT".into(),
        };
        transaction.run(statement).await?;
        if is_job {
            sleep(Duration::from_millis(dice.random_range(0..150))).await;
        }
        if is_rolled_back {
            transaction.run("ROLLBACK TO step".into()).await?;
        }
    }
    if dice.random_ratio(1, 10) {
        return client.batch_execute("ROLLBACK").await;
    }

    // Whoever had the clock before has committed, so from here on the tables are as this commit will leave them.
    let tick = Rows::of(client, "UPDATE clock SET tick = tick + 1 RETURNING tick").await?.rows[0][0].clone().unwrap();
    for table in numbers.iter().map(|&number| TABLES[number]) {
        let contents = match statements::describe(client, table).await {
            Some(_) => Some(Digest::of(&Rows::of(client, &format!("SELECT * FROM {table}")).await?)),
            None => None,
        };
        run.record.borrow_mut().note_commit(table, tick.parse().unwrap(), contents, transaction.statements.join("; "));
    }
    transaction.run("COMMIT".into()).await
}

async fn maintain(transaction: &mut Transaction<'_>, dice: &mut StdRng) -> Result<(), Error> {
    let (client, number) = (transaction.client, dice.random_range(0..TABLES.len()));
    client.batch_execute(&format!("SELECT pg_advisory_lock({number})")).await?;
    if let Some(found) = statements::describe(client, TABLES[number]).await {
        transaction.run(statements::maintenance(TABLES[number], &found, dice)).await?;
    }
    Ok(())
}
