//! Ends the session of a decoder whose disk hangs, so that its standby can take the slot.
//!
//! The node's own thread may be the one that is blocked, so this watches from the session's. A
//! partner would meet the same slow step, or the same slow volume, so the patience is long, and the
//! standby must have all that we have.

use std::time::Duration;

use tokio::time::sleep;

use super::Node;
use crate::Interruption;

/// For storing one group of frames. A standby that hangs too has been given up by then.
const STORING_MAX: Duration = Duration::from_secs(20);
const LOOK_PAUSE: Duration = Duration::from_millis(500);

impl Node {
    /// Ends once the disk is taken to hang, with the hold on the slot given up.
    pub(super) fn await_hung_disk(&self) -> impl Future<Output = Interruption> + use<> {
        let (synced, acknowledged) = (self.synced.subscribe(), self.acknowledged.subscribe());
        let (slot, storing_since) = (self.status.slot.clone(), self.storing_since.clone());
        async move {
            loop {
                sleep(LOOK_PAUSE).await;
                let is_overdue = storing_since.lock().is_some_and(|since| since.elapsed() > STORING_MAX);
                if is_overdue && *acknowledged.borrow() >= Some(*synced.borrow()) {
                    slot.note_lost();
                    return Interruption::Reconnect(
                        "this decoder's disk has hung, so its standby may take over".into(),
                    );
                }
            }
        }
    }
}
