//! The built-in functions that the source has revoked from one role.
//!
//! They are part of a [`Locale`](super::Locale), so every binder has them, and a plan that was made
//! without one of them serves no role that has lost it.
//!
//! Our built-in functions do not match the source's overload by overload. So a call is denied, as on
//! the source, if the role has lost every function of its name, and refused if it may mean a lost one.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_types::overrides::{ClosedFunction, Invocation};
use freshet_types::{SqlError, SqlResult, SqlState, Type};

use crate::cast::{Coercion, can_cast};
use crate::format::{type_of_oid, type_oid};
use crate::typing::unbounded;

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
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message));
            }
            if !has_fixed_arity || may_take(lost.types.len()) {
                outcome = Err(refusal(lost));
            }
        }
        outcome
    }

    /// Fails if a lost function may stand behind the operator. `None` is an operand whose type is open.
    pub fn check_operator(&self, symbol: &str, operands: &[Option<Type>]) -> SqlResult<()> {
        self.refuse_any(|lost| {
            matches!(&lost.invocation, Invocation::Operator(it) if it == symbol)
                && lost.types.len() == operands.len()
                && operands.iter().zip(&lost.types).all(|(given, &wanted)| given.is_none_or(|it| fits(it, wanted)))
        })
    }

    /// Fails if a lost function stands behind the cast.
    pub fn check_cast(&self, from: Type, to: Type) -> SqlResult<()> {
        if let (Type::Array(from), Type::Array(to)) = (from, to) {
            return self.check_cast(*from, *to);
        }
        if from == to {
            return Ok(());
        }
        if to != unbounded(to) {
            self.check_fitting(to)?;
        }
        self.refuse_any(|lost| lost.invocation == Invocation::Cast && lost.types == [from, to].map(type_oid))
    }

    /// Fails if a lost function gives values of this type their length or their precision.
    pub fn check_fitting(&self, ty: Type) -> SqlResult<()> {
        self.refuse_any(|lost| lost.invocation == Invocation::Cast && lost.types == [type_oid(ty); 2])
    }

    fn refuse_any(&self, may_be_meant: impl Fn(&&ClosedFunction) -> bool) -> SqlResult<()> {
        self.all().find(may_be_meant).map_or(Ok(()), |lost| Err(refusal(lost)))
    }

    fn all(&self) -> impl Iterator<Item = &ClosedFunction> {
        self.0.as_deref().unwrap_or_default().iter()
    }
}

fn fits(given: Type, wanted: u32) -> bool {
    wanted == ClosedFunction::ANY_TYPE
        || wanted == type_oid(given)
        || type_of_oid(wanted).is_some_and(|to| can_cast(given, to, Coercion::Implicit))
}

fn refusal(lost: &ClosedFunction) -> SqlError {
    SqlError::unsupported(format_args!("what may call {}, which the source has revoked from this role,", lost.name))
}
