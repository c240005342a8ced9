//! Staging that goes around the memtable: many runs are sorted into one file, which the engine adopts.
//!
//! An adopted file is durable at once, and the rows that account for its versions are not. So a transaction's
//! first file in a table lays claim to all of that table, and the claim is flushed before the file is adopted.

use std::collections::BTreeMap;

use freshet_types::change::positioned;
use freshet_types::{Fault, Lsn, Malformed, TableId, Xid};

use crate::engine::{Batch, SortedFile};
use crate::layout::{self, Origin, SYSTEM};
use crate::litter::Litter;
use crate::shared::Shared;

/// Changes of one large transaction, ready for [`Store::ingest`](crate::Store::ingest).
pub struct Sorted {
    file: SortedFile,
    end: Lsn,
    litter: BTreeMap<TableId, Litter>,
}

pub fn sort(shared: &Shared, xid: Xid, runs: Vec<(Lsn, Vec<u8>)>) -> Result<Sorted, Fault> {
    let bytes: usize = runs.iter().map(|(_, changes)| changes.len()).sum();
    let (mut batch, mut litter, mut end) = (Batch::with_capacity(bytes + bytes / 4), BTreeMap::new(), xid.0);
    for (start, changes) in runs {
        for change in positioned(start, &changes) {
            let (position, change) = change?;
            if change.table == SYSTEM {
                return Err(Malformed("a change names a reserved table").into());
            }
            litter.entry(change.table).or_insert_with(|| Litter::everywhere(xid.0)).add(&change, xid.0);
            layout::put_version(&mut batch, position, Origin::Staged(xid), &change);
        }
        end = end.max(start + changes.len() as u64);
    }
    Ok(Sorted { file: shared.engine.sort(batch)?, end, litter })
}

pub fn ingest(shared: &Shared, xid: Xid, all: Vec<Sorted>) -> Result<(), Fault> {
    let _pin = shared.visibility.readers.pin();
    let (mut files, mut holds, mut tables) = (Vec::new(), Vec::new(), Vec::new());
    for Sorted { file, end, litter } in all {
        tables.extend(litter.keys().map(|&table| (xid, table)));
        let Some(hold) = shared.ledger().admit(xid, end, litter)? else { return Ok(()) };
        shared.visibility.waterline.before_write(end);
        holds.push(hold);
        files.push(file);
    }
    if !tables.iter().all(|claim| shared.books.lock().flushed_claims.contains(claim)) {
        shared.flush()?;
        let books = &mut *shared.books.lock();
        books.flushed_claims.retain(|(xid, _)| books.accounts.contains_key(xid));
        books.flushed_claims.extend(tables);
    }
    shared.visibility.waterline.before_flush();
    shared.engine.ingest(files)
}
