//! The tables of one view, arranged as PostgreSQL arranges its own: schemas and relations, each with an
//! oid. A primary key is a relation too, and a system table is a view.
//!
//! An oid is made from a table's id, so it is the same on every node and in every statement until the
//! table takes a new id. An id is a position, and outgrows an oid's 32 bits, so ids wrap around. Where two
//! then meet, the younger table has the next free oid for as long as the older one is there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::name::PUBLIC;
use freshet_types::{Column, SqlResult, Table, TableId, TableName, TableState, Type, TypeName};
use freshet_value::format::oid::{OID, name_type};
use freshet_value::format::{source_name, type_name, types};
use freshet_value::typing::{array_type, element_type, is_string, unbounded};

use super::{PG_CATALOG, SystemRelation, SystemTable, SystemTables};

const FIRST_SYSTEM_OID: i64 = 12_000;
const FIRST_USER_OID: i64 = 16_384;
/// For a table, its key's index, its key's constraint and, if it is the oldest there, its schema.
const OIDS_PER_TABLE: i64 = 4;
/// Some drivers take an oid for a signed integer.
const PLACES: u64 = ((i32::MAX as i64 - FIRST_USER_OID) / OIDS_PER_TABLE) as u64;

pub struct Relations {
    view: Arc<dyn View>,
    /// The oid of each.
    pub schemas: BTreeMap<String, i64>,
    types: Vec<Type>,
    relations: BTreeMap<i64, Relation>,
}

pub struct Relation {
    pub oid: i64,
    pub name: TableName<'static>,
    pub kind: Kind,
    /// An index has its table's.
    pub definition: Arc<Table>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Table,
    Index,
    View,
}

pub fn type_schema(ty: Type) -> &'static str {
    source_name(element_type(ty).unwrap_or(ty)).map_or(PG_CATALOG, |name| &name.schema)
}

impl Relations {
    /// The types of columns that are not built in, and the elements of those that are arrays. Each is listed once.
    pub fn source_types(&self) -> impl Iterator<Item = (&'static TypeName, Type)> {
        self.types().filter_map(|ty| Some((source_name(ty)?, ty)))
    }

    /// Fails, in a way that waiting will mend, if a table that has the type is altering, and no other has it as it is here.
    /// Such a table has its newest definition already, whose type may have the labels or the name of a later commit.
    pub fn check_settled(&self, ty: Type) -> SqlResult<()> {
        let has_it = |column: &Column| element_type(column.ty).unwrap_or(column.ty) == element_type(ty).unwrap_or(ty);
        let mut tables = self.of_kind(Kind::Table).map(|it| &it.definition).filter(|it| it.columns.iter().any(has_it));
        match tables.next().filter(|it| it.state == TableState::Altering) {
            Some(table) if tables.all(|it| it.state == TableState::Altering) => {
                table.state.check_streaming(&table.name)
            }
            _ => Ok(()),
        }
    }

    pub(super) fn read(view: Arc<dyn View>, system: &SystemTables) -> SqlResult<Relations> {
        let mut tables = view.tables()?;
        tables.sort_by_key(|table| table.id);
        let schemas = [(PG_CATALOG.to_owned(), 11), (PUBLIC.to_owned(), 2200)].into();
        let mut all = Relations { view, schemas, types: Vec::new(), relations: BTreeMap::new() };
        for (table, oid) in system.listed().zip((FIRST_SYSTEM_OID..).step_by(OIDS_PER_TABLE as usize)) {
            all.add(oid, Kind::View, Arc::new(definition(table)));
        }
        let mut taken = BTreeSet::new();
        for table in tables {
            let kind = if table.view.is_some() { Kind::View } else { Kind::Table };
            all.add(take_oid(table.id, &mut taken), kind, table);
        }
        let of_columns = all.columns().map(|(.., column)| element_type(column.ty).unwrap_or(column.ty));
        let from_source: BTreeMap<_, _> = of_columns.filter_map(|ty| Some((source_name(ty)?.oid, ty))).collect();
        // A schema that holds only types is numbered down from the last oid, far from those of tables.
        for (&ty, oid) in from_source.values().zip((0..=u32::MAX).rev()) {
            all.schemas.entry(type_schema(ty).to_owned()).or_insert(oid.into());
        }
        let with_arrays = |ty| [ty].into_iter().chain(array_type(ty).ok());
        all.types = types().chain([OID, name_type()]).chain(from_source.into_values()).flat_map(with_arrays).collect();
        Ok(all)
    }

    /// Every type that a client may be told of.
    pub fn types(&self) -> impl Iterator<Item = Type> {
        self.types.iter().copied()
    }

    fn add(&mut self, oid: i64, kind: Kind, definition: Arc<Table>) {
        let TableName { schema, table } = definition.names();
        self.schemas.entry(schema.to_string()).or_insert(oid + 3);
        let own = (!definition.is_schema()).then(|| (oid, table.to_string(), kind));
        let index = (!definition.primary_key.is_empty()).then(|| (oid + 1, format!("{table}_pkey"), Kind::Index));
        for (oid, name, kind) in own.into_iter().chain(index) {
            let name = TableName::new(schema.to_string(), name);
            self.relations.insert(oid, Relation { oid, name, kind, definition: definition.clone() });
        }
    }

    pub fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.values()
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &Relation> {
        self.relations().filter(move |relation| relation.kind == kind)
    }

    /// Each column of each relation, with its number there.
    pub fn columns(&self) -> impl Iterator<Item = (&Relation, i64, &Column)> {
        self.relations().flat_map(|it| it.columns().into_iter().zip(1..).map(move |(column, at)| (it, at, column)))
    }

    pub fn schema_oid(&self, relation: &Relation) -> i64 {
        self.schemas[&*relation.name.schema]
    }

    pub fn state_of(&self, relation: &Relation) -> SqlResult<TableState> {
        self.view.state_of(&relation.definition)
    }
}

impl Relation {
    pub fn schema(&self) -> &str {
        &self.name.schema
    }

    pub fn name(&self) -> &str {
        &self.name.table
    }

    pub fn columns(&self) -> Vec<&Column> {
        let Table { columns, primary_key, .. } = &*self.definition;
        match self.kind {
            Kind::Index => primary_key.iter().map(|&index| &columns[index]).collect(),
            Kind::Table | Kind::View => columns.iter().collect(),
        }
    }

    /// A string is shown with its type, as PostgreSQL shows it.
    pub fn default_of(&self, column: &Column) -> Option<String> {
        let sql = column.default.as_ref().filter(|_| self.kind == Kind::Table)?;
        let inside = sql.strip_prefix('\'').and_then(|rest| rest.strip_suffix('\''));
        Some(match column.ty {
            _ if inside.is_none_or(|text| text.replace("''", "").contains('\'')) => sql.clone(),
            Type::Char(_) => format!("{sql}::bpchar"),
            ty => format!("{sql}::{}", type_name(unbounded(ty))),
        })
    }

    /// As it was written. A system table has none.
    pub fn view_definition(&self) -> Option<String> {
        self.definition.view.as_ref().map(|view| format!(" {};", view.sql))
    }

    /// Of an index.
    pub fn table_oid(&self) -> i64 {
        self.oid - 1
    }

    /// Of an index.
    pub fn constraint_oid(&self) -> i64 {
        self.oid + 1
    }
}

fn take_oid(id: TableId, taken: &mut BTreeSet<u64>) -> i64 {
    let mut place = id.0 % PLACES;
    while !taken.insert(place) {
        place = (place + 1) % PLACES;
    }
    FIRST_USER_OID + place as i64 * OIDS_PER_TABLE
}

fn definition(table: &'static SystemTable) -> Table {
    let SystemRelation { name, columns, .. } = SystemRelation::computed(table);
    let columns = columns
        .into_iter()
        .map(|it| Column { collation: is_string(it.ty).then(|| "C".to_owned()), ..Column::new(it.name, it.ty) });
    Table { columns: columns.collect(), ..Table::new(TableId::CATALOG, name.to_string()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_that_meet_get_different_oids_and_the_older_keeps_its_own() {
        let mut taken = BTreeSet::new();
        let oids = [PLACES - 1, 2 * PLACES - 1, PLACES << 26].map(|id| take_oid(TableId(id), &mut taken));
        assert_eq!(oids, [i64::from(i32::MAX) - 7, FIRST_USER_OID, FIRST_USER_OID + OIDS_PER_TABLE]);
    }
}
