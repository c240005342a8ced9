//! Finds a place in the WAL that is beyond every commit which a query can have seen, on a standby too.
//!
//! ```text
//! xact_redo_commit:   the commit shows ─ its locks go ─ its dropped files are removed ─→ pg_last_wal_replay_lsn() moves
//! ```
//!
//! The third step can take many seconds. But replay may also stand just before a record for ever, so we cannot simply
//! wait for it. If it stands still with more WAL at hand, we read that record, and ask whether it is a commit that shows.

use std::time::Duration;

use freshet_types::Lsn;
use serde::Deserialize;
use tokio::time::sleep;
use tracing::{debug, warn};

use super::last_commit;
use crate::connection::{Connection, NextRecord, in_time, wal};
use crate::{Result, Source};

/// Between two looks at replay. It doubles.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Reading the record takes a login, so it is left until the pause is this long.
const READ_AT_PAUSE: Duration = Duration::from_millis(16);

/// The arguments are computed in order. Only a user that may read all statistics sees what replay waits for.
const REPLAY: &str = "SELECT json_build_object(
    'is_waiting', (SELECT concat(wait_event) ~ '^(Recovery|RestoreCommand)' FROM pg_stat_get_activity(NULL)
                   WHERE backend_type = 'startup'),
    'replayed', pg_last_wal_replay_lsn() - '0/0',
    'received', coalesce(pg_last_wal_receive_lsn() - '0/0', 0)
) WHERE pg_is_in_recovery()";

#[derive(Deserialize)]
struct Replay {
    is_waiting: Option<bool>,
    replayed: u64,
    received: u64,
}

/// A place that the source is sure to reach, and that is beyond every commit which it has shown so far.
/// A standby that replays from an archive sends no record early, so this may have to wait for its next file.
pub(crate) async fn beyond_all_shown(sql: &mut Connection, source: &Source) -> Result<Lsn> {
    find(sql, source, true).await
}

/// As [`beyond_all_shown`], for a reading on which no row or definition rests. It waits for no archive.
pub(crate) async fn beyond_all_streamed(sql: &mut Connection, source: &Source) -> Result<Lsn> {
    find(sql, source, false).await
}

async fn find(sql: &mut Connection, source: &Source, awaits_archive: bool) -> Result<Lsn> {
    let (mut first_seen, mut pause) = (None, PAUSE_MIN);
    while !sql.is_to_primary
        && let Some(Replay { is_waiting, replayed, received }) = sql.ask(REPLAY).await?
    {
        let may_be_amid_a_record = match is_waiting {
            Some(is_waiting) => !is_waiting && received != replayed,
            None => received > replayed || awaits_archive && received < replayed,
        };
        if !may_be_amid_a_record || *first_seen.get_or_insert(replayed) != replayed {
            return Ok(Lsn(replayed));
        }
        sql.next_to_replay.take_if(|it| it.from != replayed || it.whole.is_none() && it.to != received);
        if sql.next_to_replay.is_none() && pause >= READ_AT_PAUSE && received > replayed {
            match in_time(last_commit::at_start_of(&source.server, Lsn(replayed)..Lsn(received))).await {
                Ok(whole) => sql.next_to_replay = Some(NextRecord { from: replayed, to: received, whole }),
                Err(why) => debug!("cannot read the record that the standby may be replaying: {why}"),
            }
        }
        match sql.next_to_replay.map(|it| it.whole) {
            Some(Some((Some(xid), end))) if shows(sql, xid).await? => return Ok(end),
            Some(_) => return Ok(Lsn(replayed)),
            None => {}
        }
        if is_waiting.is_none() && received < replayed && pause < PAUSE_MAX && 2 * pause >= PAUSE_MAX {
            warn!(
                "waiting for the standby to replay more, since it does not stream; granting pg_read_all_stats would spare that"
            );
        }
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
    wal::inserted(sql).await
}

/// Whether queries see this transaction's commit. The WAL has only the low half of an id.
async fn shows(sql: &mut Connection, xid: u32) -> Result<bool> {
    sql.ask(&format!(
        "SELECT to_json(CASE WHEN age BETWEEN 1 AND 2147483647
                             THEN pg_xact_status((next - age)::text::xid8) = 'committed' END IS TRUE)
         FROM CAST(pg_snapshot_xmax(pg_current_snapshot())::text AS int8) AS next,
             CAST((next - {xid}) & 4294967295 AS int8) AS age"
    ))
    .await
}
