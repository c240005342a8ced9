//! Threads of a lower priority, for the polls that are known to be long.
//!
//! The watchdog adds a thread while all are stuck in long polls, but only so many, since a busy machine makes them all
//! look stuck, and each takes memory. One that has been in a single poll for seconds does not count among those.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use async_task::Runnable;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;

use super::queue::Queue;
use super::threads::{self, STUCK_AFTER};

pub const THREADS_ADDED_MAX: usize = 48;
/// A poll that has lasted this long is not merely slowed by a busy machine.
const TIED_UP_AFTER: Duration = Duration::from_secs(2);

/// What tells the pools of this type apart.
#[derive(Clone, Copy)]
pub struct Kind {
    pub thread_name: &'static str,
    niceness: i32,
    /// Whether its threads start only once a session has asked for one.
    is_lazy: bool,
}

/// For the reads of a few milliseconds, which a page waits for. They give way a little to short ones and to replication.
pub const LONG_READS: Kind = Kind { thread_name: "session-read", niceness: 3, is_lazy: true };
/// For the sessions that have stepped aside. A nicer thread would be starved while it holds a lock that others need.
pub const JOBS: Kind = Kind { thread_name: "session-long", niceness: 10, is_lazy: false };

pub struct Background {
    kind: Kind,
    /// It has more only while threads are stuck.
    threads_usual: usize,
    reactor: Handle,
    state: Mutex<State>,
}

struct State {
    /// A session is here at most once, so the limit on connections bounds it.
    queue: Queue<Runnable>,
    threads: usize,
    /// When each of the present polls began, in order.
    polls_begun: VecDeque<Instant>,
    /// The last to have worked is the first to work again, while its caches are warm.
    asleep: Vec<Thread>,
    /// When a thread last came for work.
    moved_at: Instant,
    is_wanted: bool,
    is_closed: bool,
}

impl State {
    fn threads_not_tied_up(&self) -> usize {
        self.threads - self.polls_begun.partition_point(|began| began.elapsed() > TIED_UP_AFTER)
    }
}

impl Background {
    /// A pool that has no threads until [`Background::add_threads_if_needed`] is called.
    pub fn new(kind: Kind, threads_usual: usize, reactor: Handle) -> Arc<Background> {
        let state = State {
            queue: Queue::new(),
            threads: 0,
            polls_begun: VecDeque::new(),
            asleep: Vec::new(),
            moved_at: Instant::now(),
            is_wanted: !kind.is_lazy,
            is_closed: false,
        };
        Arc::new(Background { kind, threads_usual, reactor, state: Mutex::new(state) })
    }

    /// Whether a thread serves the pool. If none does, the watchdog will try to start them.
    pub fn is_served(&self) -> bool {
        let mut state = self.state.lock();
        state.is_wanted = true;
        !state.asleep.is_empty() || !state.polls_begun.is_empty()
    }

    /// A session that `goes_first` is queued as a [regular](super::queue).
    pub fn push(&self, session: Runnable, goes_first: bool) {
        let mut state = self.state.lock();
        state.queue.push(session, goes_first);
        let sleeper = state.asleep.pop();
        drop(state);
        sleeper.iter().for_each(Thread::unpark);
    }

    pub fn add_threads_if_needed(self: &Arc<Background>) {
        let state = self.state.lock();
        let is_stuck = !state.queue.is_empty() && state.asleep.is_empty() && state.moved_at.elapsed() > STUCK_AFTER;
        let needs_another = is_stuck && state.threads_not_tied_up() < self.threads_max();
        let usual = if state.is_wanted { self.threads_usual } else { 0 };
        let missing = usual.saturating_sub(state.threads).max(needs_another.into());
        drop(state);
        for _ in 0..missing {
            let pool = self.clone();
            self.state.lock().threads += 1;
            if !threads::start(self.kind.thread_name, move || pool.serve()) {
                self.state.lock().threads -= 1;
                return;
            }
        }
    }

    /// Threads end once the queue is empty.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.asleep.drain(..).for_each(|sleeper| sleeper.unpark());
    }

    /// Apart from those that are [tied up](TIED_UP_AFTER).
    fn threads_max(&self) -> usize {
        self.threads_usual + THREADS_ADDED_MAX
    }

    fn serve(&self) {
        freshet_env::lower_priority(self.kind.niceness);
        let mut began = None;
        while let Some(session) = self.next(&mut began) {
            threads::poll(session, &self.reactor);
        }
    }

    /// `None` if this thread is to end. `began` is its entry among the polls that have begun.
    fn next(&self, began: &mut Option<Instant>) -> Option<Runnable> {
        let (me, mut state) = (thread::current(), self.state.lock());
        if let Some(began) = began.take() {
            let place = state.polls_begun.binary_search(&began).expect("each poll is listed");
            state.polls_begun.remove(place);
            if state.threads > self.threads_max() && state.threads_not_tied_up() > self.threads_max() {
                state.threads -= 1;
                return None;
            }
        }
        loop {
            let now = Instant::now();
            state.moved_at = now;
            if let Some(session) = state.queue.pop() {
                state.polls_begun.push_back(*began.insert(now));
                return Some(session);
            }
            if state.is_closed || (state.threads > self.threads_usual && !state.asleep.is_empty()) {
                state.threads -= 1;
                return None;
            }
            state.asleep.push(me.clone());
            while state.asleep.iter().any(|sleeper| sleeper.id() == me.id()) {
                MutexGuard::unlocked(&mut state, thread::park);
            }
        }
    }
}
