//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, FromArgMatches, value_parser};
use serde::Serialize;

use crate::node::Node;
use crate::text::Text;

const LOAD: &str = "Tables";
const ORDERS: &str = "Small transactions";
const JOBS: &str = "Billing jobs";
const BURST: &str = "A burst of large transactions beside the jobs";
const REPORTS: &str = "Reports on the replicas";
const NIGHT: &str = "The night";

#[derive(Args, Clone, Debug, Serialize)]
pub struct BenchArgs {
    /// The primary: a postgres:// URL, or host:port for user and database `freshet`. With several voters, the URL
    /// that finds the leader; the night then goes on through a failover
    #[arg(long, value_name = "URL", default_value = "127.0.0.1:7400")]
    pub(crate) primary: Node,
    /// The replicas, separated by commas; with none, only the primary is measured
    #[arg(long = "replica", value_name = "URL", value_delimiter = ',')]
    pub(crate) replicas: Vec<Node>,
    /// Further replicas, which will be restarted during the night. They are checked too, but their lag is kept apart
    #[arg(long = "restarting-replica", value_name = "URL", value_delimiter = ',')]
    pub(crate) restarting_replicas: Vec<Node>,
    /// The same for replicas that will first be started during the night
    #[arg(long = "joining-replica", value_name = "URL", value_delimiter = ',')]
    pub(crate) joining_replicas: Vec<Node>,
    /// Decides the rows' contents, the customers chosen and the savepoints rolled back
    #[arg(long, default_value_t = 1)]
    pub(crate) seed: u64,
    /// Also write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    pub(crate) json: Option<PathBuf>,
    /// Draw lag through the night here, as SVG
    #[arg(long, value_name = "FILE")]
    pub(crate) chart: Option<PathBuf>,

    /// Drop, create and fill the tidewater_* tables, and stop there
    #[arg(long, help_heading = LOAD, conflicts_with = "skip_load")]
    pub(crate) load_only: bool,
    /// Use the tables of an earlier run, at the sizes that they have
    #[arg(long, help_heading = LOAD)]
    pub(crate) skip_load: bool,
    /// Connections that fill the tables
    #[arg(long, help_heading = LOAD, default_value_t = 8, value_parser = value_parser!(u32).range(1..))]
    pub(crate) loaders: u32,
    /// Rows in the table of customers
    #[arg(long, help_heading = LOAD, default_value_t = 1_000_000, value_parser = value_parser!(i64).range(1..1 << 31))]
    pub(crate) customers: i64,
    /// The width of an invoice, before compression
    #[arg(long, help_heading = LOAD, default_value_t = 330, value_parser = value_parser!(i64).range(64..=4096))]
    pub(crate) row_bytes: i64,
    /// How well invoices compress
    #[arg(long, help_heading = LOAD, value_enum, default_value_t)]
    pub(crate) text: Text,

    /// Transactions offered each second, however slow the replies; 0 is flat out
    #[arg(long, help_heading = ORDERS, default_value_t = 10_000)]
    pub(crate) rate: u32,
    /// Connections that share them; 0 sends none
    #[arg(long, help_heading = ORDERS, default_value_t = 64)]
    pub(crate) connections: u32,
    /// The most transactions in flight on one connection
    #[arg(long, help_heading = ORDERS, default_value_t = 16, value_parser = value_parser!(u32).range(1..))]
    pub(crate) pipeline: u32,
    /// The skew in the choice of customer; 0 is uniform
    #[arg(long, help_heading = ORDERS, default_value_t = 0.9)]
    pub(crate) zipf: f64,
    /// Reuse about this many order keys, so that a long night fits a small disk
    #[arg(long, help_heading = ORDERS, value_name = "KEYS")]
    pub(crate) recycle_orders: Option<u32>,

    /// Jobs open at once: each is one transaction over invoices of its own
    #[arg(long, help_heading = JOBS, default_value_t = 1, value_parser = value_parser!(u32).range(..=100_000))]
    pub(crate) jobs: u32,
    /// Invoices that each job rewrites, counting those that it rolls back
    #[arg(long, help_heading = JOBS, default_value_t = 750_000, value_parser = value_parser!(i64).range(1..1 << 31))]
    pub(crate) job_rows: i64,
    /// Savepoints in each job, at most one to a row
    #[arg(long, help_heading = JOBS, default_value_t = 5_000, value_parser = value_parser!(i64).range(1..))]
    pub(crate) savepoints: i64,
    /// The share of savepoints that are rolled back
    #[arg(long, help_heading = JOBS, default_value_t = 0.1, value_parser = share)]
    pub(crate) rollback_share: f64,
    /// The share of those that nest and fall to one ROLLBACK TO; the rest are rolled back singly
    #[arg(long, help_heading = JOBS, default_value_t = 0.5, value_parser = share)]
    pub(crate) nested_share: f64,
    /// The order in which a job visits its invoices
    #[arg(long, help_heading = JOBS, value_enum, default_value_t)]
    pub(crate) job_order: KeyOrder,
    /// Spread each job over this many seconds; 0 is flat out
    #[arg(long, help_heading = JOBS, default_value = "0")]
    pub(crate) job_seconds: Seconds,
    /// End each job with ROLLBACK
    #[arg(long, help_heading = JOBS)]
    pub(crate) abort: bool,

    /// Transactions in the burst: each is a job too, over invoices of its own
    #[arg(long, help_heading = BURST, default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    pub(crate) burst_jobs: u32,
    /// Invoices that each rewrites
    #[arg(long, help_heading = BURST, default_value_t = 10_000, value_parser = value_parser!(i64).range(1..1 << 31))]
    pub(crate) burst_rows: i64,
    /// Savepoints in each
    #[arg(long, help_heading = BURST, default_value_t = 20, value_parser = value_parser!(i64).range(1..))]
    pub(crate) burst_savepoints: i64,
    /// Seconds from when the jobs begin until the burst does
    #[arg(long, help_heading = BURST, default_value = "0")]
    pub(crate) burst_at: Seconds,
    /// Spread each over this many seconds; 0 is flat out
    #[arg(long, help_heading = BURST, default_value = "0")]
    pub(crate) burst_seconds: Seconds,

    /// Connections on each replica that run sales and billing reports in turn; 0 runs no reports
    #[arg(long, help_heading = REPORTS, default_value_t = 1)]
    pub(crate) readers: u32,
    /// Seconds from the start of one report to the start of that connection's next
    #[arg(long, help_heading = REPORTS, default_value = "0.5")]
    pub(crate) report_every: Seconds,
    /// Invoices that a billing report reads
    #[arg(long, help_heading = REPORTS, default_value_t = 100_000, value_parser = value_parser!(i64).range(1..))]
    pub(crate) report_rows: i64,
    /// Hold one snapshot on the first replica all night; losing it fails the run
    #[arg(long, help_heading = REPORTS, requires = "replicas")]
    pub(crate) hold_snapshot: bool,

    /// Seconds of small transactions before the jobs begin
    #[arg(long, help_heading = NIGHT, default_value = "10")]
    pub(crate) before: Seconds,
    /// Seconds of small transactions after every replica shows every job
    #[arg(long, help_heading = NIGHT, default_value = "10")]
    pub(crate) after: Seconds,
    /// Nights in a row, on one load
    #[arg(long, help_heading = NIGHT, default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub(crate) nights: u32,
    /// The longest wait for a replica, or for a heartbeat to commit, in seconds
    #[arg(long, help_heading = NIGHT, default_value = "600")]
    pub(crate) catch_up: Seconds,
}

impl BenchArgs {
    /// Parses flags, without the program's name.
    pub fn parse_from(words: &[&str]) -> Result<BenchArgs> {
        let command = BenchArgs::augment_args(clap::Command::new("bench").no_binary_name(true));
        Ok(BenchArgs::from_arg_matches(&command.try_get_matches_from(words)?)?)
    }

    /// The invoices that the jobs need between them.
    pub(crate) fn invoices(&self) -> i64 {
        i64::from(self.jobs) * self.job_rows + i64::from(self.burst_jobs) * self.burst_rows
    }

    /// Jobs are numbered from 0, and those of the burst come last.
    pub(crate) fn all_jobs(&self) -> u32 {
        self.jobs + self.burst_jobs
    }

    pub(crate) fn shape_of(&self, job: usize) -> JobShape {
        match job.checked_sub(self.jobs as usize) {
            None => JobShape {
                first_key: job as i64 * self.job_rows + 1,
                rows: self.job_rows,
                savepoints: self.savepoints,
                delay: Duration::ZERO,
                length: self.job_seconds.0,
            },
            Some(place) => JobShape {
                first_key: i64::from(self.jobs) * self.job_rows + place as i64 * self.burst_rows + 1,
                rows: self.burst_rows,
                savepoints: self.burst_savepoints,
                delay: self.burst_at.0,
                length: self.burst_seconds.0,
            },
        }
    }

    pub(crate) fn all_replicas(&self) -> impl Iterator<Item = (&Node, Attendance)> {
        [
            (&self.replicas, Attendance::Steady),
            (&self.restarting_replicas, Attendance::Restarting),
            (&self.joining_replicas, Attendance::Joining),
        ]
        .into_iter()
        .flat_map(|(nodes, attendance)| nodes.iter().map(move |node| (node, attendance)))
    }
}

/// Only steady replicas count towards the night's lag. Which they are is said beforehand, so that none leaves the
/// count by falling silent.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Attendance {
    Steady,
    Restarting,
    Joining,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyOrder {
    /// One range of keys in each savepoint
    #[default]
    Key,
    /// Lists of keys from a seeded permutation
    Random,
}

pub(crate) struct JobShape {
    pub first_key: i64,
    pub rows: i64,
    pub savepoints: i64,
    /// From when the first jobs begin.
    pub delay: Duration,
    /// Zero if it runs flat out.
    pub length: Duration,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(into = "f64")]
pub(crate) struct Seconds(pub Duration);

impl std::str::FromStr for Seconds {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Seconds> {
        Ok(Seconds(Duration::try_from_secs_f64(text.parse()?)?))
    }
}

impl From<Seconds> for f64 {
    fn from(seconds: Seconds) -> f64 {
        seconds.0.as_secs_f64()
    }
}

fn share(text: &str) -> Result<f64> {
    let share = text.parse()?;
    anyhow::ensure!((0.0..=1.0).contains(&share), "give a number from 0 to 1");
    Ok(share)
}
