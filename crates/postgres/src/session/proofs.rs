//! A session leaves [proofs](crate::source::history) for one that may find no slot.

use std::time::Duration;

use freshet_types::Lsn;
use tokio::time::Instant;

use crate::source::{Connection, landmark};
use crate::translate::Sequencer;
use crate::translate::lineage::Landmark;
use crate::{Result, Source};

/// While commits flow, a landmark is overtaken at once. It can then show only that a server has gone back.
const PAUSE_IN_COMMITS: Duration = Duration::from_secs(1);
const LANDMARK_PERIOD_MIN: Duration = Duration::from_secs(10);

/// For a server that has proved its history. Replicas answer from the old rows until the copy is whole, by when it may have
/// restarted, and let go of the last commit's WAL.
pub(super) async fn leave_before_a_copy(log: &mut Sequencer, sql: &mut Connection) -> Result<()> {
    if let Some(lineage) = log.lineage_mut() {
        let left = Some(landmark::leave(sql).await?).filter(|landmark| !landmark.fates.is_empty());
        lineage.spare_landmark = left.or(lineage.spare_landmark.take());
    }
    Ok(())
}

pub(super) struct Proofs {
    /// The server's start, and where the stream stood. Once it has passed that, the slot has agreed with it.
    unproved: Option<(String, Lsn)>,
    /// The end of the last commit, and since when it has been that.
    last_commit: (Lsn, Instant),
    next_landmark_at: Instant,
    /// When a landmark last followed every commit.
    covered_at: Instant,
    /// The stream has yet to pass it.
    coming: Option<Landmark>,
}

impl Proofs {
    pub fn new(source: &Source, log: &Sequencer) -> Proofs {
        let (now, position) = (Instant::now(), log.source_position());
        let unproved = source.server.pin().map(|start| (start.to_owned(), position.passed));
        Proofs {
            unproved,
            last_commit: (position.last_commit.end, now),
            next_landmark_at: now,
            covered_at: now,
            coming: None,
        }
    }

    pub async fn tend(&mut self, log: &mut Sequencer, sql: &mut Connection) -> Result<()> {
        let (now, position) = (Instant::now(), log.source_position());
        if let Some((server_start, _)) = self.unproved.take_if(|(_, began)| *began < position.passed)
            && let Some(lineage) = log.lineage_mut()
        {
            lineage.server_start = server_start;
            // A restore may have lost that, and no commit.
            if let Some(spare) = &lineage.spare_landmark
                && landmark::look_for(sql, spare).await? == Some(false)
            {
                lineage.spare_landmark = None;
            }
        }
        if let Some(passed) = self.coming.take_if(|coming| coming.lsn <= position.passed)
            && let Some(lineage) = log.lineage_mut()
        {
            lineage.spare_landmark = Some(passed).filter(|passed| passed.lsn > lineage.landmark.lsn);
        }
        let end = position.last_commit.end;
        if self.last_commit.0 != end {
            self.last_commit = (end, now);
        }
        let lineage = log.catalog().lineage.as_ref();
        let is_covered = lineage.is_none_or(|it| it.spare_landmark.as_ref().unwrap_or(&it.landmark).lsn >= end);
        if is_covered {
            self.covered_at = now;
        }
        let wanted_at = (self.last_commit.1 + PAUSE_IN_COMMITS).min(self.covered_at + LANDMARK_PERIOD_MIN);
        let due = self.next_landmark_at.max(wanted_at);
        if !is_covered && self.coming.is_none() && now >= due {
            self.coming = Some(landmark::leave(sql).await?).filter(|landmark| !landmark.fates.is_empty());
            self.next_landmark_at = now + LANDMARK_PERIOD_MIN;
        }
        Ok(())
    }
}
