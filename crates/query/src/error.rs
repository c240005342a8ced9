//! Errors cross DataFusion in both directions. Ours travel through it whole; its own are given the
//! nearest SQLSTATE. Names and types are checked before it sees a query, so a planning error of its
//! own means a valid query of a shape that it cannot run.

use std::any::Any;

use datafusion::arrow::error::ArrowError;
use datafusion::error::DataFusionError;
use freshet_sql::error::too_many_rows;
use freshet_types::{SqlError, SqlResult, SqlState};

pub trait Explained<T> {
    fn explained(self) -> SqlResult<T>;
}

impl<T> Explained<T> for Result<T, DataFusionError> {
    fn explained(self) -> SqlResult<T> {
        self.map_err(|error| explain(error.find_root()))
    }
}

pub fn external(error: impl Into<SqlError>) -> DataFusionError {
    DataFusionError::External(Box::new(error.into()))
}

pub fn explain(error: &DataFusionError) -> SqlError {
    match error {
        DataFusionError::External(cause) if let Some(ours) = cause.downcast_ref::<SqlError>() => ours.clone(),
        DataFusionError::ResourcesExhausted(cause) => out_of_memory().with_detail(cause.as_str()),
        DataFusionError::ArrowError(cause, _) if matches!(**cause, ArrowError::OffsetOverflowError(_)) => {
            out_of_memory()
        }
        DataFusionError::Execution(cause) if cause.contains("more than one row") => too_many_rows(),
        _ if error.message().contains("used disk space during the spilling") => {
            SqlError::new(SqlState::DISK_FULL, "reports have spilled to half of the disk's free space").with_hint(
                "Run fewer reports at once, free some of the data directory's disk, or raise --query-memory.",
            )
        }
        DataFusionError::IoError(cause) => {
            let full = cause.kind() == std::io::ErrorKind::StorageFull;
            let state = if full { SqlState::DISK_FULL } else { SqlState::IO_ERROR };
            SqlError::new(state, format!("could not spill the query to disk: {cause}"))
                .with_hint("Check the data directory's disk and its free space, or raise --query-memory.")
        }
        DataFusionError::NotImplemented(_) | DataFusionError::Plan(_) | DataFusionError::SchemaError(..) => {
            SqlError::unsupported("a query of this shape").with_detail(error.message())
        }
        _ => SqlError::new(SqlState::INTERNAL_ERROR, format!("the query failed: {}", error.message())),
    }
}

pub fn blames_data(error: &SqlError) -> bool {
    ["21", "22"].iter().any(|class| error.state.code().starts_with(class))
}

pub fn out_of_memory() -> SqlError {
    SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory for queries")
        .with_hint("Run fewer reports at once, or start the node with a larger --query-memory.")
}

pub fn panicked(panic: Box<dyn Any + Send>) -> SqlError {
    let cause = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    SqlError::new(SqlState::INTERNAL_ERROR, format!("the query failed: {}", cause.unwrap_or("it panicked")))
}
