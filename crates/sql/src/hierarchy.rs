//! What both executors must know of a table that is read with its partitions, or with the tables
//! that inherit from it.

use std::sync::Arc;

use freshet_types::access_paths::{KeyPart, KeyValue, Strategy};
use freshet_types::database::View;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table, Type};
use freshet_value::locale::{Derivation, Encoding, Locale};

/// A stand-in for `table` whose primary key is the partition key. The ranges of that key which a
/// condition leaves are what [`choose`](freshet_types::access_paths::Partitioning::choose) takes.
///
/// `None` unless the key is of plain columns, whose encoded values compare as the source's do.
pub fn keyed_by_partition(table: &Table, locale: &Locale) -> Option<Table> {
    let partitioning = table.partitioning.as_ref().filter(|it| it.bounds.len() == table.children.len())?;
    let column_of = |(part, ty): &(KeyPart, Type)| {
        let KeyValue::Column(number) = part.value else { return None };
        let column = table.column_numbers().position(|other| other == number)?;
        let is_plain = operator_class(*ty)? == part.operator_class
            && operator_class(table.columns[column].ty)? == part.operator_class
            && table.columns[column].computed.is_none();
        (is_plain && compares_as_bytes(part, *ty, partitioning.strategy, locale)).then_some(column)
    };
    let primary_key = partitioning.keys.iter().map(column_of).collect::<Option<_>>()?;
    Some(Table { primary_key, ..table.outline() })
}

/// The default operator class of a type, if partitions can be pruned by that type.
fn operator_class(ty: Type) -> Option<&'static str> {
    Some(match ty {
        Type::Bool => "bool_ops",
        Type::Int2 => "int2_ops",
        Type::Int4 => "int4_ops",
        Type::Int8 => "int8_ops",
        Type::Numeric(_) => "numeric_ops",
        Type::Text | Type::Varchar(_) => "text_ops",
        Type::Char(_) => "bpchar_ops",
        Type::Bytea => "bytea_ops",
        Type::Date => "date_ops",
        Type::Timestamp => "timestamp_ops",
        Type::TimestampTz => "timestamptz_ops",
        Type::Enum(_) => "enum_ops",
        Type::Uuid => "uuid_ops",
        _ => return None,
    })
}

fn compares_as_bytes(part: &KeyPart, ty: Type, strategy: Strategy, locale: &Locale) -> bool {
    if !matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_)) {
        // An enum's value is its label's oid, which says nothing of its order.
        return !matches!(ty, Type::Enum(_)) || strategy == Strategy::List;
    }
    let derivation = part.collation.as_deref().map_or(Derivation::Default, Derivation::implicit);
    let is_utf8 = locale.conventions.encoding == Encoding::Utf8;
    locale.collation(&derivation).is_ok_and(|collation| match strategy {
        Strategy::List => !collation.is_nondeterministic(),
        Strategy::Hash => !collation.is_nondeterministic() && is_utf8,
        Strategy::Range => collation.sorts_by_bytes().unwrap_or(false) && is_utf8,
    })
}

/// The definition of one of `parent`'s descendants. Fails unless the view has its rows.
pub fn descendant(parent: &Table, name: &str, view: &dyn View) -> SqlResult<Arc<Table>> {
    let table = defined_descendant(parent, name, view)?;
    view.check_available(&table).map(|()| table)
}

/// The same for one that may be pruned, and whose rows the view may lack.
pub fn defined_descendant(parent: &Table, name: &str, view: &dyn View) -> SqlResult<Arc<Table>> {
    view.table(name)?.ok_or_else(|| incomplete(parent, name, "is not replicated"))
}

/// For each of `parent`'s columns, its place among those of a descendant.
pub fn column_places(parent: &Table, descendant: &Table) -> SqlResult<Vec<usize>> {
    let place = |(usual, column): (usize, &Column)| {
        // A generated column is computed once for all, by the parent's expression.
        let is_alike = |own: &Column| {
            own.ty == column.ty && column.computed.as_ref().is_none_or(|_| own.computed == column.computed)
        };
        let is_usual = descendant.columns.get(usual).is_some_and(|own| own.name == column.name);
        let index = if is_usual { Some(usual) } else { descendant.column_index(&column.name) };
        let lacking = || incomplete(parent, &descendant.name, &format!("has no column like its {}", column.name));
        index.filter(|&index| is_alike(&descendant.columns[index])).ok_or_else(lacking)
    };
    parent.columns.iter().enumerate().map(place).collect()
}

fn incomplete(parent: &Table, child: &str, trouble: &str) -> SqlError {
    let message = format!("table {} includes the rows of {child}, which {trouble}", parent.name);
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Replicate all of that table too, or name the tables that you want, each after ONLY.")
}
