//! Threads that poll sessions.
//!
//! All sessions' sockets and timers belong to one Tokio runtime, the *reactor*, which has no thread of its own. A
//! foreground thread with nothing to do watches it, and polls the first session that it wakes. So a request to an idle
//! node waits for one thread to wake, and not for two.
//!
//! That poll may be long, and waking another watcher for each would cost more than most polls do. So while the node is
//! busy one idle thread, the *deputy*, only naps, and takes over if it finds the reactor unwatched.
//!
//! Invariant: no thread sleeps while sessions are queued or the reactor is unwatched, unless another is on its way
//! there or is the deputy. Tokio's own pool does not promise this, and in it one long poll can hold up every socket.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Handle, Runtime};

use super::queue::Queue;

/// Parsing and planning recurse. Only the pages that are touched cost memory.
const STACK_BYTES: usize = 8 << 20;
/// Not so nice that a thread is starved while it holds a lock which the foreground needs.
const BACKGROUND_NICENESS: i32 = 10;
/// The reactor is looked at this often, even if there is always a session to poll.
const UNWATCHED_MAX: Duration = Duration::from_millis(1);
/// A node on which no session has woken for this long needs no deputy.
const IDLE_AFTER: Duration = Duration::from_millis(50);
/// A pool none of whose threads has come for more work in this time is stuck.
const STUCK_AFTER: Duration = Duration::from_millis(20);
/// A poll that has lasted this long is not merely slowed by a busy machine.
const TIED_UP_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Foreground,
    Background,
}

impl Kind {
    pub fn thread_name(self) -> &'static str {
        match self {
            Kind::Foreground => "session",
            Kind::Background => "session-long",
        }
    }
}

pub struct Pool {
    kind: Kind,
    /// It has more only while threads are stuck.
    threads_usual: usize,
    /// Apart from those that are [tied up](TIED_UP_AFTER).
    threads_max: usize,
    reactor: Handle,
    state: Mutex<State>,
}

struct State {
    /// A session is here at most once, so the limit on connections bounds it.
    queue: Queue<(Runnable, Instant)>,
    threads: usize,
    /// When each of the background's present polls began, in order.
    polls_begun: VecDeque<Instant>,
    /// The last to have worked is the first to work again, while its caches are warm.
    asleep: Vec<Thread>,
    is_watched: bool,
    watcher: Option<Waker>,
    watched_at: Instant,
    has_deputy: bool,
    /// When a thread last came for work.
    moved_at: Instant,
    /// Since the last [`Pool::take_mean_wait`].
    waited: Duration,
    polls: u32,
    is_closed: bool,
}

impl State {
    fn threads_not_tied_up(&self) -> usize {
        self.threads - self.polls_begun.partition_point(|began| began.elapsed() > TIED_UP_AFTER)
    }
}

impl Pool {
    /// It has no threads until [`Pool::add_threads_if_needed`] is called.
    pub fn new(kind: Kind, threads_usual: usize, threads_max: usize, reactor: Handle) -> Arc<Pool> {
        let state = State {
            queue: Queue::new(),
            threads: 0,
            polls_begun: VecDeque::new(),
            asleep: Vec::new(),
            is_watched: false,
            watcher: None,
            watched_at: Instant::now(),
            has_deputy: false,
            moved_at: Instant::now(),
            waited: Duration::ZERO,
            polls: 0,
            is_closed: false,
        };
        Arc::new(Pool { kind, threads_usual, threads_max, reactor, state: Mutex::new(state) })
    }

    pub fn push(&self, session: Runnable, is_regular: bool) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.queue.push((session, now), is_regular);
        let watcher = state.watcher.take();
        let sleeper = if state.is_watched { None } else { state.asleep.pop() };
        drop(state);
        watcher.into_iter().for_each(Waker::wake);
        sleeper.iter().for_each(Thread::unpark);
    }

    /// How long the polls since the last call were queued, on average.
    pub fn take_mean_wait(&self) -> Duration {
        let mut state = self.state.lock();
        std::mem::take(&mut state.waited).checked_div(std::mem::take(&mut state.polls)).unwrap_or_default()
    }

    pub fn add_threads_if_needed(self: &Arc<Pool>, reactor: &Arc<Runtime>) {
        let state = self.state.lock();
        let has_work = self.kind == Kind::Foreground || !state.queue.is_empty();
        let is_stuck =
            has_work && !state.is_watched && state.asleep.is_empty() && state.moved_at.elapsed() > STUCK_AFTER;
        let needs_another = is_stuck && state.threads_not_tied_up() < self.threads_max;
        let missing = self.threads_usual.saturating_sub(state.threads).max(needs_another.into());
        drop(state);
        for _ in 0..missing {
            let (pool, reactor) = (self.clone(), reactor.clone());
            let thread = thread::Builder::new().name(self.kind.thread_name().into()).stack_size(STACK_BYTES);
            self.state.lock().threads += 1;
            if let Err(error) = thread.spawn(move || pool.serve(&reactor)) {
                self.state.lock().threads -= 1;
                return tracing::error!(%error, "a thread for sessions could not start; raise the limit on threads");
            }
        }
    }

    /// Threads end once the queue is empty.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.watcher.take().into_iter().for_each(Waker::wake);
        state.asleep.drain(..).for_each(|sleeper| sleeper.unpark());
    }

    fn serve(&self, reactor: &Runtime) {
        if self.kind == Kind::Background {
            freshet_env::lower_priority(BACKGROUND_NICENESS);
        }
        let mut began = None;
        while let Some(session) = self.next(reactor, &mut began) {
            // `block_on` lends it the reactor, and Tokio's budget, which ends a poll whose socket never runs dry.
            let _ = catch_unwind(AssertUnwindSafe(|| self.reactor.block_on(async { session.run() })));
        }
    }

    /// `None` if this thread is to end. `began` is its entry among the polls that have begun.
    fn next(&self, reactor: &Runtime, began: &mut Option<Instant>) -> Option<Runnable> {
        let mut state = self.state.lock();
        if let Some(began) = began.take() {
            let place = state.polls_begun.binary_search(&began).expect("each poll is listed");
            state.polls_begun.remove(place);
            if state.threads > self.threads_max && state.threads_not_tied_up() > self.threads_max {
                state.threads -= 1;
                return None;
            }
        }
        loop {
            let now = Instant::now();
            state.moved_at = now;
            let lacks_watcher = self.kind == Kind::Foreground && !state.is_watched && !state.is_closed;
            if lacks_watcher && (state.queue.is_empty() || now > state.watched_at + UNWATCHED_MAX) {
                state.is_watched = true;
                MutexGuard::unlocked(&mut state, || reactor.block_on(self.until_queued()));
                (state.is_watched, state.watcher, state.watched_at) = (false, None, Instant::now());
            } else if let Some((session, queued_at)) = state.queue.pop() {
                state.waited += now.saturating_duration_since(queued_at);
                state.polls = state.polls.saturating_add(1);
                if self.kind == Kind::Background {
                    state.polls_begun.push_back(*began.insert(now));
                }
                let needs_relief = (lacks_watcher && !state.has_deputy) || !state.queue.is_empty();
                let relief = if needs_relief { state.asleep.pop() } else { None };
                drop(state);
                relief.iter().for_each(Thread::unpark);
                return Some(session);
            } else if state.is_closed || (state.threads > self.threads_usual && !state.asleep.is_empty()) {
                state.threads -= 1;
                return None;
            } else if self.kind == Kind::Foreground && !state.has_deputy && now < state.watched_at + IDLE_AFTER {
                nap(&mut state);
            } else {
                sleep(&mut state);
            }
        }
    }

    /// Has the reactor look at sockets and timers at least once.
    async fn until_queued(&self) {
        if !self.state.lock().queue.is_empty() {
            return tokio::task::yield_now().await;
        }
        let is_queued = poll_fn(|cx| {
            let mut state = self.state.lock();
            if state.is_closed || !state.queue.is_empty() {
                return Poll::Ready(());
            }
            state.watcher = Some(cx.waker().clone());
            Poll::Pending
        });
        is_queued.await;
    }
}

/// As the deputy, which is the last to be woken for other work.
fn nap(state: &mut MutexGuard<State>) {
    let me = thread::current();
    state.has_deputy = true;
    state.asleep.insert(0, me.clone());
    MutexGuard::unlocked(state, || thread::park_timeout(UNWATCHED_MAX));
    state.asleep.retain(|sleeper| sleeper.id() != me.id());
    state.has_deputy = false;
}

fn sleep(state: &mut MutexGuard<State>) {
    let me = thread::current();
    state.asleep.push(me.clone());
    while state.asleep.iter().any(|sleeper| sleeper.id() == me.id()) {
        MutexGuard::unlocked(state, thread::park);
    }
}
