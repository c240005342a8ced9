//! The files of index runs. No block leaves here before its checksum has held.
//!
//! A checksum also covers the file's random id, the block's offset and the format's version.
//!
//! Most files are merged into others within seconds, so none is synced when it is written. One that
//! lasts is [made durable](RunFile::make_durable) later. Only then does it get the footer without
//! which no later process uses it. Any other file is removed with its last handle.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use freshet_env::{Env, File};
use freshet_types::crc32c;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::file::allocated;
use crate::key_heads::KeyHeads;
use crate::page_cache::{Page, PageCache, Slots};

/// Raising it has every run made again.
const FORMAT_VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 4;
const WRITE_BYTES: usize = 256 << 10;
/// Runs hold this part of the files that the process may open, and at most so many.
const OPEN_FILES_SHARE: u64 = 16;
const OPEN_FILES_MAX: u64 = 4096;

/// A block of a run.
pub struct Block {
    /// Without the checksum.
    pub bytes: Vec<u8>,
    /// Of an inner block's entries, if it is cached.
    pub heads: KeyHeads,
}

/// Where a block lies in its file. Its checksum follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub bytes: u32,
}

impl Extent {
    /// The extent so many blocks further on, where all have this one's size.
    pub fn later(self, blocks: u64) -> Extent {
        Extent { offset: self.offset + blocks * (u64::from(self.bytes) + CHECKSUM_BYTES as u64), ..self }
    }
}

/// One store's run files, with the blocks and descriptors that their readers share.
pub struct RunFiles {
    env: Env,
    dir: PathBuf,
    blocks: PageCache<Block>,
    open: Cache<u64, Arc<dyn File>, UnitWeighter, FxBuildHasher>,
    disk_bytes: AtomicU64,
}

impl RunFiles {
    /// For files in `dir`, of which `cache_bytes` are kept in memory.
    pub fn new(env: &Env, dir: &Path, cache_bytes: u64) -> Arc<RunFiles> {
        let open_files = (env.disk.open_files_max() / OPEN_FILES_SHARE).min(OPEN_FILES_MAX);
        let shards = 1 << (open_files / 256).max(1).ilog2();
        let open = OptionsBuilder::new().weight_capacity(open_files).shards(shards).build().expect("it has a capacity");
        Arc::new(RunFiles {
            env: env.clone(),
            dir: dir.to_owned(),
            blocks: PageCache::new(cache_bytes),
            open: Cache::with_options(open, UnitWeighter, FxBuildHasher, Default::default()),
            disk_bytes: AtomicU64::new(0),
        })
    }

    /// Begins a file, whose name is `stem`, a hyphen and its id.
    pub fn create(self: &Arc<Self>, stem: &str) -> io::Result<Appender> {
        let id = self.env.random.next_u64();
        let file = self.handle(&format!("{stem}-{id:016x}"), id);
        Ok(Appender { handle: self.env.disk.create(&file.path)?, file, buffer: Vec::new() })
    }

    /// Takes over a file that an earlier process made, and reads its footer.
    /// The file is removed if that fails.
    pub fn adopt(self: &Arc<Self>, name: &str) -> io::Result<(Arc<RunFile>, Vec<u8>)> {
        let id = name.rsplit('-').next().and_then(|id| u64::from_str_radix(id, 16).ok());
        let file = self.handle(name, id.unwrap_or(0));
        let (handle, mut length) = (file.open()?, [0; 4]);
        file.grow(handle.size()?);
        let end = file.bytes().checked_sub(length.len() as u64).ok_or(io::ErrorKind::UnexpectedEof)?;
        handle.read_at(end, &mut length)?;
        let bytes = u32::from_le_bytes(length);
        let offset = end.checked_sub(u64::from(bytes) + CHECKSUM_BYTES as u64).ok_or(io::ErrorKind::UnexpectedEof)?;
        let footer = file.read(Extent { offset, bytes })?;
        file.is_kept.store(true, Relaxed);
        Ok((file, footer.bytes))
    }

    /// Removes a file that an earlier process made.
    pub fn remove(&self, name: &str) {
        _ = self.env.disk.remove(&self.dir.join(name));
    }

    /// The size of all files that have a handle.
    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Relaxed)
    }

    /// The memory that cached blocks take now.
    pub fn memory_bytes(&self) -> u64 {
        self.blocks.bytes_used()
    }

    fn handle(self: &Arc<Self>, name: &str, id: u64) -> Arc<RunFile> {
        let (bytes, is_kept, is_damaged) = Default::default();
        Arc::new(RunFile { files: self.clone(), id, path: self.dir.join(name), bytes, is_kept, is_damaged })
    }
}

/// A file that holds one or more runs.
pub struct RunFile {
    files: Arc<RunFiles>,
    id: u64,
    path: PathBuf,
    bytes: AtomicU64,
    is_kept: AtomicBool,
    is_damaged: AtomicBool,
}

impl RunFile {
    /// Syncs a file that is complete, and ends it with a footer for [`RunFiles::adopt`].
    pub fn make_durable(&self, footer: &[u8]) -> io::Result<()> {
        let (handle, offset) = (self.open()?, self.bytes());
        handle.sync().map_err(|cause| self.damaged(cause))?;
        let end = [footer, &self.checksum(offset, footer), &(footer.len() as u32).to_le_bytes()].concat();
        handle.write_at(offset, &end)?;
        self.grow(end.len() as u64);
        self.is_kept.store(true, Relaxed);
        Ok(())
    }

    /// Whether the file will outlast its handles.
    pub fn is_durable(&self) -> bool {
        self.is_kept.load(Relaxed)
    }

    /// Has the file removed with its last handle, even if it is durable.
    pub fn discard(&self) {
        self.is_kept.store(false, Relaxed);
    }

    /// Whether a read has found the file missing, short or corrupt.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// The file's size.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The cache of all the store's runs.
    pub(super) fn cache(&self) -> &PageCache<Block> {
        &self.files.blocks
    }

    /// Leaves a block in a slot of the cache, with room for its `children`.
    pub(super) fn share(&self, slots: &Slots<Block>, index: usize, block: Block, children: usize) -> Arc<Page<Block>> {
        let bytes = allocated(block.bytes.capacity()) + block.heads.memory_bytes();
        self.cache().keep(slots, index, block, bytes, children)
    }

    /// Reads a block, and leaves the cache alone.
    pub(super) fn read(&self, Extent { offset, bytes }: Extent) -> io::Result<Block> {
        let mut buffer = vec![0; bytes as usize + CHECKSUM_BYTES];
        self.open()?.read_at(offset, &mut buffer).map_err(|cause| self.damaged(cause))?;
        let (block, checksum) = buffer.split_at(bytes as usize);
        if checksum != self.checksum(offset, block) {
            return Err(self.damaged(io::Error::other(format!("the block at offset {offset} fails its checksum"))));
        }
        buffer.truncate(bytes as usize);
        Ok(Block { bytes: buffer, heads: KeyHeads::default() })
    }

    fn open(&self) -> io::Result<Arc<dyn File>> {
        if let Some(handle) = self.files.open.get(&self.id) {
            return Ok(handle);
        }
        match self.files.env.disk.open(&self.path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Err(self.damaged(cause)),
            opened => opened.inspect(|handle| self.files.open.insert(self.id, handle.clone())),
        }
    }

    fn damaged(&self, cause: io::Error) -> io::Error {
        if !self.is_damaged.swap(true, Relaxed) {
            tracing::warn!(file = %self.path.display(), %cause, "part of an index is damaged, and will be made again");
        }
        cause
    }

    fn checksum(&self, offset: u64, block: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let salt = u128::from(self.id) << 64 | u128::from(FORMAT_VERSION) << 56 | u128::from(offset);
        crc32c(&[&salt.to_le_bytes(), block]).to_le_bytes()
    }

    fn grow(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.files.disk_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for RunFile {
    fn drop(&mut self) {
        self.files.open.remove(&self.id);
        self.files.disk_bytes.fetch_sub(self.bytes(), Relaxed);
        if !self.is_kept.load(Relaxed) {
            // What cannot be removed now goes after the next start.
            _ = self.files.env.disk.remove(&self.path);
        }
    }
}

/// Writes blocks to the end of a new file. They can be read once it has been flushed.
pub struct Appender {
    pub(super) file: Arc<RunFile>,
    handle: Arc<dyn File>,
    buffer: Vec<u8>,
}

impl Appender {
    pub(super) fn put(&mut self, block: &[u8]) -> io::Result<Extent> {
        if self.buffer.len() >= WRITE_BYTES {
            self.flush()?;
        }
        let offset = self.file.bytes() + self.buffer.len() as u64;
        self.buffer.extend_from_slice(block);
        self.buffer.extend(self.file.checksum(offset, block));
        Ok(Extent { offset, bytes: block.len() as u32 })
    }

    /// Hands all blocks so far to the operating system.
    pub fn flush(&mut self) -> io::Result<()> {
        self.handle.write_at(self.file.bytes(), &self.buffer)?;
        self.file.grow(self.buffer.len() as u64);
        self.buffer.clear();
        Ok(())
    }
}
