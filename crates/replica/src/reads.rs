//! The replica as the SQL front sees it. A transaction here is only a snapshot: it takes no lock, is
//! never cancelled by replication, and holds nothing back upstream.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use freshet_net::peer::{Broken, Reach, WhileBehind};
use freshet_store::{Snapshot, Store};
use freshet_types::database::{Database, Isolation, ReadOnly, Reception, Transaction, View, check_undoubted};
use freshet_types::{Lsn, SourcePosition, SqlError, SqlResult, SqlState, Timestamp, Tip};
use tokio::time::{Instant, sleep};

use crate::node::{Node, Parts};
use crate::shared_question::Answer;
use crate::upstreams::{HOPS_MAX, ask_position};

/// A wait is on one store, so it begins again this often: that may have been replaced.
const REPLAY_WAIT_MAX: Duration = Duration::from_millis(100);

/// After so long with no word of the source, monitors are told that nothing is being received.
const STREAMING_SILENCE_MAX: Duration = Duration::from_secs(10);

// The layout of PostgreSQL's WAL. The first page of a file has the longer header.
const WAL_PAGE_BYTES: u64 = 8192;
const WAL_PAGE_HEADER_BYTES: u64 = 24;
const WAL_FILE_BYTES_MIN: u64 = 1 << 20;
const WAL_FILE_HEADER_BYTES: u64 = 40;

#[derive(Clone)]
pub(crate) struct Reads(pub Arc<Node>);

impl Reads {
    fn shown(&self) -> SqlResult<Snapshot> {
        self.part_when_ready(Parts::shown)
    }

    /// Asks the source whatever clients' waits need to know.
    pub async fn ask_for_waits(&self) -> Infallible {
        // PostgreSQL's decoder answers at the pace of its probes.
        let is_paced = || self.0.source_history.is_behind_postgres();
        tokio::select! {
            biased;
            never = self.0.history_question.serve(|| self.ask(Reach::History), is_paced) => never,
            never = self.0.currency_question.serve(|| self.ask(Reach::Source), is_paced) => never,
        }
    }

    async fn ask(&self, reach: Reach) -> Answer {
        let database = *self.0.database.lock();
        let Some((database, tip)) = database.zip(self.when_ready(Store::tip).ok()) else {
            return Answer::Missing;
        };
        // A decoder confirms a history only after new logins to the source, however slow those are.
        let while_behind = if reach == Reach::History { WhileBehind::Wait(&|| ()) } else { WhileBehind::GiveUp };
        match ask_position(&self.0, database, tip, HOPS_MAX, reach, while_behind).await {
            Ok(position) => Answer::From(position),
            Err(Broken::TooOld(why)) if self.0.source_history.is_behind_postgres() => Answer::Impossible(why),
            Err(_) => Answer::Missing,
        }
    }

    /// Returns once the replica shows all that the source had at `moment`. Unlike a proof of freshness,
    /// that needs no word from the primary of a source that is a standby, which may be idle.
    async fn catch_up_with_source(&self, mut moment: Instant) {
        loop {
            let Answer::From(target) = self.0.currency_question.answer_after(moment).await else {
                sleep(REPLAY_WAIT_MAX).await;
                moment = Instant::now();
                continue;
            };
            self.await_log_position(target.lsn).await;
            // An answer from an earlier session may be about a history that the source has since lost.
            match self.when_ready(Store::tip) {
                Ok(ours) if ours.term == target.term && self.shows(target) => return,
                Ok(ours) if ours.term == target.term && !self.log_position().is_ok_and(|it| it >= target.lsn) => {}
                _ => moment = Instant::now(),
            }
        }
    }

    fn shows(&self, position: Tip) -> bool {
        let is_shown = |parts: &Parts| {
            (parts.answering()?.has_applied(position) && parts.shown()?.lsn() >= position.lsn).then_some(())
        };
        self.part_when_ready(is_shown).is_ok()
    }

    async fn await_briefly(&self, position: fn(&Reads) -> SqlResult<Lsn>, lsn: Lsn) {
        let applied = self.0.parts.read().store.as_ref().map(Store::watch_applied);
        let reached = async {
            let mut applied = applied?;
            while position(self).ok()? < lsn {
                applied.changed().await.ok()?;
            }
            Some(())
        };
        tokio::select! {
            biased;
            Some(()) = reached => {}
            () = sleep(REPLAY_WAIT_MAX) => {}
        }
    }

    fn when_ready<T>(&self, read: impl FnOnce(&Store) -> T) -> SqlResult<T> {
        self.part_when_ready(|parts| parts.answering().map(read))
    }

    fn part_when_ready<T>(&self, read: impl FnOnce(&Parts) -> Option<T>) -> SqlResult<T> {
        let parts = self.0.parts.read();
        parts.answering().and_then(|_| read(&parts)).ok_or_else(|| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this replica has not caught up with the primary yet")
                .with_hint("Try again shortly, or use another replica. `freshet status` shows its progress.")
        })
    }
}

#[async_trait]
impl Database for Reads {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        self.when_ready(|_| Box::new(Reading { reads: self.clone(), isolation, view: None, doubts: 0 }) as _)
    }

    fn is_replica(&self) -> bool {
        true
    }

    /// The built-in primary's commits carry no time, so its heartbeats stand for them.
    fn last_commit_time(&self) -> Option<Timestamp> {
        let is_behind_postgres = self.0.source_history.is_behind_postgres();
        let activity = self.0.activity.lock();
        if is_behind_postgres { activity.source_commit } else { activity.heartbeat }
    }

    /// Behind PostgreSQL this is a place in its WAL, since that is what clients can compare it with.
    fn position(&self) -> SqlResult<Lsn> {
        let snapshot = self.shown()?;
        Ok(SourcePosition::passed_in(&snapshot)?.unwrap_or(snapshot.lsn()))
    }

    fn reception(&self) -> SqlResult<Option<Reception>> {
        let (snapshot, stream) = (self.shown()?, self.0.parts.read().stream.clone());
        let (position, timeline) = match SourcePosition::of(&snapshot)? {
            Some(shown) => {
                let received = stream.and_then(|stream| stream.received_of_source()).unwrap_or(shown);
                (received.passed.max(shown.passed), shown.timeline)
            }
            None => (stream.map_or(Lsn::ZERO, |stream| stream.received()).max(snapshot.lsn()), 0),
        };
        let is_streaming = self.0.vouch.age(&*self.0.env.clock).is_some_and(|age| age < STREAMING_SILENCE_MAX);
        Ok(Some(Reception {
            position,
            timeline,
            sender: self.0.activity.lock().upstream.clone().filter(|_| is_streaming),
        }))
    }

    fn log_position(&self) -> SqlResult<Lsn> {
        Ok(self.shown()?.lsn())
    }

    /// A decoder goes on in the same log when its source has lost commits, so their terms stay in
    /// the history. What tells them apart is that they lie before a withdrawal.
    fn term_at(&self, lsn: Lsn) -> SqlResult<Option<u64>> {
        let history = &self.0.source_history;
        let term =
            self.when_ready(|store| store.history().tip(lsn).term.filter(|_| !history.may_have_lost(store, lsn)))?;
        Ok(term.map(|term| term.id))
    }

    /// After a record that fills its page, `pg_current_wal_insert_lsn()` is past the next page's header
    /// (`XLogBytePosToRecPtr`), and an idle source never gets there. We do not know the size of its files,
    /// so a record may really end where a long header would. `await_late_commits` then waits for that.
    fn record_end_before(&self, lsn: Lsn) -> Lsn {
        let header_bytes = match (lsn.0 % WAL_PAGE_BYTES, lsn.0 % WAL_FILE_BYTES_MIN) {
            _ if !self.0.source_history.is_behind_postgres() => 0,
            (WAL_PAGE_HEADER_BYTES, _) => WAL_PAGE_HEADER_BYTES,
            (_, WAL_FILE_HEADER_BYTES) => WAL_FILE_HEADER_BYTES,
            _ => 0,
        };
        Lsn(lsn.0 - header_bytes)
    }

    fn check_has_used(&self, lsn: Lsn) -> SqlResult<()> {
        let store = self.0.parts.read().store.clone().filter(|_| !self.0.source_history.is_behind_postgres());
        store.map_or(Ok(()), |store| store.history().check_has_used(lsn))
    }

    async fn durable(&self, _: Lsn) -> SqlResult<()> {
        Ok(())
    }

    async fn await_replay(&self, lsn: Lsn) {
        self.await_briefly(Reads::position, lsn).await;
    }

    async fn await_log_position(&self, lsn: Lsn) {
        self.await_briefly(Reads::log_position, lsn).await;
    }

    async fn confirm_history(&self, silence_max: Duration) -> SqlResult<()> {
        loop {
            if self.0.options.is_salvage {
                return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, "a kept copy has no source to confirm a wait"));
            }
            self.check_silence(silence_max)?;
            let now = Instant::now();
            if self.0.are_waits_at_the_end.load(Relaxed) {
                self.0.currency_question.want(now);
            }
            let position = match self.0.history_question.answer_after(now).await {
                Answer::From(position) => position,
                Answer::Missing => {
                    sleep(REPLAY_WAIT_MAX).await;
                    continue;
                }
                Answer::Impossible(why) => {
                    let message = format!("nobody can confirm a wait for an LSN: {why}");
                    return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(
                        "Add the primary to the hosts in --source. With confirm_waits = off a wait asks nobody, \
                         and may pass too soon after a restore.",
                    ));
                }
            };
            self.await_log_position(position.lsn).await;
            if self.shows(position) {
                return Ok(());
            }
        }
    }

    /// The decoder learns of DDL by reading the catalog, so it can come to `lsn` while a commit before that has yet to
    /// show. The client has seen that commit and then the WAL's end at `lsn`, so any position beyond is from a later
    /// reading. If the WAL has not moved, only the decoder can tell.
    async fn await_late_commits(&self, lsn: Lsn, waited: Duration) {
        let is_at_the_end = |shown: Snapshot| SourcePosition::passed_in(&shown).is_ok_and(|it| it == Some(lsn));
        let is_at_the_end = self.shown().map(is_at_the_end).ok();
        self.0.are_waits_at_the_end.store(is_at_the_end == Some(true), Relaxed);
        if is_at_the_end == Some(false) {
            return;
        }
        let began = Instant::now() - waited;
        let passed = async {
            while !self.position().is_ok_and(|position| position > lsn) {
                self.await_replay(lsn + 1).await;
            }
        };
        tokio::select! {
            biased;
            () = passed => {}
            () = self.catch_up_with_source(began) => {}
        }
    }

    fn doubts(&self) -> u64 {
        *self.0.doubts.borrow()
    }

    fn check_silence(&self, bound: Duration) -> SqlResult<()> {
        self.0.check_silence(bound)
    }

    async fn await_fresh(&self, bound: Duration) -> SqlResult<()> {
        self.0.staleness.prove(&*self.0.env.clock, bound, &self.when_ready(Store::clone)?).await.map_err(|why| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this replica may be staler than max_staleness allows")
                .with_detail(why)
                .with_hint("Try again shortly, or use another node. `freshet status` shows what holds it up.")
        })
    }
}

struct Reading {
    reads: Reads,
    isolation: Isolation,
    /// Kept only under REPEATABLE READ.
    view: Option<Arc<dyn View>>,
    /// [`Node::doubts`], just before that was taken.
    doubts: u64,
}

impl ReadOnly for Reading {
    fn snapshot(&mut self) -> SqlResult<Arc<dyn View>> {
        if self.isolation == Isolation::ReadCommitted {
            return Ok(Arc::new(self.reads.shown()?));
        }
        if let Some(view) = &self.view {
            return check_undoubted(&self.reads, self.doubts).map(|()| view.clone());
        }
        self.doubts = self.reads.doubts();
        Ok(self.view.insert(Arc::new(self.reads.shown()?)).clone())
    }

    fn forget_snapshot(&mut self, is_used: bool) -> bool {
        self.view.take_if(|_| !is_used);
        self.view.is_none()
    }

    fn refusal(&self) -> SqlError {
        SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, "cannot write on a replica")
            .with_hint("Send this statement to the primary.")
    }
}
