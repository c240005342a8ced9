//! The [statistics of floats](Statistic), as DataFusion's aggregates.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use freshet_sql::scalar::{Moments, Statistic};

use crate::error::external;

/// The aggregate that computes `statistic`.
pub fn of_floats(statistic: Statistic) -> Arc<AggregateUDF> {
    Arc::new(Floats { statistic, signature: Signature::any(1, Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Floats {
    statistic: Statistic,
    signature: Signature,
}

impl AggregateUDFImpl for Floats {
    fn name(&self) -> &str {
        match self.statistic {
            Statistic::Sum => "float_sum",
            Statistic::SumOfReals => "real_sum",
            Statistic::Mean => "float_avg",
            Statistic::Variance { of_sample } => ["var_pop", "var_samp"][usize::from(of_sample)],
            Statistic::Deviation { of_sample } => ["stddev_pop", "stddev_samp"][usize::from(of_sample)],
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |part| Arc::new(Field::new(format!("{}[{part}]", call.name), DataType::Float64, true));
        Ok(["count", "sum", "spread"].map(field).into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Total { statistic: self.statistic, total: Moments::default() }))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Totals { statistic: self.statistic, totals: Vec::new() }))
    }
}

fn to_state(totals: &[Moments]) -> Vec<ArrayRef> {
    let column = |part: fn(&Moments) -> f64| Arc::new(Float64Array::from_iter_values(totals.iter().map(part))) as _;
    vec![column(|it| it.count), column(|it| it.sum), column(|it| it.spread)]
}

fn from_state(state: &[ArrayRef]) -> impl Iterator<Item = Moments> {
    let [counts, sums, spreads] = [0, 1, 2].map(|part| state[part].as_primitive::<Float64Type>().values());
    (0..counts.len()).map(move |row| Moments { count: counts[row], sum: sums[row], spread: spreads[row] })
}

/// For a whole input, or for a frame that only grows.
#[derive(Debug)]
struct Total {
    statistic: Statistic,
    total: Moments,
}

impl Accumulator for Total {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let mut values = values[0].as_primitive::<Float64Type>().iter().flatten();
        self.total = values.try_fold(self.total, |total, value| self.statistic.add(total, value)).map_err(external)?;
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        self.total = from_state(state)
            .try_fold(self.total, |total, part| self.statistic.merge(total, part))
            .map_err(external)?;
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.statistic.of(self.total).into())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok([self.total.count, self.total.sum, self.total.spread].map(ScalarValue::from).into())
    }

    fn size(&self) -> usize {
        size_of::<Total>()
    }
}

/// For GROUP BY.
struct Totals {
    statistic: Statistic,
    totals: Vec<Moments>,
}

impl GroupsAccumulator for Totals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.totals.resize(group_count, Moments::default());
        let values = values[0].as_primitive::<Float64Type>();
        for (row, &group) in groups.iter().enumerate() {
            if values.is_valid(row) && filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row)) {
                self.totals[group] = self.statistic.add(self.totals[group], values.value(row)).map_err(external)?;
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.totals.resize(group_count, Moments::default());
        for (part, &group) in from_state(state).zip(groups) {
            self.totals[group] = self.statistic.merge(self.totals[group], part).map_err(external)?;
        }
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let (mut alone, rows) = (Totals { statistic: self.statistic, totals: Vec::new() }, values[0].len());
        alone.update_batch(values, &Vec::from_iter(0..rows), filter, rows)?;
        Ok(to_state(&alone.totals))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let totals = emit.take_needed(&mut self.totals);
        Ok(Arc::new(Float64Array::from_iter(totals.into_iter().map(|total| self.statistic.of(total)))))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(to_state(&emit.take_needed(&mut self.totals)))
    }

    fn size(&self) -> usize {
        self.totals.capacity() * size_of::<Moments>()
    }
}
