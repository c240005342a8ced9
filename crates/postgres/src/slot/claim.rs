//! The sole right to use the slot, which a replication connection has for as long as it holds an advisory lock.
//!
//! Any user of the source may take any such lock. So only a replication connection's counts, and half of our key is drawn
//! at random, so that nobody can be there first. The other half says which slot is meant.
//!
//! Invariant: a decoder takes its lock before it looks for another's. Of two that do so at once, at least one gives way.
//!
//! The server ends the connection of a silent decoder only while that streams. Until then it cannot even show life, since any
//! command would end the snapshot that it has exported. So a decoder that has a partner shows life on another connection,
//! which [says whose it is](stand_for). Whoever is turned away ends a claim whose connections have all been idle for long.
//!
//! A decoder that streams may also be paused, stuck or cut off. Its partner ends that claim once the source has
//! missed it for half of the server's own timeout. By then the holder itself no longer counts on having the slot.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::connection::reopening::Reopener;
use crate::connection::{Connection, in_time};
use crate::pulse::Pulse;
use crate::{Interruption, Result, Source};

/// With a decoder standing by, the source lets go of one that has been silent for this long.
pub(crate) const SILENCE_BEFORE_TAKEOVER: Duration = Duration::from_secs(3);
/// Before it streams it has this many times as long, since its copy would be lost.
const PATIENCE_FACTOR: u32 = 2;
/// Between two tries at a claim that is about to end, and how many there are.
const FADING_PAUSE: Duration = Duration::from_millis(20);
const FADING_TRIES_MAX: u32 = 50;
const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// A login that the source refuses is a line in its log.
const LOGIN_PAUSE: Duration = Duration::from_secs(10);
/// By then the server has read all that a dead decoder had sent.
const LAST_WORDS_WITHIN: Duration = Duration::from_secs(1);
/// By then it has noticed that a process has gone. A machine that has vanished takes longer.
const WATCH_MAX: Duration = Duration::from_secs(4);

/// A decoder that has the slot, and does not seem to be dead.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Holder {
    Streams,
    /// It copies or waits, or the source does not let us see what it does.
    Stays,
}

fn slots_half(source: &Source) -> u64 {
    xxh3_64(format!("freshet {}", source.slot).as_bytes()) >> 33
}

/// SQL to follow a select list. It has a row for each other connection that claims the slot.
pub(crate) fn from_others(source: &Source) -> String {
    format!(
        "FROM pg_locks AS claim JOIN pg_stat_replication USING (pid)
         WHERE locktype = 'advisory' AND granted AND objsubid = 1 AND classid = {} AND pid <> pg_backend_pid()
             AND claim.database = (SELECT oid FROM pg_database WHERE datname = current_database())",
        slots_half(source)
    )
}

pub(crate) async fn is_taken(sql: &mut Connection, source: &Source) -> Result<bool> {
    sql.ask(&format!("SELECT to_json(EXISTS (SELECT {}))", from_others(source))).await
}

/// Returns the server's process for the connection.
pub(crate) async fn take(replication: &mut Connection, source: &Source) -> Result<u32> {
    let is_free = format!("NOT EXISTS (SELECT {})", from_others(source));
    let key = format!("{} + (random() * 4294967295)::int8", slots_half(source) << 32);
    let lock = format!("SELECT to_json(CASE WHEN {is_free} THEN pg_try_advisory_lock({key}) ELSE false END)");
    for _ in 0..FADING_TRIES_MAX {
        if replication.ask(&lock).await? {
            match replication.ask(&format!("SELECT to_json(pg_backend_pid()) WHERE {is_free}")).await? {
                Some(holder) => return Ok(holder),
                None => drop(replication.execute("SELECT pg_advisory_unlock_all()").await?),
            }
        }
        if !(source.seen.is_partner_unfit.load(Relaxed) && end_silent_stream(replication, source).await?) {
            break;
        }
        sleep(FADING_PAUSE).await;
    }
    note_first_copy(replication, source).await?;
    end_if_silent(replication, source).await?;
    source.seen.was_turned_away.store(true, Relaxed);
    Err(Interruption::Reconnect(format!(
        "a decoder is using the slot {}; stop it, choose another name with --slot, or to stand by for it, \
         see that --decoders reaches it",
        source.slot
    )))
}

/// A claim shows whether its stream has yet to have its first copy, by a lock that stands for no process.
pub(crate) async fn show_first_copy(replication: &mut Connection, source: &Source, is_shown: bool) -> Result<()> {
    let function = if is_shown { "pg_try_advisory_lock_shared" } else { "pg_advisory_unlock_shared" };
    replication.execute(&format!("SELECT {function}({}, 0)", slots_half(source))).await.map(drop)
}

async fn note_first_copy(sql: &mut Connection, source: &Source) -> Result<()> {
    let is_shown = format!(
        "SELECT to_json(EXISTS (SELECT FROM pg_locks AS sign WHERE sign.pid = claim.pid AND sign.locktype = 'advisory'
                                    AND sign.objsubid = 2 AND sign.classid = claim.classid AND sign.objid = 0))
         {} ORDER BY backend_start LIMIT 1",
        from_others(source)
    );
    if let Some(is_shown) = sql.ask::<Option<bool>>(&is_shown).await? {
        *source.seen.first_copy_at.lock() = is_shown.then(Instant::now);
    }
    Ok(())
}

/// From now on, what this connection does shows that the decoder lives whose claim the process `holder` has.
pub(crate) async fn stand_for(sql: &mut Connection, source: &Source, holder: u32) -> Result<()> {
    in_time(sql.set_up(&format!("SELECT pg_try_advisory_lock_shared({}, {holder})", slots_half(source)))).await
}

/// SQL for whether the process `holder` lives, beside the slot's row of `pg_replication_slots` or NULLs.
pub(crate) fn is_held_by(holder: u32) -> String {
    format!("CASE WHEN active_pid = {holder} THEN true ELSE EXISTS (SELECT FROM pg_stat_get_activity({holder})) END")
}

/// Asks again and again whether the claim stands, for as long as the thread of `pulse` is at work. Each time that it
/// does, `stood` is told when the question left. With no connection to spare, the prober's must do.
pub(crate) async fn show_life(source: &Source, holder: u32, pulse: &Pulse, stood: impl Fn(Instant)) {
    let prepare = format!(
        "PREPARE claim_stands AS SELECT to_json({}) FROM (SELECT) AS one LEFT JOIN pg_replication_slots ON active_pid = {holder}",
        is_held_by(holder)
    );
    loop {
        let _: Result<Infallible> = async {
            let mut sql = Connection::for_sql(&source.server).await?.repeat_if_lost(Reopener::new(&source.server));
            stand_for(&mut sql, source, holder).await?;
            in_time(sql.set_up(&prepare)).await?;
            loop {
                sleep(LOOK_PAUSE).await;
                pulse.await_work().await;
                let asked = Instant::now();
                if sql.ask("EXECUTE claim_stands").await? {
                    stood(asked);
                }
            }
        }
        .await;
        sleep(LOGIN_PAUSE).await;
    }
}

/// SQL for the server's timeout of a silent sender. The URL's `options` may set it. It is NULL if there is none.
fn sender_timeout() -> String {
    format!(
        "(SELECT interval '1 ms' * CASE source WHEN 'client' THEN nullif(setting::int, 0) ELSE {} END
          FROM pg_settings WHERE name = 'wal_sender_timeout')",
        SILENCE_BEFORE_TAKEOVER.as_millis()
    )
}

/// SQL for whether the process `pid` [stands for](stand_for) that of `holder`. Only the holder's own role can.
fn stands_for_holder(source: &Source) -> String {
    format!(
        "usesysid = holder.usesysid AND pid IN (
             SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND granted AND objsubid = 2
                 AND classid = {} AND objid = holder.pid::oid)",
        slots_half(source)
    )
}

/// Ends the claim of a decoder that streams, if its side connections have fallen silent. Returns whether the claim has been
/// ended, or soon may be. A sender whose socket is full blocks on its last message, until it is signalled again.
async fn end_silent_stream(sql: &mut Connection, source: &Source) -> Result<bool> {
    let end = format!(
        "SELECT CASE WHEN silence > timeout / 2 THEN pg_terminate_backend(holder.pid) ELSE silence > timeout / 4 END
         FROM (SELECT pid, usesysid {others} AND state <> 'startup') AS holder, {timeout} AS server (timeout), LATERAL (
             SELECT min(CASE WHEN state LIKE 'idle%' THEN clock_timestamp() - state_change ELSE '0' END)
             FROM pg_stat_activity WHERE {stands_for_holder}) AS prober (silence)",
        others = from_others(source),
        timeout = sender_timeout(),
        stands_for_holder = stands_for_holder(source),
    );
    // We may lack the privilege, if it has another role.
    Ok(in_time(sql.try_execute(&end)).await?.is_ok_and(|row| row == ["t"]))
}

/// Ends the claim of a decoder that has yet to stream, if all its connections have long been idle.
async fn end_if_silent(sql: &mut Connection, source: &Source) -> Result<()> {
    let end = format!(
        "SELECT pg_terminate_backend(holder.pid)
         FROM (SELECT pid, usesysid {others} AND state = 'startup') AS holder
         WHERE (
             SELECT count(*) > 1 AND bool_and(
                 (state LIKE 'idle%' AND clock_timestamp() - state_change > {PATIENCE_FACTOR} * {timeout}) IS TRUE)
             FROM pg_stat_activity WHERE pid = holder.pid OR {stands_for_holder})",
        others = from_others(source),
        timeout = sender_timeout(),
        stands_for_holder = stands_for_holder(source),
    );
    // We may lack the privilege, if it has another role.
    in_time(sql.try_execute(&end)).await.map(drop)
}

/// `None` if nobody has the slot, or only the connection of a decoder that has ended or is silent. One that has yet to stream is
/// watched only if it `may_stay`.
pub(crate) async fn watch_holder(source: &Source, may_stay: bool) -> Result<Option<Holder>> {
    let mut sql = Connection::for_sql(&source.server).await?;
    // That of a rival which is just giving way is the younger.
    let look =
        format!("SELECT json_build_array(pid, reply_time) {} ORDER BY backend_start LIMIT 1", from_others(source));
    let (began, mut last) = (Instant::now(), sql.ask::<Option<(u32, Option<String>)>>(&look).await?);
    while let Some((holder, reported_at)) = last.filter(|(_, reported_at)| may_stay || reported_at.is_some()) {
        let watched = began.elapsed();
        if watched > WATCH_MAX {
            return Ok(reported_at.is_none().then_some(Holder::Stays));
        }
        sleep(LOOK_PAUSE).await;
        let again = format!("SELECT json_build_array(pid, reply_time) {} AND pid = {holder}", from_others(source));
        last = sql.ask(&again).await?;
        if watched > LAST_WORDS_WITHIN && last.as_ref().is_some_and(|(_, at)| *at != reported_at) {
            return Ok(Some(Holder::Streams));
        }
    }
    Ok(None)
}

/// Fails if a living decoder has the slot, so that no other cluster could start with it.
pub async fn check_is_free(source: &Source) -> Result<()> {
    match watch_holder(source, true).await? {
        None => Ok(()),
        Some(_) => Err(Interruption::Setup(format!(
            "a decoder is using the slot {}: for another cluster, choose another name with --slot",
            source.slot
        ))),
    }
}
