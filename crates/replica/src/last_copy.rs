//! Decides when a store is [kept](crate::kept_copies), and at which commits.
//!
//! | Behind PostgreSQL, when | The store is |
//! |---|---|
//! | the applier comes to a frame that disowns its rows | kept |
//! | its stream is withdrawn, and no such frame comes | kept |
//! | it is to be replaced, and nobody vouches for it | kept |
//! | it is to be replaced, with a vouch | held until one vouch covers both it and a successor that answers |

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_net::peer::ProgressReport;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::{Fault, KeyRange, SqlResult, Table, TableId, TableState};
use tokio::time::sleep;
use tracing::debug;

use crate::kept_copies::{Fate, Shelf};
use crate::node::Node;
use crate::source_history::has_source_rows;

/// A withdrawn store that has not moved for this long is waiting for a frame that may never come.
const STILL_AFTER: Duration = Duration::from_secs(3);
/// A decoder that reaches the source vouches every 6 s at least, and each hop can add one.
const LIVE_VOUCH_AGE_MAX: Duration = Duration::from_secs(10);

impl Node {
    /// Call this before the store gives up rows of PostgreSQL's. If it fails, they must not go.
    ///
    /// While readers are held within a stretch, the store's end has commits that they lack. But it may
    /// refuse a table that they can read, if the source was altering that. Both are then kept.
    pub fn keep_copy_of(&self, store: &Store, shelf: Shelf) -> Result<(), Fault> {
        if shelf == Shelf::Kept {
            self.kept_copies.settle_outdated(|_| Fate::Keep)?;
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
        shown.iter().chain(&end).try_for_each(|view| self.kept_copies.keep(store, view, database, shelf))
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
        let judge = |outdated| {
            if self.source_history.tells_of_loss(report, outdated) {
                return Fate::Keep;
            }
            let Some(vouch) = &report.vouch else { return Fate::Undecided };
            let successor = {
                let parts = self.parts.read();
                parts.store.as_ref().filter(|_| parts.is_ready).map(Store::tip)
            };
            let is_succeeded = successor.is_some_and(|tip| vouch.covers(tip));
            let is_room_needed = self.has_met_full_disk.load(Relaxed) || self.env.room.check().is_err();
            match vouch.covers(outdated) {
                true if is_succeeded || is_room_needed && vouch.age <= LIVE_VOUCH_AGE_MAX => Fate::Remove,
                false if is_succeeded => Fate::Keep,
                _ => Fate::Undecided,
            }
        };
        if let Err(fault) = self.kept_copies.settle_outdated(judge) {
            debug!("the copy of an outdated store stays until the next report: {fault}");
        }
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
