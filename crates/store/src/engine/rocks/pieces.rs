//! A wide value is stored in pieces. A flush holds an entry several times over, and a compaction holds one of each file that
//! it reads, so no entry may be much larger than an ordinary row.
//!
//! ```text
//! head    key                         the value's first bytes  its length (4)  id (8)
//! piece   key  id (8)  index (4)  MARK      the next bytes
//! ```
//!
//! Invariants:
//! - the pieces are written before their head, and each write of a value has an id of its own. So whoever sees a head
//!   sees its pieces, after a crash too, and pieces that no head names are nobody's concern;
//! - a compaction drops pieces only along with their head, or once they are [nameless](Heads::is_nameless). Those that it
//!   leaves behind are [swept](crate::engine::Engine::sweep).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use parking_lot::{Mutex, RwLock};
use rust_rocksdb::{DB, ReadOptions, ReadTier};

use super::health::Health;
use crate::layout::{self, FIRST_TABLE, Span};

/// A value that is no longer is stored as it is. Of a longer one the head has this much, which is all that a filter reads.
const WHOLE_BYTES_MAX: usize = ORDINARY_ROW_BYTES_MAX + (4 << 10);
const HEAD_BYTES: usize = WHOLE_BYTES_MAX + size_of::<u32>() + size_of::<Id>();
const PIECE_BYTES: usize = 64 << 10;
/// Where a version's key has its position. No log gets that far.
const MARK: &[u8; 8] = b"\0\0\0piece";
const SUFFIX_BYTES: usize = size_of::<Id>() + size_of::<u32>() + MARK.len();

pub type Id = [u8; 8];

pub struct Head<'a> {
    pub first_bytes: &'a [u8],
    pub value_bytes: usize,
    pub id: Id,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Piece<'a> {
    pub head_key: &'a [u8],
    pub id: Id,
    pub index: u32,
}

/// In the tables before that one, a key may begin with another, and could come between its pieces.
fn may_have_pieces(key: &[u8]) -> bool {
    layout::table_of(key) >= Some(FIRST_TABLE)
}

pub fn is_wide(key: &[u8], value: &[u8]) -> bool {
    value.len() > WHOLE_BYTES_MAX && may_have_pieces(key)
}

/// [`layout::prefix_of`], by which a piece belongs to its head's row.
pub fn prefix_of(key: &[u8]) -> &[u8] {
    layout::prefix_of(Piece::decode(key).map_or(key, |piece| piece.head_key))
}

/// The keys and values of a wide value's pieces.
pub fn divide<'a>(key: &'a [u8], value: &'a [u8], id: Id) -> impl Iterator<Item = (Vec<u8>, &'a [u8])> {
    let pieces = value[WHOLE_BYTES_MAX..].chunks(PIECE_BYTES).zip(0_u32..);
    pieces.map(move |(piece, index)| ([key, &id, &index.to_be_bytes(), MARK].concat(), piece))
}

impl<'a> Head<'a> {
    pub fn encode(value: &[u8], id: Id) -> Vec<u8> {
        [&value[..WHOLE_BYTES_MAX], &(value.len() as u32).to_le_bytes(), &id].concat()
    }

    #[inline]
    pub fn decode(key: &[u8], value: &'a [u8]) -> Option<Head<'a>> {
        if value.len() != HEAD_BYTES || !may_have_pieces(key) {
            return None;
        }
        let (rest, &id) = value.split_last_chunk()?;
        let (first_bytes, &length) = rest.split_last_chunk()?;
        Some(Head { first_bytes, value_bytes: u32::from_le_bytes(length) as usize, id })
    }
}

impl<'a> Piece<'a> {
    #[inline]
    pub fn decode(key: &'a [u8]) -> Option<Piece<'a>> {
        let (rest, _) = key.split_last_chunk().filter(|&(_, mark)| mark == MARK && key.len() > SUFFIX_BYTES)?;
        let (rest, &index) = rest.split_last_chunk()?;
        let (head_key, &id) = rest.split_last_chunk()?;
        may_have_pieces(head_key).then_some(Piece { head_key, id, index: u32::from_be_bytes(index) })
    }

    /// Takes in the pieces of its value and their head, which keeps them until its deletion has sunk to it.
    pub fn span_of_all(&self) -> Span {
        self.head_key.to_vec()..[self.head_key, &self.id, &u32::MAX.to_be_bytes()].concat()
    }
}

/// Tells a compaction that has pieces without their head whether they are still needed.
pub struct Heads {
    health: Arc<Health>,
    /// `None` unless the engine is open. A compaction's own thread must never be the last to hold it.
    db: RwLock<Option<Arc<DB>>>,
    /// Those that may not be in a file yet, each with RocksDB's number for a write that is no earlier.
    unflushed: Mutex<BTreeMap<Id, u64>>,
}

impl Heads {
    pub fn new(health: Arc<Health>) -> Heads {
        Heads { health, db: RwLock::default(), unflushed: Mutex::default() }
    }

    pub fn look_in(&self, db: Option<Arc<DB>>) {
        *self.db.write() = db;
    }

    /// Comes before the first piece is written.
    pub fn expect(&self, id: Id) {
        let (mut unflushed, flushed) = (self.unflushed.lock(), self.health.flushed_sequence.load(SeqCst));
        unflushed.retain(|_, sequence| *sequence > flushed);
        unflushed.insert(id, u64::MAX);
    }

    pub fn note_written(&self, id: Id, sequence: u64) {
        self.unflushed.lock().insert(id, sequence);
    }

    /// Whether no head names the piece, or ever will, even if a crash takes back what has replaced or deleted one.
    pub fn is_nameless(&self, &Piece { head_key, id, .. }: &Piece) -> bool {
        // In the order that a head travels, so that it cannot slip past both.
        if self.unflushed.lock().get(&id).is_some_and(|&it| it > self.health.flushed_sequence.load(SeqCst)) {
            return false;
        }
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::Persisted);
        options.fill_cache(false);
        let names_it = |value: Vec<u8>| Head::decode(head_key, &value).is_some_and(|head| head.id == id);
        let db = self.db.read();
        db.as_ref().is_some_and(|db| db.get_opt(head_key, &options).is_ok_and(|value| !value.is_some_and(names_it)))
    }
}
