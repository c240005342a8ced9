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
//! table is left for a copy of its own. So it is too if the source cannot export a slot's snapshot.

use std::time::Duration;

use freshet_translate::schema::TableSchema;
use freshet_types::Lsn;
use postgres_protocol::escape::escape_literal;
use tokio::time::sleep;
use tracing::{info, warn};

use super::{connect_at, export_snapshot};
use crate::catalog;
use crate::catalog::fingerprint::Fingerprint;
use crate::connection::{Connection, wal};
use crate::slot::{Slot, SlotStart};
use crate::{Interruption, Result, Source};

const HAS_FREE_SLOT: &str =
    "SELECT to_json(count(*) < current_setting('max_replication_slots')::int) FROM pg_replication_slots";

const ATTEMPTS_MAX: u32 = 3;
const ADVANCE_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct NewSlot {
    pub start: SlotStart,
    /// The name of the one that the copy takes.
    pub snapshot: String,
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
            return at(slot.create().await?, awaited, sql).await;
        }
        catalog::begin(&mut sql).await?;
        let before = fingerprint(&mut sql).await?;
        let start = slot.create().await?;
        let after = match &start.snapshot {
            Some(snapshot) => fingerprint(&mut connect_at(source, snapshot).await?).await?,
            None => {
                catalog::begin(&mut sql).await?;
                fingerprint(&mut sql).await?
            }
        };
        if after == before {
            return at(start, awaited, sql).await;
        }
        if start.snapshot.is_none() {
            return at(move_on(slot, source, &mut sql, start.lsn).await?, awaited, sql).await;
        }
        if sql.ask(HAS_FREE_SLOT).await? {
            info!("the catalog changed while the slot was made, so the copy waits for a later snapshot");
            return with_later_snapshot(slot, source, sql, start.lsn).await;
        }
        attempts += 1;
        if attempts == ATTEMPTS_MAX {
            warn!("the catalog keeps changing and no second slot is free");
            return at(move_on(slot, source, &mut sql, start.lsn).await?, awaited, sql).await;
        }
        info!("the catalog changed while the slot was made, and no second slot is free, so it is made again");
        slot.connection.execute(&format!("SELECT pg_drop_replication_slot({})", escape_literal(&source.slot))).await?;
    }
}

/// If the slot has no snapshot, a later one tells which tables there are, and none of their rows is read at it.
async fn at(start: SlotStart, awaited: Vec<TableSchema>, mut sql: Connection) -> Result<NewSlot> {
    if let Some(snapshot) = start.snapshot.clone() {
        return Ok(NewSlot { start, snapshot, awaited, holder: None });
    }
    warn!("the source has no snapshot of where the slot begins, so each table will be copied by itself");
    let (_, snapshot) = export_snapshot(&mut sql).await?;
    Ok(NewSlot { start, snapshot, awaited: Vec::new(), holder: Some(sql) })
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
        if start.snapshot.is_none() {
            slot.drop_snapshot().await?;
            return at(move_on(slot, source, &mut sql, made_at).await?, awaited, sql).await;
        }
        if advance(slot, source, &mut sql, start.lsn).await? >= made_at {
            return at(start, awaited, sql).await;
        }
    }
}

/// The slot's beginning moves only where the source logs who is running, as a busy one does every 15 seconds.
async fn move_on(slot: &Slot<'_>, source: &Source, sql: &mut Connection, made_at: Lsn) -> Result<SlotStart> {
    loop {
        wal::push(sql, 0).await?;
        let lsn = wal::flushed(sql).await?;
        if advance(slot, source, sql, lsn).await? >= made_at {
            return Ok(SlotStart { lsn, snapshot: None, restart: None });
        }
        sleep(ADVANCE_PAUSE).await;
    }
}

/// A large catalog is mostly columns, and this reading is kept while another is taken.
async fn without_columns(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    let schemas = catalog::schemas(sql, source).await?.into_iter();
    Ok(schemas.map(|schema| TableSchema { columns: Default::default(), ..schema }).collect())
}

/// Returns where a sender would then start to read. If our claim has ended, the slot of that name may be a successor's.
async fn advance(slot: &Slot<'_>, source: &Source, sql: &mut Connection, to: Lsn) -> Result<Lsn> {
    let (name, holder) = (escape_literal(&source.slot), slot.holder);
    let advance = format!("SELECT pg_replication_slot_advance({name}, '{to}') FROM pg_stat_get_activity({holder})");
    if sql.execute(&advance).await?.is_empty() {
        return Err(Interruption::Reconnect("it has ended the connection that held the slot".into()));
    }
    let restart = format!("SELECT to_json(restart_lsn) FROM pg_replication_slots WHERE slot_name = {name}");
    Ok(sql.ask::<String>(&restart).await?.parse()?)
}

/// Of all tables, chosen or not, since the sender looks up each that is written. It ends the connection's transaction.
async fn fingerprint(sql: &mut Connection) -> Result<Fingerprint> {
    let fingerprint = catalog::fingerprint::of_all(sql).await?;
    catalog::commit(sql).await?;
    Ok(fingerprint)
}
