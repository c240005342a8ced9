//! How replicas hear that the source may lack what they show. A frame can be long in coming, so progress reports say it.
//!
//! Invariant: a loss is reported for as long as the stream lasts, by either decoder. A replica may be any way behind it.
//!
//! For a replica that holds more than its own stream, a decoder can prove only that the source has not restarted. If it has,
//! and no session can begin yet, each such replica is told that its own stream is withdrawn.
//!
//! Invariant: only a term that has ended is doubted so. Replicas would wait for ever for the session after one that goes on.

use std::collections::VecDeque;
use std::convert::Infallible;

use freshet_net::peer::{self, ProgressReport, RETRY_PAUSE, Request};
use freshet_stream::Stream;
use freshet_stream::lanes::hear_reports;
use freshet_translate::lineage::Loss;
use freshet_types::{Comparison, DatabaseId, Lsn, Term, Tip};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::Node;
use super::partner::ANSWER_TIMEOUT;
use super::protections::Recollection;
use crate::session::{self, Met};

const TERMS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Withdrawals {
    /// What our partner last reported while we stood by.
    partners: Mutex<Option<Tip>>,
    /// Those that followers were in as they began to watch, latest first.
    terms: Mutex<VecDeque<Term>>,
    doubt: Mutex<Option<Doubt>>,
    /// A watch that is open has an old tip, so it must be begun again.
    pub doubt_arises: Notify,
}

/// Of replicas whose rows are from another run of the server than the one that we have met.
#[derive(Clone, PartialEq)]
struct Doubt {
    database: DatabaseId,
    /// It lasts while our stream ends here.
    beyond: Lsn,
    terms: Vec<Term>,
    /// The server's.
    timeline: u32,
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

    /// Takes the partner's withdrawals and vouches for ours, since we may be behind it ourselves.
    pub(super) async fn hear_withdrawals(&self, partner: &str) -> Infallible {
        let clock = &*self.shell.env.clock;
        let hear = |report: ProgressReport, made_after| {
            *self.withdrawals.partners.lock() = report.withdrawn;
            if let (Some(vouch), Some(made_after)) = (report.vouch, made_after) {
                self.vouch.note(clock, vouch, made_after);
            }
        };
        loop {
            let request = Request::Watch { follower: String::new(), tip: Tip::default() };
            if let Ok((link, _)) = peer::dial(&self.shell.env, partner, self.database_id(), request).await {
                let Err(_) = hear_reports(clock, link, hear).await;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Once a session has taken the slot, all of these have ended.
    pub(super) fn terms_heard_of(&self) -> Vec<Term> {
        self.withdrawals.terms.lock().iter().copied().collect()
    }

    pub(super) fn note_term(&self, request: &Request) {
        let mut terms = self.withdrawals.terms.lock();
        if let Request::Watch { tip: Tip { term: Some(term), .. }, .. } = request
            && !terms.contains(term)
        {
            terms.push_front(*term);
            terms.truncate(TERMS_MAX);
        }
    }

    pub(super) async fn doubt_replicas_beyond_our_stream(&self, ended: &[Term]) {
        let (server_start, timeline) = self.status.met.lock().clone();
        let Some(database) = self.database_id() else { return };
        self.doubt(ended, &self.ask_replicas_beyond_our_stream().await, Met { database, server_start, timeline });
    }

    /// For when no session comes as far as the slot. The terms have ended too if nobody has that afterwards.
    pub(super) async fn doubt_replicas_in_passing(&self) {
        let (terms, answers) = (self.terms_heard_of(), self.ask_replicas_beyond_our_stream().await);
        if !answers.is_empty()
            && let Ok(Some(met)) = session::meet_unless_taken(&self.source).await
        {
            self.doubt(&terms, &answers, met);
        }
    }

    async fn ask_replicas_beyond_our_stream(&self) -> Vec<(DatabaseId, Recollection)> {
        let ask = async |replica: &String| timeout(ANSWER_TIMEOUT, self.ask_protections(replica)).await.ok()?;
        let answers = join_all(self.shell.followers.all().iter().map(ask)).await.into_iter().flatten();
        answers.filter(|(_, (at, told))| *at > self.usable_end() && told.server_start.is_some()).collect()
    }

    fn doubt(&self, ended: &[Term], answers: &[(DatabaseId, Recollection)], met: Met) {
        let Met { database, server_start, timeline } = met;
        let unproved = answers.iter().filter(|(of, (_, told))| *of == database && told.server_start != server_start);
        let Some(furthest) = unproved.map(|&(_, (at, _))| at).max() else { return };
        let terms = ended.iter().copied().filter(|term| term.start < furthest).collect();
        let doubt = Doubt { database, beyond: self.usable_end(), terms, timeline };
        let earlier = self.withdrawals.doubt.lock().replace(doubt.clone());
        if !doubt.terms.is_empty() && earlier.as_ref().is_none_or(|it| it.terms.is_empty()) {
            warn!("replicas are told to answer no query, because {}", Loss::Unproved);
        }
        if earlier != Some(doubt) {
            self.withdrawals.doubt_arises.notify_waiters();
        }
    }

    /// Replicas must be welcomed to hear of a doubt, though we may not even have begun a stream.
    pub(super) fn doubted_database(&self) -> Option<DatabaseId> {
        self.withdrawals.doubt.lock().as_ref().filter(|it| it.beyond == Lsn::ZERO).map(|it| it.database)
    }

    /// For a replica that holds the log up to `theirs`, if that is in doubt.
    pub(super) fn report_a_doubt(&self, theirs: Tip) -> Option<ProgressReport> {
        let (term, end) = (theirs.term?, self.usable_end());
        let mut doubt = self.withdrawals.doubt.lock();
        doubt.take_if(|it| it.beyond != end);
        let timeline = doubt.as_ref().filter(|it| theirs.lsn > end && it.terms.contains(&term))?.timeline;
        Some(ProgressReport { timeline: Some(timeline), withdrawn: Some(theirs), ..ProgressReport::default() })
    }

    /// Zero if we have no stream.
    fn usable_end(&self) -> Lsn {
        self.usable.lock().as_ref().map_or(Lsn::ZERO, |&(end, _)| end)
    }
}
