//! All that a stream of a PostgreSQL source keeps off the replicas. It is a part of the decoder's catalog that must
//! outlive the stream, so it is also a file beside that, and a row in every replica's store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::choices::Choices;
use crate::settings::DatabaseSettings;
use crate::{Change, Format, Malformed, Op};

/// The operator's flags, and the tables and columns that those have named.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protections {
    pub choices: Choices,
    pub kept_off: KeptOff,
    /// When the source had started. By this a decoder that has no stream knows that nothing can have been lost.
    pub server_start: Option<String>,
}

/// What earlier schemas have decided about columns, by the table's oid and the column's number.
///
/// An excluded column has the name under which it was excluded. An empty name, which no column can have, marks
/// a column that is replicated although the flags exclude one of its name from another table.
///
/// An excluded table is listed as its column [`WHOLE_TABLE`], with a text that only the decoder reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOff(pub BTreeMap<(u32, u16), String>);

/// The number that stands for all of a table's columns in [`KeptOff`].
pub const WHOLE_TABLE: u16 = 0;

impl KeptOff {
    /// Keeps only the tables. A catalog's own schemas tell of its columns.
    pub fn forget_columns(&mut self) {
        self.0.retain(|&(_, column), _| column == WHOLE_TABLE);
    }

    /// The same account of the columns alone.
    pub fn without_tables(mut self) -> KeptOff {
        self.0.retain(|&(_, column), _| column != WHOLE_TABLE);
        self
    }

    /// Whether `--exclude` has named the table with this oid. The latest dropped ones are remembered too.
    pub fn has_table(&self, oid: u32) -> bool {
        self.0.contains_key(&(oid, WHOLE_TABLE))
    }

    /// The numbers of a table's excluded columns.
    pub fn columns_of(&self, oid: u32) -> impl Iterator<Item = u16> {
        let listed = self.0.range((oid, WHOLE_TABLE + 1)..=(oid, u16::MAX));
        listed.filter(|(_, name)| !name.is_empty()).map(|(&(_, number), _)| number)
    }

    /// Adds a later account. A column that either of the two excludes stays excluded.
    pub fn merge(&mut self, later: KeptOff) {
        for (column, name) in later.0 {
            if !name.is_empty() || !self.0.contains_key(&column) {
                self.0.insert(column, name);
            }
        }
    }
}

impl Protections {
    /// The change that stores these on a replica.
    pub fn to_change(&self) -> Vec<u8> {
        let (mut change, row) = (Vec::new(), &Format::PROTECTIONS.encode(self));
        let (table, key) = (DatabaseSettings::TABLE, DatabaseSettings::PROTECTIONS_KEY);
        Change { op: Op::Update, table, key, row }.encode(&mut change);
        change
    }

    /// Reads the row that [`Protections::to_change`] stores.
    pub fn from_row(row: &[u8]) -> Result<Protections, Malformed> {
        Format::PROTECTIONS.decode(row).ok_or(Malformed("the stream's protections do not decode"))
    }
}
