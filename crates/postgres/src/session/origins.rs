//! Holds back a commit that has a replication origin until a landmark follows it.
//!
//! `pgoutput` gives such a commit the origin's time in place of the server's own, so nothing that we
//! know of it tells it from another that a restored server has put in the same place. Only a landmark
//! can [prove](crate::history) it after a restart. Without one, each restart of a subscriber in the
//! midst of commits would stop replicas for a whole copy.
//!
//! A landmark follows every commit that the source has made so far. So a decoder that is behind leaves
//! few and loses no speed, and one that keeps up sends such commits in bursts, a [`PERIOD`] apart.
//! No answer depends on this: a commit that no landmark follows is unproved, and costs that copy.

use std::time::Duration;

use freshet_translate::Sequencer;
use tokio::time::{Instant, sleep_until};

use crate::Result;
use crate::connection::Connection;
use crate::history::landmark;

/// The least time between two of these landmarks. Each takes 21 transaction ids of the source's.
const PERIOD: Duration = Duration::from_millis(200);

/// A commit that was streamed may have an origin that the sender never mentions, but only on a server
/// that has one. A standby takes no landmark, so a waymark must do there.
const IS_WORTH_A_LANDMARK: &str =
    "SELECT to_json(NOT pg_is_in_recovery() AND EXISTS (SELECT FROM pg_replication_origin))";

#[derive(Default)]
pub(super) struct OriginHold {
    left_at: Option<Instant>,
}

impl OriginHold {
    /// Call this before a frame is finished. The landmark becomes durable with that frame.
    pub async fn cover(&mut self, log: &mut Sequencer, sql: &mut Connection) -> Result<()> {
        // An earlier session's commit may be one that this server has lost.
        if !log.has_unsent_commits() {
            return Ok(());
        }
        let (commit, Some(lineage)) = (log.source_position().last_commit, &log.catalog().lineage) else {
            return Ok(());
        };
        let latest = lineage.spare_landmark.as_ref().unwrap_or(&lineage.landmark);
        if !commit.may_have_origin || latest.lsn >= commit.end || !sql.ask::<bool>(IS_WORTH_A_LANDMARK).await? {
            return Ok(());
        }
        if let Some(left_at) = self.left_at {
            sleep_until(left_at + PERIOD).await;
        }
        self.left_at = Some(Instant::now());
        let left = landmark::leave(sql).await?;
        log.lineage_mut().expect("it was there before").spare_landmark = Some(left);
        Ok(())
    }
}
