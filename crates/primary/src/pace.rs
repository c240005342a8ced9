//! The link to a decoder is the one place where small commits queue behind runs. So large
//! transactions may be only a little ahead of the fastest decoder that is alive; with none alive,
//! nothing holds them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_types::Lsn;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::wal::Wal;

const LEAD_BYTES_MAX: u64 = 16 << 20;
/// A decoder that has been silent for this long is not waited for.
const SILENCE_MAX: Duration = Duration::from_secs(1);
const SILENCE_CHECK_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct Pace(Arc<Links>);

#[derive(Default)]
struct Links {
    /// Each link's last report.
    reports: Mutex<BTreeMap<u64, Option<(Lsn, Instant)>>>,
    changed: Notify,
}

impl Pace {
    pub fn link(&self) -> DecoderLink {
        let mut reports = self.0.reports.lock();
        let id = reports.last_key_value().map_or(0, |(last, _)| last + 1);
        reports.insert(id, None);
        DecoderLink { links: self.0.clone(), id }
    }

    pub fn links(&self) -> u64 {
        self.0.reports.lock().len() as u64
    }

    pub fn is_holding(&self, wal_end: Lsn) -> bool {
        let reports = self.0.reports.lock();
        let live = reports.values().flatten().filter(|(_, at)| at.elapsed() < SILENCE_MAX);
        live.map(|&(received, _)| received).max().is_some_and(|fastest| wal_end - fastest > LEAD_BYTES_MAX)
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

/// One decoder's connection. Dropping it says that the decoder is gone.
pub struct DecoderLink {
    links: Arc<Links>,
    id: u64,
}

impl DecoderLink {
    /// The decoder has just said that it has read through `lsn`.
    pub fn received(&self, lsn: Lsn) {
        self.links.reports.lock().insert(self.id, Some((lsn, Instant::now())));
        self.links.changed.notify_waiters();
    }
}

impl Drop for DecoderLink {
    fn drop(&mut self) {
        self.links.reports.lock().remove(&self.id);
        self.links.changed.notify_waiters();
    }
}
