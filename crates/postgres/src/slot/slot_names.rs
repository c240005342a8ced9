//! What our slots are called, on any host.
//!
//! A physical slot belongs to no database, so its name has the oid of ours. It is `freshet_wal_5`, or `freshet_sel_5` while
//! something is kept off the replicas: a decoder that reads the WAL has no other place to [say so](crate::slot::traces).

use freshet_translate::pgoutput::Oid;
use postgres_protocol::escape::escape_literal;

use crate::connection::wal;
use crate::{FrontEnd, Source};

/// SQL for the name that our flags give the slot.
pub(crate) fn name_in_sql(source: &Source, front_end: FrontEnd) -> String {
    match front_end {
        FrontEnd::Pgoutput => escape_literal(&source.slot),
        FrontEnd::Wal => physical_in_sql(source, source.choices().digest().is_some()),
    }
}

pub(crate) fn physical_in_sql(source: &Source, is_selective: bool) -> String {
    wal::physical_slot(&source.slot, is_selective)
}

/// SQL for whether a row of `pg_replication_slots` has the name that any flags would give the slot.
pub(crate) fn is_named_in_sql(source: &Source, front_end: FrontEnd) -> String {
    match front_end {
        FrontEnd::Pgoutput => format!("slot_name = {}", escape_literal(&source.slot)),
        FrontEnd::Wal => {
            format!("slot_name IN ({}, {})", physical_in_sql(source, false), physical_in_sql(source, true))
        }
    }
}

/// The same for the physical slot of any database.
pub(crate) fn is_physical_of_in_sql(source: &Source, database: Oid) -> String {
    let name = escape_literal(&source.slot);
    format!("slot_name IN (left({name}, 48) || '_wal_{database}', left({name}, 48) || '_sel_{database}')")
}

/// SQL for whether a row of `pg_replication_slots` is a physical slot of ours whose database has been dropped. The server
/// drops only logical slots with their database, and this one would keep its WAL for ever.
pub(crate) fn is_orphan_in_sql(source: &Source) -> String {
    format!(
        "(slot_type = 'physical' AND NOT active AND slot_name ~ ('^' || left({}, 48) || '_(wal|sel)_[0-9]+$')
          AND substring(slot_name FROM '[0-9]+$') NOT IN (SELECT oid::text FROM pg_database))",
        escape_literal(&source.slot)
    )
}
