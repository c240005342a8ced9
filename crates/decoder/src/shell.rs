//! What every decoder is, whatever its primary: a stream on disk, the followers who read it, and a loop that
//! opens it again whenever it has had to be closed. A [`FrontEnd`] fills it.
//!
//! The primary can always replace the stream. So one that is damaged is emptied. When the disk is full it is
//! closed, and opened again as after a crash.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use freshet_env::{Env, Listener, Priority, Task};
use freshet_net::peer;
use freshet_net::peer::{Broken, FULL_DISK_PAUSE, RETRY_PAUSE, Request, Service};
use freshet_net::status::{Holdup, NOTABLE_LAG_SECONDS, NodeStatus, Role};
use freshet_stream::{Stream, StreamOptions, Trouble};
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{DecoderOptions, Followers, Presence, Sorter};

/// The part of a decoder that knows its primary, which is Freshet's own or a PostgreSQL server.
#[async_trait]
pub trait FrontEnd: Service {
    fn shell(&self) -> &Shell;

    /// Decodes into the stream on disk, or into a new one, for as long as that stream is good.
    async fn run_stream(&self) -> StreamEnd;

    /// Adds what the shell cannot know: the upstream, and why the node is not ready.
    fn describe(&self, status: &mut NodeStatus);

    /// For a node that is ready and lags: the cause in plain words, if it is known to lie with the source.
    fn why_behind(&self) -> Option<String> {
        None
    }

    /// For a node that is ready: in plain words, what a person should see to at the source.
    fn warning(&self) -> Option<String> {
        None
    }
}

pub enum StreamEnd {
    /// The stream is of no more use, for this reason.
    Refill(String),
    Fault(Fault),
}

impl From<Fault> for StreamEnd {
    fn from(fault: Fault) -> StreamEnd {
        match fault {
            Fault::Damaged { .. } | Fault::Inconsistent(_) => StreamEnd::Refill(fault.to_string()),
            _ => StreamEnd::Fault(fault),
        }
    }
}

pub struct Decoder {
    front_end: Arc<dyn FrontEnd>,
    peers: Task,
    runner: Task,
}

impl Decoder {
    pub fn start_with(front_end: impl FrontEnd, peers: Box<dyn Listener>) -> Decoder {
        let front_end = Arc::new(front_end);
        let env = front_end.shell().env.clone();
        let runner = env.spawn("decoder", Priority::Normal, run(front_end.clone()));
        Decoder { peers: peer::serve(&env, peers, front_end.clone()), runner, front_end }
    }

    pub fn status(&self) -> NodeStatus {
        let shell = self.front_end.shell();
        let stream = shell.stream().ok();
        let mut status = stream.as_ref().map(|stream| stream.status(Lsn::MAX, |xid| xid.0)).unwrap_or_default();
        status.role = Role::Decoder;
        status.position = stream.as_ref().map_or(Lsn::ZERO, |stream| *stream.watch_released().borrow());
        status.memory.budget_bytes = shell.options.memory_bytes;
        status.memory.buffered_bytes = shell.buffered_bytes.load(Relaxed);
        status.totals.refills = shell.refills.load(Relaxed);
        self.front_end.describe(&mut status);
        status.cause = shell.env.room.check().err().map(|full| full.to_string()).or(status.cause);
        status.ready = status.cause.is_none();
        let is_behind = status.ready && status.lag_seconds > Some(NOTABLE_LAG_SECONDS);
        status.holdup = is_behind.then_some(Holdup::Arrival);
        if is_behind {
            status.cause = self.front_end.why_behind();
        }
        status.cause = status.cause.or_else(|| self.front_end.warning());
        status
    }

    pub async fn stop(mut self) {
        self.peers.stop().await;
        self.front_end.shell().stopping.cancel();
        self.runner.join().await;
    }
}

async fn run(front_end: Arc<dyn FrontEnd>) -> Result<(), Fault> {
    let shell = front_end.shell();
    loop {
        let pause = match front_end.run_stream().await {
            StreamEnd::Refill(reason) => {
                shell.trouble.alarm(format!("refilling from the primary, because {reason}"));
                shell.refills.fetch_add(1, Relaxed);
                Stream::destroy(&shell.env, &shell.dir())?;
                RETRY_PAUSE
            }
            StreamEnd::Fault(fault) if fault.is_full_disk() => {
                shell.trouble.report_full_disk(&fault);
                FULL_DISK_PAUSE
            }
            StreamEnd::Fault(fault) => return Err(fault),
        };
        shell.unless_stopping(tokio::time::sleep(pause)).await?;
    }
}

pub struct Shell {
    pub env: Env,
    pub options: DecoderOptions,
    pub followers: Followers,
    pub trouble: Trouble,
    stream: Mutex<Option<Stream>>,
    buffered_bytes: Arc<AtomicU64>,
    refills: AtomicU64,
    stopping: CancellationToken,
}

impl Shell {
    pub fn new(env: &Env, options: DecoderOptions) -> Shell {
        let (followers, trouble, stream, buffered_bytes, refills, stopping) = Default::default();
        Shell { env: env.clone(), options, followers, trouble, stream, buffered_bytes, refills, stopping }
    }

    pub fn dir(&self) -> PathBuf {
        self.options.data.join("stream")
    }

    pub fn stream_options(&self) -> StreamOptions {
        let DecoderOptions { retain_bytes, memory_bytes, log, .. } = self.options;
        StreamOptions { retain_bytes, memory_bytes, log }
    }

    /// For a follower.
    pub fn stream(&self) -> Result<Stream, Broken> {
        self.stream.lock().clone().ok_or_else(|| Broken::Peer("it is refilling".into()))
    }

    /// Counts the caller among the followers, if it is a replica. It is present until the result is dropped.
    pub fn note_follower(&self, request: &Request) -> Option<Presence<'_>> {
        let (Request::Commits { follower, .. } | Request::Watch { follower, .. }) = request else { return None };
        self.followers.admit(follower)
    }

    pub async fn unless_stopping<T>(&self, work: impl Future<Output = T>) -> Result<T, Fault> {
        self.stopping.run_until_cancelled(work).await.ok_or(Fault::Stopping)
    }

    /// Offers the stream to followers, until [`Shell::close`].
    pub fn offer(&self, stream: &Stream, resume: Lsn) -> Sorter {
        self.offer_replayed(stream, resume, || Lsn::MAX)
    }

    /// As [`Shell::offer`], for a front end whose own recovery reads the commit log. Each checkpoint asks it from where, keeps
    /// the log from there, and resumes no later.
    pub fn offer_replayed(&self, stream: &Stream, resume: Lsn, from: impl Fn() -> Lsn + Send + 'static) -> Sorter {
        *self.stream.lock() = Some(stream.clone());
        Sorter::start(&self.env, &self.options, stream.clone(), resume, from, self.buffered_bytes.clone())
    }

    /// `None` if the stream fails, the work does, or the node stops. [`Shell::close`] then says why.
    pub async fn while_good<T>(&self, stream: &Stream, work: impl Future<Output = Result<T, Fault>>) -> Option<T> {
        tokio::select! {
            biased;
            () = stream.failed() => None,
            // At once, so that the other tasks' failures, which follow from this one, do not take its place.
            ended = self.unless_stopping(work) => ended.flatten().map_err(|fault| stream.fail(fault)).ok(),
        }
    }

    /// Returns the first fault that the stream met.
    pub async fn close(&self, sorter: Sorter) -> Option<Fault> {
        let stream = self.stream.lock().take().expect("only a stream that was offered has a sorter");
        sorter.stop().await;
        stream.close()
    }
}
