//! A replica runs as a series of attempts. Each opens the directory, or fills it from a base backup, and runs
//! until something in it can no longer be trusted or continued. Then the least is thrown away that
//! will let the next attempt succeed:
//!
//! | What happened | What goes |
//! |---|---|
//! | the link broke during a base backup, or that is damaged | the base backup |
//! | a file of the stream is damaged | the stream, once the store has all of it that can be read; that goes on answering |
//! | the disk is full | nothing: the stream is opened again, as after a crash, and waits for room or for an abort |
//! | no upstream goes back far enough | the stream; and the store, but only once a newer one is whole beside it; it [goes on answering](stopgap) |
//! | the store is damaged or contradicts itself, or nothing names it | nothing yet: all is [moved aside](crate::moved_aside) |
//! | the store holds what a decoder of PostgreSQL has taken back | everything |
//! | the primary is on another history | nothing: the replica stops answering, and waits for a person |
//! | the disk fails, or the system refuses a file | nothing: the node halts |
//!
//! A store that may have commits which PostgreSQL has lost is [kept](crate::last_copy) before it goes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_env::{Priority, Task, WorkerPool};
use freshet_net::peer::{Broken, FULL_DISK_PAUSE, RETRY_PAUSE};
use freshet_net::status::CopyProgress;
use freshet_store::Store;
use freshet_stream::{RestartPositions, Stream, role_names};
use freshet_types::{Fault, Lsn};
use futures::future::join_all;
use tracing::{info, warn};

use crate::kept_copies::Shelf;
use crate::node::{Node, Parts};
use crate::passing::Passing;
use crate::reads::Reads;
use crate::staging::Staging;
use crate::{applier, counting, held_place, later_exclusions, offline, readiness, stopgap, upstreams};

/// A base backup that does not fit is asked for again, since the donor's store shrinks when a job is rolled back.
const TOO_LARGE_PAUSE: Duration = Duration::from_secs(10);

pub(crate) async fn run(node: Arc<Node>) -> Result<(), Fault> {
    let share = |upstream| role_names::share(&node.env, &node.options.role_names, upstream, || *node.database.lock());
    let reads = Reads(node.clone());
    tokio::select! {
        biased;
        never = node.kept_copies.tend() => match never {},
        never = later_exclusions::tend(&node) => match never {},
        never = reads.ask_for_waits() => match never {},
        _ = join_all(node.options.upstreams.iter().map(String::as_str).map(share)) => unreachable!("there is an upstream"),
        ended = make_attempts(node.clone()) => ended,
    }
}

async fn make_attempts(node: Arc<Node>) -> Result<(), Fault> {
    loop {
        let mut attempt = Attempt { node: node.clone(), tasks: Vec::new() };
        let ended = node.stopping.run_until_cancelled(attempt.run()).await;
        let ended = attempt.end(ended.unwrap_or(Fault::Stopping.into())).await;
        let kept = node.stopping.run_until_cancelled(keep_last_copy(&node, &ended)).await;
        let ended = match kept {
            Some(kept) => kept.map_or_else(Broken::from, |()| ended),
            None if shelf_after(&node, &ended).is_some() => Fault::Stopping.into(),
            None => ended,
        };
        let is_refill = !matches!(ended, Broken::Peer(_));
        let close_store = || std::mem::take(&mut *node.parts.write()).store;
        let reason = match ended {
            Broken::Local(fault) if fault.is_full_disk() => {
                node.trouble.report_full_disk(&fault);
                node.has_met_full_disk.store(true, Relaxed);
                if node.parts.read().outdated_view.is_some() {
                    node.parts.write().end_stopgap();
                }
                let Err(_) = tokio::time::timeout(FULL_DISK_PAUSE, upstreams::heed_doubts(&node)).await;
                // A store that is being replaced or catches up needs its room until it answers.
                node.has_met_full_disk.store(!node.parts.read().is_ready, Relaxed);
                continue;
            }
            Broken::Peer(_) | Broken::Forked | Broken::Overruled(_) => {
                format!("the base backup was interrupted: {ended}")
            }
            Broken::TooOld(why) | Broken::Local(Fault::TooFarBehind(why)) => {
                if let Some(store) = close_outdated_store(&node) {
                    *node.outdated.lock() = Some(store.tip());
                    store.flush().or_else(Fault::unless_full_disk)?;
                    node.has_met_full_disk.store(false, Relaxed);
                    store.retire();
                }
                format!("taking a new base backup, because {why}")
            }
            Broken::Local(Fault::Damaged { path, offset, cause }) if path.starts_with(node.directory.stream()) => {
                Stream::destroy(&node.env, &node.directory.stream())?;
                format!("fetching the stream again, because {} is damaged at offset {offset}: {cause}", path.display())
            }
            Broken::Local(
                fault @ (Fault::Damaged { .. } | Fault::DamagedStore(_) | Fault::Inconsistent(_) | Fault::Diverged(_)),
            ) => {
                if matches!(fault, Fault::Diverged(_)) {
                    node.raise_doubt();
                }
                // While the store waits to be replaced it is closed, so the fault is elsewhere.
                if node.outdated.lock().is_none() || node.directory.current_store().is_err() {
                    let is_overruled = matches!(fault, Fault::Diverged(_));
                    let store = close_store();
                    // Nobody would tell this store's readers of a loss any more.
                    if node.source_history.is_behind_postgres() {
                        node.raise_doubt();
                    }
                    store.iter().for_each(Store::retire);
                    // Even a store that is wrong gives way to no other history: it may have the last of those commits.
                    // Only PostgreSQL's word is final.
                    if let Some(tip) = store.map(|store| store.tip()).filter(|tip| tip.term.is_some() && !is_overruled)
                    {
                        *node.outdated.lock() = Some(tip);
                    }
                    match node.directory.current_store() {
                        Ok(Some(_)) if is_overruled => node.directory.give_up()?,
                        _ => node.directory.disown()?,
                    }
                }
                format!("taking a new base backup after this error: {fault}")
            }
            Broken::Local(Fault::Stopping) => {
                node.store_last_reads_to_stop();
                // The snapshot at which readers are held must outlive the flush, which collects old versions.
                let parts = std::mem::take(&mut *node.parts.write());
                return parts.store.as_ref().map_or(Ok(()), |store| store.flush().or_else(Fault::unless_full_disk));
            }
            Broken::Local(fault) => return Err(fault),
        };
        node.activity.lock().refills += u64::from(is_refill);
        node.trouble.alarm(reason);
        tokio::time::sleep(node.env.jittered(RETRY_PAUSE)).await;
    }
}

/// Where a copy of the store belongs, if an attempt that has `ended` so gives up sound rows of PostgreSQL's.
fn shelf_after(node: &Node, ended: &Broken) -> Option<Shelf> {
    match ended {
        _ if !node.source_history.is_behind_postgres() => None,
        Broken::Local(Fault::Diverged(_)) => Some(Shelf::Kept),
        Broken::TooOld(_) | Broken::Local(Fault::TooFarBehind(_)) => {
            Some(if node.source_history.may_outdated_store_be_unique() { Shelf::Kept } else { Shelf::Outdated })
        }
        _ => None,
    }
}

/// Keeps the store that is about to be given up. After a crash, commits that it has shown are only in its stream
/// until it is ready again, so those are applied first.
async fn keep_last_copy(node: &Arc<Node>, ended: &Broken) -> Result<(), Fault> {
    let store = node.parts.read().store.clone();
    let Some((shelf, store)) = shelf_after(node, ended).zip(store) else { return Ok(()) };
    if matches!(ended, Broken::Local(Fault::Diverged(_))) {
        node.raise_doubt();
    }
    if !node.parts.read().is_ready {
        tokio::select! {
            biased;
            applied = offline::apply_own_stream(node, &store) => match applied {
                Ok(None) => {}
                Ok(Some(shortfall)) => warn!("the store is kept without the end of its stream: {shortfall}"),
                Err(fault) if fault.is_full_disk() => return Err(fault),
                Err(fault) => warn!("the store is kept without the end of its stream: {fault}"),
            },
            never = upstreams::heed_doubts(node) => match never {},
        }
    }
    node.keep_copy_of(&store, shelf)
}

fn close_outdated_store(node: &Node) -> Option<Store> {
    let mut parts = node.parts.write();
    let Parts { store, is_ready, stopgap, outdated_view, passing, .. } = std::mem::take(&mut *parts);
    parts.stopgap = store.clone().filter(|_| is_ready).or(stopgap);
    parts.outdated_view = outdated_view;
    parts.passing = passing.filter(|_| parts.stopgap.is_some());
    store
}

struct Attempt {
    node: Arc<Node>,
    tasks: Vec<Task>,
}

impl Attempt {
    async fn run(&mut self) -> Broken {
        let (stream, store) = match self.open().await {
            Ok(opened) => opened,
            Err(broken) => return broken,
        };
        if let Err(fault) = store.snapshot().load_balances() {
            return fault.into();
        }
        store.balances().watch();
        self.node.parts.write().open(&store);
        self.node.recall_last_reads(&store);
        self.node.source_history.note_store(&store);

        let (staging, stagers) = Staging::start(&self.node, &stream, &store);
        let workers = WorkerPool::WORKERS + self.node.options.further_workers() as usize;
        let (pool, workers) = WorkerPool::with_workers(&self.node.env, "applier-worker", Priority::Normal, workers);
        self.tasks.extend(stagers.into_iter().chain(workers));
        self.spawn("applier", &stream, applier::apply(self.node.clone(), stream.clone(), store.clone(), staging, pool));
        self.spawn("staleness", &stream, readiness::sample_positions(self.node.clone(), stream.clone(), store.clone()));
        self.spawn("readiness", &stream, readiness::track(self.node.clone(), stream.clone(), store.clone()));
        let node = self.node.clone();
        let counter = async {
            // Behind the built-in primary no table has a balance, and no thread is needed.
            store.balances().news.notified().await;
            let counting = stream.clone().supervise(counting::run(node.clone(), stream.database(), store.clone()));
            self.tasks.push(node.env.spawn("counter", Priority::Staging, counting));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            damage = store.damaged() => damage.into(),
            () = stream.failed() => Fault::Stopping.into(),
            Err(fault) = stopgap::watch_beside(&node, &store) => fault.into(),
            never = counter => never,
        }
    }

    async fn open(&mut self) -> Result<(Stream, Store), Broken> {
        let directory = &self.node.directory;
        let Some(current) = directory.current_store()?.filter(|_| self.node.outdated.lock().is_none()) else {
            let node = self.node.clone();
            return tokio::select! {
                biased;
                filled = self.base_backup() => filled,
                never = stopgap::watch(&node) => match never {},
            };
        };
        let open = self.node.parts.read().store.clone();
        let is_newly_opened = open.is_none();
        let (store, shown) = match open {
            Some(store) => (store, None),
            None => held_place::open_store(&self.node.env, directory, &current)?,
        };
        stopgap::remove_unused_stores(&self.node)?;
        *self.node.database.lock() = Some(current.database);
        let opened = directory.open_stream(&current, &store);
        let is_stream_lost = matches!(opened, Ok(None) | Err(Fault::Damaged { .. }));
        if let Some(shown) = shown.filter(|_| opened.is_ok() || is_stream_lost) {
            self.node.parts.write().passing = Some(Passing::held_at(shown));
        }
        // After a crash, the last commits are only in the stream, and the source may have lost them since.
        if is_stream_lost && is_newly_opened {
            self.node.parts.write().open(&store);
            offline::apply_own_stream(&self.node, &store).await?;
            store.flush()?;
        }
        let stream = opened?.map_or_else(|| directory.restart_stream(&current, &store), Ok)?;
        // The applier would pass a copy that lacks rows, and might come to a loss of the source's before it had them again.
        stream.salvage_committed_spools().or_else(Fault::unless_full_disk)?;
        stream.note_store(store.history(), store.tip().lsn);
        self.follow(&stream, store.flushed().applied, None);
        Ok((stream, store))
    }

    async fn base_backup(&mut self) -> Result<(Stream, Store), Broken> {
        let node = self.node.clone();
        close_outdated_store(&node);
        node.source_history.forget_stream();
        node.move_unnamed_store_aside()?;
        let (incoming, donor) = upstreams::request_base_backup(&node).await;
        let (database, point) = (incoming.database, incoming.manifest.point.clone());
        let (total_bytes, is_empty) = (incoming.manifest.total_bytes(), incoming.manifest.is_empty());
        info!(%database, at = %point.applied, bytes = total_bytes, "copying a base backup");
        *node.database.lock() = Some(database);
        node.activity.lock().base_backup = Some(CopyProgress { copied_bytes: 0, total_bytes });

        stopgap::remove_unused_stores(&node)?;
        // A job may have filled the disk through it, and nobody reads it any more to hear of the abort.
        Stream::destroy(&node.env, &node.directory.stream())?;
        let current = node.directory.next_store(database);
        if let Err(full) = node.env.room.check_fits(total_bytes) {
            node.make_room_for(&incoming)?;
            // Each request costs the donor a flush, so the next waits for room.
            drop(incoming);
            node.parts.write().end_stopgap();
            node.activity.lock().base_backup = None;
            let advice =
                if node.outdated.lock().is_some() { ", or once its outdated store is deleted by hand" } else { "" };
            node.trouble.report(format!("{full}{advice}"));
            let fitting = node.env.room.insist(|| node.env.room.check_fits(total_bytes));
            tokio::time::timeout(TOO_LARGE_PAUSE, fitting).await.unwrap_or(Ok(()))?;
            return Err(full.into());
        }
        node.directory.expect(&current)?;
        let stream = node.directory.create_stream(database, &point)?;
        self.follow(&stream, point.applied, Some(donor));
        let into = node.directory.store(&current);
        let count = |bytes| node.activity.lock().base_backup.iter_mut().for_each(|copy| copy.copied_bytes += bytes);
        tokio::select! {
            biased;
            () = stream.failed() => return Err(Fault::Stopping.into()),
            copied = incoming.copy(&node.env, &into, count) => drop(copied?),
        }
        let store =
            if is_empty { node.directory.create_store(&current, &point) } else { node.directory.open_store(&current) };
        let store = store.and_then(|store| store.snapshot().scrub().map(|()| store)).map_err(|fault| match fault {
            Fault::DamagedStore(what) => {
                Broken::Peer(format!("the store that came from {} is damaged in {what}", node.options.upstreams[donor]))
            }
            fault => fault.into(),
        })?;
        stream.note_store(store.history(), store.tip().lsn);
        node.directory.adopt()?;
        *node.outdated.lock() = None;
        node.staleness.forget_all_but_applied(&store);
        stopgap::hand_over(&node, &store);
        stopgap::remove_unused_stores(&node)?;
        let mut activity = node.activity.lock();
        (activity.base_backup, activity.base_backups) = (None, activity.base_backups + 1);
        Ok((stream, store))
    }

    /// Starts receiving. The stream keeps all after `start` until the store has flushed past it.
    fn follow(&mut self, stream: &Stream, start: Lsn, donor: Option<usize>) {
        self.node.unapplied_bytes.store(0, Relaxed);
        self.node.parts.write().stream = Some(stream.clone());
        let node = self.node.clone();
        self.tasks.extend(stream.maintain(move || {
            let needed = node.parts.read().store.as_ref().map_or(start, Store::needs_commits_after);
            RestartPositions { needed, resume: needed }
        }));
        self.spawn("upstreams", stream, upstreams::follow(self.node.clone(), stream.clone(), donor));
    }

    fn spawn(&mut self, name: &str, stream: &Stream, work: impl Future<Output = Result<(), Fault>> + Send + 'static) {
        self.tasks.push(self.node.env.spawn(name, Priority::Normal, stream.clone().supervise(work)));
    }

    /// Stops all work on the stream, and returns the first thing that went wrong.
    async fn end(mut self, ended: Broken) -> Broken {
        while let Some(task) = self.tasks.pop() {
            task.stop().await;
        }
        let stream = self.node.parts.write().stream.take();
        self.node.activity.lock().base_backup = None;
        stream.and_then(|stream| stream.close()).map_or(ended, Broken::from)
    }
}
