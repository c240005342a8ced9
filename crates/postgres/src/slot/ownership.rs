//! Whose a logical slot is. Its name is the operator's choice, and may be that of a subscriber's, which would go on from
//! any slot of that name without a word.
//!
//! Invariant: the decoder drops only what it can prove is its own. Either of these is proof, unless somebody else has
//! been seen to read the slot:
//!
//! - our marked publication, under the slot's name. One that was restored from a dump outlasts any number of slots,
//!   so it speaks only for a slot that `pg_upgrade` has carried along with it;
//! - a node that holds a stream which came through a logical slot of this name. One that came through our physical
//!   slot says nothing of it, and never goes on from it.
//!
//! No name is proof, not even `freshet`. Only those of our physical slots are ours alone.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_translate::Catalog;
use freshet_translate::choices::Choices;
use postgres_protocol::escape::escape_literal;
use tokio::time::sleep;
use tracing::warn;

use crate::connection::Connection;
use crate::history::upgraded;
use crate::{Interruption, Result, Source, publication};

/// A sender of ours that is ending lets go of its lock a moment before its slot.
const SECOND_LOOK_AFTER: Duration = Duration::from_millis(500);

/// Who speaks for the slot, apart from the source.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Witness {
    Nobody,
    /// This decoder, or a replica.
    Stream,
    /// Who has run `source remove`.
    Person,
}

impl Witness {
    /// Of a stream that has begun a copy with these.
    pub fn of(choices: &Choices) -> Witness {
        if choices.reads_wal { Witness::Nobody } else { Witness::Stream }
    }
}

/// Fails unless the stream has come through the kind of slot that we would go on from.
pub(crate) fn check_came_through(catalog: &Catalog, source: &Source) -> Result<()> {
    match catalog.choices.reads_wal == source.reads_wal() {
        true => Ok(()),
        false => Err(Interruption::Recopy("--read has changed".into())),
    }
}

/// SQL for whether a row of `pg_replication_slots` is the logical slot that we would use.
pub(crate) fn is_named_in_sql(source: &Source) -> String {
    let name = escape_literal(&source.slot);
    format!("(slot_name = {name} AND database = current_database() AND plugin = 'pgoutput')")
}

/// Says so if the slot is being streamed, and not to a decoder.
pub(crate) async fn other_reader(sql: &mut Connection, source: &Source) -> Result<Option<String>> {
    let query = format!(
        "SELECT to_json(pid) FROM pg_replication_slots JOIN pg_stat_replication AS sender ON pid = active_pid
         WHERE {} AND NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = sender.pid)",
        is_named_in_sql(source)
    );
    let Some(reader) = sql.ask::<Option<u32>>(&query).await? else { return Ok(None) };
    sleep(SECOND_LOOK_AFTER).await;
    if sql.ask::<Option<u32>>(&query).await? != Some(reader) {
        return Ok(None);
    }
    source.seen.has_other_reader.store(true, Relaxed);
    Ok(Some(format!("the slot {} has another reader: choose another name with --slot", source.slot)))
}

/// Whether a logical slot of our name may be dropped. Fails if one that may not is in the way.
pub(crate) async fn is_ours(sql: &mut Connection, source: &Source, witness: Witness) -> Result<bool> {
    let name = &source.slot;
    let slot = is_named_in_sql(source);
    let query = format!("SELECT to_json(restart_lsn IS NULL) FROM pg_replication_slots WHERE {slot}");
    let is_lost: Option<bool> = sql.ask(&query).await?;
    let exists = is_lost.is_some();
    let is_marked = match publication::is_any_made_here(sql, source).await? {
        Some(false) if !source.is_given_publication() => {
            is_lost != Some(false) || witness != Witness::Nobody || upgraded::is_untouched(sql, source, &slot).await?
        }
        is_made_here => is_made_here == Some(true),
    };
    other_reader(sql, source).await?;
    let is_disputed = source.seen.has_other_reader.fetch_and(exists, Relaxed) && exists;
    let has_proof = is_marked || witness == Witness::Stream;
    let is_ours = witness == Witness::Person && (is_marked || !source.reads_wal()) || has_proof && !is_disputed;
    if exists && !is_ours && !source.reads_wal() {
        return Err(Interruption::Setup(format!(
            "the slot {name} may be another subscriber's: choose another name with --slot, \
             or if an earlier decoder has left it, run freshet source remove"
        )));
    }
    if exists && !is_ours && !is_disputed {
        warn!("the slot {name} is not known to be ours, and is left; if an earlier decoder made it, drop it");
    }
    Ok(is_ours)
}
