//! A copy travels as one large transaction, which fills new tables and swaps them for the old ones. So
//! replicas stage it as it comes, those that had tables go on answering from them until its commit, an
//! interrupted copy is simply aborted, and its rows lie below every change that follows.

use freshet_net::status::CopyProgress;
use freshet_types::{Lsn, Run};
use tracing::info;

use super::{Outlet, Phase, Session};
use crate::source::copy::{Copied, Copier, connect_at};
use crate::source::slot::Slot;
use crate::source::{Connection, catalog, preflight};
use crate::translate::schema::TableSchema;
use crate::translate::{Replicated, Sequencer};
use crate::{Interruption, Result};

/// Returns the start of a new slot, which is where the sequencer then stands.
pub(super) async fn copy(
    session: &Session,
    slot: &mut Slot<'_>,
    log: &mut Sequencer,
    outlet: &mut Outlet,
) -> Result<Lsn> {
    // First, so that the source keeps nothing for us while we wait for a person.
    slot.clear().await?;
    let mut sql = Connection::for_sql(&session.source.server).await?;
    let tables = preflight::check_tables(&mut sql, &session.source, log.catalog().origin.is_none()).await?;

    let origin = Some(log.position());
    let catalog = log.catalog_mut();
    (catalog.origin, catalog.timeline) = (origin, None);
    let copied = copy_tables(session, slot, &tables, log, outlet).await;
    if let Err(Interruption::Setup(_)) = copied {
        slot.clear().await?;
    }
    copied.map(|()| log.source_position().passed)
}

async fn copy_tables(
    Session { env, source, status, .. }: &Session,
    slot: &mut Slot<'_>,
    published: &[TableSchema],
    log: &mut Sequencer,
    outlet: &mut Outlet,
) -> Result<()> {
    *status.phase.lock() = Phase::AwaitingSnapshot;
    let (start, snapshot) = outlet.meanwhile(log, slot.create(published)).await??;
    let oids: Vec<_> = published.iter().map(|table| table.oid).collect();
    let schemas = catalog::schemas(&mut connect_at(source, &snapshot).await?, source, &oids).await?;
    if !schemas.iter().all(TableSchema::is_keyed) {
        return Err(Interruption::Recopy("a table lost its key as the copy began".into()));
    }
    let tables: Vec<_> =
        schemas.into_iter().map(|definition| Replicated::new(log.new_table_id(), definition)).collect();

    let mut copy = outlet.meanwhile(log, Copier::start(env, source, &snapshot, &tables)).await??;
    let (xid, mut progress) = (log.begin(), CopyProgress { copied_bytes: 0, total_bytes: copy.total_bytes });
    info!(tables = tables.len(), bytes = copy.total_bytes, at = %start, "copying from the source");
    *status.phase.lock() = Phase::Copying(progress);
    while let Some(copied) = outlet.meanwhile(log, copy.next()).await?? {
        match copied {
            Copied::Rows(run) => drop(log.add_run(xid, run)),
            Copied::Piece(bytes) => progress.copied_bytes += bytes,
        }
        *status.phase.lock() = Phase::Copying(progress);
        outlet.send_if_full(log).await?;
    }

    // The readers named columns as the snapshot did, and got whatever had those names by then.
    let now = catalog::schemas(&mut outlet.sql, source, &oids).await?;
    for Replicated { definition, .. } in &tables {
        definition.check_successor(now.iter().find(|now| now.oid == definition.oid))?;
    }
    let swap = log.catalog_mut().replace_tables(tables, slot.timeline);
    for changes in swap {
        log.add_run(xid, Run::pack(&changes)?);
    }
    log.commit(xid);
    log.restart_at(start);
    info!("the copy is whole");
    outlet.send(log).await
}
