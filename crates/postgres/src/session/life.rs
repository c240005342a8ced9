//! Shows the source that a session lives, from a thread that never translates and never waits for
//! the source's disk. One step of a large catalog holds the session's own thread for many seconds,
//! and a partner that took over would only meet the same step.
//!
//! | It keeps up | Or else |
//! |---|---|
//! | Reports to the sender, when the session's own are late | The server ends the sender |
//! | With a partner, [queries](claim::show_life) on a connection of its own | The partner ends the claim |
//! | By their answers, [the hold](SlotStatus::is_held) on the slot | No frame is released |
//!
//! Invariant: all of it stops while the session's thread is [stuck](Pulse), so such a decoder is
//! replaced like one that is paused.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority, Task};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Source;
use crate::pulse::{Pulse, Ticker};
use crate::slot::claim;
use crate::walsender::prober::SlotStatus;
use crate::walsender::{Sender, SpareReports};

const LOOK_PAUSE: Duration = Duration::from_millis(250);

/// The signs end when this is dropped.
pub(super) struct SignsOfLife {
    /// `None` until the session streams.
    reports: Arc<Mutex<Option<SpareReports>>>,
    _ticker: Ticker,
    _task: Task,
}

impl SignsOfLife {
    /// Starts them for the calling thread. `holder` is the server's process that has the claim.
    pub fn start(env: &Env, source: &Source, slot: Arc<SlotStatus>, holder: u32, has_partner: bool) -> SignsOfLife {
        let ((pulse, _ticker), reports) = (Pulse::of_this_thread(), Arc::<Mutex<Option<SpareReports>>>::default());
        let (source, clock, spare) = (source.clone(), env.clock.clone(), reports.clone());
        let _task = env.spawn("signs of life", Priority::Normal, async move {
            let querying = async {
                if has_partner {
                    claim::show_life(&source, holder, &pulse, |asked| slot.extend_hold(asked)).await;
                }
            };
            let reporting = async {
                loop {
                    sleep(LOOK_PAUSE).await;
                    pulse.await_work().await;
                    spare.lock().iter().for_each(|reports| reports.send_if_due(clock.now()));
                }
            };
            tokio::join!(querying, reporting).1
        });
        SignsOfLife { reports, _ticker, _task }
    }

    /// Takes in the reports to a sender that has just begun to stream.
    pub async fn report_to(&self, sender: &mut Sender) -> crate::Result<()> {
        let reports = sender.spare_reports().await?;
        *self.reports.lock() = Some(reports);
        Ok(())
    }
}
