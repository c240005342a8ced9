//! Applies the commit log in order, and is the only one to move the snapshot.
//!
//! Invariant: the snapshot is at the end of a record, and every commit up to there is whole in the
//! store. Small commits are written and published in batches. At a large one the applier waits until
//! the stagers have staged its spool, compares the checksum with the primary's, and changes one
//! entry in the transaction table. Each snapshot has the tables' [balances](freshet_types::balance) as of its commits.
//!
//! The exception is one table's [copy](freshet_types::copy), which no other table should wait for. If that is not yet
//! staged, the applier goes on, and commits it after whichever frame finds it staged. But it waits for the ranges of a fresh
//! copy of all tables: readers stand still during that anyway, and must not be switched to tables that lack rows.
//! After a start it also waits for the copies that its own stream had whole. Readers may have seen those, and a
//! [kept copy](crate::last_copy) has no stream from which to finish them.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use freshet_env::WorkerPool;
use freshet_log::Next;
use freshet_store::{DeferredCommit, Lasting, Store};
use freshet_stream::Stream;
use freshet_types::balance::{self, Entry};
use freshet_types::comparison::Step;
use freshet_types::database::View;
use freshet_types::mirror::Mirror;
use freshet_types::showing::Showing;
use freshet_types::{Fault, Frame, Located, Lsn, Progress, Record, SourcePosition, TableId, Term, Timestamp, Xid};
use tokio::time::Instant;
use tracing::info;

use crate::comparing::Comparer;
use crate::counting;
use crate::halted_tables::HaltingTables;
use crate::held_place::HeldPlace;
use crate::kept_copies::Shelf;
use crate::node::Node;
use crate::passing::Passing;
use crate::source_history::has_source_rows;
use crate::staging::Staging;

/// During a backlog, the snapshot moves after about this many bytes of changes.
const BATCH_BYTES: usize = 1 << 20;
/// Less is not worth waking a worker for: a few hundred small transactions, and a millisecond or two of work.
const SHARE_BYTES_MIN: u64 = 64 << 10;

/// The store's balances must have been [loaded](freshet_store::Snapshot::load_balances) since any earlier applier.
pub(crate) async fn apply(
    node: Arc<Node>,
    stream: Stream,
    store: Store,
    staging: Arc<Staging>,
    pool: WorkerPool,
) -> Result<(), Fault> {
    let lost = || Fault::Inconsistent("the commit log does not go back to the store".into());
    let mut reader = stream.read_commits(store.applied())?.ok_or_else(lost)?;
    let mut released = stream.watch_released();
    let current = node.directory.current_store()?.ok_or_else(|| Fault::Inconsistent("no store is named".into()))?;
    let replay_end = if node.parts.read().is_ready { Lsn::ZERO } else { stream.received() };
    let mut applier = Applier {
        held_place: HeldPlace::in_store(&node.env, node.directory.store(&current)),
        held_at: held_at(&node),
        halting: HaltingTables::default(),
        comparer: Comparer::default(),
        shown_lasting: None,
        is_disowning: false,
        replay_end,
        node,
        stream,
        end: store.applied(),
        deferred: store.overdue_commits(),
        store,
        staging,
        pool,
        batch: vec![],
        bytes: 0,
        heartbeat: None,
        source_commit: None,
    };
    for commit in applier.deferred.clone() {
        applier.await_replayed_copy(commit).await?;
    }
    loop {
        let through = *released.borrow_and_update();
        match reader.next(through)? {
            Next::Frame(frame) => {
                applier.take(frame).await?;
                applier.note_held_place(false)?;
            }
            Next::CaughtUp => {
                applier.publish().await?;
                applier.note_held_place(true)?;
                released.changed().await.map_err(|_| Fault::Stopping)?;
            }
            Next::Trimmed => return Err(lost()),
        }
    }
}

/// A decoder of PostgreSQL ends each batch of records with a source position, which has passed nothing
/// once it has disowned the replicas' rows. Returns where the first such batch begins.
fn start_of_disowning(records: &[Located]) -> Option<Lsn> {
    let position = |located: &Located| match &located.record {
        Record::Commit { changes, .. } => SourcePosition::from_changes(changes),
        _ => None,
    };
    let mut batches = records.split_inclusive(|located| position(located).is_some());
    let disowning = batches.find(|batch| batch.last().and_then(position).is_some_and(|it| it.passed == Lsn::ZERO));
    Some(disowning?.first()?.start)
}

/// Where readers are held, within a stretch.
fn held_at(node: &Node) -> Option<Lsn> {
    Some(node.parts.read().passing.as_ref()?.shown.as_ref()?.lsn())
}

struct Applier {
    node: Arc<Node>,
    stream: Stream,
    store: Store,
    staging: Arc<Staging>,
    pool: WorkerPool,
    /// The end of what has been read. All up to here is in the store or in `batch`.
    end: Lsn,
    /// The start of each record, and its changes.
    batch: Vec<(Lsn, Bytes)>,
    bytes: usize,
    heartbeat: Option<Timestamp>,
    source_commit: Option<Timestamp>,
    deferred: Vec<DeferredCommit>,
    held_place: HeldPlace,
    held_at: Option<Lsn>,
    halting: HaltingTables,
    comparer: Comparer,
    /// Of what readers last saw, while tables are halting. Within a stretch they may stay there for long.
    shown_lasting: Option<Lasting>,
    /// The whole store has just been kept, and this frame gives up all its tables.
    is_disowning: bool,
    /// How far the commit log went when a store that was not answering began to apply it.
    replay_end: Lsn,
}

impl Drop for Applier {
    /// The applier may be stopped amid a frame, or before a write of the file is due.
    fn drop(&mut self) {
        let _ = self.note_held_place(true);
    }
}

impl Applier {
    async fn take(&mut self, frame: Frame) -> Result<(), Fault> {
        let records = frame.records()?;
        let disowning_from = start_of_disowning(&records);
        for located in records {
            let (start, end) = (located.start, located.end());
            if end <= self.end {
                continue;
            }
            if disowning_from == Some(start) {
                self.publish().await?;
                // Readers go on seeing the lost views, functions and rights until the fresh copy has ended.
                if self.node.parts.read().answering().is_some() || has_source_rows(&self.store) {
                    self.node.raise_doubt();
                }
                self.node.keep_copy_of(&self.store, Shelf::Kept)?;
                self.is_disowning = true;
            }
            if matches!(located.record, Record::StreamCommit { .. } | Record::StreamAbort { .. }) {
                self.store.announce(end)?;
            }
            if let Record::Commit { source: Some(it), .. } | Record::StreamCommit { source: Some(it), .. } =
                &located.record
            {
                self.source_commit = Some(it.time);
            }
            match located.record {
                Record::Running { .. } | Record::Epoch { .. } => self.abort_ruled_out(&located).await?,
                Record::Term { id, .. } => {
                    self.comparer.cancel();
                    self.store.begin_term(Term { start, id })?;
                    self.abort_ruled_out(&located).await?;
                }
                Record::Commit { changes, .. } if let Some(entries) = balance::entries_in(&changes)? => {
                    self.take_entries(&entries, end).await?;
                }
                Record::Commit { changes, .. } if let Some(step) = Step::of(&changes)? => {
                    self.end = end;
                    if step == Step::Mark {
                        self.publish().await?;
                        self.comparer.mark(self.store.snapshot());
                    } else {
                        self.comparer.end(&self.node, self.stream.database(), step, start);
                    }
                }
                Record::Commit { changes, .. } => {
                    self.store.balances().add_commit(end, &changes)?;
                    assert!(self.batch.last().is_none_or(|(last, _)| *last < start), "commits come in log order");
                    let mark = Showing::of(&changes);
                    self.bytes += changes.len();
                    self.batch.push((start, changes));
                    if let Some(mark) = mark {
                        self.show(mark, end).await?;
                    }
                }
                Record::Begin => self.store.begin(Xid(start))?,
                Record::StreamCommit { xid, last, .. } => self.commit(DeferredCommit { xid, at: end, last }).await?,
                Record::StreamAbort { xid } => self.store.abort(xid, end)?,
                Record::Heartbeat { time } => self.heartbeat = Some(time),
                Record::Changes { .. } | Record::Cut { .. } | Record::Bookmark { .. } => {}
            }
            self.end = end;
        }
        (self.end, self.is_disowning) = (frame.end, false);
        self.commit_staged_copies()?;
        let read = |unapplied: u64| Some(unapplied.saturating_sub(frame.payload.len() as u64));
        let _ = self.node.unapplied_bytes.fetch_update(Relaxed, Relaxed, read);
        if self.bytes >= BATCH_BYTES {
            self.publish().await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// A large table of a hidden copy is counted here and now, so that readers can be switched to it.
    async fn take_entries(&mut self, entries: &[(TableId, Entry)], end: Lsn) -> Result<(), Fault> {
        self.store.balances().add_entries(end, entries);
        self.end = end;
        for &(table, _) in entries.iter().filter(|(_, entry)| *entry == Entry::Copied { is_hidden: true }) {
            if self.deferred.is_empty() && !self.store.snapshot().is_soon_counted(table) {
                self.publish().await?;
                let count = self.store.snapshot().count_hidden(table)?;
                counting::finish(count).await;
            }
        }
        Ok(())
    }

    async fn show(&mut self, mark: Showing, end: Lsn) -> Result<(), Fault> {
        self.end = end;
        if mark != Showing::Prove {
            self.publish().await?;
        }
        let forgotten = if mark == Showing::Hold { Ok(()) } else { self.held_place.forget() };
        self.move_readers(|it| Passing::follow(&mut it.node.parts.write().passing, mark, &it.store))?;
        self.held_at = held_at(&self.node);
        forgotten
    }

    /// Takes a `step` that may move readers on, and keeps their last snapshot if they lose a table by it.
    fn move_readers<T>(&mut self, step: impl FnOnce(&Applier) -> T) -> Result<T, Fault> {
        if !self.halting.update(&self.store) {
            self.shown_lasting = None;
            return Ok(step(self));
        }
        let before = self.node.parts.read().newest_shown();
        self.shown_lasting = before.as_ref().map(|it| self.store.make_lasting(it, self.halting.names())).transpose()?;
        let before = before.zip(self.shown_lasting.clone());
        let outcome = step(self);
        let after = self.node.parts.read().newest_shown();
        let last_read = before.zip(after).and_then(|(before, after)| self.halting.pass(before, &after));
        if let Some(last_read) = last_read.filter(|_| !self.is_disowning && has_source_rows(&self.store)) {
            self.node.hold_last_read(&self.store, last_read);
        }
        Ok(outcome)
    }

    fn note_held_place(&mut self, is_caught_up: bool) -> Result<(), Fault> {
        self.held_at.map_or(Ok(()), |place| self.held_place.note(place, is_caught_up))
    }

    /// A stager may begin a transaction of the last term just as that ends, so every list is checked.
    async fn abort_ruled_out(&mut self, by: &Located) -> Result<(), Fault> {
        by.check_follows(self.end)?;
        self.publish().await?;
        let unfinished = self.store.recovery_point().unfinished.into_iter().map(|(xid, _)| xid);
        unfinished
            .filter(|&xid| by.rules_out(xid) && !self.store.is_deferred(xid))
            .try_for_each(|xid| self.store.abort(xid, by.end()))
    }

    async fn commit(&mut self, commit: DeferredCommit) -> Result<(), Fault> {
        let DeferredCommit { xid, at, last } = commit;
        let (mut progress, mut waiting_since) = (self.staging.watch(), None);
        while !self.is_staged(xid, last)? {
            self.publish().await?;
            if !self.is_replayed(commit) && !self.is_of_hidden_copy(xid)? && self.store.defer_commit(commit)? {
                self.deferred.push(commit);
                return Ok(());
            }
            self.node.activity.lock().awaited = Some((xid, last.through));
            let began = *waiting_since.get_or_insert_with(|| self.node.env.clock.now());
            progress.changed().await.map_err(|_| Fault::Stopping)?;
            self.node.slow_commits.lock().on_staging_wait(began..self.node.env.clock.now());
        }
        self.node.activity.lock().awaited = None;
        self.store.commit(xid, at)
    }

    /// Whether an earlier run may have shown the transaction, all of which is in the replica's own files.
    fn is_replayed(&self, DeferredCommit { xid, at, last }: DeferredCommit) -> bool {
        at <= self.replay_end && self.stream.spool(xid).is_some_and(|spool| spool.progress().through >= last.through)
    }

    /// Waits until an overdue commit can be made after the next frame, if an earlier run may have made it.
    async fn await_replayed_copy(&self, commit: DeferredCommit) -> Result<(), Fault> {
        let mut progress = self.staging.watch();
        while self.is_replayed(commit) && !self.is_staged(commit.xid, commit.last)? {
            self.node.activity.lock().awaited = Some((commit.xid, commit.last.through));
            progress.changed().await.map_err(|_| Fault::Stopping)?;
        }
        self.node.activity.lock().awaited = None;
        Ok(())
    }

    /// The tables of a fresh copy get their definitions and oids only in the commit that switches to them.
    fn is_of_hidden_copy(&self, xid: Xid) -> Result<bool, Fault> {
        let table = self.store.table_copied_by(xid)?;
        Ok(table.is_some_and(|table| !matches!(Mirror::table_oid(table, &self.store.snapshot()), Ok(Some(_)))))
    }

    /// A copy commits here only after its record is published, so that no replay meets it committed elsewhere.
    fn commit_staged_copies(&mut self) -> Result<(), Fault> {
        for commit @ DeferredCommit { xid, at, last } in take(&mut self.deferred) {
            match (at..self.end).contains(&self.store.applied()) && self.is_staged(xid, last)? {
                true => self.store.commit(xid, self.end)?,
                false => self.deferred.push(commit),
            }
        }
        Ok(())
    }

    fn is_staged(&self, xid: Xid, last: Progress) -> Result<bool, Fault> {
        match self.store.staged(xid) {
            Some(staged) if staged == last => Ok(true),
            Some(staged) if staged.through < last.through => Ok(false),
            _ => Err(Fault::Inconsistent(format!("the rows of transaction {xid} do not match its commit"))),
        }
    }

    /// Applying is a blind write, so a backlog can be divided anywhere, and its shares written in any order.
    async fn write_batch(&mut self) -> Result<(), Fault> {
        // Only a simulation's budget is small enough to matter here.
        let share_bytes_min = (self.node.options.memory_bytes / 2048).clamp(1, SHARE_BYTES_MIN) as usize;
        let (commits, shares, store) =
            (take(&mut self.batch), take(&mut self.bytes) / share_bytes_min, self.store.clone());
        let share_min = commits.len().div_ceil(shares.max(1)).max(1);
        self.pool.run_shared(commits, share_min, move |share| store.apply(share)).await
    }

    async fn publish(&mut self) -> Result<(), Fault> {
        assert!(self.end >= self.store.applied(), "only the applier moves the snapshot");
        assert!(self.batch.last().is_none_or(|(start, _)| *start < self.end), "the snapshot ends after whole commits");
        let published = self.store.applied();
        if self.end > published {
            self.batch.extend(self.store.balances().take_commits(self.end));
            if !self.batch.is_empty() {
                self.store.announce(self.end)?;
            }
            self.write_batch().await?;
            self.move_readers(|it| it.store.publish(it.end, it.end))??;
            *self.node.moved_at.lock() = Instant::now();
        }
        if let Some(time) = self.source_commit.take() {
            self.node.activity.lock().source_commit = Some(time);
        }
        if let Some(time) = self.heartbeat.take() {
            self.node.activity.lock().heartbeat = Some(time);
            self.note_times(published..self.end);
        }
        Ok(())
    }

    /// Until the replica is ready it is catching up, and nobody waits for what it shows.
    fn note_times(&self, published: Range<Lsn>) {
        if self.node.parts.read().is_ready {
            for passage in self.stream.traces().leaving(published) {
                let slow = self.node.slow_commits.lock().on_visible(&passage);
                slow.into_iter().for_each(|slow| info!(at = %slow.position, "{slow}"));
            }
        }
    }
}
