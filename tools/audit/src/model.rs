//! What the tables must hold after each commit.

use std::collections::BTreeMap;
use std::ops::Range;

use md5::{Digest as _, Md5};

use crate::history::{Digest, Ticket};
use crate::statement::{MODULUS, Statement, Table};

pub struct Model {
    tables: BTreeMap<Table, Rows>,
    counter: Digest,
    order: Digest,
}

#[derive(Default)]
struct Rows {
    /// Each key's `v` and `pad`.
    rows: BTreeMap<i64, (i64, String)>,
    /// The cells of the columns that were added, which are the same in every row.
    added: String,
    /// Kept until the next change.
    digest: Option<Digest>,
}

impl Model {
    pub fn new(writers: usize) -> Model {
        let mut model = Model { tables: BTreeMap::new(), counter: Digest::default(), order: Digest::default() };
        Statement::setup(writers).for_each(|statement| _ = model.apply(&statement));
        model
    }

    pub fn draw(&mut self, ticket: Ticket) {
        let row = format!("{}|{}", ticket.number, ticket.transaction);
        self.counter = Digest::default();
        self.counter.add(&row);
        self.order.add(&row);
    }

    /// Returns how many rows the statement touched. Savepoints do nothing here: see [`surviving`].
    pub fn apply(&mut self, statement: &Statement) -> u64 {
        let mix = |old: i64, salt: i64| (old * 31 + salt) % MODULUS;
        match statement {
            Statement::Upsert { table, keys, salt } => {
                let rows = &mut self.change(*table).rows;
                for key in keys.clone() {
                    rows.entry(key)
                        .and_modify(|(v, _)| *v = mix(*v, *salt))
                        .or_insert_with(|| (*salt, pad(key + salt)));
                }
                return keys.clone().count() as u64;
            }
            Statement::Update { table, keys, salt } => {
                let rows = self.change(*table).rows.range_mut(keys.clone());
                return rows.fold(0, |count, (_, (v, _))| {
                    *v = mix(*v, *salt);
                    count + 1
                });
            }
            Statement::Derive { table, keys, source } => {
                let salt = self.tables[&Table::Shared].rows[source].0;
                return self.apply(&Statement::Update { table: *table, keys: keys.clone(), salt });
            }
            Statement::Lock { table, keys } => return self.change(*table).rows.range(keys.clone()).count() as u64,
            Statement::Delete { table, keys } | Statement::DeleteFound { table, keys } => {
                return self.change(*table).take(keys).len() as u64;
            }
            Statement::Move { table, keys, by } => {
                let table = self.change(*table);
                let moved = table.take(keys);
                let count = moved.len() as u64;
                table.rows.extend(moved.into_iter().map(|(key, row)| (key + by, row)));
                return count;
            }
            Statement::Create(table) | Statement::Drop(table) => *self.change(*table) = Rows::default(),
            Statement::Truncate(table) => self.change(*table).rows.clear(),
            Statement::AddColumn { table, default } => self.change(*table).added += &format!("|{default}"),
            Statement::RepeatableRead | Statement::Savepoint(_) | Statement::RollbackTo(_) | Statement::Release(_) => {}
        }
        0
    }

    pub fn digest(&mut self, table: Table) -> Digest {
        match table {
            Table::Counter => self.counter,
            Table::Order => self.order,
            _ => self.tables.entry(table).or_default().digest(),
        }
    }

    fn change(&mut self, table: Table) -> &mut Rows {
        let rows = self.tables.entry(table).or_default();
        rows.digest = None;
        rows
    }
}

impl Rows {
    fn take(&mut self, keys: &Range<i64>) -> Vec<(i64, (i64, String))> {
        self.rows.extract_if(keys.clone(), |_, _| true).collect()
    }

    fn digest(&mut self) -> Digest {
        *self.digest.get_or_insert_with(|| {
            let mut digest = Digest::default();
            self.rows.iter().for_each(|(key, (v, pad))| digest.add(&format!("{key}|{v}|{pad}{}", self.added)));
            digest
        })
    }
}

fn pad(number: i64) -> String {
    format!("{:032x}", u128::from_be_bytes(Md5::digest(number.to_string()).into())).repeat(3)
}

/// The statements of a transaction that no ROLLBACK TO has undone.
pub fn surviving(statements: &[(Statement, u64)]) -> Vec<&(Statement, u64)> {
    let (mut survivors, mut savepoints) = (Vec::new(), Vec::new());
    for answered in statements {
        match answered.0 {
            Statement::Savepoint(depth) => {
                savepoints.truncate(depth);
                savepoints.push(survivors.len());
            }
            Statement::RollbackTo(depth) => survivors.truncate(savepoints[depth]),
            _ => survivors.push(answered),
        }
    }
    survivors
}
