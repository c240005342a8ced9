//! The types that variables are declared with. Naming a table's type needs no grant on the table.

use freshet_types::mirror::Mirror;
use freshet_types::{Declared, Limit, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::with_modifier;
use freshet_value::typing::element_type;

use super::data::Datum;
use super::tree::{NamedRelation, Query};
use crate::error::undefined_column;
use crate::lookup::Found;
use crate::namespace::Reference;
use crate::routines::descriptor::{Descriptor, Member};
use crate::statement::Context;
use crate::syntax::lexemes;

/// A NULL of the type that has the name of `relation`. `null` is a query for one.
pub fn null_of_type(relation: &NamedRelation, null: &Query, context: &Context) -> SqlResult<Datum> {
    let ty = match null.fragment.as_ref().map_err(Clone::clone).and_then(|it| it.first_type(context)) {
        Ok(ty) => ty,
        Err(error) => {
            let is_passing = |other: &SqlError| other.state == SqlState::OBJECT_IN_USE;
            let null = match null_of_domain(relation, context) {
                Ok(Some(null)) if error.state == SqlState::FEATURE_NOT_SUPPORTED => Ok(null),
                Err(other) if is_passing(&other) => Err(other),
                _ => null_of_relation(relation, None, context),
            };
            return null.map_err(|it| if is_passing(&it) { it } else { error });
        }
    };
    let (mut of, element) = (Descriptor::plain(ty), element_type(ty));
    let is_time = matches!(ty, Type::Timestamp | Type::TimestampTz | Type::Time);
    if (is_time || element.is_some()) && relation.text.contains('(') {
        return Err(SqlError::unsupported(format_args!("a variable of type {}", relation.text)));
    }
    of.facts.limit = match relation.path.last().filter(|_| element.unwrap_or(ty) == Type::Text).map(String::as_str) {
        Some("name" | "sql_identifier") => Limit::Name,
        Some("char") => Limit::Char,
        _ => Limit::None,
    };
    Datum::of(of, Value::Null)
}

/// A NULL of the domain that has the name of `relation`, if there is one that a variable can have.
fn null_of_domain(relation: &NamedRelation, context: &Context) -> SqlResult<Option<Datum>> {
    // Anything beyond the name's parts and their dots makes an array of it.
    let is_bare = lexemes(&relation.text).filter(|it| !it.trim().is_empty()).count() < 2 * relation.path.len();
    let Some((reference, view)) = reference_to(relation).zip(context.frame.view()).filter(|_| is_bare) else {
        return Ok(None);
    };
    // A table's row must not wait for the mirror.
    if reference.candidates(&context.search_path).any(|name| matches!(view.table(&name.spelled()), Ok(Some(_)))) {
        return Ok(None);
    }
    let Some((oid, domain)) = context.plans.column_types.domain_named(&reference, context)? else { return Ok(None) };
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

fn reference_to(relation: &NamedRelation) -> Option<Reference<'_>> {
    match &relation.path[..] {
        [table] => Some(Reference { schema: None, table: table.into() }),
        [.., schema, table] => Some(Reference { schema: Some(schema.into()), table: table.into() }),
        [] => None,
    }
}

/// A NULL of the type of a relation's row, or of one of its columns.
pub fn null_of_relation(relation: &NamedRelation, column: Option<&str>, context: &Context) -> SqlResult<Datum> {
    let columns = columns_of(relation, column.is_none(), context)?;
    let Some(name) = column else { return Ok(Datum::Row { ty: None, columns: columns.into(), values: None }) };
    let column =
        columns.into_iter().find(|it| it.name == name).ok_or_else(|| undefined_column(name, &relation.text))?;
    Datum::of(column.of, Value::Null)
}

fn columns_of(relation: &NamedRelation, needs_all: bool, context: &Context) -> SqlResult<Vec<Member>> {
    let refusal = || SqlError::unsupported(format_args!("the type of {} here", relation.text));
    let view = context.frame.view().ok_or_else(refusal)?;
    let reference = reference_to(relation).ok_or_else(refusal)?;
    for name in reference.candidates(&context.search_path) {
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
    if let Some(Found::View(_, query)) = reference.find(context, view)?.map(|allowed| allowed.found)
        && let Some(oid) = query.source_oid
    {
        columns.iter_mut().for_each(|column| column.of = column.of.clone().in_column(oid, &column.name));
    }
    Ok(columns)
}
