//! Exact `sum`, `min` and `max` of numerics, and `sum` of bigints. DataFusion's own sum wraps around.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use freshet_types::row::Field;
use freshet_types::{Numeric, SqlError, SqlState, Type, Value};
use freshet_value::arithmetic::Arithmetic;

use super::comparable::widen;
use crate::columns::{self, Builder};
use crate::error::external;

const RESULT: Type = Type::Numeric(None);
const SPECIALS: [Numeric; 3] = [Numeric::NEG_INFINITY, Numeric::INFINITY, Numeric::NAN];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fold {
    Sum,
    Min,
    Max,
}

impl Fold {
    pub fn function(self) -> Arc<AggregateUDF> {
        Arc::new(Exact { fold: self, signature: Signature::any(1, Volatility::Immutable) }.into())
    }

    #[inline]
    fn add(self, total: &mut Option<Numeric>, next: Numeric) -> Result<()> {
        *total = Some(match (*total, self) {
            (Some(total), Fold::Sum) => sum(total, next).ok_or_else(|| {
                external(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format"))
            })?,
            (Some(least), Fold::Min) if widen(least) < widen(next) => least,
            (Some(greatest), Fold::Max) if widen(greatest) > widen(next) => greatest,
            _ => next,
        });
        Ok(())
    }
}

#[inline]
fn sum(left: Numeric, right: Numeric) -> Option<Numeric> {
    if !left.is_finite() || !right.is_finite() {
        return Arithmetic::Add.on_numerics(left, right).ok();
    }
    let scale = left.scale.max(right.scale);
    let digits = |number: Numeric| match scale - number.scale {
        0 => Some(number.digits),
        places => number.digits.checked_mul(10_i128.pow(places.into())),
    };
    Some(Numeric { digits: digits(left)?.checked_add(digits(right)?)?, scale }).filter(|sum| sum.is_finite())
}

/// Visits the values of an array of integers or numerics that are not NULL and pass the filter.
fn for_each(
    array: &ArrayRef,
    filter: Option<&BooleanArray>,
    mut visit: impl FnMut(usize, Numeric) -> Result<()>,
) -> Result<()> {
    let mut visit = |(row, number): (usize, Option<Numeric>)| match number {
        Some(number) if filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row)) => visit(row, number),
        _ => Ok(()),
    };
    match array.as_primitive_opt::<Int64Type>() {
        Some(ints) => {
            let whole = |int: i64| Numeric { digits: int.into(), scale: 0 };
            ints.iter().map(|int| int.map(whole)).enumerate().try_for_each(&mut visit)
        }
        None => {
            let numbers = array.as_fixed_size_binary().iter().map(|bytes| bytes.map(columns::unpack));
            numbers.enumerate().try_for_each(&mut visit)
        }
    }
}

fn to_array(totals: &[Option<Numeric>]) -> Result<ArrayRef> {
    let mut array = Builder::new(RESULT, totals.len());
    for total in totals {
        array.push(total.map_or(Field::Null, Field::Numeric)).map_err(external)?;
    }
    Ok(array.finish())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exact {
    fold: Fold,
    signature: Signature,
}

impl AggregateUDFImpl for Exact {
    fn name(&self) -> &str {
        match self.fold {
            Fold::Sum => "exact_sum",
            Fold::Min => "exact_min",
            Fold::Max => "exact_max",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(columns::data_type(RESULT))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Total { fold: self.fold, total: None, scales: [0; _], specials: [0; _] }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Totals { fold: self.fold, totals: Vec::new() }))
    }
}

/// For a whole input, or for a window's frame.
#[derive(Debug)]
struct Total {
    fold: Fold,
    total: Option<Numeric>,
    /// How many values of each scale are in the total. A sum has the largest scale among them.
    scales: [u64; Numeric::PRECISION_MAX as usize + 1],
    /// How many there are of each of [`SPECIALS`]. They stay out of the total, which could not give them back.
    specials: [u64; SPECIALS.len()],
}

impl Total {
    #[inline]
    fn count_of(&mut self, number: Numeric) -> &mut u64 {
        match number.is_finite() {
            true => &mut self.scales[usize::from(number.scale)],
            false => &mut self.specials[SPECIALS.partition_point(|special| special.digits < number.digits)],
        }
    }
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each(&values[0], None, |_, number| {
            *self.count_of(number) += 1;
            if number.is_finite() { self.fold.add(&mut self.total, number) } else { Ok(()) }
        })
    }

    fn supports_retract_batch(&self) -> bool {
        self.fold == Fold::Sum
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each(&values[0], None, |_, number| {
            *self.count_of(number) -= 1;
            let opposite = Numeric { digits: -number.digits, ..number };
            if number.is_finite() { self.fold.add(&mut self.total, opposite) } else { Ok(()) }
        })?;
        let largest = self.scales.iter().rposition(|&count| count > 0);
        self.total = self.total.zip(largest).map(|(total, scale)| {
            let scale = scale as u8;
            Numeric { digits: total.digits / 10_i128.pow((total.scale - scale).into()), scale }
        });
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut total = self.total;
        for (special, _) in SPECIALS.into_iter().zip(self.specials).filter(|&(_, count)| count > 0) {
            self.fold.add(&mut total, special)?;
        }
        columns::scalar(&total.map_or(Value::Null, Value::Numeric), RESULT).map_err(external)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<Total>()
    }
}

/// For GROUP BY.
struct Totals {
    fold: Fold,
    totals: Vec<Option<Numeric>>,
}

impl GroupsAccumulator for Totals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.totals.resize(group_count, None);
        for_each(&values[0], filter, |row, number| self.fold.add(&mut self.totals[groups[row]], number))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut totals = vec![None; values[0].len()];
        for_each(&values[0], filter, |row, number| self.fold.add(&mut totals[row], number))?;
        Ok(vec![to_array(&totals)?])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        to_array(&emit.take_needed(&mut self.totals))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit)?])
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Option<Numeric>>()
    }
}
