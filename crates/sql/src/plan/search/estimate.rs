//! How many rows a probe would fetch, from the store's counts of entries.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::index::{EntryRange, Index, Interruptible, Probe, Wanted};
use freshet_types::{KeyRange, Table};

use super::Search;
use crate::indexes::rows_within;

/// A row that is not indexed yet is scanned, for this share of what fetching one costs.
const UNINDEXED_COST: f64 = 0.02;
/// Once a token that every row needs is this rare, the others are not counted.
const RARE_ROWS: f64 = 16.0;

impl Search {
    /// About how many rows one of the search's probes finds.
    pub fn rows_of(&self, probe: &Probe, view: &dyn View, table: &Table, interrupt: &dyn Interruptible) -> f64 {
        let (index, mut unindexed): (Arc<dyn Index>, _) = (self.index.clone(), 0);
        let mut entries = |ranges: &[EntryRange]| {
            let estimate =
                view.estimate_index(table.id, &index, ranges, interrupt).inspect(|it| unindexed = it.unindexed);
            estimate.map_or(f64::INFINITY, |it| it.candidates as f64)
        };
        let indexed = match &probe.wanted {
            Some(wanted) => rows_meeting(wanted, rows_within(view, table, &KeyRange::default()).max(1.0), &mut entries),
            None => entries(&probe.ranges),
        };
        indexed + unindexed as f64 * UNINDEXED_COST
    }
}

/// The tokens of one query tend to occur together, so each further one that a row needs counts half
/// as much as the last.
fn rows_meeting(wanted: &Wanted, table_rows: f64, entries: &mut dyn FnMut(&[EntryRange]) -> f64) -> f64 {
    let (needed, parts) = match wanted {
        Wanted::Within(range) => return entries(std::slice::from_ref(range)),
        Wanted::AtLeast(needed, parts) => (*needed, parts),
    };
    let mut rows = Vec::new();
    for part in parts {
        let own = rows_meeting(part, table_rows, entries);
        if needed == parts.len() && own <= RARE_ROWS {
            return own;
        }
        rows.push(own);
    }
    rows.sort_by(f64::total_cmp);
    // Every row that is wanted has one of the rarest.
    let (rarest, others) = rows.split_at((parts.len() + 1).saturating_sub(needed));
    let shares = others.iter().zip(1..).map(|(rows, rank)| (rows / table_rows).min(1.0).powf(0.5_f64.powi(rank)));
    rarest.iter().sum::<f64>() * shares.product::<f64>()
}
