//! Compares every table of a replica with the source's, once the writes have stopped.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;
use xxhash_rust::xxh3::xxh3_64;

use super::values::query_text;
use crate::node::{Node, is_outage, retry};
use crate::pool::all;

const CONNECTIONS: usize = 8;

/// The application's tables that have rows of their own.
pub async fn tables(primary: &Client) -> Result<Vec<String>> {
    let query = "SELECT nspname || '.' || relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
                 WHERE relkind = 'r' AND nspname ~ '^shop(_tenant_\\d+)?$' ORDER BY 1";
    Ok(query_text(primary, query).await?.concat())
}

/// Returns once the replica answers for every table.
pub async fn await_tables(replica: &Node, tables: &[String], patience: Duration) -> Result<()> {
    let ask_all = || async {
        let client = replica.connect().await?;
        for table in tables {
            query_text(&client, &format!("SELECT 1 FROM {table} LIMIT 1")).await?;
        }
        Ok(())
    };
    retry(patience, is_not_ready, ask_all).await.with_context(|| format!("{replica} does not have all the tables"))
}

/// The names of the tables whose rows differ.
pub async fn differing(primary: &Node, replica: &Node, tables: &[String], patience: Duration) -> Result<Vec<String>> {
    let compare_share = async |first: usize| {
        let (ours, theirs) = (connect(primary).await?, connect(replica).await?);
        let mut differing = Vec::new();
        for table in tables.iter().skip(first).step_by(CONNECTIONS) {
            let found = retry(patience, is_not_ready, || digest(&theirs, table));
            let (expected, found) = tokio::try_join!(digest(&ours, table), found)?;
            differing.extend((expected != found).then(|| table.clone()));
        }
        Ok(differing)
    };
    Ok(all((0..CONNECTIONS).map(compare_share)).await?.concat())
}

async fn connect(node: &Node) -> Result<Client> {
    let client = node.connect().await?;
    client.batch_execute("SET TimeZone = 'UTC'").await?;
    Ok(client)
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
