//! FROM: tables, subqueries, functions and joins.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::catalog::TableProvider;
use datafusion::common::{Column, JoinType, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::functions_table::generate_series::{GenSeriesArgs, GenerateSeriesTable};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use freshet_sql::lookup::{Allowed, Found};
use freshet_sql::namespace::{Reference, is_only};
use freshet_types::{SqlError, SqlResult, SqlState, Table, Type, Value, ViewQuery};
use freshet_value::locale::Derivation;
use freshet_value::typing::{element_type, is_integer};
use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::Binder;
use super::excluded::check_alias;
use super::relation::{Relation, Typed};
use super::scope::Clause;
use super::set_functions::TableCall;
use crate::columns;
use crate::error::Explained;
use crate::scan::StoredTable;
use crate::scan::hierarchy::Hierarchy;

impl Binder<'_> {
    pub fn from(&mut self, items: &[ast::TableWithJoins]) -> SqlResult<Relation> {
        let Some((first, rest)) = items.split_first() else {
            return Ok(Relation { plan: LogicalPlanBuilder::empty(true).build().explained()?, attributes: Vec::new() });
        };
        let mut product = self.joined(first, 0)?;
        for item in rest {
            product = if self.is_lateral(&item.relation) && item.joins.is_empty() {
                self.lateral(product, &item.relation, JoinType::Inner, None, 0)?
            } else if self.has_lateral(item) {
                self.for_each_left_row(product, JoinType::Inner, None, 0, |binder| binder.joined(item, 1))?
            } else {
                let next = self.joined(item, 0)?;
                self.join(product, next, JoinType::Inner, None)?
            };
        }
        Ok(product)
    }

    /// Binds a chain of joins. The innermost `lateral_scopes` hold earlier tables of the same FROM, which only its
    /// lateral parts see.
    fn joined(&mut self, item: &ast::TableWithJoins, lateral_scopes: usize) -> SqlResult<Relation> {
        let mut left = self.side(&item.relation, lateral_scopes)?;
        for join in &item.joins {
            let (kind, constraint) = match &join.join_operator {
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (JoinType::Inner, Some(on)),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinType::Left, Some(on)),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (JoinType::Right, Some(on)),
                JoinOperator::FullOuter(on) => (JoinType::Full, Some(on)),
                JoinOperator::CrossJoin(JoinConstraint::None) => (JoinType::Inner, None),
                _ => return Err(SqlError::unsupported("this kind of join")),
            };
            self.has_outer_join |= kind != JoinType::Inner;
            left = if self.is_lateral(&join.relation) {
                self.lateral(left, &join.relation, kind, constraint, lateral_scopes)?
            } else {
                let right = self.side(&join.relation, lateral_scopes)?;
                self.hiding(lateral_scopes, |binder| binder.join(left, right, kind, constraint))?
            };
        }
        Ok(left)
    }

    /// Binds one side of a join, with `lateral_scopes` as in [`Binder::joined`].
    pub fn side(&mut self, factor: &TableFactor, lateral_scopes: usize) -> SqlResult<Relation> {
        match self.is_lateral(factor) {
            true => self.factor(factor, lateral_scopes),
            false => self.hiding(lateral_scopes, |binder| binder.factor(factor, 0)),
        }
    }

    /// Binds with the columns of the innermost `scopes` out of sight.
    pub fn hiding<T>(&mut self, scopes: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let first = self.scopes.len() - scopes;
        let hidden = Vec::from_iter(self.scopes[first..].iter_mut().map(|it| std::mem::take(&mut it.attributes)));
        let bound = bind(self);
        self.scopes[first..].iter_mut().zip(hidden).for_each(|(scope, attributes)| scope.attributes = attributes);
        bound
    }

    fn factor(&mut self, factor: &TableFactor, lateral_scopes: usize) -> SqlResult<Relation> {
        match factor {
            _ if let Some(call) = self.routine_in(factor) => {
                self.from(&[]).and_then(|nothing| self.beside_routine(nothing, &call, true))
            }
            _ if let Some(call) = TableCall::of(factor)? => match self.series(&call)? {
                Some(series) => Ok(series),
                None => self.from(&[]).and_then(|nothing| self.beside_rows_of(nothing, &call, true)),
            },
            TableFactor::Table {
                name, alias, args: None, with_ordinality: false, sample: None, with_hints, ..
            } if with_hints.is_empty() => {
                let table = Reference::within(name, self.context.database_name())?;
                let relation = match table.schema {
                    None if let Some(relation) = self.common_table(&table.table)? => {
                        // Any star so far may have been in its query.
                        check_alias(alias.as_ref(), self.partial_stars > 0)?;
                        self.partial_stars += usize::from(self.partial_stars > 0);
                        relation.named(None, &table.table)
                    }
                    _ => {
                        let Allowed { found, readable, policy } = self.find(&table)?;
                        match found {
                            Found::Stored(table) => {
                                self.context.frame.note_rows();
                                check_alias(alias.as_ref(), !table.excluded_columns.is_empty())?;
                                self.stored(table.clone(), is_only(name), policy)?
                                    .held_to(&readable, table.column_numbers())
                            }
                            Found::System(table) => self.system_table(table)?.held_to(&readable, 1..),
                            Found::View(name, query) => self.expand_view(&name, query)?.held_to(&readable, 1..),
                        }
                    }
                };
                if relation.attributes.is_empty() {
                    let own_name = alias.as_ref().map_or(table.table.to_string(), |it| super::identifier(&it.name));
                    self.empty_tables.push(own_name);
                }
                relation.aliased(alias.as_ref())
            }
            TableFactor::Derived { subquery, alias, sample: None, .. } => {
                let (stars_before, relation) = (self.partial_stars, self.query(subquery)?);
                check_alias(alias.as_ref(), self.partial_stars > stars_before)?;
                self.empty_tables.extend(
                    alias.iter().filter(|_| relation.attributes.is_empty()).map(|it| super::identifier(&it.name)),
                );
                self.renumber(relation)?.aliased(alias.as_ref())
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let gaps_before = self.excluded_columns.len() + self.partial_stars;
                let mut joined = self.joined(table_with_joins, lateral_scopes)?;
                check_alias(alias.as_ref(), self.excluded_columns.len() + self.partial_stars > gaps_before)?;
                joined.attributes.retain(|column| alias.is_none() || !column.is_later);
                // The whole row of a join is a record.
                for column in joined.attributes.iter_mut().filter(|_| alias.is_some()) {
                    (column.row_type, column.field_name) = (None, None);
                }
                let is_empty = joined.attributes.is_empty();
                self.empty_tables.extend(alias.iter().filter(|_| is_empty).map(|it| super::identifier(&it.name)));
                joined.aliased(alias.as_ref())
            }
            _ => Err(SqlError::unsupported(format!("FROM {factor}"))),
        }
    }

    fn stored(&mut self, table: Arc<Table>, is_only: bool, policy: Option<Arc<ViewQuery>>) -> SqlResult<Relation> {
        let stored = StoredTable { view: self.view.clone(), table: table.clone() };
        let provider: Arc<dyn TableProvider> = if is_only || table.children.is_empty() {
            Arc::new(stored)
        } else {
            Arc::new(Hierarchy::of(stored, self.context)?)
        };
        let columns = table.columns.iter().map(|column| (column.name.clone(), column.ty));
        let name = table.names();
        self.unlisted_tables += usize::from(!self.context.session.user.may_read(&name));
        self.check_has_column(&table)?;
        self.excluded_columns.extend_from_slice(&table.excluded_columns);
        let scanned =
            self.scan(&table.name, provider, columns)?.collated(table.columns.iter().map(Derivation::of_column));
        let scanned = scanned.declared(table.columns.iter().map(|column| column.declared));
        let mut relation = self.with_computed_columns(scanned, &table)?.named(Some(&name.schema), &name.table);
        if let Some(policy) = policy {
            let visible = self.guarded(relation, &table, policy)?;
            // They are computed again, since one may fail for a hidden row. Only the policy uses those beneath.
            relation = self.with_computed_columns(visible, &table)?.named(Some(&name.schema), &name.table);
        }
        self.hide_later_columns(&table.name, &mut relation.attributes);
        let key: Arc<[_]> = table.primary_key.iter().map(|&index| relation.attributes[index].id.clone()).collect();
        for attribute in &mut relation.attributes {
            attribute.key = (!key.is_empty()).then(|| key.clone());
            attribute.lacks_sibling = !table.excluded_columns.is_empty();
        }
        Ok(relation)
    }

    pub fn scan(
        &mut self,
        name: &str,
        provider: Arc<dyn TableProvider>,
        columns: impl Iterator<Item = (String, Type)>,
    ) -> SqlResult<Relation> {
        self.count_relations(1)?;
        let scan = LogicalPlanBuilder::scan(TableReference::bare(name), provider_as_source(provider), None);
        let plan = scan.and_then(LogicalPlanBuilder::build).explained()?;
        self.name_columns(plan, columns)
    }

    pub fn name_columns(
        &mut self,
        plan: LogicalPlan,
        columns: impl Iterator<Item = (String, Type)>,
    ) -> SqlResult<Relation> {
        let typed = |((name, ty), column): (_, Column)| (name, Typed::new(Expr::Column(column), ty));
        let values = columns.zip(plan.schema().columns()).map(typed);
        self.project(plan, values)
    }

    /// `generate_series` of integer constants, which may be of any length. `None` for any other call.
    fn series(&mut self, call: &TableCall<'_>) -> SqlResult<Option<Relation>> {
        let name = "generate_series";
        if call.name != name || call.has_ordinality || call.names_a_column() {
            return Ok(None);
        }
        let rows = Clause::Rows("functions in FROM");
        let array = self.in_scope(Vec::new(), rows, |binder| binder.type_of_call("series of", &call.arguments))?;
        if !element_type(array).is_some_and(is_integer) {
            return Ok(None);
        }
        let mut ty = Type::Int4;
        let mut bounds = Vec::new();
        for arg in &call.arguments {
            let bound = self.in_scope(Vec::new(), rows, |it| it.expr_or(arg, Type::Int4))?;
            let Some(value) = bound.expr.as_literal().filter(|_| is_integer(bound.ty)) else { return Ok(None) };
            self.context.locale.revoked.check_call(name, call.arguments.len())?;
            self.context.locale.overrides.check_call(name, &vec![Some(bound.ty); call.arguments.len()])?;
            ty = if bound.ty == Type::Int8 { Type::Int8 } else { ty };
            bounds.push(columns::value(value, bound.ty)?);
        }
        let series =
            |start, end, step| GenSeriesArgs::Int64Args { start, end, step, include_end: true, name: "series" };
        let args = match bounds[..] {
            [Value::Int(_), Value::Int(_), Value::Int(0)] => {
                return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "step size cannot equal zero"));
            }
            [Value::Int(start), Value::Int(end)] => series(start, end, 1),
            [Value::Int(start), Value::Int(end), Value::Int(step)] => series(start, end, step),
            [_, _] | [_, _, _] => GenSeriesArgs::ContainsNull { name: "series" },
            _ => return Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, "generate_series takes 2 or 3 arguments")),
        };
        let schema = Arc::new(Schema::new(vec![Field::new("value", DataType::Int64, false)]));
        let mut series =
            self.scan(name, Arc::new(GenerateSeriesTable::new(schema, args)), [(call.table_name(), ty)].into_iter())?;
        series.attributes[0].is_function_value = true;
        series.named(None, name).aliased(call.alias).map(Some)
    }

    fn has_lateral(&self, item: &ast::TableWithJoins) -> bool {
        self.is_lateral(&item.relation) || item.joins.iter().any(|join| self.is_lateral(&join.relation))
    }

    /// A function's arguments may use the tables before it, whether or not it says LATERAL.
    fn is_lateral(&self, factor: &TableFactor) -> bool {
        if let Some(call) = self.routine_in(factor) {
            return call.may_name_a_column();
        }
        matches!(factor, TableFactor::Derived { lateral: true, .. })
            || matches!(factor, TableFactor::NestedJoin { table_with_joins, .. } if self.has_lateral(table_with_joins))
            || matches!(TableCall::of(factor), Ok(Some(call)) if call.names_a_column())
    }
}
