//! The tables that await a copy or are being copied in ranges, and whom each must wait for.
//!
//! The stream stands still while the source is asked about them. So a table is not asked about
//! again once its writers have ended, and only so many are at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_net::status::CopyProgress;
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::{Catalog, Replicated, Sequencer, Translator};
use freshet_types::{Lsn, TableId};
use tokio::time::Instant;

use crate::connection::Connection;
use crate::copy::writers::Writers;
use crate::history::replay;
use crate::{Result, Source};

/// Between two looks at the tables that wait. It grows with the time that they have waited.
const PAUSE_MIN: Duration = Duration::from_millis(5);
pub(super) const PAUSE_MAX: Duration = Duration::from_millis(500);
const NOTABLE_WAIT: Duration = Duration::from_secs(1);
const TABLES_ASKED_MAX: usize = 4000;

/// Tells whether the copy of a table must wait for a transaction that is writing it.
pub(crate) type IsAwaited<'a> = &'a mut (dyn FnMut(&Translator, Oid, SourceXid) -> bool + Send);

pub(super) struct Queue {
    tables: BTreeMap<Oid, Queued>,
    not_before: BTreeMap<Oid, Instant>,
    /// `None` if no table waits for anything.
    next_look: Option<Instant>,
    /// The most that has been queued since the queue was last empty.
    most_bytes: u64,
    /// Says which table has long been waiting for whom, if one has.
    pub awaited: Option<String>,
}

struct Queued {
    since: Since,
    wait: Wait,
    /// On the source, with its long values.
    bytes: u64,
    began: Instant,
    asked_at: Option<Instant>,
}

/// A table's id and, unless all its changes are being streamed, the version of its schema. If either
/// changes, it may have missed other writers.
///
/// With `pgoutput` the version counts as zero, or a table that is migrated more often than its writers end would wait
/// for ever. There a change that may hide a writer gives the table a new id.
#[derive(Clone, Copy, PartialEq)]
struct Since(TableId, Option<u64>);

enum Wait {
    Unasked,
    For(Writers),
    /// The writers had ended by this place in the source's WAL.
    Over(Lsn),
}

impl Since {
    fn of(table: &Replicated) -> Since {
        let version = if table.schema.storage.is_some() { table.version } else { 0 };
        Since(table.id, table.ranged_copy().is_none().then_some(version))
    }
}

impl Queued {
    fn new(since: Since, bytes: u64) -> Queued {
        Queued { since, wait: Wait::Unasked, bytes, began: Instant::now(), asked_at: None }
    }
}

impl Queue {
    pub fn new() -> Queue {
        Queue { tables: BTreeMap::new(), not_before: BTreeMap::new(), next_look: None, most_bytes: 0, awaited: None }
    }

    /// When [`Queue::tend`] must be called at the latest.
    pub fn due_at(&self) -> Option<Instant> {
        self.next_look
    }

    pub fn most_bytes(&self) -> u64 {
        self.most_bytes
    }

    /// Takes in the tables that have come to need a copy, and asks after the writers if it is time.
    /// Returns whether it has done either.
    pub async fn tend(
        &mut self,
        translator: &mut Translator,
        sql: &mut Connection,
        source: &Source,
        is_awaited: IsAwaited<'_>,
    ) -> Result<bool> {
        let (has_news, Translator { log, .. }) = (translator.tables.take_news(), &*translator);
        if !has_news && self.next_look.is_none_or(|due| Instant::now() < due) {
            return Ok(false);
        }
        let now = Instant::now();
        if has_news {
            let (mut known, wanted) = (std::mem::take(&mut self.tables), log.unsettled_tables());
            for table in wanted {
                let known = known.remove(&table.schema.oid).filter(|known| known.since == Since::of(table));
                if is_wanted(translator, table) {
                    self.tables.insert(table.schema.oid, known.unwrap_or_else(|| Queued::new(Since::of(table), 0)));
                } else if let Some(known) = known.filter(|_| table.transition.is_some()) {
                    self.tables.insert(table.schema.oid, known);
                }
            }
        }
        self.ask(translator, sql, source, is_awaited).await?;
        let queued_bytes = self.tables.values().map(|table| table.bytes).sum();
        self.most_bytes = if self.tables.is_empty() { 0 } else { self.most_bytes.max(queued_bytes) };
        self.not_before.retain(|_, due| *due > now);
        let waited = self.waiting().map(|(_, table)| table.asked_at.map_or(Duration::ZERO, |_| table.began.elapsed()));
        // The stream stands still during a look, so the pause is also some times as long as that was.
        let next_ask = waited.min().map(|waited| Instant::now() + pause_after(waited));
        let next_look = next_ask.into_iter().chain(self.not_before.values().copied()).min();
        self.next_look = next_look.map(|at| at.max(Instant::now() + now.elapsed() * 2));
        Ok(true)
    }

    fn waiting(&self) -> impl Iterator<Item = (&Oid, &Queued)> {
        self.tables.iter().filter(|(_, table)| !matches!(table.wait, Wait::Over(_)))
    }

    async fn ask(
        &mut self,
        translator: &Translator,
        sql: &mut Connection,
        source: &Source,
        is_awaited: IsAwaited<'_>,
    ) -> Result<()> {
        let catalog = translator.log.catalog();
        let mut asked = Vec::from_iter(self.waiting().map(|(&oid, table)| (table.asked_at, oid)));
        self.awaited = None;
        if asked.is_empty() {
            return Ok(());
        }
        asked.sort_unstable();
        asked.truncate(TABLES_ASKED_MAX);
        let mut found = Writers::of(sql, asked.iter().map(|&(_, oid)| oid)).await?;
        let (inserted, now) = (replay::beyond_all_streamed(sql, source).await?, Instant::now());
        for (_, oid) in asked {
            let table = self.tables.get_mut(&oid).expect("it was asked about");
            table.asked_at = Some(now);
            let Some(mut writers) = found.remove(&oid) else { continue };
            writers.excuse(|xid| is_awaited(translator, oid, xid));
            table.bytes = writers.bytes;
            // An earlier session has waited for the writers of a table that it measured.
            let is_measured = catalog.tables.get(&oid).and_then(|table| table.ranged_copy()?.measure()).is_some();
            let awaited = if let Wait::For(awaited) = &table.wait { awaited } else { &writers };
            if is_measured || awaited.have_ended(&writers) {
                table.wait = Wait::Over(inserted);
            } else if let Wait::Unasked = table.wait {
                table.wait = Wait::For(writers);
            } else if now > table.began + NOTABLE_WAIT && self.awaited.is_none() {
                let name = catalog.tables.get(&oid).map(|table| table.schema.name());
                self.awaited = name.map(|name| format!("{name} waits for {}", awaited.describe(&writers)));
            }
        }
        Ok(())
    }

    /// The tables of which a piece may be read now, each after its size, in order.
    pub fn ready(&self, translator: &Translator) -> Vec<(u64, Oid)> {
        let Translator { log, tables, .. } = translator;
        let is_ready = |(oid, queued): &(&Oid, &Queued)| {
            let has_waited = matches!(queued.wait, Wait::Over(_)) || tables.is_published_from_birth(**oid);
            let is_same = |table| Since::of(table) == queued.since && is_wanted(translator, table);
            has_waited && !self.not_before.contains_key(oid) && log.catalog().tables.get(oid).is_some_and(is_same)
        };
        let mut ready = Vec::from_iter(self.tables.iter().filter(is_ready).map(|(&oid, table)| (table.bytes, oid)));
        ready.sort_unstable();
        ready
    }

    /// Whether the table's writers have ended. A new partition may be ready sooner.
    pub fn has_waited(&self, oid: Oid) -> bool {
        matches!(self.tables[&oid].wait, Wait::Over(_))
    }

    /// Whether the stream has passed their ends too. If not, there will soon be another look.
    pub fn has_stream_passed_writers(&mut self, oid: Oid, log: &Sequencer) -> bool {
        let has_passed = matches!(self.tables[&oid].wait, Wait::Over(lsn) if lsn <= log.source_position().passed);
        if !has_passed {
            self.put_off(oid, pause_after(self.waited(oid)));
        }
        has_passed
    }

    /// Has a table whose copy in ranges has just begun wait for those who are writing it now.
    pub fn wait_again(&mut self, oid: Oid, log: &Sequencer) {
        self.tables.insert(oid, Queued::new(Since::of(&log.catalog().tables[&oid]), self.tables[&oid].bytes));
        self.next_look = Some(Instant::now());
    }

    /// Starts no piece of the table for a while.
    pub fn put_off(&mut self, oid: Oid, pause: Duration) {
        let due = Instant::now() + pause;
        self.not_before.insert(oid, due);
        self.next_look = Some(self.next_look.map_or(due, |next| next.min(due)));
    }

    /// For how long the table has been queued.
    pub fn waited(&self, oid: Oid) -> Duration {
        self.tables.get(&oid).map_or(Duration::ZERO, |table| table.began.elapsed())
    }

    /// Takes out a table that needs no further piece.
    pub fn remove(&mut self, oid: Oid) {
        self.tables.remove(&oid);
    }

    /// The size of the tables, and of their ranges that have been kept.
    pub fn progress(&self, catalog: &Catalog) -> CopyProgress {
        let mut progress = CopyProgress::default();
        for (oid, queued) in &self.tables {
            let copy = queued.since.1.map_or_else(|| catalog.tables.get(oid)?.ranged_copy(), |_| None);
            progress.copied_bytes += copy.map_or(0, |copy| (queued.bytes as f64 * copy.share_kept()) as u64);
            progress.total_bytes += queued.bytes;
        }
        progress
    }
}

fn is_wanted(Translator { log, tables, .. }: &Translator, table: &Replicated) -> bool {
    table.ranged_copy().is_some() || tables.awaits_copy(log, table)
}

/// The pause before the next look at something that has `waited` so long.
pub(super) fn pause_after(waited: Duration) -> Duration {
    (waited / 8).clamp(PAUSE_MIN, PAUSE_MAX)
}
