//! A group's values as one array, NULLs included, in the order in which they come. Of no rows it is NULL.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use freshet_types::Type;
use freshet_value::array::stored_list;

use crate::columns::Reader;
use crate::error::{external, out_of_memory};

/// Arrow's offsets have 32 bits.
const BYTES_MAX: usize = 1 << 30;

pub fn collect(element: Type) -> Arc<AggregateUDF> {
    Arc::new(Collect { element, signature: Signature::any(1, Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Collect {
    element: Type,
    signature: Signature,
}

impl AggregateUDFImpl for Collect {
    fn name(&self) -> &str {
        "collect"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Binary)
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |(part, ty)| Arc::new(Field::new(format!("{}[{part}]", call.name), ty, true));
        Ok([("count", DataType::Int64), ("elements", DataType::Binary)].map(field).into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Collected { element: self.element, count: 0, stored: Vec::new() }))
    }
}

#[derive(Debug)]
struct Collected {
    element: Type,
    count: usize,
    /// As a row holds them.
    stored: Vec<u8>,
}

impl Collected {
    fn check_size(&self) -> Result<()> {
        if self.stored.len() > BYTES_MAX { Err(external(out_of_memory())) } else { Ok(()) }
    }
}

impl Accumulator for Collected {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let reader = Reader::new(&values[0], self.element);
        (0..values[0].len()).for_each(|row| reader.field(row).encode(&mut self.stored));
        self.count += values[0].len();
        self.check_size()
    }

    fn merge_batch(&mut self, state: &[ArrayRef]) -> Result<()> {
        self.count += state[0].as_primitive::<Int64Type>().iter().flatten().sum::<i64>() as usize;
        state[1].as_binary::<i32>().iter().flatten().for_each(|part| self.stored.extend_from_slice(part));
        self.check_size()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Binary((self.count > 0).then(|| stored_list(self.count, &self.stored))))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![(self.count as i64).into(), ScalarValue::Binary(Some(self.stored.clone()))])
    }

    fn size(&self) -> usize {
        size_of::<Collected>() + self.stored.capacity()
    }
}
