//! Functions of text under a collation, whose number is their last argument. The binder calls them, where bytes and
//! ASCII would not give the collation's answer.

use freshet_types::Type::{Bool, Bytea, Char, Int4, Text};
use freshet_types::{SqlResult, Value};
use freshet_value::error::{check_length, mistyped};
use freshet_value::locale::Collation;

use super::text::{escape_character, matches_pattern};
use super::{Arguments, Function, immutable, text};

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("collated lower", &[Text, Int4], Text, |a| text(a.collation()?.lower(a.text(0)?)?)),
    immutable("collated upper", &[Text, Int4], Text, |a| text(a.collation()?.upper(a.text(0)?)?)),
    immutable("collated order", &[Text, Text, Int4], Int4, |a| {
        Ok(Value::Int(a.collation()?.compare(a.text(0)?, a.text(1)?)? as i64))
    }),
    immutable("collated key", &[Text, Int4], Bytea, |a| key(a.collation()?.sort_key(a.text(0)?)?)),
    immutable("collated key and text", &[Text, Int4], Bytea, |a| {
        key(a.collation()?.sort_key_holding(a.text(0)?, a.text(0)?)?)
    }),
    immutable("collated key and text", &[Char(None), Int4], Bytea, |a| {
        key(a.collation()?.sort_key_holding(a.text(0)?.trim_end_matches(' '), a.text(0)?)?)
    }),
    immutable("text of key", &[Bytea], Text, |a| {
        text(str::from_utf8(Collation::held_by(a.bytes(0)?)).map_err(|_| mistyped())?)
    }),
    immutable("collated ~~*", &[Text, Text, Text, Int4], Bool, like_in_lower_case),
    immutable("collated ~~*", &[Char(None), Text, Text, Int4], Bool, like_in_lower_case),
];

fn key(bytes: Vec<u8>) -> SqlResult<Value> {
    check_length(bytes.len()).map(|()| Value::Bytes(bytes))
}

/// The escape character becomes a backslash first, since it may have case itself.
fn like_in_lower_case(a: Arguments<'_>) -> SqlResult<Value> {
    let (collation, escape) = (a.collation()?, escape_character(a.text(2)?)?);
    let (mut pattern, mut is_escaped) = (String::new(), false);
    for character in a.text(1)?.chars() {
        let escapes = !is_escaped && Some(character) == escape;
        if escapes || (!is_escaped && character == '\\') {
            pattern.push('\\');
        }
        pattern.extend((!escapes).then_some(character));
        is_escaped = escapes;
    }
    let (subject, pattern) = (collation.lower(a.text(0)?)?, collation.lower(&pattern)?);
    matches_pattern(&subject, &pattern, Some('\\'), false, &a.context.interrupt).map(Value::Bool)
}
