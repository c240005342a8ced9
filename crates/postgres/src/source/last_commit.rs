//! Looks for the stream's last commit in a server's physical WAL. That takes no slot, and no privilege that we lack.

use freshet_pgwal::Error;
use freshet_pgwal::event::{Ending, Event};
use freshet_pgwal::pages::Pages;
use freshet_types::CommitRecord;

use super::slot::Slot;
use super::{in_time, wal};
use crate::Result;
use crate::translate::push_wal;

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
    let is_readable = "SELECT to_json(version() ~ '64-bit')";
    if commit.start == commit.end || !in_time(slot.connection.ask::<bool>(is_readable)).await? {
        return Ok(Sighting::Impossible);
    }
    Ok(in_time(read(slot, commit)).await.unwrap_or(Sighting::Impossible))
}

async fn read(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<Sighting> {
    let format = wal::format(&mut slot.connection).await?;
    let mut pages = Pages::new(format.version, format.segment_bytes, commit.start);
    let mut sender = slot.start_beside(commit.start).await?;
    while let Some(message) = sender.next_message().await? {
        push_wal(&mut pages, message)?;
        let record = match pages.next_record() {
            Ok(Some(record)) => record,
            Ok(None) => continue,
            Err(Error::Damaged(_)) => return Ok(Sighting::Replaced),
            Err(Error::Unknown(_)) => return Ok(Sighting::Impossible),
        };
        let is_ours = |ending: &Ending| ending.time == commit.time || ending.origin_time == Some(commit.time);
        return Ok(match Event::of(&record) {
            Ok(Some(Event::Commit(ending))) if record.start == commit.start && is_ours(&ending) => Sighting::Found,
            Ok(_) => Sighting::Replaced,
            Err(_) => Sighting::Impossible,
        });
    }
    Ok(Sighting::Recycled)
}
