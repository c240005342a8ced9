//! The arguments of a call, whether of an aggregate, a window function or a function in FROM.

use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::format::type_name;
use freshet_value::typing::unbounded;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr};

use super::relation::Typed;

pub fn positional(args: &[FunctionArg]) -> SqlResult<Vec<&ast::Expr>> {
    let exprs = args.iter().map(|arg| match arg {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Ok(expr),
        _ => Err(SqlError::unsupported(format_args!("the argument {arg}"))),
    });
    exprs.collect()
}

pub fn no_such_function(name: &str, args: &[Typed]) -> SqlError {
    let types: Vec<_> = args.iter().map(|arg| type_name(unbounded(arg.ty))).collect();
    SqlError::new(SqlState::UNDEFINED_FUNCTION, format!("function {name}({}) does not exist", types.join(", ")))
        .with_hint("Cast the arguments to types that it takes.")
}
