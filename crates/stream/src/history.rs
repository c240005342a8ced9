//! Keeps a stream on one [`History`], and notices when the primary has left it.
//!
//! A follower presents its [`Tip`] with each request, and is refused by an upstream whose log differs. That alone does
//! not say which of the two is wrong, so the follower only tries another. But a stream that has stopped growing also
//! presents its tip to the primary, whose answer a quorum confirms. If that differs too, the stream holds commits that
//! the database has lost. It then serves nobody, and nothing of it is deleted: it may be the last copy of them.

use std::convert::Infallible;
use std::time::Duration;

use freshet_net::peer::Broken;
use freshet_types::{Comparison, History, Lsn, Tip};
use tokio::sync::watch;
use tokio::time::sleep;
use tracing::{error, info};

use crate::Stream;
use crate::stream::NodeHistory;

/// Twenty of the primary's heartbeats.
const STALLED_AFTER: Duration = Duration::from_secs(1);

impl Stream {
    /// The furthest that this node holds anything of the commit log.
    pub fn tip(&self) -> Tip {
        let (received, node) = (self.received(), self.0.history.lock());
        node.history.tip(received.max(node.store_end))
    }

    pub fn history_through(&self, lsn: Lsn) -> History {
        self.0.history.lock().history.through(lsn)
    }

    pub fn tip_at(&self, lsn: Lsn) -> Tip {
        self.0.history.lock().history.tip(lsn)
    }

    pub fn compare(&self, theirs: Tip) -> Comparison {
        let end = self.tip().lsn;
        self.0.history.lock().history.compare(end, theirs)
    }

    /// After a power cut a replica's store may be ahead of its stream, which must then be filled from the same log.
    pub fn note_store(&self, history: History, end: Lsn) {
        if end > self.received() {
            *self.0.history.lock() = NodeHistory { history, store_end: end };
        }
    }

    /// While the primary is known to be on another history, what a person should be told.
    pub fn watch_fork(&self) -> watch::Receiver<Option<String>> {
        self.0.fork.subscribe()
    }

    /// Keeps [`Stream::watch_fork`] true. `ask_position` puts a tip to the primary.
    pub async fn detect_forks<A>(&self, ask_position: impl Fn(Tip) -> A) -> Infallible
    where
        A: Future<Output = Result<Tip, Broken>>,
    {
        loop {
            let before = self.received();
            sleep(STALLED_AFTER).await;
            let was_forked = self.0.fork.borrow().is_some();
            if self.received() > before && !was_forked {
                continue;
            }
            let tip = self.tip();
            match ask_position(tip).await {
                Err(Broken::Forked) if !was_forked => {
                    let advice = format!(
                        "this node is on another history: it holds the log through {}, and the primary has gone on \
                         without some of that; start the primary on its latest data directory, or empty this \
                         node's to give those commits up",
                        tip.lsn
                    );
                    error!("stopping, and keeping all data: {advice}");
                    self.0.fork.send_replace(Some(advice));
                }
                Ok(_) if was_forked => {
                    info!("the primary is on this node's history again");
                    self.0.fork.send_replace(None);
                }
                _ => {}
            }
        }
    }

    /// Returns once the stream must not be served any more.
    pub(crate) async fn forked(&self) -> Broken {
        let _ = self.watch_fork().wait_for(Option::is_some).await;
        Broken::Peer("it has stopped, because the primary is on another history".into())
    }
}
