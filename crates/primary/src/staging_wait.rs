//! An optional wait before a large transaction commits, until the replicas have staged nearly all of it.
//!
//! A replica that is behind on a job holds up every commit after the job's. With this wait, the job's own COMMIT takes
//! that time instead, and the job is visible no later. No promise rests on it, so it may go by hearsay.

use std::sync::Arc;
use std::time::Duration;

use freshet_types::{Lsn, Xid};
use tokio::time::{Instant, sleep};

const POLL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub struct StagingWait {
    pub limit: Duration,
    /// How far the slowest replica is known to have staged a transaction, if any is to be waited for.
    pub slowest: Arc<dyn Fn(Xid) -> Option<Lsn> + Send + Sync>,
}

impl StagingWait {
    /// Waits until every replica has staged the transaction through `lsn`, or the time is up.
    pub(crate) async fn until_staged(&self, xid: Xid, lsn: Lsn) {
        let began = Instant::now();
        while began.elapsed() < self.limit && (self.slowest)(xid).is_some_and(|staged| staged < lsn) {
            sleep(POLL).await;
        }
    }
}
