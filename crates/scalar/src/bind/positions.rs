//! Positions in the log. The table of functions has no opaque types, so there they are text, and are given their type here.
//! Unlike in PostgreSQL, text is taken wherever a position is wanted, since `freshet_nodes` shows positions so.

use freshet_types::{SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::known::position::PG_LSN;
use freshet_value::known::{Known, built_in};
use freshet_value::typing::is_string;

use super::{Binder, Typed};
use crate::Expr;

pub(super) fn is_position(value: &Typed) -> bool {
    value.ty.and_then(Known::of) == Some(Known::Position)
}

impl Binder<'_> {
    /// How many bytes `left` is past `right`.
    pub(super) fn distance(&mut self, left: Typed, right: Typed) -> SqlResult<Typed> {
        self.call("pg_wal_lsn_diff", vec![left, right])
    }

    /// A string, or a value of an open type, as a position. Any other value is left as it is.
    pub(super) fn as_position(&mut self, value: Typed) -> SqlResult<Typed> {
        if !value.ty.is_none_or(is_string) {
            return Ok(value);
        }
        // A statement's positions are described as text, so clients send them so too.
        let value = match value.expr {
            Expr::Parameter(_) => self.settle(value).map(|(expr, ty)| Typed::new(expr, ty))?,
            _ => value,
        };
        let ty = built_in(PG_LSN);
        Ok(Typed::new(self.coerce(value, ty, Coercion::Explicit)?, ty))
    }

    /// The arguments of `function`, as its entry in the table takes them.
    pub(super) fn positions_as_text(&mut self, function: &str, arguments: Vec<Typed>) -> SqlResult<Vec<Typed>> {
        if !matches!(function, "pg_lsn" | "pg_wal_lsn_diff") {
            return Ok(arguments);
        }
        let as_text = |argument| match self.as_position(argument)? {
            it if is_position(&it) => Ok(Typed::new(self.coerce(it, Type::Text, Coercion::Explicit)?, Type::Text)),
            other => Ok(other),
        };
        arguments.into_iter().map(as_text).collect()
    }
}
