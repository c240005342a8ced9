//! Rows that a query uses more than once: those of a WITH query, of an IN subquery, under grouping sets,
//! and around a correlated subquery.
//!
//! Most come out the same each time. Each use then has its own copy of the plan, which its own conditions
//! can narrow. But a LIMIT, ties, a sum of floats and `random()` can *vary*, and must be computed once.
//!
//! So a plan is marked, before it is copied, around each highest part that varies. When the query is whole, a mark
//! that occurs once is dropped, and any other becomes a materialized CTE. DataFusion computes that to the end when it
//! is first read, into the pool or a spill file, so no reader ever waits for another.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{
    Expr, LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan, MaterializedCteScan,
};
use freshet_types::SqlResult;

use super::relation::build;
use crate::error::{Explained, external};

const NAME: &str = "shared";
/// The names of [kept](super::kept) rows. The last column of those that are numbered has their places.
pub const KEPT: &str = "kept";
pub const NUMBERED: &str = "numbered";

/// As good as no limit, with room left for adding an offset.
pub const ROWS_MAX: usize = 1 << 48;

/// Makes `plan` safe to copy. Its subqueries must have been unnested.
pub fn share(plan: LogicalPlan) -> SqlResult<LogicalPlan> {
    let marked = plan.transform_down(|node| {
        if as_mark(&node).is_some() {
            return Ok(Transformed::new(node, false, TreeNodeRecursion::Jump));
        }
        if !is_worth_marking(&node) || reads_work_table(&node) {
            return Ok(Transformed::no(node));
        }
        Ok(Transformed::new(mark(keep_order(node).map_err(external)?), true, TreeNodeRecursion::Jump))
    });
    Ok(marked.explained()?.data)
}

/// DataFusion drops a subquery's ORDER BY unless it has a limit.
pub fn keep_order(plan: LogicalPlan) -> SqlResult<LogicalPlan> {
    match &plan {
        LogicalPlan::Sort(_) => build(plan, |plan| plan.limit(0, Some(ROWS_MAX))),
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => {
            plan.with_new_exprs(plan.expressions(), vec![keep_order(plan.inputs()[0].clone())?]).explained()
        }
        _ => Ok(plan),
    }
}

/// All copies of the result give the same rows. A recursive query's last step is the exception: it cannot be
/// read from outside, and DataFusion refuses to read it twice.
pub fn mark(plan: LogicalPlan) -> LogicalPlan {
    if reads_work_table(&plan) {
        return plan;
    }
    let id = MaterializedCteId::next();
    let scan = scan(id, NAME, &plan);
    materialized(id, Arc::new(plan), scan)
}

pub fn scan(id: MaterializedCteId, name: &str, rows: &LogicalPlan) -> LogicalPlan {
    LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(MaterializedCteScan::new(id, name, rows.schema().clone())))
}

pub fn kept_scan(plan: &LogicalPlan) -> Option<&MaterializedCteScan> {
    match plan {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.name != NAME => Some(scan),
        _ => None,
    }
}

pub fn as_mark(plan: &LogicalPlan) -> Option<&MaterializedCte> {
    match plan {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(mark)) => Some(mark),
        _ => None,
    }
}

/// Moves what is marked and repeated to the top of a whole query, and leaves scans of it behind. The rows that are `kept` go there too.
pub fn compute_once(plan: LogicalPlan, kept: Vec<(MaterializedCteId, LogicalPlan)>) -> Result<LogicalPlan> {
    let (mut seen, mut repeated) = (BTreeSet::new(), BTreeSet::new());
    for part in kept.iter().map(|(_, rows)| rows).chain([&plan]) {
        find_repeated_marks(part, &mut seen, &mut repeated)?;
    }
    let (mut unmoved, mut bodies) = (repeated.clone(), Vec::new());
    let mut without_marks = |part: LogicalPlan, bodies: &mut Vec<_>| {
        part.transform_up_with_subqueries(|node| {
            let Some(mark) = as_mark(&node) else { return Ok(Transformed::no(node)) };
            if unmoved.remove(&mark.id) {
                bodies.push((mark.id, mark.cte.clone()));
            }
            let left = if repeated.contains(&mark.id) { &mark.continuation } else { &mark.cte };
            Ok(Transformed::yes(LogicalPlan::clone(left)))
        })
    };
    for (id, rows) in kept {
        let rows = without_marks(rows, &mut bodies)?.data;
        bodies.push((id, Arc::new(rows)));
    }
    let rest = without_marks(plan, &mut bodies)?.data;
    Ok(bodies.into_iter().rfold(rest, |rest, (id, body)| materialized(id, body, rest)))
}

fn find_repeated_marks(
    plan: &LogicalPlan,
    seen: &mut BTreeSet<MaterializedCteId>,
    repeated: &mut BTreeSet<MaterializedCteId>,
) -> Result<TreeNodeRecursion> {
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::RecursiveQuery(query) = node {
            query.recursive_term.apply_with_subqueries(|node| {
                repeated.extend(as_mark(node).map(|mark| mark.id));
                Ok(TreeNodeRecursion::Continue)
            })?;
        }
        match as_mark(node) {
            Some(mark) if !seen.insert(mark.id) => {
                repeated.insert(mark.id);
                Ok(TreeNodeRecursion::Jump)
            }
            _ => Ok(TreeNodeRecursion::Continue),
        }
    })
}

fn materialized(id: MaterializedCteId, cte: Arc<LogicalPlan>, rest: LogicalPlan) -> LogicalPlan {
    let cte = MaterializedCte { id, name: NAME.to_owned(), cte, continuation: Arc::new(rest) };
    LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte))
}

/// A mark takes in the projections and filters over what varies, since they leave less to keep.
fn is_worth_marking(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Projection(_) | LogicalPlan::Filter(_) => varies(node) || is_worth_marking(node.inputs()[0]),
        LogicalPlan::RecursiveQuery(_) => varies_anywhere(node),
        _ => varies(node),
    }
}

pub fn is_volatile(plan: &LogicalPlan) -> bool {
    count_nodes(plan, |node| node.expressions().iter().any(Expr::is_volatile)) > 0
}

pub fn varies_anywhere(plan: &LogicalPlan) -> bool {
    count_nodes(plan, varies) > 0
}

/// Whether a copy of it, as each grouping set has, may give other values.
pub fn has_varying_argument(call: &Expr) -> bool {
    let varies = |expr: &Expr| {
        Ok(match expr {
            Expr::ScalarSubquery(subquery) => varies_anywhere(&subquery.subquery),
            Expr::Exists(test) => varies_anywhere(&test.subquery.subquery),
            Expr::SetComparison(test) => varies_anywhere(&test.subquery.subquery),
            _ => expr.is_volatile_node(),
        })
    };
    matches!(call.exists(varies), Ok(true))
}

/// Whether it can make different rows out of the same ones, by chance or by the order in which they come.
fn varies(node: &LogicalPlan) -> bool {
    let picks_by_order = |call: &Expr| {
        matches!(call.clone().unalias(), Expr::AggregateFunction(call)
            if matches!(call.func.name(), "first_value" | "string_agg" | "collect" | "exact_min" | "exact_max" | "in_order"))
    };
    let depends_on_order = match node {
        LogicalPlan::Limit(_) | LogicalPlan::Window(_) => true,
        LogicalPlan::Aggregate(aggregate) => {
            let mut results = aggregate.schema.fields().iter().skip(aggregate.group_expr.len());
            results.any(|result| result.data_type().is_floating()) || aggregate.aggr_expr.iter().any(picks_by_order)
        }
        _ => false,
    };
    depends_on_order || node.expressions().iter().any(Expr::is_volatile)
}

/// Whether it reads the last step of a recursive query that it is only a part of.
pub fn reads_work_table(plan: &LogicalPlan) -> bool {
    let is_work_table = |node: &LogicalPlan| {
        matches!(node, LogicalPlan::TableScan(scan)
            if source_as_provider(&scan.source).is_ok_and(|table| table.downcast_ref::<CteWorkTable>().is_some()))
    };
    count_nodes(plan, is_work_table) > count_nodes(plan, |node| matches!(node, LogicalPlan::RecursiveQuery(_)))
}

pub fn count_nodes(plan: &LogicalPlan, counts: impl Fn(&LogicalPlan) -> bool) -> usize {
    let mut count = 0;
    let visited = plan.apply_with_subqueries(|node| {
        count += usize::from(counts(node));
        Ok(TreeNodeRecursion::Continue)
    });
    visited.expect("counting cannot fail");
    count
}
