//! The source and its replica, asked side by side.

use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use futures::TryStreamExt;
use tokio_postgres::types::{Kind, Type};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::answers::Row;
use crate::generate::Query;
use crate::tally::{DENIED, Failure, Outcome, TIMED_OUT};

/// Joins of joins can give billions of rows. No more than these are kept.
const ROWS_MAX: usize = 1_000_000;

/// A replica describes these types, enums, and arrays of either as the source does. It may call any other `text`.
const KNOWN_TYPES: &str = "bool int2 int4 int8 float4 float8 numeric text varchar bpchar bytea date timestamp timestamptz \
    time interval uuid json jsonb inet cidr citext";

/// The rows of a script, and the names of its last columns.
struct Answer {
    names: Vec<String>,
    rows: Vec<Row>,
}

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

    /// Asks the query, and if the answers are the same, compares the types of their columns too.
    pub async fn ask_and_describe(&self, query: &Query) -> Result<Outcome> {
        let outcome = self.ask(query).await?;
        if !matches!(outcome, Outcome::Same { .. }) {
            return Ok(outcome);
        }
        // A script of several statements cannot be described.
        let Ok(source) = types(&self.source, &query.sql).await? else { return Ok(outcome) };
        Ok(match types(&self.replica, &query.sql).await? {
            Ok(replica) if replica == source => outcome,
            Ok(replica) => Outcome::Wrong(format!("source:  {source:?}\n  replica: {replica:?}")),
            Err(failure) => Outcome::Refused(failure),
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
            anyhow::Ok(plan.map(|plan| Vec::from_iter(plan.rows.into_iter().flatten().flatten()).join("\n")))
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

    /// Prepares each query that the replica takes, in place of the `earlier` ones. Returns those, each with its EXECUTE.
    pub async fn prepare(
        &self,
        queries: impl Iterator<Item = &Query>,
        earlier: &[(Query, String)],
    ) -> Result<Vec<(Query, String)>> {
        // DEALLOCATE ALL would also drop the statements by which the driver looks up types.
        self.replica
            .batch_execute(&String::from_iter(earlier.iter().map(|(_, it)| it.replace("EXECUTE", "DEALLOCATE") + ";")))
            .await?;
        let mut prepared = Vec::new();
        for (number, query) in queries.enumerate() {
            if answer(&self.replica, &format!("PREPARE kept_{number} AS {}", query.sql)).await?.is_ok() {
                prepared.push((query.clone(), format!("EXECUTE kept_{number}")));
            }
        }
        Ok(prepared)
    }

    /// Whether `failure` denies a table, or its view, that the source's plan for `query` does not read.
    async fn denies_what_is_dropped(&self, query: &Query, failure: &Failure) -> Result<bool> {
        let starts = ["permission denied for table ", "permission denied for view view_"];
        let Some(table) = starts.iter().find_map(|start| failure.message.strip_prefix(start)) else { return Ok(false) };
        let plan = answer(&self.source, &format!("EXPLAIN (FORMAT JSON) {}", query.sql)).await?;
        let scan = format!("\"Relation Name\": \"{table}\"");
        Ok(plan.is_ok_and(|plan| !plan.rows.iter().flatten().flatten().any(|text| text.contains(&scan))))
    }

    /// Asks the source `query`, and the replica `statement`, which stands for it.
    pub async fn ask_as(&self, query: &Query, statement: &str) -> Result<Outcome> {
        let source = answer(&self.source, &query.sql).await?;
        if source.as_ref().map_or_else(|failure| failure.sqlstate == TIMED_OUT, |answer| answer.rows.len() > ROWS_MAX) {
            return Ok(Outcome::TooLarge);
        }
        Ok(match (source, answer(&self.replica, statement).await?) {
            (Err(failure), Ok(_)) if failure.sqlstate == DENIED || failure.is_raised() => {
                Outcome::Wrong(format!("source: {}", failure.message))
            }
            (Err(source), Err(replica)) if source.is_raised() && source.sqlstate == replica.sqlstate => Outcome::Raised,
            (Err(failure), replica) => Outcome::Invalid { failure, is_answered: replica.is_ok() },
            (Ok(_), Err(failure)) if query.is_guarded && (failure.blames_data() || failure.is_raised()) => {
                Outcome::Wrong(format!("replica: {}", failure.message))
            }
            (Ok(_), Err(failure)) if self.denies_what_is_dropped(query, &failure).await? => Outcome::DeniedUnread,
            (Ok(_), Err(failure)) => Outcome::Refused(failure),
            (Ok(source), Ok(replica)) if source.names != replica.names => {
                Outcome::Wrong(format!("source:  {:?}\n  replica: {:?}", source.names, replica.names))
            }
            (Ok(source), Ok(replica)) => match query.expectation.first_difference(&source.rows, &replica.rows) {
                Some(rows) => {
                    let [source, replica] =
                        rows.map(|row| row.map_or("no more rows".to_owned(), |row| format!("{row:?}")));
                    Outcome::Wrong(format!("source:  {source}\n  replica: {replica}"))
                }
                None => Outcome::Same { has_rows: !source.rows.is_empty() },
            },
        })
    }
}

/// The outer error is a lost connection.
async fn answer(client: &Client, sql: &str) -> Result<Result<Answer, Failure>> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).map(str::to_owned)).collect()),
        _ => None,
    };
    let rows = async {
        let (mut messages, mut names, mut rows) = (pin!(client.simple_query_raw(sql).await?), Vec::new(), Vec::new());
        while let Some(message) = messages.try_next().await? {
            if let SimpleQueryMessage::RowDescription(columns) = &message {
                names = columns.iter().map(|column| column.name().to_owned()).collect();
            }
            rows.extend(row(message).filter(|_| rows.len() <= ROWS_MAX));
        }
        Ok::<_, tokio_postgres::Error>(Answer { names, rows })
    };
    match rows.await {
        Ok(rows) => Ok(Ok(rows)),
        Err(error) => Ok(Err(error.try_into()?)),
    }
}

/// The names of the types of a query's columns. The outer error is a lost connection.
async fn types(client: &Client, sql: &str) -> Result<Result<Vec<String>, Failure>> {
    match client.prepare(sql).await {
        Ok(statement) => Ok(Ok(statement.columns().iter().map(|column| type_name(column.type_())).collect())),
        Err(error) => Ok(Err(error.try_into()?)),
    }
}

/// A domain goes by its base type, and an opaque type by `text`.
fn type_name(ty: &Type) -> String {
    fn known(ty: &Type) -> Option<String> {
        match ty.kind() {
            Kind::Domain(base) => known(base),
            Kind::Array(element) if ["name", "char"].contains(&element.name()) => Some("text[]".to_owned()),
            Kind::Array(element) => known(element).map(|element| element + "[]"),
            Kind::Enum(_) => Some(ty.name().to_owned()),
            _ => KNOWN_TYPES.split(' ').find(|name| *name == ty.name()).map(str::to_owned),
        }
    }
    known(ty).unwrap_or("text".to_owned())
}
