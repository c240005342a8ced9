//! Keeps errors from quoting what a policy, a view or a `SECURITY DEFINER` function hides.
//!
//! A replica fails for some values that the source reads, and computes some rows that the source
//! skips. So where a statement has used another's rights, an error of its data keeps only its code.

use freshet_types::{ErrorCause, SqlError, SqlState};

use crate::Context;

/// The classes of the errors whose messages may be made from a row.
const QUOTING_CLASSES: [&str; 5] = ["0A", "22", "3F", "42", "XX"];
/// The codes among those whose messages never are.
const WITHOUT_VALUES: [&str; 4] = ["22001", "22004", "22012", "42501"];

/// Whether anything may be hidden from the current user.
pub fn is_restricted(context: &Context) -> bool {
    let user = &context.session.user;
    let is_superuser = |login: bool| user.assumed_role.as_ref().map_or(login, |role| role.is_superuser);
    user.tables.is_some() || user.role.as_ref().is_some_and(|login| !is_superuser(login.is_superuser()))
}

/// The error without any value that it may quote.
pub fn without_values(error: SqlError) -> SqlError {
    let code = error.state.code();
    // These name only a setting. They are how an application learns that no tenant has been set, or why it cannot log in.
    let is_of_setting = error.message.starts_with("unrecognized configuration parameter")
        || error.message.ends_with("from the source's configuration is not supported")
        || error.message.starts_with("a login trigger that goes on");
    let may_quote = QUOTING_CLASSES.contains(&&code[..2]) && !WITHOUT_VALUES.contains(&code) && !is_of_setting;
    if error.cause == ErrorCause::Raised || !may_quote {
        return error;
    }
    let state = if error.cause == ErrorCause::InDoubt { SqlState::FEATURE_NOT_SUPPORTED } else { error.state };
    let message = match state {
        SqlState::FEATURE_NOT_SUPPORTED => "something that the query computes is not supported",
        _ => "the query failed for one of the values that it computes",
    };
    SqlError { cause: error.cause, ..SqlError::new(state, message) }
        .with_detail(
            "The cause is withheld, since it may quote what a policy, a view or a function hides from this role.",
        )
        .with_hint("A superuser's session is told the cause.")
}
