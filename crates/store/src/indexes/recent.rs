//! What finds the rows of one table that are in the engine. It is an immutable value, replaced at each change.
//!
//! Invariant: if a snapshot shows a version that no segment has, then for each `covered` index, a
//! sheet or a log here has the row's key: with each of its entries, or as untold. A delete's key is
//! there too, with no entry.
//!
//! A *rescan* establishes that. It opens a log, and then reads the engine into sheets. Writers append
//! after they have written, so each version is seen by the rescan, or is logged, or both.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use freshet_segments::index_runs::PrefixHash;

use super::inputs::IndexList;
use super::log::Log;
use super::sheet::Sheet;
use super::visibility_map::VisibilityMap;
use crate::segments::PieceTree;

/// Asking the filters of more sheets than this costs as much as asking the engine.
const FILTERED_SHEETS_MAX: usize = 24;

#[derive(Clone, Default)]
pub struct Recent {
    /// Every sheet and log has at least these indexes.
    pub covered: Arc<IndexList>,
    pub sheets: Vec<Arc<Sheet>>,
    /// Writers append to the last. With none, the table's writes are not followed.
    pub logs: Vec<Arc<Log>>,
    pub rescan: Option<Rescan>,
    /// How many keys the last rescan found.
    pub rescanned_keys: u64,
    /// It takes each log before that is dropped, and so goes whenever the table's writes are not followed.
    pub map: Option<Arc<VisibilityMap>>,
    /// How many versions probes have asked about in vain since a map was last made.
    pub unmapped: Arc<AtomicU64>,
}

/// A rescan that is under way.
#[derive(Clone)]
pub struct Rescan {
    /// The key at which it goes on.
    pub next: Vec<u8>,
    /// The sheets from before it began, which serve until it ends.
    pub superseded: Vec<Arc<Sheet>>,
}

impl Recent {
    /// The sheets that a probe must look into.
    pub fn all_sheets(&self) -> impl Iterator<Item = &Arc<Sheet>> {
        self.sheets.iter().chain(self.rescan.iter().flat_map(|rescan| &rescan.superseded))
    }

    /// False only if no sheet or log has the key.
    pub fn may_have(&self, key: &[u8]) -> bool {
        let hash = PrefixHash::of(key);
        self.all_sheets().nth(FILTERED_SHEETS_MAX).is_some()
            || self.logs.iter().any(|log| log.may_have(hash))
            || self.all_sheets().any(|sheet| sheet.keys.may_hold(hash).unwrap_or(true))
    }

    /// What making a map of `tree` costs, as a number of versions that probes check without one.
    pub fn cost_of_map(&self, tree: &PieceTree) -> u64 {
        const LOG_BYTES_FOR_A_KEY: usize = 64;
        let logged: usize = self.logs.iter().map(|log| log.bytes() / LOG_BYTES_FOR_A_KEY).sum();
        1 + tree.totals().pieces + self.keys() + logged as u64
    }

    /// The keys in the sheets that are to stay. One that is in several counts for each.
    pub fn keys(&self) -> u64 {
        self.sheets.iter().map(|sheet| sheet.keys.entry_count()).sum()
    }
}
