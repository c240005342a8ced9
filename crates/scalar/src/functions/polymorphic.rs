//! Functions that a list of fixed types cannot describe: those of arrays, of any number of arguments, of NULLs, or of
//! a collation. Each call is told the types of its arguments.
//!
//! A name with a space in it cannot be called from SQL. It is a part of an aggregate or of a set-returning function.

use std::cmp::Reverse;
use std::fmt;

use freshet_context::Context;
use freshet_types::{SqlResult, Type, Value};
use freshet_value::cast::{Coercion, can_cast};
use freshet_value::error::mistyped;
use freshet_value::format::type_oid;
use freshet_value::known::built_in;
use freshet_value::typing::{array_type, common, element_type, unbounded};

use super::{Arguments, Body, encoded};

/// What an argument or a result may be.
#[derive(Clone, Copy)]
pub(super) enum Slot {
    Is(Type),
    ArrayOf(Type),
    /// A [built-in opaque type](freshet_value::known), by its oid.
    Opaque(u32),
    /// In one call, these two have the same type of element.
    Array,
    Element,
    Any,
}

pub(super) const TEXT: Slot = Slot::Is(Type::Text);
pub(super) const TEXTS: Slot = Slot::ArrayOf(Type::Text);
pub(super) const INT: Slot = Slot::Is(Type::Int4);
pub(super) const BOOL: Slot = Slot::Is(Type::Bool);

/// What a function asks of its collation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CollationUse {
    Nothing,
    Equality,
    Order,
    /// Case and classes, or a search within text.
    Characters,
}

pub struct Polymorphic {
    pub name: &'static str,
    pub collation_use: CollationUse,
    /// Whether it must not be computed while its statement is planned.
    pub is_volatile: bool,
    slots: &'static [Slot],
    /// The arguments after this many may be left out.
    required: usize,
    /// The last slot takes any number of arguments.
    is_variadic: bool,
    takes_nulls: bool,
    returns: Slot,
    body: Body,
}

pub(super) const fn function(name: &'static str, slots: &'static [Slot], returns: Slot, body: Body) -> Polymorphic {
    let (collation_use, required) = (CollationUse::Nothing, slots.len());
    Polymorphic {
        name,
        collation_use,
        slots,
        required,
        is_volatile: false,
        is_variadic: false,
        takes_nulls: false,
        returns,
        body,
    }
}

impl Polymorphic {
    pub(super) const fn optional(self, count: usize) -> Polymorphic {
        Polymorphic { required: self.slots.len() - count, ..self }
    }

    pub(super) const fn volatile(self) -> Polymorphic {
        Polymorphic { is_volatile: true, ..self }
    }

    pub(super) const fn variadic(self) -> Polymorphic {
        Polymorphic { is_variadic: true, ..self }
    }

    /// Otherwise a NULL argument makes a NULL result.
    pub(super) const fn taking_nulls(self) -> Polymorphic {
        Polymorphic { takes_nulls: true, ..self }
    }

    pub(super) const fn using(self, collation_use: CollationUse) -> Polymorphic {
        Polymorphic { collation_use, ..self }
    }

    /// With the number of arguments that need no conversion.
    fn call_for(&'static self, given: &[Option<Type>]) -> Option<(usize, PolymorphicCall)> {
        if given.len() < self.required || given.len() > self.slots.len() && !self.is_variadic {
            return None;
        }
        let slots = || (0..given.len()).map(|index| (self.slots[index.min(self.slots.len() - 1)], given[index]));
        let mut element = None;
        for pair in slots() {
            let next = match pair {
                (Slot::Array, Some(ty)) => element_type(ty)?,
                (Slot::Element, Some(ty)) => unbounded(ty),
                _ => continue,
            };
            element = Some(common(element.unwrap_or(next), next)?);
        }
        // A literal beside a bytea or a jsonb is one of those, and not an array of them.
        if self.name == "||" && element.is_some() && !given.iter().any(|ty| matches!(ty, Some(Type::Array(_)))) {
            return None;
        }
        // Where a name has other meanings too, literals alone are not taken for ranges or the like.
        let is_shared = !self.name.contains(char::is_alphabetic) || ["lower", "upper", "length"].contains(&self.name);
        let is_known = |ty: &Option<Type>| matches!(ty, Some(Type::Opaque(_) | Type::Jsonb));
        if is_shared && self.slots.iter().any(|slot| matches!(slot, Slot::Opaque(_))) && !given.iter().any(is_known) {
            return None;
        }
        let element = element.unwrap_or(Type::Text);
        let type_of = |slot, given: Option<Type>| match slot {
            Slot::Is(ty) => Some(ty),
            Slot::ArrayOf(ty) => Some(Type::array_of(ty)),
            Slot::Opaque(oid) => given.filter(|&ty| type_oid(ty) == oid).or_else(|| Some(built_in(oid))),
            Slot::Array => array_type(element).ok(),
            Slot::Element => array_type(element).ok().map(|_| element),
            Slot::Any => Some(given.unwrap_or(Type::Text)),
        };
        let fitting = |(slot, given): (Slot, Option<Type>)| {
            type_of(slot, given).filter(|&ty| given.is_none_or(|it| it == ty || can_cast(it, ty, Coercion::Implicit)))
        };
        let types: Vec<_> = slots().map(fitting).collect::<Option<_>>()?;
        let exact = given.iter().zip(&types).filter(|(given, ty)| given.map(unbounded) == Some(**ty)).count();
        Some((exact, PolymorphicCall { function: self, types, returns: type_of(self.returns, None)?, collation: None }))
    }
}

impl fmt::Debug for Polymorphic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

#[derive(Clone, Debug)]
pub struct PolymorphicCall {
    pub function: &'static Polymorphic,
    /// Of its arguments.
    pub types: Vec<Type>,
    pub returns: Type,
    /// The number of its collation, unless bytes and ASCII will do.
    pub collation: Option<usize>,
}

impl PolymorphicCall {
    /// Takes the function with the most exact matches, and of those the first.
    pub(super) fn choose(
        candidates: impl Iterator<Item = &'static Polymorphic>,
        given: &[Option<Type>],
    ) -> Option<PolymorphicCall> {
        let calls = candidates.filter_map(|function| function.call_for(given));
        calls.min_by_key(|(exact, _)| Reverse(*exact)).map(|(_, call)| call)
    }

    pub fn apply(&self, values: &[Value], context: &Context) -> SqlResult<Value> {
        if !self.function.takes_nulls && values.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let numbered = |number| context.locale.collations.numbered(number).ok_or_else(mistyped);
        let collated = self.collation.map(numbered).transpose()?;
        encoded::call(
            self.function.body,
            Arguments {
                name: self.function.name,
                values,
                types: &self.types,
                returns: self.returns,
                collated,
                context,
            },
        )
    }
}
