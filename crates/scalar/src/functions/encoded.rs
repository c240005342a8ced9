//! Functions of text whose results depend on the source's [`Encoding`]. Each gives the source's result, or refuses.

use freshet_types::{SqlResult, Value};
use freshet_value::error::check_length;
use freshet_value::locale::Encoding;

use super::{Arguments, Body, md5, text};

const NAME_BYTES_MAX: usize = 63;
/// After a longer result, a statement looks whether it is still wanted.
const LONG_BYTES_MIN: usize = 64 << 10;

/// Calls any built-in function. No result is longer than a value may be, so calls within each other cannot go on doubling.
pub(super) fn call(body: Body, a: Arguments<'_>) -> SqlResult<Value> {
    let result = in_encoding(body, a)?;
    let bytes = match &result {
        Value::Text(text) => text.len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => 0,
    };
    if bytes > LONG_BYTES_MIN {
        check_length(bytes).and_then(|()| a.context.interrupt.check())?;
    }
    Ok(result)
}

fn in_encoding(body: Body, a: Arguments<'_>) -> SqlResult<Value> {
    let encoding = a.context.locale.conventions.encoding;
    if encoding == Encoding::Utf8 {
        return body(a);
    }
    let bytes = || encoding.bytes(a.text(0)?, a.name);
    match (a.name, a.values) {
        ("chr", [Value::Int(128..=255)]) if encoding == Encoding::Latin1 => body(a),
        ("chr", [Value::Int(128..)]) => Err(Encoding::refusal(a.name)),
        _ if !a.values.iter().any(is_beyond_ascii) => body(a),
        ("md5", _) => text(String::from_utf8_lossy(&md5(&bytes()?))),
        ("octet_length", _) => Ok(Value::Int(bytes()?.len() as i64)),
        ("bit_length", _) => Ok(Value::Int(8 * bytes()?.len() as i64)),
        ("ascii", _) => Ok(Value::Int(bytes()?.first().copied().unwrap_or(0).into())),
        ("name", _) => text(cut_name(a.text(0)?, NAME_BYTES_MAX, encoding)?),
        ("nameconcatoid", _) => {
            let suffix = format!("_{}", a.integer(1)?);
            text(cut_name(a.text(0)?, NAME_BYTES_MAX - suffix.len(), encoding)?.to_owned() + &suffix)
        }
        _ if matches!(encoding, Encoding::OneByte | Encoding::Other) && matches_by_number(a) => {
            Err(Encoding::refusal("a range or a numeric escape in a pattern"))
        }
        _ if encoding != Encoding::SqlAscii => body(a),
        ("length" | "char_length" | "character_length", _) => Ok(Value::Int(bytes()?.len() as i64)),
        _ if tells_characters_apart(a) => Err(Encoding::refusal(a.name)),
        _ => body(a),
    }
}

/// To so many of the source's bytes.
fn cut_name(name: &str, bytes_max: usize, encoding: Encoding) -> SqlResult<&str> {
    let end = match encoding {
        Encoding::Latin1 | Encoding::OneByte => Some(name.char_indices().nth(bytes_max).map_or(name.len(), |it| it.0)),
        Encoding::Other => Some(name.len()).filter(|_| encoding.bytes_at_most(name) <= bytes_max),
        Encoding::Utf8 | Encoding::SqlAscii => Some(name.len().min(bytes_max)),
    };
    end.and_then(|end| name.get(..end)).ok_or_else(|| Encoding::refusal("a long name"))
}

fn is_beyond_ascii(value: &Value) -> bool {
    matches!(value, Value::Text(text) if !text.is_ascii())
}

/// Whether the call has a regular expression that may go by the numbers of characters beyond ASCII. The source's are its bytes.
fn matches_by_number(a: Arguments<'_>) -> bool {
    let is_search = matches!(a.name, "~" | "~*" | "substring" | "matches of") || a.name.starts_with("regexp_");
    let pattern = a.text_or(1, "").unwrap_or_default();
    let mut pairs = pattern.chars().zip(pattern.chars().skip(1));
    is_search
        && pairs.any(|pair| match pair {
            ('\\', 'u' | 'U' | 'x') => true,
            ('-', end) => !end.is_ascii() && pattern.contains('['),
            _ => false,
        })
}

/// Whether it matters to the call that a character of several bytes is one.
fn tells_characters_apart(a: Arguments<'_>) -> bool {
    let second = a.text_or(1, "").unwrap_or_default();
    match a.name {
        "substr" | "substring" | "left" | "right" | "lpad" | "rpad" | "strpos" | "overlay" | "reverse" => true,
        "btrim" | "ltrim" | "rtrim" | "translate" => a.values[1..].iter().any(is_beyond_ascii),
        "~~" | "~~*" | "collated ~~*" => second.contains('_') || is_beyond_ascii(&a.values[2]),
        "~" | "~*" | "regexp_like" => !second.is_ascii() || second.contains(['.', '[', '\\']),
        "string_to_array" => a.values[1].is_null(),
        "format" => {
            let has_width = |part: &str| part.starts_with(|it: char| it.is_ascii_digit() || matches!(it, '-' | '*'));
            a.text(0).is_ok_and(|template| template.split('%').skip(1).any(has_width))
        }
        name => name.starts_with("regexp_") || name.starts_with("matches "),
    }
}
