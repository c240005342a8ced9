//! A decoder's catalog on its disk: one file has a whole version, and another the patches since.
//!
//! Each version is saved before the frame that brings it into force, with that frame's end. So
//! wherever a crash cuts the commit log, the files have the catalog for that place. Either file may
//! still be an old one, so the version that they give is held against the digest in the log's last frame.
//!
//! A change costs a write of the patches. Once those are many, the whole version is written again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use freshet_env::Env;
use freshet_log::control;
use freshet_translate::{Catalog, catalog_patch};
use freshet_types::{Fault, Lsn, Malformed};

const WHOLE_FILE: &str = "catalog";
const PATCHES_FILE: &str = "catalog-patches";
/// The patches may take this much for each table, which is a small part of the whole version,
const PATCH_BYTES_PER_TABLE: usize = 16;
/// and this much besides.
const PATCH_BYTES_MIN: usize = 16 << 10;

/// A catalog, and the position from which it holds.
pub(super) type CatalogVersion = (Lsn, Arc<Catalog>);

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

    /// Fails unless the last version is the one that has this digest.
    pub fn check_is(&self, history_digest: u64) -> Result<(), Fault> {
        if self.last.1.history_digest == history_digest {
            return Ok(());
        }
        let cause = Malformed("it does not have the catalog that goes with the commit log's end");
        Err(Fault::damaged(&self.dir.join(PATCHES_FILE), 0)(cause))
    }

    /// Adds versions after the one that is `in_force`, durably.
    pub fn extend(&mut self, in_force: CatalogVersion, mut versions: &[CatalogVersion]) -> Result<(), Fault> {
        // Versions may have been saved whose frames were then never appended.
        let has_void = !Arc::ptr_eq(&self.last.1, &in_force.1);
        if has_void {
            self.last = in_force;
        }
        let patch_bytes: usize = self.patches.iter().map(|(_, patch)| patch.len()).sum();
        if !takes_patches(&self.last) {
            let count = versions.iter().position(takes_patches).map_or(versions.len(), |first| first + 1);
            self.write_whole(&versions[..count])?;
            versions = &versions[count..];
        } else if has_void || patch_bytes > PATCH_BYTES_MIN + PATCH_BYTES_PER_TABLE * self.last.1.tables.len() {
            self.write_whole(&[])?;
        }
        for version in versions {
            self.patches.push((version.0, catalog_patch::between(&self.last.1, &version.1).into()));
            self.last = version.clone();
        }
        self.write_patches()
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

/// Format 7 had no file of patches. So none follows a version that may be from then, and beside any
/// other the lack of that file is damage.
fn takes_patches((_, catalog): &CatalogVersion) -> bool {
    catalog.history_digest != 0
}
