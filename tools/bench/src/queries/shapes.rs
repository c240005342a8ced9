//! The queries of `mix.sql`, and how a connection sends them.

use std::error::Error;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use tokio_postgres::types::{FromSql, ToSql, Type};
use tokio_postgres::{Client, Row, SimpleQueryMessage, Statement};

const IDS_IN_A_LIST: usize = 10;

/// One kind of query.
pub struct Shape {
    pub name: &'static str,
    sending: Sending,
    /// The text before, between and after its ids.
    pieces: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Sending {
    Text,
    Unnamed,
    Prepared,
}

/// Each value of each row, as the server sent it.
pub type Answer = Vec<Vec<Option<Vec<u8>>>>;

/// Every shape of the mix.
pub fn shapes() -> Vec<Shape> {
    let shape = |entry: &'static str| {
        let (heading, sql) = entry.split_once('\n').expect("a query follows its heading");
        let (name, sending) = match heading.split_once(' ') {
            Some((name, "text")) => (name, Sending::Text),
            Some((name, "unnamed")) => (name, Sending::Unnamed),
            Some((name, "prepared")) => (name, Sending::Prepared),
            _ => panic!("{heading} does not say how it is sent"),
        };
        let sql = sql.trim().replace("{ids}", &["{id}"; IDS_IN_A_LIST].join(", "));
        Shape { name, sending, pieces: sql.split("{id}").map(str::to_owned).collect() }
    };
    include_str!("mix.sql").split("--: ").skip(1).map(shape).collect()
}

impl Shape {
    /// The ids of one request.
    pub fn draw(&self, people: i64, dice: &mut StdRng) -> Vec<i64> {
        self.pieces[1..].iter().map(|_| dice.random_range(1..=people)).collect()
    }

    /// The query with these values in place of its ids.
    pub fn text(&self, values: impl IntoIterator<Item = impl ToString>) -> String {
        let mut text = self.pieces[0].replace("{request}", &format!("{:016x}", rand::random::<u64>()));
        for (piece, value) in self.pieces[1..].iter().zip(values) {
            text += &value.to_string();
            text += piece;
        }
        text
    }

    /// Sends one request. `prepared` is where the connection keeps this shape's statement.
    pub async fn ask(&self, client: &Client, prepared: &mut Option<Statement>, ids: &[i64]) -> Result<Answer> {
        let rows = match (self.sending, &prepared) {
            (Sending::Text, _) => {
                return Ok(client.simple_query(&self.text(ids)).await?.iter().filter_map(of_text).collect());
            }
            (Sending::Unnamed, _) => client.query_typed(&self.text(ids), &[]).await?,
            (Sending::Prepared, known) => {
                if known.is_none() {
                    *prepared = Some(client.prepare(&self.text((1..).map(|number| format!("${number}")))).await?);
                }
                let parameters: Vec<_> = ids.iter().map(|id| id as &(dyn ToSql + Sync)).collect();
                client.query(prepared.as_ref().expect("it has been prepared"), &parameters).await?
            }
        };
        let of_binary = |row: &Row| (0..row.len()).map(|at| row.get::<_, Option<Raw>>(at).map(|raw| raw.0)).collect();
        Ok(rows.iter().map(of_binary).collect())
    }
}

fn of_text(message: &SimpleQueryMessage) -> Option<Vec<Option<Vec<u8>>>> {
    let SimpleQueryMessage::Row(row) = message else { return None };
    Some((0..row.len()).map(|at| row.get(at).map(Vec::from)).collect())
}

/// A binary value of any type.
struct Raw(Vec<u8>);

impl FromSql<'_> for Raw {
    fn from_sql(_: &Type, raw: &[u8]) -> Result<Raw, Box<dyn Error + Sync + Send>> {
        Ok(Raw(raw.into()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}
