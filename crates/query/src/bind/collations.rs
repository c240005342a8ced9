//! Strings as their collation compares them, and the types that have [keys](freshet_value::sort_key) of their own.
//! Arrow compares bytes, so where those will not do it is given sort keys.

use datafusion::logical_expr::Expr;
use freshet_sql::scalar::{self, Purpose, text_of_key};
use freshet_types::{SqlResult, Type};
use freshet_value::generic::Generic;
use freshet_value::locale::Collation;
use freshet_value::sort_key::{check_comparable, needs_key};

use super::Binder;
use super::expr::operand_of;
use super::relation::Typed;
use crate::functions::comparable::{sort_key, sorts_as_stored};

impl<'a> Binder<'a> {
    /// `None` if the value's bytes will do for the purpose.
    pub fn collation_for(&self, purpose: Purpose, value: &Typed) -> SqlResult<Option<&'a Collation>> {
        scalar::Binder::new(&[], &[], &self.context.locale).collation_for(purpose, value.ty, [&operand_of(0, value)])
    }

    /// For comparing the values of one expression with each other.
    pub fn key(&mut self, purpose: Purpose, value: Typed) -> SqlResult<Expr> {
        check_comparable(value.ty)?;
        let collation = self.collation_for(purpose, &value)?;
        if collation.is_none() && (!needs_key(value.ty) || purpose == Purpose::Equality && sorts_as_stored(value.ty)) {
            return sort_key(value.expr, value.ty);
        }
        let (operand, ty) = (operand_of(0, &value), value.ty);
        Ok(self.lowered(vec![value], |binder| Ok((binder.comparable(operand, ty, collation)?, Type::Bytea)))?.expr)
    }

    /// `min` or `max` of a type that Arrow cannot order, where `fold` takes that of the values behind their keys.
    pub fn keyed_extreme(&mut self, value: Typed, fold: impl FnOnce(&mut Self, Expr) -> Typed) -> SqlResult<Typed> {
        check_comparable(value.ty)?;
        let (collation, ty) = (self.collation_for(Purpose::Order, &value)?, value.ty);
        let call = |binder: &mut Self, function, value: Typed, returns| {
            let operands = [(operand_of(0, &value), value.ty)];
            binder.lowered(vec![value], |binder| {
                Ok((binder.generic(function, operands, returns, collation)?.expr, returns))
            })
        };
        let keyed = call(self, Generic::BehindKey, value, Type::Bytea)?;
        let extreme = fold(self, keyed.expr);
        call(self, Generic::WithoutKey, extreme, ty)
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
