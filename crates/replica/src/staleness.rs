//! Proves that the replica is no staler than a bound, without comparing two machines' clocks.
//!
//! The replica notes the time, and then asks the primary for its position. Once it has applied that far,
//! it shows every commit that was acknowledged before the time that it noted. Delays only make it seem
//! staler. It asks only while sessions have a bound, and once for all of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use freshet_store::Store;
use freshet_types::{DatabaseId, Fault, Lsn};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;
use crate::upstreams::{HOPS_MAX, ask_position};

/// The next question goes out when this much of the bound is used up, so a busy session never waits.
const QUESTIONS_IN_A_BOUND: u32 = 4;
const QUESTION_GAP_MIN: Duration = Duration::from_millis(50);
const SOUNDINGS_MAX: usize = 1024;
/// How often a waiting statement looks whether its time is up.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Staleness {
    soundings: watch::Sender<Soundings>,
    wanted: Notify,
}

#[derive(Default)]
struct Soundings {
    /// Oldest first.
    taken: VecDeque<Sounding>,
    /// When a question last went unanswered, and why.
    failure: Option<(Instant, String)>,
    /// Nobody is asking, and after a promotion nobody ever will.
    have_ceased: bool,
}

/// Lives for as long as questions are being asked.
struct Asking<'a>(&'a Staleness);

impl Asking<'_> {
    fn begin(staleness: &Staleness) -> Asking<'_> {
        staleness.soundings.send_modify(|soundings| soundings.have_ceased = false);
        Asking(staleness)
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.soundings.send_modify(|soundings| soundings.have_ceased = true);
    }
}

/// The primary was at `position` at some moment between the two times.
struct Sounding {
    asked: Instant,
    answered: Instant,
    position: Lsn,
}

#[derive(Debug, PartialEq, Eq)]
enum Finding {
    Fresh,
    Stale(String),
    Unknown,
}

impl Staleness {
    /// Returns once the store has every commit that was acknowledged `bound` ago, or says why it may not.
    pub async fn prove(&self, bound: Duration, mut applied: watch::Receiver<Lsn>) -> Result<(), String> {
        let (began, mut soundings) = (Instant::now(), self.soundings.subscribe());
        let is_recent = |sounding: &Sounding| began < sounding.asked + bound / QUESTIONS_IN_A_BOUND;
        loop {
            if !soundings.borrow().taken.back().is_some_and(is_recent) {
                self.wanted.notify_one();
            }
            let finding = soundings.borrow_and_update().judge(bound, began, *applied.borrow_and_update());
            match finding {
                Finding::Fresh => return Ok(()),
                Finding::Stale(why) => return Err(why),
                Finding::Unknown => {}
            }
            let news = async {
                tokio::select! {
                    biased;
                    moved = applied.changed() => moved,
                    heard = soundings.changed() => heard,
                }
            };
            if let Ok(Err(_)) = timeout(LOOK_INTERVAL, news).await {
                return Err("It is stopping, or filling itself again.".into());
            }
        }
    }
}

/// Asks the primary whenever a session wants it to.
pub(crate) async fn sound(node: Arc<Node>, database: DatabaseId, store: Store) -> Result<(), Fault> {
    let _asking = Asking::begin(&node.staleness);
    loop {
        node.staleness.wanted.notified().await;
        let asked = Instant::now();
        let answer = ask_position(&node, database, HOPS_MAX).await;
        node.staleness.soundings.send_modify(|soundings| match answer {
            Ok(position) => soundings.add(Sounding { asked, answered: Instant::now(), position }, store.applied()),
            Err(broken) => soundings.failure = Some((Instant::now(), broken.to_string())),
        });
        sleep(QUESTION_GAP_MIN).await;
    }
}

impl Soundings {
    fn add(&mut self, sounding: Sounding, applied: Lsn) {
        self.taken.drain(..self.passed(applied).saturating_sub(1));
        self.taken.truncate(SOUNDINGS_MAX - 1);
        self.taken.push_back(sounding);
    }

    fn passed(&self, applied: Lsn) -> usize {
        self.taken.iter().take_while(|sounding| sounding.position <= applied).count()
    }

    /// For a statement that `began` then.
    fn judge(&self, bound: Duration, began: Instant, applied: Lsn) -> Finding {
        let passed = self.passed(applied);
        let suffices = |sounding: &Sounding| began <= sounding.asked + bound;
        let behind = self.taken.get(passed).map(|next| next.answered.elapsed()).filter(|&behind| behind > bound);
        match (behind, &self.failure) {
            _ if self.taken.range(..passed).any(suffices) => Finding::Fresh,
            (Some(behind), _) => Finding::Stale(format!("It is at least {behind:.1?} behind the primary.")),
            (_, Some((at, why))) if *at >= began => Finding::Stale(format!("It cannot hear from the primary: {why}.")),
            _ if self.have_ceased => Finding::Stale("It has stopped following the primary.".into()),
            _ => Finding::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_log::sim::World;

    use super::*;

    #[test]
    fn freshness_counts_from_the_question_and_staleness_from_the_answer() {
        World::run(0, async |_| {
            let (mut soundings, asked, seconds) = (Soundings::default(), Instant::now(), Duration::from_secs);
            sleep(seconds(4)).await;
            soundings.add(Sounding { asked, answered: Instant::now(), position: Lsn(10) }, Lsn(0));
            sleep(seconds(2)).await;
            let judge = |bound, applied| soundings.judge(seconds(bound), Instant::now(), Lsn(applied));
            assert_eq!([judge(6, 10), judge(5, 10), judge(6, 9)], [Finding::Fresh, Finding::Unknown, Finding::Unknown]);
            assert_eq!(judge(1, 9), Finding::Stale("It is at least 2.0s behind the primary.".into()));
        });
    }
}
