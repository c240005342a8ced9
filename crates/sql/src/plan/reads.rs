//! What a query's plan assumes of the tables that it reads.
//!
//! Nothing tells a kept plan of a migration, a revoked grant or another search path. Instead each
//! execution looks every name up again, as its own user and in its own snapshot.

use std::sync::Arc;

use freshet_types::Table;
use freshet_types::database::View;

use crate::lookup::{Allowed, Found};
use crate::namespace::Reference;
use crate::statement::Context;

/// One mention of a table in a query.
pub struct TableRead {
    pub name: Reference<'static>,
    pub table: Arc<Table>,
    /// For each column, whether the query names it.
    pub is_used: Vec<bool>,
}

impl TableRead {
    /// Whether the name still means this definition, and the session may read the columns that are used.
    /// If not, binding the statement again finds a new plan, or the error.
    pub fn holds(&self, context: &Context, view: &dyn View) -> bool {
        let Ok(Some(Allowed { found: Found::Stored(table), readable })) = self.name.find(context, view) else {
            return false;
        };
        let mut columns = table.column_numbers().zip(&self.is_used);
        (Arc::ptr_eq(&table, &self.table) || table == self.table)
            && columns.all(|(number, &is_used)| !is_used || readable.denial_of(number).is_none())
    }
}
