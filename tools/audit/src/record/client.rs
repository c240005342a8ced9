//! One connection, which speaks either protocol and never waits for ever.

use std::time::Duration;

use freshet_net::sql_client::Server;
use tokio::task::JoinHandle;
use tokio_postgres::types::Type;
use tokio_postgres::{Row, SimpleQueryMessage};

use crate::history::{Digest, Ticket};
use crate::statement::Table;

#[derive(Clone, Copy)]
pub enum Protocol {
    /// Text, with the parameters written into it.
    Simple,
    /// Parse, Bind and Execute, with binary values.
    Extended,
}

/// After one of these the connection is given up, which rolls back whatever it had open.
#[derive(Debug)]
pub struct Failure {
    pub state: Option<String>,
    pub message: String,
}

impl Failure {
    /// No host took the session, or the one that did has ended it.
    pub fn may_be_an_election(&self) -> bool {
        self.state.as_deref().is_none_or(|state| ["57P01", "57P03"].contains(&state))
    }
}

pub struct Client {
    pub protocol: Protocol,
    client: tokio_postgres::Client,
    connection: JoinHandle<Result<(), tokio_postgres::Error>>,
    timeout: Duration,
}

impl Client {
    pub async fn connect(url: &str, timeout: Duration) -> Result<Client, Failure> {
        let server: Server = url.parse().map_err(|error| Failure { state: None, message: format!("{error:#}") })?;
        let (client, connection) = match tokio::time::timeout(timeout, server.connect()).await {
            Ok(Ok(connected)) => connected,
            Ok(Err(error)) => return Err(error.downcast().map_or_else(|error| unanswered(&error), failure)),
            Err(_) => return Err(unanswered(&"no answer")),
        };
        Ok(Client { protocol: Protocol::Simple, client, connection, timeout })
    }

    /// Returns the count of rows in the command's tag.
    pub async fn execute(&self, text: &str, parameters: &[i64]) -> Result<u64, Failure> {
        if let Protocol::Extended = self.protocol {
            let parameters: Vec<_> = parameters.iter().map(|value| (value as _, Type::INT8)).collect();
            return within(self.timeout, self.client.execute_typed(text, &parameters)).await;
        }
        let text = (1..).zip(parameters).fold(text.to_owned(), |text, (number, value)| {
            text.replace(&format!("${number}"), &format!("({value}::bigint)"))
        });
        match within(self.timeout, self.client.simple_query(&text)).await?.last() {
            Some(&SimpleQueryMessage::CommandComplete(rows)) => Ok(rows),
            _ => Ok(0),
        }
    }

    /// Each row's cells as text, with `|` between them.
    async fn query(&self, text: &str) -> Result<Vec<String>, Failure> {
        if let Protocol::Extended = self.protocol {
            return Ok(within(self.timeout, self.client.query(text, &[])).await?.iter().map(binary_row).collect());
        }
        let text_row = |message| {
            let SimpleQueryMessage::Row(row) = message else { return None };
            Some((0..row.len()).map(|column| row.get(column).unwrap_or_default()).collect::<Vec<_>>().join("|"))
        };
        Ok(within(self.timeout, self.client.simple_query(text)).await?.into_iter().filter_map(text_row).collect())
    }

    pub async fn digest(&self, table: Table) -> Result<Digest, Failure> {
        let mut digest = Digest::default();
        self.query(&format!("SELECT * FROM {table}")).await?.iter().for_each(|row| digest.add(row));
        Ok(digest)
    }

    pub async fn tickets(&self, text: &str) -> Result<Vec<Ticket>, Failure> {
        let ticket = |row: &String| {
            let (number, transaction) = row.split_once('|')?;
            Some(Ticket { number: number.parse().ok()?, transaction: transaction.parse().ok()? })
        };
        let rows = self.query(text).await?;
        rows.iter().map(ticket).collect::<Option<_>>().ok_or_else(|| nonsense(text, &rows))
    }

    pub async fn ticket(&self, text: &str) -> Result<Ticket, Failure> {
        match self.tickets(text).await?[..] {
            [ticket] => Ok(ticket),
            ref others => Err(nonsense(text, &others)),
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.connection.abort();
    }
}

fn binary_row(row: &Row) -> String {
    let cell = |column| row.try_get::<_, i64>(column).map(|number| number.to_string()).or_else(|_| row.try_get(column));
    (0..row.len()).map(|column| cell(column).unwrap_or_default()).collect::<Vec<_>>().join("|")
}

/// An answer of the wrong shape is recorded as `data_corrupted`, which no fault excuses.
fn nonsense(text: &str, answer: &dyn std::fmt::Debug) -> Failure {
    Failure { state: Some("XX001".into()), message: format!("{text} gave {answer:?}") }
}

async fn within<T>(
    timeout: Duration,
    call: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, Failure> {
    let answer = tokio::time::timeout(timeout, call).await;
    answer.map_err(|_| unanswered(&"no answer"))?.map_err(failure)
}

fn unanswered(why: &dyn std::fmt::Display) -> Failure {
    Failure { state: None, message: why.to_string() }
}

fn failure(error: tokio_postgres::Error) -> Failure {
    Failure {
        state: error.code().map(|state| state.code().to_owned()),
        message: error.as_db_error().map_or_else(|| error.to_string(), |said| said.message().to_owned()),
    }
}
