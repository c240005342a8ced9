//! Scalar expressions with PostgreSQL's meaning: its types, casts, overflows and NULLs.
//!
//! A [`Binder`] resolves names and types once, and leaves an [`Expr`] in which every conversion is
//! spelled out. Evaluating that against a row looks nothing up.
//!
//! Where we cannot give PostgreSQL's answer we give an error, never another answer. What is not
//! implemented is `0A000`.

mod bind;
mod constant;
mod expr;
mod functions;
mod labels;
mod names;
mod output_names;
mod stored_literals;
mod types;

pub use self::names::{
    IDENTIFIER_BYTES_MAX, identifier, is_bare_call, name_in_schema, refuse_negated_position, truncated, unparenthesized,
};
pub use bind::{
    Binder, Denial, LIMITED_DOMAINS, Purpose, Relation, SetSource, Subquery, SubqueryUse, TableFunction, Typed,
    check_literal_of, check_overloads, comparison_type, elements_of, refuse_nondeterministic, row_fields, system_type,
    text_of_key,
};
pub use constant::constant;
pub use expr::{Expr, GenericCall, OwnedScope, Scope};
pub(crate) use functions::json_of_fields;
pub use functions::{
    Function, PolymorphicCall, SetColumn, Volatility, frame_distance, frame_place, percentiles_among, set_columns,
};
pub use labels::LiteralLabels;
pub use output_names::{alias_name, output_name, output_name_given};
pub use stored_literals::StoredLiterals;
pub use types::type_of;
