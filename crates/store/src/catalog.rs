//! Decoded table definitions, shared by all snapshots between one DDL commit and the next.

use std::sync::Arc;

use freshet_types::{Fault, Table};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// Holds only tables that exist, so it is no larger than the catalog.
#[derive(Default)]
pub struct Definitions(RwLock<FxHashMap<String, Arc<Table>>>);

impl Definitions {
    pub fn get_or_read(
        &self,
        name: &str,
        read: impl FnOnce() -> Result<Option<Arc<Table>>, Fault>,
    ) -> Result<Option<Arc<Table>>, Fault> {
        if let Some(table) = self.0.read().get(name) {
            return Ok(Some(table.clone()));
        }
        Ok(read()?.map(|table| self.0.write().entry(name.to_owned()).or_insert(table).clone()))
    }
}
