//! `freshet bench open-jobs`: hundreds of jobs with thousands of savepoints each stay open on PostgreSQL,
//! beside a purge and a queue, while commands break things.
//!
//! ```text
//!  jobs     ├─ savepoints, and rows under an outer one ──────────────────┤ all commit
//!  purge    ├─ fill ─ delete ─ commit ─ fill ─ …                         │
//!  faults              ↑               ↑               ↑                 │
//!  lag      ├── calm ──┼─── first ─────┼─── second ────┼─── third ───────┼── commits ──┤
//! ```
//!
//! A run fails if a replica refuses a read, shows a job's row before its commit, or ends with other rows than the source.

mod meter;
mod writes;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use meter::Meter;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::application::compare;
use crate::args::Seconds;
use crate::lag::{Spread, between};
use crate::leader::Leader;
use crate::node::Node;
use crate::pool::{WorkerPool, all, joined};

#[derive(Args, Clone, Debug)]
pub struct OpenJobsArgs {
    /// The source: a postgres:// URL. Its schema `open_jobs` is replaced
    #[arg(long, value_name = "URL")]
    primary: Node,
    /// The replicas or standbys, separated by commas
    #[arg(long = "replica", value_name = "URL", value_delimiter = ',', required = true)]
    replicas: Vec<Node>,
    /// Transactions that stay open throughout
    #[arg(long, default_value_t = 300, value_parser = value_parser!(u32).range(1..))]
    jobs: u32,
    /// Savepoints in each. A tenth are rolled back
    #[arg(long, default_value_t = 5000)]
    savepoints: u32,
    /// Rows that each transaction of the purge deletes
    #[arg(long, default_value_t = 500_000)]
    purge_rows: u32,
    /// Megabytes of WAL in each second that no replica needs, which bring a slot to its cap
    #[arg(long, value_name = "MB", default_value_t = 10)]
    other_wal: u32,
    /// How long the jobs stay open, in seconds, if the source keeps up
    #[arg(long, default_value = "120")]
    length: Seconds,
    /// A shell command that causes a fault. Give it any number of times: they are spread evenly over the run
    #[arg(long = "fault", value_name = "COMMAND")]
    faults: Vec<String>,
    /// The longest wait for a replica, before the run and after it, in seconds
    #[arg(long, default_value = "900")]
    catch_up: Seconds,
}

/// What a run has shown.
pub struct OpenJobsSummary {
    /// The lag of small commits on the slowest replica, in each phase.
    phases: Vec<(String, Option<Spread>)>,
    failures: Vec<String>,
}

impl OpenJobsSummary {
    /// Whether every read was answered, and rightly.
    pub fn passed(&self) -> bool {
        self.failures.is_empty()
    }
}

impl fmt::Display for OpenJobsSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Lag in ms:  typical      p99    worst")?;
        for (name, lag) in self.phases.iter().filter_map(|(name, lag)| Some((name, (*lag)?))) {
            writeln!(f, "{:19.0}{:9.0}{:9.0}  {name}", lag.p50_ms, lag.p99_ms, lag.max_ms)?;
        }
        self.failures.iter().try_for_each(|failure| writeln!(f, "{failure}"))?;
        f.write_str(if self.passed() { "No read was refused, and all rows are right." } else { "FAILED" })
    }
}

/// Makes the tables and runs the load, and tells `say` what it is doing.
///
/// A wrong answer is a failure in the summary; an error means that the run could not be made.
pub async fn run_open_jobs(args: &OpenJobsArgs, say: &(dyn Fn(&str) + Sync)) -> Result<OpenJobsSummary> {
    crate::raise_open_file_limit()?;
    let (patience, tables) = (args.catch_up.0, writes::TABLES.map(String::from));
    args.primary.connect().await?.batch_execute(writes::SCHEMA).await?;
    say("waiting until the replicas have every table");
    all(args.replicas.iter().map(|replica| compare::await_tables(replica, &tables, patience))).await?;

    say("running");
    // The meter has threads of its own, so that it never queues behind the load.
    let (meter, pool) = (Arc::new(Meter::new(args.replicas.len())), WorkerPool::new("meter", 2)?);
    for (index, replica) in args.replicas.iter().cloned().enumerate() {
        let meter = meter.clone();
        pool.spawn(async move { meter.watch(index, &replica).await });
    }
    let beating = pool.spawn({
        let (meter, primary) = (meter.clone(), args.primary.clone());
        async move { meter.keep_beating(&primary).await }
    });
    let is_over = AtomicBool::new(false);
    let jobs = async {
        let (jobs, mut phases) = tokio::try_join!(writes::run_jobs(args), cause_faults(args, &meter, say))?;
        say("committing the jobs");
        phases.push((meter.begin_commits(), "while the jobs commit".into()));
        all(jobs.iter().map(async |job| Ok(job.batch_execute("COMMIT").await?))).await?;
        is_over.store(true, Relaxed);
        Ok(phases)
    };
    let load = async {
        let (phases, ()) = tokio::try_join!(jobs, writes::run_the_rest(args, &is_over))?;
        meter.stop_beating();
        Ok(phases)
    };
    let (starts, ()) = tokio::try_join!(load, joined(beating))?;
    ensure!(
        timeout(patience, meter.all_shown()).await.is_ok(),
        "a replica has not caught up (--catch-up allows longer)"
    );
    drop(pool);

    say("comparing every table");
    let (lags, mut failures) = meter.results();
    let primary = Leader::find(&args.primary, patience).await?;
    for replica in &args.replicas {
        let differing = compare::differing(&primary, replica, &tables, patience).await?;
        failures.extend(differing.iter().map(|table| format!("{replica} has other rows in {table} than the source")));
    }
    let ends = starts.iter().skip(1).map(|&(start, _)| start).chain([Duration::MAX]);
    let phases = starts.iter().zip(ends);
    let phases = phases.map(|((start, name), end)| (name.clone(), Spread::of_lags(between(&lags, *start, end))));
    Ok(OpenJobsSummary { phases: phases.collect(), failures })
}

/// Runs each fault's command in its turn. Returns when each phase began, with its name.
async fn cause_faults(
    args: &OpenJobsArgs,
    meter: &Meter,
    say: &(dyn Fn(&str) + Sync),
) -> Result<Vec<(Duration, String)>> {
    let mut phases = vec![(Duration::ZERO, "with no fault".into())];
    for command in &args.faults {
        sleep(args.length.0 / (args.faults.len() as u32 + 1)).await;
        say(command);
        phases.push((meter.now(), format!("from `{command}` on")));
        let status = Command::new("bash").args(["-c", command]).status().await?;
        ensure!(status.success(), "`{command}` has failed, with {status}");
    }
    Ok(phases)
}
