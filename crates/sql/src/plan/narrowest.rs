//! The best index for a report's scan of one table. A report's conditions hold only constants, so nothing is kept for later.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::index::{EntryRange, Index, Probe};
use freshet_types::{SqlResult, Table, TableId};

use super::search::{Contents, Search};
use crate::plan::Plans;
use crate::scalar::{Expr, Scope};
use crate::statement::Context;

/// Indexes are not matched against more conditions than this, since that takes more than linear time.
const CONDITIONS_MAX: usize = 128;
/// A row that is not indexed yet is scanned, for this share of what fetching one costs.
const UNINDEXED_COST: f64 = 0.02;

/// A probe that finds at least the rows that meet some conditions.
pub struct Narrowest {
    pub index: Arc<dyn Index>,
    pub probe: Probe,
    /// About how many rows it fetches.
    pub rows: f64,
}

/// Of the probes for the rows of `table` that meet all `conditions`, the one that finds the fewest.
pub fn narrowest_probe(
    table: &Arc<Table>,
    conditions: &[Expr],
    view: &dyn View,
    context: &Context,
) -> Option<Narrowest> {
    let indexes =
        Plans::of(context).indexes.as_ref().filter(|_| context.session.allows_index_scans && !conditions.is_empty())?;
    let conditions = Vec::from_iter(conditions.iter().take(CONDITIONS_MAX));
    let (scope, contents) =
        (Scope { row: &[], parameters: &[], sets: &[], context }, Estimates { view, table: table.id });
    let through = |index| {
        let search = Search::plan(index, table, 0, &conditions, &|value| matches!(value, Expr::Constant(_)))?;
        let probe = search.probe(&scope, &contents).ok()??;
        Some(Narrowest { rows: contents.entries_within(&search, &probe.ranges), index: search.index, probe })
    };
    indexes
        .of(table, &context.locale, view)
        .kept()
        .filter_map(through)
        .min_by(|left, right| left.rows.total_cmp(&right.rows))
}

struct Estimates<'a> {
    view: &'a dyn View,
    table: TableId,
}

impl Contents for Estimates<'_> {
    fn entries_within(&self, search: &Search, ranges: &[EntryRange]) -> f64 {
        let estimate = self.view.estimate_index(self.table, &(search.index.clone() as _), ranges);
        estimate.map_or(f64::INFINITY, |it| it.candidates as f64 + it.unindexed as f64 * UNINDEXED_COST)
    }

    fn starts(&self, _: &Search, _: Vec<EntryRange>, _: usize) -> SqlResult<Option<Vec<Vec<u8>>>> {
        Ok(None)
    }
}
