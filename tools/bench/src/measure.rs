//! Turns what a night recorded into its figures.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::args::Attendance;
use crate::heartbeat;
use crate::history::History;
use crate::job::JobTimes;
use crate::lag::{Beat, Lag, Spread, between, lags, ms, worst_minute_p99_ms};
use crate::orders::{Latencies, no_latencies};
use crate::report::{JobsReport, LagReport, NightReport, OrdersReport, ReplicaReport, Sample};
use crate::watch::Replica;

/// The load is sampled, and progress told, this often.
pub const SAMPLE_EVERY: Duration = Duration::from_millis(250);
/// The share of the offered orders that must commit for the rate to count as held.
const HELD_SHARE: f64 = 0.99;

/// What the conductor saw, beside the history.
pub struct Observed {
    pub latencies: Vec<Latencies>,
    pub jobs: Vec<JobTimes>,
    /// Orders committed by each multiple of `SAMPLE_EVERY`.
    pub committed: Vec<u64>,
    /// When the last wait for the replicas ended.
    pub ended: Duration,
}

pub fn measure(history: &History, replicas: &[Arc<Replica>], observed: Observed) -> NightReport {
    let length = *history.stopped.get().expect("a night is measured after it stops");
    let sightings: Vec<Vec<Beat>> = replicas.iter().map(|replica| take(&mut replica.sightings.lock().beats)).collect();
    let steady = replicas.iter().zip(&sightings).filter(|(replica, _)| replica.attendance == Attendance::Steady);
    let steady: Vec<&[Beat]> = steady.map(|(_, sightings)| sightings.as_slice()).collect();
    let acknowledged = history.beats_acknowledged.lock().clone();
    let slowest = lags(&acknowledged, &steady, observed.ended);
    let from_due = lags(&beats_due(history, &acknowledged), &steady, observed.ended);

    let replica_reports = replicas.iter().zip(&sightings).map(|(replica, sightings)| {
        measure_replica(history, replica, &lags(&acknowledged, &[sightings], observed.ended), observed.ended)
    });
    let (jobs, burst): (Vec<_>, Vec<_>) =
        observed.jobs.iter().partition(|times| times.job < history.args.jobs as usize);
    NightReport {
        night: history.layout.night,
        seconds: length.as_secs_f64(),
        failures: history.failures(),
        failovers: history.failovers.load(SeqCst),
        orders: measure_orders(history, &observed.latencies, length),
        jobs: measure_jobs(history, &jobs),
        burst: measure_jobs(history, &burst),
        lag: measure_lag(history, &slowest, &from_due),
        replicas: replica_reports.collect(),
        timeline: timeline(&observed.committed, &slowest, length),
    }
}

/// Every beat up to the last one acknowledged, skipped or not, with the time that it was due.
fn beats_due(history: &History, acknowledged: &[Beat]) -> Vec<Beat> {
    let last = acknowledged.last().map_or(history.opening_beat, |beat| beat.number);
    (history.opening_beat + 1..=last).map(|number| Beat { number, at: heartbeat::due(history, number) }).collect()
}

fn measure_lag(history: &History, slowest: &[Lag], from_due: &[Lag]) -> Option<LagReport> {
    let period =
        |period| Spread::of(slowest.iter().filter(|lag| history.period(lag.from) == period).map(|lag| lag.lag));
    Some(LagReport {
        overall: Spread::of_lags(slowest)?,
        worst_minute_p99_ms: worst_minute_p99_ms(slowest)?,
        from_due: Spread::of_lags(from_due)?,
        before: period(0),
        during: period(1),
        after: period(2),
    })
}

fn measure_orders(history: &History, connections: &[Latencies], length: Duration) -> OrdersReport {
    let mut latencies = no_latencies();
    for connection in connections {
        latencies.iter_mut().zip(connection).for_each(|(all, one)| *all += one);
    }
    let [before, during, after] = latencies.each_ref().map(Spread::of_microseconds);
    let committed = history.orders_acknowledged();
    let achieved_rate = committed as f64 / length.as_secs_f64();
    let offered_rate = Some(history.args.rate).filter(|&rate| rate > 0 && !connections.is_empty());
    let rate_held = offered_rate.map(|rate| achieved_rate >= f64::from(rate) * HELD_SHARE);
    OrdersReport { committed, offered_rate, achieved_rate, rate_held, before, during, after }
}

fn measure_jobs(history: &History, jobs: &[&JobTimes]) -> Option<JobsReport> {
    Some(JobsReport {
        began_s: jobs.iter().map(|job| job.ran.start).min()?.as_secs_f64(),
        ended_s: jobs.iter().map(|job| job.ran.end).max()?.as_secs_f64(),
        rows: jobs.iter().map(|times| history.jobs[times.job].plan.rows()).sum(),
        committed: !history.args.abort,
        time: Spread::of(jobs.iter().map(|job| job.ran.end - job.ran.start))?,
        ending: Spread::of(jobs.iter().map(|job| job.ending))?,
        rollback_to_max_ms: jobs.iter().filter_map(|job| job.rollback_to_max).max().map(ms),
    })
}

fn measure_replica(history: &History, replica: &Replica, lags: &[Lag], ended: Duration) -> ReplicaReport {
    let (sightings, reports) = (replica.sightings.lock(), replica.reports.lock());
    let since_commit =
        |job: usize, at: Duration| Some(at.saturating_sub(history.jobs[job].committed.get()?.acknowledged));
    let visible = |job| since_commit(job, sightings.markers.get(&job).copied().unwrap_or(ended));
    let took = |ran: &Range<Duration>| ran.end - ran.start;
    let undisturbed = reports.billing.iter().filter(|ran| history.period(ran.start) == 0);
    let back_at = sightings.answering_since.filter(|_| replica.attendance != Attendance::Steady);
    ReplicaReport {
        address: replica.node.to_string(),
        attendance: replica.attendance,
        lag: Spread::of_lags(lags),
        worst_minute_p99_ms: worst_minute_p99_ms(lags),
        back_at_s: back_at.map(|at| at.as_secs_f64()),
        lag_once_back: back_at.and_then(|at| Spread::of_lags(between(lags, at, Duration::MAX))),
        commit_to_visible: Spread::of((0..history.jobs.len()).filter_map(visible)),
        commit_to_report: Spread::of(reports.first.iter().filter_map(|(job, ran)| since_commit(*job, ran.end))),
        first_report: Spread::of(reports.first.iter().map(|(_, ran)| took(ran))),
        usual_report_ms: Spread::of(undisturbed.map(took)).map(|spread| spread.p50_ms),
        billing_reports: Spread::of(reports.billing.iter().map(took)),
        sales_reports: Spread::of(reports.sales.iter().map(took)),
        correct_reports: reports.correct(),
        unanswered_reports: reports.unanswered,
        outages: sightings.outages,
    }
}

fn timeline(committed: &[u64], slowest: &[Lag], length: Duration) -> Vec<Sample> {
    let sample = |(counts, index): (&[u64], u32)| {
        let start = SAMPLE_EVERY * index;
        Sample {
            at_s: start.as_secs_f64(),
            rate: (counts[1] - counts[0]) as f64 / SAMPLE_EVERY.as_secs_f64(),
            lag_max_ms: between(slowest, start, start + SAMPLE_EVERY).iter().map(|lag| lag.lag).max().map(ms),
        }
    };
    committed.windows(2).zip(0..length.div_duration_f64(SAMPLE_EVERY) as u32).map(sample).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Commit;

    fn at(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn replica() -> Arc<Replica> {
        Arc::new(Replica::new("localhost:1".parse().unwrap(), Attendance::Steady, 1000))
    }

    fn measured(history: &History, replicas: &[Arc<Replica>]) -> NightReport {
        history.stopped.get_or_init(|| at(1000));
        let observed =
            Observed { latencies: vec![no_latencies()], jobs: vec![], committed: vec![0, 5], ended: at(2000) };
        measure(history, replicas, observed)
    }

    #[test]
    fn a_stalled_primary_hides_from_lag_but_not_from_lag_since_due() {
        let (history, replica) = (History::example(), replica());
        let beat = |number, ms| Beat { number, at: at(ms) };
        *history.beats_acknowledged.lock() = vec![beat(1001, 800), beat(1160, 801)];
        replica.sightings.lock().beats = vec![beat(1160, 803)];
        let lag = measured(&history, &[replica]).lag.unwrap();
        assert_eq!((lag.overall.count, lag.overall.max_ms), (2, 3.0));
        assert_eq!((lag.from_due.count, lag.from_due.max_ms), (160, 798.0));
    }

    #[test]
    fn a_replica_that_joins_has_a_lag_of_its_own() {
        let (history, steady) = (History::example(), replica());
        let joining = Arc::new(Replica::new("localhost:2".parse().unwrap(), Attendance::Joining, 1000));
        let beat = |number, ms| Beat { number, at: at(ms) };
        *history.beats_acknowledged.lock() = vec![beat(1001, 5), beat(1160, 800)];
        steady.sightings.lock().beats = vec![beat(1001, 7), beat(1160, 803)];
        joining.sightings.lock().beats = vec![beat(1001, 705), beat(1160, 809)];
        joining.sightings.lock().answering_since = Some(at(705));

        let night = measured(&history, &[steady, joining]);
        let lags = [night.lag.map(|lag| lag.overall), night.replicas[1].lag, night.replicas[1].lag_once_back];
        assert_eq!(lags.map(|lag| lag.unwrap().max_ms), [3.0, 700.0, 9.0]);
    }

    #[test]
    fn a_jobs_figures_count_from_its_acknowledgement() {
        let (history, replicas) = (History::example(), [replica(), replica()]);
        history.jobs_began.get_or_init(|| at(100));
        history.jobs[0].committed.get_or_init(|| Commit { acknowledged: at(500), beat_sent: 1100 });
        replicas[0].sightings.lock().markers.insert(0, at(530));
        replicas[0].reports.lock().first.push((0, at(531)..at(600)));
        replicas[0].reports.lock().billing = vec![at(0)..at(40), at(200)..at(290), at(300)..at(390)];

        let night = measured(&history, &replicas);
        let max_ms = |spread: Option<Spread>| spread.unwrap().max_ms;
        let prompt = &night.replicas[0];
        assert_eq!(
            [prompt.commit_to_visible, prompt.commit_to_report, prompt.first_report].map(max_ms),
            [30., 100., 69.]
        );
        assert_eq!(prompt.usual_report_ms, Some(40.0));
        assert_eq!(max_ms(night.replicas[1].commit_to_visible), 1500.0, "a job never shown counts until the end");
    }

    #[test]
    fn a_primary_alone_has_a_rate_and_no_lag() {
        let history = History::example();
        (0..9_000).for_each(|_| history.order_acknowledged(0, 1));
        let night = measured(&history, &[]);
        assert_eq!((night.orders.achieved_rate, night.orders.rate_held), (9_000.0, Some(false)));
        assert_eq!(night.timeline[0].rate, 20.0);
        assert!(night.lag.is_none());
    }
}
