//! Where the translator puts what open transactions cannot keep in memory: one file, which has no name and so ends with
//! the process. Nothing in it is needed after a session, and it is never synced.
//!
//! The physical WAL has values that must stay off the decoder's disk, and a long one does not say whose it is until its row
//! comes. So all is enciphered with AES-GCM, under a key that only this process has.
//!
//! Putting never fails. What the disk has no room for stays in memory, and [`Spill::check`] then ends the session.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use freshet_env::{Env, File};
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Interruption, Result};

const PAGE_BYTES: u64 = 4096;

type Tag = [u8; 16];

/// The default has no disk, and keeps all in memory.
#[derive(Clone, Default)]
pub struct Spill(Option<Arc<SpillFile>>);

struct SpillFile {
    env: Env,
    path: PathBuf,
    key: LessSafeKey,
    space: Mutex<Space>,
}

#[derive(Default)]
struct Space {
    /// It is open while it holds anything.
    file: Option<Arc<dyn File>>,
    end: u64,
    /// Starts and lengths. None touches another, or the end.
    holes: BTreeMap<u64, u64>,
    puts: u64,
    puts_checked: u64,
    #[cfg(test)]
    reads: u64,
    failure: Option<Interruption>,
}

/// Dropping it frees its place.
pub struct Spilled(Place);

enum Place {
    Memory(Vec<u8>),
    Disk { owner: Arc<SpillFile>, offset: u64, length: usize, put: u64, tag: Tag },
}

impl Spill {
    pub fn new(env: &Env, path: PathBuf) -> Spill {
        let key: [u8; 32] = std::array::from_fn(|_| env.random.next_u64() as u8);
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 256 bits"));
        Spill(Some(Arc::new(SpillFile { env: env.clone(), path, key, space: Mutex::default() })))
    }

    /// Whether anything has been put since the last call. Fails if some of that could not be written.
    pub fn check(&self) -> Result<bool> {
        let Some(mut space) = self.0.as_ref().map(|owner| owner.space.lock()) else { return Ok(false) };
        let puts = space.puts;
        let has_put = std::mem::replace(&mut space.puts_checked, puts) != puts;
        space.failure.take().map_or(Ok(has_put), Err)
    }

    /// How often the file has been read.
    #[cfg(test)]
    pub fn reads(&self) -> u64 {
        self.0.as_ref().map_or(0, |owner| owner.space.lock().reads)
    }

    pub fn put(&self, mut bytes: Vec<u8>) -> Spilled {
        let Some(owner) = self.0.clone().filter(|_| !bytes.is_empty()) else { return Spilled(Place::Memory(bytes)) };
        let (length, mut space) = (bytes.len(), owner.space.lock());
        space.puts += 1;
        let (offset, put) = (space.take(length), space.puts);
        let tag = owner.encipher(put, &mut bytes);
        if let Err(error) = owner.open(&mut space).and_then(|file| file.write_at(offset, &bytes)) {
            space.give_back(offset, length);
            space.failure = Some(owner.failure(&error));
            owner.decipher(put, &tag, &mut bytes).expect("these bytes have not left memory");
            return Spilled(Place::Memory(bytes));
        }
        drop(space);
        Spilled(Place::Disk { owner, offset, length, put, tag })
    }
}

impl Spilled {
    pub fn append_to(&self, out: &mut Vec<u8>) -> Result<()> {
        let (owner, offset, length, put, tag) = match self.0 {
            Place::Disk { ref owner, offset, length, put, tag } => (owner, offset, length, put, tag),
            Place::Memory(ref bytes) => {
                out.extend_from_slice(bytes);
                return Ok(());
            }
        };
        #[cfg(test)]
        {
            owner.space.lock().reads += 1;
        }
        let start = out.len();
        out.resize(start + length, 0);
        let (bytes, file) = (&mut out[start..], owner.space.lock().file.clone().expect("it holds these bytes"));
        file.read_at(offset, bytes).map_err(|error| owner.failure(&error))?;
        owner.decipher(put, &tag, bytes)
    }

    pub fn read(&self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.append_to(&mut bytes).map(|()| bytes)
    }
}

/// A [bookmark](crate::wal) has the plain bytes, so it must hold only what replicas may have.
impl Serialize for Spilled {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.read().map_err(serde::ser::Error::custom)?)
    }
}

impl<'de> Deserialize<'de> for Spilled {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Spilled, D::Error> {
        serde_bytes::deserialize(deserializer).map(|bytes| Spilled(Place::Memory(bytes)))
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        if let Place::Disk { owner, offset, length, .. } = &self.0 {
            owner.space.lock().give_back(*offset, *length);
        }
    }
}

impl SpillFile {
    fn open(&self, space: &mut Space) -> io::Result<Arc<dyn File>> {
        self.env.room.check().map_err(io::Error::other)?;
        if let Some(file) = &space.file {
            return Ok(file.clone());
        }
        let file = self.env.disk.create(&self.path)?;
        self.env.disk.remove(&self.path)?;
        Ok(space.file.insert(file).clone())
    }

    /// Enciphers `bytes` in place, and returns the tag that authenticates them.
    fn encipher(&self, put: u64, bytes: &mut [u8]) -> Tag {
        let tag = self.key.seal_in_place_separate_tag(nonce(put), Aad::empty(), bytes);
        tag.expect("AES-GCM takes up to 64 GB").as_ref().try_into().expect("AES-GCM has a tag of 16 bytes")
    }

    /// Deciphers `bytes` in place. Fails unless they are the bytes that got this tag.
    fn decipher(&self, put: u64, tag: &Tag, bytes: &mut [u8]) -> Result<()> {
        let is_intact = self.key.open_in_place_separate_tag(nonce(put), Aad::empty(), tag, bytes).is_ok();
        if is_intact { Ok(()) } else { Err(self.failure(&"it gives back other bytes than it took")) }
    }

    fn failure(&self, why: &dyn std::fmt::Display) -> Interruption {
        Interruption::Reconnect(format!("the decoder cannot keep its open jobs in {}: {why}", self.path.display()))
    }
}

/// Puts are numbered, so no nonce is used twice with one key.
fn nonce(put: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&put.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Space {
    fn take(&mut self, bytes: usize) -> u64 {
        let wanted = (bytes as u64).next_multiple_of(PAGE_BYTES);
        let Some((&start, &length)) = self.holes.iter().find(|&(_, &length)| length >= wanted) else {
            self.end += wanted;
            return self.end - wanted;
        };
        self.holes.remove(&start);
        self.holes.extend((length > wanted).then_some((start + wanted, length - wanted)));
        start
    }

    fn give_back(&mut self, mut start: u64, bytes: usize) {
        let mut end = start + (bytes as u64).next_multiple_of(PAGE_BYTES);
        end += self.holes.remove(&end).unwrap_or(0);
        if let Some((&before, _)) = self.holes.range(..start).next_back().filter(|&(at, length)| at + length == start) {
            self.holes.remove(&before);
            start = before;
        }
        if end < self.end {
            self.holes.insert(start, end - start);
            return;
        }
        self.end = start;
        self.file.take_if(|_| start == 0);
        // If that fails, the file is merely longer than it need be.
        let _ = self.file.as_ref().map(|file| file.set_size(start));
    }
}

#[cfg(test)]
mod tests {
    use freshet_env::sim::World;

    use super::*;

    #[test]
    fn what_is_spilled_comes_back_or_fails_and_its_room_is_used_again() {
        World::run(1, async |world| {
            let machine = world.machine("decoder");
            let spill = Spill::new(&machine.env(), "/spill".into());
            let space = || spill.0.as_ref().unwrap().space.lock();
            let contents = |n: usize| vec![n as u8; 1 + n * 7919 % 30_000];
            let mut kept = Vec::new();
            for n in 0..500 {
                kept.push((n, spill.put(contents(n))));
                if kept.len() > 10 {
                    let (n, spilled) = kept.swap_remove(n * 31 % 11);
                    assert_eq!(spilled.read(), Ok(contents(n)));
                }
                assert!(space().end < 1_000_000);
            }
            kept.clear();
            assert!(space().file.is_none() && space().holes.is_empty());

            let (secret, mut stored) = (spill.put(b"secret".into()), [0; 6]);
            let file = space().file.clone().unwrap();
            file.read_at(0, &mut stored).unwrap();
            assert_ne!(&stored, b"secret");
            file.write_at(0, &[!stored[0]]).unwrap();
            assert!(secret.read().is_err());

            machine.set_disk_capacity(Some(0));
            assert_eq!(spill.put(contents(3)).read(), Ok(contents(3)));
            assert!(spill.check().is_err() && spill.check() == Ok(false));
        });
    }
}
