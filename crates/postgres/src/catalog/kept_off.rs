//! Decides which columns are kept off the replicas, beyond those that `--exclude-columns` names.
//!
//! A flag names a table, but data outlives names. A migration builds `users_new` and swaps it in,
//! and an audit trigger copies whole rows of `users` into a column of that table's row type. So:
//!
//! - A column that has been excluded stays so, whatever its table is called now.
//! - A *namesake*, which has the name of another table's excluded column, is excluded if it is
//!   newer than that flag. An older one stays on the replicas, with its table's later partitions.
//! - A column is excluded if its type has within it the row type of a table that is excluded, has
//!   row security, has an excluded column or is not in the given publication. Its table is set aside
//!   until the flag names it too.
//!
//! `--lift exclude-columns=TABLE.COLUMN` overrides all three. The rules are in `kept-off.sql`.

use freshet_translate::Catalog;
use freshet_translate::protections::KeptOff;
use postgres_protocol::escape::escape_literal;

use crate::connection::Connection;
use crate::{ColumnName, Result, Source};

/// What earlier readings of the catalog have decided. The default is that of a first start.
#[derive(Default)]
pub(crate) struct Precedent {
    pub columns: KeptOff,
    /// Whether `columns` was derived from all the followed tables under the present flags. If not,
    /// a namesake can be told for new only if some column of its name has been excluded before.
    pub is_complete: bool,
}

impl Precedent {
    /// For a copy of all tables, which may follow a stream that has been lost.
    pub fn of(catalog: &Catalog) -> Precedent {
        Precedent { columns: catalog.protections().kept_off, is_complete: !catalog.is_before_first_copy() }
    }

    /// SQL for the rows of `columns`: a table's oid, a column's number, and a name.
    pub fn rows(&self) -> String {
        let row = |((oid, number), name): (&(_, _), &String)| format!(", ({oid}, {number}, {})", escape_literal(name));
        format!("(0, 0, ''){}", self.columns.0.iter().map(row).collect::<String>())
    }
}

/// SQL for one row for each column: its schema, its table and its name.
pub(super) fn column_rows(columns: &[ColumnName]) -> String {
    let row = |it: &ColumnName| {
        format!(", ({})", [&it.schema, &it.table, &it.column].map(|name| escape_literal(name)).join(", "))
    };
    format!("('', '', ''){}", columns.iter().map(row).collect::<String>())
}

/// Whether any row type of the source may hold what is kept off.
pub(super) async fn may_have_private_rows(sql: &mut Connection, source: &Source) -> Result<bool> {
    let has_row_security = "SELECT to_json(EXISTS (SELECT FROM pg_class WHERE relrowsecurity))";
    Ok(source.is_given_publication()
        || !source.excluded.is_empty()
        || !source.excluded_columns.is_empty()
        || !source.ignores_row_security && sql.ask(has_row_security).await?)
}
