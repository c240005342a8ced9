//! Replaces the [copy](crate::last_copy) that is held for tables which are set aside by one that has nothing else.
//!
//! Such a copy begins as a checkpoint of the whole store, and may stay for good. Nothing compacts it, so it would
//! keep every value that is excluded later. It is [written anew](crate::narrow_store) when the stream's protections
//! have changed, when one of its own tables loses a column to an exclusion, and after an hour in any case: its files
//! may have had values that were excluded shortly before it.
//!
//! Invariant: the old copy goes only once the new one is whole, and the work begins only while the source is known to
//! have all that the replica holds. The other tables' rows are then in the store, or in copies of their own.
//!
//! Invariant: a table or a column goes only if an exclusion names it, and never because the source has dropped it.
//!
//! It costs a scan and a write of those tables, at a low priority.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Priority};
use freshet_store::{Snapshot, Store};
use freshet_types::{SqlResult, TableState};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::halted_tables::HaltedTable;
use crate::kept_copies::{Contents, digest_of_protections, made_at, protections};
use crate::last_copy::LIVE_VOUCH_AGE_MAX;
use crate::narrow_store::{self, Exclusions};
use crate::node::Node;

const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// After a failure, as while a person reads the copy or the disk is full.
const RETRY_PAUSE: Duration = Duration::from_secs(30);
const WHOLE_AGE_MAX: Duration = Duration::from_secs(3600);

/// A directory that goes when this is dropped.
struct Scratch<'a>(&'a Env, PathBuf);

impl Drop for Scratch<'_> {
    fn drop(&mut self) {
        let _ = self.0.disk.remove_dir(&self.1);
    }
}

/// An outdated copy that is due to be narrowed.
struct Narrowing {
    dir: PathBuf,
    contents: Contents,
    /// Those of its tables that are still away, each with what is excluded of it.
    tables: Vec<(HaltedTable, Exclusions)>,
}

/// Narrows each copy when that is due.
pub(crate) async fn tend(node: &Arc<Node>, store: &Store) -> Infallible {
    loop {
        node.kept_copies.until_some_are_outdated().await;
        sleep(LOOK_PERIOD).await;
        for (dir, contents) in node.kept_copies.held_for_tables() {
            let Ok(Some(narrowing)) = Narrowing::if_due(node, store, dir.clone(), contents) else { continue };
            let worker = node.clone();
            let mut task = node.env.spawn("narrowing", Priority::Bulk, async move {
                let dir = narrowing.dir.clone();
                if let Err(error) = narrowing.run(&worker).await {
                    warn!(
                        "{} keeps values that may have been excluded since, until the next try: {error}",
                        dir.display()
                    );
                    sleep(RETRY_PAUSE).await;
                }
                Ok(())
            });
            while !task.has_ended() && node.kept_copies.held_for_tables().iter().any(|(held, _)| *held == dir) {
                let _ = tokio::time::timeout(LOOK_PERIOD, task.join()).await;
            }
        }
    }
}

/// What readers see, if the source is known to have that and all of the copy.
fn vouched_view(node: &Node, store: &Store, copy: &Contents) -> Option<Snapshot> {
    let vouch = node.vouch.get(&*node.env.clock).filter(|vouch| vouch.age <= LIVE_VOUCH_AGE_MAX)?;
    let is_vouched = vouch.covers(copy.tip()) && vouch.covers(store.tip());
    let parts = node.parts.read();
    parts.newest_shown().filter(|_| is_vouched && parts.is_ready)
}

impl Narrowing {
    fn if_due(node: &Node, store: &Store, dir: PathBuf, contents: Contents) -> SqlResult<Option<Narrowing>> {
        let Some(view) = vouched_view(node, store, &contents) else { return Ok(None) };
        let has_new_protections = contents.protections != digest_of_protections(&view)?;
        let (protections, mut tables, mut stays) = (protections(&view)?.unwrap_or_default(), Vec::new(), false);
        for halted in contents.halted() {
            let Some(awaited) = node.table_finder.unreadable_successor(&view, &halted)? else { continue };
            // A copy whose tables are only being copied goes by itself.
            stays |= matches!(awaited.state, TableState::SetAside { .. });
            let now = match halted.oid.map(|oid| node.table_finder.find(&view, oid, &halted.name)).transpose()? {
                None => Some(awaited),
                Some(Some(itself)) if itself.id == awaited.id => Some(awaited),
                // The store has its rows under another name.
                Some(Some(_)) => continue,
                Some(None) if halted.oid.is_some_and(|oid| protections.kept_off.has_table(oid)) => continue,
                // It has been dropped in favour of its namesake, whose columns say nothing of its own.
                Some(None) => None,
            };
            let exclusions = Exclusions::of(halted.oid, now.as_deref(), &protections);
            tables.push((halted, exclusions));
        }
        let narrowing = Narrowing { dir, contents, tables };
        let is_due = match &narrowing.contents.narrowed_by {
            Some(excluded_columns) => *excluded_columns != narrowing.excluded_columns(),
            None => {
                let age = Duration::from_micros(node.env.clock.now().0).saturating_sub(made_at(&narrowing.dir));
                age > WHOLE_AGE_MAX || has_new_protections
            }
        };
        Ok((stays && is_due).then_some(narrowing))
    }

    fn excluded_columns(&self) -> Vec<Vec<String>> {
        self.tables.iter().map(|(_, exclusions)| exclusions.to_texts()).collect()
    }

    async fn run(self, node: &Node) -> SqlResult<()> {
        let Some(database) = *node.database.lock() else { return Ok(()) };
        node.env.room.check()?;
        // The task of an earlier attempt may not have ended yet.
        let scratch =
            Scratch(&node.env, node.kept_copies.scratch().join(format!("{:016x}", node.env.random.next_u64())));
        let (twin, narrow) = (scratch.1.join("twin"), scratch.1.join("narrow"));
        let opened = node.kept_copies.while_outdated(&self.dir, |files| {
            // The copy may be moved to `kept` at any time, so it is read through links of our own.
            let through = self.contents.through;
            let (original, _pinned) = node.directory.open_aside(&self.dir.join(files), through)?;
            original.checkpoint(&twin)?;
            Ok((node.directory.open_aside(&twin, through)?, node.directory.create_aside(&narrow.join(files))?))
        })?;
        let Some(((twin, view), store)) = opened else { return Ok(()) };
        narrow_store::fill(&node.env, &store, &view, &self.tables).await?;
        self.contents.history.terms().iter().try_for_each(|&term| store.begin_term(term))?;
        store.publish(self.contents.through, self.contents.through)?;
        store.flush()?;
        drop((store, view, twin));

        let mut contents = Contents { narrowed_by: Some(self.excluded_columns()), ..self.contents };
        contents.set_halted(self.tables.into_iter().map(|(halted, _)| halted));
        node.kept_copies.replace_outdated(&self.dir, &narrow, database, &contents)?;
        info!("{} has given way to a copy of only the tables that are set aside", self.dir.display());
        Ok(())
    }
}
