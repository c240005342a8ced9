//! A table together with its partitions, or with the tables that inherit from it.
//!
//! They are one leaf of the plan, and are read one after another. So a thousand partitions take no longer to optimise than one
//! table does, and have no more batches in flight. Each is narrowed by its own key.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use freshet_types::{Column, SqlError, SqlResult, SqlState, Table};
use futures::{StreamExt, TryStreamExt, stream};

use super::StoredTable;
use super::table::{TableScan, guess_statistics};
use crate::columns::under_schema;

#[derive(Debug)]
pub struct Hierarchy {
    /// The parent first, and each descendant once.
    pub members: Vec<StoredTable>,
    /// For each member, where it has the parent's columns.
    places: Vec<Vec<usize>>,
}

impl Hierarchy {
    /// Fails unless the view has the rows of every descendant.
    pub fn of(parent: StoredTable) -> SqlResult<Hierarchy> {
        let StoredTable { view, table: parent } = parent;
        let (mut members, mut places, mut seen) = (Vec::new(), Vec::new(), BTreeSet::from([parent.name.clone()]));
        let mut unvisited = vec![parent.clone()];
        while let Some(table) = unvisited.pop() {
            view.check_available(&table)?;
            for name in table.children.iter().rev().filter(|&name| seen.insert(name.clone())) {
                unvisited.push(view.table(name)?.ok_or_else(|| incomplete(&parent, name, "is not replicated"))?);
            }
            let place = |column: &Column| {
                // A generated column is computed once for all, by the parent's expression.
                let is_alike = |own: &Column| {
                    own.ty == column.ty && column.computed.as_ref().is_none_or(|_| own.computed == column.computed)
                };
                let index = table.column_index(&column.name).filter(|&index| is_alike(&table.columns[index]));
                index
                    .ok_or_else(|| incomplete(&parent, &table.name, &format!("has no column like its {}", column.name)))
            };
            places.push(parent.columns.iter().map(place).collect::<SqlResult<_>>()?);
            members.push(StoredTable { view: view.clone(), table });
        }
        Ok(Hierarchy { members, places })
    }
}

fn incomplete(parent: &Table, child: &str, trouble: &str) -> SqlError {
    let message = format!("table {} includes the rows of {child}, which {trouble}", parent.name);
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Replicate all of that table too, or name the tables that you want, each after ONLY.")
}

#[async_trait]
impl TableProvider for Hierarchy {
    /// A child need not inherit NOT NULL.
    fn schema(&self) -> SchemaRef {
        let parent = self.members[0].schema();
        let fields = parent.fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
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
        let projection = projection.map_or_else(|| self.places[0].clone(), <[_]>::to_vec);
        let mut scans = Vec::new();
        for (member, places) in self.members.iter().zip(&self.places) {
            let projection = projection.iter().map(|&index| places[index]).collect();
            scans.push(Arc::new(member.plan_scan(session, projection, filters, limit)?));
        }
        let parts_of = |scan: &Arc<TableScan>| {
            let scan = scan.clone();
            (0..scan.properties().partitioning.partition_count()).map(move |part| (scan.clone(), part))
        };
        let parts: Vec<_> = scans.iter().flat_map(parts_of).collect();
        let properties = PlanProperties::new(
            EquivalenceProperties::new(Arc::new(self.schema().project(&projection)?)),
            Partitioning::UnknownPartitioning(session.config().target_partitions().min(parts.len())),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Ok(Arc::new(HierarchyScan {
            parent: self.members[0].table.name.clone(),
            tables: scans.len(),
            rows: scans.iter().map(|scan| scan.rows).sum(),
            parts,
            properties: Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative)),
        }))
    }
}

#[derive(Debug)]
struct HierarchyScan {
    parent: String,
    tables: usize,
    rows: usize,
    /// Each partition of each member's scan. They are dealt out in turn to the partitions of this one.
    parts: Vec<(Arc<TableScan>, usize)>,
    properties: Arc<PlanProperties>,
}

impl HierarchyScan {
    fn width(&self) -> usize {
        self.properties.partitioning.partition_count()
    }
}

impl DisplayAs for HierarchyScan {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "HierarchyScan: {}, tables={}, partitions={}", self.parent, self.tables, self.width())
    }
}

impl ExecutionPlan for HierarchyScan {
    fn name(&self) -> &str {
        "HierarchyScan"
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
        let rows = if of.partition().is_some() { self.rows / self.width() } else { self.rows };
        Ok(Arc::new(guess_statistics(&self.schema(), rows)))
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let parts: Vec<_> = self.parts.iter().skip(partition).step_by(self.width()).cloned().collect();
        let batches = stream::iter(parts).map(move |(scan, part)| scan.execute(part, task.clone())).try_flatten();
        let schema = self.schema();
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            self.schema(),
            batches.map(move |batch| Ok(under_schema(batch?, &schema)?)),
        )))
    }
}
