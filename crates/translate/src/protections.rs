//! All that a stream keeps off the replicas. It is a part of the [`Catalog`](super::Catalog) that must outlive the stream, so
//! it is also a file beside that, and a row in every replica's store.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::settings::DatabaseSettings;
use freshet_types::{Change, Format, Malformed, Op};
use serde::{Deserialize, Serialize};

use super::choices::Choices;
use super::pgoutput::Oid;
use super::schema::{ColumnNumber, TableSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protections {
    pub choices: Choices,
    pub kept_off: KeptOff,
    /// That of the [lineage](super::lineage::Lineage). By this a decoder that has no stream knows that nothing can have been lost.
    pub server_start: Option<String>,
}

/// What earlier schemas have decided about columns, whatever their tables are called now.
///
/// An excluded column has the name under which it was excluded. An empty name, which no column can have, marks
/// a column that is replicated although the flags exclude one of its name from another table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOff(pub BTreeMap<(Oid, ColumnNumber), String>);

impl KeptOff {
    /// What these schemas show. `choices` says which names are of interest in columns that are not excluded.
    pub fn among<'a>(tables: impl Iterator<Item = &'a TableSchema>, choices: &Choices) -> KeptOff {
        let named_with_table = choices.excluded_columns.iter().filter(|it| !it.table.is_empty());
        let names: BTreeSet<&String> = named_with_table.map(|it| &it.column).collect();
        let mut kept_off = KeptOff::default();
        for table in tables {
            // The clone is unpacked, so the catalog's own columns stay small.
            let sent = (table.columns.has_excluded() || !names.is_empty()).then(|| table.columns.clone());
            let computed = table.computed.iter().map(|(column, _)| column);
            for column in sent.iter().flat_map(|it| it.iter()).chain(computed) {
                if column.is_excluded {
                    kept_off.0.insert((table.oid, column.number), column.name.clone());
                } else if names.contains(&column.name) {
                    kept_off.0.insert((table.oid, column.number), String::new());
                }
            }
        }
        kept_off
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
    pub fn to_change(&self) -> Vec<u8> {
        let (mut change, row) = (Vec::new(), &Format::PROTECTIONS.encode(self));
        let (table, key) = (DatabaseSettings::TABLE, DatabaseSettings::PROTECTIONS_KEY);
        Change { op: Op::Update, table, key, row }.encode(&mut change);
        change
    }

    pub fn from_row(row: &[u8]) -> Result<Protections, Malformed> {
        Format::PROTECTIONS.decode(row).ok_or(Malformed("the stream's protections do not decode"))
    }
}
