//! The PostgreSQL wire protocol and SQL statements.

pub mod format;
pub mod report;
pub mod scalar;
pub mod statement;
