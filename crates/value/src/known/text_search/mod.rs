//! Full-text search: `tsvector`, `tsquery`, and the built-in configurations.
//!
//! ```text
//! parser      a text's tokens               query, reading   a tsquery, and the ways to write one
//! languages   stop words and stems          matching         whether, and where, a query holds
//! words       from tokens to lexemes        rank, cover      ts_rank and ts_rank_cd
//! vector      a tsvector                    headline         ts_headline
//! ```

mod cover;
mod headline;
mod headline_options;
mod languages;
mod matching;
mod parser;
mod query;
mod rank;
mod reading;
mod vector;
mod words;

pub use self::cover::cover_density;
pub use self::headline::headline;
pub use self::query::Query;
pub use self::rank::{DEFAULT_WEIGHTS, rank};
pub use self::vector::{Vector, each_lexeme};
pub use self::words::Configuration;
