//! A decoder's catalog on its disk: one file has a whole version, and another the patches since.
//!
//! A frame carries its own change of the catalog, so no commit waits for these files. They are [brought up to date](Keeper::keep_up) before
//! each checkpoint of the stream, and a start adds the patches that the commit log has after that. Only a change that is too large
//! for its frame is saved before the frame, with that frame's end. Either file may be an old one, so the
//! result is held against the digest in the log's last frame.
//!
//! A checkpoint after any change costs a write of the patches. Once those are many, the whole version is written again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use freshet_env::Env;
use freshet_log::{Next, control};
use freshet_stream::Stream;
use freshet_translate::Catalog;
use freshet_translate::catalog_patch::{self, Note};
use freshet_types::{Fault, Located, Lsn, Malformed, Record};
use parking_lot::Mutex;

const WHOLE_FILE: &str = "catalog";
const PATCHES_FILE: &str = "catalog-patches";
/// The patches may take this much for each table, which is a small part of the whole version,
const PATCH_BYTES_PER_TABLE: usize = 16;
/// and this much besides.
const PATCH_BYTES_MIN: usize = 16 << 10;

/// A catalog, and the position from which it holds.
pub(super) type CatalogVersion = (Lsn, Arc<Catalog>);

#[derive(Clone)]
pub(super) struct SavedCatalog {
    env: Env,
    dir: PathBuf,
    /// Those since the last whole version, each with the position from which its result holds.
    patches: Vec<(Lsn, Bytes)>,
    pub last: CatalogVersion,
}

impl SavedCatalog {
    /// Saves `first` as the only version in `dir`.
    pub fn create(env: &Env, dir: &Path, first: CatalogVersion) -> Result<SavedCatalog, Fault> {
        let mut saved = SavedCatalog { env: env.clone(), dir: dir.into(), patches: Vec::new(), last: first };
        saved.write_whole(&[])?;
        saved.write_patches().map(|()| saved)
    }

    /// Whether `dir` has a whole version. The stream of a Freshet primary has none.
    pub fn exists(env: &Env, dir: &Path) -> Result<bool, Fault> {
        Ok(control::read::<Vec<CatalogVersion>>(env, &dir.join(WHOLE_FILE))?.is_some())
    }

    /// Finds the version for a commit log that ends at `end`. `None` if all are later.
    pub fn open(env: &Env, dir: &Path, end: Lsn) -> Result<Option<SavedCatalog>, Fault> {
        let path = dir.join(WHOLE_FILE);
        let versions = control::read::<Vec<CatalogVersion>>(env, &path)?.ok_or_else(|| Fault::missing(&path))?;
        let mut has_later = versions.iter().any(|&(from, _)| from > end);
        let Some(mut last) = versions.into_iter().rfind(|&(from, _)| from <= end) else { return Ok(None) };

        let path = dir.join(PATCHES_FILE);
        let mut patches: Vec<(Lsn, Bytes)> = match control::read(env, &path)? {
            Some(patches) => patches,
            None if !takes_patches(&last) => Vec::new(),
            None => return Err(Fault::missing(&path)),
        };
        has_later |= patches.iter().any(|&(from, _)| from > end);
        patches.retain(|&(from, _)| last.0 < from && from <= end);
        for (from, patch) in &patches {
            last = (*from, catalog_patch::patched(&last.1, patch).map_err(Fault::damaged(&path, 0))?.into());
        }
        // Or a version whose frame was lost would come into force as the log passed it. A full disk
        // may take no other write.
        if has_later {
            return SavedCatalog::create(env, dir, last).map(Some);
        }
        Ok(Some(SavedCatalog { env: env.clone(), dir: dir.into(), patches, last }))
    }

    /// The version for the end of the commit log, whose last frame gives this digest. The files had every change up to `saved_through`.
    pub fn replay(&self, stream: &Stream, saved_through: Lsn, history_digest: u64) -> Result<Arc<Catalog>, Fault> {
        let (mut version, end) = (self.last.clone(), stream.received());
        let path = self.dir.join(PATCHES_FILE);
        let mut reader = stream.read_commits(saved_through.max(version.0).max(stream.oldest_served()))?;
        while version.1.history_digest != history_digest {
            let Some(Next::Frame(frame)) = reader.as_mut().map(|reader| reader.next(end)).transpose()? else {
                let cause = Malformed("it does not have the catalog that goes with the commit log's end");
                return Err(Fault::damaged(&path, 0)(cause));
            };
            for located in frame.records()? {
                version = version_made_by(&located, &version).map_err(Fault::damaged(&path, 0))?.unwrap_or(version);
            }
        }
        Ok(version.1)
    }

    /// Adds versions after the last, durably. If that fails, it may be tried again.
    fn extend(&mut self, mut versions: &[CatalogVersion]) -> Result<(), Fault> {
        let patch_bytes: usize = self.patches.iter().map(|(_, patch)| patch.len()).sum();
        if !takes_patches(&self.last) {
            let count = versions.iter().position(takes_patches).map_or(versions.len(), |first| first + 1);
            self.write_whole(&versions[..count])?;
            versions = &versions[count..];
        } else if patch_bytes > PATCH_BYTES_MIN + PATCH_BYTES_PER_TABLE * self.last.1.tables.len() {
            self.write_whole(&[])?;
        }
        let mut extended = self.clone();
        for version in versions {
            extended.patches.push((version.0, catalog_patch::between(&extended.last.1, &version.1).into()));
            extended.last = version.clone();
        }
        extended.write_patches().map(|()| *self = extended)
    }

    /// Writes the last version, and the `later` ones.
    fn write_whole(&mut self, later: &[CatalogVersion]) -> Result<(), Fault> {
        let versions = Vec::from_iter([&self.last].into_iter().chain(later));
        control::write(&self.env, &self.dir.join(WHOLE_FILE), &versions)?;
        self.last = later.last().unwrap_or(&self.last).clone();
        self.patches.clear();
        Ok(())
    }

    fn write_patches(&self) -> Result<(), Fault> {
        control::write(&self.env, &self.dir.join(PATCHES_FILE), &self.patches)
    }
}

/// Shares the files between the node, which says what is in force, and the stream's checkpoints, which save that.
pub(super) struct Keeper {
    saved: Mutex<SavedCatalog>,
    /// How far the commit log is durable, and the catalog for that place.
    durable: Mutex<CatalogVersion>,
    /// The files have every change that the commit log has up to here. Written while `saved` is held.
    saved_through: Mutex<Lsn>,
}

impl Keeper {
    /// The files have every change up to `saved_through`.
    pub fn new(saved: SavedCatalog, saved_through: Lsn, durable: CatalogVersion) -> Keeper {
        Keeper { saved: saved.into(), durable: durable.into(), saved_through: saved_through.into() }
    }

    /// The commit log is durable so far, and has this catalog there.
    pub fn note_durable(&self, durable: CatalogVersion) {
        *self.durable.lock() = durable;
    }

    /// The position from which a start must look for patches in the commit log.
    pub fn saved_through(&self) -> Lsn {
        *self.saved_through.lock()
    }

    /// Saves the version that is in force, unless the files have it or a later one.
    pub fn keep_up(&self) -> Result<(), Fault> {
        let mut saved = self.saved.lock();
        let (end, catalog) = self.durable.lock().clone();
        if saved.last.1.history_digest == catalog.history_digest {
            // It may take less memory.
            saved.last.1 = catalog;
        } else if saved.last.0 < end {
            saved.extend(&[(end, catalog)])?;
        }
        *self.saved_through.lock() = end;
        Ok(())
    }

    /// Saves all the versions of some frames that are about to be appended.
    pub fn save_beforehand(&self, versions: &[CatalogVersion]) -> Result<(), Fault> {
        self.keep_up()?;
        self.saved.lock().extend(versions)
    }
}

/// The version that a record of the commit log brings into force. `None` if it changes nothing, or `before` has its change.
pub(super) fn version_made_by(located: &Located, before: &CatalogVersion) -> Result<Option<CatalogVersion>, Malformed> {
    let patch = patch_in(located).filter(|_| located.end() > before.0);
    patch.map(|patch| Ok((located.end(), Arc::new(catalog_patch::patched(&before.1, patch)?)))).transpose()
}

/// The change of the catalog that a record carries, if any.
pub(super) fn patch_in(located: &Located) -> Option<&[u8]> {
    let Record::Commit { changes, .. } = &located.record else { return None };
    Some(Note::of(changes)?.patch).filter(|patch| !patch.is_empty())
}

/// Format 7 had no file of patches. So none follows a version that may be from then, and beside any
/// other the lack of that file is damage.
fn takes_patches((_, catalog): &CatalogVersion) -> bool {
    catalog.history_digest != 0
}
