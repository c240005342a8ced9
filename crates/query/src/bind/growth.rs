//! A condition that moves down a plan takes in the expression of each column that it names, and so on through every view,
//! subquery and WITH query below. Each may add to its depth, or multiply its size, and no limit of the binder's sees that.
//! So a column that stands for too much is made opaque, and conditions on it stay above it.
//!
//! Some of DataFusion's rules look through any run of projections, opaque or not. A filter that lets every row pass ends the
//! run. It is volatile, so it is [held in its place](super::volatile).

use std::collections::HashMap;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection, lit};

use super::shared::count_nodes;
use crate::functions::pinned::opaque;

/// What a column's expression may take in from those below it. A condition can come to the square of this.
const NODES_TAKEN_IN_MAX: usize = 200;

pub fn bound_growth(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut sizes = Sizes::default();
    let bounded = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Projection(Projection { mut expr, input, schema, .. }) = node else {
            return Ok(Transformed::no(node));
        };
        let mut has_opaque = false;
        for column in &mut expr {
            has_opaque |= sizes.define(column)?;
        }
        let rows = LogicalPlan::Projection(Projection::try_new_with_schema(expr, input, schema)?);
        Ok(Transformed::yes(match has_opaque {
            true => LogicalPlanBuilder::from(rows).filter(opaque(lit(true)))?.build()?,
            false => rows,
        }))
    });
    Ok(bounded?.data)
}

/// A copy of such a subquery is a copy of all the copies within it.
fn has_subqueries(plan: &LogicalPlan) -> bool {
    count_nodes(plan, |node| matches!(node, LogicalPlan::Subquery(_))) > 0
}

/// By a column's id, the nodes that it stands for. Of a UNION's, those of its largest arm.
#[derive(Default)]
struct Sizes(HashMap<String, usize>);

impl Sizes {
    /// Returns whether it has made the column opaque.
    fn define(&mut self, column: &mut Expr) -> Result<bool> {
        let Expr::Alias(column) = column else { return Ok(false) };
        let (mut own, mut taken_in, mut is_nest) = (0, 0, false);
        column.expr.apply(|node| {
            is_nest |= matches!(node, Expr::ScalarSubquery(inner) if has_subqueries(&inner.subquery));
            match node.try_as_col() {
                Some(id) => taken_in += self.0.get(&id.name).unwrap_or(&0),
                None => own += 1,
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let is_too_much = is_nest || own > 0 && taken_in > NODES_TAKEN_IN_MAX;
        if is_too_much {
            *column.expr = opaque(std::mem::take(&mut *column.expr));
        } else {
            let size = self.0.entry(column.name.clone()).or_default();
            *size = (own + taken_in).max(*size);
        }
        Ok(is_too_much)
    }
}
