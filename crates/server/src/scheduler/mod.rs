//! Which thread a session runs on. Sessions have no threads of their own: each poll runs in one of two [pools](pool).
//!
//! The *foreground* has the short polls, of which small transactions are made. Its threads serve many sessions, so their
//! caches stay warm. The *background* has a lower priority, and takes a session that has [said](freshet_sql::placement)
//! that it will be long. So thousands of jobs are a queue for a few threads, and no small transaction stands in it.
//! How long a poll took decides nothing: on a busy machine any may be slow, and would only get slower in the background.
//!
//! A watchdog adds threads to a pool whose own are all stuck in long polls: in the background only so many, since
//! a busy machine makes them all look stuck, and each takes memory. One that has been in a single poll for seconds does not count
//! among those. The watchdog also reports how long sessions queue in the foreground, which is how a primary learns that its
//! large transactions leave too little of the processors.

mod pool;
mod queue;

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use freshet_env::{Env, Priority, Tasks};
use freshet_sql::placement::STEPS_ASIDE;
use freshet_types::Fault;
use futures::FutureExt;
use futures::future::BoxFuture;

use self::pool::{Kind, Pool};

const THREADS_MIN: usize = 4;
const BACKGROUND_THREADS_ADDED_MAX: usize = 48;
/// After so many polls without stepping aside, a session is back in the foreground. A job has a few between its statements.
const SHORT_POLLS_TO_RETURN: u32 = 6;
/// After so many it is a [regular](queue).
const SHORT_POLLS_OF_A_REGULAR: u32 = 32;
const WATCH_PERIOD: Duration = Duration::from_millis(10);

pub struct Scheduler {
    node: Arc<dyn Tasks>,
    foreground: Arc<Pool>,
    background: Arc<Pool>,
    /// Dropping it ends the watchdog, and with that the pools.
    _watched: mpsc::Sender<()>,
}

impl Scheduler {
    /// `env`, with its tasks started as sessions. `report` is told the foreground's mean wait, every few milliseconds.
    pub fn within(env: &Env, cores: usize, report: impl Fn(Duration) + Send + 'static) -> Result<Env, Fault> {
        let scheduler = Scheduler::start(env.tasks.clone(), cores.max(THREADS_MIN), report)
            .map_err(|cause| Fault::Setup(format!("cannot start threads for sessions: {cause}")))?;
        Ok(Env { tasks: Arc::new(scheduler), ..env.clone() })
    }

    fn start(
        node: Arc<dyn Tasks>,
        threads: usize,
        report: impl Fn(Duration) + Send + 'static,
    ) -> io::Result<Scheduler> {
        let reactor = Arc::new(tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let foreground = Pool::new(Kind::Foreground, threads, usize::MAX, reactor.handle().clone());
        let background =
            Pool::new(Kind::Background, threads, threads + BACKGROUND_THREADS_ADDED_MAX, reactor.handle().clone());
        let ((_watched, ended), pools) = (mpsc::channel(), [foreground.clone(), background.clone()]);
        let watch = move || {
            loop {
                pools.iter().for_each(|pool| pool.add_threads_if_needed(&reactor));
                report(pools[0].take_mean_wait());
                if ended.recv_timeout(WATCH_PERIOD) != Err(RecvTimeoutError::Timeout) {
                    return pools.iter().for_each(|pool| pool.close());
                }
            }
        };
        // It starts every thread, since one that is niced could start only others like it.
        thread::Builder::new().name("session-watchdog".into()).spawn(watch)?;
        Ok(Scheduler { node, foreground, background, _watched })
    }
}

impl Tasks for Scheduler {
    fn start(&self, _: &str, _: Priority, mut work: BoxFuture<'static, ()>) {
        let short_polls = Arc::new(AtomicU32::new(SHORT_POLLS_TO_RETURN));
        let polls = short_polls.clone();
        let session = poll_fn(move |cx| {
            let outcome = work.poll_unpin(cx);
            polls.store(if STEPS_ASIDE.take() { 0 } else { polls.load(Relaxed).saturating_add(1) }, Relaxed);
            outcome
        });
        let (foreground, background) = (self.foreground.clone(), self.background.clone());
        let (session, task) = async_task::spawn(session, move |session| {
            let short_polls = short_polls.load(Relaxed);
            let pool = if short_polls < SHORT_POLLS_TO_RETURN { &background } else { &foreground };
            pool.push(session, short_polls >= SHORT_POLLS_OF_A_REGULAR);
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
    use freshet_sql::placement::step_aside;
    use tokio::sync::oneshot;
    use tokio::time::{sleep, timeout};

    use super::*;

    fn sessions() -> Env {
        Scheduler::within(&Env::system(), 1, drop).unwrap()
    }

    async fn run(env: &Env, work: impl Future<Output = ()> + Send + 'static) {
        let (done, has_ended) = oneshot::channel();
        let _task = env.spawn("session", Priority::Normal, work.map(|()| done.send(()).map_err(|()| Fault::Stopping)));
        has_ended.await.expect("the session ran to its end");
    }

    #[tokio::test]
    async fn a_session_is_in_the_background_from_when_it_steps_aside_until_it_keeps_to_short_polls() {
        let is_in = |kind: Kind| thread::current().name() == Some(kind.thread_name());
        let work = async move {
            assert!(is_in(Kind::Foreground));
            for _ in 0..3 {
                step_aside().await;
                assert!(is_in(Kind::Background));
                while !is_in(Kind::Foreground) {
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
        for _ in 0..THREADS_MIN + BACKGROUND_THREADS_ADDED_MAX + 8 {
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
