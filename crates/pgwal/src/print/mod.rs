//! Prints a stored value of an opaque type, which replicas hold as text.
//!
//! Invariant: the text is what the type's output function gives under the settings of the decoder's
//! connections (ISO dates, UTC, hex `bytea`, shortest floats), and so what a copy stores. The one
//! exception is `regclass` and its kin, and `aclitem`. They print names, which replicas never show,
//! so their numbers stand in.
//!
//! A [`Printer`] has a [`Form`] for each type within a column's. This file walks the containers, as
//! `array_out`, `record_out`, `range_out` and `multirange_out` do. Each prints a part and then
//! quotes it in place, so an array of rows of an integer and a range grows like this:
//!
//! ```text
//! {(7,[1,5)   →   {(7,"[1,5)")   →   {"(7,\"[1,5)\")"}
//! ```
//!
//! The text, and all that is decompressed for it, are each limited to what a replica's row holds.

mod built_in;
mod extensions;
mod geometry;
mod jsonpath;
mod ltree;
mod money;
mod postgis;
mod text;
mod text_search;
mod xml;

use std::collections::BTreeMap;

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{Malformed, Type};
use freshet_value::array::Dimension;
use freshet_value::format::{type_of_oid, type_oid};
pub use money::Currency;
use serde::{Deserialize, Serialize};
use text::{MISSHAPEN, Print, Printed, Text};

use crate::fields::Fields;
use crate::toast::{self, TOO_LARGE};
use crate::tuple::{Shape, Stored, Tuple, Values};
use crate::value::array::{Elements, shape_of};
use crate::{Oid, Version};

/// Each level of nesting doubles the quotes within it, so no deeper value fits in a row.
const DEPTH_MAX: usize = 64;
/// Alignment within a value counts a header of this size, even if it was stored with a shorter one.
const HEADER_BYTES: usize = 4;

/// An array's element, a range's bound or a composite type's field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Zero for a field that has been dropped.
    pub type_oid: Oid,
    pub shape: Shape,
    /// Whether a value that ends before this field has something other than NULL there.
    pub has_missing: bool,
}

/// How the values of one type are printed.
#[derive(Clone)]
pub enum Form {
    /// A type that replicas know, which is opaque only as a part of another.
    Known(Type),
    /// A type that has no parts.
    Base(Base),
    Money(Currency),
    /// A domain over this type.
    Domain(Oid),
    Array {
        element: Part,
        delimiter: u8,
    },
    Range(Part),
    Multirange(Part),
    Composite(Vec<Part>),
}

/// Stands for the output function of a type that has no parts.
#[derive(Clone, Copy)]
pub struct Base(Print);

impl Form {
    /// The form of one of PostgreSQL's own base types, if it is opaque and needs no catalog.
    pub fn built_in(type_oid: Oid) -> Option<Form> {
        built_in::by_oid(type_oid).map(|print| Form::Base(Base(print)))
    }

    /// The form of a base type that belongs to `extension`, and whose output function has this C
    /// symbol. `extension` is `None` if that function is one of PostgreSQL's own.
    pub fn of_output(extension: Option<&str>, symbol: &str) -> Option<Form> {
        extensions::by_output(extension, symbol).map(|print| Form::Base(Base(print)))
    }
}

/// Prints the stored values of one type.
#[derive(Clone)]
pub struct Printer {
    version: Version,
    type_oid: Oid,
    forms: BTreeMap<Oid, Form>,
}

impl Printer {
    /// `forms` has the type and all those within it, except the ones that are built into Freshet.
    pub fn new(version: Version, type_oid: Oid, forms: BTreeMap<Oid, Form>) -> Printer {
        Printer { version, type_oid, forms }
    }

    /// The text of a value. `bytes` have no header, and are not compressed.
    pub fn print(&self, bytes: &[u8]) -> Result<String, Malformed> {
        let mut walk = Walk { forms: &self.forms, out: Text::new(self.version), depth: 0, decompressed_bytes: 0 };
        walk.value(bytes, self.type_oid)?;
        walk.out.finish()
    }
}

/// The printing of one value.
struct Walk<'a> {
    forms: &'a BTreeMap<Oid, Form>,
    out: Text,
    depth: usize,
    decompressed_bytes: usize,
}

impl Walk<'_> {
    fn value(&mut self, bytes: &[u8], mut type_oid: Oid) -> Printed {
        // Domains add no quotes, so a chain of them may be longer than `DEPTH_MAX`.
        for _ in 0..=self.forms.len() {
            return match self.forms.get(&type_oid) {
                Some(&Form::Domain(base)) => {
                    type_oid = base;
                    continue;
                }
                None => self.known(bytes, type_of_oid(type_oid).ok_or(MISSHAPEN)?),
                Some(&Form::Known(ty)) => self.known(bytes, ty),
                Some(Form::Base(Base(print))) => print(bytes, &mut self.out),
                Some(Form::Money(currency)) => currency.print(bytes, &mut self.out),
                Some(&Form::Array { element, delimiter }) => self.array(bytes, element, delimiter),
                Some(&Form::Range(bound)) => self.range(bytes, bound),
                Some(&Form::Multirange(bound)) => self.multirange(bytes, bound),
                Some(Form::Composite(fields)) => self.composite(bytes, fields),
            };
        }
        Err(MISSHAPEN)
    }

    fn known(&mut self, bytes: &[u8], ty: Type) -> Printed {
        let Type::Array(element) = ty else { return built_in::known(bytes, ty, &mut self.out) };
        self.array(bytes, Part { type_oid: type_oid(*element), shape: shape_of(*element), has_missing: false }, b',')
    }

    /// Prints a value within another, and returns where its text starts.
    fn part(&mut self, stored: Stored, part: Part) -> Result<usize, Malformed> {
        let start = self.out.len();
        self.depth += 1;
        match stored {
            _ if self.depth > DEPTH_MAX => return Err(TOO_LARGE),
            Stored::Plain(bytes) => self.value(bytes, part.type_oid)?,
            Stored::Compressed(bytes) => {
                let bytes = toast::decompress(bytes)?;
                self.decompressed_bytes += bytes.len();
                if self.decompressed_bytes > ROW_BYTES_MAX {
                    return Err(TOO_LARGE);
                }
                self.value(&bytes, part.type_oid)?;
            }
            // PostgreSQL fetches such a value before it puts it in a container.
            Stored::External(_) => return Err(MISSHAPEN),
        }
        self.depth -= 1;
        Ok(start)
    }

    fn array(&mut self, bytes: &[u8], element: Part, delimiter: u8) -> Printed {
        let Elements { dimensions, mut values } = Elements::of(bytes)?;
        if dimensions.iter().any(|dimension| dimension.lower != 1) {
            for &Dimension { lower, length } in &dimensions {
                write!(self.out, "[{lower}:{}]", i64::from(lower) + i64::from(length) - 1)?;
            }
            self.out.put("=")?;
        }
        self.elements(&dimensions, &mut values, element, delimiter)
    }

    fn elements(&mut self, dimensions: &[Dimension], values: &mut Values, element: Part, delimiter: u8) -> Printed {
        self.out.put("{")?;
        for index in 0..dimensions.first().map_or(0, |outer| outer.length) {
            if index > 0 {
                self.out.put([delimiter])?;
            }
            if let [_, inner @ ..] = dimensions
                && !inner.is_empty()
            {
                self.elements(inner, values, element, delimiter)?;
            } else if let Some(stored) = values.next(element.shape)? {
                let start = self.part(stored, element)?;
                let text = self.out.since(start);
                if text.eq_ignore_ascii_case(b"null") || needs_quotes(text, &[b'{', b'}', delimiter]) {
                    self.out.quote_since(start, |_| b'\\')?;
                }
            } else {
                self.out.put("NULL")?;
            }
        }
        self.out.put("}")
    }

    /// A composite value is a row with its whole header. One from before a field was added ends early.
    fn composite(&mut self, bytes: &[u8], fields: &[Part]) -> Printed {
        /// Its modifier, its type and a `ctid`, which the WAL leaves out of a table's rows.
        const UNLOGGED_BYTES: usize = 14;
        let mut values = Tuple(Fields(bytes).skip(UNLOGGED_BYTES)?.0).values()?;
        let mut separator = "";
        self.out.put("(")?;
        for (index, &field) in fields.iter().enumerate() {
            let stored = match index < values.count {
                true => values.next(field.shape)?,
                false if field.has_missing => return Err(Malformed("a composite value has a field's old default")),
                false => None,
            };
            if field.type_oid == 0 {
                continue;
            }
            self.out.put(std::mem::replace(&mut separator, ","))?;
            if let Some(stored) = stored {
                self.part_with_doubled_quotes(stored, field, b"(),")?;
            }
        }
        if values.count > fields.len() || !values.is_spent() {
            return Err(Malformed("a composite value has other fields than its type"));
        }
        self.out.put(")")
    }

    /// A range is its type, the bounds that it has, and a byte of flags.
    fn range(&mut self, bytes: &[u8], bound: Part) -> Printed {
        let (&flags, bounds) = Fields(bytes).skip(4)?.0.split_last().ok_or(MISSHAPEN)?;
        self.bounds(flags, bounds, bound).map(drop)
    }

    /// A multirange is its type, a count, an offset for each range but the first, the flags of all,
    /// and then each one's bounds, aligned.
    fn multirange(&mut self, bytes: &[u8], bound: Part) -> Printed {
        let mut fields = Fields(bytes);
        let count = fields.skip(4)?.u32()? as usize;
        let flags = fields.skip(4 * count.saturating_sub(1))?.take(count)?;
        let mut offset = HEADER_BYTES + bytes.len() - fields.0.len();
        self.out.put("{")?;
        for (index, &flags) in flags.iter().enumerate() {
            self.out.separate(index, ",")?;
            offset = offset.next_multiple_of(bound.shape.alignment.max(1).into());
            offset += self.bounds(flags, Fields(bytes).skip(offset - HEADER_BYTES)?.0, bound)?;
        }
        self.out.put("}")
    }

    /// Prints one range, and returns how many bytes its bounds took.
    fn bounds(&mut self, flags: u8, bytes: &[u8], bound: Part) -> Result<usize, Malformed> {
        const EMPTY: u8 = 1;
        const LOWER_INCLUSIVE: u8 = 2;
        const UPPER_INCLUSIVE: u8 = 4;
        const LOWER_INFINITE: u8 = 8;
        const UPPER_INFINITE: u8 = 16;
        if flags & EMPTY != 0 {
            return self.out.put("empty").map(|()| 0);
        }
        let mut values = Values::new(2, &[], bytes);
        let opening = if flags & LOWER_INCLUSIVE != 0 { "[" } else { "(" };
        for (before, infinite) in [(opening, LOWER_INFINITE), (",", UPPER_INFINITE)] {
            self.out.put(before)?;
            if flags & infinite == 0 {
                self.part_with_doubled_quotes(values.next(bound.shape)?.ok_or(MISSHAPEN)?, bound, b"()[],")?;
            }
        }
        self.out.put(if flags & UPPER_INCLUSIVE != 0 { "]" } else { ")" })?;
        Ok(values.bytes_read())
    }

    fn part_with_doubled_quotes(&mut self, stored: Stored, part: Part, punctuation: &[u8]) -> Printed {
        let start = self.part(stored, part)?;
        if needs_quotes(self.out.since(start), punctuation) { self.out.quote_since(start, |byte| byte) } else { Ok(()) }
    }
}

fn needs_quotes(text: &[u8], punctuation: &[u8]) -> bool {
    let is_special = |byte: &u8| matches!(byte, b'"' | b'\\' | b' ' | b'\t'..=b'\r') || punctuation.contains(byte);
    text.is_empty() || text.iter().any(is_special)
}
