//! Full-text search: `tsvector`, `tsquery`, and the configurations `simple` and `english`.

mod query;
mod rank;
mod reading;
mod vector;
mod words;

pub use self::query::Query;
pub use self::rank::{DEFAULT_WEIGHTS, rank};
pub use self::vector::{Vector, each_lexeme};
pub use self::words::Configuration;
