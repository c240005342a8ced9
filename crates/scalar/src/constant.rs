//! The value of an expression that stands by itself, as an argument of EXECUTE does.

use freshet_context::Context;
use freshet_context::access::revoked_built_ins;
use freshet_context::rights::latest_view;
use freshet_types::{SqlError, SqlResult, Type, Value};
use sqlparser::ast;

use super::{Binder, Scope};

pub fn constant(expr: &ast::Expr, ty: Type, context: &Context) -> SqlResult<Value> {
    let mut locale = context.locale.clone();
    if context.session.user.role.is_some() && !matches!(expr, ast::Expr::Value(_)) {
        locale.revoked = revoked_built_ins(context, &*latest_view(&*context.runtime.database)?)?;
    }
    let mut binder = Binder::new(&[], &[], &locale);
    let value = binder.argument(expr, ty, "EXECUTE")?;
    if !binder.parameters.is_empty() || !binder.sets.is_empty() {
        return Err(SqlError::unsupported(format_args!("the argument {expr}")));
    }
    value.value(&Scope { row: &[], parameters: &[], sets: &[], context })
}
