//! The part of PL/pgSQL that only reads. See PostgreSQL's `pl_gram.y` and `pl_exec.c`.
//!
//! ```text
//! text ─tokens, parser→ tree ─run→ the call's output
//! ```
//!
//! As in PostgreSQL, each expression is a query whose parameters are variables, and is planned when it
//! is first reached. So a statement that writes, or that we lack, fails only a call that reaches it.

mod conditions;
mod data;
mod declarations;
mod elements;
mod needs;
mod parser;
mod run;
mod scopes;
mod tokens;
mod tree;

pub use self::parser::parse;
pub use self::run::run;
