//! The store's front: opening it, writing to it, and moving its snapshot.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_env::Env;
use freshet_types::change::positioned;
use freshet_types::database::IndexSource;
use freshet_types::{DISK_VERSION, DatabaseId, Fault, Lsn, Op, Progress, RecoveryPoint, TableId, WideRows, Xid};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::background::Background;
use crate::damage::Damage;
use crate::engine::{self, Access, Engine, EngineKind, Filters, Setup};
use crate::estimate::add_to_estimate;
use crate::garbage::VersionsSeen;
use crate::indexes::Indexes;
use crate::lasting::LastingSnapshots;
use crate::layout::{self, Origin, Stored};
use crate::metadata::{ENDED_BYTES_MAX, Metadata};
use crate::segments::{self, Layers, Manifest};
use crate::shared::Shared;
use crate::system::{self, DeferredCommit, Flushed, Key, Recovered};
use crate::transactions::TransactionStatus;
use crate::visibility::Visibility;
use crate::writer::VersionWriter;
use crate::{Balances, HorizonPin, Newest, Snapshot};

const ADMISSION_POLL: Duration = Duration::from_millis(2);
/// No entry is retired in the midst of a vacuum. So bulk writers wait for the next, once the transactions that have ended since
/// one began take this part of the store's memory, and enough to have called it.
const UNVACUUMED_SHARE: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// All that the store may use.
    pub memory_bytes: u64,
    pub engine: EngineKind,
    /// The rows that one segment usually holds weigh this much. With zero the store makes none, though it reads any that it has.
    pub segment_bytes: u64,
}

/// Dropping the last clone stops the background tasks, and loses what is not flushed, as a crash
/// would. The directory can be opened again once every [`Snapshot`] and [`Newest`] is gone too.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Inner>);

/// An open store on its way from a primary to a replica in the same directory, or back.
pub struct Handover {
    pub database: DatabaseId,
    /// Within that directory.
    pub dir: PathBuf,
    pub store: Store,
}

pub(crate) struct Inner {
    pub env: Env,
    pub background: Background,
    pub shared: Arc<Shared>,
    applied: watch::Sender<Lsn>,
    /// Held by the first bulk writer in line, so that only one polls the engine.
    pub admission: Semaphore,
    unvacuumed_bytes_max: u64,
}

impl Store {
    /// Replaces whatever is in `dir` with an empty store at `at`. It is durable on return.
    pub fn create(env: &Env, dir: &Path, at: Lsn, options: StoreOptions) -> Result<Store, Fault> {
        env.disk.remove_dir(dir).and_then(|()| env.disk.create_dir(dir)).map_err(Fault::disk(dir))?;
        let (engine, visibility) = open_engine(env, dir, options, true)?;
        let mut batch = Key::Format.set(&DISK_VERSION);
        Key::Mark.put(&mut batch, &Flushed { applied: at, replay_from: at });
        engine.write(batch)?;
        engine.flush()?;
        Store::recover(env, dir, options, engine, visibility)
    }

    /// Opens a store's directory, or a copy of a checkpoint.
    pub fn open(env: &Env, dir: &Path, options: StoreOptions) -> Result<Store, Fault> {
        let (engine, visibility) = open_engine(env, dir, options, false)?;
        Store::recover(env, dir, options, engine, visibility)
    }

    /// Opens a checkpoint that was made while a snapshot at `lsn` was held, and gives that snapshot again.
    /// If the store has not come so far, the snapshot is at its end.
    pub fn open_at(env: &Env, dir: &Path, options: StoreOptions, lsn: Lsn) -> Result<(Store, Snapshot), Fault> {
        let (engine, visibility) = open_engine(env, dir, options, false)?;
        // Nothing is collected until recovery has ended.
        let pin = visibility.readers.pin_past(lsn);
        let store = Store::recover(env, dir, options, engine, visibility)?;
        let snapshot =
            if lsn < store.applied() { Snapshot::pinned(store.0.shared.clone(), pin) } else { store.snapshot() };
        Ok((store, snapshot))
    }

    fn recover(
        env: &Env,
        dir: &Path,
        options: StoreOptions,
        rows: Box<dyn Engine>,
        visibility: Arc<Visibility>,
    ) -> Result<Store, Fault> {
        let Recovered {
            version,
            mark,
            tables_with_moves,
            staged_below,
            history,
            announced,
            wide_rows,
            mut transactions,
            summaries,
            markers,
            left_over,
            lasting,
        } = Recovered::read(rows.cursor(Access::Bulk(&system::span().end)))?;
        // Readers may still be held before those tables' definitions, which no replay will write again.
        visibility.troubles.halted.lock().extend(lasting.values().flatten().map(|name| (name.clone(), mark.applied)));
        let lasting = LastingSnapshots::recover(lasting, |lsn| visibility.readers.pin_past(lsn));
        if version < DISK_VERSION {
            // No crash keeps a later write without this one.
            rows.write(Key::Format.set(&DISK_VERSION))?;
        }
        let names = system::segment_names(&mut *rows.cursor(Access::Bulk(&system::span().end)))?;
        let (sizes, damage) = ((options.memory_bytes, options.segment_bytes), Damage(visibility.damage.clone()));
        let engine = Layers::new(rows, Manifest::open(env, dir, sizes, names, damage)?);
        for transaction in transactions.entries.values() {
            if let TransactionStatus::Committed(at) = transaction.status {
                // A replay does not make a deferred commit again, so no log of marks may claim to have it.
                visibility.marks.logger(at);
                if transaction.writes_catalog {
                    visibility.note_catalog_commit(at);
                }
            }
        }
        // The files may hold later small transactions too, but those are written again before they show.
        visibility.flush_boundary.before_write(staged_below.max(mark.applied));
        visibility.flush_boundary.before_flush();
        wide_rows.into_iter().for_each(|rows| visibility.set_wide_rows(rows));
        transactions.old_readers = visibility.readers.held_before(mark.applied).into();
        visibility.transactions.store(Arc::new(transactions));
        // Before anything is published, so that these are held from the very beginning.
        tables_with_moves.into_iter().for_each(|table| visibility.hold_for_move(table));
        visibility.publish(mark.applied);
        let metadata = Mutex::new(Metadata {
            staged_below,
            history,
            announced,
            summaries,
            markers,
            left_over,
            ..Metadata::default()
        });
        let indexes = Indexes::open(env, dir, options.memory_bytes)?;
        let (splitting, balances, amended) = Default::default();
        let shared = Arc::new(Shared { engine, visibility, metadata, splitting, indexes, balances, lasting, amended });
        shared.note_flushes()?;
        Ok(Store(Arc::new(Inner {
            env: env.clone(),
            background: Background::start(env, shared.clone()),
            shared,
            applied: watch::Sender::new(mark.applied),
            admission: Semaphore::new(1),
            unvacuumed_bytes_max: (options.memory_bytes / UNVACUUMED_SHARE).max(2 * ENDED_BYTES_MAX),
        })))
    }

    /// Writes small transactions, each given as its record's start and its changes. Those that are
    /// published already are skipped: writing one again could bring back a row deleted since.
    pub fn apply(&self, commits: &[(Lsn, Bytes)]) -> Result<(), Fault> {
        let shared = &self.0.shared;
        let pin = shared.visibility.readers.pin();
        let mut writer = VersionWriter::new(shared, commits.iter().map(|(_, changes)| changes.len()).sum());
        let mut markers = BTreeMap::new();
        let end = |(start, changes): &(Lsn, Bytes)| *start + changes.len() as u64 + 1;
        let last = commits.iter().map(end).max().unwrap_or_default();
        let (stamper, logger) = (shared.visibility.zones.stamper(last), shared.visibility.marks.logger(last));
        for commit @ (start, changes) in commits {
            let at = end(commit);
            if at <= pin.lsn {
                continue;
            }
            for change in positioned(*start, changes) {
                let (position, change) = change?;
                if change.table.is_catalog() {
                    shared.visibility.note_catalog_change(at, &change);
                }
                if matches!(change.op, Op::Delete | Op::Decrement) {
                    add_to_estimate(&mut markers, &change, at);
                }
                stamper.stamp_key(change.table, change.key, at);
                logger.log(position, at, &change);
                writer.put(position, Origin::Committed(at), &change)?;
            }
        }
        writer.finish()?;
        if markers.is_empty() { Ok(()) } else { shared.metadata_writer().note_markers(markers) }
    }

    /// Says which indexes to build ahead of the queries that use them. Only the first call counts.
    pub fn set_index_source(&self, source: Arc<dyn IndexSource>) {
        _ = self.0.shared.indexes.source.set(source);
        self.0.shared.indexes.first_use.notify_one();
    }

    /// Does nothing if `xid` is known, or is before [`Store::applied`] and so has been retired.
    pub fn begin(&self, xid: Xid) -> Result<(), Fault> {
        self.0.shared.metadata_writer().begin(xid)
    }

    /// Waits until flushes and compactions have room for more. It comes before each [`Store::stage`].
    pub async fn admit_bulk(&self) {
        self.admit_bulk_with_slack(|| 1).await;
    }

    /// The same, but compactions may be `slack` times as far behind. Memory allows no such slack.
    pub async fn admit_bulk_with_slack(&self, slack: impl Fn() -> u64) {
        let Shared { engine, metadata, .. } = &*self.0.shared;
        let is_behind = || engine.is_behind(slack()) || metadata.lock().unvacuumed_bytes >= self.0.unvacuumed_bytes_max;
        if is_behind() {
            let _first_in_line = self.0.admission.acquire().await;
            while is_behind() {
                tokio::time::sleep(ADMISSION_POLL).await;
            }
        }
    }

    /// Writes changes of a large transaction, the first at position `start`. They are discarded
    /// unless it is open.
    pub fn stage(&self, xid: Xid, start: Lsn, changes: &[u8]) -> Result<(), Fault> {
        let shared = &self.0.shared;
        let mut estimates = BTreeMap::new();
        for change in positioned(start, changes) {
            add_to_estimate(&mut estimates, &change?.1, xid.0);
        }
        // Should the transaction end meanwhile, these keep collection behind this write.
        let _pin = shared.visibility.readers.pin();
        let Some(_hold) = shared.metadata_writer().admit(xid, start + changes.len() as u64, estimates)? else {
            return Ok(());
        };

        let mut writer = VersionWriter::new(shared, changes.len());
        for change in positioned(start, changes) {
            let (position, change) = change?;
            writer.put(position, Origin::Staged(xid), &change)?;
        }
        writer.finish()
    }

    /// Voids an open transaction's changes in `range`, staged yet or not. Cuts may come in any order.
    pub fn cut(&self, xid: Xid, range: Range<Lsn>) -> Result<(), Fault> {
        self.0.shared.metadata_writer().cut(xid, range)
    }

    /// Records that every stage and cut of an open transaction has returned, up to `progress`.
    /// Progress never moves back.
    pub fn mark_staged(&self, xid: Xid, progress: Progress) -> Result<(), Fault> {
        self.0.shared.metadata_writer().mark_staged(xid, progress)
    }

    /// Shows the transaction to snapshots at or after `at`. It must be staged whole.
    pub fn commit(&self, xid: Xid, at: Lsn) -> Result<(), Fault> {
        self.0.shared.metadata_writer().commit(xid, at)
    }

    /// If the transaction is a table's [copy](freshet_types::copy), notes that the log has committed it, and leaves it
    /// open. The caller may publish past it, and [commits](Store::commit) it at any later record, once it is staged.
    pub fn defer_commit(&self, commit: DeferredCommit) -> Result<bool, Fault> {
        let is_copy = self.table_copied_by(commit.xid)?.is_some();
        if is_copy {
            self.0.shared.metadata_writer().defer_commit(commit)?;
        }
        Ok(is_copy)
    }

    /// The table of which an open transaction brings [copied rows](freshet_types::copy), if it does.
    pub fn table_copied_by(&self, xid: Xid) -> Result<Option<TableId>, Fault> {
        Ok(self.snapshot().copies()?.transactions.get(&xid).copied())
    }

    /// The deferred commits that have been passed, and are still to be made. While there is one, the store can go on
    /// only from the stream that it has, which holds that transaction's spool.
    pub fn overdue_commits(&self) -> Vec<DeferredCommit> {
        let (applied, deferred) = (self.applied(), self.0.shared.metadata_writer().deferred_commits());
        let overdue =
            deferred.into_iter().filter(|(commit, status)| *status == TransactionStatus::Open && commit.at <= applied);
        overdue.map(|(commit, _)| commit).collect()
    }

    /// Whether the transaction outlives its commit record here.
    pub fn is_deferred(&self, xid: Xid) -> bool {
        self.0.shared.metadata_writer().deferred_commits().iter().any(|(commit, _)| commit.xid == xid)
    }

    /// After a crash, the store would need every transaction that the log commits after this.
    pub fn needs_commits_after(&self) -> Lsn {
        let (flushed, deferred) = (self.flushed().applied, self.0.shared.metadata_writer().deferred_commits());
        let unfinished = deferred.iter().filter(|(_, status)| !status.has_ended_by(flushed));
        unfinished.fold(flushed, |after, (commit, _)| after.min(Lsn(commit.at.0 - 1)))
    }

    pub fn abort(&self, xid: Xid, at: Lsn) -> Result<(), Fault> {
        self.0.shared.metadata_writer().abort(xid, at)
    }

    /// Moves the snapshot: every commit through `applied` is whole in the store. There is one caller,
    /// and `replay_from` is its own restart position, which [`Store::flushed`] hands back. A position that is
    /// behind the snapshot, as during a replay, is ignored.
    pub fn publish(&self, applied: Lsn, replay_from: Lsn) -> Result<(), Fault> {
        if applied < self.applied() {
            return Ok(());
        }
        self.0.shared.lasting.sweep(&self.0.shared.engine, || self.0.shared.visibility.flushed().applied, applied)?;
        self.0.shared.engine.write(Key::Mark.set(&Flushed { applied, replay_from }))?;
        self.0.shared.visibility.publish(applied);
        self.0.applied.send_replace(applied);
        Ok(())
    }

    pub fn applied(&self) -> Lsn {
        self.0.shared.visibility.readers.applied()
    }

    pub fn watch_applied(&self) -> watch::Receiver<Lsn> {
        self.0.applied.subscribe()
    }

    /// As of now, flushed or not.
    pub fn recovery_point(&self) -> RecoveryPoint {
        self.0.shared.metadata_writer().recovery_point()
    }

    /// `None` if the transaction has not begun, or has been retired.
    pub fn staged(&self, xid: Xid) -> Option<Progress> {
        self.0.shared.metadata_writer().staged(xid)
    }

    /// At [`Store::applied`].
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::new(self.0.shared.clone())
    }

    /// The next key with any version, visible or not.
    pub fn key_after(&self, table: TableId, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let mut cursor = self.0.shared.engine.cursor(Access::Until(&layout::table_span(table).end));
        cursor.seek(layout::Target::new(table, key, Lsn::MAX).bytes());
        while let Some(version) = cursor.entry()?.map(Stored::decode).transpose()? {
            if version.key() != key {
                return Ok(Some(version.key().to_vec()));
            }
            cursor.step();
        }
        Ok(None)
    }

    /// `None` if no row has ever been wide.
    pub fn wide_rows(&self) -> Option<Arc<WideRows>> {
        self.0.shared.visibility.wide_rows()
    }

    /// How many rows each table should have. They are empty until they have been [loaded](Snapshot::load_balances).
    pub fn balances(&self) -> &Balances {
        &self.0.shared.balances
    }

    pub fn horizon_pin(&self) -> HorizonPin {
        HorizonPin::new(self.0.shared.clone(), self.watch_applied())
    }

    pub fn newest(&self, table: TableId) -> Newest {
        Newest::new(self.0.shared.clone(), table)
    }
}

fn open_engine(
    env: &Env,
    dir: &Path,
    options: StoreOptions,
    create: bool,
) -> Result<(Box<dyn Engine>, Arc<Visibility>), Fault> {
    // RocksDB would make a missing directory, which would then look like a store.
    env.disk.list(dir).map_err(Fault::needed(dir))?;
    let visibility = Arc::new(Visibility::default());
    let filters: Filters = {
        let visibility = visibility.clone();
        Arc::new(move || visibility.collector(VersionsSeen::Subset).into_filter())
    };
    let (flush_boundary, damage) = (visibility.flush_boundary.clone(), visibility.damage.clone());
    let setup = Setup {
        kind: options.engine,
        dir,
        create,
        memory_bytes: options.memory_bytes - segments::reserved_bytes(options.memory_bytes, options.segment_bytes),
        filters,
        flush_boundary,
        damage,
    };
    Ok((engine::open(env, setup)?, visibility))
}
