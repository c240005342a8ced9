//! `freshet source check --queries`: which of an application's queries a replica would refuse.
//!
//! Each is prepared on the source, which gives its parameters their types, and then on the replica. None is run.
//!
//! Invariant: nothing outlasts a transaction on the source. The URL is often the application's, and may lead through a
//! pooler that gives the same session to the application next. So settings are local, statements are unnamed, and the one
//! that is prepared by name is deallocated within its transaction.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, anyhow};
use freshet_net::sql_client::Server;
use freshet_syntax::Shape;
use tokio_postgres::Client;
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::types::{Kind, Type};

use crate::psql_script::{as_psql_sends, copied_query};

/// To prepare a statement locks its tables, and so waits for a migration.
const BEGIN: &str = "BEGIN READ ONLY; SET LOCAL lock_timeout = '2s'";
/// The driver's own way to prepare leaves statements behind, with which it looks up the database's types.
const PREPARE: &str = "PREPARE freshet_check AS";
const PARAMETER_TYPES: &str =
    "SELECT parameter_types::pg_catalog.oid[] FROM pg_catalog.pg_prepared_statements WHERE name = 'freshet_check'";
const DEALLOCATE: &str = "DEALLOCATE freshet_check";
const QUERY_WORDS: [&str; 4] = ["select", "with", "values", "table"];
/// What `pg_stat_statements` shows for another role's text.
const HIDDEN: &str = "<insufficient privilege>";
const SHOWN_CHARS_MAX: usize = 200;

pub enum Origin<'a> {
    File(&'a Path),
    /// The source's `pg_stat_statements`, for these roles. With none, for all but the one that reads it.
    Recorded(&'a [String]),
}

struct Statement {
    text: String,
    calls: u64,
}

#[derive(Default)]
pub struct Report {
    accepted: Vec<Statement>,
    /// Each with the replica's error.
    refused: Vec<(Statement, String)>,
    /// Each with the source's error.
    unchecked: Vec<(Statement, String)>,
    /// Writes and commands.
    others: usize,
    hidden: usize,
}

pub async fn check(source: &Server, replica: &Server, origin: Origin<'_>) -> anyhow::Result<Report> {
    let (on_source, _) = source.connect().await.with_context(|| format!("cannot connect to {source}"))?;
    let (on_replica, _) = replica.connect().await.with_context(|| format!("cannot connect to {replica}"))?;
    let version: String = on_replica.query_typed_one("SELECT pg_catalog.version()", &[]).await?.try_get(0)?;
    anyhow::ensure!(
        version.contains("Freshet"),
        "{replica} is not a replica of Freshet's; give --replica the URL of one"
    );
    let mut statements = match origin {
        Origin::File(path) => in_file(path).with_context(|| format!("cannot read {}", path.display()))?,
        Origin::Recorded(roles) => recorded(&on_source, roles).await?,
    };
    statements.sort_by_key(|statement| Reverse(statement.calls));
    let mut report = Report::default();
    for statement in statements {
        report.add(statement, &on_source, &on_replica).await?;
    }
    Ok(report)
}

/// The first of each shape stands for the rest.
fn in_file(path: &Path) -> anyhow::Result<Vec<Statement>> {
    let (script, mut shapes) = (as_psql_sends(&std::fs::read_to_string(path)?)?, BTreeMap::new());
    for text in freshet_syntax::statements(&script) {
        let text = text.map_err(|error| anyhow!("{error}"))?;
        let text = copied_query(text).unwrap_or(text);
        shapes.entry(Shape::of(text).id).or_insert_with(|| Statement { text: text.to_owned(), calls: 0 }).calls += 1;
    }
    Ok(shapes.into_values().collect())
}

async fn recorded(source: &Client, roles: &[String]) -> anyhow::Result<Vec<Statement>> {
    let schema =
        "SELECT extnamespace::regnamespace::text FROM pg_catalog.pg_extension WHERE extname = 'pg_stat_statements'";
    let schema = source.query_typed_opt(schema, &[]).await?;
    let schema =
        schema.context("the database lacks pg_stat_statements; create that extension, or give --queries a file")?;
    // Old versions of the extension have no `toplevel`.
    let query = format!(
        "SELECT query, sum(calls)::int8 FROM {}.pg_stat_statements AS it JOIN pg_catalog.pg_roles ON userid = oid
         WHERE dbid = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database())
             AND to_jsonb(it) ->> 'toplevel' IS DISTINCT FROM 'false' AND query IS NOT NULL AND calls > 0
             AND CASE cardinality($1::text[]) WHEN 0 THEN rolname <> current_user ELSE rolname = ANY ($1) END
         GROUP BY query, CASE query WHEN $2 THEN random() END ORDER BY query",
        schema.try_get::<_, &str>(0)?
    );
    let rows = source.query_typed(&query, &[(&roles, Type::TEXT_ARRAY), (&HIDDEN, Type::TEXT)]).await;
    let rows = rows.context("cannot read pg_stat_statements")?;
    let statement = |row: &tokio_postgres::Row| {
        Ok(Statement { text: with_typed_constants(row.try_get(0)?), calls: row.try_get::<_, i64>(1)?.unsigned_abs() })
    };
    rows.iter().map(statement).collect()
}

/// `pg_stat_statements` also puts parameters where the grammar takes none, as in `interval $1` and `extract($1 FROM …)`.
fn with_typed_constants(recorded: &str) -> String {
    let mut pieces = recorded.split('$');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let (number, rest) = piece.split_at(piece.bytes().take_while(u8::is_ascii_digit).count());
        let before = text.trim_end();
        let word_at = before.trim_end_matches(|c: char| c.is_alphanumeric() || "_.".contains(c)).len();
        let word = before[word_at..].to_ascii_lowercase();
        if !number.is_empty() && ["interval", "date", "time", "timestamp", "timestamptz"].contains(&&*word) {
            text.replace_range(word_at.., &format!("(${number}::{word})"));
        } else if !number.is_empty() && before.to_ascii_lowercase().ends_with("extract(") {
            // The parameter must still be used, or it would have no type.
            text.insert_str(before.len() - "extract(".len(), &format!("${number}::numeric * "));
            text.push_str("epoch");
        } else {
            text.extend(["$", number]);
        }
        text.push_str(rest);
    }
    text
}

fn is_query(text: &str) -> bool {
    let shape = Shape::of(text).text;
    let first = shape.split(|c: char| !c.is_ascii_alphabetic()).find(|word| !word.is_empty());
    first.is_some_and(|first| QUERY_WORDS.iter().any(|word| word.eq_ignore_ascii_case(first)))
}

/// Whether it changes or locks rows, as no standby lets it. The text may be one that we cannot parse.
fn writes(text: &str) -> bool {
    let shape = Shape::of(text).text.to_ascii_lowercase();
    let words =
        Vec::from_iter(shape.split(|c: char| c.is_whitespace() || "()".contains(c)).filter(|it| !it.is_empty()));
    words.windows(2).any(|pair| {
        matches!(
            pair,
            ["insert" | "merge", "into"]
                | ["delete", "from"]
                | ["as" | "materialized" | "for" | "key", "update"]
                | ["for" | "key", "share"]
        )
    })
}

/// Drivers leave a type of the database's own to be inferred, which the oid 0 asks for.
fn declared(oid: u32) -> Type {
    Type::from_oid(oid).unwrap_or_else(|| Type::new(String::new(), 0, Kind::Simple, String::new()))
}

/// The types that the source gives a query's parameters, or its reason for not preparing it.
async fn parameter_types(source: &Client, query: &str) -> anyhow::Result<Result<Vec<Type>, DbError>> {
    source.batch_execute(BEGIN).await?;
    // The extended protocol takes one statement, so the query can add no other.
    let types = match verdict(source.query_typed(&format!("{PREPARE} {query}"), &[]).await)? {
        Ok(_) => {
            let row = source.query_typed_one(PARAMETER_TYPES, &[]).await?;
            source.batch_execute(DEALLOCATE).await?;
            Ok(row.try_get::<_, Vec<u32>>(0)?.into_iter().map(declared).collect())
        }
        Err(error) => Err(error),
    };
    source.batch_execute("ROLLBACK").await?;
    Ok(types)
}

/// What the server has said, unless the connection has failed.
fn verdict<T>(outcome: Result<T, tokio_postgres::Error>) -> anyhow::Result<Result<T, DbError>> {
    match outcome {
        Ok(it) => Ok(Ok(it)),
        Err(error) => Ok(Err(error.as_db_error().cloned().ok_or(error)?)),
    }
}

fn described(error: &DbError) -> String {
    format!("{}: {}", error.code().code(), error.message())
}

impl Report {
    async fn add(&mut self, statement: Statement, source: &Client, replica: &Client) -> anyhow::Result<()> {
        if !is_query(&statement.text) || writes(&statement.text) {
            *(if statement.text == HIDDEN { &mut self.hidden } else { &mut self.others }) += 1;
            return Ok(());
        }
        let types = match parameter_types(source, &statement.text).await.context("the source has gone")? {
            Ok(types) => types,
            Err(error) => {
                self.unchecked.push((statement, described(&error)));
                return Ok(());
            }
        };
        match verdict(replica.prepare_typed(&statement.text, &types).await).context("the replica has gone")? {
            Ok(_) => self.accepted.push(statement),
            Err(error) if *error.code() == SqlState::READ_ONLY_SQL_TRANSACTION => self.others += 1,
            Err(error) => self.refused.push((statement, described(&error))),
        }
        Ok(())
    }

    /// Fails unless some queries were checked, and all of those accepted.
    pub fn outcome(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.refused.is_empty(), "the replica would refuse some of the queries");
        anyhow::ensure!(
            !self.accepted.is_empty(),
            "no query was checked; those that the user of --source has run count only if --queries-of names it"
        );
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let accepted: u64 = self.accepted.iter().map(|it| it.calls).sum();
        let calls = accepted + self.refused.iter().map(|(it, _)| it.calls).sum::<u64>();
        let checked = self.accepted.len() + self.refused.len();
        writeln!(
            f,
            "The replica accepts {} of {checked} queries, with {accepted} of {calls} calls.",
            self.accepted.len()
        )?;
        for (heading, listed) in [
            ("It would refuse these, by calls:", &self.refused),
            ("These were not checked, because the source cannot prepare them as they stand:", &self.unchecked),
        ] {
            if !listed.is_empty() {
                writeln!(f, "{heading}")?;
            }
            for (Statement { text, calls }, error) in listed {
                writeln!(f, "{calls:>12}  {}\n{:14}{}", one_line(&Shape::of(text).text), "", one_line(error))?;
            }
        }
        if self.others > 0 {
            writeln!(f, "Writes and commands, which were left out: {}", self.others)?;
        }
        if self.hidden > 0 {
            writeln!(
                f,
                "Statements whose text is hidden, unless the user is granted pg_read_all_stats: {}",
                self.hidden
            )?;
        }
        Ok(())
    }
}

/// The text is any client's, and goes to a terminal.
fn one_line(text: &str) -> String {
    let mut chars = text.chars().map(|c| if c.is_control() { ' ' } else { c });
    let shown: String = chars.by_ref().take(SHOWN_CHARS_MAX).collect();
    if chars.next().is_some() { format!("{shown}…") } else { shown }
}
