//! The types that variables are declared with. Naming a table's type needs no grant on the table.

use freshet_context::Context;
use freshet_context::access::check_usage;
use freshet_context::lookup::Found;
use freshet_context::namespace::{INFORMATION_SCHEMA, PG_CATALOG, Reference, SearchPath};
use freshet_syntax::error::undefined_column;
use freshet_syntax::lexemes;
use freshet_types::mirror::Mirror;
use freshet_types::{Declared, Limit, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::with_modifier;
use freshet_value::typing::{element_type, is_string};

use super::data::Datum;
use super::tree::{NamedRelation, Query};
use crate::LIMITED_DOMAINS;
use crate::routines::descriptor::{Descriptor, Member};

/// A NULL of the type that has the name of `relation`. `null` is a query for one.
pub fn null_of_type(
    relation: &NamedRelation,
    null: &Query,
    has_collated_input: bool,
    context: &Context,
) -> SqlResult<Datum> {
    let name = in_its_schema(usable_name(relation, context)?, context)?;
    let ty = match null.fragment.as_ref().map_err(Clone::clone).and_then(|it| it.first_type(context)) {
        // A cast to one of these gives its base type, which has none of its limits.
        Ok(_) if name.schema.as_deref() == Some(INFORMATION_SCHEMA) && LIMITED_DOMAINS.contains(&&*name.table) => {
            return null_of_domain(relation, &name, context)?.ok_or_else(|| refusal(relation));
        }
        Ok(ty) => ty,
        Err(error) => {
            let is_passing = |other: &SqlError| other.state == SqlState::OBJECT_IN_USE;
            let null = match null_of_domain(relation, &name, context) {
                Ok(Some(null)) if error.state == SqlState::FEATURE_NOT_SUPPORTED => Ok(null),
                Err(other) if is_passing(&other) => Err(other),
                _ => columns_of(relation, &name, true, context).map(null_row),
            };
            return null.map_err(|it| if is_passing(&it) { it } else { error });
        }
    };
    let (mut of, element) = (Descriptor::plain(ty), element_type(ty));
    let is_time = matches!(ty, Type::Timestamp | Type::TimestampTz | Type::Time);
    if (is_time || element.is_some()) && relation.text.contains('(') {
        return Err(SqlError::unsupported(format_args!("a variable of type {}", relation.text)));
    }
    let (limit, declared) = match relation.path.last().filter(|_| is_string(element.unwrap_or(ty))).map(String::as_str)
    {
        Some("name" | "sql_identifier") => (Limit::Name, Declared::Name),
        Some("char") if element.unwrap_or(ty) == Type::Text => (Limit::Char, Declared::Char),
        // They are held as text, and nothing here can tell whether a text is one.
        Some("aclitem" | "pg_node_tree") => return Err(refusal(relation)),
        _ => (Limit::None, Declared::Base),
    };
    // As in `plpgsql_build_datatype`, the collation of the call's arguments takes the place of a type's own.
    let is_named = limit == Limit::Name || relation.path.last().is_some_and(|it| it == "character_data");
    of.facts.collation = (limit == Limit::Char || is_named && !has_collated_input).then(|| "C".into());
    (of.facts.limit, of.facts.declared) = (limit, if element.is_some() { Declared::Base } else { declared });
    Datum::of(of, Value::Null)
}

/// A NULL of the domain that has the name of `relation`, if there is one that a variable can have.
fn null_of_domain(relation: &NamedRelation, reference: &Reference<'_>, context: &Context) -> SqlResult<Option<Datum>> {
    // Anything beyond the name's parts and their dots makes an array of it.
    let is_bare = lexemes(&relation.text).filter(|it| !it.trim().is_empty()).count() < 2 * relation.path.len();
    let Some(view) = context.frame.view().filter(|_| is_bare) else { return Ok(None) };
    // A table's row must not wait for the mirror.
    if reference.candidates(&context.session.search_path).any(|name| matches!(view.table(&name.spelled()), Ok(Some(_))))
    {
        return Ok(None);
    }
    let Some((oid, domain)) = context.runtime.planner.column_types().domain_named(reference, context)? else {
        return Ok(None);
    };
    let Some(mut of) = domain.base.map(Descriptor::plain) else { return Ok(None) };
    of.facts.declared = Declared::Domain(oid);
    if let Some(modifier) = domain.modifier {
        // The fields of an interval decide how the source reads a text: as `interval day`, '3' is three days.
        if element_type(of.ty).unwrap_or(of.ty) == Type::Interval {
            return Ok(None);
        }
        (of.ty, of.facts.limit) = (with_modifier(of.ty, modifier), Limit::Modifier(modifier));
    }
    Datum::of(of, Value::Null).map(Some)
}

/// The name in a declaration. Every declaration gets it here, and so is denied a schema that the role may not use.
fn usable_name<'a>(relation: &'a NamedRelation, context: &Context) -> SqlResult<Reference<'a>> {
    let name = match &relation.path[..] {
        [table] => Reference { schema: None, table: table.into() },
        [.., schema, table] => Reference { schema: Some(schema.into()), table: table.into() },
        [] => return Err(refusal(relation)),
    };
    if let Some(view) = context.frame.view() {
        // The source has this error when it compiles the function, where no handler of that function catches it.
        let is_denial = |error: &SqlError| error.state == SqlState::INSUFFICIENT_PRIVILEGE;
        check_usage(&name, context, view).map_err(|error| if is_denial(&error) { error.in_doubt() } else { error })?;
    }
    Ok(name)
}

/// Gives a type's name its schema, if several have a type of that name.
///
/// The source looks the name up once in a session, for whichever role calls first. So it is refused if the current role
/// finds another type than the login would with every schema open.
fn in_its_schema<'a>(name: Reference<'a>, context: &Context) -> SqlResult<Reference<'a>> {
    let overrides = &context.locale.overrides;
    if name.schema.is_some() || !overrides.have_type_anywhere(&name.table) {
        return Ok(name);
    }
    let first = |path: &SearchPath| path.searched().find(|it| overrides.have_type(it, &name.table)).map(str::to_owned);
    let schema = first(&context.session.search_path);
    if schema.as_deref() != Some(PG_CATALOG) {
        context.session.search_path.check_known()?;
        let written =
            context.setting("search_path").and_then(|path| SearchPath::parse(path, &context.session.user.name));
        if written.is_some_and(|path| first(&path) != schema) {
            return Err(SqlError::unsupported(format_args!("a variable of type {name}, which differs by role,"))
                .with_hint("Put its schema before its name."));
        }
    }
    Ok(Reference { schema: schema.map(Into::into), ..name })
}

fn refusal(relation: &NamedRelation) -> SqlError {
    SqlError::unsupported(format_args!("the type of {} here", relation.text))
}

fn null_row(columns: Vec<Member>) -> Datum {
    Datum::Row { ty: None, columns: columns.into(), values: None }
}

/// A NULL of the type of a relation's row, or of one of its columns.
pub fn null_of_relation(relation: &NamedRelation, column: Option<&str>, context: &Context) -> SqlResult<Datum> {
    let columns = columns_of(relation, &usable_name(relation, context)?, column.is_none(), context)?;
    let Some(name) = column else { return Ok(null_row(columns)) };
    let column =
        columns.into_iter().find(|it| it.name == name).ok_or_else(|| undefined_column(name, &relation.text))?;
    Datum::of(column.of, Value::Null)
}

fn columns_of(
    relation: &NamedRelation,
    reference: &Reference<'_>,
    needs_all: bool,
    context: &Context,
) -> SqlResult<Vec<Member>> {
    let refusal = || refusal(relation);
    let view = context.frame.view().ok_or_else(refusal)?;
    for name in reference.candidates(&context.session.search_path) {
        reference.check_unambiguous(&name.schema, context)?;
        if let Some(table) = view.table(&name.spelled())? {
            if needs_all && !table.excluded_columns.is_empty() {
                return Err(SqlError::unsupported("a table's row type in a function, beside an excluded column,"));
            }
            let oid = Mirror::table_oid(table.id, view)?.ok_or_else(refusal)?;
            return Ok(table.columns.iter().map(|column| Member::of_column(column, oid)).collect());
        }
        if context.locale.overrides.have_relation(&name.schema, &name.table) {
            break;
        }
    }
    // Only its query tells a view's columns, and binding that needs the rights to read it.
    let without_denial =
        |error: SqlError| if error.state == SqlState::INSUFFICIENT_PRIVILEGE { refusal() } else { error };
    let no_rows = relation.no_rows.fragment.as_ref().map_err(Clone::clone)?;
    let mut columns = no_rows.run(&[], &[], usize::MAX, context).map_err(without_denial)?.columns.to_vec();
    for of in columns.iter_mut().map(|column| &mut column.of) {
        match of.facts.declared {
            Declared::Name => of.facts.limit = Limit::Name,
            Declared::Char => of.facts.limit = Limit::Char,
            _ => {}
        }
    }
    // The query passes over a type that is no relation's, and so may have found another than the name means.
    if let Found::View(_, query) = reference.find(context, view)?.ok_or_else(refusal)?.found
        && let Some(oid) = query.source_oid
    {
        columns.iter_mut().for_each(|column| column.of = column.of.clone().in_column(oid, &column.name));
    }
    Ok(columns)
}
