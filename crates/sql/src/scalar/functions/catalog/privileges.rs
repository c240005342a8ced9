//! What the session's user may do here. A source's own privileges are not followed.
//!
//! A user who is not held to a list of tables counts as a member of every role. A table that this node lacks is one that
//! nobody may read, so tools leave it out of their lists.

use freshet_types::Type::{Bool, Int2, Text};
use freshet_types::{SqlError, SqlResult, Value};
use freshet_value::format::oid::OID;

use super::{Arguments, CLASS, Function, reader};
use crate::system::is_reserved;
use crate::system::names::RELATIONS;

macro_rules! readers {
    ($($name:literal ($($ty:expr),*) $body:expr;)*) => {
        &[$(
            reader($name, &[$($ty,)* Text], Bool, |a| $body(a, 0)),
            reader($name, &[Text, $($ty,)* Text], Bool, |a| check_is_own(a).and_then(|()| $body(a, 1))),
        )*]
    };
}

pub(super) static READERS: &[Function] = readers! {
    "has_table_privilege"(CLASS) on_relation;
    "has_any_column_privilege"(CLASS) on_relation;
    "has_column_privilege"(CLASS, Int2) on_relation;
    "has_column_privilege"(CLASS, Text) on_relation;
    // Were this false, `pg_sequences` would show NULL for a value, and not refuse.
    "has_sequence_privilege"(CLASS) is_member;
    "has_schema_privilege"(OID) on_other;
    "has_schema_privilege"(Text) on_other;
    "has_database_privilege"(OID) on_other;
    "has_database_privilege"(Text) on_other;
    "has_server_privilege"(OID) on_other;
    "has_foreign_data_wrapper_privilege"(OID) on_other;
    "has_type_privilege"(OID) on_other;
    "has_function_privilege"(OID) on_other;
    "pg_has_role"(OID) is_member;
    "pg_has_role"(Text) is_member;
};

fn check_is_own(a: Arguments<'_>) -> SqlResult<()> {
    if a.text(0)? == &*a.context.user.name {
        Ok(())
    } else {
        Err(SqlError::unsupported("asking for another user's privileges"))
    }
}

/// Whether the last argument lists a privilege that the user has.
fn has_any(a: Arguments<'_>) -> SqlResult<bool> {
    let only_reads = |it: &str| ["SELECT", "USAGE", "CONNECT", "EXECUTE"].contains(&&*it.trim().to_ascii_uppercase());
    Ok(a.context.user.may_write || a.text(a.values.len() - 1)?.split(',').any(only_reads))
}

/// The object is the argument at `first`.
fn on_relation(a: Arguments<'_>, first: usize) -> SqlResult<Value> {
    let Some(name) = RELATIONS.name(&a.integer(first)?.to_string(), a.context)? else { return Ok(Value::Null) };
    let is_view = a.context.locale.overrides.view_digests(&name.schema, &name.table).next().is_some();
    let is_here = is_view || a.context.catalog()?.view().table(&name.spelled())?.is_some();
    Ok(Value::Bool((is_reserved(&name.schema) || is_here && a.context.user.may_read(&name)) && has_any(a)?))
}

fn on_other(a: Arguments<'_>, _: usize) -> SqlResult<Value> {
    has_any(a).map(Value::Bool)
}

fn is_member(a: Arguments<'_>, _: usize) -> SqlResult<Value> {
    Ok(Value::Bool(a.context.user.tables.is_none()))
}
