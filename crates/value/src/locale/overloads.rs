//! The source's own functions and operators that have the name of a built-in one. A replica cannot run them, and must
//! not run the built-in one in their place. So a call is refused if one of them could take its arguments, whether or not
//! the source would prefer it.

use freshet_types::settings::Overload;
use freshet_types::{SqlError, SqlResult, Type};

use crate::cast::{Coercion, can_cast};
use crate::format::{type_of_oid, type_oid};

/// `"any"`, `anyelement`, `anynonarray`, `anycompatible` and `anycompatiblenonarray`.
const ANY: [u32; 5] = [2276, 2283, 2776, 5077, 5079];
const ANY_ARRAY: [u32; 2] = [2277, 5078];
const ANY_ENUM: u32 = 3500;
const FIRST_USER_OID: u32 = 16384;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Overloads(Vec<Overload>);

impl Overloads {
    pub fn new(overloads: Vec<Overload>) -> Overloads {
        Overloads(overloads)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` is an argument whose type is open.
    pub fn check(&self, name: &str, given: &[Option<Type>]) -> SqlResult<()> {
        if !self.0.iter().any(|overload| overload.name == name && could_take(overload, given)) {
            return Ok(());
        }
        Err(SqlError::unsupported(format_args!("{name}, which the source overloads for such arguments,")).with_hint(
            "A replica cannot run the source's functions and operators. To call a built-in function, put pg_catalog before its name.",
        ))
    }
}

fn could_take(Overload { arguments, required, is_variadic, .. }: &Overload, given: &[Option<Type>]) -> bool {
    let wanted = |index: usize| arguments.get(index).or(arguments.last().filter(|_| *is_variadic));
    given.len() >= usize::from(*required)
        && given.iter().enumerate().all(|(index, &ty)| wanted(index).is_some_and(|&oid| fits(ty, oid)))
}

fn fits(given: Option<Type>, wanted: u32) -> bool {
    match given {
        _ if ANY.contains(&wanted) => true,
        _ if ANY_ARRAY.contains(&wanted) => matches!(given, None | Some(Type::Array(_))),
        _ if wanted == ANY_ENUM => matches!(given, None | Some(Type::Enum(_))),
        None => wanted >= FIRST_USER_OID || type_of_oid(wanted).is_some(),
        Some(ty) => {
            type_oid(ty) == wanted || type_of_oid(wanted).is_some_and(|to| can_cast(ty, to, Coercion::Implicit))
        }
    }
}
