//! Shows the voters how far this decoder's replicas hold the log. A voter that starts learns only from its followers
//! that its disk is behind, and the decoder's own disk may be as old as the voter's, or empty.
//!
//! A tip is kept only while its replica goes on showing it, so one that is emptied stops no voter afterwards.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_types::{DatabaseId, Tip};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A replica that gets nothing shows its tip at least once a second.
const KEPT_FOR: Duration = Duration::from_secs(2);
/// An empty decoder cannot tell which of its callers belong to its voters' database.
const DATABASES_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Witness(Mutex<VecDeque<(DatabaseId, Tip, Instant)>>);

impl Witness {
    pub fn hear(&self, database: DatabaseId, tip: Tip) {
        let mut heard = self.0.lock();
        heard.retain(|&(of, old, at)| at.elapsed() < KEPT_FOR && (of != database || old.lsn > tip.lsn));
        if heard.iter().all(|&(of, ..)| of != database) {
            heard.truncate(DATABASES_MAX - 1);
            heard.push_front((database, tip, Instant::now()));
        }
    }

    /// The furthest of each database.
    pub fn tips(&self) -> Vec<(DatabaseId, Tip)> {
        let heard = self.0.lock();
        heard.iter().filter(|(.., at)| at.elapsed() < KEPT_FOR).map(|&(database, tip, _)| (database, tip)).collect()
    }
}
