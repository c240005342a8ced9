//! Moves a session between its own thread and the shared ones, by how it behaves.
//!
//! A small transaction on a thread that has just woken spends half its time on cold caches. On a thread that
//! serves many sessions it does not, but then each delays the others for as long as it runs. So a session
//! joins them once its turns have been short for a while, and goes home when they are not, or are about not to be.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::runtime::Handle;

/// A turn earns what it leaves of this, and pays what it takes beyond it.
const FAIR_TURN: Duration = Duration::from_micros(300);
/// With this much, a session may share a thread. It saves no more.
const CREDIT_MAX: Duration = Duration::from_millis(16);
/// With less than this, it goes home.
const CREDIT_MIN: Duration = Duration::from_millis(12);

thread_local! {
    /// Set during a turn that has asked to go home.
    static STEPS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// Where the turn that is under way runs.
    static PLACE: Cell<Place> = const { Cell::new(Place::Home) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Home,
    Away,
}

/// For a session that is about to compute, or block, for long. It also lets a cancel be noticed.
pub async fn step_aside() {
    STEPS_ASIDE.set(true);
    tokio::task::yield_now().await;
}

/// For a session whose next step may or may not be long. It costs nothing to one that is at home.
pub async fn stay_home() {
    match PLACE.get() {
        Place::Home => STEPS_ASIDE.set(true),
        Place::Away => step_aside().await,
    }
}

/// Runs the session to its end. Call it on the session's own thread, which sleeps while the session is away.
pub async fn commute(work: BoxFuture<'static, ()>, shared: Handle) {
    let mut at_home = Some(Commuter { work, credit: Credit::default() });
    while let Some(commuter) = at_home {
        let Some(commuter) = commuter.run_at(Place::Home).await else { return };
        at_home = shared.spawn(commuter.run_at(Place::Away)).await.ok().flatten();
    }
}

struct Commuter {
    work: BoxFuture<'static, ()>,
    credit: Credit,
}

impl Commuter {
    /// Returns when it is time to move, or with `None` if the session has ended.
    async fn run_at(mut self, place: Place) -> Option<Commuter> {
        let is_time_to_move = if place == Place::Home { Credit::may_share } else { Credit::must_leave };
        let goes_on = poll_fn(|cx| {
            PLACE.set(place);
            let began = Instant::now();
            if self.work.as_mut().poll(cx).is_ready() {
                return Poll::Ready(false);
            }
            self.credit = if STEPS_ASIDE.take() { Credit::default() } else { self.credit.after(began.elapsed()) };
            if is_time_to_move(self.credit) { Poll::Ready(true) } else { Poll::Pending }
        });
        goes_on.await.then_some(self)
    }
}

#[derive(Clone, Copy, Default)]
struct Credit(Duration);

impl Credit {
    fn after(self, turn: Duration) -> Credit {
        Credit((self.0 + FAIR_TURN).saturating_sub(turn).min(CREDIT_MAX))
    }

    fn may_share(self) -> bool {
        self.0 == CREDIT_MAX
    }

    fn must_leave(self) -> bool {
        self.0 < CREDIT_MIN
    }
}

#[cfg(test)]
mod tests {
    use std::thread::current;

    use super::*;

    #[test]
    fn a_session_shares_a_thread_only_while_its_turns_are_short() {
        let after =
            |credit: Credit, turns, micros| (0..turns).fold(credit, |it, _| it.after(Duration::from_micros(micros)));
        assert!(!after(Credit::default(), 1000, 400).may_share());
        let brisk = after(Credit::default(), 1000, 100);
        assert!(brisk.may_share() && !after(brisk, 1, 2000).must_leave());
        assert!(after(brisk, 1, 5000).must_leave() && after(brisk, 100, 400).must_leave());
    }

    #[tokio::test]
    async fn a_session_is_back_on_its_own_thread_before_it_does_anything_long() {
        let (shared, home) = (tokio::runtime::Runtime::new().unwrap(), current().id());
        let (done, has_ended) = tokio::sync::oneshot::channel();
        let work = async move {
            for _ in 0..3 {
                while current().id() == home {
                    tokio::task::yield_now().await;
                }
                step_aside().await;
                assert_eq!(current().id(), home);
            }
            done.send(()).unwrap();
        };
        commute(Box::pin(work), shared.handle().clone()).await;
        shared.shutdown_background();
        has_ended.await.unwrap();
    }
}
