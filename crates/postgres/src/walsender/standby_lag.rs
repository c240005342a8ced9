//! How far a source that is itself a standby is behind its primary.
//!
//! A *mark* says that the primary's WAL ended at some place no earlier than some moment. Once the standby has
//! replayed that far, it has every commit from before that moment.
//!
//! | Marks come from | If | By whose clock |
//! |---|---|---|
//! | asking the primary | the URL names it | ours |
//! | `pg_stat_wal_receiver` | it does not, and the user may read all statistics | the primary's and the standby's |
//! | the last commit that was replayed | it does not | the same |
//!
//! Invariant: only a mark by our own clock proves anything. The others serve the lag that is shown: two clocks may
//! differ, and a standby's sender may be another standby that has been cut off. An idle primary that cannot be asked
//! gives few marks or none. The lag that is shown is then none, while the standby's receiver runs.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use freshet_types::Lsn;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use crate::connection::{Connection, hosts, in_time, wal};
use crate::history::landmark;
use crate::{Result, Source};

const PERIOD: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// With more, every other one is forgotten.
const MARKS_MAX: usize = 4096;
/// A standby that has received nothing for this long seems to have an idle primary.
const IDLE_AFTER: Duration = Duration::from_millis(250);

/// What is known of a standby at one probe.
#[derive(Clone, Copy)]
pub(crate) struct StandbyLag {
    /// It has every commit that its primary had made by this moment.
    pub proved_through: Option<Instant>,
    /// The same, but by the servers' clocks if the primary has never answered.
    pub reckoned_through: Option<Instant>,
    /// The primary was still in the standby's history at some moment after this.
    pub followed_at: Option<Instant>,
    /// When the last question was asked that a primary has answered, whatever its history.
    pub primary_answered_at: Option<Instant>,
    /// For people: how far behind it seems to be.
    pub apparent: Duration,
}

/// The marks that the standby has yet to pass.
pub(super) struct Marks(Mutex<State>);

struct State {
    /// Oldest first, and so in the order of their places.
    ahead: VecDeque<(Lsn, Instant)>,
    proved_through: Option<Instant>,
    reckoned_through: Option<Instant>,
    /// The latest moment with which it has seemed current.
    seemed_current_at: Option<Instant>,
    primary_answered_at: Option<Instant>,
    followed_at: Option<Instant>,
    /// The standby has replayed a landmark of the primary that is being asked, in the present runs of both.
    is_following: bool,
    standby_start: Option<String>,
    replayed: Lsn,
    /// How far it has received, and since when.
    received: (Lsn, Instant),
}

/// What a standby says of itself. Places are in bytes, and ages in seconds.
#[derive(Deserialize)]
struct Replay {
    start: String,
    replayed: u64,
    received: u64,
    receiver: Option<u32>,
    commit_age: Option<f64>,
    /// The end of the primary's WAL in its last message, and the age of that.
    heard: Option<(u64, f64)>,
}

impl Marks {
    pub fn new() -> Marks {
        let (ahead, proved_through, reckoned_through, seemed_current_at, primary_answered_at) = Default::default();
        let (replayed, received) = (Lsn::ZERO, (Lsn::ZERO, Instant::now()));
        Marks(Mutex::new(State {
            followed_at: None,
            is_following: false,
            standby_start: None,
            replayed,
            ahead,
            proved_through,
            reckoned_through,
            seemed_current_at,
            primary_answered_at,
            received,
        }))
    }

    /// `None` if the server is not a standby.
    pub async fn measure(&self, sql: &mut Connection) -> Result<Option<StandbyLag>> {
        const QUERY: &str = "SELECT json_build_object(
                'start', extract(epoch FROM pg_postmaster_start_time())::text,
                'replayed', pg_last_wal_replay_lsn() - '0/0',
                'received', coalesce(pg_last_wal_receive_lsn() - '0/0', 0),
                'receiver', (SELECT pid FROM pg_stat_wal_receiver),
                'commit_age', extract(epoch FROM clock_timestamp() - last_commit),
                'heard', (SELECT json_build_array(latest_end_lsn - '0/0', extract(epoch FROM
                                     clock_timestamp() - least(last_msg_send_time, last_msg_receipt_time)))
                          FROM pg_stat_wal_receiver WHERE status = 'streaming' AND latest_end_lsn IS NOT NULL
                              -- A receiver that starts sets both times to the present, before it has heard anything.
                              AND last_msg_send_time <> last_msg_receipt_time))
            FROM pg_last_xact_replay_timestamp() AS last_commit WHERE pg_is_in_recovery()";
        let asked = Instant::now();
        Ok(sql.ask::<Option<Replay>>(QUERY).await?.map(|replay| self.0.lock().take(&replay, asked)))
    }

    /// Takes marks from the primary, if the URL may name it.
    pub async fn ask_the_primary(&self, source: &Source) -> Infallible {
        while source.server.hosts().len() > 1 {
            let _ = self.ask_one_primary(source).await;
            sleep(RETRY_PAUSE).await;
        }
        std::future::pending().await
    }

    /// Returns if that is on another timeline than the one we follow, or has been put back to before the
    /// standby, or once its address leads to another server. Its places would then mean nothing.
    async fn ask_one_primary(&self, source: &Source) -> Result<()> {
        let (host, mut primary) = hosts::visit_primary(&source.server).await?;
        let query = format!("SELECT json_build_array({}, {}, {})", wal::INSERTED, wal::FLUSHED, wal::PRIMARYS_TIMELINE);
        let (segment_bytes, mut last_end) = (wal::segment_bytes(&mut primary).await?, Lsn::ZERO);
        let start = primary.server_start().await?;
        let starts = Some((start.clone(), self.0.lock().standby_start.clone().unwrap_or_default()));
        let (mut left, mut is_refuted) = (None, false);
        self.0.lock().is_following = *source.seen.followed_starts.lock() == starts;
        loop {
            let (asked, replayed) = (Instant::now(), self.0.lock().replayed);
            let (inserted, flushed, timeline): (String, String, Option<u32>) = primary.ask(&query).await?;
            self.0.lock().note_answer_of_primary(asked);
            if timeline != Some(source.seen.note_timeline(None)) || inserted.parse::<Lsn>()? < replayed {
                *source.seen.followed_starts.lock() = None;
                return Ok(());
            }
            if source.seen.has_left(&host, &start) {
                return Ok(());
            }
            // The standby may follow another server of this timeline, or refuse a restored primary's
            // WAL. Only a landmark tells that from following this one, since the places are the same.
            if !self.0.lock().is_following && !is_refuted {
                match &left {
                    None => left = Some(landmark::leave(&mut primary).await?),
                    Some(left) if left.lsn < replayed => {
                        let mut standby = Connection::for_sql(&source.server).await?;
                        is_refuted = landmark::look_for(&mut standby, left).await? != Some(true);
                        standby.close().await;
                        self.0.lock().is_following = !is_refuted;
                        *source.seen.followed_starts.lock() = starts.clone().filter(|_| !is_refuted);
                    }
                    Some(_) => {}
                }
            }
            // A standby is sent only what is flushed, and an open transaction's last records may not be for long.
            if flushed.parse::<Lsn>()? < last_end {
                in_time(wal::push(&mut primary, 0)).await?;
            }
            last_end = wal::end_of_last_record(inserted.parse()?, segment_bytes);
            self.0.lock().add_of_primary(last_end, asked);
            sleep(PERIOD).await;
        }
    }
}

impl State {
    /// From now on all marks are by our own clock.
    fn note_answer_of_primary(&mut self, asked: Instant) {
        if self.primary_answered_at.replace(asked).is_none() {
            self.ahead.clear();
        }
    }

    fn add_of_primary(&mut self, end: Lsn, asked: Instant) {
        self.add(end, asked);
        self.followed_at = self.followed_at.max(self.is_following.then_some(asked));
    }

    /// A place before the last is no mark: a keepalive has only how far its sender has come.
    fn add(&mut self, end: Lsn, at: Instant) {
        if self.ahead.back().is_some_and(|&(last, _)| last > end) {
            return;
        }
        self.ahead.pop_back_if(|&mut (last, _)| last == end);
        if self.ahead.len() == MARKS_MAX {
            self.ahead = self.ahead.iter().copied().step_by(2).collect();
        }
        self.ahead.push_back((end, at));
    }

    fn take(&mut self, replay: &Replay, asked: Instant) -> StandbyLag {
        let (replayed, received) = (Lsn(replay.replayed), Lsn(replay.received));
        (self.replayed, self.standby_start) = (replayed, Some(replay.start.clone()));
        if self.received.0 != received {
            self.received = (received, asked);
        }
        if self.primary_answered_at.is_none() {
            let ago = |seconds: f64| asked.checked_sub(Duration::try_from_secs_f64(seconds.max(0.0)).ok()?);
            self.reckoned_through = self.reckoned_through.max(replay.commit_age.and_then(ago));
            if let Some((end, Some(at))) = replay.heard.map(|(end, age)| (Lsn(end), ago(age))) {
                self.add(end, at);
            }
            if replay.receiver.is_some() && replayed >= received && asked - self.received.1 >= IDLE_AFTER {
                self.seemed_current_at = Some(asked);
            }
        }
        let do_marks_count = self.is_following || self.primary_answered_at.is_none();
        while let Some((_, at)) = self.ahead.pop_front_if(|&mut (end, _)| do_marks_count && end <= replayed) {
            self.reckoned_through = self.reckoned_through.max(Some(at));
            self.proved_through = self.proved_through.max(self.primary_answered_at.and(Some(at)));
        }
        // With nothing to go by, it has been behind since we began to look.
        let current_at = self.seemed_current_at.max(self.reckoned_through).unwrap_or(asked);
        self.seemed_current_at = Some(current_at);
        StandbyLag {
            followed_at: self.followed_at,
            primary_answered_at: self.primary_answered_at,
            proved_through: self.proved_through,
            reckoned_through: self.reckoned_through,
            apparent: asked.saturating_duration_since(current_at),
        }
    }
}
