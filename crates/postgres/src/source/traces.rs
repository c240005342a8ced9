//! What a decoder that has lost its disk can learn of the last one from the source alone.
//!
//! Invariant: while anything is kept off the replicas, what we have on the source shows that. Our publication's comment has
//! a digest of the flags, and a physical slot has [another name](super::slot_names). A logical slot beside a given publication
//! shows nothing, but nor is it taken for ours without a node that knows.

use freshet_types::Lsn;

use super::{Connection, claim, hosts, in_time, ownership, publication, slot_names};
use crate::{FrontEnd, Result, Source};

pub(crate) struct Traces {
    /// Of the slot that we would read, if there is one.
    pub confirmed: Option<Lsn>,
    /// There is a logical slot of our name, and nothing on the source says whose.
    pub has_nameless_slot: bool,
    /// Something has been kept off the replicas, and our own flags may not cover it.
    pub keeps_more_off: bool,
}

impl Traces {
    pub async fn find(sql: &mut Connection, source: &Source, confirmed: Option<Lsn>) -> Result<Traces> {
        let query = format!(
            "SELECT json_build_array(
                 EXISTS (SELECT FROM pg_replication_slots WHERE {}),
                 EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {}),
                 ARRAY(SELECT {} FROM pg_publication WHERE {}))",
            ownership::is_named_in_sql(source),
            slot_names::physical_in_sql(source, true),
            publication::comment_in_sql(),
            publication::is_ours_in_sql(source)
        );
        let (has_logical, has_selective, comments): (bool, bool, Vec<String>) = sql.ask(&query).await?;
        // A column stays off under its own later names and its table's, which no flag shows.
        let names_columns = !source.excluded_columns.is_empty();
        let says_more = |comment: &String| {
            comment != publication::COMMENT && (names_columns || *comment != publication::comment(source))
        };
        let keeps_more_off = has_selective || comments.iter().any(says_more);
        Ok(Traces { confirmed, has_nameless_slot: has_logical && comments.is_empty(), keeps_more_off })
    }
}

/// Stands in for the traces that have gone with our slot: a physical one that keeps no WAL. The next copy drops it.
pub(super) async fn leave_one(sql: &mut Connection, source: &Source) -> Result<()> {
    let name = slot_names::physical_in_sql(source, true);
    in_time(sql.execute(&format!("SELECT pg_create_physical_replication_slot({name}, false)"))).await.map(drop)
}

/// Gives a physical slot the name that our flags call for, once those have been held against the earlier ones.
pub(crate) async fn rename_slot(sql: &mut Connection, source: &Source) -> Result<()> {
    if !source.reads_wal() {
        return Ok(());
    }
    let name = slot_names::name_in_sql(source, FrontEnd::Wal);
    let former = format!(
        "FROM pg_replication_slots WHERE {} AND slot_name <> {name}",
        slot_names::is_named_in_sql(source, FrontEnd::Wal)
    );
    let rename = format!(
        "SELECT pg_copy_physical_replication_slot(slot_name, {name}::name) {former} AND wal_status <> 'lost'
             AND restart_lsn IS NOT NULL AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {name});
         SELECT pg_drop_replication_slot(slot_name) {former}"
    );
    in_time(sql.execute(&rename)).await.map(drop)
}

/// Whether no decoder has anything of this name on the source, as after `source remove`.
pub(crate) async fn are_none(source: &Source) -> Result<bool> {
    let query = format!(
        "SELECT to_json(NOT EXISTS (SELECT FROM pg_replication_slots WHERE {} OR {})
                        AND NOT EXISTS (SELECT FROM pg_publication WHERE {}) AND NOT EXISTS (SELECT {}))",
        ownership::is_named_in_sql(source),
        slot_names::is_named_in_sql(source, FrontEnd::Wal),
        publication::is_ours_in_sql(source),
        claim::from_others(source)
    );
    Connection::for_sql(&hosts::choose_host(source).await?.server).await?.ask(&query).await
}
