//! `min` or `max` of rows that come in a known order, for types whose equal values can look different, as `0` and `-0` do.
//! PostgreSQL then shows the last of the equals, or for `char` the first. The arguments are a value's sort key, and the value.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};

/// A key is better if it compares to the best so far as `better` says.
pub fn extreme(better: Ordering, keeps_first: bool) -> Arc<AggregateUDF> {
    Arc::new(Extreme { better, keeps_first, signature: Signature::any(2, Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Extreme {
    better: Ordering,
    keeps_first: bool,
    signature: Signature,
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        "extreme"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[1].clone())
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let (key, value) = (ScalarValue::Null, ScalarValue::try_from(call.return_field.data_type())?);
        Ok(Box::new(Best { better: self.better, keeps_first: self.keeps_first, key, value }))
    }
}

#[derive(Debug)]
struct Best {
    better: Ordering,
    keeps_first: bool,
    key: ScalarValue,
    value: ScalarValue,
}

impl Accumulator for Best {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let (keys, values) = (&arguments[0], &arguments[1]);
        for row in (0..values.len()).filter(|&row| values.is_valid(row)) {
            let key = ScalarValue::try_from_array(keys, row)?;
            let order = if self.value.is_null() { self.better } else { key.try_cmp(&self.key)? };
            if order == self.better || order.is_eq() && !self.keeps_first {
                (self.key, self.value) = (key, ScalarValue::try_from_array(values, row)?);
            }
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.value.clone())
    }

    fn size(&self) -> usize {
        self.key.size() + self.value.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("rows in a known order are never split")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("rows in a known order are never split")
    }
}
