//! `tsvector`: a document's lexemes, each with its positions, as in `'cat':3 'fat':2A,5`.

use std::borrow::Cow;
use std::collections::BTreeMap;

use freshet_types::{SqlError, SqlResult, SqlState, Value};

use crate::error::mistyped;

/// A later position counts as this one.
pub(super) const POSITION_MAX: u32 = 16_383;
/// PostgreSQL drops a lexeme's further positions, from about here on.
const POSITIONS_MAX: usize = 255;
/// A longer lexeme is an error there.
pub(super) const LEXEME_BYTES_MAX: usize = 2046;

/// By position, the weight: 0 for `D`, and up to 3 for `A`.
pub(super) type Positions = BTreeMap<u32, u8>;

/// By lexeme, in the order of bytes.
#[derive(Default)]
pub struct Vector(pub(super) BTreeMap<String, Positions>);

/// The number of a weight.
pub(super) fn weight_of(letter: char) -> Option<u8> {
    "DCBA".find(letter.to_ascii_uppercase()).map(|weight| weight as u8)
}

pub(super) fn quoted(lexeme: &str) -> String {
    format!("'{}'", lexeme.replace('\\', "\\\\").replace('\'', "''"))
}

/// Takes a lexeme of a literal. One that is not quoted ends at a space, or at any of `ends`.
pub(super) fn take_lexeme(rest: &mut &str, ends: &str) -> Option<String> {
    let (is_quoted, mut lexeme) = (rest.starts_with('\''), String::new());
    let mut characters = rest[is_quoted.into()..].chars();
    loop {
        *rest = characters.as_str();
        match characters.next() {
            None if is_quoted => return None,
            None => break,
            Some('\'') if is_quoted && !characters.as_str().starts_with('\'') => {
                *rest = characters.as_str();
                break;
            }
            Some('\'') if is_quoted => lexeme.push(characters.next()?),
            Some('\\') => lexeme.push(characters.next()?),
            Some(it) if !is_quoted && (it.is_whitespace() || ends.contains(it)) => break,
            Some(it) => lexeme.push(it),
        }
    }
    (1..=LEXEME_BYTES_MAX).contains(&lexeme.len()).then_some(lexeme)
}

/// Goes through a stored vector's lexemes, each with the text of its positions.
pub fn each_lexeme<'a>(mut rest: &'a str, mut visit: impl FnMut(Cow<'a, str>, &'a str) -> Option<()>) -> SqlResult<()> {
    while !rest.is_empty() {
        let bytes = rest.as_bytes();
        let end = 1 + bytes[1..].iter().position(|byte| matches!(byte, b'\'' | b'\\')).ok_or_else(mistyped)?;
        let lexeme = if bytes[end] == b'\'' && bytes.get(end + 1) != Some(&b'\'') {
            let plain = rest.get(1..end).map(Cow::Borrowed);
            rest = &rest[end + 1..];
            plain
        } else {
            take_lexeme(&mut rest, ":").map(Cow::Owned)
        };
        let (positions, after) = rest.split_at(rest.bytes().position(|byte| byte == b' ').unwrap_or(rest.len()));
        rest = after.get(1..).unwrap_or_default();
        lexeme.and_then(|lexeme| visit(lexeme, positions.get(1..).unwrap_or_default())).ok_or_else(mistyped)?;
    }
    Ok(())
}

impl Vector {
    /// Reads only the lexemes of a stored value that `is_wanted` accepts.
    pub(super) fn part_of(stored: &str, is_wanted: impl Fn(&str) -> bool) -> SqlResult<Vector> {
        let mut vector = Vector::default();
        each_lexeme(stored, |lexeme, list| match is_wanted(&lexeme) {
            true => add_list(vector.0.entry(lexeme.into()).or_default(), list.split_terminator(',')),
            false => Some(()),
        })?;
        Ok(vector)
    }

    /// Reads a literal, or a stored value.
    pub fn parse(text: &str) -> SqlResult<Vector> {
        let (mut vector, mut rest) = (Vector::default(), text.trim_ascii_start());
        while !rest.is_empty() {
            vector.take_entry(&mut rest).ok_or_else(|| {
                SqlError::new(SqlState::SYNTAX_ERROR, format!("syntax error in tsvector: \"{text}\""))
            })?;
        }
        Ok(vector)
    }

    fn take_entry(&mut self, rest: &mut &str) -> Option<()> {
        let positions = self.0.entry(take_lexeme(rest, ":")?).or_default();
        if let Some(after) = rest.strip_prefix(':') {
            let list;
            (list, *rest) = after.split_once(|it: char| it.is_ascii_whitespace()).unwrap_or((after, ""));
            add_list(positions, list.split(','))?;
        }
        *rest = rest.trim_ascii_start();
        Some(())
    }

    /// The vector of some lexemes, which come in the order of their positions.
    pub fn of(lexemes: Vec<(String, u32)>) -> Vector {
        let mut vector = Vector::default();
        for (lexeme, position) in lexemes {
            let positions = vector.0.entry(lexeme).or_default();
            if positions.len() < POSITIONS_MAX {
                add(positions, position, 0);
            }
        }
        vector
    }

    /// The stored value.
    pub fn to_value(&self) -> Value {
        let entry = |(lexeme, positions): (&String, &Positions)| {
            let list = positions
                .iter()
                .take(POSITIONS_MAX + 1)
                .map(|(at, &weight)| format!("{at}{}", ["", "C", "B", "A"][usize::from(weight)]));
            format!(
                "{}{}{}",
                quoted(lexeme),
                if positions.is_empty() { "" } else { ":" },
                Vec::from_iter(list).join(",")
            )
        };
        Value::Text(Vec::from_iter(self.0.iter().map(entry)).join(" "))
    }

    /// How many lexemes it has.
    pub fn lexemes(&self) -> usize {
        self.0.len()
    }

    /// `setweight`.
    pub fn weighted(mut self, letter: &str) -> SqlResult<Vector> {
        let weight = letter.chars().next().and_then(weight_of);
        let weight = weight.ok_or_else(|| SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "unrecognized weight"))?;
        self.0.values_mut().flat_map(Positions::values_mut).for_each(|it| *it = weight);
        Ok(self)
    }

    /// `strip`.
    pub fn stripped(mut self) -> Vector {
        self.0.values_mut().for_each(Positions::clear);
        self
    }

    /// The operator `||`.
    pub fn followed_by(mut self, other: Vector) -> Vector {
        let last = self.0.values().flat_map(Positions::keys).max().copied().unwrap_or(0);
        for (lexeme, later) in other.0 {
            let positions = self.0.entry(lexeme).or_default();
            later
                .into_iter()
                .for_each(|(at, weight)| _ = positions.entry(POSITION_MAX.min(last + at)).or_insert(weight));
        }
        self
    }

    /// The positions of each lexeme that is `word`, or that begins with it.
    pub(super) fn find<'a>(&'a self, word: &'a str, is_prefix: bool) -> impl Iterator<Item = &'a Positions> {
        let from = self.0.range(word.to_owned()..);
        from.take_while(move |(it, _)| *it == word || is_prefix && it.starts_with(word)).map(|(_, positions)| positions)
    }
}

/// Adds positions that are written as `7` or `7A`.
fn add_list<'a>(positions: &mut Positions, items: impl Iterator<Item = &'a str>) -> Option<()> {
    for item in items {
        let weight = item.chars().last().and_then(weight_of);
        let position = item[..item.len() - usize::from(weight.is_some())].parse().ok().filter(|&it| it > 0)?;
        add(positions, position, weight.unwrap_or(0));
    }
    Some(())
}

fn add(positions: &mut Positions, position: u32, weight: u8) {
    let kept = positions.entry(position.min(POSITION_MAX)).or_default();
    *kept = weight.max(*kept);
}
