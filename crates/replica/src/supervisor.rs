//! A replica runs as a series of attempts. Each opens the directory, or fills it from a base backup, and runs
//! until something in it can no longer be trusted or continued. Then the least is thrown away that
//! will let the next attempt succeed:
//!
//! | What happened | What goes |
//! |---|---|
//! | the link broke during a base backup | the base backup |
//! | a file of the stream is damaged | the stream, which restarts from the store; that goes on answering |
//! | the disk is full | nothing: the stream is opened again, as after a crash, and waits for room |
//! | no upstream goes back far enough, the store is damaged, or the data contradicts itself | everything |
//! | it holds commits that the next epoch does without | everything |
//! | the disk fails | nothing: the node halts |

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_env::{Priority, Task, WorkerPool};
use freshet_net::peer::{Broken, FULL_DISK_PAUSE, RETRY_PAUSE};
use freshet_net::status::CopyProgress;
use freshet_store::Store;
use freshet_stream::{RestartPositions, Stream};
use freshet_types::{DatabaseId, Fault, Lsn};
use tracing::info;

use crate::node::{Node, Parts};
use crate::staging::Staging;
use crate::{applier, upstreams};

pub(crate) async fn run(node: Arc<Node>) -> Result<(), Fault> {
    let mut start = node.parts.read().store.clone().map_or(Start::Open, Start::Keep);
    loop {
        let mut attempt = Attempt { node: node.clone(), tasks: Vec::new() };
        let ended = node.stopping.run_until_cancelled(attempt.run(start)).await;
        let ended = attempt.end(ended.unwrap_or(Fault::Stopping.into())).await;
        if let Broken::Local(fault) = &ended
            && fault.is_full_disk()
        {
            node.trouble.report_full_disk(fault);
            start = node.parts.read().store.clone().map_or(Start::Open, Start::Keep);
            tokio::time::sleep(FULL_DISK_PAUSE).await;
            continue;
        }
        let store = match &ended {
            Broken::Local(Fault::Damaged { path, .. }) if path.starts_with(node.directory.stream()) => {
                node.parts.read().store.clone()
            }
            _ => std::mem::take(&mut *node.parts.write()).store,
        };
        let is_refill = !matches!(ended, Broken::Peer(_));
        let reason;
        (start, reason) = match ended {
            Broken::Peer(why) => (Start::BaseBackup, format!("the base backup was interrupted: {why}")),
            Broken::TooOld(why) | Broken::Local(Fault::Diverged(why) | Fault::TooFarBehind(why)) => {
                (Start::BaseBackup, format!("taking a new base backup, because {why}"))
            }
            Broken::Local(Fault::Damaged { path, offset, cause }) if path.starts_with(node.directory.stream()) => {
                Stream::destroy(&node.env, &node.directory.stream())?;
                let damage = format!("{} is damaged at offset {offset}: {cause}", path.display());
                (store.map_or(Start::Open, Start::Keep), format!("fetching the stream again, because {damage}"))
            }
            Broken::Local(fault @ (Fault::Damaged { .. } | Fault::DamagedStore(_) | Fault::Inconsistent(_))) => {
                node.directory.disown()?;
                (Start::BaseBackup, format!("taking a new base backup after this error: {fault}"))
            }
            Broken::Local(Fault::Stopping) => {
                node.parts.write().store = store.clone();
                return store.map_or(Ok(()), |store| store.flush().or_else(Fault::unless_full_disk));
            }
            Broken::Local(fault) => return Err(fault),
        };
        node.activity.lock().refills += u64::from(is_refill);
        node.trouble.alarm(reason);
        tokio::time::sleep(node.env.jittered(RETRY_PAUSE)).await;
    }
}

enum Start {
    /// From the directory, or from a base backup if that is empty.
    Open,
    /// From a store that is open already.
    Keep(Store),
    BaseBackup,
}

struct Attempt {
    node: Arc<Node>,
    tasks: Vec<Task>,
}

impl Attempt {
    async fn run(&mut self, start: Start) -> Broken {
        let (stream, store) = match self.open(start).await {
            Ok(opened) => opened,
            Err(broken) => return broken,
        };
        self.node.parts.write().store = Some(store.clone());

        let (staging, stagers) = Staging::start(&self.node, &stream, &store);
        let (pool, workers) = WorkerPool::start(&self.node.env, "applier-worker", Priority::Normal);
        self.tasks.extend(stagers.into_iter().chain(workers));
        self.spawn("applier", &stream, applier::apply(self.node.clone(), stream.clone(), store.clone(), staging, pool));
        self.spawn("staleness", &stream, sample_positions(self.node.clone(), stream.database(), store.clone()));
        self.spawn("readiness", &stream, become_ready(self.node.clone(), stream.clone(), store.clone()));
        tokio::select! {
            biased;
            damage = store.damaged() => damage.into(),
            () = stream.failed() => Fault::Stopping.into(),
        }
    }

    async fn open(&mut self, start: Start) -> Result<(Stream, Store), Broken> {
        let directory = &self.node.directory;
        let (current, store) = match (directory.current_store()?, start) {
            (Some(current), Start::Keep(store)) => (current, store),
            (Some(current), Start::Open) => (current.clone(), directory.open_store(&current)?),
            _ => return self.base_backup().await,
        };
        *self.node.database.lock() = Some(current.database);
        let stream = directory.open_stream(&current, &store)?;
        self.follow(&stream, store.flushed().applied, None);
        Ok((stream, store))
    }

    async fn base_backup(&mut self) -> Result<(Stream, Store), Broken> {
        let node = self.node.clone();
        *node.parts.write() = Parts::default();
        let (incoming, donor) = upstreams::request_base_backup(&node).await;
        let (database, point) = (incoming.database, incoming.manifest.point.clone());
        let (total_bytes, is_empty) = (incoming.manifest.total_bytes(), incoming.manifest.is_empty());
        info!(%database, at = %point.applied, bytes = total_bytes, "copying a base backup");
        *node.database.lock() = Some(database);
        node.activity.lock().base_backup = Some(CopyProgress { copied_bytes: 0, total_bytes });

        let current = node.directory.clear(database)?;
        if let Err(full) = node.env.room.check_fits(total_bytes) {
            // Each request costs the donor a flush, so the next is made only when it can succeed.
            drop(incoming);
            node.activity.lock().base_backup = None;
            node.trouble.report_full_disk(&full);
            node.env.room.insist(|| node.env.room.check_fits(total_bytes)).await?;
            return Err(full.into());
        }
        let stream = node.directory.create_stream(database, &point)?;
        self.follow(&stream, point.applied, Some(donor));
        let into = node.directory.store(&current);
        let count = |bytes| node.activity.lock().base_backup.iter_mut().for_each(|copy| copy.copied_bytes += bytes);
        tokio::select! {
            biased;
            () = stream.failed() => return Err(Fault::Stopping.into()),
            copied = incoming.copy(&node.env, &into, count) => copied?,
        }
        let store = if is_empty {
            node.directory.create_store(&current, point.applied)
        } else {
            node.directory.open_store(&current)
        }?;
        store.snapshot().scrub()?;
        node.directory.adopt(&current)?;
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

async fn sample_positions(node: Arc<Node>, database: DatabaseId, store: Store) -> Result<(), Fault> {
    node.staleness.sample(&store, || upstreams::ask_position(&node, database, upstreams::HOPS_MAX)).await
}

async fn become_ready(node: Arc<Node>, stream: Stream, store: Store) -> Result<(), Fault> {
    let target = loop {
        match upstreams::ask_position(&node, stream.database(), upstreams::HOPS_MAX).await {
            Ok(target) => break target,
            Err(_) => tokio::time::sleep(node.env.jittered(RETRY_PAUSE)).await,
        }
    };
    store.watch_applied().wait_for(|&applied| applied >= target).await.map_err(|_| Fault::Stopping)?;
    // A base backup alone may reach the target, and would then be all that the replica ever showed.
    node.has_upstream.subscribe().wait_for(|&has_one| has_one).await.map_err(|_| Fault::Stopping)?;
    node.parts.write().is_ready = true;
    info!(at = %target, "caught up with the primary; answering queries");
    Ok(())
}
