//! One connection's story. A session takes the slot, copies the tables unless the stream can go on from
//! where it stands, and then streams until something interrupts it.
//!
//! It writes no files. It hands batches to the node, and hears which source position has become durable.

mod copying;
mod outlet;
mod sender_failures;
mod streaming;
mod table_copies;
mod wal_feed;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;

use freshet_env::Env;
use freshet_net::status::CopyProgress;
use freshet_types::{DatabaseId, Lsn, SourcePosition};
use outlet::Outlet;
pub(crate) use outlet::{DELIVERIES_QUEUED_MAX, Delivery};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};

use crate::source::gatherer::Gatherer;
use crate::source::leftovers::Leftovers;
use crate::source::mirror::MirrorReader;
use crate::source::ownership::{self, Witness};
use crate::source::poller::{CatalogPoller, Mailbox};
use crate::source::position_limit::PositionLimit;
use crate::source::prober::{Probe, SlotStatus};
use crate::source::settings::SettingsWatch;
use crate::source::slot::{self, Slot};
use crate::source::traces::{self, Traces};
use crate::source::{Connection, hosts, in_time, preflight, prober, standby_slots, walsender};
use crate::translate::pgoutput::Oid;
use crate::translate::protections::KeptOff;
use crate::translate::{Catalog, Sequencer, Translator, failover};
use crate::{FrontEnd, Interruption, Result, Source};
use sender_failures::SenderFailures;
use streaming::{Reader, Streaming};
use table_copies::TableCopies;
use wal_feed::WalFeed;

/// Nearly a minute's worth.
const PROBES_QUEUED_MAX: usize = 1024;

/// What sessions and the rest of the node tell each other.
#[derive(Default)]
pub(crate) struct SessionStatus {
    pub phase: Mutex<Phase>,
    /// The one that was last chosen, of those in the source's URL.
    pub host: Mutex<Option<String>>,
    pub slot: SlotStatus,
    /// A replica needs a store, and only a fresh copy can give it one.
    pub copy_wanted: Notify,
    /// The tables that the operator wants copied again. A session looks whenever it wakes, as for each probe.
    pub recopies: Mutex<BTreeSet<Oid>>,
    sender_failures: SenderFailures,
}

#[derive(Clone, Copy, Default)]
pub(crate) enum Phase {
    #[default]
    Connecting,
    AwaitingSnapshot,
    Copying(CopyProgress),
    Streaming,
}

/// Where the stream stands once the node has the slot, and has fetched what others hold.
pub(crate) struct Resumption {
    /// The end of the commit log, and what is true there.
    pub received: Lsn,
    pub catalog: Catalog,
    pub durable: watch::Receiver<SourcePosition>,
    pub must_copy: bool,
    pub witness: Witness,
    /// By a stream that we lack.
    pub kept_off: KeptOff,
    /// The random id of this session's term.
    pub term: u64,
    pub deliveries: mpsc::Sender<Delivery>,
}

struct Session {
    env: Env,
    /// At the host that has been chosen.
    source: Source,
    status: Arc<SessionStatus>,
    durable: watch::Receiver<SourcePosition>,
    must_copy: bool,
    witness: Witness,
}

/// Which database the source is, and a position for a new stream of it to start at.
pub(crate) async fn identify(source: &Source) -> Result<(DatabaseId, Lsn)> {
    let (mut sql, source) = connect(hosts::choose_host(source).await?).await?;
    let (slot, position_limit) = claim(&mut sql, &source).await?;
    Ok((slot.database, position_limit.limit()))
}

/// Does all that a session would before it takes the slot.
pub(crate) async fn rehearse(source: &Source, followed: DatabaseId) -> Result<()> {
    let (_, source) = connect(hosts::choose_host(source).await?).await?;
    let mut replication = Connection::for_replication(&source.server).await?;
    check_is_same(in_time(slot::identify(&mut replication, &source)).await?.0, followed)
}

fn check_is_same(database: DatabaseId, followed: DatabaseId) -> Result<()> {
    if database == followed {
        return Ok(());
    }
    Err(Interruption::Setup(
        "it is not the database, or not the slot, that this decoder has followed; \
         correct the settings, or empty the directories of the decoder and every replica"
            .into(),
    ))
}

/// All further connections of the source that it returns go to the same server, or fail.
async fn connect(source: Source) -> Result<(Connection, Source)> {
    let mut sql = Connection::for_sql(&source.server).await?;
    preflight::check_server(&mut sql, &source).await?;
    let source = hosts::pin(source, &mut sql).await?;
    Ok((sql, source))
}

async fn claim<'a>(sql: &mut Connection, source: &'a Source) -> Result<(Slot<'a>, PositionLimit)> {
    let slot = in_time(Slot::claim(source)).await?;
    let position_limit = PositionLimit::take(sql, &source.server, &slot).await?;
    Ok((slot, position_limit))
}

/// `wait_for_node` is called once the slot is ours, with what the source has of earlier sessions.
pub(crate) async fn run<F: Future<Output = Option<Resumption>>>(
    env: Env,
    source: &Source,
    status: Arc<SessionStatus>,
    database: DatabaseId,
    has_partner: bool,
    wait_for_node: impl FnOnce(Traces) -> F,
) -> Result<Infallible> {
    let source = hosts::choose_host(source).await?;
    *status.host.lock() = Some(source.server.to_string());
    let (mut sql, source) = connect(source).await?;
    let (mut slot, position_limit) = claim(&mut sql, &source).await?;
    check_is_same(slot.database, database)?;
    if has_partner {
        in_time(slot.make_way_when_silent()).await?;
    }
    let resumption = wait_for_node(Traces::find(&mut sql, &source, slot.confirmed().await?).await?).await;
    let Resumption { received, catalog, durable, must_copy, witness, kept_off, term, deliveries } =
        resumption.ok_or_else(|| Interruption::Reconnect("the decoder has given up the slot".into()))?;
    slot.check_is_not_replaced(catalog.timeline)?;
    traces::rename_slot(&mut sql, &source).await?;

    let mut log = Sequencer::new(received, position_limit.limit().max(received), *durable.borrow(), catalog);
    log.begin_term(term);
    log.catalog_mut().choices.take_up(source.choices());
    log.catalog_mut().kept_off_before.0.extend(kept_off.0);
    let session =
        Session { env: env.clone(), source: source.clone(), status: status.clone(), durable, must_copy, witness };
    let ((probes, probed), holder) = (mpsc::channel(PROBES_QUEUED_MAX), Some(slot.holder));
    tokio::select! {
        ended = hosts::watch_for_promotion(&source, slot.timeline) => ended,
        ended = hosts::watch_for_move(&source.server) => ended,
        ended = prober::run(&env, &source, probes, &status.slot, holder) => ended,
        ended = session.follow(slot, log, Outlet::new(sql, position_limit, deliveries), probed) => ended,
    }
}

impl Session {
    async fn follow(
        &self,
        mut slot: Slot<'_>,
        mut log: Sequencer,
        mut outlet: Outlet,
        probed: mpsc::Receiver<Probe>,
    ) -> Result<Infallible> {
        let mut settings = SettingsWatch::default();
        let confirmed = match log.catalog().timeline.filter(|_| !self.must_copy) {
            None => copying::copy(self, &mut slot, &mut log, &mut outlet, &mut settings).await?,
            Some(timeline) => {
                let passed = log.source_position().passed;
                if slot.lacks_wal_through(passed, timeline).await? {
                    let interruption = failover::disown_rows(&mut log);
                    return outlet.send(&mut log).await.and(Err(interruption));
                }
                ownership::check_came_through(log.catalog(), &self.source)?;
                let confirmed = slot.check_reaches(log.source_position().needed_from()).await?;
                if timeline != slot.timeline {
                    slot.check_outlasts_a_switch().await?;
                    failover::enter_timeline(&mut log, slot.timeline);
                }
                confirmed
            }
        };
        let leftovers = in_time(Leftovers::of(&self.source, &mut slot.connection, !self.source.reads_wal())).await?;
        let mailbox = Mailbox::default();
        let mut poller = CatalogPoller::start(&self.source, log.catalog(), &mailbox).await?;
        let currency = poller.share_currency(&mut slot.connection).await?;
        let failures = &self.status.sender_failures;
        let (position, mut translator) = (log.source_position(), Translator::new(log));
        let (connection, reader) = if self.source.reads_wal() {
            let (connection, feed) = WalFeed::start(&self.env, slot, &mut outlet.sql, position, confirmed).await?;
            (connection, Reader::Wal(feed.into()))
        } else {
            translator.resume_at(confirmed);
            let connection = slot.start(position.last_commit.start, failures.allow_streaming()).await?;
            (connection, Reader::Pgoutput(Default::default()))
        };
        *self.status.phase.lock() = Phase::Streaming;

        let (gatherer, arrived) = Gatherer::new();
        let physical_slot = slot::name_in_sql(&self.source, FrontEnd::Wal);
        let (changes, changed_settings) = mpsc::channel(1);
        let (mirror, mirrored) = MirrorReader::new(&self.source, &mailbox, translator.log.catalog());
        let copies = TableCopies::new(&self.env, &self.source, &mailbox);
        let streaming = Streaming { session: self, copies, translator, outlet, mailbox: &mailbox };
        tokio::select! {
            Err(ended) = walsender::run(&self.env, connection, confirmed, gatherer, self.durable.clone(), &self.status.slot) => {
                Err(failures.note(ended))
            }
            ended = failures.wait_until_passed(&self.source, self.durable.clone()) => ended,
            ended = streaming.run(reader, arrived, probed, changed_settings, mirrored) => ended,
            ended = mirror.run() => ended,
            ended = poller.run() => ended,
            never = standby_slots::keep(&self.source, &physical_slot, &self.durable) => match never {},
            never = leftovers.keep_dropping() => match never {},
            ended = settings.run(&self.source, &currency, changes) => ended,
            () = self.status.copy_wanted.notified() => {
                Err(Interruption::Recopy("a replica needs a base backup, and no other can give one".into()))
            }
        }
    }
}
