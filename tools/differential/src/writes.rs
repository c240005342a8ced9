//! A seed's values, and the writes that put them in the tables. There are few values, so that they meet.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use tokio_postgres::Client;

use crate::families::{FAMILIES, Family};
use crate::patterns::{expand, pick};
use crate::tables::{COLUMNS, Column, TABLES, Table};

const VALUES_PER_FAMILY: usize = 12;
const IDS: u32 = 14;
/// A report reads 4,096 rows at a time.
const LONG_ROWS: u32 = 13_000;
const RUN_LENGTHS: [u32; 6] = [300, 1_000, 3_000, 4_096, 5_000, 9_000];

/// Quoted literals, by the type that accepts them and their family.
pub struct Values(BTreeMap<(&'static str, &'static str), Vec<String>>);

impl Values {
    pub async fn draw(source: &Client, dice: &mut StdRng) -> Result<Values> {
        let mut values = BTreeMap::new();
        for family in FAMILIES.iter() {
            let drawn: Vec<_> =
                (0..VALUES_PER_FAMILY).map(|_| expand(pick::<String>(&family.values, dice), dice)).collect();
            let columns = COLUMNS.iter().filter(|column| column.family == family);
            for ty in columns.map(|column| column.ty).chain([&*family.ty]) {
                let rows = source.query("SELECT quote_literal(accepted($1, $2))", &[&drawn, &ty]).await?;
                // A backslash would need the E that `quote_literal` adds. Without it, it stands for itself.
                let plain =
                    |quoted: &str| quoted.strip_prefix('E').map_or(quoted.into(), |it| it.replace("\\\\", "\\"));
                values.insert((ty, &*family.name), rows.iter().map(|row| plain(row.get(0))).collect());
            }
        }
        Ok(Values(values))
    }

    pub fn literal(&self, family: &'static Family, dice: &mut StdRng) -> &str {
        pick::<String>(&self.0[&(&*family.ty, &*family.name)], dice)
    }

    /// Empties every table, and fills most of them again, or all of them if `is_full`.
    pub fn refill(&self, is_full: bool, dice: &mut StdRng) -> String {
        let mut statements = String::new();
        for table in TABLES.iter() {
            statements += &format!("DELETE FROM {};\n", table.name);
            for id in 0..if is_full { IDS } else { dice.random_range(0..=2 * IDS).min(IDS) } {
                statements += &self.insert(table, id, dice);
            }
        }
        statements
    }

    /// Fills a long table anew. Each column keeps a value for a run of rows, so that a whole batch may have only one.
    pub fn refill_in_runs(&self, table: &Table, dice: &mut StdRng) -> String {
        let column = |index: usize| {
            let length = *pick(&RUN_LENGTHS, dice);
            let run = |run| format!("WHEN {run} THEN {} ", self.cell(table, index, dice).expect("it is no key"));
            format!("CASE id / {length} % 5 {}END::{}", (0..5).map(run).collect::<String>(), table.columns[index].ty)
        };
        let (name, columns) = (&table.name, table.column_list());
        let values = (0..table.columns.len()).map(column).collect::<Vec<_>>().join(", ");
        format!(
            "TRUNCATE {name}; INSERT INTO {name} ({columns}) SELECT id, {values} FROM generate_series(0, {LONG_ROWS}) id;\n"
        )
    }

    /// A few changes to every table, of keys too.
    pub fn changes(&self, dice: &mut StdRng) -> String {
        TABLES.iter().flat_map(|table| [table; 3]).map(|table| self.change(table, dice)).collect()
    }

    pub fn change(&self, table: &Table, dice: &mut StdRng) -> String {
        let (name, id) = (&table.name, dice.random_range(0..IDS));
        let index = dice.random_range(0..table.columns.len());
        let column = &table.columns[index].name;
        let delete = format!("DELETE FROM {name} WHERE id = {id};\n");
        match (dice.random_range(0..5), self.cell(table, index, dice)) {
            (0, _) | (_, None) => delete,
            (1 | 2, _) => delete + &self.insert(table, id, dice),
            (_, Some(value)) if index == 0 && !table.is_keyed_by_id() => format!(
                "UPDATE {name} SET {column} = {value} WHERE id = {id}
                 AND NOT EXISTS (SELECT FROM {name} WHERE {column} = {value} AND id <> {id});\n"
            ),
            (_, Some(value)) => format!("UPDATE {name} SET {column} = {value} WHERE id = {id};\n"),
        }
    }

    fn insert(&self, table: &Table, id: u32, dice: &mut StdRng) -> String {
        let cells: Option<Vec<_>> = (0..table.columns.len()).map(|index| self.cell(table, index, dice)).collect();
        let insert = |cells: Vec<String>| {
            let (name, columns) = (&table.name, table.column_list());
            format!("INSERT INTO {name} ({columns}) VALUES ({id}, {}) ON CONFLICT DO NOTHING;\n", cells.join(", "))
        };
        cells.map(insert).unwrap_or_default()
    }

    /// `None` for a key that accepts none of the values.
    pub fn cell(&self, table: &Table, index: usize, dice: &mut StdRng) -> Option<String> {
        let Column { ty, family, .. } = table.columns[index];
        let (values, is_key) = (&self.0[&(*ty, &*family.name)], index == 0 && !table.is_keyed_by_id());
        match values.is_empty() {
            true if is_key => None,
            false if is_key || dice.random_bool(0.85) => Some(format!("{}::{ty}", pick(values, dice))),
            _ => Some("NULL".to_owned()),
        }
    }
}
