//! The run's figures, which scripts read as JSON, and their summary.

mod display;

use serde::ser::{Serialize, SerializeStruct, Serializer};

pub(crate) use self::display::Time;
use crate::args::{Attendance, BenchArgs};
use crate::lag::Spread;

#[derive(Debug)]
pub struct Report {
    pub settings: BenchArgs,
    /// A night that fails is the last.
    pub nights: Vec<NightReport>,
}

#[derive(Debug, serde::Serialize)]
pub struct NightReport {
    /// Counted from when the tables were loaded.
    pub night: i64,
    pub seconds: f64,
    pub failures: Vec<String>,
    /// How often the primary's leader was lost.
    pub failovers: u64,
    pub orders: OrdersReport,
    pub jobs: Option<JobsReport>,
    pub burst: Option<JobsReport>,
    pub lag: Option<LagReport>,
    pub replicas: Vec<ReplicaReport>,
    pub timeline: Vec<Sample>,
}

/// Latencies count from when an order was due, and belong to the period in which it was due.
#[derive(Debug, serde::Serialize)]
pub struct OrdersReport {
    pub committed: u64,
    pub offered_rate: Option<u32>,
    pub achieved_rate: f64,
    pub rate_held: Option<bool>,
    pub before: Option<Spread>,
    pub during: Option<Spread>,
    pub after: Option<Spread>,
}

#[derive(Debug, serde::Serialize)]
pub struct JobsReport {
    pub began_s: f64,
    pub ended_s: f64,
    pub rows: i64,
    pub committed: bool,
    pub time: Spread,
    /// The last COMMIT or ROLLBACK alone.
    pub ending: Spread,
    pub rollback_to_max_ms: Option<f64>,
}

/// Each heartbeat's lag on its slowest steady replica, from the primary's acknowledgement unless said otherwise.
#[derive(Debug, serde::Serialize)]
pub struct LagReport {
    pub overall: Spread,
    pub worst_minute_p99_ms: f64,
    /// From when the heartbeat was due, so that a stalled primary counts too.
    pub from_due: Spread,
    pub before: Option<Spread>,
    pub during: Option<Spread>,
    pub after: Option<Spread>,
}

#[derive(Debug, serde::Serialize)]
pub struct ReplicaReport {
    pub address: String,
    pub attendance: Attendance,
    /// Of the whole night, so any time away counts.
    pub lag: Option<Spread>,
    pub worst_minute_p99_ms: Option<f64>,
    /// When one that is not steady last began to answer, and its lag from then on.
    pub back_at_s: Option<f64>,
    pub lag_once_back: Option<Spread>,
    /// From a job's acknowledgement to its marker showing.
    pub commit_to_visible: Option<Spread>,
    /// From a job's acknowledgement to the end of the first correct report on its rows.
    pub commit_to_report: Option<Spread>,
    /// That report's own time.
    pub first_report: Option<Spread>,
    /// The median time of reports of that size before the jobs began.
    pub usual_report_ms: Option<f64>,
    pub billing_reports: Option<Spread>,
    pub sales_reports: Option<Spread>,
    pub correct_reports: u64,
    pub unanswered_reports: u64,
    pub outages: u64,
}

/// A quarter of a second of the night.
#[derive(Debug, serde::Serialize)]
pub struct Sample {
    pub at_s: f64,
    pub rate: f64,
    pub lag_max_ms: Option<f64>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.nights.iter().all(|night| night.failures.is_empty())
    }

    /// The worst of each figure over all nights and steady replicas, as `name=value` pairs. Absent figures are left out.
    pub fn summary(&self) -> String {
        let nights = || self.nights.iter();
        let lags = || nights().flat_map(|night| &night.lag);
        let jobs = || nights().flat_map(|night| &night.jobs);
        let replicas = || nights().flat_map(|night| &night.replicas).filter(|it| it.attendance == Attendance::Steady);
        let latencies = nights().flat_map(|night| [night.orders.before, night.orders.during, night.orders.after]);
        let figures = [
            ("worst_lag_ms", worst(lags().map(|lag| lag.overall.max_ms))),
            ("p99_ms", worst(lags().map(|lag| lag.overall.p99_ms))),
            ("worst_minute_p99_ms", worst(lags().map(|lag| lag.worst_minute_p99_ms))),
            ("from_due_ms", worst(lags().map(|lag| lag.from_due.max_ms))),
            ("visible_ms", worst(replicas().filter_map(|replica| max_ms(replica.commit_to_visible)))),
            ("first_report_ms", worst(replicas().filter_map(|replica| max_ms(replica.commit_to_report)))),
            ("rate", nights().map(|night| night.orders.achieved_rate).reduce(f64::min)),
            ("order_p99_ms", worst(latencies.flatten().map(|latency| latency.p99_ms))),
            ("job_s", worst(jobs().map(|jobs| jobs.time.max_ms / 1000.0))),
            ("burst_s", worst(nights().flat_map(|night| &night.burst).map(|burst| burst.ended_s - burst.began_s))),
            ("job_end_ms", worst(jobs().map(|jobs| jobs.ending.max_ms))),
            ("rollback_to_ms", worst(jobs().filter_map(|jobs| jobs.rollback_to_max_ms))),
        ];
        let mut words = vec![if self.passed() { "PASSED" } else { "FAILED" }.to_owned()];
        words.extend(figures.iter().filter_map(|(name, value)| Some(format!("{name}={:.1}", (*value)?))));
        if nights().any(|night| night.orders.rate_held == Some(false)) {
            words.push("rate_held=no".to_owned());
        }
        words.join(" ")
    }
}

fn worst(values: impl Iterator<Item = f64>) -> Option<f64> {
    values.reduce(f64::max)
}

fn max_ms(spread: Option<Spread>) -> Option<f64> {
    spread.map(|spread| spread.max_ms)
}

impl Serialize for Report {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("Report", 4)?;
        fields.serialize_field("passed", &self.passed())?;
        fields.serialize_field("summary", &self.summary())?;
        fields.serialize_field("settings", &self.settings)?;
        fields.serialize_field("nights", &self.nights)?;
        fields.end()
    }
}
