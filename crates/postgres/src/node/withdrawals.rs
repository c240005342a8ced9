//! How replicas hear that the source may lack what they show. A frame can be long in coming, so progress reports say it.
//!
//! Invariant: a loss is reported for as long as the stream lasts, by either decoder. A replica may be any way behind it.
//!
//! A decoder that has no stream can prove only that the source has not restarted. If it has, and no session can begin yet,
//! each replica is told that its own stream is withdrawn.

use std::convert::Infallible;

use freshet_net::peer::{self, ProgressReport, RETRY_PAUSE, Request};
use freshet_stream::Stream;
use freshet_stream::lanes::hear_reports;
use freshet_types::{Comparison, Lsn, Tip};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Node;
use super::partner::ANSWER_TIMEOUT;
use crate::translate::lineage::Loss;

#[derive(Default)]
pub(super) struct Withdrawals {
    /// What our partner last reported while we stood by.
    partners: Mutex<Option<Tip>>,
    /// The furthest replica whose rows are from another run of the server than the one that we have met, and that one's timeline.
    unproved: Mutex<Option<(Lsn, u32)>>,
}

impl Node {
    /// The latest. One of a history that this stream has left means nothing to its followers.
    pub(super) fn withdrawn(&self, stream: &Stream) -> Option<Tip> {
        let disowned_after = self.usable.lock().as_ref().and_then(|(_, catalog)| catalog.disowned_after);
        let known = [
            disowned_after.map(|it| stream.tip_at(it)),
            *self.withdrawals.partners.lock(),
            *self.status.withdrawn.lock(),
        ];
        known.into_iter().flatten().filter(|&tip| stream.compare(tip) != Comparison::Forked).max_by_key(|tip| tip.lsn)
    }

    /// We may be behind our partner ourselves.
    pub(super) async fn hear_withdrawals(&self, partner: &str) -> Infallible {
        loop {
            let request = Request::Watch { follower: String::new(), tip: Tip::default() };
            if let Ok((link, _)) = peer::dial(&self.shell.env, partner, self.database_id(), request).await {
                let Err(_) = hear_reports(link, |report| *self.withdrawals.partners.lock() = report.withdrawn).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Call this while a session holds the slot.
    pub(super) async fn doubt_replicas_without_a_stream(&self) {
        if self.usable.lock().is_some() {
            return;
        }
        let (server_start, timeline) = self.status.met.lock().clone();
        let ask = async |replica: &String| {
            let (_, (at, told)) = timeout(ANSWER_TIMEOUT, self.ask_protections(replica)).await.ok()??;
            (told.server_start.is_some() && told.server_start != server_start).then_some(at)
        };
        if let Some(furthest) = join_all(self.shell.followers.all().iter().map(ask)).await.into_iter().flatten().max()
            && self.withdrawals.unproved.lock().replace((furthest, timeline)).is_none()
        {
            warn!("replicas are told to answer no query, because {}", Loss::Unproved);
        }
    }

    /// For a replica that holds the log up to `theirs`, if that is in doubt.
    pub(super) fn report_without_a_stream(&self, theirs: Tip) -> Option<ProgressReport> {
        let mut unproved = self.withdrawals.unproved.lock();
        unproved.take_if(|_| self.usable.lock().is_some());
        let (_, timeline) = unproved.filter(|&(furthest, _)| theirs.term.is_some_and(|term| term.start < furthest))?;
        Some(ProgressReport { timeline: Some(timeline), withdrawn: Some(theirs), ..ProgressReport::default() })
    }
}
