//! Remembers on disk where readers are [held](crate::passing), so that a store which is opened within a stretch
//! has that snapshot again. If the source is then lost, it may be the last in which an altered table can be read.
//!
//! Invariant: while the file names a place, a snapshot of that place is held. So the file is removed before
//! readers move on, and is written only some time after, which spares a backlog a sync for each mark.

use std::path::PathBuf;
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::showing::Showing;
use freshet_types::{Fault, Lsn};
use tokio::time::Instant;

use crate::directory::{CurrentStore, DataDirectory};

/// The file lies in the store's directory, and so goes with it. No checkpoint has it.
const FILE: &str = "held-place";
/// During a backlog the file is written no more often than this.
const WRITE_PERIOD: Duration = Duration::from_secs(1);

/// Opens a store. If it is within a stretch, also returns what readers last saw, where that is known.
pub(crate) fn open_store(
    env: &Env,
    directory: &DataDirectory,
    current: &CurrentStore,
) -> Result<(Store, Option<Snapshot>), Fault> {
    let path = directory.store(current).join(FILE);
    let (store, shown) = match control::read::<Lsn>(env, &path) {
        Ok(Some(place)) => {
            let (store, shown) = directory.open_store_at(current, place)?;
            let is_held = shown.lsn() == place && Showing::is_within_stretch(&store.snapshot()).unwrap_or(false);
            (store, is_held.then_some(shown))
        }
        Ok(None) => return Ok((directory.open_store(current)?, None)),
        Err(Fault::Damaged { .. }) => (directory.open_store(current)?, None),
        Err(fault) => return Err(fault),
    };
    if shown.is_none() {
        control::remove(env, &path)?;
    }
    Ok((store, shown))
}

/// The applier's hold on the file.
pub(crate) struct HeldPlace {
    env: Env,
    path: PathBuf,
    is_written: bool,
    written_at: Instant,
}

impl HeldPlace {
    pub fn in_store(env: &Env, dir: PathBuf) -> HeldPlace {
        HeldPlace { env: env.clone(), path: dir.join(FILE), is_written: false, written_at: Instant::now() }
    }

    /// Removes the file, before readers move on.
    pub fn forget(&mut self) -> Result<(), Fault> {
        self.is_written = false;
        control::remove(&self.env, &self.path)
    }

    /// Writes down that readers are held at `place`, if that is due. A full disk only puts it off.
    pub fn note(&mut self, place: Lsn, is_caught_up: bool) -> Result<(), Fault> {
        if self.is_written || !is_caught_up && self.written_at.elapsed() < WRITE_PERIOD {
            return Ok(());
        }
        self.written_at = Instant::now();
        control::write(&self.env, &self.path, &place).map(|()| self.is_written = true).or_else(Fault::unless_full_disk)
    }
}
