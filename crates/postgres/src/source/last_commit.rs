//! Looks for the stream's last commit in a server's physical WAL. That takes no slot, and no privilege that we lack.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_pgwal::Error;
use freshet_pgwal::event::{Ending, Event};
use freshet_pgwal::pages::Pages;
use freshet_types::{CommitRecord, Lsn};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;
use tracing::info;

use super::slot::Slot;
use super::walsender::Sender;
use super::{Connection, hosts, in_time, landmark, wal};
use crate::translate::lineage::Landmark;
use crate::translate::push_wal;
use crate::{Result, Source};

/// No server is stopped, put back, started and written to in so short a time.
const RESTORE_MICROS_MIN: u64 = 20_000;
/// Replicas may be showing lost commits meanwhile.
const STANDBY_PATIENCE: Duration = Duration::from_secs(10);
/// A promotion goes unnoticed meanwhile.
const GLANCE_MAX: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sighting {
    /// So the server's history has all that came before it, too.
    Found,
    /// Something else is in its place.
    Replaced,
    Recycled,
    /// There is no commit to look for, or the server sends no physical WAL that we know.
    Impossible,
}

/// The server's WAL must be flushed that far. With no second sender a session fails, and the next [looks first](look_beforehand).
pub(super) async fn look_for(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<Sighting> {
    let (source, server) = (slot.source, &slot.source.server);
    if let Some(sighting) = server.pin().and_then(|start| recall(source, server, commit, start)) {
        return Ok(sighting);
    }
    match look(&mut slot.connection, server, commit).await {
        Err(_) if server.pin().is_none() => Ok(Sighting::Impossible),
        looked => looked.inspect_err(|_| source.seen.lacks_a_second_sender.store(true, Relaxed)),
    }
}

/// Before the slot is claimed, which may take the only sender that is free.
pub(crate) async fn look_beforehand(sql: &mut Connection, source: &Source, commit: CommitRecord) -> Result<()> {
    let server = &source.server;
    if source.seen.lacks_a_second_sender.swap(false, Relaxed)
        && let Some(start) = server.pin().filter(|start| recall(source, server, commit, start).is_none())
        && in_time(wal::flushed(sql)).await? >= commit.end
        && let Ok(sighting) = look(sql, server, commit).await
    {
        source.seen.sightings.lock().insert(server.to_string(), (commit, start.into(), sighting));
    }
    Ok(())
}

async fn look(sql: &mut Connection, server: &Server, commit: CommitRecord) -> Result<Sighting> {
    let is_readable = "SELECT to_json(version() ~ '64-bit')";
    if commit.start == commit.end || !in_time(sql.ask::<bool>(is_readable)).await? {
        return Ok(Sighting::Impossible);
    }
    let replication = in_time(Connection::for_replication(server)).await?;
    Ok(in_time(read_through(replication, commit)).await.unwrap_or(Sighting::Impossible))
}

/// While no host is the primary. One that archives ends its file of the WAL as it stops, so its successor's first checkpoint
/// recycles the last commit, sooner than we can connect.
pub(crate) async fn look_on_standbys(source: &Source, commit: CommitRecord) {
    let look = async |server: Server| -> Result<()> {
        let (host, mut sql) = (server.to_string(), Connection::for_sql(&server).await?);
        let start = sql.server_start().await?;
        if recall(source, &server, commit, &start) != Some(Sighting::Found)
            && wal::flushed(&mut sql).await? >= commit.end
            && read(&server.pinned(start.clone()), commit).await? == Sighting::Found
        {
            info!("{host} has the last commit");
            source.seen.sightings.lock().insert(host, (commit, start, Sighting::Found));
        }
        Ok(())
    };
    if commit.start < commit.end {
        drop(timeout(GLANCE_MAX, join_all(source.server.hosts().into_iter().map(look))).await);
    }
}

/// What a server has in a place of its WAL stays for as long as it runs.
fn recall(source: &Source, server: &Server, commit: CommitRecord, start: &str) -> Option<Sighting> {
    source.seen.sightings.lock().get(&server.to_string()).filter(|it| it.0 == commit && it.1 == start).map(|it| it.2)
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
    Ok(landmark::await_on_standby(&mut sql, left).await? && read(&server, commit).await? == Sighting::Found)
}

async fn read(server: &Server, commit: CommitRecord) -> Result<Sighting> {
    read_through(Connection::for_replication(server).await?, commit).await
}

async fn read_through(mut replication: Connection, commit: CommitRecord) -> Result<Sighting> {
    let (format, timeline) = (wal::format(&mut replication).await?, wal::identify(&mut replication).await?.timeline);
    let mut pages = Pages::new(format.version, format.segment_bytes, commit.start);
    let mut sender = Sender::physical(replication, "", timeline, commit.start).await?;
    while let Some(message) = sender.next_message().await? {
        let has_all = end_of(&message) >= Some(commit.end);
        push_wal(&mut pages, message)?;
        let record = match pages.next_record() {
            Ok(Some(record)) => record,
            // Other bytes may pass for the beginning of a long record, whose end would never come.
            Ok(None) if has_all => return Ok(Sighting::Replaced),
            Ok(None) => continue,
            Err(Error::Damaged(_)) => return Ok(Sighting::Replaced),
            Err(Error::Unknown(_)) => return Ok(Sighting::Impossible),
        };
        return Ok(match Event::of(&record) {
            Ok(Some(Event::Commit(ending))) if record.start == commit.start && is_ours(&ending, commit) => {
                Sighting::Found
            }
            Ok(_) => Sighting::Replaced,
            Err(_) => Sighting::Impossible,
        });
    }
    Ok(Sighting::Recycled)
}

/// Many commits may have the same time of an origin. The record has the server's own too.
fn is_ours(ending: &Ending, commit: CommitRecord) -> bool {
    let has_its_origin = ending.origin_time.is_some_and(|time| time == commit.time || !commit.has_time());
    ending.time == commit.time || has_its_origin && ending.time <= commit.sent_at.saturating_add(RESTORE_MICROS_MIN)
}

/// Of the WAL in a sender's message.
fn end_of(message: &[u8]) -> Option<Lsn> {
    let (start, rest) = message.strip_prefix(b"w")?.split_first_chunk()?;
    Some(Lsn(u64::from_be_bytes(*start)) + rest.get(2 * size_of::<u64>()..)?.len() as u64)
}
