//! Holds commits back until the URL's standbys have received them, so that a failover to one loses nothing that
//! replicas have shown. Each standby is asked itself, since the primary tells that only to privileged users.
//!
//! Invariant: the stream passes no place that an *awaited* standby lacks. A standby is awaited from when it is less
//! than [`LAG_MAX`] behind, until it has owed anything for [`PATIENCE`]. Progress does not extend that, or a job's
//! WAL on a thin link would hold up every later commit.
//!
//! A standby that is cut off cannot be told from one that is gone, and may yet be promoted. Only the source's
//! `synchronized_standby_slots` makes the stream wait for that.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_types::Lsn;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::{info, warn};

use crate::Result;
use crate::connection::{Connection, hosts};

const PATIENCE: Duration = Duration::from_secs(5);
/// A standby that is no further behind becomes awaited. It is less than the patience, so that it then stays so.
const LAG_MAX: Duration = Duration::from_millis(4500);
const LAG_NOTABLE: Duration = Duration::from_millis(500);
/// A session waits this long for a host's first answer.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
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
    /// What `status` says of it, if that was just now.
    pub fn cause(&self) -> Option<String> {
        let (host, _) = self.0.lock().clone().filter(|(_, at)| at.elapsed() < PATIENCE)?;
        Some(format!("commits wait until the standby {host} has received them; see to it, or take it out of the URL"))
    }
}

/// The places that the stream has wanted to pass in the last [`LAG_MAX`], oldest first.
#[derive(Default)]
struct RecentPlaces(VecDeque<(Lsn, Instant)>);

impl RecentPlaces {
    fn note(&mut self, place: Lsn, now: Instant) {
        self.0.retain(|&(_, at)| now - at < LAG_MAX);
        self.0.push_back((place, now));
    }

    /// Whether a standby that `has` so much has reached any of them.
    fn are_reached(&self, has: Lsn, now: Instant) -> bool {
        self.0.iter().any(|&(place, at)| place <= has && now - at < LAG_MAX)
    }
}

impl StandbyReceipts {
    /// How much of the WAL up to `flushed` the stream may pass now.
    pub fn grant(&self, flushed: Lsn) -> Lsn {
        self.wanted.send_if_modified(|wanted| std::mem::replace(wanted, flushed) != flushed);
        let least = self.received.lock().iter().flatten().copied().fold(flushed, Lsn::min);
        let mut granted = self.granted.lock();
        *granted = least.max(*granted);
        flushed.min(*granted)
    }

    /// Keeps asking the hosts beside `server`. From this call on, the stream stays at what it has `passed` until they
    /// have answered. `moved` is notified whenever more may be granted.
    pub fn run(&self, server: &Server, passed: Lsn, moved: &Notify) -> impl Future<Output = Infallible> {
        let hosts = hosts::others(server);
        (*self.received.lock(), *self.granted.lock()) = (vec![Some(passed); hosts.len()], passed);
        async move {
            join_all(hosts.iter().enumerate().map(|(place, host)| self.watch(host, place, moved))).await;
            std::future::pending().await
        }
    }

    async fn watch(&self, host: &Server, place: usize, moved: &Notify) {
        let note = |lsn| {
            self.received.lock()[place] = lsn;
            moved.notify_one();
        };
        let (mut sql, mut recent) = (None, RecentPlaces::default());
        recent.note(*self.granted.lock(), Instant::now());
        let mut answer = timeout(FIRST_PATIENCE, ask(host, &mut sql)).await.ok().and_then(Result::ok).flatten();
        if answer.is_some_and(|has| !recent.are_reached(has, Instant::now())) {
            warn!(
                "commits do not wait yet for {host}, which is behind; a failover to it would lose some that replicas show"
            );
        }
        loop {
            if let Some(mut has) = answer.filter(|&has| recent.are_reached(has, Instant::now())) {
                info!("commits wait until {host} has received them");
                note(Some(has));
                recent = RecentPlaces::default();
                let mut owed = VecDeque::new();
                while let Some(more) = self.await_more(host, &mut sql, has, &mut owed).await {
                    if owed[0].1.elapsed() > LAG_NOTABLE {
                        *self.late.0.lock() = Some((host.to_string(), Instant::now()));
                    }
                    has = more;
                    note(Some(has));
                }
                warn!(
                    "commits no longer wait for {host}, which is away or behind; a failover to it would lose some that replicas show"
                );
            }
            note(None);
            let wanted = *self.wanted.borrow();
            recent.note(wanted.max(*self.granted.lock()), Instant::now());
            sleep(IDLE_PAUSE).await;
            answer = ask(host, &mut sql).await.ok().flatten();
        }
    }

    /// Waits until the standby owes something beyond what it `has`, and then until it has more. `None` if that takes too long.
    /// `owed` has the places that it has yet to reach, each with the time from which that was wanted.
    async fn await_more(
        &self,
        host: &Server,
        sql: &mut Option<Connection>,
        has: Lsn,
        owed: &mut VecDeque<(Lsn, Instant)>,
    ) -> Option<Lsn> {
        owed.retain(|&(lsn, _)| lsn > has);
        // A standby that makes steady progress must not be asked without a pause either.
        if let Some((_, since)) = owed.front() {
            sleep((since.elapsed() / 2).clamp(PAUSE_MIN, PAUSE_MAX)).await;
        }
        let wanted = *self.wanted.subscribe().wait_for(|&wanted| wanted > has).await.ok()?;
        let began = Instant::now();
        owed.push_back((wanted, began));
        let deadline = Some(owed[0].1 + PATIENCE).filter(|&deadline| began < deadline)?;
        let asking = async {
            loop {
                if let Some(more) = ask(host, sql).await.ok().flatten().filter(|&now| now > has) {
                    return more;
                }
                sleep((began.elapsed() / 2).clamp(PAUSE_MIN, PAUSE_MAX)).await;
            }
        };
        timeout_at(deadline, asking).await.ok()
    }
}

/// How much WAL the host has on its disk. `None` unless it is a standby. The connection is `kept` only if it has answered.
async fn ask(host: &Server, kept: &mut Option<Connection>) -> Result<Option<Lsn>> {
    let mut sql = match kept.take() {
        Some(sql) => sql,
        None => Connection::for_sql(host).await?,
    };
    let query =
        "SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' WHERE pg_is_in_recovery()";
    let received: Option<u64> = sql.ask(query).await?;
    *kept = Some(sql);
    Ok(received.map(Lsn))
}
