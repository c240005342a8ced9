//! `jsonb`. A value is stored as the text that PostgreSQL prints for it: one space after each comma and colon, numbers
//! without exponents, and an object's keys once each, the shorter first. Two texts may still be equal values, as
//! `[1.0]` and `[1]` are.
//!
//! PostgreSQL measures keys in the bytes of its database's encoding. A [`Jsonb`] that has been parsed has them in the order of
//! UTF-8, by which they are looked up, and is [put in the source's](Jsonb::in_order_of) before its order can show.

use std::collections::BTreeMap;

use freshet_types::{SqlError, SqlResult, SqlState, Value};
use serde::de::{MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::error::{check_length, mistyped};
use crate::locale::Encoding;
use crate::{format, numeric};

/// Everything here recurses, and must fit a thread's stack.
const DEPTH_MAX: usize = 200;

/// The kinds are in the order in which they sort.
#[derive(Clone)]
pub enum Jsonb {
    Null,
    String(String),
    Number(Value),
    Bool(bool),
    Array(Vec<Jsonb>),
    Object(Vec<(String, Jsonb)>),
}

impl Jsonb {
    pub fn parse(text: &str) -> SqlResult<Jsonb> {
        Jsonb::read(from_str(text)?, 0, &mut 0)
    }

    /// `digit_bytes` counts what the numbers take, since a short exponent makes a long one.
    fn read(raw: &RawValue, depth: usize, digit_bytes: &mut usize) -> SqlResult<Jsonb> {
        check_depth(depth)?;
        let (text, mut inner) = (raw.get(), |raw| Jsonb::read(raw, depth + 1, digit_bytes));
        Ok(match text.as_bytes()[0] {
            b'n' => Jsonb::Null,
            b't' | b'f' => Jsonb::Bool(text == "true"),
            b'"' => Jsonb::String(without_zero(from_str(text)?)?),
            b'[' => Jsonb::Array(from_str::<Vec<_>>(text)?.into_iter().map(inner).collect::<SqlResult<_>>()?),
            b'{' => {
                let pairs = from_str::<BTreeMap<String, _>>(text)?.into_iter();
                let pairs = pairs.map(|(key, raw)| Ok((without_zero(key)?, inner(raw)?)));
                let mut pairs = pairs.collect::<SqlResult<Vec<_>>>()?;
                pairs.sort_by_key(|(key, _)| key.len());
                Jsonb::Object(pairs)
            }
            _ => {
                let number = format::numeric::parse(text)?;
                *digit_bytes += if let Value::BigNumeric(digits) = &number { digits.len() } else { 0 };
                check_length(*digit_bytes)?;
                Jsonb::Number(number)
            }
        })
    }

    /// Sorts each object's keys as a database in `encoding` does, or refuses if that order is not known.
    /// Members cannot be looked up in the result.
    pub fn in_order_of(mut self, encoding: Encoding) -> SqlResult<Jsonb> {
        if !matches!(encoding, Encoding::Utf8 | Encoding::SqlAscii) {
            self.sort_keys(encoding)?;
        }
        Ok(self)
    }

    fn sort_keys(&mut self, encoding: Encoding) -> SqlResult<()> {
        match self {
            Jsonb::Array(items) => items.iter_mut().try_for_each(|item| item.sort_keys(encoding)),
            Jsonb::Object(pairs) => {
                pairs.sort_by_cached_key(|(key, _)| (encoding.bytes_at_most(key), key.clone()));
                if !pairs.windows(2).all(|pair| is_surely_before(&pair[0].0, &pair[1].0, encoding)) {
                    return Err(Encoding::refusal("the order of jsonb keys"));
                }
                pairs.iter_mut().try_for_each(|(_, item)| item.sort_keys(encoding))
            }
            _ => Ok(()),
        }
    }

    pub fn to_value(&self) -> Value {
        Value::Text(self.to_text())
    }

    pub fn to_text(&self) -> String {
        let mut text = Vec::new();
        self.write(&mut text);
        String::from_utf8(text).expect("JSON is UTF-8")
    }

    fn write(&self, out: &mut Vec<u8>) {
        let string = |text: &str, out: &mut Vec<u8>| serde_json::to_writer(out, text).expect("writing to memory");
        let comma = |index| if index > 0 { ", " } else { "" }.bytes();
        match self {
            Jsonb::Null => out.extend(b"null"),
            Jsonb::String(text) => string(text, out),
            Jsonb::Number(Value::Numeric(number)) => format::numeric::write(*number, out),
            Jsonb::Number(Value::BigNumeric(digits)) => out.extend(digits.bytes()),
            Jsonb::Number(other) => panic!("{other:?} is no number"),
            Jsonb::Bool(truth) => out.extend(truth.to_string().bytes()),
            Jsonb::Array(items) => {
                out.push(b'[');
                for (index, item) in items.iter().enumerate() {
                    out.extend(comma(index));
                    item.write(out);
                }
                out.push(b']');
            }
            Jsonb::Object(pairs) => {
                out.push(b'{');
                for (index, (key, item)) in pairs.iter().enumerate() {
                    out.extend(comma(index));
                    string(key, out);
                    out.extend(b": ");
                    item.write(out);
                }
                out.push(b'}');
            }
        }
    }

    pub fn member(&self, name: &str) -> Option<&Jsonb> {
        let Jsonb::Object(pairs) = self else { return None };
        let index = pairs.binary_search_by_key(&(name.len(), name), |(key, _)| (key.len(), key));
        index.ok().map(|index| &pairs[index].1)
    }

    /// The operator `@>`. Only at the top does an array contain a bare scalar.
    pub fn contains(&self, other: &Jsonb) -> bool {
        match (self, other) {
            (Jsonb::Array(items), Jsonb::Null | Jsonb::String(_) | Jsonb::Number(_) | Jsonb::Bool(_)) => {
                items.iter().any(|item| item.covers(other))
            }
            _ => self.covers(other),
        }
    }

    fn covers(&self, other: &Jsonb) -> bool {
        match (self, other) {
            (Jsonb::Null, Jsonb::Null) => true,
            (Jsonb::String(a), Jsonb::String(b)) => a == b,
            (Jsonb::Number(a), Jsonb::Number(b)) => numeric::compare(a.into(), b.into()).is_eq(),
            (Jsonb::Bool(a), Jsonb::Bool(b)) => a == b,
            (Jsonb::Array(items), Jsonb::Array(wanted)) => {
                wanted.iter().all(|wanted| items.iter().any(|item| item.covers(wanted)))
            }
            (Jsonb::Object(_), Jsonb::Object(wanted)) => {
                wanted.iter().all(|(key, wanted)| self.member(key).is_some_and(|item| item.covers(wanted)))
            }
            _ => false,
        }
    }
}

/// Whether two keys, which are in the order of their greatest lengths and their code points, are in the source's order too.
fn is_surely_before(first: &str, second: &str, encoding: Encoding) -> bool {
    match encoding {
        Encoding::Utf8 | Encoding::SqlAscii | Encoding::Latin1 => true,
        // Every character beyond ASCII comes after all of ASCII.
        Encoding::OneByte => {
            let difference = first.chars().zip(second.chars()).find(|(ours, theirs)| ours != theirs);
            first.chars().count() < second.chars().count() || difference.is_none_or(|(ours, _)| ours.is_ascii())
        }
        Encoding::Other => {
            first.is_ascii() && second.is_ascii() || encoding.bytes_at_most(first) < second.chars().count()
        }
    }
}

/// The texts of an array's items.
pub fn items_of(array: &str) -> SqlResult<Vec<&str>> {
    Ok(from_str::<Vec<&RawValue>>(array)?.into_iter().map(RawValue::get).collect())
}

/// An object's keys and the texts of their values, as they are written: in that order, and with any repeats.
pub fn members_of(object: &str) -> SqlResult<Vec<(String, &str)>> {
    from_str::<Members<'_>>(object)?.0.into_iter().map(|(key, value)| Ok((without_zero(key)?, value.get()))).collect()
}

pub fn string_of(quoted: &str) -> SqlResult<String> {
    without_zero(from_str(quoted)?)
}

pub fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("writing to memory")
}

/// Is shown the key, if any, and the text of one member of an array or an object.
type VisitMember<'v> = &'v mut dyn FnMut(Option<&str>, &str) -> SqlResult<()>;

/// Goes through the members of a stored array or object, and holds none of them.
pub fn each_member(text: &str, depth: usize, visit: VisitMember<'_>) -> SqlResult<()> {
    check_depth(depth)?;
    serde_json::Deserializer::from_str(text).deserialize_any(EachMember(visit)).map_err(|_| mistyped())?
}

fn check_depth(depth: usize) -> SqlResult<()> {
    if depth <= DEPTH_MAX {
        return Ok(());
    }
    let message = format!("a jsonb value is nested more than {DEPTH_MAX} deep");
    Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message))
}

struct EachMember<'v>(VisitMember<'v>);

impl<'a> Visitor<'a> for EachMember<'_> {
    type Value = SqlResult<()>;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an array or an object")
    }

    fn visit_seq<S: SeqAccess<'a>>(self, mut items: S) -> Result<SqlResult<()>, S::Error> {
        let mut outcome = Ok(());
        while let Some(item) = items.next_element::<&RawValue>()? {
            outcome = outcome.and_then(|()| self.0(None, item.get()));
        }
        Ok(outcome)
    }

    fn visit_map<M: MapAccess<'a>>(self, mut pairs: M) -> Result<SqlResult<()>, M::Error> {
        let mut outcome = Ok(());
        while let Some((key, item)) = pairs.next_entry::<String, &RawValue>()? {
            outcome = outcome.and_then(|()| self.0(Some(&key), item.get()));
        }
        Ok(outcome)
    }
}

struct Members<'a>(Vec<(String, &'a RawValue)>);

impl<'a> Deserialize<'a> for Members<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Members<'a>, D::Error> {
        deserializer.deserialize_map(Members(Vec::new()))
    }
}

impl<'a> Visitor<'a> for Members<'a> {
    type Value = Members<'a>;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Members<'a>, M::Error> {
        while let Some(member) = map.next_entry()? {
            self.0.push(member);
        }
        Ok(self)
    }
}

pub(crate) fn from_str<'a, T: Deserialize<'a>>(text: &'a str) -> SqlResult<T> {
    serde_json::from_str(text).map_err(|cause| {
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
            .with_detail(cause.to_string())
    })
}

fn without_zero(text: String) -> SqlResult<String> {
    match text.contains('\0') {
        true => Err(SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, "\\u0000 cannot be converted to text")),
        false => Ok(text),
    }
}
