//! The copy of all tables, with which a slot begins. It travels as one large transaction, which fills new tables and
//! swaps them for the old ones. So replicas stage it as it comes, those that had tables go on answering from them
//! until its commit, an interrupted copy is simply aborted, and its rows lie below every change that follows.
//!
//! A table that cannot be read is left for [a copy of its own](super::table_copies), or set aside.

use std::collections::BTreeMap;

use freshet_net::status::CopyProgress;
use freshet_translate::judge::Precedent;
use freshet_translate::protections::KeptOff;
use freshet_translate::schema::TableSchema;
use freshet_translate::{Catalog, Replicated, Rows, Sequencer, report};
use freshet_types::settings::DatabaseSettings;
use freshet_types::{Lsn, Restart};
use futures::FutureExt;
use tracing::info;

use super::{Outlet, Phase, Session};
use crate::catalog;
use crate::catalog::poller::{CatalogPoller, Mailbox};
use crate::catalog::settings::SettingsWatch;
use crate::connection::Connection;
use crate::copy::new_slot::{self, NewSlot};
use crate::copy::{Copied, Copier, Failure, Target, connect_at};
use crate::history::{self, landmark};
use crate::slot::ownership::Witness;
use crate::slot::{Slot, SlotStart, claim};
use crate::{Interruption, Result, preflight, publication};

const READERS: usize = 4;

/// Returns the start of a new slot, which is where the sequencer then stands.
pub(super) async fn copy(
    session: &Session,
    slot: &mut Slot<'_>,
    log: &mut Sequencer,
    outlet: &mut Outlet,
    settings: &mut SettingsWatch,
) -> Result<Lsn> {
    let has_no_rows = log.catalog().is_before_first_copy();
    if has_no_rows {
        claim::show_first_copy(&mut slot.connection, &session.source, true).await?;
    }
    publication::recall(&mut slot.connection, &session.source, log.catalog().publication).await?;
    // First, so that the source keeps nothing for us while we wait for a person.
    slot.clear(session.witness).await?;
    let (source, is_first) = (&session.source, log.catalog().origin.is_none());
    let mut sql = Connection::for_sql(&source.server).await?;
    let tables = preflight::check_tables(&mut sql, source, &Precedent::of(log.catalog()), is_first).await?;
    let settings = outlet.meanwhile(log, settings.look(&mut sql, source)).await??;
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
    catalog.kept_off_before.merge(KeptOff::among(tables.values(), &catalog.choices));
    drop(tables);
    // From here on every node that has the stream shows whether a logical slot is ours, even if the copy is interrupted.
    log.commit_catalog();
    outlet.send(log).await?;
    let witness = Witness::of(&log.catalog().choices);
    // Its readings are not needed yet, but a table that loses its key must leave the publication at once.
    let unread = Mailbox::default();
    let poller = CatalogPoller::start(source, &Catalog { publication, ..Catalog::default() }, &unread).await?;
    unread.readings.lock().changes.clear();
    let copied = tokio::select! {
        copied = copy_tables(session, slot, log, outlet, settings) => copied,
        Err(interruption) = poller.run() => Err(interruption),
    };
    if let Err(Interruption::Setup(_)) = copied {
        slot.clear(witness).await?;
    }
    copied?;
    if has_no_rows {
        claim::show_first_copy(&mut slot.connection, &session.source, false).await?;
    }
    slot.drop_snapshot().await?;
    Ok(log.source_position().needed_from())
}

async fn copy_tables(
    Session { env, source, status, .. }: &Session,
    slot: &mut Slot<'_>,
    log: &mut Sequencer,
    outlet: &mut Outlet,
    settings: Option<DatabaseSettings>,
) -> Result<()> {
    *status.phase.lock() = Phase::AwaitingSnapshot;
    let NewSlot { start: SlotStart { lsn: start, restart, .. }, snapshot, awaited, holder } =
        outlet.meanwhile(log, new_slot::make(slot, source)).await??;
    let published: BTreeMap<_, _> = awaited.into_iter().map(|schema| (schema.oid, schema)).collect();
    let precedent = Precedent::of(log.catalog());
    let mut at_snapshot = connect_at(source, &snapshot).await?;
    let (schemas, overrides, rights) = catalog::schemas_and_overrides(&mut at_snapshot, source, &precedent).await?;
    drop(at_snapshot);
    let replicated = |schema: TableSchema| {
        let is_published = published.get(&schema.oid).is_some_and(|it| it.stays_published_until(&schema));
        let rows = if is_published && schema.can_stream() {
            Rows::Current
        } else if holder.is_some() {
            Rows::Stale("all tables could not be copied at once".into())
        } else {
            Rows::Stale("it has only now been published".into())
        };
        (schema.oid, Replicated::new(log.new_table_id(), schema, rows))
    };
    let mut tables: BTreeMap<_, _> = schemas.into_iter().map(replicated).collect();
    drop(published);
    let readable = tables.values().filter(|table| table.rows == Rows::Current && table.schema.file.is_some());
    let targets = readable.map(|table| Target::new(table.id, table.schema.clone())).collect();

    let mut copier = Copier::start(env, source, &snapshot, targets, READERS, status.budget.share_bytes);
    let (xid, mut progress) = (log.begin(), CopyProgress { copied_bytes: 0, total_bytes: 0 });
    loop {
        *status.phase.lock() = Phase::Copying(progress);
        match outlet.meanwhile(log, copier.next()).await?? {
            Copied::Measured(bytes) => {
                info!(tables = tables.len(), bytes, at = %start, "copying from the source");
                progress.total_bytes = bytes;
            }
            Copied::Rows(run) => log.add_run(xid, run),
            Copied::Piece(bytes) => progress.copied_bytes += bytes,
            Copied::Failed(oid, failure) => {
                let table = tables.get_mut(&oid).expect("only these are read");
                table.id = log.new_table_id();
                table.rows = match failure {
                    Failure::Altered(why) => Rows::Stale(format!("it changed during the last copy: {why}")),
                    Failure::Unfit(obstacle) => Rows::Unfit(obstacle),
                };
            }
            Copied::Done => break,
        }
        outlet.send_if_full(log).await?;
    }

    tables.values().for_each(report);
    let mut landmark = landmark::leave(&mut outlet.sql).await?;
    if landmark.fates.is_empty() {
        landmark.lsn = start;
    }
    let lineage = history::lineage(&mut outlet.sql, landmark).await?;
    let catalog = log.catalog_mut();
    (catalog.tables, catalog.is_whole, catalog.lineage) = (tables.into_iter().collect(), true, Some(lineage));
    catalog.kept_off_before.0.clear();
    // A replica that begins with this copy has none of them.
    catalog.mirror_pages.clear();
    *log.overrides_mut() = overrides;
    log.tell_rights(&rights, &rights.changed);
    log.mark_change();
    log.catalog_changes().into_iter().for_each(|run| log.add_run(xid, run));
    settings.inspect(|settings| log.add_settings(xid, settings));
    log.commit(xid);
    log.restart_at(start);
    restart.inspect(|&from| log.restart_from(Restart { from, recent_from: from, latest_old_xid: None }));
    info!("the copy is whole");
    outlet.send(log).await
}
