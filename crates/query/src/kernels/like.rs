//! LIKE, with a constant pattern that escapes nothing. If its only wildcard is `%`, it is pieces of text that must come in
//! order, and each is best taken where it first occurs. In UTF-8, bytes match only where characters do.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray};
use datafusion::arrow::buffer::BooleanBuffer;
use freshet_value::locale::Collation;
use memchr::memmem::Finder;

use super::texts::{change_case, constant_text};

/// A pattern with `_` may be tried at each place in a text, so a longer one is left to the evaluator, which can be interrupted.
const TRIED_BYTES_MAX: usize = 64;

/// If it `ignores_case`, that is of ASCII's letters alone.
pub fn like(texts: &StringArray, pattern: &ArrayRef, escape: &ArrayRef, ignores_case: bool) -> Option<ArrayRef> {
    match_each(texts, without_escapes(pattern, escape)?, ignores_case)
}

/// ILIKE under `collation`.
pub fn in_lower_case(
    texts: &StringArray,
    pattern: &ArrayRef,
    escape: &ArrayRef,
    collation: &Collation,
) -> Option<ArrayRef> {
    let pattern = collation.lower(without_escapes(pattern, escape)?).ok()?;
    match_each(change_case(texts, collation, false)?.as_string(), &pattern, false)
}

fn without_escapes<'a>(pattern: &'a ArrayRef, escape: &ArrayRef) -> Option<&'a str> {
    let escape = constant_text(escape)?;
    constant_text(pattern).filter(|pattern| escape.is_empty() || escape.len() == 1 && !pattern.contains(escape))
}

fn match_each(texts: &StringArray, pattern: &str, ignores_case: bool) -> Option<ArrayRef> {
    let offsets = texts.value_offsets();
    let fold = |bytes| if ignores_case { Cow::Owned(<[u8]>::to_ascii_lowercase(bytes)) } else { Cow::Borrowed(bytes) };
    let (all, pattern) =
        (fold(&texts.values()[offsets[0] as usize..offsets[texts.len()] as usize]), fold(pattern.as_bytes()));
    let pieces: Vec<_> = pattern.split(|&byte| byte == b'%').collect();
    let place = |row: usize| (offsets[row] - offsets[0]) as usize;
    let ([prefix, middle @ .., suffix], false) = (&pieces[..], pattern.contains(&b'_')) else {
        let matches = |row| matches_by_steps(&all[place(row)..place(row + 1)], &pattern);
        let results = (pattern.len() <= TRIED_BYTES_MAX).then(|| BooleanBuffer::collect_bool(texts.len(), matches))?;
        return Some(Arc::new(BooleanArray::new(results, texts.nulls().cloned())));
    };
    let finders: Vec<_> = middle.iter().filter(|piece| !piece.is_empty()).map(Finder::new).collect();

    // One search through all the texts passes over most of those that lack the first piece.
    let mut next_found = None;
    let mut matches = |row: usize| {
        let (start, end) = (place(row), place(row + 1));
        if let Some(first) = finders.first() {
            let search = || first.find(&all[start..]).map_or(all.len(), |at| start + at);
            if *next_found.insert(next_found.filter(|&at| at >= start).unwrap_or_else(search)) >= end {
                return None;
            }
        }
        let text = &all[start..end];
        let text = if prefix.is_empty() { text } else { text.strip_prefix(*prefix)? };
        let text = if suffix.is_empty() { text } else { text.strip_suffix(*suffix)? };
        finders.iter().try_fold(text, |rest, piece| Some(&rest[piece.find(rest)? + piece.needle().len()..]))
    };
    let results = BooleanBuffer::collect_bool(texts.len(), |row| matches(row).is_some());
    Some(Arc::new(BooleanArray::new(results, texts.nulls().cloned())))
}

/// On a mismatch the latest `%` takes one more character. No earlier one need ever take more.
fn matches_by_steps(mut text: &[u8], mut pattern: &[u8]) -> bool {
    fn after_a_character(text: &[u8]) -> Option<&[u8]> {
        text.get(text.first()?.leading_ones().max(1) as usize..)
    }
    let mut retry = None;
    loop {
        (text, pattern) = match (text, pattern) {
            ([], []) | (_, [b'%']) => return true,
            (_, [b'%', rest @ ..]) => *retry.insert((text, rest)),
            (_, [b'_', rest @ ..]) if let Some(text) = after_a_character(text) => (text, rest),
            ([found, text @ ..], [wanted, rest @ ..]) if found == wanted => (text, rest),
            _ => match retry.and_then(|(text, rest)| Some((after_a_character(text)?, rest))) {
                Some(further) => *retry.insert(further),
                None => return false,
            },
        };
    }
}
