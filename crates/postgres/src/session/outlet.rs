//! Where frames leave a session. None does before the position limit covers it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_translate::{Batch, Budget, Sequencer};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use super::origins::OriginHold;
use crate::connection::Connection;
use crate::slot::position_limit::PositionLimit;
use crate::walsender::prober::PERIOD;
use crate::{Interruption, Result};

/// Those that are waiting share one sync.
pub(crate) const DELIVERIES_QUEUED_MAX: usize = 64;
/// A frame that is larger, and larger than its share, is durable before the translator goes on to the next wide row.
const NARROW_FRAME_BYTES_MAX: usize = 2 << 20;
const RUNNING_PERIOD: Duration = Duration::from_secs(1);

pub(crate) struct Delivery {
    pub batch: Batch,
    /// The stream now holds every commit that the source had made by this moment.
    pub current_at: Option<Instant>,
    _memory: OwnedSemaphorePermit,
}

pub(super) struct Outlet {
    pub sql: Connection,
    /// For the next delivery.
    pub current_at: Option<Instant>,
    position_limit: PositionLimit,
    origins: OriginHold,
    /// For frames that have left and are not yet durable. A larger one travels alone.
    memory: Arc<Semaphore>,
    memory_bytes: usize,
    deliveries: mpsc::Sender<Delivery>,
    sent_at: Instant,
    listed_at: Instant,
}

impl Outlet {
    pub fn new(
        sql: Connection,
        position_limit: PositionLimit,
        deliveries: mpsc::Sender<Delivery>,
        budget: &Budget,
    ) -> Outlet {
        let (memory_bytes, now) = (budget.share_bytes, Instant::now());
        let memory = Arc::new(Semaphore::new(memory_bytes));
        Outlet {
            sql,
            current_at: None,
            position_limit,
            origins: OriginHold::default(),
            memory,
            memory_bytes,
            deliveries,
            sent_at: now,
            listed_at: now,
        }
    }

    pub async fn send(&mut self, log: &mut Sequencer) -> Result<()> {
        if self.listed_at.elapsed() >= RUNNING_PERIOD {
            self.listed_at = Instant::now();
            log.list_running();
        }
        self.origins.cover(log, &mut self.sql).await?;
        let batch = log.finish_frame();
        self.position_limit.cover(&mut self.sql, batch.frame.end).await?;
        let is_wide = batch.frame.payload.len() > self.memory_bytes.max(NARROW_FRAME_BYTES_MAX);
        let bytes = batch.frame.payload.len().min(self.memory_bytes) as u32;
        let _memory = self.memory.clone().acquire_many_owned(bytes).await.expect("the semaphore is never closed");
        let sent = self.deliveries.send(Delivery { batch, current_at: self.current_at.take(), _memory }).await;
        sent.map_err(|_| stopping())?;
        if is_wide {
            drop(self.memory.acquire().await);
        }
        self.sent_at = Instant::now();
        Ok(())
    }

    pub async fn send_unless_empty(&mut self, log: &mut Sequencer) -> Result<()> {
        if log.unsent_bytes() > 0 { self.send(log).await } else { Ok(()) }
    }

    /// Waits for `work`. Frames go on leaving meanwhile, or followers would take us for cut off.
    pub async fn meanwhile<T>(&mut self, log: &mut Sequencer, work: impl Future<Output = T>) -> Result<T> {
        let mut work = pin!(work);
        loop {
            let due = self.sent_at + 2 * PERIOD;
            if Instant::now() >= due {
                self.send(log).await?;
            } else if let Ok(done) = timeout_at(due, &mut work).await {
                return Ok(done);
            }
        }
    }
}

fn stopping() -> Interruption {
    Interruption::Reconnect("the decoder is stopping".into())
}
