//! A RocksDB iterator that keeps its database open, and reads it as an [`Access`] asks.

use std::sync::Arc;

use freshet_types::Fault;
use rust_rocksdb::{DB, DBRawIterator, ReadOptions, ReadTier};

use super::health::Health;
use crate::engine::{Access, Cursor, Entry};

type Owner = (Arc<DB>, Arc<Health>);

self_cell::self_cell!(
    struct RocksCursor {
        owner: Owner,
        #[covariant]
        dependent: DBRawIterator,
    }
);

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
    }
    Box::new(RocksCursor::new(owner, |(db, _)| db.raw_iterator_opt(options)))
}

impl Cursor for RocksCursor {
    fn seek(&mut self, key: &[u8]) {
        self.with_dependent_mut(|_, iterator| iterator.seek(key));
    }

    fn seek_last(&mut self) {
        self.with_dependent_mut(|_, iterator| iterator.seek_to_last());
    }

    fn step(&mut self) {
        self.with_dependent_mut(|_, iterator| iterator.next());
    }

    fn step_back(&mut self) {
        self.with_dependent_mut(|_, iterator| iterator.prev());
    }

    fn entry(&self) -> Result<Option<Entry<'_>>, Fault> {
        let iterator = self.borrow_dependent();
        match iterator.item() {
            None => iterator.status().map(|()| None).map_err(|error| self.borrow_owner().1.fault(error)),
            entry => Ok(entry),
        }
    }
}
