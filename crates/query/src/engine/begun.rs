//! Lets an operator of ours hand a stream to one of DataFusion's, or work to another thread.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use futures::Stream;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

/// Work that the first of an operator's partitions starts, and for whose result all wait.
pub type SharedWork<T> = OnceLock<Shared<BoxFuture<'static, Result<T, Arc<DataFusionError>>>>>;

/// A plan whose only partition is `batches`. It can be executed once.
pub fn begun(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
) -> Result<Arc<dyn ExecutionPlan>> {
    begun_partitions(schema, [batches])
}

/// The same for any number of partitions.
pub fn begun_partitions(
    schema: SchemaRef,
    partitions: impl IntoIterator<Item = impl Stream<Item = Result<RecordBatch>> + Send + 'static>,
) -> Result<Arc<dyn ExecutionPlan>> {
    let partitions = partitions.into_iter().map(|batches| {
        let batches = Box::pin(RecordBatchStreamAdapter::new(schema.clone(), batches));
        Arc::new(Begun { schema: schema.clone(), batches: Mutex::new(Some(batches)) }) as _
    });
    Ok(Arc::new(StreamingTableExec::try_new(schema.clone(), partitions.collect(), None, [], false, None)?))
}

/// Begins `work` as a task of its own, which is aborted if the result is dropped.
pub fn spawned<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> BoxFuture<'static, Result<T>> {
    let outcome = SpawnedTask::spawn(work).join_unwind();
    Box::pin(async { outcome.await.map_err(|cause| DataFusionError::ExecutionJoin(cause.into()))? })
}

struct Begun {
    schema: SchemaRef,
    batches: Mutex<Option<SendableRecordBatchStream>>,
}

impl fmt::Debug for Begun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Begun")
    }
}

impl PartitionStream for Begun {
    fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
        self.batches.lock().take().expect("it is executed once")
    }
}
