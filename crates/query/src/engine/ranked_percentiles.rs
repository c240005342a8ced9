//! For a query's second attempt: a [percentile](crate::functions::percentile) is taken of rows that have been sorted and counted,
//! which can both spill, and not of a group that is held in memory.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, Window};

use crate::bind::row_number;
use crate::functions::percentile::Percentile;

/// The same plan, with its percentiles taken that way.
pub fn rank_percentiles(plan: LogicalPlan) -> Result<LogicalPlan> {
    let ranked = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let (mut input, mut calls) = (aggregate.input.clone(), aggregate.aggr_expr.clone());
        for (index, named) in calls.iter_mut().enumerate() {
            let Expr::AggregateFunction(mut call) = named.clone().unalias_nested().data else { continue };
            let Some((function, key)) = Percentile::of_ranked(&call) else { continue };
            let value = call.params.args[0].clone();
            let groups = aggregate.group_expr.iter().map(|key| key.clone().unalias());
            let partition = Vec::from_iter(groups.chain(call.params.filter.as_deref().cloned()));
            let mut count = WindowFunction::new(count_udaf(), vec![value.clone()]);
            count.params.partition_by.clone_from(&partition);
            (call.func, call.params.args) = (function, vec![value]);
            for (name, window) in
                [("rank", row_number(partition, vec![key.sort(true, false)])), ("count", count.into())]
            {
                let column = Column::new_unqualified(format!("percentile {name} {index}"));
                input = LogicalPlan::Window(Window::try_new(vec![window.alias(&column.name)], input)?).into();
                call.params.args.push(column.into());
            }
            *named = NamePreserver::new(&node).save(named).restore(Expr::AggregateFunction(call));
        }
        let (keys, schema) = (aggregate.group_expr.clone(), aggregate.schema.clone());
        Ok(Transformed::yes(LogicalPlan::Aggregate(Aggregate::try_new_with_schema(input, keys, calls, schema)?)))
    });
    Ok(ranked?.data)
}
