//! The text that is being printed. It refuses to outgrow a replica's row, since a few stored bytes
//! can stand for many.

use std::fmt;
use std::io::Write;

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{Malformed, Type, Value};
use freshet_value::format::write_text;
use freshet_value::locale::Locale;

use crate::Version;
use crate::toast::TOO_LARGE;

pub(super) const MISSHAPEN: Malformed = Malformed("a stored value is not of its type");

pub(super) type Printed = Result<(), Malformed>;
/// Prints a stored value, which has no header and is not compressed.
pub(super) type Print = fn(&[u8], &mut Text) -> Printed;

pub(super) struct Text {
    /// The source's, since a few types print differently from one to the next.
    pub version: Version,
    bytes: Vec<u8>,
}

impl Text {
    pub fn new(version: Version) -> Text {
        Text { version, bytes: Vec::new() }
    }

    pub fn finish(self) -> Result<String, Malformed> {
        String::from_utf8(self.bytes).map_err(|_| Malformed("a stored value has a byte that is no character"))
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn since(&self, start: usize) -> &[u8] {
        &self.bytes[start..]
    }

    /// Appends whatever `write` does, which must not be much more than a row holds.
    pub fn append(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> Printed {
        write(&mut self.bytes);
        if self.bytes.len() <= ROW_BYTES_MAX { Ok(()) } else { Err(TOO_LARGE) }
    }

    pub fn put(&mut self, text: impl AsRef<[u8]>) -> Printed {
        self.append(|bytes| bytes.extend_from_slice(text.as_ref()))
    }

    /// What `write!` calls.
    pub fn write_fmt(&mut self, text: fmt::Arguments) -> Printed {
        self.append(|bytes| bytes.write_fmt(text).expect("writing to memory"))
    }

    /// Puts `separator` before every item of a list but the first.
    pub fn separate(&mut self, index: usize, separator: &str) -> Printed {
        if index > 0 { self.put(separator) } else { Ok(()) }
    }

    /// Prints a value of a type that replicas know. It must not be an enum's unknown label.
    pub fn value(&mut self, value: &Value, ty: Type) -> Printed {
        self.append(|bytes| write_text(value, ty, bytes, Locale::c()))
    }

    pub fn float4(&mut self, float: f32) -> Printed {
        self.value(&Value::Float(float.into()), Type::Float4)
    }

    pub fn float8(&mut self, float: f64) -> Printed {
        self.value(&Value::Float(float), Type::Float8)
    }

    /// Puts `text` between two `quote`s. Each quote or backslash in it follows what `escape` gives for it.
    pub fn quoted(&mut self, text: &[u8], quote: u8, escape: fn(u8) -> u8) -> Printed {
        self.append(|bytes| {
            bytes.push(quote);
            for &byte in text {
                if byte == quote || byte == b'\\' {
                    bytes.push(escape(byte));
                }
                bytes.push(byte);
            }
            bytes.push(quote);
        })
    }

    /// Puts what has been printed since `start` in double quotes, as [`Text::quoted`] does.
    pub fn quote_since(&mut self, start: usize, escape: fn(u8) -> u8) -> Printed {
        let text = self.bytes.split_off(start);
        self.quoted(&text, b'"', escape)
    }
}

/// All of a value of a fixed size.
pub(super) fn exactly<const BYTES: usize>(bytes: &[u8]) -> Result<[u8; BYTES], Malformed> {
    bytes.try_into().map_err(|_| MISSHAPEN)
}
