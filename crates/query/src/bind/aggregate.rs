//! Aggregate functions, over a group or over a window, with PostgreSQL's result types.
//!
//! Most are one DataFusion aggregate. The exact ones that divide are put together from sums and a
//! count, by the formulas that PostgreSQL uses, and so have its digits.

use std::cmp::Ordering;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::tree_node::TreeNode;
use datafusion::functions_aggregate::{bit_and_or_xor, bool_and_or, count, min_max, string_agg, sum};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDF, Expr, SortExpr, cast, lit, when};
use freshet_sql::routines::{is_subquery, is_variable};
use freshet_sql::scalar;
use freshet_sql::scalar::{Purpose, Statistic};
use freshet_sql::syntax::walk;
use freshet_sql::system::PG_CATALOG;
use freshet_types::{Declared, SqlError, SqlResult, SqlState, Type};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::known::Known;
use freshet_value::locale::Derivation;
use freshet_value::typing::{Category, category, check_known, is_collatable, is_string, unbounded};
use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause};

use super::arguments::{no_such_function, positional};
use super::relation::{Attribute, Typed};
use super::scope::{Clause, columns_used};
use super::window::{self, Window};
use super::{Binder, refuse};
use crate::collator::Collator;
use crate::columns::data_type;
use crate::error::Explained;
use crate::functions::collated_extreme::collated_extreme;
use crate::functions::comparable::{comparable, sorts_as_stored};
use crate::functions::exact::Fold;
use crate::functions::extreme::extreme;
use crate::functions::floats::of_floats;
use crate::functions::in_order::in_order;
use crate::functions::ordinal::{from_ordinal, to_ordinal};
use crate::functions::pairs::Pairs;
use crate::functions::sliding::{retracts, sliding};

const NUMERIC: Type = Type::Numeric(None);

pub const IN_AGGREGATE: &str = "aggregate functions";
const OF_OUTER_COLUMN: &str = "aggregating an outer query's column";

pub const COLLECTING: [&str; 5] = ["array_agg", "json_agg", "jsonb_agg", "json_object_agg", "jsonb_object_agg"];

const AGGREGATES: [&str; 18] = [
    "bit_xor",
    "count",
    "sum",
    "avg",
    "min",
    "max",
    "bool_and",
    "bool_or",
    "every",
    "bit_and",
    "bit_or",
    "string_agg",
    "variance",
    "var_samp",
    "var_pop",
    "stddev",
    "stddev_samp",
    "stddev_pop",
];

/// The rows that an aggregate is fed.
pub struct Feed {
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order: Vec<SortExpr>,
    pub window: Option<Window>,
}

impl Feed {
    /// Refuses an aggregate that names only an outer query's columns, even in FILTER or ORDER BY.
    /// In PostgreSQL that one is over the outer query's rows.
    pub fn check_is_own(&self, args: &[Typed], own: &[Attribute]) -> SqlResult<()> {
        let args = args.iter().map(|arg| &arg.expr);
        let exprs = args.chain(&self.filter).chain(self.order.iter().map(|sort| &sort.expr));
        let names = |wanted: &dyn Fn(&Column) -> bool| {
            exprs.clone().any(|expr| matches!(expr.exists(|part| Ok(columns_used(part).iter().any(wanted))), Ok(true)))
        };
        let is_outer = names(&|_| true) && !names(&|id| own.iter().any(|column| column.id == *id));
        refuse(self.window.is_none() && is_outer, OF_OUTER_COLUMN)
    }
}

impl Binder<'_> {
    /// [`Feed::check_is_own`], for the call as it is written. Binding drops a column that an inlined function ignores.
    fn names_only_outer_columns(&self, call: &ast::Function) -> bool {
        let mut has_outer = false;
        let find_other = |expr: &ast::Expr| {
            let path = match expr {
                ast::Expr::Identifier(name) => std::slice::from_ref(name),
                ast::Expr::CompoundIdentifier(path) => path,
                _ if is_subquery(expr) => return ControlFlow::Break(()),
                _ => return ControlFlow::Continue(()),
            };
            match self.column(path) {
                _ if is_variable(path) => return ControlFlow::Break(()),
                Ok(Typed { expr: Expr::OuterReferenceColumn(..), .. }) => has_outer = true,
                _ => return ControlFlow::Break(()),
            }
            ControlFlow::Continue(())
        };
        let has_star = |list: &ast::FunctionArgumentList| {
            list.args.iter().any(|it| matches!(it, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_))))
        };
        self.scopes.len() > 1
            && !matches!(&call.args, ast::FunctionArguments::List(list) if has_star(list))
            && walk::visit_expressions(call, find_other).is_continue()
            && has_outer
    }

    /// `None` for a scalar function.
    pub fn call(&mut self, call: &ast::Function) -> SqlResult<Option<Typed>> {
        let Some(name) = scalar::name_in_schema(&call.name, PG_CATALOG) else { return Ok(None) };
        let is_aggregate =
            AGGREGATES.contains(&&*name) || COLLECTING.contains(&&*name) || Pairs::named(&name).is_some();
        let ast::FunctionArguments::List(list) = &call.args else { return Ok(None) };
        if name == "grouping" {
            return self.grouping(&positional(&list.args)?).map(Some);
        }
        if !call.within_group.is_empty() {
            refuse(!list.clauses.is_empty() || list.duplicate_treatment.is_some(), "this call with WITHIN GROUP")?;
            return self.within_group(&name, call, &positional(&list.args)?).map(Some);
        }
        if !is_aggregate && !window::FUNCTIONS.contains(&&*name) {
            return Ok(None);
        }
        let plain = call.parameters == ast::FunctionArguments::None && call.null_treatment.is_none();
        let order = match &list.clauses[..] {
            [] if plain => &[][..],
            [FunctionArgumentClause::OrderBy(order)] if plain && is_aggregate && call.over.is_none() => order,
            _ => return Err(SqlError::unsupported(format_args!("this call of {name}"))),
        };
        let distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
        refuse(distinct && call.over.is_some(), "DISTINCT in a window function")?;
        refuse(!is_aggregate && call.filter.is_some(), format_args!("FILTER on {name}"))?;

        let inner = match (self.scope().clause, &call.over) {
            (Clause::Output, Some(_)) => Clause::WindowArgument,
            (Clause::Having, Some(_)) => return Err(window::misplaced("HAVING")),
            (Clause::WindowArgument, Some(_)) => return Err(window::misplaced("window functions")),
            (Clause::Rows(IN_AGGREGATE), Some(_)) => {
                let message = "aggregate function calls cannot contain window function calls";
                return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
            }
            (Clause::Rows(clause), Some(_)) => return Err(window::misplaced(clause)),
            _ if !is_aggregate => {
                let message = format!("window function {name} requires an OVER clause");
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
            (Clause::Rows(clause), None) => return Err(misplaced(clause)),
            (_, None) => Clause::Rows(IN_AGGREGATE),
        };
        refuse(call.over.is_none() && self.names_only_outer_columns(call), OF_OUTER_COLUMN)?;
        self.in_clause(inner, |binder| {
            let window = call.over.as_ref().map(|over| binder.window(over)).transpose()?;
            if !is_aggregate && let Some(window) = window {
                scalar::check_overloads(&call.name, list.args.iter().map(|_| None), &binder.context.locale)?;
                return binder.window_function(&name, &positional(&list.args)?, &window).map(Some);
            }
            binder.check_overloads_of_rows(&call.name, &list.args)?;
            // The arguments are bound first, as in PostgreSQL, since a parameter is typed by its first use.
            let feed = |binder: &mut Self| -> SqlResult<Feed> {
                let filter = call.filter.as_ref().map(|filter| binder.condition(filter, "FILTER")).transpose()?;
                let before = binder.calls;
                let order = order.iter().map(|item| binder.expr(&item.expr).and_then(|value| binder.sort(value, item)));
                let order = order.collect::<SqlResult<_>>()?;
                // The others may do without their order, and so without a guard in it.
                let lists = name == "string_agg" || COLLECTING.contains(&&*name);
                refuse(
                    binder.calls.guards > before.guards && !lists,
                    "a function's call in this aggregate's ORDER BY",
                )?;
                Ok(Feed { distinct, filter, order, window })
            };
            let args = match &list.args[..] {
                [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] if name == "count" && !distinct => {
                    vec![Typed::new(lit(1_i64), Type::Int8)]
                }
                [FunctionArg::Unnamed(FunctionArgExpr::Expr(row))]
                    if name == "count"
                        && let Some(fields) = scalar::row_fields(row) =>
                {
                    return feed(binder).and_then(|feed| binder.count_rows(&fields, feed)).map(Some);
                }
                [arg]
                    if name == "count"
                        && !distinct
                        && let Some(row) = binder.counted_row(arg)? =>
                {
                    vec![row]
                }
                [arg]
                    if name.contains("json")
                        && let Some(row) = binder.row_as_json(arg)? =>
                {
                    refuse(distinct, "DISTINCT of whole rows")?;
                    let mut feed = feed(binder)?;
                    feed.check_is_own(std::slice::from_ref(&row), &binder.scope().attributes)?;
                    let row = binder.draw_once(&[row], &mut feed)?.remove(0);
                    let feed = binder.in_input_order(feed);
                    return binder.json_array(&name, row, true, &feed).map(Some);
                }
                args if name.contains("json") => {
                    args.iter().map(|arg| binder.json_argument(arg)).collect::<SqlResult<_>>()?
                }
                args => positional(args)?.into_iter().map(|arg| binder.expr(arg)).collect::<SqlResult<_>>()?,
            };
            let feed = feed(binder)?;
            feed.check_is_own(&args, &binder.scope().attributes)?;
            scalar::check_overloads(&call.name, args.iter().map(|arg| Some(arg.ty)), &binder.context.locale)?;
            let mut result = binder.aggregate(&name, &args, feed)?;
            if matches!(&*name, "min" | "max") && matches!(result.ty, Type::Array(_)) {
                result.collation = args[0].collation.clone();
            } else if is_collatable(result.ty) {
                result.collation = Derivation::of_all(args.iter().map(|arg| &arg.collation))?;
            }
            if name == "array_agg" {
                result.collation = args[0].collation.clone();
                result.declared = Declared::through_array([args[0].declared]);
            }
            Ok(Some(result))
        })
    }

    fn aggregate(&mut self, name: &str, args: &[Typed], mut feed: Feed) -> SqlResult<Typed> {
        use Type::*;
        if let ("sum" | "avg", [time @ Typed { ty: Time, .. }]) = (name, args) {
            let interval = Typed::new(self.cast(time.clone(), Interval)?, Interval);
            return self.aggregate(name, &[interval], feed);
        }
        let args = &self.draw_once(args, &mut feed)?[..];
        let [value, rest @ ..] = args else { return Err(no_such_function(name, args)) };
        let (ty, expr) = (unbounded(value.ty), value.expr.clone());
        if feed.distinct {
            let key = self.key(if name == "count" { Purpose::Equality } else { Purpose::Order }, value.clone())?;
            if name == "count" && rest.is_empty() {
                return Ok(self.fold(count::count_udaf(), vec![key], Int8, &feed));
            }
            refuse(rest.iter().any(|other| other.expr.as_literal().is_none()), "DISTINCT of several values")?;
            self.skip_repeats(vec![key], &mut feed)?;
        }
        let feed = self.in_input_order(feed);
        if COLLECTING.contains(&name) {
            return self.collecting(name, args, &feed);
        }
        if let (Some(statistic), [other]) = (Pairs::named(name), rest)
            && [ty, other.ty].into_iter().all(|ty| category(ty) == Some(Category::Number))
        {
            let args = vec![self.cast(value.clone(), Float8)?, self.cast(other.clone(), Float8)?];
            if statistic == Pairs::Count {
                let both = args[0].clone().is_not_null().and(args[1].clone().is_not_null());
                return Ok(self.fold(
                    count::count_udaf(),
                    vec![when(both, lit(1_i64)).end().explained()?],
                    Int8,
                    &feed,
                ));
            }
            return Ok(self.fold_in_order(
                statistic.function(self.context.locale.conventions.major_version),
                args,
                Float8,
                &feed,
            ));
        }
        let (better, is_char) = (if name == "min" { Ordering::Less } else { Ordering::Greater }, matches!(ty, Char(_)));
        if matches!((name, rest), ("min" | "max", [])) && self.shows_order_of_ties(value, &feed)? {
            let function = extreme(better, is_char);
            let args = vec![self.key(Purpose::Order, value.clone())?, expr];
            return Ok(self.fold_in_order(function, args, if matches!(ty, Varchar(_)) { Text } else { ty }, &feed));
        }
        let floats = |binder: &mut Self, statistic: Statistic, ty| {
            Ok(binder.fold_in_order(of_floats(statistic), vec![value.expr.clone()], ty, &feed))
        };
        let of_sample = !name.ends_with("_pop");
        let extreme = || if name == "min" { min_max::min_udaf() } else { min_max::max_udaf() };
        if matches!((name, rest), ("min" | "max", []))
            && is_string(ty)
            && let Some(collation) = self.collation_for(Purpose::Order, value)?
        {
            if feed.window.is_none() && matches!(ty, Text | Varchar(_) | Char(_)) {
                let function =
                    collated_extreme(Collator::new(&self.context.locale, collation.number()), better, is_char);
                return Ok(self.fold(function, vec![expr], if is_char { Char(None) } else { Text }, &feed));
            }
            return self
                .collated_extreme(value.clone(), collation, |it, key| it.fold(extreme(), vec![key], Bytea, &feed));
        }
        let mut native = |function, ty| Ok(self.fold(function, vec![expr.clone()], ty, &feed));
        match (name, ty, rest) {
            ("count", _, []) => native(count::count_udaf(), Int8),
            ("sum", Int2 | Int4, []) => native(sum::sum_udaf(), Int8),
            ("sum", Int8 | Numeric(_), []) => native(Fold::Sum.function(), NUMERIC),
            ("sum", Float4, []) => floats(self, Statistic::SumOfReals, Float4),
            ("sum", Float8, []) => floats(self, Statistic::Sum, Float8),
            ("avg", Float4 | Float8, []) => floats(self, Statistic::Mean, Float8),
            ("avg", Int2 | Int4 | Int8 | Numeric(_), []) => {
                let (total, count) = (native(Fold::Sum.function(), NUMERIC)?, native(count::count_udaf(), Int8)?);
                self.arithmetic(total, Arithmetic::Divide, count)
            }
            ("min", Numeric(_), []) => native(Fold::Min.function(), ty),
            ("max", Numeric(_), []) => native(Fold::Max.function(), ty),
            ("min" | "max", Text | Varchar(_), []) => native(extreme(), Text),
            ("min" | "max", Int2 | Int4 | Int8 | Date | Timestamp | TimestampTz | Bytea | Time, []) => {
                native(extreme(), ty)
            }
            ("min" | "max", Oid(_), []) => native(extreme(), freshet_value::format::oid::OID),
            ("min" | "max", Inet | Cidr, []) => native(extreme(), Inet),
            ("min" | "max", _, [])
                if matches!(ty, Interval | Enum(_) | Citext(_) | Array(_))
                    || Known::of(ty) == Some(Known::Position) =>
            {
                self.keyed_extreme(value.clone(), |binder, keyed| binder.fold(extreme(), vec![keyed], Bytea, &feed))
            }
            ("sum", Interval, []) => native(Fold::SumOfIntervals.function(), Interval),
            ("avg", Interval, []) => {
                let (total, count) =
                    (native(Fold::SumOfIntervals.function(), Interval)?, native(count::count_udaf(), Int8)?);
                self.mean_interval(total, count)
            }
            ("min" | "max", Float4 | Float8, []) => {
                let ordinal = self.fold(extreme(), vec![to_ordinal(expr)], Int8, &feed);
                Ok(Typed::new(from_ordinal(ordinal.expr), ty))
            }
            ("min" | "max", Char(_), []) if value.ty == Char(None) => {
                let both = self.trimmed_and_padded(value.clone())?;
                let both = self.fold(extreme(), vec![both], Text, &feed);
                self.padded(both)
            }
            ("min" | "max", Char(_), []) => {
                let trimmed = self.fold(extreme(), vec![comparable(expr, ty)], Text, &feed);
                Ok(Typed::new(self.cast(trimmed, value.ty)?, ty))
            }
            ("bool_and" | "every", Bool, []) => native(bool_and_or::bool_and_udaf(), Bool),
            ("bool_or", Bool, []) => native(bool_and_or::bool_or_udaf(), Bool),
            ("bit_and", Int2 | Int4 | Int8, []) => native(bit_and_or_xor::bit_and_udaf(), ty),
            ("bit_xor", Int2 | Int4 | Int8, []) => native(bit_and_or_xor::bit_xor_udaf(), ty),
            ("bit_or", Int2 | Int4 | Int8, []) => native(bit_and_or_xor::bit_or_udaf(), ty),
            ("variance" | "var_samp" | "var_pop", Float4 | Float8, []) => {
                floats(self, Statistic::Variance { of_sample }, Float8)
            }
            ("stddev" | "stddev_samp" | "stddev_pop", Float4 | Float8, []) => {
                floats(self, Statistic::Deviation { of_sample }, Float8)
            }
            ("variance" | "var_samp" | "var_pop", Int2 | Int4 | Int8 | Numeric(_), []) => {
                self.exact_variance(value, name == "var_pop", &feed)
            }
            ("stddev" | "stddev_samp" | "stddev_pop", Int2 | Int4 | Int8 | Numeric(_), []) => {
                let variance = self.exact_variance(value, name == "stddev_pop", &feed)?;
                self.apply("deviation of", vec![variance])
            }
            ("string_agg", Text | Varchar(_) | Char(_) | Citext(_), [separator]) if separator.ty == Text => {
                refuse(separator.expr.as_literal().is_none(), "a separator that varies")?;
                let args = vec![self.cast(value.clone(), Text)?, separator.expr.clone()];
                let joined = self.fold_in_order(string_agg::string_agg_udaf(), args, Text, &feed).expr;
                Ok(Typed::new(cast(joined, data_type(Text)), Text))
            }
            ("string_agg", Type::Bytea, [_]) => Err(SqlError::unsupported("string_agg of bytea")),
            _ => check_known([ty]).and(Err(no_such_function(name, args))),
        }
    }

    fn in_input_order(&mut self, mut feed: Feed) -> Feed {
        feed.order.retain(|sort| sort.expr.as_literal().is_none());
        if feed.order.is_empty() { Feed { order: self.scope().input_order.clone(), ..feed } } else { feed }
    }

    /// `count((a, b))`, to which no row is NULL.
    fn count_rows(&mut self, fields: &[&ast::Expr], mut feed: Feed) -> SqlResult<Typed> {
        let values = fields.iter().map(|field| self.expr(field)).collect::<SqlResult<Vec<_>>>()?;
        feed.check_is_own(&values, &self.scope().attributes)?;
        let values = self.draw_once(&values, &mut feed)?;
        if feed.distinct {
            let keys = values.into_iter().map(|value| self.key(Purpose::Equality, value)).collect::<SqlResult<_>>()?;
            self.skip_repeats(keys, &mut feed)?;
        }
        Ok(self.fold(count::count_udaf(), vec![lit(1_i64)], Type::Int8, &feed))
    }

    /// Turns DISTINCT into a filter that lets through each value's first appearance in its group.
    fn skip_repeats(&mut self, keys: Vec<Expr>, feed: &mut Feed) -> SqlResult<()> {
        if feed.order.iter().any(|sort| !keys.contains(&sort.expr)) {
            let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        self.count_relations(1)?;
        let repeat = self.attribute("repeat", Type::Int8);
        let is_first = repeat.expr().eq(lit(1_u64));
        self.scope().repeats.push((repeat, feed.filter.iter().cloned().chain(keys.clone()).collect()));
        feed.filter = Some(feed.filter.take().into_iter().fold(is_first, Expr::and));
        feed.distinct = false;
        if feed.order.is_empty() {
            feed.order.extend(keys.into_iter().map(|key| key.sort(true, false)));
        }
        Ok(())
    }

    /// Whether the query says in what order the values come, and it can matter which of two equal ones a `min` or `max` keeps.
    fn shows_order_of_ties(&self, value: &Typed, feed: &Feed) -> SqlResult<bool> {
        use Type::*;
        let is_ordered = feed.window.is_some() || !feed.order.is_empty();
        Ok(is_ordered
            && match value.ty {
                Float4 | Float8 | Interval | Citext(_) | Array(_) | Char(None) => true,
                Numeric(_) => !sorts_as_stored(value.ty),
                ty => is_string(ty) && self.collation_for(Purpose::Equality, value)?.is_some(),
            })
    }

    fn exact_variance(&mut self, value: &Typed, population: bool, feed: &Feed) -> SqlResult<Typed> {
        let square = self.arithmetic(value.clone(), Arithmetic::Multiply, value.clone())?;
        let n = self.fold(count::count_udaf(), vec![value.expr.clone()], Type::Int8, feed);
        let total = self.fold(Fold::Sum.function(), vec![value.expr.clone()], NUMERIC, feed);
        let squares = self.fold(Fold::Sum.function(), vec![square.expr], NUMERIC, feed);
        self.apply("variance of", vec![n, total, squares, Typed::new(lit(!population), Type::Bool)])
    }

    /// For a function whose result depends on the order of its values.
    pub fn fold_in_order(&mut self, function: Arc<AggregateUDF>, args: Vec<Expr>, ty: Type, feed: &Feed) -> Typed {
        let is_fed_in_order = feed.window.is_some() || feed.order.is_empty();
        let (function, args) = if is_fed_in_order { (function, args) } else { in_order(function, args, &feed.order) };
        self.fold(function, args, ty, feed)
    }

    pub fn fold(&mut self, function: Arc<AggregateUDF>, args: Vec<Expr>, ty: Type, feed: &Feed) -> Typed {
        let filter = feed.filter.clone().map(Box::new);
        if let Some(window) = &feed.window {
            let function =
                if window.slides() && !retracts(&function, &data_type(ty)) { sliding(function) } else { function };
            return self.result_of(window.call(function.into(), args, filter), ty);
        }
        let call = AggregateFunction::new_udf(function, args, feed.distinct, filter, Vec::new(), None);
        self.result_of(Expr::AggregateFunction(call), ty)
    }

    /// The column that will hold the result of an aggregate or a window function. Equal calls share one.
    pub fn result_of(&mut self, call: Expr, ty: Type) -> Typed {
        let (name, is_window) = match &call {
            Expr::AggregateFunction(call) => (call.func.name(), false),
            _ => ("window", true),
        };
        let fresh = self.attribute(name, ty);
        let scope = self.scope();
        let calls: &mut Vec<(Attribute, Expr)> = if is_window { &mut scope.windows } else { &mut scope.aggregates };
        let index = calls.iter().position(|known| known.1 == call && !call.is_volatile()).unwrap_or_else(|| {
            calls.push((fresh, call));
            calls.len() - 1
        });
        Typed::new(calls[index].0.expr(), ty)
    }
}

pub fn misplaced(clause: &str) -> SqlError {
    SqlError::new(SqlState::GROUPING_ERROR, format!("aggregate functions are not allowed in {clause}"))
}
