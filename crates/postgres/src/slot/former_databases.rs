//! A physical slot belongs to no database. So it stays, and keeps all WAL, when ours is dropped or gives its name to another.
//!
//! Invariant: the slot of a database that the stream has left is dropped on every host of the URL. Another cluster may follow
//! that database under its new name, so a slot that stands beyond where we left it is not ours.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_translate::pgoutput::Oid;
use freshet_translate::whereabouts::Whereabouts;
use freshet_types::{DatabaseId, Lsn};
use futures::future::join_all;
use postgres_protocol::escape::escape_literal;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use super::slot_names;
use crate::connection::{Connection, wal};
use crate::{FrontEnd, Result, Source, slot};

const PERIOD: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// Nearly every server has it.
const OTHER_DATABASE: &str = "postgres";

pub(crate) struct FormerDatabases {
    hosts: Vec<Server>,
    /// SQL for their slots' rows of `pg_replication_slots`.
    rows: String,
}

impl FormerDatabases {
    /// Brings `whereabouts` up to date. `passed` is how far the stream has come, unless it is in mid-copy, when the slot is ahead.
    pub async fn find(
        sql: &mut Connection,
        source: &Source,
        whereabouts: &mut Whereabouts,
        passed: Option<Lsn>,
    ) -> Result<Self> {
        let none = FormerDatabases { hosts: Vec::new(), rows: String::new() };
        let Whereabouts { database, former_databases, .. } = whereabouts;
        if !source.reads_wal() && database.is_none() && former_databases.is_empty() {
            return Ok(none);
        }
        let query = "SELECT json_build_array(oid::int8, ARRAY(SELECT oid::int8 FROM pg_database))
                     FROM pg_database WHERE datname = current_database()";
        let (ours, all): (Oid, Vec<Oid>) = sql.ask(query).await?;
        let left_at = if let Some(passed) = passed { passed } else { wal::inserted(sql).await? };
        let former = std::mem::replace(database, source.reads_wal().then_some(ours));
        former_databases.extend(former.map(|oid| (oid, left_at)));
        former_databases.retain(|oid, _| *oid != ours && all.contains(oid));
        if former_databases.is_empty() {
            return Ok(none);
        }

        let system: i64 = sql.ask("SELECT system_identifier FROM pg_control_system()").await?;
        let slots: Vec<_> = former_databases.iter().map(|(&oid, &at)| is_left_in_sql(source, oid, at)).collect();
        let rows = format!(
            "FROM pg_replication_slots
             WHERE (SELECT system_identifier FROM pg_control_system()) = {system} AND ({})",
            slots.join(" OR ")
        );
        Ok(FormerDatabases { hosts: source.server.hosts(), rows })
    }

    /// A host may be away, and our last sender may not have ended.
    pub async fn keep_dropping(&self) -> Infallible {
        let is_done = async |host: &Server| {
            let mut sql = Connection::for_sql(host).await?;
            drop_idle(&mut sql, host, &self.rows).await?;
            sql.ask::<bool>(&format!("SELECT to_json(NOT EXISTS (SELECT {}))", self.rows)).await
        };
        let persist = async |host: &Server| {
            while is_done(host).await.inspect_err(|why| debug!("cannot look for slots on {host}: {why}")) != Ok(true) {
                sleep(PERIOD).await;
            }
        };
        join_all(self.hosts.iter().map(persist)).await;
        std::future::pending().await
    }
}

/// While we cannot log in to our database, goes in by another. It drops the slot of one that is gone, and the slot that the
/// stream is `at`, by its database and position, if that holds too much.
pub(crate) async fn limit_from_outside(source: &Source, at: Option<(Oid, Lsn)>) {
    let is_over_limit = at.map_or("false".into(), |(oid, passed)| {
        format!("{} AND {} - restart_lsn > {}", is_left_in_sql(source, oid, passed), wal::FLUSHED, source.wal_bytes_max)
    });
    let rows = format!("FROM pg_replication_slots WHERE ({} OR {is_over_limit})", slot_names::is_orphan_in_sql(source));
    let visit = async |host: Server| {
        drop_idle(&mut Connection::for_sql(&host.clone().in_database(OTHER_DATABASE)).await?, &host, &rows).await
    };
    join_all(source.server.hosts().into_iter().map(|host| timeout(ANSWER_TIMEOUT, visit(host)))).await;
}

/// A logical slot goes with its database, whatever that is called now, and is dropped here if it holds too much. The stream has
/// come through one of this name as far as `passed`. One that somebody else has made since would stand further on.
pub(crate) async fn limit_logical_from_outside(source: &Source, name: &str, followed: DatabaseId, passed: Lsn) {
    let rows = format!(
        "FROM pg_replication_slots
         WHERE {} AND plugin = 'pgoutput' AND database <> {}
             AND confirmed_flush_lsn <= '{passed}' AND {} - restart_lsn > {}",
        slot_names::is_named_in_sql(source, FrontEnd::Pgoutput),
        escape_literal(name),
        wal::FLUSHED,
        source.wal_bytes_max
    );
    let visit = async |host: Server| {
        let mut sql = Connection::for_sql(&host.clone().in_database(OTHER_DATABASE)).await?;
        let system: i64 = sql.ask("SELECT system_identifier FROM pg_control_system()").await?;
        match slot::database_id(source, system as u64, name) == followed {
            true => drop_idle(&mut sql, &host, &rows).await,
            false => Ok(()),
        }
    };
    join_all(source.server.hosts().into_iter().map(|host| timeout(ANSWER_TIMEOUT, visit(host)))).await;
}

fn is_left_in_sql(source: &Source, database: Oid, at: Lsn) -> String {
    format!("({} AND coalesce(restart_lsn <= '{at}', true))", slot_names::is_physical_of_in_sql(source, database))
}

async fn drop_idle(sql: &mut Connection, host: &Server, rows: &str) -> Result<()> {
    let query = format!(
        "SELECT to_json(ARRAY(SELECT concat(slot_name, pg_drop_replication_slot(slot_name)) {rows} AND NOT active))"
    );
    for name in sql.ask::<Vec<String>>(&query).await? {
        info!("dropped the slot {name} on {host}, whose database can no longer be followed");
    }
    Ok(())
}
