//! SQL/JSON paths, such as `$.items[*] ? (@.price > $least).name`. See PostgreSQL's `jsonpath_exec.c`.
//!
//! We lack `like_regex`, `.**`, and the methods that convert values. A path that has one is refused.

mod evaluate;
mod parse;

pub use self::evaluate::Outcome;
pub use self::parse::Path;
