//! The first value that a group meets, NULL or not. DataFusion's `first_value` keeps an accumulator of its own for each group.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_null_array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{interleave, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, Expr, GroupsAccumulator, Signature, Volatility,
};

use super::one_group::{one_group, passes};

/// The place of a group that has had no row. The first array is one NULL.
const UNSET: (u32, u32) = (0, 0);

/// The aggregate of `value`.
pub fn any_value(value: Expr) -> Expr {
    AggregateUDF::from(AnyValue(Signature::any(1, Volatility::Immutable))).call(vec![value])
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct AnyValue(Signature);

impl AggregateUDFImpl for AnyValue {
    fn name(&self) -> &str {
        "first_value"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |(part, ty)| Arc::new(Field::new(format!("{}[{part}]", call.name), ty, true));
        Ok([("value", call.return_type().clone()), ("is set", DataType::Boolean)].map(field).into())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        one_group(self, call)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Firsts {
            arrays: vec![new_null_array(call.return_type(), 1)],
            places: Vec::new(),
            set_count: 0,
            array_bytes: 0,
        }))
    }
}

struct Firsts {
    arrays: Vec<ArrayRef>,
    /// For each group, which array has its value, and in which row.
    places: Vec<(u32, u32)>,
    /// How many groups have their value.
    set_count: usize,
    array_bytes: usize,
}

impl Firsts {
    fn values_at(&self, places: &[(u32, u32)]) -> Result<ArrayRef> {
        let places = Vec::from_iter(places.iter().map(|&(array, row)| (array as usize, row as usize)));
        Ok(interleave(&Vec::from_iter(self.arrays.iter().map(AsRef::as_ref)), &places)?)
    }
}

impl GroupsAccumulator for Firsts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.places.resize(group_count, UNSET);
        let mut rows = Vec::new();
        for (row, &group) in groups.iter().enumerate() {
            if self.set_count == group_count {
                break;
            }
            if self.places[group] == UNSET && passes(filter, row) {
                self.places[group] = (self.arrays.len() as u32, rows.len() as u32);
                rows.push(row as u32);
                self.set_count += 1;
            }
        }
        if !rows.is_empty() {
            let firsts = take(&values[0], &UInt32Array::from(rows), None)?;
            self.array_bytes += firsts.get_array_memory_size();
            self.arrays.push(firsts);
        }
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(state, groups, Some(state[1].as_boolean()), group_count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let is_set = filter.cloned().unwrap_or_else(|| BooleanBuffer::new_set(values[0].len()).into());
        Ok(vec![values[0].clone(), Arc::new(is_set)])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(self.state(emit)?.swap_remove(0))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let given = emit.take_needed(&mut self.places);
        let is_set = BooleanArray::from(BooleanBuffer::collect_bool(given.len(), |group| given[group] != UNSET));
        self.set_count -= is_set.true_count();
        let (values, rest) = (self.values_at(&given)?, self.values_at(&self.places)?);
        for (place, row) in self.places.iter_mut().zip(0..).filter(|(place, _)| **place != UNSET) {
            *place = (1, row);
        }
        self.array_bytes = rest.get_array_memory_size();
        self.arrays.splice(1.., [rest]);
        Ok(vec![values, Arc::new(is_set)])
    }

    fn size(&self) -> usize {
        self.array_bytes + self.places.capacity() * size_of_val(&UNSET)
    }
}
