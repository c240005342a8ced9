//! Moves a session between its own thread and the shared ones, by how it behaves.
//!
//! A small transaction on a thread that has just woken spends half its time on cold caches. On a thread that
//! serves many sessions it does not, but then each delays the others for as long as it runs. So a session
//! joins them once its polls have been short for a while, and goes back to its own when they are not, or are about
//! not to be.
//!
//! Not every long poll can be foreseen. If such polls take all the shared threads, every other session's own thread
//! takes it back.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use freshet_sql::placement::{PLACE, Place, STEPS_ASIDE};
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use parking_lot::Mutex;

use super::pool::Pool;

/// A poll earns what it leaves of this, and pays what it takes beyond it.
const FAIR_POLL: Duration = Duration::from_micros(300);
/// With this much, a session may share a thread. It saves no more.
const CREDIT_MAX: Duration = Duration::from_millis(16);
/// With less than this, it goes back to its own thread.
const CREDIT_MIN: Duration = Duration::from_millis(12);

/// Runs the session to its end. Call it on the session's own thread, which sleeps while the session is in the pool.
pub async fn run_migrating(work: BoxFuture<'static, ()>, shared: Arc<Pool>) {
    let mut session = Migrant { work: work.fuse(), credit: Credit::default() };
    while poll_fn(|cx| session.poll_once(Place::Dedicated, cx)).await == Next::Move {
        let Some(returned) = visit(session, &shared).await else { return };
        session = returned;
    }
}

/// Lends the session to the pool, until it leaves or the pool stalls. `None` if it has ended there.
async fn visit(session: Migrant, shared: &Pool) -> Option<Migrant> {
    let slot = Arc::new(Mutex::new(Some(session)));
    let lent = slot.clone();
    let mut pooled = shared.spawn(poll_fn(move |cx| match &mut *lent.lock() {
        Some(session) => session.poll_once(Place::Pooled, cx),
        None => Poll::Ready(Next::Move),
    }));
    loop {
        tokio::select! {
            next = &mut pooled => return slot.lock().take().filter(|_| matches!(next, Ok(Next::Move))),
            // The slot is locked for as long as the session's own poll lasts.
            () = shared.stalled() => if let Some(session) = slot.try_lock().and_then(|mut slot| slot.take()) {
                pooled.abort();
                return Some(Migrant { credit: Credit::default(), ..session });
            }
        }
    }
}

struct Migrant {
    /// Fused, since a stall may take back a session that has just ended.
    work: Fuse<BoxFuture<'static, ()>>,
    credit: Credit,
}

#[derive(PartialEq)]
enum Next {
    Move,
    End,
}

impl Migrant {
    fn poll_once(&mut self, place: Place, cx: &mut Context) -> Poll<Next> {
        PLACE.set(place);
        let began = Instant::now();
        if self.work.is_terminated() || self.work.poll_unpin(cx).is_ready() {
            return Poll::Ready(Next::End);
        }
        self.credit = if STEPS_ASIDE.take() { Credit::default() } else { self.credit.after(began.elapsed()) };
        let moves = if place == Place::Dedicated { self.credit.may_share() } else { self.credit.must_leave() };
        if moves { Poll::Ready(Next::Move) } else { Poll::Pending }
    }
}

#[derive(Clone, Copy, Default)]
struct Credit(Duration);

impl Credit {
    fn after(self, poll: Duration) -> Credit {
        Credit((self.0 + FAIR_POLL).saturating_sub(poll).min(CREDIT_MAX))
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

    use freshet_sql::placement::step_aside;

    use super::*;

    #[test]
    fn a_session_shares_a_thread_only_while_its_polls_are_short() {
        let after =
            |credit: Credit, polls, micros| (0..polls).fold(credit, |it, _| it.after(Duration::from_micros(micros)));
        assert!(!after(Credit::default(), 1000, 400).may_share());
        let short_running = after(Credit::default(), 1000, 100);
        assert!(short_running.may_share() && !after(short_running, 1, 2000).must_leave());
        assert!(after(short_running, 1, 5000).must_leave() && after(short_running, 100, 400).must_leave());
    }

    #[tokio::test]
    async fn a_session_is_back_on_its_own_thread_before_it_does_anything_long() {
        let (shared, dedicated) = (Pool::start("shared", 2).unwrap(), current().id());
        let (done, has_ended) = tokio::sync::oneshot::channel();
        let work = async move {
            for _ in 0..3 {
                while current().id() == dedicated {
                    tokio::task::yield_now().await;
                }
                step_aside().await;
                assert_eq!(current().id(), dedicated);
            }
            done.send(()).unwrap();
        };
        run_migrating(Box::pin(work), shared.into()).await;
        has_ended.await.unwrap();
    }

    #[tokio::test]
    async fn a_session_goes_on_on_its_own_thread_while_others_hold_every_shared_thread() {
        let (shared, dedicated) = (Arc::new(Pool::start("shared", 1).unwrap()), current().id());
        let (pool, (done, is_done)) = (shared.clone(), std::sync::mpsc::channel());
        let (started, long_poll) = tokio::sync::oneshot::channel();
        let work = async move {
            while current().id() == dedicated {
                tokio::task::yield_now().await;
            }
            started.send(pool.spawn(async move { is_done.recv_timeout(Duration::from_secs(60)) })).unwrap();
            while current().id() != dedicated {
                tokio::task::yield_now().await;
            }
            done.send(()).unwrap();
        };
        let session = run_migrating(Box::pin(work), shared.clone());
        let ((), long_poll) = tokio::join!(session, async { long_poll.await.unwrap().await.unwrap() });
        long_poll.expect("the session ended while the long poll held the pool");
    }
}
