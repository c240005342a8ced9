//! The leaves of a plan: tables, read from a [`View`] into Arrow batches.
//!
//! ```text
//! table       what DataFusion plans with           hierarchy   a table with its descendants
//! ranges      the keys that its filters leave      join_keys   the keys that its joins leave, as a key_set
//! leaders     the bound that a LIMIT sets          origins     how such keys and bounds reach a scan
//! reader      one partition, row by row            cached      a zone's way through the cache
//! by_column   one partition, from segments         sieve       thins out its batches; arrays makes them Arrow's
//! by_index    the few rows that an index finds
//! ```

pub mod any_order;
mod arrays;
mod by_column;
mod by_index;
mod cached;
pub mod hierarchy;
pub mod join_keys;
mod key_set;
pub mod leaders;
pub mod origins;
pub mod ranges;
pub mod reader;
mod sieve;
pub mod system;
pub mod table;

use std::fmt;
use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::wide::ORDINARY_ROW_BYTES_MAX;
use freshet_types::{Column, KeyRange, Table, Type};

#[derive(Clone)]
pub struct StoredTable {
    pub view: Arc<dyn View>,
    pub table: Arc<Table>,
}

impl fmt::Debug for StoredTable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.table.name)
    }
}

impl StoredTable {
    pub fn estimate_bytes(&self, ranges: &[KeyRange]) -> u64 {
        ranges.iter().map(|range| self.view.estimate_bytes(self.table.id, range)).sum()
    }

    /// Zero if all the rows in `ranges` are ordinary, even with the defaults of the columns that have been added since.
    pub fn row_bytes_max(&self, ranges: &[KeyRange]) -> usize {
        let missing_bytes = self.table.columns.iter().map(Column::missing_bytes).sum();
        let stored_bytes = self.view.wide_rows().map_or(0, |rows| rows.within(self.table.id, ranges));
        stored_bytes + if missing_bytes > ORDINARY_ROW_BYTES_MAX { missing_bytes } else { 0 }
    }

    /// What the types of these columns allow them to weigh together. Short values count as nothing.
    pub fn declared_bytes_max(&self, columns: &[usize]) -> usize {
        use Type::*;
        let bytes_max = |&index: &usize| match self.table.columns[index].ty {
            Bool | Int2 | Int4 | Int8 | Float4 | Float8 | Numeric(Some(_)) | Uuid | Inet | Cidr | Enum(_) => 0,
            Date | Timestamp | TimestampTz | Time | Interval => 0,
            Varchar(Some(length)) | Char(Some(length)) => length as usize * size_of::<char>(),
            _ => usize::MAX,
        };
        columns.iter().map(bytes_max).fold(0, usize::saturating_add)
    }
}
