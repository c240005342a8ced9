//! Calls such as `random()`, which give another value each time and have no effect.
//!
//! A run that is given up has shown nobody their values, so it can start again. But a rewrite or a loop may evaluate an
//! expression more or less often than PostgreSQL does. So they are taken only where each row of the answer computes them
//! once: among the outermost query's outputs, or else among its sort keys.

use crate::plan::tree::Query;
use crate::plan::walk::each_part;
use crate::scalar::Expr;

/// Whether this node, apart from its operands, is such a call.
pub fn is_draw(node: &Expr) -> bool {
    matches!(node, Expr::Call(function, _) if matches!(function.name, "random" | "gen_random_uuid" | "clock_timestamp"))
}

/// Whether all of a statement's so many `draws` are in one of those places of its `query`. If that is its order, the
/// rows are made to be sorted in the end, and so by one value each.
pub fn take_draws(query: &mut Query, draws: usize) -> bool {
    let (in_outputs, in_order) = (count(&query.outputs), count(query.order.iter().map(|key| &key.value)));
    // A key that names an output is a copy of it, and would be drawn apart.
    let are_last = [(draws, 0), (0, draws)].contains(&(in_outputs, in_order));
    let are_taken = are_last && !query.gathers() && query.distinct.is_none();
    query.holds_order |= are_taken && in_order > 0;
    are_taken
}

fn count<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> usize {
    let mut count = 0;
    exprs.into_iter().for_each(|expr| each_part(expr, &mut |part| count += usize::from(is_draw(part))));
    count
}
