//! A standby keeps no copy of a physical slot. So that a failover costs no fresh copy, the decoder keeps one of its own
//! on each standby in the source's URL, and moves it on with the primary's.
//!
//! No answer depends on this. A session that finds no slot, or one that has let go of what it needs, copies afresh.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_types::SourcePosition;
use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::debug;

use super::slot_names;
use crate::connection::Connection;
use crate::{FrontEnd, Result, Source};

const PERIOD: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// `name` is SQL for that of the slot.
pub(crate) async fn keep(source: &Source, name: &str, durable: &watch::Receiver<SourcePosition>) -> Infallible {
    let ours = format!("FROM pg_replication_slots WHERE slot_name = {name}");
    let tend = async |other: &Server| -> Result<Infallible> {
        let (mut sql, is_standby) = connect(source, other).await?;
        loop {
            let needed = durable.borrow().needed_from();
            // Moving it to where it is counts as a use, which keeps `idle_replication_slot_timeout` off.
            let statements = format!(
                "SELECT pg_drop_replication_slot(slot_name) {ours} AND {is_standby}
                     AND (restart_lsn IS NULL OR wal_status = 'lost');
                 SELECT pg_create_physical_replication_slot({name}, true)
                     WHERE {is_standby} AND NOT EXISTS (SELECT {ours});
                 SELECT pg_replication_slot_advance(slot_name, greatest(restart_lsn, '{needed}'))
                     {ours} AND {is_standby} AND restart_lsn <= pg_last_wal_replay_lsn() AND NOT active"
            );
            super::in_time(sql.execute(&statements)).await?;
            sleep(PERIOD).await;
        }
    };
    let persist = async |other: Server| {
        loop {
            let Err(why) = tend(&other).await;
            debug!("cannot keep a slot on {other}: {why}");
            sleep(PERIOD).await;
        }
    };
    // A decoder that follows a standby knows it by its slot, and stays with it.
    join_all(others(source).filter(|_| source.reads_wal() && !source.server.wants_standby()).map(persist)).await;
    std::future::pending().await
}

/// Returns the hosts that had one. Those that do not answer keep theirs.
pub(crate) async fn drop_all(source: &Source) -> Vec<Server> {
    let statement = format!(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE {}",
        slot_names::is_named_in_sql(source, FrontEnd::Wal)
    );
    let drop_one = async |other: Server| {
        let dropped = async {
            let (mut sql, is_standby) = connect(source, &other).await?;
            sql.execute(&format!("{statement} AND {is_standby}")).await
        };
        matches!(timeout(ANSWER_TIMEOUT, dropped).await, Ok(Ok(row)) if !row.is_empty()).then_some(other)
    };
    join_all(others(source).map(drop_one)).await.into_iter().flatten().collect()
}

/// Also returns SQL for whether that host is a standby of the source's own cluster. Its address may be a stranger's by now.
async fn connect(source: &Source, other: &Server) -> Result<(Connection, String)> {
    const SYSTEM: &str = "SELECT system_identifier FROM pg_control_system()";
    let sql = Connection::for_sql(other).await?;
    let mut own = Connection::for_sql(&source.server).await?;
    let system: i64 = own.ask(SYSTEM).await?;
    own.close().await;
    Ok((sql, format!("pg_is_in_recovery() AND ({SYSTEM}) = {system}")))
}

fn others(source: &Source) -> impl Iterator<Item = Server> {
    source.server.hosts().into_iter().filter(|other| !other.is_same_host(&source.server))
}
