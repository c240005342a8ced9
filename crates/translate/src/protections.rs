//! All that a stream keeps off the replicas. It is a part of the [`Catalog`](super::Catalog) that must outlive the stream, so
//! it is also a file beside that, and a row in every replica's store.

use std::collections::{BTreeMap, BTreeSet};

use freshet_types::settings::DatabaseSettings;
use freshet_types::{Change, Format, Malformed, Op};
use parking_lot::Mutex;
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
///
/// An excluded table is listed as its column 0, with the entry of `--exclude` that has named it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOff(pub BTreeMap<(Oid, ColumnNumber), String>);

const WHOLE_TABLE: ColumnNumber = 0;

/// The tables that `--exclude` has named, whatever they are called now, each with that entry of the flag.
///
/// All judges of a decoder share one, since each may be the only one to see a table under that name. It is safe to
/// know of a table too early, so a session saves this with its stream at once, and not in commit order.
#[derive(Default)]
pub struct ExcludedTables(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    flags: BTreeMap<Oid, String>,
    is_saved: bool,
}

impl ExcludedTables {
    /// Goes back to what a stream has saved.
    pub fn restore(&self, saved: &KeptOff) {
        let tables = saved.0.iter().filter(|((_, column), _)| *column == WHOLE_TABLE);
        let flags = tables.map(|(&(oid, _), flag)| (oid, flag.clone())).collect();
        *self.0.lock() = Remembered { flags, is_saved: true };
    }

    /// Whether anything has changed since they were last restored or saved.
    pub fn has_news(&self) -> bool {
        !self.0.lock().is_saved
    }

    /// Replaces the tables in `kept_off`, and leaves its columns.
    pub fn save_in(&self, kept_off: &mut KeptOff) {
        let mut remembered = self.0.lock();
        kept_off.0.retain(|&(_, column), _| column != WHOLE_TABLE);
        kept_off.0.extend(remembered.flags.iter().map(|(&oid, flag)| ((oid, WHOLE_TABLE), flag.clone())));
        remembered.is_saved = true;
    }

    /// Forgets the tables that have been dropped, since their oids may be given out again.
    pub fn retain(&self, exists: impl Fn(Oid) -> bool) {
        let mut remembered = self.0.lock();
        let dropped = remembered.flags.extract_if(.., |&oid, _| !exists(oid)).count();
        remembered.is_saved &= dropped == 0;
    }

    pub(crate) fn flag_of(&self, table: Oid) -> Option<String> {
        self.0.lock().flags.get(&table).cloned()
    }

    pub(crate) fn set(&self, table: Oid, flag: Option<String>) {
        let mut remembered = self.0.lock();
        let former = remembered.flags.remove(&table);
        remembered.is_saved &= former == flag;
        remembered.flags.extend(flag.map(|flag| (table, flag)));
    }
}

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
