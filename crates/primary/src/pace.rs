//! Holds large transactions to a little ahead of the fastest of some readers that is alive. With none alive, nothing
//! holds them. The link to a decoder is the one place where small commits queue behind runs; and a follower whose
//! store is far behind would be slow to take over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::wal::Wal;

/// A reader that has been silent for this long is not waited for.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const SILENCE_CHECK_PERIOD: Duration = Duration::from_millis(100);

pub struct Pace(Arc<Links>);

#[derive(Default)]
struct Links {
    lead_bytes_max: u64,
    /// Each link's last report.
    reports: Mutex<BTreeMap<u64, Option<(Lsn, Instant)>>>,
    changed: Notify,
}

impl Pace {
    pub fn new(lead_bytes_max: u64) -> Pace {
        Pace(Arc::new(Links { lead_bytes_max, ..Links::default() }))
    }

    pub fn link(&self) -> PacedLink {
        let mut reports = self.0.reports.lock();
        let id = reports.last_key_value().map_or(0, |(last, _)| last + 1);
        reports.insert(id, None);
        PacedLink { links: self.0.clone(), id }
    }

    pub fn links(&self) -> u64 {
        self.0.reports.lock().len() as u64
    }

    pub fn is_holding(&self, wal_end: Lsn) -> bool {
        let reports = self.0.reports.lock();
        let live = reports.values().flatten().filter(|(_, at)| at.elapsed() < SILENCE_MAX);
        live.map(|&(received, _)| received).max().is_some_and(|fastest| wal_end - fastest > self.0.lead_bytes_max)
    }

    pub async fn admit(&self, wal: &Wal) {
        loop {
            let changed = self.0.changed.notified();
            if !self.is_holding(wal.end()) {
                return;
            }
            let _ = timeout(SILENCE_CHECK_PERIOD, changed).await;
        }
    }
}

/// One reader. Dropping it says that the reader is gone.
pub struct PacedLink {
    links: Arc<Links>,
    id: u64,
}

impl PacedLink {
    /// The reader has just said that it has read through `lsn`.
    pub fn received(&self, lsn: Lsn) {
        self.links.reports.lock().insert(self.id, Some((lsn, Instant::now())));
        self.links.changed.notify_waiters();
    }
}

impl Drop for PacedLink {
    fn drop(&mut self) {
        self.links.reports.lock().remove(&self.id);
        self.links.changed.notify_waiters();
    }
}
