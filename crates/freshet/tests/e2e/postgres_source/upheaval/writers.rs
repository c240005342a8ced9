//! The application. Its statements cannot fail by themselves, so whatever fails is Freshet's doing.
//!
//! A transaction locks one table first, in the strongest mode that it will need, keeps to its writer's own range of ids
//! unless it has the table to itself, and takes the clock last. So there is no deadlock and no duplicate key.

use std::time::Duration;

use rand::prelude::*;
use tokio::time::sleep;
use tokio_postgres::{Client, Error};

use super::Run;
use super::record::{Digest, Rows};
use super::statements::{self, TABLES};
use crate::harness::connect;

struct Transaction<'a> {
    client: &'a Client,
    /// What it has run, for the report of a failure.
    statements: Vec<String>,
}

impl Transaction<'_> {
    async fn run(&mut self, statement: String) -> Result<(), Error> {
        self.statements.push(statement.split_whitespace().collect::<Vec<_>>().join(" "));
        self.client.batch_execute(&statement).await
    }
}

pub async fn write(run: &Run, source: &str, writer: u64, mut dice: StdRng) {
    let client = connect(source).await.unwrap();
    while !run.is_over() {
        let mut transaction = Transaction { client: &client, statements: Vec::new() };
        if let Err(error) = transact(run, &mut transaction, writer, &mut dice).await {
            let statements = transaction.statements.join("; ");
            run.record.borrow_mut().note_failure(format!("the source refused the last of {statements}: {error:?}"));
            client.batch_execute("ROLLBACK").await.unwrap();
        }
        sleep(Duration::from_millis(dice.random_range(0..40))).await;
    }
}

async fn transact(run: &Run, transaction: &mut Transaction<'_>, writer: u64, dice: &mut StdRng) -> Result<(), Error> {
    let (client, number) = (transaction.client, dice.random_range(0..TABLES.len()));
    let (table, migrates, is_job) = (TABLES[number], dice.random_ratio(1, 8), dice.random_ratio(1, 6));
    // The advisory lock stands for the table's name, which may have no table.
    let lock = if migrates { "pg_advisory_xact_lock" } else { "pg_advisory_xact_lock_shared" };
    client.batch_execute(&format!("BEGIN; SELECT {lock}({number})")).await?;

    for _ in 0..dice.random_range(1..if migrates || is_job { 5 } else { 3 }) {
        let is_rolled_back = dice.random_ratio(1, 8);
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

    // Whoever had the clock before has committed, so from here on the table is as this commit will leave it.
    let exists = statements::describe(client, table).await.is_some();
    if exists {
        transaction.run(format!("LOCK {table} IN ACCESS SHARE MODE")).await?;
    }
    let tick = Rows::of(client, "UPDATE clock SET tick = tick + 1 RETURNING tick").await?.rows[0][0].clone().unwrap();
    let contents = match exists {
        true => Some(Digest::of(&Rows::of(client, &format!("SELECT * FROM {table}")).await?)),
        false => None,
    };
    run.record.borrow_mut().note_commit(table, tick.parse().unwrap(), contents, transaction.statements.join("; "));
    transaction.run("COMMIT".into()).await?;
    if exists && dice.random_ratio(1, 60) {
        client.batch_execute(&format!("SELECT pg_advisory_lock({number})")).await?;
        if statements::describe(client, table).await.is_some() {
            transaction.run(format!("VACUUM FULL {table}")).await?;
        }
        client.batch_execute("SELECT pg_advisory_unlock_all()").await?;
    }
    Ok(())
}
