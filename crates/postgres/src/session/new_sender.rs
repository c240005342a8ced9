//! Replaces a sender that may have missed a migration, so that the tables which wait for that can be copied.
//!
//! ```text
//! the transactions that were open end → the slot is confirmed past them → the session ends → the tables are copied
//! ```
//!
//! A sender that starts there decodes none of those transactions, and so caches nothing from before the migration.
//! One serves all tables that are ready. Open jobs are sent again, as after any reconnection.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use freshet_translate::{Translator, XidRange};
use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::connection::Connection;
use crate::copy::writers::Writers;
use crate::history::replay;
use crate::slot;
use crate::walsender::prober::SlotStatus;
use crate::{FrontEnd, Interruption, Result, Source};

/// Between two looks at the tables that wait.
const PAUSE: Duration = Duration::from_millis(100);
/// Senders that are replaced one after another last at least this long, and twice as long each time.
const LIFE_MIN: Duration = Duration::from_secs(1);
const LIFE_MAX: Duration = Duration::from_secs(300);
/// A sender that outlives its least life by this much begins that series anew.
const CALM: Duration = Duration::from_secs(30);

/// How long the next sender must last, so that copies and jobs get through however many migrations call for another.
#[derive(Default)]
pub(crate) struct SenderLife(Mutex<Duration>);

pub(super) struct NewSender {
    started_at: Instant,
    looked_at: Instant,
    awaited: BTreeMap<Oid, Awaited>,
}

/// The transactions that may have been open across a table's migrations.
struct Awaited {
    writers: Writers,
    /// The stream had passed this before they were listed.
    at: Lsn,
    are_all: bool,
}

/// What the source says of our logical slot.
pub(super) struct SlotState {
    /// The server's `server_version_num`.
    pub version: u32,
    pub restart: Lsn,
    confirmed: Lsn,
    /// The transactions that have ended since its `catalog_xmin`.
    pub recent: XidRange,
}

pub(super) async fn read_slot(sql: &mut Connection, source: &Source) -> Result<SlotState> {
    let query = format!(
        "SELECT json_build_array(current_setting('server_version_num')::int,
                                 coalesce(restart_lsn - '0/0', 0), coalesce(confirmed_flush_lsn - '0/0', 0),
                                 next::text::int8 + coalesce(age(next::xid) - age(catalog_xmin), 0), next::text::int8)
         FROM pg_snapshot_xmax(pg_current_snapshot()) AS next LEFT JOIN pg_replication_slots ON slot_name = {}",
        slot::name_in_sql(source, FrontEnd::Pgoutput)
    );
    let (version, restart, confirmed, start, end) = sql.ask(&query).await?;
    Ok(SlotState { version, restart: Lsn(restart), confirmed: Lsn(confirmed), recent: XidRange { start, end } })
}

impl NewSender {
    pub fn new() -> NewSender {
        NewSender { started_at: Instant::now(), looked_at: Instant::now(), awaited: BTreeMap::new() }
    }

    /// Fails once it is time for the new sender.
    pub async fn tend(
        &mut self,
        translator: &mut Translator,
        (sql, source): (&mut Connection, &Source),
        slot: &SlotStatus,
        life: &SenderLife,
    ) -> Result<()> {
        if self.looked_at.elapsed() < PAUSE {
            return Ok(());
        }
        self.looked_at = Instant::now();
        if slot.has_been_probed_since(self.started_at) {
            translator.tables.sender.slot_restart = Lsn(slot.restart.load(Relaxed));
        }
        if !translator.tables.may_await_sender {
            return Ok(());
        }
        let Translator { log, tables, .. } = translator;
        let waiting =
            Vec::from_iter(log.unsettled_tables().filter(|it| tables.awaits_sender(it)).map(|it| it.schema.oid));
        tables.may_await_sender = !waiting.is_empty();
        // It must be read first, so that the stream has made durable what the last look noted.
        let confirmed = read_slot(sql, source).await?.confirmed;
        let (age, least) = (self.started_at.elapsed(), *life.0.lock());
        if age >= least && tables.is_new_sender_due(log, confirmed) {
            *life.0.lock() = if age > least + CALM { LIFE_MIN } else { (2 * least).clamp(LIFE_MIN, LIFE_MAX) };
            return Err(Interruption::Reconnect("its sender may have missed a migration, and is replaced".into()));
        }
        self.await_writers(translator, (sql, source), waiting).await?;
        self.looked_at = Instant::now();
        Ok(())
    }

    async fn await_writers(
        &mut self,
        Translator { log, .. }: &mut Translator,
        (sql, source): (&mut Connection, &Source),
        mut waiting: Vec<Oid>,
    ) -> Result<()> {
        waiting.retain(|oid| log.catalog().tables[oid].migrations.as_ref().is_some_and(|it| it.has_open_overlaps()));
        self.awaited.retain(|oid, _| waiting.binary_search(oid).is_ok());
        if waiting.is_empty() {
            return Ok(());
        }
        let found = Writers::of(sql, waiting.into_iter()).await?;
        let (now, at) = (replay::beyond_all_streamed(sql, source).await?, log.source_position().passed);
        for (oid, mut writers) in found {
            let Some(Awaited { writers: awaited, at, are_all }) = self.awaited.get(&oid) else {
                let are_all =
                    log.catalog().tables[&oid].migrations.as_ref().is_some_and(|it| it.may_overlap_any_writer());
                writers.awaits_all = are_all;
                self.awaited.insert(oid, Awaited { writers, at, are_all });
                continue;
            };
            if awaited.have_ended(&writers) {
                let migrations = log.table_mut(oid).and_then(|table| table.migrations.as_mut());
                migrations.expect("it was found before").note_ended(*at, now, *are_all);
                self.awaited.remove(&oid);
            }
        }
        Ok(())
    }
}
