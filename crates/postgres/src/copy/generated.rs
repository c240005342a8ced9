//! Has the source compare each [stored generated column](TableSchema::stored_and_computed) with its expression, as a copy
//! reads the rows. If they agree then, they agree until the column is altered: a write keeps a value or computes it afresh,
//! and an expression whose value depends on the writer's settings is never given to replicas.

use freshet_translate::pgoutput::Datum;
use freshet_translate::schema::{ColumnNumber, Obstacle, TableSchema};
use freshet_types::Type;
use freshet_value::format::{type_name, type_of_oid, type_oid};
use postgres_protocol::escape::escape_identifier;

use crate::catalog::sql_name;

/// Two items of a select list for each such column: the column itself, which shows what its name stands for by now, and
/// whether it agrees. Both sides are printed and not cast to text, since a type's owner may have written that cast.
pub(super) fn comparisons(table: &TableSchema) -> impl Iterator<Item = String> {
    table.stored_and_computed().map(|(column, expression)| {
        let (name, cast) = (escape_identifier(&column.name), cast(column.ty()));
        format!(r#", {name}, format('%L', {name}) COLLATE "C" = format('%L', ({expression}){cast})"#)
    })
}

/// The column numbers that the source gives for those items.
pub(super) fn numbers(table: &TableSchema) -> impl Iterator<Item = ColumnNumber> {
    table.stored_and_computed().flat_map(|(column, _)| [column.number, 0])
}

/// `compared` holds one row's values of those items.
pub(super) fn obstacle(table: &TableSchema, compared: &[Datum]) -> Option<Obstacle> {
    let differing = compared.chunks(2).position(|pair| pair.last() != Some(&Datum::Text(b"t")))?;
    let (column, expression) = table.stored_and_computed().nth(differing)?;
    Some(Obstacle {
        reason: format!("its generated column {} holds other values than its expression gives", column.name),
        remedy: format!("run UPDATE {} SET c = c, where c is any column in {expression}", sql_name(table)),
    })
}

/// As a replica casts what it has computed. No cast to an enum changes a value's text.
fn cast(ty: Type) -> String {
    match ty {
        Type::Citext(_) => "::text".into(),
        _ if type_of_oid(type_oid(ty)).is_none() => String::new(),
        // `character` would mean `character(1)`.
        Type::Char(None) => "::bpchar".into(),
        Type::Array(element) => cast(*element) + "[]",
        _ => format!("::{}", type_name(ty)),
    }
}
