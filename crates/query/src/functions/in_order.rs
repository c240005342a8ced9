//! An aggregate that is given its values in a set order. It [gathers](super::gathered) them with their sort keys, and folds them at the end.
//! So it does not matter how the plan splits or shuffles the rows, and each aggregate of a query may have its own order.
//!
//! Ties stay in the order in which they came. All of a query's aggregates are given their rows, and merge their states, in one
//! order, so those with the same keys agree on their ties: the nth values of two arrays are those of one row.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, UInt32Array, new_empty_array};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{SortOptions, take_arrays};
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, GroupsAccumulator, Signature, SortExpr, Volatility,
};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};

use super::gathered::{Finish, gathered, state_fields};
use super::one_group::one_group;

/// The aggregate to call instead of `function`, and its arguments.
pub fn in_order(function: Arc<AggregateUDF>, args: Vec<Expr>, order: &[SortExpr]) -> (Arc<AggregateUDF>, Vec<Expr>) {
    let direction = |sort: &SortExpr| SortOptions { descending: !sort.asc, nulls_first: sort.nulls_first };
    let (directions, signature) =
        (order.iter().map(direction).collect(), Signature::variadic_any(Volatility::Immutable));
    let args = order.iter().map(|sort| sort.expr.clone()).chain(args).collect();
    (Arc::new(InOrder { function, directions, signature }.into()), args)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct InOrder {
    function: Arc<AggregateUDF>,
    /// One for each of the first arguments, which are the sort keys.
    directions: Vec<SortOptions>,
    signature: Signature,
}

impl AggregateUDFImpl for InOrder {
    fn name(&self) -> &str {
        "in_order"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.function.return_type(&types[self.directions.len()..])
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(state_fields(&call))
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        one_group(self, call)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let aggregate = AggregateExprBuilder::new(self.function.clone(), call.exprs[self.directions.len()..].to_vec());
        let aggregate = aggregate.schema(Arc::new(Schema::clone(call.schema))).alias(call.name).build()?;
        let field =
            |(field, direction): (&FieldRef, &_)| SortField::new_with_options(field.data_type().clone(), *direction);
        let keys = call.expr_fields.iter().zip(&self.directions).map(field).collect();
        Ok(gathered(&call, Sorted { aggregate, keys }))
    }
}

struct Sorted {
    aggregate: AggregateFunctionExpr,
    keys: Vec<SortField>,
}

impl Sorted {
    /// The rows of each group, in the order of their keys.
    fn order(&self, keys: &[ArrayRef], groups: &OffsetBuffer<i32>) -> Result<UInt32Array> {
        let keys = RowConverter::new(self.keys.clone())?.convert_columns(keys)?;
        let mut order = Vec::from_iter(0..keys.num_rows() as u32);
        for ends in groups.windows(2) {
            order[ends[0] as usize..ends[1] as usize].sort_by_key(|&row| keys.row(row as usize));
        }
        Ok(order.into())
    }
}

impl Finish for Sorted {
    fn finish(&self, arguments: &[ArrayRef], groups: &OffsetBuffer<i32>) -> Result<ArrayRef> {
        if groups.len() == 1 {
            return Ok(new_empty_array(self.aggregate.field().data_type()));
        }
        let (keys, values) = arguments.split_at(self.keys.len());
        let order = self.order(keys, groups)?;
        let fold = |ends: &[i32]| {
            let rows = order.slice(ends[0] as usize, (ends[1] - ends[0]) as usize);
            let mut accumulator = self.aggregate.create_accumulator()?;
            accumulator.update_batch(&take_arrays(values, &rows, None)?)?;
            accumulator.evaluate()
        };
        ScalarValue::iter_to_array(groups.windows(2).map(fold).collect::<Result<Vec<_>>>()?)
    }
}
