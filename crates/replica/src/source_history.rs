//! Behind PostgreSQL, what a replica has heard of the source's history. None of it needs a frame.
//!
//! Invariant: once a timeline has been heard of, or is in the store, no node on an earlier one is followed, copied or
//! obeyed. That is most likely fed by an old primary.
//!
//! Invariant: once a decoder has withdrawn our stream, no query is answered until a later session has caught up with the
//! source. That has either proved the history, or copied all tables. So it is too once an upstream that seems to be in a later
//! session cannot continue our stream, and does not vouch for it. But positions do not order two histories, so that
//! upstream may be the stale one. Our own session then catches up with the source again, which lifts the withdrawal.
//!
//! A replica that is a whole session behind cannot tell whether the stream that is withdrawn is its own. It stops answering
//! once for each, until it has caught up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_net::peer::{Broken, ProgressReport};
use freshet_store::Store;
use freshet_stream::Stream;
use freshet_types::{Comparison, Lsn, SourcePosition, Tip};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

const REMEMBERED_MAX: usize = 64;
/// A decoder that has just started vouches within a second of its first frame, unless it has lost its source again.
const FIRST_VOUCH_WAIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct SourceHistory {
    timelines: watch::Sender<Timelines>,
    /// It is no further than our own log was then, since a later session may have gone on from there.
    withdrawn: watch::Sender<Option<Tip>>,
    /// The withdrawals that upstreams have reported, latest first. A change is signalled for one that is a session ahead of us.
    reported: watch::Sender<VecDeque<Tip>>,
    /// The position by which a withdrawal was last [lifted](SourceHistory::admit).
    lifted_at: Mutex<Option<Tip>>,
    /// Where the term began of the upstream on whose word our stream was last withdrawn, and our tip then.
    believed: Mutex<Option<(Lsn, Tip)>>,
    /// The upstream that last refused our stream did not show that the source has all of it.
    is_refused_unvouched: AtomicBool,
    /// Since when such refusals have come from upstreams that have no vouch at all.
    unvouched_since: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct Timelines {
    latest: u32,
    /// By their addresses, as they last reported.
    of_upstreams: BTreeMap<String, u32>,
}

impl Timelines {
    fn check(&self, timeline: u32) -> Result<(), Broken> {
        match timeline < self.latest {
            true => Err(Broken::Peer(format!(
                "it is on timeline {timeline}, which timeline {} has replaced; start a decoder that reaches the new \
                 primary, or to go back, stop every replica and empty its directory",
                self.latest
            ))),
            false => Ok(()),
        }
    }

    fn check_upstream(&self, address: &str) -> Result<(), Broken> {
        self.of_upstreams.get(address).map_or(Ok(()), |&timeline| self.check(timeline))
    }
}

pub(crate) fn timeline_of(store: &Store) -> Option<u32> {
    Some(SourcePosition::of(&store.snapshot()).ok()??.timeline)
}

/// Whether the store has rows of PostgreSQL's: a whole copy, which has not been disowned since.
pub(crate) fn has_source_rows(store: &Store) -> bool {
    matches!(SourcePosition::passed_in(&store.snapshot()), Ok(Some(passed)) if passed > Lsn::ZERO)
}

/// Whether the report is of a later session than `tip`, and does not show that the source has kept all up to there.
fn has_gone_on_unvouched(report: &ProgressReport, tip: Tip) -> bool {
    let Some(term) = tip.term.filter(|term| term.start < report.term_start) else { return false };
    // A replica passes on its last vouch even after it has heard of a loss.
    let has_lost_since = report.withdrawn.is_some_and(|withdrawn| withdrawn.lsn > term.start);
    has_lost_since || !report.vouch.as_ref().is_some_and(|vouch| vouch.covers(tip))
}

impl SourceHistory {
    pub fn is_behind_postgres(&self) -> bool {
        self.timelines.borrow().latest > 0
    }

    pub fn note_store(&self, store: &Store) {
        let _ = timeline_of(store).map(|timeline| self.hear_of(timeline));
    }

    /// Fails if a later one is known.
    pub fn hear_of(&self, timeline: u32) -> Result<(), Broken> {
        self.timelines.send_if_modified(|known| {
            let is_news = timeline > known.latest;
            known.latest = known.latest.max(timeline);
            is_news
        });
        self.timelines.borrow().check(timeline)
    }

    /// Fails if that upstream is to be passed over.
    pub fn hear(&self, address: &str, report: &ProgressReport, stream: &Stream) -> Result<(), Broken> {
        if let Some(timeline) = report.timeline {
            self.timelines.send_if_modified(|it| it.of_upstreams.insert(address.into(), timeline) != Some(timeline));
            self.hear_of(timeline)?;
        }
        self.check_upstream(address)?;
        // Only a replica, which has a route, can be mistaken.
        let is_mistaken = |tip: &Tip| !report.route.is_empty() && self.is_lifted(*tip);
        let Some(tip) = report.withdrawn.filter(|tip| !is_mistaken(tip)) else { return Ok(()) };
        let (ours, comparison) = (stream.tip(), stream.compare(tip));
        if comparison != Comparison::Forked {
            self.reported.send_if_modified(|known| {
                let is_news = !known.contains(&tip);
                if is_news {
                    known.push_front(tip);
                    known.truncate(REMEMBERED_MAX);
                }
                is_news && comparison == Comparison::Unknown && ours.lsn < tip.lsn
            });
        }
        if comparison == Comparison::Same {
            self.withdraw(if ours.lsn < tip.lsn { ours } else { tip });
        }
        Ok(())
    }

    /// Whether a refusal of our `tip` is too early to count. The upstream is in a later session, and has yet to say
    /// anything of the source's history, which may well have all our commits.
    pub fn awaits_vouch(&self, report: &ProgressReport, tip: Tip) -> bool {
        let is_silent = report.vouch.is_none() && report.withdrawn.is_none();
        let mut since = self.unvouched_since.lock();
        if is_silent && self.is_behind_postgres() && has_gone_on_unvouched(report, tip) {
            return since.get_or_insert_with(Instant::now).elapsed() < FIRST_VOUCH_WAIT;
        }
        *since = None;
        false
    }

    /// The upstream that has given this report does not go back to our `tip`.
    pub fn hear_refusal(&self, report: &ProgressReport, tip: Tip) {
        let is_vouched = report.vouch.as_ref().is_some_and(|vouch| vouch.covers(tip));
        self.is_refused_unvouched.store(!is_vouched, Relaxed);
        // Our own term has run on since we met that one, which is therefore not its successor.
        let believed = *self.believed.lock();
        let is_disproved = believed
            .is_some_and(|(start, ours)| start == report.term_start && ours.term == tip.term && self.is_lifted(ours));
        if self.is_behind_postgres() && has_gone_on_unvouched(report, tip) && !is_disproved {
            *self.believed.lock() = Some((report.term_start, tip));
            self.withdraw(tip);
        }
    }

    /// Whether a store that no upstream can continue may have commits that the source has lost.
    pub fn may_outdated_store_be_unique(&self) -> bool {
        self.is_refused_unvouched.load(Relaxed)
    }

    /// For a store that can take no frame. Returns whether it must stop answering.
    pub fn puts_in_doubt(&self, report: &ProgressReport, tip: Tip) -> bool {
        let is_withdrawn = report.withdrawn.is_some_and(|withdrawn| withdrawn.term == tip.term);
        report.timeline.is_some_and(|timeline| self.hear_of(timeline).is_ok())
            && (is_withdrawn || has_gone_on_unvouched(report, tip))
    }

    /// Whether the report withdraws some of the log that ends at `tip`, or a later part.
    pub fn tells_of_loss(&self, report: &ProgressReport, tip: Tip) -> bool {
        let is_since = |withdrawn: Tip| tip.term.is_some_and(|term| term.start < withdrawn.lsn);
        report.withdrawn.is_some_and(is_since) && self.puts_in_doubt(report, tip)
    }

    pub fn withdraw(&self, tip: Tip) {
        self.withdrawn.send_if_modified(|known| {
            let is_news = known.is_none_or(|known| known.lsn < tip.lsn);
            *known = if is_news { Some(tip) } else { *known };
            is_news
        });
    }

    pub fn check_upstream(&self, address: &str) -> Result<(), Broken> {
        self.timelines.borrow().check_upstream(address)
    }

    pub async fn until_passed_over(&self, address: &str) -> Broken {
        let mut timelines = self.timelines.subscribe();
        let known = timelines.wait_for(|known| known.check_upstream(address).is_err()).await;
        known.expect("we hold the sender").check_upstream(address).expect_err("that was waited for")
    }

    /// For a store that is being replaced. Nobody is watched meanwhile, and positions may begin again.
    pub fn forget_stream(&self) {
        self.withdrawn.send_replace(None);
        self.reported.send_if_modified(|known| {
            known.clear();
            false
        });
        self.timelines.send_modify(|known| known.of_upstreams.clear());
    }

    /// For our own followers.
    pub fn withdrawn(&self) -> Option<Tip> {
        let reported = self.reported.borrow().front().copied();
        reported.into_iter().chain(*self.withdrawn.borrow()).max_by_key(|tip| tip.lsn)
    }

    /// Whether a log that ends at `tip` has had no session since it was withdrawn.
    pub fn is_withdrawn(&self, tip: Tip) -> bool {
        self.withdrawn.borrow().is_some_and(|withdrawn| tip.term.is_none_or(|term| term.start < withdrawn.lsn))
    }

    /// Whether the store's commit at `lsn` lies before a withdrawal of its own log.
    pub fn may_have_lost(&self, store: &Store, lsn: Lsn) -> bool {
        let known = Vec::from_iter(self.reported.borrow().iter().copied().chain(*self.withdrawn.borrow()));
        let (history, end) = (store.history(), store.tip().lsn);
        known.into_iter().any(|tip| lsn <= tip.lsn && history.compare(end, tip) == Comparison::Same)
    }

    /// The withdrawal that [`SourceHistory::admit`] may lift, for a question that is asked after this call.
    pub fn standing_withdrawal(&self) -> Option<Tip> {
        *self.withdrawn.borrow()
    }

    /// Whether the replica may answer once it shows `position`, which a decoder has given after it has caught up
    /// with the source. If the very term that `standing` withdraws has done that since, it is still running,
    /// and that withdrawal was some replica's mistake: it had met a node of an earlier history.
    pub fn admit(&self, position: Tip, standing: Option<Tip>) -> bool {
        if standing.is_some_and(|it| it.term == position.term && it.lsn <= position.lsn) {
            self.withdrawn.send_if_modified(|known| {
                if known.take_if(|known| Some(*known) == standing).is_some() {
                    *self.lifted_at.lock() = Some(position);
                }
                false
            });
            self.reported.send_if_modified(|known| {
                known.retain(|&tip| !self.is_lifted(tip));
                false
            });
        }
        !self.is_withdrawn(position)
    }

    fn is_lifted(&self, withdrawn: Tip) -> bool {
        self.lifted_at.lock().is_some_and(|at| at.term == withdrawn.term && withdrawn.lsn < at.lsn)
    }

    /// Returns once a withdrawal that comes after this call bears on the store, or may.
    pub fn next_withdrawal(&self, store: &Store) -> impl Future<Output = ()> {
        let (mut withdrawn, mut reported) = (self.withdrawn.subscribe(), self.reported.subscribe());
        async move {
            let of_ours = async { while withdrawn.changed().await.is_ok() && !self.is_withdrawn(store.tip()) {} };
            tokio::select! {
                biased;
                () = of_ours => {}
                _ = reported.changed() => {}
            }
        }
    }
}
