//! PostgreSQL's sender fails if, as it streams an open transaction, it must load a table whose default or check is so long that
//! the catalog has toasted it. So we have it load those before it starts. It forgets one again at any word of a change.
//!
//! Invariant: it looks up only a table that has been the same for as far back as the slot can decode, since it would use what it
//! has cached for the oldest change too. Even to name a table, or to ask for its privileges, caches its row of `pg_class`.

use std::collections::BTreeSet;

use freshet_translate::pgoutput::Oid;
use postgres_protocol::escape::escape_literal;

use crate::connection::{Connection, in_time};
use crate::{Interruption, Result, Source};

/// What the sender then says, in any language.
pub(crate) const FAILURE: &str = "unexpected table_index_fetch_tuple call";

/// One that is locked just now is passed over.
pub(crate) async fn load(sender: &mut Connection, source: &Source) -> Result<()> {
    let tables = unchanged(sender, source).await?;
    for oid in &tables {
        let load = format!("SET LOCAL lock_timeout = '20ms'; SELECT pg_relation_size({oid})");
        in_time(sender.attempt(&load, |_, _| Ok(()))).await?;
    }
    match tables.is_empty() || tables.is_subset(&unchanged(sender, source).await?) {
        true => Ok(()),
        false => Err(Interruption::Reconnect("a table was altered just as its sender loaded it".into())),
    }
}

/// Those of such tables that may be loaded. A row is toasted at about twice this size.
async fn unchanged(sender: &mut Connection, source: &Source) -> Result<BTreeSet<Oid>> {
    let query = format!(
        "SELECT to_json(ARRAY(
             SELECT oid::int8 FROM pg_class, (SELECT age(catalog_xmin) FROM pg_replication_slots WHERE slot_name = {}) AS slot (reach)
             WHERE relkind = 'r' AND relpersistence = 'p' AND oid IN (
                 SELECT adrelid FROM pg_attrdef WHERE pg_column_size(adbin) > 1000
                 UNION ALL SELECT conrelid FROM pg_constraint WHERE pg_column_size(conbin) > 1000
             ) AND age(xmin) > reach AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = oid AND age(xmin) <= reach)
         ))",
        escape_literal(&source.slot)
    );
    sender.ask(&query).await
}
