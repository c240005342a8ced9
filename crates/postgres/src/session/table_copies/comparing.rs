//! Has the source sum the tables that are to be [compared](freshet_translate::Comparisons) with it: one at a time, with one
//! reader, and for at most a fifth of the time. One that has begun gives way to a copy that cannot connect,
//! and to anybody who waits for its snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_net::peer::Summed;
use freshet_translate::copies::Extent;
use freshet_translate::pgoutput::Oid;
use freshet_translate::{Replicated, Translator};
use freshet_types::Lsn;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::time::Instant;

use super::piece::Reading;
use super::{RETRY_FACTOR, RETRY_PAUSE_MIN, TableCopies};
use crate::Result;
use crate::connection::Connection;
use crate::copy::sum::schema_to_sum;
use crate::copy::{Mark, Target};

/// Between two looks for a table that is due.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// Migrations come in bursts, and one scan serves all of a table's.
const SETTLING: Duration = Duration::from_secs(5);
/// Between two scans of a table that has been migrated in between.
const TABLE_PAUSE: Duration = Duration::from_secs(10);
/// The same if it has not, and no replica has answered. This doubles each time.
const SILENCE_MIN: Duration = Duration::from_secs(15);
const SILENCE_MAX: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub(super) struct Comparing {
    scan: Option<Scan>,
    /// The table whose turn it was last.
    last: Oid,
    /// No scan begins before this.
    rests_until: Option<Instant>,
    /// Since when some table has been due.
    due_since: Option<Instant>,
    /// The last whole scan of each table that is still due.
    scanned: BTreeMap<Oid, Scanned>,
}

struct Scan {
    began: Instant,
    version: u64,
    snapshot_holder: Option<Connection>,
    stage: Stage,
}

enum Stage {
    /// The answer is `None` if the table could not be read.
    Reading { answer: oneshot::Receiver<Option<(Summed, Mark)>>, _task: Task },
    /// The stream must pass this place in the source's WAL.
    Read(Summed, Lsn),
}

struct Scanned {
    at: Instant,
    /// Of the table's schema.
    version: u64,
    /// For how long a verdict is awaited.
    patience: Duration,
}

impl Comparing {
    pub fn is_under_way(&self) -> bool {
        self.scan.is_some()
    }

    pub fn is_reading(&self) -> bool {
        self.scan.as_ref().is_some_and(|scan| matches!(scan.stage, Stage::Reading { .. }))
    }

    /// Whether the table has been left alone for long enough since its last scan.
    fn has_rested(&self, table: &Replicated, now: Instant) -> bool {
        let pause = |last: &Scanned| if last.version == table.version { last.patience } else { TABLE_PAUSE };
        self.scanned.get(&table.schema.oid).is_none_or(|last| now - last.at >= pause(last))
    }

    fn note_scanned(&mut self, version: u64, took: Duration) {
        let last = self.scanned.get(&self.last).filter(|last| last.version == version);
        let patience = last.map_or(SILENCE_MIN + took * RETRY_FACTOR, |last| (2 * last.patience).min(SILENCE_MAX));
        self.scanned.insert(self.last, Scanned { at: Instant::now(), version, patience });
    }
}

impl TableCopies<'_> {
    /// Takes the comparison that is under way a step further, or starts one.
    pub(super) async fn tend_comparison(&mut self, translator: &mut Translator, sql: &mut Connection) -> Result<()> {
        let Some(mut scan) = self.comparing.scan.take() else {
            let is_due =
                !translator.log.catalog().choices.reads_wal && self.comparing.rests_until < Some(Instant::now());
            if is_due && self.may_scan_in_background(translator) {
                self.start_comparison(translator, sql).await?;
            }
            return Ok(());
        };
        let Translator { log, tables, .. } = translator;
        let took = scan.began.elapsed();
        let goes_on = match &mut scan.stage {
            _ if !tables.comparisons.is_sound(log) => false,
            Stage::Reading { answer, .. } => match answer.try_recv() {
                Err(TryRecvError::Empty) => !self.must_scan_give_way,
                Ok(Some((summed, mark))) => {
                    log.expect_landmark(mark.landmark);
                    scan.stage = Stage::Read(summed, mark.inserted);
                    true
                }
                Ok(None) | Err(TryRecvError::Closed) => {
                    self.comparing.note_scanned(scan.version, took);
                    false
                }
            },
            Stage::Read(_, lsn) if log.source_position().passed < *lsn => true,
            Stage::Read(summed, _) => {
                tables.comparisons.finish(log, summed.rows, summed.checksum);
                self.comparing.note_scanned(scan.version, took);
                false
            }
        };
        let holder = scan.snapshot_holder.take_if(|_| !goes_on || matches!(scan.stage, Stage::Read(..)));
        self.comparing.scan = goes_on.then_some(scan);
        if !goes_on {
            tables.comparisons.cancel(log);
            self.comparing.rests_until = Some(Instant::now() + RETRY_PAUSE_MIN.max(took * RETRY_FACTOR));
        }
        if let Some(holder) = holder {
            self.release(holder).await;
        }
        Ok(())
    }

    async fn start_comparison(
        &mut self,
        Translator { log, tables, .. }: &mut Translator,
        sql: &mut Connection,
    ) -> Result<()> {
        let (now, comparing, known) = (Instant::now(), &mut self.comparing, &log.catalog().tables);
        comparing.rests_until = Some(now + LOOK_PERIOD);
        comparing.scanned.retain(|oid, last| {
            now - last.at < TABLE_PAUSE || known.get(oid).is_some_and(|it| it.awaits_comparison_after().is_some())
        });
        let mut due = Vec::from_iter(known.values().filter(|table| table.awaits_comparison_after().is_some()));
        comparing.due_since = comparing.due_since.or(Some(now)).filter(|_| !due.is_empty());
        due.retain(|table| comparing.has_rested(table, now));
        if due.is_empty() || comparing.due_since.is_some_and(|since| now - since < SETTLING) {
            return Ok(());
        }
        let oldest: u64 = sql.ask("SELECT pg_snapshot_xmin(pg_current_snapshot())").await?;
        due.retain(|table| table.awaits_comparison_after() <= Some(oldest));
        let turn = |table: &&Replicated| (table.schema.oid <= comparing.last, table.schema.oid);
        let Some(table) = due.into_iter().min_by_key(turn) else { return Ok(()) };
        comparing.last = table.schema.oid;

        let Ok((held, snapshot)) = self.take_snapshot().await else { return Ok(()) };
        tables.comparisons.begin(table, snapshot, oldest);
        let target = Target::new(table.id, schema_to_sum(table), Extent::Table);
        let Reading { copier, snapshot_holder, .. } = self.read_at(held, vec![target], Some(1));
        let (definition, (done, answer)) = (table.table(), oneshot::channel());
        // The rows are summed apart from the stream's thread.
        let _task = self.site.env.spawn("sum", Priority::Bulk, async move {
            let read = copier.sum(&definition).await.ok().and_then(Result::ok);
            let _ = done.send(read.and_then(|(summed, mark)| Some((summed, mark?))));
            Ok(())
        });
        let stage = Stage::Reading { answer, _task };
        self.comparing.scan = Some(Scan { began: now, version: table.version, snapshot_holder, stage });
        Ok(())
    }
}
