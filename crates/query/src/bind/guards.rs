//! What can fail is computed only for the rows that ask for it.
//!
//! DataFusion holds to that for the branches of a CASE, and for nothing else. So a later argument of `coalesce`, and what an
//! aggregate with a FILTER is fed, become such branches. A subquery leaves its branch when it is [unnested](super::unnest), and
//! takes its [`Guards`] along. What cannot fail is left as it is, since that is faster.

use std::collections::HashSet;

use datafusion::common::Column;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::expr::Case;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};

use super::shared::{count_nodes, kept_scan};
use crate::functions::deferred::is_deferred;
use crate::functions::operation::{Operation, PER_ROW};

/// A subquery has a copy of all that it has been moved above, and of the subqueries that guard it. A query that is refused after that
/// is bound again without those copies.
#[derive(Clone, Copy, PartialEq)]
pub enum Copying {
    Allowed,
    Done,
    Forbidden,
}

/// The conditions under which a part of an expression is asked for. Each is asked only where those before it hold.
#[derive(Clone, Default)]
pub struct Guards(Vec<Expr>);

impl Guards {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn and(mut self, condition: Expr) -> Guards {
        self.0.extend(split_conjunction_owned(condition));
        self
    }

    /// Those that can be asked again, of rows that have what `is_at_hand`. They let through at least the same rows.
    pub fn repeatable(&self, is_at_hand: impl Fn(&Expr) -> bool) -> Guards {
        let mut has_gap = false;
        let keeps = |condition: &&Expr| {
            let is_kept = !condition.is_volatile() && is_at_hand(condition) && !(has_gap && can_fail(condition));
            has_gap |= !is_kept;
            is_kept
        };
        Guards(self.0.iter().filter(keeps).cloned().collect())
    }

    pub fn exprs(&self) -> &[Expr] {
        &self.0
    }

    /// NULL for the rows that they leave out.
    pub fn around(&self, value: Expr) -> Expr {
        match &self.0[..] {
            [] => value,
            [only] => Expr::Case(Case::new(None, vec![(only.clone().into(), value.into())], None)),
            all => {
                let stops = all.iter().map(|it| (it.clone().is_not_true().into(), lit(false).into()));
                let holds = Expr::Case(Case::new(None, stops.collect(), Some(lit(true).into())));
                Guards(vec![holds]).around(value)
            }
        }
    }
}

/// `coalesce` of two values or more. All but the last are copied.
pub fn first_known(mut values: Vec<Expr>) -> Expr {
    let last = values.pop().map(Box::new);
    let branches = values.into_iter().map(|value| (value.clone().is_not_null().into(), value.into()));
    Expr::Case(Case::new(None, branches.collect(), last))
}

pub fn can_fail(expr: &Expr) -> bool {
    let fails = |node: &Expr| {
        Ok(match node {
            Expr::ScalarFunction(call) => match call.func.inner().downcast_ref::<Operation>() {
                Some(operation) => operation.can_fail(&call.args),
                None => is_deferred(node) || matches!(call.name(), "only" | "alike" | "raised" | PER_ROW),
            },
            Expr::ScalarSubquery(subquery) => value_can_fail(&subquery.subquery),
            Expr::Exists(test) => rows_can_fail(&test.subquery.subquery),
            Expr::SetComparison(test) => rows_can_fail(&test.subquery.subquery),
            _ => false,
        })
    };
    matches!(expr.exists(fails), Ok(true))
}

pub fn value_can_fail(subquery: &LogicalPlan) -> bool {
    subquery.max_rows().is_none_or(|rows| rows > 1) || rows_can_fail(subquery)
}

pub fn rows_can_fail(plan: &LogicalPlan) -> bool {
    matches!(plan.exists(|node| Ok(kept_scan(node).is_some() || node.expressions().iter().any(can_fail))), Ok(true))
}

/// Whether it can fail for one outer row, and not for another.
pub fn fails_by_outer_row(subquery: &LogicalPlan) -> bool {
    let fails = |part: &Expr| Ok(matches!(part, Expr::ScalarFunction(_)) && part.contains_outer() && can_fail(part));
    count_nodes(subquery, |node| node.expressions().iter().any(|expr| matches!(expr.exists(fails), Ok(true)))) > 0
}

/// Whether any of these columns of `rows` is computed by something that can fail. A condition takes that in as it moves down.
pub fn any_can_fail(columns: &HashSet<Column>, rows: &LogicalPlan) -> bool {
    let places = Vec::from_iter(columns.iter().filter_map(|id| rows.schema().maybe_index_of_column(id)));
    match rows {
        _ if places.is_empty() => false,
        LogicalPlan::Projection(projection) => {
            let mut values = places.iter().map(|&place| &projection.expr[place]);
            any_can_fail(&columns_of(values.clone()), &projection.input) || values.any(can_fail)
        }
        LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) => {
            let is_meant =
                |call: &Expr| matches!(call, Expr::Alias(call) if columns.iter().any(|id| id.name == call.name));
            let calls = Vec::from_iter(rows.expressions().into_iter().filter(is_meant));
            calls.iter().any(can_fail) || any_can_fail(&(columns | &columns_of(&calls)), rows.inputs()[0])
        }
        LogicalPlan::Union(union) => union.inputs.iter().any(|arm| {
            any_can_fail(&places.iter().map(|&place| arm.schema().qualified_field(place).into()).collect(), arm)
        }),
        _ => rows.inputs().into_iter().any(|input| any_can_fail(columns, input)),
    }
}

/// The columns that any of `values` names.
pub fn columns_of<'e>(values: impl IntoIterator<Item = &'e Expr>) -> HashSet<Column> {
    values.into_iter().flat_map(Expr::column_refs).cloned().collect()
}
