//! A run's figures, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::args::ApplicationArgs;
use super::heartbeat::Heartbeat;
use super::reads::{Errors, Replica, Tally};
use super::requests::KINDS;
use super::rows::Sizes;
use crate::lag::{Beat, Lag, Spread, lags, ms, worst_minute_p99_ms};

#[derive(Debug, Serialize)]
pub struct Summary {
    pub settings: ApplicationArgs,
    pub sizes: Sizes,
    /// When the load began, in seconds of Unix time.
    pub began: f64,
    /// How long the load ran.
    pub seconds: f64,
    pub source: SourceSummary,
    pub replicas: Vec<ReplicaSummary>,
    /// The first few. Any one voids the run.
    pub wrong_answers: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct SourceSummary {
    /// The small transactions, each from when it was due.
    pub transactions: Option<Spread>,
    pub slowest_job_seconds: Option<f64>,
    pub schema_changes: u64,
    pub wal_bytes: i64,
    pub wal_bytes_in_busiest_second: i64,
}

#[derive(Debug, Serialize)]
pub struct ReplicaSummary {
    pub address: String,
    /// From each heartbeat's acknowledgement until the replica showed it.
    pub lag: Option<Spread>,
    pub lag_p99_ms_in_worst_minute: Option<f64>,
    /// The same from when each was due, which includes the source's own stalls.
    pub lag_from_due: Option<Spread>,
    pub requests_offered: u64,
    pub requests_refused: u64,
    /// Those that found no connection in time, or had no answer when the load ended.
    pub requests_dropped: u64,
    /// The right answers, each from when it was due.
    pub answers: Option<Spread>,
    /// The same over all requests, where one with no answer takes for ever. `None` if over 1% had none.
    pub requests_p99_ms: Option<f64>,
    /// The right answers of each kind, from when each was sent.
    pub answers_by_kind: BTreeMap<&'static str, Spread>,
    pub reports: BTreeMap<&'static str, Spread>,
    pub errors: BTreeMap<String, Errors>,
    /// Each whole second of the load, which shows what a fault cost.
    pub each_second: Vec<Second>,
}

/// What became of the heartbeats that were acknowledged in one second, and of the requests that fell due in it.
#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub worst_lag_ms: f64,
    pub slowest_answer_ms: f64,
    pub unanswered: u32,
}

impl ReplicaSummary {
    /// A replica may be away, slow or busy with a table for a while. Any other error voids the run, as does silence.
    fn has_served(&self, settings: &ApplicationArgs) -> bool {
        let is_temporary =
            |state: &String| ["08", "40001", "53", "55", "57", "no answer"].iter().any(|it| state.starts_with(it));
        let has_answered = !self.reports.is_empty() && (settings.read_rate == 0 || self.answers.is_some());
        has_answered && self.errors.keys().all(is_temporary)
    }

    /// The load ran for `length`, and the replica was watched until `end`.
    pub(super) fn of(replica: &Replica, beats: &[Beat], read_rate: u32, length: Duration, end: Duration) -> Self {
        let (sightings, tally) = (replica.sightings.beats(), replica.tally.lock());
        let lag = lags(beats, &[&sightings], end);
        let answers = Spread::of(tally.answers.iter().flatten().map(|timing| timing.from_due));
        let answered = answers.map_or(0, |spread| spread.count);
        let requests_offered = (length.as_secs_f64() * f64::from(read_rate)) as u64;
        let by_kind = KINDS.iter().zip(&tally.answers);
        ReplicaSummary {
            address: replica.node.to_string(),
            lag: Spread::of_lags(&lag),
            lag_p99_ms_in_worst_minute: worst_minute_p99_ms(&lag),
            lag_from_due: Spread::of_lags(&lags(&Heartbeat::due(length), &[&sightings], end)),
            requests_offered,
            requests_refused: tally.refused_requests,
            requests_dropped: requests_offered.saturating_sub(answered + tally.refused_requests),
            answers,
            requests_p99_ms: p99_of_all(&tally, requests_offered),
            answers_by_kind: by_kind
                .filter_map(|(kind, timings)| Some((kind.name, Spread::of(timings.iter().map(|it| it.from_sent))?)))
                .collect(),
            reports: tally
                .reports
                .iter()
                .filter_map(|(&name, times)| Some((name, Spread::of(times.clone())?)))
                .collect(),
            errors: tally.errors.clone(),
            each_second: each_second(&lag, &tally, read_rate, length),
        }
    }
}

fn each_second(lags: &[Lag], tally: &Tally, read_rate: u32, length: Duration) -> Vec<Second> {
    let silent = Second { worst_lag_ms: 0.0, slowest_answer_ms: 0.0, unanswered: read_rate };
    let mut seconds = vec![silent; length.as_secs() as usize];
    for lag in lags {
        if let Some(second) = seconds.get_mut(lag.from.as_secs() as usize) {
            second.worst_lag_ms = second.worst_lag_ms.max(ms(lag.lag));
        }
    }
    for answer in tally.answers.iter().flatten() {
        if let Some(second) = seconds.get_mut(answer.due.as_secs() as usize) {
            second.slowest_answer_ms = second.slowest_answer_ms.max(ms(answer.from_due));
            second.unanswered -= 1;
        }
    }
    seconds
}

fn p99_of_all(tally: &Tally, offered: u64) -> Option<f64> {
    let mut latencies: Vec<_> = tally.answers.iter().flatten().map(|timing| timing.from_due).collect();
    latencies.sort_unstable();
    latencies.get((offered * 99).div_ceil(100).checked_sub(1)? as usize).copied().map(ms)
}

impl Summary {
    /// Whether no answer was wrong, and every replica could run the load's queries.
    pub fn passed(&self) -> bool {
        self.wrong_answers.is_empty() && self.replicas.iter().all(|replica| replica.has_served(&self.settings))
    }
}

fn line(f: &mut fmt::Formatter<'_>, name: &str, spread: Option<Spread>) -> fmt::Result {
    let Some(Spread { count, p50_ms, p99_ms, max_ms }) = spread else { return writeln!(f, "  {name:<30} {:>9}", 0) };
    writeln!(f, "  {name:<30} {count:>9} {p50_ms:>10.2} {p99_ms:>10.2} {max_ms:>10.2}")
}

fn heading(f: &mut fmt::Formatter<'_>, name: &str) -> fmt::Result {
    writeln!(f, "{name:<32} {:>9} {:>10} {:>10} {:>10}", "count", "p50 ms", "p99 ms", "worst ms")
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (source, seconds) = (&self.source, self.seconds);
        heading(f, "Source")?;
        line(f, "transactions", source.transactions)?;
        let rate = source.transactions.map_or(0.0, |spread| spread.count as f64 / seconds);
        writeln!(f, "  {rate:.0} a second of {} offered, for {seconds:.0} s", self.settings.rate)?;
        let (wal, peak) = (source.wal_bytes as f64 / 1e6 / seconds, source.wal_bytes_in_busiest_second / 1_000_000);
        writeln!(f, "  {wal:.0} MB of WAL a second, {peak} at the peak; {} schema changes", source.schema_changes)?;
        if let Some(job_seconds) = source.slowest_job_seconds {
            writeln!(f, "  the jobs rewrote {} invoices in {job_seconds:.1} s", self.sizes.invoices)?;
        }
        for replica in &self.replicas {
            write!(f, "\n{replica}")?;
        }
        self.wrong_answers.iter().try_for_each(|wrong| write!(f, "\nWRONG: {wrong}"))?;
        write!(f, "\n{}", if self.passed() { "Every answer was right." } else { "The run is void." })
    }
}

impl fmt::Display for ReplicaSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        heading(f, &format!("Replica {}", self.address))?;
        line(f, "lag", self.lag)?;
        line(f, "lag, from when due", self.lag_from_due)?;
        line(f, "answers, from when due", self.answers)?;
        for kind in &KINDS {
            line(f, &format!("  {}", kind.name), self.answers_by_kind.get(kind.name).copied())?;
        }
        for (name, spread) in &self.reports {
            line(f, &format!("report: {name}"), Some(*spread))?;
        }
        let ReplicaSummary { requests_offered, requests_dropped, requests_refused, .. } = self;
        writeln!(
            f,
            "  of {requests_offered} short queries, {requests_dropped} were dropped and {requests_refused} failed"
        )?;
        match self.requests_p99_ms {
            Some(p99_ms) => writeln!(f, "  counting those too, the p99 was {p99_ms:.2} ms")?,
            None => writeln!(f, "  that is over 1%, so there is no p99 of them all")?,
        }
        self.errors.iter().try_for_each(|(state, it)| writeln!(f, "  {} times {state}: {}", it.count, it.first))
    }
}
