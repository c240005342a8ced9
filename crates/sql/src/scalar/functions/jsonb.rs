//! Operators of `jsonb`.

use freshet_types::Type::{self, Bool, Int4, Text};
use freshet_types::{SqlResult, Value};
use freshet_value::jsonb::Jsonb;

use super::{Arguments, Function, immutable, text};

const JSONB: Type = Type::Jsonb;

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("->", &[JSONB, Text], JSONB, part),
    immutable("->", &[JSONB, Int4], JSONB, part),
    immutable("->>", &[JSONB, Text], Text, part),
    immutable("->>", &[JSONB, Int4], Text, part),
    immutable("@>", &[JSONB, JSONB], Bool, |a| Ok(Value::Bool(document(a, 0)?.contains(&document(a, 1)?)))),
    immutable("<@", &[JSONB, JSONB], Bool, |a| Ok(Value::Bool(document(a, 1)?.contains(&document(a, 0)?)))),
    immutable("?", &[JSONB, Text], Bool, |a| {
        let (document, name) = (document(a, 0)?, a.text(1)?);
        Ok(Value::Bool(document.member(name).is_some() || document.contains(&Jsonb::String(name.to_owned()))))
    }),
    immutable("jsonb_typeof", &[JSONB], Text, |a| {
        text(match a.text(0)?.bytes().next() {
            Some(b'{') => "object",
            Some(b'[') => "array",
            Some(b'"') => "string",
            Some(b't' | b'f') => "boolean",
            Some(b'n') => "null",
            _ => "number",
        })
    }),
];

fn document(a: Arguments<'_>, index: usize) -> SqlResult<Jsonb> {
    Jsonb::parse(a.text(index)?)
}

fn part(a: Arguments<'_>) -> SqlResult<Value> {
    let document = document(a, 0)?;
    let part = if let Value::Int(index) = a.values[1] { document.item(index) } else { document.member(a.text(1)?) };
    Ok(match (part, a.returns) {
        (None, _) | (Some(Jsonb::Null), Text) => Value::Null,
        (Some(Jsonb::String(string)), Text) => Value::Text(string.clone()),
        (Some(part), _) => part.to_value(),
    })
}
