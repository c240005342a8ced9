//! Begins a stream, or begins it afresh: makes the publication and the slot, and lists the tables. It reads no row. Every
//! table then awaits [its copy](super::table_copies), which runs beside the stream.

use std::convert::Infallible;
use std::pin::pin;

use freshet_env::Priority;
use freshet_translate::judge::Precedent;
use freshet_translate::pgoutput::Oid;
use freshet_translate::protections::kept_off_among;
use freshet_translate::{Catalog, Sequencer};
use freshet_types::Restart;
use freshet_types::settings::DatabaseSettings;
use futures::FutureExt;
use futures::future::maybe_done;
use tokio::sync::oneshot;
use tracing::info;

use super::{Outlet, Phase, Session};
use crate::catalog;
use crate::catalog::poller::{CatalogPoller, Mailbox, PollerConnection};
use crate::catalog::settings::SettingsWatch;
use crate::connection::Connection;
use crate::copy::new_slot::{self, NEXT_XID};
use crate::history::{self, landmark};
use crate::slot::ownership::Witness;
use crate::slot::{Slot, claim};
use crate::{Interruption, Result, Source, preflight, publication};

/// Leaves the sequencer at the start of a new slot, and returns a connection for the stream's poller.
///
/// Steps that need not wait for each other run side by side, since the source may be far away.
pub(super) async fn begin(
    session: &Session,
    slot: &mut Slot<'_>,
    log: &mut Sequencer,
    outlet: &mut Outlet,
    settings: &mut SettingsWatch,
) -> Result<PollerConnection> {
    let has_no_rows = log.catalog().is_before_first_copy();
    if has_no_rows {
        claim::show_first_copy(&mut slot.connection, &session.source, true).await?;
    }
    let (source, is_first) = (&session.source, log.catalog().origin.is_none());
    publication::recall(&mut slot.connection, source, log.catalog().publication).await?;
    if log.catalog().lineage.is_none() && log.catalog().disowned_after.is_some() {
        // A source that has lost commits gives their oids out again.
        source.seen.excluded_tables.retain(|_| false);
    }
    let precedent = Precedent::of(log.catalog());
    let checking = async {
        // First, so that the source keeps nothing for us while we wait for a person.
        let (cleared, sql) = tokio::join!(slot.clear(session.witness), Connection::for_sql(&source.server));
        let mut sql = cleared.and(sql)?;
        preflight::check_tables(&mut sql, source, &precedent, is_first).await.map(|tables| (sql, tables))
    };
    let reading_settings = async { settings.look(&mut Connection::for_sql(&source.server).await?, source).await };
    let mut reading_settings = pin!(maybe_done(reading_settings));
    let (mut sql, tables) = tokio::select! {
        checked = checking => checked?,
        never = reading_settings.as_mut().then(|()| std::future::pending()) => never,
    };
    drop(precedent);
    // The next frame saves the flags. Without what they name now, a rename before the next start would escape them.
    let kept_off = &mut log.catalog_mut().kept_off_before;
    kept_off.merge(kept_off_among(tables.iter(), &source.choices()));
    source.seen.excluded_tables.save_in(kept_off);
    outlet.meanwhile(log, reading_settings.as_mut()).await?;
    let settings = reading_settings.take_output().expect("they have been read")?;
    let tables = tables.into_iter().map(|table| (table.oid, table)).collect();
    if is_first && source.choices().digest().is_some() {
        // A start that finds the publication, and no stream on its disk, must take that disk for a new one.
        outlet.send(log).await?;
        let mut durable = session.durable.clone();
        outlet.meanwhile(log, durable.wait_for(|it| it.timeline == slot.timeline).map(drop)).await?;
    }
    outlet.meanwhile(log, publication::create(&mut sql, source, &tables)).await??;
    let publication = publication::oid(&mut sql, source).await?;
    drop(sql);

    let origin = Some(log.position());
    let catalog = log.catalog_mut();
    (catalog.origin, catalog.is_whole, catalog.publication) = (origin, false, publication);
    catalog.choices = source.choices();
    drop(tables);
    // From here on every node that has the stream shows whether a logical slot is ours, even if the copy is interrupted.
    log.commit_catalog();
    outlet.send(log).await?;
    let witness = Witness::of(&log.catalog().choices);
    let (fail, failed) = oneshot::channel();
    let polled = source.clone();
    // It has a thread of its own, since either reading of a large catalog would leave the other's answer unread for too long.
    let poller = session.env.spawn("first poller", Priority::Normal, async move {
        let Err(interruption) = poll_unread(&polled, publication).await;
        let _ = fail.send(interruption);
        Ok(())
    });
    let making = async {
        let begun = tokio::select! {
            begun = make_slot(session, slot, log, outlet, settings) => begun,
            Ok(interruption) = failed => Err(interruption),
        };
        poller.stop().await;
        begun
    };
    let (begun, next_connection) = tokio::join!(making, PollerConnection::open(source, publication));
    if let Err(Interruption::Setup(_)) = begun {
        slot.clear(witness).await?;
    }
    begun?;
    if has_no_rows {
        claim::show_first_copy(&mut slot.connection, &session.source, false).await?;
    }
    next_connection
}

/// No reading is needed yet, but a table that loses its key must leave the publication at once.
async fn poll_unread(source: &Source, publication: Oid) -> Result<Infallible> {
    let (connection, unread) = (PollerConnection::open(source, publication).await?, Mailbox::default());
    let poller =
        CatalogPoller::start(source, connection, &Catalog { publication, ..Catalog::default() }, &unread).await?;
    unread.readings.lock().changes.clear();
    poller.run().await
}

async fn make_slot(
    Session { source, status, .. }: &Session,
    slot: &mut Slot<'_>,
    log: &mut Sequencer,
    outlet: &mut Outlet,
    settings: Option<DatabaseSettings>,
) -> Result<()> {
    *status.phase.lock() = Phase::AwaitingSlot;
    let first_xid = if source.reads_wal() { None } else { Some(outlet.sql.ask(NEXT_XID).await?) };
    let start = outlet.meanwhile(log, new_slot::make(slot, source)).await??;
    let (mut sql, precedent) = (Connection::for_sql(&source.server).await?, Precedent::of(log.catalog()));
    let first_whole_xid = if source.reads_wal() { Some(sql.ask(NEXT_XID).await?) } else { None };
    catalog::begin(&mut sql).await?;
    let (schemas, overrides, rights) = catalog::schemas_and_overrides(&mut sql, source, &precedent).await?;
    let making = match first_xid {
        Some(first) => Some(new_slot::look_back(&mut sql, source, log.catalog().publication, first).await?),
        None => None,
    };
    drop(sql);
    let mut landmark = landmark::leave(&mut outlet.sql).await?;
    if landmark.fates.is_empty() {
        landmark.lsn = start;
    }
    let lineage = history::lineage(&mut outlet.sql, landmark).await?;

    info!(tables = schemas.len(), at = %start, "copying from the source");
    log.begin_copy_of_all(schemas);
    making.inspect(|making| making.note(log));
    let catalog = log.catalog_mut();
    (catalog.is_whole, catalog.lineage, catalog.first_whole_xid) = (true, Some(lineage), first_whole_xid);
    catalog.kept_off_before.forget_columns();
    source.seen.excluded_tables.save_in(&mut catalog.kept_off_before);
    // A replica that begins with this copy has none of them.
    catalog.mirror_pages = Default::default();
    *log.overrides_mut() = overrides;
    log.tell_rights(&rights, &rights.changed);
    log.mark_change();
    settings.iter().for_each(|settings| _ = log.learn_orders(&settings.collations));
    let xid = log.begin();
    log.catalog_changes().into_iter().for_each(|run| log.add_run(xid, run));
    settings.inspect(|settings| log.add_settings(xid, settings));
    log.commit(xid);
    log.restart_at(start);
    if source.reads_wal() {
        log.restart_from(Restart { from: start, recent_from: start, latest_old_xid: None });
    }
    outlet.send(log).await
}
