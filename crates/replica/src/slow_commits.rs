//! Divides each heartbeat's [trace](freshet_net::trace) into stages once it is visible, and keeps the slow ones.
//!
//! Slow means well over the least that any has taken lately, so neither a long link nor a clock that is wrong makes
//! every commit slow. Slow ones in a row are one episode, of which only the worst is kept and logged.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use freshet_net::trace::{CommitPath, CommitTimes, Hop, Span, Stage, Stall};
use freshet_stream::Passage;
use freshet_types::{Intervals, Timestamp};

const SLOW_SECONDS: f64 = 0.2;
/// The least is taken over this period and the one before.
const USUAL_PERIOD: Duration = Duration::from_secs(120);
const EPISODE_MAX: Duration = Duration::from_secs(10);
const LISTED_MAX: usize = 16;

#[derive(Default)]
pub(crate) struct SlowCommits {
    staging_waits: Intervals,
    least_seconds: [Option<f64>; 2],
    period_began: Timestamp,
    /// When it began, and its worst so far.
    episode: Option<(Timestamp, CommitPath)>,
    /// The worst of each of the last episodes.
    listed: VecDeque<CommitPath>,
    totals: CommitTimes,
}

impl SlowCommits {
    pub fn on_staging_wait(&mut self, wait: Range<Timestamp>) {
        self.staging_waits.note(wait);
    }

    /// Returns the worst of an episode that has just ended.
    pub fn on_visible(&mut self, passage: &Passage) -> Option<CommitPath> {
        let (path, now) = (self.divide(passage), passage.own.sent);
        self.totals.traced += 1;
        for span in &path.spans {
            *self.totals.stage_seconds.entry(span.stage).or_default() += span.seconds.max(0.0);
        }
        let is_slow = path.seconds > self.least_seconds_with(path.seconds, now) + SLOW_SECONDS;
        let ended = self.episode.take_if(|(began, _)| !is_slow || now > *began + EPISODE_MAX).map(|(_, worst)| worst);
        self.listed.extend(ended.clone());
        if is_slow {
            self.totals.slow += 1;
            match &mut self.episode {
                Some((_, worst)) if worst.seconds >= path.seconds => {}
                Some((_, worst)) => *worst = path,
                None => self.episode = Some((now, path)),
            }
        }
        if self.listed.len() > LISTED_MAX {
            self.listed.pop_front();
        }
        ended
    }

    pub fn status(&self) -> CommitTimes {
        let slowest = self.listed.iter().chain(self.episode.iter().map(|(_, worst)| worst)).cloned().collect();
        CommitTimes { slowest, ..self.totals.clone() }
    }

    fn least_seconds_with(&mut self, seconds: f64, now: Timestamp) -> f64 {
        if now > self.period_began + USUAL_PERIOD {
            (self.period_began, self.least_seconds) = (now, [None, self.least_seconds[0]]);
        }
        let least = *self.least_seconds[0].insert(self.least_seconds[0].map_or(seconds, |least| least.min(seconds)));
        self.least_seconds[1].map_or(least, |before| before.min(least))
    }

    fn divide(&self, Passage { position, logged, earlier, own }: &Passage) -> CommitPath {
        let between = |from: Timestamp, to: Timestamp| to.seconds_since(from) - from.seconds_since(to);
        let (mut spans, mut stalls, mut last) = (Vec::new(), Vec::new(), None::<&Hop>);
        let mut add = |stage, node: Option<&String>, seconds| spans.push(Span { stage, node: node.cloned(), seconds });
        for (hop, node) in earlier.iter().map(|hop| (hop, Some(&hop.address))).chain([(own, None)]) {
            let busy = hop.busy.as_secs_f64();
            match last {
                Some(last) => add(Stage::Link, Some(&last.address), between(last.sent, hop.arrived) - busy),
                None if hop.stage == Stage::Commit => {}
                None => add(Stage::Upstream, None, between(*logged, hop.arrived) - busy),
            }
            let arrived = if hop.stage == Stage::Commit { *logged } else { hop.arrived };
            add(hop.stage, node, between(arrived, hop.released) + busy);
            if node.is_some() {
                add(Stage::Send, node, between(hop.released, hop.sent));
            }
            if !hop.stalled.is_zero() {
                stalls.push(Stall { node: node.cloned(), seconds: hop.stalled.as_secs_f64() });
            }
            last = Some(hop);
        }
        let staging = self.staging_waits.total_within(own.released..own.sent).as_secs_f64();
        add(Stage::Staging, None, staging);
        add(Stage::Apply, None, between(own.released, own.sent) - staging);
        CommitPath { position: *position, logged: *logged, seconds: between(*logged, own.sent), spans, stalls }
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::Lsn;

    use super::*;

    fn at(ms: u64) -> Timestamp {
        Timestamp(ms * 1000)
    }

    /// Logged at `ms`, on a link of 300 ms, and visible this long after the replica had written it.
    fn passage(ms: u64, visible_after: u64) -> Passage {
        let hop = |address: &str, stage, [arrived, released, sent]: [u64; 3]| {
            let ([arrived, released, sent], [busy, stalled]) =
                ([arrived, released, sent].map(|it| at(ms + it)), [Duration::ZERO; 2]);
            Hop { address: address.into(), stage, arrived, busy, released, sent, stalled }
        };
        let earlier = vec![hop("p:1", Stage::Commit, [0, 1, 1]), hop("d:1", Stage::Decode, [1, 2, 2])];
        let own = hop("", Stage::Log, [302, 302, 302 + visible_after]);
        Passage { position: Lsn(ms), logged: at(ms), earlier, own }
    }

    #[test]
    fn a_long_link_is_not_slow_and_a_wait_for_staging_is_told_once_by_its_worst() {
        let mut slow = SlowCommits::default();
        assert_eq!(slow.on_visible(&passage(0, 1)), None);
        slow.on_staging_wait(at(1300)..at(2202));
        assert_eq!(slow.on_visible(&passage(1000, 1000)), None);
        assert_eq!(slow.on_visible(&passage(1500, 500)), None);
        assert_eq!(
            slow.on_visible(&passage(2000, 1)).unwrap().to_string(),
            "a commit took 1302 ms to become visible: staging 900 ms, link 300 ms from d:1, apply 100 ms"
        );
        let CommitTimes { traced, slow, slowest, .. } = slow.status();
        assert_eq!((traced, slow, slowest.len()), (4, 2, 1));
    }

    #[test]
    fn a_link_is_not_blamed_for_the_time_in_which_its_receiver_was_writing() {
        let mut late = passage(0, 0);
        (late.own.busy, late.own.stalled) = (Duration::from_millis(299), Duration::from_millis(250));
        assert_eq!(
            SlowCommits::default().divide(&late).to_string(),
            "a commit took 302 ms to become visible: log 299 ms; this process stood still for 250 ms"
        );
    }
}
