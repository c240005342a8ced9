//! One connection's story. A session takes the slot, copies the tables unless the stream can go on from
//! where it stands, and then streams until something interrupts it.
//!
//! It writes no files. It hands batches to the node, and hears which source position has become durable.

mod copying;
mod outlet;
mod streaming;
mod table_copies;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use freshet_env::Env;
use freshet_net::status::CopyProgress;
use freshet_types::{DatabaseId, Lsn, SourcePosition};
use outlet::Outlet;
pub(crate) use outlet::{DELIVERIES_QUEUED_MAX, Delivery};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};

use crate::source::gatherer::Gatherer;
use crate::source::poller::{CatalogPoller, Mailbox};
use crate::source::position_limit::PositionLimit;
use crate::source::prober::Probe;
use crate::source::slot::Slot;
use crate::source::{Connection, hosts, in_time, preflight, prober, walsender};
use crate::translate::{Catalog, Sequencer, Translator};
use crate::{Interruption, Result, Source};
use streaming::Streaming;

/// Nearly a minute's worth.
const PROBES_QUEUED_MAX: usize = 1024;

/// What sessions and the rest of the node tell each other.
#[derive(Default)]
pub(crate) struct SessionStatus {
    pub phase: Mutex<Phase>,
    /// The one that was last chosen, of those in the source's URL.
    pub host: Mutex<Option<String>>,
    /// Of the source's WAL, by our slot.
    pub retained_bytes: AtomicU64,
    /// A replica needs a store, and only a fresh copy can give it one.
    pub copy_wanted: Notify,
}

#[derive(Clone, Copy, Default)]
pub(crate) enum Phase {
    #[default]
    Connecting,
    AwaitingSnapshot,
    Copying(CopyProgress),
    Streaming,
}

pub(crate) struct Session {
    pub env: Env,
    pub source: Source,
    pub status: Arc<SessionStatus>,
    pub database: DatabaseId,
    /// The end of the commit log, and what is true there.
    pub received: Lsn,
    pub catalog: Catalog,
    pub durable: watch::Receiver<SourcePosition>,
    pub must_copy: bool,
    pub deliveries: mpsc::Sender<Delivery>,
}

/// Which database the source is, and a position for a new stream of it to start at.
pub(crate) async fn identify(source: &Source) -> Result<(DatabaseId, Lsn)> {
    let source = hosts::choose_host(source).await?;
    let (_, slot, position_limit) = connect(&source).await?;
    Ok((slot.database, position_limit.limit()))
}

async fn connect(source: &Source) -> Result<(Connection, Slot<'_>, PositionLimit)> {
    let mut sql = Connection::for_sql(&source.server).await?;
    preflight::check_server(&mut sql, source).await?;
    let slot = in_time(Slot::claim(source)).await?;
    let position_limit = PositionLimit::take(&mut sql, &source.server, &slot).await?;
    Ok((sql, slot, position_limit))
}

impl Session {
    pub async fn run(mut self) -> Result<Infallible> {
        self.source = hosts::choose_host(&self.source).await?;
        *self.status.host.lock() = Some(self.source.server.to_string());
        let (sql, slot, position_limit) = connect(&self.source).await?;
        if slot.database != self.database {
            return Err(Interruption::Setup(
                "it is not the database, or not the slot, that this decoder has followed; \
                 correct the settings, or empty the directories of the decoder and every replica"
                    .into(),
            ));
        }
        slot.check_is_not_replaced(self.catalog.timeline)?;
        let first = position_limit.limit().max(self.received);
        let log = Sequencer::new(self.received, first, *self.durable.borrow(), self.catalog.clone());
        let (probes, probed) = mpsc::channel(PROBES_QUEUED_MAX);
        tokio::select! {
            ended = hosts::watch_for_promotion(&self.source.server, slot.timeline) => ended,
            ended = prober::run(&self.env, &self.source, probes, &self.status.retained_bytes) => ended,
            ended = self.follow(slot, log, Outlet::new(sql, position_limit, self.deliveries.clone()), probed) => ended,
        }
    }

    async fn follow(
        &self,
        mut slot: Slot<'_>,
        mut log: Sequencer,
        mut outlet: Outlet,
        probed: mpsc::Receiver<Probe>,
    ) -> Result<Infallible> {
        let confirmed = match log.catalog().timeline.filter(|_| !self.must_copy) {
            None => copying::copy(self, &mut slot, &mut log, &mut outlet).await?,
            Some(timeline) => {
                let confirmed = slot.check_reaches(timeline, log.source_position().passed).await?;
                log.catalog_mut().timeline = Some(slot.timeline);
                confirmed
            }
        };
        let mailbox = Mailbox::default();
        let poller = CatalogPoller::start(&self.source, log.catalog(), &mailbox).await?;
        let connection = slot.start(log.source_position().last_commit.start).await?;
        *self.status.phase.lock() = Phase::Streaming;

        let (gatherer, arrived) = Gatherer::new();
        let mut translator = Translator::new(log);
        translator.resume_at(confirmed);
        let streaming = Streaming { session: self, translator, outlet, mailbox: &mailbox };
        tokio::select! {
            ended = walsender::run(&self.env, connection, confirmed, gatherer, self.durable.clone()) => ended,
            ended = streaming.run(arrived, probed) => ended,
            ended = poller.run() => ended,
            () = self.status.copy_wanted.notified() => {
                Err(Interruption::Recopy("a replica needs a base backup, and no other can give one".into()))
            }
        }
    }
}
