//! Reads the source's catalog: which tables are chosen, and their schemas. It takes no lock on any of them.

pub(crate) mod collations;
pub(crate) mod conversion;
pub(crate) mod currency;
mod hidden_defaults;
pub(crate) mod kept_off;
pub(crate) mod large_objects;
pub(crate) mod mirror;
pub(crate) mod overrides;
pub(crate) mod poller;
pub(crate) mod settings;
pub(crate) mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::schema::{MISSING_BYTES_MAX, TableSchema};
use freshet_translate::{NAMING_OBJECTS, SourceType};
use freshet_types::TableName;
use freshet_value::format::{array_oid, type_oid, types};
use kept_off::{Precedent, column_rows};
use postgres_protocol::escape::{escape_identifier, escape_literal};
use serde::Deserialize;
use tracing::warn;

use crate::connection::{Connection, HANG_UP_IF_UNREAD, SAVEPOINT, array};
use crate::{ColumnName, Result, Selection, Source};

/// SQL for a [`SourceSnapshot`](freshet_translate::SourceSnapshot).
pub(crate) const SNAPSHOT: &str = "json_build_object('next', pg_snapshot_xmax(pg_current_snapshot())::text::int8, \
     'running', ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8))";

/// If we are paused or cut off, our snapshot must not stay. A large catalog takes us some time to parse.
pub(crate) const HANG_UP_IF_SILENT: &str =
    "SET LOCAL idle_in_transaction_session_timeout = '10s'; SET LOCAL tcp_user_timeout = '10s'";

/// Each takes about 300 bytes, and a table as much as two.
const PART_COLUMNS: usize = 1500;

/// A transaction for readings that must agree. It [holds no lock](Connection::frees_locks) between them.
pub(crate) async fn begin(sql: &mut Connection) -> Result<()> {
    sql.frees_locks = true;
    sql.execute(&beginning()).await.map(drop)
}

pub(crate) fn beginning() -> String {
    format!("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {HANG_UP_IF_SILENT}; {SAVEPOINT}")
}

/// The chosen tables, whether or not they can be followed.
pub(crate) async fn schemas(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    schemas_keeping_off(sql, source, &Precedent::default()).await
}

/// The same outside a transaction, for a command that has no second try. If the answer is lost, it connects again and asks in parts.
pub(crate) async fn schemas_over_any_link(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    let was_in_parts = source.seen.has_lost_schemas.load(Relaxed);
    match schemas(sql, source).await {
        Err(_) if !was_in_parts && source.seen.has_lost_schemas.load(Relaxed) => {
            *sql = Connection::for_sql(&source.server).await?;
            schemas(sql, source).await
        }
        read => read,
    }
}

/// The chosen tables for a stream, in which what has been kept off stays off.
pub(crate) async fn schemas_keeping_off(
    sql: &mut Connection,
    source: &Source,
    precedent: &Precedent,
) -> Result<Vec<TableSchema>> {
    Ok(schemas_since(sql, source, &Digests::new(), precedent).await?.1)
}

/// For each chosen table, a digest of the catalog rows that describe it.
pub(crate) type Digests = BTreeMap<Oid, i64>;

/// A row of `schemas.sql`.
#[derive(Deserialize)]
enum Described {
    Digest(Oid, i64),
    Type(Oid, Arc<[SourceType]>, Arc<[(String, SourceXid)]>),
    /// The schema, table and name of a column that is excluded from now on, although no flag names it.
    Namesake(String, String, String),
    Table(Box<TableSchema>),
}

/// The digests as they are now, and the schemas of at least those tables that have changed since `known`.
pub(crate) async fn schemas_since(
    sql: &mut Connection,
    source: &Source,
    known: &Digests,
    precedent: &Precedent,
) -> Result<(Digests, Vec<TableSchema>)> {
    // Which columns are excluded depends on other tables too.
    let known = known.values().filter(|_| source.excluded_columns.is_empty());
    let is_chosen = match &source.selection {
        Selection::All => "true".to_owned(),
        Selection::Tables(names) => is_among(names),
        Selection::Publication(_) => "ways IS NOT NULL".to_owned(),
    };
    let euc = sql.euc_characters().await?;
    let (listed_schemas, sendable) = (listed_schemas(sql).await?, sql.sendable_pattern().await?);
    let type_storage = without_comments(if source.reads_wal() { include_str!("type-storage.sql") } else { "NULL" });
    let query = |is_in_part: &str| {
        without_comments(include_str!("schemas.sql"))
            .replace("$IS_IN_PART", is_in_part)
            .replace("$AS_SENT", if euc.is_some() { conversion::AS_BYTES } else { "value" })
            .replace("$OBSTACLE", &without_comments(include_str!("obstacle.sql")))
            .replace("$EXPRESSION", &without_comments(include_str!("expression.sql")))
            .replace("$PRINTED", &printed("adbin", "adrelid"))
            .replace("$DEPENDS_ON_WRITER", &without_comments(include_str!("writers-settings.sql")))
            .replace("$STORAGE", &without_comments(include_str!("storage.sql")))
            .replace("$TYPES", &without_comments(include_str!("types.sql")))
            .replace("$KEPT_OFF", &without_comments(include_str!("kept-off.sql")))
            .replace("$IS_PRECEDENT_COMPLETE", &precedent.is_complete.to_string())
            .replace("$TYPE_STORAGE", &type_storage)
            .replace("$SHARED_ROWS", &without_comments(include_str!("shared-rows.sql")))
            .replace("$NAMING_OBJECTS", &array(NAMING_OBJECTS.iter()))
            .replace("$MISSING_BYTES_MAX", &MISSING_BYTES_MAX.to_string())
            .replace("$KNOWN", &array(known.clone()))
            .replace("$BUILT_IN", &built_in_types())
            .replace("$IS_OURS", &source.owns_publication().to_string())
            .replace("$IS_GIVEN", &source.is_given_publication().to_string())
            .replace("$READS_WAL", &source.reads_wal().to_string())
            .replace("$ALLOWS_ROW_SECURITY", &source.ignores_row_security.to_string())
            .replace("$LISTED_SCHEMAS", listed_schemas)
            .replace("$SENDABLE", &escape_literal(&sendable))
            .replace("$PUBLICATION", &escape_literal(&source.publication()))
            .replace("$IS_CHOSEN", &is_chosen)
            .replace("$IS_EXCLUDED", &is_among(&source.excluded))
            .replace("$EXCLUDED_COLUMNS", &column_rows(&source.excluded_columns))
            .replace("$LIFTED_COLUMNS", &column_rows(&source.lifted_columns))
            .replace("$PRECEDENT", &precedent.rows())
    };
    let (mut digests, mut schemas, mut types) = (Digests::new(), Vec::new(), BTreeMap::new());
    let is_in_parts = source.seen.has_lost_schemas.load(Relaxed);
    loop {
        let (count, last) = (digests.len(), digests.keys().next_back().copied().unwrap_or(0));
        let query = query(&if is_in_parts { is_in_part_after(last) } else { "true".into() });
        let take = |row| match row {
            Described::Digest(oid, digest) => drop(digests.insert(oid, digest)),
            Described::Type(oid, within, parts) => drop(types.insert(oid, (within, parts))),
            Described::Namesake(schema, table, column) => {
                let name = ColumnName { schema, table, column };
                warn!(
                    "the new column {name} is kept off the replicas, because --exclude-columns has its name for another \
                     table; if they may show it, restart the decoder once with --lift exclude-columns={name}"
                );
            }
            Described::Table(schema) => schemas.push(*schema),
        };
        let asked = sql.ask_rows_of_names(&format!("{HANG_UP_IF_UNREAD}; {query}"), take).await;
        source.seen.has_lost_schemas.fetch_or(asked.is_err() && digests.len() > count, Relaxed);
        asked?;
        if !is_in_parts || digests.len() == count {
            break;
        }
    }
    schemas.sort_by_key(|schema| schema.oid);
    if let Some(characters) = euc {
        conversion::convert(&characters, &mut schemas);
    }
    let may_have_marks = !sql.is_in_utf8().await?;
    for schema in &mut schemas {
        schema.edit_all_columns(|column| {
            (column.types, column.type_parts) = types.get(&column.type_oid).cloned().unwrap_or_default();
        });
        if may_have_marks {
            schema.set_aside_if_misnamed();
        }
        if source.reads_wal() {
            schema.refuse_unreadable_columns();
        }
        schema.set_aside_if_too_large();
        schema.columns.put_away();
    }
    Ok((digests, schemas))
}

/// SQL for an array of the oids of the types that are built into Freshet.
fn built_in_types() -> String {
    array(types().flat_map(|ty| [type_oid(ty), array_oid(ty)]))
}

/// A query for the text of an expression over a table's columns, which takes no lock on the table.
fn printed(tree: &str, relation: &str) -> String {
    without_comments(include_str!("printed.sql")).replace("$TREE", tree).replace("$RELATION", relation)
}

/// SQL for whether a table is among the next few, whose schemas fit in the socket's buffers. Each part reads the list of all
/// tables again, so they are used only once a whole answer has been lost.
fn is_in_part_after(last: Oid) -> String {
    format!(
        "oid = ANY (ARRAY(
             SELECT oid FROM (
                 SELECT oid, sum(relnatts + 2) OVER (ORDER BY oid) - relnatts AS before FROM chosen JOIN candidate USING (oid)
                 WHERE oid > {last}
             ) AS rest WHERE before < {PART_COLUMNS}
         ))"
    )
}

#[derive(Default, PartialEq, Deserialize)]
pub(crate) struct Fingerprint {
    /// Changes whenever [`schemas`] may have another answer.
    all: String,
    /// The same, but not when a table merely gets other files, as by `TRUNCATE`, or other indexes that are not unique.
    pub of_definitions: String,
}

/// Replaces the prepared statement `fingerprint`, which answers with a [`Fingerprint`] and its snapshot.
pub(crate) async fn prepare_fingerprint(sql: &mut Connection, tables: impl Iterator<Item = Oid>) -> Result<()> {
    let tables = array(tables);
    let row_types = without_comments(include_str!("row-types.sql"))
        .replace("$TYPES", &without_comments(include_str!("types.sql")))
        .replace("$BUILT_IN", "'{}'")
        .replace("$TYPE_STORAGE", "NULL")
        .replace("$TABLES", &tables);
    let row_types: Vec<Oid> = sql.ask(&row_types).await?;
    let prepare = without_comments(include_str!("fingerprint.sql"))
        .replace("$ROW_TYPES", &array(row_types.iter()))
        .replace("$SHARED_ROWS", &without_comments(include_str!("shared-rows.sql")))
        .replace("$SNAPSHOT", SNAPSHOT)
        .replace("$TABLES", &tables)
        .replace("$LISTED_SCHEMAS", listed_schemas(sql).await?);
    sql.execute(&format!("DEALLOCATE fingerprint; {prepare}")).await.map(drop)
}

/// As SQL spells it.
pub(crate) fn sql_name(table: &TableSchema) -> String {
    format!("{}.{}", escape_identifier(&table.schema), escape_identifier(&table.table))
}

/// Publications of whole schemas came with PostgreSQL 15.
async fn listed_schemas(sql: &mut Connection) -> Result<&'static str> {
    Ok(match sql.ask("SELECT to_json(to_regclass('pg_publication_namespace') IS NOT NULL)").await? {
        true => "pg_publication_namespace",
        false => "(SELECT oid, xmin, oid AS pnpubid, oid AS pnnspid FROM pg_publication WHERE false)",
    })
}

fn is_among(names: &[String]) -> String {
    let names = names.iter().filter_map(|name| TableName::parse(name));
    let pairs = names.map(|name| format!(", ({}, {})", escape_literal(&name.schema), escape_literal(&name.table)));
    format!("(nspname, relname) IN (('', ''){})", pairs.collect::<String>())
}

/// They name the placeholders, and what takes those places may have line breaks.
pub(crate) fn without_comments(query: &str) -> String {
    query.lines().filter(|line| !line.trim_start().starts_with("--")).collect::<Vec<_>>().join("\n")
}
