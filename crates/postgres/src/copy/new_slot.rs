//! Makes the slot. No copy shares its snapshot, so a physical one waits for nobody.
//!
//! PostgreSQL makes a logical slot in two waits for open transactions, and ignores the commits of the first. Those who
//! write during the second are decoded with a catalog that lacks them, so the sender fails, or goes on to leave a table
//! out or misname its columns. That is over only for a sender that starts to read after the slot was made.
//!
//! Invariant: a slot during whose making the catalog changed is never read from where it began. It is moved on first,
//! which it can be only past a record of who is running. Making a temporary slot has the source log one.
//!
//! ```text
//!  ├── ours is made ──┤├── the temporary one is made ──┤
//!                        ↑ our sender reads from here    ↑ the first commit that is sent
//! ```
//!
//! With no second slot free, ours is made again, a few times. Then we wait for such a record, which a busy source logs
//! every 15 seconds.

use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use freshet_translate::{SlotMaking, XidRange};
use freshet_types::Lsn;
use postgres_protocol::escape::escape_literal;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::catalog;
use crate::catalog::fingerprint::Fingerprint;
use crate::connection::{Connection, wal};
use crate::history::replay;
use crate::slot::Slot;
use crate::{Interruption, Result, Source};

const HAS_FREE_SLOT: &str =
    "SELECT to_json(count(*) < current_setting('max_replication_slots')::int) FROM pg_replication_slots";

/// SQL for the first id that no transaction has yet. A snapshot knows only the latest that has ended.
pub(crate) const NEXT_XID: &str =
    "SELECT to_json(next::text::int8 + age(next::xid)) FROM pg_snapshot_xmax(pg_current_snapshot()) AS next";

const ATTEMPTS_MAX: u32 = 3;
const ADVANCE_PAUSE: Duration = Duration::from_millis(200);

/// Returns the place in the source's WAL from which the slot sends every commit.
pub(crate) async fn make(slot: &mut Slot<'_>, source: &Source) -> Result<Lsn> {
    if source.reads_wal() {
        return slot.create().await;
    }
    let (mut sql, mut attempts) = (Connection::for_sql(&source.server).await?, 0);
    loop {
        let before = fingerprint(&mut sql).await?;
        let made_at = slot.create().await?;
        if fingerprint(&mut sql).await? == before {
            return Ok(made_at);
        }
        if sql.ask(HAS_FREE_SLOT).await? {
            info!("the catalog changed while the slot was made, so it is moved on");
            loop {
                let start = slot.wait_for_open_transactions().await?;
                if advance(slot, source, &mut sql, start).await? >= made_at {
                    return Ok(start);
                }
            }
        }
        attempts += 1;
        if attempts == ATTEMPTS_MAX {
            warn!("the catalog keeps changing and no second slot is free");
            return move_on(slot, source, &mut sql, made_at).await;
        }
        info!("the catalog changed while the slot was made, and no second slot is free, so it is made again");
        slot.connection.execute(&format!("SELECT pg_drop_replication_slot({})", escape_literal(&source.slot))).await?;
    }
}

/// Call this after the first reading of the catalog. The transactions from `start` on have begun since before [`make`].
pub(crate) async fn look_back(
    sql: &mut Connection,
    source: &Source,
    publication: Oid,
    start: u64,
) -> Result<SlotMaking> {
    // Each listing, of a table or of a schema, depends on its publication.
    let listings = format!(
        "SELECT coalesce(json_agg(objid::int8), '[]') FROM pg_depend
         WHERE (refclassid, refobjid) = ('pg_publication'::regclass, {publication})
             AND age(xmin) BETWEEN 0 AND age('{start}'::xid8::xid)"
    );
    let (listings, end) = sql.ask_each(&format!("{listings}; {NEXT_XID}")).await?;
    Ok(SlotMaking { xids: XidRange { start, end }, listings, until: replay::beyond_all_streamed(sql, source).await? })
}

async fn move_on(slot: &Slot<'_>, source: &Source, sql: &mut Connection, made_at: Lsn) -> Result<Lsn> {
    loop {
        wal::push(sql, 0).await?;
        let start = wal::flushed(sql).await?;
        if advance(slot, source, sql, start).await? >= made_at {
            return Ok(start);
        }
        sleep(ADVANCE_PAUSE).await;
    }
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

/// Of all tables, chosen or not, since the sender looks up each that is written.
async fn fingerprint(sql: &mut Connection) -> Result<Fingerprint> {
    catalog::begin(sql).await?;
    let fingerprint = catalog::fingerprint::of_all(sql).await?;
    catalog::commit(sql).await?;
    Ok(fingerprint)
}
