//! Tells a mistyped entry of `--exclude-columns` from one for a column that a migration will add.
//!
//! Neither matches a column. But a slip sends the column that was meant, which is then a letter or two away. So such
//! an entry is refused, unless it is written `*.COLUMN`. Any other only gets a warning, and so does one in the wrong
//! case, whose tables the judge sets aside.

use freshet_translate::choices::ColumnName;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tracing::warn;

use crate::connection::Connection;
use crate::{Result, Source, catalog};

/// A name up to this long is a slip only if one letter is wrong, missing, added or swapped. A longer one may have two.
const SHORT_NAME_CHARS_MAX: usize = 5;

/// Why a new entry that names no table must be refused, if it must.
pub(super) async fn complaint(sql: &mut Connection, source: &Source, entry: &ColumnName) -> Result<Option<String>> {
    if source.future_columns.contains(entry) {
        return Ok(None);
    }
    let query = catalog::without_comments(include_str!("idle-columns.sql"));
    let columns: Vec<String> = sql.ask_names(&query.replace("$NAME", &escape_literal(&entry.column))).await?;
    if columns.contains(&entry.column) {
        return Ok(None);
    }
    let (wanted, idle) = (entry.column.to_lowercase(), format!("--exclude-columns {entry} matches no column"));
    let edits_max = if wanted.chars().count() <= SHORT_NAME_CHARS_MAX { 1 } else { 2 };
    let is_excluded =
        |name: &String| source.excluded_columns.iter().any(|it| it.table.is_empty() && it.column == *name);
    let others = columns.iter().filter(|name| !is_excluded(name));
    let nearest = others.map(|name| (strsim::osa_distance(&wanted, &name.to_lowercase()), name)).min();
    match nearest.map(|(edits, name)| (edits, escape_identifier(name))) {
        Some((0, meant)) => warn!("{idle}; perhaps you mean '{meant}'"),
        Some((edits, meant)) if edits <= edits_max => {
            return Ok(Some(format!(
                "{idle}; correct it, perhaps to '{meant}', or write '*.{entry}' if it is yet to come"
            )));
        }
        _ => warn!("{idle} so far"),
    }
    Ok(None)
}
