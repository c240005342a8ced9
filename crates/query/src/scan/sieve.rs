//! Tests that thin out a batch before its other columns are read.
//!
//! The query's own filter or join still sees every row that is left. So a sieve may let through any row, and does: it rests
//! while it removes too few to pay for itself, and it gives up at an error, which is the filter's to raise or to avoid.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::Session;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::physical_expr::PhysicalExpr;

use super::key_set::KeySet;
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
    test: Test,
    rests_for: usize,
    never_rests: bool,
    /// Seconds for each row that it removed, when it last ran. The cheapest sieve goes first.
    pub cost: f64,
}

#[derive(Clone, Debug)]
enum Test {
    Filter(Arc<dyn PhysicalExpr>, SchemaRef),
    Keys(Arc<KeySet>),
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
            let filter = session.create_physical_expr(all, &DFSchema::try_from(schema.clone()).ok()?).ok()?;
            Some(Sieve { columns, test: Test::Filter(filter, schema), rests_for: 0, never_rests: false, cost: 0.0 })
        };
        by_columns.into_iter().filter_map(sieve).collect()
    }

    pub fn of_keys(column: usize, keys: Arc<KeySet>, never_rests: bool) -> Sieve {
        Sieve { columns: vec![column], test: Test::Keys(keys), rests_for: 0, never_rests, cost: 0.0 }
    }

    /// Is asked once for each batch.
    pub fn is_resting(&mut self) -> bool {
        self.rests_for.checked_sub(1).map(|left| self.rests_for = left).is_some()
    }

    /// Which rows of its columns pass. `None` if it cannot tell.
    pub fn test(&self, arrays: Vec<ArrayRef>) -> Option<BooleanBuffer> {
        let (filter, schema) = match &self.test {
            Test::Keys(keys) => return Some(keys.may_hold(arrays[0].as_primitive_opt()?)),
            Test::Filter(filter, schema) => (filter, schema),
        };
        let batch = RecordBatch::try_new(schema.clone(), arrays).ok()?;
        let passed = filter.evaluate(&batch).and_then(|passed| passed.into_array(batch.num_rows())).ok()?;
        let passed = passed.as_boolean_opt()?;
        Some(passed.nulls().map_or_else(|| passed.values().clone(), |nulls| passed.values() & nulls.inner()))
    }

    /// Notes how a batch went, and says whether leaving out the rows that failed is worth it.
    pub fn has_paid(&mut self, passed: usize, rows: usize, took: Duration) -> bool {
        self.cost = took.as_secs_f64() / (rows - passed).max(1) as f64;
        let is_cheap = matches!(self.test, Test::Filter(..)) && took.as_secs_f64() < CHEAP_FILTER_SECONDS * rows as f64;
        let has_paid = self.never_rests || (is_cheap && passed < rows) || passed as f64 <= PASSED_MAX * rows as f64;
        self.rests_for = if has_paid { 0 } else { BATCHES_OF_REST };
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
