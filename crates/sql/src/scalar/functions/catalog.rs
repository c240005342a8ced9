//! Functions that go with the [system tables](crate::system). Of an oid that nothing has, most give NULL.

use freshet_types::Type::{self, Bool, Int4, Int8, Text};
use freshet_types::name::split_names;
use freshet_types::{SqlError, SqlResult, SqlState, Value};
use freshet_value::array::Array;
use freshet_value::cast::output;
use freshet_value::format::{catalog_name, type_name, type_of_oid, type_oid, with_modifier};
use freshet_value::typing::unbounded;

use super::{Arguments, Body, Function, Volatility, immutable, text};
use crate::namespace::Reference;
use crate::quote::quote_name;
use crate::scalar::names::truncated;
use crate::system::{Catalog, Cell, Kind, OWNER, PG_CATALOG, Relation};

const fn of_catalog(name: &'static str, arguments: &'static [Type], returns: Type, body: Body) -> Function {
    Function { name, arguments, returns, volatility: Volatility::Stable, body: Some(body) }
}

/// There are no comments, partitions or statistics to ask about.
const NOTHING: Body = |_| Ok(Value::Null);

/// These read the catalog, which only an analytical query has.
pub(super) static READERS: &[Function] = &[
    of_catalog("current_schema", &[], Text, current_schema),
    of_catalog("current_schemas", &[Bool], Text, current_schemas),
    of_catalog("regclass", &[Int8], Int8, first),
    of_catalog("regclass", &[Text], Int8, |a| relation_oid(a).map(Value::Int)),
    of_catalog("to_regclass", &[Text], Int8, |a| Ok(relation_oid(a).ok().value())),
    of_catalog("name of regclass", &[Int8], Text, |a| {
        named(a, of_relation(a, |catalog, it| catalog.quoted_name(it, &a.context.search_path))?)
    }),
    of_catalog("regnamespace", &[Int8], Int8, first),
    of_catalog("regnamespace", &[Text], Int8, schema_oid),
    of_catalog("name of regnamespace", &[Int8], Text, |a| {
        let (oid, mut schemas) = (a.integer(0)?, a.context.catalog()?.schemas.iter());
        named(a, schemas.find(|(_, own)| **own == oid).map(|(name, _)| quote_name(name)).value())
    }),
    of_catalog("regtype", &[Int8], Int8, first),
    of_catalog("regtype", &[Text], Int8, named_type_oid),
    of_catalog("to_regtype", &[Text], Int8, named_type_oid),
    of_catalog("name of regtype", &[Int8], Text, |a| named(a, type_at(a)?.map(type_name).value())),
    of_catalog("format_type", &[Int8, Int4], Text, |a| {
        let modifier = a.integer(1)? as i32;
        text(type_at(a)?.map_or("???".to_owned(), |ty| type_name(with_modifier(ty, modifier))))
    }),
    of_catalog("pg_table_is_visible", &[Int8], Bool, |a| {
        of_relation(a, |catalog, it| catalog.is_visible(it, &a.context.search_path))
    }),
    of_catalog("pg_relation_is_publishable", &[Int8], Bool, |a| of_relation(a, |_, it| it.kind == Kind::Table)),
    of_catalog("pg_table_size", &[Int8], Int8, size),
    of_catalog("pg_table_size", &[Text], Int8, size),
    of_catalog("pg_relation_size", &[Int8], Int8, size),
    of_catalog("pg_relation_size", &[Text], Int8, size),
    of_catalog("pg_total_relation_size", &[Int8], Int8, size),
    of_catalog("pg_total_relation_size", &[Text], Int8, size),
    of_catalog("pg_get_indexdef", &[Int8], Text, |a| index_definition(a, 0)),
    of_catalog("pg_get_indexdef", &[Int8, Int4, Bool], Text, |a| index_definition(a, a.integer(1)?)),
    of_catalog("pg_get_constraintdef", &[Int8], Text, constraint_definition),
    of_catalog("pg_get_constraintdef", &[Int8, Bool], Text, constraint_definition),
];

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("name", &[Text], Text, |a| text(truncated(a.text(0)?))),
    immutable("oid", &[Int8], Int8, |a| match a.integer(0)? {
        ..0 => Err(SqlError::unsupported("a negative oid")),
        oid => Ok(Value::Int(oid)),
    }),
    immutable("pg_get_expr", &[Text, Int8], Text, first),
    immutable("pg_get_expr", &[Text, Int8, Bool], Text, first),
    immutable("pg_get_userbyid", &[Int8], Text, |a| match a.integer(0)? {
        oid if oid == OWNER.0 => text(OWNER.1),
        oid => text(format!("unknown (OID={oid})")),
    }),
    immutable("pg_encoding_to_char", &[Int4], Text, |a| match a.integer(0)? {
        6 => text("UTF8"),
        _ => Err(SqlError::unsupported("any encoding but UTF8")),
    }),
    immutable("pg_size_pretty", &[Int8], Text, |a| text(pretty_size(a.integer(0)?))),
    immutable("obj_description", &[Int8], Text, NOTHING),
    immutable("obj_description", &[Int8, Text], Text, NOTHING),
    immutable("shobj_description", &[Int8, Text], Text, NOTHING),
    immutable("col_description", &[Int8, Int4], Text, NOTHING),
    immutable("pg_partition_ancestors", &[Int8], Int8, NOTHING),
    immutable("pg_get_statisticsobjdef_columns", &[Int8], Text, NOTHING),
    immutable("array_to_string", &[Text, Text], Text, |a| text(elements(a, 0)?.join(a.text(1)?))),
    immutable("array_length", &[Text, Int4], Int4, |a| {
        let (length, dimension) = (elements(a, 0)?.len() as i64, a.integer(1)?);
        Ok((length > 0 && dimension == 1).then_some(length).value())
    }),
    immutable("cardinality", &[Text], Int4, |a| Ok(Value::Int(elements(a, 0)?.len() as i64))),
    immutable("= ANY", &[Text, Text], Bool, |a| Ok(Value::Bool(elements(a, 1)?.contains(&a.text(0)?)))),
    immutable("= ANY", &[Int8, Text], Bool, |a| {
        Ok(Value::Bool(elements(a, 1)?.contains(&&*a.integer(0)?.to_string())))
    }),
];

fn first(a: Arguments<'_>) -> SqlResult<Value> {
    Ok(a.values[0].clone())
}

fn current_schema(a: Arguments<'_>) -> SqlResult<Value> {
    let schemas = &a.context.catalog()?.schemas;
    Ok(a.context.search_path.named().find(|&schema| schemas.contains_key(schema)).value())
}

/// The text of an array, since the table of functions can name no type of array.
fn current_schemas(a: Arguments<'_>) -> SqlResult<Value> {
    let (schemas, path) = (&a.context.catalog()?.schemas, &a.context.search_path);
    let has_implicit = a.values[0] == Value::Bool(true) && !path.named().any(|schema| schema == PG_CATALOG);
    let mut found = Vec::from_iter(has_implicit.then(|| PG_CATALOG.value()));
    for schema in path.named().filter(|&schema| schemas.contains_key(schema)).map(Cell::value) {
        if !found.contains(&schema) {
            found.push(schema);
        }
    }
    let array = Array::list(found.iter().map(Into::into).collect()).to_value()?;
    text(output(&array, Type::array_of(Text), &a.context.locale)?)
}

/// The first argument is an oid, or a name as SQL spells it.
fn relation_oid(a: Arguments<'_>) -> SqlResult<i64> {
    let Value::Text(name) = &a.values[0] else { return a.integer(0) };
    name.parse().or_else(|_| {
        let parts =
            split_names(name, '.').ok_or_else(|| SqlError::new(SqlState::INVALID_NAME, "invalid name syntax"))?;
        let reference = Reference::of_parts(parts.into_iter())?;
        a.context.catalog()?.find(&reference, &a.context.search_path).ok_or_else(|| reference.undefined())
    })
}

fn of_relation<T: Cell>(a: Arguments<'_>, ask: impl FnOnce(&Catalog, &Relation) -> T) -> SqlResult<Value> {
    let catalog = a.context.catalog()?;
    Ok(catalog.relation(relation_oid(a)?).map(|relation| ask(catalog, relation)).value())
}

/// An oid that nothing has stands for itself.
fn named(a: Arguments<'_>, name: Value) -> SqlResult<Value> {
    match a.integer(0)? {
        _ if !name.is_null() => Ok(name),
        0 => text("-"),
        oid => text(oid.to_string()),
    }
}

fn schema_oid(a: Arguments<'_>) -> SqlResult<Value> {
    let (name, schemas) = (a.text(0)?, &a.context.catalog()?.schemas);
    let oid = split_names(name, '.').filter(|parts| parts.len() == 1).and_then(|parts| schemas.get(&*parts[0]));
    let undefined = || SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"));
    oid.map(|&oid| Value::Int(oid)).ok_or_else(undefined)
}

fn type_at(a: Arguments<'_>) -> SqlResult<Option<Type>> {
    let Ok(oid) = u32::try_from(a.integer(0)?) else { return Ok(None) };
    match type_of_oid(oid) {
        None => Ok(a.context.catalog()?.types().find(|&ty| type_oid(ty) == oid)),
        built_in => Ok(built_in),
    }
}

fn named_type_oid(a: Arguments<'_>) -> SqlResult<Value> {
    let name = a.text(0)?;
    let ty = a.context.catalog()?.types().find(|&ty| catalog_name(ty) == name || type_name(unbounded(ty)) == name);
    ty.map(|ty| Value::Int(type_oid(ty).into())).ok_or_else(|| SqlError::unsupported(format_args!("type {name}")))
}

fn size(a: Arguments<'_>) -> SqlResult<Value> {
    of_relation(a, Catalog::estimate_bytes)
}

fn key_columns(index: &Relation) -> Vec<String> {
    index.columns().iter().map(|column| quote_name(&column.name)).collect()
}

/// The whole of it, or one column's part.
fn index_definition(a: Arguments<'_>, column: i64) -> SqlResult<Value> {
    of_relation(a, |_, index| {
        let (columns, table) = (key_columns(index), index.definition.names().table);
        let [name, schema, table] = [index.name(), index.schema(), &table].map(quote_name);
        (index.kind == Kind::Index).then(|| match column {
            0 => format!("CREATE UNIQUE INDEX {name} ON {schema}.{table} USING btree ({})", columns.join(", ")),
            _ => columns.get((column - 1) as usize).cloned().unwrap_or_default(),
        })
    })
}

fn constraint_definition(a: Arguments<'_>) -> SqlResult<Value> {
    let index = a.context.catalog()?.constraint(a.integer(0)?);
    Ok(index.map(|index| format!("PRIMARY KEY ({})", key_columns(index).join(", "))).value())
}

/// In the largest unit of which there are at least ten.
fn pretty_size(bytes: i64) -> String {
    let rounded = |shift: u32| (bytes.unsigned_abs() + (1 << shift >> 1)) >> shift;
    let mut units = ["bytes", "kB", "MB", "GB", "TB"].into_iter().zip((0..).step_by(10));
    let (unit, shift) = units.find(|&(_, shift)| rounded(shift) < 10 << 10).unwrap_or(("PB", 50));
    format!("{}{} {unit}", if bytes < 0 { "-" } else { "" }, rounded(shift))
}

/// An array in a system table is text: plain words or numbers, as `{1,2}` or as `1 2`.
fn elements(a: Arguments<'_>, index: usize) -> SqlResult<Vec<&str>> {
    let array = a.text(index)?;
    let inside = array.strip_prefix('{').and_then(|rest| rest.strip_suffix('}'));
    let (list, separator) = inside.map_or((array, ' '), |list| (list, ','));
    let elements: Vec<_> = list.split_terminator(separator).collect();
    let is_plain = |element: &&str| {
        !element.eq_ignore_ascii_case("null") && !element.is_empty() && element.chars().all(char::is_alphanumeric)
    };
    if elements.iter().all(is_plain) { Ok(elements) } else { Err(SqlError::unsupported("this array")) }
}
