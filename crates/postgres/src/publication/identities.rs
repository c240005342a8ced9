//! With `--set-replica-identity`, gives each chosen table that `pgoutput` could not follow a replica identity.
//! The statement is the remedy that `source check` prints.
//!
//! Invariant: nothing is altered without that flag, nor a table that has an identity by the time it is locked.
//! As for the publication, we lock one table at a time, and wait for it only briefly.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use super::lock_holders::{Evictions, Holder};
use super::{BRIEFLY, LOCKED, event_triggers, is_passing};
use crate::catalog::sql_name;
use crate::connection::{Connection, in_time};
use crate::{Result, Source};

/// A new table is left alone for this long, since its key may come in the next statement.
const GRACE: Duration = Duration::from_secs(2);
/// SQL for whether an index is the replica identity of a row of `pg_class`. A deferrable primary key is none.
const HAS_KEY: &str = "EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indimmediate AND indisvalid
                                   AND (indisreplident OR indisprimary AND relreplident = 'd'))";

/// How the reason begins if the table has a key, but replicas cannot tell its rows apart by that.
const UNFIT_KEY: &str = "its key has a type such as";

/// The statement that mends an obstacle, if that is the lack of a replica identity.
pub fn identity_statement(obstacle: &Obstacle) -> Option<&str> {
    const REASONS: [&str; 3] = ["it has no replica identity", "it does not log its primary key", UNFIT_KEY];
    obstacle.remedy.strip_prefix("run ").filter(|_| REASONS.iter().any(|reason| obstacle.reason.starts_with(reason)))
}

/// How one table is to get its identity.
#[derive(PartialEq)]
struct Remedy {
    /// The table's, as SQL spells it.
    name: String,
    statement: String,
    has_unfit_key: bool,
}

type Remedies = BTreeMap<Oid, Remedy>;

/// Whether `--set-replica-identity` would mend the table.
pub(crate) fn is_mendable(table: &TableSchema) -> bool {
    table.is_owned && table.obstacle.as_ref().and_then(identity_statement).is_some()
}

fn remedies<'a>(source: &Source, tables: impl IntoIterator<Item = &'a TableSchema>) -> Remedies {
    let remedy = |table: &TableSchema| {
        let statement = identity_statement(table.obstacle.as_ref()?)?.to_owned();
        let has_unfit_key = table.obstacle.as_ref()?.reason.starts_with(UNFIT_KEY);
        Some((table.oid, Remedy { name: sql_name(table), statement, has_unfit_key }))
    };
    tables.into_iter().filter(|table| source.sets_replica_identity && is_mendable(table)).filter_map(remedy).collect()
}

/// Tries each of these tables once, before a copy of them all. Returns whether any had to be tried.
pub(crate) async fn give(sql: &mut Connection, source: &Source, tables: &[TableSchema]) -> Result<bool> {
    let remedies = remedies(source, tables);
    apply(sql, &remedies).await.map(|_| !remedies.is_empty())
}

/// Looks after the tables that come later, or were locked. It has a connection only while there are any.
pub(super) async fn maintain(source: &Source, mut tables: watch::Receiver<BTreeMap<Oid, TableSchema>>) -> Infallible {
    let mut evictions = Evictions::default();
    while source.sets_replica_identity && tables.wait_for(|it| !remedies(source, it.values()).is_empty()).await.is_ok()
    {
        let earlier = remedies(source, tables.borrow().values());
        tokio::select! {
            () = sleep(GRACE) => {}
            Some(()) = evictions.ended() => {}
        }
        let mut due = remedies(source, tables.borrow().values());
        due.retain(|oid, remedy| earlier.get(oid) == Some(remedy));
        if let Err(why) = round(source, &due, &mut evictions).await {
            debug!("replica identities must wait: {why}");
        }
    }
    std::future::pending().await
}

async fn round(source: &Source, due: &Remedies, evictions: &mut Evictions) -> Result<()> {
    let mut sql = Connection::for_sql(&source.server).await?;
    let locked = apply(&mut sql, due).await?;
    for (table, holder) in Holder::of(&mut sql, locked.into_iter()).await? {
        if holder.is_autovacuum {
            evictions.start(source, table, &due[&table].name);
        }
    }
    sql.close().await;
    Ok(())
}

/// Returns the tables that were locked.
async fn apply(sql: &mut Connection, remedies: &Remedies) -> Result<Vec<Oid>> {
    let mut locked = Vec::new();
    for (&table, Remedy { name, statement, has_unfit_key }) in remedies {
        let guard = format!(
            "{BRIEFLY}; LOCK TABLE ONLY {name};
             SELECT 1 / count(*) FROM pg_class
             WHERE oid = {table} AND oid = {}::regclass AND relreplident <> 'f' AND ({has_unfit_key} OR NOT {HAS_KEY})",
            sql.spelling().await?.literal(name)
        );
        match in_time(event_triggers::attempt(sql, &guard, statement, "")).await? {
            None => info!("ran {statement}, as --set-replica-identity allows"),
            Some(refusal) if LOCKED.contains(&&*refusal.code) => locked.push(table),
            Some(refusal) if is_passing(&refusal) => {}
            Some(refusal) => warn!("cannot run {statement}: {}", refusal.message),
        }
    }
    Ok(locked)
}
