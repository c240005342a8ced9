//! A client's dealings with one node. Whatever is sent or received here goes into the history.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use tokio::time::sleep;

use super::Shared;
use super::client::{Client, Failure, Protocol};
use crate::history::{Event, Snapshot, Ticket, Transaction};
use crate::statement::{Statement, Table};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(50);
const SERIALIZATION_FAILURE: &str = "40001";

pub struct Session {
    pub dice: StdRng,
    shared: Arc<Shared>,
    node: usize,
    client: Option<Client>,
}

/// A transaction for a session to send.
pub struct Work {
    pub statements: Vec<Statement>,
    pub is_job: bool,
    /// Between one statement and the next.
    pub pause: Duration,
}

impl Session {
    pub fn new(shared: &Arc<Shared>, node: usize) -> Session {
        let dice = StdRng::from_rng(&mut *shared.dice.lock());
        Session { dice, shared: shared.clone(), node, client: None }
    }

    /// Makes some calls on the connection, or on a new one if the last has failed.
    pub async fn call<T>(&mut self, calls: impl AsyncFnOnce(&Client) -> Result<T, Failure>) -> Option<T> {
        let outcome = match self.connection().await {
            Ok(client) => calls(&client).await.inspect(|_| self.client = Some(client)),
            Err(failure) => Err(failure),
        };
        match outcome {
            Ok(answer) => return Some(answer),
            Err(Failure { state, message }) => {
                self.shared.record(Event::Failed { node: self.node, at: self.shared.now(), state, message })
            }
        }
        sleep(PAUSE_AFTER_FAILURE).await;
        None
    }

    async fn connection(&mut self) -> Result<Client, Failure> {
        let mut client = match self.client.take() {
            Some(client) => client,
            None => Client::connect(&self.shared.options.urls[self.node], self.shared.options.timeout).await?,
        };
        client.protocol = if self.dice.random() { Protocol::Simple } else { Protocol::Extended };
        Ok(client)
    }

    /// Sends the statements, and then commits if `decision` says so. Returns an acknowledged ticket.
    pub async fn write(&mut self, work: Work, decision: impl Future<Output = bool>) -> Option<i64> {
        let (shared, id) = (self.shared.clone(), self.dice.random_range(1..i64::MAX));
        let (is_job, statements) = (work.is_job, Vec::new());
        let mut record = Transaction { id, is_job, statements, ticket: None, commit_sent: None, acknowledged: None };
        let may_conflict = work.statements.first() == Some(&Statement::RepeatableRead);
        let send = async |client: &Client| {
            client.execute("BEGIN", &[]).await?;
            for statement in work.statements {
                let (text, parameters) = statement.sql();
                record.statements.push((statement, client.execute(&text, &parameters).await?));
                if !work.pause.is_zero() {
                    sleep(work.pause).await;
                }
            }
            let commits = decision.await;
            let draw = format!("UPDATE {} SET ticket = ticket + 1, id = {id} RETURNING *", Table::Counter);
            let ticket = *record.ticket.insert(client.ticket(&draw).await?.number);
            client.execute(&format!("INSERT INTO {} VALUES ($1, $2)", Table::Order), &[ticket, id]).await?;
            if !commits {
                return client.execute("ROLLBACK", &[]).await.map(drop);
            }
            record.commit_sent = Some(shared.now());
            client.execute("COMMIT", &[]).await.map(|_| record.acknowledged = Some(shared.now()))
        };
        self.call(async |client| match send(client).await {
            // It counts as an abort. No other transaction may be told this.
            Err(Failure { state: Some(state), .. }) if may_conflict && state == SERIALIZATION_FAILURE => {
                client.execute("ROLLBACK", &[]).await.map(drop)
            }
            outcome => outcome,
        })
        .await;
        let acknowledged = record.acknowledged.and(record.ticket);
        if !record.statements.is_empty() {
            shared.record(Event::Wrote(record));
        }
        acknowledged
    }

    /// Reads the counter, and after `pause` the tables, all in one snapshot. What was seen before a
    /// failure still counts.
    pub async fn read(&mut self, tables: &[Table], pause: Duration) -> Option<Ticket> {
        let (shared, node, mut seen) = (self.shared.clone(), self.node, None);
        let whole = self.call(async |client| {
            let began = shared.now();
            if !tables.is_empty() {
                client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", &[]).await?;
            }
            let ticket = client.ticket(&format!("SELECT * FROM {}", Table::Counter)).await?;
            let snapshot = seen.insert(Snapshot { node, began, ended: shared.now(), ticket, tables: Vec::new() });
            if !tables.is_empty() {
                sleep(pause).await;
                for &table in tables {
                    snapshot.tables.push((table, client.digest(table).await?));
                }
                client.execute("COMMIT", &[]).await?;
            }
            Ok(ticket)
        });
        let whole = whole.await;
        seen.into_iter().for_each(|snapshot| shared.record(Event::Read(snapshot)));
        whole
    }
}
