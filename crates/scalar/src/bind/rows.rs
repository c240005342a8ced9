//! Comparisons of rows, such as `(a, b) > (1, 2)`, spelled out column by column so that a key can serve them.

use freshet_syntax::error::syntax_error;
use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::cast::Coercion;
use freshet_value::compare::Comparison;
use freshet_value::locale::Derivation;
use sqlparser::ast;

use super::{Binder, Typed};
use crate::{Expr, unparenthesized};

/// Each column nests the next.
const COLUMNS_MAX: usize = 32;

/// The values of `(a, b)` or `ROW(a, b)`.
pub fn row_fields(expr: &ast::Expr) -> Option<Vec<&ast::Expr>> {
    match unparenthesized(expr) {
        ast::Expr::Tuple(fields) => Some(fields.iter().collect()),
        ast::Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
            if name.to_string().eq_ignore_ascii_case("row") =>
        {
            let fields = list.args.iter().map(|field| match field {
                ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(field)) => Some(field),
                _ => None,
            });
            fields.collect()
        }
        _ => None,
    }
}

const PLAIN_TEST_NODES_MAX: usize = 100;

impl Binder<'_> {
    pub(super) fn row_in_list(&mut self, row: &[&ast::Expr], list: &[ast::Expr]) -> SqlResult<Expr> {
        let tests = list.iter().map(|member| {
            let member = row_fields(member).ok_or_else(|| SqlError::unsupported("comparing a row with this"))?;
            // The row is bound anew for each member, and may hold such a list itself.
            let (before, test) = (self.nodes, self.compare_rows(row, Comparison::Equal, &member)?);
            self.allow_copies((self.nodes - before).saturating_sub(PLAIN_TEST_NODES_MAX), 1)?;
            Ok(test)
        });
        tests.collect::<SqlResult<_>>().map(Expr::Or)
    }

    pub(super) fn rows_differ(&mut self, left: &[&ast::Expr], right: &[&ast::Expr]) -> SqlResult<Expr> {
        let Expr::And(tests) = self.compare_rows(left, Comparison::Equal, right)? else { unreachable!("see below") };
        let differs = |test| if let Expr::Compare { operands, .. } = test { Expr::IsDistinct(operands) } else { test };
        Ok(Expr::Or(tests.into_iter().map(differs).collect()))
    }

    /// `(start, end) OVERLAPS (start, end)`, where an end may be a length.
    pub(super) fn overlaps(&mut self, left: &[&ast::Expr], right: &[&ast::Expr]) -> SqlResult<Typed> {
        let mut ends: Vec<Typed> = Vec::new();
        for end in left.iter().chain(right) {
            let end = match (self.bind(end)?, ends.last()) {
                (length @ Typed { ty: Some(Type::Interval), .. }, Some(start)) if ends.len() % 2 == 1 => {
                    // PostgreSQL takes a date for a time with a zone here.
                    let ty = start.ty.filter(|ty| *ty != Type::Date).unwrap_or(Type::TimestampTz);
                    let start = Typed::new(self.coerce(start.clone(), ty, Coercion::Implicit)?, ty);
                    self.call("+", vec![start, length])?
                }
                (end, _) => end,
            };
            ends.push(end);
        }
        self.call("overlaps", ends)
    }

    pub(super) fn compare_rows(
        &mut self,
        left: &[&ast::Expr],
        comparison: Comparison,
        right: &[&ast::Expr],
    ) -> SqlResult<Expr> {
        if left.len() != right.len() {
            return Err(syntax_error("unequal number of entries in row expressions"));
        }
        if !(1..=COLUMNS_MAX).contains(&left.len()) {
            return Err(SqlError::unsupported(format_args!("comparing rows of {} values", left.len())));
        }
        let (before, draws, mut pairs) = (self.nodes, self.draws, Vec::new());
        self.depth += left.len();
        for (left, right) in left.iter().zip(right) {
            // Each pair has a collation of its own.
            self.operand_collations = Derivation::Default;
            let (left, right) = (self.bind(left)?, self.bind(right)?);
            pairs.push(self.comparable_pair(comparison.into(), left, right)?);
        }
        self.depth -= left.len();
        self.allow_copies(self.nodes - before, 1)?;

        let test = |comparison, operands| Expr::Compare { comparison, operands };
        let all = |pairs: Vec<_>| pairs.into_iter().map(|pair| test(comparison, pair)).collect();
        let (strictly, or_equal) = match comparison {
            Comparison::Equal => return Ok(Expr::And(all(pairs))),
            Comparison::NotEqual => return Ok(Expr::Or(all(pairs))),
            Comparison::Less | Comparison::LessOrEqual => (Comparison::Less, Comparison::LessOrEqual),
            Comparison::Greater | Comparison::GreaterOrEqual => (Comparison::Greater, Comparison::GreaterOrEqual),
        };
        if pairs.len() > 1 && self.draws > draws {
            return Err(SqlError::unsupported("random() in a comparison of rows by their order"));
        }
        let last = test(comparison, pairs.pop().expect("a row has a value"));
        Ok(pairs.into_iter().rfold(last, |rest, pair| {
            Expr::And(vec![test(or_equal, pair.clone()), Expr::Or(vec![test(strictly, pair), rest])])
        }))
    }
}
