//! The source and its replica, asked side by side.

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::answers::Row;
use crate::generate::Query;
use crate::tally::{Failure, Outcome};

/// A session on each side.
pub struct Pair {
    pub source: Client,
    pub replica: Client,
}

impl Pair {
    pub async fn open(source: &Server, replica: &Server) -> Result<Pair> {
        let source = source.connect().await.context("cannot reach the source")?.0;
        let replica = replica.connect().await.context("cannot reach the replica")?.0;
        // PostgreSQL may take grouping sets for sorted when they are not, and then loses rows in a merge join.
        source.batch_execute("SET enable_mergejoin = off").await?;
        replica.batch_execute("SET statement_timeout = '120s'").await?;
        Ok(Pair { source, replica })
    }

    /// Returns once the replica shows the writes.
    pub async fn write(&self, statements: &str) -> Result<()> {
        self.source.batch_execute(statements).await.context("the source refused a write")?;
        let position: String = self.source.query_one("SELECT pg_current_wal_lsn()::text", &[]).await?.get(0);
        let wait = format!("WAIT FOR LSN '{position}'");
        self.replica.batch_execute(&wait).await.context("the replica did not catch up")
    }

    pub async fn set_time_zone(&self, zone: &str) -> Result<()> {
        let set = format!("SET TIME ZONE {zone}");
        self.replica.batch_execute(&set).await.context("the replica refused a time zone")?;
        Ok(self.source.batch_execute(&set).await?)
    }

    pub async fn ask(&self, query: &Query) -> Result<Outcome> {
        let (source, replica) = tokio::try_join!(answer(&self.source, &query.sql), answer(&self.replica, &query.sql))?;
        Ok(match (source, replica) {
            (Err(failure), replica) => Outcome::Invalid { failure, is_answered: replica.is_ok() },
            (Ok(_), Err(failure)) => Outcome::Refused(failure),
            (Ok(source), Ok(replica)) => match query.expectation.first_difference(&source, &replica) {
                Some(rows) => {
                    let [source, replica] =
                        rows.map(|row| row.map_or("no more rows".to_owned(), |row| format!("{row:?}")));
                    Outcome::Wrong(format!("source:  {source}\n  replica: {replica}"))
                }
                None => Outcome::Same { has_rows: !source.is_empty() },
            },
        })
    }
}

/// The outer error is a lost connection.
async fn answer(client: &Client, sql: &str) -> Result<Result<Vec<Row>, Failure>> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect()),
        _ => None,
    };
    match client.simple_query(sql).await {
        Ok(messages) => Ok(Ok(messages.into_iter().filter_map(row).collect())),
        Err(error) => Ok(Err(error.try_into()?)),
    }
}
