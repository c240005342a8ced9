//! Makes a value fit a variable, a field or a result: its type, then its limit, then its domain.

use freshet_context::Context;
use freshet_types::row::Field;
use freshet_types::{Declared, Interval, Limit, SqlError, SqlResult, Type, Value};
use freshet_value::array::Array;
use freshet_value::cast::{Coercion, can_cast, cannot_cast, cast, output};
use freshet_value::format::{parse_text, type_oid, with_modifier};
use freshet_value::locale::Locale;
use freshet_value::typing::{element_type, unbounded};

use super::descriptor::Descriptor;
use super::domains::Domains;
use super::immutable::{converts_alike_everywhere, depends_on_session};
use super::object_names::with_names;
use crate::Function;

const MICROS_PER_SECOND: i64 = 1_000_000;

/// Turns a value of one type into one of another, within a function that has these `domains`.
pub fn assign(
    value: Value,
    from: &Descriptor,
    to: &Descriptor,
    domains: &Domains,
    context: &Context,
) -> SqlResult<Value> {
    if context.frame.is_for_index() && from.ty != to.ty && !converts_alike_everywhere(from.ty, to.ty) {
        return Err(depends_on_session());
    }
    // An interval's fields decide how the source reads a bare number: as `interval day`, '3' is three days.
    if to.ty == Type::Interval
        && matches!(&value, Value::Text(text) if !text.trim_end().ends_with(char::is_alphabetic))
        && modifier_of(to, domains, context)?.is_some()
    {
        return Err(
            SqlError::unsupported("assigning this text to an interval that has fields").with_hint("Give it a unit.")
        );
    }
    let (given, value) = with_names(value, from.ty, to.ty, context)?;
    let mut value = convert(value, given, to.ty, &context.locale)?;
    if to.facts.limit != Limit::None && to.facts.limit != from.facts.limit {
        value = limited(value, to.ty, &to.facts.limit, context)?;
    }
    match to.facts.declared {
        // As in PostgreSQL, a value that is of the domain already is not checked again.
        declared if declared == from.facts.declared => {}
        Declared::Domain(oid) => {
            if !domains.have(oid)
                && let Some(modifier) = context.runtime.planner.column_types().domain(oid, context)?.modifier
            {
                value = limited(value, to.ty, &Limit::Modifier(modifier), context)?;
            }
            domains.check(oid, to, &value, context)?;
        }
        Declared::Unknown if !value.is_null() && element_type(to.ty).is_some() => {
            return Err(SqlError::unsupported("assigning to an array of a domain"));
        }
        _ => {}
    }
    Ok(value)
}

/// The modifier of a variable or a field, if it has one that its type does not hold.
fn modifier_of(of: &Descriptor, domains: &Domains, context: &Context) -> SqlResult<Option<i32>> {
    let known = context.runtime.planner.column_types();
    match (&of.facts.limit, of.facts.declared) {
        (Limit::Modifier(modifier), _) => Ok(Some(*modifier)),
        (_, Declared::Domain(oid)) if !domains.have(oid) => Ok(known.domain(oid, context)?.modifier),
        (Limit::OfColumn(column), _) => known.modifier(column, context),
        _ => Ok(None),
    }
}

/// Converts as PL/pgSQL's `exec_cast_value` does: by an assignment's cast, or else through text.
pub fn convert(value: Value, from: Type, to: Type, locale: &Locale) -> SqlResult<Value> {
    if from == to || value.is_null() {
        return Ok(value);
    }
    locale.overrides.check_cast(from, to, Coercion::Assignment)?;
    match (from, to) {
        // The wanted type may not know that its values hold times, so those are printed for the session.
        (Type::Opaque(_), Type::Opaque(_)) if type_oid(from) == type_oid(to) => {
            output(&value, from, locale).map(Value::Text)
        }
        _ if can_cast(from, to, Coercion::Assignment) => cast(value, from, to, Coercion::Assignment, locale),
        _ if !can_cast(Type::Text, to, Coercion::Explicit) => Err(cannot_cast(from, to)),
        _ => cast(
            parse_text(&output(&value, from, locale)?, to, locale)?,
            unbounded(to),
            to,
            Coercion::Assignment,
            locale,
        ),
    }
}

/// Cuts or rounds a value of the type `ty`.
pub fn limited(value: Value, ty: Type, limit: &Limit, context: &Context) -> SqlResult<Value> {
    let call = |name, types: &[Option<Type>], values: &[Value]| Function::resolve(name, types)?.call(values, context);
    match (limit, &value) {
        (Limit::None, _) | (_, Value::Null) => Ok(value),
        // No modifier changes these, so the catalog is not asked.
        (_, Value::Timestamp(micros) | Value::Int(micros)) if micros % MICROS_PER_SECOND == 0 => Ok(value),
        (Limit::OfColumn(column), _) => match context.runtime.planner.column_types().modifier(column, context)? {
            Some(modifier) => limited(value, ty, &Limit::Modifier(modifier), context),
            None => Ok(value),
        },
        _ if let Some(element) = element_type(ty) => {
            let Array { dimensions, elements } = Array::decode(&value)?;
            let values = elements.iter().map(|it| limited(it.to_value()?, element, limit, context));
            let values = values.collect::<SqlResult<Vec<_>>>()?;
            Array { dimensions, elements: values.iter().map(Field::from).collect() }.to_value()
        }
        (Limit::Name, _) => call("name", &[Some(Type::Text)], &[value]),
        (Limit::Char, _) => call("\"char\"", &[Some(Type::Text)], &[value]),
        (&Limit::Modifier(modifier), Value::Interval(interval)) => {
            Ok(Value::Interval(fitted_interval(*interval, modifier)))
        }
        (&Limit::Modifier(modifier), _) => match ty {
            Type::Timestamp | Type::TimestampTz | Type::Time => {
                call("with precision", &[Some(ty), Some(Type::Int4)], &[value, Value::Int(modifier.into())])
            }
            _ => convert(value, ty, with_modifier(ty, modifier), &context.locale),
        },
    }
}

/// See PostgreSQL's `AdjustIntervalForTypmod`.
fn fitted_interval(interval: Interval, modifier: i32) -> Interval {
    // The upper half has a bit for each field, and the lower half is the precision.
    let [month, day, hour, minute, second] = [1, 3, 10, 11, 12].map(|bit| modifier >> 16 & 1 << bit != 0);
    let cut = |micros: i64, unit: i64| Interval { micros: micros / unit * unit, ..interval };
    match () {
        () if !interval.is_finite() => interval,
        () if second => {
            let unit = 10_i64.pow(6_u32.saturating_sub(modifier as u32 & 0xffff));
            cut(interval.micros.saturating_add(interval.micros.signum() * (unit / 2)), unit)
        }
        () if minute => cut(interval.micros, 60 * MICROS_PER_SECOND),
        () if hour => cut(interval.micros, 3600 * MICROS_PER_SECOND),
        () if day => Interval { micros: 0, ..interval },
        () => Interval { months: if month { interval.months } else { interval.months / 12 * 12 }, days: 0, micros: 0 },
    }
}
