//! Lifts the security barriers that have nothing to hold back, so that they can be [merged](super::merge).
//!
//! ```text
//! SELECT * FROM notes WHERE folder = 7 ORDER BY id LIMIT 10     under a policy: owner = current_user
//! ```
//!
//! Every condition here only compares columns, and so reveals nothing of a hidden row. All else is
//! computed after the conditions. Once merged, the table can be read in the order of an index.

use super::pushdown::only_compares;
use crate::plan::tree::{Admits, Condition, Joined, Query, Source, Subquery, Tree, Usage};
use crate::scalar::Expr;

/// Returns whether any barrier was lifted. The needs of the tree's conditions must be current.
pub fn lift_idle(tree: &mut Tree) -> bool {
    lift_within(&mut tree.query, true, &tree.subqueries)
}

/// `is_closed` says that no further condition will move into `query`.
fn lift_within(query: &mut Query, is_closed: bool, subqueries: &[Subquery]) -> bool {
    let mut has_lifted = false;
    let can_lift = is_closed && is_leakproof(query, subqueries);
    for joined in &mut query.tables {
        for arm in joined.source.arms_mut() {
            has_lifted |= lift_within(arm, arm.is_cut(), subqueries);
        }
        if can_lift && let Source::Queries { admits, .. } = &mut joined.source {
            (*admits, has_lifted) = (Admits::Any, true);
        }
    }
    has_lifted
}

/// Whether `query` joins only stored columns, and its conditions do nothing but compare them.
fn is_leakproof(query: &Query, subqueries: &[Subquery]) -> bool {
    let is_constant = |it: &Subquery| matches!(it.usage, Usage::Scalar) && it.outer_slots.is_empty();
    let is_harmless = |condition: &Condition| {
        condition.needs.subqueries.iter().all(|&index| is_constant(&subqueries[index]))
            && query.tables.iter().all(|joined| only_compares(&condition.expr, &joined.slots))
    };
    let mut conditions = query.filter.iter().chain(query.tables.iter().flat_map(|joined| &joined.on));
    query.tables.iter().all(|joined| is_stored(joined) || only_filters(joined)) && conditions.all(is_harmless)
}

fn is_stored(joined: &Joined) -> bool {
    joined.source.table().is_some()
}

/// Whether `joined` is a barrier that computes no column.
fn only_filters(joined: &Joined) -> bool {
    let Source::Queries { arms, admits: Admits::Leakproof } = &joined.source else { return false };
    matches!(&arms[..], [arm] if arm.is_plain()
        && matches!(&arm.tables[..], [only] if is_stored(only))
        && arm.outputs.iter().all(|output| matches!(output, Expr::Column(_) | Expr::Constant(_))))
}
