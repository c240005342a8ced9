//! Shows on the source that the flags which keep data off the replicas have changed, while nothing else there does.
//!
//! A physical slot's name says only that something is kept off. Its position tells a decoder whose disk is from before a
//! later exclusion, but an open transaction may hold that back. Until it has moved on there is a *note*: a second slot,
//! which keeps no WAL, and whose name has the digest of the new flags.
//!
//! ```text
//! freshet_flags_{a digest of --slot}_{the digest of the flags}_{the database's oid}
//! ```

use std::convert::Infallible;
use std::time::Duration;

use freshet_translate::choices::Choices;
use freshet_types::Lsn;
use tokio::time::sleep;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use super::slot_names;
use crate::connection::{Connection, in_time};
use crate::{FrontEnd, Result, Source};

/// Between two looks at whether the slot has moved on. It doubles.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);
const DATABASE: &str = "(SELECT oid FROM pg_database WHERE datname = current_database())";

fn prefix(source: &Source) -> String {
    format!("freshet_flags_{:016x}_", xxh3_64(source.slot.as_bytes()))
}

/// SQL to follow a select list, with a row for each of our notes.
fn from_notes(source: &Source) -> String {
    format!("FROM pg_replication_slots WHERE slot_name ~ ('^{}[0-9a-f]+_' || {DATABASE} || '$')", prefix(source))
}

/// SQL for an array of the digests in our notes, as [`digest_of`] spells them.
pub(crate) fn digests_in_sql(source: &Source) -> String {
    format!("ARRAY(SELECT split_part(slot_name, '_', 4) {})", from_notes(source))
}

/// What the note of a decoder with these choices would say.
pub(crate) fn digest_of(choices: &Choices) -> Option<String> {
    choices.digest().map(|digest| format!("{digest:016x}"))
}

/// A statement that drops those of our notes for which `condition` holds.
pub(crate) fn drop_in_sql(source: &Source, condition: &str) -> String {
    format!("SELECT pg_drop_replication_slot(slot_name) {} AND {condition}", from_notes(source))
}

/// A session's note, if it has one.
pub(crate) struct FlagNote<'a> {
    source: &'a Source,
    /// No disk from before the session has the stream beyond this place. `None` if there is no note.
    needed_through: Option<Lsn>,
}

impl<'a> FlagNote<'a> {
    /// Leaves a note if our flags differ from the stream's `earlier` ones, and drops any other. The flags must have
    /// been held against those. `has_any` says whether there are notes already.
    pub async fn renew(
        sql: &mut Connection,
        source: &'a Source,
        earlier: &Choices,
        has_any: bool,
        passed: Lsn,
    ) -> Result<FlagNote<'a>> {
        let (earlier, digest) = (digest_of(earlier), digest_of(&source.choices()).filter(|_| source.reads_wal()));
        let has_changed = earlier.is_some() && digest.is_some() && earlier != digest;
        let name = format!("('{}{}_' || {DATABASE})", prefix(source), digest.unwrap_or_default());
        if has_changed {
            let make = format!(
                "SELECT pg_create_physical_replication_slot({name}::name, false)
                 WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {name})"
            );
            if let Err(refusal) = in_time(sql.try_execute(&make)).await? {
                warn!("the source cannot show that the exclusions have changed: {}", refusal.message);
            }
        }
        if has_any {
            in_time(sql.execute(&drop_in_sql(source, &format!("slot_name <> {name}")))).await?;
        }
        Ok(FlagNote { source, needed_through: (has_changed || has_any).then_some(passed) })
    }

    /// Drops the note once the slot's position shows every older disk for what it is.
    pub async fn drop_when_needless(&self) -> Infallible {
        let Some(through) = self.needed_through else { return std::future::pending().await };
        let has_moved_on = format!(
            "EXISTS (SELECT FROM pg_replication_slots WHERE {} AND restart_lsn > '{through}')",
            slot_names::is_named_in_sql(self.source, FrontEnd::Wal)
        );
        let (drop, notes) = (drop_in_sql(self.source, &has_moved_on), from_notes(self.source));
        let is_gone = async || -> Result<bool> {
            let mut sql = Connection::for_sql(&self.source.server).await?;
            let is_gone = sql.ask(&format!("{drop}; SELECT to_json(NOT EXISTS (SELECT {notes}))")).await;
            sql.close().await;
            is_gone
        };
        let mut pause = PAUSE_MIN;
        while is_gone().await != Ok(true) {
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
        std::future::pending().await
    }
}
