//! Rows as values. One is held as the text that PostgreSQL's `record_out` prints: `(1,"a b",)`.

use freshet_types::{SqlError, SqlResult, SqlState, Type, TypeName, Value};

use crate::cast::output;
use crate::error::check_length;
use crate::format::parse_printed;
use crate::locale::{Conventions, Locale};

/// The oid of `record`.
pub const RECORD: u32 = 2249;

/// The name of a type in `pg_catalog`.
pub fn built_in_name(oid: u32, name: &str) -> TypeName {
    TypeName { oid, array_oid: 0, schema: "pg_catalog".into(), name: name.into(), spelled: name.into() }
}

/// The fields of a composite type, if they are known.
pub fn fields_of(ty: Type) -> Option<&'static [(String, Type)]> {
    if let Type::Opaque(it) = ty { Some(&it.get().fields[..]).filter(|fields| !fields.is_empty()) } else { None }
}

/// The row that has these fields.
pub fn compose<'a>(fields: impl IntoIterator<Item = (&'a Value, Type)>, locale: &Locale) -> SqlResult<Value> {
    // Fields are read back from this text, so no digit may be lost. Such a row is refused where it would be shown.
    let conventions = Conventions { rounds_floats: None, ..locale.conventions };
    let exact = locale.conventions.rounds_floats.map(|_| Locale { conventions, ..locale.clone() });
    let (mut text, locale) = (String::from("("), exact.as_ref().unwrap_or(locale));
    for (index, (value, ty)) in fields.into_iter().enumerate() {
        text.extend((index > 0).then_some(','));
        if !value.is_null() {
            push_quoted(&mut text, &output(value, ty, locale)?, "");
            check_length(text.len())?;
        }
    }
    Ok(Value::Text(text + ")"))
}

/// Appends a field of a row, or a bound of a range, which has `more` characters that need quotes.
pub(crate) fn push_quoted(out: &mut String, part: &str, more: &str) {
    let is_special = |it: char| "\"\\(), \t\n\r\x0b\x0c".contains(it) || more.contains(it);
    if part.is_empty() || part.contains(is_special) {
        out.extend(["\"", &part.replace('\\', "\\\\").replace('"', "\"\""), "\""]);
    } else {
        out.push_str(part);
    }
}

/// The parts of what lies between a row's or a range's brackets. An empty one is `None`.
pub(crate) fn split(inner: &str) -> Option<Vec<Option<String>>> {
    let (mut parts, mut part, mut is_quoted) = (Vec::new(), None::<String>, false);
    let mut characters = inner.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            ',' if !is_quoted => parts.push(part.take()),
            '\\' => part.get_or_insert_default().push(characters.next()?),
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => part.get_or_insert_default().push('"'),
            '"' => (is_quoted, part) = (!is_quoted, Some(part.unwrap_or_default())),
            _ => part.get_or_insert_default().push(character),
        }
    }
    parts.push(part);
    (!is_quoted).then_some(parts)
}

/// The text of each field of a row.
pub fn field_texts(row: &str) -> SqlResult<Vec<Option<String>>> {
    let parts = row.strip_prefix('(').and_then(|it| it.strip_suffix(')')).and_then(split);
    parts.ok_or_else(|| {
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, format!("malformed record literal: \"{row}\""))
    })
}

/// The value of a field that has this text.
pub fn field_value(text: Option<&str>, ty: Type) -> SqlResult<Value> {
    text.map_or(Ok(Value::Null), |text| parse_printed(text, ty))
}
