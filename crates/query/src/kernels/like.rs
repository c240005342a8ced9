//! LIKE, with a constant pattern whose only wildcard is `%`. Such a pattern is pieces of text that must come in order, and
//! each is best taken where it first occurs. In UTF-8, bytes match only where characters do.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::buffer::BooleanBuffer;
use memchr::memmem::Finder;

/// If it `ignores_case`, that is of ASCII's letters alone.
pub fn like(texts: &ArrayRef, pattern: &ArrayRef, escape: &ArrayRef, ignores_case: bool) -> Option<ArrayRef> {
    let (pattern, escape) = (constant(pattern)?, constant(escape)?);
    if pattern.contains('_') || !(escape.is_empty() || escape.len() == 1 && !pattern.contains(escape)) {
        return None;
    }
    let texts = texts.as_string::<i32>();
    let offsets = texts.value_offsets();
    let fold = |bytes| if ignores_case { Cow::Owned(<[u8]>::to_ascii_lowercase(bytes)) } else { Cow::Borrowed(bytes) };
    let (all, pattern) =
        (fold(&texts.values()[offsets[0] as usize..offsets[texts.len()] as usize]), fold(pattern.as_bytes()));
    let pieces: Vec<_> = pattern.split(|&byte| byte == b'%').collect();
    let [prefix, middle @ .., suffix] = &pieces[..] else { return None };
    let finders: Vec<_> = middle.iter().filter(|piece| !piece.is_empty()).map(Finder::new).collect();

    // One search through all the texts passes over most of those that lack the first piece.
    let mut next_found = None;
    let mut matches = |row: usize| {
        let (start, end) = ((offsets[row] - offsets[0]) as usize, (offsets[row + 1] - offsets[0]) as usize);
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

fn constant(array: &ArrayRef) -> Option<&str> {
    (array.len() == 1 && array.is_valid(0)).then(|| array.as_string::<i32>().value(0))
}
