//! What the decoder offers replicas. It has no store, and the source has none that they could use, so a base backup
//! is the first of these that can be had:
//!
//! 1. an empty store, during the first copy, of which no replica has more than the stream does;
//! 2. the store of another replica;
//! 3. an empty store, while the stream still holds the last copy and all that followed;
//! 4. the same after a fresh copy.
//!
//! A decoder that stands by leaves that choice, and every question for the source, to the active one.

use std::time::Duration;

use async_trait::async_trait;
use freshet_net::peer;
use freshet_net::peer::{
    Broken, Link, Message, ProgressReport, Question, Request, SILENCE_MAX, STALE_AFTER, Service, WhileBehind,
};
use freshet_stream::{Stream, base_backup, lanes, role_names};
use freshet_types::{Comparison, DatabaseId, Tip};
use tokio::time::Instant;

use super::Node;

/// How long replicas must have asked in vain before the source is troubled. A donor may be restarting.
const BASE_BACKUP_PATIENCE: Duration = Duration::from_secs(10);

/// A spell of requests for a base backup that none could meet.
#[derive(Clone, Copy)]
pub(super) struct UnmetRequests {
    began: Instant,
    last_request: Instant,
    /// How far the copies in ranges had come by then.
    ranges_kept: f64,
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        self.database_id().or_else(|| self.doubted_database())
    }

    fn notice(&self, request: &Request) {
        self.shell.note_follower(request);
        self.note_term(request);
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let _presence = self.shell.note_follower(&request);
        // A stream that has only just been begun would tell replicas that they are too far behind, when our partner may
        // be about to give us all that they need.
        let stream = || match self.usable.lock().is_some() {
            true => self.shell.stream(),
            false => Err(Broken::Peer("it is filling itself".into())),
        };
        if let Request::Commits { follower, tip, .. } | Request::Watch { follower, tip } = &request {
            self.check_returning_replica(follower, *tip).await?;
        }
        let followed = self.followed.lock().clone();
        match request {
            Request::Partner(request) => self.answer_partner(request, link).await,
            Request::BaseBackup if let Some(active) = &followed => {
                base_backup::relay(&self.shell.env, active, stream()?.database(), link).await
            }
            Request::Position { tip, hops, reach } if let Some(active) = &followed => {
                let (database, relay) = (stream()?.database(), WhileBehind::Relay(&mut link.sender));
                let position =
                    self.asker.ask(&self.shell.env, active, Question { database, tip, hops, reach }, relay).await?;
                link.sender.send(&Message::Tip(position)).await
            }
            Request::Miscounts { tables, hops } => {
                match &followed {
                    Some(active) => {
                        peer::report_miscounts(&self.shell.env, active, stream()?.database(), tables, hops).await?;
                    }
                    None => self.status.miscounts.lock().extend(tables),
                }
                link.sender.send(&Message::Ping).await
            }
            Request::Compared { verdict, hops } => {
                match &followed {
                    Some(active) => {
                        peer::report_verdict(&self.shell.env, active, stream()?.database(), verdict, hops).await?
                    }
                    None => self.status.note_verdict(verdict),
                }
                link.sender.send(&Message::Ping).await
            }
            Request::Verify | Request::Recopy(_) if let Some(active) = &followed => {
                Err(Broken::Peer(format!("it stands by; ask the active decoder, at {active}")))
            }
            Request::Commits { after, tip, .. } => lanes::send_commits(&stream()?, after, tip, link).await,
            Request::Spools { holdings, tip } => lanes::send_spools(&stream()?, holdings, tip, link).await,
            Request::BaseBackup => self.send_base_backup(&stream()?, link).await,
            Request::Position { tip, reach, .. } => self.send_position(stream, tip, reach, link).await,
            Request::Watch { tip, .. } => {
                let doubt_arises = self.withdrawals.doubt_arises.notified();
                if let Some(report) = self.report_a_doubt(tip) {
                    link.sender.send(&Message::ProgressReport(report)).await?;
                    return stream().map(drop);
                }
                let stream = stream()?;
                let report = || {
                    let overruled = self.has_gone_on_without(&stream, tip).then_some(tip);
                    let withdrawn = overruled.or_else(|| self.withdrawn(&stream));
                    let vouch = self.vouch_to_report(&stream);
                    ProgressReport { timeline: self.timeline(), withdrawn, vouch, ..stream.progress_report() }
                };
                tokio::select! {
                    ended = lanes::send_progress_reports(&stream, link, report) => ended,
                    () = doubt_arises => Ok(()),
                }
            }
            Request::Recopy(table) => self.answer_recopy(&table, link).await,
            Request::RoleNames => role_names::exchange(&self.status.role_names, link).await,
            Request::Verify => self.answer_verify(link).await,
            Request::StatusReports => peer::refer(&self.shell.options.gossip, request, link).await,
            _ => Err(Broken::Peer("it is a decoder, whose primary is a PostgreSQL server".into())),
        }
    }
}

impl Node {
    /// While our own term lasts nobody has more of the log than we, so a tip beyond ours is of a lost history too.
    pub(super) fn has_gone_on_without(&self, stream: &Stream, theirs: Tip) -> bool {
        let ours = stream.tip();
        let is_leading = self.status.slot.is_held() && ours.term.is_some_and(|it| Some(it.id) == *self.term.lock());
        is_leading && (theirs.lsn > ours.lsn || stream.compare(theirs) == Comparison::Forked)
    }

    /// Passes on the store of the first replica that gives one. Returns false if none does.
    async fn relay_base_backup(&self, stream: &Stream, link: &mut Link) -> Result<bool, Broken> {
        for donor in self.shell.followers.all() {
            link.sender.send(&Message::Timeline(self.timeline().unwrap_or_default())).await?;
            if base_backup::relay(&self.shell.env, &donor, stream.database(), link).await.is_ok() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn send_base_backup(&self, stream: &Stream, link: &mut Link) -> Result<(), Broken> {
        let held_origin = || self.released.borrow().catalog.origin.filter(|&origin| stream.holds_all_after(origin));
        let is_first_copy = {
            let catalog = &self.released.borrow().catalog;
            catalog.copy_of_all.is_some() && !catalog.is_hidden()
        };
        if !(is_first_copy && held_origin().is_some()) && self.relay_base_backup(stream, link).await? {
            *self.unmet.lock() = None;
            return Ok(());
        }
        if let Some(origin) = held_origin() {
            link.sender.send(&Message::Timeline(self.timeline().unwrap_or_default())).await?;
            return base_backup::send_empty(origin, stream.history_through(origin), link).await;
        }
        self.note_unmet_request(stream);
        Err(Broken::Peer("no replica can give one; if none soon can, the source will be copied afresh".into()))
    }

    /// While we are behind the source no replica can become fit to give a base backup, so that time does not count.
    /// Nor may one that follows us while ranges of a copy keep coming.
    fn note_unmet_request(&self, stream: &Stream) {
        let (now, mut unmet) = (Instant::now(), self.unmet.lock());
        let is_current = self.current_at.borrow().is_some_and(|at| now - at < STALE_AFTER);
        let tables = self.released.borrow().catalog.tables.clone();
        let ranges_kept = tables.values().filter_map(|table| Some(table.ranged_copy()?.share_kept())).sum();
        // A partner is a follower too, but has no store.
        let has_replica = stream.follower_count() > u64::from(!self.decoders.is_empty());
        let lasting = unmet
            .filter(|unmet| is_current && now - unmet.last_request < SILENCE_MAX)
            .filter(|unmet| !has_replica || unmet.ranges_kept == ranges_kept);
        let began = lasting.map_or(now, |unmet| unmet.began);
        *unmet =
            (now - began < BASE_BACKUP_PATIENCE).then_some(UnmetRequests { began, last_request: now, ranges_kept });
        if unmet.is_none() {
            self.status.copy_wanted.notify_waiters();
        }
    }
}
