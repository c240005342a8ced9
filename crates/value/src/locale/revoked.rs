//! The built-in functions that the source has revoked from one role.
//!
//! They are part of a [`Locale`](super::Locale), so every binder has them, and a plan that was made
//! without one of them serves no role that has lost it.
//!
//! Our built-in functions do not match the source's overload by overload. So a call is denied, as on
//! the source, if the role has lost every function of its name, and refused if it may mean a lost one.
//! A role that has lost a function which runs without being named is refused altogether.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_types::overrides::{ClosedFunction, Invocation};
use freshet_types::{SqlError, SqlResult, SqlState};

/// The functions that PostgreSQL's grammar calls for syntax such as `trim(… FROM …)`, those whose calls our parser takes for
/// such syntax, and those that are rewritten before a statement is bound.
const BEHIND_SYNTAX: &str = "btrim extract like_escape ltrim overlaps overlay position rtrim similar_to_escape substring \
    system_user timezone ceil floor substr _pg_expandarray _pg_truetypid _pg_truetypmod pg_get_keywords \
    pg_options_to_table pg_partition_ancestors ts_token_type";

/// The default is a role that has lost nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Revoked(Option<Arc<[ClosedFunction]>>);

impl FromIterator<ClosedFunction> for Revoked {
    fn from_iter<I: IntoIterator<Item = ClosedFunction>>(lost: I) -> Revoked {
        let lost = Vec::from_iter(lost);
        Revoked((!lost.is_empty()).then(|| lost.into()))
    }
}

impl Revoked {
    /// Whether the role may call every built-in function.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Fails if a call of this name, with so many arguments, may mean a lost function.
    pub fn check_call(&self, name: &str, arguments: usize) -> SqlResult<()> {
        // In FROM, `unnest(a, b)` is a call for each array.
        let may_take = |count: usize| count == arguments || name == "unnest" && count == 1;
        let mut lost_overloads = BTreeSet::new();
        let mut outcome = Ok(());
        for lost in self.all().filter(|it| it.name == name) {
            let Invocation::Call { overloads, has_fixed_arity } = lost.invocation else { continue };
            lost_overloads.insert(&lost.types);
            if lost_overloads.len() == usize::from(overloads) {
                let message = format!("permission denied for function {name}");
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).certain());
            }
            if !has_fixed_arity || may_take(lost.types.len()) {
                outcome = Err(refusal(lost));
            }
        }
        outcome
    }

    /// Fails if a lost function can run without being named. PostgreSQL calls those in too many places to follow.
    pub fn check_all_are_named(&self) -> SqlResult<()> {
        let runs_unnamed = |lost: &&ClosedFunction| {
            !matches!(lost.invocation, Invocation::Call { .. }) || BEHIND_SYNTAX.split(' ').any(|it| it == lost.name)
        };
        let Some(ClosedFunction { name, .. }) = self.all().find(runs_unnamed) else { return Ok(()) };
        Err(SqlError::unsupported(format_args!("a role from which the source has revoked {name}"))
            .with_detail("That function can run without being named: behind an operator, a cast or other syntax.")
            .with_hint("Grant the role EXECUTE on it there."))
    }

    fn all(&self) -> impl Iterator<Item = &ClosedFunction> {
        self.0.as_deref().unwrap_or_default().iter()
    }
}

fn refusal(lost: &ClosedFunction) -> SqlError {
    SqlError::unsupported(format_args!("what may call {}, which the source has revoked from this role,", lost.name))
}
