//! GROUP BY and DISTINCT. Rows are grouped by the comparable form of each key; where that is not the
//! key itself, the group shows the first value that it met.

use datafusion::common::Column;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::functions_aggregate::count::count;
use datafusion::functions_aggregate::first_last::first_value;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use freshet_types::{SqlError, SqlResult, SqlState, Type};

use super::Binder;
use super::relation::{Attribute, Relation, Typed, build, extend};
use super::window::row_number;
use crate::report::comparable::{sort_key, sorts_as_stored};
use crate::report::error::{Explained, external};

/// How to ask of a group what was asked of a row.
pub struct Grouping {
    keys: Vec<(Expr, Column)>,
    ungrouped: Vec<Attribute>,
}

impl Binder<'_> {
    /// Groups `plan`, and computes the aggregates of the current scope.
    pub fn group(&mut self, plan: LogicalPlan, values: Vec<Typed>) -> SqlResult<(LogicalPlan, Grouping)> {
        let (mut keys, mut columns, mut computed) = (Vec::<(Expr, Column)>::new(), Vec::new(), Vec::new());
        for value in values {
            if keys.iter().any(|(known, _)| *known == value.expr) {
                continue;
            }
            let mut column = self.attribute("key", value.ty);
            match &value.expr {
                Expr::Column(id) => column.id = id.clone(),
                expr => computed.push(column.defined_as(expr.clone())),
            }
            keys.push((value.expr, column.id.clone()));
            columns.push(column);
        }
        let (mut plan, group_by, mut aggregates) = self.keyed(extend(plan, computed)?, &columns)?;

        let scope = self.scope();
        for (repeat, values) in &scope.repeats {
            let numbered = row_number([&group_by[..], values].concat(), Vec::new());
            plan = build(plan, |plan| plan.window([repeat.defined_as(numbered)]))?;
        }
        aggregates.extend(scope.aggregates.iter().map(|(result, call)| result.defined_as(call.clone())));
        let is_key = |id: &Column| columns.iter().any(|column| column.id == *id);
        let (mut ungrouped, mut carried) = (Vec::new(), Vec::new());
        for column in scope.attributes.iter().filter(|column| !is_key(&column.id)) {
            if !column.key.as_ref().is_some_and(|key| key.iter().all(is_key)) {
                ungrouped.push(column.clone());
            } else if !carried.contains(&&column.id) {
                carried.push(&column.id);
                aggregates.push(any_value(column));
            }
        }
        if group_by.is_empty() && aggregates.is_empty() {
            aggregates.push(count(lit(1)));
        }
        Ok((build(plan, |plan| plan.aggregate(group_by, aggregates))?, Grouping { keys, ungrouped }))
    }

    pub fn distinct(&mut self, relation: Relation) -> SqlResult<Relation> {
        let (plan, group_by, aggregates) = self.keyed(relation.plan, &relation.attributes)?;
        let shown = relation.attributes.iter().map(Attribute::expr);
        let plan = build(plan, |plan| plan.aggregate(group_by, aggregates)?.project(shown))?;
        Ok(Relation { plan, attributes: relation.attributes })
    }

    /// The input, keys and aggregates of a grouping that keeps `columns` under their ids.
    fn keyed(&mut self, plan: LogicalPlan, columns: &[Attribute]) -> SqlResult<(LogicalPlan, Vec<Expr>, Vec<Expr>)> {
        let (mut computed, mut group_by, mut aggregates) = (Vec::new(), Vec::new(), Vec::new());
        for column in columns {
            if sorts_as_stored(column.ty) {
                group_by.push(column.expr());
            } else {
                let key = self.attribute("key", Type::Bytea);
                computed.push(key.defined_as(sort_key(column.expr(), column.ty)?));
                group_by.push(key.expr());
                aggregates.push(any_value(column));
            }
        }
        Ok((extend(plan, computed)?, group_by, aggregates))
    }
}

fn any_value(column: &Attribute) -> Expr {
    column.defined_as(first_value(column.expr(), Vec::new()))
}

impl Grouping {
    pub fn rewrite(&self, expr: Expr) -> SqlResult<Expr> {
        let rewritten = expr.transform_down(|expr| {
            if let Some((_, column)) = self.keys.iter().find(|(key, _)| *key == expr) {
                return Ok(Transformed::new(Expr::Column(column.clone()), true, TreeNodeRecursion::Jump));
            }
            let used = match &expr {
                Expr::ScalarSubquery(subquery) => &subquery.outer_ref_columns[..],
                Expr::Exists(test) => &test.subquery.outer_ref_columns,
                Expr::InSubquery(test) => &test.subquery.outer_ref_columns,
                _ => std::slice::from_ref(&expr),
            };
            used.iter().try_for_each(|used| self.check(used)).map_err(external)?;
            Ok(Transformed::no(expr))
        });
        Ok(rewritten.explained()?.data)
    }

    fn check(&self, expr: &Expr) -> SqlResult<()> {
        let (Expr::Column(id) | Expr::OuterReferenceColumn(_, id)) = expr else { return Ok(()) };
        let Some(column) = self.ungrouped.iter().rfind(|column| column.id == *id) else { return Ok(()) };
        let name = column.table.iter().chain([&column.name]).cloned().collect::<Vec<_>>().join(".");
        let message =
            format!("column \"{name}\" must appear in the GROUP BY clause or be used in an aggregate function");
        Err(SqlError::new(SqlState::GROUPING_ERROR, message))
    }
}
