//! The casts between an oid and a name, and the functions that go by the search path.

use std::collections::BTreeMap;

use freshet_context::Context;
use freshet_context::access::check_usage;
use freshet_context::system::names::{
    COLLATIONS, CONFIGURATIONS, FUNCTIONS, OPERATOR_CLASSES, OPERATOR_FAMILIES, Objects, RELATIONS, STATISTICS, TYPES,
    look_up, parse_name, parse_name_in, schema_name, schema_oid, without_needless_schemas,
};
use freshet_context::system::{Cell, Index, PG_CATALOG};
use freshet_syntax::quote::quote_name_in;
use freshet_types::Type::{self, Bool, Text};
use freshet_types::name::split_names;
use freshet_types::{OidKind, SqlError, SqlResult, SqlState, Value};
use freshet_value::array::Array;
use freshet_value::cast::output;
use freshet_value::format::oid::{OID, kind_name, kind_named};
use freshet_value::format::{parse_printed, type_oid};

use super::{Arguments, CLASS, Function, reader, text};
use crate::type_of;

const BY_SIGNATURE: Index = Index::of("pg_proc", &["pronamespace", "proname", "proargtypes"], "oid");

pub(super) static READERS: &[Function] = &[
    reader("current_schema", &[], Text, |a| Ok(existing_schemas(a.context)?.first().copied().value())),
    reader("current_schemas", &[Bool], Text, current_schemas),
    // These four are casts. The second argument is the name of the type.
    reader("oid of name", &[Text, Text], OID, |a| existing_oid(a.text(0)?, kind_at(a, 1)?, a.context).map(Value::Int)),
    reader("oid of bound name", &[Text, Text], OID, |a| {
        let (name, kind) = (a.text(0)?, kind_at(a, 1)?);
        oid_of(name, kind, a.context)?.map(Value::Int).ok_or_else(|| undefined(name, kind))
    }),
    reader("name of oid", &[OID, Text], Text, |a| text(name_of(a.integer(0)?, kind_at(a, 1)?, a.context)?)),
    reader("names of oids", &[Text, Text], Text, |a| {
        let name =
            |oid| if let Value::Int(oid) = oid { text(name_of(oid, kind_at(a, 1)?, a.context)?) } else { Ok(oid) };
        let names = Array::decode(&parse_printed(a.text(0)?, Type::array_of(OID))?)?.map(name)?;
        text(output(&names, Type::array_of(Text), &a.context.locale)?)
    }),
    reader("to_regclass", &[Text], CLASS, oid_or_null),
    reader("to_regtype", &[Text], Type::Oid(OidKind::Type), oid_or_null),
    reader("to_regnamespace", &[Text], Type::Oid(OidKind::Namespace), oid_or_null),
    reader("to_regrole", &[Text], Type::Oid(OidKind::Role), oid_or_null),
    reader("to_regproc", &[Text], Type::Oid(OidKind::Proc), oid_or_null),
    reader("pg_get_userbyid", &[OID], Text, |a| {
        let oid = a.integer(0)?.to_string();
        let name = look_up(Index::of("pg_roles", &["oid"], "rolname"), &oid, a.context)?;
        text(name.unwrap_or_else(|| format!("unknown (OID={oid})")))
    }),
    reader("pg_table_is_visible", &[OID], Bool, |a| is_visible(a, RELATIONS)),
    reader("pg_type_is_visible", &[OID], Bool, |a| is_visible(a, TYPES)),
    reader("pg_collation_is_visible", &[OID], Bool, |a| is_visible(a, COLLATIONS)),
    reader("pg_opclass_is_visible", &[OID], Bool, |a| is_visible(a, OPERATOR_CLASSES)),
    reader("pg_opfamily_is_visible", &[OID], Bool, |a| is_visible(a, OPERATOR_FAMILIES)),
    reader("pg_ts_config_is_visible", &[OID], Bool, |a| is_visible(a, CONFIGURATIONS)),
    reader("pg_statistics_obj_is_visible", &[OID], Bool, |a| is_visible(a, STATISTICS)),
    reader("pg_function_is_visible", &[OID], Bool, function_is_visible),
    reader("pg_is_other_temp_schema", &[OID], Bool, |a| {
        let name = schema_name(&a.integer(0)?.to_string(), a.context)?.unwrap_or_default();
        Ok(Value::Bool(name.starts_with("pg_temp_") || name.starts_with("pg_toast_temp_")))
    }),
    reader("pg_relation_is_publishable", &[CLASS], Bool, |a| {
        let oid = a.integer(0)?;
        let [kind, persistence] = ["relkind", "relpersistence"]
            .map(|column| look_up(Index::of("pg_class", &["oid"], column), &oid.to_string(), a.context));
        Ok(kind?.zip(persistence?).map(|(kind, it)| oid >= 16_384 && it == "p" && (kind == "r" || kind == "p")).value())
    }),
    reader("partition ancestors", &[CLASS], Text, partition_ancestors),
];

fn existing_schemas(context: &Context) -> SqlResult<Vec<&str>> {
    context.read_search_path().check_known()?;
    let mut found = Vec::new();
    for schema in context.session.search_path.named() {
        if !found.contains(&schema) && schema_oid(schema, context)?.is_some() {
            found.push(schema);
        }
    }
    Ok(found)
}

/// The text of an array, since the table of functions can name no type of array.
fn current_schemas(a: Arguments<'_>) -> SqlResult<Value> {
    let named = existing_schemas(a.context)?;
    let implicit = (a.values[0] == Value::Bool(true) && !named.contains(&PG_CATALOG)).then_some(PG_CATALOG);
    let schemas: Vec<_> = implicit.into_iter().chain(named).map(Cell::value).collect();
    let array = Array::list(schemas.iter().map(Into::into).collect()).to_value()?;
    text(output(&array, Type::array_of(Text), &a.context.locale)?)
}

fn kind_at(a: Arguments<'_>, index: usize) -> SqlResult<OidKind> {
    Ok(kind_named(a.text(index)?).expect("the binder names a kind"))
}

/// An oid that nothing has stands for itself.
fn name_of(oid: i64, kind: OidKind, context: &Context) -> SqlResult<String> {
    match look_up(Index::of_answers(kind_name(kind)), &oid.to_string(), context)? {
        Some(name) if kind == OidKind::Proc => function_name(oid, name, context),
        Some(name) => without_needless_schemas(&name, false, context),
        None if oid == 0 && !matches!(kind, OidKind::Oper | OidKind::Operator) => Ok("-".to_owned()),
        None => Ok(oid.to_string()),
    }
}

/// A function goes by its name alone only if no other on the search path has that name. `printed` is what it goes by
/// where the path is empty.
fn function_name(oid: i64, printed: String, context: &Context) -> SqlResult<String> {
    let Some(name) = FUNCTIONS.name(&oid.to_string(), context)? else { return Ok(printed) };
    context.read_search_path().check_known()?;
    let mut prefixes = Vec::new();
    for schema in context.session.search_path.searched() {
        let prefix = format!("{} {}", schema_oid(schema, context)?.unwrap_or_default(), name.table);
        if look_up(Index::of("pg_proc", &["pronamespace", "proname"], "oid"), &prefix, context)?.is_some() {
            prefixes.push((schema, prefix + " "));
        }
    }
    if prefixes.iter().all(|(schema, _)| *schema == PG_CATALOG) {
        return Ok(printed);
    }
    let (all, mut visible) = (context.catalog()?.entries(BY_SIGNATURE, context)?, BTreeMap::new());
    for (_, prefix) in prefixes.iter().rev() {
        visible.extend(all.iter().filter_map(|(key, oid)| Some((key.strip_prefix(prefix)?, oid.clone()?))));
    }
    let (schema, bare) = (quote_name_in(&name.schema, &context.locale), quote_name_in(&name.table, &context.locale));
    Ok(if visible.into_values().eq([oid.to_string()]) { bare } else { format!("{schema}.{bare}") })
}

fn oid_or_null(a: Arguments<'_>) -> SqlResult<Value> {
    let Type::Oid(kind) = a.returns else { unreachable!("it returns an oid") };
    check_schema_in(a.text(0)?, a.context)?;
    Ok(oid_of(a.text(0)?, kind, a.context)?.value())
}

/// The oid of the object that `name` means, as a cast to `regclass` or its kin finds it.
pub(super) fn existing_oid(name: &str, kind: OidKind, context: &Context) -> SqlResult<i64> {
    check_schema_in(name, context)?;
    if let Some(oid) = oid_of(name, kind, context)? {
        return Ok(oid);
    }
    let schema = parse_name_in(name, context).ok().and_then(|it| it.schema);
    match schema.filter(|_| kind == OidKind::Class && is_plain_name(name)) {
        Some(schema) if schema_oid(&schema, context)?.is_some() => Err(undefined(name, kind).certain()),
        _ => Err(undefined(name, kind)),
    }
}

/// Fails unless the role may use the schema of a name, which a signature or the brackets of an array may follow.
pub(super) fn check_schema_in(spelled: &str, context: &Context) -> SqlResult<()> {
    let mut is_quoted = false;
    let ends_name = |letter| {
        is_quoted ^= letter == '"';
        !is_quoted && matches!(letter, '(' | '[')
    };
    match parse_name_in(spelled.split(ends_name).next().unwrap_or_default(), context) {
        Ok(name) => check_usage(&name, context, context.catalog()?.view()),
        Err(_) => Ok(()),
    }
}

fn oid_of(name: &str, kind: OidKind, context: &Context) -> SqlResult<Option<i64>> {
    let in_schema =
        |objects: Objects| SqlResult::Ok(objects.find(&parse_name_in(name, context)?, context)?.map(|(_, oid)| oid));
    let alone = || split_names(name, '.').filter(|parts| parts.len() == 1).map(|parts| parts[0].to_string());
    let oid = match kind {
        _ if name.parse::<u32>().is_ok() => Some(name.to_owned()),
        _ if name == "-" => Some("0".to_owned()),
        OidKind::Class => in_schema(RELATIONS)?,
        OidKind::Collation => in_schema(COLLATIONS)?,
        OidKind::Type => type_named(name, context)?,
        OidKind::Namespace => schema_oid(&alone().unwrap_or_default(), context)?,
        OidKind::Role => look_up(Index::of("pg_roles", &["rolname"], "oid"), &alone().unwrap_or_default(), context)?,
        // Its name means it only if no other function has that name.
        OidKind::Proc => match in_schema(FUNCTIONS)? {
            Some(oid) if has_namesake(&oid, parse_name(name)?.schema.is_some(), context)? => {
                return Err(SqlError::unsupported("a regproc whose name alone does not mean it"));
            }
            found => found,
        },
        _ => Some(
            printed_as(name.trim_start_matches("pg_catalog."), kind, context)?
                .ok_or_else(|| SqlError::unsupported(format_args!("this spelling of a {}", kind_name(kind))))?,
        ),
    };
    Ok(oid.and_then(|oid| oid.parse().ok()))
}

/// Whether a function shares its name with another: in its schema if the name `is_qualified`, and else on the search path.
fn has_namesake(oid: &str, is_qualified: bool, context: &Context) -> SqlResult<bool> {
    match FUNCTIONS.name(oid, context)? {
        Some(name) if is_qualified && name.schema != PG_CATALOG => {
            let prefix = format!("{} {} ", schema_oid(&name.schema, context)?.unwrap_or_default(), name.table);
            let all = context.catalog()?.entries(BY_SIGNATURE, context)?;
            Ok(all.iter().any(|(key, other)| key.starts_with(&prefix) && other.as_deref() != Some(oid)))
        }
        _ => Ok(parse_name(&name_of(oid.parse().unwrap_or(0), OidKind::Proc, context)?)?.schema.is_some()),
    }
}

fn printed_as(name: &str, kind: OidKind, context: &Context) -> SqlResult<Option<String>> {
    let entries = context.catalog()?.entries(Index::of_answers(kind_name(kind)), context)?;
    Ok(entries.iter().find(|(_, printed)| printed.as_deref() == Some(name)).map(|(oid, _)| oid.clone()))
}

/// Any number of `[]` means one array.
fn type_named(name: &str, context: &Context) -> SqlResult<Option<String>> {
    let element = name.trim_end_matches("[]");
    let Some(oid) = bare_type_named(element, context)? else { return Ok(None) };
    if element.len() == name.len() {
        return Ok(Some(oid));
    }
    Ok(look_up(Index::of("pg_type", &["oid"], "typarray"), &oid, context)?.filter(|array| array != "0"))
}

fn bare_type_named(name: &str, context: &Context) -> SqlResult<Option<String>> {
    // Its tokens would take a hundred times as much, and no budget counts them.
    const BYTES_MAX: usize = 4096;
    if name.len() > BYTES_MAX {
        return Err(SqlError::unsupported(format_args!("a regtype of over {BYTES_MAX} bytes")));
    }
    if let Some(ty) = freshet_syntax::parse_type(name).and_then(|data_type| type_of(&data_type).ok()) {
        return Ok(Some(type_oid(ty).to_string()));
    }
    match printed_as(name, OidKind::Type, context)? {
        // It may be a spelling that we lack, such as `bit(3)` or `mood ARRAY`.
        None if !is_plain_name(name) && !compares(name) => Err(SqlError::unsupported("this spelling of a regtype")),
        None if name.trim().eq_ignore_ascii_case("nchar") => Err(SqlError::unsupported("this spelling of a regtype")),
        None => Ok(TYPES.find(&parse_name(name)?, context)?.map(|(_, oid)| oid)),
        found => Ok(found),
    }
}

/// Whether it has a comparison outside quotes, as no spelling of a type has.
fn compares(name: &str) -> bool {
    name.split(['"', '\'']).step_by(2).any(|part| part.contains(['=', '<', '>']))
}

/// Whether it has nothing but identifiers and dots.
fn is_plain_name(name: &str) -> bool {
    let mut unquoted = name.trim().split('"').step_by(2);
    unquoted.all(|part| part.chars().all(|it| it.is_alphanumeric() || "_$.".contains(it)))
}

fn undefined(name: &str, kind: OidKind) -> SqlError {
    let (state, what) = match kind {
        OidKind::Class => (SqlState::UNDEFINED_TABLE, "relation"),
        OidKind::Namespace => (SqlState::INVALID_SCHEMA_NAME, "schema"),
        OidKind::Proc => (SqlState::UNDEFINED_FUNCTION, "function"),
        _ => (SqlState::UNDEFINED_OBJECT, kind_name(kind).trim_start_matches("reg")),
    };
    let error = SqlError::new(state, format!("{what} \"{}\" does not exist", name.replace('"', "")));
    // The source has another code if it is the schema that is missing.
    if is_plain_name(name) && !name.contains('.') { error.certain() } else { error }
}

fn is_visible(a: Arguments<'_>, objects: Objects) -> SqlResult<Value> {
    let name = objects.name(&a.integer(0)?.to_string(), a.context)?;
    Ok(name.map(|name| objects.is_visible(&name, a.context)).transpose()?.value())
}

/// Only one with the same arguments can hide it.
fn function_is_visible(a: Arguments<'_>) -> SqlResult<Value> {
    let (oid, context) = (a.integer(0)?.to_string(), a.context);
    let Some(name) = FUNCTIONS.name(&oid, context)? else { return Ok(Value::Null) };
    context.read_search_path().check_known()?;
    let arguments = look_up(Index::of("pg_proc", &["oid"], "proargtypes"), &oid, context)?.unwrap_or_default();
    for schema in context.session.search_path.searched() {
        let namespace = schema_oid(schema, context)?.unwrap_or_default();
        if let Some(found) = look_up(BY_SIGNATURE, &format!("{namespace} {} {arguments}", name.table), context)? {
            return Ok(Value::Bool(found == oid));
        }
    }
    Ok(Value::Bool(false))
}

/// The text of an array: the relation and those above it, or nothing if it has no part in partitioning.
fn partition_ancestors(a: Arguments<'_>) -> SqlResult<Value> {
    let of_class = |oid: &str, column| look_up(Index::of("pg_class", &["oid"], column), oid, a.context);
    let (mut ancestors, mut oid) = (Vec::new(), a.integer(0)?.to_string());
    while of_class(&oid, "relispartition")?.as_deref() == Some("t") {
        let parent = look_up(Index::of("pg_inherits", &["inhrelid"], "inhparent"), &oid, a.context)?;
        ancestors.push(std::mem::replace(&mut oid, parent.unwrap_or_default()));
    }
    ancestors.extend(matches!(of_class(&oid, "relkind")?.as_deref(), Some("p" | "I")).then_some(oid));
    text(format!("{{{}}}", ancestors.join(",")))
}
