//! Exact `sum`, `min` and `max` of numerics, and `sum` of bigints and intervals. DataFusion's own sum wraps around.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use freshet_types::row::Field;
use freshet_types::{Numeric, SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::interval;
use freshet_value::numeric::{self, NUMERIC, Rounding};

use crate::columns::{self, Builder, Reader};
use crate::error::external;
use crate::kernels::sums::Sums;
use crate::numerics::{Narrow, unpack};

const SPECIALS: [Numeric; 3] = [Numeric::NEG_INFINITY, Numeric::INFINITY, Numeric::NAN];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fold {
    Sum,
    Min,
    Max,
    SumOfIntervals,
}

impl Fold {
    pub fn function(self) -> Arc<AggregateUDF> {
        Arc::new(Exact { fold: self, signature: Signature::any(1, Volatility::Immutable) }.into())
    }

    fn result(self) -> Type {
        match self {
            Fold::SumOfIntervals => Type::Interval,
            Fold::Sum | Fold::Min | Fold::Max => NUMERIC,
        }
    }

    /// `total` is NULL until it has had a value.
    #[inline(always)]
    fn add(self, total: &mut Value, next: Field<'_>) -> Result<()> {
        if let (Fold::Sum, Value::Numeric(total), Field::Numeric(next)) = (self, &mut *total, next)
            && let Some(sum) = numeric::add_small(*total, next)
        {
            *total = sum;
            return Ok(());
        }
        if let (Fold::Min | Fold::Max, Value::Numeric(best), Field::Numeric(next)) = (self, &mut *total, next)
            && best.scale == next.scale
            && best.is_finite()
            && next.is_finite()
        {
            best.digits = if self == Fold::Min { best.digits.min(next.digits) } else { best.digits.max(next.digits) };
            return Ok(());
        }
        self.add_any(total, next).map_err(external)
    }

    fn add_any(self, total: &mut Value, next: Field<'_>) -> SqlResult<()> {
        *total = match (self, Field::from(&*total), next) {
            (_, Field::Null, _) => next.to_value()?,
            (_, Field::Interval(total), Field::Interval(next)) => Value::Interval(interval::add(total, next)?),
            (Fold::Sum, total, _) => Arithmetic::Add.on_numerics(total, next)?,
            (Fold::Min, least, _) if numeric::compare(least, next).is_lt() => return Ok(()),
            (Fold::Max, greatest, _) if numeric::compare(greatest, next).is_gt() => return Ok(()),
            _ => next.to_value()?,
        };
        Ok(())
    }

    /// The values, if they can be added as integers. Those that do not pass the filter are NULL.
    fn summands(self, array: &ArrayRef, filter: Option<&BooleanArray>) -> Option<Narrow> {
        let mut numbers = match array.as_primitive_opt::<Int64Type>() {
            _ if self != Fold::Sum || array.is_empty() => return None,
            Some(ints) => Narrow { digits: ints.values().to_vec(), scale: 0, nulls: ints.nulls().cloned() },
            None => Narrow::of(array.as_binary())?,
        };
        if let Some(filter) = filter {
            let passed = NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls());
            numbers.nulls = NullBuffer::union(numbers.nulls.as_ref(), passed.as_ref());
        }
        Some(numbers)
    }

    fn to_array(self, totals: &[Value]) -> Result<ArrayRef> {
        let mut array = Builder::new(self.result(), totals.len());
        for total in totals {
            array.push(total.into()).map_err(external)?;
        }
        Ok(array.finish())
    }
}

/// Visits the values that are not NULL and pass the filter. An integer is shown as a numeric.
#[inline(always)]
fn for_each(
    array: &ArrayRef,
    filter: Option<&BooleanArray>,
    mut visit: impl FnMut(usize, Field<'_>) -> Result<()>,
) -> Result<()> {
    let (nulls, passes) = (array.nulls(), |row| filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row)));
    let mut rows = (0..array.len()).filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row)) && passes(row));
    if let Some(ints) = array.as_primitive_opt::<Int64Type>() {
        rows.try_for_each(|row| visit(row, Field::Numeric(Numeric { digits: ints.value(row).into(), scale: 0 })))
    } else if let Some(numbers) = array.as_binary_opt::<i32>() {
        rows.try_for_each(|row| visit(row, unpack(numbers.value(row))))
    } else {
        let intervals = Reader::new(array, Type::Interval);
        rows.try_for_each(|row| visit(row, intervals.field(row)))
    }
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
            Fold::SumOfIntervals => "interval_sum",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(columns::data_type(self.fold.result()))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Total { fold: self.fold, total: Value::Null }))
    }

    fn create_sliding_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        match self.fold {
            Fold::Sum => Ok(Box::new(SlidingSum::default())),
            _ => self.accumulator(call),
        }
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Totals { fold: self.fold, sums: Sums::default(), totals: Vec::new(), big_bytes: 0 }))
    }
}

/// For a whole input, or for a frame that only grows.
#[derive(Debug)]
struct Total {
    fold: Fold,
    total: Value,
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        if let Some(Narrow { mut digits, scale, nulls }) = self.fold.summands(&values[0], None)
            && values[0].null_count() < digits.len()
        {
            nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| digits[row] = 0));
            let sum = Numeric { digits: digits.into_iter().map(i128::from).sum(), scale };
            return self.fold.add(&mut self.total, Field::Numeric(sum));
        }
        for_each(&values[0], None, |_, value| self.fold.add(&mut self.total, value))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        columns::scalar(&self.total, self.fold.result()).map_err(external)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<Total>() + big_bytes(&self.total)
    }
}

fn big_bytes(total: &Value) -> usize {
    if let Value::BigNumeric(text) = total { text.len() } else { 0 }
}

/// For a frame that values leave, too.
#[derive(Clone, Debug)]
pub struct SlidingSum {
    total: Value,
    /// Each scale that values in the total have, and how many do. A sum has the largest scale among them.
    scales: Vec<(i64, u64)>,
    /// How many there are of each of [`SPECIALS`]. They stay out of the total, which could not give them back.
    specials: [u64; SPECIALS.len()],
}

impl Default for SlidingSum {
    fn default() -> SlidingSum {
        SlidingSum { total: Value::Null, scales: Vec::new(), specials: [0; _] }
    }
}

impl SlidingSum {
    /// Adds a numeric.
    #[inline(always)]
    pub fn enter(&mut self, number: Field<'_>) -> Result<()> {
        *self.count_of(number) += 1;
        if numeric::special(number).is_none() { Fold::Sum.add(&mut self.total, number) } else { Ok(()) }
    }

    /// Takes out a numeric that was added.
    pub fn leave(&mut self, number: Field<'_>) -> Result<()> {
        *self.count_of(number) -= 1;
        if numeric::special(number).is_none() {
            self.total = Arithmetic::Subtract.on_numerics((&self.total).into(), number).map_err(external)?;
        }
        if self.scales.extract_if(.., |(_, count)| *count == 0).count() > 0 {
            self.total = match self.scales.iter().max() {
                Some(&(scale, _)) => {
                    numeric::round((&self.total).into(), scale, Rounding::TowardZero).map_err(external)?
                }
                None => Value::Null,
            };
        }
        Ok(())
    }

    /// The sum of the numerics that are in it.
    #[inline(always)]
    pub fn sum(&self) -> Result<Value> {
        let mut total = self.total.clone();
        for (special, _) in SPECIALS.iter().zip(&self.specials).filter(|(_, count)| **count > 0) {
            Fold::Sum.add(&mut total, Field::Numeric(*special))?;
        }
        Ok(total)
    }

    #[inline(always)]
    fn count_of(&mut self, number: Field<'_>) -> &mut u64 {
        if numeric::special(number).is_some()
            && let Some(index) = SPECIALS.iter().position(|&special| number == Field::Numeric(special))
        {
            return &mut self.specials[index];
        }
        let scale = numeric::scale(number);
        let index = self.scales.iter().position(|known| known.0 == scale).unwrap_or_else(|| {
            self.scales.push((scale, 0));
            self.scales.len() - 1
        });
        &mut self.scales[index].1
    }
}

impl Accumulator for SlidingSum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each(&values[0], None, |_, number| self.enter(number))
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for_each(&values[0], None, |_, number| self.leave(number))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.update_batch(states)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        columns::scalar(&self.sum()?, NUMERIC).map_err(external)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![self.evaluate()?])
    }

    fn size(&self) -> usize {
        size_of::<SlidingSum>() + big_bytes(&self.total)
    }
}

/// For GROUP BY.
struct Totals {
    fold: Fold,
    sums: Sums,
    /// Of what `sums` did not take. It is empty until there is such a value.
    totals: Vec<Value>,
    /// What the big numerics among them take besides.
    big_bytes: usize,
}

impl Totals {
    #[inline(always)]
    fn add(&mut self, group: usize, value: Field<'_>) -> Result<()> {
        if group >= self.totals.len() {
            self.totals.resize(group + 1, Value::Null);
        }
        let total = &mut self.totals[group];
        self.big_bytes -= big_bytes(total);
        let outcome = self.fold.add(total, value);
        self.big_bytes += big_bytes(total);
        outcome
    }
}

impl GroupsAccumulator for Totals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.sums.resize(group_count);
        if let Some(numbers) = self.fold.summands(&values[0], filter) {
            let left_over = self.sums.add_all(&numbers, groups);
            return left_over.into_iter().try_for_each(|(group, number)| self.add(group, Field::Numeric(number)));
        }
        for_each(&values[0], filter, |row, value| match value {
            Field::Numeric(number) if self.fold == Fold::Sum && self.sums.add(groups[row], number) => Ok(()),
            _ => self.add(groups[row], value),
        })
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        if let Some(numbers) = self.fold.summands(&values[0], filter) {
            return Ok(vec![numbers.into_array()]);
        }
        let mut totals = vec![Value::Null; values[0].len()];
        for_each(&values[0], filter, |row, number| self.fold.add(&mut totals[row], number))?;
        Ok(vec![self.fold.to_array(&totals)?])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let sums = self.sums.take(emit);
        if self.totals.is_empty() && self.fold == Fold::Sum {
            return Ok(sums.into_array());
        }
        self.totals.resize(self.totals.len().max(sums.digits.len()), Value::Null);
        let mut totals = emit.take_needed(&mut self.totals);
        self.big_bytes -= totals.iter().map(big_bytes).sum::<usize>();
        for_each(&sums.into_array(), None, |group, sum| self.fold.add(&mut totals[group], sum))?;
        self.fold.to_array(&totals)
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit)?])
    }

    fn size(&self) -> usize {
        self.sums.bytes() + self.totals.capacity() * size_of::<Value>() + self.big_bytes
    }
}
