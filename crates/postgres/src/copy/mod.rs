//! Reads tables. A [`Copier`] has one or several connections, depending on its [`Snapshots`], which take turns at a list
//! of stretches of pages. Each waits for its rows to be taken, which bounds the memory.
//!
//! A table that cannot be read fails by itself, and the others go on.

pub(crate) mod as_owner;
mod columns;
mod doubted_key;
mod generated;
mod guard;
pub(crate) mod lookout;
pub(crate) mod new_slot;
mod other_scans;
pub(crate) mod planned_code;
mod reader;
mod rewrites;
pub(crate) mod snapshot;
pub(crate) mod sum;
pub(crate) mod writers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use as_owner::Owner;
use freshet_env::{Env, Priority, Task};
use freshet_translate::copies::{Extent, Measure};
use freshet_translate::lineage::Landmark;
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use freshet_types::{Lsn, Run, TableId};
use parking_lot::Mutex;
use reader::Reader;
use rewrites::SnapshotKeeper;
use tokio::sync::{Semaphore, mpsc};

use crate::connection::Connection;
use crate::{Interruption, Result, Source};

const STRETCH_PAGES: u64 = 1024;
const RUNS_QUEUED_MAX: usize = 2;
/// A reader holds a wide row several times over, so those of all copies take turns.
static WIDE_TURN: Semaphore = Semaphore::const_new(1);

pub(crate) enum Copied {
    /// Comes before any rows, with the bytes of the pages that will be read. The measure is that of an [`Extent::Measure`].
    Measured(Measure, u64),
    Rows(Run),
    /// So many more bytes of those pages have been read, in which the table had so many rows.
    Read {
        table: Oid,
        file_bytes: u64,
        rows: u64,
    },
    /// The table's rows so far are of no use, and some more may follow.
    Failed(Oid, Failure),
    /// It has a mark if the [`Site`] has a session.
    Done(Option<Mark>),
}

/// Follows all that a reading can have seen, even commits that a crash would have taken back.
pub(crate) struct Mark {
    pub landmark: Landmark,
    pub inserted: Lsn,
}

pub(crate) enum Failure {
    /// The table is not what the snapshot shows. Another copy may succeed.
    Altered(String),
    /// It is locked, or a connection has failed.
    Passing(String),
    Unfit(Obstacle),
}

/// A table to copy, with the schema that its rows are read by.
pub(crate) struct Target {
    id: TableId,
    schema: TableSchema,
    extent: Extent,
    /// For how long a reader waits for its lock at a time. `None` waits for as long as that holds up nobody.
    pub patience: Option<Duration>,
    /// If it is read with that role's rights.
    owner: Option<Owner>,
    /// It is not read, but fails if the planner has [other scans](other_scans) for it.
    is_only_planned: bool,
    has_failed: AtomicBool,
}

struct Stretch {
    target: Arc<Target>,
    pages: std::ops::Range<u64>,
}

/// Where copiers work.
#[derive(Clone)]
pub(crate) struct Site {
    pub env: Env,
    pub source: Source,
    /// Of `--memory`.
    pub share_bytes: usize,
    /// If the rows are for a session's stream, the server's process that holds its slot.
    pub session: Option<u32>,
    keeper: Arc<SnapshotKeeper>,
}

impl Site {
    /// A site that keeps no snapshot yet.
    pub fn new(env: Env, source: Source, share_bytes: usize, session: Option<u32>) -> Site {
        Site { env, source, share_bytes, session, keeper: Arc::default() }
    }

    /// Ends the transaction of a [`snapshot::HeldSnapshot`].
    pub async fn end_held_snapshot(&self, holder: &mut Connection) -> Result<()> {
        self.keeper.end(&self.env, &self.source, holder, false).await
    }
}

/// Where a copier's readers get their snapshots.
#[derive(PartialEq)]
enum Snapshots {
    /// Any number of readers import the one that has this name.
    Shared(String),
    /// The only reader takes a new one for each range.
    OneForEachRange,
    /// The only reader has been given the connection that holds it. The copy fails if that transaction ends.
    Held,
}

/// What the readers of one copier share.
struct Work {
    site: Site,
    snapshots: Snapshots,
    /// Once a table of the present reading has stayed locked, no other is waited for.
    has_lost_patience: AtomicBool,
    stretches: Mutex<VecDeque<Stretch>>,
    copied: mpsc::Sender<Result<Copied>>,
}

/// Dropping it stops the copy.
pub(crate) struct Copier {
    copied: mpsc::Receiver<Result<Copied>>,
    readings: mpsc::Sender<Vec<Target>>,
    _task: Task,
}

impl Target {
    pub fn new(id: TableId, schema: TableSchema, extent: Extent) -> Target {
        Target { id, schema, extent, patience: None, owner: None, is_only_planned: false, has_failed: false.into() }
    }

    /// A target that brings no rows, and fails if a query of the table would not read its own pages.
    pub fn planned(id: TableId, schema: TableSchema) -> Target {
        Target { is_only_planned: true, ..Target::new(id, schema, Extent::Count) }
    }
}

impl Copier {
    /// Reads the targets under the snapshot that has this name.
    pub fn at(site: &Site, snapshot: &str, targets: Vec<Target>, readers_max: usize) -> Copier {
        let copier = Copier::start(site, Snapshots::Shared(snapshot.into()), None, readers_max);
        let _ = copier.readings.try_send(targets);
        copier
    }

    /// Reads the targets on `holder` alone, under the snapshot of its open transaction.
    pub fn on(site: &Site, holder: Connection, targets: Vec<Target>) -> Copier {
        let copier = Copier::start(site, Snapshots::Held, Some(holder), 1);
        let _ = copier.readings.try_send(targets);
        copier
    }

    /// One reader, which waits to be [given a range](Copier::read_range).
    pub fn of_ranges(site: &Site) -> Copier {
        Copier::start(site, Snapshots::OneForEachRange, None, 1)
    }

    /// The last range must be done. A reader that has failed meanwhile says so in place of the rows.
    pub fn read_range(&self, target: Target) {
        let _ = self.readings.try_send(vec![target]);
    }

    fn start(site: &Site, snapshots: Snapshots, holder: Option<Connection>, readers_max: usize) -> Copier {
        let ((sender, copied), (readings, mut to_read)) = (mpsc::channel(RUNS_QUEUED_MAX), mpsc::channel(1));
        let (has_lost_patience, stretches) = Default::default();
        let work = Arc::new(Work { site: site.clone(), snapshots, has_lost_patience, stretches, copied: sender });
        let _task = site.env.spawn("copy", Priority::Bulk, async move {
            let reading = async {
                let mut reader = match holder {
                    Some(holder) => Reader::on_holder(&work, holder).await?,
                    None => Reader::connect(&work).await?,
                };
                while let Some(targets) = to_read.recv().await {
                    copy(&work, &mut reader, targets, readers_max).await?;
                    work.send(Copied::Done(reader.finish().await?)).await;
                }
                Ok(())
            };
            work.report(reading.await).await;
            Ok(())
        });
        Copier { copied, readings, _task }
    }

    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Copied>> {
        let stopped = || Err(Interruption::Reconnect("the copy's readers could not start".into()));
        Poll::Ready(ready!(self.copied.poll_recv(context)).unwrap_or_else(stopped))
    }

    pub async fn next(&mut self) -> Result<Copied> {
        std::future::poll_fn(|context| self.poll_next(context)).await
    }
}

async fn copy(work: &Arc<Work>, reader: &mut Reader<'_>, targets: Vec<Target>, readers_max: usize) -> Result<()> {
    work.has_lost_patience.store(false, Relaxed);
    reader.begin_unless_begun().await?;
    let (owners, mut measured, mut measure) = (reader.owners(&targets).await?, Vec::new(), Measure::default());
    for mut target in targets {
        target.owner = owners.get(&target.schema.oid).cloned();
        let is_first_piece = work.site.session.is_some() && matches!(target.extent, Extent::Table | Extent::Measure);
        if is_first_piece && reader.begun.may_have_other_scans {
            let (owner, patience) = (target.owner.clone(), target.patience);
            let planned = Target { owner, patience, ..Target::planned(target.id, target.schema.clone()) };
            if let Err(failure) = reader.check_plan(&planned).await? {
                work.fail(&target, failure).await;
                continue;
            }
        }
        let pages = match &target.extent {
            _ if target.is_only_planned => reader.check_plan(&target).await?.map(|()| 0..0),
            Extent::Pages(pages) => Ok(pages.clone()),
            // A file may shrink after the snapshot, but only by pages that hold nothing for it.
            _ => reader.measure(&target).await?.map(|pages| 0..pages),
        };
        match pages {
            Ok(pages) if target.extent == Extent::Measure => {
                measure = Measure { pages: pages.end, oldest_xid: reader.begun.oldest_xid };
            }
            Ok(pages) => measured.push((pages, Arc::new(target))),
            Err(failure) => work.fail(&target, failure).await,
        }
    }
    let bytes = measured.iter().map(|(pages, _)| (pages.end - pages.start) * reader.begun.page_bytes).sum();
    work.send(Copied::Measured(measure, bytes)).await;
    // Small tables go first, since they are the likeliest to be truncated meanwhile.
    measured.sort_by_key(|(pages, _)| pages.end);
    for (pages, target) in measured {
        let from =
            |first: u64| Stretch { target: target.clone(), pages: first..(first + STRETCH_PAGES).min(pages.end) };
        work.stretches.lock().extend(pages.clone().step_by(STRETCH_PAGES as usize).map(from));
    }

    let helper = |_| {
        let shared = work.clone();
        work.site.env.spawn("copy", Priority::Bulk, async move {
            shared.report(async { shared.read_stretches(&mut Reader::connect(&shared).await?).await }.await).await;
            Ok(())
        })
    };
    let readers = readers_max.min(work.stretches.lock().len());
    let helpers: Vec<Task> = (1..readers).map(helper).collect();
    work.read_stretches(reader).await?;
    for mut helper in helpers {
        helper.join().await;
    }
    Ok(())
}

impl Work {
    /// Ends a reader's transaction. A snapshot that readers share outlasts that.
    async fn end_transaction(&self, sql: &mut Connection) -> Result<()> {
        match self.snapshots {
            Snapshots::Shared(_) => sql.execute("ROLLBACK").await.map(drop),
            Snapshots::OneForEachRange | Snapshots::Held => {
                self.site.keeper.end(&self.site.env, &self.site.source, sql, true).await
            }
        }
    }

    async fn read_stretches(&self, reader: &mut Reader<'_>) -> Result<()> {
        let next_stretch = || self.stretches.lock().pop_front();
        while let Some(stretch) = next_stretch() {
            let mut rows = 0;
            if !stretch.target.has_failed.load(Relaxed) {
                let is_count = stretch.target.extent == Extent::Count;
                match if is_count { reader.count(&stretch).await? } else { reader.read(&stretch).await? } {
                    Ok(found) => rows = found,
                    Err(failure) => self.fail(&stretch.target, failure).await,
                }
            }
            let file_bytes = (stretch.pages.end - stretch.pages.start) * reader.begun.page_bytes;
            self.send(Copied::Read { table: stretch.target.schema.oid, file_bytes, rows }).await;
        }
        Ok(())
    }

    async fn report(&self, outcome: Result<()>) {
        if let Err(interruption) = outcome {
            let _ = self.copied.send(Err(interruption)).await;
        }
    }

    async fn fail(&self, target: &Target, failure: Failure) {
        if !target.has_failed.swap(true, Relaxed) {
            self.send(Copied::Failed(target.schema.oid, failure)).await;
        }
    }

    async fn send(&self, copied: Copied) {
        let _ = self.copied.send(Ok(copied)).await;
    }
}
