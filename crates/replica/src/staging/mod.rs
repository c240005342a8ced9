//! Stagers write large transactions' rows from the spools into the store, where they stay invisible
//! until the applier commits them.
//!
//! The spool is the sort buffer: chunks wait there until the [backlog](backlog) has enough of one transaction, and a
//! stager then has the store *seal* that batch into segments.
//!
//! Every version holds its position, so batches are written blindly, by any stager and in any order,
//! even those of one transaction. Only the *mark* is ordered: a transaction counts as staged up to
//! the first batch that is still being written.

mod backlog;
mod weight;

use std::mem::take;
use std::sync::Arc;

use bytes::Bytes;
use freshet_env::{Priority, Task};
use freshet_net::peer::{Broken, Holdings};
use freshet_store::Store;
use freshet_stream::{Due, Feed, FeedScope, Stream};
use freshet_types::{Fault, Lsn, Progress, Record, Xid};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep_until};

use self::backlog::{Backlog, Batch, Spooled};
use self::weight::{Weight, Weights};
use crate::Apply;
use crate::node::Node;

const STAGERS: u64 = 4;
/// A job that runs flat out goes as fast as the primary's compactions allow. With the same limit, ours
/// would hold us to that speed at best, and whatever we fell behind would still be there at the commit.
const SLACK: u64 = 2;
/// Once a commit is waiting, slower reports for a while are better than stale ones.
const SLACK_AT_COMMIT: u64 = 3;
/// A chunk is in memory several times over while it is staged. One that is larger than this part of the budget,
const WIDE_SHARE: u64 = 64;
/// and than any that ordinary rows make, is staged by itself, and only one at a time.
const WIDE_BYTES_MIN: u64 = 2_000_000;

pub(crate) struct Staging {
    node: Arc<Node>,
    store: Store,
    feed: Mutex<Feed>,
    backlog: Mutex<Backlog<Due>>,
    weights: Mutex<Weights>,
    wide_turn: Semaphore,
    /// Changes whenever a batch is finished, and so a mark may have moved.
    finished: watch::Sender<()>,
}

impl Staging {
    pub fn start(node: &Arc<Node>, stream: &Stream, store: &Store) -> (Arc<Staging>, Vec<Task>) {
        let scope = match node.options.apply {
            Apply::Eager => FeedScope::All,
            Apply::AtCommit => FeedScope::Committed,
        };
        let mut holdings = Holdings::from(&store.recovery_point());
        holdings.whole = store.overdue_commits().iter().fold(holdings.whole, |whole, it| whole.min(Lsn(it.at.0 - 1)));
        let (stagers, copy_stagers) = (STAGERS + node.options.further_workers(), node.options.copy_stagers());
        let staging = Arc::new(Staging {
            node: node.clone(),
            store: store.clone(),
            feed: Mutex::new(Feed::new(stream, holdings, scope)),
            backlog: Mutex::new(Backlog::new(node.options.batch_bytes(), stagers, copy_stagers)),
            weights: Mutex::default(),
            wide_turn: Semaphore::new(1),
            finished: Default::default(),
        });
        let stager = |_| {
            let work = staging.clone().stage_all(stream.watch_spools());
            node.env.spawn("stager", Priority::Staging, stream.clone().supervise(work))
        };
        let tasks = (0..stagers + copy_stagers).map(stager).collect();
        (staging, tasks)
    }

    pub fn watch(&self) -> watch::Receiver<()> {
        self.finished.subscribe()
    }

    async fn stage_all(self: Arc<Self>, mut spools: watch::Receiver<()>) -> Result<(), Fault> {
        let mut finished = self.watch();
        loop {
            self.admit().await;
            spools.mark_unchanged();
            finished.mark_unchanged();
            let Some(batch) = self.claim()? else {
                let due_at = self.backlog.lock().due_at();
                tokio::select! {
                    biased;
                    changed = spools.changed() => changed.map_err(|_| Fault::Stopping)?,
                    _ = finished.changed() => {}
                    () = sleep_until(due_at.unwrap_or_else(Instant::now)), if due_at.is_some() => {}
                }
                continue;
            };
            // Here, so that a simulation too sees chunks overtaken, cut and aborted once claimed.
            tokio::task::yield_now().await;
            self.stage(&batch).await?;
            let mark = self.backlog.lock().finish(&batch);
            if let Some(progress) = mark {
                self.store.mark_staged(batch.xid, progress)?;
            }
            self.finished.send_replace(());
        }
    }

    async fn admit(&self) {
        self.node.env.room.wait().await;
        let slack = || if self.node.activity.lock().awaited.is_some() { SLACK_AT_COMMIT } else { SLACK };
        self.store.admit_bulk_with_slack(slack).await;
    }

    fn claim(&self) -> Result<Option<Batch<Due>>, Fault> {
        let (mut feed, mut backlog, now) = (self.feed.lock(), self.backlog.lock(), Instant::now());
        // While the stagers were held back, what they had staged may have been applied, and its spool dropped.
        feed.advance(self.store.needs_commits_after());
        let unfillable = |why| match why {
            Broken::Local(fault) => fault,
            why => Fault::Inconsistent(format!("the spools cannot fill the store: {why}")),
        };
        while !backlog.is_full()
            && let Some(due) = feed.next_chunk().map_err(unfillable)?
        {
            let xid = due.spool.xid();
            let bytes = self.weights.lock().guess(xid, due.chunk.change_bytes);
            backlog.add(xid, due, bytes, now);
        }
        Ok(backlog.claim(now))
    }

    /// Cuts go first, so that the store need not write what they void. A batch that turns out to be too heavy is sealed
    /// in parts.
    async fn stage(&self, &Batch { xid, ref chunks, .. }: &Batch<Due>) -> Result<(), Fault> {
        let weight_max = self.node.options.batch_bytes() * 5 / 4;
        let (mut runs, mut weight) = (Vec::<(Lsn, Bytes)>::new(), Weight::default());
        for due in chunks {
            let is_wide = due.chunk.change_bytes > (self.node.options.memory_bytes / WIDE_SHARE).max(WIDE_BYTES_MIN);
            if !runs.is_empty() && (is_wide || weight.ordinary_bytes() >= weight_max) {
                self.seal(xid, take(&mut runs), take(&mut weight))?;
                self.admit().await;
            }
            match is_wide {
                true => self.stage_wide(due).await?,
                false => self.unpack(due, &mut runs, &mut weight)?,
            }
        }
        self.seal(xid, runs, weight)
    }

    async fn stage_wide(&self, due: &Due) -> Result<(), Fault> {
        let _turn = self.wide_turn.acquire().await;
        self.admit().await;
        let (mut runs, mut weight) = (Vec::new(), Weight::default());
        self.unpack(due, &mut runs, &mut weight)?;
        self.seal(due.spool.xid(), runs, weight)
    }

    fn unpack(
        &self,
        Due { spool, chunk, held }: &Due,
        runs: &mut Vec<(Lsn, Bytes)>,
        weight: &mut Weight,
    ) -> Result<(), Fault> {
        // A chunk that has gone meanwhile was cut or aborted, and the record that says so is to come.
        let Some(frame) = (if spool.has_cut(chunk) { None } else { spool.read(chunk)? }) else { return Ok(()) };
        self.store.begin(spool.xid())?;
        for located in frame.records()?.iter().filter(|located| located.start >= *held) {
            match &located.record {
                Record::Changes { run, .. } => {
                    let changes = run.unpack()?;
                    weight.add(&changes)?;
                    runs.push((located.start, changes.into()));
                }
                Record::Cut { from, .. } => self.store.cut(spool.xid(), *from..located.end())?,
                Record::Bookmark { .. } => {}
                _ => unreachable!("a spool takes only runs, cuts and bookmarks"),
            }
        }
        Ok(())
    }

    fn seal(&self, xid: Xid, runs: Vec<(Lsn, Bytes)>, weight: Weight) -> Result<(), Fault> {
        self.weights.lock().learn(xid, weight, |xid| self.store.staged(xid).is_some());
        self.store.seal(xid, &runs)
    }
}

impl Spooled for Due {
    fn progress(&self) -> Progress {
        self.chunk.progress
    }

    fn commit(&self) -> Option<(Lsn, Progress)> {
        self.spool.commit()
    }

    fn is_copy(&self) -> bool {
        self.spool.is_copy()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use freshet_env::sim::World;
    use freshet_store::EngineKind;
    use freshet_stream::RestartPositions;
    use freshet_types::{Change, DatabaseId, FrameBuilder, Located, Op, RecoveryPoint, Run, TableId};

    use super::*;
    use crate::ReplicaOptions;

    /// A job was staged while it was open. Then the stagers are held back, as by a long vacuum, and it commits.
    #[test]
    fn stagers_that_were_held_back_do_not_miss_the_spool_of_a_job_that_has_been_applied() {
        World::run(1, async |world| {
            let (env, defaults) = (world.machine("replica").env(), ReplicaOptions::new("/data".into(), vec![]));
            let options = ReplicaOptions {
                retain_bytes: Some(0),
                seal_bytes: Some(0),
                engine: EngineKind::Simulated,
                ..defaults
            };
            let (node, point) = (Arc::new(Node::new(&env, options, String::new())), RecoveryPoint::at(Lsn(1000)));
            let stream = node.directory.create_stream(DatabaseId(1), &point).unwrap();
            let store = node.directory.create_store(&node.directory.next_store(DatabaseId(1)), &point).unwrap();
            let (staging, stagers) = Staging::start(&node, &stream, &store);

            let (mut log, mut changes) = (FrameBuilder::new(point.applied), Vec::new());
            let xid = Xid(log.append(&Record::Begin));
            Change { op: Op::Insert, table: TableId(9), key: b"key", row: b"row" }.encode(&mut changes);
            let run = Located { start: log.end(), record: Record::Changes { xid, run: Run::pack(&changes).unwrap() } };
            let (spool, mut finished) = (stream.spool(xid).unwrap(), staging.watch());
            stream.append_records(&spool, &[run]).unwrap();
            finished.changed().await.unwrap();
            for stager in stagers {
                stager.stop().await;
            }

            let last = spool.progress();
            log.place(&Located { start: last.through, record: Record::StreamCommit { xid, last, source: None } });
            let at = log.end();
            stream.append_commits(&[log.finish()]).unwrap();
            store.announce(at).and_then(|()| store.commit(xid, at)).and_then(|()| store.publish(at, at)).unwrap();
            store.flush().unwrap();
            tokio::time::sleep(Duration::from_secs(100)).await;
            let needed = store.needs_commits_after();
            stream.checkpoint(RestartPositions { needed, resume: needed }).unwrap();
            assert_eq!(stream.oldest_served(), at);

            assert!(staging.claim().unwrap().is_none());
        });
    }
}
