//! A `money` value is held as the source printed it, which depends on `lc_monetary`.
//!
//! Invariant: all of a table's values are printed in the locale that its schema names. Each connection takes the database's
//! default as it logs in, and keeps it. The sender is given that of the connection which reads the schemas, and a copy that of
//! its table's schema. A new default ends the session, and the next one finds those tables changed, and copies them.

use freshet_translate::schema::TableSchema;
use postgres_protocol::escape::escape_literal;

pub(crate) const SETTING: &str = "lc_monetary";

/// A statement for a new connection. A reload of the server's files then no longer reaches it.
pub(crate) fn hold_default() -> String {
    include_str!("currency.sql").to_owned()
}

pub(crate) fn hold(locale: &str) -> String {
    format!("SET {SETTING} = {}", escape_literal(locale))
}

/// A statement that comes before a query of the table, or none.
pub(crate) fn hold_for(table: &TableSchema) -> String {
    table.money_locale().map(hold).unwrap_or_default()
}
