//! How many rows a table has, and how many share a key of an index.
//!
//! These order a join's tables, before any parameter is known. They come from the replica's own
//! store: a few rows from all over the table, and the index's estimate for the keys of each. A common
//! key is thus drawn more often, as it is by queries.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::index::{Entries, EntryRange, Index, Interruptible};
use freshet_types::{KeyRange, Table};
use parking_lot::Mutex;

const SAMPLED_ROWS: usize = 7;
/// For a table of which the store cannot tell.
const COLUMN_BYTES: f64 = 12.0;

/// The last sample of one index.
#[derive(Default)]
pub struct Statistics(Mutex<Option<Sample>>);

struct Sample {
    table_rows: f64,
    /// For none of the parts, for the first, for the first two, and so on.
    rows_per_key: Vec<f64>,
}

/// About how many of the table's rows have their primary keys in `range`.
pub fn rows_within(view: &dyn View, table: &Table, range: &KeyRange) -> f64 {
    let row_bytes = view.estimate_row_bytes(table.id).unwrap_or(COLUMN_BYTES * (2 + table.columns.len()) as f64);
    view.estimate_bytes(table.id, range) as f64 / row_bytes.max(0.01)
}

impl Statistics {
    /// About how many rows agree with a typical one in the index's first `parts` parts. `None` if
    /// that cannot be told yet.
    pub fn rows_per_key(
        &self,
        index: Arc<dyn Index>,
        parts: usize,
        view: &dyn View,
        table: &Table,
        interrupt: &dyn Interruptible,
    ) -> Option<f64> {
        let table_rows = rows_within(view, table, &KeyRange::default());
        if let Some(known) = &*self.0.lock()
            && (known.table_rows / 2.0..=known.table_rows * 2.0).contains(&table_rows)
        {
            return known.rows_per_key.get(parts).copied();
        }
        let rows_per_key = Statistics::sample(index, view, table, interrupt).filter(|_| !interrupt.is_interrupted())?;
        self.0.lock().insert(Sample { table_rows, rows_per_key }).rows_per_key.get(parts).copied()
    }

    fn sample(
        index: Arc<dyn Index>,
        view: &dyn View,
        table: &Table,
        interrupt: &dyn Interruptible,
    ) -> Option<Vec<f64>> {
        let estimate =
            |prefix: &[u8]| view.estimate_index(table.id, &index, &[EntryRange::equal_to(prefix.to_vec())], interrupt);
        let all = estimate(&[]).filter(|all| all.candidates > all.unindexed)?;
        let mut counts = Vec::<Vec<u64>>::new();
        for range in view.split(table.id, &KeyRange::default(), SAMPLED_ROWS) {
            // A wide row may be read only with memory that has to be waited for.
            if view.wide_rows().is_some_and(|wide| wide.within(table.id, std::slice::from_ref(&range)) > 0) {
                continue;
            }
            let (mut scan, mut entries) = (view.scan(table.id, &range).ok()?, Entries::default());
            if let Some((_, row)) = scan.next().ok()?
                && index.entries(row, &mut entries).is_ok()
                && let Some(entry) = entries.iter().next()
            {
                counts.resize(entry.prefixes().count(), Vec::new());
                for (counts, prefix) in counts.iter_mut().zip(entry.prefixes()) {
                    counts.push(estimate(prefix)?.candidates);
                }
            }
        }
        let medians = counts.into_iter().map_while(|mut counts| {
            counts.sort_unstable();
            counts.get(counts.len() / 2).copied()
        });
        Some([all.candidates].into_iter().chain(medians).map(|rows| rows.max(1) as f64).collect())
    }
}
