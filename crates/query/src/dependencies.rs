//! DataFusion notes which columns determine which others, and then drops the determined ones from GROUP BY and ORDER BY.
//!
//! It gets this wrong for an aggregate over another. If `a` is unique below a join, it takes `a` to determine every column of
//! `GROUP BY a, b` above the join, and so loses `b`. Such notes only ever save a little work, so they are all erased, again
//! before each of the optimiser's rules, since a rule that rebuilds a node makes them anew.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::{LogicalPlan, MaterializedCtePlan};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

pub type Rule = Arc<dyn OptimizerRule + Send + Sync>;

pub fn without_dependencies(rules: Vec<Rule>) -> Vec<Rule> {
    rules.into_iter().flat_map(|rule| [Arc::new(EraseDependencies), rule]).collect()
}

pub fn erase_dependencies(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let has_some = |node: &LogicalPlan| !node.schema().functional_dependencies().is_empty();
    let found = plan.apply_with_subqueries(|node| {
        Ok(if has_some(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    if found? != TreeNodeRecursion::Stop {
        return Ok(Transformed::no(plan));
    }
    plan.transform_up_with_subqueries(|mut node| {
        if !has_some(&node) {
            return Ok(Transformed::no(node));
        }
        let erased = DFSchema::clone(node.schema()).with_functional_dependencies(FunctionalDependencies::empty())?;
        // Other nodes show their input's schema.
        *match &mut node {
            LogicalPlan::Aggregate(node) => &mut node.schema,
            LogicalPlan::Projection(node) => &mut node.schema,
            LogicalPlan::Window(node) => &mut node.schema,
            LogicalPlan::Join(node) => &mut node.schema,
            LogicalPlan::Union(node) => &mut node.schema,
            LogicalPlan::EmptyRelation(node) => &mut node.schema,
            LogicalPlan::SubqueryAlias(node) => &mut node.schema,
            LogicalPlan::RecursiveQuery(node) => &mut node.schema,
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(node)) => &mut node.schema,
            _ => return Ok(Transformed::no(node)),
        } = Arc::new(erased);
        Ok(Transformed::yes(node))
    })
}

#[derive(Debug)]
struct EraseDependencies;

impl OptimizerRule for EraseDependencies {
    fn name(&self) -> &str {
        "erase_dependencies"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        erase_dependencies(plan)
    }
}
