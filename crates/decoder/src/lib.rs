//! The decoder reads the primary's log once, for every replica, and sorts it into a stream:
//!
//! ```text
//!          ┌─ small commits, beginnings and ends ───────────────→ commit log ─→ commit lanes
//!   WAL ───┤
//!          └─ runs and cuts ─→ reorder buffer ─→ sealers ───────→ spools ─────→ bulk lanes
//! ```
//!
//! All that it holds can be read again from any voter, and no commit waits for it. So when its files are damaged, or
//! too old for any voter's log to continue, its [`Shell`] empties them, and it refills itself.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod choice;
mod decoding;
mod followers;
mod opened;
mod options;
mod reorder_buffer;
mod sealers;
mod shell;
mod sorter;
mod voters;
mod witness;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_trait::async_trait;
use freshet_env::{Env, Listener, Priority};
use freshet_net::peer::{self, Broken, Link, Message, RETRY_PAUSE, Reach, Request, STALE_AFTER, Service, WhileBehind};
use freshet_net::status::NodeStatus;
use freshet_stream::{Stream, base_backup, lanes};
use freshet_types::{DatabaseId, Fault, Lsn, Tip};
use tokio::time::{sleep, timeout};

use crate::decoding::Decoding;
pub use crate::followers::{Followers, Presence};
pub use crate::opened::OpenedFrame;
pub use crate::options::DecoderOptions;
pub use crate::shell::{Decoder, FrontEnd, Shell, StreamEnd};
pub use crate::sorter::Sorter;
use crate::voters::Voters;

struct Node {
    shell: Shell,
    voters: Arc<Voters>,
    /// The stream has reached a position that the primary gave since it was opened. Only status depends on this.
    has_caught_up: AtomicBool,
}

impl Decoder {
    /// Behind Freshet's own primary.
    pub fn start(env: &Env, options: DecoderOptions, peers: Box<dyn Listener>) -> Result<Decoder, Fault> {
        if options.sources.is_empty() {
            return Err(Fault::Setup("a decoder needs a voter to read; pass --source".into()));
        }
        let voters = Arc::new(Voters::new(env, options.sources.clone()));
        let node = Node { shell: Shell::new(env, options), voters, has_caught_up: AtomicBool::new(false) };
        Ok(Decoder::start_with(node, peers))
    }
}

#[async_trait]
impl FrontEnd for Node {
    fn shell(&self) -> &Shell {
        &self.shell
    }

    async fn run_stream(&self) -> StreamEnd {
        let (shell, voters) = (&self.shell, self.voters.clone());
        let _watching = shell.env.spawn("voters", Priority::Normal, async move { match voters.watch().await {} });
        let (stream, resume) = match shell.unless_stopping(self.open_or_begin()).await.flatten() {
            Ok(opened) => opened,
            Err(fault) => return fault.into(),
        };
        self.has_caught_up.store(false, Relaxed);
        *self.voters.stream.lock() = Some(stream.clone());
        let mut sorter = shell.offer(&stream, resume);
        let mut decoding = Decoding { shell, voters: &self.voters, stream: &stream, sorter: &mut sorter };
        let too_far_behind = tokio::select! {
            biased;
            ended = shell.while_good(&stream, decoding.run()) => ended,
            never = self.catch_up(&stream) => match never {},
            never = stream.detect_forks(|tip| self.ask_position(stream.database(), tip, 1)) => match never {},
        };
        *self.voters.stream.lock() = None;
        let fault = shell.close(sorter).await.map(StreamEnd::from);
        fault.or(too_far_behind.map(StreamEnd::Refill)).unwrap_or(Fault::Stopping.into())
    }

    fn describe(&self, status: &mut NodeStatus) {
        let stream = self.shell.stream().ok();
        let fork = stream.as_ref().and_then(|stream| stream.watch_fork().borrow().clone());
        let behind = (!self.has_caught_up.load(Relaxed)).then(|| "catching up with the primary".into());
        status.cause = fork.or(self.shell.trouble.latest()).or(stream.map_or(Some("starting".into()), |_| behind));
        status.upstream = Some(self.voters.current().to_owned());
    }
}

impl Node {
    async fn open_or_begin(&self) -> Result<(Stream, Lsn), Fault> {
        let (env, dir, options) = (&self.shell.env, self.shell.dir(), self.shell.stream_options());
        let opened = match Stream::open(env, &dir, options)? {
            Some(opened) => opened,
            None => loop {
                match decoding::find_start(&self.shell, &self.voters).await {
                    Ok((database, point)) => {
                        break (Stream::create(env, &dir, options, database, &point)?, point.applied);
                    }
                    Err(broken) => self.shell.trouble.report(broken.to_string()),
                }
            },
        };
        *self.voters.database.lock() = Some(opened.0.database());
        Ok(opened)
    }

    /// Whoever restarts the decoders one by one waits for this before stopping the next.
    async fn catch_up(&self, stream: &Stream) -> Infallible {
        let mut released = stream.watch_released();
        loop {
            match self.ask_position(stream.database(), stream.tip(), 1).await {
                // If this takes long, the primary will have moved on meanwhile.
                Ok(target) if timeout(STALE_AFTER, released.wait_for(|&at| at >= target.lsn)).await.is_ok() => break,
                _ => sleep(self.shell.env.jittered(RETRY_PAUSE)).await,
            }
        }
        self.has_caught_up.store(true, Relaxed);
        std::future::pending().await
    }

    async fn ask_position(&self, database: DatabaseId, tip: Tip, hops: u8) -> Result<Tip, Broken> {
        peer::ask_position(
            &self.shell.env,
            self.voters.best_informed()?,
            database,
            tip,
            hops,
            Reach::Source,
            WhileBehind::GiveUp,
        )
        .await
    }
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.voters.database.lock()
    }

    fn notice_tip(&self, database: DatabaseId, tip: Tip) {
        self.voters.witness.hear(database, tip);
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let (Shell { env, options, .. }, stream) = (&self.shell, || self.shell.stream());
        match request {
            Request::Commits { after, tip, .. } => lanes::send_commits(&stream()?, after, tip, link).await,
            Request::Spools { holdings, tip } => lanes::send_spools(&stream()?, holdings, tip, link).await,
            Request::Watch { .. } => {
                let stream = stream()?;
                lanes::send_progress_reports(&stream, link, || stream.progress_report()).await
            }
            Request::BaseBackup => {
                base_backup::relay(env, self.voters.best_informed()?, stream()?.database(), link).await
            }
            Request::Position { tip, hops, reach } => {
                let mut position = self.ask_position(stream()?.database(), tip, hops).await?;
                // A log forks only where a term begins.
                if let (Reach::History, Some(term)) = (reach, position.term) {
                    position.lsn = term.start + 1;
                }
                link.sender.send(&Message::Tip(position)).await
            }
            Request::StatusReports => peer::refer(&options.gossip, request, link).await,
            Request::Partner(_) | Request::Recopy(_) => {
                Err(Broken::Peer("it is a decoder of voters, and not of PostgreSQL".into()))
            }
            Request::Verify => Err(Broken::Peer("it is a decoder, and holds no rows".into())),
            _ => Err(Broken::Peer("it is a decoder; --source must name the primary's voters".into())),
        }
    }
}
