//! A whole database as a plain value: what the history expects, or what a view showed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use freshet_types::database::View;
use freshet_types::{KeyRange, SqlResult, Table, Value, row};

/// For each client, a row from its last transaction.
pub const RECEIPTS: &str = "receipts";
/// A few rows that everybody wants.
pub const HOT: &str = "hot";
/// Has no primary key.
pub const HEAP: &str = "heap";
/// The target of most DDL.
pub const SCRATCH: &str = "scratch";
pub const WIDE: &str = "wide";
pub const TABLES: [&str; 5] = [RECEIPTS, HOT, HEAP, SCRATCH, WIDE];

/// Every row begins with the name of the write that made it, so no two are alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub transaction: u32,
    pub serial: u32,
}

impl Stamp {
    pub fn row(self, padding: impl Iterator<Item = u8>) -> Vec<u8> {
        let (padding, mut bytes) = (Vec::from_iter(padding), Vec::new());
        let padding = if padding.is_empty() { Value::Null } else { Value::Bytes(padding) };
        row::encode(&[Value::Int(self.transaction.into()), Value::Int(self.serial.into()), padding], &mut bytes);
        bytes
    }

    pub fn of(row: &[u8]) -> Option<Stamp> {
        let [Value::Int(transaction), Value::Int(serial), _] = row::decode(row).ok()?[..] else { return None };
        Some(Stamp { transaction: transaction.try_into().ok()?, serial: serial.try_into().ok()? })
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "write {} of transaction {}", self.serial, self.transaction)
    }
}

pub fn describe(row: Option<&Bytes>) -> String {
    row.map_or("no row".into(), |row| Stamp::of(row).map_or(format!("{row:?}"), |stamp| stamp.to_string()))
}

/// One thing that a client did, and was told had worked.
#[derive(Clone, Debug)]
pub enum Write {
    /// `before` is what the client was told stood there.
    Row {
        table: &'static str,
        key: Bytes,
        before: Option<Bytes>,
        after: Option<Bytes>,
    },
    Define {
        name: &'static str,
        table: Option<Arc<Table>>,
    },
}

#[derive(Clone, Default, PartialEq)]
pub struct State(BTreeMap<String, Contents>);

#[derive(Clone, PartialEq)]
struct Contents {
    table: Arc<Table>,
    rows: Arc<BTreeMap<Bytes, Bytes>>,
}

impl State {
    pub fn read(view: &dyn View) -> SqlResult<State> {
        let mut state = State::default();
        for table in view.tables()? {
            let (mut scan, mut rows) = (view.scan(table.id, &KeyRange::default())?, Vec::new());
            while let Some((key, row)) = scan.next()? {
                rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(row)));
            }
            state.0.insert(table.name.clone(), Contents { table, rows: Arc::new(rows.into_iter().collect()) });
        }
        Ok(state)
    }

    pub fn apply(&mut self, write: &Write) {
        match write {
            Write::Row { table, key, after, .. } => {
                let Some(contents) = self.0.get_mut(*table) else { return };
                match after {
                    Some(row) => Arc::make_mut(&mut contents.rows).insert(key.clone(), row.clone()),
                    None => Arc::make_mut(&mut contents.rows).remove(key),
                };
            }
            Write::Define { name, table } => {
                let old = self.0.remove(*name);
                let Some(table) = table.clone() else { return };
                let rows = old.filter(|old| old.table.id == table.id).map(|old| old.rows).unwrap_or_default();
                self.0.insert(name.to_string(), Contents { table, rows });
            }
        }
    }

    pub fn table(&self, name: &str) -> Option<&Arc<Table>> {
        self.0.get(name).map(|contents| &contents.table)
    }

    pub fn get(&self, table: &str, key: &[u8]) -> Option<&Bytes> {
        self.0.get(table)?.rows.get(key)
    }

    /// Each row, with its table and key.
    pub fn rows(&self) -> impl Iterator<Item = (&str, &Bytes, &Bytes)> {
        self.0.iter().flat_map(|(name, contents)| contents.rows.iter().map(move |(key, row)| (name.as_str(), key, row)))
    }

    /// The first place in which this is not `expected`, in words.
    pub fn difference(&self, expected: &State) -> Option<String> {
        if self == expected {
            return None;
        }
        let names: BTreeSet<_> = self.0.keys().chain(expected.0.keys()).collect();
        if let Some(name) = names.into_iter().find(|name| self.table(name) != expected.table(name)) {
            return Some(format!("table {name} is {:?} and not {:?}", self.table(name), expected.table(name)));
        }
        self.rows().chain(expected.rows()).find_map(|(table, key, _)| {
            let (found, due) = (self.get(table, key), expected.get(table, key));
            (found != due).then(|| format!("{table}[{key:x}] holds {} and not {}", describe(found), describe(due)))
        })
    }
}
