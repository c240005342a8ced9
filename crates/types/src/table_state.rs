//! Whether a replica may answer for a table. Behind PostgreSQL each table has its own state, so that one
//! table's trouble leaves the others fresh. The state is part of the table's catalog row, and so it changes
//! in commit order.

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

impl TableState {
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
