//! Joins two relations, and works out which names the result has.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType};
use datafusion::logical_expr::{Expr, LogicalPlan, Operator, binary_expr, lit, when};
use freshet_sql::error::{ambiguous_column, syntax_error};
use freshet_sql::scalar::Purpose;
use freshet_types::{Declared, SqlError, SqlResult, SqlState, Type};
use freshet_value::typing::{common_type, element_type};
use sqlparser::ast::{self, JoinConstraint, TableFactor};

use super::domain::{Source, is_correlated};
use super::guards::{can_fail, rows_can_fail};
use super::lateral_guards::guards_of_side;
use super::relation::{Attribute, Relation, both, build, extend};
use super::scope::{Clause, columns_used, outer_columns_within, visible};
use super::set::common_collation;
use super::set_functions::TableCall;
use super::unnest::{has_subquery, is_guarding_coalesce};
use super::{Binder, refuse};
use crate::error::Explained;
use crate::functions::alike::alike;

impl Binder<'_> {
    pub fn join(
        &mut self,
        left: Relation,
        right: Relation,
        kind: JoinType,
        constraint: Option<&JoinConstraint>,
    ) -> SqlResult<Relation> {
        let attributes = both(&left.attributes, &right.attributes)?;
        let plan = match constraint {
            None => build(left.plan, |plan| plan.cross_join(right.plan))?,
            Some(JoinConstraint::On(on)) => {
                let (mut on, mut sides) = (self.on(on, &attributes)?, [left.plan, right.plan]);
                if kind != JoinType::Inner {
                    (on, sides) = self.compute_subqueries_before(on, sides)?;
                }
                let [left, right] = sides;
                build(left, |plan| plan.join_on(right, kind, [on]))?
            }
            Some(JoinConstraint::Using(names)) => {
                let names = names.iter().map(column_name).collect::<SqlResult<_>>()?;
                return self.join_using(left, right, kind, names);
            }
            Some(JoinConstraint::Natural) => {
                self.check_natural_join(&attributes)?;
                let shared = |name: &String| visible(&right.attributes).any(|other| other.name == *name);
                let names = visible(&left.attributes).map(|column| column.name.clone()).filter(shared).collect();
                return self.join_using(left, right, kind, names);
            }
            Some(JoinConstraint::None) => return Err(syntax_error("a JOIN needs ON or USING")),
        };
        Ok(Relation { plan, attributes })
    }

    pub fn lateral(
        &mut self,
        left: Relation,
        right: &TableFactor,
        kind: JoinType,
        constraint: Option<&JoinConstraint>,
        lateral_scopes: usize,
    ) -> SqlResult<Relation> {
        let is_always = |on: &ast::Expr| *on == ast::Expr::value(ast::Value::Boolean(true));
        let is_beside = match (kind, constraint) {
            (JoinType::Inner | JoinType::Left, Some(JoinConstraint::On(on))) => is_always(on),
            _ => kind == JoinType::Inner && constraint.is_none(),
        };
        match self.routine_in(right) {
            Some(call) if is_beside => self.beside_routine(left, &call, kind == JoinType::Inner),
            None if is_beside && let Some(call) = TableCall::of(right)? => {
                self.beside_rows_of(left, &call, kind == JoinType::Inner)
            }
            _ => self.for_each_left_row(left, kind, constraint, lateral_scopes, |binder| {
                binder.side(right, lateral_scopes + 1)
            }),
        }
    }

    /// Joins each row of `left` to the rows that `right` gives when it is bound with that row in sight.
    pub fn for_each_left_row(
        &mut self,
        left: Relation,
        kind: JoinType,
        constraint: Option<&JoinConstraint>,
        lateral_scopes: usize,
        right: impl FnOnce(&mut Self) -> SqlResult<Relation>,
    ) -> SqlResult<Relation> {
        let right = self.in_scope(left.attributes.clone(), Clause::Rows("FROM"), right)?;
        let uses_left = outer_columns_within(&right.plan).iter().any(|id| left.plan.schema().has_column(id));
        if !uses_left && !is_correlated(&right.plan) {
            return self.hiding(lateral_scopes, |binder| binder.join(left, right, kind, constraint));
        }
        refuse(!matches!(kind, JoinType::Inner | JoinType::Left), "LATERAL in a RIGHT or FULL JOIN")?;
        let inner = self.unnest(right.plan)?;
        let outer = self.unnest(left.plan).and_then(|rows| self.share_outer(rows))?;
        let attributes = both(&left.attributes, &right.attributes)?;
        let on = match constraint {
            None => None,
            Some(JoinConstraint::On(on)) => Some(self.hiding(lateral_scopes, |binder| binder.on(on, &attributes))?),
            Some(_) => return Err(SqlError::unsupported("a LATERAL join without ON")),
        };
        let guards = on.as_ref().filter(|_| rows_can_fail(&inner)).map(|on| guards_of_side(on, &outer));
        let needs_where = !self.keeps_rows && (rows_can_fail(&inner) || rows_can_fail(&outer));
        let source = if needs_where { Source::Whole } else { Source::Least };
        let (inner, mut conditions) = self.for_each_row(&outer, inner, &guards.unwrap_or_default(), source)?;
        conditions.extend(on);
        Ok(Relation { plan: build(outer, |plan| plan.join_on(inner, kind, conditions))?, attributes })
    }

    /// A subquery in an outer join's condition cannot become a join of its own there. If it uses the columns of just one side,
    /// it becomes a column of that side.
    fn compute_subqueries_before(&mut self, on: Expr, sides: [LogicalPlan; 2]) -> SqlResult<(Expr, [LogicalPlan; 2])> {
        let mut computed = [Vec::new(), Vec::new()];
        let guards = sides.each_ref().map(|side| guards_of_side(&on, side));
        let on = on.transform_down(|node| {
            let uses = |side: &LogicalPlan| {
                node.exists(|part| Ok(columns_used(part).iter().any(|id| side.schema().has_column(id))))
            };
            let is_subquery = matches!(node, Expr::ScalarSubquery(_) | Expr::Exists(_) | Expr::SetComparison(_));
            // A CASE or a `coalesce` goes along with the subqueries that it guards.
            let is_guard = match &node {
                Expr::ScalarFunction(call) => is_guarding_coalesce(call),
                _ => matches!(node, Expr::Case(_)) && has_subquery(&node),
            } && !node.is_volatile();
            if !(is_subquery || is_guard) || uses(&sides[0])? == uses(&sides[1])? {
                return Ok(Transformed::no(node));
            }
            let (side, column) = (usize::from(uses(&sides[1])?), self.attribute("subquery", Type::Bool));
            computed[side].push(column.defined_as(if can_fail(&node) { guards[side].around(node) } else { node }));
            Ok(Transformed::yes(column.expr()))
        });
        let (on, [left, right], [ours, theirs]) = (on.explained()?.data, sides, computed);
        Ok((on, [extend(left, ours)?, extend(right, theirs)?]))
    }

    fn on(&mut self, condition: &ast::Expr, attributes: &[Attribute]) -> SqlResult<Expr> {
        self.in_scope(attributes.to_vec(), Clause::Rows("JOIN conditions"), |binder| {
            binder.condition(condition, "JOIN/ON")
        })
    }

    fn join_using(
        &mut self,
        mut left: Relation,
        mut right: Relation,
        kind: JoinType,
        names: Vec<String>,
    ) -> SqlResult<Relation> {
        self.conditions.count(names.len())?;
        let (mut on, mut attributes, mut merged) = (Vec::new(), Vec::new(), Vec::new());
        for name in names {
            let (ours, theirs) = (merge(&mut left, &name, "left")?, merge(&mut right, &name, "right")?);
            let keys = self.comparables(Purpose::Equality, ours.typed(), theirs.typed())?;
            on.push(binary_expr(keys.0, Operator::Eq, keys.1));
            let ty = common_type([ours.ty, theirs.ty], "JOIN/USING")?;
            let (first, second) = (self.cast(ours.typed(), ty)?, self.cast(theirs.typed(), ty)?);
            // As in PostgreSQL, an inner join shows the side that needs no conversion. A domain needs one.
            let is_converted = |side: &Attribute| side.ty != ty || matches!(side.declared, Declared::Domain(_));
            let shows_theirs =
                kind == JoinType::Right || kind == JoinType::Inner && is_converted(&ours) && !is_converted(&theirs);
            let declared = Declared::common([ours.declared, theirs.declared]);
            let may_be_domain = declared == Declared::Unknown && element_type(ty).is_none();
            let is_in_doubt = (may_be_domain || hides_precision(ty)) && !is_converted(&theirs);
            let value = match kind {
                JoinType::Inner if is_in_doubt => alike(first, second),
                _ if shows_theirs => second,
                JoinType::Full => when(first.clone().is_null(), second).otherwise(first).explained()?,
                _ => first,
            };
            let collation = match kind {
                JoinType::Full => common_collation(&ours, &theirs)?,
                _ if shows_theirs => theirs.collation.clone(),
                _ => ours.collation.clone(),
            };
            let lacks_sibling = ours.lacks_sibling || theirs.lacks_sibling;
            // Where the merged column is one side's own, grouping by either name allows both.
            let attribute = match value.try_as_col() {
                Some(id) => Attribute { table: None, ty, ..if *id == ours.id { ours } else { theirs } },
                None => {
                    let attribute = self.attribute(&name, ty);
                    merged.push(attribute.defined_as(value));
                    let may_be_ours = kind == JoinType::Inner && is_in_doubt && !is_converted(&ours);
                    self.has_doubtful_using |= may_be_ours;
                    let key =
                        (may_be_ours && self.equates_using).then(|| replace_column(&mut left, &ours.id, &attribute.id));
                    Attribute { key: key.flatten(), ..attribute }
                }
            };
            attributes.push(Attribute { collation, declared, lacks_sibling, ..attribute });
        }
        attributes.extend(left.attributes.into_iter().chain(right.attributes));
        on.push(lit(true));
        let plan = build(left.plan, |plan| plan.join_on(right.plan, kind, on))?;
        Ok(Relation { plan: extend(plan, merged)?, attributes })
    }
}

/// Whether a column may have a precision that its type does not show, and equal values that look different. To lose that is a conversion too.
fn hides_precision(ty: Type) -> bool {
    ty == Type::Interval || matches!(element_type(ty), Some(Type::Interval | Type::Numeric(_) | Type::Char(_)))
}

/// Makes the names of the column `old` mean `new`. Returns the primary key of its table, if that has one.
fn replace_column(relation: &mut Relation, old: &Column, new: &Column) -> Option<Arc<[Column]>> {
    let replaced = |id: &Column| if id == old { new.clone() } else { id.clone() };
    for attribute in &mut relation.attributes {
        attribute.id = replaced(&attribute.id);
        attribute.key = attribute.key.as_ref().map(|key| key.iter().map(replaced).collect());
    }
    relation.attributes.iter().find(|attribute| attribute.id == *new)?.key.clone()
}

fn column_name(name: &ast::ObjectName) -> SqlResult<String> {
    match &name.0[..] {
        [ast::ObjectNamePart::Identifier(name)] => Ok(super::identifier(name)),
        _ => Err(syntax_error("USING names columns without their tables")),
    }
}

fn merge(relation: &mut Relation, name: &str, side: &str) -> SqlResult<Attribute> {
    let mut named = relation.attributes.iter_mut().filter(|it| !it.merged && !it.is_later && it.name == name);
    match (named.next(), named.next()) {
        (Some(attribute), None) => {
            let found = attribute.if_granted()?.clone();
            attribute.merged = true;
            Ok(found)
        }
        (Some(_), Some(_)) => Err(ambiguous_column(name)),
        (None, _) => {
            let message = format!("column \"{name}\" specified in USING clause does not exist in {side} table");
            Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
        }
    }
}
