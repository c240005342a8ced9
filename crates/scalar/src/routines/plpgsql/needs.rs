//! How much of each variable a query needs, so that a loop over an array does not copy it at each turn.
//!
//! In `total + a[i + 1] * a[i]` each use of `a` gets a parameter of its own. That is given an array with just the one
//! element, under its true subscript. The query still does the subscripting, so its types and errors stay the same.

use std::convert::Infallible;
use std::ops::ControlFlow;

use freshet_context::namespace::PG_CATALOG;
use freshet_syntax::walk;
use freshet_types::Value;
use freshet_value::typing::is_integer;
use sqlparser::ast::{self, AccessExpr, BinaryOperator, Expr, FunctionArg, FunctionArgExpr};

use crate::routines::descriptor::Descriptor;
use crate::routines::variables::{Variable, parameter_of, renumber};
use crate::{name_in_schema, unparenthesized};

/// The built-in functions that look only at an array's bounds.
const OF_BOUNDS: [&str; 4] = ["array_length", "array_lower", "array_upper", "cardinality"];
const APPEND: &str = "array_append";

/// What a query needs of the variable behind one of its parameters. The whole value will always do.
#[derive(Clone, PartialEq)]
pub enum Need {
    Whole,
    /// Only JSON is made of it.
    Json,
    /// Other parameters have taken over all its uses.
    Nothing,
    Element(Subscript),
    /// Its bounds, for the function of this name.
    Bounds(&'static str),
}

/// Arithmetic on a query's parameters.
#[derive(Clone, PartialEq)]
pub enum Subscript {
    Number(i64),
    Parameter(usize),
    Operation(BinaryOperator, Box<[Subscript; 2]>),
}

impl Subscript {
    fn of(expr: &Expr) -> Option<Subscript> {
        match unparenthesized(expr) {
            Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. }) => {
                digits.parse().ok().map(Subscript::Number)
            }
            Expr::BinaryOp { left, op, right } => {
                Some(Subscript::Operation(op.clone(), [Subscript::of(left)?, Subscript::of(right)?].into()))
            }
            other => whole_variable(other).map(Subscript::Parameter),
        }
    }

    /// What the query will compute for it, unless that fails. `None` if it is no arithmetic on integers.
    pub fn value(&self, types: &[Descriptor], values: &[Value]) -> Option<i64> {
        match self {
            Subscript::Number(number) => Some(*number),
            &Subscript::Parameter(at) => match values[at] {
                Value::Int(number) if is_integer(types[at].ty) => Some(number),
                _ => None,
            },
            Subscript::Operation(operator, operands) => {
                let (left, right) = (operands[0].value(types, values)?, operands[1].value(types, values)?);
                match operator {
                    BinaryOperator::Plus => left.checked_add(right),
                    BinaryOperator::Minus => left.checked_sub(right),
                    BinaryOperator::Multiply => left.checked_mul(right),
                    BinaryOperator::Divide => left.checked_div(right),
                    BinaryOperator::Modulo => left.checked_rem(right),
                    _ => None,
                }
            }
        }
    }
}

/// Gives a new parameter to each use that needs only a part of an array, and extends `needs` by those. Returns for each
/// new one the parameter that it was split from. No marked name in `query` may turn out to mean a column.
pub fn split_arrays(query: &mut ast::Query, needs: &mut Vec<Need>) -> Vec<usize> {
    let (first_new, mut origins) = (needs.len(), Vec::new());
    let ControlFlow::<Infallible>::Continue(()) = walk::visit_expressions_mut(query, |expr| {
        if let Some((array, need)) = partial_use(expr)
            && let Some(origin) = whole_variable(array)
        {
            // Expressions that are written alike must stay alike, as under DISTINCT.
            let known = origins.iter().zip(&needs[first_new..]).position(|known| known == (&origin, &need));
            renumber(array, first_new + known.unwrap_or(origins.len()));
            if known.is_none() {
                origins.push(origin);
                needs.push(need);
            }
        }
        ControlFlow::Continue(())
    });
    for &origin in origins.iter().filter(|&&origin| uses_of(origin, query) == 0) {
        needs[origin] = Need::Nothing;
    }
    origins
}

/// The array of which `expr` needs only a part, and that part.
fn partial_use(expr: &mut Expr) -> Option<(&mut Expr, Need)> {
    match expr {
        Expr::CompoundFieldAccess { root, access_chain } => {
            let [AccessExpr::Subscript(ast::Subscript::Index { index })] = &access_chain[..] else { return None };
            Some((root, Need::Element(Subscript::of(index)?)))
        }
        Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) => {
            let name = name_in_schema(name, PG_CATALOG)?;
            let FunctionArg::Unnamed(FunctionArgExpr::Expr(array)) = list.args.first_mut()? else { return None };
            Some((array, Need::Bounds(OF_BOUNDS.into_iter().find(|it| *it == name)?)))
        }
        _ => None,
    }
}

/// The parameter `a`, if `expr` is `a || …` or `array_append(a, …)` and names it only there. With it comes the
/// function's name or the operator's.
pub fn appended_to(expr: &Expr) -> Option<(usize, &'static str)> {
    let (array, name) = match expr {
        Expr::BinaryOp { left, op: BinaryOperator::StringConcat, .. } => (&**left, "||"),
        Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
            if name_in_schema(name, PG_CATALOG)? == APPEND
                && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(array)), _] = &list.args[..] =>
        {
            (array, APPEND)
        }
        _ => return None,
    };
    whole_variable(array).filter(|&parameter| uses_of(parameter, expr) == 1).map(|parameter| (parameter, name))
}

fn whole_variable(expr: &Expr) -> Option<usize> {
    Variable::of(expr).filter(|it| it.fields.is_empty()).map(|it| it.parameter)
}

fn uses_of(parameter: usize, tree: &impl walk::Tree) -> usize {
    let mut uses = 0;
    let ControlFlow::<Infallible>::Continue(()) = walk::visit_expressions(tree, |expr| {
        uses += usize::from(parameter_of(expr) == Some(parameter));
        ControlFlow::Continue(())
    });
    uses
}
