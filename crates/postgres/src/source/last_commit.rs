//! Looks for the stream's last commit in a server's physical WAL. That takes no slot, and no privilege that we lack.
//!
//! The server may have let go of that WAL, or may send logical changes only. Then nothing is learned.

use freshet_pgwal::Error;
use freshet_pgwal::event::Event;
use freshet_pgwal::pages::Pages;
use freshet_types::CommitRecord;

use super::slot::Slot;
use super::{in_time, wal};
use crate::Result;
use crate::translate::push_wal;

/// Whether the server's history has it, and so all that came before. Its WAL must be flushed that far.
pub(super) async fn look_for(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<Option<bool>> {
    let is_readable = "SELECT to_json(version() ~ '64-bit')";
    if commit.start == commit.end || !in_time(slot.connection.ask::<bool>(is_readable)).await? {
        return Ok(None);
    }
    Ok(in_time(read(slot, commit)).await.ok().flatten())
}

async fn read(slot: &mut Slot<'_>, commit: CommitRecord) -> Result<Option<bool>> {
    let format = wal::format(&mut slot.connection).await?;
    let mut pages = Pages::new(format.version, format.segment_bytes, commit.start);
    let mut sender = slot.start_beside(commit.start).await?;
    loop {
        push_wal(&mut pages, sender.next_message().await?)?;
        let record = match pages.next_record() {
            Ok(Some(record)) => record,
            Ok(None) => continue,
            Err(Error::Damaged(_)) => return Ok(Some(false)),
            Err(Error::Unknown(_)) => return Ok(None),
        };
        return Ok(Event::of(&record).ok().map(|event| match event {
            Some(Event::Commit(ending)) if record.start == commit.start => {
                ending.time == commit.time || ending.origin_time == Some(commit.time)
            }
            _ => false,
        }));
    }
}
