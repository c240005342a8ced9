//! A RocksDB iterator that keeps its database open, and reads it as an [`Access`] asks. It puts wide values together
//! from their [pieces](super::pieces), and shows no piece by itself.

use std::sync::Arc;

use freshet_types::Fault;
use rust_rocksdb::{DB, DBRawIterator, ReadOptions, ReadTier};

use super::health::Health;
use super::pieces::{Head, Piece};
use crate::engine::{Access, Cursor, Entry};

type Owner = (Arc<DB>, Arc<Health>);

self_cell::self_cell!(
    struct Raw {
        owner: Owner,
        #[covariant]
        dependent: DBRawIterator,
    }
);

struct RocksCursor {
    raw: Raw,
    /// The entry that it is at, if that is wide. The iterator is then at its last piece.
    wide: Option<Wide>,
    is_recent: bool,
}

struct Wide {
    key: Vec<u8>,
    /// `None` if a piece is missing.
    value: Option<Vec<u8>>,
}

pub fn open(owner: Owner, access: Access) -> Box<dyn Cursor> {
    let mut options = ReadOptions::default();
    match access {
        Access::Row => options.set_prefix_same_as_start(true),
        Access::PassingRow => {
            options.set_prefix_same_as_start(true);
            options.fill_cache(false);
        }
        Access::RecentRow => {
            options.set_prefix_same_as_start(true);
            options.set_read_tier(ReadTier::Memtable);
        }
        Access::Until(end) | Access::Bulk(end) => {
            options.set_total_order_seek(true);
            options.set_iterate_upper_bound(end);
            options.fill_cache(matches!(access, Access::Until(_)));
        }
        Access::Back(span) => {
            options.set_total_order_seek(true);
            options.set_iterate_lower_bound(&span.start[..]);
            options.set_iterate_upper_bound(&span.end[..]);
        }
    }
    let raw = Raw::new(owner, |(db, _)| db.raw_iterator_opt(options));
    Box::new(RocksCursor { raw, wide: None, is_recent: matches!(access, Access::RecentRow) })
}

impl RocksCursor {
    /// Makes a move, and then goes `onward` past any pieces.
    #[inline]
    fn go(&mut self, first: impl FnOnce(&mut DBRawIterator), onward: impl Fn(&mut DBRawIterator)) {
        self.wide = None;
        self.wide = self.raw.with_dependent_mut(|_, iterator| {
            first(iterator);
            loop {
                let (key, value) = iterator.item()?;
                if Piece::decode(key).is_none() {
                    Head::decode(key, value)?;
                    return Some(Wide { key: key.to_vec(), value: put_together(iterator) });
                }
                onward(iterator);
            }
        });
    }
}

/// The iterator is at a head. Pieces of other writes of that key may lie before and after its own.
fn put_together(iterator: &mut DBRawIterator) -> Option<Vec<u8>> {
    let (key, value) = iterator.item()?;
    let Head { first_bytes, value_bytes, id } = Head::decode(key, value)?;
    let (mut whole, mut index) = (Vec::with_capacity(value_bytes), 0);
    whole.extend_from_slice(first_bytes);
    while whole.len() < value_bytes {
        iterator.next();
        let (key, bytes) = iterator.item()?;
        let piece = Piece::decode(key)?;
        if (piece.id, piece.index) == (id, index) {
            whole.extend_from_slice(bytes);
            index += 1;
        }
    }
    Some(whole).filter(|whole| whole.len() == value_bytes)
}

impl Cursor for RocksCursor {
    fn seek(&mut self, key: &[u8]) {
        self.go(|iterator| iterator.seek(key), |iterator| iterator.next());
    }

    fn seek_last(&mut self) {
        self.go(|iterator| iterator.seek_to_last(), |iterator| iterator.prev());
    }

    fn step(&mut self) {
        self.go(|iterator| iterator.next(), |iterator| iterator.next());
    }

    fn step_back(&mut self) {
        if let Some(Wide { key, .. }) = self.wide.take() {
            self.raw.with_dependent_mut(|_, iterator| iterator.seek(key));
        }
        self.go(|iterator| iterator.prev(), |iterator| iterator.prev());
    }

    fn entry(&self) -> Result<Option<Entry<'_>>, Fault> {
        let (iterator, (_, health)) = (self.raw.borrow_dependent(), self.raw.borrow_owner());
        let check = || iterator.status().map_err(|error| health.fault(error));
        match &self.wide {
            None => iterator.item().map_or_else(|| check().map(|()| None), |entry| Ok(Some(entry))),
            Some(Wide { key, value: Some(value) }) => Ok(Some((key, value))),
            Some(_) if self.is_recent => Ok(None),
            Some(_) => check().and_then(|()| Err(health.damaged("a wide row lacks one of its pieces"))),
        }
    }
}
