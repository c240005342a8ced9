//! Promise 4. When healthy, a commit is soon visible everywhere, and is not delayed by a large
//! transaction that is still open.
//!
//! The promise allows ten seconds. Here computing takes no time and links are short, so we allow
//! one: less than the clients keep their jobs open. A node whose retention is tighter than one burst
//! of commits is not healthy, so such plans are not held to it. Nor is a cluster in which a node has
//! just found a damaged file, and is fetching it again.

use std::time::Duration;

use freshet_types::Lsn;

use super::{Verdict, ensure};
use crate::scene::Scene;
use crate::{Event, Retention};

const LAG_MAX: Duration = Duration::from_secs(1);

pub fn check(scene: &Scene, host: &str, shown: Lsn) -> Verdict {
    let Some(&healthy_since) = scene.healthy_since.get().filter(|_| scene.plan.retention == Retention::Ample) else {
        return Ok(());
    };
    // A relapse excuses lateness, but not a refusal to answer.
    if scene.relapsed.get().is_some() && shown > Lsn::ZERO {
        return Ok(());
    }
    for commit in scene.history.lock().after(shown) {
        let lag = commit.acknowledged.map_or(Duration::ZERO, |at| scene.now() - at.max(healthy_since));
        ensure!(lag <= LAG_MAX, "{host} does not show the commit at {} after {lag:?}", commit.at);
    }
    scene.count(Event::FreshRead);
    Ok(())
}
