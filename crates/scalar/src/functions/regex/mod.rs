//! The operators and functions of regular expressions.

mod pieces;
mod search;
mod translate;
mod ways;

use std::ops::Range;
use std::sync::Arc;

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::error::check_length;
use freshet_value::locale::Collation;
use regex_syntax::hir::Hir;

use self::search::Compiled;
use self::translate::{Flags, of_similar};
use super::polymorphic::{BOOL, CollationUse, INT, Polymorphic, Slot, TEXT, TEXTS, function};
use super::text::escape_character;
use super::{Arguments, Body, list, text};

/// A char's padding takes part in a match.
const PADDED: Slot = Slot::Is(Type::Char(None));

const fn searching(name: &'static str, slots: &'static [Slot], returns: Slot, body: Body) -> Polymorphic {
    function(name, slots, returns, body).using(CollationUse::Characters)
}

pub(super) static FUNCTIONS: &[Polymorphic] = &[
    searching("~", &[TEXT, TEXT], BOOL, |a| is_match(a, a.text(1)?, "")),
    searching("~", &[PADDED, TEXT], BOOL, |a| is_match(a, a.text(1)?, "")),
    searching("~*", &[TEXT, TEXT], BOOL, |a| is_match(a, a.text(1)?, "i")),
    searching("~*", &[PADDED, TEXT], BOOL, |a| is_match(a, a.text(1)?, "i")),
    searching("regexp_like", &[TEXT; 3], BOOL, |a| is_match(a, a.text(1)?, once(a, 2)?)).optional(1),
    function("similar_to_escape", &[TEXT, TEXT], TEXT, |a| {
        text(of_similar(a.text(0)?, escape_character(a.text_or(1, "\\")?)?)?)
    })
    .optional(1),
    searching("substring", &[TEXT, TEXT], TEXT, |a| {
        Ok(first_groups(a, "")?.and_then(|groups| groups[0]).map_or(Value::Null, |it| Value::Text(it.into())))
    }),
    searching("regexp_substr", &[TEXT, TEXT, INT, INT, TEXT], TEXT, |a| {
        nth(a)?.map_or(Ok(Value::Null), |found| text(&a.text(0)?[found]))
    })
    .optional(3),
    searching("regexp_instr", &[TEXT, TEXT, INT, INT], INT, |a| {
        let source = a.text(0)?;
        Ok(Value::Int(nth(a)?.map_or(0, |found| source[..found.start].chars().count() as i64 + 1)))
    })
    .optional(2),
    searching("regexp_match", &[TEXT; 3], TEXTS, |a| first_groups(a, once(a, 2)?)?.map_or(Ok(Value::Null), texts))
        .optional(1),
    searching("matches of", &[TEXT; 3], Slot::ArrayOf(Type::Bytea), |a| {
        let (source, flags) = (a.text(0)?, a.text_or(2, "")?);
        let regex = compile(a, a.text(1)?, flags)?;
        list(find_all(a, &regex, flags)?.into_iter().map(|found| texts(shown_groups(&regex, source, found)?)))
    })
    .optional(1),
    searching("regexp_count", &[TEXT, TEXT], INT, |a| {
        Ok(Value::Int(find_all(a, &*compile(a, a.text(1)?, "")?, "g")?.len() as i64))
    }),
    searching("regexp_replace", &[TEXT; 4], TEXT, replace).optional(1),
    searching("regexp_split_to_array", &[TEXT; 3], TEXTS, split).optional(1),
];

/// Shows `look` the syntax tree of a pattern, in which classes and the cases of letters are spelled out.
pub fn with_regex_tree<T>(
    pattern: &str,
    flags: &str,
    collation: Option<&Collation>,
    look: impl FnOnce(&Hir) -> T,
) -> SqlResult<T> {
    Ok(look(&Compiled::for_text("", pattern, Flags::default().with(flags)?, collation)?.tree))
}

fn compile(a: Arguments<'_>, pattern: &str, flags: &str) -> SqlResult<Arc<Compiled>> {
    Compiled::for_text(a.text(0)?, pattern, Flags::default().with(flags)?, a.collated)
}

/// The flags of a function that takes no `g`.
fn once(a: Arguments<'_>, index: usize) -> SqlResult<&str> {
    let message = "this function does not support the \"global\" option";
    Some(a.text_or(index, "")?)
        .filter(|it| !it.contains('g'))
        .ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message))
}

/// The third argument is the character to start from, and the fourth says which match.
fn nth(a: Arguments<'_>) -> SqlResult<Option<Range<usize>>> {
    let [start, nth] = [2, 3].map(|index| a.values.get(index).map_or(Ok(1), |_| a.integer(index)));
    let (Ok(start), Ok(nth)) = (usize::try_from(start? - 1), usize::try_from(nth? - 1)) else {
        return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "a start and a count must be positive"));
    };
    let source = a.text(0)?;
    let Some(from) = source.char_indices().map(|it| it.0).chain([source.len()]).nth(start) else { return Ok(None) };
    let regex = compile(a, a.text(1)?, once(a, 4)?)?;
    Ok(find_from(a, &regex, from, nth + 1)?.into_iter().nth(nth))
}

pub(super) fn is_match(a: Arguments<'_>, pattern: &str, flags: &str) -> SqlResult<Value> {
    Ok(Value::Bool(compile(a, pattern, flags)?.is_match(a.text(0)?)))
}

fn texts(parts: Vec<Option<&str>>) -> SqlResult<Value> {
    list(parts.into_iter().map(|part| part.map_or(Ok(Value::Null), text)))
}

/// The groups, or the whole match if there are none.
fn shown_groups<'t>(regex: &Compiled, source: &'t str, found: Range<usize>) -> SqlResult<Vec<Option<&'t str>>> {
    Ok(regex.groups(source, found)?.split_off(regex.group_count().min(1)))
}

fn first_groups<'a>(a: Arguments<'a>, flags: &str) -> SqlResult<Option<Vec<Option<&'a str>>>> {
    let (source, regex) = (a.text(0)?, compile(a, a.text(1)?, flags)?);
    regex.find(source, 0)?.map(|found| shown_groups(&regex, source, found)).transpose()
}

/// Without the flag `g`, only the first. An empty match may follow another directly.
fn find_all(a: Arguments<'_>, regex: &Compiled, flags: &str) -> SqlResult<Vec<Range<usize>>> {
    find_from(a, regex, 0, if flags.contains('g') { usize::MAX } else { 1 })
}

fn find_from(a: Arguments<'_>, regex: &Compiled, mut from: usize, count_max: usize) -> SqlResult<Vec<Range<usize>>> {
    let (source, mut all) = (a.text(0)?, Vec::new());
    while from <= source.len()
        && all.len() < count_max
        && let Some(found) = regex.find(source, from)?
    {
        a.context.interrupt.check()?;
        check_length(all.len() * size_of::<Range<usize>>())?;
        from =
            found.end + if found.is_empty() { source[found.end..].chars().next().map_or(1, char::len_utf8) } else { 0 };
        all.push(found);
    }
    Ok(all)
}

fn replace(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, template, flags) = (a.text(0)?, a.text(2)?, a.text_or(3, "")?);
    let (regex, mut out, mut copied) = (compile(a, a.text(1)?, flags)?, String::new(), 0);
    for found in find_all(a, &regex, flags)? {
        out.push_str(&source[copied..found.start]);
        let (mut groups, mut rest) = (Vec::new(), template.chars().peekable());
        while let Some(next) = rest.next() {
            match rest.next_if(|it| next == '\\' && matches!(it, '1'..='9' | '&' | '\\')) {
                Some('&') => out.push_str(&source[found.clone()]),
                Some(digit @ '1'..='9') => {
                    if groups.is_empty() {
                        groups = regex.groups(source, found.clone())?;
                    }
                    out.extend(groups.get(digit as usize - '0' as usize).copied().flatten());
                }
                _ => out.push(next),
            }
            check_length(out.len())?;
        }
        copied = found.end;
    }
    text(out + &source[copied..])
}

/// An empty match does not count at either end, or right after another match.
fn split(a: Arguments<'_>) -> SqlResult<Value> {
    let (source, regex) = (a.text(0)?, compile(a, a.text(1)?, once(a, 2)?)?);
    let (mut parts, mut start, mut last_end) = (Vec::new(), 0, 0);
    for found in find_all(a, &regex, "g")? {
        if found.start < source.len() && found.end > last_end {
            parts.push(Some(&source[start..found.start]));
            start = found.end;
        }
        last_end = found.end;
    }
    parts.push(Some(&source[start..]));
    texts(parts)
}
