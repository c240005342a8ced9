//! What a simulated disk holds. Each file and directory has a cached state, which reads see, a durable
//! one, and the changes between the two. A sync applies those changes; a power cut applies some.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::dice::Dice;

/// The unit that reaches the disk whole or not at all.
const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
pub enum Node {
    File(Arc<Mutex<Contents>>),
    Directory(Arc<Mutex<Directory>>),
}

/// All that a disk showed at one moment.
#[derive(Clone)]
pub struct DiskImage(pub(super) Node);

impl Node {
    pub fn empty_directory() -> Node {
        Node::Directory(Arc::default())
    }

    /// A separate copy of what reads see, in which all is durable.
    pub fn durable_copy(&self) -> Node {
        match self {
            Node::File(contents) => {
                let Contents { cached, holes, .. } = &*contents.lock();
                let (cached, durable, holes) = (cached.clone(), cached.clone(), holes.clone());
                Node::File(Arc::new(Mutex::new(Contents { cached, durable, holes, unsynced: Vec::new() })))
            }
            Node::Directory(directory) => {
                let copy = |(name, node): (&String, &Node)| (name.clone(), node.durable_copy());
                let cached: BTreeMap<_, _> = directory.lock().cached.iter().map(copy).collect();
                Node::Directory(Arc::new(Mutex::new(Directory {
                    durable: cached.clone(),
                    cached,
                    unsynced: Vec::new(),
                })))
            }
        }
    }

    pub fn used_bytes(&self) -> u64 {
        match self {
            Node::File(contents) => contents.lock().used_bytes(),
            Node::Directory(directory) => directory.lock().cached.values().map(Node::used_bytes).sum(),
        }
    }

    /// Keeps each unsynced change of a name whose luck is below `names_kept`, and some of the data.
    pub fn lose_power(&self, dice: &Dice, names_kept: u64) {
        match self {
            Node::File(contents) => contents.lock().lose_power(dice),
            Node::Directory(directory) => {
                let mut directory = directory.lock();
                directory.lose_power(names_kept);
                directory.cached.values().for_each(|node| node.lose_power(dice, names_kept));
            }
        }
    }
}

#[derive(Default)]
pub struct Contents {
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Write>,
    /// Sectors that take no space.
    holes: BTreeSet<usize>,
}

enum Write {
    Bytes { offset: usize, bytes: Vec<u8> },
    Size(usize),
}

impl Contents {
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        if !bytes.is_empty() {
            overwrite(&mut self.cached, offset, bytes);
            self.fill_holes(offset / SECTOR_BYTES..(offset + bytes.len()).div_ceil(SECTOR_BYTES));
            self.unsynced.push(Write::Bytes { offset, bytes: bytes.to_vec() });
        }
    }

    pub fn set_size(&mut self, size: usize) {
        self.cached.resize(size, 0);
        self.fill_holes(size / SECTOR_BYTES..usize::MAX);
        self.unsynced.push(Write::Size(size));
    }

    pub fn punch_hole(&mut self, offset: usize, length: usize) {
        let end = offset.saturating_add(length).min(self.cached.len());
        if offset < end {
            self.write(offset, &vec![0; end - offset]);
            self.holes.extend(offset.div_ceil(SECTOR_BYTES)..end / SECTOR_BYTES);
        }
    }

    fn fill_holes(&mut self, sectors: Range<usize>) {
        self.holes.extract_if(sectors, |_| true).for_each(drop);
    }

    pub fn used_bytes(&self) -> u64 {
        (self.cached.len() - self.holes.len() * SECTOR_BYTES) as u64
    }

    pub fn sync(&mut self) {
        for write in take(&mut self.unsynced) {
            match write {
                Write::Bytes { offset, bytes } => overwrite(&mut self.durable, offset, &bytes),
                Write::Size(size) => self.durable.resize(size, 0),
            }
        }
        self.durable.resize(self.cached.len(), 0);
    }

    /// As on Linux: reads go on showing the bytes, and a later sync succeeds without writing them.
    pub fn fail_sync(&mut self) {
        self.unsynced.retain(|write| matches!(write, Write::Size(_)));
    }

    pub fn flip_bit(&mut self, offset: usize, bit: u8) {
        self.cached[offset] ^= 1 << bit;
        if let Some(byte) = self.durable.get_mut(offset) {
            *byte ^= 1 << bit;
        }
    }

    fn lose_power(&mut self, dice: &Dice) {
        let kept = dice.pick(&[0.0, 0.0, 0.5, 0.9, 1.0]);
        for write in take(&mut self.unsynced) {
            match write {
                Write::Bytes { offset, bytes } => {
                    let (first, rest) = bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
                    let mut offset = offset;
                    for piece in [first].into_iter().chain(rest.chunks(SECTOR_BYTES)) {
                        if dice.chance(kept) {
                            overwrite(&mut self.durable, offset, piece);
                        }
                        offset += piece.len();
                    }
                }
                Write::Size(size) if dice.chance(kept) => self.durable.resize(size, 0),
                Write::Size(_) => {}
            }
        }
        // A longer size can reach the disk without the data that made it so.
        if self.durable.len() < self.cached.len() && dice.chance(0.25) {
            self.durable.resize(self.cached.len(), 0);
        }
        self.cached.clone_from(&self.durable);
        self.fill_holes(self.cached.len() / SECTOR_BYTES..usize::MAX);
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}

#[derive(Default)]
pub struct Directory {
    pub cached: BTreeMap<String, Node>,
    durable: BTreeMap<String, Node>,
    unsynced: Vec<Naming>,
}

/// Names that change together or not at all.
struct Naming {
    names: Vec<(String, Option<Node>)>,
    /// Drawn beforehand, so that both halves of a move between directories can share one fate.
    luck: u64,
}

impl Directory {
    /// Points each name at a node, or removes it.
    pub fn change(&mut self, names: Vec<(String, Option<Node>)>, luck: u64) {
        rename(&mut self.cached, names.clone());
        self.unsynced.push(Naming { names, luck });
    }

    pub fn sync(&mut self) {
        take(&mut self.unsynced).into_iter().for_each(|naming| rename(&mut self.durable, naming.names));
    }

    /// Changes to different names survive independently; those to one name, only in order.
    fn lose_power(&mut self, kept: u64) {
        let mut undone = BTreeSet::new();
        for Naming { names, luck } in take(&mut self.unsynced) {
            if luck < kept && names.iter().all(|(name, _)| !undone.contains(name)) {
                rename(&mut self.durable, names);
            } else {
                undone.extend(names.into_iter().map(|(name, _)| name));
            }
        }
        self.cached.clone_from(&self.durable);
    }
}

fn rename(entries: &mut BTreeMap<String, Node>, names: Vec<(String, Option<Node>)>) {
    for (name, node) in names {
        match node {
            Some(node) => entries.insert(name, node),
            None => entries.remove(&name),
        };
    }
}
