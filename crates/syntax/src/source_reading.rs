//! Where the reading of a statement's text depends on the source's version or encoding. The parser knows neither, so the text is
//! first rewritten into one that means the same everywhere.

use std::borrow::Cow;

use freshet_types::SqlResult;
use freshet_value::locale::{Conventions, Encoding};

use super::split::{is_word_part, lexeme};
use crate::names::IDENTIFIER_BYTES_MAX;

/// Before this version, `E'\v'` is the letter `v`.
const FIRST_WITH_VERTICAL_TAB: u32 = 17;
/// Before this version, `1x` is `1 x`.
const FIRST_TO_REFUSE_JUNK: u32 = 15;
/// An octal escape has at most three digits, so this one takes in no digit that follows it.
const VERTICAL_TAB: &str = r"\013";

/// Rewrites a client's text so that the parser reads it as the source would. Refuses a name that the source would cut elsewhere.
pub fn as_source_reads(text: &str, conventions: Conventions) -> SqlResult<Cow<'_, str>> {
    if conventions.encoding != Encoding::Utf8 && !text.is_ascii() {
        lexemes(text).try_for_each(|part| check_name(part, conventions.encoding))?;
    }
    if (1..FIRST_TO_REFUSE_JUNK).contains(&conventions.major_version) {
        return Ok(with_numbers_apart(text));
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

/// Puts a space between each number and a word that follows it directly.
fn with_numbers_apart(text: &str) -> Cow<'_, str> {
    let (mut apart, mut copied, mut at) = (String::new(), 0, 0);
    while at < text.len() {
        let rest = &text.as_bytes()[at..];
        let number = number_length(rest);
        at += if number > 0 { number } else { lexeme(rest).0 };
        if number > 0 && rest.get(number).is_some_and(|&byte| is_word_part(byte)) {
            apart.extend([&text[copied..at], " "]);
            copied = at;
        }
    }
    if copied == 0 { text.into() } else { (apart + &text[copied..]).into() }
}

/// The length of the number that begins `text` with a digit, its fraction and exponent included. Zero if none does.
fn number_length(text: &[u8]) -> usize {
    let digits_from = |at: usize| at + text[at..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    let mantissa = match digits_from(0) {
        0 => return 0,
        whole if text.get(whole) == Some(&b'.') => digits_from(whole + 1),
        whole => whole,
    };
    match text[mantissa..] {
        [b'e' | b'E', b'0'..=b'9', ..] => digits_from(mantissa + 1),
        [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => digits_from(mantissa + 2),
        _ => mantissa,
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_may_touch_a_number_only_behind_postgresql_14() {
        let read = |text, major_version| as_source_reads(text, Conventions { major_version, ..Conventions::default() });
        let text = "SELECT 1x, 1.5e-3y, 2e, .5e2, 0x1F, t1x, '1x', $1 WHERE n=1and 3.é";
        let apart = "SELECT 1 x, 1.5e-3 y, 2 e, .5e2, 0 x1F, t1x, '1x', $1 WHERE n=1 and 3. é";
        assert_eq!([0, 14, 15].map(|version| read(text, version).unwrap()), [text, apart, text]);
    }
}
