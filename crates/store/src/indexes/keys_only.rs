//! Gets filters of its keys in the engine for a table that has no index, and is read by key a lot.
//!
//! Only a table with an index has [sheets and logs](super::Recent), and without their filters each read
//! by key opens two cursors over the engine. So such a table is given an index with no entries. That
//! costs its writers an append, and is therefore done only while the reads are many.

use freshet_types::TableId;
use freshet_types::index::{CannotTell, Entries, Index, IndexId};
use rustc_hash::FxHashMap;

/// One in so many keys is sampled.
pub const KEYS_FOR_A_SAMPLE: u32 = 64;
/// A table is read a lot once it has so many samples within so many of the indexer's ticks.
const SAMPLES_MIN: u32 = 16;
const PERIOD_TICKS: u64 = 10;

/// The index that gives no row an entry, and so needs no runs.
pub struct KeysOnly;

impl KeysOnly {
    /// No digest is this but by chance.
    pub const ID: IndexId = IndexId(u128::MAX);
}

impl Index for KeysOnly {
    fn id(&self) -> IndexId {
        KeysOnly::ID
    }

    fn inputs(&self) -> &[usize] {
        &[]
    }

    fn entries(&self, _: &[u8], _: &mut Entries) -> Result<(), CannotTell> {
        Ok(())
    }
}

/// The sampled reads by key of the present period.
#[derive(Default)]
pub struct ReadSamples {
    period: u64,
    counts: FxHashMap<TableId, u32>,
}

impl ReadSamples {
    /// Counts a sample. Returns true once in each period in which the table is read a lot.
    pub fn add(&mut self, table: TableId, tick: u64) -> bool {
        if std::mem::replace(&mut self.period, tick / PERIOD_TICKS) != tick / PERIOD_TICKS {
            self.counts.clear();
        }
        let count = self.counts.entry(table).or_default();
        *count = count.saturating_add(1);
        *count == SAMPLES_MIN
    }
}
