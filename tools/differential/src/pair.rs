//! The source and its replica, asked side by side.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use futures::TryStreamExt;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::answers::Row;
use crate::generate::Query;
use crate::tally::{DENIED, Failure, Outcome, TIMED_OUT};

/// Joins of joins can give billions of rows. No more than these are kept.
const ROWS_MAX: usize = 1_000_000;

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

    /// Runs statements that change only the session, on both sides.
    pub async fn set(&self, statements: &str) -> Result<()> {
        self.source.batch_execute(statements).await?;
        self.replica.batch_execute(statements).await.context("the replica refused a setting")
    }

    /// Also limits the source's time for each query.
    pub async fn begin_round(&self, zone: &str) -> Result<()> {
        let set = format!("SET TIME ZONE {zone}");
        self.replica.batch_execute(&set).await.context("the replica refused a time zone")?;
        Ok(self.source.batch_execute(&format!("{set}; SET statement_timeout = '10s'")).await?)
    }

    pub async fn ask(&self, query: &Query) -> Result<Outcome> {
        Ok(match self.ask_as(query, &query.sql).await? {
            // The replica has described the query in one executor, and then run it in the other.
            Outcome::Refused(failure) if failure.message.contains("must not change result type") => {
                Outcome::Wrong(format!("replica: {}", failure.message))
            }
            outcome => outcome,
        })
    }

    /// Asks the query with one of the replica's settings off, such as `enable_nestloop`.
    pub async fn ask_without(&self, setting: &str, query: &Query) -> Result<Outcome> {
        self.replica.batch_execute(&format!("SET {setting} = off")).await?;
        let outcome = self.ask(query).await?;
        self.replica.batch_execute(&format!("RESET {setting}")).await?;
        Ok(outcome)
    }

    /// The replica's plan, if it runs the query to its end by row.
    pub async fn plan_by_row(&self, query: &Query) -> Result<Option<String>> {
        let explain = async |options| {
            let plan = answer(&self.replica, &format!("EXPLAIN {options} {}", query.sql)).await?;
            anyhow::Ok(plan.map(|rows| Vec::from_iter(rows.into_iter().flatten().flatten()).join("\n")))
        };
        Ok(match explain("ANALYZE").await? {
            // A policy forbids that, so the plan must do.
            Err(failure) if failure.sqlstate == DENIED => {
                explain("").await?.ok().filter(|plan| !plan.starts_with("Report"))
            }
            plan => plan.ok().filter(|plan| plan.lines().any(|line| line.starts_with("Rows: "))),
        })
    }

    /// Waits for the replica to learn of the indexes that have been made, which it does by polling.
    pub async fn await_indexes(&self) -> Result<()> {
        const KNOWN: &str = "SELECT FROM freshet_indexes WHERE index_name = $1";
        let name: String = self.source.query_one("SELECT 'latest_' || pg_current_xact_id()", &[]).await?.get(0);
        self.write(&format!("CREATE INDEX {name} ON with_bool (id)")).await?;
        let learn = async {
            while self.replica.query(KNOWN, &[&name]).await?.is_empty() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(Duration::from_secs(120), learn)
            .await
            .context("the replica did not learn of an index")??;
        self.write(&format!("DROP INDEX {name}")).await
    }

    /// Prepares each query that the replica takes, in place of all earlier ones. Returns those, each with its EXECUTE.
    pub async fn prepare(&self, queries: impl Iterator<Item = &Query>) -> Result<Vec<(Query, String)>> {
        self.replica.batch_execute("DEALLOCATE ALL").await?;
        let mut prepared = Vec::new();
        for (number, query) in queries.enumerate() {
            if answer(&self.replica, &format!("PREPARE kept_{number} AS {}", query.sql)).await?.is_ok() {
                prepared.push((query.clone(), format!("EXECUTE kept_{number}")));
            }
        }
        Ok(prepared)
    }

    /// Asks the source `query`, and the replica `statement`, which stands for it.
    pub async fn ask_as(&self, query: &Query, statement: &str) -> Result<Outcome> {
        let source = answer(&self.source, &query.sql).await?;
        if source.as_ref().map_or_else(|failure| failure.sqlstate == TIMED_OUT, |rows| rows.len() > ROWS_MAX) {
            return Ok(Outcome::TooLarge);
        }
        Ok(match (source, answer(&self.replica, statement).await?) {
            (Err(failure), Ok(_)) if failure.sqlstate == DENIED => {
                Outcome::Wrong(format!("source: {}", failure.message))
            }
            (Err(failure), replica) => Outcome::Invalid { failure, is_answered: replica.is_ok() },
            (Ok(_), Err(failure)) if query.is_guarded && failure.sqlstate.starts_with('2') => {
                Outcome::Wrong(format!("replica: {}", failure.message))
            }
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
    let rows = async {
        let (mut messages, mut rows) = (pin!(client.simple_query_raw(sql).await?), Vec::new());
        while let Some(message) = messages.try_next().await? {
            rows.extend(row(message).filter(|_| rows.len() <= ROWS_MAX));
        }
        Ok::<_, tokio_postgres::Error>(rows)
    };
    match rows.await {
        Ok(rows) => Ok(Ok(rows)),
        Err(error) => Ok(Err(error.try_into()?)),
    }
}
