//! One machine's simulated files, by path, with the disk's capacity.

use std::io::{self, ErrorKind};
use std::path::{Component, Path};
use std::sync::Arc;

use parking_lot::Mutex;

use super::dice::Dice;
use super::files::{Contents, Directory, Node};
use crate::Space;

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

    pub fn directory(&self, path: &Path) -> io::Result<Arc<Mutex<Directory>>> {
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

    pub fn set(&self, path: &Path, node: Option<Node>, dice: &Dice) -> io::Result<()> {
        let (directory, name) = self.entry(path)?;
        directory.lock().change(vec![(name, node)], dice.any());
        Ok(())
    }

    pub fn rename(&self, from: &Path, to: &Path, dice: &Dice) -> io::Result<()> {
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

    pub fn create_dir(&self, path: &Path, dice: &Dice) -> io::Result<()> {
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
    pub fn remove_tree(&self, path: &Path, dice: &Dice) -> io::Result<()> {
        if let Ok(names) = self.list(path) {
            names.iter().try_for_each(|name| self.remove_tree(&path.join(name), dice))?;
        }
        self.set(path, None, dice)
    }

    pub fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        Ok(self.directory(path)?.lock().cached.keys().cloned().collect())
    }

    /// How far the file may grow before the disk is full.
    pub fn size_max(&self, contents: &Mutex<Contents>) -> u64 {
        self.space().free_bytes.saturating_add(contents.lock().cached.len() as u64)
    }

    pub fn space(&self) -> Space {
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
