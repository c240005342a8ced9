//! How a node learns of the others, with no list of them anywhere.
//!
//! Each second a follower calls its upstream with its own status report and those of the nodes below it, and gets
//! the upstream's in return. So the root knows everyone. Its list comes down only when someone looks: the
//! question goes up the tree, each hop waiting less than the last, so that a dead node or a loop costs only
//! the part of the answer that lies beyond it.
//!
//! The voters are the root together. Each calls all the others in the same way, so any of them knows everyone, with
//! or without a leader.

use std::io::Read;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use freshet_net::peer;
use freshet_net::peer::{Broken, Link, Message, Request, SILENCE_MAX, Service};
use freshet_net::status_report::{ReceivedReport, StatusReport};
use freshet_sql::statement::Cluster;
use freshet_types::{DatabaseId, Fault};
use futures::future::join_all;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tracing::debug;

use super::Monitor;
use super::known_nodes::Side;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// However many people look, the upstream is asked for everything no more often than this.
const REFRESH_INTERVAL_MIN: Duration = Duration::from_millis(700);
const REFRESH_PATIENCE: Duration = Duration::from_millis(2500);
const REFRESH_PATIENCE_MIN: Duration = Duration::from_millis(200);
const UNPACKED_BYTES_MAX: u64 = 4 << 20;

impl Monitor {
    /// Every node that can be heard of, this one first.
    pub async fn cluster(&self) -> Vec<ReceivedReport> {
        self.refresh(REFRESH_PATIENCE).await
    }

    /// The same, for a statement, which cannot await. Call this on the runtime that is to do the asking.
    pub fn for_sql(self: &Arc<Self>) -> Cluster {
        let (monitor, runtime) = (self.clone(), Handle::current());
        let ask = move || runtime.block_on(monitor.cluster());
        Arc::new(move || thread::scope(|scope| scope.spawn(&ask).join().expect("asking does not panic")))
    }

    async fn refresh(&self, patience: Duration) -> Vec<ReceivedReport> {
        let asking = async {
            let mut refreshed = self.refreshed.lock().await;
            if refreshed.is_none_or(|at| at.elapsed() > REFRESH_INTERVAL_MIN) {
                self.call_upstream(Some(patience * 3 / 4)).await;
                *refreshed = Some(Instant::now());
            }
        };
        if patience >= REFRESH_PATIENCE_MIN {
            let _ = timeout(patience, asking).await;
        }
        let own = self.report().into();
        [vec![own], self.known_nodes.lock().all(Instant::now())].concat()
    }

    pub(super) async fn keep_telling(self: Arc<Self>) -> Result<(), Fault> {
        loop {
            tokio::time::sleep(self.env.jittered(REPORT_INTERVAL * 4 / 3)).await;
            tokio::join!(self.call_upstream(None), self.call_voters());
        }
    }

    async fn call_upstream(&self, patience: Option<Duration>) {
        let own = self.report();
        // A source that is named by a URL is no node of ours.
        let upstream = own.status.upstream.as_ref().filter(|address| !address.contains("://"));
        if let Some(upstream) = upstream.filter(|_| own.status.group.is_none()) {
            self.call(upstream, &own, patience).await;
        }
    }

    /// One that does not answer must not hold up the next round for the others.
    async fn call_voters(&self) {
        let own = self.report();
        let others = own.status.group.iter().flat_map(|group| &group.voters).filter(|voter| !voter.is_self);
        let _ = timeout(REPORT_INTERVAL, join_all(others.map(|voter| self.call(&voter.address, &own, None)))).await;
    }

    /// A failure is for replication to complain of, since it uses the same link.
    async fn call(&self, address: &str, own: &StatusReport, patience: Option<Duration>) {
        let call = async {
            let mut link = peer::call(&self.env, address, None, Request::StatusReports).await?;
            let news = [vec![own.clone().into()], self.known_nodes.lock().below(Instant::now())].concat();
            link.sender.send(&pack(&news, patience)).await?;
            self.listen(&mut link, Side::Upstream, own).await
        };
        if let Err(broken) = call.await {
            debug!(address, %broken, "cannot exchange status reports");
        }
    }

    /// Returns how long the peer will wait to hear of the whole cluster, if it wants to.
    async fn listen(&self, link: &mut Link, from: Side, own: &StatusReport) -> Result<Option<Duration>, Broken> {
        let (packed, patience) = match link.receiver.receive(SILENCE_MAX).await? {
            Message::StatusReports { packed, patience } => (packed, patience),
            other => return Err(Broken::unexpected(&other)),
        };
        let mut news = unpack(&packed).map_err(|error| Broken::Peer(format!("unreadable status reports: {error}")))?;
        let ours = own.status.database.as_ref();
        news.retain(|heard| ours.zip(heard.report.status.database.as_ref()).is_none_or(|(ours, its)| ours == its));
        let is_from_voter = news.first().is_some_and(|sender| sender.report.status.group.is_some());
        let from = if is_from_voter && own.status.group.is_some() { Side::Voter } else { from };
        self.known_nodes.lock().merge(Instant::now(), from, news);
        Ok(patience)
    }
}

#[async_trait]
impl Service for Monitor {
    fn database(&self) -> Option<DatabaseId> {
        None
    }

    async fn answer(&self, _: Request, link: &mut Link) -> Result<(), Broken> {
        let own = self.report();
        let news = match self.listen(link, Side::Follower, &own).await? {
            Some(patience) => self.refresh(patience.min(REFRESH_PATIENCE)).await,
            None => vec![own.into()],
        };
        link.sender.send(&pack(&news, None)).await
    }
}

/// As JSON, so that nodes of different releases can read what they know of each other's status reports.
fn pack(news: &[ReceivedReport], patience: Option<Duration>) -> Message {
    let json = serde_json::to_vec(news).expect("a report is plain data");
    Message::StatusReports { packed: zstd::bulk::compress(&json, 1).expect("compressing in memory").into(), patience }
}

fn unpack(packed: &[u8]) -> anyhow::Result<Vec<ReceivedReport>> {
    let mut json = Vec::new();
    zstd::Decoder::new(packed)?.take(UNPACKED_BYTES_MAX).read_to_end(&mut json)?;
    Ok(serde_json::from_slice(&json)?)
}
