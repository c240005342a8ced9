//! What snapshots have decoded of the catalog tables, and how much of that outlives a commit which writes those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use freshet_types::memo::{Memo, ShardId};
use freshet_types::{Change, Lsn, Op, RefusedColumn, Table, TableState};
use parking_lot::Mutex;

use crate::snapshot::Copies;

/// Is shared by all snapshots between one commit that writes a catalog table and the next.
#[derive(Default)]
pub struct Definitions {
    pub copies: OnceLock<Copies>,
    pub memo: Memo,
}

/// What the commits after the last snapshot have written of the catalog tables. Some may not show in the next yet.
#[derive(Default)]
pub struct CatalogWrites {
    /// The last commit that has written any.
    last: Lsn,
    /// The last whose keys are not known, as a large transaction's are not.
    last_unknown: Lsn,
    /// Each with the last commit that has written a key of it.
    shards: BTreeMap<ShardId, Lsn>,
}

impl CatalogWrites {
    /// Comes before the commit `at` is published. With no `change`, it may have written any key.
    pub fn note(&mut self, at: Lsn, change: Option<&Change>) {
        self.last = self.last.max(at);
        match change.map(|change| ShardId::of(change.table, change.key)) {
            None => self.last_unknown = self.last_unknown.max(at),
            Some(Some(shard)) => _ = self.shards.entry(shard).and_modify(|last| *last = at.max(*last)).or_insert(at),
            Some(None) => {}
        }
    }

    /// The definitions for the snapshot at `lsn`, unless it may share those of the one before it, at `last_lsn`.
    pub fn renew(&mut self, last: &Definitions, last_lsn: Lsn, lsn: Lsn) -> Option<Definitions> {
        if self.last <= last_lsn {
            return None;
        }
        let are_known = self.last_unknown <= last_lsn;
        let memo = if are_known { last.memo.after(self.shards.keys().copied()) } else { Memo::default() };
        self.shards.retain(|_, at| *at > lsn);
        Some(Definitions { copies: OnceLock::new(), memo })
    }
}

/// A table that does not stream, or that has columns which no query may read.
#[derive(Clone)]
pub struct TroubledTable {
    pub name: String,
    pub state: TableState,
    pub refused_columns: Vec<RefusedColumn>,
}

/// What [`Store::troubled_tables`](crate::Store::troubled_tables) keeps from call to call.
#[derive(Default)]
pub struct Troubles {
    /// By their keys in the catalog.
    pub known: Mutex<BTreeMap<Vec<u8>, TroubledTable>>,
    /// The keys that must be read again. `None` stands for all.
    pub unread: Mutex<Option<BTreeSet<Vec<u8>>>>,
    /// For [`Store::take_halted_tables`](crate::Store::take_halted_tables).
    pub halted: Mutex<Vec<(String, Lsn)>>,
}

impl Troubles {
    /// This key of the catalog must be read again.
    pub fn note_unread(&self, key: &[u8]) {
        self.unread.lock().iter_mut().for_each(|keys| _ = keys.insert(key.to_vec()));
    }

    /// The engine has a new version of a row of the catalog.
    pub fn note_written(&self, position: Lsn, change: &Change) {
        self.note_unread(change.key);
        if matches!(change.op, Op::Insert | Op::Update)
            && let Ok(table) = Table::from_catalog_row(change.row)
            && table.state != TableState::Streaming
        {
            self.halted.lock().push((table.name, position));
        }
    }
}
