//! The entries of an inverted index, which stands for a GIN, GiST or SP-GiST index of the source.
//!
//! Each token begins with the number of its part, and goes on with one of these:
//!
//! ```text
//! an array's element        its sort key
//! a scalar within a jsonb   a checksum of it and of the keys that lead to it, as in jsonb_path_ops
//! a pair of an hstore       a checksum of it
//! what `?` finds            a checksum of that name
//! a lexeme, an ltree        the text, so that those with one start are neighbours
//! a text                    each of its trigrams: see `grams`
//! a range                   each of its ends: see `spans`
//! an inet                   its network, and how many bits that has
//! any other value           what it would be in a B-tree
//! ```
//!
//! A value that contains another has all of that one's tokens of the first four kinds.

use freshet_types::index::{EntryRange, Wanted};
use freshet_types::row::Field;
use freshet_types::{KeyRange, SqlResult, crc32c, key};
use freshet_value::array::each_element;
use freshet_value::error::mistyped;
use freshet_value::jsonb::{Jsonb, each_member};
use freshet_value::known::hstore::Hstore;
use freshet_value::known::ltree;
use freshet_value::known::text_search::each_lexeme;
use freshet_value::locale::Locale;
use freshet_value::network::Network;
use freshet_value::numeric::NUMERIC;
use freshet_value::sort_key::SortKeys;
use freshet_value::typing::element_type;

use super::grams::Grams;
use super::part::{Form, Part, Tokens, append_bytes};
use super::spans::Span;

/// How much a token has of an element or a lexeme, and of a path.
const WORD_BYTES_MAX: usize = 32;
const PATH_BYTES_MAX: usize = 256;
const SCALAR: u8 = 0;
const NAME: u8 = 1;

type Take<'t> = &'t mut dyn FnMut(&[u8]);

/// Makes the tokens of one part of an index.
#[derive(Clone, Copy)]
pub struct Tokenizer<'a> {
    pub part: u8,
    pub locale: &'a Locale,
}

impl<'a> Tokenizer<'a> {
    /// That of the part with this number.
    pub fn of(locale: &'a Locale, part: usize) -> Tokenizer<'a> {
        Tokenizer { part: part as u8, locale }
    }

    /// Hands each token of a value to `take`. They may repeat.
    pub fn value(self, value: Field<'_>, part: &Part, take: Take<'_>) -> SqlResult<()> {
        let mut token = vec![self.part];
        let mut take_word = |bytes: &[u8]| {
            token.truncate(1);
            append_bytes(bytes, WORD_BYTES_MAX, &mut token);
            take(&token);
        };
        let text = || if let Field::Text(text) = value { str::from_utf8(text).ok() } else { None }.ok_or_else(mistyped);
        let Form::Tokens(tokens) = part.form else {
            return part.append_value(value, self.locale, &mut token).map(|_| take(&token));
        };
        match tokens {
            _ if value == Field::Null => {}
            Tokens::Elements => {
                let (keys, ty) = (SortKeys { collation: None, locale: self.locale }, element_type(part.ty));
                each_element(value, |element| match element {
                    Field::Null => Ok(()),
                    _ => keys.of(element, ty.ok_or_else(mistyped)?).map(|key| take_word(&key)),
                })?;
            }
            Tokens::Document { has_names } => self.document(text()?, Nesting { has_names, depth: 0, path: 0 }, take)?,
            Tokens::Pairs => {
                for (name, value) in Hstore::parse(text()?)?.pairs() {
                    take(&self.name(name.as_bytes()));
                    take(&self.checksum(SCALAR, crc32c(&[name.as_bytes(), &[0], value.unwrap_or("\0").as_bytes()])));
                }
            }
            Tokens::Lexemes => each_lexeme(text()?, |lexeme, _| {
                take_word(lexeme.as_bytes());
                Some(())
            })?,
            Tokens::Trigrams => Grams::new(self.part, self.locale).of_text(text()?, take),
            Tokens::Ends(ty) => Span::of_range(text()?, ty)?.tokens(self.part, take),
            Tokens::Path => take(&self.text(&ended_labels(&ltree::labels(text()?)), PATH_BYTES_MAX)),
            Tokens::Network => take(&self.network(network_of(value)?)),
        }
        Ok(())
    }

    /// The token of a document that has this key, or this string, at its top level.
    pub fn name(self, name: &[u8]) -> [u8; 6] {
        self.checksum(NAME, crc32c(&[name]))
    }

    /// Wants a vector that has this lexeme, or one that begins so.
    pub fn lexeme(self, lexeme: &str, is_prefix: bool) -> Wanted {
        if is_prefix {
            self.starting_with(lexeme, WORD_BYTES_MAX)
        } else {
            Wanted::entry(self.text(lexeme, WORD_BYTES_MAX))
        }
    }

    /// Wants this `ltree`, or one beneath it.
    pub fn descendants(self, path: &str) -> Wanted {
        self.starting_with(&ended_labels(&ltree::labels(path)), PATH_BYTES_MAX)
    }

    /// Wants this `ltree`, or one above it.
    pub fn ancestors(self, path: &str) -> Option<Wanted> {
        const LEVELS_MAX: usize = 256;
        let labels = Some(ltree::labels(path)).filter(|labels| labels.len() <= LEVELS_MAX)?;
        let ancestor = |levels| Some(Wanted::entry(self.text(&ended_labels(&labels[..levels]), PATH_BYTES_MAX)));
        Wanted::any((0..=labels.len()).map(ancestor))
    }

    /// Wants this network, or one within it.
    pub fn subnets(self, value: Field<'_>) -> SqlResult<Wanted> {
        let network = network_of(value)?;
        let (start, mut last) = (self.network(network), self.network(network));
        last.pop();
        for (octet, first_bit) in last[2..].iter_mut().zip((0_u8..).step_by(8)) {
            *octet |= u8::MAX.unbounded_shr(network.bits.saturating_sub(first_bit).into());
        }
        Ok(Wanted::Within(EntryRange { entries: KeyRange { start, end: key::successor(&last) }, equal_bytes: 0 }))
    }

    /// Wants this network, or one around it.
    pub fn supernets(self, value: Field<'_>) -> SqlResult<Option<Wanted>> {
        let network = network_of(value)?;
        Ok(Wanted::any((0..=network.bits).map(|bits| Some(Wanted::entry(self.network(Network { bits, ..network }))))))
    }

    fn network(self, network: Network) -> Vec<u8> {
        let octets = network.masked().octets();
        [&[self.part, octets.len() as u8][..], &octets, &[network.bits]].concat()
    }

    fn text(self, text: &str, bytes_max: usize) -> Vec<u8> {
        let mut token = vec![self.part];
        append_bytes(text.as_bytes(), bytes_max, &mut token);
        token
    }

    fn starting_with(self, text: &str, bytes_max: usize) -> Wanted {
        let prefix = [self.part].into_iter().chain(text.bytes().take(bytes_max)).collect();
        Wanted::Within(EntryRange { entries: KeyRange::with_prefix(prefix), equal_bytes: 0 })
    }

    /// Arrays are no part of a path, so `[1]` has the token of `1`, which it contains.
    fn document(self, text: &str, nesting: Nesting, take: Take<'_>) -> SqlResult<()> {
        let Nesting { has_names, depth, path } = nesting;
        let then = |kind: u8, bytes: &[u8]| crc32c(&[&path.to_be_bytes(), &[kind], bytes]);
        if text.starts_with(['[', '{']) {
            let is_top = has_names && depth == 0;
            return each_member(text, depth, &mut |name, member| {
                if let Some(name) = name.filter(|_| is_top) {
                    take(&self.name(name.as_bytes()));
                }
                let path = name.map_or(path, |name| then(1, name.as_bytes()));
                self.document(member, Nesting { has_names: is_top && name.is_none(), depth: depth + 1, path }, take)
            });
        }
        let checksum = match Jsonb::parse(text)? {
            Jsonb::Null => then(2, &[]),
            Jsonb::Bool(truth) => then(3, &[u8::from(truth)]),
            Jsonb::String(text) => {
                if has_names {
                    take(&self.name(text.as_bytes()));
                }
                then(4, text.as_bytes())
            }
            Jsonb::Number(number) => {
                let mut bytes = Vec::new();
                key::encode(&number, NUMERIC, &mut bytes);
                then(5, &bytes)
            }
            Jsonb::Array(_) | Jsonb::Object(_) => return Err(mistyped()),
        };
        take(&self.checksum(SCALAR, checksum));
        Ok(())
    }

    fn checksum(self, kind: u8, checksum: u32) -> [u8; 6] {
        let [a, b, c, d] = checksum.to_be_bytes();
        [self.part, kind, a, b, c, d]
    }
}

/// Where a value lies within a document.
#[derive(Clone, Copy)]
struct Nesting {
    /// Whether `?` would find a string here.
    has_names: bool,
    depth: usize,
    /// A checksum of the keys that lead here.
    path: u32,
}

/// A path in which a dot follows each label, so that it is the start of those beneath it.
fn ended_labels(labels: &[&str]) -> String {
    labels.iter().flat_map(|&label| [label, "."]).collect()
}

fn network_of(value: Field<'_>) -> SqlResult<Network> {
    if let Field::Bytes(stored) = value { Network::decode(stored) } else { None }.ok_or_else(mistyped)
}
