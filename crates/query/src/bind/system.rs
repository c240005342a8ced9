//! System tables in FROM, and their oids in an answer.

use std::sync::Arc;

use freshet_sql::system::SystemRelation;
use freshet_types::{SqlResult, Type};
use freshet_value::format::oid::{OID, named_kind};
use freshet_value::locale::Derivation;
use freshet_value::typing::is_collatable;

use super::Binder;
use super::relation::Relation;
use crate::scan::system::SystemScan;

impl Binder<'_> {
    pub fn system_table(&mut self, table: SystemRelation) -> SqlResult<Relation> {
        let (name, table) = (table.name.clone(), Arc::new(table));
        let columns = table.columns.iter().map(|column| (column.name.clone(), column.ty));
        let system_column = table.oid().map(|_| ("tableoid".to_owned(), OID));
        let provider = SystemScan { table: table.clone(), view: self.view.clone(), context: self.context.clone() };
        let mut relation = self.scan(&name.table, Arc::new(provider), columns.chain(system_column))?;
        for (index, attribute) in relation.attributes.iter_mut().enumerate() {
            attribute.is_system = index == table.columns.len();
            // As in PostgreSQL.
            if is_collatable(attribute.ty) && !matches!(attribute.ty, Type::Opaque(_)) {
                attribute.collation = Derivation::implicit("C");
            }
        }
        Ok(relation.declared(table.columns.iter().map(|column| column.declared)).named(Some(&name.schema), &name.table))
    }

    /// A query's answer, in which each `regclass` or its kin has become a name.
    pub fn with_oids_as_names(&mut self, answer: Relation) -> SqlResult<Relation> {
        if answer.attributes.iter().all(|column| named_kind(column.ty).is_none()) {
            return Ok(answer);
        }
        let named = answer.attributes.iter().map(|column| Ok((column.name.clone(), self.oid_as_name(column.typed())?)));
        let named = named.collect::<SqlResult<Vec<_>>>()?;
        self.project(answer.plan, named)
    }
}
