//! What a plan assumes of its parameters in order to use an index, and each execution checks.

use freshet_types::row::Field;
use freshet_types::{SqlResult, Value};
use freshet_value::compare::{Comparison, compare};

use super::terms::{Needle, Values};
use crate::indexes::KeptIndex;
use crate::plan::walk::is_same_constant;
use crate::scalar::{Expr, Scope, elements_of};

/// Something that must be true of an execution's values if it is to use an index.
#[derive(Clone)]
pub enum Guard {
    /// The value is this very constant.
    Is { value: Expr, constant: Value },
    /// The value compares so with the constant.
    Compares { value: Expr, comparison: Comparison, constant: Value },
    /// A set of the index has the same members as one of the query.
    SameSet { own: usize, asked: usize },
    /// Every element of the index's array is in the query's set.
    AllAmong { array: Expr, set: usize },
    /// The index's condition, which reads only one input, holds for each of these values of that.
    HoldsFor { required: Expr, input: usize, needles: Vec<Needle> },
}

impl Guard {
    /// Whether the execution that `scope` belongs to may use the index.
    pub fn holds(&self, index: &KeptIndex, scope: &Scope<'_>) -> SqlResult<bool> {
        Ok(match self {
            Guard::Is { value, constant } => value.inspect(scope, |value| is_same_constant(value, constant.into()))?,
            Guard::Compares { value, comparison, constant } => value.inspect(scope, |value| {
                value != Field::Null && !constant.is_null() && comparison.holds(compare(value, constant.into()))
            })?,
            Guard::SameSet { own, asked } => index.scope(&[]).sets[*own].values() == scope.sets[*asked].values(),
            Guard::AllAmong { array, set } => {
                let elements = elements_of(array, &index.scope(&[]))?;
                elements.iter().all(|element| scope.sets[*set].contains(element.into()) == Some(true))
            }
            Guard::HoldsFor { required, input, needles } => {
                let mut holds = true;
                for needle in needles {
                    needle.each_value(scope, &mut |value| {
                        let mut inputs = vec![Field::Null; *input + 1];
                        inputs[*input] = value;
                        holds &= required.holds(&index.scope(&inputs))?;
                        Ok(())
                    })?;
                }
                holds
            }
        })
    }

    /// Whether it is the same for every execution.
    pub fn is_constant(&self) -> bool {
        let is_constant =
            |it: &Needle| matches!(it.values, Values::One(Expr::Constant(_)) | Values::NotDistinct(Expr::Constant(_)));
        matches!(self, Guard::HoldsFor { needles, .. } if needles.iter().all(is_constant))
    }

    /// The query's expressions that it evaluates.
    pub fn values(&self) -> Vec<&Expr> {
        match self {
            Guard::Is { value, .. } | Guard::Compares { value, .. } => vec![value],
            Guard::SameSet { .. } | Guard::AllAmong { .. } => Vec::new(),
            Guard::HoldsFor { needles, .. } => needles.iter().filter_map(Needle::value).collect(),
        }
    }
}
