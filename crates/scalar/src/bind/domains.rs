//! A quoted literal or a parameter that meets an array of a domain, or a domain in a polymorphic call, takes that type.
//! So it gets the domain's precision and constraints, which a query here does not know.

use freshet_types::{Declared, SqlError, SqlResult, Type, Value};
use freshet_value::typing::element_type;

use super::Typed;
use crate::Expr;
use crate::routines::{is_polymorphic, is_polymorphic_array};

/// Whether a domain over it, or over its element, may round or pad.
pub(super) fn may_be_fitted(ty: Type) -> bool {
    use Type::{Char, Interval, Numeric, Time, Timestamp, TimestampTz};
    matches!(element_type(ty).unwrap_or(ty), Numeric(_) | Char(_) | Timestamp | TimestampTz | Time | Interval)
}

/// Whether its type is open, and it may have something to round.
pub(super) fn is_open_with_values(value: &Typed) -> bool {
    match &value.expr {
        Expr::Constant(Value::Null) => false,
        Expr::Constant(Value::Text(text)) if text == "{}" => false,
        _ => value.ty.is_none(),
    }
}

pub(super) fn fitted_literal() -> SqlError {
    SqlError::unsupported("a quoted literal or a parameter that takes the type of a domain").with_hint("Cast it.")
}

/// For a literal that is to have this type.
pub fn check_literal_of(ty: Type, declared: Declared) -> SqlResult<()> {
    let is_fitted = declared == Declared::Unknown && element_type(ty).is_some() && may_be_fitted(ty);
    if is_fitted { Err(fitted_literal()) } else { Ok(()) }
}

/// For values that are to have one type.
pub(super) fn check_literals_among<'v>(values: impl Iterator<Item = &'v Typed> + Clone) -> SqlResult<()> {
    if !values.clone().any(is_open_with_values) {
        return Ok(());
    }
    values.filter_map(|it| Some((it.ty?, it.declared))).try_for_each(|(ty, declared)| check_literal_of(ty, declared))
}

/// For the arguments of one of the source's functions, each with the oid of its parameter's type.
pub(super) fn check_polymorphic_literals<'v>(all: impl Iterator<Item = (u32, &'v Typed)> + Clone) -> SqlResult<()> {
    let mut polymorphic = all.filter(|&(oid, _)| is_polymorphic(oid));
    let is_limited = |(oid, value): (u32, &Typed)| match value.declared {
        Declared::Base => false,
        // A domain over an array gives way to its base type there.
        Declared::Domain(_) => !is_polymorphic_array(oid),
        Declared::Unknown | Declared::Name | Declared::Char => true,
    };
    let has_literal = polymorphic.clone().any(|(_, value)| is_open_with_values(value));
    if has_literal && polymorphic.any(is_limited) { Err(fitted_literal()) } else { Ok(()) }
}
