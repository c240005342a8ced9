//! Gives a session's catalog the present flags.
//!
//! Invariant: no frame saves an exclusion without the tables and columns that it names. A decoder may end after any
//! frame, and a rename before the next start would then escape the exclusion.

use freshet_translate::judge::Precedent;
use freshet_translate::protections::{KeptOff, kept_off_among};
use freshet_translate::{Catalog, Sequencer};

use crate::catalog::unseen_names;
use crate::connection::Connection;
use crate::{Result, Source, catalog};

/// Prepares a session that will read the catalog with SQL, and so miss the names that tables have had since the last.
/// Call this before its first judgement, and before it takes up other flags.
pub(super) async fn forgo_checkpoints(sql: &mut Connection, source: &Source, log: &mut Sequencer) -> Result<()> {
    unseen_names::keep_off(sql, source, log.catalog()).await?;
    source.seen.excluded_tables.save_in(&mut log.catalog_mut().kept_off_before);
    log.void_checkpoints();
    Ok(())
}

/// Call this before the session's first frame. `inherited` has been kept off by a stream that this decoder lacks.
pub(super) async fn take_up_flags(
    sql: &mut Connection,
    source: &Source,
    known: &mut Catalog,
    inherited: KeptOff,
) -> Result<()> {
    let choices = source.choices();
    let has_new_columns = !choices.excluded_columns.is_subset(&known.choices.excluded_columns);
    known.choices.take_up(choices);
    known.kept_off_before.merge(inherited);
    // A first copy lists its tables before it sends a frame.
    if has_new_columns && known.origin.is_some() {
        let tables = catalog::schemas_keeping_off(sql, source, &Precedent::of(known)).await?;
        let mut named = kept_off_among(tables.iter(), &known.choices);
        named.0.retain(|_, name| !name.is_empty());
        known.kept_off_before.merge(named);
    }
    source.seen.excluded_tables.save_in(&mut known.kept_off_before);
    Ok(())
}

/// Has the next frame save which tables are excluded, and how far the judges have looked for those.
pub(super) fn save_judgements(source: &Source, log: &mut Sequencer) {
    let excluded = &source.seen.excluded_tables;
    // In this order, so that no table counts as judged before its exclusion is saved.
    let newest = log.catalog().choices.publication.as_ref().and_then(|_| excluded.newest_judged());
    if excluded.has_news() {
        excluded.save_in(&mut log.catalog_mut().kept_off_before);
    }
    if log.catalog().lineage.as_ref().is_some_and(|lineage| lineage.newest_judged < newest) {
        log.lineage_mut().into_iter().for_each(|lineage| lineage.newest_judged = newest);
    }
}
