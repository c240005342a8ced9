//! Holds commits back until the URL's standbys have received them, so that a failover to one loses
//! nothing that replicas have shown. Each standby is asked itself, since the primary tells that
//! only to privileged users.
//!
//! Invariant: the stream passes no place that an *awaited* standby lacks, and a standby is given up
//! only on the word of a primary that lives. A dead machine sends no reset. Its standby then stands
//! still, and is about to be promoted, so what that lacks must never show.
//!
//! | An awaited standby is given up once | And the primary |
//! |---|---|
//! | it has owed something for `--standby-patience` | has answered a question from after that |
//! | it refuses or drops our connection | says that it has no sender for it |
//! | it is the primary that a failover has just replaced, and has yet to answer | says the same |
//!
//! Progress does not extend the patience, or a job's WAL on a thin link would hold up every later
//! commit. A standby that is cut off from a living primary may yet be promoted. Only a patience of
//! `forever`, or the source's `synchronized_standby_slots`, makes the stream wait for that.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_types::Lsn;
use futures::future::join_all;
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use serde::Deserialize;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::prober::SlotStatus;
use crate::connection::{Connection, hosts};
use crate::{Result, Source};

const LAG_NOTABLE: Duration = Duration::from_millis(500);
/// `status` names a late standby for this long.
const NAMED_FOR: Duration = Duration::from_secs(5);
/// A session waits this long for a host's first answer.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
/// It waits only this long for a replaced primary to which the new one sends nothing.
const LOST_PRIMARY_PATIENCE: Duration = Duration::from_millis(100);
/// Between two questions to a standby that owes something. It grows with the wait.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// Between two questions to a host that is not awaited.
const IDLE_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct StandbyReceipts {
    /// For each other host of the URL, how far it has received if it is awaited.
    received: Mutex<Vec<Option<Lsn>>>,
    /// How far the stream could go but for them.
    wanted: watch::Sender<Lsn>,
    /// How far it has been let go.
    granted: Mutex<Lsn>,
    pub late: Arc<LateStandby>,
}

/// The awaited standby that has last been notably late, and when.
#[derive(Default)]
pub(crate) struct LateStandby(Mutex<Option<(String, Instant)>>);

impl LateStandby {
    /// What `status` says of the late standby, if there was one just now.
    pub fn cause(&self) -> Option<String> {
        let (host, _) = self.0.lock().clone().filter(|(_, at)| at.elapsed() < NAMED_FOR)?;
        Some(format!("commits wait until the standby {host} has received them; see to it, or take it out of the URL"))
    }

    fn note(&self, host: &Server) {
        *self.0.lock() = Some((host.to_string(), Instant::now()));
    }

    fn forget(&self, host: &Server) {
        self.0.lock().take_if(|(late, _)| *late == host.to_string());
    }
}

impl StandbyReceipts {
    /// How much of the WAL up to `flushed` the stream may pass now. That may end within a record.
    pub fn grant(&self, flushed: Lsn) -> Lsn {
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, flushed) != flushed);
        let least = self.received.lock().iter().flatten().copied().fold(flushed, Lsn::min);
        let mut granted = self.granted.lock();
        *granted = least.max(*granted);
        flushed.min(*granted)
    }

    /// Whether the primary says that it sends nothing to the standby with this `slot`. Without one, an
    /// ordinary user cannot tell whose a sender is, but can see that they are too few.
    async fn lacks_a_sender(&self, source: &Source, kept: &mut Option<Connection>, slot: &str) -> Result<bool> {
        let awaited = self.received.lock().iter().flatten().count();
        let query = format!(
            "SELECT to_json(NOT pg_is_in_recovery() AND coalesce(
                 (SELECT NOT active FROM pg_replication_slots WHERE slot_name = {}),
                 (SELECT count(*) FROM pg_stat_replication WHERE application_name <> 'freshet') < {awaited}))",
            escape_literal(slot)
        );
        ask_through(kept, &source.server, &query).await
    }

    /// Keeps asking the hosts beside the source's. From this call on, the stream stays at what it
    /// has `passed` until they have answered. `moved` is notified whenever more may be granted.
    /// `has_failed_over` says that the last session read an earlier timeline.
    pub fn run(
        &self,
        source: &Source,
        slot: &SlotStatus,
        passed: Lsn,
        moved: &Notify,
        has_failed_over: bool,
    ) -> impl Future<Output = Infallible> {
        let hosts = hosts::others(&source.server);
        (*self.received.lock(), *self.granted.lock()) = (vec![Some(passed); hosts.len()], passed);
        async move {
            let watch = |(place, host)| {
                Watch { receipts: self, source, slot, moved, host, place, sql: None }.run(has_failed_over)
            };
            join_all(hosts.into_iter().enumerate().map(watch)).await;
            std::future::pending().await
        }
    }
}

/// What a standby says of itself.
#[derive(Deserialize)]
struct Receipt {
    /// The bytes of WAL that it has on its disk.
    received: u64,
    /// The physical slot through which it streams, or nothing.
    slot: String,
}

/// Follows the receipts of one other host.
struct Watch<'a> {
    receipts: &'a StandbyReceipts,
    source: &'a Source,
    slot: &'a SlotStatus,
    moved: &'a Notify,
    host: Server,
    /// The host's index in [`StandbyReceipts::received`].
    place: usize,
    /// Kept only while the host answers.
    sql: Option<Connection>,
}

impl Watch<'_> {
    async fn run(mut self, has_failed_over: bool) -> Infallible {
        const RISK: &str = "a failover to it would lose some that replicas show";
        let (receipts, patience) = (self.receipts, self.source.standby_patience);
        // The places that the stream has lately wanted to pass. A standby that has reached one is
        // awaited. They last for less than the patience, so that it then stays awaited.
        let mut recent = VecDeque::from([(*receipts.granted.lock(), Instant::now())]);
        let mut answer = self.first_answer(has_failed_over).await;
        let mut is_first = true;
        loop {
            recent.retain(|&(_, at)| patience.is_some_and(|patience| at.elapsed() < patience.mul_f32(0.9)));
            let is_near = |has| patience.is_none() || recent.iter().any(|&(place, _)| place <= has);
            let is_silent = answer.is_none();
            match answer.flatten() {
                Some(receipt) if is_near(Lsn(receipt.received)) => {
                    info!("commits wait until {} has received them", self.host);
                    self.keep_awaiting(receipt).await;
                    warn!("commits no longer wait for {}, which is away or behind; {RISK}", self.host);
                    receipts.late.forget(&self.host);
                    recent.clear();
                }
                Some(_) if is_first => warn!("commits do not wait yet for {}, which is behind; {RISK}", self.host),
                _ => {}
            }
            // A host that has not answered in this session may be a standby.
            if is_silent && patience.is_none() && receipts.received.lock()[self.place].is_some() {
                receipts.late.note(&self.host);
            } else {
                self.note(None);
            }
            let wanted = *receipts.wanted.borrow();
            recent.push_back((wanted.max(*receipts.granted.lock()), Instant::now()));
            sleep(IDLE_PAUSE).await;
            (answer, is_first) = (self.ask().await.ok(), false);
        }
    }

    /// `None` if the host is silent. After a failover the old primary mostly is, and is not worth the whole patience.
    async fn first_answer(&mut self, has_failed_over: bool) -> Option<Option<Receipt>> {
        let (source, receipts, host) = (self.source, self.receipts, self.host.clone());
        let is_lost_primary = async {
            sleep(LOST_PRIMARY_PATIENCE).await;
            let latest = source.seen.note_timeline(None);
            has_failed_over
                && source.standby_patience.is_some()
                && hosts::followed_on(&host, &source.seen).await.is_some_and(|timeline| timeline < latest)
                && receipts.lacks_a_sender(source, &mut None, "").await.unwrap_or(false)
        };
        tokio::select! {
            biased;
            answer = timeout(FIRST_PATIENCE, self.ask()) => answer.ok()?.ok(),
            true = is_lost_primary => None,
        }
    }

    fn note(&self, received: Option<Lsn>) {
        self.receipts.received.lock()[self.place] = received;
        self.moved.notify_one();
    }

    /// Holds the stream to the standby's receipts, and returns once that is given up.
    async fn keep_awaiting(&mut self, mut last: Receipt) -> Option<Infallible> {
        let (slot, patience) = (self.slot, self.source.standby_patience);
        // The places that it has yet to reach, each with the time from which that was wanted.
        let mut owed = VecDeque::<(Lsn, Instant)>::new();
        loop {
            let has = Lsn(last.received);
            self.note(Some(has));
            owed.retain(|&(lsn, _)| lsn > has);
            // A standby that makes steady progress must not be asked without a pause either.
            if let Some(&(_, since)) = owed.front() {
                sleep(pause_since(since)).await;
            }
            let wanted = *self.receipts.wanted.subscribe().wait_for(|&wanted| wanted > has).await.ok()?;
            // Only a patience bounds the queue, and only a patience needs more than its front.
            if patience.is_some() || owed.is_empty() {
                owed.push_back((wanted, Instant::now()));
            }
            let since = owed[0].1;
            let overdue = async {
                match patience.and_then(|patience| since.checked_add(patience)) {
                    Some(deadline) => slot.hear_primary_after(deadline).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                () = overdue => return None,
                more = self.await_more(&last, since) => last = more?,
            }
        }
    }

    /// Waits until the standby has more than at its `last` receipt. `None` if it has stopped.
    async fn await_more(&mut self, last: &Receipt, owed_since: Instant) -> Option<Receipt> {
        let (began, mut primary) = (Instant::now(), None);
        loop {
            let answer = self.ask().await;
            if owed_since.elapsed() > LAG_NOTABLE {
                self.receipts.late.note(&self.host);
            }
            match answer {
                Ok(Some(receipt)) if receipt.received > last.received => return Some(receipt),
                Err(_)
                    if self.source.standby_patience.is_some()
                        && self
                            .receipts
                            .lacks_a_sender(self.source, &mut primary, &last.slot)
                            .await
                            .unwrap_or(false) =>
                {
                    return None;
                }
                _ => {}
            }
            sleep(pause_since(began)).await;
        }
    }

    /// `None` unless the host is a standby.
    async fn ask(&mut self) -> Result<Option<Receipt>> {
        const QUERY: &str = "SELECT json_build_object(
                'received', greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0',
                'slot', current_setting('primary_slot_name'))
            WHERE pg_is_in_recovery()";
        ask_through(&mut self.sql, &self.host, QUERY).await
    }
}

fn pause_since(since: Instant) -> Duration {
    (since.elapsed() / 2).clamp(PAUSE_MIN, PAUSE_MAX)
}

/// Logs in unless a connection has been `kept`, and keeps that only if the server answers.
async fn ask_through<T: serde::de::DeserializeOwned>(
    kept: &mut Option<Connection>,
    server: &Server,
    query: &str,
) -> Result<T> {
    let mut sql = match kept.take() {
        Some(sql) => sql,
        None => Connection::for_sql(server).await?,
    };
    let answer = sql.ask(query).await?;
    *kept = Some(sql);
    Ok(answer)
}
