//! Functions of one text whose other operands are constants. They copy each result once, where the evaluator allocates
//! for the operand and for the result. The source's encoding must be UTF-8.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray, StringBuilder};
use datafusion::arrow::datatypes::Int64Type;
use freshet_value::locale::Collation;
use memchr::memmem::Finder;

/// Longer results are left to the evaluator, which counts them as it goes.
const RESULT_BYTES_MAX: usize = 4 << 20;

/// The value of an operand that is the same in all rows, unless that is NULL.
pub fn constant_text(operand: &ArrayRef) -> Option<&str> {
    (operand.len() == 1).then(|| operand.as_string_opt::<i32>()?.iter().next()?)?
}

/// The same for an integer.
pub fn constant_integer(operand: &ArrayRef) -> Option<i64> {
    (operand.len() == 1).then(|| operand.as_primitive_opt::<Int64Type>()?.iter().next()?)?
}

/// The function `name` of each of `texts`, and of the `others`.
pub fn call(name: &str, texts: &StringArray, others: &[ArrayRef]) -> Option<ArrayRef> {
    let count = |operand| usize::try_from(constant_integer(operand)?).ok();
    match (name, others) {
        ("length" | "char_length" | "character_length", []) if !texts.is_ascii() => {
            integers(texts, |text| text.chars().count())
        }
        ("length" | "char_length" | "character_length" | "octet_length", []) => integers(texts, str::len),
        ("strpos", [wanted]) => {
            let wanted = Finder::new(constant_text(wanted)?);
            integers(texts, |text| wanted.find(text.as_bytes()).map_or(0, |at| text[..at].chars().count() + 1))
        }
        ("lower" | "upper", []) => change_ascii_case(texts, name == "upper"),
        ("btrim", []) => parts(texts, |text| text.trim_matches(' ')),
        ("ltrim", []) => parts(texts, |text| text.trim_start_matches(' ')),
        ("rtrim", []) => parts(texts, |text| text.trim_end_matches(' ')),
        ("left", [length]) => substrings(texts, 0, count(length)?),
        ("substr" | "substring", [first]) => substrings(texts, count(first)?.checked_sub(1)?, usize::MAX),
        ("substr" | "substring", [first, length]) => substrings(texts, count(first)?.checked_sub(1)?, count(length)?),
        ("split_part", [separator, field]) => {
            let separator = Finder::new(constant_text(separator).filter(|it| !it.is_empty())?);
            let skipped = count(field)?.checked_sub(1)?;
            parts(texts, |text| {
                let after = |rest: &str| Some(separator.find(rest.as_bytes())? + separator.needle().len());
                let rest = (0..skipped).try_fold(text, |rest, _| Some(&rest[after(rest)?..])).unwrap_or("");
                &rest[..separator.find(rest.as_bytes()).unwrap_or(rest.len())]
            })
        }
        _ => None,
    }
}

fn integers(texts: &StringArray, function: impl Fn(&str) -> usize) -> Option<ArrayRef> {
    Some(Arc::new(Int64Array::from_unary(texts, |text| function(text) as i64)))
}

/// The bytes of all the values together.
pub fn bytes_of(texts: &StringArray) -> &[u8] {
    let offsets = texts.value_offsets();
    &texts.values()[offsets[0] as usize..offsets[texts.len()] as usize]
}

fn parts(texts: &StringArray, part: impl Fn(&str) -> &str) -> Option<ArrayRef> {
    let mut parts = StringBuilder::with_capacity(texts.len(), bytes_of(texts).len());
    parts.extend(texts.iter().map(|text| text.map(&part)));
    let mut parts = parts.finish();
    // Operators that keep a batch are charged for its capacity.
    parts.shrink_to_fit();
    Some(Arc::new(parts))
}

/// `length` characters of each text, after the first `skipped`.
fn substrings(texts: &StringArray, skipped: usize, length: usize) -> Option<ArrayRef> {
    let is_ascii = texts.is_ascii();
    let offset = move |text: &str, characters: usize| match is_ascii {
        true => characters.min(text.len()),
        false => text.char_indices().nth(characters).map_or(text.len(), |(offset, _)| offset),
    };
    parts(texts, |text| {
        let rest = &text[offset(text, skipped)..];
        &rest[..offset(rest, length)]
    })
}

/// Changes the case of ASCII's letters alone.
pub fn change_ascii_case(texts: &StringArray, to_upper: bool) -> Option<ArrayRef> {
    let bytes = if to_upper { bytes_of(texts).to_ascii_uppercase() } else { bytes_of(texts).to_ascii_lowercase() };
    let offsets = texts.offsets().clone().subtract(texts.value_offsets()[0]);
    Some(Arc::new(StringArray::try_new(offsets, bytes.into(), texts.nulls().cloned()).ok()?))
}

/// Changes case as `collation` does.
pub fn change_case(texts: &StringArray, collation: &Collation, to_upper: bool) -> Option<ArrayRef> {
    let change = |text: &str| if to_upper { collation.upper(text).ok() } else { collation.lower(text).ok() };
    let ascii = String::from_iter('\u{1}'..='\u{7f}');
    let usual = if to_upper { ascii.to_ascii_uppercase() } else { ascii.to_ascii_lowercase() };
    // In Turkish, `i` and `I` are no pair.
    if change(&ascii)? != usual || bytes_of(texts).len() > RESULT_BYTES_MAX {
        return None;
    }
    let as_ascii = change_ascii_case(texts, to_upper)?;
    if texts.is_ascii() {
        return Some(as_ascii);
    }
    let mut changed = StringBuilder::with_capacity(texts.len(), bytes_of(texts).len());
    for (text, as_ascii) in texts.iter().zip(as_ascii.as_string::<i32>()) {
        match text {
            Some(text) if !text.is_ascii() => changed.append_value(change(text)?),
            _ => changed.append_option(as_ascii),
        }
    }
    Some(Arc::new(changed.finish()))
}

/// The operator `||`.
pub fn concat(operands: &[ArrayRef], rows: usize) -> Option<ArrayRef> {
    let operands = operands.iter().map(|operand| operand.as_string_opt::<i32>()).collect::<Option<Vec<_>>>()?;
    let bytes = operands.iter().map(|texts| bytes_of(texts).len() * (rows / texts.len())).sum();
    let mut joined = (bytes <= RESULT_BYTES_MAX).then(|| StringBuilder::with_capacity(rows, bytes))?;
    let mut text = String::new();
    for row in 0..rows {
        text.clear();
        text.extend(operands.iter().map(|texts| texts.value(row.min(texts.len() - 1))));
        joined.append_option(operands.iter().all(|texts| texts.is_valid(row.min(texts.len() - 1))).then_some(&text));
    }
    Some(Arc::new(joined.finish()))
}
