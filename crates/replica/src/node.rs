//! What a replica's tasks share, and how much it lets its lanes bring in.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use freshet_env::Env;
use freshet_net::peer::RouteId;
use freshet_net::status::CopyProgress;
use freshet_store::{Snapshot, Store};
use freshet_stream::lanes::Consumer;
use freshet_stream::{LatestVouch, RETAIN_BYTES_MIN, Stream, Trouble};
use freshet_types::{DatabaseId, Lsn, Timestamp, Tip, Xid};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::ReplicaOptions;
use crate::backlog_limit::BacklogLimit;
use crate::collations::CollationProblems;
use crate::directory::DataDirectory;
use crate::halted_tables::{LastRead, TableFinder};
use crate::kept_copies::KeptCopies;
use crate::passing::Passing;
use crate::shared_question::SharedQuestion;
use crate::slow_commits::SlowCommits;
use crate::source_history::SourceHistory;
use crate::staleness::Staleness;

/// However small `--retain` is, this much may wait to be applied, unless the whole node is smaller still.
const BACKLOG_BYTES_MIN: u64 = 64 << 20;
/// What arrives during a base backup may take this many times its usual memory, which makes half of the node's.
const COPY_MEMORY_FACTOR: u64 = 4;

pub(crate) struct Node {
    pub env: Env,
    pub options: ReplicaOptions,
    /// Its own peer address, which it tells its upstreams.
    address: String,
    pub directory: DataDirectory,
    pub kept_copies: KeptCopies,
    pub route_id: RouteId,
    /// The replicas through which it gets the stream, itself first.
    pub route: Mutex<Vec<RouteId>>,
    /// An upstream has sent a progress report. A primary never does, though it gives base backups and positions.
    pub has_upstream: watch::Sender<bool>,
    /// Outlives a new base backup, so that a replica never changes database by itself.
    pub database: Mutex<Option<DatabaseId>>,
    /// The tip of the store on disk, while that is closed and waits to be replaced by a newer.
    pub outdated: Mutex<Option<Tip>>,
    /// The disk has just been full, or has been since the store last answered or was found outdated.
    pub has_met_full_disk: AtomicBool,
    /// [`Parts::last_reads`] has grown.
    pub has_last_read: Notify,
    pub table_finder: TableFinder,
    pub source_history: SourceHistory,
    /// How often [`Node::raise_doubt`] has been called. It changes only while `parts` is locked for writing.
    pub doubts: watch::Sender<u64>,
    /// The latest that covered all that the replica held.
    pub vouch: LatestVouch,
    pub parts: RwLock<Parts>,
    pub activity: Mutex<Activity>,
    pub collation_problems: CollationProblems,
    /// Of the commit log.
    pub unapplied_bytes: AtomicU64,
    commit_limit: BacklogLimit,
    spool_limit: BacklogLimit,
    commit_memory_limit: BacklogLimit,
    spool_memory_limit: BacklogLimit,
    /// These count what a lane has put aside too.
    commit_aside_limit: BacklogLimit,
    spool_aside_limit: BacklogLimit,
    /// When the snapshot last moved. The primary's heartbeats keep it moving.
    pub moved_at: Mutex<Instant>,
    pub slow_commits: Mutex<SlowCommits>,
    pub staleness: Staleness,
    pub asker: freshet_net::peer::PositionAsker,
    /// From which position the log is of the source's present history.
    pub history_question: SharedQuestion,
    /// From which position the log has every commit that the source shows.
    pub currency_question: SharedQuestion,
    /// The last wait needed the second answer too, so the next asks both questions at once.
    pub are_waits_at_the_end: AtomicBool,
    pub trouble: Trouble,
    pub stopping: CancellationToken,
}

#[derive(Clone, Default)]
pub(crate) struct Parts {
    pub stream: Option<Stream>,
    /// Missing while a base backup is being copied.
    pub store: Option<Store>,
    /// What readers see of the store has reached a position that the primary gave since it was opened.
    pub is_ready: bool,
    /// What [answers](crate::stopgap) until then, if anything does.
    pub stopgap: Option<Store>,
    /// What the stopgap shows, while that is an outdated store and the new one had nothing to show at first.
    pub outdated_view: Option<Snapshot>,
    /// Of the store, or of the stopgap while there is no store.
    pub passing: Option<Passing>,
    /// Of the store. None is on disk yet.
    pub last_reads: Vec<LastRead>,
    /// A position of the store's by which the copy of all tables had ended. Its rows may come later.
    pub copied_by: Arc<OnceLock<Lsn>>,
}

impl Parts {
    /// Its snapshots would keep its room.
    pub fn end_stopgap(&mut self) {
        (self.stopgap, self.outdated_view) = (None, None);
        self.passing.take_if(|_| self.store.is_none());
    }

    /// The store may be the one that it has already.
    pub fn open(&mut self, store: &Store) {
        self.passing = self.passing.take().or_else(|| Passing::of(store));
        self.store = Some(store.clone());
    }

    pub fn answering(&self) -> Option<&Store> {
        self.store.as_ref().filter(|_| self.is_ready).or(self.stopgap.as_ref())
    }

    /// What a reader sees, if the replica is answering.
    pub fn shown(&self) -> Option<Snapshot> {
        self.outdated_view.clone().or_else(|| self.newest_shown())
    }

    /// From now on the store answers, and an outdated one goes.
    pub fn note_ready(&mut self) {
        self.is_ready = true;
        self.end_stopgap();
    }

    /// What a reader would see of the newest store.
    pub fn newest_shown(&self) -> Option<Snapshot> {
        let store = self.store.as_ref().or(self.stopgap.as_ref())?;
        self.passing.as_ref().map_or_else(|| Some(store.snapshot()), |it| it.shown.clone())
    }
}

/// Mostly for `status`.
#[derive(Clone, Default)]
pub(crate) struct Activity {
    pub upstream: Option<String>,
    pub base_backup: Option<CopyProgress>,
    pub base_backups: u64,
    pub refills: u64,
    /// The last that was applied.
    pub heartbeat: Option<Timestamp>,
    /// The time of the source's last commit that was applied, by the source's clock.
    pub source_commit: Option<Timestamp>,
    /// The commit that the applier is waiting at, and where its spool ends.
    pub awaited: Option<(Xid, Lsn)>,
}

impl Node {
    /// The upstream that is being followed, or else the first.
    pub fn followed_upstream(&self) -> String {
        self.activity.lock().upstream.clone().unwrap_or_else(|| self.options.upstreams[0].clone())
    }

    pub fn new(env: &Env, options: ReplicaOptions, address: String) -> Node {
        let route_id = RouteId(env.random.next_u64());
        Node {
            env: env.clone(),
            address,
            outdated: Mutex::default(),
            directory: DataDirectory::new(env, &options),
            kept_copies: KeptCopies::new(env, &options),
            route_id,
            route: Mutex::new(vec![route_id]),
            has_upstream: watch::Sender::new(false),
            options,
            database: Mutex::default(),
            has_met_full_disk: AtomicBool::new(false),
            has_last_read: Notify::new(),
            table_finder: TableFinder::default(),
            source_history: SourceHistory::default(),
            doubts: watch::Sender::default(),
            vouch: LatestVouch::default(),
            parts: RwLock::default(),
            activity: Mutex::default(),
            collation_problems: CollationProblems::default(),
            unapplied_bytes: AtomicU64::new(0),
            commit_limit: BacklogLimit::default(),
            spool_limit: BacklogLimit::default(),
            commit_memory_limit: BacklogLimit::default(),
            spool_memory_limit: BacklogLimit::default(),
            commit_aside_limit: BacklogLimit::default(),
            spool_aside_limit: BacklogLimit::default(),
            moved_at: Mutex::new(Instant::now()),
            slow_commits: Mutex::default(),
            staleness: Staleness::default(),
            asker: Default::default(),
            history_question: SharedQuestion::default(),
            currency_question: SharedQuestion::default(),
            are_waits_at_the_end: AtomicBool::new(false),
            trouble: Trouble::default(),
            stopping: CancellationToken::new(),
        }
    }

    /// For a sign that what readers see may be lost. The replica must become ready again, and no snapshot that
    /// was taken before is read any more.
    pub fn raise_doubt(&self) {
        let mut parts = self.parts.write();
        parts.is_ready = false;
        parts.end_stopgap();
        self.doubts.send_modify(|count| *count += 1);
    }

    /// About what lies beyond the store.
    fn ask_stream<T>(&self, question: impl FnOnce(&Stream, Lsn) -> T) -> Option<T> {
        let parts = self.parts.read();
        let applied = parts.store.as_ref().map_or(Lsn::ZERO, Store::applied);
        parts.stream.as_ref().map(|stream| question(stream, applied))
    }

    fn admits(&self, limit: &BacklogLimit, backlog_bytes: u64) -> bool {
        let copy = self.activity.lock().base_backup;
        // The rest of the copy must still fit, and the backlog once more, in the store.
        let needed_bytes = copy.map(|copy| copy.total_bytes.saturating_sub(copy.copied_bytes) + backlog_bytes);
        let retain_bytes = self.options.retain_bytes.unwrap_or(RETAIN_BYTES_MIN);
        let bytes_max = retain_bytes.max(BACKLOG_BYTES_MIN.min(self.options.memory_bytes));
        let Some(needed_bytes) = needed_bytes else { return limit.admits(backlog_bytes, bytes_max) };
        limit.excuse(backlog_bytes);
        backlog_bytes < bytes_max || self.env.room.check_fits(needed_bytes).is_ok()
    }

    fn has_memory(&self, limit: &BacklogLimit, taken: impl FnOnce(&Stream, Lsn) -> u64) -> bool {
        let figures = self.ask_stream(|stream, applied| (taken(stream, applied), stream.backlog_memory_max()));
        let Some((bytes, bytes_max)) = figures else { return true };
        if self.activity.lock().base_backup.is_some() {
            limit.excuse(bytes);
        }
        limit.admits(bytes, bytes_max) && bytes < COPY_MEMORY_FACTOR * bytes_max
    }

    /// A lane begins to put frames aside only during a base backup, and goes on until it has caught up with them.
    fn may_put_aside(&self, limit: &BacklogLimit, aside_bytes: u64, backlog_bytes: impl FnOnce() -> u64) -> bool {
        let is_due = aside_bytes > 0 || self.activity.lock().base_backup.is_some();
        is_due && self.admits(limit, aside_bytes + backlog_bytes()) && self.env.room.check().is_ok()
    }
}

impl Consumer for Node {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn on_commits(&self, bytes: u64) {
        self.unapplied_bytes.fetch_add(bytes, Relaxed);
        self.trouble.clear();
    }

    fn has_room_for_commits(&self) -> bool {
        let has_memory = self.has_memory(&self.commit_memory_limit, Stream::commits_memory);
        self.admits(&self.commit_limit, self.unapplied_bytes.load(Relaxed)) && has_memory
    }

    fn has_room_for_chunks(&self) -> bool {
        let has_memory = self.has_memory(&self.spool_memory_limit, Stream::chunks_memory);
        self.admits(&self.spool_limit, self.ask_stream(Stream::spooled_backlog).unwrap_or(0)) && has_memory
    }

    fn may_put_commits_aside(&self, bytes: u64) -> bool {
        self.may_put_aside(&self.commit_aside_limit, bytes, || self.unapplied_bytes.load(Relaxed))
    }

    fn may_put_chunks_aside(&self, bytes: u64) -> bool {
        self.may_put_aside(&self.spool_aside_limit, bytes, || self.ask_stream(Stream::spooled_backlog).unwrap_or(0))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshet_env::sim::World;
    use freshet_net::peer;
    use freshet_store::EngineKind;
    use freshet_stream::RestartPositions;
    use freshet_stream::lanes::Follower;
    use freshet_types::{Change, FrameBuilder, Located, Op, Progress, Record, RecoveryPoint, Run, TableId};
    use tokio::time::sleep;

    use super::*;

    /// An eighth of this memory lists about 8,000. What the replica does not take in, its upstream gives up.
    #[test]
    fn during_a_base_backup_the_lanes_take_in_more_large_transactions_but_not_any_number() {
        World::run(1, async |world| {
            let options = ReplicaOptions { memory_bytes: 64_000_000, ..ReplicaOptions::new("/data".into(), vec![]) };
            let node = Node::new(&world.machine("replica").env(), options, String::new());
            let stream = node.directory.create_stream(DatabaseId(1), &RecoveryPoint::at(Lsn(1000))).unwrap();
            node.parts.write().stream = Some(stream.clone());
            let room_after = |commits, is_copying: bool| {
                let mut log = FrameBuilder::new(stream.received());
                for _ in 0..commits {
                    let xid = Xid(log.append(&Record::Begin));
                    log.append(&Record::StreamCommit { xid, last: Progress::none(xid), source: None });
                }
                stream.append_commits(&[log.finish()]).unwrap();
                node.activity.lock().base_backup =
                    is_copying.then_some(CopyProgress { copied_bytes: 0, total_bytes: 1 });
                [node.has_room_for_commits(), node.has_room_for_chunks()]
            };
            assert_eq!(room_after(9000, false), [false; 2]);
            assert_eq!(room_after(9000, true), [true; 2]);
            assert_eq!(room_after(1000, false), [true; 2], "the limit counts from where the copy has ended");
            assert_eq!(room_after(8000, false), [false; 2]);
            assert_eq!(room_after(5000, true), [false; 2]);
        });
    }

    /// A thousand large transactions, of which two have a chunk. Returns those, and how far they go.
    fn commit_a_thousand(stream: &Stream) -> Vec<(Xid, Progress)> {
        let mut written = Vec::new();
        for _ in 0..2 {
            let mut log = FrameBuilder::new(stream.received());
            for _ in 1..500 {
                let xid = Xid(log.append(&Record::Begin));
                log.append(&Record::StreamCommit { xid, last: Progress::none(xid), source: None });
            }
            let xid = Xid(log.append(&Record::Begin));
            let (row, mut changes) =
                (Vec::from_iter((0..20_000).flat_map(|it| (xid.0.0 * it).to_le_bytes())), Vec::new());
            Change { op: Op::Insert, table: TableId(9), key: b"key", row: &row }.encode(&mut changes);
            let run = Run::pack(&changes).unwrap();
            let spool = stream.spool(xid).unwrap();
            stream
                .append_records(&spool, &[Located { start: log.end(), record: Record::Changes { xid, run } }])
                .unwrap();
            let last = spool.progress();
            log.place(&Located { start: last.through, record: Record::StreamCommit { xid, last, source: None } });
            stream.append_commits(&[log.finish()]).unwrap();
            written.push((xid, last));
        }
        stream.release();
        written
    }

    /// Half of this memory lists about 32,000, and the upstream keeps 8,000 for a follower.
    #[test]
    fn a_base_backup_outlasts_more_large_transactions_than_can_be_listed() {
        World::run(1, async |world| {
            let point = RecoveryPoint::at(Lsn(1000));
            let start = |host| {
                let defaults = ReplicaOptions::new("/data".into(), vec![]);
                let options = ReplicaOptions { memory_bytes: 64_000_000, engine: EngineKind::Simulated, ..defaults };
                let node = Arc::new(Node::new(&world.machine(host).env(), options, String::new()));
                let stream = node.directory.create_stream(DatabaseId(1), &point).unwrap();
                (*node.database.lock(), node.parts.write().stream) = (Some(DatabaseId(1)), Some(stream.clone()));
                (node, stream)
            };
            let ((upstream, theirs), (node, ours)) = (start("upstream"), start("replica"));
            let _server =
                peer::serve(&upstream.env, upstream.env.network.listen("upstream:1").unwrap(), upstream.clone());
            let write = async || {
                let (written, end) = (commit_a_thousand(&theirs), theirs.received());
                theirs.checkpoint(RestartPositions { needed: end, resume: end }).unwrap();
                sleep(Duration::from_secs(1)).await;
                assert!(ours.commits_memory(Lsn::ZERO) < 34_000_000 || node.activity.lock().base_backup.is_none());
                written
            };
            let story = async {
                let mut written = Vec::new();
                node.activity.lock().base_backup = Some(CopyProgress { copied_bytes: 0, total_bytes: 1 });
                for _ in 0..45 {
                    written.extend(write().await);
                }
                let store = node.directory.create_store(&node.directory.next_store(DatabaseId(1)), &point).unwrap();
                (node.parts.write().store, node.activity.lock().base_backup) = (Some(store.clone()), None);
                // The store is slow to begin, and more comes meanwhile.
                for _ in 0..10 {
                    written.extend(write().await);
                }
                for _ in 0..20 {
                    let whole = ours.holdings().whole;
                    store.publish(whole, whole).unwrap();
                    sleep(Duration::from_secs(1)).await;
                }
                assert_eq!(store.applied(), theirs.received());
                assert!(written.iter().all(|&(xid, last)| ours.spool(xid).unwrap().progress() == last));
            };
            let follower = Follower::new(&ours, node.clone());
            tokio::select! {
                () = story => {}
                Err(broken) = follower.commits("upstream:1") => panic!("{broken}"),
                Err(broken) = follower.spools("upstream:1") => panic!("{broken}"),
            }
        });
    }
}
