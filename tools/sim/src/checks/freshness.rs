//! Promise 4. When healthy, a commit is soon visible everywhere, and is not delayed by a large
//! transaction that is still open.
//!
//! The promise allows ten seconds. Here computing takes no time and links are short, so we allow
//! one: less than the clients keep their jobs open. A node whose retention is tighter than one burst
//! of commits is not healthy, so such plans are not held to it. When a node finds a damaged file
//! and fetches it again, the replicas have the promise's ten seconds, and must go on answering. Only a replica that
//! finds a flipped bit in a segment of its own has nothing to answer from, and it must answer again within those ten.

use std::time::Duration;

use freshet_types::Lsn;

use super::{Verdict, ensure};
use crate::cluster::TICK_MAX;
use crate::scene::Scene;
use crate::{Event, Retention};

const LAG_MAX: Duration = Duration::from_secs(1);
const RELAPSE_MAX: Duration = Duration::from_secs(10);

/// From when on no commit may be late.
pub fn recovered_at(scene: &Scene, healthy_since: Duration) -> Duration {
    scene.last_relapse.lock().map_or(healthy_since, |at| at + RELAPSE_MAX - LAG_MAX)
}

pub fn check(scene: &Scene, host: &str, shown: Lsn) -> Verdict {
    let Some(&healthy_since) = scene.healthy_since.get().filter(|_| scene.plan.retention == Retention::Default) else {
        return Ok(());
    };
    if scene.retired.lock().contains(host) {
        return Ok(());
    }
    // A relapse excuses lateness, but not a refusal to answer.
    let since = if shown > Lsn::ZERO { recovered_at(scene, healthy_since) } else { healthy_since };
    for commit in scene.history.lock().after(shown) {
        let lag = commit.acknowledged.map_or(Duration::ZERO, |at| scene.now().saturating_sub(at.max(since)));
        ensure!(lag <= LAG_MAX, "{host} does not show the commit at {} after {lag:?}", commit.at);
    }
    scene.count(Event::FreshRead);
    Ok(())
}

/// For a node that has just said that it is not ready.
pub async fn check_refusal(scene: &Scene, host: &str) -> Verdict {
    let (refused_at, verdict) = (scene.now(), check(scene, host, Lsn::ZERO));
    if verdict.is_err() {
        // The node's status, which tells why, is read at the next tick.
        tokio::time::sleep(2 * TICK_MAX).await;
        if scene.stores_given_up.lock().get(host).is_some_and(|&at| refused_at <= at + RELAPSE_MAX) {
            return Ok(());
        }
    }
    verdict
}

/// For a session that set `max_staleness`, at any time. `due` was acknowledged at least that long before it asked.
pub fn check_bound(host: &str, due: Lsn, shown: Lsn) -> Verdict {
    ensure!(shown >= due, "{host} calls itself fresh at {shown}, and lacks the commit at {due}");
    Ok(())
}
