//! Generated columns that the source does not send: virtual ones, and before PostgreSQL 18 stored ones too.
//!
//! Each is replaced by its expression, which is immutable and so gives what it gave on the source. One whose
//! expression is not supported stays a column of the scan, which refuses to read it. So it fails only the queries
//! that use it.

use freshet_sql::generated::parse_generated;
use freshet_sql::routines::Origin;
use freshet_types::{SqlResult, Table};

use super::Binder;
use super::relation::{Attribute, Relation, Typed};
use super::scope::Clause;

impl Binder<'_> {
    /// `scanned` has each of the table's columns, as stored.
    pub fn with_computed_columns(&mut self, scanned: Relation, table: &Table) -> SqlResult<Relation> {
        if !table.has_computed_columns() {
            return Ok(scanned);
        }
        let outer_scopes = std::mem::take(&mut self.scopes);
        self.views.push(Origin::plain_definition());
        let mut values = Vec::new();
        for (column, stored) in table.columns.iter().zip(&scanned.attributes) {
            let computed = column.computed.as_ref().and_then(|sql| self.compute(sql, stored, &scanned).ok());
            values.push((column.name.clone(), computed.unwrap_or_else(|| stored.typed())));
        }
        self.views.pop();
        self.scopes = outer_scopes;
        self.project(scanned.plan, values)
    }

    fn compute(&mut self, sql: &str, column: &Attribute, scanned: &Relation) -> SqlResult<Typed> {
        let expr = parse_generated(sql, &self.context.locale)?;
        self.in_scope(scanned.attributes.clone(), Clause::GENERATED, |binder| {
            let value = binder.expr_or(&expr, column.ty)?;
            Ok(Typed { expr: binder.cast(value, column.ty)?, ..column.typed() })
        })
    }
}
