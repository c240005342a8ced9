//! Names and values as they must be written in a statement.

use freshet_types::{TableName, Type, Value};
use freshet_value::format::write_text;
use freshet_value::locale::Locale;
use freshet_value::typing::is_integer;
use sqlparser::keywords::{RESERVED_FOR_COLUMN_ALIAS, RESERVED_FOR_TABLE_ALIAS};

pub fn quote_name(name: &str) -> String {
    let mut reserved = RESERVED_FOR_COLUMN_ALIAS.iter().chain(RESERVED_FOR_TABLE_ALIAS);
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && name != "user"
        && !reserved.any(|word| format!("{word:?}").eq_ignore_ascii_case(name));
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

/// The schema is left out if it is `public`.
pub fn quote_table(name: &TableName<'_>) -> String {
    let schema =
        if name.schema == freshet_types::name::PUBLIC { String::new() } else { quote_name(&name.schema) + "." };
    schema + &quote_name(&name.table)
}

/// For a place where the type is known, such as beside a column. The value must not be NULL.
pub fn quote_value(value: &Value, ty: Type) -> String {
    let mut text = Vec::new();
    write_text(value, ty, &mut text, Locale::c());
    let text = String::from_utf8_lossy(&text);
    match value {
        Value::Int(_) if is_integer(ty) => text.into_owned(),
        Value::Numeric(number) if number.is_finite() => text.into_owned(),
        _ => format!("'{}'", text.replace('\'', "''")),
    }
}
