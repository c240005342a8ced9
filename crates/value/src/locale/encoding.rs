//! The encoding in which a source keeps its text. Here all text is UTF-8, which shows only in what counts or reads bytes.

use std::borrow::Cow;

use freshet_types::{SqlError, SqlResult};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    #[default]
    Utf8,
    /// Each character is the byte that has its number.
    Latin1,
    /// The bytes are ours, but each counts as a character.
    SqlAscii,
    /// Each character is one byte, and we know which only for ASCII.
    OneByte,
    /// A character may have several bytes, and we know them only for ASCII.
    Other,
}

impl Encoding {
    /// The setting that names it.
    pub const SETTING: &str = "server_encoding";

    pub fn named(name: &str) -> Encoding {
        match name {
            "UTF8" => Encoding::Utf8,
            "LATIN1" => Encoding::Latin1,
            "SQL_ASCII" => Encoding::SqlAscii,
            _ if ["LATIN", "WIN", "KOI8", "ISO_8859_"].iter().any(|family| name.starts_with(family)) => {
                Encoding::OneByte
            }
            _ => Encoding::Other,
        }
    }

    /// The text as the source holds it. `what` asks for that.
    pub fn bytes<'t>(self, text: &'t str, what: &str) -> SqlResult<Cow<'t, [u8]>> {
        match self {
            Encoding::Utf8 | Encoding::SqlAscii => Ok(text.as_bytes().into()),
            _ if text.is_ascii() => Ok(text.as_bytes().into()),
            Encoding::Latin1 => text.chars().map(|it| u8::try_from(it).map_err(|_| Encoding::refusal(what))).collect(),
            Encoding::OneByte | Encoding::Other => Err(Encoding::refusal(what)),
        }
    }

    /// The most bytes that the text can have on the source. That is exact in all but [`Encoding::Other`].
    pub fn bytes_at_most(self, text: &str) -> usize {
        const CHARACTER_BYTES_MAX: usize = 4;
        match self {
            Encoding::Utf8 | Encoding::SqlAscii => text.len(),
            Encoding::Latin1 | Encoding::OneByte => text.chars().count(),
            Encoding::Other => text.chars().map(|it| if it.is_ascii() { 1 } else { CHARACTER_BYTES_MAX }).sum(),
        }
    }

    pub fn refusal(what: &str) -> SqlError {
        SqlError::unsupported(format_args!("{what} of text beyond ASCII in the source's encoding"))
            .with_hint("Run this query on the source.")
    }
}
