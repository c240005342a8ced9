//! One of the source's functions in FROM. The call gives an array of encoded rows, which is unnested,
//! and each column is then taken out of its row.

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::logical_expr::Expr;
use freshet_sql::scalar::TableFunction;
use freshet_sql::syntax::walk;
use freshet_types::{SqlResult, Type};
use sqlparser::ast::{self, TableFactor};

use super::expr::operand_of;
use super::relation::{Attribute, Relation, both, build, extend};
use super::scope::Clause;
use super::set_functions::unnested;
use super::{Binder, identifier};

/// A call in FROM, as it was written.
pub struct RoutineInFrom<'a> {
    name: &'a ast::ObjectName,
    arguments: &'a [ast::FunctionArg],
    has_ordinality: bool,
    alias: Option<&'a ast::TableAlias>,
}

impl Binder<'_> {
    /// `None` unless `factor` calls one of the source's functions.
    pub fn routine_in<'f>(&self, factor: &'f TableFactor) -> Option<RoutineInFrom<'f>> {
        let (TableFactor::Table {
            name, args: Some(ast::TableFunctionArgs { args, .. }), with_ordinality, alias, ..
        }
        | TableFactor::Function { name, args, with_ordinality, alias, .. }) = factor
        else {
            return None;
        };
        let call = RoutineInFrom { name, arguments: args, has_ordinality: *with_ordinality, alias: alias.as_ref() };
        self.calls_source(name).then_some(call)
    }

    /// Each row of `left`, beside each row that the function gives for it. Unless `is_inner`, one that gets none is kept.
    pub fn beside_routine(&mut self, left: Relation, call: &RoutineInFrom<'_>, is_inner: bool) -> SqlResult<Relation> {
        self.count_relations(1)?;
        let (mut columns, mut is_row, mut row_type) = Default::default();
        let definitions = call.alias.map_or(&[][..], |alias| &alias.columns);
        let rows = self.in_scope(left.attributes.clone(), Clause::Rows("functions in FROM"), |binder| {
            binder.lowered(Vec::new(), |scalar| {
                let rows;
                TableFunction { rows, columns, is_row, row_type } =
                    scalar.table_function(call.name, call.arguments, definitions)?;
                scalar.settle(rows)
            })
        })?;
        let (row, place) = (self.attribute("row", Type::Bytea), self.attribute("ordinality", Type::Int8));
        let is_alone = left.attributes.is_empty();
        let mut plan = unnested(left.plan, vec![(row.clone(), rows)], Some(&place), is_inner)?;
        // Queries rely on the order of a function's rows.
        if is_alone {
            plan = build(plan, |plan| plan.sort([place.expr().sort(true, false)]))?;
        }
        let name = call.name.0.last().and_then(|part| part.as_ident()).map(identifier).unwrap_or_default();
        let own_name = call.alias.map_or(name.clone(), |alias| identifier(&alias.name));
        let (mut attributes, mut fields) = (Vec::new(), Vec::new());
        // With its ordinality a row is a record.
        let row_type = row_type.filter(|_| !call.has_ordinality).map(Arc::new);
        for (at, column) in columns.into_iter().enumerate() {
            let operand = operand_of(0, &row.typed());
            let value = self.lowered(vec![row.typed()], |scalar| {
                Ok((scalar.field_of_row(operand, at, &column.of)?.expr, column.of.ty))
            })?;
            let attribute = self.attribute(if column.name.is_empty() { &own_name } else { &column.name }, column.of.ty);
            fields.push(attribute.defined_as(value.expr));
            let (collation, declared) = (column.of.collation(), column.of.facts.declared);
            let (row_type, field_name) = (row_type.clone(), row_type.as_ref().map(|_| column.name));
            attributes.push(Attribute {
                is_function_value: !is_row,
                collation,
                declared,
                row_type,
                field_name,
                ..attribute
            });
        }
        attributes.extend(call.has_ordinality.then_some(place));
        let mut alias = call.alias.cloned();
        alias.iter_mut().flat_map(|alias| &mut alias.columns).for_each(|column| column.data_type = None);
        let Relation { plan, attributes } =
            Relation { plan: extend(plan, fields)?, attributes }.named(None, &name).aliased(alias.as_ref())?;
        let attributes = both(&left.attributes, &attributes)?;
        let shown =
            if is_alone { attributes.iter().map(|it| it.id.clone()).collect() } else { plan.schema().columns() };
        Ok(Relation { plan: build(plan, |plan| plan.project(shown.into_iter().map(Expr::Column)))?, attributes })
    }
}

impl RoutineInFrom<'_> {
    /// Whether an argument may use a column of the tables before the call.
    pub fn may_name_a_column(&self) -> bool {
        let find = |expr: &ast::Expr| match expr {
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        self.arguments.iter().any(|argument| {
            let (ast::FunctionArg::Unnamed(arg)
            | ast::FunctionArg::Named { arg, .. }
            | ast::FunctionArg::ExprNamed { arg, .. }) = argument;
            !matches!(arg, ast::FunctionArgExpr::Expr(expr) if walk::visit_expressions(expr, find).is_continue())
        })
    }
}
