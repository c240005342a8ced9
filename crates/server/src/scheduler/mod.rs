//! Which thread a session runs on. Sessions have no threads of their own: each poll runs in one of three pools.
//!
//! The [foreground] has the short polls, of which small transactions and an application's pages are made. The
//! [background] has a low priority, and takes a session that has [said](freshet_sql::placement) that it will be long.
//! So thousands of jobs are a queue for a few threads, and no small transaction stands in it. How long a poll took sends
//! no session there: on a busy machine any may be slow, and would only get slower in the background.
//!
//! Between them, a pool takes the single polls in which a read is expected to compute for milliseconds. The kernel is
//! quick to wake a thread that has had little of a processor, so the foreground's are best spared such work.
//!
//! A watchdog adds threads to a pool whose own are all stuck in long polls. It also reports how long sessions queue in
//! the foreground, which is how a primary learns that its large transactions leave too little of the processors.

mod background;
mod foreground;
mod queue;
mod threads;

use std::cell::Cell;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use freshet_env::{Env, Priority, Tasks};
use freshet_sql::placement::{Length, NEXT_POLL, STEPS_ASIDE};
use freshet_types::Fault;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use self::background::Background;
use self::foreground::Foreground;
pub use self::foreground::note_statement;

const THREADS_MIN: usize = 4;
/// The foreground may have one poll without a place for each so many bytes of the queries' memory.
const MEMORY_BYTES_PER_DISPLACED_POLL: u64 = 16 << 20;
const DISPLACED_POLLS_MAX: u64 = 256;
/// After so many polls without stepping aside, a session is back in the foreground. A job has a few between its statements.
const SHORT_POLLS_TO_RETURN: u32 = 6;
/// After so many it is a [regular](queue).
const SHORT_POLLS_OF_A_REGULAR: u32 = 32;
const WATCH_PERIOD: Duration = Duration::from_millis(10);

thread_local! {
    /// Set during a poll that has ended what it stepped aside for.
    static STEPS_BACK: Cell<bool> = const { Cell::new(false) };
}

/// Has the session's next poll be in the foreground, unless it steps aside again. A pool of connections may hand it
/// to any page next.
pub fn step_back() {
    STEPS_ASIDE.set(false);
    STEPS_BACK.set(true);
}

pub struct Scheduler {
    node: Arc<dyn Tasks>,
    foreground: Arc<Foreground>,
    long_reads: Arc<Background>,
    background: Arc<Background>,
    /// Dropping it ends the watchdog, and with that the pools.
    _watched: mpsc::Sender<()>,
}

impl Scheduler {
    /// `env`, with its tasks started as sessions. `memory_bytes` is what all queries may use, and `report` is told the
    /// foreground's mean wait, every few milliseconds.
    pub fn within(
        env: &Env,
        cores: usize,
        memory_bytes: u64,
        report: impl Fn(Duration) + Send + 'static,
    ) -> Result<Env, Fault> {
        let displaced_max = (memory_bytes / MEMORY_BYTES_PER_DISPLACED_POLL).min(DISPLACED_POLLS_MAX) as usize;
        let scheduler = Scheduler::start(env.tasks.clone(), cores.max(THREADS_MIN), displaced_max, report)
            .map_err(|cause| Fault::Setup(format!("cannot start threads for sessions: {cause}")))?;
        Ok(Env { tasks: Arc::new(scheduler), ..env.clone() })
    }

    fn start(
        node: Arc<dyn Tasks>,
        threads: usize,
        displaced_max: usize,
        report: impl Fn(Duration) + Send + 'static,
    ) -> io::Result<Scheduler> {
        let reactor = Arc::new(tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let pool = |kind| Background::new(kind, threads, reactor.handle().clone());
        let (long_reads, background) = (pool(background::LONG_READS), pool(background::JOBS));
        let foreground = Foreground::new(threads, displaced_max, &reactor);
        let ((_watched, ended), pools) =
            (mpsc::channel(), (foreground.clone(), [long_reads.clone(), background.clone()]));
        let watch = move || {
            let ((foreground, others), _reactor) = (pools, reactor);
            loop {
                foreground.add_threads_if_needed();
                others.iter().for_each(Background::add_threads_if_needed);
                report(foreground.take_mean_wait());
                if ended.recv_timeout(WATCH_PERIOD) != Err(RecvTimeoutError::Timeout) {
                    foreground.close();
                    return others.iter().for_each(|pool| pool.close());
                }
            }
        };
        thread::Builder::new().name("session-watchdog".into()).spawn(watch)?;
        Ok(Scheduler { node, foreground, long_reads, background, _watched })
    }
}

/// What decides where a session is polled next.
#[derive(Clone, Copy)]
struct Standing {
    /// In a row, without stepping aside.
    short_polls: u32,
    next_poll: Length,
}

impl Standing {
    /// Takes what the poll that has just ended on this thread has asked for.
    fn note_poll(&mut self) {
        let least = if STEPS_BACK.take() { SHORT_POLLS_TO_RETURN } else { 0 };
        self.short_polls = if STEPS_ASIDE.take() { 0 } else { self.short_polls.saturating_add(1).max(least) };
        self.next_poll = NEXT_POLL.replace(Length::Short);
    }
}

impl Tasks for Scheduler {
    fn start(&self, _: &str, _: Priority, mut work: BoxFuture<'static, ()>) {
        let standing = Arc::new(Mutex::new(Standing { short_polls: SHORT_POLLS_TO_RETURN, next_poll: Length::Short }));
        let noted = standing.clone();
        let session = poll_fn(move |cx| {
            let outcome = work.poll_unpin(cx);
            noted.lock().note_poll();
            outcome
        });
        let (foreground, long_reads, background) =
            (self.foreground.clone(), self.long_reads.clone(), self.background.clone());
        let (session, task) = async_task::spawn(session, move |session| {
            let Standing { short_polls, next_poll } = *standing.lock();
            match next_poll {
                _ if short_polls < SHORT_POLLS_TO_RETURN => background.push(session, false),
                Length::Long | Length::VeryLong if long_reads.is_served() => {
                    long_reads.push(session, next_poll == Length::Long)
                }
                _ => foreground.push(session, short_polls >= SHORT_POLLS_OF_A_REGULAR),
            }
        });
        task.detach();
        session.schedule();
    }

    fn halt(&self, fault: Fault) {
        self.node.halt(fault);
    }
}

#[cfg(test)]
mod tests {
    use freshet_sql::placement::{step_aside, take_long_poll};
    use tokio::sync::oneshot;
    use tokio::time::{sleep, timeout};

    use super::*;

    fn sessions() -> Env {
        Scheduler::within(&Env::system(), 1, 0, drop).unwrap()
    }

    async fn run(env: &Env, work: impl Future<Output = ()> + Send + 'static) {
        let (done, has_ended) = oneshot::channel();
        let _task = env.spawn("session", Priority::Normal, work.map(|()| done.send(()).map_err(|()| Fault::Stopping)));
        has_ended.await.expect("the session ran to its end");
    }

    fn is_in(pool: &str) -> bool {
        thread::current().name() == Some(pool)
    }

    #[tokio::test]
    async fn a_long_read_has_one_poll_in_a_pool_of_its_own() {
        let work = async {
            while !is_in(background::LONG_READS.thread_name) {
                sleep(Duration::from_millis(1)).await;
                take_long_poll(Length::Long).await;
            }
            tokio::task::yield_now().await;
            assert!(is_in(foreground::THREAD_NAME));
        };
        run(&sessions(), work).await;
    }

    #[tokio::test]
    async fn a_session_that_steps_back_is_in_the_foreground_at_its_next_poll() {
        let work = async {
            step_aside().await;
            step_back();
            tokio::task::yield_now().await;
            assert!(is_in(foreground::THREAD_NAME));
        };
        run(&sessions(), work).await;
    }

    #[tokio::test]
    async fn a_session_is_in_the_background_from_when_it_steps_aside_until_it_keeps_to_short_polls() {
        let work = async move {
            assert!(is_in(foreground::THREAD_NAME));
            for _ in 0..3 {
                step_aside().await;
                assert!(is_in(background::JOBS.thread_name));
                while !is_in(foreground::THREAD_NAME) {
                    sleep(Duration::from_millis(1)).await;
                }
            }
        };
        run(&sessions(), work).await;
    }

    #[tokio::test]
    async fn a_session_goes_on_while_more_others_are_stuck_in_each_pool_than_it_has_threads() {
        let (env, mut stuck) = (sessions(), Vec::new());
        for index in 0..6 * THREADS_MIN {
            let ((release, released), (begin, has_begun)) = (mpsc::channel::<()>(), oneshot::channel());
            let work = async move {
                if index % 2 == 0 {
                    step_aside().await;
                }
                begin.send(()).unwrap();
                released.recv().map_err(|_| Fault::Stopping)
            };
            stuck.push((release, env.spawn("session", Priority::Normal, work)));
            has_begun.await.unwrap();
        }
        run(&env, step_aside().then(|()| sleep(Duration::from_millis(20)))).await;
    }

    #[tokio::test]
    async fn a_session_goes_on_while_more_others_are_stuck_in_the_background_than_a_busy_machine_gets_threads() {
        let (env, mut stuck) = (sessions(), Vec::new());
        for _ in 0..THREADS_MIN + background::THREADS_ADDED_MAX + 8 {
            let ((release, released), (begin, has_begun)) = (mpsc::channel::<()>(), oneshot::channel());
            let work = step_aside().map(move |()| {
                let _ = begin.send(());
                released.recv().map_err(|_| Fault::Stopping)
            });
            stuck.push((release, env.spawn("session", Priority::Normal, work)));
            timeout(Duration::from_secs(60), has_begun).await.expect("it gets a thread").unwrap();
        }
    }

    #[tokio::test]
    async fn timers_fire_while_the_queue_is_never_empty() {
        let env = sessions();
        let spin = |_| {
            env.spawn("session", Priority::Normal, async {
                loop {
                    tokio::task::yield_now().await;
                }
            })
        };
        let _spinning: Vec<_> = (0..100 * THREADS_MIN).map(spin).collect();
        run(&env, async { sleep(Duration::from_millis(20)).await }).await;
    }

    #[tokio::test]
    async fn a_session_that_panics_takes_no_thread_with_it() {
        let env = sessions();
        for _ in 0..2 * THREADS_MIN {
            env.spawn("session", Priority::Normal, async { panic!("on purpose") }).join().await;
        }
        run(&env, async { sleep(Duration::from_millis(1)).await }).await;
    }
}
