//! Decoded table definitions, shared by all snapshots between one DDL commit and the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use freshet_types::memo::Memo;
use freshet_types::{Change, Fault, Lsn, Op, RefusedColumn, Table, TableState};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::snapshot::Copies;

/// Clients choose the names, so only so many that mean nothing are remembered.
const ABSENT_NAMES_MAX: usize = 4096;

/// Apart from `absent`, it holds only tables that exist, and so is no larger than the catalog.
#[derive(Default)]
pub struct Definitions {
    tables: RwLock<FxHashMap<String, Arc<Table>>>,
    /// Names that no table has. A search path such as `"$user", public` tries one for each table of each query.
    absent: RwLock<FxHashSet<String>>,
    pub copies: OnceLock<Copies>,
    pub memo: Memo,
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

impl Definitions {
    pub fn get_or_read(
        &self,
        name: &str,
        read: impl FnOnce() -> Result<Option<Arc<Table>>, Fault>,
    ) -> Result<Option<Arc<Table>>, Fault> {
        if let Some(table) = self.tables.read().get(name) {
            return Ok(Some(table.clone()));
        }
        if self.absent.read().contains(name) {
            return Ok(None);
        }
        let Some(table) = read()? else {
            let mut absent = self.absent.write();
            if absent.len() == ABSENT_NAMES_MAX {
                absent.clear();
            }
            absent.insert(name.to_owned());
            return Ok(None);
        };
        Ok(Some(self.tables.write().entry(name.to_owned()).or_insert(table).clone()))
    }
}
