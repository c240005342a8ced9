//! Follows a value down a plan, to the scans that could leave out the rows for which it is of no use.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;

use crate::functions::operation::may_be_tried;

type Plan = Arc<dyn ExecutionPlan>;
type Expr = Arc<dyn PhysicalExpr>;

/// A value takes in the expression of each column that it names, and is given up once it has more nodes than this.
const NODES_MAX: usize = 16;

/// Each passes on its input's columns, and a row for each of its input's.
const PASSING: [&str; 7] = [
    "RepartitionExec",
    "CoalescePartitionsExec",
    "CooperativeExec",
    "SortExec",
    "SortPreservingMergeExec",
    "Unordered",
    "CollectKeys",
];

/// Whether each operator of `plan` is executed once at most. A recursive query runs its own again and again, on other rows each time.
pub fn runs_once(plan: &Plan) -> Result<bool> {
    plan.exists(|node| Ok(node.is::<RecursiveQueryExec>())).map(|is_recursive| !is_recursive)
}

/// The column that `expr` is, if it is one.
pub fn index_of(expr: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    expr.downcast_ref::<Column>().map(Column::index)
}

/// `node` over new children, which give fewer rows, and are otherwise like the old.
pub fn with_children(node: &Plan, children: Vec<Plan>) -> Result<Plan> {
    if node.children().into_iter().zip(&children).all(|(old, new)| Arc::ptr_eq(old, new)) {
        return Ok(node.clone());
    }
    node.clone().replace_children(children, ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
}

/// `value`, with what `replacement` gives for each column in its place.
pub fn with_columns(value: &Expr, replacement: impl Fn(&Column) -> Expr) -> Expr {
    let replaced = value.clone().transform_up(|node| {
        Ok(node.downcast_ref::<Column>().map(&replacement).map_or(Transformed::no(node), Transformed::yes))
    });
    replaced.expect("an expression takes any children of the same types").data
}

/// The children, each with an expression, whose rows matter only to those rows of `node` for which `value` is the same.
pub fn origins(node: &Plan, value: &Expr) -> Vec<(usize, Expr)> {
    let renumbered = |number: &dyn Fn(usize) -> usize| {
        with_columns(value, |column| Arc::new(Column::new(column.name(), number(column.index()))))
    };
    let only = |value: Option<Expr>| Vec::from_iter(value.map(|value| (0, value)));
    if node.fetch().is_some() || !may_be_tried(value) {
        Vec::new()
    } else if PASSING.contains(&node.name()) {
        only(Some(value.clone()))
    } else if let Some(filter) = node.downcast_ref::<FilterExec>() {
        only(Some(renumbered(&|column| filter.projection().as_ref().map_or(column, |projection| projection[column]))))
    } else if let Some(projection) = node.downcast_ref::<ProjectionExec>() {
        only(Some(with_columns(value, |column| projection.expr()[column.index()].expr.clone())).filter(is_repeatable))
    } else if let Some(aggregate) = node.downcast_ref::<AggregateExec>() {
        let is_plain = aggregate.group_expr().is_single() && aggregate.limit_options().is_none();
        let key = index_of(value).and_then(|column| aggregate.group_expr().expr().get(column));
        only(key.filter(|_| is_plain).map(|(key, _)| key.clone()))
    } else if let Some(join) = node.downcast_ref::<HashJoinExec>()
        && let [column] = &Vec::from_iter(collect_columns(value))[..]
    {
        let column = join.projection.as_ref().map_or(column.index(), |projection| projection[column.index()]);
        origins_in_join(join, column).into_iter().map(|(child, column)| (child, renumbered(&|_| column))).collect()
    } else {
        Vec::new()
    }
}

fn is_repeatable(value: &Expr) -> bool {
    fn nodes(value: &Expr) -> usize {
        1 + value.children().into_iter().map(nodes).sum::<usize>()
    }
    nodes(value) <= NODES_MAX && may_be_tried(value)
}

fn origins_in_join(join: &HashJoinExec, column: usize) -> Vec<(usize, usize)> {
    use JoinType::*;
    let (side, column) = match (join.join_type, column.checked_sub(join.left.schema().fields().len())) {
        _ if join.null_aware => return Vec::new(),
        (RightSemi | RightAnti, _) => (1, column),
        (Inner | Right, Some(column)) => (1, column),
        (Inner | Left | LeftSemi | LeftAnti | LeftMark, None) => (0, column),
        _ => return Vec::new(),
    };
    // Its partners have the same value. But in other joins, a row that lost its partner would make a row that is not so.
    let needs_partner = matches!(join.join_type, Inner | LeftSemi | RightSemi);
    let pairs = join.on.iter().filter_map(|(left, right)| Some([index_of(left)?, index_of(right)?]));
    let partners = pairs.filter(|pair| needs_partner && pair[side] == column).map(|pair| (1 - side, pair[1 - side]));
    partners.chain([(side, column)]).collect()
}
