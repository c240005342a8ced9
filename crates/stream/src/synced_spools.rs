//! How far followers have synced the spools of open transactions. Behind PostgreSQL, the slot waits for that before it
//! lets go of a job's WAL, since any of them may have to give the job's rows to the next session.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_types::Lsn;
use tokio::time::Instant;

/// A follower still counts for this long after its last word, since it may be restarting.
const SILENCE_MAX: Duration = Duration::from_secs(10);

/// What each follower last said on its bulk lane, and when.
#[derive(Default)]
pub(crate) struct SyncedSpools {
    lanes_begun: u64,
    by_lane: BTreeMap<u64, (Lsn, Instant)>,
}

impl SyncedSpools {
    /// Returns a number for a new lane, whose follower has yet to say anything.
    pub fn begin_lane(&mut self) -> u64 {
        self.forget_silent();
        self.lanes_begun += 1;
        self.note(self.lanes_begun, Lsn::ZERO);
        self.lanes_begun
    }

    pub fn note(&mut self, lane: u64, through: Lsn) {
        self.by_lane.insert(lane, (through, Instant::now()));
    }

    /// How far the slowest has come. `None` if there is no follower.
    pub fn slowest(&mut self) -> Option<Lsn> {
        self.forget_silent();
        self.by_lane.values().map(|&(through, _)| through).min()
    }

    fn forget_silent(&mut self) {
        self.by_lane.retain(|_, (_, heard_at)| heard_at.elapsed() <= SILENCE_MAX);
    }
}
