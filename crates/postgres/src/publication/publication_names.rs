//! What our own publication is called.
//!
//! A dump of the source holds it. A restore drops it first, and much later makes it again and adds each table.
//!
//! Invariant: we never make a publication under a name that somebody else has dropped, and never drop or add to one that
//! they have made again. Nor do we take a name that a dump of another database may hold. So each has the slot's name with a random
//! ending.

use freshet_translate::pgoutput::Oid;
use postgres_protocol::escape::escape_literal;
use xxhash_rust::xxh3::xxh3_64;

use crate::connection::Connection;
use crate::{Result, Source};

/// No slot's name has a hyphen. A long one is cut short, and so goes with its hash.
fn prefix(source: &Source) -> String {
    format!("{:.40}-{:08x}-", source.slot, xxh3_64(source.slot.as_bytes()) as u32)
}

fn new_name_in_sql(source: &Source) -> String {
    format!("{} || left(gen_random_uuid()::text, 8)", escape_literal(&prefix(source)))
}

/// SQL for whether a row of `pg_publication` has one of this slot's names.
pub(crate) fn is_of_slot_in_sql(source: &Source) -> String {
    format!("starts_with(pubname, {})", escape_literal(&prefix(source)))
}

/// SQL for the name of the one that the stream was read through, or else of the one that is to replace it. NULL if none
/// has been chosen. `is_ours` is SQL for a row of `pg_publication`. With no stream, a name is kept if the slot's is somebody else's.
pub(crate) fn name_in_sql(source: &Source, known: Oid, is_ours: &str) -> String {
    match known {
        0 => format!(
            "(SELECT pubname::text FROM pg_publication
              WHERE {is_ours} AND EXISTS (SELECT FROM pg_publication WHERE pubname = {} AND NOT {is_ours})
              ORDER BY oid DESC LIMIT 1)",
            escape_literal(&source.slot)
        ),
        _ => format!(
            "(SELECT CASE WHEN {is_ours} THEN pubname::text WHEN {} IS NOT false THEN {} END
              FROM (SELECT) AS one LEFT JOIN pg_publication ON pg_publication.oid = {known})",
            is_of_slot_in_sql(source),
            new_name_in_sql(source)
        ),
    }
}

/// Has [`Source::publication`] give [that name](name_in_sql).
pub(crate) async fn recall(sql: &mut Connection, source: &Source, known: Oid, is_ours: &str) -> Result<()> {
    let mut name = None;
    if source.owns_publication() {
        name = sql.ask(&format!("SELECT to_json({})", name_in_sql(source, known, is_ours))).await?;
    }
    *source.seen.publication.lock() = name;
    Ok(())
}

/// A name that no publication has had.
pub(crate) async fn new_name(sql: &mut Connection, source: &Source) -> Result<String> {
    sql.ask(&format!("SELECT to_json({})", new_name_in_sql(source))).await
}

/// For one that is about to be made, unless [`recall`] has found its name.
pub(crate) async fn choose(sql: &mut Connection, source: &Source) -> Result<()> {
    let name = new_name(sql, source).await?;
    source.seen.publication.lock().get_or_insert(name);
    Ok(())
}
