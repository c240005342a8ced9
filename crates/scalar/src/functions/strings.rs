//! Functions that put text together, quote it or encode it.

use std::borrow::Cow;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use freshet_syntax::quote::{quote_name_in, quote_text};
use freshet_types::Type::{Bytea, Int4, Text};
use freshet_types::name::split_names;
use freshet_types::settings::CollationProvider;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::cast::{Coercion, cast, output};
use freshet_value::error::check_length;
use freshet_value::format::{parse_text, utf8};
use freshet_value::locale::{CharacterClass, Locale};
use sha2::{Digest, Sha256};

use super::polymorphic::Slot::Any;
use super::polymorphic::{CollationUse, INT, Polymorphic, TEXT, TEXTS, function};
use super::{Arguments, Function, immutable, list, text};

pub(super) static FIXED: &[Function] = &[
    immutable("translate", &[Text, Text, Text], Text, |a| {
        let (from, to): (Vec<_>, Vec<_>) = (a.text(1)?.chars().collect(), a.text(2)?.chars().collect());
        let translated =
            |it| from.iter().position(|known| *known == it).map_or(Some(it), |index| to.get(index).copied());
        a.context.interrupt.check()?;
        text(a.text(0)?.chars().filter_map(translated).collect::<String>())
    }),
    immutable("overlay", &[Text, Text, Int4], Text, |a| overlay(a, a.text(1)?.chars().count() as i64)),
    immutable("overlay", &[Text, Text, Int4, Int4], Text, |a| overlay(a, a.integer(3)?)),
    immutable("bit_length", &[Text], Int4, |a| Ok(Value::Int(8 * a.bytes(0)?.len() as i64))),
    immutable("quote_ident", &[Text], Text, |a| text(quote_name_in(a.text(0)?, &a.context.locale))),
    immutable("encode", &[Bytea, Text], Text, encode),
    immutable("decode", &[Text, Text], Bytea, decode),
    immutable("convert_to", &[Text, Text], Bytea, |a| check_utf8(a).and(a.bytes(0)).map(|it| Value::Bytes(it.into()))),
    immutable("convert_from", &[Bytea, Text], Text, |a| text(utf8(check_utf8(a).and(a.bytes(0))?)?)),
    immutable("sha256", &[Bytea], Bytea, |a| Ok(Value::Bytes(Sha256::digest(a.bytes(0)?).to_vec()))),
];

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("initcap", &[TEXT], TEXT, capitalize).using(CollationUse::Characters),
    function("concat_ws", &[TEXT, Any], TEXT, join).variadic().taking_nulls(),
    function("format", &[TEXT, Any], TEXT, format).optional(1).variadic().taking_nulls(),
    function("parse_ident", &[TEXT], TEXTS, |a| {
        let source = a.text(0)?;
        let is_plain = |name: &str| {
            name.chars().all(|it| it.is_alphanumeric() || it == '_') && !name.starts_with(char::is_numeric)
        };
        let is_valid = |name: &Cow<'_, str>| {
            !name.is_empty() && (is_plain(name) || source.contains(&format!("\"{}\"", name.replace('"', "\"\""))))
        };
        let names = split_names(source, '.').filter(|names| !names.is_empty() && names.iter().all(is_valid));
        list(
            names
                .ok_or_else(|| invalid(format!("string is not a valid identifier: \"{source}\"")))?
                .into_iter()
                .map(text),
        )
    }),
    function("quote_literal", &[Any], TEXT, literal),
    function("quote_nullable", &[Any], TEXT, literal).taking_nulls(),
    function("num_nulls", &[Any], INT, |a| Ok(Value::Int(nulls(a)))).variadic().taking_nulls(),
    function("num_nonnulls", &[Any], INT, |a| Ok(Value::Int(a.values.len() as i64 - nulls(a))))
        .variadic()
        .taking_nulls(),
];

fn invalid(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

fn nulls(a: Arguments<'_>) -> i64 {
    a.values.iter().filter(|value| value.is_null()).count() as i64
}

fn printed(a: Arguments<'_>, index: usize) -> SqlResult<Option<String>> {
    let value = &a.values[index];
    (!value.is_null()).then(|| output(value, a.types[index], &a.context.locale)).transpose()
}

fn literal(a: Arguments<'_>) -> SqlResult<Value> {
    let value = match a.types[0] {
        Text => Cow::Borrowed(&a.values[0]),
        ty => Cow::Owned(cast(a.values[0].clone(), ty, Text, Coercion::Explicit, &a.context.locale)?),
    };
    let Value::Text(value) = &*value else { return text("NULL") };
    check_length(value.len() + value.matches(['\\', '\'']).count())?;
    text(quote_text(value))
}

fn overlay(a: Arguments<'_>, length: i64) -> SqlResult<Value> {
    let (source, start) = (a.text(0)?, a.integer(2)? - 1);
    let kept = usize::try_from(start)
        .map_err(|_| SqlError::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed").certain())?;
    let after = source.chars().skip((start + length).max(0) as usize);
    text(source.chars().take(kept).chain(a.text(1)?.chars()).chain(after).collect::<String>())
}

/// ICU finds words by rules of its own, which agree with these on letters and spaces.
fn capitalize(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, mut out, mut in_word) = (a.text(0)?, String::new(), false);
    let is_libc = a.collated.is_none_or(|it| it.definition().provider == CollationProvider::Libc);
    if !is_libc && !source.chars().all(|it| it.is_ascii_alphabetic() || matches!(it, ' ' | '-' | 'À'..='Ö' | 'à'..='ö'))
    {
        return Err(SqlError::unsupported("initcap of this text under this collation"));
    }
    for next in source.chars() {
        let one = next.to_string();
        match a.collated {
            None => {
                out.push(if in_word { next.to_ascii_lowercase() } else { next.to_ascii_uppercase() });
                in_word = next.is_ascii_alphanumeric();
            }
            Some(collation) => {
                collation.check_classes(&one)?;
                out += &if in_word { collation.lower(&one)? } else { collation.upper(&one)? };
                in_word = collation.class(CharacterClass::Alnum)?.iter().any(|range| range.contains(&next));
            }
        }
    }
    text(out)
}

fn join(a: Arguments<'_>) -> SqlResult<Value> {
    let Value::Text(separator) = &a.values[0] else { return Ok(Value::Null) };
    let parts = (1..a.values.len()).filter_map(|index| printed(a, index).transpose()).collect::<SqlResult<Vec<_>>>()?;
    check_length(parts.iter().map(|part| part.len() + separator.len()).sum())?;
    text(parts.join(separator))
}

/// Each place is `%`, perhaps a position and `$`, perhaps `-`, perhaps a width, and one of `s`, `I` and `L`.
fn format(a: Arguments<'_>) -> SqlResult<Value> {
    let Value::Text(template) = &a.values[0] else { return Ok(Value::Null) };
    let (mut out, mut rest, mut index) = (String::new(), template.as_str(), 0);
    while let Some((before, after)) = rest.split_once('%') {
        out.push_str(before);
        let (options, after) =
            after.split_at(after.find(|it| !matches!(it, '0'..='9' | '$' | '-')).unwrap_or(after.len()));
        let refuse = || SqlError::unsupported(format_args!("the format \"{template:.80}\""));
        let kind = after.chars().next().ok_or_else(refuse)?;
        rest = &after[kind.len_utf8()..];
        if kind == '%' && options.is_empty() {
            out.push('%');
            continue;
        }
        let (position, width) =
            options.split_once('$').map_or((None, options), |(position, width)| (Some(position), width));
        index = position.map_or(Ok(index + 1), str::parse).map_err(|_| refuse())?;
        if !(1..a.values.len()).contains(&index) {
            return Err(invalid("too few arguments for format()").certain());
        }
        let value = match (kind, printed(a, index)?) {
            ('s', value) => value.unwrap_or_default(),
            ('L', value) => value.map_or("NULL".to_owned(), |value| quote_text(&value)),
            ('I', Some(name)) => quote_name_in(&name, &a.context.locale),
            ('I', None) => {
                return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "an identifier cannot be null").certain());
            }
            _ => return Err(refuse()),
        };
        let size: usize = format!("0{}", width.trim_start_matches('-')).parse().map_err(|_| refuse())?;
        check_length(size.saturating_add(out.len() + value.len()))?;
        let padding = " ".repeat(size.saturating_sub(value.chars().count()));
        out.extend(if width.starts_with('-') { [value, padding] } else { [padding, value] });
    }
    text(out + rest)
}

fn check_utf8(a: Arguments<'_>) -> SqlResult<()> {
    match a.text(1)?.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" => Ok(()),
        other => Err(SqlError::unsupported(format_args!("the encoding \"{other}\""))),
    }
}

fn encode(a: Arguments<'_>) -> SqlResult<Value> {
    const BYTES_PER_LINE: usize = 57;
    let bytes = a.bytes(0)?;
    check_length(bytes.len() * 2)?;
    let line = |part: &[u8]| STANDARD.encode(part) + if part.len() == BYTES_PER_LINE { "\n" } else { "" };
    let escaped = |&byte: &u8| match byte {
        0 | 128.. => format!("\\{byte:03o}"),
        b'\\' => "\\\\".to_owned(),
        _ => char::from(byte).to_string(),
    };
    text(match a.text(1)?.to_ascii_lowercase().as_str() {
        "hex" => bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>(),
        "base64" => bytes.chunks(BYTES_PER_LINE).map(line).collect(),
        "escape" => bytes.iter().map(escaped).collect(),
        other => return Err(invalid(format!("unrecognized encoding: \"{other}\""))),
    })
}

fn decode(a: Arguments<'_>) -> SqlResult<Value> {
    let source = a.text(0)?;
    match a.text(1)?.to_ascii_lowercase().as_str() {
        "hex" => parse_text(&format!("\\x{source}"), Bytea, Locale::c()),
        "base64" => {
            let decoded = STANDARD.decode(source.replace([' ', '\t', '\n', '\r'], ""));
            // PostgreSQL takes stray last bits, and padding in the middle.
            let is_foreign = |it: char| !it.is_ascii_alphanumeric() && !"+/= \t\n\r".contains(it);
            let symbols = source.bytes().filter(|byte| !byte.is_ascii_whitespace()).count();
            let is_certain = source.contains(is_foreign) || symbols % 4 != 0;
            decoded.map(Value::Bytes).map_err(|cause| {
                let error = invalid(format!("invalid base64: {cause}"));
                if is_certain { error.certain() } else { error.in_doubt() }
            })
        }
        other => Err(SqlError::unsupported(format_args!("decoding \"{other}\""))),
    }
}
