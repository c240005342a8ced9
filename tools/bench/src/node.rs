//! A server's address, connections to it, and which of its errors are worth waiting out.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use freshet_net::sql_client::{LoginError, Server, Socket, is_connection_string};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, SimpleQueryMessage};

pub const RETRY_PAUSE: Duration = Duration::from_millis(50);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// Prints as `host:port`, so that no password reaches a report.
#[derive(Clone, Debug)]
pub struct Node(Server);

impl Node {
    pub async fn connect(&self) -> Result<Client> {
        let connecting = async { anyhow::Ok(timeout(CONNECT_TIMEOUT, self.0.connect()).await??.0) };
        connecting.await.with_context(|| self.unreachable())
    }

    /// A socket that has logged in and is ready for a query.
    pub async fn connect_socket(&self) -> Result<Box<dyn Socket>> {
        let connecting = async { timeout(CONNECT_TIMEOUT, self.0.connect_socket()).await? };
        connecting.await.with_context(|| self.unreachable())
    }

    /// Each host of its URL, by itself.
    pub fn hosts(&self) -> Vec<Node> {
        self.0.hosts().into_iter().map(|host| Node(host.alone())).collect()
    }

    fn unreachable(&self) -> String {
        format!("cannot connect to {self}; check that it is up and has connections to spare")
    }
}

impl FromStr for Node {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Node> {
        match is_connection_string(text) {
            true => text.parse().map(Node),
            false => format!("postgres://freshet@{text}/freshet").parse().map(Node),
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl serde::Serialize for Node {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

pub type Rows = Vec<Vec<i64>>;

/// Runs statements whose columns are all whole numbers, and returns each one's rows. NULL, the sum of nothing, is 0.
pub async fn select(client: &Client, sql: &str) -> Result<Vec<Rows>> {
    let (mut results, mut rows) = (Vec::new(), Vec::new());
    for message in client.simple_query(sql).await? {
        match message {
            SimpleQueryMessage::Row(row) => {
                let number = |column| row.get(column).map_or(Ok(0), str::parse);
                rows.push((0..row.len()).map(number).collect::<Result<_, _>>().context("expected whole numbers")?);
            }
            SimpleQueryMessage::CommandComplete(_) => results.push(std::mem::take(&mut rows)),
            _ => {}
        }
    }
    Ok(results)
}

pub fn only_row<const COLUMNS: usize>(rows: &[Vec<i64>]) -> Result<[i64; COLUMNS]> {
    match rows {
        [row] if row.len() == COLUMNS => Ok(std::array::from_fn(|column| row[column])),
        _ => bail!("expected one row of {COLUMNS} columns, and got {rows:?}"),
    }
}

/// Whether a replica gave no answer, rather than a bad one: it is down, silent or not ready, or, being a physical
/// standby, it cancelled the query to go on replaying.
pub fn is_outage(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<tokio_postgres::Error>().map(tokio_postgres::Error::code) {
        Some(Some(state)) => {
            ["08", "57P"].iter().any(|class| state.code().starts_with(class))
                || *state == SqlState::T_R_SERIALIZATION_FAILURE
        }
        Some(None) => true,
        None => match error.downcast_ref() {
            Some(LoginError::Setup(_)) => false,
            Some(_) => true,
            None => error.is::<Elapsed>(),
        },
    }
}

/// Tries again after each error that `passes`, for as long as `patience`.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    patience: Duration,
    passes: fn(&anyhow::Error) -> bool,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + patience;
    let mut last_error = anyhow!("it did not answer");
    while let Ok(result) = timeout_at(deadline, attempt()).await {
        match result {
            Err(error) if passes(&error) => last_error = error,
            result => return result,
        }
        sleep(RETRY_PAUSE).await;
    }
    Err(last_error.context(format!("gave up after {patience:?} (--catch-up allows longer)")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_prints_without_its_password() {
        let node: Node = "postgres://ann:secret@db.example/sales".parse().unwrap();
        assert_eq!(serde_json::to_string(&node).unwrap(), r#""db.example:5432""#);
        assert_eq!("localhost:7401".parse::<Node>().unwrap().to_string(), "localhost:7401");
    }
}
