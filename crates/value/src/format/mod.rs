//! Values as clients see them: PostgreSQL's text and binary forms, and its names for types.
//!
//! A time with a zone is read and written in the locale's. The date style is always ISO. Parsing checks a value's range, but applies
//! no declared length or scale: that is a cast's work.

mod array;
mod binary;
mod float;
mod identity;
mod interval;
mod network;
pub(crate) mod numeric;
pub mod oid;
mod opaque;
mod opaque_binary;
mod rare_spellings;
mod spelled_dates;
mod text;
mod time;
mod time_of_day;

pub use binary::{parse_binary, write_binary};
use freshet_types::row::Field;
use freshet_types::{Malformed, SqlError, SqlResult, SqlState, Type, Value};
pub use identity::{
    array_oid, catalog_name, source_name, type_modifier, type_name, type_of_oid, type_oid, type_size, types,
    with_modifier,
};
pub use opaque_binary::{CatalogType, has_binary_form};
pub use spelled_dates::MONTHS;
pub use text::{parse_printed, parse_text, utf8, write_text};

pub use crate::calendar::{
    MICROS_PER_DAY, checked_date, checked_timestamp, date_of, is_infinite_date, is_infinite_timestamp, midnight_of,
};
use crate::locale::{Encoding, Locale};
use crate::typing::element_type;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    #[default]
    Text,
    Binary,
}

impl Format {
    pub fn parse(self, bytes: &[u8], ty: Type, locale: &Locale) -> SqlResult<Value> {
        match self {
            Format::Text => parse_text(utf8(bytes)?, ty, locale),
            // Only the locale says in which order the source has a document's keys.
            Format::Binary
                if locale.conventions.encoding != Encoding::Utf8 && element_type(ty).unwrap_or(ty) == Type::Jsonb =>
            {
                let mut text = Vec::new();
                write_text(&parse_binary(bytes, ty)?, ty, &mut text, locale);
                parse_text(utf8(&text)?, ty, locale)
            }
            Format::Binary => parse_binary(bytes, ty),
        }
    }

    /// Call this before writing values of the type. Only an opaque one, or one like `regclass`, can fail.
    pub fn check_writable(self, ty: Type, locale: &Locale) -> SqlResult<()> {
        match ty {
            Type::Opaque(ty) => opaque::check_writable(ty, self, locale),
            _ => oid::named_kind(ty).map_or(Ok(()), |kind| Err(oid::needs_names(kind))),
        }
    }

    /// Writes a value behind its length, as rows and binary COPY have it. NULL is a length of -1.
    pub fn write_counted(self, value: &Value, ty: Type, out: &mut Vec<u8>, locale: &Locale) {
        out.extend((-1i32).to_be_bytes());
        if value.is_null() {
            return;
        }
        let start = out.len();
        match self {
            Format::Text => write_text(value, ty, out, locale),
            Format::Binary => write_binary(value, ty, out),
        }
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }

    /// [`Format::write_counted`] for a value that lies in its row. Plain text is not copied out first.
    #[inline]
    pub fn write_field(self, field: Field<'_>, ty: Type, out: &mut Vec<u8>, locale: &Locale) -> Result<(), Malformed> {
        match (field, ty, self) {
            (Field::Text(text), Type::Text | Type::Varchar(_) | Type::Json, _)
            | (Field::Text(text), Type::Jsonb, Format::Text) => {
                out.extend((text.len() as i32).to_be_bytes());
                out.extend_from_slice(text);
            }
            _ => self.write_counted(&field.to_value()?, ty, out, locale),
        }
        Ok(())
    }
}

fn invalid_text(text: &str, ty: Type) -> SqlError {
    let message = format!("invalid input syntax for type {}: \"{text}\"", identity::base_name(ty));
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
}

fn invalid_binary(ty: Type) -> SqlError {
    let message = format!("incorrect binary data format for type {}", identity::base_name(ty));
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

/// Writes `separator` and then a number below 100 as two digits, at a tenth of what `format_args!` costs.
#[inline]
fn put_two_digits(out: &mut Vec<u8>, separator: u8, number: u32) {
    out.extend([separator, b'0' + (number / 10) as u8, b'0' + (number % 10) as u8]);
}

/// Writes a number with zeros before it, up to `width` digits.
#[inline]
fn put_padded(out: &mut Vec<u8>, number: u64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number).as_bytes();
    out.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
    out.extend_from_slice(digits);
}

fn put(out: &mut Vec<u8>, text: std::fmt::Arguments) {
    std::io::Write::write_fmt(out, text).expect("writing to memory");
}

#[cfg(test)]
mod tests;
