//! The application's small transactions. Half place an order, which inserts three rows and updates
//! the account. The others update an old order, or a row of some tenant's.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use tokio_postgres::{Client, Statement};

use super::ledger::Key;
use super::rows::{Row, TENANT_ROWS};
use super::run::{Dice, Run, Schedule};
use super::values::{Parameter, query_text};

struct Writer {
    client: Client,
    begin: Statement,
    update_account: Statement,
    insert_order: Statement,
    insert_payment: Statement,
    insert_event: Statement,
    update_order: Statement,
    commit: Statement,
}

/// One transaction, which takes a key to its next revision.
#[derive(Clone, Copy)]
struct Write {
    key: Key,
    revision: i64,
    due: Duration,
}

/// What one connection's writer keeps through a failover.
struct Progress {
    dice: Dice,
    in_flight: Option<Write>,
    latencies: Vec<Duration>,
}

/// Writes on one connection until the run is over. Returns how long each transaction took from when it was due.
pub async fn write(run: &Run, schedule: &Schedule, connection: u32) -> Result<Vec<Duration>> {
    let mut progress = Progress { dice: run.dice(&[0, connection.into()]), in_flight: None, latencies: Vec::new() };
    loop {
        let session = run.primary.connect().await?;
        if run.primary.attempt(session, |client| progress.write_on(client, run, schedule)).await?.is_some() {
            return Ok(progress.latencies);
        }
    }
}

impl Progress {
    async fn write_on(&mut self, client: Client, run: &Run, schedule: &Schedule) -> Result<()> {
        let writer = Writer::prepare(client).await?;
        if let Some(in_doubt) = self.in_flight {
            writer.write_again(in_doubt).await?;
            self.acknowledge(run, in_doubt);
        }
        while let Some(due) = schedule.next(run).await {
            let write = loop {
                let key = draw_key(&mut self.dice);
                match run.ledger.begin(key) {
                    Some(revision) => break Write { key, revision, due },
                    None => tokio::task::yield_now().await,
                }
            };
            self.in_flight = Some(write);
            writer.write(write).await?;
            self.acknowledge(run, write);
        }
        Ok(())
    }

    fn acknowledge(&mut self, run: &Run, write: Write) {
        self.in_flight = None;
        run.ledger.acknowledge(write.key, run.now());
        self.latencies.push(run.now() - write.due);
    }
}

fn draw_key(dice: &mut Dice) -> Key {
    match dice.below(10) {
        0..5 => Key::Account(dice.account()),
        5..8 => Key::Order(dice.old_order()),
        _ => Key::TenantRow(dice.tenant_table(), dice.below(TENANT_ROWS)),
    }
}

impl Writer {
    async fn prepare(client: Client) -> Result<Writer> {
        Ok(Writer {
            begin: client.prepare("BEGIN").await?,
            update_account: client
                .prepare("UPDATE shop.accounts SET orders = $2, balance = $3, updated_at = $4 WHERE id = $1")
                .await?,
            insert_order: client.prepare("INSERT INTO shop.orders VALUES ($1, $2, $3, $4, $5, $6, $7, $8)").await?,
            insert_payment: client.prepare("INSERT INTO shop.payments VALUES ($1, $2, $3, $4, $5, $6)").await?,
            insert_event: client.prepare("INSERT INTO shop.events VALUES ($1, $2, $3, $4)").await?,
            update_order: client
                .prepare(
                    "UPDATE shop.orders SET status = $2, revision = $3, details = $4, updated_at = $5 WHERE id = $1",
                )
                .await?,
            commit: client.prepare("COMMIT").await?,
            client,
        })
    }

    /// Makes sure of a write that may have committed. Only an order cannot simply be written twice.
    async fn write_again(&self, write: Write) -> Result<()> {
        if let Key::Account(account) = write.key {
            let order = account.orders(write.revision).next_back().expect("every account has an order");
            let query = format!("SELECT 1 FROM shop.orders WHERE id = '{}'", order.id());
            if !query_text(&self.client, &query).await?.is_empty() {
                return Ok(());
            }
        }
        self.write(write).await
    }

    async fn write(&self, Write { key, revision, .. }: Write) -> Result<()> {
        match key {
            Key::Account(account) => {
                let order = account.orders(revision).next_back().expect("every account has an order");
                self.pipeline([
                    (&self.begin, Row::new()),
                    (&self.update_account, key_and_last(account.row(revision), 3)),
                    (&self.insert_order, order.row(0)),
                    (&self.insert_payment, order.payment_row()),
                    (&self.insert_event, order.event_row()),
                    (&self.commit, Row::new()),
                ])
                .await
            }
            Key::Order(order) => self.pipeline([(&self.update_order, key_and_last(order.row(revision), 4))]).await,
            // There are too many tables to prepare a statement for each.
            Key::TenantRow(table, row) => {
                let [id, revision, fields, updated_at] = &key_and_last(table.row(row, revision), 3)[..] else {
                    unreachable!("there is a key and three values")
                };
                let values = format!("revision = {revision}, fields = '{fields}', updated_at = '{updated_at}'");
                let update = format!("UPDATE {} SET {values} WHERE id = '{id}'", table.name());
                Ok(self.client.batch_execute(&update).await?)
            }
            Key::Job(_) => unreachable!("a job is no small transaction"),
        }
    }

    /// Sends the statements in order, without waiting for replies in between.
    async fn pipeline<const N: usize>(&self, statements: [(&Statement, Row); N]) -> Result<()> {
        let send = |(statement, row): (_, Row)| self.client.execute_raw(statement, row.into_iter().map(Parameter));
        try_join_all(statements.map(send)).await?;
        Ok(())
    }
}

/// A row's key, and its last `count` values, which are those that an update changes.
fn key_and_last(mut row: Row, count: usize) -> Row {
    row.drain(1..row.len() - count);
    row
}
