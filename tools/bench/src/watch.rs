//! Watching a replica: when each heartbeat and each job's marker first shows there.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Interval, MissedTickBehavior, sleep, timeout};

use crate::args::Attendance;
use crate::check::{self, Shown};
use crate::heartbeat::READ_BEAT;
use crate::history::History;
use crate::lag::Beat;
use crate::node::{Node, RETRY_PAUSE, is_outage};

const POLL_EVERY: Duration = Duration::from_millis(2);
/// Polls overlap, so that a replica half a second away is still sampled at the full rate.
const POLLS_IN_FLIGHT_MAX: usize = 256;
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// One replica, and what it has shown tonight.
pub struct Replica {
    pub node: Node,
    pub attendance: Attendance,
    pub shown: Mutex<Shown>,
    pub sightings: Mutex<Sightings>,
    /// The job whose marker appeared last.
    pub newest_job: watch::Sender<Option<usize>>,
    pub reports: Mutex<ReportTimes>,
}

#[derive(Default)]
pub struct Sightings {
    /// Each poll that showed a higher beat than the one before.
    pub beats: Vec<Beat>,
    pub markers: BTreeMap<usize, Duration>,
    /// Times that the polls stopped being answered.
    pub outages: u64,
    /// Since when they have been answered without a break.
    pub answering_since: Option<Duration>,
}

/// When each correct report ran.
#[derive(Default)]
pub struct ReportTimes {
    pub sales: Vec<Range<Duration>>,
    pub billing: Vec<Range<Duration>>,
    /// Billing reports begun as soon as a job showed, with that job.
    pub first: Vec<(usize, Range<Duration>)>,
    /// The last job to get its first report, right or wrong.
    pub newest_job: Option<usize>,
    /// Reports that ended in an error.
    pub unanswered: u64,
}

impl ReportTimes {
    pub fn correct(&self) -> u64 {
        (self.sales.len() + self.billing.len() + self.first.len()) as u64
    }
}

impl Replica {
    pub fn new(node: Node, attendance: Attendance, opening_beat: i64) -> Replica {
        Replica {
            node,
            attendance,
            shown: Mutex::new(Shown { beat: opening_beat, jobs: Default::default() }),
            sightings: Mutex::default(),
            newest_job: watch::Sender::new(None),
            reports: Mutex::default(),
        }
    }

    /// Runs `work` again and again, through outages. Any other error fails the run.
    pub async fn persist<F: Future<Output = Result<()>>>(&self, history: &History, work: impl Fn() -> F) {
        while let Err(error) = work().await {
            if !is_outage(&error) {
                self.note_verdict(history, Err(error));
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub fn note_verdict(&self, history: &History, verdict: Result<()>) {
        if let Err(error) = verdict {
            history.fail(format!("replica {}: {error:#}", self.node));
        }
    }

    pub async fn watch(&self, history: &History) {
        let beats = self.persist(history, || async {
            let result = self.poll_beats(history).await;
            let mut sightings = self.sightings.lock();
            sightings.outages += u64::from(sightings.answering_since.take().is_some());
            result
        });
        tokio::join!(beats, self.persist(history, || self.poll_markers(history)));
    }

    /// How long ago the primary acknowledged the oldest beat that this replica has yet to show.
    pub fn lag_now(&self, history: &History) -> Duration {
        let shown = self.shown.lock().beat;
        let beats = history.beats_acknowledged.lock();
        let missing = beats.get(beats.partition_point(|beat| beat.number <= shown));
        missing.map_or(Duration::ZERO, |beat| history.now() - beat.at)
    }

    pub fn has_shown_beat(&self, number: i64) -> bool {
        self.sightings.lock().beats.last().is_some_and(|beat| beat.number >= number)
    }

    /// The jobs that may have committed, and whose markers have not been seen here.
    pub fn awaited_jobs(&self, history: &History) -> Vec<usize> {
        let seen = &self.sightings.lock().markers;
        (0..history.jobs.len())
            .filter(|job| history.jobs[*job].commit_sent.load(SeqCst) && !seen.contains_key(job))
            .collect()
    }

    async fn poll_beats(&self, history: &History) -> Result<()> {
        let client = self.node.connect().await?;
        let read = timeout(SILENCE_MAX, client.prepare(READ_BEAT)).await??;
        let poll = || async {
            let shown_before = self.shown.lock().beat;
            let rows = timeout(SILENCE_MAX, client.query(&read, &[])).await??;
            anyhow::Ok((shown_before, rows.first().context("the heartbeat's row is missing")?.try_get(0)?))
        };
        let (mut ticks, mut polls, mut previous) = (ticks(), FuturesOrdered::new(), i64::MIN);
        loop {
            tokio::select! {
                _ = ticks.tick(), if polls.len() < POLLS_IN_FLIGHT_MAX => polls.push_back(poll()),
                Some(reply) = polls.next() => {
                    let (shown_before, number) = reply?;
                    self.note_verdict(history, check::beat(history, previous.max(shown_before), number));
                    self.sight_beat(Beat { number, at: history.now() });
                    previous = number;
                }
            }
        }
    }

    fn sight_beat(&self, beat: Beat) {
        self.shown.lock().include(beat.number, []);
        let mut sightings = self.sightings.lock();
        sightings.answering_since.get_or_insert(beat.at);
        if sightings.beats.last().is_none_or(|last| last.number < beat.number) {
            sightings.beats.push(beat);
        }
    }

    async fn poll_markers(&self, history: &History) -> Result<()> {
        let client = &self.node.connect().await?;
        let read = &timeout(SILENCE_MAX, client.prepare("SELECT id FROM tidewater_markers WHERE id = $1")).await??;
        let mut ticks = ticks();
        loop {
            ticks.tick().await;
            let polls = self.awaited_jobs(history).into_iter().map(|job| async move {
                let marker = history.layout.markers().start + job as i64;
                if !client.query(read, &[&marker]).await?.is_empty() {
                    self.shown.lock().jobs.insert(job);
                    self.newest_job.send_replace(Some(job));
                    self.sightings.lock().markers.insert(job, history.now());
                }
                anyhow::Ok(())
            });
            timeout(SILENCE_MAX, try_join_all(polls)).await??;
        }
    }
}

fn ticks() -> Interval {
    let mut ticks = tokio::time::interval(POLL_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}
