//! Compares every table of a replica with the source's, once the writes have stopped.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use xxhash_rust::xxh3::xxh3_64;

use super::values::query_text;
use crate::leader::Leader;
use crate::node::{Node, is_outage, retry};
use crate::pool::all;

const CONNECTIONS: usize = 8;
/// Tables that one connection asks for at once, so that a distant replica does not cost a round trip for each.
const IN_FLIGHT: usize = 64;

/// The application's tables that have rows of their own.
pub async fn tables(primary: &Leader) -> Result<Vec<String>> {
    let query = "SELECT nspname || '.' || relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
                 WHERE relkind = 'r' AND nspname ~ '^shop(_tenant_\\d+)?$' ORDER BY 1";
    primary.insist(|client| async move { Ok(query_text(&client, query).await?.concat()) }).await
}

/// Returns once the replica answers for every table.
pub async fn await_tables(replica: &Node, tables: &[String], patience: Duration) -> Result<()> {
    let ask_all = || async {
        let client = &replica.connect().await?;
        for some in tables.chunks(IN_FLIGHT) {
            let ask = |table| async move { Ok(query_text(client, &format!("SELECT 1 FROM {table} LIMIT 1")).await?) };
            all(some.iter().map(ask)).await?;
        }
        Ok(())
    };
    retry(patience, is_not_ready, ask_all).await.with_context(|| format!("{replica} does not have all the tables"))
}

/// The names of the tables whose rows differ.
pub async fn differing(primary: &Leader, replica: &Node, tables: &[String], patience: Duration) -> Result<Vec<String>> {
    let compare_share = async |first: usize| {
        let share: Vec<String> = tables.iter().skip(first).step_by(CONNECTIONS).cloned().collect();
        let found = retry(patience, is_not_ready, || async { digests(replica.connect().await?, &share).await });
        let (expected, found) = tokio::try_join!(primary.insist(|client| digests(client, &share)), found)?;
        let differing = (0..share.len()).filter(|&index| expected[index] != found[index]);
        Ok(Vec::from_iter(differing.map(|index| share[index].clone())))
    };
    Ok(all((0..CONNECTIONS).map(compare_share)).await?.concat())
}

async fn digests(client: Client, tables: &[String]) -> Result<Vec<u64>> {
    client.batch_execute("SET TimeZone = 'UTC'").await?;
    let digests = Vec::from_iter(tables.iter().map(|table| digest(&client, table)));
    stream::iter(digests).buffered(IN_FLIGHT).try_collect().await
}

/// A sum over the table's rows, each of which is one message of a COPY.
async fn digest(client: &Client, table: &str) -> Result<u64> {
    let rows = pin!(client.copy_out(&format!("COPY {table} TO STDOUT")).await?);
    Ok(rows.try_fold(0, async |sum: u64, row| Ok(sum.wrapping_add(xxh3_64(&row)))).await?)
}

/// Whether the replica is away, or has yet to make or to copy a table.
fn is_not_ready(error: &anyhow::Error) -> bool {
    let waits = [
        SqlState::UNDEFINED_TABLE,
        SqlState::INVALID_SCHEMA_NAME,
        SqlState::OBJECT_IN_USE,
        SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
    ];
    let state = error.downcast_ref::<tokio_postgres::Error>().and_then(tokio_postgres::Error::code);
    is_outage(error) || state.is_some_and(|state| waits.contains(state))
}
