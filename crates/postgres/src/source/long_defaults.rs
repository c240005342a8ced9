//! PostgreSQL's sender fails if, as it streams an open transaction, it must load a table whose default or check is so long that
//! the catalog has toasted it. So we have it load those before it starts. It forgets one again at any word of a change.
//!
//! Invariant: it loads only a table that has been the same for as far back as the slot can decode, since it would use what it
//! has loaded for the oldest change too.

use postgres_protocol::escape::escape_literal;

use super::{Connection, in_time};
use crate::translate::pgoutput::Oid;
use crate::translate::schema::is_mark;
use crate::{Result, Source};

/// What the sender then says, in any language.
pub(crate) const FAILURE: &str = "unexpected table_index_fetch_tuple call";

/// A row is toasted at about twice this size.
const TABLES: &str = "
    SELECT json_build_array(oid::int8, oid::regclass) FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p' AND oid IN (
        SELECT adrelid FROM pg_attrdef WHERE pg_column_size(adbin) > 1000
        UNION ALL SELECT conrelid FROM pg_constraint WHERE pg_column_size(conbin) > 1000
    ) AND has_table_privilege(oid, 'SELECT')";

/// One that is locked just now is passed over.
pub(crate) async fn load(sender: &mut Connection, source: &Source) -> Result<()> {
    let mut tables: Vec<(Oid, String)> = Vec::new();
    sender.ask_rows_of_names(TABLES, |table| tables.push(table)).await?;
    for (oid, name) in tables.into_iter().filter(|(_, name)| !name.contains(is_mark)) {
        let load = format!(
            "SET LOCAL lock_timeout = '20ms'; LOCK TABLE ONLY {name} IN ACCESS SHARE MODE;
             SELECT pg_relation_size({oid}) FROM pg_replication_slots
             WHERE slot_name = {} AND {}::regclass = {oid} AND age(catalog_xmin) < (
                 SELECT min(age(xmin)) FROM (
                     SELECT xmin FROM pg_class WHERE oid = {oid} UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = {oid}
                 ) AS versions
             )",
            escape_literal(&source.slot),
            escape_literal(&name)
        );
        in_time(sender.attempt(&load, |_, _| Ok(()))).await?;
    }
    Ok(())
}
