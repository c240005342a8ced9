//! What becomes of the tables when the source is no longer the running server that we followed.

use freshet_types::Lsn;

use super::catalog::{Replicated, Rows, Transition};
use super::lineage::Loss;
use super::pgoutput::Oid;
use super::sequencer::Sequencer;
use super::tables::{Tables, table_mut};
use crate::Interruption;

/// The source has failed over, and has all the WAL that the stream has passed. But the catalog is read ahead of the
/// stream, so a change of schema that is still in transition may be one that it never got.
pub fn enter_timeline(log: &mut Sequencer) {
    forget_unproved_places(log);
    for oid in end_transitions_by(log, log.source_position().passed) {
        Tables::default().recopy(log, oid, "it was altered just before the source failed over".into());
    }
}

/// Returns the tables that are in transition.
fn end_transitions_by(log: &mut Sequencer, lsn: Lsn) -> Vec<Oid> {
    let in_transition = log.unsettled_tables().filter(|table| table.transition.is_some());
    let oids = Vec::from_iter(in_transition.map(|table| table.schema.oid));
    for &oid in &oids {
        if let Some(transition) = log.table_mut(oid).and_then(|table| table.transition.as_mut()) {
            transition.until = transition.until.min(lsn);
        }
    }
    oids
}

/// So it may be after a restart, which could have been a restore. No landmark covers such a change yet.
/// Whatever change the server has kept lies before `wal_end`, and a transition must not wait for more.
pub fn enter_restart(log: &mut Sequencer, wal_end: Lsn) {
    forget_unproved_places(log);
    end_transitions_by(log, wal_end);
    let is_altered = |table: &&Replicated| {
        let differs = |Transition { from, .. }: &Transition| from.as_ref().is_some_and(|from| *from != table.schema);
        (table.rows == Rows::Current || table.ranged_copy().is_some()) && table.transition.as_ref().is_some_and(differs)
    };
    let doubted: Vec<_> = log.catalog().tables.values().filter(is_altered).map(|table| table.schema.oid).collect();
    for oid in doubted {
        Tables::default().recopy(log, oid, "it was altered just before the source restarted".into());
    }
}

/// Forgets the places in the WAL at which this server may have other records.
fn forget_unproved_places(log: &mut Sequencer) {
    let covered = log.catalog().tables.values().filter(|table| table.images_covered.is_some());
    for oid in Vec::from_iter(covered.map(|table| table.schema.oid)) {
        table_mut(log, oid).images_covered = None;
    }
    log.lineage_mut().into_iter().for_each(|lineage| lineage.coming_landmarks.clear());
}

/// Replicas may show rows that the source does not have, so they must answer for no table until the next copy is whole.
/// Returns what is to be said of that.
pub fn disown_rows(log: &mut Sequencer, loss: Loss) -> Interruption {
    let (after, catalog) = (log.began_after(), log.catalog_mut());
    (catalog.is_whole, catalog.lineage, catalog.disowned_after) = (false, None, Some(after));
    for oid in Vec::from_iter(catalog.tables.keys().copied()) {
        if let Some(table) = catalog.tables.get_mut(&oid).filter(|table| table.schema.file.is_some()) {
            table.rows = Rows::Stale(loss.to_string());
        }
    }
    log.end_copy_of_all();
    log.restart_at(Lsn::ZERO);
    let advice = if loss == Loss::Commits { "; if it has failed over, see synchronized_standby_slots" } else { "" };
    Interruption::Recopy(format!("{loss}{advice}"))
}
