//! Shows the store's [`Filter`] what each of RocksDB's compactions reads.

use std::ffi::CStr;

use rust_rocksdb::compaction_filter::{CompactionFilter, Decision};
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::tuning::give_way;
use crate::engine::{Filter, Filters};

pub struct Factory(pub Filters);

impl CompactionFilterFactory for Factory {
    type Filter = Filtering;

    fn create(&mut self, _: CompactionFilterContext) -> Filtering {
        give_way();
        Filtering(self.0())
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}

pub struct Filtering(Filter);

impl CompactionFilter for Filtering {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        if self.0(key, value) { Decision::Keep } else { Decision::Remove }
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}
