//! `percentile_cont` and `percentile_disc` of constant fractions, and `mode`, for any number of values.
//!
//! A percentile selects its values from those of the group, in linear time. If a group does not fit in memory, the query's
//! [second attempt](crate::engine) sorts the rows, which can spill, and [ranks](Percentile::of_ranked) them. Then only the
//! rows whose ranks the fractions name are kept.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::buffer::{BooleanBuffer, OffsetBuffer};
use datafusion::arrow::datatypes::{DataType, FieldRef, Float64Type, Int64Type, UInt64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::{AggregateFunction, ScalarFunction};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};
use freshet_sql::scalar::percentiles_among;
use freshet_types::row::Field;
use freshet_types::{SqlResult, Type, Value};

use super::comparable::comparable_array;
use super::gathered::{Finish, gathered, state_fields};
use super::one_group::one_group;
use super::ordinal::ordinal_of;
use crate::collator::Collator;
use crate::columns::{Builder, Reader, data_type};
use crate::error::external;
use crate::numerics::Narrow;

/// With more selections than this, sorting is quicker.
const SELECTIONS_MAX: usize = 8;

/// Which of the three it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pick {
    Continuous,
    Discrete,
    Mode,
}

/// One call. Its arguments are the value, and its sort key unless it can order the values without that.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Percentile {
    pub pick: Pick,
    /// A float, an array of them, or NULL.
    pub fractions: ScalarValue,
    pub is_descending: bool,
    pub value_type: Type,
    /// If the values are text under a collation.
    pub collator: Option<Collator>,
    /// The function that makes the sort key, with its operands after the value, if the key is no argument.
    pub key_call: Option<ScalarFunction>,
    pub returns: Type,
    /// The arguments are the value, its place from 1 in ascending order, and how many values are not NULL.
    pub is_ranked: bool,
}

impl Percentile {
    /// The call as DataFusion's.
    pub fn function(self) -> Arc<AggregateUDF> {
        Arc::new(Function { call: self, signature: Signature::variadic_any(Volatility::Immutable) }.into())
    }

    /// If `call` is a percentile: the same function for rows that are ranked, and the key to rank them by.
    pub fn of_ranked(call: &AggregateFunction) -> Option<(Arc<AggregateUDF>, Expr)> {
        let (own, last) = (&call.func.inner().downcast_ref::<Function>()?.call, call.params.args.last()?);
        let key = own
            .key_call
            .as_ref()
            .map_or(last.clone(), |key| key.func.call([std::slice::from_ref(last), &key.args].concat()));
        (own.pick != Pick::Mode).then(|| (Percentile { is_ranked: true, ..own.clone() }.function(), key))
    }

    fn fractions(&self) -> Value {
        match &self.fractions {
            ScalarValue::Float64(Some(fraction)) => Value::Float(*fraction),
            ScalarValue::Binary(Some(array)) => Value::Bytes(array.clone()),
            _ => Value::Null,
        }
    }

    /// The result for `count` values, which `ascending` gives by their places from 0.
    fn among<'a>(&self, count: usize, mut ascending: impl FnMut(usize) -> Field<'a>) -> SqlResult<Value> {
        let nth = |place| ascending(if self.is_descending { count - 1 - place } else { place });
        match count {
            0 => Ok(Value::Null),
            _ => percentiles_among(&self.fractions(), self.pick == Pick::Continuous, count, nth),
        }
    }

    fn each_group(
        &self,
        groups: &OffsetBuffer<i32>,
        mut result: impl FnMut(Range<usize>) -> SqlResult<Value>,
    ) -> Result<ArrayRef> {
        let mut results = Builder::new(self.returns, groups.len());
        for ends in groups.windows(2) {
            results.push((&result(ends[0] as usize..ends[1] as usize).map_err(external)?).into()).map_err(external)?;
        }
        Ok(results.finish())
    }

    fn by_keys<K: Ord>(
        &self,
        values: Reader,
        groups: &OffsetBuffer<i32>,
        key: impl Fn(usize) -> K,
    ) -> Result<ArrayRef> {
        let mut keyed = Vec::new();
        self.each_group(groups, |rows| {
            keyed.clear();
            keyed.extend(rows.map(|row| (key(row), row)));
            if self.pick == Pick::Mode {
                keyed.sort_by(|left, right| left.0.cmp(&right.0));
                if self.is_descending {
                    keyed.reverse();
                }
                // Of several that are as frequent, the first.
                let longest = keyed.chunk_by(|left, right| left.0 == right.0).rev().max_by_key(|run| run.len());
                return Ok(longest.map_or(Field::Null, |run| values.field(run[0].1)).to_value()?);
            }
            let mut selections = 0;
            self.among(keyed.len(), |place| {
                selections += 1;
                match selections {
                    ..SELECTIONS_MAX => _ = keyed.select_nth_unstable(place),
                    SELECTIONS_MAX => keyed.sort_unstable(),
                    _ => {}
                }
                values.field(keyed[place].1)
            })
        })
    }
}

impl Finish for Percentile {
    fn wanted(&self, arguments: &[ArrayRef]) -> Option<BooleanBuffer> {
        if !self.is_ranked {
            return arguments[0].nulls().map(|nulls| nulls.inner().clone());
        }
        let (ranks, counts) = (arguments[1].as_primitive::<UInt64Type>(), arguments[2].as_primitive::<Int64Type>());
        let (mut count, mut places) = (0, Vec::new());
        Some(BooleanBuffer::collect_bool(ranks.len(), |row| {
            if count != counts.value(row) {
                // The first row is always kept, so that a bad fraction is met again at the end.
                (count, places) = (counts.value(row), vec![0]);
                _ = self.among(count as usize, |place| {
                    places.push(place as u64);
                    Field::Float(0.0)
                });
                places.sort_unstable();
            }
            places.binary_search(&(ranks.value(row) - 1)).is_ok()
        }))
    }

    fn finish(&self, arguments: &[ArrayRef], groups: &OffsetBuffer<i32>) -> Result<ArrayRef> {
        let (values, keys) = (Reader::new(&arguments[0], self.value_type), &arguments[arguments.len() - 1]);
        if groups.len() > 1 {
            // One bad fraction is an error even for a group that has no values.
            percentiles_among(&self.fractions(), false, 0, |_| Field::Null).map_err(external)?;
        }
        if self.is_ranked {
            let (ranks, counts) = (arguments[1].as_primitive::<UInt64Type>(), keys.as_primitive::<Int64Type>());
            return self.each_group(groups, |rows| {
                let ranked = |place| rows.clone().find(|&row| ranks.value(row) == place as u64 + 1);
                let count = rows.clone().next().map_or(0, |row| counts.value(row) as usize);
                self.among(count, |place| values.field(ranked(place).expect("the row was wanted")))
            });
        }
        if let Some(integers) = keys.as_primitive_opt::<Int64Type>() {
            self.by_keys(values, groups, |row| integers.value(row))
        } else if let Some(floats) = keys.as_primitive_opt::<Float64Type>() {
            // Adding zero makes the two zeros one.
            self.by_keys(values, groups, |row| ordinal_of(floats.value(row) + 0.0))
        } else if let Reader::Numeric(numerics) = values
            && let Some(narrow) = Narrow::of(numerics)
        {
            self.by_keys(values, groups, |row| narrow.digits[row])
        } else if let Some(collator) = &self.collator {
            let texts = keys.as_string::<i32>();
            self.by_keys(values, groups, |row| Collated(texts.value(row), collator))
        } else {
            let keys = &if self.key_call.is_some() { comparable_array(keys.clone()) } else { keys.clone() };
            let converter = RowConverter::new(vec![SortField::new(keys.data_type().clone())])?;
            let keys = converter.convert_columns(std::slice::from_ref(keys))?;
            self.by_keys(values, groups, |row| keys.row(row).data())
        }
    }
}

/// A text that is ordered by its collation.
struct Collated<'a>(&'a str, &'a Collator);

impl Ord for Collated<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.1.compare(self.0, other.0).expect("the binder has checked that the collation has an order")
    }
}

impl PartialOrd for Collated<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Collated<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Collated<'_> {}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Function {
    call: Percentile,
    signature: Signature,
}

impl AggregateUDFImpl for Function {
    fn name(&self) -> &str {
        "percentile"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(data_type(self.call.returns))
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
        Ok(gathered(&call, self.call.clone()))
    }
}
