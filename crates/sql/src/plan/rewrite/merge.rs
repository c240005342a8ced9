//! Merges a plain subquery in FROM into its parent, as PostgreSQL's `pull_up_subqueries` does. Its
//! tables can then be joined in any order with the parent's, and read in the parent's order.
//!
//! ```text
//! SELECT v.n FROM (SELECT id, qty + 1 AS n FROM t WHERE live) v WHERE v.id = 7
//! SELECT qty + 1 FROM t WHERE live AND id = 7
//! ```

use std::mem::take;

use freshet_types::{SqlResult, Value};

use crate::plan::refuse;
use crate::plan::tree::{Admits, Joined, NODES_MAX, Query, Source, Tree, Usage};
use crate::plan::walk::{size, substitute};
use crate::scalar::Expr;

/// The most nodes of an output that takes the place of a column. Evaluation recurses, and the
/// binder has bounded the depth only of each expression by itself.
const OUTPUT_NODES_MAX: usize = 250;

struct Merger {
    /// For each column of a subquery that has been merged, the output that it stood for.
    outputs: Vec<Option<Expr>>,
    nodes: usize,
    is_too_large: bool,
}

/// Fails if the copies of outputs make the tree too large. Nested views could double it at each level.
pub fn merge_plain_queries(tree: &mut Tree) -> SqlResult<()> {
    let mut merger = Merger { outputs: vec![None; tree.slots.len()], nodes: tree.nodes, is_too_large: false };
    // Outermost first, so that an output has been rewritten before any copy is made of it.
    merger.merge_into(&mut tree.query);
    for subquery in tree.subqueries.iter_mut().rev() {
        merger.merge_into(&mut subquery.query);
        if let Usage::Any { test, .. } = &mut subquery.usage {
            merger.rewrite(&mut test.expr);
        }
    }
    tree.nodes = merger.nodes;
    refuse(&[(merger.is_too_large, "so large a query here")])
}

impl Merger {
    fn merge_into(&mut self, query: &mut Query) {
        let mut filter = Vec::new();
        for mut joined in take(&mut query.tables) {
            joined.source.arms_mut().iter_mut().for_each(|arm| self.merge_into(arm));
            if !can_merge(&joined) {
                query.tables.push(joined);
                continue;
            }
            let mut arm = take(&mut joined.source.arms_mut()[0]);
            joined.slots.zip(arm.outputs).for_each(|(slot, output)| self.outputs[slot] = Some(output));
            if joined.is_left_joined {
                arm.filter.append(&mut joined.on);
                (arm.tables[0].is_left_joined, arm.tables[0].on) = (true, take(&mut arm.filter));
            }
            query.tables.append(&mut arm.tables);
            filter.append(&mut arm.filter);
        }
        query.filter.splice(..0, filter);
        query.exprs_mut().into_iter().for_each(|expr| self.rewrite(expr));
    }

    fn rewrite(&mut self, expr: &mut Expr) {
        substitute(expr, &mut |slot| {
            let output = self.outputs[slot].as_ref().filter(|_| !self.is_too_large)?;
            self.nodes += size(output) - 1;
            self.is_too_large = self.nodes > NODES_MAX;
            Some(output.clone())
        });
    }
}

fn can_merge(joined: &Joined) -> bool {
    let Source::Queries { arms, admits: Admits::Any } = &joined.source else { return false };
    let [arm] = &arms[..] else { return false };
    // A left join fills in NULLs for its table's columns, and for nothing that is computed from them.
    let can_be_optional = || {
        let [Joined { slots, is_left_joined: false, .. }] = &arm.tables[..] else { return false };
        arm.outputs.iter().all(|output| match output {
            Expr::Column(slot) => slots.contains(slot),
            _ => matches!(output, Expr::Constant(Value::Null)),
        })
    };
    arm.is_plain()
        && arm.held_outputs.is_empty()
        && arm.outputs.iter().all(|output| size(output) <= OUTPUT_NODES_MAX)
        && (!joined.is_left_joined || can_be_optional())
}
