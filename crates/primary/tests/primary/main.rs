//! The primary, driven through the interface that the SQL front uses.

mod admission;
mod bank;
mod crashes;
mod footprints;
mod harness;
mod last_holders;
mod limits;
mod old_statements;
mod recent_rows;
mod row_locks;
mod savepoints;
mod table_locks;
mod wal_rules;
