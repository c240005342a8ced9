//! What functions such as `pg_get_indexdef` give for our own primary's tables, in the form in which the
//! [mirror](freshet_types::mirror) has a source's answers. Names have their schemas.

use freshet_types::Type;
use freshet_value::format::{type_modifier, type_name, type_oid};

use super::{Kind, OWNER, PG_CATALOG, Relation, Relations, SystemTable};
use crate::quote::quote_name;

pub static TABLES: &[SystemTable] = &[
    table!(answers.regclass, |all| for it in all.relations() => {
        arguments: Text = it.oid.to_string(),
        answer: Text = full_name(it.schema(), it.name()),
    }),
    table!(answers.regnamespace, |all| for (name, oid) in &all.schemas => {
        arguments: Text = oid.to_string(),
        answer: Text = quote_name(name),
    }),
    table!(answers.regrole, |_| for (oid, name) in [OWNER] => {
        arguments: Text = oid.to_string(),
        answer: Text = name,
    }),
    table!(answers.regtype, |all| for ty in all.types() => {
        arguments: Text = type_oid(ty).to_string(),
        answer: Text = type_name(ty),
    }),
    table!(answers.regproc, |_| for (oid, name) in [super::ARRAY_INPUT, super::ARRAY_RECEIVE] => {
        arguments: Text = oid.to_string(),
        answer: Text = name,
    }),
    table!(answers.format_type, |all| for ty in all.types().chain(all.columns().map(|(.., column)| column.ty)) => {
        arguments: Text = format!("{} {}", type_oid(ty), type_modifier(ty)),
        answer: Text = if ty == Type::Char(None) { "bpchar".to_owned() } else { type_name(ty) },
    }),
    table!(answers.pg_encoding_to_char, |_| for (number, name) in [("6", "UTF8")] => {
        arguments: Text = number,
        answer: Text = name,
    }),
    table!(answers.pg_get_constraintdef, |all| for (it, pretty) in in_both_styles(all, Kind::Index) => {
        arguments: Text = format!("{} {pretty}", it.constraint_oid()),
        answer: Text = format!("PRIMARY KEY ({})", key_columns(it).join(", ")),
    }),
    table!(answers.pg_get_indexdef, |all| for (it, pretty, part) in
        in_both_styles(all, Kind::Index).flat_map(|(it, pretty)| (0..=it.columns().len()).map(move |part| (it, pretty, part))) => {
        arguments: Text = format!("{} {part} {pretty}", it.oid),
        answer: Text = if part == 0 { index_definition(it) } else { key_columns(it).swap_remove(part - 1) },
    }),
    table!(answers.pg_get_viewdef, |all| for (it, pretty) in in_both_styles(all, Kind::View) => {
        arguments: Text = format!("{} {pretty}", it.oid),
        answer: Text = it.view_definition(),
    }),
];

fn in_both_styles(all: &Relations, kind: Kind) -> impl Iterator<Item = (&Relation, char)> {
    all.of_kind(kind).flat_map(|relation| [(relation, 'f'), (relation, 't')])
}

fn full_name(schema: &str, name: &str) -> String {
    if schema == PG_CATALOG { quote_name(name) } else { format!("{}.{}", quote_name(schema), quote_name(name)) }
}

fn key_columns(index: &Relation) -> Vec<String> {
    index.columns().iter().map(|column| quote_name(&column.name)).collect()
}

fn index_definition(index: &Relation) -> String {
    let (name, table) = (quote_name(index.name()), full_name(index.schema(), &index.definition.names().table));
    format!("CREATE UNIQUE INDEX {name} ON {table} USING btree ({})", key_columns(index).join(", "))
}
