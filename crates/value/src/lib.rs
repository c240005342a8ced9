//! SQL's types with PostgreSQL's meaning: their text and binary forms, their order, casts and arithmetic.
//!
//! Nothing here knows of statements, tables or sessions. Where we cannot give PostgreSQL's answer we give an error,
//! never another answer.

pub mod arithmetic;
mod calendar;
pub mod cast;
pub mod compare;
pub mod error;
pub mod format;
pub mod interval;
pub mod locale;
pub mod numeric;
pub mod typing;
