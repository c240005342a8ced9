//! A table of a view, as DataFusion plans with it: which key ranges to read, in how many
//! partitions, in what order, and how many rows to expect.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use freshet_types::database::Zone;
use freshet_types::{KeyRange, SqlError, SqlResult};

use super::reader::{ScanPlan, batches};
use super::{StoredTable, ranges};
use crate::columns;
use crate::error::external;
use crate::functions::comparable::sorts_as_stored;
use crate::pool::Pool;

/// Less than this is not worth another thread.
pub const PARTITION_BYTES_MIN: u64 = 2 << 20;

/// The store estimates bytes, and the planner thinks in rows.
const COLUMN_BYTES_GUESS: u64 = 12;

impl StoredTable {
    pub fn plan_scan(
        &self,
        session: &dyn Session,
        projection: Vec<usize>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<TableScan> {
        projection.iter().try_for_each(|&index| self.check_stored(index)).map_err(external)?;
        let schema = Arc::new(self.schema().project(&projection)?);
        let ranges = ranges::key_ranges(&self.table, filters);
        let bytes = self.estimate_bytes(&ranges);
        let parts_max = if limit.is_some() { 1 } else { session.config().target_partitions() };
        let parts = ((bytes / PARTITION_BYTES_MIN) as usize).clamp(1, parts_max);
        let keys = if ranges == [KeyRange::default()] { "all".to_owned() } else { format!("{} ranges", ranges.len()) };
        let pool = session.config().get_extension::<Pool>().filter(|_| limit.is_none() && bytes >= PARTITION_BYTES_MIN);
        let dealt = pool.inspect(|pool| pool.cache.count_scan()).and_then(|_| self.deal_zones(&ranges, parts));
        let (is_zoned, partitions) = (dealt.is_some(), dealt.unwrap_or_else(|| self.partition(ranges, parts)));
        let properties = PlanProperties::new(
            EquivalenceProperties::new_with_orderings(schema.clone(), [self.key_order(&projection)]),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Ok(TableScan {
            plan: ScanPlan { source: self.clone(), schema, projection, partitions, is_zoned, limit },
            keys,
            rows: (1 + bytes / (COLUMN_BYTES_GUESS * self.table.columns.len().max(1) as u64)) as usize,
            properties: Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative)),
        })
    }

    /// A generated column is read from a scan only if the binder could not compute it.
    fn check_stored(&self, index: usize) -> SqlResult<()> {
        let (table, column) = (&self.table.name, &self.table.columns[index]);
        let Some(sql) = &column.computed else { return Ok(()) };
        Err(SqlError::unsupported(format_args!("computing the generated column {} of {table}", column.name))
            .with_detail(format!("The source does not send it, and its expression is {sql}."))
            .with_hint("Leave the column out of the query. PostgreSQL 18 and later send stored generated columns."))
    }

    fn partition(&self, ranges: Vec<KeyRange>, parts: usize) -> Vec<Vec<Zone>> {
        let zones = |ranges: &[KeyRange]| ranges.iter().cloned().map(Zone::from).collect();
        match &ranges[..] {
            [range] if parts > 1 => self.view.split(self.table.id, range, parts).chunks(1).map(zones).collect(),
            [_, _, ..] => ranges.chunks(ranges.len().div_ceil(parts)).map(zones).collect(),
            _ => vec![zones(&ranges)],
        }
    }

    /// Zones are dealt out in turn, since those that have changed, and so cost most, tend to lie together.
    /// Too few would not share the work evenly.
    fn deal_zones(&self, ranges: &[KeyRange], parts: usize) -> Option<Vec<Vec<Zone>>> {
        let [range] = ranges else { return None };
        let zones = self.view.zones(self.table.id, range);
        let hand = |first| zones.iter().skip(first).step_by(parts).cloned().collect();
        (zones.len() > parts * 3 / 2).then(|| (0..parts).map(hand).collect())
    }

    /// The leading key columns that are read, and that Arrow sorts as the store does.
    fn key_order(&self, projection: &[usize]) -> Vec<PhysicalSortExpr> {
        let sorted = |index: &usize| {
            let column = &self.table.columns[*index];
            let position = projection.iter().position(|read| read == index).filter(|_| sorts_as_stored(column.ty))?;
            let ascending = SortOptions { descending: false, nulls_first: false };
            Some(PhysicalSortExpr::new(Arc::new(Column::new(&column.name, position)), ascending))
        };
        self.table.primary_key.iter().map_while(sorted).collect()
    }
}

#[async_trait]
impl TableProvider for StoredTable {
    fn schema(&self) -> SchemaRef {
        let columns = self.table.columns.iter();
        let fields = columns.map(|column| Field::new(&column.name, columns::data_type(column.ty), !column.not_null));
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&[usize]>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let projection = projection.map_or_else(|| (0..self.table.columns.len()).collect(), <[_]>::to_vec);
        Ok(Arc::new(self.plan_scan(session, projection, filters, limit)?))
    }
}

#[derive(Debug)]
pub struct TableScan {
    plan: ScanPlan,
    /// For EXPLAIN.
    keys: String,
    pub rows: usize,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for TableScan {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = &self.plan.source.table;
        let names: Vec<_> = self.plan.projection.iter().map(|&index| table.columns[index].name.as_str()).collect();
        let (keys, partitions) = (&self.keys, self.plan.partitions.len());
        write!(f, "TableScan: {}, columns=[{}], keys={keys}, partitions={partitions}", table.name, names.join(", "))
    }
}

impl ExecutionPlan for TableScan {
    fn name(&self) -> &str {
        "TableScan"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], of: &StatisticsArgs) -> Result<Arc<Statistics>> {
        let rows = if of.partition().is_some() { self.rows / self.plan.partitions.len() } else { self.rows };
        Ok(Arc::new(guess_statistics(&self.schema(), rows)))
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(batches(&self.plan, partition, task.session_config()))
    }
}

pub fn guess_statistics(schema: &Schema, rows: usize) -> Statistics {
    let bytes = rows * schema.fields().len() * COLUMN_BYTES_GUESS as usize;
    Statistics::new_unknown(schema)
        .with_num_rows(Precision::Inexact(rows))
        .with_total_byte_size(Precision::Inexact(bytes))
}
