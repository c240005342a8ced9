//! Assignments to and from `regclass` and its kin, which are held as oids and are written as names.
//!
//! Each conversion looks a name up in the catalog, as a cast within a query does. So it makes a report of its statement.

use freshet_context::Context;
use freshet_types::{SqlError, SqlResult, Type, Value};
use freshet_value::array::Array;
use freshet_value::format::oid::{OID, kind_name, named_kind, needs_names};
use freshet_value::typing::{element_type, is_integer, is_string};

use crate::Function;

/// A value as its name, or an array as their names, with the type of that. Any other value is left as it is.
pub fn as_names(value: Value, ty: Type, context: &Context) -> SqlResult<(Type, Value)> {
    if named_kind(ty).is_none() {
        return Ok((ty, value));
    }
    Ok((text_like(ty), look_up("name of oid", OID, value, ty, context)?))
}

/// Does the part of an assignment that needs the catalog. Returns the value with the type that it then has.
pub fn with_names(value: Value, from: Type, to: Type, context: &Context) -> SqlResult<(Type, Value)> {
    let (given, wanted) = (element_type(from).unwrap_or(from), element_type(to).unwrap_or(to));
    let is_number = |ty| ty == OID || is_integer(ty) && ty != Type::Int2;
    match (named_kind(from), named_kind(to)) {
        _ if from == to || value.is_null() => Ok((from, value)),
        (None, None) => Ok((from, value)),
        (Some(_), None) if is_number(wanted) => Ok((from, value)),
        (Some(_), None) => as_names(value, from, context),
        (None, Some(_)) if is_number(given) => Ok((from, value)),
        (None, Some(_)) if is_string(given) && element_type(from).is_some() == element_type(to).is_some() => {
            Ok((to, look_up("oid of name", Type::Text, value, to, context)?))
        }
        (_, Some(kind)) => Err(needs_names(kind)),
    }
}

fn text_like(ty: Type) -> Type {
    if element_type(ty).is_some() { Type::array_of(Type::Text) } else { Type::Text }
}

/// Calls one of the catalog's casts for a value, or for each element of an array. `named` is the type on its side of oids.
fn look_up(cast: &str, takes: Type, value: Value, named: Type, context: &Context) -> SqlResult<Value> {
    let calls = context.frame.calls.as_ref().ok_or_else(|| SqlError::unsupported("looking a name up here"))?;
    context.frame.check_may_be_long()?;
    let (cast, context) =
        (Function::resolve(cast, &[Some(takes), Some(Type::Text)])?, context.with_catalog(calls.view.clone()));
    let kind = Value::Text(kind_name(named_kind(named).expect("the caller has checked the type")).to_owned());
    let call = |value| cast.call(&[value, kind.clone()], &context);
    if element_type(named).is_some() && !value.is_null() { Array::decode(&value)?.map(call) } else { call(value) }
}
