//! A way to take a snapshot at a commit that is not yet known, and may have been passed by then.
//!
//! An ordinary snapshot keeps only the versions that it can see. A [`HorizonPin`] holds the horizon back, and
//! so keeps every version that is written while it lives: it should live only for moments.

use std::sync::Arc;

use freshet_types::{Fault, Lsn};
use tokio::sync::watch;

use crate::Snapshot;
use crate::shared::Shared;

pub struct HorizonPin {
    shared: Arc<Shared>,
    floor: Arc<Lsn>,
    applied: watch::Receiver<Lsn>,
}

impl HorizonPin {
    pub(crate) fn new(shared: Arc<Shared>, applied: watch::Receiver<Lsn>) -> HorizonPin {
        HorizonPin { floor: shared.visibility.readers.hold_horizon(), shared, applied }
    }

    pub fn earliest(&self) -> Lsn {
        *self.floor
    }

    /// Waits until the store has reached `lsn`. Fails if it is closed first.
    pub async fn snapshot_at(mut self, lsn: Lsn) -> Result<Snapshot, Fault> {
        assert!(lsn >= self.earliest(), "what an earlier commit showed may have been collected");
        self.applied.wait_for(|&applied| applied >= lsn).await.map_err(|_| Fault::Stopping)?;
        Ok(Snapshot::pinned(self.shared.clone(), self.shared.visibility.readers.pin_past(lsn)))
    }
}
