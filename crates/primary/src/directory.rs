//! A voter's data directory: a WAL and a store of the same generation, and the control file that names them.
//!
//! A generation is made whole before the control file names it, and an older one is removed only after that. While
//! one is being made, a marker says so. By that a crash's leftovers are told from a directory that has lost a part.

use std::path::PathBuf;

use freshet_consensus::{Base, Wal};
use freshet_env::Env;
use freshet_log::control;
use freshet_store::{Store, StoreOptions};
use freshet_types::{DatabaseId, Fault, Lsn};

use crate::{PrimaryOptions, budget};

const MAKING: &str = "making";
const WAL: &str = "wal";
const STORE: &str = "store";
/// A lone voter is known by its disk, and its address is set when another is added.
const NO_ADDRESS: &str = "the only voter";

#[derive(Clone, Copy)]
pub struct Directory<'a> {
    env: &'a Env,
    options: &'a PrimaryOptions,
}

impl<'a> Directory<'a> {
    pub(crate) fn new(env: &'a Env, options: &'a PrimaryOptions) -> Directory<'a> {
        Directory { env, options }
    }

    /// Makes a stopped voter's directory that of a lone voter, whose next start commits the whole WAL. Returns its end.
    pub fn make_alone(env: &Env, options: &PrimaryOptions) -> Result<Lsn, Fault> {
        let missing = || Fault::Setup(format!("{} holds no database; name another voter's", options.data.display()));
        let end = Wal::make_alone(env, &options.data, options.log, NO_ADDRESS)?;
        end.map_or_else(|| Directory::new(env, options).check_is_empty().and(Err(missing())), Ok)
    }

    /// Makes a lone voter's directory of one that holds only `store`, flushed at `at`.
    pub fn adopt(env: &Env, options: &PrimaryOptions, database: DatabaseId, at: Lsn) -> Result<(), Fault> {
        Wal::create(env, &options.data, 0, Base::new(env, database, at, &[NO_ADDRESS.into()]), options.log, None)
    }

    /// `None` if the directory is empty.
    pub(crate) fn open_wal(&self) -> Result<Option<Wal>, Fault> {
        let data = &self.options.data;
        self.env.disk.create_dir(data).map_err(Fault::disk(data))?;
        match Wal::open(self.env, data, self.options.log)? {
            Some(wal) => Ok(Some(wal)),
            None => self.check_is_empty().map(|()| None),
        }
    }

    /// For a directory that has no control file. If it has a whole generation, it has lost that file.
    fn check_is_empty(&self) -> Result<(), Fault> {
        let unfinished = self.unfinished()?;
        let is_empty = self.generations()?.into_iter().all(|it| Some(it) == unfinished);
        if is_empty { Ok(()) } else { Err(Fault::missing(&Wal::control_path(&self.options.data))) }
    }

    pub(crate) fn store_path(&self, generation: u64) -> PathBuf {
        Wal::part(&self.options.data, STORE, generation)
    }

    pub(crate) fn open_store(&self, generation: u64) -> Result<Store, Fault> {
        Store::open(self.env, &self.store_path(generation), self.store_options()).inspect(|store| self.limit(store))
    }

    pub(crate) fn create_store(&self, generation: u64) -> Result<Store, Fault> {
        Store::create(self.env, &self.store_path(generation), Lsn::FIRST, self.store_options())
            .inspect(|store| self.limit(store))
    }

    /// A new database, with voters at these addresses.
    pub(crate) fn create(&self, voters: &[String]) -> Result<Store, Fault> {
        if voters.len() > 1 {
            Wal::mark_unused(self.env, &self.options.data)?;
        }
        let generation = self.begin_generation(None)?;
        let store = self.create_store(generation)?;
        let base = Base::new(self.env, DatabaseId(self.env.random.next_u64()), Lsn::FIRST, voters);
        Wal::create(self.env, &self.options.data, generation, base, self.options.log, None).map(|()| store)
    }

    /// Returns a generation whose store may be written from nothing.
    pub(crate) fn begin_generation(&self, current: Option<u64>) -> Result<u64, Fault> {
        let unused = self.generations()?.into_iter().max().map_or(0, |last| last + 1);
        let generation = self.unfinished()?.filter(|&it| Some(it) != current).unwrap_or(unused);
        control::write(self.env, &self.options.data.join(MAKING), &generation)?;
        self.remove(generation).map(|()| generation)
    }

    /// Removes every other generation.
    pub(crate) fn keep_only(&self, generation: u64) -> Result<(), Fault> {
        control::remove(self.env, &self.options.data.join(MAKING))?;
        self.generations()?.into_iter().filter(|&other| other != generation).try_for_each(|other| self.remove(other))
    }

    fn remove(&self, generation: u64) -> Result<(), Fault> {
        let mut parts = [WAL, STORE].into_iter().map(|name| Wal::part(&self.options.data, name, generation));
        parts.try_for_each(|part| self.env.disk.remove_dir(&part).map_err(Fault::disk(&part)))
    }

    fn unfinished(&self) -> Result<Option<u64>, Fault> {
        match control::read(self.env, &self.options.data.join(MAKING)) {
            Err(Fault::Damaged { .. }) => Ok(None),
            read => read,
        }
    }

    /// Those of which some part is there.
    fn generations(&self) -> Result<Vec<u64>, Fault> {
        let names = self.env.disk.list(&self.options.data).map_err(Fault::disk(&self.options.data))?;
        let generation = |name: &String| match name.split_once('-').unwrap_or((name, "0")) {
            (WAL | STORE, number) => number.parse().ok(),
            _ => None,
        };
        Ok(names.iter().filter_map(generation).collect())
    }

    fn limit(&self, store: &Store) {
        store.limit_waiting_transactions(budget::waiting_transactions_bytes(self.options));
    }

    fn store_options(&self) -> StoreOptions {
        StoreOptions { memory_bytes: budget::store_bytes(self.options), engine: self.options.engine, segment_bytes: 0 }
    }
}
