//! Where the reading of a statement's text depends on the source's version or encoding. The parser knows neither, so the text is
//! first rewritten into one that means the same everywhere.

use std::borrow::Cow;

use freshet_types::SqlResult;
use freshet_value::locale::{Conventions, Encoding};

use super::split::lexeme;
use crate::names::IDENTIFIER_BYTES_MAX;

/// Before this version, `E'\v'` is the letter `v`.
const FIRST_WITH_VERTICAL_TAB: u32 = 17;
/// An octal escape has at most three digits, so this one takes in no digit that follows it.
const VERTICAL_TAB: &str = r"\013";

/// Rewrites a client's text so that the parser reads it as the source would. Refuses a name that the source would cut elsewhere.
pub fn as_source_reads(text: &str, conventions: Conventions) -> SqlResult<Cow<'_, str>> {
    if conventions.encoding != Encoding::Utf8 && !text.is_ascii() {
        lexemes(text).try_for_each(|part| check_name(part, conventions.encoding))?;
    }
    if conventions.major_version < FIRST_WITH_VERTICAL_TAB || !text.contains(r"\v") {
        return Ok(text.into());
    }
    Ok(lexemes(text).map(with_vertical_tabs).collect::<String>().into())
}

/// The words, literals, comments and single characters that make up `text`.
pub fn lexemes(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let part;
        (part, text) = (!text.is_empty()).then(|| text.split_at(lexeme(text.as_bytes()).0))?;
        Some(part)
    })
}

fn with_vertical_tabs(part: &str) -> Cow<'_, str> {
    if !matches!(part.as_bytes(), [b'e' | b'E', b'\'', ..]) {
        return part.into();
    }
    // Escaped backslashes are set apart first, since a `v` after one is a letter.
    Vec::from_iter(part.split(r"\\").map(|piece| piece.replace(r"\v", VERTICAL_TAB))).join(r"\\").into()
}

/// We cut names by the bytes of UTF-8, and the source by its own. So a name beyond ASCII must be short enough for both.
fn check_name(part: &str, encoding: Encoding) -> SqlResult<()> {
    let name = match part.as_bytes() {
        [b'\'' | b'$' | b'-' | b'/', ..] | [b'e' | b'E', b'\'', ..] => return Ok(()),
        [b'"', ..] => part.trim_matches('"'),
        _ => part,
    };
    if name.is_ascii() || name.len().max(encoding.bytes_at_most(name)) <= IDENTIFIER_BYTES_MAX {
        return Ok(());
    }
    Err(Encoding::refusal("a long name"))
}
