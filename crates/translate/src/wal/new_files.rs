//! A table that is new, or has another file, would be copied. But if the WAL has all that was ever put in its file, then
//! those are its rows, whatever came before. That covers `TRUNCATE`, a new partition, and the rewrite of a small table.
//!
//! Which table a file belongs to is known only once its creator has committed. One that has written more than its buffer
//! holds has been streamed by then, those rows have been skipped as those of an unknown table, and the table is copied after all.

use freshet_pgwal::event::oids;
use rustc_hash::FxHashMap;

use super::buffer::{Buffer, Kind};
use super::open::Open;
use crate::catalog::{Alterations, Replicated, Rows};
use crate::pgoutput::{Oid, SourceXid};
use crate::tables::table_mut;
use crate::{Catalog, Sequencer};

/// What a transaction has put in a file that it has created.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Contents {
    Nothing,
    Inserts,
    Changes,
    /// Whole pages, or rows that a truncation has removed in place.
    Unknown,
}

/// For a transaction that is committing, before its buffer is translated.
pub(super) fn spare_copies(xid: SourceXid, transaction: &mut Open, altered: &[Oid], log: &mut Sequencer) {
    let Open { buffer, subxids, updated_without_key, .. } = transaction;
    let (created, is_its) =
        (created_files(buffer, log.catalog()), |writer| writer == xid || subxids.contains(writer) == Ok(true));
    for &oid in altered {
        let Some(table @ Replicated { schema, rows: Rows::Stale(_), transition: Some(transition), .. }) =
            log.catalog().tables.get(&oid)
        else {
            continue;
        };
        // The schema may be from later. It reads any row of the file, but its key must have held for them too.
        let has_kept_key = (transition.from.as_ref()).is_some_and(|from| {
            from.can_stream()
                && from.is_keyed_by_place() == schema.is_keyed_by_place()
                && (&from.key, from.key_oid) == (&schema.key, schema.key_oid)
        });
        let key_altered_by = schema.storage.iter().map(|it| it.key_altered_by).filter(|_| !schema.key.is_empty());
        let has_made_key = transition.from.is_none() && key_altered_by.chain([schema.altered_by]).all(is_its);
        let is_whole = match schema.place().and_then(|place| created.get(&place)) {
            Some(Contents::Nothing | Contents::Inserts) => {
                has_kept_key || has_made_key && log.catalog().has_free_name(table)
            }
            Some(Contents::Changes) => has_kept_key,
            Some(Contents::Unknown) | None => false,
        };
        // It has had a new id since its file changed, and no copy begins during a transition.
        if is_whole && schema.can_stream() && !transition.is_drop {
            let Replicated { schema, rows, transition, .. } = table_mut(log, oid);
            *rows = Rows::Current;
            let transition = transition.as_mut().expect("it was found in one");
            transition.from.get_or_insert_with(|| schema.clone());
            // What was done to its earlier rows no longer matters.
            transition.alterations = Alterations::NoneYet;
            updated_without_key.remove(&oid);
        }
    }
}

/// By tablespace and number.
fn created_files(buffer: &Buffer, catalog: &Catalog) -> FxHashMap<(Oid, u32), Contents> {
    let mut created = FxHashMap::default();
    for change in buffer.iter() {
        let place = (change.file.tablespace, change.file.number);
        let written = match change.kind {
            Kind::Creation => {
                created.insert(place, Contents::Nothing);
                continue;
            }
            Kind::Truncation => {
                for place in oids(change.new.0).filter_map(|oid| catalog.tables.get(&oid)?.schema.place()) {
                    created
                        .get_mut(&place)
                        .filter(|it| **it != Contents::Nothing)
                        .into_iter()
                        .for_each(|it| *it = Contents::Unknown);
                }
                continue;
            }
            Kind::Insert | Kind::InsertOfBatch | Kind::Chunk | Kind::Withdrawal => Contents::Inserts,
            Kind::Update | Kind::HeapOnlyUpdate | Kind::Delete => Contents::Changes,
            Kind::Pages | Kind::Unreadable => Contents::Unknown,
        };
        created.entry(place).and_modify(|contents| *contents = written.max(*contents));
    }
    created
}
