//! The feed of a physical slot: the [`WalReader`] and its second connection. That carries the backlog
//! until it has caught up. If the catalog has no [checkpoint](checkpointer), it then carries its pages for [`joining`].

mod checkpointer;
mod flood;
mod joining;
mod side_readings;

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use checkpointer::Checkpointer;
use flood::{FloodWatch, Migrating};
use freshet_env::{Priority, Task};
use freshet_translate::following::Feeder;
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::{Awaited, Resumed, ResumingJobs, Slicer, Translator, WalFormat, WalLane, WalNeed, WalReader};
use freshet_types::{Lsn, SourcePosition};
use futures::TryFutureExt;
use futures::future::{BoxFuture, OptionFuture};
use joining::{Circumstances, Joining, Step};
use side_readings::SideReadings;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::Instant;
use tracing::{info, warn};

use super::{Feed, Opening, Started};
use crate::catalog::{SNAPSHOT, texts};
use crate::connection::{Connection, wal};
use crate::session::translation::Translation;
use crate::session::{Session, SessionStatus};
use crate::walsender::gatherer::Gatherer;
use crate::walsender::{self, Sender, xact_status};
use crate::{Interruption, Result};

/// Before another attempt at joining. It doubles.
const REJOIN_PAUSE_MIN: Duration = Duration::from_millis(250);
const REJOIN_PAUSE_MAX: Duration = Duration::from_secs(600);

struct WalFeed {
    reader: WalReader,
    slicer: Slicer,
    backlog: Option<Backlog>,
    status: Arc<SessionStatus>,
    circumstances: Circumstances,
    joining: Option<Joining>,
    /// Before the next attempt.
    join_pause: Duration,
    /// It has arrived, and has not been taken.
    step: Option<Result<Step>>,
    /// Is notified once the catalog comes from the WAL, and is up to date. `None` from then on.
    has_catalog: Option<Arc<Notify>>,
    checkpointer: Checkpointer,
    flood: FloodWatch,
}

struct Backlog {
    /// Those that have arrived, and that the reader has not had.
    messages: std::vec::IntoIter<Bytes>,
    arrived: mpsc::Receiver<Vec<Bytes>>,
    ended: oneshot::Receiver<Interruption>,
    /// Starts the sender. That waits until the reader asks, since the jobs may all prove to be dead.
    begin: Option<oneshot::Sender<()>>,
    _task: Task,
}

pub(super) async fn start<'a>(mut opening: Opening<'_>, to: &mut Translation<'a>) -> Result<Started<'a>> {
    let (session, mailbox, sql) = (to.session, to.mailbox, &mut to.outlet.sql);
    let format = wal::format(sql).await?;
    let mut checkpointer = Checkpointer::new(sql.server_start().await?, format.segment_bytes);
    let has_catalog = Arc::new(Notify::new());
    let notified = has_catalog.clone().notified_owned();
    let (feeder, currency, reading_catalog, before_mirror): (_, _, BoxFuture<_>, BoxFuture<_>);
    if let Some(restored) = checkpointer.restore(session, mailbox, sql, &to.translator.log, opening.confirmed).await? {
        (feeder, currency) = (Some(restored.0), restored.1);
        reading_catalog = SideReadings::start(&session.source, mailbox).await?;
        before_mirror = Box::pin(notified);
    } else {
        let poller;
        (poller, currency) = opening.start_poller(to).await?;
        (feeder, before_mirror) = (None, Box::pin(async {}));
        reading_catalog = Box::pin(async move {
            tokio::select! {
                // The poller must deliver nothing more.
                biased;
                () = notified => SideReadings::succeed_poller(&session.source, mailbox).await,
                ended = poller.run() => ended,
            }
        });
    }
    let circumstances = Circumstances { timeline: opening.slot.timeline, currency: currency.clone() };
    let (reader, backlog) = start_reader(&opening, format, feeder, to).await?;
    let sender = opening.slot.start_physical(reader.live_from()).await?;
    let feed = Box::new(WalFeed {
        reader,
        slicer: Slicer::new(&session.env, format, &session.status.budget, session.status.budget.workers()),
        backlog,
        status: session.status.clone(),
        circumstances,
        joining: None,
        join_pause: Duration::ZERO,
        step: None,
        has_catalog: Some(has_catalog),
        checkpointer,
        flood: FloodWatch::since(Instant::now()),
    });
    Ok(Started { feed, sender, currency, reading_catalog, before_mirror })
}

/// Makes the reader, with the `feeder` of a checkpoint if there is one, and starts any backlog.
async fn start_reader(
    &Opening { ref slot, confirmed, .. }: &Opening<'_>,
    format: WalFormat,
    feeder: Option<Feeder>,
    to: &mut Translation<'_>,
) -> Result<(WalReader, Option<Backlog>)> {
    let (position, resumed) = (to.translator.log.source_position(), resume_jobs(to).await?);
    let (session, sql, translator) = (to.session, &mut to.outlet.sql, &mut to.translator);
    let (needed_from, mut backlog_start) = match resumed.needed_from(position.restart, confirmed) {
        Some(from) => {
            info!(jobs = resumed.count(), %from, "open jobs go on from their bookmarks");
            (from, WalReader::backlog_of_resumed(position, from))
        }
        None => {
            let is_job_running = match position.restart.and_then(|restart| restart.latest_old_xid) {
                Some(xid) => wal::is_running(sql, xid).await?,
                None => false,
            };
            (confirmed, WalReader::backlog_start(position, confirmed, is_job_running))
        }
    };
    let mut backlog = None;
    if let Some(from) = backlog_start {
        match slot.open_beside(from).await {
            Ok(sender) => {
                info!(%from, "reading the open jobs again, beside new commits");
                backlog = Some(Backlog::start(session, sender, from));
            }
            Err(why) => {
                warn!("commits must wait until the open jobs have been read again, for lack of a sender: {why}");
                backlog_start = None;
            }
        }
    }
    let mut reader = WalReader::new(format, position, needed_from, backlog_start);
    reader.resume(resumed, &translator.budget);
    if let Some(feeder) = feeder {
        reader.restore(feeder, translator);
    }
    // A standby's snapshots do not list the open transactions.
    if reader.has_backlog()
        && let Some(snapshot) = sql.ask(&format!("SELECT {SNAPSHOT} WHERE NOT pg_is_in_recovery()")).await?
    {
        reader.narrow_backlog(snapshot, wal::inserted(sql).await?);
    }
    Ok((reader, backlog))
}

#[async_trait]
impl Feed for WalFeed {
    async fn translate(&mut self, messages: Vec<Bytes>, to: &mut Translation<'_>) -> Result<()> {
        self.reader.cap_slot(self.status.slot.cap_bytes(&to.session.source));
        self.reader.note_synced_spools(*self.status.jobs.synced.lock());
        self.read(messages, to).await?;
        *self.status.jobs.lost.lock() = self.reader.lost_jobs(&to.translator).collect();
        let is_handed_over = !to.translator.is_following_catalog() && self.hand_over(to).await?;
        if let Some(has_catalog) =
            self.has_catalog.take_if(|_| is_handed_over || to.translator.has_caught_up_with_catalog())
        {
            info!("the catalog is taken from the WAL from now on");
            // The mirror dates its reading by the number in the mailbox.
            to.learn_catalog();
            has_catalog.notify_one();
        }
        if to.translator.is_following_catalog() {
            self.checkpointer.tend(to.session, to.mailbox, &mut self.reader, &to.translator);
        }
        Ok(())
    }

    async fn await_input(&mut self) -> Result<()> {
        if self.has_unread() { Ok(()) } else { self.await_backlog().await }
    }

    fn has_unread(&self) -> bool {
        !self.slicer.is_empty()
    }

    fn may_have_missed(&self, table: Oid, writer: SourceXid, translator: &Translator) -> bool {
        self.reader.may_have_missed(table, writer, translator)
    }

    fn note_current(&mut self, at: Instant) {
        self.flood.note_current(at);
    }
}

impl WalFeed {
    /// Goes on toward taking the catalog from the WAL, and returns whether the feeder has taken the poller's place.
    async fn hand_over(&mut self, to: &mut Translation<'_>) -> Result<bool> {
        self.join(to.session, &to.translator, &mut to.outlet.sql).await?;
        // The poller runs in this task, so it delivers nothing between these steps.
        to.learn_catalog();
        self.reader.hand_over(&mut to.translator);
        self.joining.take_if(|_| to.translator.is_following_catalog());
        Ok(to.translator.is_following_catalog())
    }

    /// Translates what has arrived on either lane. If the sender has brought more this time, the slices that
    /// workers have at the end are left for the next call, so that they need not wait for it.
    async fn read(&mut self, messages: Vec<Bytes>, to: &mut Translation<'_>) -> Result<()> {
        let (may_leave_some, mut has_pushed) = (!messages.is_empty(), false);
        self.slicer.extend(messages);
        loop {
            let (version, position) = (to.translator.log.catalog_version(), to.translator.log.position());
            let began = Instant::now();
            let mut need = self.reader.read(&mut to.translator);
            let log = &to.translator.log;
            if need.is_ok() && log.catalog_version() != version && to.translator.is_following_catalog() {
                let checked = self.flood.check(Migrating {
                    changes: log.catalog_version() - version,
                    sent_bytes: log.position().0 - position.0,
                    during: began..Instant::now(),
                    behind_bytes: to
                        .translator
                        .readings
                        .latest
                        .flushed
                        .0
                        .saturating_sub(log.source_position().passed.0),
                });
                need = checked.inspect_err(|_| to.translator.log.void_checkpoints()).and(need);
            }
            match need {
                Ok(WalNeed::Catalog(Awaited::Texts)) => self.fetch_texts(&mut to.outlet.sql).await?,
                Ok(WalNeed::Catalog(awaited)) => {
                    to.mailbox.has_catalog_changed.fetch_or(awaited == Awaited::Reading, Relaxed);
                    to.await_reading().await?;
                }
                Ok(WalNeed::Room) => {}
                Ok(WalNeed::Bytes(_)) if self.push_backlog()? => {}
                Ok(WalNeed::Bytes(WalLane::Backlog)) => {
                    to.outlet.meanwhile(&mut to.translator.log, self.await_backlog()).await??;
                }
                Ok(WalNeed::Bytes(WalLane::Live)) => {
                    if may_leave_some && has_pushed && self.slicer.runs_low() {
                        return Ok(());
                    }
                    if self.slicer.is_at_slice() {
                        // Only this thread learns that the sender's socket has more, whichever reads it.
                        tokio::task::yield_now().await;
                    }
                    let Some(message) = self.slicer.next(&mut self.reader).await else { return Ok(()) };
                    self.flood.note_wal(message.len());
                    self.reader.push(WalLane::Live, message)?;
                    has_pushed = true;
                }
                Err(interruption) => return to.outlet.send(&mut to.translator.log).await.and(Err(interruption)),
            }
            to.send_if_full().await?;
        }
    }

    /// Gives the reader the next message of the backlog, if one has arrived.
    fn push_backlog(&mut self) -> Result<bool> {
        if self.backlog.take_if(|_| !self.reader.has_backlog()).is_some() && self.joining.is_none() {
            info!("the open jobs have been read again");
        }
        let Some(message) = self.backlog.as_mut().and_then(|backlog| backlog.messages.next()) else { return Ok(false) };
        Ok(self.reader.push(WalLane::Backlog, message).map(|()| true)?)
    }

    /// Waits for more of the backlog, or for a step of joining. Call this only once
    /// [`WalFeed::push_backlog`] has no more. Loses nothing if it is cancelled.
    async fn await_backlog(&mut self) -> Result<()> {
        let backlog = self.backlog.as_mut().filter(|_| self.reader.takes_backlog());
        let joining = self.joining.as_mut().filter(|_| self.step.is_none());
        tokio::select! {
            Some(arrived) = OptionFuture::from(backlog.map(Backlog::receive)) => match arrived {
                Err(why) if self.joining.is_some() => (self.backlog, self.step) = (None, Some(Err(why))),
                arrived => arrived.map_err(|why| self.status.sender_failures.note(why))?,
            },
            Some(Some(step)) = OptionFuture::from(joining.map(|it| it.steps.recv())) => self.step = Some(step),
            else => std::future::pending().await,
        }
        Ok(())
    }

    /// Takes joining a step further, unless the catalog comes from the WAL already. All that has arrived
    /// must have been translated.
    async fn join(&mut self, session: &Session, translator: &Translator, sql: &mut Connection) -> Result<()> {
        if self.joining.is_none() && !self.reader.has_backlog() {
            self.joining = Some(Joining::start(session, self.circumstances.clone(), self.join_pause));
        }
        match (self.reader.take_failure_to_join().map(Err).or(self.step.take()), self.reader.feeder()) {
            (Some(Ok(Step::Begin(begun))), _) => {
                let (from, (follower, sender)) = (begun.0.redo_point(), *begun);
                self.reader.join(follower);
                self.backlog = self.reader.has_backlog().then(|| Backlog::start(session, async { Ok(sender) }, from));
            }
            (Some(Ok(Step::Wait(snapshot))), Some(feeder)) => feeder.follower.expect_reading_after(&snapshot),
            (Some(Ok(Step::Read(read))), Some(feeder)) => feeder.learn(read.0, read.1, translator.log.catalog()),
            (Some(Err(why)), _) => {
                if self.join_pause.is_zero() || self.join_pause == REJOIN_PAUSE_MAX {
                    info!("the catalog is polled for now, and not taken from the WAL: {why}");
                }
                self.reader.stop_joining();
                (self.backlog, self.joining) = (None, None);
                self.join_pause = (self.join_pause * 2).clamp(REJOIN_PAUSE_MIN, REJOIN_PAUSE_MAX);
            }
            _ => {}
        }
        self.fetch_texts(sql).await
    }

    /// Has the server print the expressions that the feeder lacks. Usually there are none.
    async fn fetch_texts(&mut self, sql: &mut Connection) -> Result<()> {
        while let Some(feeder) = self.reader.feeder().filter(|feeder| !feeder.wanted_texts().is_empty()) {
            let outcome = texts::read(sql, feeder.wanted_texts()).await;
            sql.settle(outcome).await?.into_iter().for_each(|texts| feeder.learn_texts(texts));
        }
        Ok(())
    }
}

/// Takes up or aborts each job that the session's epoch has kept.
async fn resume_jobs(Translation { session, translator, outlet, .. }: &mut Translation<'_>) -> Result<Resumed> {
    let (known, server_start) = (&session.status.jobs, outlet.sql.server_start().await?);
    let (bookmarks, states) = (take(&mut *session.bookmarks.lock()), take(&mut *known.states.lock()));
    let mut jobs = ResumingJobs::new(bookmarks, states, server_start);
    while !jobs.is_done() {
        if translator.log.is_frame_full() {
            outlet.send(&mut translator.log).await?;
        }
        let writers = jobs.read_some(translator)?;
        let subxids = jobs.subtransactions_before(&aborted_among(&mut outlet.sql, &writers).await?)?;
        jobs.cut_back(aborted_among(&mut outlet.sql, &subxids).await?, translator)?;
    }
    let mut resumed = jobs.finish(translator);
    let aborted = aborted_among(&mut outlet.sql, &resumed.lost).await?;
    resumed.lost.retain(|xid| !aborted.contains(xid));
    known.lost.lock().clone_from(&resumed.lost);
    known.lost_in_words().inspect(|lost| warn!("{lost}"));
    Ok(resumed)
}

/// Usually there are none to ask about.
async fn aborted_among(sql: &mut Connection, xids: &[SourceXid]) -> Result<Vec<SourceXid>> {
    if xids.is_empty() { Ok(Vec::new()) } else { xact_status::aborted_among(sql, xids).await }
}

impl Backlog {
    fn start(
        Session { env, status, .. }: &Session,
        sender: impl Future<Output = Result<Sender>> + Send + 'static,
        from: Lsn,
    ) -> Backlog {
        let (begin, begun) = oneshot::channel();
        let ((gatherer, arrived), (end, ended), task_env) =
            (Gatherer::new(status.budget.share_bytes), oneshot::channel(), env.clone());
        let _task = env.spawn("backlog", Priority::Normal, async move {
            // It has no slot, so what it confirms means nothing.
            let (_, unmoving) = watch::channel(SourcePosition::default());
            if begun.await.is_ok() {
                let run = |sender| walsender::run(&task_env, sender, from, gatherer, unmoving, Arc::default(), false);
                let Err(interruption) = sender.and_then(run).await;
                let _ = end.send(interruption);
            }
            Ok(())
        });
        Backlog { messages: Vec::new().into_iter(), arrived, ended, begin: Some(begin), _task }
    }

    async fn receive(&mut self) -> Result<()> {
        let _ = self.begin.take().map(|begin| begin.send(()));
        tokio::select! {
            Some(messages) = self.arrived.recv() => self.messages = messages.into_iter(),
            ended = &mut self.ended => {
                return Err(ended.unwrap_or_else(|_| Interruption::Reconnect("the decoder is stopping".into())));
            }
        }
        Ok(())
    }
}
