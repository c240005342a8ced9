//! Shows the store's [`Filter`] what each of RocksDB's compactions reads, and paces them.

use std::ffi::CStr;
use std::sync::Arc;

use rust_rocksdb::compaction_filter::{CompactionFilter, Decision};
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::pacer::{PORTION_WORK, Pacer, VERSION_WORK};
use super::tuning::give_way;
use crate::engine::{Filter, Filters};

pub struct Factory(pub Filters, pub Arc<Pacer>);

impl CompactionFilterFactory for Factory {
    type Filter = Filtering;

    fn create(&mut self, _: CompactionFilterContext) -> Filtering {
        give_way();
        Filtering { keeps: self.0(), pacer: self.1.clone(), unpaid_work: 0 }
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}

pub struct Filtering {
    keeps: Filter,
    pacer: Arc<Pacer>,
    unpaid_work: usize,
}

impl CompactionFilter for Filtering {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.unpaid_work += VERSION_WORK + key.len() + value.len();
        if self.unpaid_work >= PORTION_WORK {
            self.pacer.pay(std::mem::take(&mut self.unpaid_work));
        }
        if (self.keeps)(key, value) { Decision::Keep } else { Decision::Remove }
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}
