//! The disk seam over simulated files: paths, a capacity, and the faults that a story has ordered.

use std::io::{self, ErrorKind};
use std::mem::take;
use std::path::{Component, Path};
use std::sync::Arc;

use parking_lot::Mutex;

use super::dice::Dice;
use super::files::{Contents, Directory, Node};
use super::machine::Life;
use crate::{Disk, File, Space};

/// What a sync that was made to fail says.
pub const FAILED_SYNC: &str = "the disk failed to write";

pub struct Drive {
    pub root: Node,
    pub capacity_bytes: Option<u64>,
    pub fail_next_sync: bool,
}

impl Drive {
    pub fn new() -> Drive {
        Drive { root: Node::empty_directory(), capacity_bytes: None, fail_next_sync: false }
    }

    pub fn lose_power(&mut self, dice: &Dice) {
        self.root.lose_power(dice, dice.pick(&[0, u64::MAX / 2, u64::MAX]));
    }

    pub fn file(&self, path: &Path) -> io::Result<Arc<Mutex<Contents>>> {
        match self.find(path)? {
            Node::File(contents) => Ok(contents),
            Node::Directory(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn directory(&self, path: &Path) -> io::Result<Arc<Mutex<Directory>>> {
        as_directory(self.find(path)?)
    }

    fn find(&self, path: &Path) -> io::Result<Node> {
        names(path).try_fold(self.root.clone(), |node, name| {
            as_directory(node)?.lock().cached.get(&name).cloned().ok_or(ErrorKind::NotFound.into())
        })
    }

    /// The directory that holds the path's last name, and that name.
    fn entry(&self, path: &Path) -> io::Result<(Arc<Mutex<Directory>>, String)> {
        let (directory, name) = path.parent().zip(names(path).last()).ok_or(ErrorKind::InvalidInput)?;
        Ok((self.directory(directory)?, name))
    }

    fn set(&self, path: &Path, node: Option<Node>, dice: &Dice) -> io::Result<()> {
        let (directory, name) = self.entry(path)?;
        directory.lock().change(vec![(name, node)], dice.any());
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path, dice: &Dice) -> io::Result<()> {
        let (node, (source, old), (target, new)) = (self.find(from)?, self.entry(from)?, self.entry(to)?);
        match (&node, self.find(to)) {
            (Node::File(_), Ok(Node::Directory(_))) => return Err(ErrorKind::IsADirectory.into()),
            (Node::Directory(_), Ok(Node::File(_))) => return Err(ErrorKind::NotADirectory.into()),
            (_, Ok(Node::Directory(directory))) if !directory.lock().cached.is_empty() => {
                return Err(ErrorKind::DirectoryNotEmpty.into());
            }
            _ => {}
        }
        let luck = dice.any();
        if Arc::ptr_eq(&source, &target) {
            source.lock().change(vec![(old, None), (new, Some(node))], luck);
        } else {
            source.lock().change(vec![(old, None)], luck);
            target.lock().change(vec![(new, Some(node))], luck);
        }
        Ok(())
    }

    fn create_dir(&self, path: &Path, dice: &Dice) -> io::Result<()> {
        let Some(parent) = path.parent().filter(|_| names(path).next().is_some()) else { return Ok(()) };
        if self.find(parent).is_err() {
            self.create_dir(parent, dice)?;
        }
        match self.find(path) {
            Ok(Node::File(_)) => return Err(ErrorKind::AlreadyExists.into()),
            Ok(Node::Directory(_)) => {}
            Err(_) => self.set(path, Some(Node::empty_directory()), dice)?,
        }
        self.directory(parent).map(|parent| parent.lock().sync())
    }

    /// Name by name, so that a power cut can leave a part.
    fn remove_tree(&self, path: &Path, dice: &Dice) -> io::Result<()> {
        if let Ok(names) = self.list(path) {
            names.iter().try_for_each(|name| self.remove_tree(&path.join(name), dice))?;
        }
        self.set(path, None, dice)
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        Ok(self.directory(path)?.lock().cached.keys().cloned().collect())
    }

    /// How far the file may grow before the disk is full.
    fn size_max(&self, contents: &Mutex<Contents>) -> u64 {
        self.space().free_bytes.saturating_add(contents.lock().cached.len() as u64)
    }

    fn space(&self) -> Space {
        let free_bytes =
            self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.root.used_bytes()));
        Space { free_bytes, total_bytes: self.capacity_bytes.unwrap_or(u64::MAX) }
    }
}

fn names(path: &Path) -> impl Iterator<Item = String> {
    let named = path.components().filter(|part| matches!(part, Component::Normal(_)));
    named.map(|name| name.as_os_str().to_string_lossy().into_owned())
}

fn as_directory(node: Node) -> io::Result<Arc<Mutex<Directory>>> {
    match node {
        Node::Directory(directory) => Ok(directory),
        Node::File(_) => Err(ErrorKind::NotADirectory.into()),
    }
}

impl Disk for Life {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenFile { life: self.clone(), contents: self.drive()?.file(path)? }))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let contents = Arc::<Mutex<Contents>>::default();
        self.write_to_disk(|drive| match drive.directory(path) {
            Ok(_) => Err(ErrorKind::IsADirectory.into()),
            Err(_) => drive.set(path, Some(Node::File(contents.clone())), self.dice()),
        })?;
        Ok(Arc::new(OpenFile { life: self.clone(), contents }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.rename(from, to, self.dice()))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.file(path).and_then(|_| drive.set(path, None, self.dice())))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.create_dir(path, self.dice()))
    }

    fn remove_dir(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| match drive.directory(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            found => found.and_then(|_| drive.remove_tree(path, self.dice())),
        })
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.drive()?.list(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.write_to_disk(|drive| drive.directory(path).map(|directory| directory.lock().sync()))
    }

    fn space(&self, _: &Path) -> io::Result<Space> {
        Ok(self.drive()?.space())
    }
}

struct OpenFile {
    life: Life,
    contents: Arc<Mutex<Contents>>,
}

impl OpenFile {
    fn change(&self, change: impl FnOnce(&mut Drive, &Mutex<Contents>) -> io::Result<()>) -> io::Result<()> {
        self.life.write_to_disk(|drive| change(drive, &self.contents))
    }
}

impl File for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.life.check()?;
        let contents = self.contents.lock();
        let rest = contents.cached.get(offset as usize..).unwrap_or_default();
        buffer.copy_from_slice(rest.get(..buffer.len()).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(|drive, contents| {
            let fits = drive.size_max(contents).saturating_sub(offset).min(bytes.len() as u64) as usize;
            contents.lock().write(offset as usize, &bytes[..fits]);
            if fits < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn size(&self) -> io::Result<u64> {
        self.life.check().map(|()| self.contents.lock().cached.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.change(|_, contents| {
            contents.lock().set_size(size as usize);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.change(|drive, contents| {
            if take(&mut drive.fail_next_sync) {
                contents.lock().fail_sync();
                return Err(io::Error::other(FAILED_SYNC));
            }
            contents.lock().sync();
            Ok(())
        })
    }

    fn punch_hole(&self, offset: u64, length: u64) -> io::Result<()> {
        self.change(|_, contents| {
            contents.lock().punch_hole(offset as usize, length as usize);
            Ok(())
        })
    }
}
