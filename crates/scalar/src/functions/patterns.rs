//! `text LIKE ANY (patterns)`, and the same with ALL, ILIKE, `~`, `~*` or the opposite of one.

use freshet_types::{SqlResult, Type, Value};

use super::polymorphic::{BOOL, CollationUse, Polymorphic, Slot, TEXT, TEXTS, function};
use super::text::matches_pattern;
use super::{Arguments, regex};

/// They take the text, the patterns, the operator's symbol, and whether it must hold for all.
pub(super) static FUNCTIONS: &[Polymorphic] = &[
    function("matches each", &[TEXT, TEXTS, TEXT, BOOL], BOOL, quantified)
        .taking_nulls()
        .using(CollationUse::Characters),
    function("matches each", &[Slot::Is(Type::Char(None)), TEXTS, TEXT, BOOL], BOOL, quantified)
        .taking_nulls()
        .using(CollationUse::Characters),
];

fn quantified(a: Arguments<'_>) -> SqlResult<Value> {
    if a.values[1].is_null() {
        return Ok(Value::Null);
    }
    let (symbol, is_all) = (a.text(2)?, a.values[3] == Value::Bool(true));
    let mut result = Value::Bool(is_all);
    for pattern in a.texts(1)? {
        match pattern.filter(|_| !a.values[0].is_null()) {
            None => result = Value::Null,
            Some(pattern) if (matches(a, symbol, pattern)? != symbol.starts_with('!')) != is_all => {
                return Ok(Value::Bool(!is_all));
            }
            Some(_) => {}
        }
    }
    Ok(result)
}

fn matches(a: Arguments<'_>, symbol: &str, pattern: &str) -> SqlResult<bool> {
    let (text, ignores_case, interrupt) = (a.text(0)?, symbol.ends_with('*'), &a.context.interrupt);
    match a.collated.filter(|_| ignores_case) {
        _ if !symbol.contains("~~") => {
            Ok(regex::is_match(a, pattern, if ignores_case { "i" } else { "" })? == Value::Bool(true))
        }
        Some(collation) => {
            matches_pattern(&collation.lower(text)?, &collation.lower(pattern)?, Some('\\'), false, interrupt)
        }
        None => matches_pattern(text, pattern, Some('\\'), ignores_case, interrupt),
    }
}
