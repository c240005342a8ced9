//! The PostgreSQL wire protocol and SQL statements.

pub mod format;
pub mod plan;
pub mod report;
pub mod scalar;
pub mod statement;
