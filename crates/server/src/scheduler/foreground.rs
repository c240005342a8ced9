//! The threads that poll sessions for their short statements.
//!
//! The pool has a *place* for each core, and a thread needs one to take a session. So under load a few threads serve
//! all sessions, with warm caches. A poll that turns out long keeps its thread but loses its place, and a spare thread
//! goes on with the queue. The kernel then shares the processors between them, as it does between PostgreSQL's backends.
//!
//! All sessions' sockets and timers belong to one Tokio runtime, the *reactor*, which has no thread of its own. A
//! thread with a place and nothing to do watches it, and polls the first session that it wakes. So a request to an idle
//! node waits for one thread to wake, and not for two.
//!
//! Waking another watcher for each poll would cost more than most polls do. So while the node is busy one spare thread,
//! the *deputy*, only naps, and takes over if it finds the reactor unwatched. If no place is free, it looks for
//! statements that are long and have not [said so](freshet_sql::placement). It asks the kernel, and not the clock: a
//! thread that merely waits for a processor keeps its place, since another would only lengthen that wait.
//!
//! Invariant: no thread sleeps while a place is free and sessions are queued or the reactor is unwatched, unless another
//! is on its way there or is the deputy. Tokio's own pool does not promise this.

use std::cell::OnceCell;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use async_task::Runnable;
use freshet_sql::placement::GIVE_UP_PLACE;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Runtime;

use super::queue::Queue;
use super::threads::{self, ProcDir, STUCK_AFTER};

pub const THREAD_NAME: &str = "session";
/// The reactor is looked at this often, even if there is always a session to poll.
const UNWATCHED_MAX: Duration = Duration::from_millis(1);
/// A statement that has had this much processor time under the deputy's eyes is long.
const LONG_AFTER: Duration = Duration::from_millis(1);
/// A node on which no session has woken for this long needs no deputy.
const IDLE_AFTER: Duration = Duration::from_millis(50);
/// A surplus thread ends when it has slept this long.
const SURPLUS_AFTER: Duration = Duration::from_secs(5);

thread_local! {
    static WORKER: OnceCell<Arc<Worker>> = const { OnceCell::new() };
}

/// Tells the deputy that a poll has gone on to another statement. A pipeline of short ones keeps its place.
pub fn note_statement() {
    WORKER.with(|worker| worker.get().into_iter().for_each(|worker| worker.step()));
}

pub struct Foreground {
    places: usize,
    /// How many polls may go on without a place, unless the pool is stuck. Each has memory that no budget counts.
    displaced_max: usize,
    /// Only the threads keep it, so that it ends with them, and never within a session.
    reactor: Weak<Runtime>,
    state: Mutex<State>,
}

struct State {
    /// A session is here at most once, so the limit on connections bounds it.
    queue: Queue<(Runnable, Instant)>,
    /// With those that are starting.
    threads: usize,
    workers: Vec<Arc<Worker>>,
    /// How many threads are in polls that have lost their places.
    displaced: usize,
    /// The last to have worked is the first to work again, while its caches are warm.
    asleep: Vec<Thread>,
    is_watched: bool,
    watcher: Option<Waker>,
    watched_at: Instant,
    has_deputy: bool,
    /// When a thread with a place last came for work.
    moved_at: Instant,
    /// Since the last [`Foreground::take_mean_wait`].
    waited: Duration,
    polls: u32,
    is_closed: bool,
}

/// One thread, as the others see it.
struct Worker {
    proc_dir: Option<ProcDir>,
    /// Whether it is in a poll that has its place. This changes only under the pool's lock.
    polls_in_place: AtomicBool,
    /// Counts the polls and the statements that it has begun.
    steps: AtomicU64,
    seen: Mutex<Seen>,
}

/// What the deputy knows of a worker's present step.
#[derive(Default)]
struct Seen {
    steps: u64,
    /// Its processor time when it was first found to be still in that step.
    run_time: Option<Duration>,
}

impl Worker {
    /// Only its own thread calls this.
    fn step(&self) {
        self.steps.store(self.steps.load(Relaxed) + 1, Relaxed);
    }

    /// Whether it is in the same step as at the last call, and is blocked or has computed for long.
    fn is_in_long_step(&self) -> bool {
        let (mut seen, steps) = (self.seen.lock(), self.steps.load(Relaxed));
        if seen.steps != steps {
            *seen = Seen { steps, run_time: None };
            return false;
        }
        let Some(proc_dir) = self.proc_dir.as_ref().filter(|_| self.polls_in_place.load(Relaxed)) else { return false };
        let has_computed = |now: Duration| now >= *seen.run_time.get_or_insert(now) + LONG_AFTER;
        (proc_dir.is_blocked() == Some(true) || proc_dir.run_time().is_some_and(has_computed))
            && self.steps.load(Relaxed) == steps
    }
}

impl State {
    /// How many threads have a place, or are on their way to ask for one.
    fn awake(&self) -> usize {
        self.threads - self.displaced - self.asleep.len()
    }
}

impl Foreground {
    /// A pool that has no threads until [`Foreground::add_threads_if_needed`] is called.
    pub fn new(places: usize, displaced_max: usize, reactor: &Arc<Runtime>) -> Arc<Foreground> {
        let state = State {
            queue: Queue::new(),
            threads: 0,
            workers: Vec::new(),
            displaced: 0,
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
        Arc::new(Foreground { places, displaced_max, reactor: Arc::downgrade(reactor), state: Mutex::new(state) })
    }

    pub fn push(&self, session: Runnable, is_regular: bool) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.queue.push((session, now), is_regular);
        let watcher = state.watcher.take();
        let sleeper = if !state.is_watched && state.awake() < self.places { state.asleep.pop() } else { None };
        drop(state);
        watcher.into_iter().for_each(Waker::wake);
        sleeper.iter().for_each(Thread::unpark);
    }

    /// How long the polls since the last call were queued, on average.
    pub fn take_mean_wait(&self) -> Duration {
        let mut state = self.state.lock();
        std::mem::take(&mut state.waited).checked_div(std::mem::take(&mut state.polls)).unwrap_or_default()
    }

    /// For the watchdog. If the pool is stuck one poll loses its place, whatever the kernel says and however many have.
    pub fn add_threads_if_needed(self: &Arc<Foreground>) {
        let state = self.state.lock();
        let is_stuck = !state.is_watched && state.awake() >= self.places && state.moved_at.elapsed() > STUCK_AFTER;
        let stuck = state.workers.iter().find(|it| is_stuck && it.polls_in_place.load(Relaxed)).cloned();
        drop(state);
        match stuck {
            Some(worker) => self.displace(&worker, usize::MAX),
            None => self.start_missing_threads(),
        }
    }

    /// Threads end once the queue is empty.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.watcher.take().into_iter().for_each(Waker::wake);
        state.asleep.drain(..).for_each(|sleeper| sleeper.unpark());
    }

    /// Takes the place from a worker's poll, unless `displaced_max` polls are without one already.
    fn displace(self: &Arc<Foreground>, worker: &Worker, displaced_max: usize) {
        let mut state = self.state.lock();
        if state.displaced >= displaced_max || !worker.polls_in_place.swap(false, Relaxed) {
            return;
        }
        state.displaced += 1;
        let has_work = !state.is_watched || !state.queue.is_empty();
        let relief = if has_work && state.awake() < self.places { state.asleep.pop() } else { None };
        drop(state);
        relief.iter().for_each(Thread::unpark);
        self.start_missing_threads();
    }

    /// One for each place and each displaced poll, and the deputy.
    fn threads_needed(&self, state: &State) -> usize {
        self.places + state.displaced + 1
    }

    fn start_missing_threads(self: &Arc<Foreground>) {
        let mut state = self.state.lock();
        while state.threads < self.threads_needed(&state)
            && !state.is_closed
            && let Some(reactor) = self.reactor.upgrade()
        {
            state.threads += 1;
            let pool = self.clone();
            if !MutexGuard::unlocked(&mut state, || threads::start(THREAD_NAME, move || pool.serve(&reactor))) {
                state.threads -= 1;
                return;
            }
        }
    }

    fn serve(self: &Arc<Foreground>, reactor: &Runtime) {
        let (polls_in_place, steps, seen) = Default::default();
        let me = Arc::new(Worker { proc_dir: ProcDir::current(), polls_in_place, steps, seen });
        let (pool, worker) = (Arc::downgrade(self), me.clone());
        let give_up = move || pool.upgrade().into_iter().for_each(|pool| pool.displace(&worker, pool.displaced_max));
        GIVE_UP_PLACE.with(|it| _ = it.set(Box::new(give_up)));
        WORKER.with(|it| _ = it.set(me.clone()));
        let mut state = self.state.lock();
        state.workers.push(me.clone());
        while let Some((session, relief)) = self.next(reactor, &mut state) {
            me.step();
            me.polls_in_place.store(true, Relaxed);
            MutexGuard::unlocked(&mut state, || {
                relief.iter().for_each(Thread::unpark);
                threads::poll(session, reactor.handle());
            });
            state.displaced -= usize::from(!me.polls_in_place.swap(false, Relaxed));
        }
        state.threads -= 1;
        state.workers.retain(|other| !Arc::ptr_eq(other, &me));
    }

    /// A session to poll, and a thread to wake for what that leaves undone. `None` if this thread is to end.
    fn next(
        self: &Arc<Foreground>,
        reactor: &Runtime,
        state: &mut MutexGuard<State>,
    ) -> Option<(Runnable, Option<Thread>)> {
        loop {
            let (now, has_place) = (Instant::now(), state.awake() <= self.places);
            if has_place {
                state.moved_at = now;
            }
            let lacks_watcher = !state.is_watched && !state.is_closed;
            if has_place && lacks_watcher && (state.queue.is_empty() || now > state.watched_at + UNWATCHED_MAX) {
                state.is_watched = true;
                MutexGuard::unlocked(state, || reactor.block_on(self.until_queued()));
                (state.is_watched, state.watcher, state.watched_at) = (false, None, Instant::now());
            } else if (has_place || state.is_closed)
                && let Some((session, queued_at)) = state.queue.pop()
            {
                state.waited += now.saturating_duration_since(queued_at);
                state.polls = state.polls.saturating_add(1);
                let needs_relief =
                    (lacks_watcher && !state.has_deputy) || (!state.queue.is_empty() && state.awake() < self.places);
                return Some((session, if needs_relief { state.asleep.pop() } else { None }));
            } else if state.is_closed {
                return None;
            } else if !state.has_deputy && (lacks_watcher || now < state.watched_at + IDLE_AFTER) {
                self.nap(state);
            } else if !self.sleep(state) {
                return None;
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

    /// As the deputy, which is the last to be woken for other work.
    fn nap(self: &Arc<Foreground>, state: &mut MutexGuard<State>) {
        let me = thread::current();
        state.has_deputy = true;
        state.asleep.insert(0, me.clone());
        MutexGuard::unlocked(state, || thread::park_timeout(UNWATCHED_MAX));
        let is_woken = state.asleep.first().is_none_or(|first| first.id() != me.id());
        if !is_woken && state.awake() >= self.places && state.displaced < self.displaced_max {
            let workers = state.workers.clone();
            MutexGuard::unlocked(state, || {
                workers.iter().filter(|it| it.is_in_long_step()).for_each(|it| self.displace(it, self.displaced_max));
            });
        }
        state.asleep.retain(|sleeper| sleeper.id() != me.id());
        state.has_deputy = false;
    }

    /// Returns false if this thread has long been one too many.
    fn sleep(&self, state: &mut MutexGuard<State>) -> bool {
        let (me, began) = (thread::current(), Instant::now());
        state.asleep.push(me.clone());
        while let Some(place) = state.asleep.iter().position(|sleeper| sleeper.id() == me.id()) {
            if state.threads <= self.threads_needed(state) {
                MutexGuard::unlocked(state, thread::park);
            } else if began.elapsed() < SURPLUS_AFTER {
                MutexGuard::unlocked(state, || thread::park_timeout(SURPLUS_AFTER));
            } else {
                state.asleep.remove(place);
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use freshet_sql::placement::give_up_place;

    use super::*;

    const PLACES: usize = 2;
    const PATIENCE: Duration = Duration::from_secs(60);

    /// No watchdog comes to its rescue.
    fn pool(displaced_max: usize) -> Arc<Foreground> {
        let reactor = Arc::new(tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
        let pool = Foreground::new(PLACES, displaced_max, &reactor);
        pool.add_threads_if_needed();
        pool
    }

    /// Queues a session of one poll. The receiver hears when that has begun.
    fn start(pool: &Arc<Foreground>, work: impl FnOnce() + Send + 'static) -> mpsc::Receiver<()> {
        let ((begin, has_begun), pool) = (mpsc::channel(), pool.clone());
        let session = async move {
            let _ = begin.send(());
            work();
        };
        let (session, task) = async_task::spawn(session, move |session| pool.push(session, false));
        task.detach();
        session.schedule();
        has_begun
    }

    /// Starts twice as many sessions as there are places. Each does `step` until the last has begun.
    fn all_begin(step: fn()) {
        let (pool, has_ended) = (pool(2 * PLACES), Arc::new(AtomicBool::new(false)));
        for _ in 0..2 * PLACES {
            let has_ended = has_ended.clone();
            let work = move || std::iter::repeat_with(step).take_while(|()| !has_ended.load(Relaxed)).for_each(drop);
            start(&pool, work).recv_timeout(PATIENCE).expect("it gets a place");
        }
        has_ended.store(true, Relaxed);
        pool.close();
    }

    #[test]
    fn a_poll_that_gives_up_its_place_holds_up_no_other() {
        all_begin(|| {
            note_statement();
            give_up_place();
        });
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_poll_that_is_blocked_holds_up_no_other() {
        all_begin(|| thread::sleep(Duration::from_millis(200)));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_poll_that_computes_for_long_holds_up_no_other() {
        all_begin(std::hint::spin_loop);
    }

    #[test]
    fn only_so_many_polls_go_on_without_a_place() {
        let (pool, mut releases) = (pool(1), Vec::new());
        for _ in 0..PLACES + 1 {
            let ((release, released), (ask, has_asked)) = (mpsc::channel::<()>(), mpsc::channel());
            start(&pool, move || {
                give_up_place();
                ask.send(()).unwrap();
                let _ = released.recv();
            });
            has_asked.recv_timeout(PATIENCE).expect("it gets a place");
            releases.push(release);
        }
        let last = start(&pool, || ());
        assert!(last.recv_timeout(Duration::from_millis(50)).is_err(), "it began with no place free");
        releases.pop();
        last.recv_timeout(PATIENCE).expect("it gets the place that has come free");
        pool.close();
    }
}
