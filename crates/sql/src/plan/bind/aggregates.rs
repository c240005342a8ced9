//! Aggregates and GROUP BY.
//!
//! As in PostgreSQL, the last digits of a sum of floats depend on the order in which the plan reads
//! the rows. The aggregates that keep every value are [collected](super::collected).

use std::mem::{replace, take};

use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic;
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
use crate::plan::tree::{Aggregate, Condition, Fold, Grouping, Joined, Over, Slot, Window, WindowFunction};
use crate::plan::walk::{is_same, operands};
use crate::scalar::{
    Expr, Function, Purpose, Statistic, Typed, check_overloads, identifier, name_in_schema, unparenthesized,
};

const AGGREGATES: [&str; 11] =
    ["count", "sum", "avg", "min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or", "bit_xor"];
const SPREADS: [&str; 6] = ["variance", "var_samp", "var_pop", "stddev", "stddev_samp", "stddev_pop"];

/// The rows that an aggregate is fed.
struct Feed<'o> {
    distinct: Option<Expr>,
    filter: Option<Expr>,
    over: Option<&'o Over>,
}

/// The function's name, if it is one of the aggregates that are taken.
pub(super) fn name_of(call: &ast::Function) -> Option<&'static str> {
    let name = name_in_schema(&call.name, PG_CATALOG)?;
    AGGREGATES.into_iter().chain(SPREADS).chain(COLLECTING).find(|known| *known == name)
}

impl QueryBinder<'_> {
    /// Binds a clause that may have aggregates.
    pub(super) fn with_aggregates<T>(&mut self, bind: impl FnOnce(&mut Self) -> SqlResult<T>) -> SqlResult<T> {
        self.level().takes_aggregates = true;
        let bound = bind(self)?;
        self.level().takes_aggregates = false;
        Ok(bound)
    }

    /// Binds an aggregate of a group, or of the frames of the window `over`. Its columns tell whose rows it is over,
    /// so in a subquery none may be lost.
    pub(super) fn aggregate(&mut self, name: &str, call: &ast::Function, over: Option<&Over>) -> SqlResult<Typed> {
        let (reads, value) = (self.reads.len(), self.own_aggregate(name, call, over)?);
        if self.levels.len() > 1 && self.calls_since(reads).any(|it| it.may_drop_argument(&self.context.locale)) {
            return Err(SqlError::unsupported("an aggregate of a call that ignores an argument here"));
        }
        Ok(value)
    }

    fn own_aggregate(&mut self, name: &str, call: &ast::Function, over: Option<&Over>) -> SqlResult<Typed> {
        let refusal = || SqlError::unsupported(format_args!("this call of {name} here"));
        let FunctionArguments::List(list) = &call.args else { return Err(refusal()) };
        let is_plain = call.within_group.is_empty() && call.null_treatment.is_none();
        let is_plain = is_plain && call.parameters == FunctionArguments::None;
        let fits_window = over.is_none() || list.duplicate_treatment.is_none() && list.clauses.is_empty();
        // A window's rows may be groups.
        if !is_plain || !fits_window || !replace(&mut self.level().takes_aggregates, over.is_some()) {
            return Err(refusal());
        }
        if COLLECTING.contains(&name) {
            return self.collecting(name, call, list, over);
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
        let filter = self.filter_of(call)?;
        if value.ty.is_none() || !list.clauses.is_empty() {
            return Err(refusal());
        }
        check_overloads(&call.name, [value.ty].into_iter(), &self.context.locale)?;
        let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        let distinct = is_distinct.then(|| self.key(value.clone(), Purpose::Equality)).transpose()?;
        let collation = Derivation::of_all([&value.collation])?;
        let feed = Feed { distinct, filter, over };
        let result = match (name, value.ty) {
            _ if SPREADS.contains(&name) => self.spread(name, value, &feed)?,
            ("avg", Some(Type::Interval)) => {
                let (total, count) = (self.folded("sum", value.clone(), &feed)?, self.folded("count", value, &feed)?);
                let count = self.convert(|scalar| scalar.coerce(count, Type::Float8, Coercion::Implicit))?;
                let divide = Function::resolve("/", &[Type::Interval, Type::Float8].map(Some))?;
                Typed::new(Expr::Call(divide, vec![total.expr, count]), Type::Interval)
            }
            _ => self.folded(name, value, &feed)?,
        };
        Ok(if result.ty == Some(Type::Text) { Typed { collation, ..result } } else { result })
    }

    /// An aggregate's FILTER, which may have no other within it.
    pub(super) fn filter_of(&mut self, call: &ast::Function) -> SqlResult<Option<Expr>> {
        let takes_aggregates = replace(&mut self.level().takes_aggregates, false);
        let filter = call.filter.as_deref().map(|filter| self.boolean(filter)).transpose()?;
        self.level().takes_aggregates = takes_aggregates;
        Ok(filter)
    }

    /// One of [`SPREADS`]. That of exact numbers is made of a count and two sums.
    fn spread(&mut self, name: &str, value: Typed, feed: &Feed<'_>) -> SqlResult<Typed> {
        let (of_sample, is_deviation) = (!name.ends_with("_pop"), name.starts_with("stddev"));
        match value.ty {
            Some(Type::Int2 | Type::Int4 | Type::Int8 | Type::Numeric(_)) => {}
            // PostgreSQL takes distinct values in their order, which shows in the last digits.
            Some(Type::Float4 | Type::Float8) if feed.distinct.is_none() => {
                let statistic =
                    if is_deviation { Statistic::Deviation { of_sample } } else { Statistic::Variance { of_sample } };
                let argument = self.convert(|scalar| scalar.coerce(value, Type::Float8, Coercion::Implicit))?;
                return self.add_fold((Fold::Floats(statistic), argument, Type::Float8), feed);
            }
            _ => return Err(SqlError::unsupported(format_args!("{name} of this type here"))),
        }
        let number = self.convert(|scalar| scalar.coerce(value, NUMERIC, Coercion::Implicit))?;
        let operands = Box::new([number.clone(), number.clone()]);
        let square = Expr::Arithmetic { operator: Arithmetic::Multiply, operands, ty: NUMERIC };
        let parts = vec![
            self.add_fold((Fold::Count, number.clone(), Type::Int8), feed)?,
            self.add_fold((Fold::Sum(NUMERIC), number, NUMERIC), feed)?,
            self.add_fold((Fold::Sum(NUMERIC), square, NUMERIC), feed)?,
            Typed::new(Expr::Constant(Value::Bool(of_sample)), Type::Bool),
        ];
        let variance = self.call("variance of", parts)?;
        if is_deviation { self.call("deviation of", vec![variance]) } else { Ok(variance) }
    }

    fn folded(&mut self, name: &str, value: Typed, feed: &Feed<'_>) -> SqlResult<Typed> {
        self.fold(name, value).and_then(|fold| self.add_fold(fold, feed))
    }

    fn add_fold(&mut self, (fold, argument, ty): (Fold, Expr, Type), feed: &Feed<'_>) -> SqlResult<Typed> {
        let (distinct, filter, slot) = (feed.distinct.clone(), feed.filter.clone(), self.new_slot(Slot::Aggregate));
        self.add_aggregate(Aggregate { distinct, filter, ..Aggregate::new(fold, argument, slot) }, feed.over)?;
        Ok(Typed::new(Expr::Column(slot), ty))
    }

    /// Ends the binding of an aggregate's call.
    pub(super) fn add_aggregate(&mut self, aggregate: Aggregate, over: Option<&Over>) -> SqlResult<()> {
        if let Some(over) = over.cloned() {
            let (slot, function) = (aggregate.slot, WindowFunction::Aggregate(aggregate));
            self.level().windows.push(Window { function, over, subqueries: Vec::new(), slot });
            return Ok(());
        }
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
            ("sum", ty @ (Float4 | Float8 | Interval)) => (Fold::Sum(ty), ty),
            ("avg", Float4 | Float8) => (Fold::Mean(Float8), Float8),
            ("min" | "max", Text | Varchar(_)) => (extreme()?, Text),
            ("min" | "max", ty @ (Int2 | Int4 | Int8 | Numeric(_) | Float4 | Float8))
            | ("min" | "max", ty @ (Date | Time | Timestamp | TimestampTz | Interval | Enum(_)))
            | ("bool_and" | "bool_or" | "every", ty @ Bool) => (extreme()?, ty),
            ("bit_and", ty @ (Int2 | Int4 | Int8)) => (Fold::Bits(|left, right| left & right), ty),
            ("bit_or", ty @ (Int2 | Int4 | Int8)) => (Fold::Bits(|left, right| left | right), ty),
            ("bit_xor", ty @ (Int2 | Int4 | Int8)) => (Fold::Bits(|left, right| left ^ right), ty),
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
        refuse(&[(!self.level().groupings.is_empty(), "grouping here")])?;
        if groups.is_empty() && having.is_none() && self.level().aggregates.is_empty() {
            return Ok(None);
        }
        let values = groups.iter().map(|group| self.group_key(group, items)).collect::<SqlResult<Vec<_>>>()?;
        let having = having.unwrap_or_default();
        let mut windows = take(&mut self.level().windows);
        let of_windows = windows.iter_mut().flat_map(Window::exprs_mut).map(|expr| &*expr);
        let asked = shown.iter().copied().chain(having.iter().map(|condition| &condition.expr)).chain(of_windows);
        refuse(&[(!{ asked }.all(|expr| self.is_grouped(expr, &values)), "a column that is not grouped")])?;
        self.level().windows = windows;
        let keys = values.into_iter().map(|value| self.key(value, Purpose::Equality)).collect::<SqlResult<_>>()?;
        Ok(Some(Grouping { keys, aggregates: take(&mut self.level().aggregates), having, ..Grouping::default() }))
    }

    /// In GROUP BY a bare name is a column's before it is an output's.
    pub(super) fn group_key(&mut self, group: &ast::Expr, items: &[Item]) -> SqlResult<Typed> {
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
