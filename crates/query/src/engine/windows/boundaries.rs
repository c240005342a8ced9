//! Finds where partitions and groups of peers begin, in rows that are sorted.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::compute::kernels::cmp::distinct;
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::Result;
use datafusion::physical_expr::PhysicalExpr;

/// A window's PARTITION BY and ORDER BY.
#[derive(Clone, PartialEq)]
pub struct Keys {
    pub partition: Vec<Arc<dyn PhysicalExpr>>,
    pub order: Vec<Arc<dyn PhysicalExpr>>,
}

/// What a row is the first of. The first of a partition is also the first of its peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Start {
    Nothing,
    Peers,
    Partition,
}

/// It is shown each batch in turn.
pub struct Boundaries {
    keys: Keys,
    /// The keys of the last row so far, as arrays of one.
    last: Option<Vec<ArrayRef>>,
}

impl Boundaries {
    /// Before the first row.
    pub fn new(keys: Keys) -> Boundaries {
        Boundaries { keys, last: None }
    }

    /// What each row of the next batch begins. The batch must not be empty.
    pub fn starts(&mut self, batch: &RecordBatch) -> Result<Vec<Start>> {
        let (rows, mut last) = (batch.num_rows(), Vec::new());
        let mut starts = vec![Start::Nothing; rows];
        let of_peers = self.keys.order.iter().map(|key| (key, Start::Peers));
        for (key, start) in of_peers.chain(self.keys.partition.iter().map(|key| (key, Start::Partition))) {
            let values = key.evaluate(batch)?.into_array(rows)?;
            let changes = distinct(&values.slice(0, rows - 1), &values.slice(1, rows - 1))?;
            changes.values().set_indices().for_each(|row| starts[row + 1] = start);
            if let Some(before) = &self.last
                && distinct(&before[last.len()], &values.slice(0, 1))?.value(0)
            {
                starts[0] = start;
            }
            last.push(values.slice(rows - 1, 1));
        }
        if self.last.replace(last).is_none() {
            starts[0] = Start::Partition;
        }
        Ok(starts)
    }
}

/// `batch` with one column more, or several. Between the stages, columns have no names.
pub fn with_columns(batch: &RecordBatch, added: Vec<ArrayRef>) -> Result<RecordBatch> {
    let columns = Vec::from_iter(batch.columns().iter().cloned().chain(added));
    let fields = Vec::from_iter(columns.iter().map(|column| Field::new("", column.data_type().clone(), true)));
    Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)?)
}
