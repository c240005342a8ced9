//! Looks for the stream's last commit in a server's physical WAL. That takes no slot, and no privilege that we lack.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::sql_client::Server;
use freshet_pgwal::Error;
use freshet_pgwal::event::{Ending, Event};
use freshet_pgwal::pages::Pages;
use freshet_translate::lineage::{Landmark, Lineage, Waymark};
use freshet_translate::push_wal;
use freshet_types::{CommitRecord, Lsn, SourcePosition, Timestamp};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::landmark;
use crate::connection::{Connection, hosts, in_time, wal};
use crate::slot::Slot;
use crate::walsender::Sender;
use crate::{Interruption, Result, Source};

/// No server is stopped, put back, started and written to in so short a time.
const RESTORE_MICROS_MIN: u64 = 20_000;
/// Replicas may be showing lost commits meanwhile.
const STANDBY_PATIENCE: Duration = Duration::from_secs(10);
/// A promotion goes unnoticed meanwhile.
const GLANCE_MAX: Duration = Duration::from_secs(2);
/// For each try at reading the WAL. A server that fails them all is taken for one that sends none, which may cost a copy.
const READING_SECONDS_MAX: [u64; 3] = [10, 10, 30];
const READING_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sighting {
    /// So the server's history has all that came before it, too.
    Found,
    /// A commit is there that has the same time of an origin, and seems to be from before ours was sent.
    /// That proves nothing, since a restore may set the clock back, but is no evidence of a loss either.
    Likeness,
    /// Something else is in its place.
    Replaced,
    Recycled,
    /// There is no commit to look for, or the server sends no physical WAL that we know.
    Impossible,
}

/// The server's WAL must be flushed that far. With no second sender a session fails, and the next [looks first](look_beforehand).
pub(crate) async fn look_for(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<Sighting> {
    let (source, server) = (slot.source, &slot.source.server);
    if let Some(sighting) = server.pin().and_then(|start| recall(source, server, commit, start)) {
        return Ok(sighting);
    }
    let looked = look(&mut slot.connection, server, commit).await;
    looked.inspect_err(|_| source.seen.lacks_a_second_sender.store(true, Relaxed))
}

/// The same in one try, by a sender that has no other use.
pub(crate) async fn look_through(
    mut replication: Connection,
    source: &Source,
    commit: CommitRecord,
) -> Result<Sighting> {
    match source.server.pin().and_then(|start| recall(source, &source.server, commit, start)) {
        Some(sighting) => Ok(sighting),
        None if is_readable(&mut replication, commit).await? => in_time(read_through(replication, commit)).await,
        None => Ok(Sighting::Impossible),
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

async fn is_readable(sql: &mut Connection, commit: CommitRecord) -> Result<bool> {
    Ok(commit.start < commit.end && has_known_layout(sql).await?)
}

/// Whether the server lays out its records as we read them.
pub(super) async fn has_known_layout(sql: &mut Connection) -> Result<bool> {
    sql.ask("SELECT to_json(version() ~ '64-bit')").await
}

pub(crate) async fn look(sql: &mut Connection, server: &Server, commit: CommitRecord) -> Result<Sighting> {
    if !is_readable(sql, commit).await? {
        return Ok(Sighting::Impossible);
    }
    for seconds in READING_SECONDS_MAX {
        let replication = in_time(Connection::for_replication(server)).await?;
        match timeout(Duration::from_secs(seconds), read_through(replication, commit)).await {
            Ok(Ok(sighting)) => return Ok(sighting),
            Ok(Err(Interruption::Setup(_))) => break,
            Ok(Err(_)) | Err(_) => sleep(READING_PAUSE).await,
        }
    }
    Ok(Sighting::Impossible)
}

/// While no host is the primary. One that archives ends its file of the WAL as it stops, so its successor's first checkpoint
/// recycles the last commit, sooner than we can connect.
pub(crate) async fn look_on_standbys(source: &Source, commit: CommitRecord) {
    let look = async |server: Server| -> Result<()> {
        let (host, mut sql) = (server.to_string(), Connection::for_sql(&server).await?);
        let start = sql.server_start().await?;
        if recall(source, &server, commit, &start) != Some(Sighting::Found)
            && wal::flushed(&mut sql).await? >= commit.end
            && let sighting = read(&server.pinned(start.clone()), commit).await?
            && sighting == Sighting::Found
        {
            info!("{host} has the last commit");
            source.seen.sightings.lock().insert(host, (commit, start, sighting));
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
pub(crate) async fn look_on_its_standbys(
    sql: &mut Connection,
    server: &Server,
    commit: CommitRecord,
) -> Result<Sighting> {
    let others = hosts::rivals(server);
    if others.is_empty() {
        return Ok(Sighting::Recycled);
    }
    let left = in_time(landmark::leave(sql)).await?;
    let mut answers: FuturesUnordered<_> = others.into_iter().map(|other| read_after(other, commit, &left)).collect();
    let first_to_have_it = async {
        loop {
            if let Some(sighting) = answers.next().await?.ok().flatten().filter(|&it| it == Sighting::Found) {
                return Some(sighting);
            }
        }
    };
    Ok(timeout(STANDBY_PATIENCE, first_to_have_it).await.ok().flatten().unwrap_or(Sighting::Recycled))
}

/// `None` unless it is a standby that has that landmark.
async fn read_after(server: Server, commit: CommitRecord, left: &Landmark) -> Result<Option<Sighting>> {
    let mut sql = Connection::for_sql(&server).await?;
    let server = server.pinned(sql.server_start().await?);
    match sql.ask("SELECT to_json(pg_is_in_recovery())").await? && landmark::await_on_standby(&mut sql, left).await? {
        true => read(&server, commit).await.map(Some),
        false => Ok(None),
    }
}

async fn read(server: &Server, commit: CommitRecord) -> Result<Sighting> {
    read_through(Connection::for_replication(server).await?, commit).await
}

/// The first commit that `serves`, in a stretch of WAL that begins and ends with a record.
pub(crate) async fn find_any(
    server: &Server,
    stretch: Range<Lsn>,
    serves: impl Fn(&Waymark) -> bool,
) -> Result<Option<Waymark>> {
    let (mut pages, mut sender) = start_reading(Connection::for_replication(server).await?, stretch.start).await?;
    while let Some(message) = sender.next_message().await? {
        let has_all = end_of(&message) >= Some(stretch.end);
        push_wal(&mut pages, message)?;
        while let Some(record) = pages.next_record().transpose() {
            let Some(record) = record.ok().filter(|record| record.end <= stretch.end) else { return Ok(None) };
            if let Ok(Some(Event::Commit(ending))) = Event::of(&record)
                && let waymark = (Waymark { start: record.start, end: record.end, time: ending.time })
                && serves(&waymark)
            {
                return Ok(Some(waymark));
            }
        }
        if has_all {
            break;
        }
    }
    Ok(None)
}

/// If this stretch of WAL begins with a whole record: the transaction that it commits, if any, and where it ends.
pub(super) async fn at_start_of(server: &Server, stretch: Range<Lsn>) -> Result<Option<(Option<u32>, Lsn)>> {
    let (mut pages, mut sender) = start_reading(Connection::for_replication(server).await?, stretch.start).await?;
    while let Some(message) = sender.next_message().await? {
        let has_all = end_of(&message) >= Some(stretch.end);
        push_wal(&mut pages, message)?;
        match pages.next_record() {
            Ok(Some(record)) => {
                let Ok(Some(Event::Commit(ending))) = Event::of(&record) else { return Ok(Some((None, record.end))) };
                return Ok(Some((Some(ending.xid), record.end)));
            }
            Ok(None) if has_all => return Ok(None),
            Ok(None) => pages.take_subxids(|_, _| {}),
            Err(_) => break,
        }
    }
    Err(crate::Interruption::Reconnect(format!("it has sent no record at {}", stretch.start)))
}

async fn start_reading(mut replication: Connection, from: Lsn) -> Result<(Pages, Sender)> {
    let (format, timeline) = (wal::format(&mut replication).await?, wal::identify(&mut replication).await?.timeline);
    let pages = Pages::new(format.version, format.segment_bytes, from);
    Ok((pages, Sender::physical(replication, "", timeline, from).await?))
}

async fn read_through(replication: Connection, commit: CommitRecord) -> Result<Sighting> {
    let (mut pages, mut sender) = start_reading(replication, commit.start).await?;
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
            Ok(Some(Event::Commit(ending))) if record.start == commit.start => compare(&ending, commit),
            Ok(_) => Sighting::Replaced,
            Err(_) => Sighting::Impossible,
        });
    }
    Ok(Sighting::Recycled)
}

/// Many commits may have the same time of an origin. The record has the server's own too.
fn compare(ending: &Ending, commit: CommitRecord) -> Sighting {
    let has_its_origin = ending.origin_time.is_some_and(|time| time == commit.time || !commit.has_time());
    if ending.time == commit.time {
        Sighting::Found
    } else if has_its_origin && ending.time <= commit.sent_at.saturating_add(RESTORE_MICROS_MIN) {
        Sighting::Likeness
    } else {
        Sighting::Replaced
    }
}

/// Of the WAL in a sender's message.
pub(super) fn end_of(message: &[u8]) -> Option<Lsn> {
    let (start, rest) = message.strip_prefix(b"w")?.split_first_chunk()?;
    Some(Lsn(u64::from_be_bytes(*start)) + rest.get(2 * size_of::<u64>()..)?.len() as u64)
}

/// Whether a server's `start`, in seconds since 1970, is later than the last commit that the stream knows of.
pub(crate) fn has_restarted_since(start: &str, position: SourcePosition, lineage: &Lineage) -> bool {
    let ours = Some(position.last_commit).filter(|commit| commit.has_time()).map(|commit| commit.time);
    let latest = ours.max(lineage.waymark.map(|waymark| waymark.time)).unwrap_or(0);
    let committed = Duration::from_micros(latest.saturating_add(Timestamp::POSTGRES_EPOCH.0));
    start.parse().ok().is_none_or(|start: f64| start > committed.as_secs_f64())
}
