//! Bytes that compare as values do, for the types whose stored form does not say how: an enum is stored as an oid, a
//! citext in the case that it was written in, and jsonb and arrays hold numbers and text.
//!
//! No key is a prefix of another of its type, so keys can be joined.

use freshet_types::row::Field;
use freshet_types::{SqlError, SqlResult, SqlState, Type, key};

use crate::array::Array;
use crate::error::mistyped;
use crate::format::type_name;
use crate::jsonb::Jsonb;
use crate::known::{self, Comparable};
use crate::locale::{Collation, Derivation, Encoding, Locale};
use crate::numeric::NUMERIC;
use crate::typing::{check_known, is_string};

/// Whether values of the type are compared by their keys, and not as they are stored.
pub fn needs_key(ty: Type) -> bool {
    matches!(ty, Type::Enum(_) | Type::Citext(_) | Type::Jsonb | Type::Array(_) | Type::Opaque(_))
}

/// Fails for a type whose values cannot be compared at all.
pub fn check_comparable(ty: Type) -> SqlResult<()> {
    match ty {
        Type::Json => {
            let message = format!("could not identify a comparison operator for type {}", type_name(ty));
            Err(SqlError::new(SqlState::UNDEFINED_FUNCTION, message))
        }
        Type::Array(element) => check_comparable(*element),
        Type::Opaque(_) if known::comparable(ty) != Comparable::No => Ok(()),
        _ => check_known([ty]),
    }
}

#[derive(Clone, Copy)]
pub struct SortKeys<'a> {
    /// For the text within the values, unless its bytes will do.
    pub collation: Option<&'a Collation>,
    pub locale: &'a Locale,
}

// Before each element of an array, and after the last. So a NULL is the greatest, and a shorter array comes first.
const END: u8 = 0;
const ELEMENT: u8 = 1;
const NULL_ELEMENT: u8 = 2;

impl SortKeys<'_> {
    /// The value must not be NULL.
    pub fn of(self, value: Field<'_>, ty: Type) -> SqlResult<Vec<u8>> {
        let mut key = Vec::new();
        self.append(value, ty, &mut key).map(|()| key)
    }

    fn append(self, value: Field<'_>, ty: Type, out: &mut Vec<u8>) -> SqlResult<()> {
        match (value, ty) {
            (Field::Int(oid), Type::Enum(ty)) => {
                let place = ty.labels.iter().position(|label| i64::from(label.0) == oid).ok_or_else(mistyped)?;
                out.extend((place as u32).to_be_bytes());
            }
            (Field::Text(text), Type::Citext(_)) => {
                self.text(&self.locale.collations.get(&Derivation::Default)?.lower(utf8(text)?)?, out)?;
            }
            (Field::Text(text), Type::Jsonb) => {
                // Equality needs no order of keys, and where text has no known order, nor has a jsonb.
                let known = Some(self.locale.conventions.encoding).filter(|&it| it == Encoding::Latin1);
                self.document(&Jsonb::parse(utf8(text)?)?.in_order_of(known.unwrap_or_default())?, out)?
            }
            (Field::Text(text), Type::Opaque(_)) => known::append_key(utf8(text)?, ty, out)?,
            (Field::Text(text), Type::Char(_)) => self.text(utf8(text)?.trim_end_matches(' '), out)?,
            (Field::Text(text), _) if is_string(ty) => self.text(utf8(text)?, out)?,
            (_, Type::Array(element)) => self.array(&Array::decode(value)?, *element, out)?,
            _ => key::encode(value, ty, out),
        }
        Ok(())
    }

    fn text(self, text: &str, out: &mut Vec<u8>) -> SqlResult<()> {
        match self.collation {
            Some(collation) => key::encode(Field::Bytes(&collation.sort_key(text)?), Type::Bytea, out),
            None => key::encode(Field::Text(text.as_bytes()), Type::Text, out),
        }
        Ok(())
    }

    /// The elements decide, and only then the shape.
    fn array(self, array: &Array<'_>, ty: Type, out: &mut Vec<u8>) -> SqlResult<()> {
        for &element in &array.elements {
            if element == Field::Null {
                out.push(NULL_ELEMENT);
            } else {
                out.push(ELEMENT);
                self.append(element, ty, out)?;
            }
        }
        out.extend([END, array.dimensions.len() as u8]);
        let (lengths, lowers) =
            (array.dimensions.iter().map(|it| it.length), array.dimensions.iter().map(|it| it.lower));
        out.extend(lengths.chain(lowers).flat_map(|number| (number ^ i32::MIN).to_be_bytes()));
        Ok(())
    }

    /// PostgreSQL keeps a lone scalar as an array of one, which puts it after the empty array and before all others.
    fn document(self, document: &Jsonb, out: &mut Vec<u8>) -> SqlResult<()> {
        out.push(u8::from(!matches!(document, Jsonb::Array(items) if items.is_empty())));
        self.jsonb(document, out)
    }

    /// By kind, then by size, then part by part.
    fn jsonb(self, value: &Jsonb, out: &mut Vec<u8>) -> SqlResult<()> {
        match value {
            Jsonb::Null => out.push(0),
            Jsonb::String(text) => {
                out.push(1);
                self.text(text, out)?;
            }
            Jsonb::Number(number) => {
                out.push(2);
                key::encode(number, NUMERIC, out);
            }
            Jsonb::Bool(truth) => out.extend([3, u8::from(*truth)]),
            Jsonb::Array(items) => {
                out.extend([4].into_iter().chain((items.len() as u32).to_be_bytes()));
                items.iter().try_for_each(|item| self.jsonb(item, out))?;
            }
            Jsonb::Object(pairs) => {
                out.extend([5].into_iter().chain((pairs.len() as u32).to_be_bytes()));
                pairs.iter().try_for_each(|(key, item)| self.text(key, out).and_then(|()| self.jsonb(item, out)))?;
            }
        }
        Ok(())
    }
}

fn utf8(text: &[u8]) -> SqlResult<&str> {
    str::from_utf8(text).map_err(|_| mistyped())
}
