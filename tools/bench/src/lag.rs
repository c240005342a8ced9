//! The arithmetic of lag.
//!
//! A commit's lag ends at the first poll reply that shows it or a later one. That includes the reply's way back and
//! up to one polling interval, so it errs on the high side.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

const MINUTE: Duration = Duration::from_secs(60);

/// A heartbeat, and when it was due, acknowledged or first seen.
#[derive(Clone, Copy)]
pub struct Beat {
    pub number: i64,
    pub at: Duration,
}

/// The lag of one beat, and the time from which it counts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Lag {
    pub from: Duration,
    pub lag: Duration,
}

/// Each beat's lag on the slowest of some replicas, given their ascending sightings. A beat that a replica never
/// showed lags until `end`, and one seen before its acknowledgement arrived has no lag.
pub fn lags(beats: &[Beat], replicas: &[&[Beat]], end: Duration) -> Vec<Lag> {
    let lag_of = |beat: &Beat| {
        let seen = replicas.iter().map(|sightings| {
            sightings.get(sightings.partition_point(|seen| seen.number < beat.number)).map_or(end, |seen| seen.at)
        });
        Some(Lag { from: beat.at, lag: seen.max()?.saturating_sub(beat.at) })
    };
    beats.iter().filter_map(lag_of).collect()
}

/// The time from the last of `beats` until `now`, or from the start if there is none.
pub fn since_last(beats: &[Beat], now: Duration) -> Duration {
    now.saturating_sub(beats.last().map_or(Duration::ZERO, |beat| beat.at))
}

/// Those of `lags`, which ascend in time, that count from within a span.
pub fn between(lags: &[Lag], start: Duration, end: Duration) -> &[Lag] {
    &lags[lags.partition_point(|lag| lag.from < start)..lags.partition_point(|lag| lag.from < end)]
}

/// The highest p99 of any sixty seconds, tried a second apart. A shorter night is one window.
pub fn worst_minute_p99_ms(lags: &[Lag]) -> Option<f64> {
    let last_start = (lags.last()?.from.as_secs() + 1).saturating_sub(MINUTE.as_secs());
    let minutes = (0..=last_start).map(Duration::from_secs).map(|start| between(lags, start, start + MINUTE));
    minutes.filter_map(Spread::of_lags).map(|spread| spread.p99_ms).reduce(f64::max)
}

/// Milliseconds, to the microsecond.
pub fn ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// Percentiles are by nearest rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Spread {
    pub(crate) fn of(durations: impl IntoIterator<Item = Duration>) -> Option<Spread> {
        let mut durations: Vec<Duration> = durations.into_iter().collect();
        let count = durations.len();
        let mut at = |percent: usize| ms(*durations.select_nth_unstable((count * percent).div_ceil(100) - 1).1);
        (count > 0).then(|| Spread { count: count as u64, p50_ms: at(50), p99_ms: at(99), max_ms: at(100) })
    }

    pub(crate) fn of_lags(lags: &[Lag]) -> Option<Spread> {
        Spread::of(lags.iter().map(|lag| lag.lag))
    }

    pub(crate) fn of_microseconds(histogram: &Histogram<u64>) -> Option<Spread> {
        let at = |quantile| ms(Duration::from_micros(histogram.value_at_quantile(quantile)));
        let count = histogram.len();
        (count > 0).then(|| Spread { count, p50_ms: at(0.5), p99_ms: at(0.99), max_ms: at(1.0) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn beats(beats: &[(i64, u64)]) -> Vec<Beat> {
        beats.iter().map(|&(number, at)| Beat { number, at: Duration::from_millis(at) }).collect()
    }

    fn lags_ms(acknowledged: &[Beat], replicas: &[&[Beat]]) -> Vec<u128> {
        lags(acknowledged, replicas, Duration::from_secs(1)).iter().map(|lag| lag.lag.as_millis()).collect()
    }

    #[test]
    fn a_beat_lags_until_the_slowest_replica_shows_it_or_a_later_one() {
        let acknowledged = beats(&[(1, 5), (2, 10), (4, 20), (5, 25)]);
        let early_then_stuck = beats(&[(1, 4), (4, 22)]);
        let steady = beats(&[(1, 8), (2, 13), (5, 28)]);
        assert_eq!(lags_ms(&acknowledged, &[&early_then_stuck]), [0, 12, 2, 975]);
        assert_eq!(lags_ms(&acknowledged, &[&early_then_stuck, &steady]), [3, 12, 8, 975]);
        assert!(lags_ms(&acknowledged, &[]).is_empty());
    }

    #[test]
    fn percentiles_go_by_nearest_rank() {
        let spread = Spread::of((1..=200).rev().map(Duration::from_millis));
        assert_eq!(spread, Some(Spread { count: 200, p50_ms: 100.0, p99_ms: 198.0, max_ms: 200.0 }));
        assert_eq!(Spread::of([MINUTE]).unwrap().p50_ms, 60_000.0);
        assert_eq!(Spread::of([]), None);
    }

    #[test]
    fn a_bad_second_across_two_clock_minutes_shows_in_the_worst_minute_though_not_overall() {
        let night: Vec<Lag> = (0..600_000)
            .step_by(100)
            .map(|at| (at, if (119_500..120_500).contains(&at) { 900 } else { 2 }))
            .map(|(at, lag)| Lag { from: Duration::from_millis(at), lag: Duration::from_millis(lag) })
            .collect();
        assert_eq!(Spread::of_lags(&night).unwrap().p99_ms, 2.0);
        assert_eq!(worst_minute_p99_ms(&night), Some(900.0));
        assert_eq!(worst_minute_p99_ms(&night[..50]), Some(2.0));
        assert_eq!(worst_minute_p99_ms(&night[..1205]), Some(900.0), "the night's last second counts");
    }
}
