//! How large a query may be. DataFusion walks plans and conditions by recursion, and its planning cannot be
//! cancelled. So every list in the statement that becomes a chain in the plan is counted here, for the whole query.

use std::cell::Cell;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use freshet_types::{SqlError, SqlResult, SqlState};

use super::Binder;
use crate::report::error::Explained;

/// Tables, subqueries and windows. WITH queries that use each other twice double a plan at each step.
const RELATIONS_MAX: usize = 500;
/// Operands of AND and OR, which an IN list that is not constant, and USING, also become.
const CONDITIONS_MAX: usize = 4000;
/// Each reads the input again.
pub const GROUPING_SETS_MAX: usize = 64;

impl Binder<'_> {
    /// Accounts for a plan that the query computes once more, and that must give the same rows each time.
    pub fn count_copy(&mut self, plan: &LogicalPlan) -> SqlResult<()> {
        let visit = |node: &LogicalPlan| {
            Ok(if depends_on_order(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        };
        self.is_serial |= plan.apply_with_subqueries(visit).explained()? == TreeNodeRecursion::Stop;
        self.count_use(plan)
    }

    pub fn count_use(&mut self, plan: &LogicalPlan) -> SqlResult<()> {
        let mut leaves = 0;
        let counted = plan.apply_with_subqueries(|node| {
            leaves += usize::from(node.inputs().is_empty());
            Ok(TreeNodeRecursion::Continue)
        });
        counted.explained().and_then(|_| self.count_relations(leaves))
    }

    pub fn count_relations(&mut self, more: usize) -> SqlResult<()> {
        self.relations += more;
        at_most(self.relations, RELATIONS_MAX, "tables, subqueries and windows")
    }
}

/// Whether its rows can differ with the order in which its input comes, as ties and sums of floats do.
fn depends_on_order(node: &LogicalPlan) -> bool {
    let picks_by_order = |call: &Expr| {
        matches!(call.clone().unalias(), Expr::AggregateFunction(call)
            if matches!(call.func.name(), "first_value" | "string_agg"))
    };
    match node {
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) => true,
        LogicalPlan::Aggregate(aggregate) => {
            let mut results = aggregate.schema.fields().iter().skip(aggregate.group_expr.len());
            results.any(|result| result.data_type().is_floating()) || aggregate.aggr_expr.iter().any(picks_by_order)
        }
        _ => false,
    }
}

/// How many conditions a query has so far.
#[derive(Default)]
pub struct Conditions(Cell<usize>);

impl Conditions {
    pub fn count(&self, more: usize) -> SqlResult<()> {
        self.0.update(|count| count + more);
        at_most(self.0.get(), CONDITIONS_MAX, "conditions")
    }
}

pub fn at_most(count: usize, count_max: usize, what: &str) -> SqlResult<()> {
    if count <= count_max {
        return Ok(());
    }
    Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("a query may have {count_max} {what}")))
}
