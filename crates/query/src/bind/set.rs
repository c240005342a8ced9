//! VALUES, UNION, INTERSECT and EXCEPT: where several sources must agree on each column's type.

use std::sync::Arc;

use datafusion::common::JoinType;
use datafusion::logical_expr::{Case, Expr, LogicalPlan, LogicalPlanBuilder, Union, lit};
use freshet_sql::error::syntax_error;
use freshet_sql::scalar::{Purpose, StoredLiterals, check_literal_of};
use freshet_sql::statement::check_width;
use freshet_types::{Declared, SqlError, SqlResult, Type};
use freshet_value::locale::Derivation;
use freshet_value::typing::{common_type, unbounded};
use sqlparser::ast::{self, SetOperator};

use super::Binder;
use super::relation::{Attribute, Relation, Typed, build};
use super::scope::Clause;
use super::shared::keep_order;
use super::unnest::has_subquery;
use super::window::row_number;
use crate::error::Explained;
use crate::functions::same::same;

/// Expressions that have been given one type.
pub struct Alike {
    pub exprs: Vec<Expr>,
    pub ty: Type,
    pub collation: Derivation,
    pub declared: Declared,
}

impl Binder<'_> {
    pub fn values(&mut self, values: &ast::Values) -> SqlResult<Relation> {
        let width = values.rows.first().map_or(0, |row| row.len());
        if width == 0 || values.rows.iter().any(|row| row.len() != width) {
            return Err(syntax_error("VALUES lists must all be the same length"));
        }
        check_width(width)?;
        let (mut rows, mut columns) = (vec![Vec::new(); values.rows.len()], Vec::new());
        let (mut collations, mut declared) = (Vec::new(), Vec::new());
        self.in_scope(Vec::new(), Clause::Rows("VALUES"), |binder| {
            for index in 0..width {
                let cells: Vec<_> = values.rows.iter().map(|row| &row[index]).collect();
                let Alike { exprs: cells, ty, collation, declared: common } = binder.alike(&cells, "VALUES")?;
                declared.push(common);
                rows.iter_mut().zip(cells).for_each(|(row, cell)| row.push(cell));
                collations.push(collation.weakened());
                columns.push((format!("column{}", index + 1), ty));
            }
            Ok(())
        })?;
        let relation = match rows.iter().flatten().any(|cell| has_subquery(cell) || cell.contains_outer()) {
            true => self.computed_values(&rows, columns)?,
            false => self.name_columns(literal_rows(rows)?, columns.into_iter())?,
        };
        Ok(relation.collated(collations).declared(declared))
    }

    /// DataFusion works out VALUES while it plans. Cells that need rows are instead picked by their row's number.
    fn computed_values(&mut self, rows: &[Vec<Expr>], columns: Vec<(String, Type)>) -> SqlResult<Relation> {
        self.conditions.count(rows.len() * columns.len())?;
        let numbers = || (0..rows.len() as i64).map(lit);
        let numbered = literal_rows(numbers().map(|number| vec![number]).collect())?;
        let Relation { plan, attributes } =
            self.name_columns(numbered, [("row".to_owned(), Type::Int8)].into_iter())?;
        let column = |(index, (name, ty)): (usize, _)| {
            let cells = numbers().zip(rows).map(|(number, row)| (Box::new(number), Box::new(row[index].clone())));
            let expr = Expr::Case(Case::new(Some(Box::new(attributes[0].expr())), cells.collect(), None));
            (name, Typed::new(expr, ty))
        };
        self.project(plan, columns.into_iter().enumerate().map(column))
    }

    /// Binds expressions that must have one type, and one collation.
    pub fn alike(&mut self, exprs: &[&ast::Expr], construct: &str) -> SqlResult<Alike> {
        let typed = exprs.iter().map(|expr| (!self.is_untyped(expr)).then(|| self.expr(expr)).transpose());
        let typed = typed.collect::<SqlResult<Vec<_>>>()?;
        let mut ty = common_type(typed.iter().flatten().map(|value| value.ty), construct)?;
        if typed.contains(&None) {
            ty = unbounded(ty);
        }
        let collation = Derivation::after_casts(
            typed
                .iter()
                .map(|value| value.as_ref().map_or((None, &Derivation::Default), |it| (Some(it.ty), &it.collation))),
        )?;
        let declared = Declared::common(typed.iter().map(|it| it.as_ref().map_or(Declared::Base, |it| it.declared)));
        if exprs.iter().zip(&typed).any(|(expr, typed)| typed.is_none() && has_values(expr)) {
            check_literal_of(ty, declared)?;
        }
        let convert = |(expr, value): (&&ast::Expr, Option<_>)| {
            let value = value.map_or_else(|| self.expr_or(expr, ty), Ok)?;
            self.cast(value, ty)
        };
        Ok(Alike { exprs: exprs.iter().zip(typed).map(convert).collect::<SqlResult<_>>()?, ty, collation, declared })
    }

    /// Unless `all`, the caller removes the duplicates.
    pub fn set_operation(
        &mut self,
        left: Relation,
        op: SetOperator,
        all: bool,
        right: Relation,
    ) -> SqlResult<Relation> {
        let types = common_types(&left, &right, &op.to_string())?;
        let names: Vec<_> = left.attributes.iter().map(|column| column.name.clone()).collect();
        let mut columns = || names.iter().zip(&types).map(|(name, ty)| self.attribute(name, *ty)).collect::<Vec<_>>();
        let (mut attributes, mut others) = (columns(), columns());
        for (index, (ours, theirs)) in attributes.iter_mut().zip(&mut others).enumerate() {
            ours.collation = common_collation(&left.attributes[index], &right.attributes[index])?.weakened();
            theirs.collation = ours.collation.clone();
            ours.declared = Declared::common([left.attributes[index].declared, right.attributes[index].declared]);
            if [&left, &right].iter().any(|side| side.attributes[index].untyped.as_deref().is_some_and(has_values)) {
                check_literal_of(ours.ty, ours.declared)?;
            }
        }
        let plan = match op {
            SetOperator::Union => {
                let [left, right] = [left, right].map(|arm| match all {
                    true => keep_order(arm.plan).map(|plan| Relation { plan, ..arm }),
                    false => Ok(arm),
                });
                let (left, right) = (left?, right?);
                let mut arms = self.arms(left, &mut attributes)?;
                arms.push(Arc::new(self.convert(right, &attributes)?));
                LogicalPlan::Union(Union::try_new_with_loose_types(arms).explained()?)
            }
            SetOperator::Intersect | SetOperator::Except => {
                self.count_relations(1)?;
                let left = self.convert(left, &attributes)?;
                let right = self.convert(right, &others)?;
                let (left, ours) = self.match_keys(left, &attributes, all)?;
                let (right, theirs) = self.match_keys(right, &others, all)?;
                let kind = if op == SetOperator::Intersect { JoinType::LeftSemi } else { JoinType::LeftAnti };
                build(left, |plan| {
                    plan.join_on(right, kind, [same(ours, theirs)])?.project(attributes.iter().map(Attribute::expr))
                })?
            }
            SetOperator::Minus => return Err(SqlError::unsupported("MINUS").with_hint("Write EXCEPT.")),
        };
        Ok(Relation { plan, attributes })
    }

    /// The left side of a UNION. If that is a UNION ALL of the right types, `columns` take its ids and its arms stay as they are.
    /// Nested, a long chain would cost the optimiser the square of its length.
    fn arms(&mut self, left: Relation, columns: &mut [Attribute]) -> SqlResult<Vec<Arc<LogicalPlan>>> {
        let is_alike = left.attributes.iter().zip(&*columns).all(|(old, new)| old.ty == new.ty)
            && left.attributes.iter().map(|old| &old.id).eq(&left.plan.schema().columns());
        match left.plan {
            LogicalPlan::Union(union) if is_alike => {
                columns.iter_mut().zip(left.attributes).for_each(|(new, old)| new.id = old.id);
                Ok(union.inputs)
            }
            _ => Ok(vec![Arc::new(self.convert(left, columns)?)]),
        }
    }

    /// What a row is matched by. Under ALL, the nth copy of a row matches only the other side's nth.
    fn match_keys(
        &mut self,
        plan: LogicalPlan,
        columns: &[Attribute],
        all: bool,
    ) -> SqlResult<(LogicalPlan, Vec<Expr>)> {
        let mut keys =
            columns.iter().map(|column| self.key(Purpose::Equality, column.typed())).collect::<SqlResult<Vec<_>>>()?;
        if !all {
            return Ok((plan, keys));
        }
        let copy = self.attribute("copy", Type::Int8);
        let plan = build(plan, |plan| plan.window([copy.defined_as(row_number(keys.clone(), Vec::new()))]))?;
        keys.push(copy.expr());
        Ok((plan, keys))
    }

    /// Gives a relation's columns the ids and types of `columns`.
    pub fn convert(&mut self, relation: Relation, columns: &[Attribute]) -> SqlResult<LogicalPlan> {
        let convert = |(from, to): (&Attribute, &Attribute)| {
            // A bare parameter was taken for text only until its arm would meet the other.
            let parameter = from.untyped.as_deref().and_then(parameter_index);
            if let Some(index) = parameter {
                self.parameter_types[index] = None;
            }
            let value = match from.untyped.as_ref().filter(|_| parameter.is_some() || StoredLiterals::may_vary(to.ty)) {
                Some(literal) => self.in_scope(Vec::new(), Clause::Output, |binder| binder.expr_or(literal, to.ty))?,
                None => from.typed(),
            };
            Ok(to.defined_as(self.cast(value, to.ty)?))
        };
        let exprs = relation.attributes.iter().zip(columns).map(convert).collect::<SqlResult<Vec<_>>>()?;
        build(relation.plan, |plan| plan.project(exprs))
    }
}

fn parameter_index(expr: &ast::Expr) -> Option<usize> {
    match expr {
        ast::Expr::Nested(inner) => parameter_index(inner),
        ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
            name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
        }
        _ => None,
    }
}

fn has_values(literal: &ast::Expr) -> bool {
    !matches!(&*literal.to_string(), "NULL" | "'{}'")
}

fn literal_rows(rows: Vec<Vec<Expr>>) -> SqlResult<LogicalPlan> {
    LogicalPlanBuilder::values(rows).and_then(LogicalPlanBuilder::build).explained()
}

pub fn common_collation(ours: &Attribute, theirs: &Attribute) -> SqlResult<Derivation> {
    Derivation::common([ours, theirs].map(|it| (it.untyped.is_none().then_some(it.ty), &it.collation)))
}

/// Whether their UNION has the types and collations of `left`.
pub fn keeps_columns(left: &Relation, right: &Relation) -> bool {
    let keeps_collation = |(ours, theirs): (&Attribute, &Attribute)| {
        common_collation(ours, theirs).is_ok_and(|both| both.weakened() == ours.collation)
    };
    common_types(left, right, "UNION").is_ok_and(|types| types.into_iter().eq(left.attributes.iter().map(|it| it.ty)))
        && left.attributes.iter().zip(&right.attributes).all(keeps_collation)
}

pub fn common_types(left: &Relation, right: &Relation, construct: &str) -> SqlResult<Vec<Type>> {
    if left.attributes.len() != right.attributes.len() {
        return Err(syntax_error(format!("each {construct} query must have the same number of columns")));
    }
    let common = |(left, right): (&Attribute, &Attribute)| match (left.untyped.is_some(), right.untyped.is_some()) {
        (true, _) => Ok(unbounded(right.ty)),
        (_, true) => Ok(unbounded(left.ty)),
        _ => common_type([left.ty, right.ty], construct),
    };
    left.attributes.iter().zip(&right.attributes).map(common).collect()
}
