//! Whether a server has all that replicas show. This is the one place where a connection is asked that, whether it is
//! to stream, to copy, or is unfit for either.
//! [`proof`] decides, and this module finds out what that asks for.

pub(crate) mod landmark;
pub(crate) mod last_commit;
pub(crate) mod overwrites;
mod proof;
pub(crate) mod replay;
pub(crate) mod timeline;
pub(crate) mod upgraded;

use std::time::Duration;

use freshet_translate::Sequencer;
use freshet_translate::lineage::{Landmark, Lineage, Loss};
use freshet_types::{Lsn, SourcePosition};
use tracing::info;

use crate::connection::{Connection, hosts, in_time, wal};
use crate::slot::{self, Slot};
use crate::{Interruption, Result, Source};
use last_commit::Sighting;
pub(crate) use proof::Verdict;
use proof::{Findings, Inquiry, SlotReach, Step};

/// A standby that receives nothing for this long has all that its primary does, unless it is cut off.
const RECEIPT_PATIENCE: Duration = Duration::from_secs(1);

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
    Ok(Lineage::new(database, server_start, landmark))
}

async fn database(sql: &mut Connection) -> Result<u32> {
    sql.ask("SELECT to_json(oid::int8) FROM pg_database WHERE datname = current_database()").await
}

/// The server must have our id, and must not [have been replaced](Slot::check_is_not_replaced): an old primary is no
/// evidence of loss. `is_slot_read` says whether the session would go on from the slot.
///
/// It fails, with no verdict, if the server lacks commits that the source has not lost. A copy of it would take
/// replicas back in time.
pub(crate) async fn judge(
    slot: &mut Slot<'_>,
    lineage: &Lineage,
    position: SourcePosition,
    is_slot_read: bool,
) -> Result<Verdict> {
    // First, since a standby may catch up between two findings.
    if !slot.connection.is_to_primary {
        check_is_not_behind(slot, lineage, position).await?;
    }
    inquire(slot, lineage, position, is_slot_read).await
}

/// Moves the stream back if the server, which has proved its history, lacks some of the WAL that the
/// stream has passed. A standby that is promoted beside an open job usually does.
pub(crate) async fn step_back_if_short(
    slot: &mut Slot<'_>,
    log: &mut Sequencer,
    position: SourcePosition,
    confirmed: Lsn,
) -> Result<()> {
    let sql = &mut slot.connection;
    if in_time(shared_wal(sql, slot.timeline, position.timeline)).await? >= Some(position.passed) {
        return Ok(());
    }
    let Some(lineage) = log.lineage_mut() else { return Ok(()) };
    // Left in the WAL that is gone, it would seem to follow the new commits there.
    if let Some(spare) = &lineage.spare_landmark
        && landmark::look_for(sql, spare).await? != Some(true)
    {
        lineage.spare_landmark = None;
    }
    log.step_back(confirmed);
    info!("the source lacks some of the WAL before {}, but nothing that replicas show", position.passed);
    Ok(())
}

/// Fails if the server is a standby that has yet to replay what replicas show, and may well come to.
async fn check_is_not_behind(slot: &mut Slot<'_>, lineage: &Lineage, position: SourcePosition) -> Result<()> {
    let (sql, needed) = (&mut slot.connection, position.passed.max(lineage.landmark.lsn));
    let Some(impression) = lag(sql, needed).await? else { return Ok(()) };
    if slot.timeline != position.timeline
        && in_time(shared_wal(sql, slot.timeline, position.timeline)).await? < Some(needed)
    {
        return Ok(());
    }
    let is_behind = match judge_the_primary(slot.source, lineage, position).await {
        Ok(of_primary) => !matches!(of_primary, Impression::Broken(_)),
        Err(_)
            if matches!(impression, Impression::Replays(_))
                || !hosts::all_answer_as_standbys(&slot.source.server).await =>
        {
            true
        }
        Err(_) => {
            let received = "SELECT to_json(pg_last_wal_receive_lsn())";
            let before: Option<String> = sql.ask(received).await?;
            tokio::time::sleep(RECEIPT_PATIENCE).await;
            before != sql.ask::<Option<String>>(received).await?
        }
    };
    match is_behind {
        true => Err(Interruption::Reconnect(format!(
            "it is a standby that has yet to replay {needed}, which replicas show"
        ))),
        false => Ok(()),
    }
}

async fn judge_the_primary(standby: &Source, lineage: &Lineage, position: SourcePosition) -> Result<Impression> {
    let mut sql = hosts::connect_to_primary(&standby.server).await?;
    let (_, timeline) = slot::identify_by_sql(&mut sql, standby).await?;
    judge_without_the_slot(&mut sql, None, standby, timeline, lineage, position).await
}

async fn inquire(
    slot: &mut Slot<'_>,
    lineage: &Lineage,
    position: SourcePosition,
    is_slot_read: bool,
) -> Result<Verdict> {
    let (sql, server, commit) = (&mut slot.connection, &slot.source.server, position.last_commit);
    let shared_wal = in_time(shared_wal(sql, slot.timeline, position.timeline)).await?;
    let mut inquiry =
        Inquiry::new(lineage, position, in_time(findings(sql, lineage, slot.timeline, shared_wal)).await?);
    loop {
        let sql = &mut slot.connection;
        match inquiry.next_step() {
            Step::Done(verdict) => {
                if matches!(verdict, Verdict::Broken(_)) || inquiry.lacks_passed_wal() {
                    hosts::check_has_taken_over(slot.source, slot.timeline).await?;
                }
                return Ok(verdict);
            }
            Step::LookForWaymark(waymark) => {
                inquiry.waymark = Some(last_commit::look(sql, server, waymark).await.unwrap_or(Sighting::Impossible));
            }
            Step::LookForLastCommit => inquiry.last_commit = Some(last_commit::look_for(slot, commit).await?),
            Step::LookOnStandbys => {
                inquiry.on_standbys = Some(last_commit::look_on_its_standbys(sql, server, commit).await?);
            }
            Step::AskTheSlot => {
                inquiry.slot = Some(match in_time(slot.check_reaches(position.needed_from())).await {
                    Ok(confirmed) if is_slot_read => SlotReach::ReadFrom { confirmed, reads_wal: slot.reads_wal() },
                    Ok(_) | Err(Interruption::Recopy(_)) => SlotReach::Unread,
                    Err(interruption) => return Err(interruption),
                });
            }
        }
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
    let Some(shared) = shared.filter(|&shared| shared >= lineage.shown_through(position)) else {
        return Ok(Impression::Broken(Loss::Commits));
    };
    if let Some(impression) = lag(sql, position.passed.min(shared).max(lineage.landmark.lsn)).await? {
        return Ok(impression);
    }
    let shared = Some(shared.min(wal::flushed(sql).await?));
    let mut inquiry = Inquiry::new(lineage, position, findings(sql, lineage, timeline, shared).await?);
    let (server, commit, may_send) = (&source.server, position.last_commit, sender.is_some());
    // Each look uses up its sender.
    let mut look = async |commit| {
        if may_send && sender.is_none() {
            sender = Connection::for_replication(server).await.ok();
        }
        match sender.take() {
            Some(replication) => last_commit::look_through(replication, source, commit).await,
            None => Ok(Sighting::Impossible),
        }
    };
    loop {
        match inquiry.next_step() {
            Step::Done(Verdict::Continues) => return Ok(Impression::Continues),
            Step::Done(Verdict::ContinuesIfTheSlotAgrees | Verdict::Broken(Loss::Unproved)) => {
                return Ok(Impression::Unproved);
            }
            Step::Done(Verdict::Broken(loss)) => return Ok(Impression::Broken(loss)),
            Step::LookForWaymark(waymark) => inquiry.waymark = Some(look(waymark).await?),
            Step::LookForLastCommit => inquiry.last_commit = Some(look(commit).await?),
            Step::LookOnStandbys => {
                inquiry.on_standbys = Some(last_commit::look_on_its_standbys(sql, server, commit).await?);
            }
            Step::AskTheSlot => inquiry.slot = Some(SlotReach::Unread),
        }
    }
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

async fn findings(sql: &mut Connection, lineage: &Lineage, timeline: u32, shared_wal: Option<Lsn>) -> Result<Findings> {
    Ok(Findings {
        database: database(sql).await?,
        server_start: sql.server_start().await?,
        timeline,
        shared_wal,
        wal_end: wal::flushed(sql).await?,
        landmark: landmark::look_for(sql, &lineage.landmark).await?,
        spare_landmark: match &lineage.spare_landmark {
            Some(spare) => landmark::look_for(sql, spare).await?,
            None => None,
        },
    })
}

/// How far the WAL of a server on `timeline` can be that of the one that we `followed`. `None` if that is no ancestor.
async fn shared_wal(replication: &mut Connection, timeline: u32, followed: u32) -> Result<Option<Lsn>> {
    match timeline == followed {
        true => wal::flushed(replication).await.map(Some),
        false => Ok(wal::switch_point(&wal::history(replication, timeline).await?, followed)),
    }
}
