//! A text that the server cannot convert to UTF-8 fails the whole query. Where a character takes one byte, a pattern tells
//! which those are. In an EUC database none does, so defaults and expressions come as their bytes, in hexadecimal, and are
//! converted here.

use freshet_translate::Characters;
use freshet_translate::schema::{MISSING_BYTES_MAX, TableSchema};

/// SQL for `value` as it comes.
pub(crate) const AS_BYTES: &str = "encode(convert_to(value, getdatabaseencoding()), 'hex')";

/// An expression that cannot be converted counts as unreadable, and a default as too long.
pub(crate) fn convert(characters: &Characters, schemas: &mut [TableSchema]) {
    let text_of = |hex: &String| {
        let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
        let bytes: Vec<u8> = (0..hex.len()).step_by(2).map(byte).collect::<Option<_>>()?;
        characters.read(&bytes).map(Result::ok).collect::<Option<String>>()
    };
    for schema in schemas {
        let converted = |hex: &String| text_of(hex).unwrap_or_else(|| "?".repeat(MISSING_BYTES_MAX + 1));
        schema.edit_all_columns(|column| column.missing = column.missing.as_ref().map(converted));
        schema.computed.iter_mut().for_each(|(_, sql)| *sql = sql.as_ref().and_then(text_of));
    }
}
