//! Walks every type that the source has. A replica must either show, order, compare and group a column of it as
//! the source does, or refuse to. Where the source refuses, so must the replica.
//!
//! The questions are answered in `id`s, so that no choice among equal values shows.

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt;

use anyhow::{Context, Result};
use freshet_net::sql_client::Server;
use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, Type};

use crate::answers::{Expectation, Leeway};
use crate::generate::Query;
use crate::pair::Pair;
use crate::tally::{Outcome, Tally};

/// Statements that prepare an empty database on the source.
pub const EVERY_TYPE_SCHEMA: &str = include_str!("every_type.sql");

/// The replica has this whatever its source's version.
const ADDED_IN_18: &str = "function max(bytea) does not exist";

const SHOWING: &str = "SELECT id, v FROM {table} ORDER BY id";
const ORDERING: &str = "SELECT id FROM {table} ORDER BY v, id";
const OTHER_QUESTIONS: [&str; 17] = [
    "SELECT id, v::text FROM {table} ORDER BY id",
    "SELECT id, v IS NULL, v IS NOT NULL FROM {table} ORDER BY id",
    "SELECT id, concat(v), count(v) OVER () FROM {table} ORDER BY id",
    "SELECT id, v || 'x' FROM {table} ORDER BY id",
    "SELECT id, length(v) FROM {table} ORDER BY id",
    "SELECT id FROM {table} WHERE v LIKE 'a%' ORDER BY id",
    "SELECT a.id, b.id FROM {table} a JOIN {table} b ON a.v = b.v ORDER BY 1, 2",
    "SELECT a.id, b.id FROM {table} a JOIN {table} b ON a.v < b.v ORDER BY 1, 2",
    "SELECT min(id), count(*) FROM {table} GROUP BY v ORDER BY 1",
    "SELECT count(DISTINCT v) FROM {table}",
    "SELECT count(*) FROM (SELECT v FROM {table} UNION SELECT v FROM {table}) u",
    "SELECT id, rank() OVER (ORDER BY v DESC) FROM {table} ORDER BY id",
    "SELECT id FROM {table} WHERE v::text = (SELECT max(v)::text FROM {table} WHERE id IN (1, 2)) ORDER BY id",
    "SELECT id FROM {table} WHERE v IS NOT DISTINCT FROM (SELECT v FROM {table} WHERE id = 1) ORDER BY id",
    "SELECT id FROM {table} WHERE v = {literal} ORDER BY id",
    "SELECT id FROM {table} WHERE v >= {literal} ORDER BY id",
    "SELECT id FROM {table} WHERE id IN (1, 2) ORDER BY v LIMIT 1",
];

#[derive(Default)]
pub struct Walk {
    pub tally: Tally,
    /// For each type, whether the replica sorts it.
    pub is_ordered: BTreeMap<String, bool>,
    /// The types whose columns cannot even be selected.
    pub never_shown: Vec<String>,
    /// The types that accepted none of the sample texts, and so were tried only with NULL.
    pub without_values: Vec<String>,
}

impl fmt::Display for Walk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ordered: Vec<_> =
            self.is_ordered.iter().filter(|(_, is_ordered)| **is_ordered).map(|(ty, _)| &**ty).collect();
        writeln!(
            f,
            "Of {} kinds of column, the replica sorts {}: {}.",
            self.is_ordered.len(),
            ordered.len(),
            ordered.join(", ")
        )?;
        writeln!(f, "It does not show: {}.", self.never_shown.join(", "))?;
        write!(f, "Tried only with NULL: {}.", self.without_values.join(", "))
    }
}

pub async fn walk_every_type(source: &Server, replica: &Server) -> Result<Walk> {
    let pair = Pair::open(source, replica).await?;
    let types = pair.source.query("SELECT 'sample.' || name, type, literals FROM sample.types", &[]).await?;
    // So that some rows come by the stream, and others by the first copy.
    let rewrite = |row: &tokio_postgres::Row| format!("UPDATE {} SET v = v WHERE id % 2 = 0;", row.get::<_, &str>(0));
    pair.write(&types.iter().map(rewrite).collect::<String>()).await?;

    let mut walk = Walk::default();
    for row in &types {
        let (table, ty, literals): (&str, &str, &str) = (row.get(0), row.get(1), row.get(2));
        walk.without_values.extend(literals.is_empty().then(|| ty.to_owned()));
        for question in [SHOWING, ORDERING].into_iter().chain(OTHER_QUESTIONS) {
            let sql =
                question.replace("{table}", table).replace("{literal}", literals.lines().nth(1).unwrap_or("NULL"));
            let expectation = Expectation { columns: vec![Leeway::Order(None); 3], is_ordered: true };
            let query = Query { sql, expectation, is_guarded: false };
            let outcome = match pair.ask(&query).await.with_context(|| format!("{ty}: {}", query.sql))? {
                Outcome::Invalid { failure, is_answered: true }
                    if failure.sqlstate.starts_with("42") && failure.message != ADDED_IN_18 =>
                {
                    Outcome::Wrong(format!("answered, though the source says: {}", failure.message))
                }
                outcome => outcome,
            };
            if question == SHOWING && matches!(outcome, Outcome::Refused(_)) {
                walk.never_shown.push(ty.to_owned());
            }
            if question == ORDERING {
                walk.is_ordered.insert(ty.to_owned(), matches!(outcome, Outcome::Same { .. }));
            }
            walk.tally.count(outcome, &query.sql, ty);
        }
        let sql = format!("SELECT v FROM {table} ORDER BY id");
        walk.tally.count(compare_in_binary(&pair, &sql).await?, &sql, &format!("{ty}, in binary"));
    }
    Ok(walk)
}

/// A driver that asks for binary values must get them as the type that the replica says they have.
async fn compare_in_binary(pair: &Pair, sql: &str) -> Result<Outcome> {
    let (ty, held) = match in_binary(&pair.replica, sql).await {
        Ok(answer) => answer,
        Err(error) => return Ok(Outcome::Refused(error.try_into()?)),
    };
    let value = match ty {
        Type::TEXT => "CASE WHEN v::text IS NOT NULL THEN concat(v) END".to_owned(),
        _ => format!("v::\"{}\"", ty.name()),
    };
    Ok(match in_binary(&pair.source, &sql.replacen('v', &value, 1)).await {
        Ok((_, wanted)) if wanted == held => Outcome::Same { has_rows: true },
        Ok((_, wanted)) => Outcome::Wrong(format!(
            "source and replica, as {ty}: {:?}",
            wanted.iter().zip(&held).find(|(left, right)| left != right)
        )),
        Err(error) => Outcome::Invalid { failure: error.try_into()?, is_answered: true },
    })
}

async fn in_binary(client: &Client, sql: &str) -> Result<(Type, Vec<Option<Bytes>>), tokio_postgres::Error> {
    let statement = client.prepare(sql).await?;
    let rows = client.query(&statement, &[]).await?;
    Ok((statement.columns()[0].type_().clone(), rows.iter().map(|row| row.get(0)).collect()))
}

/// A value of any type, as it was sent.
#[derive(Debug, PartialEq)]
struct Bytes(Vec<u8>);

impl FromSql<'_> for Bytes {
    fn from_sql(_: &Type, sent: &[u8]) -> Result<Bytes, Box<dyn Error + Send + Sync>> {
        Ok(Bytes(sent.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}
