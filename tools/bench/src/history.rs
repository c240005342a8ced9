//! What the run knows about one night, shared by all its tasks.
//!
//! Invariant: a write is noted as sent before it leaves, and as acknowledged after its reply. So a snapshot can hold
//! no more than was sent, and one that shows a heartbeat holds all that was acknowledged before that beat was sent.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::args::BenchArgs;
use crate::lag::Beat;
use crate::plan::Plan;
use crate::tables::{BRANCHES, Layout};

/// Time for the watchers to connect, so that their first poll does not count as lag.
const LEAD_IN: Duration = Duration::from_secs(1);
/// One floor is 520 bytes; this keeps an hour's under 20 MB.
const BEATS_PER_FLOOR: i64 = 20;
const FAILURES_MAX: usize = 20;

/// Money by branch.
pub type Takings = [i64; BRANCHES];

pub struct Job {
    pub plan: Plan,
    pub rows_visited: AtomicI64,
    /// False again once that COMMIT is known to have been lost in a failover.
    pub commit_sent: AtomicBool,
    pub committed: OnceLock<Commit>,
}

#[derive(Clone, Copy)]
pub struct Commit {
    pub acknowledged: Duration,
    /// Every higher heartbeat was sent after the acknowledgement, and so comes later in the commit order.
    pub beat_sent: i64,
}

impl Job {
    pub fn new(plan: Plan) -> Job {
        Job { plan, rows_visited: 0.into(), commit_sent: false.into(), committed: OnceLock::new() }
    }
}

/// Times are durations since the night began.
pub struct History {
    pub args: BenchArgs,
    pub layout: Layout,
    pub jobs: Vec<Job>,
    pub jobs_began: OnceLock<Duration>,
    pub jobs_ended: OnceLock<Duration>,
    pub stopped: OnceLock<Duration>,
    /// The heartbeat that every node showed when the night began.
    pub opening_beat: i64,
    pub beats_acknowledged: Mutex<Vec<Beat>>,
    /// How often the heartbeat lost its session.
    pub failovers: AtomicU64,
    origin: Instant,
    beat_sent: AtomicI64,
    orders_acknowledged: AtomicU64,
    takings_sent: [AtomicI64; BRANCHES],
    takings_acknowledged: [AtomicI64; BRANCHES],
    /// The takings acknowledged before some of the beats were sent, by ascending beat.
    floors: Mutex<Vec<(i64, Takings)>>,
    failures: Mutex<Vec<String>>,
}

impl History {
    pub fn new(args: &BenchArgs, layout: Layout, opening_beat: i64, takings: Takings) -> History {
        History {
            args: args.clone(),
            layout,
            jobs: (0..args.all_jobs() as usize).map(|job| Job::new(Plan::new(args, layout.night, job))).collect(),
            jobs_began: OnceLock::new(),
            jobs_ended: OnceLock::new(),
            stopped: OnceLock::new(),
            opening_beat,
            beats_acknowledged: Mutex::default(),
            failovers: 0.into(),
            origin: Instant::now() + LEAD_IN,
            beat_sent: opening_beat.into(),
            orders_acknowledged: 0.into(),
            takings_sent: takings.map(AtomicI64::new),
            takings_acknowledged: takings.map(AtomicI64::new),
            floors: Mutex::new(vec![(i64::MIN, takings)]),
            failures: Mutex::default(),
        }
    }

    pub fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    pub fn sleep_until(&self, time: Duration) -> tokio::time::Sleep {
        tokio::time::sleep_until(self.origin + time)
    }

    pub fn is_running(&self) -> bool {
        self.stopped.get().is_none()
    }

    /// 0, 1 or 2, for a time before, during or after the jobs.
    pub fn period(&self, time: Duration) -> usize {
        [&self.jobs_began, &self.jobs_ended].iter().filter(|edge| edge.get().is_some_and(|&edge| edge <= time)).count()
    }

    pub fn sending_order(&self, branch: usize, amount: i64) {
        self.takings_sent[branch].fetch_add(amount, SeqCst);
    }

    pub fn order_acknowledged(&self, branch: usize, amount: i64) {
        self.takings_acknowledged[branch].fetch_add(amount, SeqCst);
        self.orders_acknowledged.fetch_add(1, SeqCst);
    }

    pub fn orders_acknowledged(&self) -> u64 {
        self.orders_acknowledged.load(SeqCst)
    }

    pub fn takings_acknowledged(&self) -> Takings {
        self.takings_acknowledged.each_ref().map(|takings| takings.load(SeqCst))
    }

    pub fn sending_beat(&self, beat: i64) {
        let mut floors = self.floors.lock();
        if floors.last().is_none_or(|(last, _)| last + BEATS_PER_FLOOR <= beat) {
            floors.push((beat, self.takings_acknowledged()));
        }
        self.beat_sent.store(beat, SeqCst);
    }

    pub fn beat_sent(&self) -> i64 {
        self.beat_sent.load(SeqCst)
    }

    /// What a branch may have taken, in a snapshot that shows `beat` and has been read by now.
    pub fn possible_takings(&self, branch: usize, beat: i64) -> std::ops::RangeInclusive<i64> {
        let floors = self.floors.lock();
        let (_, floor) = &floors[floors.partition_point(|(sent, _)| *sent <= beat) - 1];
        floor[branch]..=self.takings_sent[branch].load(SeqCst)
    }

    /// Fails the run, which goes on so that its figures can still be read. The first few failures are kept,
    /// and the latest.
    pub fn fail(&self, failure: String) {
        let mut failures = self.failures.lock();
        failures.truncate(FAILURES_MAX - 1);
        failures.push(format!("at {:.3} s, {failure}", self.now().as_secs_f64()));
    }

    pub fn failures(&self) -> Vec<String> {
        self.failures.lock().clone()
    }
}

#[cfg(test)]
impl History {
    /// Night 1 of two jobs, with 100 invoices each and a tenth rolled back. It opens at beat 1000 with no takings.
    pub fn example() -> History {
        let args = BenchArgs::parse_from(&["--jobs", "2", "--job-rows", "100", "--savepoints", "20"]).unwrap();
        History::new(&args, Layout { customers: 640, invoices: 200, text_bytes: 10, night: 1 }, 1000, [0; BRANCHES])
    }
}
