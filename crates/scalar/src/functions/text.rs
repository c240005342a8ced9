//! Functions of text and bytea. Positions count characters from 1. Case is ASCII's, as under `COLLATE "C"`;
//! [`collated`](super::collated) has the functions for other collations.

use freshet_context::interrupt::Interrupt;
use freshet_types::Type::{Bool, Bytea, Char, Int4, Int8, Text};
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::error::check_length;
use md5::{Digest, Md5};
use rustc_hash::FxHashSet;

use super::{Arguments, Function, immutable, lacking, text};

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("length", &[Text], Int4, |a| count(a.text(0)?.chars().count())),
    immutable("length", &[Bytea], Int4, |a| count(a.bytes(0)?.len())),
    immutable("char_length", &[Text], Int4, |a| count(a.text(0)?.chars().count())),
    immutable("character_length", &[Text], Int4, |a| count(a.text(0)?.chars().count())),
    immutable("octet_length", &[Text], Int4, |a| count(a.bytes(0)?.len())),
    immutable("octet_length", &[Char(None)], Int4, |a| count(a.bytes(0)?.len())),
    immutable("octet_length", &[Bytea], Int4, |a| count(a.bytes(0)?.len())),
    immutable("md5", &[Text], Text, |a| text(String::from_utf8_lossy(&md5(a.bytes(0)?)))),
    immutable("md5", &[Bytea], Text, |a| text(String::from_utf8_lossy(&md5(a.bytes(0)?)))),
    immutable("lower", &[Text], Text, |a| text(a.text(0)?.to_ascii_lowercase())),
    immutable("upper", &[Text], Text, |a| text(a.text(0)?.to_ascii_uppercase())),
    immutable("reverse", &[Text], Text, |a| text(a.text(0)?.chars().rev().collect::<String>())),
    immutable("repeat", &[Text, Int4], Text, repeat),
    immutable("replace", &[Text, Text, Text], Text, replace),
    immutable("substr", &[Text, Int4], Text, substring),
    immutable("substr", &[Text, Int4, Int4], Text, substring),
    immutable("substr", &[Bytea, Int4], Bytea, substring),
    immutable("substr", &[Bytea, Int4, Int4], Bytea, substring),
    immutable("substring", &[Text, Int4], Text, substring),
    immutable("substring", &[Text, Int4, Int4], Text, substring),
    immutable("substring", &[Bytea, Int4], Bytea, substring),
    immutable("substring", &[Bytea, Int4, Int4], Bytea, substring),
    lacking("substring", &[Text, Text, Text]),
    immutable("left", &[Text, Int4], Text, |a| text(split(a.text(0)?, a.integer(1)?, false).0)),
    immutable("right", &[Text, Int4], Text, |a| text(split(a.text(0)?, a.integer(1)?, true).1)),
    immutable("lpad", &[Text, Int4], Text, |a| pad(a, true)),
    immutable("lpad", &[Text, Int4, Text], Text, |a| pad(a, true)),
    immutable("rpad", &[Text, Int4], Text, |a| pad(a, false)),
    immutable("rpad", &[Text, Int4, Text], Text, |a| pad(a, false)),
    immutable("btrim", &[Text], Text, |a| text(a.text(0)?.trim_matches(' '))),
    immutable("ltrim", &[Text], Text, |a| text(a.text(0)?.trim_start_matches(' '))),
    immutable("rtrim", &[Text], Text, |a| text(a.text(0)?.trim_end_matches(' '))),
    immutable("btrim", &[Text, Text], Text, |a| text(a.text(0)?.trim_matches(one_of(a.text(1)?)))),
    immutable("ltrim", &[Text, Text], Text, |a| text(a.text(0)?.trim_start_matches(one_of(a.text(1)?)))),
    immutable("rtrim", &[Text, Text], Text, |a| text(a.text(0)?.trim_end_matches(one_of(a.text(1)?)))),
    immutable("strpos", &[Text, Text], Int4, position),
    immutable("starts_with", &[Text, Text], Bool, |a| Ok(Value::Bool(a.text(0)?.starts_with(a.text(1)?)))),
    immutable("split_part", &[Text, Text, Int4], Text, split_part),
    immutable("ascii", &[Text], Int4, |a| count(a.text(0)?.chars().next().map_or(0, |first| first as usize))),
    immutable("chr", &[Int4], Text, character),
    immutable("to_hex", &[Int4], Text, |a| text(format!("{:x}", a.integer(0)? as i32))),
    immutable("to_hex", &[Int8], Text, |a| text(format!("{:x}", a.integer(0)?))),
    immutable("||", &[Bytea, Bytea], Bytea, join_bytes),
    // LIKE and ILIKE, with the escape character last. A char's padding takes part.
    immutable("~~", &[Text, Text, Text], Bool, |a| like(a, false)),
    immutable("~~", &[Char(None), Text, Text], Bool, |a| like(a, false)),
    immutable("~~*", &[Text, Text, Text], Bool, |a| like(a, true)),
    immutable("~~*", &[Char(None), Text, Text], Bool, |a| like(a, true)),
];

/// The digest, in hexadecimal.
pub fn md5(bytes: &[u8]) -> [u8; 32] {
    let mut hex = [0; 32];
    for (pair, byte) in hex.chunks_exact_mut(2).zip(Md5::digest(bytes)) {
        pair[0] = b"0123456789abcdef"[usize::from(byte >> 4)];
        pair[1] = b"0123456789abcdef"[usize::from(byte & 15)];
    }
    hex
}

fn count(count: usize) -> SqlResult<Value> {
    Ok(Value::Int(count as i64))
}

fn at_least_zero(count: i64) -> usize {
    count.max(0) as usize
}

fn one_of(characters: &str) -> impl Fn(char) -> bool {
    let characters: FxHashSet<char> = characters.chars().collect();
    move |character| characters.contains(&character)
}

/// The byte at which the character with this index starts, or the end.
fn offset(text: &str, characters: usize) -> usize {
    let ascii_end = characters.min(text.len());
    if text.as_bytes()[..ascii_end].is_ascii() {
        return ascii_end;
    }
    text.char_indices().nth(characters).map_or(text.len(), |(offset, _)| offset)
}

fn repeat(a: Arguments<'_>) -> SqlResult<Value> {
    let (unit, times) = (a.text(0)?, at_least_zero(a.integer(1)?));
    check_length(unit.len().saturating_mul(times))?;
    text(unit.repeat(times))
}

fn replace(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, from, to) = (a.text(0)?, a.text(1)?, a.text(2)?);
    if from.is_empty() {
        return text(source);
    }
    check_length(source.len() + source.matches(from).count() * to.len().saturating_sub(from.len()))?;
    text(source.replace(from, to))
}

fn join_bytes(a: Arguments<'_>) -> SqlResult<Value> {
    let parts = [a.bytes(0)?, a.bytes(1)?];
    check_length(parts[0].len() + parts[1].len())?;
    Ok(Value::Bytes(parts.concat()))
}

fn substring(a: Arguments<'_>) -> SqlResult<Value> {
    let first = a.integer(1)? - 1;
    let length = if a.values.len() > 2 { a.integer(2)? } else { u32::MAX.into() };
    if length < 0 {
        return Err(SqlError::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed").certain());
    }
    let (start, end) = (at_least_zero(first), at_least_zero(first + length));
    if let Value::Bytes(bytes) = &a.values[0] {
        return Ok(Value::Bytes(bytes[start.min(bytes.len())..end.min(bytes.len())].to_vec()));
    }
    let rest = &a.text(0)?[offset(a.text(0)?, start)..];
    text(&rest[..offset(rest, end - start)])
}

/// Splits `count` characters from one end. A negative count is taken from the other.
fn split(source: &str, count: i64, from_end: bool) -> (&str, &str) {
    let (length, magnitude) = (source.chars().count(), count.unsigned_abs() as usize);
    let index = if (count < 0) == from_end { magnitude } else { length.saturating_sub(magnitude) };
    source.split_at(offset(source, index))
}

fn pad(a: Arguments<'_>, on_left: bool) -> SqlResult<Value> {
    let (source, length, filler) = (a.text(0)?, at_least_zero(a.integer(1)?), a.text_or(2, " ")?);
    check_length(length.saturating_mul(filler.chars().map(char::len_utf8).max().unwrap_or(0)))?;
    let kept = &source[..offset(source, length)];
    let padding: String = filler.chars().cycle().take(length - kept.chars().count()).collect();
    text(if on_left { padding + kept } else { kept.to_owned() + &padding })
}

fn position(a: Arguments<'_>) -> SqlResult<Value> {
    let source = a.text(0)?;
    count(source.find(a.text(1)?).map_or(0, |offset| source[..offset].chars().count() + 1))
}

fn split_part(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, separator, field) = (a.text(0)?, a.text(1)?, a.integer(2)?);
    if field == 0 {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "field position must not be zero").certain());
    }
    if separator.is_empty() {
        return text(if field.abs() == 1 { source } else { "" });
    }
    let index = if field > 0 { field - 1 } else { source.split(separator).count() as i64 + field };
    text(usize::try_from(index).ok().and_then(|index| source.split(separator).nth(index)).unwrap_or(""))
}

fn character(a: Arguments<'_>) -> SqlResult<Value> {
    let code = a.integer(0)?;
    let state = if code < 0 { SqlState::INVALID_PARAMETER_VALUE } else { SqlState::PROGRAM_LIMIT_EXCEEDED };
    let character = u32::try_from(code).ok().filter(|&code| code != 0).and_then(char::from_u32);
    text(character.ok_or_else(|| SqlError::new(state, format!("{code} is not a character that text can hold")))?)
}

fn like(a: Arguments<'_>, ignore_case: bool) -> SqlResult<Value> {
    let escape = escape_character(a.text(2)?)?;
    matches_pattern(a.text(0)?, a.text(1)?, escape, ignore_case, &a.context.interrupt).map(Value::Bool)
}

pub(super) fn escape_character(text: &str) -> SqlResult<Option<char>> {
    let mut characters = text.chars();
    match (characters.next(), characters.next()) {
        (escape, None) => Ok(escape),
        _ => Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, "an escape string must be empty or one character")),
    }
}

/// On a mismatch the latest `%` takes one more character. No earlier one need ever take more.
pub(super) fn matches_pattern(
    subject: &str,
    pattern: &str,
    escape: Option<char>,
    ignore_case: bool,
    interrupt: &Interrupt,
) -> SqlResult<bool> {
    let (mut subject, mut pattern, mut retry) = (subject.chars(), pattern.chars(), None);
    let same = |a: char, b: char| a == b || ignore_case && a.eq_ignore_ascii_case(&b);
    loop {
        let matched = match pattern.next() {
            None if subject.as_str().is_empty() => return Ok(true),
            None => false,
            Some(token) if Some(token) == escape => match (subject.next(), pattern.next()) {
                (None, _) => false,
                (Some(found), Some(wanted)) => same(found, wanted),
                (Some(_), None) => {
                    let message = "LIKE pattern must not end with escape character";
                    return Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, message));
                }
            },
            Some('%') => {
                retry = Some((subject.clone(), pattern.clone()));
                true
            }
            Some(token) => subject.next().is_some_and(|found| token == '_' || same(found, token)),
        };
        if !matched {
            let Some((rest, after_wildcard)) = &mut retry else { return Ok(false) };
            if rest.next().is_none() {
                return Ok(false);
            }
            // Under a timeout a check reads the clock, so there is one for each 64 bytes. A character has up to four.
            if rest.as_str().len() % 64 >= 60 {
                interrupt.check()?;
            }
            (subject, pattern) = (rest.clone(), after_wildcard.clone());
        }
    }
}
