//! The SQL front over real sockets, on a real primary in this process.

mod connections;
mod copy;
mod durability;
mod extended;
mod node;
mod plans;
mod scripts;
mod snapshots;
mod table_waits;
mod transactions;
mod waiting;
mod wire;
