//! Why a follower is not following, for its status and its log. Retries are frequent, so each
//! distinct reason is logged once, and the log is quiet until something changes.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tracing::{info, warn};

const REMEMBERED_MAX: usize = 8;

#[derive(Default)]
pub struct Trouble(Mutex<VecDeque<String>>);

impl Trouble {
    pub fn report(&self, reason: String) {
        let mut reasons = self.0.lock();
        match reasons.iter().position(|known| *known == reason) {
            Some(known) => drop(reasons.remove(known)),
            None => warn!("{reason}"),
        }
        reasons.push_front(reason);
        reasons.truncate(REMEMBERED_MAX);
    }

    pub fn clear(&self) {
        let mut reasons = self.0.lock();
        if !reasons.is_empty() {
            info!("following again");
            reasons.clear();
        }
    }

    pub fn latest(&self) -> Option<String> {
        self.0.lock().front().cloned()
    }
}
