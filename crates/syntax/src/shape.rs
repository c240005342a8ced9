//! A statement without its values, which is how it is counted, shown to others and logged.
//!
//! ```text
//! SELECT a FROM t /* request 7 */ WHERE b = 'x' AND c IN (1, 2, 3) LIMIT $1
//! SELECT a FROM t WHERE b = $2 AND c IN ($3 /*, ... */) LIMIT $1
//! ```
//!
//! The notation is that of PostgreSQL 18's `pg_stat_statements`. Unlike that, this works on words and not on a tree, so
//! a statement that does not parse has a shape too.

use std::fmt::Write;

use xxhash_rust::xxh3::Xxh3;

use super::split::{Lexeme, lexeme};

/// Clients make up a name for each savepoint, cursor and prepared statement.
const NAMING_COMMANDS: [&str; 10] =
    ["savepoint", "release", "rollback", "deallocate", "declare", "fetch", "move", "close", "prepare", "execute"];
/// Such a name is among the first few words, as in `FETCH FORWARD 10 FROM name`.
const NAMING_WORDS_MAX: usize = 5;

/// What statements have in common that differ only in their values, comments, spacing and case.
#[derive(Debug, PartialEq, Eq)]
pub struct Shape {
    /// The same on every node.
    pub id: i64,
    pub text: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Part<'a> {
    Word(&'a str),
    /// A parameter, or else a constant.
    Value(Option<u32>),
}

impl Shape {
    /// The shape of `statement`, which may have been cut anywhere.
    pub fn of(statement: &str) -> Shape {
        let parts = parts(statement);
        let parameters = parts.iter().filter_map(|it| if let Part::Value(number) = it.0 { number } else { None });
        let mut last_number = u64::from(parameters.max().unwrap_or(0));
        let (mut text, mut id, mut at) = (String::new(), Xxh3::new(), 0);
        while let Some(&(part, follows_space)) = parts.get(at) {
            text.extend((follows_space && at > 0).then_some(' '));
            match part {
                Part::Word(word) => {
                    text.push_str(word);
                    let folded = if word.starts_with('"') { word.to_owned() } else { word.to_ascii_lowercase() };
                    id.update(folded.as_bytes());
                }
                Part::Value(number) => {
                    last_number += u64::from(number.is_none());
                    write!(text, "${}", number.map_or(last_number, u64::from)).expect("writing to memory");
                    if let Some(length) = list_at(&parts, at) {
                        text.push_str(" /*, ... */");
                        at += length - 1;
                    }
                }
            }
            id.update(&[0]);
            at += 1;
        }
        Shape { id: id.digest() as i64, text }
    }
}

/// How many parts make up the list of `IN (…)` or `ARRAY[…]` that begins at `first`, if it has only values.
fn list_at(parts: &[(Part<'_>, bool)], first: usize) -> Option<usize> {
    let [.., (Part::Word(word), _), (Part::Word("(" | "["), _)] = parts[..first] else { return None };
    let is_member = |it: &&(Part<'_>, bool)| matches!(it.0, Part::Value(_) | Part::Word(","));
    let length = is_any(word, &["in", "array"]).then(|| parts[first..].iter().take_while(is_member).count())?;
    matches!(parts.get(first + length), None | Some((Part::Word(")" | "]"), _))).then_some(length)
}

/// Each part, with whether a space or a comment comes before it.
fn parts(mut rest: &str) -> Vec<(Part<'_>, bool)> {
    let (mut parts, mut follows_space, mut is_in_setting) = (Vec::<(Part<'_>, bool)>::new(), false, false);
    while !rest.is_empty() {
        let word_at = |at: usize| if let Some((Part::Word(word), _)) = parts.get(at) { *word } else { "" };
        let (command, last) = (word_at(0), word_at(parts.len().wrapping_sub(1)));
        let (length, kind) = match number_length(rest.as_bytes(), matches!(last, "(" | "[" | "," | "=" | "<" | ">")) {
            Some(length) => (length, Lexeme::Other),
            None => lexeme(rest.as_bytes()),
        };
        let word;
        (word, rest) = rest.split_at(length);
        if !matches!(kind, Lexeme::Other) {
            (follows_space, is_in_setting) = (true, is_in_setting && matches!(kind, Lexeme::Blank));
            if matches!(kind, Lexeme::Semicolon) && !rest.trim_ascii().is_empty() {
                parts.push((Part::Word(word), false));
            }
            continue;
        }
        let is_made_up = parts.len() < NAMING_WORDS_MAX && is_any(command, &NAMING_COMMANDS);
        // A setting's value needs no quotes.
        is_in_setting |= is_any(command, &["set"]) && is_any(last, &["=", "to"]);
        let part = match word.as_bytes() {
            [b'$', ..] => Part::Value(word[1..].parse().ok()),
            [b'0'..=b'9' | b'\'', ..] | [b'e' | b'E', b'\'', ..] | [b'-' | b'.' | b'/', _, ..] => Part::Value(None),
            // What follows a quote that is never closed may be anything.
            [b'"', inside @ ..] if !inside.ends_with(b"\"") => Part::Value(None),
            _ if is_in_setting || is_made_up && word.contains(|it: char| it.is_ascii_digit()) => Part::Value(None),
            _ => Part::Word(word),
        };
        parts.push((part, std::mem::take(&mut follows_space)));
    }
    parts
}

/// The length of the number that `text` begins with, if it does, with all that touches it.
fn number_length(text: &[u8], may_have_sign: bool) -> Option<usize> {
    let sign = usize::from(may_have_sign && text.starts_with(b"-"));
    matches!(text[sign..], [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..]).then_some(())?;
    let goes_on =
        |pair: &[u8]| matches!(pair, [b'e' | b'E', b'+' | b'-'] | [_, b'.' | b'_']) || pair[1].is_ascii_alphanumeric();
    Some(sign + 1 + text[sign..].windows(2).take_while(|pair| goes_on(pair)).count())
}

fn is_any(word: &str, words: &[&str]) -> bool {
    words.iter().any(|it| word.eq_ignore_ascii_case(it))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn no_value_or_comment_is_left() {
        for (statement, shape) in [
            (
                "SELECT a FROM t /* request 7 */ WHERE b = 'x' AND c IN (1, -2, 3) LIMIT $1;",
                "SELECT a FROM t WHERE b = $2 AND c IN ($3 /*, ... */) LIMIT $1",
            ),
            (r"select E'a\'b', $q$c$q$, 1.5e-3, .5, 0x1F, x'1f' -- d", "select $1, $2, $3, $4, $5, x$6"),
            ("SELECT t1.a-1 FROM \"T 2\" WHERE a IN (1, b)", "SELECT t1.a-$1 FROM \"T 2\" WHERE a IN ($2, b)"),
            ("SET app.token TO secret", "SET app.token TO $1"),
            ("ROLLBACK TO SAVEPOINT \"s1403_x1\"", "ROLLBACK TO SAVEPOINT $1"),
            ("SELECT 'cut", "SELECT $1"),
            ("SELECT /* cut", "SELECT $1"),
            ("SELECT \"a, 'b'", "SELECT $1"),
        ] {
            assert_eq!(Shape::of(statement).text, shape);
        }
    }

    #[test]
    fn only_the_words_decide_the_id() {
        let id = |statement| Shape::of(statement).id;
        assert_eq!(id("SELECT a FROM t WHERE b IN (1,2) LIMIT 5"), id("select a\nfrom T where b in ($1) limit $2"));
        assert_ne!(id("SELECT ab FROM t"), id("SELECT a b FROM t"));
        assert_ne!(id("SELECT \"A\""), id("SELECT \"a\""));
    }

    proptest! {
        #[test]
        fn a_string_leaves_no_trace_wherever_it_is_cut(value in "[#é'\\\\\"$/* ]{0,12}", cut in 0..40_usize) {
            let statement = format!("SELECT f('{}') AS a", value.replace('\'', "''"));
            let shape = Shape::of(&statement[..statement.floor_char_boundary(cut)]).text;
            prop_assert!("SELECT f($1) AS a".starts_with(&shape), "{shape}");
        }
    }
}
