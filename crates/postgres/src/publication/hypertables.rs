//! TimescaleDB makes no hypertable of a published table, and by default only of an empty one. So beside that
//! extension a new table is published once it has had a row or a chunk, and is set aside until then.

use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::Obstacle;
use postgres_protocol::escape::escape_identifier;

use crate::Result;
use crate::connection::Connection;

/// Whether `create_hypertable` may yet be run on the table. `None` if it is locked for longer than `patience` allows.
pub(super) async fn may_become_one(sql: &mut Connection, table: Oid, patience: &str) -> Result<Option<bool>> {
    let query = format!(
        "{patience}; SELECT FROM pg_class
         WHERE oid = {table} AND relkind = 'r' AND NOT relhassubclass AND pg_relation_size({table}) = 0
             AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = {table})
             AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = {table} AND deptype = 'e')"
    );
    let mut is_found = false;
    let refusal = sql
        .attempt(&query, |tag, _| {
            is_found |= tag == b'D';
            Ok(())
        })
        .await?;
    Ok(refusal.is_none().then_some(is_found))
}

/// What a table waits for that [may become one](may_become_one). `table` is its name as SQL.
pub(super) fn obstacle(publication: &str, table: &str) -> Obstacle {
    Obstacle {
        reason: "it has never had a row, and TimescaleDB could make no hypertable of it if it were published".into(),
        remedy: format!(
            "it follows by itself from its first row; to have it sooner, run ALTER PUBLICATION {} ADD TABLE {table}",
            escape_identifier(publication)
        ),
    }
}
