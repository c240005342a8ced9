//! A table's [indexes and partition bounds](freshet_types::access_paths), as the decoder keeps them.
//!
//! They are no part of its schema, so a change of them starts no transition, and makes no query
//! wait. While the stream is somewhere between two versions, replicas have [what holds of
//! both](AccessPaths::shared_with).

use std::collections::BTreeMap;

use freshet_types::access_paths::{Bound, KeyPart, KeyValue, Partitioning, RangeEnd, SourceIndex, Strategy};
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{Format, Type, Value};
use freshet_value::format::{parse_printed, type_of_oid};
use serde::{Deserialize, Serialize};

use super::pgoutput::Oid;
use super::polling::proof::prints_alike;
use super::schema::{Attribute, ColumnNumber, TableSchema, is_mark};

/// What one table's access paths may add to its definition.
const BYTES_MAX: usize = 4 << 20;
/// A generous bound on a child's name in its parent's definition.
const CHILD_BYTES: usize = 272;
/// The bits of `pg_index.indoption`.
const DESCENDING: i16 = 1;
const NULLS_FIRST: i16 = 2;

/// The indexes and partition bounds of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessPaths {
    pub indexes: Vec<SourceIndex>,
    /// Without its bounds.
    partitioning: Option<Partitioning>,
    /// By partition.
    bounds: BTreeMap<Oid, Bound>,
}

/// What the source's catalog says of one table's access paths, before any is judged.
#[derive(Default)]
pub struct Described {
    pub keys: Vec<DescribedKey>,
    pub bounds: Vec<DescribedBound>,
}

/// An index, or the key of a partitioned table.
#[derive(Deserialize)]
pub struct DescribedKey {
    owner: KeyOwner,
    parts: Vec<DescribedPart>,
    /// Those of the parts that are no column, with commas between them.
    expressions: Option<String>,
    predicate: Option<String>,
    /// Every column that it mentions anywhere.
    columns: Vec<ColumnNumber>,
}

#[derive(Deserialize)]
enum KeyOwner {
    Index { oid: Oid, name: String, method: String, is_unique: bool },
    Table(Strategy),
}

#[derive(Deserialize)]
struct DescribedPart {
    /// Zero for an expression.
    column: ColumnNumber,
    options: i16,
    collation: Option<String>,
    operator_class: String,
    /// The type that the operator class is for.
    input_type: Oid,
}

/// The bound of one partition.
#[derive(Deserialize)]
pub struct DescribedBound {
    partition: Oid,
    /// As `pg_get_expr` prints it.
    text: String,
    /// The type of each constant in it, in order.
    types: Vec<Oid>,
}

impl AccessPaths {
    /// Keeps what is certain, and mentions no column that replicas lack. `is_excluded_beneath`
    /// tells whether any partition of the table keeps the column of that name off the replicas.
    pub fn new(schema: &TableSchema, described: Described, is_excluded_beneath: impl Fn(&str) -> bool) -> AccessPaths {
        let mut paths = AccessPaths::default();
        if schema.obstacle.is_some() || described.keys.is_empty() {
            return paths;
        }
        // The clone's columns are unpacked, and go with it.
        let schema = &schema.clone();
        for key in &described.keys {
            let shown = |&number| any_column(schema, number).filter(|column| !column.is_left_out());
            let columns: Option<Vec<_>> = key.columns.iter().map(shown).collect();
            let Some((columns, parts)) = columns.zip(key.parts()) else { continue };
            match &key.owner {
                KeyOwner::Index { name, .. } if name.contains(is_mark) => {}
                KeyOwner::Index { oid, name, method, is_unique } => paths.indexes.push(SourceIndex {
                    oid: *oid,
                    name: name.clone(),
                    method: method.clone(),
                    is_unique: *is_unique,
                    keys: parts,
                    predicate: key.predicate.clone(),
                }),
                KeyOwner::Table(_) if columns.iter().any(|column| is_excluded_beneath(&column.name)) => {}
                KeyOwner::Table(strategy) => {
                    let types: Option<Vec<_>> = key.parts.iter().map(|part| part.key_type(schema)).collect();
                    let Some(types) = types else { continue };
                    let read = |bound: &DescribedBound| Some((bound.partition, bound.read(&types)?));
                    paths.bounds = described.bounds.iter().filter_map(read).collect();
                    let keys = parts.into_iter().zip(types.iter().map(|it| it.ty)).collect();
                    paths.partitioning = Some(Partitioning {
                        strategy: *strategy,
                        keys,
                        bounds: Vec::new(),
                        sorted_bounds: Default::default(),
                    });
                }
            }
        }
        paths.indexes.sort_by_key(|index| index.oid);
        let taken = schema.definition_bytes() + CHILD_BYTES * schema.children.len();
        let room = ROW_BYTES_MAX.saturating_sub(taken).min(BYTES_MAX);
        if Format::NEW.encode(&paths).len() <= room { paths } else { AccessPaths::default() }
    }

    /// What is true all the way from these to the `later` ones, in the names of the later.
    pub fn shared_with(&self, later: &AccessPaths) -> AccessPaths {
        let is_old = |index: &&SourceIndex| self.indexes.binary_search_by_key(&index.oid, |old| old.oid).is_ok();
        let indexes = later.indexes.iter().filter(is_old).cloned().collect();
        // A bound also says what the default partition lacks, so the bounds stand or fall together.
        if self.partitioning == later.partitioning && self.bounds == later.bounds {
            AccessPaths { indexes, partitioning: later.partitioning.clone(), bounds: later.bounds.clone() }
        } else {
            AccessPaths { indexes, ..AccessPaths::default() }
        }
    }

    /// The table's partitioning as replicas have it, with a bound for each of these children.
    pub fn partitioning(&self, children: impl Iterator<Item = Oid>) -> Option<Partitioning> {
        let partitioning = self.partitioning.clone()?;
        Some(Partitioning { bounds: children.map(|child| self.bounds.get(&child).cloned()).collect(), ..partitioning })
    }
}

fn any_column(schema: &TableSchema, number: ColumnNumber) -> Option<&Attribute> {
    schema.column(number).or_else(|| schema.computed.iter().map(|(column, _)| column).find(|it| it.number == number))
}

impl DescribedKey {
    /// `None` if one of its texts has a byte that is no character.
    fn parts(&self) -> Option<Vec<KeyPart>> {
        let names = self.parts.iter().flat_map(|part| part.collation.iter().chain([&part.operator_class]));
        if names.chain(&self.expressions).chain(&self.predicate).any(|text| text.contains(is_mark)) {
            return None;
        }
        let mut expressions = self.expressions.iter().flat_map(|list| split_list(list));
        let part = |part: &DescribedPart| {
            let value = match part.column {
                0 => KeyValue::Expression(expressions.next()?.to_owned()),
                number => KeyValue::Column(number.try_into().ok()?),
            };
            Some(KeyPart {
                value,
                is_descending: part.options & DESCENDING != 0,
                has_nulls_first: part.options & NULLS_FIRST != 0,
                collation: part.collation.clone(),
                operator_class: part.operator_class.clone(),
            })
        };
        self.parts.iter().map(part).collect()
    }
}

/// The type of one part of a partitioned table's key, on the source and on replicas.
struct KeyType {
    oid: Oid,
    ty: Type,
}

impl DescribedPart {
    fn key_type(&self, schema: &TableSchema) -> Option<KeyType> {
        match self.column {
            0 => Some(KeyType { oid: self.input_type, ty: type_of_oid(self.input_type)? }),
            number => schema.column(number).map(|column| KeyType { oid: column.type_oid, ty: column.ty() }),
        }
    }
}

impl DescribedBound {
    /// Undoes the case `T_PartitionBoundSpec` of PostgreSQL's `get_rule_expr`. `None` unless every
    /// value is one that a replica holds exactly.
    fn read(&self, key: &[KeyType]) -> Option<Bound> {
        if self.text == "DEFAULT" {
            return Some(Bound::Default);
        }
        let text = self.text.strip_prefix("FOR VALUES ").filter(|text| !text.contains(is_mark))?;
        let mut types = self.types.iter();
        let mut value = |text: &str, key: &KeyType| {
            types.next().filter(|&&oid| prints_alike(oid, key.oid))?;
            constant(text, key.ty)
        };
        if let Some(hash) = text.strip_prefix("WITH (modulus ") {
            let (modulus, remainder) = hash.strip_suffix(')')?.split_once(", remainder ")?;
            return Some(Bound::Hash { modulus: modulus.parse().ok()?, remainder: remainder.parse().ok()? });
        }
        if let Some(list) = text.strip_prefix("IN ") {
            let values = split_list(within_parentheses(list)?).into_iter().map(|text| value(text, key.first()?));
            return values.collect::<Option<_>>().map(Bound::List);
        }
        let mut end = |list: &str| {
            let texts = Some(split_list(within_parentheses(list)?)).filter(|texts| texts.len() == key.len())?;
            let part = |(text, key)| match text {
                "MINVALUE" => Some(RangeEnd::Min),
                "MAXVALUE" => Some(RangeEnd::Max),
                _ => value(text, key).map(RangeEnd::Value),
            };
            texts.into_iter().zip(key).map(part).collect::<Option<Vec<_>>>()
        };
        let [from, to] = split_outside(text.strip_prefix("FROM ")?, " TO ")[..] else { return None };
        Some(Bound::Range { from: end(from)?, to: end(to)? })
    }
}

/// Reads a constant that is printed without its type, under `standard_conforming_strings`.
fn constant(text: &str, ty: Type) -> Option<Value> {
    let value = match text.strip_prefix('\'') {
        Some(quoted) => parse_printed(&quoted.strip_suffix('\'')?.replace("''", "'"), ty),
        None if text == "NULL" => Ok(Value::Null),
        None => parse_printed(text, ty),
    };
    // NaN differs from itself, so its table would seem to have changed at every reading.
    value.ok().filter(|value| !matches!(value, Value::Float(float) if float.is_nan()))
}

fn within_parentheses(text: &str) -> Option<&str> {
    text.strip_prefix('(')?.strip_suffix(')')
}

fn split_list(sql: &str) -> Vec<&str> {
    split_outside(sql, ", ")
}

/// Splits SQL that the source has printed at each `separator` outside all quotes and brackets.
fn split_outside<'a>(sql: &'a str, separator: &str) -> Vec<&'a str> {
    let (mut pieces, mut start, mut depth, mut quote) = (Vec::new(), 0, 0, None);
    for (at, character) in sql.char_indices() {
        match (quote, character) {
            // A doubled quote closes the text and opens it again.
            (Some(open), _) => quote = quote.filter(|_| character != open),
            (None, '\'' | '"') => quote = Some(character),
            (None, '(' | '[') => depth += 1,
            (None, ')' | ']') => depth -= 1,
            (None, _) if depth == 0 && at >= start && sql[at..].starts_with(separator) => {
                pieces.push(&sql[start..at]);
                start = at + separator.len();
            }
            (None, _) => {}
        }
    }
    pieces.push(&sql[start..]);
    pieces
}
