//! A batch of a large transaction, as its session hands it to the [stager](crate::stager).

use std::sync::Arc;

use freshet_types::Lsn;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::large::Large;
use crate::write_set::SharedBatch;

/// Fails if the batch that was to give it was abandoned.
pub type Signal = oneshot::Receiver<()>;

/// One step of one batch, which must follow the same step of the batch before.
pub struct OrderedStep {
    after: Option<Signal>,
    completed: oneshot::Sender<()>,
}

impl OrderedStep {
    /// The step that follows `last`, which it replaces.
    pub fn after(last: &mut Option<Signal>) -> OrderedStep {
        let (completed, signal) = oneshot::channel();
        OrderedStep { after: last.replace(signal), completed }
    }

    /// Returns false if the batch before was abandoned.
    pub async fn may_begin(&mut self) -> bool {
        match &mut self.after {
            Some(signal) => signal.await.is_ok(),
            None => true,
        }
    }

    pub fn complete(self) {
        let _ = self.completed.send(());
    }
}

pub struct StagingJob {
    pub large: Arc<Large>,
    pub batch: SharedBatch,
    pub to_log: OrderedStep,
    pub to_finish: OrderedStep,
    /// Told the run's start once the batch is finished.
    pub finished: oneshot::Sender<Lsn>,
    pub room: Option<OwnedSemaphorePermit>,
}
