//! Moves a condition on the columns of a subquery in FROM into that subquery's WHERE.
//!
//! The rules are no looser than those of PostgreSQL's `qual_is_pushdown_safe`:
//!
//! - Nothing moves past LIMIT or OFFSET, past a sort key that may guard, or into a materialized WITH query.
//! - Past GROUP BY, PARTITION BY or DISTINCT moves only a plain comparison of a key. It keeps or drops
//!   each group whole, as it cannot tell `1.0` from `1.00`.
//! - No condition on what a set-returning function gives moves before that.
//! - Into a security barrier moves only a plain comparison, which cannot fail for a hidden row.

use std::ops::Range;

use crate::plan::tree::{Admits, Query};
use crate::plan::walk::{each_part, is_same, operands, substitute};
use crate::scalar::Expr;

/// `condition` in terms of the tables of `arm`, whose outputs fill `slots`. `None` if it may not move there.
pub fn moved_into(arm: &Query, admits: Admits, slots: &Range<usize>, condition: &Expr) -> Option<Expr> {
    let partitions = arm.windows.iter().map(|window| &window.over.partition);
    let mut key_lists =
        arm.grouping.iter().map(|grouping| &grouping.keys).chain(partitions).chain(&arm.distinct).peekable();
    let must_be_plain = admits == Admits::Leakproof || key_lists.peek().is_some();
    let read = columns_read(condition, slots);
    let has_all = |keys: &Vec<Expr>| read.iter().all(|&it| keys.iter().any(|key| is_same(key, &arm.outputs[it])));
    let may_move = admits != Admits::Nothing
        && !arm.is_cut()
        && !arm.holds_order
        && !read.is_empty()
        && (!must_be_plain || only_compares(condition, slots))
        && key_lists.all(has_all);
    let reads_no_set =
        |moved: &Expr| arm.unnested.iter().all(|it| columns_read(moved, &(it.slot..it.slot + 1)).is_empty());
    may_move.then(|| over_outputs(condition, arm, slots)).filter(reads_no_set)
}

/// `expr` with each of `slots` replaced by the output of `arm` that fills it.
pub fn over_outputs(expr: &Expr, arm: &Query, slots: &Range<usize>) -> Expr {
    let mut expr = expr.clone();
    substitute(&mut expr, &mut |slot| slots.contains(&slot).then(|| arm.outputs[slot - slots.start].clone()));
    expr
}

/// The place among `slots` of each that `expr` names.
fn columns_read(expr: &Expr, slots: &Range<usize>) -> Vec<usize> {
    let mut read = Vec::new();
    each_part(expr, &mut |part| match part {
        Expr::Column(slot) if slots.contains(slot) => read.push(slot - slots.start),
        _ => {}
    });
    read
}

/// Whether `condition` does nothing with the values in `slots` but compare them.
pub fn only_compares(condition: &Expr, slots: &Range<usize>) -> bool {
    let is_foreign = |expr: &Expr| columns_read(expr, slots).is_empty();
    match condition {
        Expr::And(_) | Expr::Or(_) | Expr::Not(_) => operands(condition).into_iter().all(|it| only_compares(it, slots)),
        Expr::Compare { .. } | Expr::In { .. } | Expr::IsNull(_) | Expr::Column(_) => {
            operands(condition).into_iter().all(|it| matches!(it, Expr::Column(_)) || is_foreign(it))
        }
        _ => is_foreign(condition),
    }
}
