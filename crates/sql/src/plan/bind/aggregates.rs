//! Aggregates and GROUP BY.
//!
//! As in PostgreSQL, the last digits of a sum of floats depend on the order in which the plan reads
//! the rows. The aggregates that keep every value are [collected](super::collected).

use std::mem::{replace, take};

use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::locale::Derivation;
use freshet_value::numeric::NUMERIC;
use freshet_value::typing::unbounded;
use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::QueryBinder;
use super::collected::COLLECTING;
use crate::namespace::PG_CATALOG;
use crate::plan::order::named_output;
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::tree::{Aggregate, Condition, Fold, Grouping, Joined, Slot};
use crate::plan::walk::{is_same, operands};
use crate::scalar::{Expr, Purpose, Typed, check_overloads, identifier, name_in_schema, unparenthesized};

const AGGREGATES: [&str; 8] = ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every"];

/// The function's name, if it is one of the aggregates that are taken.
pub(super) fn name_of(call: &ast::Function) -> Option<&'static str> {
    let name = name_in_schema(&call.name, PG_CATALOG)?;
    AGGREGATES.into_iter().chain(COLLECTING).find(|known| *known == name)
}

impl QueryBinder<'_> {
    /// Binds a clause that may have aggregates.
    pub(super) fn with_aggregates<T>(&mut self, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        self.level().takes_aggregates = true;
        let bound = bind(self)?;
        self.level().takes_aggregates = false;
        Ok(bound)
    }

    /// Binds a call of the aggregate `name`. Its columns tell whose rows it is over, so in a subquery none may be lost.
    pub(super) fn aggregate(&mut self, name: &str, call: &ast::Function) -> SqlResult<Typed> {
        let (reads, value) = (self.reads.len(), self.own_aggregate(name, call)?);
        if self.levels.len() > 1 && self.calls_since(reads).any(|it| it.may_drop_argument(&self.context.locale)) {
            return Err(SqlError::unsupported("an aggregate of a call that ignores an argument here"));
        }
        Ok(value)
    }

    fn own_aggregate(&mut self, name: &str, call: &ast::Function) -> SqlResult<Typed> {
        let refusal = || SqlError::unsupported(format_args!("this call of {name} here"));
        let FunctionArguments::List(list) = &call.args else { return Err(refusal()) };
        let is_plain = call.over.is_none() && call.within_group.is_empty() && call.null_treatment.is_none();
        let is_plain = is_plain && call.parameters == FunctionArguments::None;
        if !is_plain || !replace(&mut self.level().takes_aggregates, false) {
            return Err(refusal());
        }
        if COLLECTING.contains(&name) {
            return self.collecting(name, call, list);
        }
        let value = match &list.args[..] {
            [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]
                if name == "count" && list.duplicate_treatment.is_none() =>
            {
                Typed::new(Expr::Constant(Value::Int(1)), Type::Int8)
            }
            [FunctionArg::Unnamed(FunctionArgExpr::Expr(argument))] => self.expr(argument)?,
            _ => return Err(refusal()),
        };
        let filter = call.filter.as_deref().map(|filter| self.boolean(filter)).transpose()?;
        if value.ty.is_none() || !list.clauses.is_empty() {
            return Err(refusal());
        }
        check_overloads(&call.name, [value.ty].into_iter(), &self.context.locale)?;
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let distinct = is_distinct.then(|| self.key(value.clone(), Purpose::Equality)).transpose()?;
        let collation = Derivation::of_all([&value.collation])?;
        let (fold, argument, ty) = self.fold(name, value)?;
        let slot = self.new_slot(Slot::Aggregate);
        self.add_aggregate(Aggregate { fold, argument, distinct, filter, order: Vec::new(), slot })?;
        let collation = if ty == Type::Text { collation } else { Derivation::Default };
        Ok(Typed { collation, ..Typed::new(Expr::Column(slot), ty) })
    }

    /// Ends the binding of an aggregate's call.
    pub(super) fn add_aggregate(&mut self, aggregate: Aggregate) -> SqlResult<()> {
        let order = aggregate.order.iter().map(|key| &key.value);
        let needs = self.needs([&aggregate.argument].into_iter().chain(&aggregate.filter).chain(order));
        let level = self.level();
        // An aggregate that names only an outer query's columns is over that query's rows.
        let is_own = needs.slots.is_empty() || level.tables.iter().any(|table| needs.reads(table));
        level.takes_aggregates = true;
        level.aggregates.push(aggregate);
        refuse(&[(!is_own, "an outer query's aggregate here")])
    }

    /// What the aggregate `name` does, the argument as it takes it, and the type of its result.
    fn fold(&mut self, name: &str, value: Typed) -> SqlResult<(Fold, Expr, Type)> {
        use Type::*;
        let (settled, given) = self.convert(|scalar| scalar.settle(value.clone()))?;
        let mut extreme = || {
            let beats = if matches!(name, "max" | "bool_or") { Comparison::Greater } else { Comparison::Less };
            self.key(value.clone(), Purpose::Order).map(|key| Fold::Extreme { beats, key })
        };
        let (fold, ty) = match (name, unbounded(given)) {
            ("count", _) => return Ok((Fold::Count, settled, Int8)),
            ("sum", Int2 | Int4) => (Fold::Sum(Int8), Int8),
            ("sum", Int8 | Numeric(_)) => (Fold::Sum(NUMERIC), NUMERIC),
            ("avg", Int2 | Int4 | Int8 | Numeric(_)) => (Fold::Mean(NUMERIC), NUMERIC),
            ("sum", ty @ (Float4 | Float8)) => (Fold::Sum(ty), ty),
            ("avg", Float4 | Float8) => (Fold::Mean(Float8), Float8),
            ("min" | "max", Text | Varchar(_)) => (extreme()?, Text),
            ("min" | "max", ty @ (Int2 | Int4 | Int8 | Numeric(_) | Float4 | Float8))
            | ("min" | "max", ty @ (Date | Time | Timestamp | TimestampTz | Interval))
            | ("bool_and" | "bool_or" | "every", ty @ Bool) => (extreme()?, ty),
            _ => return Err(SqlError::unsupported(format_args!("{name} of this type here"))),
        };
        Ok((fold, self.convert(|scalar| scalar.coerce(value, ty, Coercion::Implicit))?, ty))
    }

    /// `None` if the query neither groups nor aggregates. `shown` is all that it outputs or sorts by.
    pub(super) fn grouping(
        &mut self,
        groups: &[ast::Expr],
        having: Option<Vec<Condition>>,
        items: &[Item],
        shown: &[&Expr],
    ) -> SqlResult<Option<Grouping>> {
        if groups.is_empty() && having.is_none() && self.level().aggregates.is_empty() {
            return Ok(None);
        }
        let values = groups.iter().map(|group| self.group_key(group, items)).collect::<SqlResult<Vec<_>>>()?;
        let having = having.unwrap_or_default();
        let mut asked = shown.iter().copied().chain(having.iter().map(|condition| &condition.expr));
        refuse(&[(!asked.all(|expr| self.is_grouped(expr, &values)), "a column that is not grouped")])?;
        let keys = values.into_iter().map(|value| self.key(value, Purpose::Equality)).collect::<SqlResult<_>>()?;
        Ok(Some(Grouping { subqueries: Vec::new(), keys, aggregates: take(&mut self.level().aggregates), having }))
    }

    /// In GROUP BY a bare name is a column's before it is an output's.
    fn group_key(&mut self, group: &ast::Expr, items: &[Item]) -> SqlResult<Typed> {
        let is_column = matches!(unparenthesized(group), ast::Expr::Identifier(name)
            if self.may_be_own_column(&identifier(name)));
        let output = if is_column { None } else { named_output(group, items)? };
        let value = output.map_or_else(|| self.expr(group), |item| Ok(item.value.clone()))?;
        let needs = self.needs([&value.expr]);
        let has_aggregate = needs.slots.iter().any(|&slot| matches!(self.slots[slot], Slot::Aggregate));
        // PostgreSQL tells `x` from `x COLLATE c`, and `is_same` does not.
        let is_collated = matches!(value.collation, Derivation::Explicit(_));
        refuse(&[(has_aggregate || is_collated || !needs.subqueries.is_empty(), "this key of a group here")])?;
        Ok(value)
    }

    /// Whether `expr` has one value for a whole group, as `check_ungrouped_columns` in PostgreSQL decides it.
    fn is_grouped(&self, expr: &Expr, keys: &[Typed]) -> bool {
        let is_key = |slot: usize| keys.iter().any(|key| matches!(key.expr, Expr::Column(it) if it == slot));
        let is_determined = |Joined { source, slots, .. }: &Joined| {
            let key = source.table().map_or(&[][..], |table| &table.primary_key);
            !key.is_empty() && key.iter().all(|column| is_key(slots.start + column))
        };
        let tables = self.levels.last().map_or(&[][..], |level| &level.tables);
        match expr {
            _ if keys.iter().any(|key| is_same(&key.expr, expr)) => true,
            Expr::Column(_) => self.needs([expr]).slots.into_iter().all(|slot| {
                is_key(slot) || tables.iter().find(|table| table.slots.contains(&slot)).is_none_or(is_determined)
            }),
            _ => operands(expr).into_iter().all(|operand| self.is_grouped(operand, keys)),
        }
    }
}
