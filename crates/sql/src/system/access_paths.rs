//! Views of the source's [indexes and partition bounds](freshet_types::access_paths), as the
//! statement's snapshot has them.

use freshet_types::access_paths::{Bound, KeyPart, KeyValue, RangeEnd, SourceIndex, Strategy};
use freshet_types::{SqlResult, Table, Type, Value};
use freshet_value::format::write_text;
use freshet_value::locale::Locale;

use super::{Kind, Relation, SystemTable};
use crate::indexes::IndexState;
use crate::plan::Plans;
use crate::statement::Context;

pub const TABLES: &[SystemTable] = &[
    table!(pg_catalog.freshet_indexes with indexed_tables, |all| for IndexKey { table, index, position, part, state } in index_keys(&all) => {
        schema_name: Text = table.schema(),
        table_name: Text = table.name(),
        index_name: Text = index.name.as_str(),
        method: Text = index.method.as_str(),
        is_unique: Bool = index.is_unique,
        predicate: Text = index.predicate.as_deref(),
        key_number: Int4 = position,
        key: Text = key_text(&table.definition, part),
        is_descending: Bool = part.is_descending,
        has_nulls_first: Bool = part.has_nulls_first,
        collation_name: Text = part.collation.as_deref(),
        operator_class: Text = part.operator_class.as_str(),
        state: Text = state.name(),
        reason: Text = state.reason(),
    }),
    table!(pg_catalog.freshet_partitions with partitions, |all| for it in all => {
        schema_name: Text = it.parent.schema(),
        table_name: Text = it.parent.name(),
        strategy: Text = it.strategy,
        key: Text = it.key,
        partition_name: Text = it.name,
        bound: Text = it.bound,
    }),
];

struct IndexKey<'a> {
    table: &'a Relation,
    index: &'a SourceIndex,
    position: i64,
    part: &'a KeyPart,
    state: &'a IndexState,
}

/// A table, and each of its indexes with what this node has made of it.
type IndexedTable<'a> = (&'a Relation, Vec<(SourceIndex, IndexState)>);

struct Partition<'a> {
    parent: &'a Relation,
    strategy: &'static str,
    key: String,
    name: &'a str,
    bound: Option<String>,
}

fn indexed_tables(context: &Context) -> SqlResult<Vec<IndexedTable<'_>>> {
    let Some(indexes) = &Plans::of(context).indexes else { return Ok(Vec::new()) };
    let (view, tables) = (context.catalog()?.view(), context.relations()?.of_kind(Kind::Table));
    Ok(tables.map(|table| (table, indexes.states(&table.definition, view, context))).collect())
}

fn index_keys<'a>(tables: &'a [IndexedTable<'a>]) -> Vec<IndexKey<'a>> {
    let mut keys = Vec::new();
    for (table, indexes) in tables {
        for (index, state) in indexes {
            let parts = index.keys.iter().zip(1..);
            keys.extend(parts.map(|(part, position)| IndexKey { table, index, position, part, state }));
        }
    }
    keys
}

fn partitions(context: &Context) -> SqlResult<Vec<Partition<'_>>> {
    let mut partitions = Vec::new();
    for parent in context.relations()?.of_kind(Kind::Table) {
        let table = &*parent.definition;
        let Some(partitioning) = &table.partitioning else { continue };
        let strategy = match partitioning.strategy {
            Strategy::Range => "range",
            Strategy::List => "list",
            Strategy::Hash => "hash",
        };
        let key = Vec::from_iter(partitioning.keys.iter().filter_map(|(part, _)| key_text(table, part))).join(", ");
        let types = Vec::from_iter(partitioning.keys.iter().map(|&(_, ty)| ty));
        for (name, bound) in table.children.iter().zip(&partitioning.bounds) {
            let bound = bound.as_ref().map(|bound| bound_text(bound, &types, &context.locale));
            partitions.push(Partition { parent, strategy, key: key.clone(), name, bound });
        }
    }
    Ok(partitions)
}

fn key_text<'a>(table: &'a Table, part: &'a KeyPart) -> Option<&'a str> {
    match &part.value {
        KeyValue::Column(number) => {
            let mut columns = table.column_numbers().zip(&table.columns);
            columns.find(|(it, _)| it == number).map(|(_, column)| column.name.as_str())
        }
        KeyValue::Expression(sql) => Some(sql),
    }
}

/// As `CREATE TABLE` takes it, with every value in quotes.
fn bound_text(bound: &Bound, types: &[Type], locale: &Locale) -> String {
    let literal = |value: &Value, ty: Type| {
        if *value == Value::Null {
            return "NULL".to_owned();
        }
        let mut text = Vec::new();
        write_text(value, ty, &mut text, locale);
        format!("'{}'", String::from_utf8_lossy(&text).replace('\'', "''"))
    };
    let end = |parts: &[RangeEnd]| {
        let texts = parts.iter().zip(types).map(|(part, &ty)| match part {
            RangeEnd::Min => "MINVALUE".to_owned(),
            RangeEnd::Value(value) => literal(value, ty),
            RangeEnd::Max => "MAXVALUE".to_owned(),
        });
        Vec::from_iter(texts).join(", ")
    };
    match bound {
        Bound::Default => "DEFAULT".to_owned(),
        Bound::List(values) => {
            let texts = values.iter().zip(types.iter().cycle()).map(|(value, &ty)| literal(value, ty));
            format!("FOR VALUES IN ({})", Vec::from_iter(texts).join(", "))
        }
        Bound::Range { from, to } => format!("FOR VALUES FROM ({}) TO ({})", end(from), end(to)),
        Bound::Hash { modulus, remainder } => format!("FOR VALUES WITH (modulus {modulus}, remainder {remainder})"),
    }
}
