//! What every query asks of the reserved tables, kept for as long as those do not change.
//!
//! Each answer would otherwise cost a read from the store, which is as much as the query's own row.
//!
//! What is made of a single row outlives the commits that leave that row alone. Such values lie in *shards*, by the
//! hashes of their keys. Invariant: two snapshots share a shard only if no commit between them has written a key that
//! belongs in it. So nothing is ever taken out of a shard, and a reader of an old snapshot cannot spoil a new one's.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, RwLock};

use xxhash_rust::xxh3::xxh3_64;

use crate::rights::{Policy, SourceRights};
use crate::routine::Routine;
use crate::{SqlResult, TableId, ViewQuery};

/// A key's first byte says which kind of row it is, in the settings and in the mirror. Each kind has shards of its own.
const KINDS_IN_A_TABLE: usize = 32;
const KINDS: usize = 1 + 2 * KINDS_IN_A_TABLE;
const SHARDS_OF_A_KIND: usize = 256;
/// Clients choose the names of tables, so a shard remembers only so many keys that have no row.
const ABSENT_KEYS_MAX: usize = 16;

/// Is shared by all snapshots between one commit that writes a [catalog table](TableId::is_catalog) and the next.
#[derive(Default)]
pub struct Memo {
    pub overrides_digest: OnceLock<Option<Vec<u8>>>,
    /// By the view's digest and name.
    pub source_views: Found<String, ViewQuery>,
    /// By the function's digest.
    pub source_routines: Found<i64, Arc<Routine>>,
    pub rights: OnceLock<Arc<SourceRights>>,
    /// By the relation's oid on the source.
    pub policies: Found<u32, Arc<[Policy]>>,
    kinds: Lazy<Lazy<Shard, SHARDS_OF_A_KIND>, KINDS>,
}

/// Where what is made of one row is kept.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ShardId {
    kind: usize,
    number: usize,
}

/// Values that are made when they are first needed. A copy shares those that have been.
struct Lazy<T, const COUNT: usize>([OnceLock<Arc<T>>; COUNT]);

#[derive(Default)]
struct Shard {
    known: RwLock<Known>,
    /// Held while a row is read, so that a large one is decoded once, however many ask for it.
    reading: Mutex<()>,
}

#[derive(Default)]
struct Known {
    by_key: BTreeMap<Vec<u8>, Option<Box<dyn Any + Send + Sync>>>,
    absent_keys: usize,
}

impl ShardId {
    /// `None` for a table whose rows are not remembered.
    pub fn of(table: TableId, key: &[u8]) -> Option<ShardId> {
        let first = usize::from(key.first().copied().unwrap_or(0)) % KINDS_IN_A_TABLE;
        let kind = match table {
            TableId::CATALOG => 0,
            TableId::SETTINGS => 1 + first,
            TableId::MIRROR => 1 + KINDS_IN_A_TABLE + first,
            _ => return None,
        };
        Some(ShardId { kind, number: xxh3_64(key) as usize % SHARDS_OF_A_KIND })
    }
}

impl Memo {
    /// The memo for the snapshots after some commits, which have `written` keys of these shards and of no others.
    pub fn after(&self, written: impl Iterator<Item = ShardId>) -> Memo {
        let mut kinds = self.kinds.clone();
        for ShardId { kind, number } in written {
            // This memo still holds the kind's shards, so the first write makes a copy of their list.
            if let Some(shards) = kinds.0[kind].get_mut() {
                Arc::make_mut(shards).0[number].take();
            }
        }
        Memo { kinds, ..Memo::default() }
    }

    /// What `read` makes of the row with this key, in a snapshot that has this `memo`. The result must change only when that
    /// row is written, and be of one type for each key. `read` must not ask the memo.
    pub fn of_row<T: Any + Clone + Send + Sync>(
        memo: Option<&Memo>,
        table: TableId,
        key: &[u8],
        read: impl FnOnce() -> SqlResult<Option<T>>,
    ) -> SqlResult<Option<T>> {
        let Some((memo, id)) = memo.zip(ShardId::of(table, key)) else { return read() };
        let shard = memo.kinds.get(id.kind).get(id.number);
        if let Some(known) = shard.get(key) {
            return Ok(known);
        }
        let _reading = shard.reading.lock().unwrap_or_else(PoisonError::into_inner);
        shard.get(key).map_or_else(|| read().inspect(|value| shard.insert(key, value.clone())), Ok)
    }
}

impl Shard {
    fn get<T: Any + Clone>(&self, key: &[u8]) -> Option<Option<T>> {
        let known = self.known.read().unwrap_or_else(PoisonError::into_inner);
        let value = known.by_key.get(key)?.as_ref();
        Some(value.map(|value| value.downcast_ref::<T>().expect("a row is made into one type").clone()))
    }

    fn insert(&self, key: &[u8], value: Option<impl Any + Send + Sync>) {
        let mut known = self.known.write().unwrap_or_else(PoisonError::into_inner);
        known.absent_keys += usize::from(value.is_none());
        if known.absent_keys > ABSENT_KEYS_MAX {
            known.by_key.retain(|_, value| value.is_some());
            known.absent_keys = 1;
        }
        known.by_key.insert(key.to_vec(), value.map(|value| Box::new(value) as _));
    }
}

impl<T: Default, const COUNT: usize> Lazy<T, COUNT> {
    fn get(&self, index: usize) -> &T {
        self.0[index].get_or_init(Arc::default)
    }
}

impl<T, const COUNT: usize> Default for Lazy<T, COUNT> {
    fn default() -> Self {
        Lazy([const { OnceLock::new() }; COUNT])
    }
}

impl<T, const COUNT: usize> Clone for Lazy<T, COUNT> {
    fn clone(&self) -> Self {
        Lazy(self.0.clone())
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    /// What the memo has for a table's definition, if the store would give `stored`.
    fn definition(memo: &Memo, key: &[u8], stored: Option<u32>) -> Option<u32> {
        Memo::of_row(Some(memo), TableId::CATALOG, key, || Ok(stored)).unwrap()
    }

    #[test]
    fn only_what_a_commit_has_written_is_read_again_and_an_old_snapshot_keeps_its_own() {
        let old = Memo::default();
        for (key, stored) in [(b"kept", Some(1)), (b"gone", Some(1)), (b"made", None)] {
            definition(&old, key, stored);
        }
        let new = old.after([b"gone", b"made", b"late"].into_iter().filter_map(|it| ShardId::of(TableId::CATALOG, it)));
        assert_eq!(definition(&old, b"late", Some(1)), Some(1));
        let all = |memo| {
            [(b"kept", Some(2)), (b"gone", None), (b"made", Some(2)), (b"late", Some(2))]
                .map(|(key, stored)| definition(memo, key, stored))
        };
        assert_eq!(all(&new), [Some(1), None, Some(2), Some(2)]);
        assert_eq!(all(&old), [Some(1), Some(1), None, Some(1)]);
    }
}
