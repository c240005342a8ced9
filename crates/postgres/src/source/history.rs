//! Whether a server has all that replicas show. This is the one place where a connection is asked that, whether it is
//! to stream, to copy, or is unfit for either.
//!
//! Invariant: a history is trusted only on proof. A restore keeps the server's id and may keep its timeline, and the WAL
//! soon grows as long as it was. So the database must be the same one, the WAL must reach, the
//! [landmark](crate::translate::lineage::Landmark) must not be missing, and one of these must hold:
//!
//! | Proof | Serves after |
//! |---|---|
//! | the server has not restarted | a reconnect, or the loss of the slot |
//! | a landmark follows the last commit | anything, if the commits had paused |
//! | its WAL, or its standby's, has the [last commit](super::last_commit) | anything, until that WAL is recycled |
//! | the slot sends the last commit again | a restart, or a failover that keeps the slot, unless that commit may have an origin |
//!
//! A later timeline proves nothing, since it may have begun after a restore. Nor does the place of a slot, since anybody
//! can move that, nor the time of the last commit replayed, since a copy may have run beside the old primary.

use freshet_types::{Lsn, SourcePosition};

use super::last_commit::Sighting;
use super::slot::Slot;
use super::{Connection, in_time, landmark, last_commit, wal};
use crate::translate::lineage::{Landmark, Lineage, Loss};
use crate::{Interruption, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Continues,
    /// Only a session that reads the slot can complete the proof. The translator does that before it passes anything.
    ContinuesIfTheSlotAgrees,
    /// It has lost commits, or we cannot tell.
    Broken(Loss),
}

/// The lineage of rows that have just been copied, or proved, through this connection.
pub(crate) async fn lineage(sql: &mut Connection, landmark: Landmark) -> Result<Lineage> {
    let (database, server_start) = (database(sql).await?, sql.server_start().await?);
    Ok(Lineage { database, server_start, landmark, spare_landmark: None, coming_landmarks: Vec::new() })
}

async fn database(sql: &mut Connection) -> Result<u32> {
    sql.ask("SELECT to_json(oid::int8) FROM pg_database WHERE datname = current_database()").await
}

/// The server must have our id, and must not [have been replaced](Slot::check_is_not_replaced): an old primary is no
/// evidence of loss. `is_slot_read` says whether the session would go on from the slot.
pub(crate) async fn judge(
    slot: &mut Slot<'_>,
    lineage: &Lineage,
    position: SourcePosition,
    is_slot_read: bool,
) -> Result<Verdict> {
    let sql = &mut slot.connection;
    let shared_wal = in_time(shared_wal(sql, slot.timeline, position.timeline)).await?;
    let found = in_time(Findings::of(sql, lineage, shared_wal)).await?;
    if let Some(verdict) = found.verdict(lineage, position) {
        return Ok(verdict);
    }
    let commit = position.last_commit;
    let mut sighting = last_commit::look_for(slot, commit).await?;
    if sighting == Sighting::Recycled
        && slot.timeline != position.timeline
        && last_commit::is_on_a_standby(slot, commit).await?
    {
        sighting = Sighting::Found;
    }
    match sighting {
        Sighting::Replaced => return Ok(Verdict::Broken(Loss::Commits)),
        Sighting::Found if commit.end >= lineage.landmark.lsn => return Ok(Verdict::Continues),
        _ => {}
    }
    // The physical WAL has a commit for all that a landmark stands for. And pgoutput is asked only for one that ends after it.
    let covers_catalog = found.landmark.is_some() || slot.reads_wal() || commit.end > lineage.landmark.lsn;
    let can_be_recognized = commit.start < commit.end && (sighting == Sighting::Found || !commit.may_have_origin);
    let is_proof = |confirmed| covers_catalog && can_be_recognized && confirmed <= commit.start;
    match in_time(slot.check_reaches(position.needed_from())).await {
        Ok(confirmed) if is_slot_read && is_proof(confirmed) => Ok(Verdict::ContinuesIfTheSlotAgrees),
        Ok(_) | Err(Interruption::Recopy(_)) => Ok(Verdict::Broken(Loss::Unproved)),
        Err(interruption) => Err(interruption),
    }
}

/// The same for a primary that gives us no sender. Neither the WAL nor the slot can be read there.
pub(crate) async fn judge_by_sql(
    sql: &mut Connection,
    timeline: u32,
    lineage: &Lineage,
    position: SourcePosition,
) -> Result<Verdict> {
    let shared_wal = if timeline == position.timeline { wal::flushed(sql).await? } else { Lsn::MAX };
    let found = Findings::of(sql, lineage, Some(shared_wal)).await?;
    Ok(found.verdict(lineage, position).unwrap_or(Verdict::Broken(Loss::Unproved)))
}

/// What a server says when it is asked for a lineage.
struct Findings {
    database: u32,
    server_start: String,
    shared_wal: Option<Lsn>,
    landmark: Option<bool>,
    spare_landmark: Option<bool>,
}

impl Findings {
    async fn of(sql: &mut Connection, lineage: &Lineage, shared_wal: Option<Lsn>) -> Result<Findings> {
        Ok(Findings {
            database: database(sql).await?,
            server_start: sql.server_start().await?,
            shared_wal,
            landmark: landmark::look_for(sql, &lineage.landmark).await?,
            spare_landmark: match &lineage.spare_landmark {
                Some(spare) => landmark::look_for(sql, spare).await?,
                None => None,
            },
        })
    }

    /// `None` if they do not settle it.
    fn verdict(&self, lineage: &Lineage, position: SourcePosition) -> Option<Verdict> {
        if self.database != lineage.database {
            return Some(Verdict::Broken(Loss::OtherDatabase));
        }
        if self.landmark == Some(false) || self.shared_wal < Some(position.passed) {
            return Some(Verdict::Broken(Loss::Commits));
        }
        let follows = |landmark: &Landmark| landmark.lsn >= position.last_commit.end;
        let is_proved = self.server_start == lineage.server_start
            || self.landmark == Some(true) && follows(&lineage.landmark)
            || self.spare_landmark == Some(true) && lineage.spare_landmark.as_ref().is_some_and(follows);
        is_proved.then_some(Verdict::Continues)
    }
}

/// How far the WAL of a server on `timeline` can be that of the one that we `followed`. `None` if that is no ancestor.
async fn shared_wal(replication: &mut Connection, timeline: u32, followed: u32) -> Result<Option<Lsn>> {
    match timeline == followed {
        true => wal::flushed(replication).await.map(Some),
        false => Ok(wal::switch_point(&wal::history(replication, timeline).await?, followed)),
    }
}
