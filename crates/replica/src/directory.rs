//! A replica's data directory:
//!
//! ```text
//! copy         names the database and the store
//! spare        names a store that holds nothing of its own; a base backup's is renamed to `copy` once that is whole
//! store/<n>/   each base backup gets a new name, and the last is kept until the new one is whole
//! stream/      the commit log and the spools
//! seeds/       checkpoints on their way to other replicas
//! narrowing/   the work on a copy in `outdated` that is being written anew
//! kept/        stores with commits that the source may have lost
//! outdated/    the last store, until the source is known to have lost nothing while it was replaced
//! ```
//!
//! Invariant: a store is removed only if it is the spare one, or beside another that has been opened. Without
//! `copy`, any other is [moved aside](crate::moved_aside).

use std::io::ErrorKind;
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
const SPARE: &str = "spare";
pub(crate) const STORES: &str = "store";
pub(crate) const STREAM: &str = "stream";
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
        self.data.join(STREAM)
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

    /// The stream that is there, whichever store it goes on from.
    pub fn open_any_stream(&self) -> Result<Option<Stream>, Fault> {
        Ok(Stream::open(&self.env, &self.stream(), self.stream)?.map(|(stream, _)| stream))
    }

    /// The stream that was moved aside with the store in `dir`.
    pub fn open_stream_aside(&self, dir: &Path) -> Result<Option<Stream>, Fault> {
        let copy = dir.ancestors().nth(2).expect("a store lies two folders down in its copy");
        Ok(Stream::open(&self.env, &copy.join(STREAM), self.stream)?.map(|(stream, _)| stream))
    }

    /// The stream that is there, if it goes on from the store. One that begins later was made for a base backup which was
    /// never finished, or the store is an old one.
    pub fn open_stream(&self, current: &CurrentStore, store: &Store) -> Result<Option<Stream>, Fault> {
        let goes_on = |it: &Stream| it.database() == current.database && it.oldest_served() <= store.applied();
        let Some(stream) = self.open_any_stream()?.filter(goes_on) else { return Ok(None) };
        // RocksDB takes a MANIFEST that has lost its end for a torn write, and opens what was there before.
        if store.history().terms().is_empty() && stream.tip_at(store.applied()).term.is_some() {
            return Err(Fault::DamagedStore(format!("{}: it has lost its terms", self.store(current).display())));
        }
        Ok(Some(stream))
    }

    /// What is left after the store's end of a stream that does not open. `None` if that was made for another store.
    pub fn open_rest_of_stream(&self, current: &CurrentStore, store: &Store) -> Result<Option<Stream>, Fault> {
        let open =
            || Stream::open_after(&self.env, &self.stream(), self.stream, current.database, &store.recovery_point());
        self.spare_store()?.is_none().then(open).transpose()
    }

    /// Replaces the stream by an empty one that goes on from the store.
    pub fn restart_stream(&self, current: &CurrentStore, store: &Store) -> Result<Stream, Fault> {
        // The store must never recover to a point before the stream's start.
        store.flush()?;
        let stream = self.create_stream(current.database, &store.recovery_point())?;
        control::remove(&self.env, &self.data.join(SPARE)).map(|()| stream)
    }

    pub fn create_stream(&self, database: DatabaseId, at: &RecoveryPoint) -> Result<Stream, Fault> {
        Stream::create(&self.env, &self.stream(), self.stream, database, at)
    }

    /// For a store that cannot be used. From here on the directory counts as empty, and its files are moved aside.
    pub fn disown(&self) -> Result<(), Fault> {
        control::remove(&self.env, &self.data.join(COPY))
    }

    /// The same for a store that has been kept, and whose files may go.
    pub fn give_up(&self) -> Result<(), Fault> {
        self.remove_other_stores()?;
        self.rename(COPY, SPARE)
    }

    /// Names a store that is to come.
    pub fn next_store(&self, database: DatabaseId) -> CurrentStore {
        CurrentStore { database, store: Path::new(STORES).join(format!("{:016x}", self.env.random.next_u64())) }
    }

    /// Call this before a base backup writes a file.
    pub fn expect(&self, next: &CurrentStore) -> Result<(), Fault> {
        self.env.disk.create_dir(&self.data).map_err(Fault::disk(&self.data))?;
        control::write(&self.env, &self.data.join(SPARE), next)
    }

    /// Makes the store that was [expected](DataDirectory::expect) the current one.
    pub fn adopt(&self) -> Result<(), Fault> {
        self.rename(SPARE, COPY)
    }

    fn spare_store(&self) -> Result<Option<CurrentStore>, Fault> {
        match control::read(&self.env, &self.data.join(SPARE)) {
            Err(Fault::Damaged { .. }) => Ok(None),
            read => read,
        }
    }

    /// The stores that are there, each as [`CurrentStore::store`] would name it.
    pub fn stores(&self) -> Result<Vec<PathBuf>, Fault> {
        let stores = self.data.join(STORES);
        match self.env.disk.list(&stores) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            names => Ok(names.map_err(Fault::disk(&stores))?.iter().map(|name| Path::new(STORES).join(name)).collect()),
        }
    }

    /// Removes the stores that the current one has replaced, and base backups that were never finished.
    /// If there is no current one, only the spare one goes.
    pub fn remove_other_stores(&self) -> Result<(), Fault> {
        let (current, spare) = (self.current_store()?, self.spare_store()?);
        let is_needless = |store: &PathBuf| match &current {
            Some(current) => current.store != *store,
            None => spare.as_ref().is_some_and(|spare| spare.store == *store),
        };
        let others = Vec::from_iter(self.stores()?.into_iter().filter(is_needless));
        // After a failed write, the disk may still name another store than the file that we read.
        if !others.is_empty() {
            self.env.disk.sync_dir(&self.data).map_err(Fault::disk(&self.data))?;
        }
        others.iter().try_for_each(|store| self.remove(&self.data.join(store)))
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), Fault> {
        let (disk, to) = (&self.env.disk, self.data.join(to));
        disk.rename(&self.data.join(from), &to).and_then(|()| disk.sync_dir(&self.data)).map_err(Fault::disk(&to))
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
