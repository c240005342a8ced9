//! Drives the translator: gives its [feed](super::feed) the sender's messages, takes in the readings of the catalog
//! and the rows of copies, and tells it the time once the stream has come to a probe.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use freshet_types::settings::DatabaseSettings;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::Session;
use super::copy_meter::CopyMeter;
use super::feed::Feed;
use super::proofs::Proofs;
use super::protecting;
use super::translation::Translation;
use crate::Result;
use crate::catalog::mirror::Mirrored;
use crate::walsender::prober::Probe;

/// While the stream lags by more than this, there is a side reading of the catalog as often.
const LAG_UNREAD_MAX: Duration = Duration::from_millis(500);

impl Translation<'_> {
    /// Streams until something interrupts the session.
    pub async fn run(
        self,
        feed: Box<dyn Feed>,
        arrived: mpsc::Receiver<Vec<Bytes>>,
        probed: mpsc::Receiver<Probe>,
        changed_settings: mpsc::Receiver<DatabaseSettings>,
        mirrored: mpsc::Receiver<Mirrored>,
    ) -> Result<Infallible> {
        let (session, mailbox, position) = (self.session, self.mailbox, self.translator.log.source_position());
        let Session { source, status, has_failed_over, .. } = session;
        tokio::select! {
            never = mailbox.receipts.run(source, &status.slot, position, &mailbox.filled, *has_failed_over) => match never {},
            ended = self.follow(feed, arrived, probed, changed_settings, mirrored) => ended,
        }
    }

    async fn follow(
        mut self,
        mut feed: Box<dyn Feed>,
        mut arrived: mpsc::Receiver<Vec<Bytes>>,
        mut probed: mpsc::Receiver<Probe>,
        mut changed_settings: mpsc::Receiver<DatabaseSettings>,
        mut mirrored: mpsc::Receiver<Mirrored>,
    ) -> Result<Infallible> {
        let (mut awaited, mut waiting_mirror, mut asked_at) = (None::<Probe>, None, Instant::now());
        let proofs =
            Proofs::start(&self.session.env, &self.session.source, &self.translator.log, &mut self.outlet.sql).await?;
        self.outlet.proofs = Some(proofs);
        let mut meter = CopyMeter::default();
        let mut are_roles_overdue = false;
        let mut has_inherited = !self.translator.log.catalog().kept_off_before.clone().without_tables().0.is_empty();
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
                    arrived = feed.await_input() => return arrived,
                }
                Ok(())
            };
            self.outlet.meanwhile(&mut self.translator.log, input).await??;
            if batch.is_empty() && feed.has_unread() {
                batch = arrived.try_recv().unwrap_or_default();
            }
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
            feed.translate(batch, &mut self).await?;
            if self.translator.lacks_reading() {
                self.mailbox.wanted.notify_one();
            }

            let Translation { session, translator, outlet, copies, mailbox, .. } = &mut self;
            session.status.are_replicas_stuck.store(translator.readings.are_replicas_stuck, Relaxed);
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
            let asked = &mut feed;
            let mut is_awaited = move |translator: &_, table, writer| asked.may_have_missed(table, writer, translator);
            copies.tend(translator, &mut outlet.sql, &mut is_awaited).await?;
            if let Some(phase) = meter.read(copies, translator) {
                *session.status.phase.lock() = phase;
            }
            while let Some(probe) = awaited.take_if(|probe| translator.is_current_with(probe.lsn, &probe.snapshot)) {
                if !translator.log.shows_no_table() {
                    outlet.current_at = Some(probe.instant);
                    translator.log.heartbeat(probe.time);
                }
                feed.note_current(probe.instant);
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
            protecting::save_judgements(&session.source, &mut translator.log);
            outlet.tend_proofs(&mut translator.log).await?;
            translator.log.commit_catalog();
            outlet.send_unless_empty(&mut translator.log).await?;
        }
    }
}
