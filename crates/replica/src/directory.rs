//! A replica's data directory:
//!
//! ```text
//! copy         names the database and the store; written last, so half a base backup counts as none
//! store/<n>/   each base backup gets a new name, and the last is kept until the new one is whole
//! stream/      the commit log and the spools
//! seeds/       checkpoints on their way to other replicas
//! narrowing/   the work on a copy in `outdated` that is being written anew
//! kept/        stores with commits that the source may have lost
//! outdated/    the last store, until the source is known to have lost nothing while it was replaced
//! ```

use std::path::{Path, PathBuf};
use std::sync::Arc;

use freshet_env::Env;
use freshet_log::control;
use freshet_store::{Snapshot, Store, StoreOptions};
use freshet_stream::{Stream, StreamOptions};
use freshet_types::database::IndexSource;
use freshet_types::{DatabaseId, Fault, Lsn, RecoveryPoint};
use serde::{Deserialize, Serialize};
use tracing::debug;

use crate::ReplicaOptions;

pub(crate) const COPY: &str = "copy";
pub(crate) const STORES: &str = "store";
/// Left out of the store's budget for code, stacks and links' buffers.
const OVERHEAD_BYTES: u64 = 96 << 20;
/// So are the stagers' batches: usually two, each of which takes three times its size while it is sealed.
const BATCHES_IN_MEMORY: u64 = 6;
const STORE_BYTES_MIN: u64 = 16 << 20;
/// Old snapshots may keep this part of the store's budget in the entries of transactions that came after them.
const WAITING_TRANSACTIONS_SHARE: u64 = 32;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CurrentStore {
    pub database: DatabaseId,
    /// Within the directory.
    pub store: PathBuf,
}

pub(crate) struct DataDirectory {
    env: Env,
    data: PathBuf,
    store: StoreOptions,
    stream: StreamOptions,
    indexes: Option<Arc<dyn IndexSource>>,
}

impl DataDirectory {
    pub fn new(env: &Env, options: &ReplicaOptions) -> DataDirectory {
        let segment_bytes = options.batch_bytes();
        let overhead_bytes = OVERHEAD_BYTES + (BATCHES_IN_MEMORY + 2 * options.copy_stagers()) * segment_bytes;
        // A backlog is in memory as it came, and again while it is sorted and encoded.
        let overhead_bytes = overhead_bytes + 2 * options.backlog_bytes();
        let memory_bytes = options.memory_bytes.saturating_sub(overhead_bytes).max(STORE_BYTES_MIN);
        DataDirectory {
            env: env.clone(),
            data: options.data.clone(),
            indexes: options.indexes.clone(),
            store: StoreOptions { memory_bytes, segment_bytes, engine: options.engine },
            stream: StreamOptions {
                retain_bytes: options.retain_bytes,
                memory_bytes: options.memory_bytes,
                log: options.log,
            },
        }
    }

    pub fn base_backups(&self) -> PathBuf {
        self.data.join("seeds")
    }

    pub fn stream(&self) -> PathBuf {
        self.data.join("stream")
    }

    pub fn store(&self, current: &CurrentStore) -> PathBuf {
        self.data.join(&current.store)
    }

    pub fn current_store(&self) -> Result<Option<CurrentStore>, Fault> {
        control::read(&self.env, &self.data.join(COPY))
    }

    pub fn open_store(&self, current: &CurrentStore) -> Result<Store, Fault> {
        self.remove(&self.base_backups())?;
        Store::open(&self.env, &self.store(current), self.store).map(|store| self.configured(store))
    }

    /// See [`Store::open_at`].
    pub fn open_store_at(&self, current: &CurrentStore, lsn: Lsn) -> Result<(Store, Snapshot), Fault> {
        self.remove(&self.base_backups())?;
        let (store, snapshot) = Store::open_at(&self.env, &self.store(current), self.store, lsn)?;
        Ok((self.configured(store), snapshot))
    }

    pub fn create_store(&self, current: &CurrentStore, at: &RecoveryPoint) -> Result<Store, Fault> {
        let store = Store::create(&self.env, &self.store(current), at.applied, self.store)?;
        at.history.terms().iter().try_for_each(|&term| store.begin_term(term))?;
        store.flush().map(|()| self.configured(store))
    }

    /// Opens some other store than the replica's own at `lsn`, with little memory.
    pub fn open_aside(&self, dir: &Path, lsn: Lsn) -> Result<(Store, Snapshot), Fault> {
        Store::open_at(&self.env, dir, self.options_aside(), lsn)
    }

    /// Makes an empty store of the kind that [`DataDirectory::open_aside`] gives.
    pub fn create_aside(&self, dir: &Path) -> Result<Store, Fault> {
        Store::create(&self.env, dir, Lsn::FIRST, self.options_aside())
    }

    fn options_aside(&self) -> StoreOptions {
        StoreOptions { memory_bytes: STORE_BYTES_MIN, segment_bytes: 0, ..self.store }
    }

    /// Has an outdated store give up what memory it can. That leaves it under half of its budget.
    pub fn shrink_outdated(&self, store: &Store) {
        resize(store, STORE_BYTES_MIN);
    }

    /// Holds the store to half of its budget, until what is returned is dropped.
    pub fn halve_memory<'a>(&self, store: &'a Store) -> Halved<'a> {
        resize(store, self.store.memory_bytes / 2);
        Halved { store, whole_bytes: self.store.memory_bytes }
    }

    fn configured(&self, store: Store) -> Store {
        store.limit_waiting_transactions(self.store.memory_bytes / WAITING_TRANSACTIONS_SHARE);
        if let Some(indexes) = &self.indexes {
            store.set_index_source(indexes.clone());
        }
        store
    }

    /// The stream that is there, or else a new one that goes on from the store. One that begins later was made for a
    /// base backup which was never finished.
    pub fn open_stream(&self, current: &CurrentStore, store: &Store) -> Result<Stream, Fault> {
        match Stream::open(&self.env, &self.stream(), self.stream)? {
            Some((stream, _)) if stream.database() == current.database && stream.oldest_served() <= store.applied() => {
                // RocksDB takes a MANIFEST that has lost its end for a torn write, and opens what was there before.
                if store.history().terms().is_empty() && stream.tip_at(store.applied()).term.is_some() {
                    return Err(Fault::DamagedStore(format!(
                        "{}: it has lost its terms",
                        self.store(current).display()
                    )));
                }
                Ok(stream)
            }
            _ => {
                // The store must never recover to a point before the stream's start.
                store.flush()?;
                self.create_stream(current.database, &store.recovery_point())
            }
        }
    }

    pub fn create_stream(&self, database: DatabaseId, at: &RecoveryPoint) -> Result<Stream, Fault> {
        Stream::create(&self.env, &self.stream(), self.stream, database, at)
    }

    /// For a store that is wrong. From here on the directory counts as empty, though its files stay until a base backup
    /// is on its way.
    pub fn disown(&self) -> Result<(), Fault> {
        control::remove(&self.env, &self.data.join(COPY))
    }

    /// Names a store that is to come.
    pub fn next_store(&self, database: DatabaseId) -> CurrentStore {
        CurrentStore { database, store: Path::new(STORES).join(format!("{:016x}", self.env.random.next_u64())) }
    }

    pub fn adopt(&self, current: &CurrentStore) -> Result<(), Fault> {
        control::write(&self.env, &self.data.join(COPY), current)
    }

    /// Removes every store but the current one: those that it replaced, and base backups that were never finished.
    pub fn remove_other_stores(&self) -> Result<(), Fault> {
        let (stores, current) = (self.data.join(STORES), self.current_store()?);
        let names = self.env.disk.list(&stores).unwrap_or_default();
        let is_current = |dir: &PathBuf| current.as_ref().is_some_and(|current| self.store(current) == *dir);
        let others: Vec<_> = names.iter().map(|name| stores.join(name)).filter(|dir| !is_current(dir)).collect();
        // After a failed write, the disk may still name another store than the file that we read.
        if !others.is_empty() {
            self.env.disk.sync_dir(&self.data).map_err(Fault::disk(&self.data))?;
        }
        others.iter().try_for_each(|dir| self.remove(dir))
    }

    fn remove(&self, dir: &Path) -> Result<(), Fault> {
        self.env.disk.remove_dir(dir).map_err(Fault::disk(dir))
    }
}

/// See [`DataDirectory::halve_memory`].
pub(crate) struct Halved<'a> {
    store: &'a Store,
    whole_bytes: u64,
}

impl Drop for Halved<'_> {
    fn drop(&mut self) {
        resize(self.store, self.whole_bytes);
    }
}

/// The cache is resized even if the disk is full, or the store's directory has gone.
fn resize(store: &Store, bytes: u64) {
    if let Err(fault) = store.resize(bytes) {
        debug!("a store has not noted its new budget: {fault}");
    }
}
