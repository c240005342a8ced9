//! Lets an aggregate that is written for GROUP BY serve a query that has none. It gives its result once, so it is not for windows.

use std::fmt;

use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, new_empty_array};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, EmitTo, GroupsAccumulator};
use parking_lot::Mutex;

/// An accumulator of `function` to which all rows are one group.
pub fn one_group(function: &dyn AggregateUDFImpl, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
    let no_rows = Vec::from_iter(call.expr_fields.iter().map(|field| new_empty_array(field.data_type())));
    let mut groups = function.create_groups_accumulator(call)?;
    // The group exists even if it gets no row.
    groups.update_batch(&no_rows, &[], None, 1)?;
    Ok(Box::new(OneGroup(Mutex::new(groups))))
}

/// Whether an aggregate's FILTER, if it has one, lets the row in.
#[inline(always)]
pub fn passes(filter: Option<&BooleanArray>, row: usize) -> bool {
    filter.is_none_or(|filter| filter.is_valid(row) && filter.value(row))
}

/// The lock is there only because an accumulator must be `Sync`.
struct OneGroup(Mutex<Box<dyn GroupsAccumulator>>);

impl fmt::Debug for OneGroup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OneGroup")
    }
}

impl Accumulator for OneGroup {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.get_mut().update_batch(values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        self.0.get_mut().merge_batch(state, &vec![0; state[0].len()], 1)
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.0.get_mut().evaluate(EmitTo::All)?, 0)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.get_mut().state(EmitTo::All)?.iter().map(|part| ScalarValue::try_from_array(part, 0)).collect()
    }

    fn size(&self) -> usize {
        self.0.lock().size()
    }
}
