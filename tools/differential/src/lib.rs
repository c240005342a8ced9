//! Differential testing of the promise "right or refused": a PostgreSQL source and its replica are asked the same random
//! queries, and the replica must give the source's answer or an error. This is only a SQL client, and shares no code with
//! what it judges.
//!
//! ```text
//! families.toml ─→ tables ─→ writes ───→ run ─→ answers ─→ tally
//!                     └────→ generate ───┘
//! ```
//!
//! The rough [`Schedule`] adds `traps.toml`, `migrations` and long tables. The keyed one draws an application's
//! short queries, and asks each of both of the replica's executors. The indexed one does that with
//! random `indexes`, and also without them. Any schedule can be played under random `rights`.
//!
//! To have a new type or function tried, add it to `families.toml`. Apart from that, `every_type` asks a few
//! fixed questions of each type that the source has, and each [`Grid`] asks every combination of a few lists.
//!
//! Rows, and the names and types of columns, must be the source's. An error must be a refusal, or one that depends on the plan.

mod answers;
mod every_type;
mod families;
mod generate;
mod grids;
mod indexes;
mod migrations;
mod pair;
mod patterns;
mod rights;
mod run;
mod tables;
mod tally;
mod writes;

pub use every_type::{EVERY_TYPE_SCHEMA, Walk, walk_every_type};
pub use grids::Grid;
pub use run::{Options, QUERIES_PER_SEED, run};
pub use tables::{Schedule, schema};
pub use tally::Tally;
