//! Tells a logical slot that `pg_upgrade` has carried to this server from one that somebody has made or read here.

use freshet_pgwal::event::Event;
use freshet_pgwal::pages::Pages;
use freshet_translate::push_wal;
use freshet_types::Lsn;

use crate::connection::{Connection, in_time, wal};
use crate::walsender::Sender;
use crate::{Interruption, Result, Source};

/// Whether a slot is as an upgrade has left it. `slot` is SQL for its row of `pg_replication_slots`.
pub(crate) async fn is_untouched(sql: &mut Connection, source: &Source, slot: &str) -> Result<bool> {
    // Whoever reads a slot has some transactions decoded.
    let unread = format!(
        "SELECT to_json(restart_lsn) FROM pg_replication_slots JOIN pg_stat_replication_slots USING (slot_name)
         WHERE {slot} AND total_txns = 0"
    );
    let Some(held_from) = sql.ask::<Option<String>>(&unread).await? else { return Ok(false) };
    in_time(is_before_any_commit(sql, source, held_from.parse()?)).await
}

/// A crash resets the statistics, but not this. An upgrade begins the WAL anew, and makes its slots before anything commits.
/// A decoder commits before it makes one. Where we cannot read the WAL, the statistics must do.
async fn is_before_any_commit(sql: &mut Connection, source: &Source, place: Lsn) -> Result<bool> {
    let format = match wal::format(sql).await {
        Err(Interruption::Setup(_)) => return Ok(true),
        format => format?,
    };
    let (first, mut replication) =
        (Lsn(place.0 - place.0 % format.segment_bytes), Connection::for_replication(&source.server).await?);
    let (mut pages, mut is_first) = (Pages::new(format.version, format.segment_bytes, first), true);
    let timeline = wal::identify(&mut replication).await?.timeline;
    let mut sender = Sender::physical(replication, "", timeline, first).await?;
    while let Some(message) = sender.next_message().await? {
        push_wal(&mut pages, message)?;
        while let Some(record) = pages.next_record().transpose() {
            // A file may begin with the rest of a record.
            let Ok(record) = record else { return Ok(false) };
            if std::mem::take(&mut is_first) && record.previous != Lsn::ZERO {
                return Ok(false);
            }
            if record.start >= place || matches!(Event::of(&record), Ok(Some(Event::Commit(_)))) {
                return Ok(record.start >= place);
            }
        }
    }
    Ok(false)
}
