//! A numeric compared with a constant, without making its [comparable](super::comparable) form.
//!
//! Among numerics of one scale, those below the constant, equal to it and above it are three ranges of digits. Their ends
//! are found once, by binary search with the constant's own order, so the result is the same for any constant.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, Operator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use freshet_types::row::Field;
use freshet_types::{Numeric, key};
use freshet_value::compare::Comparison;
use freshet_value::numeric::NUMERIC;

use super::comparable::{keys, original_numeric};
use super::operation::{check_typed, like_operand};
use crate::numerics::Narrow;

/// The same values, computed faster. The planner no longer understands the comparisons in the result.
pub fn specialize(expr: Expr) -> Expr {
    let specialized = expr.transform_up(|expr| Ok(as_bound(&expr).map_or(Transformed::no(expr), Transformed::yes)));
    specialized.expect("nothing above fails").data
}

/// The comparison that `operator` is, if it is one.
pub fn comparison_of(operator: Operator) -> Option<Comparison> {
    Some(match operator {
        Operator::Eq => Comparison::Equal,
        Operator::NotEq => Comparison::NotEqual,
        Operator::Lt => Comparison::Less,
        Operator::LtEq => Comparison::LessOrEqual,
        Operator::Gt => Comparison::Greater,
        Operator::GtEq => Comparison::GreaterOrEqual,
        _ => return None,
    })
}

fn as_bound(expr: &Expr) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else { return None };
    let comparison = comparison_of(*op)?;
    [(left, comparison, right), (right, comparison.mirrored(), left)].into_iter().find_map(
        |(ours, comparison, theirs)| {
            let (number, ScalarValue::Binary(Some(key))) = (original_numeric(ours)?, theirs.as_literal()?) else {
                return None;
            };
            let digits: String = key.iter().map(|byte| format!("{byte:02x}")).collect();
            let (name, signature) =
                (format!("{comparison:?} {digits}").to_lowercase(), Signature::any(1, Volatility::Immutable));
            let bound = Bound { name, comparison, key: key.clone(), signature, equals: OnceLock::new() };
            Some(ScalarUDF::from(bound).call(vec![number.clone()]))
        },
    )
}

#[derive(Debug)]
struct Bound {
    /// It tells the comparison and the key.
    name: String,
    comparison: Comparison,
    key: Vec<u8>,
    signature: Signature,
    /// The first scale that was met, and [`Bound::equals_at`] that.
    equals: OnceLock<(u8, [i128; 2])>,
}

impl Bound {
    /// The least digits that are not below the constant, and the least that are above it.
    fn equals_at(&self, scale: u8) -> [i128; 2] {
        [Comparison::GreaterOrEqual, Comparison::Greater].map(|wanted| {
            let (mut low, mut high, mut key) = (i128::from(i64::MIN), i128::from(i64::MAX) + 1, Vec::new());
            while low < high {
                let digits = (low + high) >> 1;
                key.clear();
                key::encode(Field::Numeric(Numeric { digits, scale }), NUMERIC, &mut key);
                (low, high) = if wanted.holds(key.cmp(&self.key)) { (low, digits) } else { (digits + 1, high) };
            }
            low
        })
    }

    fn of_narrow(&self, Narrow { digits, scale, nulls }: Narrow) -> Option<BooleanArray> {
        let &(known, [equal, above]) = self.equals.get_or_init(|| (scale, self.equals_at(scale)));
        let (equal, above) = (i64::try_from(equal).ok().filter(|_| known == scale)?, i64::try_from(above).ok()?);
        let below = |end: i64| BooleanBuffer::collect_bool(digits.len(), |row| digits[row] < end);
        let holds = match self.comparison {
            Comparison::Less => below(equal),
            Comparison::LessOrEqual => below(above),
            Comparison::Greater => !&below(above),
            Comparison::GreaterOrEqual => !&below(equal),
            Comparison::Equal => &below(above) ^ &below(equal),
            Comparison::NotEqual => !&(&below(above) ^ &below(equal)),
        };
        Some(BooleanArray::new(holds, nulls))
    }

    fn of_any(&self, numbers: &ArrayRef) -> BooleanArray {
        let keys = keys(numbers, NUMERIC);
        BooleanArray::from_unary(keys.as_binary::<i32>(), |key| self.comparison.holds(key.cmp(&self.key)))
    }
}

impl ScalarUDFImpl for Bound {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_typed(&call)?;
        let numbers = call.args[0].to_array(1)?;
        let holds = Narrow::of(numbers.as_binary()).and_then(|narrow| self.of_narrow(narrow));
        like_operand(Arc::new(holds.unwrap_or_else(|| self.of_any(&numbers))), &call.args[0])
    }
}

impl PartialEq for Bound {
    fn eq(&self, other: &Bound) -> bool {
        self.comparison == other.comparison && self.key == other.key
    }
}

impl Eq for Bound {}

impl Hash for Bound {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key.hash(state);
    }
}
