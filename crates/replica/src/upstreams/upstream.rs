//! What a replica knows of one upstream, and how good that makes it.
//!
//! An upstream is judged only against what others have. So while the primary is away all are equally
//! good, and one that is merely distant is as good as a near one.

use std::time::Duration;

use freshet_net::peer::{ProgressReport, RouteId, Vouch};
use freshet_types::Lsn;

/// Four progress reports, and eight of the primary's heartbeats.
const SILENT_AFTER: Duration = Duration::from_millis(400);
/// Added to that for the first progress report, which waits for a connection.
const DIALLING: Duration = Duration::from_millis(600);
const LATE_AFTER: Duration = Duration::from_millis(500);
/// Long enough for a relaying replica to lose its own upstream, and to reach the next over a long link.
const DETOUR_MAX: Duration = Duration::from_millis(1500);
/// After an outage each node reconnects in its own time. So the longer ours was, up to this, the longer we
/// wait for an upstream that another has beaten to it.
const OUTAGE_CREDIT_MAX: Duration = Duration::from_secs(5);
/// Spools are measured once a second.
const SPOOLS_LATE_AFTER: Duration = Duration::from_secs(3);
/// An upstream whose open jobs are so far behind another's would hold up their commits for as long.
const SPOOLS_STARVED_AFTER: Duration = Duration::from_secs(5);
/// A relay may starve because its region's link is full, which we would only share. So we go around it on trial. That
/// lasts this much longer than it takes to return, and the next comes when the relay is so many times as late.
const TRIAL_EXTENSION: Duration = SPOOLS_LATE_AFTER;
const TRIAL_BACKOFF: u32 = 4;
/// A relay that will have caught up within this time, as after an outage, is left its link.
const CATCH_UP_MAX: Duration = Duration::from_secs(30);
/// Long enough for a relay that is well to get a new term's first frame, or to begin its base backup.
const SUPERSEDED_AFTER: Duration = Duration::from_secs(5);
/// An upstream with no vouch has just started, and gives way only to a vouch that is younger than this.
const UNVOUCHED_AGE: Duration = Duration::from_secs(10);
const FAILURES_FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Grade {
    Fit,
    /// It gives us commits, but another has those, or open jobs' rows, much sooner.
    Slow,
    /// It looks well, but its lanes broke when we last tried them.
    Failed,
    /// It has nothing new for us, and another has.
    Stuck,
    /// Another has later word of the source, which leaves out its log.
    Superseded,
    /// It gets the stream from us.
    Loop,
    Silent,
}

impl Grade {
    pub fn reason_to_leave(self) -> &'static str {
        match self {
            Grade::Fit | Grade::Failed => "that is preferred, and has been keeping up",
            Grade::Slow => "it has fallen behind",
            Grade::Stuck => "it has stopped getting commits",
            Grade::Superseded => "the source has gone on without its stream",
            Grade::Loop => "it gets its own commits from this replica",
            Grade::Silent => "it has gone silent",
        }
    }
}

/// The replica's own circumstances. All times are on the clock of [`Choice`](super::choice::Choice).
#[derive(Clone, Copy)]
pub(super) struct Own {
    pub route_id: RouteId,
    pub now: Duration,
    pub commits: Lsn,
    pub spools: Lsn,
    /// When `commits` last moved.
    pub fed_at: Duration,
}

pub(super) struct Upstream {
    /// The latest.
    pub report: ProgressReport,
    /// `None` once its connection has broken.
    heard_at: Option<Duration>,
    /// To the furthest commit that anyone has.
    to_newest: Chase,
    /// To something that we lack.
    to_ours: Chase,
    to_our_spools: Chase,
    /// To the furthest spools that anyone has, unless we have them too.
    to_newest_spools: Chase,
    /// It starves jobs once that takes longer than this.
    spools_patience: Duration,
    /// When it was last not superseded.
    in_history_at: Duration,
    /// When it last fell short of an upstream to return to.
    pub faltered_at: Duration,
    /// Of its lanes, lately.
    pub failures: u32,
    pub failed_at: Duration,
    /// The latest failures in a row that were for our being too far behind.
    pub refusals: u32,
    /// Returns to it that have not lasted.
    pub returns: u32,
}

impl Upstream {
    pub fn new() -> Upstream {
        Upstream {
            report: ProgressReport::default(),
            heard_at: Some(DIALLING),
            to_newest: Chase::default(),
            to_ours: Chase::default(),
            to_our_spools: Chase::default(),
            to_newest_spools: Chase::default(),
            spools_patience: SPOOLS_STARVED_AFTER,
            in_history_at: Duration::ZERO,
            faltered_at: Duration::ZERO,
            failures: 0,
            failed_at: Duration::ZERO,
            refusals: 0,
            returns: 0,
        }
    }

    pub fn hear(&mut self, now: Duration) {
        self.heard_at = Some(now);
    }

    pub fn lose(&mut self) {
        self.heard_at = None;
    }

    /// Notes that we turn to another. If this is a relay that starves jobs, we come back unless we outrun it.
    pub fn note_switch(&mut self, now: Duration) {
        let lateness = now - self.to_newest_spools.since;
        if self.report.is_relaying && lateness > self.spools_patience {
            (self.spools_patience, self.faltered_at) = (lateness * TRIAL_BACKOFF, now + TRIAL_EXTENSION);
        }
    }

    pub fn is_audible(&self, now: Duration) -> bool {
        self.heard_at.is_some_and(|at| now <= at + SILENT_AFTER)
    }

    /// Whether the vouch is younger than the upstream's own, and does not name its last term.
    pub fn is_superseded_by(&self, vouch: &Vouch) -> bool {
        let last_term = |vouch: &Vouch| vouch.terms.iter().copied().find(|term| term.start == self.report.term_start);
        let own = self.report.vouch.as_ref();
        // Two histories may each begin a term at one position.
        let is_named = last_term(vouch).is_some_and(|term| own.and_then(last_term).is_none_or(|own| own == term));
        !is_named && !vouch.terms.is_empty() && vouch.age < own.map_or(UNVOUCHED_AGE, |own| own.age)
    }

    pub fn measure(&mut self, own: &Own, newest: Lsn, newest_spools: Lsn, is_superseded: bool) {
        if !is_superseded {
            self.in_history_at = own.now;
        }
        let ProgressReport { commits, spools, .. } = self.report;
        self.to_newest.advance(commits, newest, own.now);
        self.to_ours.advance(commits, newest.min(own.commits + 1), own.now);
        self.to_our_spools.advance(spools, own.spools, own.now);
        self.to_newest_spools.advance(spools.max(own.spools), newest_spools, own.now);
        if spools >= newest_spools {
            self.spools_patience = SPOOLS_STARVED_AFTER;
        }
        let is_late =
            own.now > self.to_ours.since + LATE_AFTER || own.now > self.to_our_spools.since + SPOOLS_LATE_AFTER;
        if is_late || is_superseded || self.grade(own) != Grade::Fit {
            self.faltered_at = own.now;
        }
        if own.now > self.failed_at + FAILURES_FORGOTTEN_AFTER {
            self.failures = 0;
        }
    }

    /// By its progress report alone, so never [`Grade::Failed`].
    pub fn grade(&self, own: &Own) -> Grade {
        let outage = self.to_ours.since.saturating_sub(own.fed_at).min(OUTAGE_CREDIT_MAX);
        let patience = outage + if self.report.is_relaying { DETOUR_MAX } else { LATE_AFTER };
        let is_catching_up = self.report.is_relaying && self.to_newest_spools.closes_within(CATCH_UP_MAX, own.now);
        let starves_jobs = own.now > self.to_newest_spools.since + self.spools_patience && !is_catching_up;
        if !self.is_audible(own.now) {
            Grade::Silent
        } else if self.report.route.contains(&own.route_id) {
            Grade::Loop
        } else if own.now > self.in_history_at + SUPERSEDED_AFTER {
            Grade::Superseded
        } else if own.now > self.to_ours.since + patience {
            Grade::Stuck
        } else if starves_jobs || own.now > self.to_newest.since + patience && !self.report.is_relaying {
            Grade::Slow
        } else {
            Grade::Fit
        }
    }
}

/// Times how long a position takes to reach where another was. It needs no clock but ours.
#[derive(Default)]
struct Chase {
    goal: Lsn,
    since: Duration,
    /// How far the position was behind the other at `since`, and how far it is now.
    first_gap: u64,
    gap: u64,
}

impl Chase {
    fn advance(&mut self, position: Lsn, target: Lsn, now: Duration) {
        self.gap = target.0.saturating_sub(position.0);
        if position >= self.goal.min(target) {
            (self.goal, self.since, self.first_gap) = (target, now, self.gap);
        }
    }

    /// Whether the gap has been closing fast enough to be gone so long after the chase began.
    fn closes_within(&self, time: Duration, now: Duration) -> bool {
        let closed = self.first_gap.saturating_sub(self.gap) as f64;
        closed * time.as_secs_f64() > self.first_gap as f64 * (now - self.since).as_secs_f64()
    }
}
