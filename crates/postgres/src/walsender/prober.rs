//! Asks the source, many times a second, how far its WAL goes. Once the stream has passed an answer,
//! replicas have all that was committed before the question. That makes the heartbeats, by our own clock,
//! and the position that a starting replica must reach.
//!
//! With `synchronous_commit = off` a commit is acknowledged before it is flushed, so the answer counts all the WAL
//! that has been inserted. The sender reads only what is flushed, so we flush what has been left for a while.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_env::Env;
use freshet_translate::SourceSnapshot;
use freshet_types::{Lsn, Timestamp};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until};
use tracing::warn;

use super::sender_room::SenderRoom;
use super::standby_lag::{Marks, StandbyLag};
use super::unnamed_standbys::{Listings, Senders};
use crate::catalog::SNAPSHOT;
use crate::connection::reopening::Reopener;
use crate::connection::{Connection, in_time, wal};
use crate::rate_limit::RateLimit;
use crate::slot::{self, SILENCE_BEFORE_TAKEOVER, claim, wal_limit};
use crate::{Interruption, Result, Source};

pub(crate) const PERIOD: Duration = Duration::from_millis(50);
/// Between two probes that clients wait for. One wait may call for two, which come together.
const WANTED_GAP: Duration = Duration::from_millis(1);
const WANTED_BURST: u32 = 4;
/// Between two looks at what the sender is waiting for.
const SENDER_PERIOD: Duration = Duration::from_secs(1);
/// A sender that mostly waits for us may well be at work at one look.
const BUSY_LOOKS_MIN: u32 = 2;
/// Between two warnings that the slot is near the server's cap.
const WARNING_PERIOD: Duration = Duration::from_secs(600);
/// The first warning is at this much, and each further one at twice the last.
const RETAINED_BYTES_NOTABLE: u64 = 10_000_000_000;

/// SQL for whether `synchronous_standby_names` includes us.
pub(crate) const IS_NAMED_AS_STANDBY: &str = r"current_setting('synchronous_standby_names') ~* '\*|\mfreshet\M'";

/// To the probe's query, whose columns [`run`] names.
type Answer = (String, String, Option<u64>, bool, SourceSnapshot, bool);

/// The source's WAL ended at `lsn` no earlier than this moment, which is by our own clocks.
pub(crate) struct Probe {
    pub lsn: Lsn,
    /// No earlier than that moment either.
    pub snapshot: SourceSnapshot,
    pub instant: Instant,
    /// For the heartbeat. On a standby it is earlier by that server's own lag.
    pub time: Timestamp,
}

/// A prepared transaction has no process, and then no later one is named in its place.
const OLDEST_PROCESS: &str = "SELECT to_json(coalesce(min(pid), 0)) FROM pg_stat_get_activity(NULL)
                              WHERE backend_xid = pg_snapshot_xmin(pg_current_snapshot())::xid";

/// What the source last said of the slot.
#[derive(Default)]
pub(crate) struct SlotStatus {
    /// The WAL that it holds there.
    pub retained_bytes: AtomicU64,
    /// Its `restart_lsn`, or an earlier place.
    pub restart: AtomicU64,
    /// The server's `max_slot_wal_keep_size`. Zero if that is not set, or not known yet.
    servers_cap_bytes: AtomicU64,
    /// The server's process with the oldest open transaction, while that cap is near. Zero if none is known.
    oldest_process: AtomicU32,
    /// It is confirmed no further, so that a second node can go on from it.
    pub confirmable: AtomicU64,
    /// Its sender was waiting for a server that is named in `synchronized_standby_slots`.
    pub is_held_back: AtomicBool,
    /// Its logical sender has been working, and over a second behind, at each of the last looks.
    pub is_sender_the_limit: AtomicBool,
    /// The furthest place in the WAL that its logical sender has named.
    pub(super) received: AtomicU64,
    /// How far the WAL was flushed at the probe before the last.
    pub(super) flushed_earlier: AtomicU64,
    pub sender_room: SenderRoom,
    /// Only if the URL has one host.
    pub standbys: Listings,
    /// `None` unless its server is a standby.
    pub standby_lag: watch::Sender<Option<StandbyLag>>,
    /// It was ours at some moment after this.
    held_at: watch::Sender<Option<Instant>>,
    /// The same by [another connection](claim::show_life). It counts only beside `held_at`.
    hold_extended_at: Mutex<Option<Instant>>,
    /// Somebody waits for a probe, which should come before its time.
    probe_wanted: Notify,
}

impl SlotStatus {
    /// The most WAL that it may hold before the server or the decoder gives it up.
    pub fn cap_bytes(&self, source: &Source) -> u64 {
        let servers = Some(self.servers_cap_bytes.load(Relaxed)).filter(|&bytes| bytes > 0);
        servers.unwrap_or(u64::MAX).min(source.wal_bytes_max)
    }

    /// In plain words, that the server is about to give it up, if it is.
    pub fn nears_servers_cap(&self) -> Option<String> {
        let (held_bytes, cap_bytes) = (self.retained_bytes.load(Relaxed), self.servers_cap_bytes.load(Relaxed));
        (cap_bytes > 0 && held_bytes > cap_bytes / 4 * 3).then(|| {
            let process = Some(self.oldest_process.load(Relaxed)).filter(|&process| process != 0);
            let whose = process.map(|process| format!(", that of process {process}")).unwrap_or_default();
            format!(
                "our slot holds {} MB of WAL, and the source gives it up at {} MB, which costs a fresh copy; \
                 end its oldest open transaction{whose}, or raise max_slot_wal_keep_size",
                held_bytes / 1_000_000,
                cap_bytes / 1_000_000
            )
        })
    }

    /// Whether it was ours so lately that the source cannot have given us up for silent since.
    pub fn is_held(&self) -> bool {
        let extended_at = *self.hold_extended_at.lock();
        let held_at = self.held_at.borrow().map(|at| extended_at.map_or(at, |extended_at| extended_at.max(at)));
        held_at.is_some_and(|at| at.elapsed() < SILENCE_BEFORE_TAKEOVER / 2)
    }

    /// Notes that the session's claim stood at some moment after `asked`. That begins no hold, nor
    /// brings back one that is lost.
    pub fn extend_hold(&self, asked: Instant) {
        *self.hold_extended_at.lock() = Some(asked);
    }

    /// Whether it was ours at some later moment, and we were not named as a synchronous standby.
    pub(crate) fn has_been_probed_since(&self, instant: Instant) -> bool {
        self.held_at.borrow().is_some_and(|at| at > instant)
    }

    /// Has a probe taken after this call, and as soon as may be.
    pub fn want_probe(&self) {
        self.probe_wanted.notify_one();
    }

    /// Returns once the session's server has said, after `moment`, that the slot is ours.
    pub async fn await_probe_after(&self, moment: Instant) {
        let _ = self.held_at.subscribe().wait_for(|&at| at > Some(moment)).await;
    }

    /// Returns once the primary has answered a question from after this moment. Behind a standby
    /// whose primary has never answered, that standby's answer must do.
    pub async fn hear_primary_after(&self, moment: Instant) {
        self.await_probe_after(moment).await;
        let has_answered = |lag: StandbyLag| lag.primary_answered_at.is_none_or(|at| at > moment);
        let _ = self.standby_lag.subscribe().wait_for(|lag| lag.is_none_or(has_answered)).await;
    }

    pub fn note_lost(&self) {
        self.held_at.send_replace(None);
    }
}

/// `holder` is the server's process that holds the slot for us, if one does. To a partner, the probes
/// show that [we live](claim).
pub(crate) async fn run(
    env: &Env,
    source: &Source,
    probes: mpsc::Sender<Probe>,
    slot: &SlotStatus,
    holder: Option<u32>,
    has_partner: bool,
) -> Result<Infallible> {
    let mut sql = Connection::for_sql(&source.server).await?.repeat_if_lost(Reopener::new(&source.server));
    if let Some(holder) = holder.filter(|_| has_partner) {
        claim::stand_for(&mut sql, source, holder).await?;
    }
    let marks = Marks::new();
    let is_standby = sql.ask("SELECT to_json(pg_is_in_recovery())").await?;
    slot.standby_lag.send_replace(if is_standby { marks.measure(&mut sql).await? } else { None });
    let mut standby_lag = slot.standby_lag.subscribe();
    let while_a_standby = async {
        tokio::select! {
            biased;
            _ = standby_lag.wait_for(Option::is_none) => {}
            never = marks.ask_the_primary(source) => match never {},
        }
        Ok(())
    };
    let senders = Senders::default();
    let probing = keep_probing(env, source, sql, probes, slot, holder, (&marks, &senders));
    let listing = async { Ok(senders.keep_listing(&source.server, &slot.standbys).await) };
    Ok(tokio::try_join!(probing, while_a_standby, listing)?.0)
}

async fn keep_probing(
    env: &Env,
    source: &Source,
    mut sql: Connection,
    probes: mpsc::Sender<Probe>,
    slot: &SlotStatus,
    holder: Option<u32>,
    (marks, senders): (&Marks, &Senders),
) -> Result<Infallible> {
    let segment_bytes = wal::segment_bytes(&mut sql).await?;
    let has_idle_timeout = "SELECT to_json(current_setting('idle_replication_slot_timeout', true) IS NOT NULL)";
    let may_lose_idle_slot: bool = sql.ask(has_idle_timeout).await?;
    let prepare = format!(
        "PREPARE probe AS
         SELECT json_build_array({inserted}, lsn, greatest(lsn - restart_lsn, 0),
                                 {is_held},
                                 {SNAPSHOT}, {IS_NAMED_AS_STANDBY})
         FROM (SELECT {flushed} AS lsn OFFSET 0) AS flushed LEFT JOIN pg_replication_slots ON slot_name = {name}",
        inserted = wal::INSERTED,
        flushed = wal::FLUSHED,
        is_held = claim::is_held_by(holder.unwrap_or(0)),
        name = slot::name_in_sql(source, source.front_end()),
    );
    in_time(sql.set_up(&prepare)).await?;
    let (prober, mut limit) = (Prober { slot, holder, segment_bytes }, RateLimit::new(WANTED_GAP, WANTED_BURST));
    let (mut last_inserted, mut last_flushed, mut alarm) = (Lsn::ZERO, Lsn::ZERO, Alarm::default());
    let mut warned_at: Option<Instant> = None;
    let (mut sender_seen_at, mut flushed_then, mut busy_looks) = (Instant::now(), Lsn::ZERO, 0);
    let lists_standbys = holder.is_some() && source.server.hosts().len() == 1;
    if lists_standbys {
        senders.find(&mut sql, &slot.standbys).await?;
    }
    loop {
        let (instant, mut time) = (Instant::now(), env.clock.now());
        if slot.standby_lag.borrow().is_some() {
            let lag = marks.measure(&mut sql).await?;
            time.0 = time.0.saturating_sub(lag.map_or(0, |lag| lag.apparent.as_micros() as u64));
            slot.standby_lag.send_replace(lag);
        }
        let Probed { probe, flushed, retained } = prober.ask(&mut sql, instant, time).await?;
        let inserted = probe.lsn;
        // With this many waiting, the stream is so far behind that one fewer tells nobody less.
        let _ = probes.try_send(probe);

        // The WAL writer stops at the end of a page, within a record that the sender then cannot pass.
        let is_stopped_at_a_page = flushed == last_flushed && flushed.0 % wal::PAGE_BYTES == 0;
        if flushed < last_inserted || is_stopped_at_a_page {
            wal::push(&mut sql, 0).await?;
        }
        slot.flushed_earlier.store(last_flushed.0, Relaxed);
        (last_inserted, last_flushed) = (inserted, flushed);
        if instant - sender_seen_at > SENDER_PERIOD {
            let waiting = match source.reads_wal() {
                true => format!("{} WHERE active IS NOT true", wal::AWAITED_SLOTS),
                false => format!(
                    "pg_stat_get_activity({}) WHERE wait_event = 'WaitForStandbyConfirmation'",
                    holder.unwrap_or(0)
                ),
            };
            let cap = "greatest(pg_size_bytes(current_setting('max_slot_wal_keep_size')), 0)";
            let (is_held_back, cap_bytes) =
                sql.ask(&format!("SELECT json_build_array(EXISTS (SELECT FROM {waiting}), {cap})")).await?;
            slot.is_held_back.store(is_held_back, Relaxed);
            slot.servers_cap_bytes.store(cap_bytes, Relaxed);
            let process = if slot.nears_servers_cap().is_some() { sql.ask(OLDEST_PROCESS).await? } else { 0 };
            slot.oldest_process.store(process, Relaxed);
            if lists_standbys {
                senders.find(&mut sql, &slot.standbys).await?;
            }
            slot.sender_room.check(&mut sql, source, holder.unwrap_or(0)).await?;
            if let Some(holder) = holder.filter(|_| may_lose_idle_slot) {
                slot::keep_in_use(&mut sql, source, holder).await?;
            }
            let is_behind = !source.reads_wal() && slot.received.load(Relaxed) < flushed_then.0;
            busy_looks = if is_behind && is_working(&mut sql, holder.unwrap_or(0)).await? { busy_looks + 1 } else { 0 };
            slot.is_sender_the_limit.store(busy_looks >= BUSY_LOOKS_MIN, Relaxed);
            (sender_seen_at, flushed_then) = (instant, flushed);
        }
        slot.retained_bytes.store(retained, Relaxed);
        wal_limit::check(source, retained)?;
        if let Some(warning) =
            slot.nears_servers_cap().filter(|_| warned_at.is_none_or(|at| instant - at > WARNING_PERIOD))
        {
            warn!("{warning}");
            warned_at = Some(instant);
        }
        if alarm.rings_at(retained) {
            warn!(
                "our slot holds {} GB of WAL on the source, which keeps all since its oldest open transaction \
                 began; see that its disk has room, or lower --max-source-wal",
                retained / 1_000_000_000
            );
        }

        let until = Instant::now() + PERIOD;
        while Instant::now() < until {
            tokio::select! {
                () = sleep_until(until) => break,
                () = slot.probe_wanted.notified() => {}
                () = slot.standbys.wanted.notified(), if !senders.are_listed_apart() => {
                    senders.list(&mut sql, &slot.standbys).await?;
                    continue;
                }
            }
            // The earlier time is true too, and needs no new measure of a standby's lag.
            let asked = Instant::now();
            let Probed { probe, .. } = prober.ask(&mut sql, asked, time).await?;
            // Behind a stream that lags, these would crowd out the probes that measure the lag.
            if probes.max_capacity() - probes.capacity() <= WANTED_BURST as usize {
                let _ = probes.try_send(probe);
            }
            limit.pause_after(asked).await;
        }
    }
}

/// Takes probes on a connection on which their query is prepared.
struct Prober<'a> {
    slot: &'a SlotStatus,
    holder: Option<u32>,
    segment_bytes: u64,
}

struct Probed {
    probe: Probe,
    flushed: Lsn,
    /// The bytes of WAL that the slot holds.
    retained: u64,
}

impl Prober<'_> {
    /// Also notes whether the slot is ours. `instant` and `time` must be from before this call.
    async fn ask(&self, sql: &mut Connection, instant: Instant, time: Timestamp) -> Result<Probed> {
        let (inserted, flushed, retained, is_held, snapshot, is_named): Answer = sql.ask("EXECUTE probe").await?;
        if is_named && self.holder.is_some() {
            return Err(Interruption::Reconnect("its synchronous_standby_names now includes Freshet".into()));
        }
        let flushed: Lsn = flushed.parse()?;
        self.slot.restart.store(retained.map_or(0, |bytes| flushed.0 - bytes), Relaxed);
        self.slot.held_at.send_replace(is_held.then_some(instant));
        let lsn = wal::end_of_last_record(inserted.parse()?, self.segment_bytes);
        let probe = Probe { lsn, snapshot, instant, time };
        Ok(Probed { probe, flushed, retained: retained.unwrap_or(0) })
    }
}

/// Whether a process is computing or reading its disk, and not waiting for its client, a lock or more WAL.
async fn is_working(sql: &mut Connection, process: u32) -> Result<bool> {
    let working = format!("pg_stat_get_activity({process}) WHERE coalesce(wait_event_type, 'IO') = 'IO'");
    sql.ask(&format!("SELECT to_json(EXISTS (SELECT FROM {working}))")).await
}

/// Decides when the WAL that we hold is worth a warning.
#[derive(Default)]
struct Alarm {
    rang_at_bytes: u64,
}

impl Alarm {
    fn rings_at(&mut self, retained_bytes: u64) -> bool {
        let rings = retained_bytes >= RETAINED_BYTES_NOTABLE.max(2 * self.rang_at_bytes);
        if rings || retained_bytes < RETAINED_BYTES_NOTABLE / 2 {
            self.rang_at_bytes = retained_bytes;
        }
        rings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retained_wal_is_warned_of_at_each_doubling_and_anew_once_it_has_gone() {
        let (mut alarm, mut gigabytes) = (Alarm::default(), vec![4, 9, 10, 11, 9, 19, 20, 39, 1, 10]);
        gigabytes.retain(|held| alarm.rings_at(held * 1_000_000_000));
        assert_eq!(gigabytes, [10, 20, 10]);
    }
}
