//! What a replica gives other nodes: the lanes, progress reports and base backups.

use std::time::Duration;

use async_trait::async_trait;
use freshet_net::peer::{
    self, Broken, Link, Message, PING_INTERVAL, PartnerRequest, ProgressReport, Request, STALE_AFTER, Service,
    WhileBehind,
};
use freshet_store::{Snapshot, Store};
use freshet_stream::lanes::Consumer;
use freshet_stream::{Stream, StreamStart, base_backup, lanes, role_names, verify};
use freshet_types::database::View;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{DatabaseId, Lsn, decoder_catalog};
use tokio::time::Instant;

use crate::node::Node;
use crate::{comparing, counting, source_history, upstreams};

/// How long after copying a base backup it still keeps a follower waiting for one.
const CATCHING_UP_MAX: Duration = Duration::from_secs(60);
/// An emptied decoder takes this much of the stream, to serve replicas that are a little behind this
/// one. No commit moves until it has.
const START_BYTES: u64 = 128 << 20;

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.database.lock()
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        if let Request::StatusReports = request {
            return peer::refer(&self.options.gossip, request, link).await;
        }
        if let Request::RoleNames = request {
            return role_names::exchange(&self.options.role_names, link).await;
        }
        let stream = self.stream()?;
        match request {
            Request::Commits { after, tip, .. } => lanes::send_commits(&stream, after, tip, link).await,
            Request::Spools { holdings, tip } => lanes::send_spools(&stream, holdings, tip, link).await,
            Request::BaseBackup => {
                self.await_own_base_backup(link).await?;
                let store = self.current_store().ok_or_else(|| Broken::Peer("it is not up to date itself".into()))?;
                if let Some(timeline) = self.timeline() {
                    link.sender.send(&Message::Timeline(timeline)).await?;
                }
                base_backup::send(&self.env, &self.directory.base_backups(), link, move |into| store.base_backup(into))
                    .await?;
                // The receiver will refuse a damaged base backup and ask again, so we had better know too.
                Ok(self.current_store().map(|store| store.snapshot()).map_or(Ok(()), |snapshot| snapshot.scrub())?)
            }
            Request::Position { tip, hops, reach } => {
                let relay = WhileBehind::Relay(&mut link.sender);
                let position = upstreams::ask_position(self, stream.database(), tip, hops, reach, relay).await?;
                link.sender.send(&Message::Tip(position)).await
            }
            Request::Watch { .. } => {
                lanes::send_progress_reports(&stream, link, || self.progress_report(&stream)).await
            }
            Request::Miscounts { tables, hops } => {
                counting::report(self, stream.database(), tables, hops).await?;
                link.sender.send(&Message::Ping).await
            }
            Request::Compared { verdict, hops } => {
                comparing::report(self, stream.database(), verdict, hops).await?;
                link.sender.send(&Message::Ping).await
            }
            Request::Verify => {
                let horizon_pin = self.parts.read().store.as_ref().map(Store::horizon_pin).ok_or_else(empty)?;
                verify::answer(&self.env, link, horizon_pin.earliest(), |at| horizon_pin.snapshot_at(at)).await
            }
            Request::Protections => {
                let snapshot = self.snapshot_once_applied(&stream).await?;
                let row = snapshot.get(DatabaseSettings::TABLE, DatabaseSettings::PROTECTIONS_KEY);
                let row = row.map_err(|error| Broken::Peer(error.message))?.ok_or_else(empty)?.into();
                link.sender.send(&Message::Protections { at: snapshot.lsn(), row }).await
            }
            Request::Partner(PartnerRequest::Start) => {
                let snapshot = self.snapshot_once_applied(&stream).await?;
                let (point, catalog_at) = (stream.point_within(START_BYTES, START_BYTES / 2), snapshot.lsn());
                let catalog = decoder_catalog::read(&snapshot).map_err(|error| Broken::Peer(error.message))?;
                let catalog = catalog.filter(|_| point.applied < catalog_at).ok_or_else(empty)?;
                StreamStart { point, catalog_at, catalog }.send(link).await
            }
            _ => Err(Broken::Peer("it is a replica; --source must name the primary's voters".into())),
        }
    }
}

impl Node {
    /// After a restart the store has yet to apply what it once showed. It may also lack a commit's rows for good.
    async fn snapshot_once_applied(&self, stream: &Stream) -> Result<Snapshot, Broken> {
        let store = self.parts.read().store.clone().ok_or_else(empty)?;
        let (received, mut applied) = (stream.received(), store.watch_applied());
        while *applied.borrow_and_update() < received
            && let Ok(Ok(())) = tokio::time::timeout(STALE_AFTER / 2, applied.changed()).await
        {}
        Ok(store.snapshot())
    }

    /// The store, if it is fit to be copied by another. A stale one may be too old for any upstream to
    /// continue, and two replicas could then fill each other from it for ever.
    fn current_store(&self) -> Option<Store> {
        let parts = self.parts.read();
        let is_fresh = parts.is_ready && self.moved_at.lock().elapsed() < STALE_AFTER;
        parts.store.clone().filter(|store| is_fresh && store.overdue_commits().is_empty())
    }

    /// Keeps a follower that asks for a base backup waiting while we copy our own. It would else ask the next on
    /// its list, and each replica of a region would fetch a base backup over the long link. But not while nobody
    /// feeds us: our upstream may be the one that asks. Nor if our own is empty: the follower can have that too.
    async fn await_own_base_backup(&self, link: &mut Link) -> Result<(), Broken> {
        let (mut copied_at, mut received, mut fed_at) = (None, Lsn::ZERO, Instant::now());
        loop {
            if self.activity.lock().base_backup.is_some_and(|copy| copy.total_bytes > 0) {
                copied_at = Some(Instant::now());
            }
            if self.current_store().is_some() || copied_at.is_none_or(|at| at.elapsed() > CATCHING_UP_MAX) {
                return Ok(());
            }
            if std::mem::replace(&mut received, self.stream()?.received()) < received || !self.has_room_for_commits() {
                fed_at = Instant::now();
            } else if fed_at.elapsed() > 2 * STALE_AFTER {
                return Ok(());
            }
            link.sender.send(&Message::Ping).await?;
            tokio::time::sleep(PING_INTERVAL).await;
        }
    }

    fn stream(&self) -> Result<Stream, Broken> {
        self.parts.read().stream.clone().ok_or_else(empty)
    }

    fn progress_report(&self, stream: &Stream) -> ProgressReport {
        let (route, is_relaying) = (self.route.lock().clone(), self.has_room_for_commits() && !stream.is_stalling());
        let (timeline, withdrawn) = (self.timeline(), self.source_history.withdrawn());
        let vouch = self.vouch.get(&*self.env.clock);
        ProgressReport { route, is_relaying, timeline, withdrawn, vouch, ..stream.progress_report() }
    }

    fn timeline(&self) -> Option<u32> {
        let store = self.parts.read().store.clone().filter(|_| self.source_history.is_behind_postgres())?;
        source_history::timeline_of(&store)
    }
}

fn empty() -> Broken {
    Broken::Peer("it is still filling itself".into())
}
