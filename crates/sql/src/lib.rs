//! The PostgreSQL wire protocol and SQL statements.
