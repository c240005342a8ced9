//! Keeps off the tables that have had an excluded name, or an excluded parent, only while no decoder ran.
//! It also notes the tables of a new entry of `--exclude`, so that they are saved with it.
//!
//! The catalog has no history, so this goes by traces. A table counts if the stream has never known it, if it has been
//! renamed, moved or detached since it was made, and if it resembles an excluded one. `--lift` releases any other that does so.

use freshet_translate::Catalog;
use freshet_translate::pgoutput::Oid;
use freshet_types::TableName;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;

use super::without_comments;
use crate::connection::{Connection, array};
use crate::{Result, Selection, Source};

/// A row of `unseen-names.sql`.
#[derive(Deserialize)]
struct Suspect {
    oid: Oid,
    schema: String,
    table: String,
    /// One of its indexes is named for the excluded table. If not, it only has that table's columns.
    has_its_index: bool,
}

/// Call this before a session's first judgement, with the catalog that the last session has left.
pub(crate) async fn keep_off(sql: &mut Connection, source: &Source, known: &Catalog) -> Result<()> {
    for flag in &source.choices().excluded {
        let Some(name) = TableName::parse(flag) else { continue };
        let is_new = !known.choices.excluded.contains(flag);
        let mut tables = match source.selection {
            Selection::Tables(_) => Vec::new(),
            _ if !known.is_whole && known.tables.is_empty() => rotated_before_a_copy(sql, source, flag, &name).await?,
            _ if is_new => Vec::new(),
            _ => unknown_to_the_stream(sql, source, flag, &name, known).await?,
        };
        if is_new {
            // The session may save the entry and end before a judge has looked.
            let entry = [&name.schema, &name.table].map(|part| escape_literal(part)).join(", ");
            let query = without_comments(include_str!("named-tables.sql")).replace("$ENTRY", &entry);
            tables.extend(sql.ask_names::<Vec<Oid>>(&query).await?);
        }
        tables.into_iter().for_each(|table| source.seen.excluded_tables.suspect(table, flag));
    }
    Ok(())
}

async fn unknown_to_the_stream(
    sql: &mut Connection,
    source: &Source,
    flag: &str,
    name: &TableName<'_>,
    known: &Catalog,
) -> Result<Vec<Oid>> {
    let newest = known.tables.keys().max().copied().unwrap_or(0);
    let had_all = known.choices.tables.is_none() && known.choices.publication.is_none();
    let counts = |it: &Suspect| {
        let is_unseen = !known.tables.contains_key(&it.oid) && (had_all || it.oid > newest);
        // An excluded staging table has the columns of a replicated one, which a migration may have replaced.
        let mut names = known.tables.values().map(|known| (&known.schema.schema, &known.schema.table));
        is_unseen && (it.has_its_index || !names.any(|name| name == (&it.schema, &it.table)))
    };
    let suspects = suspects(sql, name, source.seen.excluded_tables.named_by(flag)).await?;
    Ok(suspects.into_iter().filter(counts).map(|it| it.oid).collect())
}

/// With no list of tables, any lookalike may be older than the flag. So a table counts only if it is newer than those that
/// the entry is known to have named, and has its key under another name.
async fn rotated_before_a_copy(
    sql: &mut Connection,
    source: &Source,
    flag: &str,
    name: &TableName<'_>,
) -> Result<Vec<Oid>> {
    let holders = source.seen.excluded_tables.named_by(flag);
    let Some(&newest) = holders.iter().max() else { return Ok(Vec::new()) };
    let counts = |it: &Suspect| it.oid > newest && it.has_its_index && it.table != *name.table;
    Ok(suspects(sql, name, holders).await?.into_iter().filter(counts).map(|it| it.oid).collect())
}

/// `holders` are the tables that are known to have had this name.
async fn suspects(sql: &mut Connection, name: &TableName<'_>, holders: Vec<Oid>) -> Result<Vec<Suspect>> {
    let entry = [escape_literal(&name.schema), escape_literal(&name.table), array(holders)];
    sql.ask_names(&without_comments(include_str!("unseen-names.sql")).replace("$ENTRY", &entry.join(", "))).await
}
