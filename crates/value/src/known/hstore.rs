//! The extension `hstore`: pairs of a key and a value, printed as `"a"=>"1", "bb"=>NULL`.

use std::collections::BTreeMap;

use freshet_types::{SqlError, SqlResult, SqlState, Value};

use crate::jsonb::Jsonb;

/// By the key's length and then the key, which is PostgreSQL's order.
pub struct Hstore(BTreeMap<(usize, String), Option<String>>);

impl Hstore {
    /// Reads a literal, or a stored value.
    pub fn parse(text: &str) -> SqlResult<Hstore> {
        let (mut rest, mut pairs) = (text.trim_ascii_start(), Vec::new());
        while !rest.is_empty() {
            pairs.push(pair(&mut rest).ok_or_else(|| SqlError::new(SqlState::SYNTAX_ERROR, "syntax error in hstore"))?);
        }
        let (count, all) = (pairs.len(), Hstore::from_iter(pairs));
        // PostgreSQL does not say which of them it keeps.
        if all.0.len() == count { Ok(all) } else { Err(SqlError::unsupported("an hstore that repeats a key")) }
    }

    /// The stored value.
    pub fn to_value(&self) -> Value {
        let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        let pairs =
            self.pairs().map(|(key, value)| format!("{}=>{}", quoted(key), value.map_or("NULL".into(), quoted)));
        Value::Text(Vec::from_iter(pairs).join(", "))
    }

    /// The pairs as an object. Both types have their keys in one order.
    pub fn to_json(&self) -> Jsonb {
        Jsonb::Object(
            self.pairs()
                .map(|(key, value)| (key.into(), value.map_or(Jsonb::Null, |it| Jsonb::String(it.into()))))
                .collect(),
        )
    }

    /// `None` if there is no such key.
    pub fn get(&self, key: &str) -> Option<Option<&str>> {
        self.0.get(&(key.len(), key.to_owned())).map(Option::as_deref)
    }

    /// Each key and its value, in order.
    pub fn pairs(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        self.0.iter().map(|((_, key), value)| (key.as_str(), value.as_deref()))
    }
}

/// Of two pairs with one key, the later stays.
impl<T: Into<String>> FromIterator<(T, Option<T>)> for Hstore {
    fn from_iter<I: IntoIterator<Item = (T, Option<T>)>>(pairs: I) -> Hstore {
        let owned = pairs.into_iter().map(|(key, value)| (key.into(), value.map(Into::into)));
        Hstore(owned.map(|(key, value): (String, _)| ((key.len(), key), value)).collect())
    }
}

fn pair(rest: &mut &str) -> Option<(String, Option<String>)> {
    let key = word(rest, '=')?;
    *rest = rest.strip_prefix("=>")?.trim_ascii_start();
    let (is_quoted, value) = (rest.starts_with('"'), word(rest, ',')?);
    if !rest.is_empty() {
        *rest = rest.strip_prefix(',')?.trim_ascii_start();
    }
    Some((key, Some(value).filter(|value| is_quoted || !value.eq_ignore_ascii_case("null"))))
}

/// Takes a key or a value and the spaces after it. One that is not quoted also stops at `end`.
fn word(rest: &mut &str, end: char) -> Option<String> {
    let (is_quoted, mut word) = (rest.starts_with('"'), String::new());
    let mut characters = rest[is_quoted.into()..].chars();
    if rest.is_empty() || rest.starts_with('=') && end == '=' {
        return None;
    }
    loop {
        *rest = characters.as_str();
        match characters.next() {
            None if is_quoted => return None,
            None => break,
            Some('"') if is_quoted => {
                *rest = characters.as_str();
                break;
            }
            Some('\\') => word.push(characters.next()?),
            Some(it) if !is_quoted && (it.is_ascii_whitespace() || it == end && !word.is_empty()) => break,
            Some(it) => word.push(it),
        }
    }
    *rest = rest.trim_ascii_start();
    Some(word)
}
