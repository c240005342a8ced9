//! The decoder as a node. It reads the slot, one session after another, unless a partner does: then it stands by,
//! follows that one's stream, and takes the slot once the source has let go of it.
//!
//! ```text
//!   PostgreSQL ──slot──→ active decoder ──written frames─→ standby decoder
//!                              └───── released frames ─────┴─→ replicas
//! ```
//!
//! Invariant: the slot is confirmed only up to a source position that has been released. That is synced here, with
//! every commit before it, and on the standby unless the [gate](release_gate) has given up waiting for it.
//! It also [waits for a second node](confirmation) of any kind.
//!
//! The stream is the only copy of the commits that the slot has let go of, but it can be replaced: once the
//! [`Shell`] has emptied it, the decoder takes its partner's or [a replica's](from_replicas), or copies the source afresh.

mod active;
mod confirmation;
mod files;
mod following;
mod from_replicas;
mod front_end;
mod full_disk;
mod hung_disk;
mod matched_snapshot;
mod partner;
mod positions;
mod protections;
mod recopy;
mod release_gate;
mod released;
mod rivals;
mod saved_catalog;
mod serving;
mod shared_checkpoints;
mod takeover;
mod verify;
mod vouching;
mod withdrawals;

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use files::{CatalogVersion, Files};
use freshet_decoder::{Decoder, DecoderOptions, FrontEnd, OpenedFrame, Shell, StreamEnd};
use freshet_env::{Env, Listener};
use freshet_log::names::KeptNames;
use freshet_net::peer::{Broken, PING_INTERVAL, PartnerRequest, RETRY_PAUSE, Request, STALE_AFTER};
use freshet_net::status::{Duty, NodeStatus};
use freshet_stream::{LatestVouch, role_names};
use freshet_translate::{Budget, Spill};
use freshet_types::{DatabaseId, Fault, Lsn, RecoveryPoint, SourcePosition, TableState};
use futures::TryFutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use partner::Partner;
use release_gate::ReleaseGate;
use released::Released;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep};

use crate::checkpoints::{self, Checkpoints, Reach};
use crate::connection::hosts::choose_host;
use crate::session::{self, Phase, Prospect, SessionStatus, Shown};
use crate::slot::ownership::Witness;
use crate::slot::{former_databases, wal_limit};
use crate::walsender::{prober, standby_receipts};
use crate::{Interruption, Source};

const SPILL_FILE: &str = "spill";
/// While it waits for a person, the decoder tries again after a pause some times as long as the attempt.
const SETUP_PAUSE_FACTOR: u32 = 5;
const SETUP_PAUSE_MIN: Duration = Duration::from_secs(1);
const SETUP_PAUSE_MAX: Duration = Duration::from_secs(600);
/// Between two looks at the slot's WAL, while sessions end before they have measured it.
const LIMIT_PERIOD: Duration = Duration::from_secs(5);
/// A sender often waits for the source's standby. With this much lag, that is worth telling.
const HELD_BACK_SECONDS: f64 = 3.0;
/// After this much lag, migrations that keep replicas at one commit make the decoder unhealthy.
const STUCK_SECONDS: f64 = 10.0;

struct Node {
    shell: Shell,
    source: Source,
    /// Peer addresses, among which is the partner's. Empty if there is none.
    decoders: Vec<String>,
    /// By which we know ourselves among them. It is drawn at each start.
    id: u64,
    started_at: Instant,
    first_awaited_replica: OnceLock<Instant>,
    /// See [`Node::has_forgotten`].
    has_forgotten: AtomicBool,
    hearsay: Mutex<protections::Hearsay>,
    from_replicas: Mutex<from_replicas::Attempt>,
    /// See [`rivals`].
    has_rival: AtomicBool,
    status: Arc<SessionStatus>,
    /// When we began to store the frames of a session that we are storing now.
    storing_since: Arc<Mutex<Option<Instant>>>,
    /// The id of our latest session's term.
    term: Mutex<Option<u64>>,
    /// The end of the commit log.
    written: watch::Sender<Lsn>,
    /// How far that is synced, with the spools of its commits.
    synced: watch::Sender<Lsn>,
    /// The source's timeline there.
    timeline: Mutex<Option<u32>>,
    /// The same place with the catalog that holds there, if the stream is usable.
    usable: Mutex<Option<CatalogVersion>>,
    /// What the source is held against for a vouch, if the stream is usable.
    shown: Mutex<Option<Shown>>,
    vouch: LatestVouch,
    /// We have yet to see what is on our disk, so the partner must not be told that it is nothing.
    is_opening: AtomicBool,
    /// The open transactions in the stream are from a session of this process.
    are_spools_ours: AtomicBool,
    /// The partner's address, while we stand by.
    followed: Mutex<Option<String>>,
    /// Passes replicas' questions on to that decoder.
    asker: freshet_net::peer::PositionAsker,
    /// How far the partner has synced, while it stands by.
    acknowledged: watch::Sender<Option<Lsn>>,
    gate: Mutex<ReleaseGate>,
    /// Why the last rehearsal of a takeover failed.
    takeover_problem: Mutex<Option<String>>,
    /// Where the slot was when we found it past our stream, and since when.
    slot_seen_ahead: Mutex<Option<(Option<Lsn>, Instant)>>,
    released: watch::Sender<Released>,
    /// Every commit that the source had made by this moment has been released.
    current_at: watch::Sender<Option<Instant>>,
    unmet: Mutex<Option<serving::UnmetRequests>>,
    copies: AtomicU64,
    withdrawals: withdrawals::Withdrawals,
    /// The front end that the log last told of.
    announced: Mutex<Option<crate::Choice>>,
}

/// `options.sources` only names the source to people. `decoders` has the peer address of a partner that is given the
/// same source, or is empty. It may have this decoder's own too.
pub fn start_decoder(
    env: &Env,
    options: DecoderOptions,
    source: Source,
    decoders: Vec<String>,
    peers: Box<dyn Listener>,
) -> Decoder {
    let budget = Budget::new(options.memory_bytes, Spill::new(env, options.data.join(SPILL_FILE)));
    let checkpoints = Checkpoints::open(env, options.data.join(checkpoints::DIRECTORY));
    let node = Node {
        status: SessionStatus::new(budget, KeptNames::open(env, options.data.join(role_names::FILE)), checkpoints)
            .into(),
        shell: Shell::new(env, options),
        source,
        decoders,
        id: env.random.next_u64(),
        started_at: Instant::now(),
        first_awaited_replica: OnceLock::new(),
        has_forgotten: AtomicBool::default(),
        hearsay: Mutex::default(),
        from_replicas: Mutex::default(),
        has_rival: AtomicBool::default(),
        storing_since: Arc::default(),
        term: Mutex::default(),
        written: watch::Sender::default(),
        synced: watch::Sender::default(),
        timeline: Mutex::default(),
        usable: Mutex::default(),
        shown: Mutex::default(),
        vouch: LatestVouch::default(),
        is_opening: AtomicBool::new(true),
        are_spools_ours: AtomicBool::new(false),
        followed: Mutex::default(),
        asker: Default::default(),
        acknowledged: watch::Sender::default(),
        gate: Mutex::default(),
        takeover_problem: Mutex::default(),
        slot_seen_ahead: Mutex::default(),
        released: watch::Sender::default(),
        current_at: watch::Sender::default(),
        unmet: Mutex::default(),
        copies: AtomicU64::default(),
        withdrawals: Default::default(),
        announced: Mutex::default(),
    };
    Decoder::start_with(node, peers)
}

#[async_trait]
impl FrontEnd for Node {
    fn shell(&self) -> &Shell {
        &self.shell
    }

    async fn run_stream(&self) -> StreamEnd {
        loop {
            let mut files = match self.shell.unless_stopping(self.open()).await.flatten() {
                Ok(files) => files,
                Err(fault) => return fault.into(),
            };
            if let Err(fault) = self.recall_front_end(&files) {
                return fault.into();
            }
            self.note_synced(&files);
            self.is_opening.store(false, Relaxed);
            let stream = files.stream.clone();
            let running = async {
                tokio::select! {
                    biased;
                    ended = self.run(&mut files) => ended,
                    never = self.keep_vouching(&stream) => match never {},
                    never = self.share_role_names() => match never {},
                }
            };
            let is_to_begin_again = self.shell.while_good(&stream, running).await.is_some();
            self.is_opening.store(true, Relaxed);
            (*self.status.phase.lock(), *self.usable.lock(), *self.followed.lock()) = Default::default();
            self.status.slot.note_lost();
            let fault = self.shell.close(files.sorter).await;
            match self.save_late_protections().err().or(fault) {
                Some(Fault::Diverged(why) | Fault::TooFarBehind(why)) => return StreamEnd::Refill(why),
                None if is_to_begin_again => {}
                fault => return fault.unwrap_or(Fault::Stopping).into(),
            }
        }
    }

    fn describe(&self, status: &mut NodeStatus) {
        let (phase, followed) = (self.status.phase.lock().clone(), self.followed.lock().clone());
        let is_held_back = self.status.slot.is_held_back.load(Relaxed);
        status.cause = match phase {
            Phase::Connecting if followed.is_some() => {
                let filling = self.usable.lock().is_none().then(|| "taking the stream from its partner".into());
                self.shell
                    .trouble
                    .latest()
                    .or(filling)
                    .or(self.other_settings())
                    .or(self.takeover_problem.lock().clone())
            }
            Phase::Connecting => self.shell.trouble.latest().or(Some("connecting to the source".into())),
            Phase::AwaitingSlot => Some("a copy must wait for the source's open transactions to end".into()),
            Phase::Copying { progress, time_left, awaited } => {
                status.base_backup = Some(progress);
                let [copied, total] = [progress.copied_bytes, progress.total_bytes].map(|it| it.div_ceil(1_000_000));
                let left = match time_left.map(|left| left.as_secs() + 1) {
                    _ if let Some(awaited) = awaited => format!("; {awaited}"),
                    None => String::new(),
                    Some(seconds @ ..120) => format!(", about {seconds} s left"),
                    Some(seconds) => format!(", about {} min left", seconds / 60),
                };
                Some(format!("copying the source: {copied} of {total} MB{left}"))
            }
            Phase::Streaming if is_held_back && status.lag_seconds > Some(HELD_BACK_SECONDS) => Some(
                "the source sends nothing until a standby has it; \
                 start that, or take it out of synchronized_standby_slots"
                    .into(),
            ),
            Phase::Streaming
                if self.status.are_replicas_stuck.load(Relaxed) && status.lag_seconds > Some(STUCK_SECONDS) =>
            {
                Some(
                    "the source's catalog changes so often that it is known at no commit; \
                 pause the migrations, or use --read wal if the server allows it"
                        .into(),
                )
            }
            Phase::Streaming => self.status.late_standby.stoppage().or_else(|| self.status.slot.nears_servers_cap()),
        };
        status.duty = match &followed {
            Some(_) => Some(Duty::Standby),
            None if self.decoders.is_empty() || !self.status.slot.is_held() => None,
            None if self.gate.lock().is_in_sync => Some(Duty::Active),
            None => Some(Duty::Alone),
        };
        status.disk.source_retained_bytes = followed.is_none().then(|| self.status.slot.retained_bytes.load(Relaxed));
        if followed.is_none() {
            // Every frame takes that lock, so the tables are not gone through under it.
            let tables = self.released.borrow().catalog.tables.clone();
            let troubled = tables.values().filter(|table| table.state() != TableState::Streaming);
            status.mirror = self.status.mirror.lines();
            status.tables = troubled.map(|table| (table.schema.name(), table.state())).collect();
        }
        status.reads = self.chosen_front_end().map(|choice| choice.to_string());
        status.source_silence_seconds = self.vouch.age(&*self.shell.env.clock).map(|age| age.as_secs_f64());
        status.upstream = followed.or_else(|| Some(self.source_name()));
        status.totals.base_backups = self.copies.load(Relaxed);
    }

    fn warning(&self) -> Option<String> {
        let status = Some(&self.status).filter(|status| status.slot.is_held())?;
        (status.late_standby.cause())
            .or_else(|| status.promotions.cause())
            .or_else(|| status.jobs.lost_in_words())
            .or_else(|| standby_receipts::risk_of_a_failover(&self.source))
    }

    fn why_behind(&self) -> Option<String> {
        let slot = Some(&self.status.slot).filter(|slot| slot.is_held())?;
        let standby_lag = slot.standby_lag.borrow().map_or(0, |lag| lag.apparent.as_secs());
        if standby_lag > 0 {
            return Some(format!(
                "the source is a standby, and is itself {standby_lag} s behind; see its replay, and its link to its primary"
            ));
        }
        slot.is_sender_the_limit.load(Relaxed).then(|| {
            "the source's one sender is decoding as fast as it can; \
             use --read wal if the server allows it, or else follow fewer tables, or slow the largest jobs"
                .into()
        })
    }
}

impl Node {
    async fn open(&self) -> Result<Files, Fault> {
        if let Some(files) = Files::open(&self.shell)? {
            // With no partner, nobody can have gone on without it.
            if self.decoders.is_empty() {
                files.stream.release();
            }
            let passed = files.source_position.unwrap_or_default().passed;
            self.released.send_replace(Released::new((*files.catalog.1).clone(), passed, files.stream.received()));
            return Ok(files);
        }
        self.released.send_replace(Released::default());
        *self.slot_seen_ahead.lock() = None;
        self.is_opening.store(false, Relaxed);
        loop {
            if let Some(partner) = self.ask_partner().await.filter(|partner| partner.received.is_some()) {
                match self.begin_from(&partner).await {
                    Ok(files) => return Ok(files),
                    Err(Broken::Local(fault)) => return Err(fault),
                    Err(broken) => self.shell.trouble.report(format!("cannot follow {}: {broken}", partner.address)),
                }
                sleep(RETRY_PAUSE).await;
                continue;
            }
            if let Some(files) = self.begin_from_replicas().await? {
                return Ok(files);
            }
            match self.give_way_to_a_rival().and_then(|()| session::identify(&self.source)).await {
                Ok((database, applied)) => {
                    let start = RecoveryPoint::at(applied);
                    return Files::create(&self.shell, database, &start, CatalogVersion::default());
                }
                Err(interruption) => {
                    self.look_for_a_rival().await;
                    self.doubt_replicas_in_passing().await;
                    self.endure(interruption, Duration::ZERO).await;
                }
            }
        }
    }

    /// Stands by or reads the slot, as the partner's state calls for. Returns if the stream is not usable yet, and had
    /// better be begun again.
    async fn run(&self, files: &mut Files) -> Result<(), Fault> {
        // The origin of a copy that must be replaced. Either decoder may be the one to do that.
        let (mut condemned, mut measured_at) = (None, Instant::now());
        let mut has_fallen_silent = false;
        loop {
            self.wait_for_room(files).await;
            // To ask it would only add another timeout to the takeover.
            let partner = if std::mem::take(&mut has_fallen_silent) { None } else { self.ask_partner().await };
            let began = Instant::now();
            let has_begun = files.is_usable() || files.is_behind_its_catalog();
            match partner {
                Some(Partner { received: Some(_), .. }) if !has_begun => return Ok(()),
                Some(Partner { address, is_active, received: Some(end) }) if is_active || !files.is_usable() => {
                    has_fallen_silent = self.stand_by(files, address, if is_active { Lsn::MAX } else { end }).await?;
                    measured_at = Instant::now();
                }
                _ if files.is_behind_its_catalog() => {
                    if !self.go_on_from_replicas(files).await? {
                        return Ok(());
                    }
                }
                _ if !has_begun && let Err(why) = self.give_way_to_a_rival().await => {
                    self.endure(why, Duration::ZERO).await;
                }
                _ => {
                    let must_copy = |files: &Files| condemned == Some(files.catalog.1.origin);
                    let Some(interruption) = self.run_session(files, must_copy, partner.is_none()).await? else {
                        return Ok(());
                    };
                    if !files.is_usable() {
                        self.look_for_a_rival().await;
                    }
                    if let Interruption::Recopy(_) = interruption {
                        condemned = Some(files.catalog.1.origin);
                    }
                    let is_over_limit = self.status.slot.retained_bytes.load(Relaxed) > self.source.wal_bytes_max;
                    // A session that ends at once may have measured nothing. One that timed out would only do so again.
                    let is_due = began.elapsed() < LIMIT_PERIOD && measured_at.elapsed() > LIMIT_PERIOD;
                    if is_over_limit || is_due || matches!(interruption, Interruption::Setup(_)) {
                        self.limit_wal(self.witness(files)).await;
                        // One that answers judges for itself, and may have proof.
                        if partner.is_none() {
                            self.doubt_replicas_in_passing().await;
                        }
                        measured_at = Instant::now();
                    }
                    let was_streaming = matches!(
                        std::mem::take(&mut *self.status.phase.lock()),
                        Phase::Streaming | Phase::Copying { .. }
                    );
                    if was_streaming {
                        measured_at = Instant::now();
                    }
                    self.endure(interruption, if was_streaming { Duration::ZERO } else { began.elapsed() }).await;
                }
            }
        }
    }

    /// Follows the partner as far as `end`, or with no end for as long as it is active. Returns whether an active
    /// partner, whose stream we have, has fallen silent.
    async fn stand_by(&self, files: &mut Files, address: String, end: Lsn) -> Result<bool, Fault> {
        let (after, began) = (files.stream.tip(), Instant::now());
        self.are_spools_ours.store(false, Relaxed);
        let request = if end == Lsn::MAX { PartnerRequest::Follow { after } } else { PartnerRequest::Fetch { after } };
        (*self.followed.lock(), *self.gate.lock()) = (Some(address.clone()), ReleaseGate::default());
        let fetching_checkpoints = self.fetch_checkpoints(&address, files.stream.database());
        let (mut synced, mut heard_at) = (self.synced.subscribe(), None);
        let hearing = async {
            while synced.changed().await.is_ok() {
                heard_at = Some(Instant::now());
            }
            std::future::pending::<Infallible>().await
        };
        let ended = tokio::select! {
            never = hearing => match never {},
            never = self.rehearse(files.stream.database()) => match never {},
            never = self.hear_withdrawals(&address) => match never {},
            ended = self.follow(files, &address, Request::Partner(request), end) => ended,
        };
        drop(fetching_checkpoints);
        *self.followed.lock() = None;
        if matches!(ended, Err(Broken::TooOld(_))) && files.is_usable() && self.go_on_from_replicas(files).await? {
            return Ok(false);
        }
        let is_silent = heard_at.is_some_and(|at| at.elapsed() > STALE_AFTER - PING_INTERVAL);
        self.report_break(&address, ended)?;
        sleep(RETRY_PAUSE.saturating_sub(began.elapsed())).await;
        Ok(is_silent && end == Lsn::MAX && files.is_usable())
    }

    /// We follow only a partner that is active or further on. So if it cannot continue our log, ours must go.
    fn report_break(&self, partner: &str, ended: Result<(), Broken>) -> Result<(), Fault> {
        match ended {
            Err(Broken::Local(fault)) => return Err(fault),
            Err(Broken::TooOld(why)) => return Err(Fault::TooFarBehind(format!("{partner} cannot serve us: {why}"))),
            Err(Broken::Forked) => return Err(Fault::Diverged(format!("{partner} is on another history"))),
            Err(broken) => self.shell.trouble.report(format!("cannot follow {partner}: {broken}")),
            Ok(()) => {}
        }
        Ok(())
    }

    async fn append(
        &self,
        files: &mut Files,
        frames: Vec<OpenedFrame>,
        catalogs: Vec<CatalogVersion>,
        source_position: SourcePosition,
    ) -> Result<(), Fault> {
        files.append(frames, catalogs, source_position, |end| _ = self.written.send_replace(end)).await?;
        self.note_synced(files);
        Ok(())
    }

    fn note_synced(&self, files: &Files) {
        let end = files.stream.received();
        *self.usable.lock() = files.is_usable().then(|| (end, files.catalog.1.clone()));
        *self.shown.lock() = files.is_usable().then(|| files.shown());
        self.source.seen.streams_publication.store(files.catalog.1.publication, Relaxed);
        let (mut followed, servers) = (self.source.seen.followed_servers.lock(), &files.catalog.1.whereabouts.servers);
        if *followed != *servers {
            followed.clone_from(servers);
        }
        drop(followed);
        self.note_front_end(files);
        if let Some(SourcePosition { passed, .. }) = files.source_position.filter(|_| files.is_usable()) {
            let reach = Reach { follows_wal_since: files.catalog.1.follows_wal_since, passed };
            self.status.checkpoints.note_reach(&self.shell.env, reach);
        }
        *self.timeline.lock() = files.source_position.map(|position| position.timeline);
        self.written.send_if_modified(|written| std::mem::replace(written, end) != end);
        self.synced.send_replace(end);
    }

    fn timeline(&self) -> Option<u32> {
        *self.timeline.lock()
    }

    /// The source keeps its WAL for us meanwhile, so this is no time to stop measuring that. Nor may a restore go unnoticed.
    async fn wait_for_room(&self, files: &mut Files) {
        let (stream, witness, shown) = (&files.stream, self.witness(files), files.shown());
        let measure = async {
            loop {
                if let Ok(source) = choose_host(&self.source).await {
                    let Err(_) =
                        prober::run(&self.shell.env, &source, mpsc::channel(1).0, &self.status.slot, None, false).await;
                }
                self.limit_wal(witness).await;
                sleep(SETUP_PAUSE_MIN).await;
            }
        };
        let judge = async {
            loop {
                let chosen = choose_host(&self.source).await.ok();
                let (source, has_partner) = (chosen.as_ref().unwrap_or(&self.source), !self.decoders.is_empty());
                let prospect = chosen.is_some().then_some(Prospect::WaitsForAPerson);
                session::judge_in_passing(source, &self.status, &shown, prospect, has_partner).await;
                sleep(SETUP_PAUSE_MIN).await;
            }
        };
        tokio::select! {
            biased;
            () = self.shell.env.room.wait() => {}
            () = judge => {}
            () = measure => {}
            never = self.make_room(stream) => match never {},
        }
    }

    /// If the source cannot be reached, or the slot is still in use, this is tried again after the next attempt.
    async fn limit_wal(&self, witness: Witness) {
        let Some(database) = self.database_id() else { return };
        let lineage = self.released.borrow().catalog.lineage.clone();
        let measured = |bytes| self.status.slot.retained_bytes.store(bytes, Relaxed);
        let enforced = wal_limit::enforce(&self.source, database, lineage.as_ref(), witness, measured).await;
        let name = self.source.server.database();
        // In any language, the server names a database that it will not let us into.
        let is_shut_out = enforced.as_ref().is_err_and(|why| why.to_string().contains(name));
        let (oid, passed) = {
            let released = self.released.borrow();
            (released.catalog.whereabouts.database, released.passed)
        };
        if self.source.reads_wal() && is_shut_out {
            former_databases::limit_from_outside(&self.source, oid.map(|oid| (oid, passed))).await;
        } else if witness == Witness::Stream && (is_shut_out || enforced.is_ok()) {
            former_databases::limit_logical_from_outside(&self.source, name, database, passed).await;
        }
    }

    /// A standby reads no roles from the source, so it gets their names from its partner.
    async fn share_role_names(&self) -> Infallible {
        let (env, names) = (&self.shell.env, &self.status.role_names);
        join_all(self.decoders.iter().map(|decoder| role_names::share(env, names, decoder, || self.database_id())))
            .await;
        std::future::pending().await
    }

    fn database_id(&self) -> Option<DatabaseId> {
        self.shell.stream().ok().map(|stream| stream.database())
    }

    fn source_name(&self) -> String {
        let host = self.status.host.lock();
        host.as_ref().map_or_else(|| self.shell.options.sources.join(","), |host| format!("postgres://{host}"))
    }

    /// Says why a session ended, and waits as long as is fitting before the next.
    async fn endure(&self, interruption: Interruption, attempt: Duration) {
        let (source, mut pause) = (self.source_name(), RETRY_PAUSE);
        match interruption {
            Interruption::Reconnect(why) | Interruption::ServerBug(why) => {
                self.shell.trouble.report(format!("reconnecting to {source}: {why}"))
            }
            Interruption::Recopy(why) => self.shell.trouble.alarm(format!("copying {source} afresh, because {why}")),
            Interruption::Setup(advice) => {
                self.shell.trouble.alarm(format!("cannot follow {source}: {}", advice.replace('\n', "; ")));
                pause = (attempt * SETUP_PAUSE_FACTOR).clamp(SETUP_PAUSE_MIN, SETUP_PAUSE_MAX);
            }
        }
        sleep(pause).await;
    }
}
