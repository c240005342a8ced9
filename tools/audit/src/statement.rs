//! The tables, and the statements that writers send.
//!
//! Replaying transactions one at a time must give what running them together gave. So a writer has a
//! table of its own for everything that depends on which rows exist, and shares only rows that always
//! do, whose locks put their writers in commit order. An update mixes a salt into the old value: one
//! that is lost, repeated or out of order shows in every later value.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Values are kept below this prime.
pub const MODULUS: i64 = 1_000_000_007;
/// The rows of [`Table::Shared`] that any writer may update. Each writer has one more after these.
pub const HOT_ROWS: i64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    /// One row: the last ticket drawn.
    Counter,
    /// A row for each ticket. It has no key, so that a commit applied twice would be there twice.
    Order,
    Shared,
    Own(usize),
}

impl Table {
    pub fn all(writers: usize) -> Vec<Table> {
        [Table::Counter, Table::Order, Table::Shared].into_iter().chain((0..writers).map(Table::Own)).collect()
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Table::Counter => write!(f, "audit_counter"),
            Table::Order => write!(f, "audit_order"),
            Table::Shared => write!(f, "audit_shared"),
            Table::Own(writer) => write!(f, "audit_writer_{writer}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Statement {
    Upsert {
        table: Table,
        keys: Range<i64>,
        salt: i64,
    },
    Update {
        table: Table,
        keys: Range<i64>,
        salt: i64,
    },
    Delete {
        table: Table,
        keys: Range<i64>,
    },
    /// Changes primary keys, to ones that are free.
    Move {
        table: Table,
        keys: Range<i64>,
        by: i64,
    },
    /// Comes first in its transaction.
    RepeatableRead,
    Lock {
        table: Table,
        keys: Range<i64>,
    },
    /// An update whose salt is a subquery's: the value of the shared row `source`. That must not change before the commit,
    /// so the transaction locks it first.
    Derive {
        table: Table,
        keys: Range<i64>,
        source: i64,
    },
    /// A delete that finds its keys by a subquery.
    DeleteFound {
        table: Table,
        keys: Range<i64>,
    },
    Create(Table),
    Drop(Table),
    Truncate(Table),
    AddColumn {
        table: Table,
        default: i64,
    },
    /// A savepoint is named after how many lie outside it.
    Savepoint(usize),
    RollbackTo(usize),
    Release(usize),
}

impl Statement {
    /// Makes the tables that have keys.
    pub fn setup(writers: usize) -> impl Iterator<Item = Statement> {
        let fill = Statement::Upsert { table: Table::Shared, keys: 0..HOT_ROWS + writers as i64, salt: 0 };
        (0..writers).map(Table::Own).chain([Table::Shared]).map(Statement::Create).chain([fill])
    }

    pub fn is_ddl(&self) -> bool {
        matches!(self, Statement::Create(_) | Statement::Drop(_) | Statement::Truncate(_) | Statement::AddColumn { .. })
    }

    /// The text, and its parameters.
    pub fn sql(&self) -> (String, Vec<i64>) {
        const IN_RANGE: &str = "WHERE k >= $1 AND k < $2";
        let text = match self {
            Statement::Upsert { table, .. } => format!(
                "INSERT INTO {table} (k, v, pad) \
                 SELECT g, $3, repeat(md5((g + $3)::text), 3) FROM generate_series($1::bigint, $2::bigint - 1) g \
                 ON CONFLICT (k) DO UPDATE SET v = ({table}.v * 31 + excluded.v) % {MODULUS}"
            ),
            Statement::Update { table, .. } => format!("UPDATE {table} SET v = (v * 31 + $3) % {MODULUS} {IN_RANGE}"),
            Statement::Delete { table, .. } => format!("DELETE FROM {table} {IN_RANGE}"),
            Statement::Move { table, .. } => format!("UPDATE {table} SET k = k + $3 {IN_RANGE}"),
            Statement::RepeatableRead => "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ".into(),
            Statement::Lock { table, .. } => format!("SELECT k FROM {table} {IN_RANGE} FOR UPDATE"),
            Statement::Derive { table, .. } => format!(
                "UPDATE {table} SET v = (v * 31 + (SELECT s.v FROM {} s WHERE s.k = $3)) % {MODULUS} {IN_RANGE}",
                Table::Shared
            ),
            Statement::DeleteFound { table, .. } => {
                format!("DELETE FROM {table} WHERE k IN (SELECT k FROM {table} {IN_RANGE})")
            }
            Statement::Create(table) => format!("CREATE TABLE {table} (k bigint PRIMARY KEY, v bigint, pad text)"),
            Statement::Drop(table) => format!("DROP TABLE {table}"),
            Statement::Truncate(table) => format!("TRUNCATE {table}"),
            Statement::AddColumn { table, default } => {
                format!("ALTER TABLE {table} ADD COLUMN c{default} bigint DEFAULT {default}")
            }
            Statement::Savepoint(depth) => format!("SAVEPOINT s{depth}"),
            Statement::RollbackTo(depth) => format!("ROLLBACK TO s{depth}"),
            Statement::Release(depth) => format!("RELEASE s{depth}"),
        };
        let parameters = match self {
            Statement::Upsert { keys, salt: third, .. }
            | Statement::Update { keys, salt: third, .. }
            | Statement::Derive { keys, source: third, .. }
            | Statement::Move { keys, by: third, .. } => vec![keys.start, keys.end, *third],
            Statement::Delete { keys, .. } | Statement::DeleteFound { keys, .. } | Statement::Lock { keys, .. } => {
                vec![keys.start, keys.end]
            }
            _ => Vec::new(),
        };
        (text, parameters)
    }
}
