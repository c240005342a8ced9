//! Functions that go with the [system tables](freshet_context::system). Of an oid that nothing has, most give NULL.

mod definitions;
mod names;
mod privileges;

use freshet_context::snapshots::export;
use freshet_context::system::names::{RELATIONS, look_up};
use freshet_context::system::{Cell, Index};
use freshet_types::Type::{self, Int4, Int8, Text};
use freshet_types::{KeyRange, OidKind, SqlError, SqlResult, SqlState, Value};
use freshet_value::format::oid::OID;

use super::{Arguments, Body, Function, Volatility, immutable, text};
use crate::names::truncated;

const CLASS: Type = Type::Oid(OidKind::Class);

const fn reader(name: &'static str, arguments: &'static [Type], returns: Type, body: Body) -> Function {
    Function { name, arguments, returns, volatility: Volatility::Stable, body: Some(body) }
}

/// These read the catalog, which only an analytical query has.
pub(super) fn readers() -> impl Iterator<Item = &'static Function> {
    [names::READERS, definitions::READERS, privileges::READERS, READERS].into_iter().flatten()
}

static READERS: &[Function] = &[
    reader("obj_description", &[OID], Text, |a| {
        comment(a, Index::of("pg_description", &["objoid", "objsubid"], "description"), format!("{} 0", a.integer(0)?))
    }),
    reader("obj_description", &[OID, Text], Text, |a| comment_in(a, a.text(1)?, 0)),
    reader("col_description", &[OID, Int4], Text, |a| comment_in(a, "pg_class", a.integer(1)?)),
    reader("shobj_description", &[OID, Text], Text, |a| {
        let key = format!("{} {}", a.integer(0)?, system_table_oid(a, a.text(1)?)?);
        comment(a, Index::of("pg_shdescription", &["objoid", "classoid"], "description"), key)
    }),
    reader("getdatabaseencoding", &[], Text, |a| {
        let number = look_up(Index::of("pg_database", &["datname"], "encoding"), a.context.database_name(), a.context)?;
        Ok(look_up(Index::of_answers("pg_encoding_to_char"), &number.unwrap_or_default(), a.context)?.value())
    }),
    reader("pg_char_to_encoding", &[Text], Int4, |a| {
        let (name, all) =
            (a.text(0)?, a.context.catalog()?.entries(Index::of_answers("pg_encoding_to_char"), a.context)?);
        let number =
            all.iter().find(|(_, known)| known.as_deref() == Some(name)).and_then(|(number, _)| number.parse().ok());
        number.map(Value::Int).ok_or_else(|| SqlError::unsupported("this spelling of an encoding"))
    }),
    reader("information_schema._pg_index_position", &[OID, Type::Int2], Int4, |a| {
        let key = look_up(Index::of("pg_index", &["indexrelid"], "indkey"), &a.integer(0)?.to_string(), a.context)?;
        let column = a.integer(1)?.to_string();
        Ok(key
            .and_then(|key| key.split(' ').zip(1_i64..).find(|(it, _)| *it == column).map(|(_, place)| place))
            .value())
    }),
    Function {
        volatility: Volatility::Volatile,
        ..reader("pg_export_snapshot", &[], Text, |a| text(export(a.context)?))
    },
    reader("pg_database_size", &[Text], Int8, |a| database_size(a, a.text(0)?)),
    reader("pg_database_size", &[OID], Int8, |a| {
        let name = look_up(Index::of("pg_database", &["oid"], "datname"), &a.integer(0)?.to_string(), a.context)?;
        name.map_or(Ok(Value::Null), |name| database_size(a, &name))
    }),
    reader("pg_table_size", &[CLASS], Int8, size),
    reader("pg_relation_size", &[CLASS], Int8, size),
    reader("pg_total_relation_size", &[CLASS], Int8, size),
    reader("pg_indexes_size", &[CLASS], Int8, |_| Ok(Value::Int(0))),
];

pub(super) static FUNCTIONS: &[Function] = &[
    immutable("name", &[Text], Text, |a| text(truncated(a.text(0)?))),
    immutable("\"char\"", &[Text], Text, |a| match a.text(0)?.chars().next() {
        Some(first) if !first.is_ascii() || first == '\\' => Err(SqlError::unsupported("such a \"char\"")),
        first => text(String::from_iter(first)),
    }),
    immutable("nameconcatoid", &[Text, OID], Text, |a| {
        let (name, suffix) = (a.text(0)?, format!("_{}", a.integer(1)?));
        text(format!("{}{suffix}", &name[..name.floor_char_boundary(63 - suffix.len())]))
    }),
    // It stands for `pg_has_role` in the information schema, for a login that may read everything.
    immutable("sees objects of", &[OID, Text], Type::Bool, |_| Ok(Value::Bool(true))),
    immutable("pg_my_temp_schema", &[], OID, |_| Ok(Value::Int(0))),
    immutable("pg_size_pretty", &[Int8], Text, |a| text(pretty_size(a.integer(0)?))),
    immutable("vector as array", &[Text], Text, |a| match a.text(0)? {
        "" => text("{}"),
        vector => text(format!("[0:{}]={{{}}}", vector.matches(' ').count(), vector.replace(' ', ","))),
    }),
];

fn comment(a: Arguments<'_>, index: Index, key: String) -> SqlResult<Value> {
    Ok(look_up(index, &key, a.context)?.value())
}

fn comment_in(a: Arguments<'_>, table: &str, part: i64) -> SqlResult<Value> {
    let key = format!("{} {} {part}", a.integer(0)?, system_table_oid(a, table)?);
    comment(a, Index::of("pg_description", &["objoid", "classoid", "objsubid"], "description"), key)
}

fn system_table_oid(a: Arguments<'_>, name: &str) -> SqlResult<String> {
    let reference = freshet_context::namespace::Reference {
        schema: Some(freshet_context::system::PG_CATALOG.into()),
        table: name.into(),
    };
    Ok(RELATIONS.find(&reference, a.context)?.map(|(_, oid)| oid).unwrap_or_default())
}

/// An estimate of what the relation takes on this node.
fn size(a: Arguments<'_>) -> SqlResult<Value> {
    let Some(name) = RELATIONS.name(&a.integer(0)?.to_string(), a.context)? else { return Ok(Value::Null) };
    let view = a.context.catalog()?.view();
    let bytes = view.table(&name.spelled())?.map(|table| view.estimate_bytes(table.id, &KeyRange::default()));
    Ok(Value::Int(bytes.unwrap_or(0) as i64))
}

/// An estimate of what the database's tables take on this node, which has those of only one.
fn database_size(a: Arguments<'_>, name: &str) -> SqlResult<Value> {
    if look_up(Index::of("pg_database", &["datname"], "oid"), name, a.context)?.is_none() {
        return Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, format!("database \"{name}\" does not exist")));
    }
    let view = a.context.catalog()?.view();
    let tables = if name == a.context.database_name() { view.tables()? } else { Vec::new() };
    Ok(Value::Int(tables.iter().map(|table| view.estimate_bytes(table.id, &KeyRange::default()) as i64).sum()))
}

/// In the largest unit of which there are at least ten.
fn pretty_size(bytes: i64) -> String {
    let rounded = |shift: u32| (bytes.unsigned_abs() + (1 << shift >> 1)) >> shift;
    let mut units = ["bytes", "kB", "MB", "GB", "TB"].into_iter().zip((0..).step_by(10));
    let (unit, shift) = units.find(|&(_, shift)| rounded(shift) < 10 << 10).unwrap_or(("PB", 50));
    format!("{}{} {unit}", if bytes < 0 { "-" } else { "" }, rounded(shift))
}
