//! Which of a join's tables one execution begins with.
//!
//! ```text
//! FROM parcel p JOIN sender s ON s.id = p.sender WHERE s.town = $1 AND p.handed_in BETWEEN $2 AND $3
//! ```
//!
//! A town may have 800 senders, and the range 20 parcels or a million. Only the values tell. So a plan keeps the loops
//! for each table that its own conditions narrow, and a run asks the store how many rows each would begin with.

use freshet_types::database::View;

use super::choice::{Choice, Chooser};
use super::loops::{Feed, Loops, Planner, Step, Wanted};
use super::way::{Planning, Way};
use crate::plan::tree::{Condition, Source, Tree};
use crate::scalar::Scope;

const OTHER_ORDERS_MAX: usize = 3;
/// Reading so few rows costs about as much as asking about the other orders.
const FEW_ROWS: f64 = 48.0;
/// Estimates are rough, so another order is taken only if it promises to be so many times as cheap.
const GAIN_MIN: f64 = 2.0;

/// The loops of the tree's query that begin with another table than the `usual` ones do, and may be cheaper for some values.
pub fn other_orders(tree: &Tree, usual: &Loops, planning: Planning<'_>) -> Vec<Loops> {
    let query = &tree.query;
    // The order decides for which rows a function is called.
    if usual.steps.len() < 2 || tree.runs_routines || first_way(usual).is_none_or(|way| way.rows() <= 1.0) {
        return Vec::new();
    }
    let may_lead = |&table: &usize| {
        let joined = &query.tables[table];
        let is_own = |Condition { needs, .. }: &Condition| {
            needs.reads(joined) && needs.slots.iter().all(|slot| joined.slots.contains(slot))
        };
        let is_stored = matches!(joined.source, Source::Table(_));
        table != usual.steps[0].table && is_stored && !joined.is_left_joined && query.filter.iter().any(is_own)
    };
    let plan = |table| Planner::new(tree, planning).loops_from(Some(table), query, Wanted::All).ok();
    let is_narrowed = |loops: &Loops| first_way(loops).is_some_and(|way| !way.is_full_scan());
    (0..query.tables.len()).filter(may_lead).filter_map(plan).filter(is_narrowed).take(OTHER_ORDERS_MAX).collect()
}

/// The loops that should read the fewest rows for the values of `scope`.
pub fn cheapest<'a>(usual: &'a Loops, others: &'a [Loops], view: &dyn View, scope: Scope<'_>) -> &'a Loops {
    if others.is_empty() {
        return usual;
    }
    let cost = |loops: &Loops| {
        let rows = first_way(loops).and_then(|way| rows_now(way, view, scope)).unwrap_or(f64::INFINITY);
        rows.min(loops.first_rows_max) * loops.cost / loops.first_rows
    };
    let usual_cost = cost(usual);
    if usual_cost <= FEW_ROWS {
        return usual;
    }
    let best = others.iter().map(|loops| (cost(loops), loops)).min_by(|left, right| left.0.total_cmp(&right.0));
    best.filter(|(cost, _)| GAIN_MIN * cost < usual_cost).map_or(usual, |(_, loops)| loops)
}

/// The way into the outermost table, if its values are known before the run begins.
fn first_way(loops: &Loops) -> Option<&Way> {
    let Some(Step { feed: Feed::Table(way), .. }) = loops.steps.first() else { return None };
    way.outer_slots.is_empty().then_some(way)
}

/// About how many rows the way's narrowest path has. `None` if it cannot be opened.
fn rows_now(way: &Way, view: &dyn View, scope: Scope<'_>) -> Option<f64> {
    let chooser = Chooser { way, view, scope };
    let Choice { best, narrowest, .. } = chooser.choose().ok()?;
    let opened = narrowest.unwrap_or(best);
    Some(opened.rows.unwrap_or_else(|| chooser.estimate(&opened.reads)))
}
