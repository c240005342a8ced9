//! OVER clauses, and the functions that exist only over a window.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::functions_window::{cume_dist, lead_lag, nth_value, ntile, rank, row_number};
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    Expr, LogicalPlan, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, cast, lit,
    when,
};
use freshet_sql::plan::clauses::{frame_bounds, window_of, windowing_error};
use freshet_sql::routines::Frame;
use freshet_sql::scalar::{Purpose, frame_distance, frame_place};
use freshet_sql::statement::Context;
use freshet_sql::syntax::walk;
use freshet_types::{Declared, Interval, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::interval::negate;
use freshet_value::locale::Derivation;
use freshet_value::numeric;
use freshet_value::typing::{Category, category, unbounded};
use sqlparser::ast::{self, NamedWindowExpr, WindowType};

use super::arguments::no_such_function;
use super::relation::{Attribute, Typed, build};
use super::scope::Clause;
use super::{Binder, identifier, refuse};
use crate::columns;
use crate::error::Explained;

pub const FUNCTIONS: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
];

/// No bigint and offset overflow this. DataFusion would take such a bound for none, and let in the NULLs.
const RANGE_TYPE: DataType = DataType::Decimal128(38, 0);

pub struct Window {
    partition_by: Vec<Expr>,
    order_by: Vec<SortExpr>,
    frame: WindowFrame,
}

impl Window {
    /// Whether rows leave the frame as well as enter it.
    pub fn slides(&self) -> bool {
        !self.frame.start_bound.is_unbounded()
    }

    pub fn call(&self, fun: WindowFunctionDefinition, args: Vec<Expr>, filter: Option<Box<Expr>>) -> Expr {
        let params = WindowFunctionParams {
            args,
            partition_by: self.partition_by.clone(),
            order_by: self.order_by.clone(),
            window_frame: self.frame.clone(),
            filter,
            null_treatment: None,
            distinct: false,
        };
        WindowFunction { fun, params }.into()
    }
}

/// Its result is unsigned.
pub fn row_number(partition_by: Vec<Expr>, order_by: Vec<SortExpr>) -> Expr {
    let window = Window { partition_by, order_by, frame: WindowFrame::new(Some(true)) };
    window.call(row_number::row_number_udwf().into(), Vec::new(), None)
}

/// Its result is unsigned.
pub fn rank(order_by: Vec<SortExpr>) -> Expr {
    let window = Window { partition_by: Vec::new(), order_by, frame: WindowFrame::new(Some(true)) };
    window.call(rank::rank_udwf().into(), Vec::new(), None)
}

/// Has a call see the rows that its own order leaves tied in the order `ties`. Ranks, and frames of peers, must keep their ties.
fn break_ties(call: &mut Expr, ties: &[SortExpr]) {
    let Expr::WindowFunction(call) = call else { return };
    let takes_more_keys = match call.fun.name() {
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        "row_number" | "ntile" | "lag" | "lead" => call.params.window_frame.units != WindowFrameUnits::Range,
        _ => call.params.window_frame.units == WindowFrameUnits::Rows,
    };
    if takes_more_keys {
        call.params.order_by.extend_from_slice(ties);
    }
}

/// Calls that sort alike are computed together, so that they agree on the order of ties. Those that can break their ties by
/// `ties` come first, and leave the rows in order for the others.
pub fn with_windows(
    mut plan: LogicalPlan,
    mut calls: Vec<(Attribute, Expr)>,
    ties: &[SortExpr],
) -> SqlResult<LogicalPlan> {
    let keys = |call: &Expr| match call {
        Expr::WindowFunction(call) => Some((call.params.partition_by.clone(), call.params.order_by.clone())),
        _ => None,
    };
    while let Some(first) = calls.first().map(|(_, call)| keys(call)) {
        let (mut with_more_keys, mut others) = (Vec::new(), Vec::new());
        for (result, mut call) in calls.extract_if(.., |(_, call)| keys(call) == first) {
            break_ties(&mut call, ties);
            if keys(&call) == first { &mut others } else { &mut with_more_keys }.push(result.defined_as(call));
        }
        for alike in [with_more_keys, others].into_iter().filter(|alike| !alike.is_empty()) {
            plan = build(plan, |plan| plan.window(alike))?;
        }
    }
    Ok(plan)
}

/// Whether a call has its rows sorted anew.
pub fn reorders(call: &Expr) -> bool {
    matches!(call, Expr::WindowFunction(call) if !call.params.partition_by.is_empty() || !call.params.order_by.is_empty())
}

impl Binder<'_> {
    pub fn window(&mut self, over: &WindowType) -> SqlResult<Window> {
        let untyped = Vec::from_iter((0..self.parameter_types.len()).filter(|&at| self.parameter_types[at].is_none()));
        let known = self.parameter_types.len();
        let window = self.window_definition(over)?;
        for index in untyped.into_iter().chain(known..self.parameter_types.len()) {
            let ty = self.parameter_types[index].take();
            self.scope().window_parameters.extend(ty.map(|ty| (index, ty)));
        }
        Ok(window)
    }

    /// Binds the keys of each `WINDOW` that no call has used. Their names must exist and be granted all the same.
    /// PostgreSQL computes the keys too, and they may fail. So only plain columns of rows that are not grouped will do.
    pub fn check_unused_windows(&mut self, select: &ast::Select) -> SqlResult<()> {
        let (mut names, mut has_key, mut has_computed_key) = (BTreeSet::new(), false, false);
        for ast::NamedWindowDefinition(name, definition) in select.named_window.iter().rev() {
            if !names.insert(identifier(name)) {
                let message = format!("window \"{}\" is already defined", identifier(name));
                return Err(SqlError::new(SqlState::WINDOWING_ERROR, message));
            }
            let NamedWindowExpr::WindowSpec(spec) = definition else { continue };
            if self.scope().used_windows.contains(&identifier(name)) {
                self.scope().used_windows.extend(spec.window_name.as_ref().map(identifier));
                continue;
            }
            for key in spec.partition_by.iter().chain(spec.order_by.iter().map(|item| &item.expr)) {
                self.in_clause(Clause::WindowArgument, |binder| binder.expr(key))?;
                has_key = true;
                has_computed_key |= !matches!(key, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_));
            }
        }
        let has_group_keys = !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
        let is_grouped = has_group_keys || select.having.is_some() || !self.scope().aggregates.is_empty();
        refuse(has_computed_key || has_key && is_grouped, "an unused WINDOW with these keys")
    }

    fn window_definition(&mut self, over: &WindowType) -> SqlResult<Window> {
        self.count_relations(1)?;
        let named = self.scope().named_windows.clone();
        let (spec, used) = window_of(over, &named)?;
        self.scope().used_windows.extend(used.map(identifier));
        let (mut partition_by, mut order_by, mut order_types) = (Vec::new(), Vec::new(), Vec::new());
        for expr in &spec.partition_by {
            let value = self.expr(expr)?;
            partition_by.push(self.key(Purpose::Equality, value)?);
        }
        for item in &spec.order_by {
            let value = self.expr(&item.expr)?;
            order_types.push(value.ty);
            let value = match &spec.window_frame {
                Some(frame) if category(value.ty) == Some(Category::Time) => self.place_in_frame(value, frame, item)?,
                Some(frame) if matches!(value.ty, Type::Numeric(_)) && has_range_offset(frame) => {
                    self.apply("place in frame", vec![value])?
                }
                _ => value,
            };
            order_by.push(self.sort(value, item)?);
        }
        let start = ast::WindowFrameBound::Preceding(None);
        let default = ast::WindowFrame { units: ast::WindowFrameUnits::Range, start_bound: start, end_bound: None };
        let frame = self.frame(spec.window_frame.as_ref().unwrap_or(&default), &order_types)?;
        if frame.units == WindowFrameUnits::Range {
            order_by.iter_mut().for_each(|sort| sort.expr = cast(sort.expr.clone(), RANGE_TYPE));
        }
        Ok(Window { partition_by, order_by, frame })
    }

    /// Under RANGE with an offset, times are ordered as numbers from which each offset is a fixed distance.
    fn place_in_frame(&mut self, time: Typed, frame: &ast::WindowFrame, item: &ast::OrderByExpr) -> SqlResult<Typed> {
        use ast::WindowFrameBound::{Following, Preceding};
        let (is_descending, mut steps) = (item.options.sort == Some(ast::OrderBySort::Desc), Vec::new());
        for bound in [&frame.start_bound].into_iter().chain(&frame.end_bound) {
            if let (Preceding(Some(offset)) | Following(Some(offset)), ast::WindowFrameUnits::Range) =
                (bound, frame.units)
            {
                let offset = self.interval(offset)?;
                let step = if matches!(bound, Preceding(_)) == is_descending { offset } else { negate(offset)? };
                steps.push(Typed::new(lit(columns::scalar(&Value::Interval(step), Type::Interval)?), Type::Interval));
            }
        }
        let (Some(first), Some(last)) = (steps.first().cloned(), steps.last().cloned()) else { return Ok(time) };
        let ty = if time.ty == Type::Date { Type::Timestamp } else { time.ty };
        let time = Typed::new(self.cast(time, ty)?, ty);
        self.apply("place in frame", vec![time, first, last])
    }

    fn interval(&mut self, expr: &ast::Expr) -> SqlResult<Interval> {
        match self.constant(expr, Type::Interval, "a window frame")? {
            (Value::Interval(offset), _) if offset.is_finite() && offset.span() >= 0 => Ok(offset),
            (Value::Null, _) if self.parameters.len() < self.parameter_types.len() => Ok(Interval::default()),
            _ => Err(SqlError::unsupported("anything but a finite interval that is not negative in this frame")),
        }
    }

    fn frame(&mut self, frame: &ast::WindowFrame, order: &[Type]) -> SqlResult<WindowFrame> {
        use ast::WindowFrameBound::{Following, Preceding};
        let [start, end] = frame_bounds(frame)?;
        let has_offset = [start, end].iter().any(|bound| matches!(bound, Preceding(Some(_)) | Following(Some(_))));
        let units = match (frame.units, order) {
            (ast::WindowFrameUnits::Rows, _) => WindowFrameUnits::Rows,
            (ast::WindowFrameUnits::Groups, []) => {
                return Err(windowing_error("GROUPS mode requires an ORDER BY clause"));
            }
            (ast::WindowFrameUnits::Groups, _) => WindowFrameUnits::Groups,
            // With no order, all rows are peers.
            (_, []) if !has_offset => return Ok(WindowFrame::new(None)),
            // Frames of peers are the same in both modes, and only this one takes every type.
            _ if !has_offset => WindowFrameUnits::Groups,
            (
                _,
                [
                    Type::Int2
                    | Type::Int4
                    | Type::Int8
                    | Type::Date
                    | Type::Timestamp
                    | Type::TimestampTz
                    | Type::Numeric(_),
                ],
            ) => WindowFrameUnits::Range,
            (_, [_]) => {
                return Err(SqlError::unsupported(
                    "RANGE with an offset over anything but integers, numerics, dates and timestamps",
                ));
            }
            _ => {
                return Err(windowing_error(
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column",
                ));
            }
        };
        let ty = if units == WindowFrameUnits::Range { order[0] } else { Type::Int8 };
        Ok(WindowFrame::new_bounds(units, self.bound(start, units, ty)?, self.bound(end, units, ty)?))
    }

    fn bound(
        &mut self,
        bound: &ast::WindowFrameBound,
        units: WindowFrameUnits,
        ty: Type,
    ) -> SqlResult<WindowFrameBound> {
        let mut offset = |expr: &Option<Box<ast::Expr>>| {
            let distance = |expr| match ty {
                Type::Numeric(_) => match self.constant(expr, ty, "a window frame")? {
                    (Value::Int(offset), _) => frame_place(&numeric::from_integer(offset)),
                    (offset @ Value::Numeric(_), _) => frame_place(&offset),
                    _ => self.integer(expr, Type::Int8, "a window frame"),
                },
                Type::Date | Type::Timestamp | Type::TimestampTz => i64::try_from(frame_distance(self.interval(expr)?))
                    .map_err(|_| SqlError::unsupported("so long a frame")),
                _ => self.integer(expr, Type::Int8, "a window frame"),
            };
            let offset = expr.as_deref().map(distance).transpose()?;
            if offset.is_some_and(|offset| offset < 0) {
                let message = "frame offset must not be negative";
                return Err(SqlError::new(SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE, message));
            }
            let unsigned = offset.map(i64::unsigned_abs);
            Ok(if units == WindowFrameUnits::Range {
                ScalarValue::Int64(offset).cast_to(&RANGE_TYPE).explained()?
            } else {
                ScalarValue::UInt64(unsigned)
            })
        };
        Ok(match bound {
            ast::WindowFrameBound::CurrentRow => WindowFrameBound::CurrentRow,
            ast::WindowFrameBound::Preceding(expr) => WindowFrameBound::Preceding(offset(expr)?),
            ast::WindowFrameBound::Following(expr) => WindowFrameBound::Following(offset(expr)?),
        })
    }

    pub fn window_function(&mut self, name: &str, args: &[&ast::Expr], window: &Window) -> SqlResult<Typed> {
        let mut positive = |expr, state| match self.integer(expr, Type::Int4, "a window function's count")? {
            count @ 1.. => Ok(lit(count)),
            _ => Err(SqlError::new(state, format!("argument of {name} must be greater than zero"))),
        };
        let (mut collation, mut declared) = (Derivation::Default, Declared::Base);
        let (function, args, ty) = match (name, args) {
            ("row_number", []) => (row_number::row_number_udwf(), Vec::new(), Type::Int8),
            ("rank", []) => (rank::rank_udwf(), Vec::new(), Type::Int8),
            ("dense_rank", []) => (rank::dense_rank_udwf(), Vec::new(), Type::Int8),
            ("percent_rank", []) => (rank::percent_rank_udwf(), Vec::new(), Type::Float8),
            ("cume_dist", []) => (cume_dist::cume_dist_udwf(), Vec::new(), Type::Float8),
            ("ntile", [tiles]) => {
                (ntile::ntile_udwf(), vec![positive(tiles, SqlState::INVALID_ARGUMENT_FOR_NTILE)?], Type::Int4)
            }
            ("nth_value", [value, nth]) => {
                let (nth, value) = (positive(nth, SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE)?, self.expr(value)?);
                (collation, declared) = (value.collation, value.declared);
                (nth_value::nth_value_udwf(), vec![value.expr, nth], value.ty)
            }
            ("first_value" | "last_value", [value]) => {
                let value = self.expr(value)?;
                (collation, declared) = (value.collation, value.declared);
                let function =
                    if name == "first_value" { nth_value::first_value_udwf } else { nth_value::last_value_udwf };
                (function(), vec![value.expr], value.ty)
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let (mut args, common) = self.value_and_default(name, value, rest.get(1).copied())?;
                let ty = common.ty;
                let offset = rest.first().map_or(Ok(1), |expr| self.integer(expr, Type::Int4, "an offset"))?;
                (collation, declared) = (common.collation, common.declared);
                args.insert(1, lit(offset));
                let function = if name == "lag" { lead_lag::lag_udwf() } else { lead_lag::lead_udwf() };
                // DataFusion takes only a constant for the default.
                if let Some(default) = args.pop_if(|last| last.as_literal().is_none() && rest.len() == 2) {
                    let mut other_row =
                        |args| self.result_of(window.call(function.clone().into(), args, None), unbounded(ty));
                    let (is_there, value) = (other_row(vec![lit(true), lit(offset)]), other_row(args));
                    let expr = when(is_there.expr.is_null(), default).otherwise(value.expr).explained()?;
                    return Ok(Typed { expr, collation, declared, ..value });
                }
                (function, args, ty)
            }
            _ => {
                let args = args.iter().map(|arg| self.expr(arg)).collect::<SqlResult<Vec<_>>>()?;
                return Err(no_such_function(name, &args));
            }
        };
        let mut result = self.result_of(window.call(function.into(), args, None), unbounded(ty));
        if matches!(name, "row_number" | "rank" | "dense_rank" | "ntile") {
            result.expr = cast(result.expr, DataType::Int64);
        }
        Ok(Typed { collation, declared, ..result })
    }

    /// The arguments of `lag` or `lead` in one type, and a value of that. A quoted default takes the value's domain, and so its precision.
    fn value_and_default(
        &mut self,
        name: &str,
        value: &ast::Expr,
        default: Option<&ast::Expr>,
    ) -> SqlResult<(Vec<Expr>, Typed)> {
        let Some(literal) = default.filter(|it| self.is_untyped(it) && !self.is_untyped(value)) else {
            let alike = self.alike(&Vec::from_iter([value].into_iter().chain(default)), name)?;
            let common = Typed {
                expr: alike.exprs[0].clone(),
                ty: alike.ty,
                collation: alike.collation,
                declared: alike.declared,
            };
            return Ok((alike.exprs, common));
        };
        let mut value = self.expr(value)?;
        value.collation = Derivation::common([(Some(value.ty), &value.collation), (None, &Derivation::Default)])?;
        let default = self.expr_or(literal, value.ty)?;
        // A parameter would have only the base type once the statement runs.
        let is_parameter = walk::visit_expressions(literal, break_at_parameter).is_break();
        if value.declared == Declared::Base
            || !is_parameter && default.expr.as_literal().is_some_and(ScalarValue::is_null)
        {
            return Ok((vec![value.expr.clone(), default.expr], value));
        }
        let has_precision =
            |ty| matches!(ty, Type::Timestamp | Type::TimestampTz | Type::Time | Type::Interval | Type::Array(_));
        let is_unknown = has_precision(value.ty)
            || matches!(value.ty, Type::Varchar(Some(_)) | Type::Char(_))
            || is_parameter
            || self.may_be_constrained(value.declared)?;
        refuse(is_unknown, format_args!("a quoted default or a parameter in {name} of this domain"))?;
        Ok((vec![value.expr.clone(), self.cast(default, value.ty)?], value))
    }

    /// Whether a value of this type may have to pass a check, or be cut, beyond what its [`Type`] says.
    fn may_be_constrained(&self, declared: Declared) -> SqlResult<bool> {
        let Declared::Domain(oid) = declared else { return Ok(true) };
        let frame = Frame::brief(self.view.clone(), self.context.interrupt.clone());
        let context = &Context { frame, ..self.context.clone() };
        Ok(!context.runtime.planner.column_types().domain(oid, context)?.conditions.is_empty())
    }

    fn integer(&mut self, expr: &ast::Expr, ty: Type, clause: &'static str) -> SqlResult<i64> {
        match self.constant(expr, ty, clause)? {
            (Value::Int(value), _) => Ok(value),
            (Value::Null, _) if self.parameters.len() < self.parameter_types.len() => Ok(1),
            _ => Err(SqlError::unsupported(format_args!("anything but an integer in {clause}"))),
        }
    }
}

fn has_range_offset(frame: &ast::WindowFrame) -> bool {
    use ast::WindowFrameBound::{Following, Preceding};
    let mut bounds = [&frame.start_bound].into_iter().chain(&frame.end_bound);
    frame.units == ast::WindowFrameUnits::Range
        && bounds.any(|it| matches!(it, Preceding(Some(_)) | Following(Some(_))))
}

pub fn misplaced(clause: &str) -> SqlError {
    windowing_error(format!("window functions are not allowed in {clause}"))
}

fn break_at_parameter(expr: &ast::Expr) -> ControlFlow<()> {
    match expr {
        ast::Expr::Value(literal) if matches!(literal.value, ast::Value::Placeholder(_)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    }
}
