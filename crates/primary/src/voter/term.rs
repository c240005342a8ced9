//! A voter that takes part, from term to term. The store has one writer at a time: replay while the voter follows,
//! and a primary while it leads. A primary starts only once replay has reached the end of the log.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use freshet_consensus::{Admission, End, Leadership, Participation, Wal};
use freshet_env::Priority;
use freshet_net::peer::{FULL_DISK_PAUSE, RETRY_PAUSE};
use freshet_store::Store;
use freshet_types::{Fault, Lsn};
use tokio::time::{sleep, timeout};
use tracing::info;

use super::standby::Standby;
use super::{Node, Role};
use crate::Primary;
use crate::replay::Replay;

const PROGRESS_PERIOD: Duration = Duration::from_millis(50);
/// A follower that has caught up lets entries gather for this long, since a store takes a batch for less than its parts.
const REPLAY_PAUSE: Duration = Duration::from_millis(4);
const TRIM_PERIOD: Duration = Duration::from_millis(100);

pub async fn take_part(node: &Arc<Node>, wal: Wal, store: &Store, admission: &Admission) -> End {
    let part = node.group.take_part(wal, admission);
    *node.store.write() = Some(store.clone());
    let (trimmer, trimmed) = (node.clone(), store.clone());
    let trimming = async move {
        match keep_trimming(&trimmer, &trimmed).await {
            // It syncs files of the WAL too, and a failed sync halts the node at once.
            Err(fault @ Fault::Disk { .. }) if !fault.is_full_disk() => return Err(fault),
            trimmed => trimmed.unwrap_or_else(|fault| trimmer.group.fail(fault)),
        }
        Ok(())
    };
    let trimming = node.env.spawn("wal-recycler", Priority::Bulk, trimming);

    let end = tokio::select! {
        biased;
        end = part.ended() => end,
        damage = store.damaged() => End::Failed(damage),
        () = leave_when_asked(node, &part) => End::Failed(Fault::Stopping),
        never = exchange_progress(node, &part, store) => match never {},
        Err(fault) = follow_and_lead(node, &part, store) => End::Failed(fault),
    };
    end_role(node).await;
    *node.store.write() = None;
    trimming.stop().await;
    part.stop().await;
    end
}

async fn follow_and_lead(node: &Node, part: &Participation, store: &Store) -> Result<Infallible, Fault> {
    check_store_is_of_the_log(part, store).await?;
    let mut replay_from = store.flushed().replay_from;
    loop {
        let following = tokio::select! {
            biased;
            never = answer_once_caught_up(node, store) => match never {},
            elected = follow(node, part, store, replay_from) => elected,
        };
        let leadership = match following {
            Err(fault) if fault.is_full_disk() => {
                sleep(FULL_DISK_PAUSE).await;
                replay_from = store.flushed().replay_from;
                continue;
            }
            elected => elected?,
        };
        if store.recovery_point().reach() != leadership.start {
            return Err(Fault::Inconsistent("the store holds what the leader's WAL does not".into()));
        }
        let database = node.database.lock().expect("it was set when the WAL was opened");
        let primary = Primary::lead(&node.env, &node.options, database, store, &node.group, part, &leadership)?;
        node.take_role(Role::Primary(primary.clone()));
        info!(term = leadership.term, at = %leadership.start, "this voter leads");

        let mut watched = part.watch_leadership();
        let _ = watched.wait_for(|now| now.as_ref().is_none_or(|now| now.term != leadership.term)).await;
        info!(term = leadership.term, "this voter no longer leads");
        end_role(node).await;
        replay_from = primary.replay_from();
    }
}

/// After a base backup a store is ahead of its WAL, and a restored group may fill that with another history. Replay
/// would skip it all unseen. So nothing is replayed or shown until the two have been compared where the store ends.
async fn check_store_is_of_the_log(part: &Participation, store: &Store) -> Result<(), Fault> {
    let (mut committed, mut leadership) = (part.watch_committed(), part.watch_leadership());
    let tip = store.history().tip(store.recovery_point().reach());
    let is_reached = tokio::select! {
        biased;
        _ = committed.wait_for(|&committed| committed >= tip.lsn) => true,
        _ = leadership.wait_for(|now| now.as_ref().is_some_and(|now| now.start < tip.lsn)) => false,
    };
    match is_reached && tip.term.zip(part.term_id_before(tip.lsn)?).is_none_or(|(term, id)| term.id == id) {
        true => Ok(()),
        false => Err(Fault::Inconsistent("the store holds what the leader's WAL does not".into())),
    }
}

/// Returns once the voter is elected, and its store has the whole log.
async fn follow(node: &Node, part: &Participation, store: &Store, from: Lsn) -> Result<Leadership, Fault> {
    let mut replay = Replay::new(&node.env, store, part.log(), from)?;
    let (mut committed, mut leadership) = (part.watch_committed(), part.watch_leadership());
    loop {
        let elected = leadership.borrow_and_update().clone();
        let through = *committed.borrow_and_update();
        if replay.step(through).await? {
            match replay.position() >= through && node.group.is_following() {
                true => sleep(REPLAY_PAUSE).await,
                false => tokio::task::yield_now().await,
            }
        } else if let Some(elected) = elected.filter(|elected| elected.start == through) {
            return replay.finish().await.map(|()| elected);
        } else {
            tokio::select! {
                biased;
                _ = committed.changed() => {}
                _ = leadership.changed() => {}
            }
        }
    }
}

/// A follower answers only from a position that a quorum has confirmed since it began to follow, so no client sees
/// it go back in time.
async fn answer_once_caught_up(node: &Node, store: &Store) -> Infallible {
    let standby = Standby::new(store.clone(), node.group.clone());
    while standby.catch_up().await.is_err() {
        sleep(RETRY_PAUSE).await;
    }
    node.take_role(Role::Standby(standby));
    std::future::pending().await
}

/// Large transactions keep near the follower that is furthest, so that it could take over at once.
async fn exchange_progress(node: &Node, part: &Participation, store: &Store) -> Infallible {
    loop {
        if let (Some(applied), Some(primary)) = (part.exchange_applied(store.applied()), node.primary()) {
            primary.node.successor.received(applied);
        }
        sleep(PROGRESS_PERIOD).await;
    }
}

async fn leave_when_asked(node: &Node, part: &Participation) {
    node.stopping.cancelled().await;
    if let Some(primary) = node.primary() {
        let _ = timeout(2 * node.options.election_timeout, primary.finish_commits()).await;
    }
    part.hand_over().await;
}

/// Afterwards nothing writes to the store.
async fn end_role(node: &Node) {
    if let Some(primary) = node.primary() {
        primary.stop_tasks().await;
        let (led, mut totals) = (primary.node.wal.totals(), node.totals.lock());
        totals.commits += led.commits;
        totals.log_syncs += led.log_syncs;
        totals.cuts += led.cuts;
    }
    node.take_role(Role::None);
}

/// Keeps the WAL to its size. A checkpoint is simply a flush of the store: its files then say where replay must
/// start, and the WAL before there is kept only for other nodes.
async fn keep_trimming(node: &Node, store: &Store) -> Result<(), Fault> {
    let Ok((log, ..)) = node.group.committed_log() else { return Ok(()) };
    loop {
        let retain_bytes = node.env.room.retention(node.options.retain_bytes, log.bytes());
        let is_disk_short = retain_bytes < node.options.retain_bytes;
        // The WAL goes on growing until the next trim, and through the flush that may have to come first.
        let retain_bytes = retain_bytes - retain_bytes / 16;
        log.maintain()?;
        let replay_from = store.flushed().replay_from;
        node.group.trim(retain_bytes, replay_from, is_disk_short)?;
        let held_by_replay = store.applied() - replay_from > retain_bytes / 2;
        if log.bytes() > retain_bytes && held_by_replay {
            store.flush().or_else(Fault::unless_full_disk)?;
        }
        sleep(TRIM_PERIOD).await;
    }
}
