//! Makes the slot, and the snapshot for the copy of all tables that goes with it.
//!
//! PostgreSQL makes a logical slot in two waits for open transactions, and ignores the commits of the first. Those who
//! write during the second are decoded with a catalog that lacks them, so the sender fails, or goes on to leave a table
//! out or misname its columns. That is over only for a sender that starts to read after the slot was made.
//!
//! Invariant: a slot during whose making the catalog changed is never read from where it began. The copy takes a later
//! snapshot, from a temporary slot, and ours is moved on to that. No further migration matters then.
//!
//! ```text
//!  ├── ours is made ──┤├── the temporary one is made ──┤
//!                        ↑ our sender reads from here    ↑ the copy's snapshot, and the first commit that is sent
//! ```
//!
//! With no second slot free, ours is made again, a few times. Then it is moved on with no snapshot to match, and each
//! table is left for a copy of its own.

use std::time::Duration;

use freshet_types::Lsn;
use postgres_protocol::escape::escape_literal;
use tokio::time::sleep;
use tracing::{info, warn};

use super::copy::{connect_at, export_snapshot};
use super::slot::{Slot, SlotStart};
use super::{Connection, catalog, wal};
use crate::translate::SourceSnapshot;
use crate::translate::pgoutput::Oid;
use crate::translate::schema::TableSchema;
use crate::{Result, Source};

const HAS_FREE_SLOT: &str =
    "SELECT to_json(count(*) < current_setting('max_replication_slots')::int) FROM pg_replication_slots";

const ATTEMPTS_MAX: u32 = 3;
const ADVANCE_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct NewSlot {
    pub start: SlotStart,
    /// The tables as they were before the snapshot began to wait. It has waited for the writers of a table only if that
    /// was published by then.
    pub awaited: Vec<TableSchema>,
    /// The snapshot lasts as long as this, unless it is a slot's.
    pub holder: Option<Connection>,
}

pub(crate) async fn make(slot: &mut Slot<'_>, source: &Source) -> Result<NewSlot> {
    let (mut sql, mut attempts) = (Connection::for_sql(&source.server).await?, 0);
    loop {
        let awaited = without_columns(&mut sql, source).await?;
        if source.reads_wal() {
            return Ok(NewSlot { start: slot.create().await?, awaited, holder: None });
        }
        catalog::begin(&mut sql).await?;
        let before = fingerprint(&mut sql).await?;
        let start = slot.create().await?;
        if fingerprint(&mut connect_at(source, &start.snapshot).await?).await? == before {
            return Ok(NewSlot { start, awaited, holder: None });
        }
        if sql.ask(HAS_FREE_SLOT).await? {
            info!("the catalog changed while the slot was made, so the copy waits for a later snapshot");
            return with_later_snapshot(slot, source, sql, start.lsn).await;
        }
        attempts += 1;
        if attempts == ATTEMPTS_MAX {
            warn!("the catalog keeps changing and no second slot is free, so each table will be copied by itself");
            return with_no_rows(source, sql, start.lsn).await;
        }
        info!("the catalog changed while the slot was made, and no second slot is free, so it is made again");
        slot.connection.execute(&format!("SELECT pg_drop_replication_slot({})", escape_literal(&source.slot))).await?;
    }
}

async fn with_later_snapshot(
    slot: &mut Slot<'_>,
    source: &Source,
    mut sql: Connection,
    made_at: Lsn,
) -> Result<NewSlot> {
    loop {
        let awaited = without_columns(&mut sql, source).await?;
        let start = slot.take_snapshot().await?;
        if advance(&mut sql, source, start.lsn).await? >= made_at {
            return Ok(NewSlot { start, awaited, holder: None });
        }
    }
}

/// The slot's beginning moves only where the source logs who is running, as a busy one does every 15 seconds.
async fn with_no_rows(source: &Source, mut sql: Connection, made_at: Lsn) -> Result<NewSlot> {
    loop {
        wal::push(&mut sql, 0).await?;
        let lsn = wal::flushed(&mut sql).await?;
        if advance(&mut sql, source, lsn).await? >= made_at {
            let (_, snapshot) = export_snapshot(&mut sql).await?;
            let start = SlotStart { lsn, snapshot, restart: None };
            return Ok(NewSlot { start, awaited: Vec::new(), holder: Some(sql) });
        }
        sleep(ADVANCE_PAUSE).await;
    }
}

/// A large catalog is mostly columns, and this reading is kept while another is taken.
async fn without_columns(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    let schemas = catalog::schemas(sql, source).await?.into_iter();
    Ok(schemas.map(|schema| TableSchema { columns: Default::default(), ..schema }).collect())
}

/// Returns where a sender would then start to read.
async fn advance(sql: &mut Connection, source: &Source, to: Lsn) -> Result<Lsn> {
    let name = escape_literal(&source.slot);
    sql.execute(&format!("SELECT pg_replication_slot_advance({name}, '{to}')")).await?;
    let restart = format!("SELECT to_json(restart_lsn) FROM pg_replication_slots WHERE slot_name = {name}");
    Ok(sql.ask::<String>(&restart).await?.parse()?)
}

/// Of all tables, chosen or not, since the sender looks up each that is written. It ends the connection's transaction.
async fn fingerprint(sql: &mut Connection) -> Result<String> {
    let all =
        "SELECT to_json(ARRAY(SELECT oid::int8 FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence = 'p'))";
    let tables: Vec<Oid> = sql.ask(&format!("PREPARE fingerprint AS SELECT; {all}")).await?;
    catalog::prepare_fingerprint(sql, tables.into_iter()).await?;
    let (fingerprint, _): (_, SourceSnapshot) = sql.ask("EXECUTE fingerprint; DEALLOCATE fingerprint; COMMIT").await?;
    Ok(fingerprint)
}
