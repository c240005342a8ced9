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
//! | its timeline left ours later than all that we have passed | a failover |
//! | the slot is past the last commit, or sends that again | a restart |

use freshet_types::{Lsn, SourcePosition};

use super::slot::Slot;
use super::{Connection, landmark, wal};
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
    let (timeline, sql) = (slot.timeline, &mut slot.connection);
    if database(sql).await? != lineage.database {
        return Ok(Verdict::Broken(Loss::OtherDatabase));
    }
    let has_landmark = landmark::look_for(sql, &lineage.landmark).await?;
    if has_landmark == Some(false) || shared_wal(sql, timeline, position.timeline).await? < Some(position.passed) {
        return Ok(Verdict::Broken(Loss::Commits));
    }
    if sql.server_start().await? == lineage.server_start {
        return Ok(Verdict::Continues);
    }
    let (latest, has_latest) = match &lineage.spare_landmark {
        Some(spare) => (spare, landmark::look_for(sql, spare).await?),
        None => (&lineage.landmark, has_landmark),
    };
    let follows_last_commit =
        |landmark: &Landmark, is_found| is_found == Some(true) && landmark.lsn >= position.last_commit.end;
    if follows_last_commit(&lineage.landmark, has_landmark)
        || follows_last_commit(latest, has_latest)
        || timeline != position.timeline && has_latest != Some(false)
    {
        return Ok(Verdict::Continues);
    }
    // A slot is restored with its server, so it stands in WAL that both histories share. The physical WAL has a commit
    // for all that a landmark stands for.
    let covers_catalog = has_landmark.is_some() || slot.reads_wal();
    match slot.check_reaches(position.needed_from()).await {
        Ok(confirmed) if is_slot_read && (covers_catalog || confirmed >= lineage.landmark.lsn) => {
            Ok(Verdict::ContinuesIfTheSlotAgrees)
        }
        Ok(_) | Err(Interruption::Recopy(_)) => Ok(Verdict::Broken(Loss::Unproved)),
        Err(interruption) => Err(interruption),
    }
}

/// How far the WAL of a server on `timeline` can be that of the one that we `followed`. `None` if that is no ancestor.
async fn shared_wal(replication: &mut Connection, timeline: u32, followed: u32) -> Result<Option<Lsn>> {
    match timeline == followed {
        true => wal::flushed(replication).await.map(Some),
        false => Ok(wal::switch_point(&wal::history(replication, timeline).await?, followed)),
    }
}
