//! A literal or a parameter that is compared with a `name` is one too: it is cut to 63 bytes, and has the collation `C`.
//!
//! A name is held as text, and is known by [`Declared::Name`]. A stored column has the type itself. So has a parameter,
//! since its statement is bound again, with nothing but the parameters' types, whenever it runs as a report.

use freshet_types::{Declared, SqlError, SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::format::oid::name_type;
use freshet_value::known::Known;
use freshet_value::locale::Derivation;

use super::{Binder, Typed};
use crate::Expr;

impl Binder<'_> {
    /// `value` as a name, if its type is open and `other` is a name. Beside a `"char"` it is cut to one byte.
    pub(super) fn beside(&mut self, value: Typed, other: &Typed) -> SqlResult<Typed> {
        let is_name =
            other.ty == Some(Type::Text) && (other.declared == Declared::Name || other.collation == Derivation::Name);
        if value.ty.is_none() && other.declared == Declared::Char {
            return self.as_char(value);
        }
        match value.expr {
            _ if value.ty.is_some() || !is_name => Ok(value),
            Expr::Parameter(index) if *self.parameters[index].get_or_insert_with(name_type) != name_type() => Ok(value),
            _ => self.as_name(value),
        }
    }

    fn as_char(&mut self, value: Typed) -> SqlResult<Typed> {
        // It may be a literal that has been lifted, and a report would take that for text.
        if matches!(value.expr, Expr::Parameter(_)) && self.source_types.is_none() {
            return Err(SqlError::unsupported("a parameter beside a \"char\" here"));
        }
        self.call("\"char\"", vec![value])
    }

    /// A column of the type `name` as text, with its collation. Any other value is left as it is.
    pub(super) fn name_as_text(&mut self, value: Typed) -> SqlResult<Typed> {
        if value.ty.and_then(Known::of) != Some(Known::Name) {
            return Ok(value);
        }
        let (collation, text) = (value.collation.clone(), self.coerce(value, Type::Text, Coercion::Implicit)?);
        let collation = if collation == Derivation::Default { Derivation::Name } else { collation };
        Ok(Typed { collation, declared: Declared::Name, ..Typed::new(text, Type::Text) })
    }

    /// Cuts a literal, or a parameter of the type `name`.
    pub(super) fn as_name(&mut self, value: Typed) -> SqlResult<Typed> {
        Ok(Typed { collation: Derivation::implicit("C"), ..self.call("name", vec![Typed { ty: None, ..value }])? })
    }
}
