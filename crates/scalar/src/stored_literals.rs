//! What the binder makes of the literals in a view or a default, so that they can be stored with that meaning.

use freshet_context::Context;
use freshet_types::{OidKind, Type};
use freshet_value::typing::element_type;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use sqlparser::ast::ValueWithSpan;
use sqlparser::tokenizer::{Location, Span};

use super::expr::Expr;

/// A literal's number is kept as its column on this line, which no text has.
const NUMBERED_LINE: u64 = u64::MAX;

/// By a literal's number, each type that it was read in, and what it meant there.
#[derive(Default)]
pub struct StoredLiterals(Mutex<FxHashMap<u32, Vec<(Type, Expr)>>>);

impl StoredLiterals {
    /// Those of the view that is being made, if one is.
    pub fn of(context: &Context) -> Option<&StoredLiterals> {
        context.stored_literals.as_deref().map(|it| it.downcast_ref().expect("a context holds no other kind"))
    }

    /// Whether a literal of this type may mean something else to another session.
    pub fn may_vary(ty: Type) -> bool {
        ty == Type::Oid(OidKind::Class)
            || matches!(element_type(ty).unwrap_or(ty), Type::Date | Type::Timestamp | Type::TimestampTz)
    }

    pub fn number(literal: &mut ValueWithSpan, number: u32) {
        let place = Location::new(NUMBERED_LINE, number.into());
        literal.span = Span::new(place, place);
    }

    pub(super) fn number_of(literal: &ValueWithSpan) -> Option<u32> {
        (literal.span.start.line == NUMBERED_LINE).then_some(literal.span.start.column as u32)
    }

    pub(super) fn note(&self, number: u32, ty: Type, meaning: Expr) {
        self.0.lock().entry(number).or_default().push((ty, meaning));
    }

    /// `None` if it means the same to every session.
    pub fn take(&self, literal: &ValueWithSpan) -> Option<Vec<(Type, Expr)>> {
        let meanings = self.0.lock().remove(&StoredLiterals::number_of(literal)?)?;
        meanings.iter().any(|(ty, _)| StoredLiterals::may_vary(*ty)).then_some(meanings)
    }
}
