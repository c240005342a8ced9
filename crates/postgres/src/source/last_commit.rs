//! Looks for the stream's last commit in a server's physical WAL. That takes no slot, and no privilege that we lack.

use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_pgwal::Error;
use freshet_pgwal::event::{Ending, Event};
use freshet_pgwal::pages::Pages;
use freshet_types::CommitRecord;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::slot::Slot;
use super::walsender::Sender;
use super::{Connection, hosts, in_time, landmark, wal};
use crate::translate::lineage::Landmark;
use crate::translate::push_wal;
use crate::{Result, Source};

/// Replicas may be showing lost commits meanwhile.
const STANDBY_PATIENCE: Duration = Duration::from_secs(10);
/// A promotion goes unnoticed meanwhile.
const GLANCE_MAX: Duration = Duration::from_secs(2);
const REPLAY_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Sighting {
    /// So the server's history has all that came before it, too.
    Found,
    /// Something else is in its place.
    Replaced,
    Recycled,
    /// There is no commit to look for, or the server sends no physical WAL that we know.
    Impossible,
}

/// The server's WAL must be flushed that far.
pub(super) async fn look_for(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<Sighting> {
    if slot.source.server.pin().is_some_and(|start| has_shown(slot.source, &slot.source.server, commit, start)) {
        return Ok(Sighting::Found);
    }
    let is_readable = "SELECT to_json(version() ~ '64-bit')";
    if commit.start == commit.end || !in_time(slot.connection.ask::<bool>(is_readable)).await? {
        return Ok(Sighting::Impossible);
    }
    Ok(in_time(read(&slot.source.server, commit)).await.unwrap_or(Sighting::Impossible))
}

/// While no host is the primary. One that archives ends its file of the WAL as it stops, so its successor's first checkpoint
/// recycles the last commit, sooner than we can connect.
pub(crate) async fn look_on_standbys(source: &Source, commit: CommitRecord) {
    let look = async |server: Server| -> Result<()> {
        let (host, mut sql) = (server.to_string(), Connection::for_sql(&server).await?);
        let start = sql.server_start().await?;
        if !has_shown(source, &server, commit, &start)
            && wal::flushed(&mut sql).await? >= commit.end
            && read(&server.pinned(start.clone()), commit).await? == Sighting::Found
        {
            info!("{host} has the last commit");
            source.seen.sightings.lock().insert(host, (commit, start));
        }
        Ok(())
    };
    if commit.start < commit.end {
        drop(timeout(GLANCE_MAX, join_all(source.server.hosts().into_iter().map(look))).await);
    }
}

/// A server that has replayed a commit keeps it for as long as it runs.
fn has_shown(source: &Source, server: &Server, commit: CommitRecord, start: &str) -> bool {
    source.seen.sightings.lock().get(&server.to_string()).is_some_and(|it| it.0 == commit && it.1 == start)
}

/// After a switchover the old primary still has our slot, and so that WAL. If it replays a landmark that is left on the
/// new one now, the two have one history.
pub(super) async fn is_on_a_standby(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<bool> {
    let others = hosts::rivals(&slot.source.server);
    if others.is_empty() {
        return Ok(false);
    }
    let left = in_time(landmark::leave(&mut slot.connection)).await?;
    let answers: FuturesUnordered<_> = others.into_iter().map(|other| has_both(other, commit, &left)).collect();
    let is_on_any = answers.any(async |answer| answer.unwrap_or(false));
    Ok(timeout(STANDBY_PATIENCE, is_on_any).await.unwrap_or(false))
}

async fn has_both(server: Server, commit: CommitRecord, left: &Landmark) -> Result<bool> {
    let mut sql = Connection::for_sql(&server).await?;
    let server = server.pinned(sql.server_start().await?);
    if !sql.ask::<bool>("SELECT to_json(pg_is_in_recovery())").await? {
        return Ok(false);
    }
    while wal::flushed(&mut sql).await? <= left.lsn {
        sleep(REPLAY_PAUSE).await;
    }
    Ok(landmark::look_for(&mut sql, left).await? == Some(true) && read(&server, commit).await? == Sighting::Found)
}

async fn read(server: &Server, commit: CommitRecord) -> Result<Sighting> {
    let mut replication = Connection::for_replication(server).await?;
    let (format, timeline) = (wal::format(&mut replication).await?, wal::identify(&mut replication).await?.timeline);
    let mut pages = Pages::new(format.version, format.segment_bytes, commit.start);
    let mut sender = Sender::physical(replication, "", timeline, commit.start).await?;
    while let Some(message) = sender.next_message().await? {
        push_wal(&mut pages, message)?;
        let record = match pages.next_record() {
            Ok(Some(record)) => record,
            Ok(None) => continue,
            Err(Error::Damaged(_)) => return Ok(Sighting::Replaced),
            Err(Error::Unknown(_)) => return Ok(Sighting::Impossible),
        };
        let is_ours = |ending: &Ending| match commit.made_by() {
            Some(latest) => ending.origin_time.is_some() && ending.time <= latest,
            None => ending.time == commit.time || ending.origin_time == Some(commit.time),
        };
        return Ok(match Event::of(&record) {
            Ok(Some(Event::Commit(ending))) if record.start == commit.start && is_ours(&ending) => Sighting::Found,
            Ok(_) => Sighting::Replaced,
            Err(_) => Sighting::Impossible,
        });
    }
    Ok(Sighting::Recycled)
}
