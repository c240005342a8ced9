//! A store that cannot be used is moved aside with its stream, and another is fetched. It may have the last copy of
//! commits that the source has lost, and most of it is often sound: only the file that names it may be gone.
//!
//! It becomes a [copy](crate::kept_copies) in `outdated/`, which ends where its stream does. There it stays until all
//! those commits are known to be elsewhere. If the stream does not open either, nothing says where the store
//! ends, and it goes to `kept/` at once.
//!
//! It costs two renames, and the store's room until the next one answers. That room is given up sooner if it is needed.

use std::path::Path;

use freshet_log::Next;
use freshet_store::Snapshot;
use freshet_stream::base_backup::Incoming;
use freshet_types::change::positioned;
use freshet_types::database::View;
use freshet_types::{Comparison, DatabaseId, Fault, History, Lsn, Record, TableId};

use crate::directory::CurrentStore;
use crate::kept_copies::{Contents, Fate, Shelf};
use crate::node::Node;

impl Node {
    /// Call this before a base backup. It does nothing while the directory names a store.
    pub fn move_unnamed_store_aside(&self) -> Result<(), Fault> {
        if self.directory.current_store()?.is_some() {
            return Ok(());
        }
        self.directory.remove_other_stores()?;
        let Some(store) = self.directory.stores()?.pop() else { return Ok(()) };
        let stream = match self.directory.open_any_stream() {
            Err(Fault::Damaged { .. } | Fault::Inconsistent(_)) => None,
            opened => opened?,
        };
        let database = stream.as_ref().map(|it| it.database()).or(*self.database.lock()).unwrap_or(DatabaseId(0));
        // The store's own end is known if it had been opened.
        let store_end = self.outdated.lock().map_or(Lsn::ZERO, |tip| tip.lsn);
        let (shelf, through, history) = match stream.filter(|stream| stream.received() >= store_end) {
            Some(stream) => (Shelf::Outdated, stream.received(), stream.history_through(stream.received())),
            None => (Shelf::Kept, store_end, History::default()),
        };
        let contents = Contents { is_moved_aside: true, ..Contents::new(through, history) };
        self.kept_copies.move_aside(&CurrentStore { database, store }, shelf, &contents)
    }

    /// Whether the store that was moved aside to `dir`, whose files end at `flushed`, has every table that its replica
    /// has shown. After a crash, one that was made or copied last is only in its stream.
    pub fn has_all_tables(&self, dir: &Path, flushed: &Snapshot) -> Result<bool, Fault> {
        let Some(stream) = self.directory.open_stream_aside(dir)? else { return Ok(false) };
        let Some(mut reader) = stream.read_commits(flushed.lsn())? else { return Ok(false) };
        while let Next::Frame(frame) = reader.next(stream.received())? {
            for located in frame.records()?.iter().filter(|located| located.end() > flushed.lsn()) {
                let may_bring_a_table = match &located.record {
                    Record::Commit { changes, .. } => positioned(located.start, changes)
                        .any(|it| !it.is_ok_and(|(_, it)| ![TableId::CATALOG, TableId::COPIES].contains(&it.table))),
                    record => matches!(record, Record::StreamCommit { .. }),
                };
                if may_bring_a_table {
                    return Ok(false);
                }
            }
        }
        Ok(!flushed.lacks_copies_committed_by(flushed.lsn()))
    }

    /// For a base backup that does not fit. Behind PostgreSQL only a vouch makes room, since the donor may yet lose its rows.
    pub fn make_room_for(&self, incoming: &Incoming) -> Result<(), Fault> {
        let theirs = &incoming.manifest.point;
        self.kept_copies.settle_outdated(|_, copy| match copy.is_moved_aside && incoming.timeline.is_none() {
            true => fate_beside(copy, &theirs.history, theirs.applied),
            false => Fate::Undecided,
        })
    }
}

/// What becomes of a store of the built-in primary's, beside another that has applied this much of this history.
pub(crate) fn fate_beside(copy: &Contents, history: &History, applied: Lsn) -> Fate {
    if applied < copy.through {
        Fate::Undecided
    } else if copy.tip().term.is_none() || history.compare(applied, copy.tip()) == Comparison::Same {
        Fate::Remove
    } else {
        Fate::Keep
    }
}
