//! How tables are filled beside the stream. A copy gives its table a new id, and then arrives in
//! *pieces*. Each is a large transaction, which commits once the stream has passed all that its
//! snapshot can have seen. Copied rows rank below streamed ones.
//!
//! | A table is copied | if | The stream brings | After a fault |
//! |---|---|---|---|
//! | in [ranges](ranged) | it is large | every change | it goes on |
//! | under one snapshot, often with others | it is small, its rows are counted, or ranges have failed | what that does not see | it begins again |
//!
//! The first copy and a fresh copy are [just that, for every table](all).

mod all;
mod background;
mod counts;
mod filling;
mod ranged;

pub use counts::Counts;
pub use filling::Filling;
use freshet_types::wire::Cursor;
use freshet_types::{Change, Op, Run, TableId, Xid, copy};
pub use ranged::{Extent, Lack, Measure, RangedCopy};

use crate::pgoutput::Oid;
use crate::sequencer::{Sequencer, pack};
use crate::transaction::{TableEvent, Transaction};

/// The transaction that carries one piece's rows. It begins with the first of them.
pub struct CopiedRows {
    tables: Vec<TableId>,
    xid: Option<Xid>,
}

impl CopiedRows {
    /// For rows of these tables.
    pub fn new(tables: Vec<TableId>) -> CopiedRows {
        CopiedRows { tables, xid: None }
    }

    /// Sends rows for replicas to stage.
    pub fn add(&mut self, log: &mut Sequencer, run: Run) {
        let xid = self.xid.unwrap_or_else(|| {
            let spacings = self.tables.iter().map(|&table| copy::range_spacing(table, log.position()));
            log.skip(spacings.max().map_or(0, |spacing| spacing - 1));
            let xid = log.begin();
            log.commit_small(self.for_each_table(copy::begin_range, xid));
            xid
        });
        log.add_run(*self.xid.insert(xid), run);
    }

    /// Commits the rows. The progress that they make must be noted in the same frame.
    pub fn commit(self, log: &mut Sequencer) {
        if let Some(xid) = self.xid {
            log.add_run(xid, pack(&self.for_each_table(copy::end_range, xid)));
            log.commit(xid);
        }
    }

    /// Has replicas drop what they have staged.
    pub fn abort(self, log: &mut Sequencer) {
        if let Some(xid) = self.xid {
            log.abort(xid);
            log.commit_small(self.for_each_table(copy::end_range, xid));
        }
    }

    fn for_each_table(&self, change: fn(TableId, Xid) -> Vec<u8>, xid: Xid) -> Vec<u8> {
        self.tables.iter().flat_map(|&table| change(table, xid)).collect()
    }
}

impl Transaction {
    /// Looks at the row that has just been encoded at `start` of its pending changes, for a table
    /// that is being copied in ranges. If that lacks a value, the commit will tell the copy.
    pub(crate) fn note_lack(&mut self, oid: Oid, id: TableId, start: usize) {
        let first = Change::decode(&mut Cursor(&self.pending_for(id)[start..]));
        let lack = match first.map(|change| change.op) {
            Ok(Op::Partial) => Lack::AtOwnKey,
            Ok(Op::Moved) => Lack::AtOldKey,
            _ => return,
        };
        let is_same =
            |event: &TableEvent| matches!(*event, TableEvent::Lacking(_, of, kind) if (of, kind) == (id, lack));
        if !self.events().any(is_same) {
            self.note(TableEvent::Lacking(oid, id, lack));
        }
    }
}
