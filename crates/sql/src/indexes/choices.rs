//! The operator's say in which indexes one replica keeps.

use std::str::FromStr;

use freshet_types::access_paths::{KeyPart, KeyValue, SourceIndex};
use freshet_types::{Table, TableName};
use regex_automata::meta::Regex;
use sqlparser::ast::{self, OrderBySort, Statement};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;

use crate::namespace::Reference;
use crate::syntax::printed;

/// No index of the source has this oid.
const ADDED_OID: u32 = 0;

/// How a replica's indexes differ from the source's.
#[derive(Clone, Default)]
pub struct IndexChoices {
    pub skipped: Vec<IndexPattern>,
    pub added: Vec<AddedIndex>,
}

/// An index's name, with or without its schema, in which `*` stands for any text.
#[derive(Clone)]
pub struct IndexPattern(Regex);

/// An index that the source lacks. It is written as what follows `CREATE INDEX`, such as
/// `by_mail ON shop.customers (lower(email)) WHERE is_active`.
#[derive(Clone)]
pub struct AddedIndex {
    schema: String,
    table: IndexPattern,
    /// The table as the catalog spells it, unless a `*` stands for several, such as partitions.
    whole_name: Option<String>,
    definition: SourceIndex,
}

impl IndexChoices {
    pub(super) fn skips(&self, table: &Table, index: &SourceIndex) -> bool {
        let is_named = |IndexPattern(pattern): &IndexPattern| {
            pattern.is_match(&index.name) || pattern.is_match(&format!("{}.{}", table.names().schema, index.name))
        };
        index.oid != ADDED_OID && self.skipped.iter().any(is_named)
    }

    /// The name of each added index that is on one table, and that table's.
    pub(super) fn added_by_table_name(&self) -> impl Iterator<Item = (&str, &str)> {
        self.added.iter().filter_map(|added| Some((&*added.definition.name, added.whole_name.as_deref()?)))
    }

    pub(super) fn added_to(&self, table: &Table) -> impl Iterator<Item = &SourceIndex> {
        self.added.iter().filter(|added| added.is_on(table)).map(|added| &added.definition)
    }
}

impl AddedIndex {
    fn is_on(&self, table: &Table) -> bool {
        let name = table.names();
        name.schema == self.schema && self.table.0.is_match(&*name.table)
    }
}

impl FromStr for IndexPattern {
    type Err = String;

    fn from_str(text: &str) -> Result<IndexPattern, String> {
        if text.trim().is_empty() {
            return Err("the name is empty".to_owned());
        }
        let literals: Vec<_> = text.trim().split('*').map(regex_syntax::escape).collect();
        Regex::new(&format!("(?s)^{}$", literals.join(".*"))).map(IndexPattern).map_err(|error| error.to_string())
    }
}

impl FromStr for AddedIndex {
    type Err = String;

    fn from_str(text: &str) -> Result<AddedIndex, String> {
        const EXAMPLE: &str = "write one index, as in 'by_mail ON customers (lower(email))'";
        let is_whole = text.split_whitespace().next().is_some_and(|word| word.eq_ignore_ascii_case("create"));
        let sql = if is_whole { text.to_owned() } else { format!("CREATE INDEX {text}") };
        let statements =
            Parser::parse_sql(&PostgreSqlDialect {}, &sql).map_err(|error| format!("{error}; {EXAMPLE}"))?;
        let [Statement::CreateIndex(index)] = &statements[..] else { return Err(EXAMPLE.to_owned()) };
        if index.unique {
            return Err("a replica cannot keep an index unique; leave out UNIQUE".to_owned());
        }
        let method = index.using.as_ref().map_or("btree".to_owned(), |method| method.to_string().to_lowercase());
        if !matches!(&*method, "btree" | "hash" | "gin" | "gist" | "spgist" | "brin") {
            return Err(format!("the method must be btree, hash, gin, gist, spgist or brin, not {method}"));
        }
        let reference = |name| Reference::of(name).map_err(|error| error.message.clone());
        let table = reference(&index.table_name)?;
        let name = match &index.name {
            Some(name) => reference(name)?.table.into_owned(),
            None => format!("{}_added", table.table),
        };
        let (keys, predicate) = (index.columns.iter().map(key_part).collect(), index.predicate.as_ref().map(printed));
        let schema = table.schema.as_deref().unwrap_or("public");
        Ok(AddedIndex {
            schema: schema.to_owned(),
            whole_name: (!table.table.contains('*')).then(|| TableName::new(schema, &*table.table).to_string()),
            table: table.table.parse()?,
            definition: SourceIndex { oid: ADDED_OID, name, method, is_unique: false, keys, predicate },
        })
    }
}

fn key_part(ast::IndexColumn { column, operator_class }: &ast::IndexColumn) -> KeyPart {
    let is_descending = column.options.sort == Some(OrderBySort::Desc);
    KeyPart {
        value: KeyValue::Expression(printed(&column.expr)),
        is_descending,
        has_nulls_first: column.options.nulls_first.unwrap_or(is_descending),
        collation: None,
        operator_class: operator_class.as_ref().map(|class| class.to_string().to_lowercase()).unwrap_or_default(),
    }
}
