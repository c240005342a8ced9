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
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use freshet_types::columnar::Wanted;
use freshet_types::database::Zone;
use freshet_types::{KeyRange, SqlError, SqlResult};
use futures::{StreamExt, stream};

use super::by_column::ColumnPlan;
use super::by_index::ByIndex;
use super::key_set::RequiredKeys;
use super::leaders::Leaders;
use super::origins::index_of;
use super::reader::{ScanPlan, batches};
use super::sieve::{Sieve, Test, bounds_of};
use super::{StoredTable, ranges};
use crate::columns;
use crate::error::external;
use crate::functions::comparable::sorts_as_stored;
use crate::pool::Pool;

/// Less than this is not worth another thread.
pub const PARTITION_BYTES_MIN: u64 = 2 << 20;

/// For less of a table than this, finding which rows are replaced would cost more than merging.
const ANY_ORDER_BYTES_MIN: u64 = 16 << 20;

const ALL_KEYS: &str = "all";

/// The store estimates bytes, and the planner thinks in rows.
const COLUMN_BYTES_GUESS: u64 = 12;

/// A filter may leave nothing to do in most of a table's segments, so each partition gets ranges from all over it.
const RANGES_PER_PARTITION: usize = 4;

/// How many rows a scan reads in the time that it takes to look up one key.
const ROWS_FOR_A_LOOKUP: usize = 500;
const ROWS_BY_COLUMN_FOR_A_LOOKUP: usize = 20_000;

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
        let keys =
            if ranges == [KeyRange::default()] { ALL_KEYS.to_owned() } else { format!("{} ranges", ranges.len()) };
        let by_column = self.deal_column_ranges(&ranges, parts).filter(|_| limit.is_none());
        let is_by_column = by_column.is_some();
        let is_cached = !is_by_column && limit.is_none() && bytes >= PARTITION_BYTES_MIN;
        let pool = session.config().get_extension::<Pool>().filter(|_| is_cached);
        let dealt = pool.inspect(|pool| pool.cache.count_scan()).and_then(|_| self.deal_zones(&ranges, parts));
        let (is_zoned, partitions) =
            (dealt.is_some(), by_column.or(dealt).unwrap_or_else(|| self.partition(ranges, parts)));
        let by_column = is_by_column.then(|| ColumnPlan {
            wanted: self.wanted(&projection, filters),
            sieves: Sieve::of_filters(filters, &schema, session),
            ranked: None,
        });
        let rows = (1 + bytes / (COLUMN_BYTES_GUESS * self.table.columns.len().max(1) as u64)) as usize;
        let lookups_max = rows / if is_by_column { ROWS_BY_COLUMN_FOR_A_LOOKUP } else { ROWS_FOR_A_LOOKUP };
        let context = session.config().get_extension().filter(|_| limit.is_none());
        // A row that is read by itself costs twenty times what it does in a column.
        let cost = rows / partitions.len() * if is_by_column { 1 } else { 20 };
        let by_index = context.and_then(|context| ByIndex::new(self, &projection, filters, cost, context));
        let properties = PlanProperties::new(
            EquivalenceProperties::new_with_orderings(schema.clone(), [self.key_order(&projection)]),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Ok(TableScan {
            metrics: ExecutionPlanMetricsSet::new(),
            plan: ScanPlan {
                source: self.clone(),
                schema,
                projection,
                partitions,
                is_zoned,
                limit,
                by_column,
                by_index,
                required: Vec::new(),
                lookups_max,
            },
            keys,
            rows,
            properties: Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative)),
        })
    }

    /// A generated column is read from a scan only if the binder could not compute it.
    fn check_stored(&self, index: usize) -> SqlResult<()> {
        let (table, column) = (&self.table.name, &self.table.columns[index]);
        if let Some(refused) = column.refusal(table) {
            return Err(refused.into());
        }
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
        (zones.len() > parts * 3 / 2).then(|| deal(&zones, parts))
    }

    /// `None` unless the table can be read by column. Wide rows are read one by one, under memory that is reserved for them.
    fn deal_column_ranges(&self, ranges: &[KeyRange], parts: usize) -> Option<Vec<Vec<Zone>>> {
        let pieces = if parts > 1 { (parts * RANGES_PER_PARTITION).div_ceil(ranges.len().max(1)) } else { 1 };
        let mut cut = self.view.column_ranges(self.table.id, ranges.first()?, pieces);
        if cut.is_empty() || self.row_bytes_max(ranges) > 0 {
            return None;
        }
        for range in &ranges[1..] {
            let more = if pieces > 1 { self.view.column_ranges(self.table.id, range, pieces) } else { Vec::new() };
            cut.extend(if more.is_empty() { vec![range.clone()] } else { more });
        }
        Some(deal(&Vec::from_iter(cut.into_iter().map(Zone::from)), parts))
    }

    fn wanted(&self, projection: &[usize], filters: &[Expr]) -> Wanted {
        let place = |index| columns::stored_place(&self.table, index);
        let bounds = filters.iter().filter_map(bounds_of);
        Wanted {
            places: projection.iter().copied().map(place).collect(),
            missing_bytes: projection.iter().map(|&index| self.table.columns[index].missing_bytes()).sum(),
            bounds: bounds.filter_map(|(name, bounds)| Some((place(self.table.column_index(name)?), bounds))).collect(),
            ..Wanted::default()
        }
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

/// In turn, to at most `parts` partitions.
fn deal(zones: &[Zone], parts: usize) -> Vec<Vec<Zone>> {
    (0..parts.min(zones.len())).map(|first| zones.iter().skip(first).step_by(parts).cloned().collect()).collect()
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

#[derive(Clone, Debug)]
pub struct TableScan {
    plan: ScanPlan,
    /// For EXPLAIN.
    keys: String,
    pub rows: usize,
    properties: Arc<PlanProperties>,
    /// For EXPLAIN ANALYZE. The time includes that of the conditions which the scan applies.
    metrics: ExecutionPlanMetricsSet,
}

/// An `ORDER BY … LIMIT` above a plan.
#[derive(Clone)]
pub struct Contest {
    pub leaders: Arc<Leaders>,
    /// The first key, of the plan's columns.
    pub value: Arc<dyn PhysicalExpr>,
    /// Whether every row of the plan reaches the sort.
    pub takes_all_rows: bool,
    /// Whether nothing from here to the sort relies on the order of the rows.
    pub takes_any_order: bool,
}

impl TableScan {
    /// The same scan, but that it may leave out the rows that cannot win `contest`.
    pub fn entering(&self, Contest { leaders, value, takes_all_rows, takes_any_order }: &Contest) -> TableScan {
        let mut scan = self.clone();
        let ScanPlan { by_column: Some(by_column), partitions, schema, required, .. } = &mut scan.plan else {
            return scan;
        };
        let is_sifted = !by_column.sieves.is_empty() || !required.is_empty();
        let test = if *takes_all_rows && !is_sifted { Test::BestOfBatch } else { Test::Contender };
        by_column.sieves.push(Sieve::of_value(value, test(leaders.clone()), false));
        // The store's bounds leave out NULLs too.
        let column =
            index_of(value).filter(|&column| !leaders.options.nulls_first || !schema.field(column).is_nullable());
        by_column.ranked = column.map(|column| (by_column.wanted.places[column], leaders.clone()));
        // Times and serial numbers mostly rise with the primary key, so the greatest are found soonest at the table's end.
        if *takes_any_order && leaders.options.descending {
            partitions.iter_mut().for_each(|zones| zones.reverse());
        }
        scan
    }

    /// The same scan, with its rows in any order. `None` unless it reads much, or all of its table, by column.
    pub fn in_any_order(&self) -> Option<TableScan> {
        let bytes = self.rows as u64 * COLUMN_BYTES_GUESS * self.plan.source.table.columns.len() as u64;
        let mut scan = (self.keys == ALL_KEYS || bytes >= ANY_ORDER_BYTES_MIN).then(|| self.clone())?;
        let wanted = &mut scan.plan.by_column.as_mut()?.wanted;
        (wanted.in_any_order, wanted.query_bytes) = (true, (self.keys != ALL_KEYS).then_some(bytes));
        Some(scan)
    }

    /// `None` if it could do nothing with the keys.
    pub fn requiring(&self, required: RequiredKeys) -> Option<TableScan> {
        let ScanPlan { source, projection, by_column, limit, lookups_max, .. } = &self.plan;
        let begins_key = |column: usize| source.table.primary_key.first() == Some(&projection[column]);
        let can_look_up = *lookups_max > 0 && index_of(&required.value).is_some_and(begins_key);
        let mut scan = (limit.is_none() && (can_look_up || by_column.is_some())).then(|| self.clone())?;
        scan.plan.required.push(required);
        Some(scan)
    }
}

impl DisplayAs for TableScan {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let table = &self.plan.source.table;
        let names: Vec<_> = self.plan.projection.iter().map(|&index| table.columns[index].name.as_str()).collect();
        let (keys, partitions) = (&self.keys, self.plan.partitions.len());
        write!(f, "TableScan: {}, columns=[{}], keys={keys}, partitions={partitions}", table.name, names.join(", "))?;
        self.plan.by_column.iter().try_for_each(|_| f.write_str(", by column"))?;
        self.plan.by_index.iter().filter(|it| it.is_used()).try_for_each(|_| f.write_str(", read through an index"))?;
        let name = |value| index_of(value).map_or("an expression", |column| names[column]);
        self.plan.required.iter().try_for_each(|required| write!(f, ", join keys for {}", name(&required.value)))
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
        let (mut rows, metrics) =
            (batches(&self.plan, partition, task.session_config()), BaselineMetrics::new(&self.metrics, partition));
        let timed = stream::poll_fn(move |context| {
            let _timer = metrics.elapsed_compute().timer();
            metrics.record_poll(rows.poll_next_unpin(context))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), timed)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}

pub fn guess_statistics(schema: &Schema, rows: usize) -> Statistics {
    let bytes = rows * schema.fields().len() * COLUMN_BYTES_GUESS as usize;
    Statistics::new_unknown(schema)
        .with_num_rows(Precision::Inexact(rows))
        .with_total_byte_size(Precision::Inexact(bytes))
}
