//! Whether a server has all that replicas show. This is the one place where a connection is asked that, whether it is
//! to stream, to copy, or is unfit for either.
//!
//! Invariant: a history is trusted only on proof. A restore keeps the server's id and may keep its timeline, and the WAL
//! soon grows as long as it was. So the database must be the same one, the WAL must reach, the
//! [landmark](freshet_translate::lineage::Landmark) must not be missing, and one of these must hold:
//!
//! | Proof | Serves after |
//! |---|---|
//! | the server has not restarted | a reconnect, or the loss of the slot |
//! | a landmark follows the last commit | anything, if the commits had paused |
//! | its WAL, or its standby's, has the [last commit](crate::history::last_commit) | anything, until that WAL is recycled, unless `pgoutput` gave it an origin's time |
//! | its WAL has a later [commit of anybody's](freshet_translate::lineage::Waymark) | the same, if the source is a standby |
//! | the slot sends the last commit again | a restart, or a failover that keeps the slot, unless that commit may have an origin |
//!
//! So only a landmark or a later commit proves a commit that has an origin, and that is [held back](crate::session::origins)
//! until a landmark follows it.
//!
//! A later timeline proves nothing, since it may have begun after a restore. Nor does the place of a slot, since anybody
//! can move that, nor the time of the last commit replayed, since a copy may have run beside the old primary.

pub(crate) mod landmark;
pub(crate) mod last_commit;
pub(crate) mod timeline;

use freshet_translate::lineage::{Landmark, Lineage, Loss};
use freshet_types::{Lsn, SourcePosition};

use crate::connection::{Connection, in_time, wal};
use crate::slot::Slot;
use crate::{Interruption, Result, Source};
use last_commit::Sighting;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Continues,
    /// Only a session that reads the slot can complete the proof. The translator does that before it passes anything.
    ContinuesIfTheSlotAgrees,
    /// It has lost commits, or we cannot tell.
    Broken(Loss),
}

/// What can be said without the slot.
#[derive(Clone, Copy)]
pub(crate) enum Impression {
    Continues,
    Broken(Loss),
    Unproved,
    /// A standby has come only so far, and may hold the rest.
    Replays(Lsn),
    /// One has asked its primary for the rest, and has not got it. It may merely be behind.
    Lacks,
}

/// The lineage of rows that have just been copied, or proved, through this connection.
pub(crate) async fn lineage(sql: &mut Connection, landmark: Landmark) -> Result<Lineage> {
    let (database, server_start) = (database(sql).await?, sql.server_start().await?);
    Ok(Lineage { database, server_start, landmark, spare_landmark: None, coming_landmarks: Vec::new(), waymark: None })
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
    if let Some(waymark) = lineage.waymark_after(commit)
        && last_commit::look(&mut slot.connection, &slot.source.server, waymark).await == Ok(Sighting::Found)
    {
        return Ok(Verdict::Continues);
    }
    let sighting = last_commit::look_for(slot, commit).await?;
    let sighting = ask_standbys_too(sighting, &mut slot.connection, slot.source, slot.timeline, position).await?;
    if let Some(verdict) = verdict_of(sighting, lineage, position) {
        return Ok(verdict);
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

/// The same for any server that lets us log in. With a `sender` its WAL can be read too.
pub(crate) async fn judge_without_the_slot(
    sql: &mut Connection,
    mut sender: Option<Connection>,
    source: &Source,
    timeline: u32,
    lineage: &Lineage,
    position: SourcePosition,
) -> Result<Impression> {
    let mut shared = Some(Lsn::MAX);
    if let Some(replication) = sender.as_mut().filter(|_| timeline != position.timeline) {
        shared = in_time(shared_wal(replication, timeline, position.timeline)).await?;
    }
    if shared < Some(position.passed) {
        return Ok(Impression::Broken(Loss::Commits));
    }
    if let Some(impression) = lag(sql, position.passed.max(lineage.landmark.lsn)).await? {
        return Ok(impression);
    }
    let shared = shared.min(Some(wal::flushed(sql).await?));
    let found = Findings::of(sql, lineage, shared).await?;
    let mut verdict = found.verdict(lineage, position);
    if let Some(waymark) = lineage.waymark_after(position.last_commit).filter(|_| verdict.is_none())
        && let Some(replication) = sender.take()
    {
        if last_commit::look_through(replication, source, waymark).await? == Sighting::Found {
            return Ok(Impression::Continues);
        }
        sender = Connection::for_replication(&source.server).await.ok();
    }
    if let Some(replication) = sender.filter(|_| verdict.is_none()) {
        let sighting = last_commit::look_through(replication, source, position.last_commit).await?;
        verdict = verdict_of(ask_standbys_too(sighting, sql, source, timeline, position).await?, lineage, position);
    }
    Ok(match verdict {
        Some(Verdict::Continues) => Impression::Continues,
        Some(Verdict::Broken(loss)) => Impression::Broken(loss),
        Some(Verdict::ContinuesIfTheSlotAgrees) | None => Impression::Unproved,
    })
}

/// `None` unless it is a standby that has yet to replay so far. After a start it asks for more only once it has replayed its own.
async fn lag(sql: &mut Connection, needed: Lsn) -> Result<Option<Impression>> {
    let query = format!(
        "SELECT json_build_array(replayed, (pg_last_wal_receive_lsn() < '{needed}') IS TRUE)
         FROM pg_last_wal_replay_lsn() AS replayed WHERE pg_is_in_recovery() AND replayed < '{needed}'"
    );
    Ok(match sql.ask::<Option<(String, bool)>>(&query).await? {
        Some((_, true)) => Some(Impression::Lacks),
        Some((replayed, false)) => Some(Impression::Replays(replayed.parse()?)),
        None => None,
    })
}

/// `None` if it does not settle it.
fn verdict_of(sighting: Sighting, lineage: &Lineage, position: SourcePosition) -> Option<Verdict> {
    match sighting {
        Sighting::Replaced => Some(Verdict::Broken(Loss::Commits)),
        Sighting::Found if position.last_commit.end >= lineage.landmark.lsn => Some(Verdict::Continues),
        _ => None,
    }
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

/// What the server's own WAL has shown, or after a failover that has recycled it, what its standbys show.
async fn ask_standbys_too(
    sighting: Sighting,
    sql: &mut Connection,
    source: &Source,
    timeline: u32,
    position: SourcePosition,
) -> Result<Sighting> {
    if sighting == Sighting::Recycled && timeline != position.timeline {
        return last_commit::look_on_its_standbys(sql, &source.server, position.last_commit).await;
    }
    Ok(sighting)
}

/// How far the WAL of a server on `timeline` can be that of the one that we `followed`. `None` if that is no ancestor.
async fn shared_wal(replication: &mut Connection, timeline: u32, followed: u32) -> Result<Option<Lsn>> {
    match timeline == followed {
        true => wal::flushed(replication).await.map(Some),
        false => Ok(wal::switch_point(&wal::history(replication, timeline).await?, followed)),
    }
}
