//! Makes the runs of one segment, from that segment alone.
//!
//! A sealed segment is named first and indexed afterwards, since a commit may be waiting for it. A
//! fold's is indexed first, since nobody waits for that, and probes would otherwise have to scan it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_segments::Version;
use freshet_types::index::Interruptible;
use freshet_types::{Fault, TableId};

use crate::indexes::{IndexList, Inputs, KeptIndex};
use crate::segments::Piece;
use crate::shared::Shared;
use crate::transactions::TransactionStatus;

/// How often a probe that waits for its turn to make a run looks at its interrupt.
const TURN_POLL: Duration = Duration::from_millis(10);

/// Indexes one of the table's segments that lack a run. Returns whether there was one.
pub fn step(shared: &Shared, table: TableId) -> Result<bool, Fault> {
    let Shared { indexes, engine, visibility, .. } = shared;
    let Some(of_table) = indexes.table(table) else { return Ok(false) };
    // Under this lock, a segment that another thread has just finished is no longer lacking.
    let mut building = of_table.building.lock();
    let (set, transactions) = (engine.manifest.set(), visibility.transactions.load());
    let is_shown = |number: &u64| set.get(*number).is_some_and(|piece| piece.committed_by(&transactions).is_some());
    let mut lacking = BTreeMap::<u64, Vec<Arc<KeptIndex>>>::new();
    // The indexes that queries are waiting for go first, though their segments are then read twice.
    let (probed, idle): (Vec<_>, _) = of_table.kept().into_iter().partition(|kept| indexes.is_in_use(kept));
    let is_lacking = |kept: &Arc<KeptIndex>| {
        kept.coverage(table, &set).lacking.iter().any(|it| is_shown(it) && !building.contains(it))
    };
    let all = if probed.iter().any(is_lacking) { probed } else { [probed, idle].concat() };
    for kept in all {
        for &number in kept.coverage(table, &set).lacking.iter().filter(|number| !building.contains(number)) {
            lacking.entry(number).or_default().push(kept.clone());
        }
    }
    let status = |piece: &Piece| piece.summary().staged_by.and_then(|xid| transactions.get(xid)).map(|it| it.status);
    let pieces = lacking.keys().filter_map(|&number| set.get(number));
    let wanted = pieces.filter(|piece| !matches!(status(piece), Some(TransactionStatus::Aborted(_))));
    // Segments that show already go first.
    let Some(piece) = wanted.min_by_key(|piece| !is_shown(&piece.number)).cloned() else {
        return Ok(false);
    };
    building.insert(piece.number);
    drop((building, set));
    if lacking.len() > 1 {
        indexes.for_runs.push(table);
    }
    let outcome = index_from_file(shared, &piece, &lacking[&piece.number], &());
    of_table.building.lock().remove(&piece.number);
    indexes.for_merges.push(table);
    engine.manifest.damage.note(outcome).map(|()| true)
}

/// Makes one run on the thread of a probe that would otherwise scan the segment. That costs it little
/// more, and every other probe less. One probe does so at a time, which bounds the memory. An interrupt
/// ends the work, or the wait for its turn.
pub fn index_for_probe(
    shared: &Shared,
    piece: &Piece,
    kept: &Arc<KeptIndex>,
    interrupt: &dyn Interruptible,
) -> Result<(), Fault> {
    let may_write = loop {
        match shared.indexes.may_probes_write.try_lock_for(TURN_POLL) {
            Some(may_write) => break may_write,
            None if interrupt.is_interrupted() => return Err(Fault::Stopping),
            None => {}
        }
    };
    if !*may_write {
        return Err(Fault::Stopping);
    }
    if kept.has_run_of(piece.number) {
        Ok(())
    } else {
        index_from_file(shared, piece, std::slice::from_ref(kept), interrupt)
    }
}

fn index_from_file(
    shared: &Shared,
    piece: &Piece,
    kept: &[Arc<KeptIndex>],
    interrupt: &dyn Interruptible,
) -> Result<(), Fault> {
    shared.engine.manifest.env.room.check_to_spare()?;
    let (list, mut inputs, mut cursor) = (list_of(kept), Inputs::default(), piece.segment.cursor());
    // Even the versions before `piece.from` are indexed: after a crash they may count again.
    cursor.seek(&[])?;
    while let Some((number, op)) = cursor.number().zip(cursor.head().map(|head| head.op)) {
        inputs.push(&list, number, op, cursor.row()?);
        cursor.step()?;
    }
    shared.indexes.write_runs(piece, kept, &inputs, interrupt)
}

/// Indexes a segment that has been written from `versions`, and is yet to be named. If that fails,
/// the segment is indexed later, as a sealed one is.
pub fn index_ahead(shared: &Shared, piece: &Piece, versions: &[Version]) {
    let has_room = |_: &_| shared.engine.manifest.env.room.check_to_spare().is_ok();
    let Some(kept) = shared.indexes.table(piece.table).map(|table| table.kept()).filter(has_room) else { return };
    let (list, mut inputs) = (list_of(&kept), Inputs::default());
    versions.iter().zip(0..).for_each(|(version, number)| inputs.push(&list, number, version.head.op, version.row));
    _ = shared.indexes.write_runs(piece, &kept, &inputs, &());
}

fn list_of(kept: &[Arc<KeptIndex>]) -> IndexList {
    IndexList::new(kept.iter().map(|kept| kept.index.clone()).collect())
}
