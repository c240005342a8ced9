//! The decoder as a node: its files, its followers, and one session with the source after another.
//!
//! Invariant: the slot is confirmed only up to a source position that is synced here, with every commit before it.
//!
//! The stream is the only copy of the commits that the slot has let go of, but it can be replaced: once the
//! [`Shell`] has emptied it, the decoder copies the source afresh.

mod durable;
mod released;
mod serving;
mod verify;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use durable::{Catalogs, last_source_position};
use freshet_decoder::{Decoder, DecoderOptions, FrontEnd, Shell, Sorter, StreamEnd};
use freshet_env::{Env, Listener, Priority};
use freshet_net::peer::RETRY_PAUSE;
use freshet_net::status::NodeStatus;
use freshet_stream::Stream;
use freshet_types::{Fault, Lsn, RecoveryPoint, SourcePosition};
use parking_lot::Mutex;
use released::Released;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep};

use crate::session::{self, DELIVERIES_QUEUED_MAX, Delivery, Phase, Session, SessionStatus};
use crate::source::{choose_host, prober};
use crate::{Interruption, Source};

/// A copy is kept this long whatever `--retain` says, for replicas that are between two requests for a base backup.
const COPY_HOLD: Duration = Duration::from_secs(5);
/// While it waits for a person, the decoder tries again after a pause some times as long as the attempt.
const SETUP_PAUSE_FACTOR: u32 = 5;
const SETUP_PAUSE_MIN: Duration = Duration::from_secs(1);
const SETUP_PAUSE_MAX: Duration = Duration::from_secs(600);

struct Node {
    shell: Shell,
    source: Source,
    status: Arc<SessionStatus>,
    released: watch::Sender<Released>,
    /// Every commit that the source had made by this moment has been released.
    current_at: watch::Sender<Option<Instant>>,
    unmet: Mutex<Option<serving::UnmetRequests>>,
    copies: AtomicU64,
}

/// The stream's files, open.
struct Files {
    stream: Stream,
    sorter: Sorter,
    catalogs: Catalogs,
    durable: watch::Sender<SourcePosition>,
    copy_hold: Option<(Instant, Arc<dyn Send + Sync>)>,
}

/// `options.source` only names the source to people.
pub fn start_decoder(env: &Env, options: DecoderOptions, source: Source, peers: Box<dyn Listener>) -> Decoder {
    let (status, released, current_at, unmet, copies) = Default::default();
    let shell = Shell::new(env, options);
    Decoder::start_with(Node { shell, source, status, released, current_at, unmet, copies }, peers)
}

#[async_trait]
impl FrontEnd for Node {
    fn shell(&self) -> &Shell {
        &self.shell
    }

    async fn run_stream(&self) -> StreamEnd {
        let mut files = match self.shell.unless_stopping(self.open()).await.flatten() {
            Ok(files) => files,
            Err(fault) => return fault.into(),
        };
        let None = self.shell.while_good(&files.stream.clone(), self.run_sessions(&mut files)).await;
        *self.status.phase.lock() = Phase::Connecting;
        self.shell.close(files.sorter).await.unwrap_or(Fault::Stopping).into()
    }

    fn describe(&self, status: &mut NodeStatus) {
        let phase = *self.status.phase.lock();
        status.cause = match phase {
            Phase::Connecting => self.shell.trouble.latest().or(Some("connecting to the source".into())),
            Phase::AwaitingSnapshot => Some("a copy must wait for the source's open transactions to end".into()),
            Phase::Copying(progress) => {
                status.base_backup = Some(progress);
                let [copied, total] = [progress.copied_bytes, progress.total_bytes].map(|it| it.div_ceil(1_000_000));
                Some(format!("copying the source: {copied} of {total} MB"))
            }
            Phase::Streaming => None,
        };
        status.upstream = Some(self.source_name());
        status.disk.source_retained_bytes = Some(self.status.retained_bytes.load(Relaxed));
        status.totals.base_backups = self.copies.load(Relaxed);
    }
}

impl Node {
    async fn open(&self) -> Result<Files, Fault> {
        let (env, dir, options) = (&self.shell.env, &self.shell.dir(), self.shell.stream_options());
        let (catalogs, stream) = match Stream::open(env, dir, options)? {
            Some((stream, _)) => (Catalogs::open(env, dir, &stream)?, stream),
            None => {
                let (database, applied) = loop {
                    match session::identify(&self.source).await {
                        Ok(identity) => break identity,
                        Err(interruption) => self.endure(interruption, Duration::ZERO).await,
                    }
                };
                let stream =
                    Stream::create(env, dir, options, database, &RecoveryPoint { applied, unfinished: vec![] })?;
                (Catalogs::create(env, dir)?, stream)
            }
        };
        if stream.holdings().whole < stream.received() {
            return Err(Fault::Inconsistent("a committed transaction's spool has lost its end".into()));
        }
        let durable = watch::Sender::new(last_source_position(&stream)?);
        self.released.send_replace(Released::new(
            catalogs.latest().clone(),
            durable.borrow().passed,
            stream.received(),
        ));
        let sorter = self.shell.offer(&stream, stream.received(), || Lsn::MAX);
        Ok(Files { stream, sorter, catalogs, durable, copy_hold: None })
    }

    async fn run_sessions(&self, files: &mut Files) -> Result<Infallible, Fault> {
        let mut must_copy = false;
        loop {
            self.wait_for_room().await;
            let (began, copies) = (Instant::now(), self.copies.load(Relaxed));
            let interruption = self.run_session(files, must_copy).await?;
            files.sorter.note_source_away();
            must_copy &= self.copies.load(Relaxed) == copies;
            must_copy |= matches!(interruption, Interruption::Recopy(_));
            let was_streaming = matches!(std::mem::take(&mut *self.status.phase.lock()), Phase::Streaming);
            self.endure(interruption, if was_streaming { Duration::ZERO } else { began.elapsed() }).await;
        }
    }

    /// The source keeps its WAL for us meanwhile, so this is no time to stop measuring that.
    async fn wait_for_room(&self) {
        let measure = async {
            loop {
                if let Ok(source) = choose_host(&self.source).await {
                    let Err(_) =
                        prober::run(&self.shell.env, &source, mpsc::channel(1).0, &self.status.retained_bytes).await;
                }
                sleep(SETUP_PAUSE_MIN).await;
            }
        };
        tokio::select! {
            biased;
            () = self.shell.env.room.wait() => {}
            () = measure => {}
        }
    }

    /// On return, all that the session delivered is durable.
    async fn run_session(&self, files: &mut Files, must_copy: bool) -> Result<Interruption, Fault> {
        let ((deliveries, mut delivered), (end, ended)) = (mpsc::channel(DELIVERIES_QUEUED_MAX), oneshot::channel());
        let session = Session {
            env: self.shell.env.clone(),
            source: self.source.clone(),
            status: self.status.clone(),
            database: files.stream.database(),
            received: files.stream.received(),
            catalog: files.catalogs.latest().clone(),
            durable: files.durable.subscribe(),
            must_copy,
            deliveries,
        };
        let _running = self.shell.env.spawn("source", Priority::Normal, async move {
            let Err(interruption) = session.run().await;
            let _ = end.send(interruption);
            Ok(())
        });
        let mut group = Vec::new();
        while delivered.recv_many(&mut group, DELIVERIES_QUEUED_MAX).await > 0 {
            self.store(files, std::mem::take(&mut group)).await?;
        }
        ended.await.map_err(|_| Fault::Stopping)
    }

    async fn store(&self, files: &mut Files, group: Vec<Delivery>) -> Result<(), Fault> {
        let last_copy = files.catalogs.latest().whole_copy();
        files.catalogs.write_ahead(group.iter().map(|delivery| &delivery.batch))?;
        let frames: Vec<_> = group.iter().map(|delivery| delivery.batch.frame.clone()).collect();
        let last = &group.last().expect("a group is not empty").batch;
        let new_copy = files.catalogs.latest().whole_copy().filter(|&origin| Some(origin) != last_copy);
        files.copy_hold.take_if(|(since, _)| since.elapsed() > COPY_HOLD);
        if let Some(origin) = new_copy {
            files.copy_hold = Some((Instant::now(), files.stream.hold_for_followers(origin..last.frame.end)));
        }
        files.sorter.sort(&frames).await?;
        files.stream.release();

        files.durable.send_replace(last.source_position);
        let current_at = group.iter().filter_map(|delivery| delivery.current_at).next_back();
        self.released.send_modify(|released| group.into_iter().for_each(|delivery| released.extend(delivery.batch)));
        self.copies.fetch_add(new_copy.is_some().into(), Relaxed);
        if current_at.is_some() {
            self.current_at.send_replace(current_at);
            self.shell.trouble.clear();
        }
        Ok(())
    }

    fn source_name(&self) -> String {
        let host = self.status.host.lock();
        host.as_ref().map_or_else(|| self.shell.options.source.clone(), |host| format!("postgres://{host}"))
    }

    /// Says why a session ended, and waits as long as is fitting before the next.
    async fn endure(&self, interruption: Interruption, attempt: Duration) {
        let (source, mut pause) = (self.source_name(), RETRY_PAUSE);
        match interruption {
            Interruption::Reconnect(why) => self.shell.trouble.report(format!("reconnecting to {source}: {why}")),
            Interruption::Recopy(why) => self.shell.trouble.alarm(format!("copying {source} afresh, because {why}")),
            Interruption::Setup(advice) => {
                self.shell.trouble.alarm(format!("cannot follow {source}: {}", advice.replace('\n', "; ")));
                pause = (attempt * SETUP_PAUSE_FACTOR).clamp(SETUP_PAUSE_MIN, SETUP_PAUSE_MAX);
            }
        }
        sleep(pause).await;
    }
}
