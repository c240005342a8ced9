//! `freshet bench application`: a shop's day on PostgreSQL, against its replicas or its standbys.
//!
//! The schema is that of a real application: UUID keys, several indexes on each table, `jsonb`,
//! partitions, and thousands of tables in tenants' schemas. The source takes small transactions,
//! billing jobs, migrations and temporary tables at once. Each replica serves short queries beside
//! reports, and every answer is checked: `rows` says what a row holds at each revision, and `ledger`
//! which revisions a replica may show. In the end every table is compared with the source's.

mod args;
pub(crate) mod compare;
mod heartbeat;
mod jobs;
mod ledger;
mod load;
mod migrations;
mod reads;
mod reports;
mod requests;
mod rows;
mod run;
mod summary;
mod values;
mod writes;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

pub use args::ApplicationArgs;
use heartbeat::Heartbeat;
use reads::Replica;
use rows::Sizes;
use run::{Run, Schedule};
pub use summary::Summary;
use summary::{ReplicaSummary, SourceSummary};

use crate::lag::{Spread, since_last};
use crate::leader::Leader;
use crate::node::{RETRY_PAUSE, only_row, select};
use crate::pool::{WorkerPool, all, joined};

/// For opening the load's connections, before its clock starts.
const LEAD_IN: Duration = Duration::from_secs(2);

/// Loads the tables and runs the load, and tells `say` what it is doing. `None` with `--load-only`.
///
/// A wrong answer is a failure in the summary; an error means that the run could not be made.
pub async fn run_application(args: &ApplicationArgs, say: &(dyn Fn(&str) + Sync)) -> Result<Option<Summary>> {
    crate::raise_open_file_limit()?;
    if !args.skip_load {
        say("loading the tables");
        let sizes = Sizes { accounts: args.accounts, tenants: args.tenants, invoices: args.invoices };
        load::load(&args.primary, sizes).await?;
    }
    if args.load_only {
        return Ok(None);
    }
    let primary = Leader::find(&args.primary, args.catch_up.0).await?;
    let sizes = primary.insist(|client| async move { load::sizes_of_unused(&client).await }).await?;
    say("waiting until the replicas have every table");
    let tables = compare::tables(&primary).await?;
    all(args.replicas.iter().map(|replica| compare::await_tables(replica, &tables, args.catch_up.0))).await?;

    say("running");
    let summary = conduct(Arc::new(Run::new(args.clone(), primary, sizes, LEAD_IN)), say).await?;
    if let Some(path) = &args.json {
        let json = serde_json::to_string_pretty(&summary)?;
        std::fs::write(path, json + "\n").with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(Some(summary))
}

async fn conduct(run: Arc<Run>, say: &(dyn Fn(&str) + Sync)) -> Result<Summary> {
    let Run { args, primary, .. } = &*run;
    // The meter has threads of its own, so that it never queues behind the load.
    let (meter, readers, reporters) =
        (WorkerPool::new("meter", 2)?, WorkerPool::new("reader", 4)?, WorkerPool::new("reporter", 1)?);
    let heartbeat = Arc::new(Heartbeat::default());
    let replicas: Vec<_> = args.replicas.iter().map(|it| Arc::new(Replica::new(it.clone(), args.read_rate))).collect();
    let mut reports = Vec::new();
    for replica in &replicas {
        let (run, heartbeat) = (&run, &heartbeat);
        meter.spawn({
            let (run, heartbeat, replica) = (run.clone(), heartbeat.clone(), replica.clone());
            async move { replica.sightings.watch(&run, &heartbeat, &replica.node, |error| replica.note_error(error)).await }
        });
        for connection in 0..args.read_connections {
            let (run, replica) = (run.clone(), replica.clone());
            readers.spawn(async move { replica.read(&run, connection).await });
        }
        let (run, replica) = (run.clone(), replica.clone());
        reports.push(reporters.spawn(async move { reports::report(&run, &replica).await }));
    }
    let beating = meter.spawn({
        let (run, heartbeat) = (run.clone(), heartbeat.clone());
        async move { heartbeat.keep_beating(&run).await }
    });
    let tracking = meter.spawn({
        let (run, heartbeat) = (run.clone(), heartbeat.clone());
        async move { run.primary.keep_track(|| since_last(&heartbeat.acknowledged.lock(), run.now())).await }
    });
    let ((source, length), ()) = tokio::try_join!(load_source(&run), joined(beating))?;
    tracking.abort();
    drop(readers);

    say("waiting for the replicas to catch up");
    let last_beat = {
        let (run, heartbeat) = (&run, &heartbeat);
        primary.insist(|client| async move { heartbeat.beat(run, &client).await }).await?
    };
    for replica in &replicas {
        let caught_up = async {
            while replica.sightings.last_number() < last_beat {
                sleep(RETRY_PAUSE).await;
            }
        };
        let too_late = || format!("{} has not caught up (--catch-up allows longer)", replica.node);
        timeout(args.catch_up.0, caught_up).await.with_context(too_late)?;
    }
    let end = run.now();
    for report in reports {
        timeout(args.catch_up.0, report).await.context("a report has not ended (--catch-up allows longer)")??;
    }

    say("comparing every table");
    let tables = compare::tables(primary).await?;
    for replica in replicas.iter().rev().step_by(args.compare_every as usize) {
        for table in compare::differing(primary, &replica.node, &tables, args.catch_up.0).await? {
            run.note_wrong(format!("{} has other rows in {table} than the source", replica.node));
        }
    }
    let beats = heartbeat.acknowledged.lock();
    Ok(Summary {
        settings: args.clone(),
        sizes: run.sizes,
        began: run.began_at.duration_since(UNIX_EPOCH)?.as_secs_f64(),
        seconds: length.as_secs_f64(),
        source,
        replicas: replicas.iter().map(|it| ReplicaSummary::of(it, &beats, args.read_rate, length, end)).collect(),
        wrong_answers: run.wrong_answers(),
    })
}

/// Runs all the writes, and ends the run. Also returns how long that was.
async fn load_source(run: &Arc<Run>) -> Result<(SourceSummary, Duration)> {
    let writers = WorkerPool::new("writer", 4)?;
    let schedule = Arc::new(Schedule::new(run.args.rate));
    let write = |connection| {
        let (run, schedule) = (run.clone(), schedule.clone());
        joined(writers.spawn(async move { writes::write(&run, &schedule, connection).await }))
    };
    let jobs_and_end = async {
        let job_times = all((0..run.args.jobs).map(|job| jobs::bill(run, job))).await?;
        run.sleep_until(run.now().max(run.args.before.0) + run.args.after.0).await;
        run.end();
        Ok((job_times, run.now()))
    };
    let (latencies, (job_times, length), schema_changes, (), wal) = tokio::try_join!(
        all((0..run.args.connections).map(write)),
        jobs_and_end,
        migrations::migrate(run),
        migrations::use_temporary_tables(run),
        wal_each_second(run),
    )?;
    let source = SourceSummary {
        transactions: Spread::of(latencies.concat()),
        slowest_job_seconds: job_times.iter().max().map(Duration::as_secs_f64),
        schema_changes,
        wal_bytes: wal.iter().sum(),
        wal_bytes_in_busiest_second: wal.into_iter().max().unwrap_or(0),
    };
    Ok((source, length))
}

/// How many bytes of WAL the source writes in each second of the run.
async fn wal_each_second(run: &Run) -> Result<Vec<i64>> {
    let (schedule, positions) = (&Schedule::new(1), &Mutex::new(Vec::new()));
    let watch = |client| async move {
        while schedule.next(run).await.is_some() {
            let [position] =
                only_row(&select(&client, "SELECT (pg_current_wal_lsn() - '0/0')::bigint").await?.concat())?;
            positions.lock().push(position);
        }
        Ok(positions.lock().windows(2).map(|pair| pair[1] - pair[0]).collect())
    };
    run.primary.insist(watch).await
}
