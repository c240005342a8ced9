//! Subqueries in expressions. They stay subqueries until [`unnest`](super::unnest) makes joins of them.

use std::sync::Arc;

use datafusion::logical_expr::expr::{SetComparison, SetQuantifier};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, Subquery, exists, scalar_subquery};
use freshet_sql::error::syntax_error;
use freshet_sql::plan::simplified_exists;
use freshet_sql::scalar::{Purpose, row_fields};
use freshet_types::{Declared, SqlError, SqlResult, Type};
use freshet_value::locale::Derivation;
use sqlparser::ast::{self, BinaryOperator};

use super::domain::is_correlated;
use super::effects::{cut, hold};
use super::relation::{Attribute, Typed, build};
use super::scope::outer_columns_within;
use super::{Binder, refuse};

impl Binder<'_> {
    /// `None` for any other expression.
    pub fn subquery(&mut self, expr: &ast::Expr) -> SqlResult<Option<Typed>> {
        let Some(value) = self.new_subquery(expr)? else { return Ok(None) };
        self.has_subquery = true;
        if self.equates_subqueries {
            if let Some((_, earlier)) = self.scope().subqueries.iter().find(|(written, _)| written == expr) {
                return Ok(Some(earlier.clone()));
            }
            self.scope().subqueries.push((expr.clone(), value.clone()));
        }
        Ok(Some(value))
    }

    fn new_subquery(&mut self, expr: &ast::Expr) -> SqlResult<Option<Typed>> {
        let (test, negated) = match expr {
            ast::Expr::Subquery(query) => return Ok(Some(self.scalar_subquery(query)?)),
            ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::Subquery(query), .. }) => {
                refuse(
                    !name.to_string().eq_ignore_ascii_case("array"),
                    format_args!("a query as the argument of {name}"),
                )?;
                return self.array_of_query(query).map(Some);
            }
            ast::Expr::InSubquery { expr, subquery, negated } if let Some(row) = row_fields(expr) => {
                (self.row_in_query(&row, subquery)?, *negated)
            }
            ast::Expr::Exists { subquery, negated } => (exists(Arc::new(self.tested_rows(subquery)?)), *negated),
            ast::Expr::InSubquery { expr, subquery, negated } => (self.any(expr, Operator::Eq, subquery)?, *negated),
            ast::Expr::AnyOp { left, compare_op, right, .. } if let ast::Expr::Subquery(query) = &**right => {
                (self.any(left, comparison(compare_op)?.0, query)?, false)
            }
            ast::Expr::AllOp { left, compare_op, right } if let ast::Expr::Subquery(query) = &**right => {
                (self.any(left, comparison(compare_op)?.1, query)?, true)
            }
            _ => return Ok(None),
        };
        Ok(Some(Typed::new(if negated { Expr::Not(Box::new(test)) } else { test }, Type::Bool)))
    }

    /// The subquery of an EXISTS. If it has a call that may guard, it computes just what PostgreSQL would.
    fn tested_rows(&mut self, query: &ast::Query) -> SqlResult<LogicalPlan> {
        self.note_tested(query);
        let has_keys = query.order_by.is_some() || self.unread_outputs.is_none();
        let (before, mut rows) = (self.calls, self.query(query)?);
        if self.calls.guards == before.guards {
            return Ok(rows.plan);
        }
        match simplified_exists(query).filter(|_| !self.outputs_make_rows) {
            Some(simple) if has_keys => rows = self.query(&simple)?,
            Some(_) => {}
            None => {
                let columns = 0..rows.attributes.len();
                return cut(hold(rows, columns)?.plan, 0, Some(1));
            }
        }
        let uses_outer_rows = is_correlated(&rows.plan) || !outer_columns_within(&rows.plan).is_empty();
        if uses_outer_rows { Ok(rows.plan) } else { cut(rows.plan, 0, Some(1)) }
    }

    fn scalar_subquery(&mut self, query: &ast::Query) -> SqlResult<Typed> {
        let rows = self.query(query)?;
        let column = only_column(&rows.attributes)?;
        self.subquery_names.insert(std::ptr::from_ref(query).addr(), column.name.clone());
        let value = column.typed().seen_from_outside();
        Ok(Typed { expr: scalar_subquery(Arc::new(rows.plan)), ..value })
    }

    fn any(&mut self, value: &ast::Expr, operator: Operator, query: &ast::Query) -> SqlResult<Expr> {
        refuse(matches!(value, ast::Expr::Tuple(_)), "comparing a row with a subquery")?;
        let rows = self.query(query)?;
        let member = only_column(&rows.attributes)?.typed().seen_from_outside();
        let is_literal = self.is_untyped(value);
        let mut value = self.expr_or(value, member.ty)?;
        if is_literal && member.declared == Declared::Name {
            value = self.apply("name", vec![value])?;
        }
        if is_literal && member.collation == Derivation::Name {
            value.collation = Derivation::implicit("C");
        }
        let purpose =
            if matches!(operator, Operator::Eq | Operator::NotEq) { Purpose::Equality } else { Purpose::Order };
        let (value, member) = self.comparables(purpose, value, member)?;
        let member = self.attribute("member", Type::Bool).defined_as(member);
        let plan = Arc::new(build(rows.plan, |plan| plan.project([member]))?);
        let subquery =
            Subquery { outer_ref_columns: plan.all_out_ref_exprs(), subquery: plan, spans: Default::default() };
        Ok(Expr::SetComparison(SetComparison::new(Box::new(value), subquery, operator, SetQuantifier::Any)))
    }
}

pub fn only_column(columns: &[Attribute]) -> SqlResult<&Attribute> {
    match columns {
        [column] => Ok(column),
        _ => Err(syntax_error("subquery must return only one column")),
    }
}

/// The operator and its opposite.
fn comparison(operator: &BinaryOperator) -> SqlResult<(Operator, Operator)> {
    Ok(match operator {
        BinaryOperator::Eq => (Operator::Eq, Operator::NotEq),
        BinaryOperator::NotEq => (Operator::NotEq, Operator::Eq),
        BinaryOperator::Lt => (Operator::Lt, Operator::GtEq),
        BinaryOperator::LtEq => (Operator::LtEq, Operator::Gt),
        BinaryOperator::Gt => (Operator::Gt, Operator::LtEq),
        BinaryOperator::GtEq => (Operator::GtEq, Operator::Lt),
        _ => return Err(SqlError::unsupported(format_args!("{operator} with ANY or ALL"))),
    })
}
