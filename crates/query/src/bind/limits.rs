//! How large a query may be. DataFusion walks plans and conditions by recursion, and its planning cannot be
//! cancelled [everywhere](crate::patience). So every list in the statement that becomes a chain in the plan is counted here, for the whole query.

use std::cell::Cell;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::LogicalPlan;
use freshet_types::{SqlError, SqlResult, SqlState};

use super::Binder;
use super::shared::{count_nodes, kept_scan};
use crate::error::Explained;

/// Tables, subqueries and windows. WITH queries that use each other twice double a plan at each step.
const RELATIONS_MAX: usize = 500;
/// Operands of AND and OR, which an IN list that is not constant, and USING, also become.
const CONDITIONS_MAX: usize = 4000;
/// Binding recurses through expressions, subqueries and views alike, and must fit a session's stack.
const DEPTH_MAX: usize = 1000;
/// A query takes about as much of it as this many operators.
pub const QUERY_DEPTH: usize = 4;
/// Each reads the input again.
pub const GROUPING_SETS_MAX: usize = 64;
const INNER_NODES_MAX: usize = 500_000;
/// What [`check_nesting`] allows: under a second's work.
const VISITS_MAX: usize = 2_000_000;
/// Subqueries this deep cost only a small multiple of their size, which has other limits.
const FREE_LEVELS: u32 = 3;

impl Binder<'_> {
    /// Accounts for one more use of a plan that is already in the query.
    pub fn count_copy(&mut self, plan: &LogicalPlan) -> SqlResult<()> {
        let is_relation =
            |node: &LogicalPlan| node.inputs().is_empty() && !matches!(node, LogicalPlan::MaterializedCte(_));
        self.count_relations(count_nodes(plan, |node| is_relation(node) || kept_scan(node).is_some()))
    }

    pub fn deeper<T>(&mut self, levels: usize, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        at_most(self.depth + levels, DEPTH_MAX, "levels of expressions, subqueries and views")?;
        self.context.interrupt.check()?;
        self.depth += levels;
        let bound = bind(self);
        self.depth -= levels;
        bound
    }

    pub fn has_too_many_relations(&self) -> bool {
        self.relations > RELATIONS_MAX
    }

    pub fn count_relations(&mut self, more: usize) -> SqlResult<()> {
        self.relations += more;
        at_most(self.relations, RELATIONS_MAX, "tables, subqueries and windows")
    }
}

/// A call may use its argument many times, and that may be a subquery with such a call.
pub fn check_copies(plan: &LogicalPlan) -> SqlResult<()> {
    at_most(
        visits(plan, 0, |level| (level > 0).into()).explained()?,
        INNER_NODES_MAX,
        "operands in subqueries of subqueries",
    )
}

/// DataFusion checks each subquery of an expression twice as often as the query around it.
pub fn check_nesting(plan: &LogicalPlan) -> SqlResult<()> {
    if visits(plan, 0, |level| if level > FREE_LEVELS { 2_usize.saturating_pow(level) } else { 0 }).explained()?
        <= VISITS_MAX
    {
        return Ok(());
    }
    Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "the query's subqueries are nested too deeply")
        .with_hint("Move some of them into FROM."))
}

/// The nodes of all expressions, each as many `times` as its subquery's level has it.
fn visits(plan: &LogicalPlan, level: u32, times: fn(u32) -> usize) -> Result<usize> {
    let (mut own, mut below) = (0_usize, 0_usize);
    plan.apply(|node| {
        node.apply_expressions(|expr| {
            expr.apply(|_| {
                own += 1;
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        node.apply_subqueries(|subquery| {
            below = below.saturating_add(visits(subquery, level + 1, times)?);
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(own.saturating_mul(times(level)).saturating_add(below))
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
