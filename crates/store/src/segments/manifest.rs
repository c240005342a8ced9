//! Segments' files, and the engine's rows that name them.
//!
//! The names share the engine with the versions, so a crash cuts both at one instant. A file that the engine does not
//! name at a start was either not finished or no longer needed, and is removed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use freshet_env::Env;
use freshet_segments::{Cache, Segment, Version};
use freshet_types::{Fault, Op, TableId};
use parking_lot::{Mutex, RwLock};

use super::allowance::Allowance;
use super::directory::KeyDirectory;
use super::folders::{Folders, SEGMENTS_IN_A_FOLDER, further_folders};
use super::piece::{Piece, Run};
use super::set::SegmentSet;
use crate::damage::Damage;
use crate::engine::{Access, Batch, Cursor, Engine};
use crate::latest::Latest;
use crate::system::{self, Key, SegmentName};

const FILE_PREFIX: &str = "segment-";
/// Of the store's memory, this part keeps segments' indexes, and the pages and rows that reads by key share.
const CACHE_SHARE: u64 = 8;
/// And this part the pages that readers hold where many segments overlap, and the marks that spare them that.
const PAGES_SHARE: u64 = 8;
/// A job in key order lies over its table's segments once, and needs no directory.
const UNLISTED_DEPTH_MAX: usize = 2;

pub struct Manifest {
    pub env: Env,
    dir: PathBuf,
    cache: Arc<Cache>,
    /// Shared by all readers.
    pub pages: Allowance,
    /// The part of `pages` that marks may take.
    pub marks: Allowance,
    /// The part of `pages` that directories of keys may take.
    directories: Allowance,
    pub folders: Folders,
    pub damage: Damage,
    /// See [`StoreOptions::segment_bytes`](crate::StoreOptions::segment_bytes).
    pub segment_bytes: u64,
    pub reserved_bytes: u64,
    /// If not, readers need not look.
    pub may_have_segments: bool,
    set: Latest<SegmentSet>,
    next_number: AtomicU64,
    /// Segments that are no longer named. It is locked throughout an edit, so the engine and the set change in one order.
    unnamed: Mutex<Vec<Arc<Segment>>>,
    /// Read while a checkpoint links files, and written while files are removed.
    removing: RwLock<()>,
}

/// One change to a table's segments. A crash keeps or loses it whole.
#[derive(Default)]
pub struct Edit {
    /// Each is new, or takes the place of the piece with its number.
    pub named: Vec<Piece>,
    pub unnamed: Vec<u64>,
}

/// What segments take of a store's memory: their cache, their readers' pages, and what folds read and write.
pub fn reserved_bytes(memory_bytes: u64, segment_bytes: u64) -> u64 {
    let wanted = memory_bytes / CACHE_SHARE + memory_bytes / PAGES_SHARE + SEGMENTS_IN_A_FOLDER * segment_bytes;
    let further = further_folders(memory_bytes, segment_bytes) * SEGMENTS_IN_A_FOLDER * segment_bytes;
    if segment_bytes == 0 { 0 } else { wanted.min(memory_bytes / 3) + further }
}

fn file_name(number: u64) -> String {
    format!("{FILE_PREFIX}{number:06}")
}

impl Manifest {
    pub fn open(
        env: &Env,
        dir: &Path,
        (memory_bytes, segment_bytes): (u64, u64),
        names: BTreeMap<u64, SegmentName>,
        damage: Damage,
    ) -> Result<Manifest, Fault> {
        let mut missing = BTreeSet::from_iter(names.keys().copied().map(file_name));
        for name in env.disk.list(dir).map_err(Fault::disk(dir))? {
            if name.starts_with(FILE_PREFIX) && !missing.remove(&name) {
                env.disk.remove(&dir.join(name)).map_err(Fault::disk(dir))?;
            }
        }
        if let Some(name) = missing.first() {
            return Err(Fault::DamagedStore(format!("{}, which is missing", dir.join(name).display())));
        }

        let (cache, mut set) = (Cache::new(memory_bytes / CACHE_SHARE), SegmentSet::default());
        let next_number = names.last_key_value().map_or(0, |(number, _)| number + 1);
        for (number, SegmentName { table, run, from, is_final, summary }) in names {
            let segment = Arc::new(Segment::new(env, dir.join(file_name(number)), summary, &cache));
            set.insert(Arc::new(Piece { from, is_final, ..Piece::whole(number, table, Run(run), segment) }));
        }
        let pages = Allowance::new(memory_bytes / PAGES_SHARE);
        let latest = Latest::default();
        let may_have_segments = segment_bytes > 0 || !set.is_empty();
        latest.store(Arc::new(set));
        Ok(Manifest {
            env: env.clone(),
            dir: dir.to_owned(),
            cache,
            marks: pages.part(pages.bytes_max / 4 * 3),
            directories: pages.part(pages.bytes_max / 4),
            pages,
            folders: Folders::new(memory_bytes, segment_bytes),
            damage,
            segment_bytes,
            reserved_bytes: reserved_bytes(memory_bytes, segment_bytes),
            may_have_segments,
            set: latest,
            next_number: AtomicU64::new(next_number),
            unnamed: Mutex::default(),
            removing: RwLock::default(),
        })
    }

    pub fn set(&self) -> Arc<SegmentSet> {
        self.set.load()
    }

    /// Begins a run that several threads may write. It takes a number that no segment will have.
    pub fn new_run(&self) -> Run {
        Run(self.next_number.fetch_add(1, Ordering::Relaxed))
    }

    /// Makes a durable file, which is then ready to be named. With no `run`, it begins one.
    pub fn write(&self, table: TableId, run: Option<Run>, versions: &[Version]) -> Result<Piece, Fault> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let (disk, path) = (&self.env.disk, self.dir.join(file_name(number)));
        let summary = freshet_segments::write(&self.env, &path, versions).inspect_err(|_| _ = disk.remove(&path))?;
        disk.sync_dir(&self.dir).map_err(Fault::disk(&self.dir))?;
        let segment = Arc::new(Segment::new(&self.env, path, summary, &self.cache));
        Ok(Piece::whole(number, table, run.unwrap_or(Run(number)), segment))
    }

    /// Lists a piece that has just been written from `versions`, if several others lie beneath it.
    /// Nobody reads the ranges of a copy until the last has come, and they are then folded.
    pub fn list_if_deep(&self, piece: Piece, versions: &[Version]) -> Piece {
        let (set, middle) = (self.set(), versions[versions.len() / 2].head);
        let depth = || set.of(piece.table).reaching(middle.key, |last| last >= middle.key).len();
        if middle.op == Op::Copied || depth() < UNLISTED_DEPTH_MAX {
            return piece;
        }
        let last = set.directories_of(piece.table).next_back();
        Piece { directory: KeyDirectory::list(last, piece.number, versions, &self.directories), ..piece }
    }

    /// For pieces that were written, and will never be named. What cannot be removed now goes at the next start.
    pub fn discard(&self, pieces: &[Piece]) {
        pieces.iter().for_each(|piece| _ = self.env.disk.remove(piece.segment.path()));
    }

    pub fn edit(&self, rows: &dyn Engine, table: TableId, Edit { named, unnamed }: Edit) -> Result<(), Fault> {
        let mut batch = Batch::default();
        unnamed.iter().for_each(|&number| batch.delete(&Key::Segment(number).encode()));
        for piece in &named {
            assert!(piece.table == table && piece.from[..] <= *piece.last_key(), "a piece holds a key of its table");
            let (from, summary) = (piece.from.clone(), piece.summary().clone());
            let name = SegmentName { table, run: piece.run.0, from, is_final: piece.is_final, summary };
            name.put(piece.number, &mut batch);
        }
        if batch.is_empty() {
            return Ok(());
        }
        let mut obsolete = self.unnamed.lock();
        rows.write(batch)?;
        let mut set = SegmentSet::clone(&self.set());
        obsolete.extend(unnamed.into_iter().filter_map(|number| set.remove(number)).map(|piece| piece.segment.clone()));
        named.into_iter().for_each(|piece| set.insert(Arc::new(piece)));
        self.set.store(Arc::new(set));
        Ok(())
    }

    pub fn unnamed_bytes(&self) -> u64 {
        self.unnamed.lock().iter().map(|segment| segment.summary().file_bytes).sum()
    }

    /// Removes the files that are neither named nor being read. That takes a flush.
    pub fn remove_unnamed(&self, rows: &dyn Engine) -> Result<(), Fault> {
        let unused = Vec::from_iter(self.unnamed.lock().extract_if(.., |segment| Arc::strong_count(segment) == 1));
        if unused.is_empty() {
            return Ok(());
        }
        if let Err(fault) = rows.flush() {
            self.unnamed.lock().extend(unused);
            return fault.unless_full_disk();
        }
        let _no_checkpoint = self.removing.write();
        unused.iter().try_for_each(|segment| self.env.disk.remove(segment.path()).map_err(Fault::disk(segment.path())))
    }

    /// For the readers that outlast the directory. A file that cannot be opened fails only those that need it.
    pub fn keep_open(&self) {
        let (set, unnamed) = (self.set(), self.unnamed.lock());
        set.all().map(|piece| &piece.segment).chain(&*unnamed).for_each(|segment| _ = segment.keep_open());
    }

    /// The engine's checkpoint, with the files that it names.
    pub fn checkpoint(&self, rows: &dyn Engine, into: &Path, access: Access) -> Result<Box<dyn Cursor>, Fault> {
        let _nothing_removed = self.removing.read();
        let mut copy = rows.checkpoint(into, access)?;
        for name in system::segment_names(&mut *copy)?.into_keys().map(file_name) {
            self.env.disk.link(&self.dir.join(&name), &into.join(&name)).map_err(Fault::disk(into))?;
        }
        self.env.disk.sync_dir(into).map_err(Fault::disk(into))?;
        Ok(copy)
    }

    pub fn disk_and_memory_bytes(&self) -> (u64, u64) {
        if !self.may_have_segments {
            return (0, 0);
        }
        (self.set().totals().file_bytes + self.unnamed_bytes(), self.cache.bytes_used())
    }
}
