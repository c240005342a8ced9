//! Holds commits back until the URL's standbys have received them, so that a failover to one loses
//! nothing that replicas have shown. Each standby [is asked itself](super::host_receipts), since the
//! primary tells less to an ordinary user. If the URL has one host, [that](super::unnamed_standbys) must do.
//!
//! Invariant: the stream passes no place that an *awaited* standby lacks, and a standby is given up
//! only on the word of a primary that lives. A dead machine sends no reset. Its standby then stands
//! still, and is about to be promoted, so what that lacks must never show.
//!
//! A session begins by awaiting every other host that no earlier one has given up. The log tells of
//! each that is given up.
//!
//! | An awaited host is given up once | And the primary |
//! |---|---|
//! | it has owed something for `--standby-patience` | has answered a question from after that |
//! | nobody takes logins there | says that it has no sender for it |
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
use freshet_types::{Lsn, SourcePosition};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{info, warn};

use super::host_receipts::{HostReceipts, OTHER_SENDERS, Receipt, ask_through};
use super::prober::SlotStatus;
use super::unnamed_standbys::Listings;
use crate::connection::Connection;
use crate::connection::hosts::{self, Occupant};
use crate::{STANDBY_PATIENCE, Source};

const AWAY: &str = "is away or behind";
const LAG_NOTABLE: Duration = Duration::from_millis(500);
/// `status` names a late standby for this long.
const NAMED_FOR: Duration = Duration::from_secs(5);
/// A session waits only this long for a replaced primary to which the new one sends nothing.
const LOST_PRIMARY_PATIENCE: Duration = Duration::from_millis(100);
/// Between two questions to a standby that owes something. It grows with the wait.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// Between two questions to a host that is not awaited.
const IDLE_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct StandbyReceipts {
    /// For each other host of the URL, or else for all unnamed standbys, how far it has received if it is awaited.
    received: Mutex<Vec<Option<Lsn>>>,
    /// How far the stream could go but for them.
    wanted: watch::Sender<Lsn>,
    /// How far it has been let go.
    granted: Mutex<Lsn>,
    pub late: Arc<LateStandby>,
}

/// The awaited standby that has last been notably late, and when.
#[derive(Default)]
pub(crate) struct LateStandby(Mutex<Option<Lateness>>);

#[derive(Clone)]
struct Lateness {
    standby: String,
    advice: &'static str,
    /// It has owed something from then until `at`.
    since: Instant,
    at: Instant,
}

impl LateStandby {
    /// What `status` says of the late standby, if there was one just now.
    pub fn cause(&self) -> Option<String> {
        let Lateness { standby, advice, .. } = self.0.lock().clone().filter(|late| late.at.elapsed() < NAMED_FOR)?;
        Some(format!("commits wait until the standby {standby} has received them; {advice}"))
    }

    /// The same, if commits have waited for it for longer than they ever do by default.
    pub fn stoppage(&self) -> Option<String> {
        let has_stopped =
            self.0.lock().as_ref().is_some_and(|late| late.at - late.since > STANDBY_PATIENCE + LAG_NOTABLE);
        self.cause().filter(|_| has_stopped)
    }

    fn note(&self, standby: &str, since: Instant, advice: &'static str) {
        *self.0.lock() = Some(Lateness { standby: standby.into(), advice, since, at: Instant::now() });
    }

    /// For a standby that has owed something `since` then.
    async fn keep_naming(&self, host: &Server, since: Instant) -> Infallible {
        sleep_until(since + LAG_NOTABLE).await;
        loop {
            self.note(&host.to_string(), since, "see to it, or take it out of the URL");
            sleep(IDLE_PAUSE).await;
        }
    }

    fn forget(&self, host: &Server) {
        self.0.lock().take_if(|late| late.standby == host.to_string());
    }
}

/// What `status` says of a standby in the URL that has been given up, if one has.
pub(crate) fn risk_of_a_failover(source: &Source) -> Option<String> {
    let (given_up, standbys) = (source.seen.given_up.lock().clone(), source.seen.standbys.lock());
    let host = given_up.iter().find(|&host| standbys.get(host) == Some(&true))?;
    Some(format!("commits do not wait for the standby {host}, so a failover to it would lose some that replicas show"))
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

    /// Waits until the stream wants to go beyond `place`, and returns how far.
    async fn wanted_beyond(&self, place: Lsn) -> Lsn {
        *self.wanted.subscribe().wait_for(|&wanted| wanted > place).await.expect("we hold the sender")
    }

    /// Whether the primary says that it sends nothing to the standby with this `slot`. Without one, an
    /// ordinary user cannot tell whose a sender is, but can see that they are fewer than the `senders`
    /// that it had beside that standby, or else than the hosts that are awaited.
    async fn lacks_a_sender(
        &self,
        source: &Source,
        kept: &mut Option<Connection>,
        slot: &str,
        senders: Option<usize>,
    ) -> bool {
        let expected = senders.unwrap_or_else(|| self.received.lock().iter().flatten().count()).max(1);
        let query = format!(
            "SELECT to_json(NOT pg_is_in_recovery() AND coalesce(
                 (SELECT NOT active FROM pg_replication_slots WHERE slot_name = {}), {OTHER_SENDERS} < {expected}))",
            escape_literal(slot)
        );
        ask_through(kept, &source.server, &query).await.unwrap_or(false)
    }

    /// Keeps asking the hosts beside the source's. From this call on, the stream stays at its
    /// `position` until they have answered. `moved` is notified whenever more may be granted.
    /// `has_failed_over` says that the last session read an earlier timeline.
    pub fn run(
        &self,
        source: &Source,
        slot: &SlotStatus,
        position: SourcePosition,
        moved: &Notify,
        has_failed_over: bool,
    ) -> impl Future<Output = Infallible> {
        let (hosts, SourcePosition { passed, timeline, .. }) = (hosts::others(&source.server), position);
        (*self.received.lock(), *self.granted.lock()) = (vec![Some(passed); hosts.len().max(1)], passed);
        source.seen.given_up.lock().remove(&source.server.to_string());
        async move {
            if hosts.is_empty() {
                return self.await_unnamed(source, &slot.standbys, position, moved).await;
            }
            let watch = |(place, host)| {
                let asked = HostReceipts::new(source, timeline, host);
                Watch { receipts: self, source, slot, moved, place, asked, why: AWAY.into() }
                    .run(timeline, has_failed_over)
            };
            join_all(hosts.into_iter().enumerate().map(watch)).await;
            std::future::pending().await
        }
    }

    /// Holds the stream to the standbys that the primary lists.
    async fn await_unnamed(
        &self,
        source: &Source,
        listings: &Listings,
        position: SourcePosition,
        moved: &Notify,
    ) -> Infallible {
        // Nothing tells whether one that has gone will ever be back, so none is awaited for ever.
        let (awaited, patience) = (&source.seen.unnamed_standbys, source.standby_patience.unwrap_or(STANDBY_PATIENCE));
        awaited.lock().begin(position.timeline, position.passed, Instant::now());
        let mut is_first = true;
        loop {
            let wanted = *self.wanted.borrow();
            awaited.lock().want(wanted, Instant::now());
            let (listing, last) = (listings.next(), awaited.lock().last());
            let owing = async {
                match last {
                    _ if is_first => {}
                    Some((_, has, _)) => {
                        let wanted = self.wanted_beyond(has).await;
                        awaited.lock().want(wanted, Instant::now());
                    }
                    None => std::future::pending().await,
                }
                listings.wanted.notify_one();
                std::future::pending().await
            };
            let listing = tokio::select! { listing = listing => listing, never = owing => never };
            awaited.lock().take(listing, patience);
            let last = awaited.lock().last();
            self.received.lock()[0] = last.as_ref().map(|&(_, has, _)| has);
            moved.notify_one();
            is_first = false;
            if let Some((name, _, Some(since))) = last {
                if since.elapsed() > LAG_NOTABLE {
                    self.late.note(&name, since, "see to it, or lower --standby-patience");
                }
                sleep(pause_since(since)).await;
            }
        }
    }
}

/// Follows the receipts of one other host.
struct Watch<'a> {
    receipts: &'a StandbyReceipts,
    source: &'a Source,
    slot: &'a SlotStatus,
    moved: &'a Notify,
    /// The host's index in [`StandbyReceipts::received`].
    place: usize,
    asked: HostReceipts<'a>,
    /// What is wrong with the host, should it be given up.
    why: String,
}

/// Why commits cease to wait for a host.
enum Release {
    GivenUp,
    IsNoStandby,
}

impl Watch<'_> {
    async fn run(mut self, timeline: u32, has_failed_over: bool) -> Infallible {
        let (seen, name) = (&self.source.seen, self.asked.host.to_string());
        let is_lost_primary = has_failed_over && hosts::is_replaced(&self.asked.host, seen, timeline).await;
        // The primary of a followed standby has all that this has.
        let is_its_primary =
            self.slot.standby_lag.borrow().is_some() && seen.standbys.lock().get(&name) == Some(&false);
        let is_spared =
            self.source.standby_patience.is_some() && (is_its_primary || seen.given_up.lock().contains(&name));
        let mut release = match is_spared {
            true => None,
            false => Some(self.keep_awaiting(None, is_lost_primary).await),
        };
        loop {
            if let Some(Release::GivenUp) = release {
                let why = &self.why;
                warn!(
                    "commits no longer wait for {name}, which {why}; a failover to it would lose some that replicas show"
                );
                seen.given_up.lock().insert(name.clone());
            }
            self.receipts.late.forget(&self.asked.host);
            self.note(None);
            let has = self.await_a_near_standby(release.is_none()).await;
            seen.given_up.lock().remove(&name);
            release = Some(self.keep_awaiting(Some(has), false).await);
        }
    }

    /// Returns the receipt of a standby that has reached a place which the stream has lately wanted
    /// to pass. Those last for less than the patience, so that it then stays awaited.
    async fn await_a_near_standby(&mut self, mut is_due: bool) -> Lsn {
        let memory = self.source.standby_patience.expect("else no host is released").mul_f32(0.9);
        let mut recent = VecDeque::<(Lsn, Instant)>::new();
        loop {
            let wanted = *self.receipts.wanted.borrow();
            recent.push_back((wanted.max(*self.receipts.granted.lock()), Instant::now()));
            if !std::mem::take(&mut is_due) {
                sleep(IDLE_PAUSE).await;
            }
            let answer = self.asked.ask().await;
            recent.retain(|&(_, at)| at.elapsed() < memory);
            if let Ok(Receipt::Through(has)) = answer
                && recent.iter().any(|&(place, _)| place <= has)
            {
                return has;
            }
        }
    }

    fn note(&self, received: Option<Lsn>) {
        self.receipts.received.lock()[self.place] = received;
        self.moved.notify_one();
    }

    /// Holds the stream to the host's receipts, from its `first` if it has given one.
    async fn keep_awaiting(&mut self, first: Option<Lsn>, is_lost_primary: bool) -> Release {
        let (receipts, source, slot, host) = (self.receipts, self.source, self.slot, self.asked.host.clone());
        let (mut receipt, mut has) = (first, first.unwrap_or(*receipts.granted.lock()));
        let (mut has_answered, mut is_announced) = (first.is_some(), false);
        // The places that it has yet to reach, each with the time from which that was wanted.
        let mut owed = VecDeque::<(Lsn, Instant)>::new();
        loop {
            if receipt.is_some() && !std::mem::replace(&mut is_announced, true) {
                info!("commits wait until {host} has received them");
            }
            self.note(Some(has));
            owed.retain(|&(lsn, _)| lsn > has);
            // A standby that makes steady progress must not be asked without a pause either.
            if let Some(&(_, since)) = owed.front() {
                sleep(pause_since(since)).await;
            }
            // Only the first question is asked before anything is owed.
            let wanted = if has_answered { receipts.wanted_beyond(has).await } else { has };
            let overdue = async {
                if is_lost_primary && !has_answered && source.standby_patience.is_some() {
                    sleep(LOST_PRIMARY_PATIENCE).await;
                    if receipts.lacks_a_sender(source, &mut None, "", None).await {
                        return;
                    }
                }
                let wanted = receipts.wanted_beyond(has).await;
                // Only a patience bounds the queue, and only a patience needs more than its front.
                if source.standby_patience.is_some() || owed.is_empty() {
                    owed.push_back((wanted, Instant::now()));
                }
                let since = owed[0].1;
                let deadline = source.standby_patience.and_then(|patience| since.checked_add(patience));
                tokio::select! {
                    Some(()) = OptionFuture::from(deadline.map(|at| slot.hear_primary_after(at))) => {}
                    never = receipts.late.keep_naming(&host, since) => match never {},
                }
            };
            let more = tokio::select! {
                biased;
                () = overdue => Err(Release::GivenUp),
                more = self.await_more(is_announced.then_some(has)) => more,
            };
            receipt = match more {
                Ok(received) => Some(received),
                // With no patience a host that goes down must stop the stream, whatever it has been. So a
                // primary too is asked each time, and its answer stands for what was wanted before that.
                Err(Release::IsNoStandby) if source.standby_patience.is_none() => None,
                Err(release) => return release,
            };
            (has, has_answered) = (receipt.unwrap_or(wanted), true);
        }
    }

    /// Waits until the standby has more than it had at its `last` receipt, or until it has stopped.
    async fn await_more(&mut self, last: Option<Lsn>) -> Result<Lsn, Release> {
        let (began, mut primary, has_patience) = (Instant::now(), None, self.source.standby_patience.is_some());
        loop {
            self.why = AWAY.into();
            match self.asked.ask().await {
                Ok(Receipt::Through(has)) if Some(has) > last => return Ok(has),
                Ok(Receipt::Through(_)) => {}
                Ok(Receipt::NoStandby) => return Err(Release::IsNoStandby),
                Ok(Receipt::Nothing(why)) => self.why = why,
                Err(_) if has_patience && matches!(Occupant::at(&self.asked.host).await, Ok(None)) => {
                    let HostReceipts { slot, senders, .. } = &self.asked;
                    if self.receipts.lacks_a_sender(self.source, &mut primary, slot, *senders).await {
                        return Err(Release::GivenUp);
                    }
                }
                Err(_) => {}
            }
            sleep(pause_since(began)).await;
        }
    }
}

fn pause_since(since: Instant) -> Duration {
    (since.elapsed() / 2).clamp(PAUSE_MIN, PAUSE_MAX)
}
