//! Saves the built-in primary's database as a script for psql.
//!
//! Everything is read in one REPEATABLE READ transaction, through SQL that every release has had,
//! so this is also the way forward from a release whose files the present one cannot open. The
//! script is one transaction too, so a script that was cut short loads nothing. But a view that the
//! loading server refuses costs only itself, and psql's exit status.

mod catalog;
mod definitions;
mod history;
mod long_rows;
mod views;

use std::io::Write;
use std::pin::pin;

use anyhow::{Context, Result};
use freshet_sql::syntax::parse_query;
use futures::TryStreamExt;
use tokio_postgres::Client;

use catalog::{Catalog, Relation, quoted};

/// psql would read the rows of a COPY that has failed as commands, so it must stop at an error.
const PROLOGUE: &str = "\
-- A backup of a Freshet database. Load it into an empty one: psql URL --file THIS_FILE
\\set ON_ERROR_STOP on
\\set QUIET on
\\encoding UTF8
BEGIN;
";

/// The last statement fails, since psql has no other way to set its exit status.
const EPILOGUE: &str = "
COMMIT;
SELECT :'LAST_ERROR_SQLSTATE' <> '00000' AS lacks_views \\gset
\\if :lacks_views
\\warn 'Every table was loaded, but the views above were refused.'
SELECT 'some views were not loaded'::int;
\\endif
";

/// What a backup holds.
#[derive(Default)]
pub struct Summary {
    pub tables: usize,
    pub rows: u64,
    pub views: usize,
    /// The views whose meaning was inferred from their present rows.
    pub guessed_views: Vec<String>,
    /// The views that the script has only as comments.
    pub unsaved_views: Vec<String>,
    /// The columns whose defaults the script has only as comments.
    pub unsaved_defaults: Vec<String>,
}

/// Writes the whole script to `out`, and flushes it. Memory does not grow with the rows.
pub async fn save(client: &Client, out: &mut impl Write) -> Result<Summary> {
    for limit in ["statement_timeout", "transaction_timeout", "idle_in_transaction_session_timeout"] {
        // An earlier release may lack the setting.
        let _ = client.batch_execute(&format!("SET {limit} = 0")).await;
    }
    client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
    let mut catalog = Catalog::read(client).await?;
    let mut summary = Summary::default();

    out.write_all(PROLOGUE.as_bytes())?;
    for table in &mut catalog.relations {
        summary.unsaved_defaults.extend(leave_out_bad_defaults(client, table, out).await?);
    }
    for schema in &catalog.schemas {
        writeln!(out, "CREATE SCHEMA IF NOT EXISTS {};", quoted(schema))?;
    }
    definitions::save(&catalog.relations, &views::readings(client, &catalog).await?, &mut summary, out)?;
    for table in catalog.relations.iter().filter(|relation| relation.query.is_none()) {
        summary.rows += save_rows(client, table, out).await.with_context(|| format!("cannot save {table}"))?;
        summary.tables += 1;
    }
    client.batch_execute("COMMIT").await?;
    out.write_all(EPILOGUE.as_bytes())?;
    out.flush()?;
    Ok(summary)
}

/// A default that does not parse or bind would keep every table from loading, so the script has it only as a comment.
/// Returns the names of those columns.
async fn leave_out_bad_defaults(client: &Client, table: &mut Relation, out: &mut impl Write) -> Result<Vec<String>> {
    let (table_name, mut names) = (table.to_string(), Vec::new());
    for column in &mut table.columns {
        let Some(default) = &column.default else { continue };
        let query = format!("SELECT {default}");
        if parse_query(&query).is_err() || views::column_types(client, &query).await?.is_none() {
            let name = format!("{table_name}.{}", quoted(&column.name));
            writeln!(out, "-- {}", format!("{name} had DEFAULT {default}").replace(['\n', '\r'], "\n-- "))?;
            names.push(name);
            column.default = None;
        }
    }
    Ok(names)
}

/// Returns the number of rows.
async fn save_rows(client: &Client, table: &Relation, out: &mut impl Write) -> Result<u64> {
    // Earlier releases cannot COPY such a table.
    if table.columns.is_empty() {
        let rows: i64 = client.query_one(&format!("SELECT count(*) FROM {table}"), &[]).await?.try_get(0)?;
        (0..rows).try_for_each(|_| writeln!(out, "INSERT INTO {table} DEFAULT VALUES;"))?;
        return Ok(rows.try_into()?);
    }
    writeln!(out, "\nCOPY {table} FROM STDIN;")?;

    let mut chunks = pin!(client.copy_out(&format!("COPY {table} TO STDOUT")).await?);
    let mut rows = 0;
    while let Some(chunk) = chunks.try_next().await? {
        // COPY escapes the newlines within values.
        rows += chunk.iter().filter(|&&byte| byte == b'\n').count() as u64;
        // The server sends each row as a message of its own.
        if chunk.len() <= long_rows::LINE_BYTES_MAX {
            out.write_all(&chunk)?;
        } else {
            writeln!(out, "\\.")?;
            long_rows::save(table, &chunk, out)?;
            writeln!(out, "COPY {table} FROM STDIN;")?;
        }
    }
    writeln!(out, "\\.")?;
    Ok(rows)
}
