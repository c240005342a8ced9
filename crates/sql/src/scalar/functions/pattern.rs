//! The operator `~`, for the part of PostgreSQL's regular expressions that the regex crate reads alike.

use std::cell::RefCell;

use freshet_types::Type::{Bool, Text};
use freshet_types::{SqlError, SqlResult, Value};
use regex::{Regex, RegexBuilder};

use super::{Arguments, Function, immutable};

const COMPILED_BYTES_MAX: usize = 256 << 10;

pub(super) static FUNCTIONS: &[Function] = &[immutable("~", &[Text, Text], Bool, matches)];

thread_local! {
    /// Most statements try one pattern on many rows.
    static LAST: RefCell<Option<(String, Regex)>> = const { RefCell::new(None) };
}

fn matches(a: Arguments<'_>) -> SqlResult<Value> {
    let (text, pattern) = (a.text(0)?, a.text(1)?);
    LAST.with_borrow_mut(|last| {
        let (_, regex) = match last {
            Some(last) if last.0 == pattern => last,
            _ => last.insert((pattern.to_owned(), compile(pattern)?)),
        };
        Ok(Value::Bool(regex.is_match(text)))
    })
}

fn compile(pattern: &str) -> SqlResult<Regex> {
    let regex = translate(pattern).and_then(|pattern| {
        let mut builder = RegexBuilder::new(&pattern);
        builder.dot_matches_new_line(true).size_limit(COMPILED_BYTES_MAX).dfa_size_limit(COMPILED_BYTES_MAX);
        builder.build().ok()
    });
    regex.ok_or_else(|| SqlError::unsupported(format_args!("the regular expression \"{pattern:.80}\"")))
}

/// `None` if it has anything whose meaning may differ.
fn translate(pattern: &str) -> Option<String> {
    let (mut translated, mut rest, mut in_brackets) = (String::new(), pattern, false);
    while let Some(next) = rest.chars().next() {
        let (taken, meaning) = match (next, rest.as_bytes().get(1)) {
            ('\\', Some(b'd')) => (2, "[[:digit:]]"),
            ('\\', Some(b's')) => (2, "[[:space:]]"),
            ('\\', Some(b'w')) => (2, "[[:word:]]"),
            ('\\', Some(byte)) if byte.is_ascii_punctuation() && !b"<>".contains(byte) => (2, &rest[..2]),
            ('\\', _) => return None,
            ('[', Some(b':')) if in_brackets => rest.find(":]").map(|end| (end + 2, &rest[..end + 2]))?,
            ('[', _) | ('&', Some(b'&')) | ('-', Some(b'-')) | ('~', Some(b'~')) if in_brackets => return None,
            ('[', _) if rest.starts_with("[]") || rest.starts_with("[^]") => return None,
            ('(', Some(b'?')) if !in_brackets && !rest.starts_with("(?:") => return None,
            ('{', next) if !in_brackets && !next.is_some_and(u8::is_ascii_digit) => return None,
            _ => {
                in_brackets = next == '[' || (in_brackets && next != ']');
                (next.len_utf8(), &rest[..next.len_utf8()])
            }
        };
        translated.push_str(meaning);
        rest = &rest[taken..];
    }
    Some(translated)
}
