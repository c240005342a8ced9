//! Clients of the replicas. Each notes what it was shown, and at which tick of the source's clock.

use std::time::Duration;

use rand::prelude::*;
use tokio::time::sleep;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error};

use super::Run;
use super::record::{Digest, Rows};
use super::statements::TABLES;
use crate::harness::connect;

const PAUSE: Duration = Duration::from_millis(5);

/// Under REPEATABLE READ, where a table that is not streaming is refused at once.
pub async fn read_in_snapshots(run: &Run, url: &str, mut dice: StdRng) {
    keep_reading(run, url, async |client| {
        read_once(run, client, TABLES.choose(&mut dice).unwrap(), dice.random()).await.map(drop)
    })
    .await;
}

/// In single statements, which wait for such a table.
pub async fn read_patiently(run: &Run, url: &str, mut dice: StdRng) {
    keep_reading(run, url, async |client| {
        let table = TABLES.choose(&mut dice).unwrap();
        match Rows::of(client, &format!("SELECT t.*, tick FROM clock LEFT JOIN {table} t ON true")).await {
            Ok(mut answer) => {
                answer.columns.pop();
                let tick = answer.rows.iter_mut().filter_map(|row| row.pop()?).last().expect("the clock has a row");
                answer.rows.retain(|row| row.iter().any(Option::is_some));
                run.record.borrow_mut().note_answer(table, tick.parse().unwrap(), Some(Digest::of(&answer)));
                Ok(())
            }
            // This error does not tell the tick. The other readers check it.
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => Ok(()),
            Err(error) if run.record.borrow_mut().note_refusal(&error) => Ok(()),
            Err(error) => Err(error),
        }
    })
    .await;
}

pub async fn keep_reading(run: &Run, url: &str, mut read: impl AsyncFnMut(&Client) -> Result<(), Error>) {
    while !run.is_over() {
        sleep(PAUSE).await;
        let Ok(client) = connect(url).await else { continue };
        while !run.is_over() {
            match read(&client).await {
                Ok(()) => sleep(PAUSE).await,
                Err(error) if error.code().is_none_or(|code| *code == SqlState::CANNOT_CONNECT_NOW) => break,
                Err(error) => run.record.borrow_mut().note_failure(format!("a read failed: {error:?}")),
            }
        }
    }
}

/// Reads the table whole, and then one of its rows by `id`. Returns false if it was refused.
pub async fn read_once(run: &Run, client: &Client, table: &'static str, nth: u32) -> Result<bool, Error> {
    let clock = Rows::of(client, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tick FROM clock").await?;
    let tick = clock.rows[0][0].as_ref().unwrap().parse().unwrap();
    let answer = match Rows::of(client, &format!("SELECT * FROM {table}")).await {
        Ok(rows) => Some(rows),
        Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => None,
        Err(error) if run.record.borrow_mut().note_refusal(&error) => {
            return client.batch_execute("ROLLBACK").await.map(|()| false);
        }
        Err(error) => return Err(error),
    };
    run.record.borrow_mut().note_answer(table, tick, answer.as_ref().map(Digest::of));
    if let Some(Rows { columns, mut rows }) = answer.filter(|answer| !answer.rows.is_empty()) {
        let id = rows[nth as usize % rows.len()][0].clone();
        rows.retain(|row| row[0] == id);
        let found = Rows::of(client, &format!("SELECT * FROM {table} WHERE id = {}", id.as_ref().unwrap())).await?;
        if Digest::of(&found) != Digest::of(&Rows { columns, rows }) {
            run.record
                .borrow_mut()
                .note_failure(format!("at tick {tick}, row {id:?} of {table} differs from its scan"));
        }
    }
    client.batch_execute("ROLLBACK").await.map(|()| true)
}
