//! Making documents of SQL values. A `json` keeps its spaces, so each function here has the very ones of PostgreSQL's.

use freshet_types::Type::{self, Json, Jsonb as JSONB};
use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::array::{Array, Dimension};
use freshet_value::cast::{Coercion, output};
use freshet_value::composite::{field_texts, field_value, fields_of};
use freshet_value::error::check_length;
use freshet_value::format::catalog_name;
use freshet_value::format::oid::vector_element;
use freshet_value::jsonb::{Jsonb, quoted};
use freshet_value::known::Known;
use freshet_value::known::hstore::Hstore;
use freshet_value::locale::Locale;
use freshet_value::typing::{Category, category, opaque};

use crate::functions::polymorphic::Slot::{self, Any, ArrayOf, Is};
use crate::functions::polymorphic::{BOOL, Polymorphic, TEXT, TEXTS, function};
use crate::functions::{Arguments, text};

pub static FUNCTIONS: &[Polymorphic] = &[
    function("to_json", &[Any], Is(Json), |a| finish(a, argument(a, 0)?)),
    function("to_jsonb", &[Any], Is(JSONB), |a| finish(a, argument(a, 0)?)),
    function("array_to_json", &[Slot::Array], Is(Json), |a| finish(a, argument(a, 0)?)),
    function("json_build_array", &[Any], Is(Json), array).optional(1).variadic().taking_nulls(),
    function("jsonb_build_array", &[Any], Is(JSONB), array).optional(1).variadic().taking_nulls(),
    function("json_build_object", &[Any], Is(Json), object).optional(1).variadic().taking_nulls(),
    function("jsonb_build_object", &[Any], Is(JSONB), object).optional(1).variadic().taking_nulls(),
    // Names and values in turn.
    function("row as json", &[Any], Is(Json), |a| finish(a, format!("{{{}}}", members(a, ":", ",")?)))
        .variadic()
        .taking_nulls(),
    function("json of no row", &[BOOL], Is(Json), |_| {
        Err(SqlError::unsupported("a whole row of NULLs beside an outer join").with_hint("Name its columns."))
    }),
    // The aggregates collect items or members. The second argument says whether each item begins a line.
    function("json member", &[Any, Any], TEXT, |a| text(members(a, " : ", "")?)).taking_nulls(),
    function("collected json_agg", &[ArrayOf(Json), BOOL], Is(Json), collected_items),
    function("collected jsonb_agg", &[ArrayOf(Json), BOOL], Is(JSONB), collected_items),
    function("collected json_object_agg", &[TEXTS], Is(Json), collected_members),
    function("collected jsonb_object_agg", &[TEXTS], Is(JSONB), collected_members),
];

fn finish(a: Arguments<'_>, json: String) -> SqlResult<Value> {
    check_length(json.len())?;
    if a.returns == JSONB { a.jsonb_value(Jsonb::parse(&json)?) } else { text(json) }
}

fn argument(a: Arguments<'_>, index: usize) -> SqlResult<String> {
    json_of(&a.values[index], a.types[index], &a.context.locale)
}

fn json_of(value: &Value, ty: Type, locale: &Locale) -> SqlResult<String> {
    let printed = match (value, ty) {
        (Value::Null, _) => return Ok("null".to_owned()),
        (Value::Bool(truth), _) => return Ok(truth.to_string()),
        (_, Type::Array(element)) => {
            let array = Array::decode(value)?;
            return nested(&array.dimensions, &array.elements, *element, locale);
        }
        (Value::Text(text), Type::Opaque(_)) => return opaque_as_json(text, ty, locale),
        // PostgreSQL's `json_categorize_type` looks for a cast of any type that is not built in.
        (_, Type::Enum(_) | Type::Citext(_)) => {
            locale.overrides.check_cast(ty, Json, Coercion::Explicit).and_then(|()| output(value, ty, locale))?
        }
        _ => output(value, ty, locale)?,
    };
    Ok(match ty {
        Json | JSONB => printed,
        _ if category(ty) == Some(Category::Number) && printed.ends_with(|last: char| last.is_ascii_digit()) => printed,
        Type::Timestamp | Type::TimestampTz => {
            let (time, era) = printed.strip_suffix(" BC").map_or((&*printed, ""), |time| (time, " BC"));
            let lacks_minutes = ty == Type::TimestampTz && matches!(time.as_bytes(), [.., b'+' | b'-', _, _]);
            format!("\"{}{}{era}\"", time.replace(' ', "T"), if lacks_minutes { ":00" } else { "" })
        }
        _ => quoted(&printed),
    })
}

/// The JSON of a row, from the name, the type and the value of each field.
pub(crate) fn json_of_fields<'a>(
    fields: impl Iterator<Item = (&'a str, Type, &'a Value)>,
    locale: &Locale,
) -> SqlResult<String> {
    let members = fields.map(|(name, ty, value)| Ok(format!("{}:{}", quoted(name), json_of(value, ty, locale)?)));
    Ok(format!("{{{}}}", members.collect::<SqlResult<Vec<_>>>()?.join(",")))
}

fn opaque_as_json(text: &str, ty: Type, locale: &Locale) -> SqlResult<String> {
    if let Some(fields) = fields_of(ty) {
        let values = field_texts(text)?.into_iter().zip(fields).map(|(text, it)| field_value(text.as_deref(), it.1));
        let values = values.collect::<SqlResult<Vec<_>>>()?;
        return json_of_fields(fields.iter().zip(&values).map(|((name, ty), value)| (&**name, *ty, value)), locale);
    }
    match Known::of(ty).filter(|_| !catalog_name(ty).starts_with('_')).ok_or_else(|| opaque(ty))? {
        // To `json_categorize_type` the two vectors are arrays.
        _ if let Some(element) = vector_element(ty) => {
            let items = text.split_whitespace().map(|it| json_of(&field_value(Some(it), element)?, element, locale));
            Ok(format!("[{}]", items.collect::<SqlResult<Vec<_>>>()?.join(",")))
        }
        Known::Hstore => Ok(Hstore::parse(text)?.to_json().to_text()),
        _ => locale
            .overrides
            .check_cast(ty, Json, Coercion::Explicit)
            .and_then(|()| output(&Value::Text(text.into()), ty, locale))
            .map(|it| quoted(&it)),
    }
}

fn nested(dimensions: &[Dimension], elements: &[Field<'_>], ty: Type, locale: &Locale) -> SqlResult<String> {
    let items: SqlResult<Vec<_>> = match dimensions {
        [] | [_] => elements.iter().map(|element| json_of(&element.to_value()?, ty, locale)).collect(),
        [outer, inner @ ..] => {
            let parts = elements.chunks((elements.len() / outer.length.max(1) as usize).max(1));
            parts.map(|part| nested(inner, part, ty, locale)).collect()
        }
    };
    Ok(format!("[{}]", items?.join(",")))
}

fn array(a: Arguments<'_>) -> SqlResult<Value> {
    let items = (0..a.values.len()).map(|index| argument(a, index)).collect::<SqlResult<Vec<_>>>()?;
    finish(a, format!("[{}]", items.join(", ")))
}

fn object(a: Arguments<'_>) -> SqlResult<Value> {
    finish(a, format!("{{{}}}", members(a, " : ", ", ")?))
}

fn members(a: Arguments<'_>, colon: &str, comma: &str) -> SqlResult<String> {
    let invalid = |message| Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message));
    let member = |index: usize| match a.types[index] {
        _ if index + 1 == a.values.len() => invalid("argument list must have even number of elements"),
        _ if a.values[index].is_null() => invalid("a key must not be null"),
        ty => {
            let key = argument(a, index)?;
            if matches!(ty, Json | JSONB) || key.starts_with(['[', '{']) {
                return invalid("key value must be scalar, not array, composite, or json");
            }
            Ok(format!("{}{colon}{}", if key.starts_with('"') { key } else { quoted(&key) }, argument(a, index + 1)?))
        }
    };
    Ok((0..a.values.len()).step_by(2).map(member).collect::<SqlResult<Vec<_>>>()?.join(comma))
}

fn collected_items(a: Arguments<'_>) -> SqlResult<Value> {
    let (mut json, begins_lines) = (String::from("["), a.values[1] == Value::Bool(true));
    for (index, item) in a.texts(0)?.into_iter().enumerate() {
        let separator = if begins_lines && item.is_some() { ", \n " } else { ", " };
        json.extend([if index > 0 { separator } else { "" }, item.unwrap_or("null")]);
    }
    finish(a, json + "]")
}

fn collected_members(a: Arguments<'_>) -> SqlResult<Value> {
    finish(a, format!("{{ {} }}", a.texts(0)?.into_iter().flatten().collect::<Vec<_>>().join(", ")))
}
