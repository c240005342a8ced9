//! FROM: tables, subqueries, `generate_series` and joins.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema};
use datafusion::catalog::TableProvider;
use datafusion::common::{Column, JoinType, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::functions_table::generate_series::{GenSeriesArgs, GenerateSeriesTable};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, when};
use datafusion::sql::sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};

use super::relation::{Attribute, Relation, Typed, build, extend};
use super::scope::{Clause, ambiguous, visible};
use super::{Binder, identifier, object_name, refuse, syntax_error};
use crate::report::error::Explained;
use crate::report::table::StoredTable;

impl Binder<'_> {
    pub fn from(&mut self, items: &[ast::TableWithJoins]) -> SqlResult<Relation> {
        let Some((first, rest)) = items.split_first() else {
            return Ok(Relation { plan: LogicalPlanBuilder::empty(true).build().explained()?, attributes: Vec::new() });
        };
        let mut product = self.joined(first)?;
        for item in rest {
            let next = self.joined(item)?;
            product = self.join(product, next, JoinType::Inner, None)?;
        }
        Ok(product)
    }

    fn joined(&mut self, item: &ast::TableWithJoins) -> SqlResult<Relation> {
        let mut left = self.factor(&item.relation)?;
        for join in &item.joins {
            let (kind, constraint) = match &join.join_operator {
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (JoinType::Inner, Some(on)),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinType::Left, Some(on)),
                JoinOperator::Right(on) | JoinOperator::RightOuter(on) => (JoinType::Right, Some(on)),
                JoinOperator::FullOuter(on) => (JoinType::Full, Some(on)),
                JoinOperator::CrossJoin(JoinConstraint::None) => (JoinType::Inner, None),
                _ => return Err(SqlError::unsupported("this kind of join")),
            };
            let right = self.factor(&join.relation)?;
            left = self.join(left, right, kind, constraint)?;
        }
        Ok(left)
    }

    fn factor(&mut self, factor: &TableFactor) -> SqlResult<Relation> {
        match factor {
            TableFactor::Table { name, alias, args, with_ordinality: false, sample: None, with_hints, .. }
                if with_hints.is_empty() =>
            {
                let table = object_name(name)?;
                let mut relation = match args {
                    Some(args) => self.series(&table, &args.args, alias.as_ref())?,
                    None if name.0.len() == 1
                        && let Some(relation) = self.common_table(&table)? =>
                    {
                        relation
                    }
                    None => self.stored(&table)?,
                };
                relation.attributes.iter_mut().for_each(|attribute| attribute.table = Some(table.clone()));
                relation.aliased(alias.as_ref())
            }
            TableFactor::Derived { lateral: false, subquery, alias, sample: None } => {
                let relation = self.query(subquery)?;
                self.renumber(relation)?.aliased(alias.as_ref())
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                self.joined(table_with_joins)?.aliased(alias.as_ref())
            }
            TableFactor::Derived { lateral: true, .. } => Err(SqlError::unsupported("LATERAL")),
            _ => Err(SqlError::unsupported(format!("FROM {factor}"))),
        }
    }

    fn stored(&mut self, name: &str) -> SqlResult<Relation> {
        let missing = || SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"));
        let table = self.view.table(name)?.ok_or_else(missing)?;
        let provider = Arc::new(StoredTable { view: self.view.clone(), table: table.clone() });
        let columns = table.columns.iter().map(|column| (column.name.clone(), column.ty));
        let mut relation = self.scan(name, provider, columns)?;
        let key: Arc<[_]> = table.primary_key.iter().map(|&index| relation.attributes[index].id.clone()).collect();
        for attribute in &mut relation.attributes {
            attribute.key = (!key.is_empty()).then(|| key.clone());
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
        let typed = |((name, ty), column): (_, Column)| (name, Typed { expr: Expr::Column(column), ty });
        let values = columns.zip(plan.schema().columns()).map(typed);
        self.project(plan, values)
    }

    fn series(
        &mut self,
        name: &str,
        args: &[ast::FunctionArg],
        alias: Option<&ast::TableAlias>,
    ) -> SqlResult<Relation> {
        refuse(name != "generate_series", format_args!("{name}() in FROM"))?;
        let mut ty = Type::Int4;
        let mut bounds = Vec::new();
        for arg in super::aggregate::positional(args)? {
            let (value, arg_type) = self.constant(arg, Type::Int4, "generate_series")?;
            let is_integer = matches!(arg_type, Type::Int2 | Type::Int4 | Type::Int8);
            refuse(!is_integer, "generate_series of anything but integers")?;
            ty = if arg_type == Type::Int8 { Type::Int8 } else { ty };
            bounds.push(value);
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
        let column = alias.map_or(name.to_owned(), |alias| identifier(&alias.name));
        self.scan(name, Arc::new(GenerateSeriesTable::new(schema, args)), [(column, ty)].into_iter())
    }

    fn join(
        &mut self,
        left: Relation,
        right: Relation,
        kind: JoinType,
        constraint: Option<&JoinConstraint>,
    ) -> SqlResult<Relation> {
        let mut tables = right.attributes.iter().filter_map(|attribute| attribute.table.as_deref());
        if let Some(table) = tables.find(|table| visible(&left.attributes, Some(table)).next().is_some()) {
            let message = format!("table name \"{table}\" specified more than once");
            return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
        }
        let attributes = [&left.attributes[..], &right.attributes].concat();
        let plan = match constraint {
            None => build(left.plan, |plan| plan.cross_join(right.plan))?,
            Some(JoinConstraint::On(on)) => {
                let clause = Clause::Rows("JOIN conditions");
                let on = self.in_scope(attributes.clone(), clause, |binder| binder.condition(on, "JOIN/ON"))?;
                build(left.plan, |plan| plan.join_on(right.plan, kind, [on]))?
            }
            Some(JoinConstraint::Using(names)) => {
                let names = names.iter().map(object_name).collect::<SqlResult<_>>()?;
                return self.join_using(left, right, kind, names);
            }
            Some(JoinConstraint::Natural) => {
                let shared = |name: &String| visible(&right.attributes, None).any(|other| other.name == *name);
                let names = visible(&left.attributes, None).map(|column| column.name.clone()).filter(shared).collect();
                return self.join_using(left, right, kind, names);
            }
            Some(JoinConstraint::None) => return Err(syntax_error("a JOIN needs ON or USING")),
        };
        Ok(Relation { plan, attributes })
    }

    fn join_using(
        &mut self,
        mut left: Relation,
        mut right: Relation,
        kind: JoinType,
        names: Vec<String>,
    ) -> SqlResult<Relation> {
        let (mut on, mut attributes, mut merged) = (Vec::new(), Vec::new(), Vec::new());
        for name in names {
            let (ours, theirs) = (merge(&mut left, &name, "left")?, merge(&mut right, &name, "right")?);
            let keys = self.comparables(ours.typed(), theirs.typed())?;
            on.push(binary_expr(keys.0, Operator::Eq, keys.1));
            let ty = super::expr::common_type([ours.ty, theirs.ty], "JOIN/USING")?;
            let (first, second) = (self.cast(ours.typed(), ty)?, self.cast(theirs.typed(), ty)?);
            let value = match kind {
                JoinType::Right => second,
                JoinType::Full => when(first.clone().is_null(), second).otherwise(first).explained()?,
                _ => first,
            };
            // Where the merged column is one side's own, grouping by either name allows both.
            let attribute = match value.try_as_col() {
                Some(id) => Attribute { table: None, ty, ..if *id == ours.id { ours } else { theirs } },
                None => {
                    let attribute = self.attribute(&name, ty);
                    merged.push(attribute.defined_as(value));
                    attribute
                }
            };
            attributes.push(attribute);
        }
        attributes.extend(left.attributes.into_iter().chain(right.attributes));
        on.push(datafusion::logical_expr::lit(true));
        let plan = build(left.plan, |plan| plan.join_on(right.plan, kind, on))?;
        Ok(Relation { plan: extend(plan, merged)?, attributes })
    }
}

fn merge(relation: &mut Relation, name: &str, side: &str) -> SqlResult<Attribute> {
    let mut named = relation.attributes.iter_mut().filter(|attribute| !attribute.merged && attribute.name == name);
    match (named.next(), named.next()) {
        (Some(attribute), None) => {
            let found = attribute.clone();
            attribute.merged = true;
            Ok(found)
        }
        (Some(_), Some(_)) => Err(ambiguous(name)),
        (None, _) => {
            let message = format!("column \"{name}\" specified in USING clause does not exist in {side} table");
            Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
        }
    }
}
