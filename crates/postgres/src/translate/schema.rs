//! A table as the source's catalog describes it, and which changes to it the stream can carry.
//!
//! `pgoutput` sends no DDL. It describes a table's columns before its rows, but cannot say what the rows
//! that are already there hold in a new column, or that they were rewritten. The catalog can.

use freshet_types::{Numeric, TableName, Type};
use freshet_value::format::type_of_oid;
use serde::{Deserialize, Serialize};

use super::pgoutput::Oid;
use crate::{Interruption, Result};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    pub oid: Oid,
    pub schema: String,
    pub table: String,
    /// All but the generated ones, which the stream leaves out.
    pub columns: Vec<Attribute>,
    /// One for each column.
    pub histories: Vec<History>,
    /// How many it has ever had, generated and dropped ones too.
    pub columns_numbered: i16,
    /// Indexes into `columns`. Empty unless there is a primary key among them that cannot be deferred.
    pub key: Vec<usize>,
    pub is_partitioned: bool,
    /// Where the rows are: in the table itself, or in its partitions.
    pub heaps: Vec<Heap>,
    /// Names the primary key's constraint, and the catalog rows by which the table is published.
    pub terms: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    pub name: String,
    pub type_oid: Oid,
    pub type_modifier: i32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Never used twice, so it tells a column from an earlier one of the same name.
    pub number: i16,
    /// The transaction that last altered it.
    pub altered_by: u32,
    /// Rows from before it was added read a default, which is in no row.
    pub has_missing_value: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heap {
    pub oid: Oid,
    /// As SQL spells it.
    pub name: String,
    /// Changes when the rows are rewritten or truncated.
    pub file: u32,
    /// Its replica identity is the primary key, or the whole row.
    pub logs_key: bool,
}

impl TableSchema {
    /// As replicas spell it.
    pub fn name(&self) -> String {
        TableName::new(&self.schema, &self.table).to_string()
    }

    /// Whether every change to it says which row it is about.
    pub fn is_keyed(&self) -> bool {
        !self.key.is_empty() && self.heaps.iter().all(|heap| heap.logs_key)
    }

    /// Fails unless the rows that were right for this schema are still right for the one that it has `now`.
    pub fn check_successor(&self, now: Option<&TableSchema>) -> Result<()> {
        match now.map_or(Some("has been dropped"), |now| self.breach(now)) {
            Some(breach) => Err(Interruption::Recopy(format!("table {} {breach}", self.name()))),
            None => Ok(()),
        }
    }

    fn breach(&self, now: &TableSchema) -> Option<&'static str> {
        let files = |definition: &TableSchema| definition.heaps.iter().map(|heap| heap.file).collect::<Vec<_>>();
        let (is_rewritten, pairs) = (files(self) != files(now), || self.histories.iter().zip(&now.histories));
        let added = now.histories.get(self.histories.len()..).unwrap_or_default();
        Some(if (&self.schema, &self.table) != (&now.schema, &now.table) {
            "has been renamed"
        } else if !now.columns.starts_with(&self.columns) || pairs().any(|(old, new)| old.number != new.number) {
            "has had a column dropped, renamed or given another type"
        } else if self.terms != now.terms || !now.is_keyed() {
            "has had its primary key, its replica identity or its publication changed"
        } else if self.is_partitioned && (is_rewritten || !added.is_empty()) {
            "has had its partitions changed"
        } else if added.iter().any(|column| column.number <= self.columns_numbered) {
            "has a column that is no longer generated"
        } else if added.iter().any(|column| column.has_missing_value || is_rewritten) {
            "has a new column with values for the rows that were there"
        } else if is_rewritten && pairs().any(|(old, new)| old.altered_by != new.altered_by) {
            "has had a column rewritten"
        } else {
            return None;
        })
    }
}

impl Attribute {
    /// The column's type on a replica. One that Freshet does not know is text there. So is a key of numerics
    /// with no fixed scale, which could not be sorted as bytes.
    pub fn ty(&self, is_key: bool) -> Type {
        const HEADER: i32 = 4;
        let declared = self.type_modifier.checked_sub(HEADER).and_then(|it| u32::try_from(it).ok());
        match type_of_oid(self.type_oid) {
            Some(Type::Varchar(_)) => Type::Varchar(declared),
            Some(Type::Char(_)) => Type::Char(declared),
            Some(Type::Numeric(_)) => match declared.map(|both| (both >> 16, both & 0xffff)) {
                Some((precision, scale)) if precision <= Numeric::PRECISION_MAX.into() && scale <= precision => {
                    Type::Numeric(Some((precision as u8, scale as u8)))
                }
                _ if is_key => Type::Text,
                _ => Type::Numeric(None),
            },
            known => known.unwrap_or(Type::Text),
        }
    }
}
