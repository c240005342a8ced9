//! SQL's types with PostgreSQL's meaning: their text and binary forms, their order, casts and arithmetic.
//!
//! Nothing here knows of statements, tables or sessions. Where we cannot give PostgreSQL's answer we give an error,
//! never another answer.
//!
//! ```text
//! format       text and binary forms, and names      typing, cast   how two types meet, and convert
//! compare      the order of stored values            sort_key       bytes for the order of all others
//! arithmetic   the five operators                    generic        functions of many types, such as arrays'
//! numeric, interval, network, jsonb, array           locale         time zones and collations
//! ```

pub mod arithmetic;
pub mod array;
mod calendar;
pub mod cast;
pub mod compare;
pub mod composite;
pub mod error;
pub mod format;
pub mod generic;
pub mod interval;
pub mod jsonb;
pub mod known;
pub mod locale;
pub mod network;
pub mod numeric;
pub mod sort_key;
pub mod typing;
