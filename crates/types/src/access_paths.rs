//! The source's indexes and partition bounds: what lets a replica find a table's rows without
//! reading them all.
//!
//! Invariant: whatever a [`Table`](crate::Table) has of these is true at every commit that shows it.
//! Any of them may be absent, so a reader must draw no conclusion from what it does not find.

use serde::{Deserialize, Serialize};

use crate::sorted_bounds::SortedBounds;
use crate::{Type, Value};

/// One of the source's valid indexes. It covers only the table's own rows, and not those of tables
/// that inherit from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceIndex {
    /// It stays when the index or its columns are renamed.
    pub oid: u32,
    /// Without its schema, which is the table's.
    pub name: String,
    /// The access method, such as `btree`.
    pub method: String,
    /// No two rows that it covers have equal keys, unless a key has a NULL. `NULLS NOT DISTINCT`
    /// is not told apart. A deferrable constraint does not count, since its check can be switched off.
    pub is_unique: bool,
    pub keys: Vec<KeyPart>,
    /// The condition, as SQL, that the rows of a partial index meet.
    pub predicate: Option<String>,
    /// The [numbers](crate::Table::column_numbers) of the columns after `INCLUDE`.
    #[serde(default)]
    pub included: Vec<i16>,
}

/// One part of the key of an index, or of a partitioned table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPart {
    pub value: KeyValue,
    pub is_descending: bool,
    pub has_nulls_first: bool,
    /// Named as a [column's](crate::Column::collation) is. It need not be the column's own.
    pub collation: Option<String>,
    /// It says how values compare. The name has a schema unless that is `pg_catalog`.
    pub operator_class: String,
}

/// What a part of a key is computed from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyValue {
    /// One of the table's [column numbers](crate::Table::column_numbers).
    Column(i16),
    /// As SQL, over the table's columns and PostgreSQL's built-in functions and operators.
    Expression(String),
}

/// How a partitioned table divides its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partitioning {
    pub strategy: Strategy,
    /// Each with the type of its values in the bounds.
    pub keys: Vec<(KeyPart, Type)>,
    /// One for each of the table's [children](crate::Table::children). A partition whose bound is
    /// `None` may hold any key that no other bound has.
    pub bounds: Vec<Option<Bound>>,
    #[serde(skip)]
    pub sorted_bounds: SortedBounds,
}

/// What follows `PARTITION BY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    Range,
    List,
    Hash,
}

/// The keys that one partition may hold. They compare by the key's collations and operator classes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Bound {
    /// Those that no other partition takes.
    Default,
    /// These, which may include NULL.
    List(Vec<Value>),
    /// Those with no NULL that are at least `from` and less than `to`, compared as rows.
    Range { from: Vec<RangeEnd>, to: Vec<RangeEnd> },
    /// Those whose hash, as PostgreSQL computes it, leaves this remainder.
    Hash { modulus: u32, remainder: u32 },
}

/// One part of an end of a [`Bound::Range`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RangeEnd {
    /// `MINVALUE`, which is below every value.
    Min,
    Value(Value),
    /// `MAXVALUE`, which is above every value.
    Max,
}
