//! The latest [checkpoint of the source's catalog](CatalogCheckpoint), on the decoder's disk.
//!
//! ```text
//! catalog-checkpoint/head      where the checkpoint stands, and the list of its pieces
//!                    5be1…     one file for each piece, named by the hash of its bytes
//! ```
//!
//! A piece that the last checkpoint had too is not written again. The head is replaced last, so a
//! crash leaves one checkpoint or the other.
//!
//! Invariant: the stream on this disk has passed the checkpoint's place. Once the stream's tables no
//! longer come from that catalog, the files go, since other flags may have let them hold more.
//!
//! Nothing here is needed for a right answer, so files that are damaged or missing count as none.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use freshet_env::Env;
use freshet_log::control;
use freshet_translate::following::{CatalogCheckpoint, CheckpointPlace};
use freshet_types::{Fault, Lsn};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_128;

use crate::{Interruption, Result};

/// In a decoder's data directory.
pub(crate) const DIRECTORY: &str = "catalog-checkpoint";
const HEAD_FILE: &str = "head";
/// The first byte of the pieces that have the [saved mirror](crate::catalog::mirror::SavedMirror). They come last.
const OF_MIRROR: u8 = u8::MAX;
const MIRROR_PIECE_BYTES: usize = 1 << 20;

/// The hash of a piece's bytes, in hexadecimal.
pub(crate) type PieceName = String;

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub place: CheckpointPlace,
    pub pieces: Vec<PieceName>,
}

/// What the stream on this disk has come to.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    pub follows_wal_since: Option<Lsn>,
    pub passed: Lsn,
}

#[derive(Default)]
pub(crate) struct Checkpoints {
    dir: PathBuf,
    /// Held while files are written or removed, and while all of a checkpoint is read.
    turn: Mutex<()>,
    latest: watch::Sender<Option<Arc<Head>>>,
    /// `None` until there is a usable stream.
    reach: watch::Sender<Option<Reach>>,
}

impl Checkpoints {
    /// Finds the checkpoint that an earlier run has left in `dir`.
    pub fn open(env: &Env, dir: PathBuf) -> Checkpoints {
        let head = control::read(env, &dir.join(HEAD_FILE)).ok().flatten().map(Arc::new);
        Checkpoints { dir, latest: watch::Sender::new(head), ..Checkpoints::default() }
    }

    pub fn latest(&self) -> Option<Arc<Head>> {
        self.latest.borrow().clone()
    }

    pub fn watch_latest(&self) -> watch::Receiver<Option<Arc<Head>>> {
        self.latest.subscribe()
    }

    /// Notes what the stream has synced, and removes any checkpoint that is of no more use to it.
    pub fn note_reach(&self, env: &Env, reach: Reach) {
        let since = reach.follows_wal_since;
        if self.reach.send_replace(Some(reach)).is_none_or(|before| before.follows_wal_since != since) {
            let _turn = self.turn.lock();
            self.latest.send_if_modified(|head| head.take_if(|head| Some(head.place.since) != since).is_some());
            self.remove_unlisted(env);
        }
    }

    /// Waits until the stream on this disk has passed a checkpoint's place.
    pub async fn await_stream(&self, place: &CheckpointPlace) {
        let _ = self.reach.subscribe().wait_for(|reach| reach.is_some_and(|it| it.passed >= place.end)).await;
    }

    /// Makes this the latest checkpoint, durably. The stream must have [passed](Checkpoints::await_stream) it.
    pub fn save(&self, env: &Env, checkpoint: &CatalogCheckpoint, mirror: &[u8]) -> Result<()> {
        let (_turn, held, mut pieces) = (self.turn.lock(), self.held(), Vec::new());
        let mut put = |bytes: Vec<u8>| self.write_piece(env, bytes.into(), &held).map(|name| pieces.push(name));
        let saved = checkpoint
            .write(&mut put)
            .and_then(|()| mirror.chunks(MIRROR_PIECE_BYTES).try_for_each(|bytes| put([&[OF_MIRROR], bytes].concat())))
            .and_then(|()| self.write_head(env, Head { place: checkpoint.place.clone(), pieces }));
        self.remove_unlisted(env);
        saved
    }

    /// Stores a piece of a partner's checkpoint.
    pub fn add_piece(&self, env: &Env, bytes: Bytes) -> Result<()> {
        let _turn = self.turn.lock();
        self.write_piece(env, bytes, &BTreeSet::new()).map(drop)
    }

    /// Makes a partner's checkpoint the latest. Fails unless each of its pieces is here.
    pub fn add_head(&self, env: &Env, head: Head) -> Result<()> {
        let _turn = self.turn.lock();
        let files = BTreeSet::from_iter(env.disk.list(&self.dir)?);
        let written = match head.pieces.iter().all(|name| files.contains(name)) {
            true => self.write_head(env, head),
            false => Err(Interruption::Reconnect("a piece is missing".into())),
        };
        self.remove_unlisted(env);
        written
    }

    /// The pieces of the latest checkpoint.
    pub fn held(&self) -> BTreeSet<PieceName> {
        self.latest().iter().flat_map(|head| head.pieces.clone()).collect()
    }

    /// Gives `read` the latest checkpoint, which stays as it is meanwhile. If that fails, the checkpoint is removed.
    pub fn read<T>(&self, env: &Env, read: impl FnOnce(&Head) -> Result<T>) -> Result<Option<T>> {
        let _turn = self.turn.lock();
        self.latest().map(|head| read(&head)).transpose().inspect_err(|_| {
            self.latest.send_replace(None);
            self.remove_unlisted(env);
        })
    }

    /// Reads the pieces of a checkpoint's catalog. Those of its mirror are added to `mirror` on the way.
    pub fn read_pieces(&self, env: &Env, head: &Head, mirror: &mut Vec<u8>) -> impl Iterator<Item = Result<Bytes>> {
        head.pieces.iter().map(move |name| self.read_piece(env, name)).filter(move |piece| {
            let of_mirror = piece.as_ref().ok().and_then(|piece| piece.strip_prefix(&[OF_MIRROR]));
            of_mirror.map(|bytes| mirror.extend_from_slice(bytes)).is_none()
        })
    }

    /// Fails if the piece is damaged, or a later checkpoint has removed it.
    pub fn read_piece(&self, env: &Env, name: &str) -> Result<Bytes> {
        let bytes = control::read::<Bytes>(env, &self.dir.join(name)).map_err(failure)?;
        bytes.filter(|bytes| name_of(bytes) == name).ok_or(Interruption::Reconnect(format!("its piece {name} is lost")))
    }

    fn write_piece(&self, env: &Env, bytes: Bytes, held: &BTreeSet<PieceName>) -> Result<PieceName> {
        let name = name_of(&bytes);
        if !held.contains(&name) {
            env.room.check().map_err(std::io::Error::other)?;
            env.disk.create_dir(&self.dir)?;
            control::write(env, &self.dir.join(&name), &bytes).map_err(failure)?;
        }
        Ok(name)
    }

    fn write_head(&self, env: &Env, head: Head) -> Result<()> {
        if self.reach.borrow().is_none_or(|reach| reach.follows_wal_since != Some(head.place.since)) {
            return Err(Interruption::Reconnect("the stream has gone on without that catalog".into()));
        }
        control::write(env, &self.dir.join(HEAD_FILE), &head).map_err(failure)?;
        self.latest.send_replace(Some(head.into()));
        Ok(())
    }

    /// A file that cannot be removed now is tried again with the next checkpoint.
    fn remove_unlisted(&self, env: &Env) {
        let mut listed = self.held();
        listed.extend(self.latest().map(|_| HEAD_FILE.to_owned()));
        for name in env.disk.list(&self.dir).unwrap_or_default().iter().filter(|name| !listed.contains(*name)) {
            let _ = env.disk.remove(&self.dir.join(name));
        }
    }
}

fn name_of(piece: &[u8]) -> PieceName {
    format!("{:032x}", xxh3_128(piece))
}

fn failure(fault: Fault) -> Interruption {
    Interruption::Reconnect(fault.to_string())
}
