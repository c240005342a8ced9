//! A decoder's catalog on its disk: one file has a whole version, and another the patches since.
//!
//! A frame carries its own change of the catalog, so no commit waits for these files. They are [brought up to date](SavedCatalog::keep_up) before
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

/// The node tells it what is in force, and the stream's checkpoints save that. It holds no version but that one,
/// since an older one would keep columns unpacked.
pub(super) struct SavedCatalog {
    env: Env,
    dir: PathBuf,
    /// Held while the files are written.
    saved: Mutex<Saved>,
    unsaved: Mutex<Unsaved>,
}

/// Each with the position from which its result holds.
type Patches = Vec<(Lsn, Bytes)>;

struct Saved {
    /// Those since the last whole version. `None` if that [takes none](takes_patches).
    patches: Option<Patches>,
    /// The files have every change that the commit log has up to here.
    through: Lsn,
}

struct Unsaved {
    /// How far the commit log is durable, and the catalog for that place.
    durable: CatalogVersion,
    /// What leads there from the files' version. `None` if the whole must be written instead.
    patches: Option<Patches>,
}

impl SavedCatalog {
    /// Saves `first` as the only version in `dir`, for a commit log that ends at `end`.
    pub fn create(env: &Env, dir: &Path, first: &CatalogVersion, end: Lsn) -> Result<SavedCatalog, Fault> {
        write_only(env, dir, first)?;
        let saved = Saved { patches: takes_patches(first).then(Vec::new), through: end };
        Ok(SavedCatalog::new(env, dir, saved, Unsaved { durable: (end, first.1.clone()), patches: Some(Vec::new()) }))
    }

    fn new(env: &Env, dir: &Path, saved: Saved, unsaved: Unsaved) -> SavedCatalog {
        SavedCatalog { env: env.clone(), dir: dir.into(), saved: saved.into(), unsaved: unsaved.into() }
    }

    /// Whether `dir` has a whole version. The stream of a Freshet primary has none.
    pub fn exists(env: &Env, dir: &Path) -> Result<bool, Fault> {
        Ok(control::read::<Vec<CatalogVersion>>(env, &dir.join(WHOLE_FILE))?.is_some())
    }

    /// Finds the version for the end of the stream, whose checkpoint says that the files were saved `through` there. `None` if all are later.
    /// `history_digest` is the last frame's. The formats that gave none saved each version before its frame.
    pub fn open(
        env: &Env,
        dir: &Path,
        stream: &Stream,
        through: Lsn,
        history_digest: Option<u64>,
    ) -> Result<Option<(SavedCatalog, Arc<Catalog>)>, Fault> {
        let (path, end) = (dir.join(WHOLE_FILE), stream.received());
        let versions = control::read::<Vec<CatalogVersion>>(env, &path)?.ok_or_else(|| Fault::missing(&path))?;
        let mut has_later = versions.iter().any(|&(from, _)| from > end);
        let Some(mut last) = versions.into_iter().rfind(|&(from, _)| from <= end) else { return Ok(None) };

        let path = dir.join(PATCHES_FILE);
        let mut patches: Patches = match control::read(env, &path)? {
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
            write_only(env, dir, &last)?;
            patches.clear();
        }
        let saved = Saved { patches: takes_patches(&last).then_some(patches), through };

        let is_current = |version: &CatalogVersion| history_digest.is_none_or(|it| it == version.1.history_digest);
        let patches = is_current(&last).then(Vec::new);
        let mut reader = stream.read_commits(through.max(last.0).max(stream.oldest_served()))?;
        while !is_current(&last) {
            let Some(Next::Frame(frame)) = reader.as_mut().map(|reader| reader.next(end)).transpose()? else {
                let cause = Malformed("it does not have the catalog that goes with the commit log's end");
                return Err(Fault::damaged(&path, 0)(cause));
            };
            for located in frame.records()? {
                last = version_made_by(&located, &last).map_err(Fault::damaged(&path, 0))?.unwrap_or(last);
            }
        }
        let unsaved = Unsaved { durable: (end, last.1.clone()), patches };
        Ok(Some((SavedCatalog::new(env, dir, saved, unsaved), last.1)))
    }

    /// The commit log is durable so far, and has this catalog there, by way of these `patches` since the last call.
    pub fn note_durable(&self, durable: CatalogVersion, patches: Patches) {
        let unsaved = &mut *self.unsaved.lock();
        if !patches.is_empty() {
            unsaved.patches.iter_mut().for_each(|earlier| earlier.extend_from_slice(&patches));
            unsaved.patches.take_if(|patches| are_too_many(patches, &durable.1));
        }
        unsaved.durable = durable;
    }

    /// The position from which a start must look for patches in the commit log.
    pub fn saved_through(&self) -> Lsn {
        self.saved.lock().through
    }

    /// Saves the version that is in force, unless the files have it. If that fails, it may be tried again.
    pub fn keep_up(&self) -> Result<(), Fault> {
        self.save(&[])
    }

    /// The same, and saves the whole of some `later` versions, whose frames are about to be appended without their patches.
    pub fn save(&self, later: &[&CatalogVersion]) -> Result<(), Fault> {
        let saved = &mut *self.saved.lock();
        let (durable, new) = {
            let unsaved = &mut *self.unsaved.lock();
            (unsaved.durable.clone(), unsaved.patches.replace(Vec::new()))
        };
        let end = durable.0;
        if !later.is_empty() || new.as_ref().is_none_or(|new| !new.is_empty()) {
            let written = self.write(saved, durable, new, later);
            written.inspect_err(|_| self.unsaved.lock().patches = None)?;
        }
        saved.through = end;
        Ok(())
    }

    fn write(
        &self,
        saved: &mut Saved,
        durable: CatalogVersion,
        new: Option<Patches>,
        later: &[&CatalogVersion],
    ) -> Result<(), Fault> {
        let write_patches = |patches: &Patches| control::write(&self.env, &self.dir.join(PATCHES_FILE), patches);
        let all = saved.patches.as_deref().zip(new).map(|(old, new)| [old, &new].concat());
        if let Some(all) = all.filter(|all| later.is_empty() && !are_too_many(all, &durable.1)) {
            drop(durable);
            return write_patches(&all).map(|()| saved.patches = Some(all));
        }
        if saved.patches.is_none() {
            write_patches(&Vec::new())?;
        }
        // The patches that are left in their file are older, and so are passed over.
        let versions = [&[&durable], later].concat();
        control::write(&self.env, &self.dir.join(WHOLE_FILE), &versions)?;
        saved.patches = takes_patches(versions[later.len()]).then(Vec::new);
        Ok(())
    }
}

/// Replaces both files with one version.
fn write_only(env: &Env, dir: &Path, version: &CatalogVersion) -> Result<(), Fault> {
    control::write(env, &dir.join(WHOLE_FILE), &vec![version])?;
    control::write(env, &dir.join(PATCHES_FILE), &Patches::new())
}

fn are_too_many(patches: &Patches, catalog: &Catalog) -> bool {
    let bytes: usize = patches.iter().map(|(_, patch)| patch.len()).sum();
    bytes > PATCH_BYTES_MIN + PATCH_BYTES_PER_TABLE * catalog.tables.len()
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
