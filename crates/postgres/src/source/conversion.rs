//! A text that the server cannot convert to UTF-8 fails the whole query. Where a character takes one byte, a pattern tells
//! which those are. In an EUC database none does, so defaults and expressions come as their bytes, in hexadecimal, and the
//! server is then asked to convert each by itself.

use std::collections::{BTreeMap, BTreeSet};

use super::Connection;
use super::wire::names::Conversion;
use crate::Result;
use crate::translate::schema::{MISSING_BYTES_MAX, TableSchema};

/// SQL for `value` as it comes.
pub(super) const AS_BYTES: &str = "encode(convert_to(value, getdatabaseencoding()), 'hex')";

pub(super) async fn is_needed(sql: &mut Connection) -> Result<bool> {
    let query = "SELECT to_json(name <> 'UTF8' AND pg_encoding_max_length(pg_char_to_encoding(name)) > 1)
                 FROM getdatabaseencoding() AS name";
    sql.ask(query).await
}

/// An expression that cannot be converted counts as unreadable, and a default as too long.
pub(super) async fn convert(sql: &mut Connection, schemas: &mut [TableSchema]) -> Result<()> {
    let mut all = BTreeSet::new();
    for schema in &mut *schemas {
        schema.edit_all_columns(|column| all.extend(column.missing.clone()));
        all.extend(schema.computed.iter().filter_map(|(_, sql)| sql.clone()));
    }
    let all = Vec::from_iter(all);
    let converted: BTreeMap<_, _> = all.iter().zip(sql.convert(&all, Conversion::OneWay).await?).collect();
    let text_of = |hex: &String| converted.get(hex).cloned().flatten();
    for schema in schemas {
        let converted = |hex: &String| text_of(hex).unwrap_or_else(|| "?".repeat(MISSING_BYTES_MAX + 1));
        schema.edit_all_columns(|column| column.missing = column.missing.as_ref().map(converted));
        schema.computed.iter_mut().for_each(|(_, sql)| *sql = sql.as_ref().and_then(text_of));
    }
    Ok(())
}
