//! Comparisons of rows, such as `(a, b) > (1, 2)`, spelled out column by column so that a key can serve them.

use freshet_types::{SqlError, SqlResult};
use freshet_value::compare::Comparison;
use freshet_value::locale::Derivation;
use sqlparser::ast;

use super::Binder;
use crate::error::syntax_error;
use crate::scalar::Expr;

/// Each column nests the next.
const COLUMNS_MAX: usize = 32;

impl Binder<'_> {
    pub(super) fn compare_rows(
        &mut self,
        left: &[ast::Expr],
        comparison: Comparison,
        right: &[ast::Expr],
    ) -> SqlResult<Expr> {
        if left.len() != right.len() {
            return Err(syntax_error("unequal number of entries in row expressions"));
        }
        if !(1..=COLUMNS_MAX).contains(&left.len()) {
            return Err(SqlError::unsupported(format_args!("comparing rows of {} values", left.len())));
        }
        let (before, mut pairs) = (self.nodes, Vec::new());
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
        let last = test(comparison, pairs.pop().expect("a row has a value"));
        Ok(pairs.into_iter().rfold(last, |rest, pair| {
            Expr::And(vec![test(or_equal, pair.clone()), Expr::Or(vec![test(strictly, pair), rest])])
        }))
    }
}
