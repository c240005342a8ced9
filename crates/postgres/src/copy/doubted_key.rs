//! Has the source look up each row of a copy in the index of a [doubted key](TableSchema::doubted_key).
//!
//! If the index finds every row of one snapshot, and finds it alone, then no key is repeated, and
//! PostgreSQL will let none in later. That no key is repeated would not be enough: an index that
//! lacks a row lets its key in again. Whoever wrote while it was off has [ended](super::writers).
//!
//! The cost is one descent of the index for each row, in each copy until the next `REINDEX`.

use freshet_translate::pgoutput::Datum;
use freshet_translate::schema::{DoubtedKey, Obstacle, TableSchema};
use postgres_protocol::escape::escape_identifier;

use crate::catalog::sql_name;

/// The item of a select list that is `t` if the row passes, and otherwise the index's name.
///
/// The planner may take another index, so the count of this one's scans must rise during the lookup.
/// And an index that has been rebuilt meanwhile says nothing of what its former file let in.
pub(super) fn probe(table: &TableSchema) -> Option<String> {
    let (DoubtedKey { index, file }, name) = (table.doubted_key()?, sql_name(table));
    let columns = table.key.iter().filter_map(|&number| table.column(number)).map(|it| escape_identifier(&it.name));
    let has_key = Vec::from_iter(columns.map(|column| format!("found.{column} = {name}.{column}"))).join(" AND ");
    let scans = format!("pg_stat_get_xact_numscans({index})");
    Some(format!(
        ", CASE WHEN {scans} < CASE WHEN pg_relation_filenode({index}) = {file} \
             AND ARRAY(SELECT found.ctid FROM ONLY {name} AS found WHERE {has_key}) = ARRAY[{name}.ctid] \
         THEN {scans} END THEN 't' ELSE {index}::regclass::text END"
    ))
}

/// For a row that has not passed, with its value of that item.
pub(super) fn obstacle(table: &TableSchema, probed: Option<&Datum>) -> Obstacle {
    let remedy = match probed {
        Some(Datum::Text(index)) => format!("run REINDEX INDEX {}", String::from_utf8_lossy(index)),
        _ => format!("run REINDEX TABLE {}", sql_name(table)),
    };
    Obstacle {
        reason: "the index of its key may have been switched off or broken, so rows may share a key".into(),
        remedy,
    }
}
