//! Whether a query's conditions imply the predicate of a partial index.
//!
//! One plan serves every value of its parameters, and literals become parameters too. So what
//! PostgreSQL's `predicate_implied_by` proves of constants is here left to each execution, as a guard.

use freshet_types::{Table, Type};
use freshet_value::compare::Comparison;
use freshet_value::generic::Generic;

use super::guard::Guard;
use super::matching::Matcher;
use super::terms::Side;
use crate::indexes::{Form, Part};
use crate::plan::walk::each_column;
use crate::scalar::Expr;

impl Matcher<'_> {
    /// The position of a condition that implies `required`, given the guards that this adds.
    pub fn implying(&mut self, required: &Expr, table: &Table, conditions: &[&Expr]) -> Option<usize> {
        let before = self.guards.len();
        let proofs = conditions.iter().enumerate().filter_map(|(position, condition)| {
            let is_implied = self.implies(condition, required, table);
            let guards = self.guards.split_off(before);
            is_implied.then_some((position, guards))
        });
        let (position, guards) = proofs.min_by_key(|(_, guards)| guards.len())?;
        self.guards.extend(guards);
        Some(position)
    }

    fn implies(&mut self, condition: &Expr, required: &Expr, table: &Table) -> bool {
        if let Expr::Not(negated) = required
            && let Expr::IsNull(value) = &**negated
            && self.rules_out_null(condition, value)
        {
            return true;
        }
        if let Some(guard) = self.by_values(condition, required, table) {
            // Where the query has constants, the answer is known now.
            if guard.is_constant() {
                return guard.holds(self.index, &self.index.scope(&[])).unwrap_or(false);
            }
            self.guards.push(guard);
            return true;
        }
        if let Some(guard) = self.by_range(condition, required).or_else(|| self.by_exclusion(condition, required)) {
            self.guards.push(guard);
            return true;
        }
        self.is_same(required, condition)
            || matches!(required, Expr::Or(options) if options.iter().any(|it| self.implies(condition, it, table)))
    }

    fn rules_out_null(&mut self, condition: &Expr, value: &Expr) -> bool {
        let operands = match condition {
            Expr::Compare { operands, .. } => &operands[..],
            Expr::In { value, .. } => std::slice::from_ref(&**value),
            Expr::Generic(call, arguments) if matches!(call.function, Generic::Quantified { is_all: false, .. }) => {
                &arguments[..1]
            }
            _ => std::slice::from_ref(condition),
        };
        operands.iter().any(|operand| self.is_null_with(operand, value))
    }

    /// Whether the query's `operand` is NULL whenever the index's `value` is.
    fn is_null_with(&mut self, operand: &Expr, value: &Expr) -> bool {
        let strict_in = match operand {
            Expr::Cast { value, .. } => std::slice::from_ref(&**value),
            Expr::Call(_, arguments) => arguments,
            Expr::Generic(call, arguments) if call.function == Generic::SortKey => arguments,
            _ => &[],
        };
        self.is_same(value, operand) || strict_in.iter().any(|inner| self.is_null_with(inner, value))
    }

    /// For a condition that lists the values of the one column that `required` reads.
    fn by_values(&mut self, condition: &Expr, required: &Expr, table: &Table) -> Option<Guard> {
        use Type::*;
        let mut inputs = Vec::new();
        each_column(required, |input| inputs.push(input));
        let input = *inputs.first().filter(|first| inputs.iter().all(|input| input == *first))?;
        let ty = table.columns[self.index.columns[input]].ty;
        // Equal values of other types, such as 1.0 and 1.00, can be told apart by an expression.
        if !matches!(
            ty,
            Bool | Int2 | Int4 | Int8 | Text | Varchar(_) | Uuid | Date | Timestamp | TimestampTz | Enum(_)
        ) {
            return None;
        }
        let (value, key) = (Expr::Column(input), Expr::Column(input));
        let column = Part { value, key, ty, form: Form::Plain, is_descending: false, has_nulls_first: false };
        let needles = self.needles(&column, condition).filter(|all| all.iter().all(|it| it.side == Side::Key))?;
        Some(Guard::HoldsFor { required: required.clone(), input, needles })
    }

    /// For `a > $1` where `a > 0` is required, and the like.
    fn by_range(&mut self, condition: &Expr, required: &Expr) -> Option<Guard> {
        use Comparison::*;
        let Expr::Compare { comparison: wanted, operands } = required else { return None };
        let [own, Expr::Constant(constant)] = &**operands else { return None };
        let Expr::Compare { comparison, operands } = condition else { return None };
        let (given, value) = match &**operands {
            [left, value] if (self.is_known)(value) && self.is_same(own, left) => (*comparison, value),
            [value, right] if (self.is_known)(value) && self.is_same(own, right) => (comparison.mirrored(), value),
            _ => return None,
        };
        let comparison = match (given, *wanted) {
            (Equal, wanted) => wanted,
            (NotEqual, NotEqual) => Equal,
            (Greater, Greater | GreaterOrEqual | NotEqual) | (GreaterOrEqual, GreaterOrEqual) => GreaterOrEqual,
            (GreaterOrEqual, Greater | NotEqual) => Greater,
            (Less, Less | LessOrEqual | NotEqual) | (LessOrEqual, LessOrEqual) => LessOrEqual,
            (LessOrEqual, Less | NotEqual) => Less,
            _ => return None,
        };
        Some(Guard::Compares { value: value.clone(), comparison, constant: constant.clone() })
    }

    /// For `a NOT IN (…)`, which PostgreSQL prints in a predicate as `a <> ALL (ARRAY[…])`.
    fn by_exclusion(&mut self, condition: &Expr, required: &Expr) -> Option<Guard> {
        let (Expr::Generic(call, arguments), Expr::Not(negated)) = (required, condition) else { return None };
        let Expr::In { value, set } = &**negated else { return None };
        let is_match = call.function == Generic::Quantified { comparison: Comparison::NotEqual, is_all: true }
            && call.collation.is_none()
            && arguments[1].is_fixed()
            && self.is_same(&arguments[0], value);
        is_match.then(|| Guard::AllAmong { array: arguments[1].clone(), set: *set })
    }
}
