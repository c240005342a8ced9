//! Shows the store's [`Filter`] what each of RocksDB's compactions reads, and paces them.

use std::ffi::CStr;
use std::sync::Arc;

use rust_rocksdb::compaction_filter::{CompactionFilter, Decision};
use rust_rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

use super::pacer::{PORTION_WORK, Pacer, VERSION_WORK};
use super::pieces::{Head, Heads, Id, Piece};
use super::tuning::give_way;
use crate::engine::{Filter, Filters};

pub struct Factory(pub Filters, pub Arc<Pacer>, pub Arc<Heads>);

impl CompactionFilterFactory for Factory {
    type Filter = Filtering;

    fn create(&mut self, _: CompactionFilterContext) -> Filtering {
        give_way();
        Filtering { keeps: self.0(), pacer: self.1.clone(), unpaid_work: 0, heads: self.2.clone(), wide: None }
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}

pub struct Filtering {
    keeps: Filter,
    pacer: Arc<Pacer>,
    unpaid_work: usize,
    heads: Arc<Heads>,
    /// The last wide value, and whether it is kept.
    wide: Option<(Id, bool)>,
}

impl Filtering {
    fn keeps(&mut self, key: &[u8], value: &[u8]) -> bool {
        let (id, is_kept) = match (Piece::decode(key), Head::decode(key, value)) {
            (Some(piece), _) => {
                let known = self.wide.filter(|&(id, _)| id == piece.id);
                known.unwrap_or_else(|| (piece.id, !self.heads.is_nameless(&piece)))
            }
            (None, Some(head)) => (head.id, (self.keeps)(key, head.first_bytes)),
            (None, None) => return (self.keeps)(key, value),
        };
        self.wide = Some((id, is_kept));
        is_kept
    }
}

impl CompactionFilter for Filtering {
    fn filter(&mut self, _level: u32, key: &[u8], value: &[u8]) -> Decision {
        self.unpaid_work += VERSION_WORK + key.len() + value.len();
        if self.unpaid_work >= PORTION_WORK {
            self.pacer.pay(std::mem::take(&mut self.unpaid_work));
        }
        if self.keeps(key, value) { Decision::Keep } else { Decision::Remove }
    }

    fn name(&self) -> &CStr {
        c"freshet.garbage"
    }
}
