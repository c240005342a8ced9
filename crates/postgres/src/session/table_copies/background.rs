//! Runs the [counts in the background](freshet_translate::copies::Counts::next_due): one at a time,
//! and for at most a fifth of the time. One that has begun gives way to a copy that cannot connect,
//! and to anybody who waits for its snapshot.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_translate::Translator;
use freshet_translate::copies::Extent;
use freshet_translate::pgoutput::Oid;
use freshet_types::Lsn;
use tokio::time::Instant;
use tracing::debug;

use super::{RETRY_FACTOR, RETRY_PAUSE_MIN, Reading, TableCopies};
use crate::Result;
use crate::connection::Connection;
use crate::copy::{Copied, Target};

/// Between two looks for a table that is due.
const LOOK_PERIOD: Duration = Duration::from_secs(1);
/// Between two counts of one table, which a loader may truncate many times a minute.
const TABLE_PAUSE: Duration = Duration::from_secs(10);
const EXTENSIONS_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Background {
    count: Option<Count>,
    /// The table whose turn it was last.
    last: Oid,
    /// No count begins before this.
    rests_until: Option<Instant>,
    /// When the count of each table has ended, if that was within [`TABLE_PAUSE`].
    ended_at: BTreeMap<Oid, Instant>,
    /// Whether the server could install `pg_surgery`, and when to look at its extensions again.
    surgery: Option<(bool, Instant)>,
}

struct Count {
    began: Instant,
    reading: Option<Reading>,
    rows: u64,
    /// Once it has been read, the place in the source's WAL that the stream must pass.
    kept_at: Option<Lsn>,
}

impl Background {
    pub fn is_under_way(&self) -> bool {
        self.count.is_some()
    }

    pub fn reading(&mut self) -> Option<&mut Reading> {
        self.count.as_mut()?.reading.as_mut()
    }

    /// Keeps the number of extensions that the source has made up to date. Its statistics count even
    /// those that were dropped or rolled back between two readings of the catalog.
    pub async fn watch_extensions(&mut self, translator: &mut Translator, sql: &mut Connection) -> Result<()> {
        let may_have_surgery = match self.surgery {
            Some((false, _)) => return Ok(()),
            Some((true, due)) if Instant::now() < due => return Ok(()),
            Some(_) => true,
            None if translator.log.catalog().choices.reads_wal => false,
            None => sql.ask("SELECT to_json('pg_surgery' IN (SELECT name FROM pg_available_extensions))").await?,
        };
        self.surgery = Some((may_have_surgery, Instant::now() + EXTENSIONS_PERIOD));
        if may_have_surgery {
            let made = "SELECT to_json(pg_stat_get_tuples_inserted('pg_extension'::regclass))";
            translator.tables.counts.extensions_made = sql.ask(made).await?;
        }
        Ok(())
    }

    /// With no `rows`, the table stays due.
    fn end(&mut self, Translator { log, tables, .. }: &mut Translator, rows: Option<u64>) {
        let took = self.count.take().map_or(Duration::ZERO, |count| count.began.elapsed());
        tables.counts.end_in_background(log, rows);
        self.ended_at.insert(self.last, Instant::now());
        self.rests_until = Some(Instant::now() + RETRY_PAUSE_MIN.max(took * RETRY_FACTOR));
    }
}

impl TableCopies<'_> {
    /// Takes what the count's reader has sent. No failure of a count is held against its table.
    pub(super) async fn take_counted(&mut self, copied: Result<Copied>, translator: &mut Translator) {
        let count = self.background.count.as_mut().expect("it was being read");
        match copied {
            Ok(Copied::Measured(..) | Copied::Rows(_)) => {}
            Ok(Copied::Read { rows, .. }) => count.rows += rows,
            Ok(Copied::Done(mark)) => {
                let mark = mark.expect("the readers of a session leave marks");
                translator.log.expect_landmark(mark.landmark);
                count.kept_at = Some(mark.inserted);
                if let Some(holder) = count.reading.take().and_then(|reading| reading.snapshot_holder) {
                    self.release(holder).await;
                }
            }
            Ok(Copied::Failed(..)) | Err(_) => self.abandon_count(translator).await,
        }
    }

    async fn abandon_count(&mut self, translator: &mut Translator) {
        let reading = self.background.count.as_mut().and_then(|count| count.reading.take());
        self.background.end(translator, None);
        if let Some(holder) = reading.and_then(|reading| reading.snapshot_holder) {
            self.release(holder).await;
        }
    }

    /// Keeps a count that the stream has passed, or starts one.
    pub(super) async fn tend_count(&mut self, translator: &mut Translator) {
        let (now, Translator { log, tables, .. }) = (Instant::now(), &*translator);
        match &self.background.count {
            Some(count)
                if !tables.counts.is_counting_in_background(log)
                    || self.must_scan_give_way && count.reading.is_some() =>
            {
                return self.abandon_count(translator).await;
            }
            &Some(Count { rows, kept_at: Some(lsn), .. }) if lsn <= log.source_position().passed => {
                debug!("the source has counted {rows} rows of table {} in the background", self.background.last);
                return self.background.end(translator, Some(rows));
            }
            None if self.background.rests_until < Some(now) && self.may_scan_in_background(translator) => {}
            _ => return,
        }
        let Background { last, rests_until, ended_at, .. } = &mut self.background;
        *rests_until = Some(now + LOOK_PERIOD);
        ended_at.retain(|_, at| now - *at < TABLE_PAUSE);
        let Some(table) = tables.counts.next_due(log, *last) else { return };
        *last = table.schema.oid;
        if ended_at.contains_key(last) {
            return;
        }
        let (oid, target) = (*last, Target::new(table.id, table.schema.clone(), Extent::Count));
        let Ok((held, snapshot)) = self.take_snapshot().await else { return self.background.end(translator, None) };
        if !translator.begin_count_in_background(oid, snapshot) {
            return self.release(held.holder).await;
        }
        let reading = Some(self.read_at(held, vec![target], Some(1)));
        self.background.count = Some(Count { began: now, reading, rows: 0, kept_at: None });
    }
}
