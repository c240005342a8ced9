//! Whether a replica may answer for a table. Behind PostgreSQL each table has its own state, so that one
//! table's trouble leaves the others fresh. The state is part of the table's catalog row, and so it changes
//! in commit order.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{SqlError, SqlResult, SqlState};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableState {
    /// Its rows are the source's. Behind Freshet's own primary there is no other state.
    #[default]
    Streaming,
    /// The source has altered it, and the stream is passing the place where that happened.
    Altering,
    /// Its rows are being read from the source, or will be as soon as they can.
    Copying { reason: String },
    /// It cannot be followed until a person has applied the remedy. Then it returns by itself.
    SetAside { reason: String, remedy: String },
}

/// A column whose values replicas do not have, although they have the rest of its table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RefusedColumn {
    pub table: String,
    pub column: String,
    /// The column's type, or one within it, that cannot be read from the physical WAL.
    pub unreadable_type: String,
}

impl RefusedColumn {
    /// What a person can do to have it replicated.
    pub const REMEDY: &str = "start the decoder with --read pgoutput";
}

impl fmt::Display for RefusedColumn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let RefusedColumn { table, column, unreadable_type } = self;
        write!(
            f,
            "column {column} of {table} is not replicated, because --read wal cannot decode the type {unreadable_type}"
        )
    }
}

impl From<RefusedColumn> for SqlError {
    fn from(refused: RefusedColumn) -> SqlError {
        let hint = format!("Name the other columns, in place of * or the whole row, or {}.", RefusedColumn::REMEDY);
        SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, refused.to_string()).with_hint(hint)
    }
}

impl TableState {
    /// How the reason begins of a table for which a copy of all tables is waiting.
    pub const AMONG_ALL: &str = "all tables are being copied";

    /// The reason of a table that a replica has whole, and has yet to [count](crate::balance).
    pub const COUNTING: &str = "this replica is still counting its rows";

    /// Whether the error is that of a table in the state [`TableState::COUNTING`]. Its snapshot will do once that ends.
    pub fn is_counting(error: &SqlError) -> bool {
        error.state == SqlState::OBJECT_IN_USE && error.message.ends_with(TableState::COUNTING)
    }

    pub fn name(&self) -> &'static str {
        match self {
            TableState::Streaming => "streaming",
            TableState::Altering => "altering",
            TableState::Copying { .. } => "copying",
            TableState::SetAside { .. } => "set aside",
        }
    }

    pub fn reason(&self) -> Option<&str> {
        match self {
            TableState::Copying { reason } | TableState::SetAside { reason, .. } => Some(reason),
            TableState::Streaming | TableState::Altering => None,
        }
    }

    pub fn remedy(&self) -> Option<&str> {
        if let TableState::SetAside { remedy, .. } = self { Some(remedy) } else { None }
    }

    /// This state, unless the stream has the table whole and the replica still `lacks_rows` of its copy.
    #[inline]
    pub fn unless_late(&self, lacks_rows: impl FnOnce() -> SqlResult<bool>) -> SqlResult<TableState> {
        let late = || TableState::Copying { reason: "this replica is still storing its rows".into() };
        Ok(if *self == TableState::Streaming && lacks_rows()? { late() } else { self.clone() })
    }

    /// The error is `55006` if waiting will help, and `55000` if it will not.
    pub fn check_streaming(&self, table: &str) -> SqlResult<()> {
        let passing = |what| SqlError::new(SqlState::OBJECT_IN_USE, format!("table {table} is being {what}"));
        match self {
            TableState::Streaming => Ok(()),
            TableState::Altering => Err(passing("altered on the source".into()).with_hint("Try again shortly.")),
            TableState::Copying { reason } => Err(passing(format!("copied from the source, because {reason}"))
                .with_hint("Try again shortly. `freshet status` lists the tables that are being copied.")),
            TableState::SetAside { reason, remedy } => Err(SqlError::new(
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
                format!("table {table} is set aside, because {reason}"),
            )
            .with_hint(format!("To have it replicated, {remedy}."))),
        }
    }
}
