//! One part of an index's key, and its bytes in an entry.
//!
//! ```text
//! NULL           0 if NULLs come first, else 2
//! a value        1, then its key's bytes, with every bit inverted if the part descends
//! a long value   1, then the start of those bytes and a checksum of all, inverted likewise
//! ```
//!
//! So entries are bounded, equal values have equal bytes, and the next part is in order among them.
//! Long values with the same start are in no order, and whoever needs one has to sort those.

use std::borrow::Cow;

use freshet_types::row::Field;
use freshet_types::{KeyRange, SqlResult, Type, crc32c, key};
use freshet_value::error::mistyped;
use freshet_value::locale::Locale;
use freshet_value::sort_key::SortKeys;

use crate::scalar::Expr;

/// How much of a value an entry holds.
const VALUE_BYTES_MAX: usize = 256;
/// A collated key has the weights of the letters first, and is then five times as long for accents
/// and case. It is cut after the letters if those take this much, and so are seldom tied.
const LETTER_BYTES_MIN: usize = 20;

const NULL_FIRST: u8 = 0;
pub(super) const NOT_NULL: u8 = 1;
const NULL_LAST: u8 = 2;

/// A column or an expression of an index.
#[derive(Debug)]
pub struct Part {
    /// Its columns are numbered among the index's inputs.
    pub value: Expr,
    /// `value` in its [`Form`], as the binder spells that in a comparison or in ORDER BY.
    pub key: Expr,
    pub ty: Type,
    pub form: Form,
    pub is_descending: bool,
    pub has_nulls_first: bool,
}

/// What is made of a value before it is encoded. A collation is given by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// Nothing. An enum stays an oid, which no new or renamed label changes, but which has no order.
    Plain,
    /// A `char` loses its padding.
    Unpadded,
    /// Text becomes its key under a collation.
    Collated(usize),
    /// A `citext`, a `jsonb` or an array becomes its [sort key](SortKeys).
    Keyed(Option<usize>),
    /// In an inverted index, the value becomes any number of [tokens](super::tokens).
    Tokens(Tokens),
}

/// What the tokens of a value stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tokens {
    /// Those of an array.
    Elements,
    /// The scalars of a `jsonb`, and perhaps the names that `?` looks for.
    Document {
        has_names: bool,
    },
    /// The keys and the pairs of an `hstore`.
    Pairs,
    /// Those of a `tsvector`.
    Lexemes,
    Trigrams,
    /// The ends of a range, which have this type.
    Ends(Type),
    /// An `ltree`.
    Path,
    /// The network of an `inet`.
    Network,
}

/// What has been appended of a value.
#[derive(Clone, Copy)]
pub struct Appended {
    /// Whether the bytes stand for that value alone.
    pub is_whole: bool,
    /// The length of the buffer without any checksum: so far it sorts as the values do.
    pub ordered_end: usize,
}

impl Part {
    /// Appends a result of [`Part::value`].
    #[inline]
    pub fn append_value(&self, value: Field<'_>, locale: &Locale, out: &mut Vec<u8>) -> SqlResult<Appended> {
        let collation = |number| locale.collations.numbered(number).ok_or_else(mistyped);
        let key: Cow<[u8]> = match (self.form, value) {
            (Form::Plain, _) | (_, Field::Null) => return Ok(self.append_key(value, out)),
            (Form::Tokens(_), _) => unreachable!("tokens are no part of a key"),
            (Form::Unpadded, _) => self.text(value)?.as_bytes().into(),
            (Form::Collated(number), _) => collation(number)?.sort_key(self.text(value)?)?.into(),
            (Form::Keyed(number), _) => {
                SortKeys { collation: number.map(collation).transpose()?, locale }.of(value, self.ty)?.into()
            }
        };
        Ok(self.append_key(Field::Bytes(&key), out))
    }

    fn text<'v>(&self, value: Field<'v>) -> SqlResult<&'v str> {
        let Field::Text(text) = value else { return Err(mistyped()) };
        let text = str::from_utf8(text).map_err(|_| mistyped())?;
        Ok(if matches!(self.ty, Type::Char(_)) { text.trim_end_matches(' ') } else { text })
    }

    /// Appends a result of [`Part::key`].
    #[inline]
    pub fn append_key(&self, key: Field<'_>, out: &mut Vec<u8>) -> Appended {
        if matches!(key, Field::Null) {
            out.push(if self.has_nulls_first { NULL_FIRST } else { NULL_LAST });
            return Appended { is_whole: true, ordered_end: out.len() };
        }
        out.push(NOT_NULL);
        let start = out.len();
        let appended = match key {
            Field::Text(bytes) | Field::Bytes(bytes) => append_bytes(bytes, self.kept_bytes(bytes), out),
            _ => {
                key::encode(key, self.ty, out);
                let is_whole = out.len() <= start + VALUE_BYTES_MAX;
                out.truncate(start + VALUE_BYTES_MAX);
                Appended { is_whole, ordered_end: out.len() }
            }
        };
        self.direct(&mut out[start..]);
        appended
    }

    /// Where a string is cut depends only on what comes before the cut, which keeps the order.
    fn kept_bytes(&self, bytes: &[u8]) -> usize {
        let is_collated = matches!(self.form, Form::Collated(_));
        // Both glibc and ICU end each level of a key with a byte of 1.
        match is_collated.then(|| bytes.iter().position(|&byte| byte <= 1)).flatten() {
            Some(letters @ LETTER_BYTES_MIN..VALUE_BYTES_MAX) => letters + 1,
            _ => VALUE_BYTES_MAX,
        }
    }

    fn direct(&self, bytes: &mut [u8]) {
        if self.is_descending {
            bytes.iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    /// The entries that begin with the columns `before`, and in which this part is not NULL.
    pub fn all_values(&self, before: &[u8]) -> KeyRange {
        KeyRange::with_prefix([before, &[NOT_NULL]].concat())
    }

    /// The entries that begin with the columns `before`, and whose plain text begins with `text`.
    pub fn starting_with(&self, before: &[u8], text: &str) -> KeyRange {
        let kept = text.bytes().take_while(|&byte| byte != 0).take(VALUE_BYTES_MAX);
        let mut prefix: Vec<u8> = before.iter().copied().chain([NOT_NULL]).chain(kept).collect();
        self.direct(&mut prefix[before.len() + 1..]);
        KeyRange::with_prefix(prefix)
    }

    /// Among the entries that begin with the columns `before`, where NULLs and values meet.
    pub fn null_boundary(&self, before: &[u8]) -> Vec<u8> {
        [before, &[if self.has_nulls_first { NOT_NULL } else { NULL_LAST }]].concat()
    }
}

/// Appends a string as a key has it, or its first `kept` bytes and a checksum if it is longer.
pub fn append_bytes(bytes: &[u8], kept: usize, out: &mut Vec<u8>) -> Appended {
    let is_whole = bytes.len() <= kept;
    key::encode(Field::Bytes(&bytes[..kept.min(bytes.len())]), Type::Bytea, out);
    let ordered_end = out.len();
    if !is_whole {
        // A greater terminator puts it after the string that ends here.
        out[ordered_end - 1] += 1;
        out.extend(crc32c(&[bytes]).to_be_bytes());
    }
    Appended { is_whole, ordered_end }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn part(form: Form, is_descending: bool) -> Part {
        let (value, key) = (Expr::Column(0), Expr::Column(0));
        Part { value, key, ty: Type::Bytea, form, is_descending, has_nulls_first: false }
    }

    proptest! {
        #[test]
        fn strings_are_bounded_and_in_order_up_to_their_checksums(
            common in prop::sample::select(vec![0, LETTER_BYTES_MIN - 2, VALUE_BYTES_MAX - 2, 4000]),
            tails in prop::array::uniform2(prop::collection::vec(prop::sample::select(vec![0, 1, 2, 255]), 0..5)),
            form in prop::sample::select(vec![Form::Plain, Form::Collated(0)]),
            is_descending: bool,
        ) {
            let [left, right] = tails.clone().map(|tail| {
                let (value, mut out) = ([vec![b'x'; common], tail].concat(), Vec::new());
                let appended = part(form, is_descending).append_key(Field::Bytes(&value), &mut out);
                (out, appended)
            });
            prop_assert!(left.0.len() < VALUE_BYTES_MAX + 16);
            prop_assert_eq!(left.0.starts_with(&right.0), tails[0] == tails[1]);
            let order = left.0[..left.1.ordered_end].cmp(&right.0[..right.1.ordered_end]);
            let wanted = if is_descending { tails[1].cmp(&tails[0]) } else { tails[0].cmp(&tails[1]) };
            prop_assert!(order == wanted || order.is_eq() && !left.1.is_whole && !right.1.is_whole);
        }
    }
}
