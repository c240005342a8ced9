//! Decides when the catalog gets a [checkpoint](crate::checkpoints), and whether a session can go on from one.
//!
//! Invariant: the slot keeps the segment of the WAL in which the latest checkpoint stands. So the next
//! is due as soon as the stream has left that segment, and the slot is a moment behind at most. If
//! checkpoints fail for long, the slot goes on without them.
//!
//! Checkpoints are written by a task of their own, which rests for longer than it works. So with a
//! large catalog they come less often, and take no more of a core.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_translate::following::{CatalogCheckpoint, CatalogLayout, CheckpointPlace, Feeder};
use freshet_translate::judge::Precedent;
use freshet_translate::{Sequencer, Translator, WalReader};
use freshet_types::Lsn;
use tokio::time::{Instant, sleep};
use tracing::{debug, info};

use crate::Result;
use crate::catalog;
use crate::catalog::mirror::SavedMirror;
use crate::catalog::poller::Mailbox;
use crate::connection::{Connection, wal};
use crate::session::Session;

/// With larger segments than this, a checkpoint is due after so much WAL.
const PERIOD_WAL_BYTES: u64 = 16 << 20;
/// A checkpoint is followed by a rest this many times as long as it took, and within these bounds.
const REST_FACTOR: u32 = 6;
const REST_MIN: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_secs(5);
/// How long a checkpoint that is due waits for a commit to stand at.
const COMMIT_PATIENCE: Duration = Duration::from_millis(200);
/// How long the slot waits for a checkpoint that is due.
const SLOT_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Checkpointer {
    server_start: String,
    segment_bytes: u64,
    /// Since when the latest checkpoint has been too old, or there has been none.
    due_since: Option<Instant>,
    /// Since when the reader has been looking for a commit.
    wanted_since: Option<Instant>,
    saving: Option<Task>,
    /// That of the latest checkpoint.
    mirror: Option<Arc<SavedMirror>>,
}

impl Checkpointer {
    pub fn new(server_start: String, segment_bytes: u64) -> Checkpointer {
        Checkpointer { server_start, segment_bytes, due_since: None, wanted_since: None, saving: None, mirror: None }
    }

    /// Takes the next step, if there is one. The reader must have read all its bytes.
    pub fn tend(&mut self, session: &Session, mailbox: &Mailbox, reader: &mut WalReader, translator: &Translator) {
        let (log, latest) = (&translator.log, session.status.checkpoints.latest());
        let place =
            latest.as_ref().map(|head| &head.place).filter(|it| Some(it.since) == log.catalog().follows_wal_since);
        let is_due = place.is_none_or(|place| self.is_old(place, log.source_position().passed));
        self.due_since = self.due_since.or_else(|| Some(Instant::now())).filter(|_| is_due);
        let is_overdue = self.due_since.is_some_and(|since| since.elapsed() > SLOT_PATIENCE);
        reader.keep_wal_from(place.filter(|_| !is_overdue).map(CheckpointPlace::start));

        if self.saving.as_ref().is_some_and(|task| !task.has_ended()) {
            return;
        }
        if is_due && self.wanted_since.get_or_insert_with(Instant::now).elapsed() > COMMIT_PATIENCE {
            reader.checkpoint_now(&self.server_start, translator);
        }
        let is_later = |mirror: &Arc<_>| self.mirror.as_ref().is_none_or(|ours| !Arc::ptr_eq(ours, mirror));
        let later_mirror = mailbox.saved_mirror.lock().clone().filter(is_later);
        match reader.take_checkpoint() {
            Some(checkpoint) => {
                self.mirror = later_mirror.filter(|it| it.until <= checkpoint.place.end).or(self.mirror.take());
                (self.saving, self.wanted_since) = (Some(save(session, checkpoint, self.mirror.clone())), None);
            }
            None if is_due || place.is_some_and(|place| !place.outlasts_the_server()) => reader.want_checkpoint(),
            // A later mirror is worth a checkpoint only at a commit. If the last lies before it, that is the next.
            None if later_mirror.is_some_and(|it| it.until <= log.source_position().last_commit.end) => {
                reader.want_checkpoint();
            }
            None => {}
        }
    }

    fn is_old(&self, place: &CheckpointPlace, passed: Lsn) -> bool {
        passed.0 / self.segment_bytes > place.start().0 / self.segment_bytes || passed >= place.end + PERIOD_WAL_BYTES
    }

    /// The feeder of the latest checkpoint and the `lc_monetary` of its tables, if the session can go on from that.
    /// The slot is `confirmed` up to there. The `mailbox` gets the checkpoint's mirror.
    pub async fn restore(
        &mut self,
        session: &Session,
        mailbox: &Mailbox,
        sql: &mut Connection,
        log: &Sequencer,
        confirmed: Lsn,
    ) -> Result<Option<(Feeder, String)>> {
        let (env, status) = (&session.env, &session.status);
        if log.catalog().follows_wal_since.is_none() || status.checkpoints.latest().is_none() {
            return Ok(None);
        }
        let server = format!("SELECT json_build_array(pg_is_in_recovery(), {})", wal::FLUSHED);
        let ((is_standby, flushed), layout): ((bool, String), CatalogLayout) =
            sql.ask_each(&format!("{server}; {}", CatalogLayout::query())).await?;
        let (flushed, Some(redo), false): (Lsn, _, _) = (flushed.parse()?, layout.redo, is_standby) else {
            return Ok(None);
        };
        // A crash puts the slot back, to where the server may have removed its WAL. It never removes any from its redo point on.
        let kept_from = confirmed.max(session.durable.borrow().needed_from()).min(Lsn(redo));
        let precedent = Precedent { is_complete: true, ..Precedent::default() };
        let judge = catalog::new_judge(sql, &session.source, precedent).await?;
        let restored = status.checkpoints.read(env, |head| {
            let (place, currency) = (&head.place, judge.money_locale().to_owned());
            let has_wal =
                place.start().0 / self.segment_bytes >= kept_from.0 / self.segment_bytes && place.end <= flushed;
            if !has_wal || !place.fits(log, &judge, &self.server_start) {
                return Ok(None);
            }
            let mut mirror = SavedMirror { until: place.end, bytes: Vec::new() };
            let pieces = status.checkpoints.read_pieces(env, head, &mut mirror.bytes);
            let feeder = CatalogCheckpoint::restore(place, pieces, judge, log.catalog(), &status.budget)?;
            info!(at = %place.end, "the catalog goes on from its checkpoint");
            self.mirror = Some(mirror.into());
            mailbox.saved_mirror.lock().clone_from(&self.mirror);
            Ok(Some((feeder, currency)))
        });
        Ok(restored
            .inspect_err(|why| info!("the checkpoint of the catalog is of no use: {why}"))
            .ok()
            .flatten()
            .flatten())
    }
}

fn save(session: &Session, checkpoint: Box<CatalogCheckpoint>, mirror: Option<Arc<SavedMirror>>) -> Task {
    let (env, status) = (session.env.clone(), session.status.clone());
    session.env.spawn("checkpoint", Priority::Normal, async move {
        status.checkpoints.await_stream(&checkpoint.place).await;
        let (began, at) = (Instant::now(), checkpoint.place.end);
        let saved = status.checkpoints.save(&env, &checkpoint, mirror.as_ref().map_or(&[], |it| &it.bytes));
        drop(checkpoint);
        let (took, rest_min) = (began.elapsed(), if saved.is_ok() { REST_MIN } else { REST_MAX });
        match saved {
            Ok(()) => debug!(?took, %at, "the catalog has a checkpoint"),
            Err(why) => debug!("the catalog has got no checkpoint: {why}"),
        }
        sleep((took * REST_FACTOR).clamp(rest_min, REST_MAX)).await;
        Ok(())
    })
}
