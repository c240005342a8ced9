//! The tables, which are the same for every seed.
//!
//! Each column type leads two of them: `with_NAME`, keyed by `id`, and `by_NAME`, keyed by that column. Both have
//! a few more columns of other types. In all tables `id` is unique.
//!
//! The rough schedule also has a view of each, and a few long tables, among which all the column types are dealt out.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::families::{FAMILIES, Family, family};

const OTHER_COLUMNS: usize = 4;
const LONG_TABLE_COUNT: usize = 7;

/// What a seed plays. The same number gives other rows and queries in each.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Schedule {
    /// Small tables that keep their shape
    Plain,
    /// Also the forms that once were wrong, migrations between queries, and tables of many batches
    Rough,
    /// Joins and subqueries by key, each run by row and as a report, and again from its kept plan after a migration
    Keyed,
    /// The same, with views, subqueries, unions, WITH, VALUES and LATERAL in FROM
    Nested,
    /// The same by random indexes, which come and go, and each query also without them
    Indexed,
    /// Queries that call the source's own functions, which are replaced between them
    Functions,
    /// Plain and nested queries, respelt and wrapped in parentheses, subqueries, WITH and pages
    Wrapped,
}

pub static COLUMNS: LazyLock<Vec<Column>> = LazyLock::new(|| {
    let of = |family: &'static Family| {
        family.columns.iter().map(move |(name, ty)| Column { name: format!("c_{name}"), ty, family })
    };
    FAMILIES.iter().flat_map(of).collect()
});

pub static TABLES: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let (mut dice, mut tables) = (StdRng::seed_from_u64(0), Vec::new());
    for (index, lead) in COLUMNS.iter().enumerate() {
        let own_key = if index % 3 == 0 { format!("{}, id", lead.name) } else { lead.name.clone() };
        let keys = [("with", "id".to_owned()), ("by", own_key)];
        for (prefix, key) in keys.into_iter().take(if lead.family.keyless { 1 } else { 2 }) {
            let weight = |column: &Column| f64::from(column.family.weight) / column.family.columns.len() as f64;
            let others = COLUMNS.choose_multiple_weighted(&mut dice, OTHER_COLUMNS, weight).expect("weights are valid");
            let columns = [lead].into_iter().chain(others.filter(|other| other.name != lead.name)).collect();
            tables.push(Table { name: lead.name.replacen('c', prefix, 1), key, columns });
        }
    }
    tables
});

pub static LONG_TABLES: LazyLock<Vec<Table>> = LazyLock::new(|| {
    let table = |index| Table {
        name: format!("long_{index}"),
        key: "id".to_owned(),
        columns: COLUMNS.iter().skip(index).step_by(LONG_TABLE_COUNT).collect(),
    };
    (0..LONG_TABLE_COUNT).map(table).collect()
});

pub struct Column {
    pub name: String,
    /// As it is declared, with its collation.
    pub ty: &'static str,
    pub family: &'static Family,
}

pub struct Table {
    pub name: String,
    key: String,
    /// Those after `id`.
    pub columns: Vec<&'static Column>,
}

impl Table {
    /// The columns of its primary key, as SQL lists them.
    pub fn key(&self) -> &str {
        &self.key
    }

    pub fn is_long(&self) -> bool {
        LONG_TABLES.iter().any(|long| long.name == self.name)
    }

    pub fn is_keyed_by_id(&self) -> bool {
        self.key == "id"
    }

    pub fn names_and_families(&self) -> impl Iterator<Item = (&str, &'static Family)> {
        [("id", family("int"))].into_iter().chain(self.columns.iter().map(|column| (&*column.name, column.family)))
    }

    pub fn column_list(&self) -> String {
        self.names_and_families().map(|(name, _)| name).collect::<Vec<_>>().join(", ")
    }

    pub fn view(&self) -> String {
        format!("view_{}", self.name)
    }

    pub fn view_definition(&self) -> String {
        format!("CREATE VIEW {} AS SELECT {} FROM {};\n", self.view(), self.column_list(), self.name)
    }

    pub fn definition(&self) -> String {
        let columns: String = self.columns.iter().map(|column| format!("{} {}, ", column.name, column.ty)).collect();
        format!("CREATE TABLE {} (id int NOT NULL, {columns}PRIMARY KEY ({}));\n", self.name, self.key)
    }
}

/// Statements that prepare an empty database on the source. Its machine needs the locale `en_US.UTF-8`.
pub fn schema(schedule: Schedule) -> String {
    let mut schema = include_str!("setup.sql").to_owned();
    schema.extend(TABLES.iter().map(Table::definition));
    if schedule != Schedule::Plain {
        schema.extend(LONG_TABLES.iter().map(Table::definition));
        schema.extend(TABLES.iter().chain(&*LONG_TABLES).map(Table::view_definition));
    }
    schema
}
