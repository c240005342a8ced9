//! Checks that a standby, or a server that was one, has the WAL that its slot and its tables stand for.
//!
//! A standby asks its primary for WAL from the start of a file (`RequestXLogStreaming`), and writes whatever comes over
//! what it has. If the primary was restored on the same timeline, that is another history's. [Proof](super::proof) that
//! the server has all that replicas show then does not make it safe to go on from the slot:
//!
//! ```text
//!                          fork          slot    replayed
//!   before the restore   ───┼──── a ──────┼── a ──┤
//!   if it has restarted  ───┼──── b ──────┼── b ──────── b ──→   the slot would skip commits of b
//!   if it has not        ───┼──── b ──────┼─ b ┤a ┤              its tables have a, and its WAL partly b
//! ```
//!
//! So the WAL itself is read, and a fresh copy is made if it contradicts what the stream knows:
//!
//! | Stretch | What must hold |
//! |---|---|
//! | from the last proof to the slot | nothing was committed to a table that replicas show |
//! | from the slot to where replay stands or stood | each record follows the last, and no commit is far older than an earlier one |
//!
//! Only the file in which replay stood can be overwritten, so each stretch is cut to its last file. That takes a second
//! sender, and a server may give none, or no physical WAL. If it has restarted since the last commit, an unread first
//! stretch costs a copy. The second then goes unchecked, or every failover of such a server would cost one.

use std::collections::HashSet;
use std::ops::Range;

use freshet_net::sql_client::Server;
use freshet_pgwal::event::{Edit, Event};
use freshet_pgwal::pages::Pages;
use freshet_pgwal::record::Record;
use freshet_pgwal::{Error, Xid};
use freshet_translate::{Catalog, Rows, WalFormat, push_wal};
use freshet_types::{Lsn, SourcePosition};
use tracing::warn;

use super::{landmark, last_commit};
use crate::connection::{Connection, in_time, wal};
use crate::slot::Slot;
use crate::walsender::Sender;
use crate::{Interruption, Result};

/// A commit takes its time before its place in the WAL, so the times are only roughly in order.
const DISORDER_MICROS_MAX: u64 = 1_000_000;

/// Fails if the stream cannot go on from where the slot is `confirmed`. The server must have proved its history.
pub(crate) async fn check(
    slot: &mut Slot<'_>,
    catalog: &Catalog,
    position: SourcePosition,
    confirmed: Lsn,
) -> Result<()> {
    let (server, timeline, reads_wal) = (&slot.source.server, slot.timeline, slot.reads_wal());
    let sql = &mut slot.connection;
    let Some(lineage) = catalog.lineage.as_ref().filter(|_| !sql.is_to_primary || timeline != position.timeline) else {
        return Ok(());
    };
    let format = match wal::format(sql).await {
        Ok(format) => last_commit::has_known_layout(sql).await?.then_some(format),
        Err(Interruption::Setup(_)) => None,
        Err(why) => return Err(why),
    };
    let reader = format.map(|format| Reader { server, timeline, format });

    let mut proved = position.last_commit.end.max(lineage.landmark.lsn);
    if let Some(spare) = lineage.spare_landmark.as_ref().filter(|spare| proved < confirmed.min(spare.lsn))
        && landmark::look_for(sql, spare).await? == Some(true)
    {
        proved = spare.lsn;
    }
    if let Some(start) = server.pin().filter(|&start| *start != lineage.server_start && proved < confirmed) {
        let mut is_read = false;
        if let Some(reader) = &reader {
            let mut skipped = Skipped::new(catalog, reader.format.database, proved..confirmed);
            is_read = reader.read(proved..confirmed, |record| skipped.take(record)).await?;
            // A physical slot stands between two records, and before the changes of every open transaction.
            if is_read && reads_wal && (skipped.is_end_spanned || !skipped.writers.is_empty()) {
                return Err(contradiction(confirmed));
            }
        }
        // Only a restart makes a standby replay what has been written over its WAL.
        if !is_read && last_commit::has_restarted_since(start, position, lineage) {
            return Err(Interruption::Recopy(format!(
                "it has restarted, and its WAL before our slot at {confirmed} cannot be read, \
                 so that may skip commits of a primary that was restored"
            )));
        }
    }
    let Some(reader) = reader else { return Ok(()) };

    let history = in_time(wal::history(sql, timeline)).await?;
    let switches = wal::ancestors(&history).filter(|&(ancestor, _)| ancestor >= position.timeline);
    let replayed = if sql.is_to_primary { None } else { Some(wal::flushed(sql).await?) };
    let mut from = confirmed;
    for end in switches.map(|(_, end)| end).chain(replayed) {
        let mut latest = 0;
        let is_in_order = |record: &Record| match Event::of(record) {
            Ok(Some(Event::Commit(ending))) => {
                latest = ending.time.max(latest);
                latest - ending.time <= DISORDER_MICROS_MAX
            }
            _ => true,
        };
        reader.read(from..end, is_in_order).await?;
        from = from.max(end);
    }
    Ok(())
}

fn contradiction(at: Lsn) -> Interruption {
    Interruption::Recopy(format!(
        "its WAL at {at} is of another history than our slot, as on the standby of a primary that was restored"
    ))
}

struct Reader<'a> {
    server: &'a Server,
    timeline: u32,
    format: WalFormat,
}

impl Reader<'_> {
    /// Fails unless the records in the last file of `stretch` are sound, and each `fits`. Some that come before it on
    /// its first page are included. Returns whether there was anything to read, and all of that could be read.
    async fn read(&self, stretch: Range<Lsn>, fits: impl FnMut(&Record) -> bool) -> Result<bool> {
        if stretch.is_empty() {
            return Ok(false);
        }
        let last_file = Lsn((stretch.end.0 - 1) / self.format.segment_bytes * self.format.segment_bytes);
        match in_time(self.find_misfit(stretch.start.max(last_file)..stretch.end, fits)).await {
            Ok(None) => Ok(true),
            Ok(Some(at)) => Err(contradiction(at)),
            Err(why) => {
                warn!("cannot check that no restored primary has overwritten the WAL of {}: {why}", self.server);
                Ok(false)
            }
        }
    }

    async fn find_misfit(&self, stretch: Range<Lsn>, mut fits: impl FnMut(&Record) -> bool) -> Result<Option<Lsn>> {
        let replication = Connection::for_replication(self.server).await?;
        let mut sender = Sender::physical(replication, "", self.timeline, stretch.start).await?;
        let mut pages = Pages::seeking(self.format.version, self.format.segment_bytes, stretch.start);
        let misfit = 'messages: loop {
            let message = sender.next_message().await?.ok_or(Interruption::Reconnect("that WAL is gone".into()))?;
            let has_all = last_commit::end_of(&message) >= Some(stretch.end);
            push_wal(&mut pages, message)?;
            while pages.end() < stretch.end {
                match pages.next_record() {
                    Ok(Some(record)) if fits(&record) => {}
                    Ok(Some(record)) => break 'messages Some(record.start),
                    Ok(None) if has_all => break,
                    Ok(None) => continue 'messages,
                    Err(Error::Damaged(_)) => break 'messages Some(pages.end()),
                    Err(unknown) => return Err(Interruption::Setup(unknown.to_string())),
                }
            }
            break None;
        };
        sender.close().await;
        Ok(misfit)
    }
}

/// Follows the transactions that write to replicated tables in a stretch of WAL in which the stream saw none commit.
struct Skipped {
    database: u32,
    files: HashSet<u32>,
    stretch: Range<Lsn>,
    /// Those that have not ended.
    writers: HashSet<Xid>,
    /// The stretch ends within a record.
    is_end_spanned: bool,
}

impl Skipped {
    fn new(catalog: &Catalog, database: u32, stretch: Range<Lsn>) -> Skipped {
        let shown = catalog.tables.values().filter(|table| table.rows == Rows::Current && table.transition.is_none());
        let files = shown.filter_map(|table| table.schema.file).collect();
        Skipped { database, files, stretch, writers: HashSet::new(), is_end_spanned: false }
    }

    /// Returns false for the commit of such a transaction.
    fn take(&mut self, record: &Record) -> bool {
        self.is_end_spanned |= record.start < self.stretch.end && self.stretch.end < record.end;
        if record.start < self.stretch.start || record.start >= self.stretch.end {
            return true;
        }
        match Event::of(record) {
            Ok(Some(Event::Edit(_, Edit::InsertTentatively(_) | Edit::Withdraw, _))) => {}
            Ok(Some(Event::Edit(file, ..))) if file.database == self.database && self.files.contains(&file.number) => {
                self.writers.insert(record.xid);
            }
            Ok(Some(Event::Commit(ending))) => {
                return ending.subxids().chain([ending.xid]).all(|xid| !self.writers.contains(&xid));
            }
            Ok(Some(Event::Abort(ending))) => ending.subxids().chain([ending.xid]).for_each(|xid| {
                self.writers.remove(&xid);
            }),
            Ok(Some(Event::Restart)) => self.writers.clear(),
            _ => {}
        }
        true
    }
}
