//! Strings as their collation compares them. Arrow compares bytes, so where those will not do it is given sort keys.

use datafusion::logical_expr::Expr;
use freshet_sql::scalar::{self, Purpose, text_of_key};
use freshet_types::{SqlResult, Type};
use freshet_value::locale::Collation;

use super::Binder;
use super::expr::operand_of;
use super::relation::Typed;
use crate::functions::comparable::sort_key;

impl<'a> Binder<'a> {
    /// `None` if the value's bytes will do for the purpose.
    pub fn collation_for(&self, purpose: Purpose, value: &Typed) -> SqlResult<Option<&'a Collation>> {
        scalar::Binder::new(&[], &[], &self.context.locale).collation_for(purpose, value.ty, [&operand_of(0, value)])
    }

    /// For comparing the values of one expression with each other.
    pub fn key(&mut self, purpose: Purpose, value: Typed) -> SqlResult<Expr> {
        let Some(collation) = self.collation_for(purpose, &value)? else { return sort_key(value.expr, value.ty) };
        let (operand, ty) = (operand_of(0, &value), value.ty);
        Ok(self
            .lowered(vec![value], |binder| Ok((binder.comparable(operand, ty, Some(collation))?, Type::Bytea)))?
            .expr)
    }

    /// `min` or `max` of strings, where `fold` takes that of their keys.
    pub fn collated_extreme(
        &mut self,
        value: Typed,
        collation: &Collation,
        fold: impl FnOnce(&mut Self, Expr) -> Typed,
    ) -> SqlResult<Typed> {
        let (operand, ty) =
            (operand_of(0, &value), if let Type::Char(_) = value.ty { Type::Char(None) } else { Type::Text });
        let key =
            self.lowered(vec![value], |binder| Ok((binder.key_holding_text(operand, collation)?, Type::Bytea)))?;
        let extreme = fold(self, key.expr);
        self.lowered(vec![extreme], |_| Ok((text_of_key(scalar::Expr::Column(0)), ty)))
    }
}
