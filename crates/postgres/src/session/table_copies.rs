//! Copies single tables beside the stream. A copy takes no slot, so it waits for no job on any other table.
//!
//! ```text
//! it needs a copy → its writers of that moment end → snapshot → rows are read → the stream passes that → streaming
//! ```
//!
//! The snapshot is taken between two messages, so that the translator can tell whether it sees all that has gone by.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use freshet_env::Env;
use freshet_translate::Translator;
use freshet_translate::pgoutput::Oid;
use freshet_types::{Lsn, TableId};
use tokio::time::{Instant, sleep_until};

use crate::catalog::poller::Mailbox;
use crate::connection::{Connection, wal};
use crate::copy::writers::Writers;
use crate::copy::{Copied, Copier, Failure, Target, export_snapshot};
use crate::history::landmark;
use crate::{Result, Source};

const COPIES_MAX: usize = 3;
/// One place is kept for small tables, such as tomorrow's partition.
const LARGE_COPIES_MAX: usize = COPIES_MAX - 1;
const LARGE_PAGES: u64 = 4096;
const READERS: usize = 2;
/// Between two looks at the tables that wait. It grows with the time that they have waited.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// After a copy has failed, the next waits this many times as long as that took, to spare the source.
const RETRY_FACTOR: u32 = 4;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(200);

pub(super) struct TableCopies<'a> {
    env: &'a Env,
    source: &'a Source,
    mailbox: &'a Mailbox,
    waiting: BTreeMap<Oid, Waiting>,
    running: BTreeMap<Oid, Running>,
    not_before: BTreeMap<Oid, Instant>,
    /// Ready to hold the next snapshot, since the stream stands still while that is taken.
    spare: Option<Connection>,
    next_look: Instant,
}

struct Waiting {
    /// The table's id and the version of its schema. If either changes, it may have missed other writers.
    since: (TableId, u64),
    writers: Writers,
    began: Instant,
}

struct Running {
    id: TableId,
    began: Instant,
    is_large: bool,
    stage: Stage,
}

enum Stage {
    Reading {
        copier: Copier,
        snapshot_holder: Connection,
    },
    /// It is finished once the stream has passed this place in the source's WAL.
    Read(Lsn),
}

impl<'a> TableCopies<'a> {
    pub fn new(env: &'a Env, source: &'a Source, mailbox: &'a Mailbox) -> TableCopies<'a> {
        let (waiting, running, not_before) = Default::default();
        TableCopies { env, source, mailbox, waiting, running, not_before, spare: None, next_look: Instant::now() }
    }

    /// The next thing that a copy has read, or `None` when it is time to [`TableCopies::tend`] them.
    pub async fn next(&mut self) -> Option<(Oid, Result<Copied>)> {
        let read = poll_fn(|context| {
            // The latest table first, so that a new partition does not queue behind an old and large table.
            for (&oid, running) in self.running.iter_mut().rev() {
                if let Stage::Reading { copier, .. } = &mut running.stage
                    && let Poll::Ready(copied) = copier.poll_next(context)
                {
                    return Poll::Ready((oid, copied));
                }
            }
            Poll::Pending
        });
        tokio::select! {
            read = read => Some(read),
            () = sleep_until(self.next_look), if !self.waiting.is_empty() => None,
        }
    }

    pub async fn take(
        &mut self,
        (oid, copied): (Oid, Result<Copied>),
        translator: &mut Translator,
        sql: &mut Connection,
    ) -> Result<()> {
        let Translator { log, tables, .. } = translator;
        let Some(running) = self.running.get_mut(&oid).filter(|it| tables.is_copying(log, oid, it.id)) else {
            return Ok(());
        };
        let retry_at = Instant::now() + (running.began.elapsed() * RETRY_FACTOR).max(RETRY_PAUSE_MIN);
        match copied {
            Ok(Copied::Measured(_) | Copied::Piece(_)) => {}
            Ok(Copied::Rows(run)) => tables.add_copied(log, oid, run),
            Ok(Copied::Done) => {
                log.expect_landmark(landmark::leave(sql).await?);
                let stage = std::mem::replace(&mut running.stage, Stage::Read(wal::inserted(sql).await?));
                if let Stage::Reading { snapshot_holder, .. } = stage {
                    self.release(snapshot_holder).await;
                }
            }
            Ok(Copied::Failed(_, Failure::Altered(why))) => {
                // The stream may have yet to come to the change.
                self.not_before.insert(oid, Instant::now() + RETRY_PAUSE_MIN);
                tables.recopy(log, oid, format!("it changed during the last copy: {why}"));
            }
            Ok(Copied::Failed(_, Failure::Unfit(obstacle))) => {
                self.not_before.insert(oid, retry_at);
                tables.set_aside(log, oid, obstacle);
            }
            Err(why) => {
                self.not_before.insert(oid, retry_at);
                tables.recopy(log, oid, format!("the last copy failed: {why}"));
            }
        }
        Ok(())
    }

    /// Finishes the copies that the stream has passed, and starts those that can start.
    pub async fn tend(&mut self, translator: &mut Translator, sql: &mut Connection) -> Result<()> {
        self.running.retain(|&oid, running| {
            let is_whole = matches!(running.stage, Stage::Read(end) if end <= translator.log.source_position().passed)
                && !translator.has_held_rows(running.id);
            let Translator { log, tables, .. } = translator;
            if is_whole && tables.is_copying(log, oid, running.id) {
                tables.finish_copy(log, oid);
            }
            tables.is_copying(log, oid, running.id)
        });
        if translator.tables.take_news() || !self.waiting.is_empty() && Instant::now() >= self.next_look {
            self.look(translator, sql).await?;
        }
        Ok(())
    }

    async fn look(&mut self, translator: &mut Translator, sql: &mut Connection) -> Result<()> {
        let now = Instant::now();
        let Translator { log, tables, .. } = &*translator;
        let awaited = log.unsettled_tables().filter(|table| tables.awaits_copy(log, table));
        let awaited: BTreeMap<Oid, _> = awaited.map(|table| (table.schema.oid, (table.id, table.version))).collect();
        self.waiting.retain(|oid, waiting| awaited.get(oid) == Some(&waiting.since));
        self.not_before.retain(|_, due| *due > now);
        if awaited.is_empty() {
            return Ok(());
        }
        let mut has_started = false;
        for (oid, writers) in Writers::of(sql, awaited.keys().copied()).await? {
            let (is_large, waiting) = (writers.pages > LARGE_PAGES, self.waiting.get(&oid));
            let is_ready = translator.tables.is_published_from_birth(oid)
                || waiting.map_or(&writers, |waiting| &waiting.writers).have_ended(&writers);
            self.waiting.entry(oid).or_insert(Waiting { since: awaited[&oid], writers, began: now });
            if is_ready && self.has_room(is_large) && !self.not_before.contains_key(&oid) {
                has_started |= self.start(oid, is_large, translator).await;
            }
        }
        let waited = self.waiting.values().map(|waiting| now - waiting.began).min().filter(|_| !has_started);
        // The stream stands still during a look, so the pause is also some times as long as that was.
        let pause = (waited.unwrap_or_default() / 8).clamp(PAUSE_MIN, PAUSE_MAX).max(now.elapsed() * 2);
        self.next_look = Instant::now() + pause;
        Ok(())
    }

    /// Starts the copy of a new partition at once, if it is one.
    pub async fn start_if_new(&mut self, oid: Oid, translator: &mut Translator) {
        let Translator { log, tables, .. } = &*translator;
        let is_awaited = log.catalog().tables.get(&oid).is_some_and(|table| tables.awaits_copy(log, table));
        if is_awaited && tables.is_published_from_birth(oid) && self.has_room(false) {
            self.start(oid, false, translator).await;
        }
    }

    fn has_room(&self, is_large: bool) -> bool {
        let reading = || self.running.values().filter(|running| matches!(running.stage, Stage::Reading { .. }));
        reading().count() < COPIES_MAX && !(is_large && reading().filter(|it| it.is_large).count() >= LARGE_COPIES_MAX)
    }

    /// Whatever goes wrong here is the table's trouble, and not the stream's.
    async fn start(&mut self, oid: Oid, is_large: bool, translator: &mut Translator) -> bool {
        let attempt = async {
            let mut holder = match self.spare.take() {
                Some(spare) => spare,
                None => Connection::for_sql(&self.source.server).await?,
            };
            export_snapshot(&mut holder).await.map(|exported| (holder, exported))
        };
        let (snapshot_holder, (snapshot, name)) = match attempt.await {
            Ok(taken) => taken,
            Err(why) => {
                self.not_before.insert(oid, Instant::now() + PAUSE_MAX);
                translator.tables.recopy(&mut translator.log, oid, format!("the last copy failed: {why}"));
                return false;
            }
        };
        let Some(id) = translator.begin_copy(oid, snapshot, self.mailbox.first_to_come()) else {
            self.release(snapshot_holder).await;
            return false;
        };
        let schema = translator.log.catalog().tables[&oid].schema.clone();
        let (targets, share_bytes) = (vec![Target::new(id, schema)], translator.budget.share_bytes);
        let copier = Copier::start(self.env, self.source, &name, targets, READERS, share_bytes);
        let stage = Stage::Reading { copier, snapshot_holder };
        self.waiting.remove(&oid);
        self.running.insert(oid, Running { id, began: Instant::now(), is_large, stage });
        true
    }

    async fn release(&mut self, mut snapshot_holder: Connection) {
        if self.spare.is_none() && snapshot_holder.execute("ROLLBACK").await.is_ok() {
            self.spare = Some(snapshot_holder);
        }
    }
}
