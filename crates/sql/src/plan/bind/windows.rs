//! Window functions.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem::{replace, take};

use freshet_types::{Declared, SqlError, SqlResult, Type, Value};
use freshet_value::cast::Coercion;
use freshet_value::interval::negate;
use freshet_value::numeric::NUMERIC;
use freshet_value::typing::unbounded;
use sqlparser::ast::{self, NamedWindowExpr, WindowFrameBound, WindowFrameUnits, WindowType};

use super::QueryBinder;
use crate::namespace::PG_CATALOG;
use crate::plan::clauses::{frame_bounds, plain_arguments, window_of};
use crate::plan::order::SortKey;
use crate::plan::refuse;
use crate::plan::tree::{Distance, Over, Ranking, Slot, Window, WindowFunction};
use crate::plan::walk::is_same;
use crate::scalar::{Expr, Purpose, Typed, check_overloads, frame_distance, frame_place, identifier, name_in_schema};

/// The most calls in one SELECT, and the most definitions. One that builds on another is looked up recursively.
pub(super) const WINDOWS_MAX: usize = 48;

impl QueryBinder<'_> {
    /// Binds a call that has an OVER.
    pub(super) fn window(&mut self, call: &ast::Function, over: &WindowType) -> SqlResult<Typed> {
        let level = self.level();
        refuse(&[(!level.takes_aggregates || replace(&mut level.bars_windows, true), "a window function here")])?;
        refuse(&[(level.windows.len() >= WINDOWS_MAX, "so many windows here")])?;
        let typed_before = self.parameters.iter().flatten().count();
        let over = self.over(over)?;
        // PostgreSQL reads a window's definition last, and so does a report.
        refuse(&[(self.parameters.iter().flatten().count() > typed_before, "typing a parameter in a window here")])?;
        let result = match super::aggregates::name_of(call) {
            Some(name) => self.aggregate(name, call, Some(&over))?,
            None => {
                let (function, like) = self.window_function(call)?;
                let slot = self.new_slot(Slot::Aggregate);
                self.level().windows.push(Window { function, over, subqueries: Vec::new(), slot });
                Typed { expr: Expr::Column(slot), ty: like.ty.map(unbounded), number: None, ..like }
            }
        };
        self.level().bars_windows = false;
        Ok(result)
    }

    fn over(&mut self, over: &WindowType) -> SqlResult<Over> {
        let (spec, used) = window_of(over, &self.level().named_windows)?;
        self.level().used_windows.extend(used.cloned());
        let key = |key| self.expr(key).and_then(|value| self.key(value, Purpose::Equality));
        let partition = spec.partition_by.iter().map(key).collect::<SqlResult<_>>()?;
        let mut keys: Vec<_> = spec.order_by.iter().map(|key| self.expr(&key.expr)).collect::<SqlResult<_>>()?;
        let (units, start_bound) = (WindowFrameUnits::Range, WindowFrameBound::Preceding(None));
        let frame = spec.window_frame.unwrap_or(ast::WindowFrame { units, start_bound, end_bound: None });
        refuse(&[(frame.units == WindowFrameUnits::Groups && keys.is_empty(), "GROUPS with no order")])?;
        let is_descending = spec.order_by.first().is_some_and(|key| key.options.sort == Some(ast::OrderBySort::Desc));
        let (mut units, mut steps) = (frame.units, Vec::new());
        let [start, end] = frame_bounds(&frame)?.map(|bound| match bound {
            WindowFrameBound::Preceding(None) | WindowFrameBound::Following(None) => Ok(None),
            WindowFrameBound::CurrentRow => Ok(Some(Distance { count: Expr::Constant(Value::Int(0)), is_back: false })),
            WindowFrameBound::Preceding(Some(count)) | WindowFrameBound::Following(Some(count)) => {
                let is_back = matches!(bound, WindowFrameBound::Preceding(_));
                if units != WindowFrameUnits::Range {
                    return self.count(count, Type::Int8).map(|count| Some(Distance { count, is_back }));
                }
                let (offset, distance) = self.range_offset(count, &keys)?;
                steps.push((offset, is_back != is_descending));
                Ok(Some(Distance { count: Expr::Constant(Value::Int(distance)), is_back }))
            }
        });
        let bounds = [start?, end?];
        if let (Some(first), Some(last)) = (steps.first(), steps.last()) {
            keys[0] = self.place_in_frame(keys[0].clone(), [first, last])?;
        } else if units == WindowFrameUnits::Range {
            units = WindowFrameUnits::Groups;
        }
        let sort_key = |(key, value)| self.convert(|scalar| SortKey::new(key, value, scalar));
        let order = spec.order_by.iter().zip(keys).map(sort_key).collect::<SqlResult<_>>()?;
        Ok(Over { partition, order, units, bounds })
    }

    /// The constant offset of a RANGE frame that has these sort keys, and how far it moves a [place](Self::place_in_frame).
    fn range_offset(&mut self, offset: &ast::Expr, keys: &[Typed]) -> SqlResult<(Value, i64)> {
        use Type::*;
        let (offset, refusal) = (self.expr(offset)?, || SqlError::unsupported("RANGE with this offset here"));
        let [key] = keys else { return Err(refusal()) };
        let ty = match (key.ty, offset.ty) {
            (Some(Int2 | Int4 | Int8), Some(Int2 | Int4 | Int8)) => Int8,
            (Some(Numeric(_)), Some(Int2 | Int4 | Int8 | Numeric(_))) => NUMERIC,
            (Some(Date | Timestamp | TimestampTz), None | Some(Interval)) => Interval,
            _ => return Err(refusal()),
        };
        let Expr::Constant(offset) = self.convert(|scalar| scalar.coerce(offset, ty, Coercion::Implicit))? else {
            return Err(refusal());
        };
        let distance = match offset {
            Value::Int(offset) => Some(offset),
            Value::Numeric(_) => Some(frame_place(&offset)?),
            Value::Interval(offset) if offset.is_finite() && offset.span() >= 0 => {
                frame_distance(offset).try_into().ok()
            }
            _ => None,
        };
        Ok((offset, distance.ok_or_else(refusal)?))
    }

    /// The key of a RANGE frame as an integer, as a report has it. Each step is an offset, and whether it is subtracted.
    fn place_in_frame(&mut self, key: Typed, steps: [&(Value, bool); 2]) -> SqlResult<Typed> {
        let mut arguments = vec![match key.ty {
            Some(Type::Int2 | Type::Int4 | Type::Int8) => return Ok(key),
            Some(Type::Date) => Typed::new(
                self.convert(|scalar| scalar.coerce(key, Type::Timestamp, Coercion::Implicit))?,
                Type::Timestamp,
            ),
            _ => key,
        }];
        for step in steps {
            if let (Value::Interval(offset), is_subtracted) = *step {
                let step = if is_subtracted { negate(offset)? } else { offset };
                arguments.push(Typed::new(Expr::Constant(Value::Interval(step)), Type::Interval));
            }
        }
        self.call("place in frame", arguments)
    }

    /// One that is no aggregate, and a value that has its result's type.
    fn window_function(&mut self, call: &ast::Function) -> SqlResult<(WindowFunction, Typed)> {
        let (name, arguments) = (name_in_schema(&call.name, PG_CATALOG).unwrap_or_default(), plain_arguments(call)?);
        refuse(&[(call.filter.is_some() || !call.within_group.is_empty(), "this call")])?;
        check_overloads(&call.name, arguments.iter().map(|_| None), &self.context.locale)?;
        let (like, one) = (|ty| Typed::new(Expr::Constant(Value::Null), ty), Expr::Constant(Value::Int(1)));
        let ranking = |ranking, ty| (WindowFunction::Ranking(ranking), like(ty));
        Ok(match (&*name, &arguments[..]) {
            ("row_number", []) => ranking(Ranking::RowNumber, Type::Int8),
            ("rank", []) => ranking(Ranking::Rank, Type::Int8),
            ("dense_rank", []) => ranking(Ranking::DenseRank, Type::Int8),
            ("percent_rank", []) => ranking(Ranking::PercentRank, Type::Float8),
            ("cume_dist", []) => ranking(Ranking::CumeDist, Type::Float8),
            ("ntile", [tiles]) => (WindowFunction::Tile(self.count(tiles, Type::Int4)?), like(Type::Int4)),
            ("last_value", [value]) => self.typed(value).map(|it| (WindowFunction::Last(it.expr.clone()), it))?,
            ("first_value", [value]) | ("nth_value", [value, _]) => {
                let value = self.typed(value)?;
                let place = arguments.get(1).map_or(Ok(one), |place| self.count(place, Type::Int4))?;
                (WindowFunction::Nth { value: value.expr.clone(), place }, value)
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                let (mut value, mut default) = (self.typed(value)?, like(Type::Bool));
                let count = rest.first().map_or(Ok(one), |count| self.count(count, Type::Int4))?;
                if let Some(given) = rest.get(1) {
                    default = self.expr(given)?;
                    refuse(&[(value.declared != Declared::Base, "a default beside a domain here")])?;
                    self.unify(&mut [&mut value, &mut default], &name)?;
                }
                let by = Distance { count, is_back: name == "lag" };
                (WindowFunction::Shifted { value: value.expr.clone(), by, default: default.expr }, value)
            }
            _ => return Err(SqlError::unsupported("this window function here")),
        })
    }

    fn typed(&mut self, expr: &ast::Expr) -> SqlResult<Typed> {
        let value = self.expr(expr)?;
        refuse(&[(value.ty.is_none(), "a window function of a literal here")]).map(|()| value)
    }

    /// A number or a parameter, as an integer of the type `ty`. A report takes nothing that varies.
    fn count(&mut self, count: &ast::Expr, ty: Type) -> SqlResult<Expr> {
        let count = self.expr(count)?;
        refuse(&[(!matches!(count.expr, Expr::Constant(_) | Expr::Parameter(_)), "a computed count here")])?;
        self.convert(|scalar| scalar.coerce(count, ty, Coercion::Implicit))
    }

    /// The calls of the query that has been bound, in the order in which they are to be computed. As in PostgreSQL, those
    /// that sort alike come together, and so agree on the order of ties, and more keys come before fewer.
    pub(super) fn take_windows(&mut self) -> SqlResult<Vec<Window>> {
        let level = self.level();
        let mut used = BTreeSet::from_iter(level.used_windows.iter().map(identifier));
        // A name that is defined twice is not found the second time.
        for ast::NamedWindowDefinition(name, definition) in level.named_windows.iter().rev() {
            let (true, NamedWindowExpr::WindowSpec(spec)) = (used.remove(&identifier(name)), definition) else {
                return Err(SqlError::unsupported("this WINDOW here"));
            };
            refuse(&[(spec.window_name.as_ref().map(identifier) == Some(identifier(name)), "this WINDOW here")])?;
            used.extend(spec.window_name.as_ref().map(identifier));
        }
        let windows = take(&mut level.windows);
        let turn = |Window { over, .. }: &Window| {
            let first_alike = windows.iter().position(|other| sort_alike(over, &other.over));
            (Reverse(over.partition.len() + over.order.len()), first_alike)
        };
        let mut in_turn = windows.clone();
        in_turn.sort_by_cached_key(turn);
        Ok(in_turn)
    }
}

fn sort_alike(left: &Over, right: &Over) -> bool {
    let is_alike = |(left, right): (&SortKey, &SortKey)| {
        is_same(&left.value, &right.value)
            && (left.descending, left.nulls_first) == (right.descending, right.nulls_first)
    };
    (left.partition.len(), left.order.len()) == (right.partition.len(), right.order.len())
        && left.partition.iter().zip(&right.partition).all(|(left, right)| is_same(left, right))
        && left.order.iter().zip(&right.order).all(is_alike)
}
