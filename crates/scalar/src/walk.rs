//! Walks over a typed expression. The binder bounds its depth, so they may recurse.

use std::mem::discriminant;

use freshet_types::row::Field;
use freshet_value::typing::unbounded;

use crate::Expr;

/// The operands of `$expr`, as shared or as mutable references.
macro_rules! operands {
    ($expr:expr, $iter:ident $(, $mutable:tt)?) => {
        match $expr {
            Expr::Constant(_) | Expr::Parameter(_) | Expr::Column(_) | Expr::Subquery(_) | Expr::Exists(_) => Vec::new(),
            Expr::Cast { value, .. }
            | Expr::In { value, .. }
            | Expr::IsNull(value)
            | Expr::Not(value)
            | Expr::Md5(value)
            | Expr::Output(value, _) => vec![& $($mutable)? **value],
            Expr::Arithmetic { operands, .. }
            | Expr::Compare { operands, .. }
            | Expr::IsDistinct(operands)
            | Expr::NullIf(operands) => operands.$iter().collect(),
            Expr::And(values)
            | Expr::Or(values)
            | Expr::Coalesce(values)
            | Expr::Extreme { values, .. }
            | Expr::Concat(values)
            | Expr::Call(_, values)
            | Expr::Generic(_, values)
            | Expr::Routine(_, values)
            | Expr::Polymorphic(_, values) => values.$iter().collect(),
            Expr::Case { branches, otherwise } => {
                branches.$iter().flat_map(|(when, then)| [when, then]).chain([& $($mutable)? **otherwise]).collect()
            }
            Expr::Switch { subject, branches, otherwise } => {
                let ends = [& $($mutable)? **subject, & $($mutable)? **otherwise];
                branches.$iter().flat_map(|(when, then)| [when, then]).chain(ends).collect()
            }
        }
    };
}

/// The expressions directly beneath `expr`.
pub fn operands(expr: &Expr) -> Vec<&Expr> {
    operands!(expr, iter)
}

/// Shows `visit` the expression and everything within it.
pub fn each_part(expr: &Expr, visit: &mut impl FnMut(&Expr)) {
    visit(expr);
    operands(expr).into_iter().for_each(|operand| each_part(operand, visit));
}

/// Shows `visit` the number of each column that the expression reads.
pub fn each_column(expr: &Expr, mut visit: impl FnMut(usize)) {
    each_part(expr, &mut |node| {
        if let Expr::Column(number) = node {
            visit(*number);
        }
    });
}

/// Adds `offset` to the number of each set that the expression looks values up in.
pub fn renumber_sets(expr: &mut Expr, offset: usize) {
    if let Expr::In { set, .. } = expr {
        *set += offset;
    }
    let operands: Vec<&mut Expr> = operands!(expr, iter_mut, mut);
    operands.into_iter().for_each(|operand| renumber_sets(operand, offset));
}

/// Replaces each column for which `replacement` has an expression. That is not looked into.
pub fn substitute(expr: &mut Expr, replacement: &mut impl FnMut(usize) -> Option<Expr>) {
    replace_parts(expr, &mut |part| if let Expr::Column(slot) = *part { replacement(slot) } else { None });
}

/// Replaces each outermost part for which `replacement` has an expression.
pub fn replace_parts(expr: &mut Expr, replacement: &mut impl FnMut(&Expr) -> Option<Expr>) {
    if let Some(value) = replacement(expr) {
        *expr = value;
        return;
    }
    let operands: Vec<&mut Expr> = operands!(expr, iter_mut, mut);
    operands.into_iter().for_each(|operand| replace_parts(operand, replacement));
}

/// How many nodes the expression has.
pub fn size(expr: &Expr) -> usize {
    1 + operands(expr).into_iter().map(size).sum::<usize>()
}

/// Splits a condition at its ANDs.
pub fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::And(conditions) => conditions.iter().flat_map(conjuncts).collect(),
        _ => vec![condition],
    }
}

/// Whether two expressions are the same computation. In doubt they are not.
pub fn is_same(left: &Expr, right: &Expr) -> bool {
    is_same_node(left, right) && {
        let (left, right) = (operands(left), operands(right));
        left.len() == right.len() && left.into_iter().zip(right).all(|(left, right)| is_same(left, right))
    }
}

/// Whether no function can tell two values apart. The floats 0 and -0 are equal, and yet not the same.
pub fn is_same_constant(left: Field<'_>, right: Field<'_>) -> bool {
    match (left, right) {
        (Field::Float(left), Field::Float(right)) => left.to_bits() == right.to_bits(),
        _ => left == right,
    }
}

/// Whether two expressions do the same with their operands.
pub fn is_same_node(left: &Expr, right: &Expr) -> bool {
    use Expr::*;
    match (left, right) {
        (Constant(a), Constant(b)) => is_same_constant(a.into(), b.into()),
        (Parameter(a), Parameter(b)) | (Column(a), Column(b)) | (In { set: a, .. }, In { set: b, .. }) => a == b,
        // A `real` becomes a `double precision` with no node of its own, and then gives other results.
        (Cast { from: a, to: c, .. }, Cast { from: b, to: d, .. }) => unbounded(*a) == unbounded(*b) && c == d,
        (Output(_, a), Output(_, b)) => a == b,
        (Arithmetic { operator: a, ty: c, .. }, Arithmetic { operator: b, ty: d, .. }) => a == b && c == d,
        (Compare { comparison: a, .. }, Compare { comparison: b, .. }) => a == b,
        (Extreme { beats: a, .. }, Extreme { beats: b, .. }) => a == b,
        (Call(a, _), Call(b, _)) => a.name == b.name && a.arguments == b.arguments,
        (Generic(a, _), Generic(b, _)) => a.function == b.function && a.types == b.types && a.collation == b.collation,
        (Polymorphic(a, _), Polymorphic(b, _)) => {
            a.function.name == b.function.name && a.types == b.types && a.collation == b.collation
        }
        (Routine(a, _), Routine(b, _)) => a == b,
        (Subquery(_) | Exists(_), _) => false,
        _ => discriminant(left) == discriminant(right),
    }
}
