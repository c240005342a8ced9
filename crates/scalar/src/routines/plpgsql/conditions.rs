//! The names of errors, and which errors a handler may catch.

use freshet_context::Context;
use freshet_types::{ErrorCause, SqlError, SqlResult, SqlState};

use crate::routines::certainty::is_passed_on;

/// The conditions that a function which only reads is likely to meet or to raise, each behind its code.
const NAMES: &str = "02000 no_data 0A000 feature_not_supported 20000 case_not_found 21000 cardinality_violation \
    22000 data_exception 22001 string_data_right_truncation 22003 numeric_value_out_of_range 22004 null_value_not_allowed \
    22007 invalid_datetime_format 22008 datetime_field_overflow 22009 invalid_time_zone_displacement_value \
    22011 substring_error 22012 division_by_zero 22015 interval_field_overflow 22018 invalid_character_value_for_cast \
    2201B invalid_regular_expression 2201E invalid_argument_for_logarithm 2201F invalid_argument_for_power_function \
    22021 character_not_in_repertoire 22023 invalid_parameter_value 22025 invalid_escape_sequence \
    2202E array_subscript_error 22032 invalid_json_text 22P02 invalid_text_representation 22P05 untranslatable_character \
    23000 integrity_constraint_violation 23001 restrict_violation 23502 not_null_violation 23503 foreign_key_violation \
    23505 unique_violation 23514 check_violation 23P01 exclusion_violation 25006 read_only_sql_transaction \
    28000 invalid_authorization_specification 28P01 invalid_password 3F000 invalid_schema_name \
    40001 serialization_failure 40P01 deadlock_detected 42501 insufficient_privilege 42601 syntax_error \
    42602 invalid_name 42701 duplicate_column 42703 undefined_column 42704 undefined_object 42710 duplicate_object \
    42804 datatype_mismatch 42846 cannot_coerce 42883 undefined_function 42P01 undefined_table 42P02 undefined_parameter \
    42P06 duplicate_schema 42P07 duplicate_table 54000 program_limit_exceeded 55000 object_not_in_prerequisite_state \
    55P03 lock_not_available 57014 query_canceled P0000 plpgsql_error P0001 raise_exception P0002 no_data_found \
    P0003 too_many_rows P0004 assert_failure XX000 internal_error";

/// The beginnings of the messages that are known to be PostgreSQL's, word for word.
const SAME_WORDS: [&str; 16] = [
    "bigint out of range",
    "case not found",
    "date/time field value out of range: ",
    "division by zero",
    "integer out of range",
    "invalid input syntax for type ",
    "more than one row returned by a subquery",
    "null value cannot be assigned to variable ",
    "numeric field overflow",
    "permission denied for ",
    "query returned more than one row",
    "query returned no rows",
    "smallint out of range",
    "unrecognized configuration parameter ",
    "value \"",
    "value too long for type ",
];

/// Whether the source's message for this error is the same.
pub fn has_sources_words(error: &SqlError) -> bool {
    error.cause == ErrorCause::Raised || SAME_WORDS.iter().any(|words| error.message.starts_with(words))
}

/// The code of a condition that is given by its name or its code.
pub fn named(name: &str) -> SqlResult<SqlState> {
    let words = Vec::from_iter(NAMES.split_whitespace());
    let is_code = name.bytes().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase());
    let code = words.chunks(2).find(|pair| pair[1] == name).map(|pair| pair[0]).or(is_code.then_some(name));
    code.and_then(SqlState::of_code).ok_or_else(|| SqlError::unsupported(format_args!("the condition {name}")))
}

/// What becomes of an error that has a handler but may not be caught. It must not pass for the source's own.
pub fn uncaught(error: SqlError, context: &Context) -> SqlError {
    if is_passed_on(&error, context) {
        return error;
    }
    let refusal = SqlError::unsupported("catching an error that the source might not have had")
        .with_detail(error.message.clone());
    match &error.hint {
        Some(hint) => refusal.with_hint(hint.to_string()),
        None => refusal,
    }
}

/// Whether the source would have had this error too. To catch any other would give another answer than the source's.
pub fn may_be_caught(error: &SqlError, context: &Context) -> bool {
    // A login trigger runs as on a standby, and any other function as on the source.
    error.is_the_sources() || error.state == SqlState::READ_ONLY_SQL_TRANSACTION && context.session.user.is_logging_in
}

/// Whether a handler for `condition` takes an error with this code. A code that ends in `000` stands for its class.
pub fn matches(condition: Option<SqlState>, state: SqlState) -> bool {
    match condition {
        None => state != SqlState::ASSERT_FAILURE && state != SqlState::QUERY_CANCELED,
        Some(wanted) => state.code().starts_with(wanted.code().strip_suffix("000").unwrap_or(wanted.code())),
    }
}

/// Whether `plpgsql.extra_errors` makes an error of the check with this name.
pub fn is_extra_error(check: &str, context: &Context) -> bool {
    let mut listed = context.setting("plpgsql.extra_errors").into_iter().flat_map(|list| list.split(','));
    listed.any(|it| [check, "all"].iter().any(|name| it.trim().trim_matches('"').eq_ignore_ascii_case(name)))
}
