//! The entries of an inverted index, which stands for a GIN index of the source.
//!
//! A value that contains another has all of that one's tokens. Each token begins with the number of
//! its part, and goes on with one of these:
//!
//! ```text
//! an array's element        its sort key
//! a scalar within a jsonb   a checksum of it and of the keys that lead to it, as in jsonb_path_ops
//! what `?` finds            a checksum of that name; only for jsonb_ops
//! ```

use freshet_types::row::Field;
use freshet_types::{SqlResult, Type, crc32c, key};
use freshet_value::array::Array;
use freshet_value::error::mistyped;
use freshet_value::jsonb::Jsonb;
use freshet_value::locale::Locale;
use freshet_value::numeric::NUMERIC;
use freshet_value::sort_key::SortKeys;

use super::part::append_bytes;

const ELEMENT_BYTES_MAX: usize = 32;
const SCALAR: u8 = 0;
const NAME: u8 = 1;

/// Makes the tokens of one part of an index, and hands each to `take`.
pub struct Tokenizer<'a> {
    pub part: u8,
    pub locale: &'a Locale,
    pub take: &'a mut dyn FnMut(&[u8]),
}

impl Tokenizer<'_> {
    /// The tokens of an array or a `jsonb`. `with_names` adds those that `?` looks for.
    pub fn value(&mut self, value: Field<'_>, ty: Type, with_names: bool) -> SqlResult<()> {
        match (value, ty) {
            (Field::Null, _) => {}
            (_, Type::Array(element)) => {
                let (keys, mut token) = (SortKeys { collation: None, locale: self.locale }, vec![self.part]);
                for value in Array::decode(value)?.elements.into_iter().filter(|it| *it != Field::Null) {
                    token.truncate(1);
                    append_bytes(&keys.of(value, *element)?, ELEMENT_BYTES_MAX, &mut token);
                    (self.take)(&token);
                }
            }
            (Field::Text(text), Type::Jsonb) => {
                let document = Jsonb::parse(str::from_utf8(text).map_err(|_| mistyped())?)?;
                self.scalars(&document, 0);
                if with_names {
                    self.names(&document);
                }
            }
            _ => return Err(mistyped()),
        }
        Ok(())
    }

    /// The token of a document that has this key, or this string, at its top level.
    pub fn name(&mut self, name: &[u8]) {
        self.checksum(NAME, crc32c(&[name]));
    }

    fn names(&mut self, document: &Jsonb) {
        let items = match document {
            Jsonb::Object(pairs) => return pairs.iter().for_each(|(key, _)| self.name(key.as_bytes())),
            Jsonb::Array(items) => items,
            scalar => std::slice::from_ref(scalar),
        };
        for item in items {
            if let Jsonb::String(text) = item {
                self.name(text.as_bytes());
            }
        }
    }

    /// Arrays are no part of a path, so `[1]` has the token of `1`, which it contains.
    fn scalars(&mut self, value: &Jsonb, path: u32) {
        let then = |kind: u8, bytes: &[u8]| crc32c(&[&path.to_be_bytes(), &[kind], bytes]);
        let checksum = match value {
            Jsonb::Array(items) => return items.iter().for_each(|item| self.scalars(item, path)),
            Jsonb::Object(pairs) => {
                return pairs.iter().for_each(|(key, item)| self.scalars(item, then(1, key.as_bytes())));
            }
            Jsonb::Null => then(2, &[]),
            Jsonb::Bool(truth) => then(3, &[u8::from(*truth)]),
            Jsonb::String(text) => then(4, text.as_bytes()),
            Jsonb::Number(number) => {
                let mut bytes = Vec::new();
                key::encode(number, NUMERIC, &mut bytes);
                then(5, &bytes)
            }
        };
        self.checksum(SCALAR, checksum);
    }

    fn checksum(&mut self, kind: u8, checksum: u32) {
        let [a, b, c, d] = checksum.to_be_bytes();
        (self.take)(&[self.part, kind, a, b, c, d]);
    }
}
