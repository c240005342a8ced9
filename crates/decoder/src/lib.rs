//! The decoder reads the primary's log once, for every replica, and sorts it into a stream:
//!
//! ```text
//!          ┌─ small commits, beginnings and ends ───────────────→ commit log ─→ commit lanes
//!   WAL ───┤
//!          └─ runs and cuts ─→ reorder buffer ─→ sealers ───────→ spools ─────→ bulk lanes
//! ```
//!
//! All that it holds can be read again from the primary. So when its files are damaged, or too old
//! for the primary's log to continue, its [`Shell`] empties them, and it refills itself.
//!
//! It is also the second copy of each commit, and has a say in who the primary is: see [`custody`] and [`gate`].

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod custody;
mod decoding;
mod followers;
mod gate;
mod options;
mod partial;
mod reorder_buffer;
mod sealers;
mod shell;
mod sorter;

use std::sync::Arc;

use async_trait::async_trait;
use freshet_env::{Env, Listener};
use freshet_net::peer;
use freshet_net::peer::{Broken, Fence, Link, Message, RETRY_PAUSE, Request, Service, Standing};
use freshet_net::status::NodeStatus;
use freshet_stream::{Stream, base_backup, lanes};
use freshet_types::{DatabaseId, Fault, Lsn};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::admission::Admission;
use crate::custody::Custody;
use crate::decoding::Decoding;
pub use crate::followers::Followers;
use crate::gate::Gate;
pub use crate::options::DecoderOptions;
use crate::partial::PartialSpools;
pub use crate::shell::{Decoder, FrontEnd, Shell, StreamEnd};
pub use crate::sorter::Sorter;

struct Node {
    shell: Shell,
    /// Outlives a refill, so that a decoder never changes database by itself.
    database: Mutex<Option<DatabaseId>>,
    gate: Gate,
    custody: Arc<Custody>,
    admission: Admission,
    started_at: Instant,
}

impl Decoder {
    /// Behind Freshet's own primary.
    pub fn start(env: &Env, options: DecoderOptions, peers: Box<dyn Listener>) -> Result<Decoder, Fault> {
        let node = Node {
            gate: Gate::open(env, &options.data)?,
            custody: Arc::new(Custody::open(env, &options.data, options.is_cap_strict)),
            shell: Shell::new(env, options),
            database: Mutex::default(),
            admission: Admission::default(),
            started_at: Instant::now(),
        };
        Ok(Decoder::start_with(node, peers))
    }
}

#[async_trait]
impl FrontEnd for Node {
    fn shell(&self) -> &Shell {
        &self.shell
    }

    async fn run_stream(&self) -> StreamEnd {
        match self.decode().await {
            Broken::TooOld(why) => {
                StreamEnd::Refill(format!("the primary at {} cannot continue: {why}", self.source()))
            }
            Broken::Local(Fault::Diverged(why)) if self.gate.fence().is_some() => StreamEnd::Refill(why),
            // A primary that fences nobody cannot know that it has lost nothing.
            Broken::Local(Fault::Diverged(why)) => {
                self.shell
                    .trouble
                    .alarm(format!("{why}; restore the primary's directory, or empty this one to follow it"));
                StreamEnd::Wait
            }
            Broken::Local(fault) => fault.into(),
            Broken::Peer(why) => {
                self.report(&why);
                StreamEnd::Wait
            }
        }
    }

    fn describe(&self, status: &mut NodeStatus) {
        let starting = self.shell.stream().is_err().then(|| "starting".into());
        status.cause = self.shell.trouble.latest().or(starting).or(self.admission.obstacle());
        status.upstream = Some(self.source());
    }
}

impl Node {
    async fn decode(&self) -> Broken {
        let shell @ Shell { env, followers, trouble, .. } = &self.shell;
        let (stream, resume) = match shell.unless_stopping(self.open_or_begin()).await {
            Ok(Ok(opened)) => opened,
            Ok(Err(broken)) => return broken,
            Err(stopping) => return stopping.into(),
        };
        let admission = self.admission.seek(self, &stream);
        let partial = Arc::new(PartialSpools::of(&stream));
        let (custody, kept) = (self.custody.clone(), stream.clone());
        let sorter = shell.offer(&stream, resume, move || custody.needed_after(&kept));
        let mut decoding = Decoding { stream: stream.clone(), sorter, partial: partial.clone() };
        let vouching = async {
            tokio::join!(admission, partial.find_voucher(env, followers));
            std::future::pending().await
        };
        let following = async {
            loop {
                env.room.wait().await;
                let fence = self.gate.fence();
                match decoding.follow(env, &self.source_under(&fence), fence, &self.gate, trouble).await {
                    Broken::Peer(why) => self.report(&why),
                    Broken::Local(fault) => return Err(fault),
                    too_old => return Ok(too_old),
                }
                decoding.sorter.note_source_away();
                tokio::time::sleep(env.jittered(RETRY_PAUSE)).await;
            }
        };
        let ended = tokio::select! {
            biased;
            ended = shell.while_good(&stream, following) => ended,
            never = vouching => never,
        };
        shell.close(decoding.sorter).await.map(Broken::from).or(ended).unwrap_or(Fault::Stopping.into())
    }

    async fn open_or_begin(&self) -> Result<(Stream, Lsn), Broken> {
        let (env, dir, options) = (&self.shell.env, self.shell.dir(), self.shell.stream_options());
        if let Some((stream, resume)) = Stream::open(env, &dir, options)? {
            *self.database.lock() = Some(stream.database());
            self.gate.found(stream.received()).await;
            return Ok((stream, resume));
        }
        self.gate.found(Lsn::ZERO).await;
        let (known, fence) = (*self.database.lock(), self.gate.fence());
        let (database, point) = decoding::find_start(env, &self.source_under(&fence), known).await?;
        let pass = self.gate.enter(&fence).await?;
        let stream = Stream::create(env, &dir, options, database, &point)?;
        *self.database.lock() = Some(database);
        pass.leave(point.applied);
        Ok((stream, point.applied))
    }

    fn source(&self) -> String {
        self.source_under(&self.gate.fence())
    }

    fn source_under(&self, fence: &Option<Fence>) -> String {
        fence.as_ref().and_then(|fence| fence.owner.address()).unwrap_or(&self.shell.options.source).clone()
    }

    fn report(&self, why: &str) {
        self.shell.trouble.report(format!("waiting for the primary at {}: {why}", self.source()));
    }
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.database.lock()
    }

    fn notice(&self, request: &Request) {
        self.shell.note_follower(request);
        self.custody.note_call(request);
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let Shell { env, options, followers, .. } = &self.shell;
        let (stream, source) = (|| self.shell.stream(), &self.source());
        match request {
            Request::Commits { after, .. } => lanes::send_commits(&stream()?, after, link).await,
            Request::Spools(holdings) => lanes::send_spools(&stream()?, holdings, link).await,
            Request::BaseBackup => base_backup::relay(env, source, stream()?.database(), request, link).await,
            Request::Salvage => {
                let replica = followers.next().ok_or_else(|| Broken::Peer("no replica follows it".into()))?;
                base_backup::relay(env, &replica, stream()?.database(), request, link).await
            }
            Request::Fence(offered) => {
                let ((fence, position), incarnation) = (self.gate.offer(offered).await?, self.gate.incarnation);
                let (age, witness) = (self.started_at.elapsed(), followers.furthest());
                let standing = Standing { incarnation, fence, database: self.database(), position, age, witness };
                link.sender.send(&Message::Standing(standing)).await
            }
            Request::Promote { .. } => Err(Broken::Peer("it is a decoder; --replica must name a replica".into())),
            Request::Position { hops } => {
                let position = peer::ask_position(env, source, stream()?.database(), hops).await?;
                link.sender.send(&Message::Position(position)).await
            }
            Request::StatusReports => peer::refer(&options.gossip, request, link).await,
            Request::Watch { received, follower } => {
                let report = || {
                    // For as long as its watch stands, the follower holds at least what it said.
                    followers.note(&follower, received);
                    stream().ok().map(|stream| stream.progress_report())
                };
                // A primary that sets no fence counts on no second copy.
                let on_secured = |position| {
                    if let (Ok(stream), Some(_)) = (stream(), self.gate.fence()) {
                        self.custody.note(&stream, position);
                    }
                };
                lanes::send_progress_reports(link, report, on_secured).await
            }
            Request::Vouch(_) | Request::Partner(_) | Request::Recopy(_) => Err(Broken::Peer("it is a decoder".into())),
            Request::Verify => Err(Broken::Peer("it is a decoder, and holds no rows".into())),
            Request::Wal(_) | Request::Admission(_) => {
                Err(Broken::Peer("it is a decoder; --source must name the primary".into()))
            }
        }
    }
}
