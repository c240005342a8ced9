//! Decides when a store is [kept](crate::kept_copies), and at which commits.
//!
//! | Behind PostgreSQL, when | The store is |
//! |---|---|
//! | the applier comes to a frame that disowns its rows | kept |
//! | its stream is withdrawn, and no such frame comes | kept |
//! | it is to be replaced, and nobody vouches for it | kept |
//! | it is to be replaced, with a vouch | held until one vouch covers both it and a successor that answers, and has its tables |
//! | readers [lose a table](crate::halted_tables) for over a second | held likewise, and until that table is back |
//! | it cannot be used | [moved aside](crate::moved_aside), and held likewise |

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::peer::ProgressReport;
use freshet_store::{LeftSnapshot, Snapshot, Store};
use freshet_types::database::View;
use freshet_types::{Fault, KeyRange, SqlResult, Table, TableId, TableState};
use tokio::time::{Instant, sleep};
use tracing::{debug, warn};

use crate::halted_tables::{HaltedTable, LastRead, lost_between, lost_or_all};
use crate::kept_copies::{Contents, Fate, Shelf};
use crate::moved_aside::fate_beside;
use crate::node::Node;
use crate::source_history::has_source_rows;

/// A withdrawn store that has not moved for this long is waiting for a frame that may never come.
const STILL_AFTER: Duration = Duration::from_secs(3);
/// A decoder that reaches the source vouches every 6 s at least, and each hop can add one.
pub(crate) const LIVE_VOUCH_AGE_MAX: Duration = Duration::from_secs(10);
/// Most copies of a table end sooner, and so cost no checkpoint.
const LAST_READ_IN_MEMORY_MAX: Duration = Duration::from_secs(1);
/// So many [`LastRead`]s are held in memory. For each further one, the applier waits until the oldest is stored.
const LAST_READS_MAX: usize = 256;

impl Node {
    /// Call this before the store gives up rows of PostgreSQL's. If it fails, they must not go.
    ///
    /// While readers are held within a stretch, the store's end has commits that they lack. But it may
    /// refuse a table that they can read, if the source was altering that. Both are then kept.
    pub fn keep_copy_of(&self, store: &Store, shelf: Shelf) -> Result<(), Fault> {
        self.store_last_reads(store)?;
        if shelf == Shelf::Kept {
            let is_superseded =
                |halted: &[HaltedTable]| !halted.is_empty() && has_source_rows(store) && self.shows_again(halted);
            self.kept_copies.settle_outdated(|_, copy| match is_superseded(&copy.halted()) {
                // Its successor may have begun empty, and be passing through a loss or a first copy from before it.
                _ if copy.is_moved_aside => Fate::Undecided,
                true => Fate::Remove,
                false => Fate::Keep,
            })?;
        }
        let Some(database) = (*self.database.lock()).filter(|_| has_source_rows(store)) else { return Ok(()) };
        let (shown, end) = (self.parts.read().newest_shown(), store.snapshot());
        // A catalog that cannot be read is no proof that the store is worthless.
        let at_end = readable_tables(&end).ok();
        let has_more = |shown: &Snapshot| match (readable_tables(shown), &at_end) {
            (Ok(shown), Some(at_end)) => !shown.is_subset(at_end),
            _ => true,
        };
        let shown = shown.filter(|shown| shown.lsn() < end.lsn() && has_more(shown));
        let end = at_end.is_none_or(|tables| !tables.is_empty()).then_some(end);
        shown.iter().chain(&end).try_for_each(|view| self.kept_copies.keep(store, view, database, shelf, Vec::new()))
    }

    /// Holds a snapshot until its tables are back, or it has been stored. Blocks, if too many are held.
    pub fn hold_last_read(&self, store: &Store, last_read: LastRead) {
        self.drop_needless_last_reads();
        self.parts.write().last_reads.push(last_read);
        let are_too_many = self.parts.read().last_reads.len() > LAST_READS_MAX;
        if are_too_many && let Err(fault) = self.store_oldest_last_read(store, Duration::ZERO) {
            warn!("the last rows of a table that does not stream are given up: {fault}");
            self.parts.write().last_reads.truncate(LAST_READS_MAX);
        }
        self.has_last_read.notify_one();
    }

    /// Holds again the snapshots that a crash has found only in memory.
    pub fn recall_last_reads(&self, store: &Store) {
        let now = store.snapshot();
        for LeftSnapshot { view, tables, lasting } in store.take_left_snapshots() {
            let tables = lost_or_all(&view, &now, tables.iter());
            if !tables.is_empty() && has_source_rows(store) {
                self.hold_last_read(store, LastRead { view, tables, since: Instant::now(), _lasting: lasting });
            }
        }
    }

    fn drop_needless_last_reads(&self) {
        let held = self.parts.read().last_reads.clone();
        for needless in held.iter().filter(|it| self.shows_again(&it.tables)) {
            self.parts.write().last_reads.retain(|it| it.view.lsn() != needless.view.lsn());
        }
    }

    fn shows_again(&self, halted_tables: &[HaltedTable]) -> bool {
        let shown = self.parts.read().newest_shown();
        shown.is_some_and(|shown| self.table_finder.are_back(&shown, halted_tables))
    }

    /// Moves the oldest snapshot to the disk if it has been held for `age_min`, and returns whether it had.
    fn store_oldest_last_read(&self, store: &Store, age_min: Duration) -> Result<bool, Fault> {
        let oldest = self.parts.read().last_reads.first().filter(|it| it.since.elapsed() >= age_min).cloned();
        let Some((LastRead { view, tables, .. }, database)) = oldest.zip(*self.database.lock()) else {
            return Ok(false);
        };
        if !self.shows_again(&tables) {
            self.kept_copies.keep(store, &view, database, Shelf::Outdated, tables)?;
        }
        self.parts.write().last_reads.retain(|it| it.view.lsn() != view.lsn());
        Ok(true)
    }

    fn store_last_reads(&self, store: &Store) -> Result<(), Fault> {
        while self.store_oldest_last_read(store, Duration::ZERO)? {}
        Ok(())
    }

    /// Stores the snapshots that are only in memory, as far as it can, before the replica stops.
    pub fn store_last_reads_to_stop(&self) {
        let store = self.parts.read().store.clone();
        if let Some(Err(fault)) = store.map(|store| self.store_last_reads(&store)) {
            debug!("the last snapshot of a table that does not stream is not stored: {fault}");
        }
    }

    /// Stores the last snapshot of each table that stays away. Returns only if that fails.
    pub async fn keep_halted_tables(&self, store: &Store) -> Result<(), Fault> {
        loop {
            while !self.parts.read().last_reads.is_empty() {
                sleep(LAST_READ_IN_MEMORY_MAX).await;
                if self.env.room.check().is_err()
                    && self.vouch.age(&*self.env.clock).is_some_and(|age| age <= LIVE_VOUCH_AGE_MAX)
                {
                    let given_up = std::mem::take(&mut self.parts.write().last_reads);
                    let names = Vec::from_iter(given_up.iter().flat_map(|it| &it.tables).map(|table| &*table.name));
                    warn!("for lack of room, the last rows of {} are given up; the source has them", names.join(", "));
                }
                self.drop_needless_last_reads();
                loop {
                    match self.store_oldest_last_read(store, LAST_READ_IN_MEMORY_MAX) {
                        Ok(true) => tokio::task::yield_now().await,
                        Ok(false) => break,
                        Err(fault) => break fault.unless_full_disk()?,
                    }
                }
            }
            self.has_last_read.notified().await;
        }
    }

    /// Keeps the store whenever it stands still in a withdrawn stream. Returns only if that fails.
    pub async fn keep_when_withdrawn(&self, store: &Store) -> Result<(), Fault> {
        let mut kept_at = None;
        loop {
            let (withdrawal, applied) = (self.source_history.next_withdrawal(store), store.applied());
            if !self.source_history.is_withdrawn(store.tip()) {
                withdrawal.await;
                continue;
            }
            sleep(STILL_AFTER).await;
            if store.applied() == applied && kept_at != Some(applied) && self.source_history.is_withdrawn(store.tip()) {
                self.keep_copy_of(store, Shelf::Kept)?;
                kept_at = Some(applied);
            }
        }
    }

    /// Holds an upstream's report against the copies of outdated stores.
    pub fn judge_outdated_copies(&self, report: &ProgressReport) {
        let judge = |files: &Path, copy: &Contents| {
            let (outdated, halted_tables) = (copy.tip(), &copy.halted());
            let are_tables_back = halted_tables.is_empty() || self.shows_again(halted_tables);
            if self.source_history.tells_of_loss(report, outdated) {
                // Tables that are back are kept with the whole store, which then settles this copy.
                return if halted_tables.is_empty() || !are_tables_back { Fate::Keep } else { Fate::Undecided };
            }
            let successor = {
                let parts = self.parts.read();
                parts.store.clone().filter(|_| parts.is_ready)
            };
            // The built-in primary vouches for nothing, and nothing is lost with a stream that has had no frame.
            if copy.is_moved_aside
                && (report.timeline.is_none() && !self.source_history.is_behind_postgres() || outdated.term.is_none())
            {
                return successor.map_or(Fate::Undecided, |it| fate_beside(copy, &it.history(), it.applied()));
            }
            let Some(vouch) = &report.vouch else { return Fate::Undecided };
            let successor = successor.filter(|store| are_tables_back && vouch.covers(store.tip()));
            let is_room_needed = self.has_met_full_disk.load(Relaxed) || self.env.room.check().is_err();
            match (vouch.covers(outdated), successor) {
                (true, _) if is_room_needed && vouch.age <= LIVE_VOUCH_AGE_MAX => {
                    warn!(
                        "for lack of room, the copy with {} is given up; the source has its commits",
                        files.display()
                    );
                    Fate::Remove
                }
                (true, Some(successor)) if halted_tables.is_empty() => {
                    self.fate_of_succeeded(files, copy, &successor).unwrap_or(Fate::Undecided)
                }
                (true, Some(_)) => Fate::Remove,
                (false, Some(_)) => Fate::Keep,
                (_, None) => Fate::Undecided,
            }
        };
        if let Err(fault) = self.kept_copies.settle_outdated(judge) {
            debug!("the copy of an outdated store stays until the next report: {fault}");
        }
    }

    /// A table may have halted while the replica was behind. Then only the outdated store in `files` has its rows.
    fn fate_of_succeeded(&self, files: &Path, copy: &Contents, successor: &Store) -> SqlResult<Fate> {
        let (now, mut halted, mut is_any_set_aside) = (successor.snapshot(), Vec::new(), false);
        let mut catalog = now.scan(TableId::CATALOG, &KeyRange::default())?;
        while let Some((_, row)) = catalog.next()? {
            let table = Table::from_catalog_row(row)?;
            let state = now.state_of(&table)?;
            is_any_set_aside |= matches!(state, TableState::SetAside { .. });
            halted.extend((state != TableState::Streaming).then_some(table.name));
        }
        if halted.is_empty() {
            return Ok(Fate::Remove);
        }
        // It may be damaged, and its last commits are in its stream, so it cannot be narrowed. Nor may it stay unseen for good.
        if copy.is_moved_aside {
            let has_none = || {
                let (_outdated, then) = self.directory.open_aside(files, copy.through)?;
                SqlResult::Ok(
                    lost_between(&then, &now, halted.iter())?.is_empty() && self.has_all_tables(files, &then)?,
                )
            };
            return Ok(match is_any_set_aside.then(has_none) {
                None => Fate::Undecided,
                Some(Ok(true)) => Fate::Remove,
                Some(_) => Fate::Keep,
            });
        }
        let (_outdated, then) = self.directory.open_aside(files, copy.through)?;
        let lost = lost_between(&then, &now, halted.iter())?;
        Ok(if lost.is_empty() { Fate::Remove } else { Fate::HoldFor(lost) })
    }
}

/// The tables whose rows the view can give. None can be read from a loss until the fresh copy after it has
/// ended. A parent streams even then, and answers only if its children do.
fn readable_tables(view: &Snapshot) -> SqlResult<BTreeSet<TableId>> {
    let (mut catalog, mut readable) = (view.scan(TableId::CATALOG, &KeyRange::default())?, BTreeSet::new());
    while let Some((_, row)) = catalog.next()? {
        let table = Table::from_catalog_row(row)?;
        if table.children.is_empty() && view.state_of(&table)? == TableState::Streaming {
            readable.insert(table.id);
        }
    }
    Ok(readable)
}
