//! The operator `~`, for the part of PostgreSQL's regular expressions that the regex crate reads alike. Classes of
//! characters are spelled out, as the collation has them.

use std::cell::RefCell;
use std::fmt::Write;
use std::sync::Arc;

use freshet_types::Type::{Bool, Int4, Text};
use freshet_types::{SqlError, SqlResult, Value};
use freshet_value::locale::{CharacterClass, Collation};
use parking_lot::RwLock;
use regex::{Regex, RegexBuilder};

use super::{Arguments, Function, immutable};

const COMPILED_BYTES_MAX: usize = 256 << 10;
/// A class of all Unicode's letters takes about 50 kB.
const COMPILED_WITH_CLASSES_BYTES_MAX: usize = 2 << 20;
const KEPT_MAX: usize = 16;

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("~", &[Text, Text], Bool, |a| matches(a, None)),
    immutable("collated ~", &[Text, Text, Int4], Bool, |a| matches(a, Some(a.collation()?))),
];

struct Compiled {
    pattern: String,
    collation: Option<u64>,
    regex: Regex,
    uses_collation: bool,
}

/// Newest last. A statement may try several patterns on each row, and one with classes takes milliseconds to compile.
static KEPT: RwLock<Vec<Arc<Compiled>>> = RwLock::new(Vec::new());

thread_local! {
    /// Most statements try one pattern on many rows.
    static LAST: RefCell<Option<Arc<Compiled>>> = const { RefCell::new(None) };
}

/// With no collation, only ASCII has classes.
fn matches(a: Arguments<'_>, collation: Option<&Collation>) -> SqlResult<Value> {
    let (text, pattern) = (a.text(0)?, a.text(1)?);
    LAST.with_borrow_mut(|last| {
        let compiled = match last {
            Some(last) if last.is(pattern, collation) => last,
            _ => last.insert(find_or_compile(pattern, collation)?),
        };
        if let Some(collation) = collation.filter(|_| compiled.uses_collation) {
            collation.check_classes(text)?;
        }
        Ok(Value::Bool(compiled.regex.is_match(text)))
    })
}

impl Compiled {
    fn is(&self, pattern: &str, collation: Option<&Collation>) -> bool {
        self.pattern == pattern && self.collation == collation.map(Collation::id)
    }
}

fn find_or_compile(pattern: &str, collation: Option<&Collation>) -> SqlResult<Arc<Compiled>> {
    if let Some(kept) = KEPT.read().iter().find(|kept| kept.is(pattern, collation)) {
        return Ok(kept.clone());
    }
    let (compiled, mut kept) = (Arc::new(compile(pattern, collation)?), KEPT.write());
    if kept.len() == KEPT_MAX {
        kept.remove(0);
    }
    kept.push(compiled.clone());
    Ok(compiled)
}

fn compile(pattern: &str, collation: Option<&Collation>) -> SqlResult<Compiled> {
    let refuse = || SqlError::unsupported(format_args!("the regular expression \"{pattern:.80}\""));
    let (mut translated, mut uses_collation) = (String::new(), false);
    for piece in pieces(pattern).ok_or_else(refuse)? {
        match piece {
            Piece::Plain(text) => translated.push_str(text),
            Piece::Class(name) => {
                uses_collation |= write_class(name, collation, &mut translated)?.ok_or_else(refuse)?
            }
        }
        if uses_collation && translated.len() > COMPILED_WITH_CLASSES_BYTES_MAX {
            return Err(refuse());
        }
    }
    let bytes_max = if uses_collation { COMPILED_WITH_CLASSES_BYTES_MAX } else { COMPILED_BYTES_MAX };
    let mut builder = RegexBuilder::new(&translated);
    builder.dot_matches_new_line(true).size_limit(bytes_max).dfa_size_limit(bytes_max);
    let regex = builder.build().map_err(|_| refuse())?;
    Ok(Compiled { pattern: pattern.to_owned(), collation: collation.map(Collation::id), regex, uses_collation })
}

/// Says whether it asked the collation, or gives `None` if there is no such class.
fn write_class(name: &str, collation: Option<&Collation>, out: &mut String) -> SqlResult<Option<bool>> {
    let (base, extra) = if name == "word" { ("alnum", "_") } else { (name, "") };
    let class = CharacterClass::ALL.into_iter().find(|class| class.name() == base);
    match (class, collation) {
        (Some(class), Some(collation)) => {
            out.extend(["[", extra]);
            for range in collation.class(class)? {
                write!(out, "\\x{{{:x}}}-\\x{{{:x}}}", *range.start() as u32, *range.end() as u32)
                    .expect("it is memory");
            }
            out.push(']');
            return Ok(Some(true));
        }
        (None, _) if name == "cntrl" => out.push_str("[\\x00-\\x1f\\x7f-\\x9f]"),
        (None, _) if !matches!(name, "ascii" | "blank" | "xdigit") => return Ok(None),
        _ => out.extend(["[[:", name, ":]]"]),
    }
    Ok(Some(false))
}

enum Piece<'a> {
    Plain(&'a str),
    Class(&'a str),
}

/// `None` if it has anything whose meaning may differ.
fn pieces(pattern: &str) -> Option<Vec<Piece<'_>>> {
    use Piece::{Class, Plain};
    let (mut pieces, mut rest, mut in_brackets) = (Vec::new(), pattern, false);
    while let Some(next) = rest.chars().next() {
        let (taken, piece) = match (next, rest.as_bytes().get(1)) {
            ('\\', Some(b'd')) => (2, Class("digit")),
            ('\\', Some(b's')) => (2, Class("space")),
            ('\\', Some(b'w')) => (2, Class("word")),
            ('\\', Some(byte)) if byte.is_ascii_punctuation() && !b"<>".contains(byte) => (2, Plain(&rest[..2])),
            ('\\', _) => return None,
            ('[', Some(b':')) if in_brackets => {
                rest[2..].split_once(":]").map(|(name, _)| (name.len() + 4, Class(name)))?
            }
            ('[', _) | ('&', Some(b'&')) | ('-', Some(b'-')) | ('~', Some(b'~')) if in_brackets => return None,
            ('[', _) if rest.starts_with("[]") || rest.starts_with("[^]") => return None,
            ('(', Some(b'?')) if !in_brackets && !rest.starts_with("(?:") => return None,
            ('{', next) if !in_brackets && !next.is_some_and(u8::is_ascii_digit) => return None,
            _ => {
                in_brackets = next == '[' || (in_brackets && next != ']');
                (next.len_utf8(), Plain(&rest[..next.len_utf8()]))
            }
        };
        pieces.push(piece);
        rest = &rest[taken..];
    }
    Some(pieces)
}
