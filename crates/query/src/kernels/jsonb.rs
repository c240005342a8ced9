//! The operators `->`, `->>`, `?` and `@>`, with a constant on the right.
//!
//! A `jsonb` is stored as PostgreSQL prints it, so it is valid, its keys do not repeat, and exactly one space follows each
//! comma and colon. A member is therefore found by stepping over the others, and nothing is parsed or allocated.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, StringArray, StringBuilder};
use freshet_value::jsonb::{Jsonb, string_of};

/// The operator `name` of each of `documents` and of `constant`.
pub fn call(name: &str, documents: &StringArray, constant: &str) -> Option<ArrayRef> {
    let test_each = |test: &dyn Fn(&str) -> Option<bool>| {
        let results = documents.iter().map(|document| document.map_or(Some(None), |it| test(it).map(Some)));
        Some(Arc::new(results.collect::<Option<BooleanArray>>()?) as ArrayRef)
    };
    match name {
        "@>" => {
            let wanted = Jsonb::parse(constant).ok().filter(|it| matches!(it, Jsonb::Object(_) | Jsonb::Array(_)))?;
            test_each(&|document| covers(document, &wanted))
        }
        _ if !is_printed_as_it_is(constant) => None,
        "?" => test_each(&|document| document.starts_with('{').then(|| member(document, constant).is_some())),
        "->" => Some(Arc::new(StringArray::from_iter(documents.iter().map(|document| member(document?, constant))))),
        "->>" => {
            let mut texts = StringBuilder::with_capacity(documents.len(), documents.len());
            for document in documents {
                match document.and_then(|document| member(document, constant)) {
                    None | Some("null") => texts.append_null(),
                    Some(value) if !value.starts_with('"') => texts.append_value(value),
                    Some(string) if string.bytes().any(|it| it == b'\\') => texts.append_value(string_of(string).ok()?),
                    Some(string) => texts.append_value(unquoted(string)?),
                }
            }
            Some(Arc::new(texts.finish()))
        }
        _ => None,
    }
}

fn is_printed_as_it_is(text: &str) -> bool {
    !text.bytes().any(|byte| byte.is_ascii_control() || matches!(byte, b'"' | b'\\'))
}

#[inline(always)]
fn unquoted(string: &str) -> Option<&str> {
    string.strip_prefix('"')?.strip_suffix('"')
}

/// Whether `document` contains `wanted`. `None` if the evaluator must tell.
fn covers(document: &str, wanted: &Jsonb) -> Option<bool> {
    Some(match (wanted, document.as_bytes().first()?) {
        (Jsonb::Object(members), b'{') => members.iter().try_fold(true, |has_all, (name, wanted)| {
            let value = is_printed_as_it_is(name).then(|| member(document, name).filter(|_| has_all))?;
            value.map_or(Some(false), |value| covers(value, wanted))
        })?,
        (Jsonb::Array(all), b'[') => all.iter().try_fold(true, |has_all, wanted| {
            Some(has_all && items(document).try_fold(false, |has, item| Some(has || covers(item, wanted)?))?)
        })?,
        (Jsonb::String(text), b'"') => is_printed_as_it_is(text).then(|| unquoted(document) == Some(text))?,
        (Jsonb::Number(_), b'-' | b'0'..=b'9') => Jsonb::parse(document).ok()?.contains(wanted),
        (Jsonb::Bool(true), b't') | (Jsonb::Bool(false), b'f') | (Jsonb::Null, b'n') => true,
        _ => false,
    })
}

/// The value under `name`, if `document` is an object that has one.
#[inline]
fn member<'a>(document: &'a str, name: &str) -> Option<&'a str> {
    let (bytes, mut key) = (document.as_bytes(), document.starts_with('{').then_some(1)?);
    while bytes.get(key) == Some(&b'"') {
        let key_end = string_end(bytes, key);
        let (value, end) = (key_end + ": ".len(), value_end(bytes, key_end + ": ".len()));
        if bytes.get(key + 1..key_end - 1) == Some(name.as_bytes()) {
            return document.get(value..end);
        }
        key = end + ", ".len();
    }
    None
}

fn items(array: &str) -> impl Iterator<Item = &str> {
    let mut next = 1;
    std::iter::from_fn(move || {
        let (start, end) = (next + 1 < array.len()).then(|| (next, value_end(array.as_bytes(), next)))?;
        next = end + ", ".len();
        array.get(start..end)
    })
}

/// The place after the string whose opening quote is at `start`.
#[inline(always)]
fn string_end(bytes: &[u8], start: usize) -> usize {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    // The lowest bit that this sets is in the first byte of `word` that equals `byte`.
    let matches = |word: u64, byte: u8| {
        let zeroed = word ^ (ONES * u64::from(byte));
        zeroed.wrapping_sub(ONES) & !zeroed & (ONES << 7)
    };
    let mut at = start + 1;
    loop {
        // Most strings are too short to pay for a call of `memchr`.
        while let Some(&word) = bytes.get(at..).and_then(<[u8]>::first_chunk) {
            let found = matches(u64::from_le_bytes(word), b'"') | matches(u64::from_le_bytes(word), b'\\');
            at += found.trailing_zeros() as usize / 8;
            if found != 0 {
                break;
            }
        }
        match bytes.get(at) {
            Some(b'"') | None => return at + 1,
            Some(b'\\') => at += 2,
            Some(_) => at += 1,
        }
    }
}

/// The place after the value that begins at `start`.
#[inline(always)]
fn value_end(bytes: &[u8], start: usize) -> usize {
    let (mut at, mut depth) = (start, 0_usize);
    while let Some(byte) = bytes.get(at) {
        match byte {
            b'"' if depth == 0 => return string_end(bytes, at),
            b'"' => at = string_end(bytes, at) - 1,
            b',' | b'}' | b']' if depth == 0 => break,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    at
}
