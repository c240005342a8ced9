//! Why a follower is not following, for its status and its log. Retries are frequent, so each
//! distinct reason is logged once. A peer that is away for a moment, as at any start or stop of a
//! cluster, is no cause for a warning: that comes only once the trouble has lasted.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_types::Fault;
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::{info, warn};

const REMEMBERED_MAX: usize = 8;
const WARN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Trouble(Mutex<Option<Episode>>);

struct Episode {
    began: Instant,
    /// Newest first, each with whether it has been warned of.
    reasons: VecDeque<(String, bool)>,
}

impl Trouble {
    /// For what may well pass by itself.
    pub fn report(&self, reason: String) {
        self.note(reason, WARN_AFTER);
    }

    /// A failed write's own advice would be to start the node again.
    pub fn report_full_disk(&self, fault: &Fault) {
        self.report(match fault {
            Fault::DiskFull { .. } => fault.to_string(),
            _ => "the disk is full; the node goes on by itself once there is room".into(),
        });
    }

    /// For what a person should hear of in any case.
    pub fn alarm(&self, reason: String) {
        self.note(reason, Duration::ZERO);
    }

    fn note(&self, reason: String, warn_after: Duration) {
        let mut episode = self.0.lock();
        let Episode { began, reasons } =
            episode.get_or_insert(Episode { began: Instant::now(), reasons: VecDeque::new() });
        let known = reasons.iter().position(|(known, _)| *known == reason).and_then(|index| reasons.remove(index));
        let is_serious = began.elapsed() >= warn_after;
        match known {
            None | Some((_, false)) if is_serious => warn!("{reason}"),
            None => info!("{reason}"),
            Some(_) => {}
        }
        reasons.push_front((reason, is_serious));
        reasons.truncate(REMEMBERED_MAX);
    }

    pub fn clear(&self) {
        if let Some(episode) = self.0.lock().take() {
            info!(waited_ms = episode.began.elapsed().as_millis() as u64, "the wait is over");
        }
    }

    pub fn latest(&self) -> Option<String> {
        self.0.lock().as_ref()?.reasons.front().map(|(reason, _)| reason.clone())
    }
}
