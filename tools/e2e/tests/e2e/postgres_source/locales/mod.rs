//! A replica orders text, changes its case and tells the time as its source does, or says why it cannot.

mod collations;
mod large_reports;
mod overrides;
mod prepared;
mod settings;

use freshet_net::status::Role;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::harness::{Node, Postgres, connect, sql, wait_for};

const REFUSED: &str = "0A000";

/// A database called `shop` on a source, and a replica of it.
struct Shop {
    replica: Node,
    decoder: Node,
    postgres: Postgres,
}

impl Shop {
    /// `options` are those of CREATE DATABASE. The replica has the ICU that the source has.
    async fn start(postgres: Postgres, options: &str, schema: &str, decoder_flags: &[&str]) -> Shop {
        sql(&postgres.connect().await, &format!("CREATE DATABASE shop TEMPLATE template0 {options}")).await;
        let url = format!("postgres://freshet@{}/shop", postgres.address);
        sql(&connect(&url).await.unwrap(), schema).await;
        let mut decoder = Node::new(Role::Decoder, &[&["--source", &url], decoder_flags].concat());
        let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
        replica.variables.push(("LD_LIBRARY_PATH", postgres.libraries().display().to_string()));
        // A replica that is there first must not let anyone in before it knows the source's settings.
        replica.start();
        decoder.start();
        wait_for("the replica to be ready", async || connect(&replica.url()).await.ok()).await;
        Shop { replica, decoder, postgres }
    }

    fn url(&self) -> String {
        format!("postgres://freshet@{}/shop", self.postgres.address)
    }

    /// New ones, on the source and on the replica.
    async fn sessions(&self) -> Sessions {
        Sessions { source: connect(&self.url()).await.unwrap(), replica: self.replica.connect().await }
    }
}

pub(super) struct Sessions {
    pub source: Client,
    pub replica: Client,
}

impl Sessions {
    /// `statements` has one on each line. Both must give the same rows, or both an error other than a refusal.
    pub async fn assert_same(&self, statements: &str) {
        let mut differences = Vec::new();
        for statement in statements.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with("--")) {
            match (answer(&self.source, statement).await, answer(&self.replica, statement).await) {
                (Ok(wanted), Ok(given)) if wanted == given => {}
                (Ok(wanted), Ok(given)) => {
                    let same = wanted.iter().zip(&given).take_while(|(wanted, given)| wanted == given).count();
                    differences.push(format!(
                        "{statement}\n  row {same}: {:?}, and not {:?}",
                        given.get(same),
                        wanted.get(same)
                    ));
                }
                (Err(wanted), Err(given)) if wanted[..4] == given[..4] => {}
                (wanted, given) => {
                    differences.push(format!("{statement}\n  {:?}, and not {:?}", given.err(), wanted.err()))
                }
            }
        }
        assert!(differences.is_empty(), "{}", differences.join("\n"));
    }

    /// Returns what the replica said.
    async fn assert_refused(&self, query: &str) -> String {
        let refusal = answer(&self.replica, query).await.expect_err(query);
        assert!(refusal.starts_with(REFUSED), "{query}: {refusal}");
        refusal
    }
}

/// An error is its SQLSTATE, and then its words.
pub(super) async fn answer(client: &Client, statement: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(statement).await.map_err(|error| {
        let error = error.as_db_error().expect("the server answers");
        format!("{} {error}", error.code().code())
    })?;
    let line = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|at| row.get(at).unwrap_or("NULL")).collect::<Vec<_>>().join("|"))
        }
        _ => None,
    };
    Ok(messages.into_iter().filter_map(line).collect())
}
