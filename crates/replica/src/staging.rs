//! Stagers write large transactions' rows from the spools into the store, where they stay invisible
//! until the applier commits them.
//!
//! A version's key holds its position, so chunks are written blindly, by any stager and in any order,
//! even those of one transaction. Only the *mark* is ordered: a transaction counts as staged up to
//! the first chunk that is still being written.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use freshet_env::{Priority, Task};
use freshet_net::peer::Holdings;
use freshet_store::Store;
use freshet_stream::{Due, Feed, FeedScope, Stream};
use freshet_types::{Fault, Lsn, Progress, Record, Xid};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Apply;
use crate::node::Node;

const STAGERS: usize = 4;
/// A job that runs flat out goes as fast as the primary's compactions allow. With the same limit, ours
/// would hold us to that speed at best, and whatever we fell behind would still be there at the commit.
const SLACK: u64 = 2;
/// Once a commit is waiting, slower reports for a while are better than stale ones.
const SLACK_AT_COMMIT: u64 = 3;

pub(crate) struct Staging {
    store: Store,
    feed: Mutex<Feed>,
    chunks: Mutex<ClaimedChunks>,
    /// Changes whenever a mark has moved.
    moved: watch::Sender<()>,
}

impl Staging {
    pub fn start(node: &Arc<Node>, stream: &Stream, store: &Store) -> (Arc<Staging>, Vec<Task>) {
        let scope = match node.options.apply {
            Apply::Eager => FeedScope::All,
            Apply::AtCommit => FeedScope::Committed,
        };
        let mut holdings = Holdings::from(&store.recovery_point());
        holdings.whole = store.overdue_commits().iter().fold(holdings.whole, |whole, it| whole.min(Lsn(it.at.0 - 1)));
        let feed = Mutex::new(Feed::new(stream, holdings, scope));
        let staging =
            Arc::new(Staging { store: store.clone(), feed, chunks: Mutex::default(), moved: Default::default() });
        let stager = |_| {
            let work = staging.clone().stage_all(stream.watch_spools(), node.clone());
            node.env.spawn("stager", Priority::Bulk, stream.clone().supervise(work))
        };
        let tasks = (0..STAGERS).map(stager).collect();
        (staging, tasks)
    }

    pub fn watch(&self) -> watch::Receiver<()> {
        self.moved.subscribe()
    }

    async fn stage_all(self: Arc<Self>, mut spools: watch::Receiver<()>, node: Arc<Node>) -> Result<(), Fault> {
        loop {
            node.env.room.wait().await;
            self.store
                .admit_bulk_with_slack(|| if node.activity.lock().awaited.is_some() { SLACK_AT_COMMIT } else { SLACK })
                .await;
            spools.mark_unchanged();
            let Some(due) = self.claim()? else {
                spools.changed().await.map_err(|_| Fault::Stopping)?;
                continue;
            };
            // Here, so that a simulation too sees chunks overtaken, cut and aborted once claimed.
            tokio::task::yield_now().await;
            self.stage(&due)?;
            let xid = due.spool.xid();
            let mark = self.chunks.lock().finish(xid, due.chunk.progress.through);
            if let Some(progress) = mark {
                self.store.mark_staged(xid, progress)?;
                self.moved.send_replace(());
            }
        }
    }

    fn claim(&self) -> Result<Option<Due>, Fault> {
        let mut feed = self.feed.lock();
        let due =
            feed.next_chunk().map_err(|why| Fault::Inconsistent(format!("the spools cannot fill the store: {why}")))?;
        due.iter().for_each(|due| self.chunks.lock().begin(due.spool.xid(), due.chunk.progress));
        Ok(due)
    }

    fn stage(&self, Due { spool, chunk, held }: &Due) -> Result<(), Fault> {
        // A chunk that has gone meanwhile was cut or aborted, and the record that says so is to come.
        let Some(frame) = spool.read(chunk)? else { return Ok(()) };
        self.store.begin(spool.xid())?;
        for located in frame.records()?.iter().filter(|located| located.start >= *held) {
            match &located.record {
                Record::Changes { xid, run } => self.store.stage(*xid, located.start, &run.unpack()?)?,
                Record::Cut { xid, from, .. } => self.store.cut(*xid, *from..located.end())?,
                _ => unreachable!("a spool takes only runs and cuts"),
            }
        }
        Ok(())
    }
}

/// For each transaction, the chunks that were claimed but are not yet behind its mark.
#[derive(Default)]
struct ClaimedChunks(BTreeMap<Xid, VecDeque<(Progress, bool)>>);

impl ClaimedChunks {
    fn begin(&mut self, xid: Xid, chunk: Progress) {
        let claimed = self.0.entry(xid).or_default();
        assert!(claimed.back().is_none_or(|(last, _)| last.through < chunk.through), "chunks are claimed in order");
        claimed.push_back((chunk, false));
    }

    /// Returns the transaction's new mark, if it has moved.
    fn finish(&mut self, xid: Xid, through: Lsn) -> Option<Progress> {
        let claimed = self.0.get_mut(&xid).expect("a chunk is claimed before it is staged");
        claimed.iter_mut().filter(|(chunk, _)| chunk.through == through).for_each(|(_, is_done)| *is_done = true);
        let mark = std::iter::from_fn(|| claimed.pop_front_if(|(_, is_done)| *is_done)).last();
        if claimed.is_empty() {
            self.0.remove(&xid);
        }
        mark.map(|(chunk, _)| chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mark_waits_for_the_slowest_chunk() {
        let (xid, mut chunks) = (Xid(Lsn(1)), ClaimedChunks::default());
        let chunk = |through| Progress { through: Lsn(through), ..Progress::none(xid) };
        [10, 20, 30].into_iter().for_each(|through| chunks.begin(xid, chunk(through)));
        assert_eq!(chunks.finish(xid, Lsn(20)), None);
        assert_eq!(chunks.finish(xid, Lsn(10)), Some(chunk(20)));
        assert_eq!(chunks.finish(xid, Lsn(30)), Some(chunk(30)));
        assert!(chunks.0.is_empty());
    }
}
