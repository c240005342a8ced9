//! The functions and operators of [JSON paths](freshet_value::known::json_path), and the plain forms of
//! `JSON_EXISTS`, `JSON_QUERY` and `JSON_VALUE`.

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::jsonb::Jsonb;
use freshet_value::known::json_path::{Outcome, Path};
use freshet_value::known::{JSONPATH, in_known_order};

use crate::functions::polymorphic::Slot::{self, ArrayOf, Is, Opaque};
use crate::functions::polymorphic::{BOOL, Polymorphic, TEXT, function};
use crate::functions::{Arguments, list, text};

const JSONB: Slot = Is(Type::Jsonb);
const PLAIN: &[Slot] = &[JSONB, Opaque(JSONPATH)];
/// Also the variables, and whether to be silent about errors.
const FULL: &[Slot] = &[JSONB, Opaque(JSONPATH), JSONB, BOOL];

pub(in crate::functions) static FUNCTIONS: &[Polymorphic] = &[
    function("@?", PLAIN, BOOL, exists),
    function("@@", PLAIN, BOOL, matches),
    function("jsonb_path_exists", FULL, BOOL, exists).optional(2),
    function("jsonb_path_match", FULL, BOOL, matches).optional(2),
    function("jsonb_path_query_array", FULL, JSONB, |a| a.jsonb_value(Jsonb::Array(outcome(a, false)?.items)))
        .optional(2),
    function("jsonb_path_query_first", FULL, JSONB, |a| {
        Ok(outcome(a, false)?.items.first().map_or(Value::Null, Jsonb::to_value))
    })
    .optional(2),
    function("items at path", FULL, ArrayOf(Type::Jsonb), |a| {
        list(outcome(a, false)?.items.iter().map(|it| Ok(it.to_value())))
    })
    .optional(2),
    function("json_exists", PLAIN, BOOL, |a| Ok(Value::Bool(exists(a)? == Value::Bool(true)))),
    function("json_query", PLAIN, JSONB, |a| Ok(only_item(a)?.map_or(Value::Null, |item| item.to_value()))),
    function("json_value", PLAIN, TEXT, |a| match only_item(a)? {
        Some(Jsonb::String(string)) => text(string),
        Some(Jsonb::Bool(truth)) => text(if truth { "t" } else { "f" }),
        Some(number @ Jsonb::Number(_)) => Ok(number.to_value()),
        _ => Ok(Value::Null),
    }),
];

/// Fails on an error in the data, unless the call is silent. Those that have no argument for that always are.
fn outcome(a: Arguments<'_>, wants_one: bool) -> SqlResult<Outcome> {
    let is_function = a.name.contains("path");
    let variables = if a.values.len() > 2 { a.jsonb(2)? } else { Jsonb::Object(Vec::new()) };
    if !matches!(variables, Jsonb::Object(_)) {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object"));
    }
    let document = Jsonb::parse(in_known_order(a.text(0)?, &a.context.locale)?)?;
    match Path::parse(a.text(1)?)?.evaluate(&document, &variables, wants_one, &|| a.context.interrupt.check())? {
        Outcome { error: Some(error), .. } if is_function && a.values.get(3) != Some(&Value::Bool(true)) => Err(error),
        outcome => Ok(outcome),
    }
}

fn exists(a: Arguments<'_>) -> SqlResult<Value> {
    let Outcome { items, error } = outcome(a, true)?;
    Ok(if error.is_some() { Value::Null } else { Value::Bool(!items.is_empty()) })
}

fn matches(a: Arguments<'_>) -> SqlResult<Value> {
    match outcome(a, false)?.items[..] {
        [Jsonb::Bool(truth)] => Ok(Value::Bool(truth)),
        [Jsonb::Null] => Ok(Value::Null),
        _ if a.name == "@@" || a.values.get(3) == Some(&Value::Bool(true)) => Ok(Value::Null),
        _ => Err(SqlError::new(SqlState::SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected")),
    }
}

fn only_item(a: Arguments<'_>) -> SqlResult<Option<Jsonb>> {
    let Outcome { mut items, error } = outcome(a, false)?;
    Ok(items.pop().filter(|_| items.is_empty() && error.is_none()))
}
