//! The queue of frames from a session to its node. Packers compress the frames' runs on the way.
//!
//! Invariant: frames arrive in the order in which they were sent, and all arrive, even once the
//! session has ended. So the queue holds a place for each, and the packers belong to the receiver.

use std::sync::Arc;

use freshet_env::{Env, Priority, Task, WorkerPool};
use freshet_translate::{Batch, Budget, PlainRuns};
use freshet_types::Fault;
use futures::future::try_join_all;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::{Interruption, Result};

/// Those that are waiting share one sync.
const DELIVERIES_QUEUED_MAX: usize = 64;
/// A frame that is larger, and larger than its share, is durable before the translator goes on to the next wide row.
const NARROW_FRAME_BYTES_MAX: usize = 2 << 20;

pub(crate) struct Delivery {
    pub batch: Batch,
    /// The stream now holds every commit that the source had made by this moment.
    pub current_at: Option<Instant>,
    _memory: OwnedSemaphorePermit,
}

/// The session's end of the queue.
pub(crate) struct Sender {
    places: mpsc::Sender<oneshot::Receiver<Delivery>>,
    packers: Option<WorkerPool>,
    /// For frames that have left and are not yet durable. A larger one travels alone.
    memory: Arc<Semaphore>,
    memory_bytes: usize,
}

/// The node's end of the queue.
pub(crate) struct Receiver {
    places: mpsc::Receiver<oneshot::Receiver<Delivery>>,
    _packers: Vec<Task>,
}

/// Makes a queue that holds one share of the budget, and starts its packers.
pub(crate) fn queue(env: &Env, budget: &Budget) -> (Sender, Receiver) {
    let (places, taken) = mpsc::channel(DELIVERIES_QUEUED_MAX);
    let (pool, _packers) = WorkerPool::with_workers(env, "packer", Priority::Normal, budget.helper_threads());
    let (packers, memory_bytes) = ((!_packers.is_empty()).then_some(pool), budget.share_bytes);
    let memory = Arc::new(Semaphore::new(memory_bytes));
    (Sender { places, packers, memory, memory_bytes }, Receiver { places: taken, _packers })
}

impl Sender {
    /// A small budget or a single core leaves no room for them.
    pub fn has_packers(&self) -> bool {
        self.packers.is_some()
    }

    /// Waits until there is room for the batch. `runs` are those that its frame lacks.
    pub async fn send(&self, mut batch: Batch, runs: PlainRuns, current_at: Option<Instant>) -> Result<()> {
        let packers = self.packers.as_ref().filter(|_| runs.bytes() > 0);
        let is_wide = batch.frame.payload.len() > self.memory_bytes.max(NARROW_FRAME_BYTES_MAX);
        let bytes = (batch.frame.payload.len() + runs.bytes()).min(self.memory_bytes);
        let memory = self.memory.clone().acquire_many_owned(bytes as u32).await;
        let (mut memory, (deliver, place)) = (memory.expect("the semaphore is never closed"), oneshot::channel());
        let pack = move || {
            runs.pack_into(&mut batch.frame);
            drop(memory.split(bytes.saturating_sub(batch.frame.payload.len())));
            let _ = deliver.send(Delivery { batch, current_at, _memory: memory });
        };
        match packers {
            Some(packers) => packers.submit(pack),
            None => pack(),
        }
        self.places.send(place).await.map_err(|_| Interruption::Reconnect("the decoder is stopping".into()))?;
        if is_wide {
            drop(self.memory.acquire_many(self.memory_bytes as u32).await);
        }
        Ok(())
    }
}

impl Receiver {
    /// Waits for a delivery, and takes all that have been sent. `None` after the session's last.
    pub async fn next_group(&mut self) -> Result<Option<Vec<Delivery>>, Fault> {
        let mut places = Vec::new();
        if self.places.recv_many(&mut places, DELIVERIES_QUEUED_MAX).await == 0 {
            return Ok(None);
        }
        try_join_all(places).await.map(Some).map_err(|_| Fault::Stopping)
    }

    /// Whether the session has ended.
    pub fn is_closed(&self) -> bool {
        self.places.is_closed()
    }
}
