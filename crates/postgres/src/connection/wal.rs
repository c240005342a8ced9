//! Where the source's WAL ends, and a way to move that on. On a standby it ends where replay has come to.

use freshet_pgwal::Version;
use freshet_translate::WalFormat;
use freshet_types::{Lsn, Malformed};
use postgres_protocol::escape::escape_literal;

use super::Connection;
use crate::{Interruption, Result, Source};

pub(crate) const PAGE_BYTES: u64 = 8192;
const PAGE_HEADER_BYTES: u64 = 24;
/// The first page of a segment has more.
const SEGMENT_HEADER_BYTES: u64 = 40;

/// SQL for the end of what a crash cannot take back, which is as far as the sender reads.
pub(crate) const FLUSHED: &str =
    "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END";
/// SQL for the place of the next record. Pass its value through [`end_of_last_record`].
pub(crate) const INSERTED: &str =
    "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END";

/// SQL for the size of a file of the WAL.
pub(crate) const SEGMENT_BYTES: &str = "pg_size_bytes(current_setting('wal_segment_size'))";

/// SQL for the timeline, which is NULL on a standby.
pub(crate) const PRIMARYS_TIMELINE: &str =
    "CASE WHEN NOT pg_is_in_recovery() THEN ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END";

/// SQL for the rows of `pg_replication_slots` that logical senders wait for. One that is missing is all NULLs.
/// A standby may have its primary's setting, which means nothing there.
pub(crate) const AWAITED_SLOTS: &str = "regexp_split_to_table(CASE WHEN NOT pg_is_in_recovery()
         THEN lower(nullif(current_setting('synchronized_standby_slots', true), '')) END, ',') AS name
     LEFT JOIN pg_replication_slots ON slot_name = btrim(name, ' \"')";

/// SQL for the [name](crate::slot::slot_names) of the physical slot that goes with `--slot`, in the current database.
pub(crate) fn physical_slot(slot: &str, is_selective: bool) -> String {
    let (name, kind) = (escape_literal(slot), if is_selective { "sel" } else { "wal" });
    format!("(SELECT left({name}, 48) || '_{kind}_' || oid FROM pg_database WHERE datname = current_database())")
}

/// SQL for how far commits may be passed on. A physical sender waits for no standby, so that is left to us.
pub(crate) fn releasable(source: &Source) -> String {
    match source.reads_wal() {
        true => format!("least({FLUSHED}, (SELECT min(coalesce(restart_lsn, '0/0')) FROM {AWAITED_SLOTS}))"),
        false => FLUSHED.into(),
    }
}

pub(crate) async fn flushed(sql: &mut Connection) -> Result<Lsn> {
    Ok(sql.ask::<String>(&format!("SELECT to_json({FLUSHED})")).await?.parse()?)
}

pub(crate) async fn segment_bytes(sql: &mut Connection) -> Result<u64> {
    sql.ask(&format!("SELECT to_json({SEGMENT_BYTES})")).await
}

pub(crate) async fn format(sql: &mut Connection) -> Result<WalFormat> {
    let query = "SELECT json_build_array(current_setting('server_version_num')::int / 10000,
                                         pg_size_bytes(current_setting('wal_segment_size')), oid::int8)
                 FROM pg_database WHERE datname = current_database()";
    let (major, segment_bytes, database): (u32, u64, _) = sql.ask(query).await?;
    match Version::new(major).filter(|_| segment_bytes.is_power_of_two() && segment_bytes >= PAGE_BYTES) {
        Some(version) => Ok(WalFormat { version, segment_bytes, database }),
        None => Err(Interruption::Setup(format!(
            "Freshet does not know the WAL of PostgreSQL {major}: use --read pgoutput"
        ))),
    }
}

/// Beyond every commit that any session can see, even one made with `synchronous_commit = off`. The prober sees to
/// it that the stream gets there soon. A standby may already show one more, which `replay::beyond_all_shown` includes.
pub(crate) async fn inserted(sql: &mut Connection) -> Result<Lsn> {
    let (next, segment_bytes): (String, _) =
        sql.ask(&format!("SELECT json_build_array({INSERTED}, {SEGMENT_BYTES})")).await?;
    Ok(end_of_last_record(next.parse()?, segment_bytes))
}

/// After a record that fills its page, the next one's place is past a header that the sender will not read yet.
/// Anywhere else, however near the page's start, a record has ended.
pub(crate) fn end_of_last_record(next: Lsn, segment_bytes: u64) -> Lsn {
    let offset = next.0 % PAGE_BYTES;
    let page = next.0 - offset;
    let header_bytes = if page.is_multiple_of(segment_bytes) { SEGMENT_HEADER_BYTES } else { PAGE_HEADER_BYTES };
    if offset <= header_bytes { Lsn(page) } else { next }
}

/// The record after one that ends here starts no later than this, since a page's header may lie between them.
pub(crate) fn latest_start_after(end: Lsn) -> Lsn {
    if end.0.is_multiple_of(PAGE_BYTES) { end + SEGMENT_HEADER_BYTES } else { end }
}

/// Commits a logical message, which flushes all the WAL before it. That takes no privilege. Returns false on a
/// standby, which can write nothing.
pub(crate) async fn push(sql: &mut Connection, bytes: u64) -> Result<bool> {
    let emit = format!("pg_logical_emit_message(true, 'freshet', repeat(' ', {bytes}))");
    Ok(!sql.execute(&format!("SELECT {emit} WHERE NOT pg_is_in_recovery()")).await?.is_empty())
}

/// Whose WAL it is.
pub(crate) struct Identity {
    pub system: u64,
    /// On a standby, the one that it is replaying.
    pub timeline: u32,
    /// How much of that timeline it has on its disk.
    pub flushed: Lsn,
    pub database: String,
}

pub(crate) async fn identify(replication: &mut Connection) -> Result<Identity> {
    let row = replication.execute("IDENTIFY_SYSTEM").await.map_err(|why| match why {
        // Only an ordinary connection takes the command for bad SQL.
        Interruption::Setup(message) => Interruption::Setup(format!(
            "it takes a replication connection for an ordinary one, as some poolers do ({message}): \
             give --source the server's own address"
        )),
        other => other,
    })?;
    let identity = || {
        let [system, timeline, flushed, database] = row.try_into().ok()?;
        let (system, timeline, flushed) = (system.parse().ok()?, timeline.parse().ok()?, flushed.parse().ok()?);
        Some(Identity { system, timeline, flushed, database })
    };
    Ok(identity().ok_or(Malformed("it does not say which server it is"))?)
}

/// The history file of a timeline. The first has none.
pub(crate) async fn history(replication: &mut Connection, timeline: u32) -> Result<String> {
    if timeline == 1 {
        return Ok(String::new());
    }
    Ok(replication.execute(&format!("TIMELINE_HISTORY {timeline}")).await?.pop().unwrap_or_default())
}

/// Whether a session is still running this transaction. None outlasts a restart, let alone a restore.
pub(crate) async fn is_running(sql: &mut Connection, xid: u32) -> Result<bool> {
    sql.ask(&format!("SELECT to_json(EXISTS (SELECT FROM pg_stat_activity WHERE backend_xid = '{xid}'))")).await
}

/// The last LSN that a timeline shares with a later one, from the later one's history file. `None` if it is no
/// ancestor of that.
pub(crate) fn switch_point(history: &str, ancestor: u32) -> Option<Lsn> {
    ancestors(history).find(|&(timeline, _)| timeline == ancestor).map(|(_, end)| end)
}

/// Those in a history file, oldest first, each with its end.
pub(crate) fn ancestors(history: &str) -> impl Iterator<Item = (u32, Lsn)> {
    history.lines().filter_map(|line| {
        let mut fields = line.split_whitespace();
        Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT: u64 = 16 << 20;

    fn end_in_page(page: u64, offset: u64) -> u64 {
        end_of_last_record(Lsn(page + offset), SEGMENT).0 - page
    }

    #[test]
    fn a_page_with_nothing_but_its_header_is_not_waited_for() {
        let ends = [24, 40, 48, 8184].map(|offset| end_in_page(SEGMENT, offset));
        assert_eq!(ends, [0, 0, 48, 8184]);
    }

    #[test]
    fn a_record_may_end_just_past_the_short_header_of_an_ordinary_page() {
        assert_eq!([24, 32, 40, 48].map(|offset| end_in_page(SEGMENT + PAGE_BYTES, offset)), [0, 32, 40, 48]);
    }

    #[test]
    fn a_history_names_only_its_own_ancestors() {
        let history = "1\t0/3000158\tno recovery target specified\n\n# by hand\n3\t1/A0\tbefore 2026-01-01\n";
        let points = [1, 2, 3].map(|timeline| switch_point(history, timeline));
        assert_eq!(points, [Some(Lsn(0x300_0158)), None, Some(Lsn(0x1_0000_00A0))]);
    }
}
