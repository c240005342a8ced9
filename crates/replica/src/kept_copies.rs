//! When PostgreSQL may have lost commits, a replica can hold the last copy of them. So before it gives
//! up those rows, it keeps its store as it stands, for a person to read with `freshet replica --salvage`.
//!
//! ```text
//! kept/<seconds since 1970>-<position>/   a data directory of its own, with a store and no stream
//! ```
//!
//! A copy is made of hard links, so it takes room only as the replica moves on from those files.
//!
//! Invariant: no copy is the reason for a full disk. The oldest go once less than twice the reserve is
//! free, or when a base backup needs their room, but only if that helps. Otherwise there may be up to
//! [`COPIES_MAX`]. Failing to keep one never stops the replica.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_store::Store;
use freshet_types::{DatabaseId, Fault};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::warn;

use crate::ReplicaOptions;
use crate::directory::{COPY, CurrentStore, STORES};

const KEPT: &str = "kept";
/// An empty file in a kept copy. It is written last, so a directory without it is not whole.
const MARK: &str = "kept-copy";
/// A restart of the source that merely lacks proof makes a copy too, and must not push out a real loss.
const COPIES_MAX: usize = 64;
/// Between two looks at the disk's room, and at what a person has removed, while there is a copy.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct KeptCopies {
    env: Env,
    data: PathBuf,
    inherited_files: &'static [&'static str],
    /// Held while a copy is made or removed.
    changing: Mutex<()>,
    /// The whole copies' directories, oldest first.
    listed: watch::Sender<Vec<PathBuf>>,
}

/// Whether `data` is a whole kept copy.
pub(crate) fn is_kept_copy(env: &Env, data: &Path) -> bool {
    env.disk.list(data).is_ok_and(|names| names.iter().any(|name| name == MARK))
}

impl KeptCopies {
    pub fn new(env: &Env, options: &ReplicaOptions) -> KeptCopies {
        KeptCopies {
            env: env.clone(),
            data: options.data.clone(),
            inherited_files: options.inherited_files,
            changing: Mutex::default(),
            listed: watch::Sender::default(),
        }
    }

    /// The copies' directories, oldest first.
    pub fn list(&self) -> Vec<PathBuf> {
        self.listed.borrow().clone()
    }

    /// Keeps what the store shows now, if the disk has room, and says so in the log. Blocks.
    pub fn keep(&self, store: &Store, database: DatabaseId) {
        let _changing = self.changing.lock();
        self.look();
        let position = format!("-{:X}", store.applied().0);
        // After a crash, the replica comes to the same place again.
        if self.list().iter().any(|dir| dir.to_string_lossy().ends_with(&position)) {
            return;
        }
        let dir = self.data.join(KEPT).join(format!("{:010}{position}", self.env.clock.now().0 / 1_000_000));
        match self.make(&dir, store, database) {
            Ok(()) => warn!("{}", freshet_net::status::describe_kept_copy(&dir.display().to_string())),
            Err(fault) => warn!("the source may have lost commits, and no copy of them can be kept: {fault}"),
        }
        self.look();
        // A clock that was set back may have made the new copy seem the oldest.
        for old in self.list().iter().filter(|old| **old != dir).rev().skip(COPIES_MAX - 1) {
            self.remove(old, "there are later ones");
        }
    }

    /// Removes the oldest copies until `bytes` more fit beside the reserve, unless they never would.
    pub fn make_room(&self, bytes: u64) {
        let _changing = self.changing.lock();
        for dir in self.list() {
            let Ok(space) = self.env.disk.space(&self.data) else { return };
            let lacking_bytes = self.env.room.reserve_bytes().saturating_add(bytes).saturating_sub(space.free_bytes);
            if lacking_bytes == 0 || lacking_bytes > self.own_bytes() {
                return;
            }
            self.remove(&dir, "the disk is short of room");
        }
    }

    /// What removing all copies would free. Files of one name and size are taken for links to one file.
    fn own_bytes(&self) -> u64 {
        let in_copies: BTreeSet<_> = self.list().iter().flat_map(|dir| self.store_files(dir)).collect();
        in_copies.difference(&self.store_files(&self.data)).map(|(_, bytes)| bytes).sum()
    }

    /// The name and size of each file of the stores in a data directory.
    fn store_files(&self, data: &Path) -> BTreeSet<(String, u64)> {
        let (disk, stores, mut files) = (&self.env.disk, data.join(STORES), BTreeSet::new());
        for store in disk.list(&stores).unwrap_or_default().into_iter().map(|name| stores.join(name)) {
            for name in disk.list(&store).unwrap_or_default() {
                files.extend(disk.open(&store.join(&name)).and_then(|file| file.size()).map(|bytes| (name, bytes)));
            }
        }
        files
    }

    /// Keeps the list true, and the copies from filling the disk.
    pub async fn tend(&self) -> Infallible {
        loop {
            {
                let _changing = self.changing.lock();
                self.look();
            }
            // Logs begin to give up what they retain at the first, and a full disk takes work again at the second.
            self.make_room(self.env.room.reserve_bytes());
            self.make_room(self.env.room.reserve_bytes() / 4);
            let _ = self.listed.subscribe().wait_for(|listed| !listed.is_empty()).await;
            sleep(LOOK_PERIOD).await;
        }
    }

    fn make(&self, dir: &Path, store: &Store, database: DatabaseId) -> Result<(), Fault> {
        let disk = &self.env.disk;
        self.env.room.check_fits(self.env.room.reserve_bytes())?;
        let current = CurrentStore { database, store: Path::new(STORES).join("0") };
        store.checkpoint(&dir.join(&current.store))?;
        disk.sync_dir(&dir.join(STORES)).map_err(Fault::disk(dir))?;
        let present = disk.list(&self.data).map_err(Fault::disk(&self.data))?;
        for name in present.iter().filter(|name| self.inherited_files.contains(&name.as_str())) {
            disk.link(&self.data.join(name), &dir.join(name)).map_err(Fault::disk(dir))?;
        }
        control::write(&self.env, &dir.join(COPY), &current)?;
        disk.create(&dir.join(MARK)).and_then(|_| disk.sync_dir(dir)).map_err(Fault::disk(dir))
    }

    /// Lists the whole copies, and removes those that were never finished. Other names are left alone.
    fn look(&self) {
        let is_ours = |name: &String| {
            let is_hex = |digits| u64::from_str_radix(digits, 16).is_ok();
            name.split_once('-').is_some_and(|(time, position)| time.len() == 10 && is_hex(time) && is_hex(position))
        };
        let (kept, mut whole) = (self.data.join(KEPT), Vec::new());
        for name in self.env.disk.list(&kept).unwrap_or_default().into_iter().filter(is_ours) {
            let dir = kept.join(name);
            // One that cannot be listed just now may well be whole.
            match self.env.disk.list(&dir) {
                Ok(names) if !names.iter().any(|name| name == MARK) => drop(self.env.disk.remove_dir(&dir)),
                _ => whole.push(dir),
            }
        }
        self.listed.send_replace(whole);
    }

    fn remove(&self, dir: &Path, why: &str) {
        // The mark goes first, so that half a copy is never taken for one.
        match self.env.disk.remove(&dir.join(MARK)).and_then(|()| self.env.disk.remove_dir(dir)) {
            Ok(()) => warn!("removed the kept copy {}, because {why}", dir.display()),
            Err(cause) => tracing::debug!("cannot remove the kept copy {}: {cause}", dir.display()),
        }
        self.look();
    }
}
