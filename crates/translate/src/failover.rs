//! What becomes of the tables when the source is no longer the running server that we followed.

use freshet_types::Lsn;

use super::catalog::{Replicated, Rows, Transition};
use super::lineage::Loss;
use super::sequencer::Sequencer;
use super::tables::Tables;
use crate::Interruption;

/// The source has failed over, and has all the WAL that the stream has passed. But the catalog is read ahead of the
/// stream, so a change of schema that is still in transition may be one that it never got.
pub fn enter_timeline(log: &mut Sequencer) {
    forget_coming_landmarks(log);
    let (passed, mut doubted) = (log.source_position().passed, Vec::new());
    for (&oid, table) in &mut log.catalog_mut().tables {
        if let Some(transition) = &mut table.transition {
            transition.until = transition.until.min(passed);
            doubted.push(oid);
        }
    }
    for oid in doubted {
        Tables::default().recopy(log, oid, "it was altered just before the source failed over".into());
    }
}

/// So it may be after a restart, which could have been a restore. No landmark covers such a change yet.
pub fn enter_restart(log: &mut Sequencer) {
    forget_coming_landmarks(log);
    let is_altered = |table: &&Replicated| {
        let differs = |Transition { from, .. }: &Transition| from.as_ref().is_some_and(|from| *from != table.schema);
        table.rows == Rows::Current && table.transition.as_ref().is_some_and(differs)
    };
    let doubted: Vec<_> = log.catalog().tables.values().filter(is_altered).map(|table| table.schema.oid).collect();
    for oid in doubted {
        Tables::default().recopy(log, oid, "it was altered just before the source restarted".into());
    }
}

fn forget_coming_landmarks(log: &mut Sequencer) {
    log.lineage_mut().into_iter().for_each(|lineage| lineage.coming_landmarks.clear());
}

/// Replicas may show rows that the source does not have, so they must answer for no table until the next copy is whole.
/// Returns what is to be said of that.
pub fn disown_rows(log: &mut Sequencer, loss: Loss) -> Interruption {
    let (after, catalog) = (log.began_after(), log.catalog_mut());
    (catalog.is_whole, catalog.lineage, catalog.disowned_after) = (false, None, Some(after));
    let with_rows = catalog.tables.values_mut().filter(|table| table.schema.file.is_some());
    with_rows.for_each(|table| table.rows = Rows::Stale(loss.to_string()));
    log.restart_at(Lsn::ZERO);
    let advice = if loss == Loss::Commits { "; if it has failed over, see synchronized_standby_slots" } else { "" };
    Interruption::Recopy(format!("{loss}{advice}"))
}
