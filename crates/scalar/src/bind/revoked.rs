//! Holds each call to the [built-in functions that the role has lost](freshet_value::locale::Revoked).
//!
//! PostgreSQL checks `EXECUTE` in `ExecInitFunc`, for all that is left after planning. A view's column
//! that nobody reads is gone by then. So in the catalog's views a denial waits until the column is computed.

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use sqlparser::ast::{self, FunctionArguments};

use super::{Binder, Typed};
use crate::{Expr, Function, Volatility, identifier};

/// When the use of a revoked function fails.
#[derive(Default)]
pub enum Denial {
    #[default]
    AtOnce,
    /// When the whole expression is computed. It holds the first error so far.
    IfComputed(Option<SqlError>),
    /// The source has stored the expression's result, and its reader calls nothing.
    Never,
    /// The expression is bound only for its type, and is never computed. That goes for the source's functions too.
    Waived,
}

impl Binder<'_> {
    /// Takes a call that is known to mean a built-in function.
    pub(super) fn check_may_call(&mut self, call: &ast::Function) -> SqlResult<()> {
        let name = call.name.0.last().and_then(|part| part.as_ident()).filter(|_| !self.locale.revoked.is_empty());
        // `current_user` and its kin are no calls on the source.
        let (Some(name), FunctionArguments::List(list)) = (name.map(identifier), &call.args) else { return Ok(()) };
        let is_value =
            |it: &&ast::FunctionArg| !matches!(it, ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard));
        let arguments = list.args.iter().filter(is_value).count() + call.within_group.len();
        let Err(error) = self.locale.revoked.check_call(&name, arguments) else { return Ok(()) };
        if Function::volatility_of(&name) == Some(Volatility::Volatile) {
            return Err(error);
        }
        match &mut self.denial {
            Denial::AtOnce => return Err(error),
            Denial::IfComputed(first) => _ = first.get_or_insert(error),
            Denial::Never | Denial::Waived => {}
        }
        Ok(())
    }

    /// A whole expression, or one that fails in its place if a denial has been put off.
    pub(super) fn unless_denied(&mut self, value: Typed) -> SqlResult<Typed> {
        let Denial::IfComputed(first) = &mut self.denial else { return Ok(value) };
        let Some(SqlError { state, message, .. }) = first.take() else { return Ok(value) };
        let arguments = [Value::Text(message), Value::Bool(state == SqlState::INSUFFICIENT_PRIVILEGE)];
        let fail = Function::resolve("revoked call", &[Some(Type::Text), Some(Type::Bool)])?;
        let branches = vec![(Expr::Call(fail, arguments.map(Expr::Constant).into()), Expr::Constant(Value::Null))];
        Ok(Typed { expr: Expr::Case { branches, otherwise: Expr::Constant(Value::Null).into() }, ..value })
    }
}
