//! Which collation an expression has, by the rules of the SQL standard as PostgreSQL applies them.
//!
//! An expression whose type has a collation takes it from its operands. One that a COLLATE clause names beats a
//! column's, and a column's beats the database's. Two columns may disagree for as long as nothing needs a collation.

use std::sync::Arc;

use freshet_types::settings::CollationDefinition;
use freshet_types::{Column, SqlError, SqlResult, SqlState, Type};

use crate::typing::{element_type, is_collatable};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Derivation {
    /// The database's, or none if the type has none.
    #[default]
    Default,
    /// The database's, of text that has been cast to `name`. A literal that meets this becomes a `name` too, and those have `C`.
    Name,
    Implicit(Arc<str>),
    Conflict(Arc<str>, Arc<str>),
    Explicit(Arc<str>),
}

impl Derivation {
    pub fn of_column(column: &Column) -> Derivation {
        column.collation.as_deref().map_or(Derivation::Default, Derivation::implicit)
    }

    pub fn implicit(name: &str) -> Derivation {
        if name == CollationDefinition::DEFAULT { Derivation::Default } else { Derivation::Implicit(name.into()) }
    }

    pub fn merge(&self, other: &Derivation) -> SqlResult<Derivation> {
        use Derivation::*;
        Ok(match (self, other) {
            (Explicit(first), Explicit(second)) if first != second => {
                let message = format!("collation mismatch between explicit collations \"{first}\" and \"{second}\"");
                return Err(SqlError::new(SqlState::COLLATION_MISMATCH, message));
            }
            (Implicit(first), Implicit(second)) if first != second => Conflict(first.clone(), second.clone()),
            (Name, _) => Default.merge(other)?,
            (_, Name) => self.clone(),
            (Explicit(_), _) | (Conflict(..), Default | Implicit(_) | Conflict(..)) | (_, Default) => self.clone(),
            _ => other.clone(),
        })
    }

    pub fn of_all<'a>(operands: impl IntoIterator<Item = &'a Derivation>) -> SqlResult<Derivation> {
        operands.into_iter().try_fold(Derivation::Default, |all, next| all.merge(next))
    }

    /// Of values that are given one type. Of `text` and `name` that is the first's. A literal has no type yet.
    pub fn common<'a>(values: impl IntoIterator<Item = (Option<Type>, &'a Derivation)>) -> SqlResult<Derivation> {
        let (mut all, mut first, mut has_literal) = (Derivation::Default, None, false);
        for (ty, derivation) in values {
            all = all.merge(derivation)?;
            has_literal |= ty.is_none();
            let is_text = ty.is_some_and(|ty| element_type(ty).unwrap_or(ty) == Type::Text);
            first = first.or((is_text || *derivation == Derivation::Name).then_some(derivation));
        }
        Ok(match (all, first) {
            (Derivation::Default, Some(Derivation::Name)) if has_literal => Derivation::implicit("C"),
            (Derivation::Default, Some(Derivation::Name)) => Derivation::Name,
            (all, _) => all,
        })
    }

    /// The same, of an expression that casts them to that type. An array that is cast to one of names has `C`, as a literal does.
    pub fn after_casts<'a>(values: impl IntoIterator<Item = (Option<Type>, &'a Derivation)>) -> SqlResult<Derivation> {
        let values = Vec::from_iter(values);
        let is_array_of_text = |&(ty, derivation): &(Option<Type>, &Derivation)| {
            ty.and_then(element_type).is_some_and(is_collatable) && *derivation == Derivation::Default
        };
        let literal = values.iter().any(is_array_of_text).then_some((None, &Derivation::Default));
        Derivation::common(values.into_iter().chain(literal))
    }

    /// As a column of a subquery has it, outside which a COLLATE clause has no special force.
    pub fn weakened(&self) -> Derivation {
        if let Derivation::Explicit(name) = self { Derivation::implicit(name) } else { self.clone() }
    }

    pub fn name(&self) -> SqlResult<&str> {
        match self {
            Derivation::Default | Derivation::Name => Ok(CollationDefinition::DEFAULT),
            Derivation::Implicit(name) | Derivation::Explicit(name) => Ok(name),
            Derivation::Conflict(first, second) => {
                let message = format!("could not determine which collation to use: \"{first}\" or \"{second}\"");
                Err(SqlError::new(SqlState::INDETERMINATE_COLLATION, message)
                    .with_hint("Use the COLLATE clause to set the collation explicitly."))
            }
        }
    }
}
