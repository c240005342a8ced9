//! All that a stream keeps off the replicas. It is a part of the [`Catalog`](super::Catalog) that must outlive the stream, so
//! it is also a file beside that, and a row in every replica's store.

use std::collections::BTreeMap;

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

/// The columns that earlier schemas exclude. They stay excluded whatever their tables are called now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOff(pub BTreeMap<(Oid, ColumnNumber), String>);

impl KeptOff {
    pub fn among<'a>(tables: impl Iterator<Item = &'a TableSchema>) -> KeptOff {
        let mut kept_off = KeptOff::default();
        for table in tables {
            let sent = table.columns.has_excluded().then(|| table.columns.clone());
            let columns = sent.iter().flat_map(|it| it.iter()).chain(table.computed.iter().map(|(column, _)| column));
            let excluded = columns.filter(|column| column.is_excluded);
            kept_off.0.extend(excluded.map(|column| ((table.oid, column.number), column.name.clone())));
        }
        kept_off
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
