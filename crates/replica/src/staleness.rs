//! Proves that the replica is no staler than a bound, without comparing two machines' clocks.
//!
//! The replica notes the time, and then asks the primary for its position. Once it has applied that far,
//! it shows every commit that was acknowledged before the time that it noted. Delays only make it seem
//! staler. It asks only while sessions have a bound, and once for all of them.
//!
//! The monotonic clock stops while a machine is suspended, so a proof ages by the wall clock too. A jump of that costs
//! only another question.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_env::{Clock, Moment};
use freshet_net::peer::{Broken, STALE_AFTER};
use freshet_store::Store;
use freshet_types::{Fault, Tip};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

/// The next question goes out when this much of the bound is used up, so a busy session never waits.
const QUESTIONS_IN_A_BOUND: u32 = 4;
const QUESTION_GAP_MIN: Duration = Duration::from_millis(50);
const SAMPLES_MAX: usize = 1024;
/// How often a waiting statement looks whether its time is up.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Staleness {
    samples: watch::Sender<Samples>,
    wanted: Notify,
}

#[derive(Default)]
struct Samples {
    /// Oldest first.
    taken: VecDeque<Sample>,
    /// When a question last went unanswered, and why.
    failure: Option<(Instant, String)>,
    /// The decoder is at least this far behind, by its words since the open question was asked.
    decoders_lag: Duration,
    /// Nobody is asking: the replica is stopping, or filling itself again.
    have_ceased: bool,
}

/// Lives for as long as questions are being asked.
struct Asking<'a>(&'a Staleness);

impl Asking<'_> {
    fn begin(staleness: &Staleness) -> Asking<'_> {
        staleness.samples.send_modify(|samples| (samples.have_ceased, samples.decoders_lag) = (false, Duration::ZERO));
        Asking(staleness)
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.samples.send_modify(|samples| samples.have_ceased = true);
    }
}

/// The primary was at `position` at some moment between the two times.
struct Sample {
    asked: Moment,
    answered: Instant,
    position: Tip,
}

#[derive(Debug, PartialEq, Eq)]
enum Freshness {
    Fresh,
    Stale(String),
    Unknown,
}

impl Staleness {
    /// Returns once the store has every commit that was acknowledged `bound` ago, or says why it may not.
    pub async fn prove(&self, clock: &dyn Clock, bound: Duration, store: &Store) -> Result<(), String> {
        let (began, mut samples, mut applied) = (clock.moment(), self.samples.subscribe(), store.watch_applied());
        let is_recent = |sample: &Sample| began.since(sample.asked) < bound / QUESTIONS_IN_A_BOUND;
        loop {
            if !samples.borrow().taken.back().is_some_and(is_recent) {
                self.wanted.notify_one();
            }
            applied.mark_unchanged();
            let freshness = samples.borrow_and_update().freshness(bound, began, |tip| store.has_applied(tip));
            match freshness {
                Freshness::Fresh => return Ok(()),
                Freshness::Stale(why) => return Err(why),
                Freshness::Unknown => {}
            }
            let news = async {
                tokio::select! {
                    biased;
                    moved = applied.changed() => moved,
                    heard = samples.changed() => heard,
                }
            };
            let _ = timeout(LOOK_INTERVAL, news).await;
        }
    }

    /// Asks the primary for its position whenever a session wants it to.
    pub async fn sample<A>(&self, clock: &dyn Clock, store: &Store, ask_position: impl Fn() -> A) -> Result<(), Fault>
    where
        A: Future<Output = Result<Tip, Broken>>,
    {
        let _asking = Asking::begin(self);
        loop {
            self.wanted.notified().await;
            let asked = clock.moment();
            let answer = ask_position().await;
            self.samples.send_modify(|samples| {
                samples.decoders_lag = Duration::ZERO;
                match answer {
                    Ok(position) => {
                        samples.add(Sample { asked, answered: Instant::now(), position }, |tip| store.has_applied(tip))
                    }
                    Err(broken) => samples.failure = Some((Instant::now(), broken.to_string())),
                }
            });
            sleep(QUESTION_GAP_MIN).await;
        }
    }

    /// For a store that replaces another. It may be of another history, and so never reach the positions that are known.
    pub fn forget_all_but_applied(&self, store: &Store) {
        self.samples.send_modify(|samples| samples.taken.retain(|sample| store.has_applied(sample.position)));
    }

    /// Notes that the decoder has spent another [`STALE_AFTER`] without reaching the open question's moment.
    pub fn note_lag(&self) {
        self.samples.send_modify(|samples| samples.decoders_lag += STALE_AFTER);
    }
}

impl Samples {
    fn add(&mut self, sample: Sample, is_applied: impl Fn(Tip) -> bool) {
        self.taken.drain(..self.passed(is_applied).saturating_sub(1));
        self.taken.truncate(SAMPLES_MAX - 1);
        self.taken.push_back(sample);
    }

    /// How many samples lead up to the last that is applied. One of another history never is, and hides no later one.
    fn passed(&self, is_applied: impl Fn(Tip) -> bool) -> usize {
        self.taken.iter().rposition(|sample| is_applied(sample.position)).map_or(0, |last| last + 1)
    }

    /// For a statement that `began` then.
    fn freshness(&self, bound: Duration, began: Moment, is_applied: impl Fn(Tip) -> bool) -> Freshness {
        let passed = self.passed(is_applied);
        let suffices = |sample: &Sample| began.since(sample.asked) <= bound;
        let behind = self.taken.get(passed).map(|next| next.answered.elapsed()).filter(|&behind| behind > bound);
        match (behind, &self.failure) {
            _ if self.taken.range(..passed).any(suffices) => Freshness::Fresh,
            (Some(behind), _) => Freshness::Stale(format!("It is at least {behind:.1?} behind the primary.")),
            (_, Some((at, why))) if *at >= began.instant => {
                Freshness::Stale(format!("It cannot hear from the primary: {why}."))
            }
            _ if self.decoders_lag > bound => Freshness::Stale(format!(
                "Its decoder has not caught up with the source in {:.1?}, or cannot prove that it has.",
                self.decoders_lag
            )),
            _ if self.have_ceased => Freshness::Stale("It has stopped following the primary.".into()),
            _ => Freshness::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;

    use freshet_types::Lsn;

    use super::*;

    #[test]
    fn freshness_counts_from_the_question_and_staleness_from_the_answer() {
        World::run(0, async |world| {
            let clock = world.machine("replica").env().clock;
            let (mut samples, asked, seconds) = (Samples::default(), clock.moment(), Duration::from_secs);
            sleep(seconds(4)).await;
            samples
                .add(Sample { asked, answered: Instant::now(), position: Tip { lsn: Lsn(10), term: None } }, |_| false);
            sleep(seconds(2)).await;
            let freshness =
                |bound, applied| samples.freshness(seconds(bound), clock.moment(), |tip| tip.lsn <= Lsn(applied));
            assert_eq!(
                [freshness(6, 10), freshness(5, 10), freshness(6, 9)],
                [Freshness::Fresh, Freshness::Unknown, Freshness::Unknown]
            );
            assert_eq!(freshness(1, 9), Freshness::Stale("It is at least 2.0s behind the primary.".into()));
        });
    }
}
