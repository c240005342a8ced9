//! What the clauses of windows and of grouping sets stand for, by their syntax alone. Both executors go by this.

use freshet_types::{SqlError, SqlResult, SqlState};
use sqlparser::ast::{self, NamedWindowExpr, WindowFrameBound, WindowSpec, WindowType};

use super::refuse;
use crate::scalar::identifier;

/// The whole definition of a call's window, and the name among `named` that the call gives, if any.
pub fn window_of<'a>(
    over: &'a WindowType,
    named: &[ast::NamedWindowDefinition],
) -> SqlResult<(WindowSpec, Option<&'a ast::Ident>)> {
    Ok(match over {
        WindowType::NamedWindow(name) => (look_up(name, named)?, Some(name)),
        WindowType::WindowSpec(spec) => (inherit(spec, named)?, spec.window_name.as_ref()),
    })
}

/// A definition may build only on those before it.
fn look_up(name: &ast::Ident, named: &[ast::NamedWindowDefinition]) -> SqlResult<WindowSpec> {
    let name = identifier(name);
    let missing = || SqlError::new(SqlState::UNDEFINED_OBJECT, format!("window \"{name}\" does not exist"));
    let index = named.iter().position(|window| identifier(&window.0) == name).ok_or_else(missing)?;
    match &named[index].1 {
        NamedWindowExpr::NamedWindow(other) => look_up(other, &named[..index]),
        NamedWindowExpr::WindowSpec(spec) => inherit(spec, &named[..index]),
    }
}

fn inherit(spec: &WindowSpec, named: &[ast::NamedWindowDefinition]) -> SqlResult<WindowSpec> {
    let Some(name) = &spec.window_name else { return Ok(spec.clone()) };
    let base = look_up(name, named)?;
    let reorders = !base.order_by.is_empty() && !spec.order_by.is_empty();
    if !spec.partition_by.is_empty() || reorders || base.window_frame.is_some() {
        return Err(windowing_error(format!("cannot override a clause of window \"{}\"", identifier(name))));
    }
    let order_by = [base.order_by, spec.order_by.clone()].concat();
    Ok(WindowSpec { order_by, window_frame: spec.window_frame.clone(), ..base })
}

/// Where a frame starts and ends.
pub fn frame_bounds(frame: &ast::WindowFrame) -> SqlResult<[&WindowFrameBound; 2]> {
    use WindowFrameBound::{CurrentRow, Following, Preceding};
    let (start, end) = (&frame.start_bound, frame.end_bound.as_ref().unwrap_or(&CurrentRow));
    if matches!((start, end), (Following(None), _) | (_, Preceding(None)) | (Following(_), CurrentRow))
        || matches!((start, end), (CurrentRow | Following(_), Preceding(_)))
    {
        return Err(windowing_error("a frame cannot start after it ends"));
    }
    Ok([start, end])
}

/// The error of a window that is wrongly defined or placed.
pub fn windowing_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::WINDOWING_ERROR, message)
}

/// The sets of keys that the items of GROUP BY make. `bind` gives the numbers of some keys, and `check_count` fails for
/// too many sets.
pub fn grouping_sets(
    items: &[ast::Expr],
    mut bind: impl FnMut(&[ast::Expr]) -> SqlResult<Vec<usize>>,
    check_count: impl Fn(usize) -> SqlResult<()>,
) -> SqlResult<Vec<Vec<usize>>> {
    let product = |left: &[Vec<usize>], right: &[Vec<usize>]| -> SqlResult<Vec<Vec<usize>>> {
        check_count(left.len() * right.len())?;
        Ok(left.iter().flat_map(|first| right.iter().map(move |second| [&first[..], second].concat())).collect())
    };
    let mut sets = vec![Vec::new()];
    for item in items {
        let mut bind_all = |lists: &[Vec<_>]| lists.iter().map(|exprs| bind(exprs)).collect::<SqlResult<Vec<_>>>();
        let choices = match item {
            ast::Expr::GroupingSets(lists) => bind_all(lists)?,
            ast::Expr::Rollup(lists) => {
                check_count(lists.len() + 1)?;
                let parts = bind_all(lists)?;
                (0..=parts.len()).rev().map(|end| parts[..end].concat()).collect()
            }
            ast::Expr::Cube(lists) => {
                let with_or_without = |sets: Vec<_>, part| product(&sets, &[part, Vec::new()]);
                bind_all(lists)?.into_iter().try_fold(vec![Vec::new()], with_or_without)?
            }
            ast::Expr::Tuple(exprs) => vec![bind(exprs)?],
            expr => vec![bind(std::slice::from_ref(expr))?],
        };
        sets = product(&sets, &choices)?;
    }
    Ok(sets)
}

/// The arguments of a call that has nothing else between its parentheses.
pub(super) fn plain_arguments(call: &ast::Function) -> SqlResult<Vec<&ast::Expr>> {
    let refusal = || SqlError::unsupported("this call here");
    let ast::FunctionArguments::List(list) = &call.args else { return Err(refusal()) };
    let is_plain = call.parameters == ast::FunctionArguments::None && call.null_treatment.is_none();
    refuse(&[(!is_plain || list.duplicate_treatment.is_some() || !list.clauses.is_empty(), "this call here")])?;
    let positional = list.args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Ok(argument),
        _ => Err(refusal()),
    });
    positional.collect()
}
