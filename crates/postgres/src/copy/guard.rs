//! A copy asks for a table by its name, with more rights than its owner has. Between two queries the owner may give that
//! name to a view, or a column's to one whose type has a cast, and so have code of its own run.
//!
//! Invariant: the server stops before a query unless the names in it stand for what the snapshot shows. To look at the
//! answer would be too late.

use freshet_translate::schema::TableSchema;
use postgres_protocol::escape::escape_literal;

use crate::catalog::{currency, sql_name};
use crate::connection::login::pinned;

/// The SQLSTATE with which [`statement`] fails.
pub(super) const HAS_CHANGED: &str = "22012";

/// No lock keeps a schema from being renamed, so views are ruled out altogether, where the server can do that.
pub(super) const NO_VIEWS: &str = "SELECT set_config('restrict_nonsystem_relation_kind', 'view, foreign-table', false)
                                   WHERE current_setting('restrict_nonsystem_relation_kind', true) IS NOT NULL";

/// Those that change how a value is printed.
const PRINTING: [&str; 7] = [
    "DateStyle",
    "IntervalStyle",
    "TimeZone",
    "bytea_output",
    "extra_float_digits",
    "search_path",
    "quote_all_identifiers",
];

/// A condition that always holds. Before the first row, it puts back the settings that [a function](crate::copy::as_owner) may have
/// changed while the query was planned. If `is_unconverted`, the rows come in the database's own encoding.
pub(super) fn usual_printing(table: &TableSchema, is_unconverted: bool) -> String {
    // Not `NULL`, which means the startup packet's value: a pooler may have dropped that.
    let reset = |name, value| format!("set_config('{name}', '{value}', true)");
    let encoding = reset("client_encoding", if is_unconverted { "SQL_ASCII" } else { pinned("client_encoding") });
    let resets = format!("{encoding}, {}", PRINTING.map(|name| reset(name, pinned(name))).join(", "));
    let hold = |locale| format!(", set_config('{}', {}, true)", currency::SETTING, escape_literal(locale));
    format!("(SELECT num_nulls({resets}{}) >= 0)", table.money_locale().map(hold).unwrap_or_default())
}

/// Statements that lock a table as a reader does, and run nothing.
pub(super) fn lock(table: &TableSchema) -> String {
    let name = sql_name(table);
    // LOCK does not take a materialized view. Preparing a query locks it, and plans nothing.
    if table.is_materialized_view {
        format!("PREPARE locking AS SELECT FROM {name}; DEALLOCATE locking")
    } else {
        format!("LOCK TABLE ONLY {name} IN ACCESS SHARE MODE")
    }
}

/// To be run with the table locked. It returns no row. Its functions see the latest catalog, and not the snapshot's.
pub(super) fn statement(table: &TableSchema) -> String {
    let (oid, file) = (table.oid, table.file.unwrap_or(0));
    let mut is_same =
        format!("{}::regclass = {oid} AND pg_relation_filenode({oid}) = {file}", escape_literal(&sql_name(table)));
    // A column that is only printed runs nothing, whatever it is.
    if table.stored_and_computed().next().is_some() || table.doubted_key().is_some() {
        let sent = table.columns.clone();
        let columns = sent.iter().chain(table.computed.iter().map(|(column, _)| column));
        let named: Vec<_> = columns.map(|it| format!("({}, {})", it.number, escape_literal(&it.name))).collect();
        is_same += &format!(
            " AND (SELECT bool_and(object_names[3] IS NOT DISTINCT FROM name) FROM (VALUES {}) AS named (number, name), \
             pg_identify_object_as_address('pg_class'::regclass, {oid}, number))",
            named.join(",")
        );
    }
    format!("SELECT WHERE 1 / (({is_same}) IS TRUE)::int = 0")
}
