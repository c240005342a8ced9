//! An aggregate over a frame that rows enter and leave. The common ones take a value at a time, and any other goes through
//! its DataFusion accumulator.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, NullArray, RecordBatch};
use datafusion::arrow::compute::filter;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::window::{AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr};
use datafusion::physical_plan::WindowExpr;
use freshet_sql::scalar::{Moments, Statistic};
use freshet_types::row::Field;
use freshet_types::{Numeric, Type, Value};
use freshet_value::numeric::NUMERIC;

use crate::columns::{Builder, Reader};
use crate::engine::gathering::may_be_long;
use crate::error::external;
use crate::functions::exact::SlidingSum;
use crate::functions::one_group::passes;

/// How the frame changes before its next result. Rows are numbered within a batch.
pub struct Step {
    /// All rows leave, before any enter.
    pub clears: bool,
    pub entering: Range<usize>,
    /// The rows that entered first, which leave last of all.
    pub leaving: Range<usize>,
}

/// A frame's state. It is never empty when it is asked for a result.
pub trait Frame: Send {
    /// The result after each of `steps`, of which there is at least one.
    fn run(&mut self, batch: &RecordBatch, steps: &[Step]) -> Result<ArrayRef>;
}

/// An aggregate whose results are short.
#[derive(Clone)]
pub enum Aggregate {
    CountOfRows,
    Call(Arc<dyn WindowExpr>),
}

/// The call as an aggregate, and its function's name.
fn as_aggregate(call: &Arc<dyn WindowExpr>) -> Option<(&dyn AggregateWindowExpr, &str)> {
    if let Some(plain) = call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        return Some((plain, plain.get_aggregate_expr().fun().name()));
    }
    let sliding = call.as_any().downcast_ref::<SlidingAggregateWindowExpr>()?;
    Some((sliding, sliding.get_aggregate_expr().fun().name()))
}

impl Aggregate {
    /// `None` if `call` is no aggregate, or may have long results.
    pub fn of(call: &Arc<dyn WindowExpr>) -> Option<Aggregate> {
        let is_short = as_aggregate(call)?.1.starts_with("exact_") || !may_be_long(&*call.field().ok()?);
        is_short.then(|| Aggregate::Call(call.clone()))
    }

    /// An empty frame.
    pub fn frame(&self) -> Box<dyn Frame> {
        let Aggregate::Call(call) = self else { return self.by_values(Count(0)) };
        let is_integer = call.field().is_ok_and(|field| *field.data_type() == DataType::Int64);
        let slides = !call.get_window_frame().start_bound.is_unbounded();
        let floats = |statistic| Floats { statistic, total: Moments::default(), values: slides.then(VecDeque::new) };
        match as_aggregate(call).expect("it was checked").1 {
            "count" => self.by_values(Count(0)),
            "sum" if is_integer => self.by_values(IntegerSum { total: 0, count: 0 }),
            name @ ("min" | "max") if is_integer => {
                self.by_values(IntegerExtreme { is_max: name == "max", contenders: VecDeque::new() })
            }
            "exact_sum" => self.by_values(SlidingSum::default()),
            "float_sum" => self.by_values(floats(Statistic::Sum)),
            "float_avg" => self.by_values(floats(Statistic::Mean)),
            _ => Box::new(ByAccumulator { call: call.clone(), accumulator: None }),
        }
    }

    fn by_values(&self, empty: impl Running) -> Box<dyn Frame> {
        Box::new(ByValues { aggregate: self.clone(), state: empty.clone(), empty })
    }
}

/// The arguments of `call` for each row, and what its FILTER says.
fn inputs(call: &Arc<dyn WindowExpr>, batch: &RecordBatch) -> Result<(Vec<ArrayRef>, Option<BooleanArray>)> {
    let condition = as_aggregate(call).and_then(|(aggregate, _)| aggregate.filter_expr());
    let passed = condition.map(|condition| condition.evaluate(batch)?.into_array(batch.num_rows())).transpose()?;
    Ok((call.evaluate_args(batch)?, passed.map(|passed| passed.as_boolean().clone())))
}

/// An aggregate of values that are not NULL.
trait Running: Clone + Send + 'static {
    const RETURNS: Type;

    fn add(&mut self, value: Field<'_>) -> Result<()>;

    /// Takes out the oldest value.
    fn remove(&mut self, value: Field<'_>) -> Result<()>;

    fn result(&self) -> Result<Value>;
}

struct ByValues<R> {
    aggregate: Aggregate,
    state: R,
    empty: R,
}

impl<R: Running> Frame for ByValues<R> {
    fn run(&mut self, batch: &RecordBatch, steps: &[Step]) -> Result<ArrayRef> {
        let (arguments, passed) = match &self.aggregate {
            Aggregate::Call(call) => inputs(call, batch)?,
            // Such an array has no buffer of NULLs, so each of its rows counts.
            Aggregate::CountOfRows => (vec![Arc::new(NullArray::new(batch.num_rows())) as _], None),
        };
        let values = &arguments[0];
        let reader = match values.data_type() {
            DataType::Int64 => Some(Reader::new(values, Type::Int8)),
            // A count does not look at its values.
            _ => (R::RETURNS != Type::Int8).then(|| Reader::new(values, R::RETURNS)),
        };
        let (nulls, value) = (values.nulls(), |row| reader.map_or(Field::Null, |reader| reader.field(row)));
        let counts = |&row: &usize| nulls.is_none_or(|nulls| nulls.is_valid(row)) && passes(passed.as_ref(), row);
        let mut results = Builder::new(R::RETURNS, steps.len());
        for step in steps {
            if step.clears {
                self.state.clone_from(&self.empty);
            }
            step.entering.clone().filter(counts).try_for_each(|row| self.state.add(value(row)))?;
            step.leaving.clone().filter(counts).try_for_each(|row| self.state.remove(value(row)))?;
            results.push((&self.state.result()?).into()).map_err(external)?;
        }
        Ok(results.finish())
    }
}

#[inline(always)]
fn integer(value: Field<'_>) -> i64 {
    if let Field::Int(integer) = value { integer } else { unreachable!("the aggregate is of integers") }
}

#[derive(Clone)]
struct Count(i64);

impl Running for Count {
    const RETURNS: Type = Type::Int8;

    fn add(&mut self, _: Field<'_>) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    fn remove(&mut self, _: Field<'_>) -> Result<()> {
        self.0 -= 1;
        Ok(())
    }

    fn result(&self) -> Result<Value> {
        Ok(Value::Int(self.0))
    }
}

/// Of integers that have 32 bits at most.
#[derive(Clone)]
struct IntegerSum {
    total: i64,
    count: u64,
}

impl Running for IntegerSum {
    const RETURNS: Type = Type::Int8;

    fn add(&mut self, value: Field<'_>) -> Result<()> {
        (self.total, self.count) = (self.total.wrapping_add(integer(value)), self.count + 1);
        Ok(())
    }

    fn remove(&mut self, value: Field<'_>) -> Result<()> {
        (self.total, self.count) = (self.total.wrapping_sub(integer(value)), self.count - 1);
        Ok(())
    }

    fn result(&self) -> Result<Value> {
        Ok(if self.count > 0 { Value::Int(self.total) } else { Value::Null })
    }
}

#[derive(Clone)]
struct IntegerExtreme {
    is_max: bool,
    /// The values that no later one beats, oldest first. So the first is the result.
    contenders: VecDeque<i64>,
}

impl Running for IntegerExtreme {
    const RETURNS: Type = Type::Int8;

    fn add(&mut self, value: Field<'_>) -> Result<()> {
        /// No frame that rows leave is this long. In one that only grows, all but the first contender are of no use.
        const CONTENDERS_MAX: usize = 1 << 14;
        let value = integer(value);
        while self.contenders.pop_back_if(|last| if self.is_max { *last < value } else { *last > value }).is_some() {}
        if self.contenders.len() < CONTENDERS_MAX {
            self.contenders.push_back(value);
        }
        Ok(())
    }

    fn remove(&mut self, value: Field<'_>) -> Result<()> {
        self.contenders.pop_front_if(|first| *first == integer(value));
        Ok(())
    }

    fn result(&self) -> Result<Value> {
        Ok(self.contenders.front().map_or(Value::Null, |&best| Value::Int(best)))
    }
}

#[inline(always)]
fn as_numeric(value: Field<'_>) -> Field<'_> {
    if let Field::Int(integer) = value { Field::Numeric(Numeric { digits: integer.into(), scale: 0 }) } else { value }
}

impl Running for SlidingSum {
    const RETURNS: Type = NUMERIC;

    fn add(&mut self, value: Field<'_>) -> Result<()> {
        self.enter(as_numeric(value))
    }

    fn remove(&mut self, value: Field<'_>) -> Result<()> {
        self.leave(as_numeric(value))
    }

    fn result(&self) -> Result<Value> {
        self.sum()
    }
}

#[derive(Clone)]
struct Floats {
    statistic: Statistic,
    total: Moments,
    /// If the frame slides. A float cannot be taken back out of a sum, so each result is computed afresh.
    values: Option<VecDeque<f64>>,
}

impl Running for Floats {
    const RETURNS: Type = Type::Float8;

    fn add(&mut self, value: Field<'_>) -> Result<()> {
        let Field::Float(value) = value else { unreachable!("the aggregate is of floats") };
        match &mut self.values {
            Some(values) => values.push_back(value),
            None => self.total = self.statistic.add(self.total, value).map_err(external)?,
        }
        Ok(())
    }

    fn remove(&mut self, _: Field<'_>) -> Result<()> {
        self.values.as_mut().and_then(VecDeque::pop_front);
        Ok(())
    }

    fn result(&self) -> Result<Value> {
        let total = self
            .values
            .iter()
            .flatten()
            .try_fold(self.total, |total, &it| self.statistic.add(total, it))
            .map_err(external)?;
        Ok(self.statistic.of(total).map_or(Value::Null, Value::Float))
    }
}

struct ByAccumulator {
    call: Arc<dyn WindowExpr>,
    accumulator: Option<Box<dyn Accumulator>>,
}

impl Frame for ByAccumulator {
    fn run(&mut self, batch: &RecordBatch, steps: &[Step]) -> Result<ArrayRef> {
        let (arguments, passed) = inputs(&self.call, batch)?;
        let of_rows = |rows: &Range<usize>| {
            let part = |values: &ArrayRef| match (values.slice(rows.start, rows.len()), &passed) {
                (values, Some(passed)) => filter(&values, &passed.slice(rows.start, rows.len())),
                (values, None) => Ok(values),
            };
            arguments.iter().map(part).collect::<Result<Vec<_>, _>>()
        };
        let mut results = Vec::with_capacity(steps.len());
        for step in steps {
            let accumulator = match self.accumulator.take().filter(|_| !step.clears) {
                Some(accumulator) => accumulator,
                None => as_aggregate(&self.call).expect("it was checked").0.get_accumulator()?,
            };
            let accumulator = self.accumulator.insert(accumulator);
            if !step.entering.is_empty() {
                accumulator.update_batch(&of_rows(&step.entering)?)?;
            }
            if !step.leaving.is_empty() {
                accumulator.retract_batch(&of_rows(&step.leaving)?)?;
            }
            results.push(accumulator.evaluate()?);
        }
        ScalarValue::iter_to_array(results)
    }
}
