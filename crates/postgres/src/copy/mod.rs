//! Reads tables as of one snapshot. Several connections share it, and take turns at a list of page ranges, so one
//! huge table is read in parallel too. Each waits for its rows to be taken, which bounds the memory.
//!
//! A table that cannot be read fails by itself, and the others go on.

pub(crate) mod as_owner;
mod generated;
mod guard;
mod lookout;
pub(crate) mod new_slot;
pub(crate) mod planned_code;
mod reader;
pub(crate) mod writers;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use as_owner::Owner;
use freshet_env::{Env, Priority, Task};
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::{Obstacle, TableSchema};
use freshet_translate::{CopySnapshot, SourceSnapshot};
use freshet_types::{Run, TableId};
use parking_lot::Mutex;
use postgres_protocol::escape::escape_literal;
use reader::Reader;
use tokio::sync::{Semaphore, mpsc};

use crate::connection::{Connection, SAVEPOINT, wal};
use crate::{Interruption, Result, Source, catalog};

const PIECE_PAGES: u64 = 1024;
const RUNS_QUEUED_MAX: usize = 2;
/// A reader holds a wide row several times over, so those of all copies take turns.
static WIDE_TURN: Semaphore = Semaphore::const_new(1);
/// So many are taken in the hope of one during which a standby replays nothing.
const SNAPSHOTS_MAX: u32 = 4;

pub(crate) enum Copied {
    /// Comes before any rows, with the size of the tables' files.
    Measured(u64),
    Rows(Run),
    /// A piece of the source's files, of this many bytes, has been read to its end.
    Piece(u64),
    /// The table's rows so far are of no use, and some more may follow.
    Failed(Oid, Failure),
    Done,
}

pub(crate) enum Failure {
    /// The table is not what the snapshot shows, or is locked while others wait for that. Another copy may succeed.
    Altered(String),
    Unfit(Obstacle),
}

/// A table to copy, with its schema as the snapshot shows it.
pub(crate) struct Target {
    id: TableId,
    schema: TableSchema,
    /// If it is read with that role's rights.
    owner: Option<Owner>,
    has_failed: AtomicBool,
}

struct Piece {
    target: Arc<Target>,
    pages: std::ops::Range<u64>,
}

/// What the readers of one copy share.
struct Work {
    source: Source,
    snapshot: String,
    /// Of `--memory`.
    share_bytes: usize,
    pieces: Mutex<VecDeque<Piece>>,
    copied: mpsc::Sender<Result<Copied>>,
}

/// Dropping it stops the copy.
pub(crate) struct Copier {
    copied: mpsc::Receiver<Result<Copied>>,
    _task: Task,
}

impl Target {
    pub fn new(id: TableId, schema: TableSchema) -> Target {
        Target { id, schema, owner: None, has_failed: false.into() }
    }
}

/// A connection that sees the source as the snapshot does, and holds no lock between queries. The server hangs up on it if it is left idle.
pub(crate) async fn connect_at(source: &Source, snapshot: &str) -> Result<Connection> {
    let mut sql = Connection::for_sql(&source.server).await?;
    sql.execute(&format!("{}; {SAVEPOINT}", beginning_at(snapshot))).await?;
    sql.frees_locks = true;
    Ok(sql)
}

fn beginning_at(snapshot: &str) -> String {
    format!(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT {}; {}",
        escape_literal(snapshot),
        catalog::HANG_UP_IF_SILENT
    )
}

/// Begins a transaction, and returns its snapshot and a name by which others can share that while it lasts.
pub(crate) async fn export_snapshot(sql: &mut Connection) -> Result<(CopySnapshot, String)> {
    // In one message, so that a standby replays as little as can be between the two places.
    let begin = format!(
        "BEGIN; SELECT to_json({0}); COMMIT;
         BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT to_json({0});
         SELECT json_build_array(
             pg_export_snapshot(), {1}, pg_snapshot_xmin(pg_current_snapshot())::text::int8, pg_is_in_recovery()
         )",
        wal::FLUSHED,
        catalog::SNAPSHOT
    );
    let mut tries = 0;
    loop {
        tries += 1;
        let (before, after, (name, snapshot, oldest, is_standby)): (String, String, (_, SourceSnapshot, u64, bool)) =
            sql.ask_each(&begin).await?;
        if !is_standby {
            return Ok((CopySnapshot::OnPrimary(snapshot), name));
        }
        if before == after || oldest == snapshot.next || tries == SNAPSHOTS_MAX {
            let (before, after, oldest, next) = (before.parse()?, after.parse()?, oldest as _, snapshot.next as _);
            return Ok((CopySnapshot::OnStandby { before, after, oldest, next }, name));
        }
        sql.execute("ROLLBACK").await?;
    }
}

impl Copier {
    pub fn start(
        env: &Env,
        source: &Source,
        snapshot: &str,
        targets: Vec<Target>,
        readers_max: usize,
        share_bytes: usize,
    ) -> Copier {
        let (sender, copied) = mpsc::channel(RUNS_QUEUED_MAX);
        let (source, snapshot) = (source.clone(), snapshot.into());
        let work = Work { source, snapshot, share_bytes, pieces: Mutex::default(), copied: sender };
        let (spawner, work) = (env.clone(), Arc::new(work));
        let _task = env.spawn("copy", Priority::Bulk, async move {
            let outcome = copy(&spawner, &work, targets, readers_max).await;
            let _ = work.copied.send(outcome.map(|()| Copied::Done)).await;
            Ok(())
        });
        Copier { copied, _task }
    }

    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<Copied>> {
        let stopped = || Err(Interruption::Reconnect("the copy's readers could not start".into()));
        Poll::Ready(ready!(self.copied.poll_recv(context)).unwrap_or_else(stopped))
    }

    pub async fn next(&mut self) -> Result<Copied> {
        std::future::poll_fn(|context| self.poll_next(context)).await
    }
}

async fn copy(env: &Env, work: &Arc<Work>, targets: Vec<Target>, readers_max: usize) -> Result<()> {
    let (mut reader, mut measured) = (Reader::connect(work).await?, Vec::new());
    let mut owners = reader.owners(&targets).await?;
    for mut target in targets {
        target.owner = owners.remove(&target.schema.oid);
        match reader.measure(&target).await? {
            Ok(pages) => measured.push((pages, Arc::new(target))),
            Err(failure) => work.fail(&target, failure).await,
        }
    }
    // Small tables go first, since they are the likeliest to be truncated meanwhile. A file may shrink after the
    // snapshot, but only by pages that hold nothing for it.
    measured.sort_by_key(|&(pages, _)| pages);
    for (pages, target) in &measured {
        let piece = |first: u64| Piece { target: target.clone(), pages: first..(first + PIECE_PAGES).min(*pages) };
        work.pieces.lock().extend((0..*pages).step_by(PIECE_PAGES as usize).map(piece));
    }
    work.send(Copied::Measured(measured.iter().map(|(pages, _)| pages * reader.page_bytes).sum())).await;
    // So that a table's columns go with its last piece.
    drop(measured);

    let helper = |_| {
        let work = work.clone();
        env.spawn("copy", Priority::Bulk, async move {
            if let Err(interruption) = async { work.read_pieces(Reader::connect(&work).await?).await }.await {
                let _ = work.copied.send(Err(interruption)).await;
            }
            Ok(())
        })
    };
    let readers = readers_max.min(work.pieces.lock().len());
    let helpers: Vec<Task> = (1..readers).map(helper).collect();
    work.read_pieces(reader).await?;
    for mut helper in helpers {
        helper.join().await;
    }
    Ok(())
}

impl Work {
    async fn read_pieces(&self, mut reader: Reader<'_>) -> Result<()> {
        let next_piece = || self.pieces.lock().pop_front();
        while let Some(piece) = next_piece() {
            if !piece.target.has_failed.load(Relaxed)
                && let Err(failure) = reader.read(&piece).await?
            {
                self.fail(&piece.target, failure).await;
            }
            self.send(Copied::Piece((piece.pages.end - piece.pages.start) * reader.page_bytes)).await;
        }
        Ok(())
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
