//! Turns `IN` and `EXISTS` in WHERE into joins with the subquery's distinct values. The loops can
//! then begin with the subquery, where that is the only way into the outer table.
//!
//! ```text
//! FROM p WHERE p.id IN (SELECT project FROM m WHERE member = 7)
//! FROM p WHERE EXISTS (SELECT FROM m WHERE member = 7 AND project = p.id)
//!
//! FROM p, (SELECT DISTINCT project FROM m WHERE member = 7) s WHERE p.id = s.project
//! ```
//!
//! The values are distinct in the very form in which they are compared, so a row matches one at most.

use std::mem::take;

use freshet_types::Value;
use freshet_value::compare::Comparison;

use crate::plan::tree::{Admits, Condition, Joined, Needs, Query, Slot, Source, Tree, Usage};
use crate::scalar::Expr;

/// Returns whether it has changed anything. What each part needs is then out of date.
pub fn convert(tree: &mut Tree) -> bool {
    let slots = tree.slots.len();
    let mut query = take(&mut tree.query);
    convert_in(&mut query, tree);
    tree.query = query;
    for index in (0..tree.subqueries.len()).rev() {
        let mut query = take(&mut tree.subqueries[index].query);
        convert_in(&mut query, tree);
        tree.subqueries[index].query = query;
    }
    tree.slots.len() > slots
}

/// The rows of a subquery, and for each of its outputs the outer value that must equal it.
struct Matches {
    query: Query,
    outer_values: Vec<Expr>,
}

fn convert_in(query: &mut Query, tree: &mut Tree) {
    for condition in take(&mut query.filter) {
        let Some(Matches { query: inner, outer_values }) = take_matches(&condition.expr, tree) else {
            query.filter.push(condition);
            continue;
        };
        let slots = tree.slots.len()..tree.slots.len() + outer_values.len();
        tree.slots.resize(slots.end, Slot::Column { is_used: true });
        query.filter.extend(outer_values.into_iter().zip(slots.clone()).map(|(value, slot)| Condition {
            expr: Expr::Compare { comparison: Comparison::Equal, operands: Box::new([value, Expr::Column(slot)]) },
            needs: Needs::default(),
        }));
        let arms = vec![Query { distinct: Some(inner.outputs.clone()), ..inner }];
        query.tables.push(Joined::new(Source::Queries { arms, admits: Admits::Any }, slots));
    }
    for joined in &mut query.tables {
        joined.source.arms_mut().iter_mut().for_each(|arm| convert_in(arm, tree));
    }
}

/// Takes the query out of the subquery that `condition` is, if that can be a join.
fn take_matches(condition: &Expr, tree: &mut Tree) -> Option<Matches> {
    let Expr::Column(slot) = *condition else { return None };
    let Slot::Subquery(index) = tree.slots[slot] else { return None };
    // Merging a view may have copied it, and each slot must be filled in one place.
    if tree.subqueries[index].uses > 1 {
        return None;
    }
    match tree.subqueries[index].usage.clone() {
        Usage::Any { member, test: Condition { expr: Expr::Compare { operands, .. }, .. } } => {
            let [value, compared_member] = *operands;
            tree.slots[member] = Slot::Column { is_used: true };
            let arms = vec![take(&mut tree.subqueries[index].query)];
            let tables = vec![Joined::new(Source::Queries { arms, admits: Admits::Any }, member..member + 1)];
            let query = Query { tables, outputs: vec![compared_member], ..Query::default() };
            Some(Matches { query, outer_values: vec![value] })
        }
        Usage::Exists => {
            let matches = correlations(&tree.subqueries[index].query, tree)?;
            tree.subqueries[index].query = Query::default();
            Some(matches)
        }
        _ => None,
    }
}

/// Splits an EXISTS at the equalities between its own values and outer ones, if it has any.
fn correlations(query: &Query, tree: &Tree) -> Option<Matches> {
    // ORMs write `LIMIT 1`.
    let keeps_a_row = query.limit.as_ref().is_none_or(|limit| matches!(limit, Expr::Constant(Value::Int(1..))));
    if query.grouping.is_some() || !query.unnested.is_empty() || query.offset.is_some() || !keeps_a_row {
        return None;
    }
    let is_own = |slot: &usize| query.tables.iter().any(|joined| joined.slots.contains(slot));
    let reads_only = |expr: &Expr, own: bool| {
        let needs = Needs::of([expr], &tree.slots, &tree.subqueries);
        needs.subqueries.is_empty() && !needs.slots.is_empty() && needs.slots.iter().all(|slot| is_own(slot) == own)
    };
    let (mut inner, mut outer_values) = (Query { tables: query.tables.clone(), ..Query::default() }, Vec::new());
    for condition in &query.filter {
        if let Expr::Compare { comparison: Comparison::Equal, operands } = &condition.expr
            && let Some(own) =
                (0..2).find(|&it| reads_only(&operands[it], true) && reads_only(&operands[1 - it], false))
        {
            inner.outputs.push(operands[own].clone());
            outer_values.push(operands[1 - own].clone());
        } else {
            inner.filter.push(condition.clone());
        }
    }
    (!outer_values.is_empty()).then_some(Matches { query: inner, outer_values })
}
