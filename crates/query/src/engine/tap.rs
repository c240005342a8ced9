//! An operator that passes its input on as it is, and does something of ours with each batch.

use std::convert::identity;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::memory_pool::MemoryPool;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;

type Batches = BoxStream<'static, Result<RecordBatch>>;
type Wrap = Arc<dyn Fn(SendableRecordBatchStream, &TaskContext) -> Batches + Send + Sync>;

#[derive(Clone)]
pub struct Tap {
    input: Arc<dyn ExecutionPlan>,
    name: &'static str,
    wrap: Wrap,
    /// What the input runs with.
    equip: fn(Arc<TaskContext>) -> Arc<TaskContext>,
    /// Where more is known of the rows than `input` says.
    properties: Option<Arc<PlanProperties>>,
}

impl Tap {
    pub fn on(
        input: Arc<dyn ExecutionPlan>,
        name: &'static str,
        wrap: fn(SendableRecordBatchStream, &TaskContext) -> Batches,
    ) -> Arc<dyn ExecutionPlan> {
        Arc::new(Tap { input, name, wrap: Arc::new(wrap), equip: identity, properties: None })
    }

    /// Changes only what each partition of `input` runs with.
    pub fn equipping(
        input: Arc<dyn ExecutionPlan>,
        name: &'static str,
        equip: fn(Arc<TaskContext>) -> Arc<TaskContext>,
    ) -> Arc<dyn ExecutionPlan> {
        Arc::new(Tap { input, name, wrap: Arc::new(|batches, _| Box::pin(batches)), equip, properties: None })
    }

    /// For an `input` that gives the same rows as `original`, in the same order and partitions.
    pub fn in_place_of(original: &dyn ExecutionPlan, input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        Tap::computing(original, input, "InPlace", |batches, _| Box::pin(batches))
    }

    /// For an `input` of which `wrap` makes those rows.
    pub fn computing(
        original: &dyn ExecutionPlan,
        input: Arc<dyn ExecutionPlan>,
        name: &'static str,
        wrap: impl Fn(SendableRecordBatchStream, &TaskContext) -> Batches + Send + Sync + 'static,
    ) -> Arc<dyn ExecutionPlan> {
        let properties = Some(original.properties().clone());
        Arc::new(Tap { input, name, wrap: Arc::new(wrap), equip: identity, properties })
    }
}

/// The same as `task`, with another pool of memory. The engine has no functions by name.
pub fn with_pool(task: &TaskContext, pool: Arc<dyn MemoryPool>) -> Arc<TaskContext> {
    let (config, mut resources) = (task.session_config().clone(), (*task.runtime_env()).clone());
    resources.memory_pool = pool;
    let (scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(
        None,
        task.session_id(),
        config,
        scalar,
        higher_order,
        aggregate,
        window,
        resources.into(),
    ))
}

impl fmt::Debug for Tap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple(self.name).field(&self.input).finish()
    }
}

impl DisplayAs for Tap {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for Tap {
    fn name(&self) -> &str {
        self.name
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.properties.as_ref().unwrap_or(self.input.properties())
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Tap { input: children.remove(0), ..Tap::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, task: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = (self.wrap)(self.input.execute(partition, (self.equip)(task.clone()))?, &task);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
