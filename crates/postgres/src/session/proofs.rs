//! A session leaves [proofs](crate::history) for one that may find no slot.
//!
//! Invariant: a landmark follows the last commit before the slot may let go of the file of the WAL that has it. A standby
//! takes none itself. Its landmarks go through its primary, if the URL has that, and nothing waits for them.

use std::convert::Infallible;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use freshet_net::sql_client::Server;
use freshet_translate::Sequencer;
use freshet_translate::lineage::Landmark;
use freshet_types::{Lsn, SourcePosition};
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::waymarks::Waymarks;
use crate::connection::{Connection, wal};
use crate::history::landmark;
use crate::{Result, Source};

/// While commits flow, a landmark is overtaken at once. It then serves a stream that lags, or shows that a server has gone back.
const PAUSE_IN_COMMITS: Duration = Duration::from_secs(1);
const LANDMARK_PERIOD_MIN: Duration = Duration::from_secs(10);
/// The source forgets the fates of old transactions.
const LANDMARK_AGE_MAX: Duration = Duration::from_secs(3600);
const REPLAY_PATIENCE: Duration = Duration::from_secs(600);

/// For a server that has proved its history. Replicas answer from the old rows until the copy is whole, by when it may have
/// restarted, and let go of the last commit's WAL.
pub(super) async fn leave_before_a_copy(log: &mut Sequencer, sql: &mut Connection) -> Result<()> {
    if let Some(lineage) = log.lineage_mut() {
        let left = Some(landmark::leave(sql).await?).filter(|landmark| !landmark.fates.is_empty());
        lineage.spare_landmark = left.or(lineage.spare_landmark.take());
    }
    Ok(())
}

/// Keeps `term` in `proved_term` from when the session's verdict is final until this future is dropped.
/// If the verdict awaits the slot, that has answered once the stream has moved from `awaits_slot`.
pub(super) async fn show_proved(
    proved_term: &Mutex<Option<u64>>,
    term: u64,
    mut durable: watch::Receiver<SourcePosition>,
    awaits_slot: Option<Lsn>,
) -> Infallible {
    struct ClearOnDrop<'a>(&'a Mutex<Option<u64>>);
    impl Drop for ClearOnDrop<'_> {
        fn drop(&mut self) {
            *self.0.lock() = None;
        }
    }
    let _clear = ClearOnDrop(proved_term);
    if durable.wait_for(|position| Some(position.passed) != awaits_slot).await.is_ok() {
        *proved_term.lock() = Some(term);
    }
    std::future::pending().await
}

pub(super) struct Proofs {
    /// The server's start, and where the stream stood. Once it has passed that, the slot has agreed with it.
    unproved: Option<(String, Lsn)>,
    /// The end of the last commit, and since when it has been that.
    last_commit: (Lsn, Instant),
    next_landmark_at: Instant,
    /// When a landmark last followed every commit.
    covered_at: Instant,
    /// It says nothing of our commits until the slot has agreed.
    coming: Option<Landmark>,
    segment_bytes: u64,
    /// The end of the last commit for which one was asked. A standby gives none.
    asked_for: Lsn,
    /// The last landmark of a standby's own for which one was asked. Until that comes, a restart costs a copy.
    replaced: Lsn,
    env: Env,
    server: Server,
    /// One that is on its way from a standby's primary.
    detour: Option<(Task, oneshot::Receiver<Landmark>)>,
    /// If the session has begun on a standby.
    waymarks: Option<Waymarks>,
}

impl Proofs {
    pub async fn start(env: &Env, source: &Source, log: &Sequencer, sql: &mut Connection) -> Result<Proofs> {
        let (now, position) = (Instant::now(), log.source_position());
        let unproved = source.server.pin().map(|start| (start.to_owned(), position.passed));
        let segment_bytes = wal::segment_bytes(sql).await?;
        let is_standby: bool = sql.ask("SELECT to_json(pg_is_in_recovery())").await?;
        Ok(Proofs {
            unproved,
            last_commit: (position.last_commit.end, now),
            next_landmark_at: now,
            covered_at: now,
            coming: None,
            segment_bytes,
            asked_for: Lsn::ZERO,
            replaced: Lsn::ZERO,
            env: env.clone(),
            server: source.server.clone(),
            detour: None,
            waymarks: is_standby.then(|| Waymarks::new(env, &source.server, segment_bytes, position.passed)),
        })
    }

    pub async fn tend(&mut self, log: &mut Sequencer, sql: &mut Connection) -> Result<()> {
        let (now, position) = (Instant::now(), log.source_position());
        if let Some((server_start, _)) = self.unproved.take_if(|(_, began)| *began < position.passed)
            && let Some(lineage) = &mut log.catalog_mut().lineage
        {
            lineage.server_start = server_start;
            // A restore may have lost that, and no commit.
            if let Some(spare) = &lineage.spare_landmark
                && landmark::look_for(sql, spare).await? == Some(false)
            {
                lineage.spare_landmark = None;
            }
        }
        match self.detour.as_mut().map(|(_, arrival)| arrival.try_recv()) {
            None | Some(Err(TryRecvError::Empty)) => {}
            Some(arrived) => (self.detour, self.coming) = (None, arrived.ok().or(self.coming.take())),
        }
        self.keep_coming(log);
        let end = position.last_commit.end;
        if self.last_commit.0 != end {
            self.last_commit = (end, now);
        }
        let lineage = log.catalog().lineage.as_ref();
        let latest = lineage.map(|it| it.spare_landmark.as_ref().unwrap_or(&it.landmark));
        let is_old = now > self.next_landmark_at + LANDMARK_AGE_MAX;
        let is_covered = latest.is_none_or(|it| it.lsn >= end && !it.fates.is_empty() && !is_old);
        if is_covered {
            self.covered_at = now;
        }
        let wanted_at = (self.last_commit.1 + PAUSE_IN_COMMITS).min(self.covered_at + LANDMARK_PERIOD_MIN);
        let due = self.next_landmark_at.max(wanted_at);
        let bare = latest.filter(|it| it.fates.is_empty() && it.lsn != self.replaced && self.detour.is_none());
        if !is_covered && self.coming.is_none() && (now >= due || self.is_urgent(log) || bare.is_some()) {
            self.replaced = bare.map_or(self.replaced, |it| it.lsn);
            self.coming = Some(landmark::leave(sql).await?).filter(|landmark| !landmark.fates.is_empty());
            (self.next_landmark_at, self.asked_for) = (now + LANDMARK_PERIOD_MIN, end);
            if self.coming.is_none() && self.detour.is_none() && self.server.hosts().len() > 1 {
                self.detour = Some(self.send_through_primary());
            }
            self.keep_coming(log);
        }
        if let Some(waymarks) = self.waymarks.as_mut().filter(|_| !is_covered && self.unproved.is_none()) {
            waymarks.tend(log);
        }
        Ok(())
    }

    /// Whether the next frame lets the slot leave the last commit's file, and no landmark has been asked for since that commit.
    pub fn is_urgent(&self, log: &Sequencer) -> bool {
        let (position, segment) = (log.source_position(), |lsn: Lsn| lsn.0 / self.segment_bytes);
        let commit = position.last_commit;
        segment(position.needed_from()) > segment(commit.start) && self.asked_for != commit.end
    }

    fn send_through_primary(&self) -> (Task, oneshot::Receiver<Landmark>) {
        let (standby, (arrive, arrival)) = (self.server.clone(), oneshot::channel());
        let task = self.env.spawn("landmark", Priority::Normal, async move {
            if let Ok(Ok(Some(left))) = timeout(REPLAY_PATIENCE, landmark::leave_through_primary(&standby)).await {
                let _ = arrive.send(left);
            }
            Ok(())
        });
        (task, arrival)
    }

    fn keep_coming(&mut self, log: &mut Sequencer) {
        if let Some(left) = self.coming.take_if(|_| self.unproved.is_none())
            && let Some(lineage) = log.lineage_mut()
        {
            lineage.spare_landmark = Some(left).filter(|left| left.lsn > lineage.landmark.lsn);
        }
    }
}
