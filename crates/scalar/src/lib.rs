//! Scalar expressions with PostgreSQL's meaning: its types, casts, overflows and NULLs.
//!
//! A [`Binder`] resolves names and types once, and leaves an [`Expr`] in which every conversion is
//! spelled out. Evaluating that against a row looks nothing up. A call of one of the source's own
//! functions is run by [`routines`].
//!
//! Where we cannot give PostgreSQL's answer we give an error, never another answer. What is not
//! implemented is `0A000`.

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod bind;
mod constant;
mod expr;
mod functions;
mod output_names;
pub mod routines;
mod statistics;
mod stored_literals;
pub mod walk;

pub use bind::{
    Asked, Binder, Denial, LIMITED_DOMAINS, Purpose, Relation, RowShape, SetSource, Subquery, SubqueryUse,
    TableFunction, Typed, check_literal_of, check_overloads, comparison_type, elements_of, may_be_written,
    refuse_nondeterministic, row_fields, system_type, text_of_key,
};
pub use constant::constant;
pub use expr::{Expr, GenericCall, OwnedScope, Scope};
pub use freshet_context::labels::LiteralLabels;
use freshet_syntax::names;
pub use freshet_syntax::names::{
    IDENTIFIER_BYTES_MAX, identifier, is_bare_call, name_in_schema, refuse_negated_position, truncated, unparenthesized,
};
pub use freshet_syntax::types::type_of;
pub(crate) use functions::json_of_fields;
pub use functions::{
    BRIEF_SERIES, Function, PolymorphicCall, SetColumn, Threshold, Volatility, frame_distance, frame_place,
    percentiles_among, set_columns, with_regex_tree,
};
pub use output_names::{alias_name, output_name, output_name_given};
pub use statistics::{Moments, Statistic};
pub use stored_literals::StoredLiterals;
