//! What every query asks of the reserved tables, kept for as long as those do not change.
//!
//! Each answer would otherwise cost a read from the store, which is as much as the query's own row.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, PoisonError, RwLock};

use crate::rights::{Policy, RelationRights, SourceRights};
use crate::routine::Routine;
use crate::{SqlResult, TableId, ViewQuery};

/// Is shared by all snapshots between one commit that writes a [catalog table](TableId::is_catalog) and the next.
#[derive(Default)]
pub struct Memo {
    pub overrides_digest: OnceLock<Option<Vec<u8>>>,
    pub table_oids: Found<TableId, u32>,
    /// By the view's digest and name.
    pub source_views: Found<String, ViewQuery>,
    /// By the function's digest.
    pub source_routines: Found<i64, Arc<Routine>>,
    pub rights: OnceLock<Arc<SourceRights>>,
    /// This and the next are by the relation's oid on the source.
    pub relation_rights: Found<u32, Arc<RelationRights>>,
    pub policies: Found<u32, Arc<[Policy]>>,
}

/// Holds only what exists, so it is no larger than the catalog.
pub struct Found<K, V>(RwLock<BTreeMap<K, V>>);

impl<K, V> Default for Found<K, V> {
    fn default() -> Self {
        Found(RwLock::default())
    }
}

impl<K: Ord, V: Clone> Found<K, V> {
    /// The value at `key`, which `read` is asked for until it has found one.
    pub fn get_or_read(&self, key: K, read: impl FnOnce() -> SqlResult<Option<V>>) -> SqlResult<Option<V>> {
        if let Some(value) = self.0.read().unwrap_or_else(PoisonError::into_inner).get(&key) {
            return Ok(Some(value.clone()));
        }
        let Some(value) = read()? else { return Ok(None) };
        self.0.write().unwrap_or_else(PoisonError::into_inner).insert(key, value.clone());
        Ok(Some(value))
    }
}
