//! What a decoder that has lost its disk can learn of the last one from the source alone.
//!
//! Invariant: while anything is kept off the replicas, what we have on the source shows that. Our publication's comment has
//! a digest of the flags, and a physical slot has [another name](crate::slot::slot_names), and [a note](flag_notes) after a change.
//! A logical slot beside a given publication
//! shows nothing, but nor is it taken for ours without a node that knows.

use freshet_translate::choices::Choices;
use freshet_types::Lsn;

use super::{claim, flag_notes, ownership, slot_names};
use crate::connection::{Connection, hosts, in_time};
use crate::{FrontEnd, Result, Source, publication};

pub(crate) struct Traces {
    /// Of the slot that we would read, if there is one.
    pub confirmed: Option<Lsn>,
    /// There is a logical slot of our name, and nothing on the source says whose.
    pub has_nameless_slot: bool,
    /// Something has been kept off the replicas, and our own flags may not cover it.
    pub keeps_more_off: bool,
    has_selective_slot: bool,
    /// Of our publications.
    comments: Vec<String>,
    /// The digests in our [notes](flag_notes).
    pub notes: Vec<String>,
}

impl Traces {
    /// Whether a decoder with one of these could have left them all.
    pub fn could_be_of(&self, choices: [&Choices; 2]) -> bool {
        // Earlier releases left row security out of the digest.
        let as_released = choices.map(|it| Choices { follows_policies: true, ..it.clone() });
        let known = Vec::from_iter(choices.into_iter().chain(&as_released).map(publication::comment));
        self.comments.iter().all(|comment| comment == publication::COMMENT || known.contains(comment))
            && self.notes.iter().all(|note| choices.iter().any(|it| flag_notes::digest_of(it).as_ref() == Some(note)))
            && (!self.has_selective_slot || choices.iter().any(|it| it.digest().is_some()))
    }

    pub async fn find(sql: &mut Connection, source: &Source, confirmed: Option<Lsn>) -> Result<Traces> {
        let query = format!(
            "SELECT json_build_array(
                 EXISTS (SELECT FROM pg_replication_slots WHERE {}),
                 EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {}),
                 ARRAY(SELECT {} FROM pg_publication WHERE {}), {})",
            ownership::is_named_in_sql(source),
            slot_names::physical_in_sql(source, true),
            publication::comment_in_sql(),
            publication::is_ours_in_sql(source),
            flag_notes::digests_in_sql(source)
        );
        let (has_logical, has_selective, comments, notes): (bool, bool, Vec<String>, _) = sql.ask(&query).await?;
        // A table or a column stays off under its later names, which no flag shows.
        let has_exclusions = !source.excluded_columns.is_empty() || !source.excluded.is_empty();
        let says_more = |comment: &String| {
            comment != publication::COMMENT && (has_exclusions || *comment != publication::comment(&source.choices()))
        };
        let keeps_more_off = has_selective || comments.iter().any(says_more);
        let has_nameless_slot = has_logical && comments.is_empty();
        Ok(Traces { confirmed, has_nameless_slot, keeps_more_off, has_selective_slot: has_selective, comments, notes })
    }
}

/// Stands in for the traces that go with our slot: a physical one that keeps no WAL. The next copy drops it. It takes the
/// place of any other physical slot of ours in one message, which the source completes even if we are killed.
pub(crate) async fn leave_one(sql: &mut Connection, source: &Source) -> Result<()> {
    let replace = format!(
        "SELECT pg_create_physical_replication_slot({}, false)
         FROM (SELECT count(pg_drop_replication_slot(slot_name)) AS dropped FROM pg_replication_slots WHERE {}) AS former
         WHERE dropped >= 0",
        slot_names::physical_in_sql(source, true),
        slot_names::is_named_in_sql(source, FrontEnd::Wal)
    );
    in_time(sql.execute(&replace)).await.map(drop)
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
