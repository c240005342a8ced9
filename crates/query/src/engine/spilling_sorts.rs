//! Two kinds of sort run out of memory where they ought to spill. A query's second attempt does without them.
//!
//! - One with a limit keeps its best rows in a heap, however many they are. So all rows are sorted, and counted afterwards.
//! - One that computes its keys, as under a collation, sets no room aside for them, and needs them all at once in order to
//!   spill. So they are made columns beforehand.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;

use super::tap::Tap;
use crate::bind::ROWS_MAX;

type Plan = Arc<dyn ExecutionPlan>;

/// A sort that spills needs room for as many itself.
const KEPT_ROWS_MAX: usize = 512;

pub fn let_sorts_spill(plan: Plan) -> Result<Plan> {
    replace_sorts(plan, |limit| limit.is_none_or(|rows| rows > KEPT_ROWS_MAX))
}

/// For a first attempt: only the sorts whose limit is there to keep DataFusion from dropping them.
pub fn let_whole_sorts_spill(plan: Plan) -> Result<Plan> {
    replace_sorts(plan, |limit| limit.is_some_and(|rows| rows >= ROWS_MAX))
}

fn replace_sorts(plan: Plan, is_replaced: fn(Option<usize>) -> bool) -> Result<Plan> {
    let spilling = plan.transform_up(|node| match node.downcast_ref::<SortExec>() {
        Some(sort) if is_replaced(sort.fetch()) => {
            let mut sorted = by_columns(sort)?;
            if let Some(rows) = sort.fetch() {
                sorted = Arc::new(LocalLimitExec::new(sorted, rows));
            }
            Ok(Transformed::yes(Tap::in_place_of(sort, sorted)))
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(spilling?.data)
}

/// All of its rows.
fn by_columns(sort: &SortExec) -> Result<Plan> {
    let column = |name: &str, index| Arc::new(Column::new(name, index)) as Arc<dyn PhysicalExpr>;
    let schema = sort.input().schema();
    let fields = schema.fields().iter().enumerate();
    let shown = Vec::from_iter(fields.map(|(index, field)| (column(field.name(), index), field.name().clone())));
    let mut all = shown.clone();
    let order = LexOrdering::new(sort.expr().iter().map(|by| {
        if by.expr.downcast_ref::<Column>().is_some() {
            return by.clone();
        }
        let name = format!("sort key {}", all.len());
        let key = PhysicalSortExpr::new(column(&name, all.len()), by.options);
        all.push((by.expr.clone(), name));
        key
    }));
    let keyed = Arc::new(ProjectionExec::try_new(all, sort.input().clone())?);
    let sorted = SortExec::new(order.expect("a sort has keys"), keyed);
    let sorted = Arc::new(sorted.with_preserve_partitioning(sort.preserve_partitioning()));
    Ok(Arc::new(ProjectionExec::try_new(shown, sorted)?))
}
