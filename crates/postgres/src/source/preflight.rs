//! Finds everything that must change on the source before it can be followed, and says how. It changes
//! nothing itself. In particular no table is published until it has passed: PostgreSQL refuses to update
//! a published table that has no replica identity.

use freshet_types::TableName;
use postgres_protocol::escape::escape_literal;
use tracing::warn;

use super::{Connection, array, catalog};
use crate::translate::schema::TableSchema;
use crate::{Interruption, Result, Selection, Source};

/// The tables that would be replicated, or an error that lists what to change.
pub async fn check(source: &Source) -> Result<Vec<String>> {
    let mut sql = Connection::for_sql(&source.server).await?;
    let mut problems = server_problems(&mut sql, source).await?;
    let tables = catalog::chosen(&mut sql, source).await?;
    problems.extend(table_problems(&mut sql, source, &tables).await?);
    verdict(problems)?;
    Connection::for_replication(&source.server).await?;
    Ok(tables.iter().map(TableSchema::name).collect())
}

pub(crate) async fn check_server(sql: &mut Connection, source: &Source) -> Result<()> {
    verdict(server_problems(sql, source).await?)
}

/// The tables to copy. Once there are replicas, a table without a key is left out unless it was asked for by
/// name, so that somebody's scratch table does not stop them all.
pub(crate) async fn check_tables(sql: &mut Connection, source: &Source, is_first: bool) -> Result<Vec<TableSchema>> {
    let mut tables = catalog::chosen(sql, source).await?;
    if !is_first && !matches!(source.selection, Selection::Tables(_)) {
        for table in tables.extract_if(.., |table| !table.is_keyed()) {
            warn!("replicas do without {}", key_problems(&table).join("; "));
        }
    }
    verdict(table_problems(sql, source, &tables).await?).map(|()| tables)
}

fn verdict(problems: Vec<String>) -> Result<()> {
    if problems.is_empty() { Ok(()) } else { Err(Interruption::Setup(problems.join("\n"))) }
}

async fn server_problems(sql: &mut Connection, source: &Source) -> Result<Vec<String>> {
    let query = include_str!("server-problems.sql").replace("$SLOT", &escape_literal(&source.slot));
    sql.ask(&query.replace("$IS_OURS", &(!matches!(source.selection, Selection::Publication(_))).to_string())).await
}

async fn table_problems(sql: &mut Connection, source: &Source, tables: &[TableSchema]) -> Result<Vec<String>> {
    let mut problems: Vec<String> = tables.iter().flat_map(key_problems).collect();
    if let Selection::Tables(names) = &source.selection {
        let is_found = |name: &TableName| tables.iter().any(|table| table.name() == name.to_string());
        let missing = names.iter().filter(|name| !TableName::parse(name).as_ref().is_some_and(is_found));
        problems.extend(missing.map(|name| format!("there is no permanent table {name}; correct --tables")));
    }
    let heaps = tables.iter().flat_map(|table| &table.heaps).map(|heap| heap.oid);
    let is_ours = !matches!(source.selection, Selection::Publication(_));
    let query = include_str!("table-problems.sql")
        .replace("$TABLES", &array(tables.iter().map(|table| table.oid)))
        .replace("$HEAPS", &array(heaps))
        .replace("$IS_OURS", &is_ours.to_string())
        .replace("$PUBLICATION", &escape_literal(source.publication()));
    problems.extend(sql.ask_patiently::<Vec<String>>(&query).await?);
    Ok(problems)
}

fn key_problems(table: &TableSchema) -> Vec<String> {
    let name = table.name();
    if table.key.is_empty() {
        return vec![format!(
            "table {name}, which has no primary key, or one that is deferrable or generated: \
             run ALTER TABLE {name} ADD PRIMARY KEY (...), or leave it out with --tables"
        )];
    }
    let unnamed = table.heaps.iter().filter(|heap| !heap.logs_key).map(|heap| &heap.name);
    unnamed
        .map(|name| {
            format!("table {name}, which does not log its primary key: run ALTER TABLE {name} REPLICA IDENTITY DEFAULT")
        })
        .collect()
}
