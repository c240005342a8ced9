//! A cap on the WAL that our slot holds on the source. A full disk there stops the application, while a lost slot
//! costs only a fresh copy. Only a running decoder can enforce this; `max_slot_wal_keep_size` covers one that is down.

use freshet_translate::lineage::Lineage;
use freshet_types::DatabaseId;
use tracing::{error, warn};

use super::ownership::{self, Witness};
use super::traces::{self, Traces};
use super::{Slot, slot_names};
use crate::connection::{Connection, hosts, in_time, wal};
use crate::history::{landmark, upgraded};
use crate::{FrontEnd, Interruption, Result, Source, publication, slot};

/// Ends a session whose slot holds too much, so that the slot can be dropped.
pub(crate) fn check(source: &Source, retained_bytes: u64) -> Result<()> {
    match retained_bytes <= source.wal_bytes_max {
        true => Ok(()),
        false => Err(Interruption::Reconnect("our slot holds more WAL than --max-source-wal allows".into())),
    }
}

/// Drops the slot if it holds too much. One that another decoder is using, or that is not ours, is left alone.
/// `measured` is told how much it holds, since no session may be measuring that.
pub(crate) async fn enforce(
    source: &Source,
    database: DatabaseId,
    lineage: Option<&Lineage>,
    witness: Witness,
    measured: impl Fn(u64),
) -> Result<()> {
    let source = hosts::choose_host(source).await?;
    let retained = format!(
        "SELECT greatest({} - restart_lsn, 0) FROM pg_replication_slots
         WHERE {} AND coalesce(database = current_database(), true)",
        wal::FLUSHED,
        slot_names::is_named_in_sql(&source, source.front_end())
    );
    let mut slot = match in_time(Slot::claim(&source)).await {
        Ok(slot) => slot,
        // An ordinary login may still work, as when no sender is free.
        Err(why) => Slot::unclaimed(&source).await?.ok_or(why)?,
    };
    let retained_bytes = slot.connection.ask::<Option<u64>>(&retained).await?.unwrap_or(0);
    measured(retained_bytes);
    if retained_bytes > source.wal_bytes_max
        && (slot.database == database
            || was_carried(&mut slot.connection, &source, database, lineage.filter(|_| witness == Witness::Stream))
                .await?)
    {
        let traces = Traces::find(&mut slot.connection, &source, None).await?;
        // Or a decoder that waits to hear what has been kept off would take its next start for a first one.
        let has_trace = traces.keeps_more_off && traces::leave_one(&mut slot.connection, &source).await.is_ok();
        slot.clear_with(witness, (!has_trace).then_some(FrontEnd::Wal)).await?;
        measured(0);
        // No slot may have been free before.
        if traces.keeps_more_off
            && !has_trace
            && let Err(why) = traces::leave_one(&mut slot.connection, &source).await
        {
            warn!("the source no longer shows that something is kept off the replicas: {why}");
        }
        error!(
            "dropped the slot, which held {} MB of WAL on the source, and so all tables must be copied afresh; \
             if the source has room for more, raise --max-source-wal",
            retained_bytes / 1_000_000
        );
    }
    Ok(())
}

/// Whether our slot has come to this server from the one that we have followed, as by `pg_upgrade`, and no decoder has read it here.
async fn was_carried(
    sql: &mut Connection,
    source: &Source,
    followed: DatabaseId,
    lineage: Option<&Lineage>,
) -> Result<bool> {
    if let Some(lineage) = lineage.filter(|_| source.is_given_publication() && !source.reads_wal()) {
        // An upgrade keeps the oid, and the fates of transactions.
        let is_of_ours = format!(
            "datoid = {} AND NOT EXISTS (SELECT FROM pg_publication WHERE {})",
            lineage.database,
            publication::is_ours_in_sql(source)
        );
        let slot = format!("{} AND {is_of_ours}", ownership::is_named_in_sql(source));
        return Ok(upgraded::is_untouched(sql, source, &slot).await?
            && landmark::look_for(sql, &lineage.landmark).await? == Some(true));
    }
    let name: String = sql.ask("SELECT to_json(current_database())").await?;
    let systems = publication::last_servers(sql, source).await?;
    Ok(systems.into_iter().any(|system| slot::database_id(source, system, &name) == followed))
}
