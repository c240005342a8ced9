//! `min` and `max` of text under a collation, by comparing each value with the best so far. A comparison mostly ends at the
//! first letters, and costs a tenth of making a sort key.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, StringArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};

use super::one_group::{one_group, passes};
use crate::collator::Collator;
use crate::error::external;

/// A text is better if it compares to the best so far as `better` says. Those that the collation finds equal go by their bytes.
pub fn collated_extreme(collator: Collator, better: Ordering, ignores_padding: bool) -> Arc<AggregateUDF> {
    let signature = Signature::any(1, Volatility::Immutable);
    Arc::new(Extreme { collator, better, ignores_padding, signature }.into())
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Extreme {
    collator: Collator,
    better: Ordering,
    ignores_padding: bool,
    signature: Signature,
}

impl Extreme {
    fn beats(&self, text: &str, best: &str) -> Result<bool> {
        let [left, right] = [text, best].map(|it| if self.ignores_padding { it.trim_end_matches(' ') } else { it });
        let order = self.collator.compare(left, right).map_err(external)?;
        Ok(order.then_with(|| text.cmp(best)) == self.better)
    }
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        if self.better.is_lt() { "collated_min" } else { "collated_max" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        one_group(self, call)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Bests { function: self.clone(), texts: Vec::new(), text_bytes: 0 }))
    }
}

struct Bests {
    function: Extreme,
    texts: Vec<Option<Box<str>>>,
    text_bytes: usize,
}

impl GroupsAccumulator for Bests {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.texts.resize(group_count, None);
        for (row, (text, &group)) in values[0].as_string::<i32>().iter().zip(groups).enumerate() {
            let Some(text) = text.filter(|_| passes(filter, row)) else { continue };
            if self.texts[group].as_ref().map_or(Ok(true), |best| self.function.beats(text, best))? {
                self.text_bytes += text.len();
                self.text_bytes -= self.texts[group].replace(text.into()).map_or(0, |old| old.len());
            }
        }
        Ok(())
    }

    fn merge_batch(&mut self, state: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(state, groups, None, group_count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let texts = values[0].as_string::<i32>().iter().enumerate();
        Ok(vec![Arc::new(StringArray::from_iter(texts.map(|(row, text)| text.filter(|_| passes(filter, row)))))])
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let texts = emit.take_needed(&mut self.texts);
        self.text_bytes -= texts.iter().flatten().map(|text| text.len()).sum::<usize>();
        Ok(Arc::new(StringArray::from_iter(texts)))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit)?])
    }

    fn size(&self) -> usize {
        self.text_bytes + self.texts.capacity() * size_of::<Box<str>>()
    }
}
