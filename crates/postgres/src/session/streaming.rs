//! Drives the translator: feeds it the sender's messages, the readings of the catalog and the rows of copies, finds
//! the answers to its questions, and tells it the time once the stream has come to a probe.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_translate::pgoutput::{Message, Parser};
use freshet_translate::{Awaited, Question, Translator, WalLane, WalNeed};
use freshet_types::settings::DatabaseSettings;
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;
use tracing::info;

use super::copy_meter::CopyMeter;
use super::proofs::Proofs;
use super::table_copies::TableCopies;
use super::wal_feed::WalFeed;
use super::{Outlet, Session};
use crate::Result;
use crate::catalog::flood::FloodWatch;
use crate::catalog::mirror::Mirrored;
use crate::catalog::poller::Mailbox;
use crate::walsender::prober::Probe;
use crate::walsender::{new_fields, xact_status};

/// While the stream lags by more than this, there is a [side reading](super::side_readings) as often.
const LAG_UNREAD_MAX: Duration = Duration::from_millis(500);

/// What makes sense of the sender's messages.
pub(super) enum Reader {
    Pgoutput(Parser),
    Wal(Box<WalFeed>),
}

impl Reader {
    async fn await_backlog(&mut self) -> Result<()> {
        match self {
            Reader::Pgoutput(_) => std::future::pending().await,
            Reader::Wal(feed) => feed.await_backlog().await,
        }
    }
}

pub(super) struct Streaming<'a> {
    pub session: &'a Session,
    pub copies: TableCopies<'a>,
    pub translator: Translator,
    pub outlet: Outlet,
    pub mailbox: &'a Mailbox,
    /// The catalog comes from the WAL from now on, and the poller must stop.
    pub handed_over: &'a Notify,
}

impl Streaming<'_> {
    pub async fn run(
        self,
        reader: Reader,
        arrived: mpsc::Receiver<Vec<Bytes>>,
        probed: mpsc::Receiver<Probe>,
        changed_settings: mpsc::Receiver<DatabaseSettings>,
        mirrored: mpsc::Receiver<Mirrored>,
    ) -> Result<Infallible> {
        let (session, mailbox, passed) = (self.session, self.mailbox, self.translator.log.source_position().passed);
        tokio::select! {
            never = mailbox.receipts.run(&session.source.server, passed, &mailbox.filled) => match never {},
            ended = self.follow(reader, arrived, probed, changed_settings, mirrored) => ended,
        }
    }

    async fn follow(
        mut self,
        mut reader: Reader,
        mut arrived: mpsc::Receiver<Vec<Bytes>>,
        mut probed: mpsc::Receiver<Probe>,
        mut changed_settings: mpsc::Receiver<DatabaseSettings>,
        mut mirrored: mpsc::Receiver<Mirrored>,
    ) -> Result<Infallible> {
        let (mut awaited, mut waiting_mirror, mut asked_at) = (None::<Probe>, None, Instant::now());
        let mut proofs =
            Proofs::start(&self.session.env, &self.session.source, &self.translator.log, &mut self.outlet.sql).await?;
        let (mut meter, mut flood) = (CopyMeter::default(), FloodWatch::since(Instant::now()));
        let mut are_roles_overdue = false;
        let mut has_inherited = !self.translator.log.catalog().kept_off_before.clone().without_tables().0.is_empty();
        // The first frame saves a new entry of `--exclude`, and may leave before the catalog has been judged.
        if self.session.source.seen.excluded_tables.has_news() {
            self.session.source.seen.excluded_tables.save_in(&mut self.translator.log.catalog_mut().kept_off_before);
        }
        loop {
            let (mut batch, mut copied, mut settings, mut page) = (Vec::new(), None, None, None);
            let mut sequences = None;
            let input = async {
                tokio::select! {
                    Some(messages) = arrived.recv() => batch = messages,
                    () = self.mailbox.filled.notified() => {}
                    Some(changed) = changed_settings.recv() => settings = Some(changed),
                    Some(part) = mirrored.recv() => match part {
                        Mirrored::Page(change) => page = Some(change),
                        Mirrored::Index(index) => waiting_mirror = Some(index),
                        Mirrored::Sequences(changes) => sequences = Some(changes),
                    },
                    next = self.copies.next() => copied = next,
                    probe = probed.recv(), if awaited.is_none() => awaited = probe,
                    arrived = reader.await_backlog() => return arrived,
                }
                Ok(())
            };
            self.outlet.meanwhile(&mut self.translator.log, input).await??;
            are_roles_overdue &= settings.is_none();
            let miscounts = std::mem::take(&mut *self.session.status.miscounts.lock());
            let taken = settings.map_or(Ok(()), |settings| self.translator.take_settings(&settings));
            if let Err(why) = taken.and(self.translator.take_miscounts(&miscounts)) {
                return self.outlet.send(&mut self.translator.log).await.and(Err(why));
            }
            if !batch.is_empty() && self.session.status.roles_deadline.is_missed() && !are_roles_overdue {
                are_roles_overdue = true;
                self.translator.log.commit_settings(&DatabaseSettings { are_roles_overdue, ..Default::default() });
            }
            self.translator.log.commit_changes(page.as_slice());
            if let Some(changes) = sequences {
                self.translator.log.commit_sequences(changes);
            }
            self.learn_catalog();
            match &mut reader {
                Reader::Pgoutput(parser) => {
                    let messages = batch.iter().map(|bytes| Ok(parser.parse(bytes)?)).collect::<Result<Vec<_>>>()?;
                    self.translate(&messages).await?;
                }
                Reader::Wal(feed) => {
                    self.translate_wal(feed, batch, &mut flood).await?;
                    self.join(feed).await?;
                }
            }
            if self.translator.lacks_reading() {
                self.mailbox.wanted.notify_one();
            }

            let Streaming { session, translator, outlet, copies, mailbox, .. } = &mut self;
            session.status.jobs.look(translator, &mut outlet.sql).await?;
            if let Some(copied) = copied {
                copies.take(copied, translator).await;
            }
            for oid in std::mem::take(&mut *session.status.recopies.lock()) {
                translator.tables.recopy(&mut translator.log, oid, "the operator has asked for it".into());
            }
            for (oid, rows) in std::mem::take(&mut *mailbox.unpublished.lock()) {
                translator.tables.note_unpublished(&mut translator.log, oid, rows);
            }
            copies.tend(translator, &mut outlet.sql).await?;
            if let Some(phase) = meter.read(copies, translator) {
                *session.status.phase.lock() = phase;
            }
            while let Some(probe) = awaited.take_if(|probe| translator.is_current_with(probe.lsn, &probe.snapshot)) {
                if !translator.log.shows_no_table() {
                    outlet.current_at = Some(probe.instant);
                    translator.log.heartbeat(probe.time);
                }
                flood.note_current(probe.instant);
                awaited = probed.try_recv().ok();
            }
            if awaited.as_ref().is_some_and(|probe| probe.lsn == translator.log.source_position().passed) {
                mailbox.wanted.notify_one();
            }
            let (passed, mut is_reading_due) = (translator.log.source_position().passed, false);
            if let Some(index) =
                waiting_mirror.take_if(|it| it.until <= passed && translator.readings.has_reached(it.after))
            {
                translator.log.note_mirror_pages(index.stored);
                translator.tables.commit_mirror(&mut translator.log, index.mirror, index.after);
                let _ = index.committed.send(());
                is_reading_due = true;
            }
            is_reading_due |=
                awaited.as_ref().is_some_and(|probe| probe.instant.max(asked_at).elapsed() > LAG_UNREAD_MAX);
            if is_reading_due && translator.is_following_catalog() {
                asked_at = Instant::now();
                mailbox.is_reading_due.store(true, Relaxed);
                mailbox.wanted.notify_one();
            }
            // The tables' own schemas have them now. To keep them would undo a later `--lift`.
            if has_inherited && translator.readings.has_reached(1) {
                has_inherited = false;
                translator.log.catalog_mut().kept_off_before.forget_columns();
            }
            let excluded_tables = &session.source.seen.excluded_tables;
            if excluded_tables.has_news() {
                excluded_tables.save_in(&mut translator.log.catalog_mut().kept_off_before);
            }
            proofs.tend(&mut translator.log, &mut outlet.sql).await?;
            translator.log.commit_catalog();
            outlet.send_unless_empty(&mut translator.log).await?;
        }
    }

    async fn translate(&mut self, mut messages: &[Message<'_>]) -> Result<()> {
        self.translator.forget_statuses();
        while let [message, rest @ ..] = messages {
            match self.translator.take(message) {
                Ok(None) => messages = rest,
                Ok(Some(question)) => self.answer(question, rest).await?,
                Err(interruption) => return self.outlet.send(&mut self.translator.log).await.and(Err(interruption)),
            }
            self.send_if_full().await?;
        }
        Ok(())
    }

    async fn translate_wal(&mut self, feed: &mut WalFeed, messages: Vec<Bytes>, flood: &mut FloodWatch) -> Result<()> {
        let mut messages = messages.into_iter();
        loop {
            let (version, position) = (self.translator.log.catalog_version(), self.translator.log.position());
            let need = feed.reader.read(&mut self.translator);
            let log = &self.translator.log;
            if need.is_ok() && log.catalog_version() != version && self.translator.is_following_catalog() {
                flood.check(log.catalog_version() - version, log.position().0 - position.0)?;
            }
            match need {
                Ok(WalNeed::Catalog(Awaited::Texts)) => feed.fetch_texts(&mut self.outlet.sql).await?,
                Ok(WalNeed::Catalog(awaited)) => {
                    self.mailbox.has_catalog_changed.fetch_or(awaited == Awaited::Reading, Relaxed);
                    self.await_reading().await?;
                }
                Ok(WalNeed::Room) => {}
                Ok(WalNeed::Bytes(_)) if feed.push_backlog()? => {}
                Ok(WalNeed::Bytes(WalLane::Backlog)) => {
                    self.outlet.meanwhile(&mut self.translator.log, feed.await_backlog()).await??;
                }
                Ok(WalNeed::Bytes(WalLane::Live)) => match messages.next() {
                    Some(message) => {
                        flood.note_wal(message.len());
                        feed.reader.push(WalLane::Live, message)?;
                    }
                    None => return Ok(()),
                },
                Err(interruption) => return self.outlet.send(&mut self.translator.log).await.and(Err(interruption)),
            }
            self.send_if_full().await?;
        }
    }

    async fn send_if_full(&mut self) -> Result<()> {
        let Streaming { session, translator, outlet, .. } = self;
        let (has_spilled, is_full) = (session.status.budget.spill.check()?, translator.log.is_frame_full());
        if has_spilled || is_full {
            session.status.jobs.look(translator, &mut outlet.sql).await?;
        }
        if is_full {
            outlet.send(&mut translator.log).await?;
        }
        Ok(())
    }

    /// One round trip also settles the subtransactions of the messages that are still `to_come`.
    async fn answer(&mut self, question: Question, to_come: &[Message<'_>]) -> Result<()> {
        let Streaming { translator, outlet, .. } = self;
        let later_writers =
            to_come.iter().filter_map(|it| if let Message::Change(subxid, ..) = it { *subxid } else { None });
        match question {
            Question::Fields { table, writer, known } => {
                let mut writers: Vec<_> = [writer].into_iter().chain(later_writers).collect();
                writers.dedup();
                translator.learn_fields(table, new_fields::ask(&mut outlet.sql, &known, &writers).await?);
            }
            Question::Statuses(mut subxids) => {
                subxids.extend(later_writers);
                subxids.dedup();
                translator.learn_statuses(xact_status::so_far(&mut outlet.sql, &subxids).await?);
            }
            Question::Outcome { xid, subxids } => {
                translator.learn_outcome(xid, xact_status::after_commit(&mut outlet.sql, xid, &subxids).await?);
            }
            Question::Catalog => self.await_reading().await?,
            Question::Table(oid) => {
                let fresh = self.mailbox.first_to_come();
                while self.translator.readings.latest.number < fresh {
                    self.await_reading().await?;
                }
                let Translator { log, tables, readings, .. } = &mut self.translator;
                readings.feed_up_to_table(log, tables, oid);
                self.copies.start_if_new(oid, &mut self.translator).await;
            }
        }
        Ok(())
    }

    async fn await_reading(&mut self) -> Result<()> {
        let Streaming { translator, outlet, mailbox, .. } = self;
        mailbox.wanted.notify_one();
        outlet.send_unless_empty(&mut translator.log).await?;
        outlet.meanwhile(&mut translator.log, mailbox.filled.notified()).await?;
        self.learn_catalog();
        Ok(())
    }

    fn learn_catalog(&mut self) {
        let before = self.translator.readings.latest.number;
        let mut readings = self.mailbox.readings.lock();
        let flushed = readings.latest.flushed;
        readings.latest.flushed = self.mailbox.receipts.grant(flushed);
        self.translator.learn_catalog(&mut readings);
        // The same reading may be granted more later.
        readings.latest.flushed = flushed;
        drop(readings);
        if self.translator.is_following_catalog() && self.translator.readings.latest.number > before {
            self.mailbox.changed.notify_one();
        }
    }

    /// Goes on toward taking the catalog from the WAL, unless it comes from there already.
    async fn join(&mut self, feed: &mut WalFeed) -> Result<()> {
        if self.translator.is_following_catalog() {
            return Ok(());
        }
        feed.join(self.session, &self.translator, &mut self.outlet.sql).await?;
        // The poller runs in this task, so it delivers nothing between these steps.
        self.learn_catalog();
        feed.hand_over(&mut self.translator);
        if self.translator.is_following_catalog() {
            info!("the catalog is taken from the WAL from now on");
            self.handed_over.notify_one();
        }
        Ok(())
    }
}
