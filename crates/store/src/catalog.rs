//! Decoded table definitions, shared by all snapshots between one DDL commit and the next.

use std::sync::{Arc, OnceLock};

use freshet_types::memo::Memo;
use freshet_types::{Fault, RefusedColumn, Table, TableId, TableState, Xid};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// Holds only tables that exist, so it is no larger than the catalog.
#[derive(Default)]
pub struct Definitions {
    tables: RwLock<FxHashMap<String, Arc<Table>>>,
    /// The tables that are being copied, each with the transaction that does it.
    pub copies: OnceLock<Vec<(TableId, Xid)>>,
    pub memo: Memo,
    /// By name.
    pub not_streaming: OnceLock<Vec<(String, TableState)>>,
    pub refused_columns: OnceLock<Vec<RefusedColumn>>,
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
        Ok(read()?.map(|table| self.tables.write().entry(name.to_owned()).or_insert(table).clone()))
    }
}
