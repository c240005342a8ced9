//! Plans one SELECT as nested loops: the order of its tables, the way into each, and the loop in
//! which each condition is asked.
//!
//! An inner join's ON is as good as a part of WHERE, because whatever is joined later keeps or
//! drops that join's rows whole. A left join's ON stays with its table, which can come as soon as
//! the tables that the ON names have. Only the ON may narrow that table: WHERE sees its NULLs too.

use std::ops::Range;

use freshet_types::{SqlError, SqlResult};

use super::way::{Planning, Target, Way};
use crate::plan::refuse;
use crate::plan::tree::{Aggregate, Condition, Fold, Needs, Query, Slot, Tree};
use crate::plan::walk::each_part;
use crate::scalar::{Expr, Volatility};

pub struct Loops {
    /// The conditions that name none of the query's tables.
    pub first_conditions: Vec<Condition>,
    /// Outermost first.
    pub steps: Vec<Step>,
    /// Whether the loops do not give the rows in the order that is asked for.
    pub sorts: bool,
    /// Whether the query's one aggregate is a `min` or `max` that the first row settles.
    pub needs_one_row: bool,
}

/// One loop.
pub struct Step {
    /// An index into the query's tables.
    pub table: usize,
    pub way: Way,
    /// The subqueries whose results `way` looks for.
    pub key_subqueries: Vec<usize>,
    /// The table's slots, up to the last that the statement names.
    pub slots: Range<usize>,
    /// Asked of each row, and of a left join's row of NULLs.
    pub conditions: Vec<Condition>,
}

impl Loops {
    /// `may_scan` says that the caller can do with a whole table in key order, even with no LIMIT.
    pub fn plan(query: &Query, may_scan: bool, tree: &Tree, planning: Planning<'_>) -> SqlResult<Loops> {
        let inner = query.tables.iter().filter(|joined| !joined.is_left_joined);
        let mut pending: Vec<_> = inner.flat_map(|joined| &joined.on).chain(&query.filter).cloned().collect();
        let mut unplaced: Vec<_> = (0..query.tables.len()).collect();
        let take_ready = |pending: &mut Vec<Condition>, unplaced: &[usize]| -> Vec<Condition> {
            pending.extract_if(.., |it| !unplaced.iter().any(|&table| it.needs.reads(&query.tables[table]))).collect()
        };
        let first_conditions = take_ready(&mut pending, &unplaced);
        let mut steps = Vec::new();
        while !unplaced.is_empty() {
            let ways = unplaced
                .iter()
                .filter_map(|&table| Some((table, way_into(table, query, &unplaced, &pending, tree, planning)?)));
            let (table, mut way) = ways
                .min_by(|(_, left), (_, right)| left.rows().total_cmp(&right.rows()))
                .filter(|(_, way)| !way.is_full_scan() || steps.is_empty() && query.filter.is_empty())
                .ok_or_else(|| SqlError::unsupported("a search here"))?;
            unplaced.retain(|&other| other != table);
            let slots = query.tables[table].slots.clone();
            let last_used = slots.clone().rfind(|&slot| matches!(tree.slots[slot], Slot::Column { is_used: true }));
            way.use_columns(|column| matches!(tree.slots[slots.start + column], Slot::Column { is_used: true }));
            steps.push(Step {
                table,
                key_subqueries: Needs::of(way.values(), &tree.slots, &tree.subqueries).subqueries,
                way,
                slots: slots.start..last_used.map_or(slots.start, |slot| slot + 1),
                conditions: take_ready(&mut pending, &unplaced),
            });
        }
        let needs_one_row = direct_to_extreme(query, &mut steps);
        let sorts = !query.order.is_empty() && (query.grouping.is_some() || !direct_to_order(query, &mut steps));
        let is_in_order = !sorts && query.grouping.is_none() && query.distinct.is_none();
        let may_scan = needs_one_row || is_in_order && (may_scan || query.limit.is_some());
        refuse(&[(!may_scan && steps.iter().any(|step| step.way.is_full_scan()), "a whole table here")])?;
        Ok(Loops { first_conditions, steps, sorts, needs_one_row })
    }
}

/// The best way into `table` for a loop within those of all that are not `unplaced`. `None` if it
/// cannot come yet.
fn way_into(
    table: usize,
    query: &Query,
    unplaced: &[usize],
    pending: &[Condition],
    tree: &Tree,
    planning: Planning<'_>,
) -> Option<Way> {
    let joined = &query.tables[table];
    let awaits = |needs: &Needs, except: Option<usize>| {
        unplaced.iter().any(|&other| Some(other) != except && needs.reads(&query.tables[other]))
    };
    if joined.is_left_joined && joined.on.iter().any(|condition| awaits(&condition.needs, Some(table))) {
        return None;
    }
    let conditions = if joined.is_left_joined { &joined.on[..] } else { pending };
    let conditions: Vec<_> = conditions.iter().filter(|it| it.needs.reads(joined)).map(|it| &it.expr).collect();
    let is_known =
        |value: &Expr| !is_volatile(value) && !awaits(&Needs::of([value], &tree.slots, &tree.subqueries), None);
    let (table, first) = (&joined.table, joined.slots.start);
    Some(Way::choose(&Target { table, first, conditions: &conditions, is_known: &is_known, planning }))
}

fn is_volatile(expr: &Expr) -> bool {
    let mut is_volatile = false;
    each_part(expr, &mut |part| {
        is_volatile |= matches!(part, Expr::Call(function, _) if function.volatility == Volatility::Volatile);
    });
    is_volatile
}

/// Sets the direction of each loop so that the rows come in the query's order, if that can be done.
///
/// A loop's order counts only among rows that the loops around it have left tied. So ORDER BY must
/// have named the whole key of one table before it goes on to the next.
fn direct_to_order(query: &Query, steps: &mut [Step]) -> bool {
    let (mut order, mut settled) = (&query.order[..], Vec::new());
    for step in steps {
        let Some(rest) = step.way.direct(order, query.limit.is_some()) else { return false };
        settled.push(&query.tables[step.table].slots);
        let is_settled =
            |value: &Expr| matches!(value, Expr::Column(slot) if settled.iter().any(|it| it.contains(slot)));
        order = &rest[rest.iter().take_while(|key| is_settled(&key.value)).count()..];
    }
    true
}

/// If the query asks only for the `min` or `max` of the column by which its one loop goes, has that
/// loop begin at the right end.
fn direct_to_extreme(query: &Query, steps: &mut [Step]) -> bool {
    let (Some(grouping), [step]) = (&query.grouping, steps) else { return false };
    let ([], [Aggregate { fold: Fold::Extreme { beats, key }, filter: None, .. }]) =
        (&grouping.keys[..], &grouping.aggregates[..])
    else {
        return false;
    };
    step.way.direct_to_extreme(key, *beats)
}
