//! The conductor of one night.
//!
//! With every node level and the opening totals taken, orders, heartbeats and reports start. The jobs run after
//! `--before` seconds. The load goes on until every replica shows them, so that a slow one must catch up under load,
//! and then for `--after` seconds. Last, with nothing being written, the closing totals are compared.
//!
//! A replica may come and go. So may the [leader](crate::leader) of several voters; any other error from the primary ends
//! the run.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use crate::args::{Attendance, BenchArgs};
use crate::history::History;
use crate::job::JobTimes;
use crate::leader::{Leader, Session};
use crate::measure::{Observed, SAMPLE_EVERY, measure};
use crate::node::{Node, RETRY_PAUSE, is_outage, retry};
use crate::pipeline::Pipeline;
use crate::pool::{WorkerPool, all, joined};
use crate::progress::{Phase, Progress};
use crate::reader::BEGIN_SNAPSHOT;
use crate::report::NightReport;
use crate::tables::Layout;
use crate::totals::{self, Totals};
use crate::watch::Replica;
use crate::{heartbeat, job, orders, reader};

const SAMPLES_PER_SECOND: usize = 4;
/// Few enough for any listener's backlog.
const CONNECTING_MAX: usize = 32;

struct Pools {
    orders: WorkerPool,
    meter: WorkerPool,
    /// Jobs and reports, whose statements and checks can take milliseconds to work out.
    batch: WorkerPool,
}

struct Night {
    history: Arc<History>,
    leader: Leader,
    replicas: Vec<Arc<Replica>>,
    pools: Pools,
}

pub async fn run(args: &BenchArgs, progress: &(dyn Fn(&Progress) + Sync)) -> Result<NightReport> {
    progress(&Progress::at(Phase::Preparing));
    let leader = Leader::find(&args.primary, args.catch_up.0).await?;
    let primary = args.primary.connect().await?;
    let layout = Layout::begin_night(&primary, args).await?;
    let opening_beat = level_replicas(&primary, args).await?;
    let opening = Totals::read(&primary, layout.night).await?;
    let takings = totals::takings(&primary, &layout).await?;
    let held = match args.replicas.first() {
        Some(node) if args.hold_snapshot => Some(hold_snapshot(node).await?),
        _ => None,
    };

    let pools = Pools {
        orders: WorkerPool::new("orders", 4)?,
        meter: WorkerPool::new("meter", 2)?,
        batch: WorkerPool::new("batch", 4)?,
    };
    let recycles = args.recycle_orders.is_some();
    let pipeline = move |leader: Leader| async move { orders::connect(&leader, recycles).await };
    let pipelines = connect(&pools.orders, &leader, args.connections, pipeline).await?;
    let client = |leader: Leader| async move { leader.connect().await };
    let job_clients = connect(&pools.batch, &leader, args.all_jobs(), client).await?;
    let beat_client = joined(pools.meter.spawn(client(leader.clone()))).await?;

    let night = Night {
        history: Arc::new(History::new(args, layout, opening_beat, takings)),
        leader,
        replicas: args
            .all_replicas()
            .map(|(node, attendance)| Arc::new(Replica::new(node.clone(), attendance, opening_beat)))
            .collect(),
        pools,
    };
    let (history, leader) = (night.history.clone(), night.leader.clone());
    let silence = move || crate::lag::since_last(&history.beats_acknowledged.lock(), history.now());
    night.pools.batch.spawn(async move { leader.keep_track(silence).await });
    night.start_readers();
    let mut committed = Vec::new();
    let (latencies, jobs) = tokio::select! {
        result = night.write(pipelines, beat_client, job_clients) => result?,
        never = night.sample(&mut committed, progress) => match never {},
    };

    progress(&Progress::at(Phase::Checking));
    let ended = night.close(&opening).await?;
    if let Some(held) = held {
        let verdict = Totals::read(&held, layout.night).await.and_then(|totals| totals.check(&opening));
        night.replicas[0].note_verdict(&night.history, verdict.context("the snapshot held all night"));
    }
    let report = measure(&night.history, &night.replicas, Observed { latencies, jobs, committed, ended });
    progress(&Progress::at(Phase::Done));
    Ok(report)
}

/// Commits a heartbeat, waits until every replica shows it, and returns it. Any error is waited out, for a replica
/// may not have the tables yet.
async fn level_replicas(primary: &Client, args: &BenchArgs) -> Result<i64> {
    let beat = heartbeat::read(primary).await? + 1;
    heartbeat::write(primary, beat, args.catch_up.0).await?;
    let present = args.all_replicas().filter(|(_, attendance)| *attendance != Attendance::Joining);
    try_join_all(present.map(|(node, _)| async move {
        let shows_beat = || async {
            ensure!(heartbeat::read(&node.connect().await?).await? == beat, "it lacks the primary's last commit");
            Ok(())
        };
        retry(args.catch_up.0, |_| true, shows_beat).await.with_context(|| format!("replica {node} is not ready"))
    }))
    .await?;
    Ok(beat)
}

async fn hold_snapshot(node: &Node) -> Result<Client> {
    let client = node.connect().await?;
    client.batch_execute(BEGIN_SNAPSHOT).await?;
    heartbeat::read(&client).await?;
    Ok(client)
}

/// Opens connections on the threads that will use them.
async fn connect<T, F>(pool: &WorkerPool, leader: &Leader, count: u32, open: impl Fn(Leader) -> F) -> Result<Vec<T>>
where
    T: Send + 'static,
    F: Future<Output = Result<T>> + Send + 'static,
{
    stream::iter(0..count)
        .map(|_| joined(pool.spawn(open(leader.clone()))))
        .buffered(CONNECTING_MAX)
        .try_collect()
        .await
}

impl Night {
    fn start_readers(&self) {
        let readers = u64::from(self.history.args.readers);
        for (index, replica) in self.replicas.iter().enumerate() {
            let shared = || (self.history.clone(), replica.clone());
            let (history, replica) = shared();
            self.pools.meter.spawn(async move { replica.watch(&history).await });
            for reader in index as u64 * readers..(index as u64 + 1) * readers {
                let (history, replica) = shared();
                self.pools.batch.spawn(async move {
                    replica.persist(&history, || reader::report_all_night(&history, &replica, reader)).await
                });
            }
            if readers > 0 {
                let (history, replica) = shared();
                self.pools.batch.spawn(async move {
                    replica.persist(&history, || reader::report_on_new_jobs(&history, &replica)).await
                });
            }
        }
    }

    /// Everything that writes, from the night's start until the last reply.
    async fn write(
        &self,
        pipelines: Vec<Session<Pipeline>>,
        beat_client: Session<Client>,
        job_clients: Vec<Session<Client>>,
    ) -> Result<(Vec<orders::Latencies>, Vec<JobTimes>)> {
        let orders = all(pipelines.into_iter().zip(0..).map(|(pipeline, connection)| {
            let (history, leader) = (self.history.clone(), self.leader.clone());
            joined(self.pools.orders.spawn(async move {
                orders::run(&history, connection, &leader, pipeline)
                    .await
                    .context("a small transaction failed on the primary")
            }))
        }));
        let (history, leader) = (self.history.clone(), self.leader.clone());
        let beats = self
            .pools
            .meter
            .spawn(async move { heartbeat::run(&history, &leader, beat_client).await.context("a heartbeat failed") });
        let (latencies, (), jobs) = tokio::try_join!(orders, joined(beats), self.keep_time(job_clients))?;
        Ok((latencies, jobs))
    }

    async fn keep_time(&self, job_clients: Vec<Session<Client>>) -> Result<Vec<JobTimes>> {
        let (history, args) = (&self.history, &self.history.args);
        history.sleep_until(args.before.0).await;
        let mut jobs = Vec::new();
        if !job_clients.is_empty() {
            history.jobs_began.get_or_init(|| history.now());
            jobs = all(job_clients.into_iter().enumerate().map(|(index, client)| {
                let (history, leader) = (history.clone(), self.leader.clone());
                joined(self.pools.batch.spawn(async move {
                    job::run(&history, index, &leader, client)
                        .await
                        .with_context(|| format!("job {index} failed on the primary"))
                }))
            }))
            .await?;
            history.jobs_ended.get_or_init(|| history.now());
            let beat = history.beat_sent() + 1;
            self.await_replicas("show the end of the jobs and report on it", |replica| {
                let reported = args.readers == 0 || replica.reports.lock().newest_job == *replica.newest_job.borrow();
                replica.has_shown_beat(beat) && replica.awaited_jobs(history).is_empty() && reported
            })
            .await;
        }
        sleep(args.after.0).await;
        history.stopped.get_or_init(|| history.now());
        Ok(jobs)
    }

    /// Returns the replicas that got there in time. Each of the others fails the run.
    async fn await_replicas(&self, goal: &str, reached: impl Fn(&Replica) -> bool) -> Vec<&Replica> {
        let patience = self.history.args.catch_up.0;
        let deadline = Instant::now() + patience;
        while Instant::now() < deadline && !self.replicas.iter().all(|replica| reached(replica)) {
            sleep(RETRY_PAUSE).await;
        }
        let (there, late): (Vec<_>, Vec<_>) =
            self.replicas.iter().map(Arc::as_ref).partition(|replica| reached(replica));
        for replica in late {
            replica.note_verdict(&self.history, Err(anyhow!("it did not {goal} within {patience:?} (see --catch-up)")));
        }
        there
    }

    /// Notes the orders committed by each multiple of `SAMPLE_EVERY`, and tells `progress`.
    async fn sample(
        &self,
        committed: &mut Vec<u64>,
        progress: &(dyn Fn(&Progress) + Sync),
    ) -> std::convert::Infallible {
        let history = &self.history;
        loop {
            history.sleep_until(SAMPLE_EVERY * committed.len() as u32).await;
            let (elapsed, total) = (history.now(), history.orders_acknowledged());
            let a_second_ago = committed.len().checked_sub(SAMPLES_PER_SECOND).map_or(0, |sample| committed[sample]);
            committed.push(total);
            let visited: i64 = history.jobs.iter().map(|job| job.rows_visited.load(SeqCst)).sum();
            let steady = self.replicas.iter().filter(|replica| replica.attendance == Attendance::Steady);
            progress(&Progress {
                elapsed,
                committed: total,
                rate: (total - a_second_ago) as f64,
                job_done: visited as f64 / history.args.invoices().max(1) as f64,
                lags: steady.map(|replica| replica.lag_now(history)).collect(),
                reports: self.replicas.iter().map(|replica| replica.reports.lock().correct()).sum(),
                ..Progress::at([Phase::Before, Phase::Jobs, Phase::After][history.period(elapsed)])
            });
        }
    }

    /// Compares the closing totals, and returns when the wait for the replicas ended.
    async fn close(&self, opening: &Totals) -> Result<Duration> {
        let (history, night) = (&self.history, self.history.layout.night);
        let closing_beat = history.beat_sent() + 1;
        history.sending_beat(closing_beat);
        let patience = history.args.catch_up.0;
        self.leader.insist(|primary| async move { heartbeat::write(&primary, closing_beat, patience).await }).await?;
        let level = self.await_replicas("catch up", |replica| replica.has_shown_beat(closing_beat)).await;
        let ended = history.now();
        self.await_replicas("answer a report", |replica| !reader::owes_a_report(history, replica)).await;

        let on_replicas = join_all(level.iter().map(|replica| {
            let read = move || async move { Totals::read(&replica.node.connect().await?, night).await };
            retry(history.args.catch_up.0, is_outage, read)
        }));
        let on_primary = self.leader.insist(|primary| async move { Totals::read(&primary, night).await });
        let (closing, on_replicas) = tokio::join!(on_primary, on_replicas);
        let closing = closing?;
        if let Err(error) = closing.check(&opening.expected(history)) {
            history.fail(format!("the primary does not hold what it acknowledged: {error}"));
        }
        for (replica, totals) in level.into_iter().zip(on_replicas) {
            let verdict = totals.and_then(|totals| totals.check(&closing));
            replica.note_verdict(history, verdict.context("its closing totals against the primary's"));
        }
        Ok(ended)
    }
}
