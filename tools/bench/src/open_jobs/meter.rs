//! Measures lag with a tiny commit every 10 ms, and notes each read that a replica refuses or answers wrongly.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::lag::{Beat, Lag, lags};
use crate::node::{Node, RETRY_PAUSE, only_row, select};

const BEAT_EVERY: Duration = Duration::from_millis(10);
const POLL_EVERY: Duration = Duration::from_millis(5);

pub struct Meter {
    began: Instant,
    acknowledged: Mutex<Vec<Beat>>,
    /// By replica.
    seen: Vec<Mutex<Vec<Beat>>>,
    may_jobs_show: AtomicBool,
    is_over: AtomicBool,
    failures: Mutex<BTreeSet<String>>,
}

impl Meter {
    pub fn new(replicas: usize) -> Meter {
        let (acknowledged, may_jobs_show, is_over, failures) = Default::default();
        let seen = (0..replicas).map(|_| Mutex::default()).collect();
        Meter { began: Instant::now(), acknowledged, seen, may_jobs_show, is_over, failures }
    }

    /// The time since the run began.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// Beats until it is [stopped](Meter::stop_beating). The last beat follows all that had committed by then.
    pub async fn keep_beating(&self, primary: &Node) -> Result<()> {
        let client = primary.connect().await?;
        for number in 1.. {
            let is_last = self.is_over.load(SeqCst);
            // An updated row would grow a chain of versions, which the open jobs keep.
            client.batch_execute(&format!("INSERT INTO open_jobs.beats VALUES ({number})")).await?;
            self.acknowledged.lock().push(Beat { number, at: self.now() });
            if is_last {
                break;
            }
            sleep(BEAT_EVERY).await;
        }
        Ok(())
    }

    /// Notes that the jobs are about to commit, and returns the time.
    pub fn begin_commits(&self) -> Duration {
        self.may_jobs_show.store(true, SeqCst);
        self.now()
    }

    pub fn stop_beating(&self) {
        self.is_over.store(true, SeqCst);
    }

    /// Polls the replica with this index for ever.
    pub async fn watch(&self, index: usize, replica: &Node) {
        while let Err(error) = self.poll(&self.seen[index], replica).await {
            self.failures.lock().insert(format!("{replica} refused a read: {error:#}"));
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn poll(&self, seen: &Mutex<Vec<Beat>>, replica: &Node) -> Result<()> {
        let client = replica.connect().await?;
        loop {
            let last = last_number(seen);
            let query = format!(
                "SELECT (SELECT max(id) FROM open_jobs.beats WHERE id >= {last}),
                        (SELECT job FROM open_jobs.lines WHERE job = 1 AND id = 0),
                        (SELECT id FROM open_jobs.queue WHERE id = -1), (SELECT id FROM open_jobs.events WHERE id = -1)"
            );
            let [number, job, _, _] = only_row(&select(&client, &query).await?.concat())?;
            if number < last || job != 0 && !self.may_jobs_show.load(SeqCst) {
                self.failures.lock().insert(format!("{replica} has lost a commit, or shown an open job's row"));
            }
            seen.lock().extend((number > last).then(|| Beat { number, at: self.now() }));
            sleep(POLL_EVERY).await;
        }
    }

    /// Returns once every replica has shown the last beat.
    pub async fn all_shown(&self) {
        while self.seen.iter().any(|seen| last_number(seen) < last_number(&self.acknowledged)) {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Each beat's lag on the slowest replica, and what went wrong.
    pub fn results(&self) -> (Vec<Lag>, Vec<String>) {
        let seen = Vec::from_iter(self.seen.iter().map(|seen| seen.lock().clone()));
        let lags = lags(&self.acknowledged.lock(), &Vec::from_iter(seen.iter().map(Vec::as_slice)), self.now());
        (lags, self.failures.lock().iter().cloned().collect())
    }
}

fn last_number(beats: &Mutex<Vec<Beat>>) -> i64 {
    beats.lock().last().map_or(0, |beat| beat.number)
}
