//! A primary and one replica of it, for tests that press the replica hard.

use freshet_net::status::Role;
use tokio_postgres::{Client, SimpleQueryMessage, SimpleQueryRow};

use super::{Budgets, Machine, Node, Setting, sql};

pub const LEAST_REPLICA: &[&str] = &["--memory", "128MB", "--query-memory", "32MB"];

pub struct Pair {
    pub primary: Node,
    pub decoder: Node,
    pub replica: Node,
    /// The replica's.
    pub machine: Machine,
}

impl Pair {
    pub async fn start(budgets: Budgets, settings: &[(Setting, u64)]) -> Pair {
        let primary = Node::primary(budgets.primary).await;
        let decoder = Node::decoder(&primary, budgets.decoder).await;
        let mut replica = Node::new(Role::Replica, &[&["--upstream", &decoder.peer_address], budgets.replica].concat());
        let machine = Machine::under(&mut replica, settings);
        replica.restart().await;
        Pair { primary, decoder, replica, machine }
    }

    /// Returns once the replica shows what the statements did.
    pub async fn write(&self, statements: &str) {
        sql(&self.primary.connect().await, statements).await;
        self.replica.catch_up_with(&self.primary).await;
    }
}

/// As [`sql`], for statements that the server may refuse: then it gives `SQLSTATE message`. The session must go on.
pub async fn rows_or_refusal(client: &Client, statements: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(statements).await.map_err(|error| match error.as_db_error() {
        Some(refusal) => format!("{} {}", refusal.code().code(), refusal.message()),
        None => panic!("{statements:.100}: {error}"),
    })?;
    let line = |row: SimpleQueryRow| Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or(""))).join("|");
    let row = |message| if let SimpleQueryMessage::Row(row) = message { Some(line(row)) } else { None };
    Ok(messages.into_iter().filter_map(row).collect())
}

/// `refusals` are SQLSTATEs, or their beginnings.
#[track_caller]
pub fn assert_right_or_refused(answer: Result<Vec<String>, String>, right: &[&str], refusals: &[&str]) {
    match answer {
        Ok(rows) => assert_eq!(rows, right),
        Err(error) => assert!(refusals.iter().any(|state| error.starts_with(state)), "{error}"),
    }
}
