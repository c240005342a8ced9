//! When PostgreSQL may have lost commits, a replica can hold the last copy of them. So before it gives
//! up those rows, it keeps its store, for a person to read with `freshet replica --salvage`.
//!
//! ```text
//! kept/<seconds since 1970>-<position>/       a data directory of its own, with a store and no stream
//! outdated/<seconds since 1970>-<position>/   the same, of a store or of tables that are merely being replaced
//! ```
//!
//! A copy is made of hard links, so it takes room only as the replica moves on from those files. A store that cannot be
//! used is [moved](crate::moved_aside) here instead, with its stream.
//!
//! Invariant: only a person removes a copy from `kept`, and a store that cannot be kept is not given up.
//!
//! Invariant: a copy leaves `outdated` only for `kept`, or with a vouch that the source has all its commits.
//! The source may be lost at any moment before the next store is whole, even while the replica is down.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_net::status::describe_kept_copy;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::format::split_version;
use freshet_types::protections::Protections;
use freshet_types::settings::DatabaseSettings;
use freshet_types::{Comparison, DatabaseId, Fault, Format, History, Lsn, SqlResult, Tip, crc32c};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{info, warn};

use crate::ReplicaOptions;
use crate::directory::{COPY, CurrentStore, STORES, STREAM};
use crate::halted_tables::HaltedTable;

/// An empty file in a kept copy. It and the file that names the store are written last, so a directory without either is
/// not whole. The loss of one does not cost the copy.
const MARK: &str = "kept-copy";
/// The control file with a copy's [`Contents`]. Copies of formats 7 and 8 have none.
const CONTENTS: &str = "contents";
/// Between two looks at what a person has removed, while there is a copy.
const LOOK_PERIOD: Duration = Duration::from_secs(1);

/// Why a copy is made, which decides where it lies.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Shelf {
    /// The source may have lost some of its commits.
    Kept,
    /// The source had all its commits when last heard of.
    Outdated,
}

/// The commits that a copy shows. Its store may have later ones.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Contents {
    pub through: Lsn,
    pub history: History,
    /// The tables for whose sake an outdated copy is held, unless it stands for a whole store.
    #[serde(default)]
    pub halted_tables: Vec<String>,
    /// The oids of those tables on the source, in the same order.
    #[serde(default)]
    pub halted_oids: Vec<Option<u32>>,
    /// The [digest](digest_of_protections) of what the stream kept off its replicas then.
    #[serde(default)]
    pub protections: Option<u32>,
    /// If the copy has [only those tables](crate::narrowed_copies), the columns that each had excluded by then.
    #[serde(default)]
    pub narrowed_by: Option<Vec<Vec<String>>>,
    /// It is [a store that could not be used](crate::moved_aside), and its stream. It may not open.
    #[serde(default)]
    pub is_moved_aside: bool,
}

impl Contents {
    /// The contents of a whole store.
    pub fn new(through: Lsn, history: History) -> Contents {
        let (halted_tables, halted_oids, protections, narrowed_by, is_moved_aside) = Default::default();
        Contents { through, history, halted_tables, halted_oids, protections, narrowed_by, is_moved_aside }
    }

    pub fn halted(&self) -> Vec<HaltedTable> {
        let oids = self.halted_oids.iter().copied().chain(std::iter::repeat(None));
        self.halted_tables.iter().zip(oids).map(|(name, oid)| HaltedTable { name: name.clone(), oid }).collect()
    }

    pub fn set_halted(&mut self, tables: impl IntoIterator<Item = HaltedTable>) {
        (self.halted_tables, self.halted_oids) = tables.into_iter().map(|table| (table.name, table.oid)).unzip();
    }

    pub fn tip(&self) -> Tip {
        self.history.tip(self.through)
    }

    fn include(&self, tip: Tip) -> bool {
        self.narrowed_by.is_none()
            && !self.is_moved_aside
            && tip.lsn <= self.through
            && self.history.compare(self.through, tip) == Comparison::Same
    }
}

pub(crate) struct KeptCopies {
    env: Env,
    data: PathBuf,
    inherited_files: &'static [&'static str],
    /// The whole copies in `outdated`, and what each has. Held while any copy is made, moved or removed.
    outdated: Mutex<Vec<(PathBuf, Option<Contents>)>>,
    /// The whole copies in `kept`, oldest first.
    listed: watch::Sender<Vec<PathBuf>>,
    has_outdated: watch::Sender<bool>,
}

/// What is to become of an outdated copy.
pub(crate) enum Fate {
    Undecided,
    Keep,
    Remove,
    /// A whole store has a successor that lacks these tables, and is held only for their sake from now on.
    HoldFor(Vec<HaltedTable>),
}

/// Whether `data` is a whole kept copy.
pub(crate) fn is_kept_copy(env: &Env, data: &Path) -> bool {
    env.disk.list(data).is_ok_and(|names| names.iter().any(|name| name == MARK || name == CONTENTS))
}

/// The commit at which the directory is to be read, if it is a kept copy of a snapshot. Any other goes on with its stream.
pub(crate) fn position_of(env: &Env, data: &Path) -> Option<Lsn> {
    match contents_of(env, data) {
        Some(contents) => Some(contents.through).filter(|_| !contents.is_moved_aside),
        None => is_kept_copy(env, data).then_some(Lsn::MAX),
    }
}

/// When a copy was made, since 1970, as its name has it.
pub(crate) fn made_at(dir: &Path) -> Duration {
    let seconds = dir.file_name().and_then(|name| name.to_str()?.split_once('-')?.0.parse().ok());
    Duration::from_secs(seconds.unwrap_or_default())
}

/// What the stream keeps off its replicas, unless its source is the built-in primary.
pub(crate) fn protections(view: &Snapshot) -> SqlResult<Option<Protections>> {
    let row = view.get(DatabaseSettings::TABLE, DatabaseSettings::PROTECTIONS_KEY)?;
    Ok(row.as_deref().map(Protections::from_row).transpose()?)
}

/// A checksum that changes whenever the stream comes to keep something else off its replicas.
pub(crate) fn digest_of_protections(view: &Snapshot) -> SqlResult<Option<u32>> {
    let Some(row) = view.get(DatabaseSettings::TABLE, DatabaseSettings::PROTECTIONS_KEY)? else { return Ok(None) };
    // The row ends with the time of the source's start, which excludes nothing.
    let fields = Format::PROTECTIONS.decode::<(IgnoredAny, IgnoredAny, Option<String>)>(&row);
    let ending = fields.map(|(.., server_start)| Format::NEW.encode(&server_start)).unwrap_or_default();
    Ok(Some(crc32c(&[row.strip_suffix(split_version(&ending).1).unwrap_or(&row)])))
}

fn name_of(made_at: Duration, through: Lsn) -> String {
    format!("{:010}-{:X}", made_at.as_secs(), through.0)
}

/// Where a copy has its store's files.
fn store_within() -> PathBuf {
    Path::new(STORES).join("0")
}

/// A copy whose file is damaged is as good as one that has none.
fn contents_of(env: &Env, dir: &Path) -> Option<Contents> {
    control::read(env, &dir.join(CONTENTS)).ok()?
}

impl KeptCopies {
    pub fn new(env: &Env, options: &ReplicaOptions) -> KeptCopies {
        KeptCopies {
            env: env.clone(),
            data: options.data.clone(),
            inherited_files: options.inherited_files,
            outdated: Mutex::default(),
            listed: watch::Sender::default(),
            has_outdated: watch::Sender::default(),
        }
    }

    /// The kept copies' directories, oldest first.
    pub fn list(&self) -> Vec<PathBuf> {
        self.listed.borrow().clone()
    }

    /// The directories of the copies in `kept`, and then of those in `outdated`.
    pub fn list_both_shelves(&self) -> Vec<PathBuf> {
        let outdated = self.outdated.lock();
        self.list().into_iter().chain(outdated.iter().map(|(dir, _)| dir.clone())).collect()
    }

    /// Returns once either shelf has a copy.
    pub async fn until_there_are_some(&self) {
        let mut kept = self.listed.subscribe();
        tokio::select! {
            biased;
            _ = kept.wait_for(|listed| !listed.is_empty()) => {}
            () = self.until_some_are_outdated() => {}
        }
    }

    /// Where the last outdated copy ends, if there is one.
    pub fn outdated_tip(&self) -> Option<Tip> {
        self.outdated.lock().last()?.1.as_ref().map(Contents::tip)
    }

    /// Keeps what `view` shows of the store, unless a kept copy has come further in the same log. That is so
    /// when the replica comes to a loss again after a crash, or is fed an old stream. Blocks.
    pub fn keep(
        &self,
        store: &Store,
        view: &Snapshot,
        database: DatabaseId,
        shelf: Shelf,
        halted: Vec<HaltedTable>,
    ) -> Result<(), Fault> {
        let mut outdated = self.outdated.lock();
        self.look(&mut outdated);
        let mut contents = Contents {
            protections: digest_of_protections(view).unwrap_or_default(),
            ..Contents::new(view.lsn(), store.history().through(view.lsn()))
        };
        contents.set_halted(halted);
        let is_kept =
            self.list().iter().filter_map(|dir| contents_of(&self.env, dir)).any(|it| it.include(contents.tip()));
        if is_kept || outdated.iter().flat_map(|(_, it)| it).any(|it| !it.is_moved_aside && it.tip() == contents.tip())
        {
            return Ok(());
        }
        let dir = self.unused_place(shelf, view.lsn());
        store.checkpoint(&dir.join(store_within()))?;
        self.finish(&dir, database, &contents)?;
        if shelf == Shelf::Kept {
            warn!("{}", describe_kept_copy(&dir.display().to_string()));
        }
        self.look(&mut outdated);
        Ok(())
    }

    /// Moves the replica's stores and its stream to a new copy, which names `current` as its store. Blocks.
    pub fn move_aside(&self, current: &CurrentStore, shelf: Shelf, contents: &Contents) -> Result<(), Fault> {
        let (disk, mut outdated) = (&self.env.disk, self.outdated.lock());
        let dir = self.unused_place(shelf, contents.through);
        // It counts as whole before it has anything, or a crash would leave the store where the next look removes it.
        disk.create_dir(&dir).map_err(Fault::disk(&dir))?;
        self.mark_whole(&dir, current, contents)?;
        for part in [STREAM, STORES] {
            match disk.rename(&self.data.join(part), &dir.join(part)) {
                Err(cause) if cause.kind() == ErrorKind::NotFound && part == STREAM => {}
                moved => moved.map_err(Fault::disk(&dir))?,
            }
        }
        disk.sync_dir(&dir).and_then(|()| disk.sync_dir(&self.data)).map_err(Fault::disk(&dir))?;
        match shelf {
            Shelf::Kept => warn!("{}", describe_kept_copy(&dir.display().to_string())),
            Shelf::Outdated => {
                info!("the last store stays in {} until its commits are known to be safe", dir.display())
            }
        }
        self.look(&mut outdated);
        Ok(())
    }

    /// A directory for a new copy, whose name no other on either shelf has.
    fn unused_place(&self, shelf: Shelf, through: Lsn) -> PathBuf {
        let now = Duration::from_micros(self.env.clock.now().0);
        let is_unused = |name: &String| {
            [Shelf::Kept, Shelf::Outdated].iter().all(|&it| !is_kept_copy(&self.env, &self.shelf(it).join(name)))
        };
        let name = (0..).map(|later| name_of(now + Duration::from_secs(later), through)).find(is_unused);
        self.shelf(shelf).join(name.expect("there are only so many copies"))
    }

    /// Keeps or removes each outdated copy, as `judge` says of its store's directory and its contents. Blocks, if there is one.
    pub fn settle_outdated(&self, judge: impl Fn(&Path, &Contents) -> Fate) -> Result<(), Fault> {
        let (disk, mut outdated, mut has_changed) = (&self.env.disk, self.outdated.lock(), false);
        let settled = outdated.iter().try_for_each(|(dir, contents)| {
            let fate = contents.as_ref().map_or(Fate::Keep, |it| judge(&self.store_of(dir, it), it));
            has_changed |= !matches!(fate, Fate::Undecided);
            match fate {
                Fate::Undecided => {}
                Fate::HoldFor(tables) => {
                    let mut contents = contents.clone().expect("it was judged by them");
                    contents.set_halted(tables);
                    control::write(&self.env, &dir.join(CONTENTS), &contents)?;
                }
                Fate::Remove => self.unmark(dir)?,
                // A person may have removed it.
                Fate::Keep if !is_kept_copy(&self.env, dir) => {}
                Fate::Keep => {
                    let shelf = self.shelf(Shelf::Kept);
                    let kept = shelf.join(dir.file_name().expect("it was listed by its name"));
                    let moved = disk.create_dir(&shelf).and_then(|()| disk.rename(dir, &kept));
                    moved.and_then(|()| disk.sync_dir(&shelf)).map_err(Fault::disk(&kept))?;
                    warn!("{}", describe_kept_copy(&kept.display().to_string()));
                }
            }
            Ok(())
        });
        if has_changed {
            self.look(&mut outdated);
        }
        settled
    }

    /// Where a copy has its store's files. One that was moved aside has kept its name.
    fn store_of(&self, dir: &Path, contents: &Contents) -> PathBuf {
        let named = contents.is_moved_aside.then(|| control::read::<CurrentStore>(&self.env, &dir.join(COPY)).ok()?);
        dir.join(named.flatten().map_or_else(store_within, |current| current.store))
    }

    /// The copies in `outdated` that are held for the sake of some tables.
    pub fn held_for_tables(&self) -> Vec<(PathBuf, Contents)> {
        let outdated = self.outdated.lock();
        let known = outdated.iter().filter_map(|(dir, contents)| Some((dir.clone(), contents.clone()?)));
        known.filter(|(_, contents)| !contents.halted_tables.is_empty()).collect()
    }

    /// Returns once `outdated` has a copy.
    pub async fn until_some_are_outdated(&self) {
        let _ = self.has_outdated.subscribe().wait_for(|&has_some| has_some).await;
    }

    /// Does some work during which the outdated copy in `dir` stays there, unless it has gone already. The
    /// work is told where within a copy its store lies. Blocks.
    pub fn while_outdated<T>(
        &self,
        dir: &Path,
        work: impl FnOnce(&Path) -> Result<T, Fault>,
    ) -> Result<Option<T>, Fault> {
        let mut outdated = self.outdated.lock();
        self.look(&mut outdated);
        let done = outdated.iter().any(|(held, _)| held == dir).then(|| work(&store_within())).transpose();
        self.look(&mut outdated);
        done
    }

    /// Puts the directory `new`, which has a store, in the place of an outdated copy, if that is still there. Blocks.
    pub fn replace_outdated(
        &self,
        old: &Path,
        new: &Path,
        database: DatabaseId,
        contents: &Contents,
    ) -> Result<(), Fault> {
        let (disk, shelf) = (&self.env.disk, self.shelf(Shelf::Outdated));
        // Both are there for a moment, and the new one must still be listed before later copies.
        let dir = shelf.join(name_of(made_at(old).saturating_sub(Duration::from_secs(1)), contents.through));
        let replace = |_: &Path| {
            self.finish(new, database, contents)?;
            // A crash may have left the same work done already.
            let moved = disk.remove_dir(&dir).and_then(|()| disk.rename(new, &dir));
            moved.and_then(|()| disk.sync_dir(&shelf)).map_err(Fault::disk(&dir))?;
            self.unmark(old)
        };
        self.while_outdated(old, replace).map(drop)
    }

    /// Keeps the list true.
    pub async fn tend(&self) -> Infallible {
        self.look(&mut self.outdated.lock());
        if *self.has_outdated.borrow() {
            let _ = self.env.disk.remove_dir(&self.scratch());
        }
        loop {
            let _ = self.listed.subscribe().wait_for(|listed| !listed.is_empty()).await;
            sleep(LOOK_PERIOD).await;
            self.look(&mut self.outdated.lock());
        }
    }

    /// Where outdated copies are written anew. What a crash leaves there goes at the next start.
    pub fn scratch(&self) -> PathBuf {
        self.data.join("narrowing")
    }

    fn shelf(&self, shelf: Shelf) -> PathBuf {
        self.data.join(match shelf {
            Shelf::Kept => "kept",
            Shelf::Outdated => "outdated",
        })
    }

    /// Makes a whole copy of a directory that has a store.
    fn finish(&self, dir: &Path, database: DatabaseId, contents: &Contents) -> Result<(), Fault> {
        self.env.disk.sync_dir(&dir.join(STORES)).map_err(Fault::disk(dir))?;
        self.mark_whole(dir, &CurrentStore { database, store: store_within() }, contents)
    }

    /// The first step of removing a copy, so that half a copy is never taken for one. The next look removes the rest.
    fn unmark(&self, dir: &Path) -> Result<(), Fault> {
        [COPY, MARK].iter().try_for_each(|name| control::remove(&self.env, &dir.join(name)))
    }

    fn mark_whole(&self, dir: &Path, current: &CurrentStore, contents: &Contents) -> Result<(), Fault> {
        let disk = &self.env.disk;
        let present = disk.list(&self.data).map_err(Fault::disk(&self.data))?;
        for name in present.iter().filter(|name| self.inherited_files.contains(&name.as_str())) {
            disk.link(&self.data.join(name), &dir.join(name)).map_err(Fault::disk(dir))?;
        }
        control::write(&self.env, &dir.join(CONTENTS), contents)?;
        control::write(&self.env, &dir.join(COPY), current)?;
        disk.create(&dir.join(MARK)).and_then(|_| disk.sync_dir(dir)).map_err(Fault::disk(dir))
    }

    fn look(&self, outdated: &mut Vec<(PathBuf, Option<Contents>)>) {
        let with_contents = |dir: PathBuf| (dir.clone(), contents_of(&self.env, &dir));
        *outdated = self.whole_copies(Shelf::Outdated).into_iter().map(with_contents).collect();
        self.has_outdated.send_if_modified(|has_some| std::mem::replace(has_some, !outdated.is_empty()) != *has_some);
        self.listed.send_replace(self.whole_copies(Shelf::Kept));
    }

    /// Lists the whole copies, and removes those that were never finished. Other names are left alone.
    fn whole_copies(&self, shelf: Shelf) -> Vec<PathBuf> {
        let is_ours = |name: &String| {
            let is_hex = |digits| u64::from_str_radix(digits, 16).is_ok();
            name.split_once('-').is_some_and(|(time, position)| time.len() == 10 && is_hex(time) && is_hex(position))
        };
        let (shelf, mut whole) = (self.shelf(shelf), Vec::new());
        for name in self.env.disk.list(&shelf).unwrap_or_default().into_iter().filter(is_ours) {
            let dir = shelf.join(name);
            // One that cannot be listed just now may well be whole.
            match self.env.disk.list(&dir) {
                Ok(names) if !names.iter().any(|name| name == MARK || name == COPY) => {
                    drop(self.env.disk.remove_dir(&dir))
                }
                _ => whole.push(dir),
            }
        }
        whole
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;
    use freshet_store::EngineKind;
    use freshet_types::{RecoveryPoint, Term};

    use super::*;
    use crate::directory::DataDirectory;

    #[test]
    fn an_earlier_state_of_a_kept_log_is_not_kept_again_but_another_log_is() {
        World::run(1, async |world| {
            let options =
                ReplicaOptions { engine: EngineKind::Simulated, ..ReplicaOptions::new("/data".into(), vec![]) };
            let env = world.machine("replica").env();
            let (directory, copies) = (DataDirectory::new(&env, &options), KeptCopies::new(&env, &options));
            let count_after = |(end, id)| {
                let mut point = RecoveryPoint::at(Lsn::FIRST + end);
                point.history.push(Term { start: Lsn::FIRST, id });
                let store = directory.create_store(&directory.next_store(DatabaseId(1)), &point).unwrap();
                copies.keep(&store, &store.snapshot(), DatabaseId(1), Shelf::Kept, Vec::new()).unwrap();
                copies.list().len()
            };
            assert_eq!([(900, 1), (500, 1), (600, 2), (950, 1)].map(count_after), [1, 1, 2, 3]);
        });
    }
}
