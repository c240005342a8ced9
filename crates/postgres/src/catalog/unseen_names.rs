//! Keeps off the tables that have had an excluded name, or an excluded parent, only while no decoder ran.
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
    let (remembered, flags) = (&source.seen.excluded_tables, source.choices().excluded);
    let newest = known.tables.keys().max().copied().unwrap_or(0);
    let had_all = known.choices.tables.is_none() && known.choices.publication.is_none();
    if !known.is_whole && newest == 0 || matches!(source.selection, Selection::Tables(_)) {
        return Ok(());
    }
    for flag in flags.intersection(&known.choices.excluded) {
        let Some(name) = TableName::parse(flag) else { continue };
        let query = without_comments(include_str!("unseen-names.sql"));
        let entry = [escape_literal(&name.schema), escape_literal(&name.table), array(remembered.named_by(flag))];
        for it in sql.ask_names::<Vec<Suspect>>(&query.replace("$ENTRY", &entry.join(", "))).await? {
            let is_unseen = !known.tables.contains_key(&it.oid) && (had_all || it.oid > newest);
            // An excluded staging table has the columns of a replicated one, which a migration may have replaced.
            let mut names = known.tables.values().map(|known| (&known.schema.schema, &known.schema.table));
            if is_unseen && (it.has_its_index || !names.any(|name| name == (&it.schema, &it.table))) {
                remembered.suspect(it.oid, flag);
            }
        }
    }
    Ok(())
}
