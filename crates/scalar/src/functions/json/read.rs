//! Finding the parts of a document.

use freshet_types::Type::{self, Bool, Float4, Float8, Int2, Int4, Int8, Json, Jsonb as JSONB, Text};
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::cast::{Coercion, cast};
use freshet_value::jsonb::{Jsonb, items_of, members_of, quoted, string_of};

use crate::functions::polymorphic::Slot::{ArrayOf, Is};
use crate::functions::polymorphic::{BOOL, Polymorphic, TEXT, TEXTS, function};
use crate::functions::{Arguments, Function, NUMERIC, immutable, list, text};

/// Each step reads the rest of the document again.
const PATH_STEPS_MAX: usize = 200;

pub static FIXED: &[Function] = &[
    immutable("->", &[JSONB, Text], JSONB, part),
    immutable("->", &[JSONB, Int4], JSONB, part),
    immutable("->>", &[JSONB, Text], Text, part),
    immutable("->>", &[JSONB, Int4], Text, part),
    immutable("->", &[Json, Text], Json, part),
    immutable("->", &[Json, Int4], Json, part),
    immutable("->>", &[Json, Text], Text, part),
    immutable("->>", &[Json, Int4], Text, part),
    immutable("@>", &[JSONB, JSONB], Bool, |a| Ok(Value::Bool(a.jsonb(0)?.contains(&a.jsonb(1)?)))),
    immutable("<@", &[JSONB, JSONB], Bool, |a| Ok(Value::Bool(a.jsonb(1)?.contains(&a.jsonb(0)?)))),
    immutable("?", &[JSONB, Text], Bool, |a| Ok(Value::Bool(has(&a.jsonb(0)?, a.text(1)?)))),
    immutable("jsonb_exists", &[JSONB, Text], Bool, |a| Ok(Value::Bool(has(&a.jsonb(0)?, a.text(1)?)))),
    immutable("json_typeof", &[Json], Text, |a| text(kind(a.text(0)?))),
    immutable("jsonb_typeof", &[JSONB], Text, |a| text(kind(a.text(0)?))),
    immutable("json_array_length", &[Json], Int4, |a| Ok(Value::Int(items(a)?.len() as i64))),
    immutable("jsonb_array_length", &[JSONB], Int4, |a| Ok(Value::Int(items(a)?.len() as i64))),
    immutable("jsonb to bool", &[JSONB], Bool, scalar),
    immutable("jsonb to int2", &[JSONB], Int2, scalar),
    immutable("jsonb to int4", &[JSONB], Int4, scalar),
    immutable("jsonb to int8", &[JSONB], Int8, scalar),
    immutable("jsonb to float4", &[JSONB], Float4, scalar),
    immutable("jsonb to float8", &[JSONB], Float8, scalar),
    immutable("jsonb to numeric", &[JSONB], NUMERIC, scalar),
];

pub static FUNCTIONS: &[Polymorphic] = &[
    function("#>", &[Is(JSONB), TEXTS], Is(JSONB), at_array),
    function("#>", &[Is(Json), TEXTS], Is(Json), at_array),
    function("#>>", &[Is(JSONB), TEXTS], TEXT, at_array),
    function("#>>", &[Is(Json), TEXTS], TEXT, at_array),
    function("json_extract_path", &[Is(Json), TEXT], Is(Json), at_arguments).variadic(),
    function("jsonb_extract_path", &[Is(JSONB), TEXT], Is(JSONB), at_arguments).variadic(),
    function("json_extract_path_text", &[Is(Json), TEXT], TEXT, at_arguments).variadic(),
    function("jsonb_extract_path_text", &[Is(JSONB), TEXT], TEXT, at_arguments).variadic(),
    function("?|", &[Is(JSONB), TEXTS], BOOL, |a| Ok(Value::Bool(has_each(a)?.contains(&true)))),
    function("?&", &[Is(JSONB), TEXTS], BOOL, |a| Ok(Value::Bool(!has_each(a)?.contains(&false)))),
    function("items of", &[Is(JSONB)], ArrayOf(JSONB), |a| parts(items(a)?, JSONB)),
    function("items of", &[Is(Json)], ArrayOf(Json), |a| parts(items(a)?, Json)),
    function("item texts of", &[Is(JSONB)], TEXTS, |a| parts(items(a)?, Text)),
    function("item texts of", &[Is(Json)], TEXTS, |a| parts(items(a)?, Text)),
    function("keys of", &[Is(JSONB)], TEXTS, keys),
    function("keys of", &[Is(Json)], TEXTS, keys),
    function("members of", &[Is(JSONB)], ArrayOf(JSONB), |a| member_values(a, JSONB)),
    function("members of", &[Is(Json)], ArrayOf(Json), |a| member_values(a, Json)),
    function("member texts of", &[Is(JSONB)], TEXTS, |a| member_values(a, Text)),
    function("member texts of", &[Is(Json)], TEXTS, |a| member_values(a, Text)),
    function("json field", &[Is(JSONB), TEXT], Is(JSONB), field),
    function("json field", &[Is(Json), TEXT], Is(Json), field),
    function("record of", &[Is(JSONB)], ArrayOf(JSONB), record).taking_nulls(),
    function("record of", &[Is(Json)], ArrayOf(Json), record).taking_nulls(),
    function("records of", &[Is(JSONB)], ArrayOf(JSONB), records),
    function("records of", &[Is(Json)], ArrayOf(Json), records),
];

fn kind(document: &str) -> &'static str {
    match document.trim_ascii_start().bytes().next() {
        Some(b'{') => "object",
        Some(b'[') => "array",
        Some(b'"') => "string",
        Some(b't' | b'f') => "boolean",
        Some(b'n') => "null",
        _ => "number",
    }
}

fn expect<'a>(document: &'a str, wanted: &str) -> SqlResult<&'a str> {
    let message = || format!("expected a JSON {wanted}, and found a JSON {}", kind(document));
    Some(document)
        .filter(|it| kind(it) == wanted)
        .ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message()).certain())
}

fn items(a: Arguments<'_>) -> SqlResult<Vec<&str>> {
    items_of(expect(a.text(0)?, "array")?)
}

/// As text, a string loses its quotes and a null is NULL.
fn as_type(part: Option<&str>, ty: Type) -> SqlResult<Value> {
    match part.map(|part| (part, kind(part))) {
        None => Ok(Value::Null),
        Some((_, "null")) if ty == Text => Ok(Value::Null),
        Some((string, "string")) if ty == Text => text(string_of(string)?),
        Some((part, _)) => text(part.trim_ascii()),
    }
}

fn parts<'a>(parts: impl IntoIterator<Item = &'a str>, ty: Type) -> SqlResult<Value> {
    list(parts.into_iter().map(|part| as_type(Some(part), ty)))
}

fn keys(a: Arguments<'_>) -> SqlResult<Value> {
    list(members_of(expect(a.text(0)?, "object")?)?.into_iter().map(|(key, _)| text(key)))
}

fn member_values(a: Arguments<'_>, ty: Type) -> SqlResult<Value> {
    parts(members_of(expect(a.text(0)?, "object")?)?.into_iter().map(|(_, value)| value), ty)
}

/// There is always one, even of NULL.
fn record(a: Arguments<'_>) -> SqlResult<Value> {
    list([if a.values[0].is_null() { Ok(Value::Null) } else { text(expect(a.text(0)?, "object")?) }])
}

fn records(a: Arguments<'_>) -> SqlResult<Value> {
    list(items(a)?.into_iter().map(|item| text(expect(item, "object")?)))
}

/// In a record, a null is NULL, and a string is written anew.
fn field(a: Arguments<'_>) -> SqlResult<Value> {
    match member(a.text(0)?, a.text(1)?)? {
        Some(string) if kind(string) == "string" => text(quoted(&string_of(string)?)),
        value => as_type(value.filter(|value| kind(value) != "null"), a.returns),
    }
}

/// Of a key that a `json` has twice, the last counts.
fn member<'a>(document: &'a str, name: &str) -> SqlResult<Option<&'a str>> {
    let members = if kind(document) == "object" { members_of(document)? } else { Vec::new() };
    Ok(members.into_iter().rfind(|(key, _)| key == name).map(|(_, value)| value))
}

/// A negative index counts from the end.
fn item(document: &str, index: i64) -> SqlResult<Option<&str>> {
    let items = if kind(document) == "array" { items_of(document)? } else { Vec::new() };
    Ok(items.get((if index < 0 { index + items.len() as i64 } else { index }) as usize).copied())
}

fn part(a: Arguments<'_>) -> SqlResult<Value> {
    let document = a.text(0)?;
    let part = match a.values[1] {
        // PostgreSQL keeps a lone scalar as an array of one.
        Value::Int(0 | -1) if a.types[0] == JSONB && !matches!(kind(document), "array" | "object") => Some(document),
        Value::Int(index) => item(document, index)?,
        _ => member(document, a.text(1)?)?,
    };
    as_type(part, a.returns)
}

pub fn index_in_path(step: &str) -> Option<i64> {
    // White space as C's `strtol` has it, with the vertical tab.
    step.trim_start_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']).parse::<i32>().ok().map(i64::from)
}

fn at<'a>(a: Arguments<'a>, path: impl Iterator<Item = Field<'a>>) -> SqlResult<Value> {
    let mut part = Some(a.text(0)?);
    for (depth, step) in path.enumerate() {
        let (Some(document), Field::Text(step)) = (part, step) else { return Ok(Value::Null) };
        if depth > PATH_STEPS_MAX {
            let message = format!("a path leads more than {PATH_STEPS_MAX} deep into a document");
            return Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message));
        }
        let step = String::from_utf8_lossy(step);
        part = match index_in_path(&step) {
            Some(index) if kind(document) == "array" => item(document, index)?,
            _ => member(document, &step)?,
        };
    }
    as_type(part, a.returns)
}

fn at_array(a: Arguments<'_>) -> SqlResult<Value> {
    let path = a.array(1)?.elements;
    if path.is_empty() && a.text(0)? != a.text(0)?.trim_ascii() {
        return Err(SqlError::unsupported("an empty path into a json that has spaces around it"));
    }
    at(a, path.into_iter())
}

fn at_arguments(a: Arguments<'_>) -> SqlResult<Value> {
    at(a, a.values[1..].iter().map(Field::from))
}

fn has(document: &Jsonb, name: &str) -> bool {
    document.member(name).is_some() || document.contains(&Jsonb::String(name.to_owned()))
}

fn has_each(a: Arguments<'_>) -> SqlResult<Vec<bool>> {
    let document = a.jsonb(0)?;
    Ok(a.texts(1)?.into_iter().flatten().map(|name| has(&document, name)).collect())
}

fn scalar(a: Arguments<'_>) -> SqlResult<Value> {
    match (a.jsonb(0)?, a.returns) {
        (Jsonb::Null, _) if a.context.locale.conventions.major_version >= 18 => Ok(Value::Null),
        (Jsonb::Bool(truth), Bool) => Ok(Value::Bool(truth)),
        (Jsonb::Number(number), ty) if ty != Bool => cast(number, NUMERIC, ty, Coercion::Explicit, &a.context.locale),
        _ => {
            let message = format!("cannot cast jsonb {} to this type", kind(a.text(0)?));
            Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
                .certain()
                .with_hint("Take it as text with ->>, and cast that."))
        }
    }
}
