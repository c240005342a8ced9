//! Tells a link's own delay from a queue that the bulk lane has made.
//!
//! Jitter, a longer route and a machine that is often off its processor all make receipts late, just
//! as a queue does. But only a queue goes away when less is sent. So now and then a *probe* halves what
//! is in flight. If the round trip does not fall with that, then it is the link's own.
//!
//! ```text
//!  in flight   ────╲        ╱────       a queue             90 ms → 45 ms
//!                   ╲______╱            60 ms and jitter    90 ms → 85 ms
//! ```
//!
//! A probe costs about one round trip of the link's time. While probes find nothing new, they come
//! once in 32 round trips.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The round trips between two probes double, while nothing new is found.
const REST_ROUND_TRIPS_MIN: u32 = 4;
const REST_ROUND_TRIPS_MAX: u32 = 32;
const FINDINGS_KEPT: usize = 12;
/// What is allowed for a link's worst moments is a queue in its best, and a link that seems silent is dropped.
const UNEVENNESS_MAX: Duration = Duration::from_millis(300);
/// A probe that meets no delay lasts this many times as long as the delay that it has set out to explain.
const SPELLS_AWAITED: u32 = 6;
const PATIENCE_MAX: Duration = Duration::from_secs(1);

pub(super) enum Finding {
    /// Receipts were late even with half as much in flight.
    LongerDelay,
    NothingNew,
}

/// What the last probes have found.
#[derive(Default)]
pub(super) struct OwnDelay {
    /// Zero for one that found a queue. The latest is first.
    findings: VecDeque<Duration>,
    /// The longest of those but one, since one may have met a hiccup.
    usual: Duration,
    /// When the last probe ended, and for how many round trips the next is put off.
    rest: Option<(Instant, u32)>,
}

/// One halving of what is in flight, until the receipts for that have come.
pub(super) struct Probe {
    /// What may be in flight. It falls and rises with the receipts, so that no burst follows the probe.
    pub allowed_bytes: u64,
    half_bytes: u64,
    /// Round trips up to this have not counted as late so far.
    prompt: Duration,
    /// The longest round trip of the pieces that were in flight when it began.
    before: Duration,
    began: Instant,
    /// The pieces that were sent between these two moments are measured.
    halved_at: Option<Instant>,
    restored_at: Option<Instant>,
    longest: Duration,
}

impl OwnDelay {
    /// The longest round trip that the link takes by itself, as far as probes have shown.
    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn is_due(&self, round_trip: Duration, now: Instant) -> bool {
        self.rest.is_none_or(|(since, round_trips)| now - since >= round_trip * round_trips)
    }

    /// Takes a probe that has ended.
    pub fn note(&mut self, probe: &Probe, now: Instant) -> Finding {
        let is_queue = probe.longest < probe.before * 2 / 3;
        let found = if is_queue { Duration::ZERO } else { probe.longest };
        self.findings.push_front(found);
        self.findings.truncate(FINDINGS_KEPT);
        let mut sorted = Vec::from_iter(self.findings.iter().copied().filter(|it| !it.is_zero()));
        sorted.sort_unstable();
        self.usual = match sorted[..] {
            [.., longest_but_one, _] => longest_but_one.min(sorted[0] + UNEVENNESS_MAX),
            _ => Duration::ZERO,
        };
        if found > probe.prompt {
            self.rest = None;
            return Finding::LongerDelay;
        }
        let round_trips = self.rest.map_or(REST_ROUND_TRIPS_MIN, |(_, last)| (2 * last).min(REST_ROUND_TRIPS_MAX));
        self.rest = Some((now, round_trips));
        Finding::NothingNew
    }
}

impl Probe {
    pub fn new(in_flight_bytes: u64, round_trip: Duration, prompt: Duration, now: Instant) -> Probe {
        Probe {
            allowed_bytes: in_flight_bytes,
            half_bytes: in_flight_bytes / 2,
            prompt,
            before: round_trip,
            began: now,
            halved_at: None,
            restored_at: None,
            longest: Duration::ZERO,
        }
    }

    /// Takes the receipt for a piece of so many bytes. Returns whether the probe has ended.
    pub fn on_receipt(&mut self, bytes: u64, sent: Instant, now: Instant) -> bool {
        if sent < self.began {
            self.before = self.before.max(now - sent);
        }
        match self.halved_at {
            None => {
                self.allowed_bytes = self.allowed_bytes.saturating_sub(bytes.div_ceil(2)).max(self.half_bytes);
                self.halved_at = (self.allowed_bytes == self.half_bytes).then_some(now);
            }
            Some(halved_at) if sent < halved_at => {}
            Some(_) if self.restored_at.is_some_and(|at| sent >= at) => return true,
            Some(halved_at) => {
                self.longest = self.longest.max(now - sent);
                // A delay that comes in spells is given the time to come again.
                let patience = (SPELLS_AWAITED * self.before.saturating_sub(self.prompt)).min(PATIENCE_MAX);
                if self.longest > self.prompt || now - halved_at >= patience {
                    self.restored_at.get_or_insert(now);
                    self.allowed_bytes += bytes;
                }
            }
        }
        false
    }
}
