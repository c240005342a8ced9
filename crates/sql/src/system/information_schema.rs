//! The SQL standard's description of a database, which reporting tools read.

use freshet_types::Type;
use freshet_types::Type::*;
use freshet_types::Value::Null;
use freshet_value::format::{catalog_name, type_name};
use freshet_value::typing::unbounded;

use super::type_schema;
use super::{DATABASE, Kind, OWNER, PG_CATALOG, SystemTable};

pub static TABLES: &[SystemTable] = &[
    table!(information_schema.schemata, |catalog| for name in catalog.schemas.keys() => {
        catalog_name: Text = DATABASE,
        schema_name: Text = name.as_str(),
        schema_owner: Text = OWNER.1,
    }),
    table!(information_schema.tables, |catalog| for it in catalog.relations().filter(|it| it.kind != Kind::Index) => {
        table_catalog: Text = DATABASE,
        table_schema: Text = it.schema(),
        table_name: Text = it.name(),
        table_type: Text = if it.kind == Kind::Table { "BASE TABLE" } else { "VIEW" },
    }),
    table!(information_schema.views, |catalog| for it in catalog.of_kind(Kind::View) => {
        table_catalog: Text = DATABASE,
        table_schema: Text = it.schema(),
        table_name: Text = it.name(),
        view_definition: Text = it.view_definition(),
    }),
    table!(information_schema.character_sets, |_| for name in ["UTF8"] => {
        character_set_name: Text = name,
    }),
    table!(information_schema.columns, |catalog| for (it, number, column) in
        catalog.columns().filter(|(it, ..)| it.kind != Kind::Index) => {
        table_catalog: Text = DATABASE,
        table_schema: Text = it.schema(),
        table_name: Text = it.name(),
        column_name: Text = column.name.as_str(),
        ordinal_position: Int4 = number,
        column_default: Text = it.default_of(column),
        is_nullable: Text = if column.not_null { "NO" } else { "YES" },
        data_type: Text = data_type(column.ty),
        character_maximum_length: Int4 = length(column.ty),
        numeric_precision: Int4 = digits(column.ty).map(|digits| digits.precision),
        numeric_precision_radix: Int4 = digits(column.ty).map(|digits| digits.radix),
        numeric_scale: Int4 = digits(column.ty).and_then(|digits| digits.scale),
        datetime_precision: Int4 = fractional_digits(column.ty),
        collation_name: Text = column.collation.as_deref(),
        udt_schema: Text = type_schema(column.ty),
        udt_name: Text = catalog_name(column.ty),
        is_identity: Text = "NO",
        is_generated: Text = "NEVER",
    }),
    table!(information_schema.table_constraints, |catalog| for it in catalog.of_kind(Kind::Index) => {
        constraint_catalog: Text = DATABASE,
        constraint_schema: Text = it.schema(),
        constraint_name: Text = it.name(),
        table_catalog: Text = DATABASE,
        table_schema: Text = it.schema(),
        table_name: Text = &*it.definition.names().table,
        constraint_type: Text = "PRIMARY KEY",
        is_deferrable: Text = "NO",
        initially_deferred: Text = "NO",
    }),
    table!(information_schema.key_column_usage, |catalog| for (it, number, column) in
        catalog.columns().filter(|(it, ..)| it.kind == Kind::Index) => {
        constraint_catalog: Text = DATABASE,
        constraint_schema: Text = it.schema(),
        constraint_name: Text = it.name(),
        table_catalog: Text = DATABASE,
        table_schema: Text = it.schema(),
        table_name: Text = &*it.definition.names().table,
        column_name: Text = column.name.as_str(),
        ordinal_position: Int4 = number,
        position_in_unique_constraint: Int4 = Null,
    }),
];

fn data_type(ty: Type) -> String {
    match ty {
        Array(_) => "ARRAY".to_owned(),
        Opaque(it) if it.name.spelled.ends_with("[]") => "ARRAY".to_owned(),
        _ if type_schema(ty) != PG_CATALOG => "USER-DEFINED".to_owned(),
        _ => type_name(unbounded(ty)),
    }
}

fn length(ty: Type) -> Option<i64> {
    if let Varchar(length) | Char(length) = ty { length.map(i64::from) } else { None }
}

struct Digits {
    precision: i64,
    radix: i64,
    scale: Option<i64>,
}

fn digits(ty: Type) -> Option<Digits> {
    let (precision, radix, scale) = match ty {
        Int2 => (16, 2, Some(0)),
        Int4 => (32, 2, Some(0)),
        Int8 => (64, 2, Some(0)),
        Float4 => (24, 2, None),
        Float8 => (53, 2, None),
        Numeric(Some((precision, scale))) => (precision.into(), 10, Some(scale.into())),
        _ => return None,
    };
    Some(Digits { precision, radix, scale })
}

fn fractional_digits(ty: Type) -> Option<i64> {
    match ty {
        Date => Some(0),
        Timestamp | TimestampTz | Time | Interval => Some(6),
        _ => None,
    }
}
