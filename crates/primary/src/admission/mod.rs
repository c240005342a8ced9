//! Admission control: large transactions get what small ones leave of the processors, the disk and the WAL.
//!
//! A transaction that locks or writes more than a few dozen rows is *elastic*: it must be admitted for each further
//! portion of its work. Packing, logging, staging and flushes follow at once and in proportion, so one [gate] holds
//! back all of them. Compactions come later and in bursts, so they are paced to match. How fast the gate admits is the [limit], which is steered
//! by timing small transactions. No decoder or replica has a say in it.
//!
//! Invariant: whoever waits here waits only for time to pass, so no wait here is part of a deadlock.

mod gate;
mod limit;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_store::Store;
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::gate::Gate;
pub use self::gate::Ticket;
use self::limit::{Limit, Waits};
use crate::watermark::Watermark;

/// Work is counted in bytes of changes, and this much more for each row that is locked, and each that is written.
pub const ROW_WORK: usize = 256;
/// A transaction that does less than this in all never comes to the gate.
pub const PORTION_WORK: usize = 64 << 10;

/// Compactions may go over each row this many times,
const COMPACTION_PASSES: f64 = 3.0;
/// and have about half a core more, for what small transactions write.
const COMPACTION_RATE_MIN: f64 = 200e6;

const PERIOD: Duration = Duration::from_millis(10);
/// A commit that takes longer counts as this long, and is timed again.
const TIMED_MAX: Duration = Duration::from_secs(1);
/// The status speaks of waits at the gate until there has been none for this long.
const QUIET_AFTER: Duration = Duration::from_secs(1);

pub struct Admission {
    limit: Mutex<Limit>,
    gate: Mutex<Gate>,
    has_waiters: Notify,
    /// When the latest series of waits began, and when it ends.
    held: Mutex<Option<(Instant, Instant)>>,
    /// In this period.
    work: AtomicU64,
    queueing_micros: AtomicU64,
    last_small_commit: AtomicU64,
}

impl Admission {
    pub fn new() -> Admission {
        Admission {
            limit: Mutex::default(),
            gate: Mutex::new(Gate::new(Instant::now())),
            has_waiters: Notify::new(),
            held: Mutex::default(),
            work: AtomicU64::new(0),
            queueing_micros: AtomicU64::new(0),
            last_small_commit: AtomicU64::new(0),
        }
    }

    /// Waits until a transaction that has done `work` may go on.
    pub async fn admit(&self, ticket: &mut Ticket, work: usize, is_large: bool) {
        let admitted = self.gate.lock().enqueue(ticket, work, is_large);
        if self.admit_due().is_some() {
            self.has_waiters.notify_one();
        }
        let _ = admitted.await;
    }

    /// Of a transaction that never came to the gate.
    pub fn note_small_commit(&self, at: Lsn) {
        self.last_small_commit.store(at.0, Relaxed);
    }

    pub fn note_queueing(&self, wait: Duration) {
        self.queueing_micros.store(wait.as_micros() as u64, Relaxed);
    }

    /// In plain words, if large transactions are being held back.
    pub fn status(&self) -> Option<String> {
        let (since, _) = self.held.lock().filter(|(_, until)| until.elapsed() < QUIET_AFTER)?;
        let (rate, delay) = self.limit.lock().current()?;
        let pace = if rate < 2.0 * limit::FLOOR { "to their slowest pace " } else { "" };
        let seconds = since.elapsed().as_secs();
        Some(format!("large transactions have been held back {pace}for {seconds} s: small ones waited {delay}"))
    }

    /// Admission's own task. It never ends.
    pub async fn run(&self, store: &Store, durable: &Watermark, applied: &Watermark) -> Result<(), Fault> {
        futures::future::join(self.steer(Paced(store), durable, applied), self.keep_admitting()).await.0
    }

    async fn keep_admitting(&self) {
        loop {
            match self.admit_due() {
                Some(due) => sleep_until(due).await,
                None => self.has_waiters.notified().await,
            }
        }
    }

    /// Returns when the next is due, if any is left waiting.
    fn admit_due(&self) -> Option<Instant> {
        let rate_max = self.limit.lock().current().map(|(rate, _)| rate);
        let (now, mut gate) = (Instant::now(), self.gate.lock());
        self.work.fetch_add(gate.admit_due(now, rate_max) as u64, Relaxed);
        let due = gate.next_due()?;
        let mut held = self.held.lock();
        let since = held.filter(|&(_, until)| now < until + QUIET_AFTER).map_or(now, |(since, _)| since);
        *held = Some((since, due));
        Some(due)
    }

    /// Times the latest small commit in each period. So it adds nothing to their path, and yet meets every stall.
    async fn steer(&self, paced: Paced<'_>, durable: &Watermark, applied: &Watermark) -> Result<(), Fault> {
        let (mut timed, mut began) = (0, Instant::now());
        loop {
            sleep(PERIOD).await;
            let (commit, mut waits) = (self.last_small_commit.load(Relaxed), None);
            if std::mem::replace(&mut timed, commit) != commit {
                let (log, store) = (time(durable, Lsn(commit)).await, time(applied, Lsn(commit)).await);
                waits =
                    Some(Waits { processor: Duration::from_micros(self.queueing_micros.load(Relaxed)), log, store });
            }
            let period = std::mem::replace(&mut began, Instant::now()).elapsed();
            let mut limit = self.limit.lock();
            limit.on_period(self.work.swap(0, Relaxed) as f64 / period.as_secs_f64(), waits);
            paced.0.pace_compactions(limit.current().map(|(rate, _)| COMPACTION_RATE_MIN + COMPACTION_PASSES * rate));
        }
    }
}

/// The store outlasts the term, and its pace must not.
struct Paced<'a>(&'a Store);

impl Drop for Paced<'_> {
    fn drop(&mut self) {
        self.0.pace_compactions(None);
    }
}

async fn time(position: &Watermark, commit: Lsn) -> Duration {
    let began = Instant::now();
    let _ = timeout_at(began + TIMED_MAX, position.reached(commit)).await;
    began.elapsed()
}
