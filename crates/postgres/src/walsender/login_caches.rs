//! Empties the caches that a login trigger has filled in a logical sender.
//!
//! From PostgreSQL 17 on, `ON login` triggers run in senders too, and load the present definition of each table that they
//! touch. `START_REPLICATION` empties no cache, so the sender would read older rows by that definition. It then sends wrong
//! values, or crashes the server.
//!
//! Only a superuser may switch the triggers off. But any user of a slot may peek at it, and
//! `pg_logical_slot_get_changes_guts` ends with `InvalidateSystemCaches`. A peek up to `0/1` reads one record, and moves nothing.

use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::connection::{Connection, in_time};
use crate::{Result, Source};

/// Call this before anything else is loaded into the sender's caches. It costs one query where there is no login trigger.
pub(crate) async fn empty(sender: &mut Connection, source: &Source) -> Result<()> {
    let has_triggers = "SELECT to_json(to_json(it) ->> 'dathasloginevt' IS NOT DISTINCT FROM 'true')
                        FROM pg_database AS it WHERE datname = current_database()";
    if sender.ask(has_triggers).await? {
        let peek = format!(
            "SELECT count(*) FROM pg_logical_slot_peek_binary_changes({}, '0/1', 1, 'proto_version', '1', 'publication_names', {})",
            escape_literal(&source.slot),
            escape_literal(&escape_identifier(&source.publication()))
        );
        in_time(sender.execute(&peek)).await?;
    }
    Ok(())
}
