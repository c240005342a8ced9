//! What a decoder does between taking the slot and reading it: it fetches whatever its partner or any replica holds
//! beyond the end of its own log.
//!
//! No answer depends on this. A session's first record says where the log before it ended, and a replica that holds
//! more takes a new base backup; if the slot has let go of commits that we lack, the source is copied afresh. This
//! only spares them that, after a takeover, or on an old disk.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::peer::{self, Broken, Message, PartnerRequest, RETRY_PAUSE, Request, STALE_AFTER};
use freshet_types::{DatabaseId, Fault, Lsn};
use futures::future::join_all;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{info, warn};

use super::Node;
use super::files::Files;
use super::partner::{ANSWER_TIMEOUT, Partner};
use super::protections::Recollection;
use crate::connection::hosts::choose_host;
use crate::slot::ownership::Witness;
use crate::{preflight, session};

/// How long a partner may take to return, when a copy is all that is left without it.
const PARTNER_PATIENCE: Duration = Duration::from_secs(30);
/// Every living replica has called on a decoder that has been listening for this long.
pub(super) const CALLS_WITHIN: Duration = STALE_AFTER;
const REHEARSAL_PAUSE: Duration = Duration::from_secs(60);
const FAILED_REHEARSAL_PAUSE: Duration = Duration::from_secs(2);
const CANNOT_TAKE_OVER: &str = "it stands by, but could not take over";

/// Whether a session should begin.
pub(super) enum Verdict {
    GoOn,
    /// Our stream is empty, and the partner's or a replica's is not.
    BeginAgain,
    /// The slot or a replica is past our stream, or that has been emptied, and the partner is silent. It may be well, and cut off
    /// only from us, so the slot is left for it to take.
    MakeWay,
    /// The stream keeps something off the replicas that our settings would send. This says what.
    WouldExpose(String),
    /// The source shows that something has been kept off them, and nobody says what.
    MightExpose,
}

impl Node {
    /// `confirmed` is the slot's position, if there is a slot. `was_partner_silent` is from just before we took it.
    pub(super) async fn catch_up(
        &self,
        files: &mut Files,
        confirmed: Option<Lsn>,
        was_partner_silent: bool,
    ) -> Result<Verdict, Fault> {
        // A slot that is gone does not make this a first start. If we began anew, the partner's stream would have to go,
        // and every replica's store with it.
        let is_emptied =
            !files.is_usable() && files.last_protections()?.is_some() && !self.succeeds_a_first_copy(files);
        let is_first_start = confirmed.is_none() && !files.is_usable() && !is_emptied;
        if is_first_start {
            return Ok(Verdict::GoOn);
        }
        if self.decoders.is_empty() && !files.is_behind(confirmed) {
            // The slot lags, and stands still beside an open job. So after a start it does not prove that our disk is the latest.
            // A replica beyond the source's limit holds a lost history, from whose positions no session could go on.
            if files.is_usable() && self.term.lock().is_none() {
                sleep_until(self.started_at + CALLS_WITHIN).await;
                let limit = *self.status.position_limit.lock();
                self.fetch_from_replicas(files, limit).await?;
            }
            return Ok(Verdict::GoOn);
        }
        let mut partner = if was_partner_silent { None } else { self.ask_partner().await };
        loop {
            let have_all_called = self.started_at.elapsed() > CALLS_WITHIN;
            if let Some(Partner { address, received: Some(received), .. }) = &partner {
                if !files.is_usable() {
                    return Ok(Verdict::BeginAgain);
                }
                let request = Request::Partner(PartnerRequest::Fetch { after: files.stream.tip() });
                self.report_break(address, self.fetch(files, address, request, *received).await)?;
            }
            let furthest = if files.is_usable() { self.fetch_from_replicas(files, Lsn::MAX).await? } else { Lsn::ZERO };
            let is_partner_away = !self.decoders.is_empty() && partner.is_none();
            let is_lacking = files.lacks_the_end(confirmed) || furthest > files.stream.received();
            match (is_lacking || is_emptied && is_partner_away, is_partner_away) {
                (false, false) => return Ok(Verdict::GoOn),
                (true, true) if self.unread_for(confirmed) < PARTNER_PATIENCE => return Ok(Verdict::MakeWay),
                _ if have_all_called => return Ok(Verdict::GoOn),
                _ => {}
            }
            sleep(RETRY_PAUSE).await;
            partner = self.ask_partner().await;
        }
    }

    /// Whether the slot's last holder had given replicas no rows yet. Its stream is not worth waiting for, and its slot
    /// has let go of nothing.
    pub(super) fn succeeds_a_first_copy(&self, files: &Files) -> bool {
        let seen_at = *self.source.seen.first_copy_at.lock();
        files.catalog.1.is_before_first_copy() && seen_at.is_some_and(|at| at.elapsed() < PARTNER_PATIENCE)
    }

    /// Whether our own stream has come through the logical slot, or is about to.
    pub(super) fn witness(&self, files: &Files) -> Witness {
        files.catalog.1.origin.map_or(Witness::Nobody, |_| Witness::of(&files.catalog.1.choices))
    }

    /// A replica's stream counts if we have none, or less. It answers only for the same database and the same name of the slot.
    pub(super) fn latest_witness(&self, files: &Files, recollection: Option<&Recollection>) -> Witness {
        let later = recollection.filter(|&&(at, _)| files.catalog.1.origin.is_none() || at > files.stream.received());
        later.map_or_else(|| self.witness(files), |(_, protections)| Witness::of(&protections.choices))
    }

    /// How long the slot has stood at this position, since we first found it there.
    fn unread_for(&self, confirmed: Option<Lsn>) -> Duration {
        let mut last_seen = self.slot_seen_ahead.lock();
        last_seen.take_if(|(seen, _)| *seen != confirmed);
        last_seen.get_or_insert((confirmed, Instant::now())).1.elapsed()
    }

    /// What a takeover would change, or why there would be none, if our settings are not the active decoder's.
    pub(super) fn other_settings(&self) -> Option<String> {
        let (_, catalog) = self.usable.lock().clone()?;
        if let Err(why) = self.check_protections(&catalog.choices) {
            return Some(format!("{CANNOT_TAKE_OVER}: {why}"));
        }
        let flags = self.source.choices().other_flags(&catalog.choices).join(" and ");
        (!flags.is_empty()).then(|| format!("it stands by with other {flags} than its partner; give both the same"))
    }

    async fn rehearse_once(&self, database: DatabaseId) -> crate::Result<()> {
        session::rehearse(&self.source, database).await?;
        let Some((_, catalog)) = self.usable.lock().clone() else { return Ok(()) };
        preflight::check_may_read(&choose_host(&self.source).await?, &catalog).await
    }

    /// While we stand by, finds out now and then whether we could take over. A wrong password should not come to
    /// light only when the other decoder is lost.
    pub(super) async fn rehearse(&self, database: DatabaseId) -> Infallible {
        loop {
            let had_catalog = self.usable.lock().is_some();
            let problem = self.rehearse_once(database).await.err().map(|why| why.to_string());
            let pause = if problem.is_some() || !had_catalog { FAILED_REHEARSAL_PAUSE } else { REHEARSAL_PAUSE };
            let problem = problem.map(|why| format!("{CANNOT_TAKE_OVER}: {}", why.replace('\n', "; ")));
            if std::mem::replace(&mut *self.takeover_problem.lock(), problem.clone()) != problem {
                problem.inspect(|problem| warn!("{problem}"));
            }
            sleep(pause).await;
        }
    }

    /// Fetches what any living replica has beyond our stream, and returns whether that has grown. It also comes before we empty
    /// a stream that the partner cannot continue: if that one were lost meanwhile, all tables would have to be copied.
    pub(super) async fn go_on_from_replicas(&self, files: &mut Files) -> Result<bool, Fault> {
        sleep_until(self.started_at + CALLS_WITHIN).await;
        let before = files.stream.received();
        self.fetch_from_replicas(files, Lsn::MAX).await?;
        Ok(files.stream.received() > before)
    }

    /// A replica that cannot continue our log is no reason to give that up. Returns the furthest that any holds.
    /// Those whose logs go beyond `limit` are left out.
    async fn fetch_from_replicas(&self, files: &mut Files, limit: Lsn) -> Result<Lsn, Fault> {
        let (replicas, database) = (self.shell.followers.all(), files.stream.database());
        // One that is silent must not keep us from the others.
        let (answers, mut answered) = mpsc::channel(replicas.len().max(1));
        let ask = |replica, answers: mpsc::Sender<_>| async move {
            if let Ok(Some(end)) = timeout(ANSWER_TIMEOUT, self.ask_end(replica, database)).await
                && end <= limit
            {
                let _ = answers.try_send((replica, end));
            }
        };
        let asking = join_all(replicas.iter().map(|replica| ask(replica.as_str(), answers.clone())));
        drop(answers);
        let fetching = async {
            let mut furthest = Lsn::ZERO;
            while let Some((replica, end)) = answered.recv().await {
                furthest = furthest.max(end);
                let tip = files.stream.tip();
                let request = Request::Commits { after: tip.lsn, tip, follower: String::new() };
                match self.fetch(files, replica, request, end).await {
                    Err(Broken::Local(fault)) if !matches!(fault, Fault::Diverged(_)) => return Err(fault),
                    Err(broken) => self.shell.trouble.report(format!("cannot fetch from {replica}: {broken}")),
                    Ok(()) => {}
                }
            }
            Ok(furthest)
        };
        tokio::join!(asking, fetching).1
    }

    /// The end of a replica's commit log.
    pub(super) async fn ask_end(&self, replica: &str, database: DatabaseId) -> Option<Lsn> {
        let request = Request::Watch { follower: String::new(), tip: Default::default() };
        let (mut link, _) = peer::dial(&self.shell.env, replica, Some(database), request).await.ok()?;
        let Message::ProgressReport(report) = link.receiver.receive(ANSWER_TIMEOUT).await.ok()? else { return None };
        Some(report.commits)
    }

    async fn fetch(&self, files: &mut Files, address: &str, request: Request, end: Lsn) -> Result<(), Broken> {
        if end <= files.stream.received() {
            return Ok(());
        }
        info!(from = %files.stream.received(), to = %end, "fetching the end of the stream from {address}");
        let ended = self.follow(files, address, request, end).await;
        *self.status.fetched.lock() = Some(files.shown());
        ended
    }
}
