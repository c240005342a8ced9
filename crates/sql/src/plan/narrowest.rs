//! The best index for a report's scan of one table. A report's conditions hold only constants, so nothing is kept for later.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::index::{EntryRange, Index, Probe};
use freshet_types::{SqlResult, Table};

use super::search::{Contents, Search};
use crate::plan::Plans;
use crate::scalar::{Expr, Scope};
use crate::statement::Context;

/// Indexes are not matched against more conditions than this, since that takes more than linear time.
const CONDITIONS_MAX: usize = 128;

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
    let scope = Scope { row: &[], parameters: &[], sets: &[], context };
    let through = |index| {
        let search = Search::plan(index, table, 0, &conditions, &|value| matches!(value, Expr::Constant(_)))?;
        let probe = search.probe(&scope, &NoSkips).ok()??;
        Some(Narrowest { rows: search.rows_of(&probe, view, table, &context.interrupt), index: search.index, probe })
    };
    indexes
        .of(table, &context.locale, view)
        .kept()
        .filter_map(through)
        .min_by(|left, right| left.rows.total_cmp(&right.rows))
}

struct NoSkips;

impl Contents for NoSkips {
    fn starts(&self, _: &Search, _: Vec<EntryRange>, _: usize) -> SqlResult<Option<Vec<Vec<u8>>>> {
        Ok(None)
    }
}
