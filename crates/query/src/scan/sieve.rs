//! Tests that thin out a batch before its other columns are read.
//!
//! The query's own filter or join still sees every row that is left. So a sieve may let through any row, and does: it rests
//! while it removes too few to pay for itself, and it gives up at an error, which is the filter's to raise or to avoid.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::Session;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;

use super::key_set::KeySet;
use super::leaders::Leaders;
use super::origins::with_columns;
use crate::functions::bound::specialize;

/// A sieve pays if it passes no more than this share of a batch.
const PASSED_MAX: f64 = 0.6;
/// So does a filter that removes any row, and takes less than this for each: the query's own would have to copy the rest.
const CHEAP_FILTER_SECONDS: f64 = 5e-9;
/// After a batch in which it did not pay.
const BATCHES_OF_REST: usize = 16;

#[derive(Clone, Debug)]
pub struct Sieve {
    /// Those of the scan's columns that it tests.
    pub columns: Vec<usize>,
    /// What it tests, of a batch of those columns.
    value: Arc<dyn PhysicalExpr>,
    test: Test,
    rests_for: usize,
    never_rests: bool,
    /// Seconds for each row that it removed, when it last ran. The cheapest sieve goes first.
    pub cost: f64,
}

/// What a value must be to pass.
#[derive(Clone, Debug)]
pub enum Test {
    True,
    Among(Arc<KeySet>),
    /// It can be in the answer to an `ORDER BY … LIMIT`.
    Contender(Arc<Leaders>),
    /// The same, where every row that the scan gives reaches the sort.
    BestOfBatch(Arc<Leaders>),
}

impl Sieve {
    /// One for all the filters that have the same columns, such as the two ends of a range.
    pub fn of_filters(filters: &[Expr], schema: &Schema, session: &dyn Session) -> Vec<Sieve> {
        let mut by_columns = BTreeMap::<_, Vec<Expr>>::new();
        for filter in filters.iter().filter(|filter| !filter.is_volatile()) {
            let columns = filter.column_refs().into_iter().map(|column| schema.index_of(&column.name).ok());
            if let Some(mut columns) = columns.collect::<Option<Vec<_>>>().filter(|columns| !columns.is_empty()) {
                columns.sort_unstable();
                by_columns.entry(columns).or_default().push(specialize(filter.clone()));
            }
        }
        let sieve = |(columns, filters): (Vec<usize>, Vec<Expr>)| {
            let schema = Arc::new(schema.project(&columns).ok()?);
            let all = filters.into_iter().reduce(Expr::and)?;
            let filter = session.create_physical_expr(all, &DFSchema::try_from(schema).ok()?).ok()?;
            Some(Sieve { columns, value: filter, test: Test::True, rests_for: 0, never_rests: false, cost: 0.0 })
        };
        by_columns.into_iter().filter_map(sieve).collect()
    }

    /// For a `value` that is computed from the scan's columns.
    pub fn of_value(value: &Arc<dyn PhysicalExpr>, test: Test, never_rests: bool) -> Sieve {
        let columns = Vec::from_iter(BTreeSet::from_iter(collect_columns(value).iter().map(Column::index)));
        let place = |column: &Column| columns.partition_point(|&index| index < column.index());
        let value = with_columns(value, |column| Arc::new(Column::new(column.name(), place(column))));
        Sieve { columns, value, test, rests_for: 0, never_rests, cost: 0.0 }
    }

    /// Is asked once for each batch.
    pub fn is_resting(&mut self) -> bool {
        self.rests_for.checked_sub(1).map(|left| self.rests_for = left).is_some()
    }

    /// Which rows of its columns pass. `None` if it cannot tell.
    pub fn test(&self, arrays: Vec<ArrayRef>) -> Option<BooleanBuffer> {
        let fields = Vec::from_iter(arrays.iter().map(|array| Field::new("", array.data_type().clone(), true)));
        let batch = RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays).ok()?;
        let values = self.value.evaluate(&batch).and_then(|values| values.into_array(batch.num_rows())).ok()?;
        match &self.test {
            Test::True => values.as_boolean_opt().map(|passed| match passed.nulls() {
                Some(nulls) => passed.values() & nulls.inner(),
                None => passed.values().clone(),
            }),
            Test::Among(keys) => keys.may_hold(&values),
            Test::Contender(leaders) => leaders.contenders(&values),
            Test::BestOfBatch(leaders) => leaders.contenders_among(&values),
        }
    }

    /// Whether a value passes or fails whatever its neighbours are, so that a dictionary's entries can be tested for its rows.
    pub fn tests_values_alone(&self) -> bool {
        !matches!(self.test, Test::BestOfBatch(_))
    }

    /// Notes how a batch went, and says whether leaving out the rows that failed is worth it.
    pub fn has_paid(&mut self, passed: usize, rows: usize, took: Duration) -> bool {
        self.cost = took.as_secs_f64() / (rows - passed).max(1) as f64;
        let is_cheap = matches!(self.test, Test::True) && took.as_secs_f64() < CHEAP_FILTER_SECONDS * rows as f64;
        let has_paid = self.never_rests || (is_cheap && passed < rows) || passed as f64 <= PASSED_MAX * rows as f64;
        let has_begun = !matches!(&self.test, Test::Contender(leaders) if leaders.bound().is_none());
        self.rests_for = if has_paid || !has_begun { 0 } else { BATCHES_OF_REST };
        has_paid
    }
}

/// The bounds that `filter` sets on a column of integers, dates or times, and that column's name. No NULL passes it.
pub fn bounds_of(filter: &Expr) -> Option<(&str, RangeInclusive<i64>)> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return None };
    let (column, operator, value) = match (&**left, &**right) {
        (Expr::Column(column), Expr::Literal(ScalarValue::Int64(value), _)) => (column, *op, (*value)?),
        (Expr::Literal(ScalarValue::Int64(value), _), Expr::Column(column)) => (column, op.swap()?, (*value)?),
        _ => return None,
    };
    let bounds = match operator {
        Operator::Eq => value..=value,
        Operator::Lt | Operator::LtEq => i64::MIN..=value,
        Operator::Gt | Operator::GtEq => value..=i64::MAX,
        _ => return None,
    };
    Some((&column.name, bounds))
}
