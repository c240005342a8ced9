//! A table together with its partitions, or with the tables that inherit from it.
//!
//! They are one leaf of the plan, and are read one after another. So a thousand partitions take no longer to optimise than one
//! table does, and have no more batches in flight. Filters prune the partitions, and narrow each by its own key.

use std::collections::BTreeSet;
use std::fmt;
use std::iter::from_fn;
use std::mem::take;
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
use freshet_sql::hierarchy::{column_places, defined_descendant, keyed_by_partition};
use freshet_sql::statement::Context;
use freshet_types::partitions::Chosen;
use freshet_types::{SqlResult, Table, TableState};
use futures::{StreamExt, TryStreamExt, stream};

use super::StoredTable;
use super::ranges::key_ranges;
use super::table::{TableScan, guess_statistics};
use crate::columns::under_schema;
use crate::error::external;

#[derive(Debug)]
pub struct Hierarchy {
    /// The parent first, and each descendant once.
    members: Vec<Member>,
}

#[derive(Debug)]
struct Member {
    stored: StoredTable,
    /// Where it has the parent's columns.
    places: Vec<usize>,
    /// For each of its children, the index of that member, unless another parent has that one.
    children: Vec<Option<usize>>,
    /// Its [stand-in](keyed_by_partition), if its partitions can be pruned.
    keyed: Option<Table>,
}

impl Hierarchy {
    /// A descendant whose rows the view lacks fails only a scan that does not prune it, unless the
    /// statement [needs all](Context::needs_all_partitions).
    pub fn of(parent: StoredTable, context: &Context) -> SqlResult<Hierarchy> {
        let StoredTable { view, table: parent } = parent;
        let (mut members, mut seen) = (Vec::new(), BTreeSet::from([parent.name.clone()]));
        let mut tables = vec![parent.clone()];
        while let Some(table) = tables.get(members.len()).cloned() {
            let mut children = vec![None; table.children.len()];
            for (child, name) in
                children.iter_mut().zip(&table.children).filter(|(_, name)| seen.insert((*name).clone()))
            {
                *child = Some(tables.len());
                tables.push(defined_descendant(&parent, name, &*view)?);
            }
            let (places, keyed) = (column_places(&parent, &table), keyed_by_partition(&table, &context.locale));
            // One that is being altered may differ from its parent, in its columns or in its bounds.
            if context.needs_all_partitions || places.is_err() || table.state == TableState::Altering {
                view.check_available(&table)?;
            }
            let places = places?;
            members.push(Member { stored: StoredTable { view: view.clone(), table }, places, children, keyed });
        }
        Ok(Hierarchy { members })
    }

    /// The parent, and then the descendants that may have rows which pass `filters`.
    pub fn tables(&self, filters: &[Expr]) -> Vec<StoredTable> {
        self.pruned(filters).into_iter().map(|member| member.stored.clone()).collect()
    }

    fn pruned(&self, filters: &[Expr]) -> Vec<&Member> {
        let (mut kept, mut unvisited) = (Vec::new(), vec![&self.members[0]]);
        while let Some(member) = unvisited.pop() {
            let partitioning = member.stored.table.partitioning.as_ref();
            let mut chosen = match partitioning.zip(member.keyed.as_ref()) {
                Some((partitioning, keyed)) => partitioning.choose(&key_ranges(keyed, filters)),
                None => Chosen::all(member.children.len()),
            };
            let children = take(&mut chosen.defaults).into_iter().chain(from_fn(|| chosen.next(partitioning, true)));
            unvisited.extend(children.filter_map(|child| Some(&self.members[member.children[child]?])));
            kept.push(member);
        }
        kept
    }
}

#[async_trait]
impl TableProvider for Hierarchy {
    /// A child need not inherit NOT NULL.
    fn schema(&self) -> SchemaRef {
        let parent = self.members[0].stored.schema();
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
        let projection = projection.map_or_else(|| self.members[0].places.clone(), <[_]>::to_vec);
        let mut scans = Vec::new();
        for Member { stored, places, .. } in self.pruned(filters) {
            stored.view.check_available(&stored.table).map_err(external)?;
            let projection = projection.iter().map(|&index| places[index]).collect();
            scans.push(Arc::new(stored.plan_scan(session, projection, filters, limit)?));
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
            parent: self.members[0].stored.table.name.clone(),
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
