//! The value of an expression that stands by itself, as an argument of EXECUTE does.

use freshet_types::{SqlError, SqlResult, Type, Value};
use sqlparser::ast;

use super::{Binder, Scope};
use crate::statement::Context;

pub fn constant(expr: &ast::Expr, ty: Type, context: &Context) -> SqlResult<Value> {
    let mut binder = Binder::new(&[], &[], &context.locale);
    let value = binder.argument(expr, ty, "EXECUTE")?;
    if !binder.parameters.is_empty() || !binder.sets.is_empty() {
        return Err(SqlError::unsupported(format_args!("the argument {expr}")));
    }
    value.value(&Scope { row: &[], parameters: &[], sets: &[], context })
}
