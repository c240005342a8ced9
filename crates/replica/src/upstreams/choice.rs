//! Whom to follow. This is a state machine: it is told of progress reports, broken lanes and time, and has three rules.
//!
//! - **Leave** an upstream as soon as another has a better [`Grade`], and take the first of the best.
//! - **Return** to an earlier one on the list once it has kept up with us, on both lanes, for a while. Each
//!   return that does not last doubles that while.
//! - **Give up**, and take a new base backup, once upstreams have said often enough that we are too far behind.

use std::time::Duration;

use freshet_net::peer::{ProgressReport, RETRY_PAUSE, RouteId};
use freshet_types::Lsn;

use super::HOPS_MAX;
use super::upstream::{Grade, Own, Upstream};

pub(super) const TICK: Duration = Duration::from_millis(50);
/// A longer gap between ticks means that we were not running ourselves, which is no upstream's fault.
const TICK_MAX: Duration = Duration::from_millis(100);
const RETURN_AFTER: Duration = Duration::from_secs(5);
const RETURN_DOUBLINGS_MAX: u32 = 2;
const RETURN_HAS_LASTED: Duration = Duration::from_secs(20);
/// How long lanes that may yet work are kept, before an upstream that has failed is tried again.
const TRIAL: Duration = Duration::from_secs(1);
/// Lanes that stand this long work. An upstream that lacks something has been found out by then.
const SERVED_AFTER: Duration = Duration::from_secs(5);
/// How often an upstream must say that we are too far behind, before we believe it.
const REFUSALS_BEFORE_BASE_BACKUP: u32 = 5;
/// Unless all say so, we must also have gone unserved for this long. One that could serve us may be
/// restarting, and a base backup costs far more than the wait.
const PATIENCE: Duration = Duration::from_secs(30);
/// The same after a time in which there was nothing to get. It is shorter, since replicas that are all too far
/// behind find that out one after another, and long enough for a region's lead to begin copying its base backup.
const IDLE_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Choice {
    /// In order of preference.
    upstreams: Vec<Upstream>,
    own: Own,
    /// Whose lanes are open, and since when.
    current: Option<(usize, Duration)>,
    patient_until: Duration,
    /// The upstream that has just given a base backup, and so is sure to hold what comes next. It is followed
    /// first; and until anyone has served us, its refusal is enough.
    donor: Option<usize>,
}

/// An order to open lanes to another upstream.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Switch {
    pub to: usize,
    pub why: &'static str,
}

impl Choice {
    pub fn new(route_id: RouteId, upstreams: usize, donor: Option<usize>) -> Choice {
        let now = Duration::ZERO;
        Choice {
            upstreams: (0..upstreams).map(|_| Upstream::new()).collect(),
            own: Own { route_id, now, commits: Lsn::ZERO, spools: Lsn::ZERO, fed_at: now },
            current: None,
            patient_until: PATIENCE,
            donor,
        }
    }

    pub fn on_report(&mut self, index: usize, report: ProgressReport) {
        self.upstreams[index].report = report;
        self.upstreams[index].hear(self.own.now);
    }

    pub fn on_watch_broken(&mut self, index: usize) {
        self.upstreams[index].lose();
    }

    /// Of the upstream whose lanes are open.
    pub fn current_report(&self) -> &ProgressReport {
        &self.upstreams[self.current.expect("lanes are opened only on a switch").0].report
    }

    /// Returns whether only a new base backup can help.
    pub fn on_lanes_broken(&mut self, is_refusal: bool) -> bool {
        let (index, _) = self.current.take().expect("lanes are opened only on a switch");
        let (now, upstream) = (self.own.now, &mut self.upstreams[index]);
        (upstream.failures, upstream.failed_at, upstream.faltered_at) = (upstream.failures + 1, now, now);
        upstream.refusals = if is_refusal { upstream.refusals + 1 } else { 0 };

        let refuses = |upstream: &Upstream| upstream.refusals >= REFUSALS_BEFORE_BASE_BACKUP;
        refuses(&self.upstreams[index])
            && (self.upstreams.iter().all(refuses) || self.donor == Some(index) || now > self.patient_until)
    }

    /// `ours` says how far our own stream is.
    pub fn tick(&mut self, elapsed: Duration, ours: &ProgressReport) -> Option<Switch> {
        self.measure(elapsed, ours);
        self.note_service();
        let to = match self.current {
            None => self.best().filter(|&best| self.has_rested(best))?,
            Some((current, since)) => self.better_than(current, since).or_else(|| self.return_from(current))?,
        };
        let left = self.current.replace((to, self.own.now));
        let why = left.map_or("", |(left, _)| self.upstreams[left].grade(&self.own).reason_to_leave());
        self.upstreams.iter_mut().for_each(|upstream| upstream.note_switch(self.own.now));
        Some(Switch { to, why })
    }

    /// The replicas through which we get the stream, ourselves first.
    pub fn route(&self) -> Vec<RouteId> {
        let beyond = self.current.iter().flat_map(|&(index, _)| &self.upstreams[index].report.route);
        let beyond = beyond.copied().take_while(|&route_id| route_id != self.own.route_id);
        [self.own.route_id].into_iter().chain(beyond).take(HOPS_MAX.into()).collect()
    }

    fn measure(&mut self, elapsed: Duration, ours: &ProgressReport) {
        let own = &mut self.own;
        own.now += elapsed.min(TICK_MAX);
        if ours.commits > own.commits {
            own.fed_at = own.now;
            // Commits say as much as a progress report, which one lost packet can hold up.
            if let Some(upstream) = self.current.map(|(index, _)| &mut self.upstreams[index]) {
                upstream.report.commits = upstream.report.commits.max(ours.commits);
                upstream.hear(own.now);
            }
        }
        (own.commits, own.spools) = (ours.commits, ours.spools);
        let audible = self.upstreams.iter().filter(|upstream| upstream.is_audible(own.now));
        // Positions do not order two histories. Between those, the youngest vouch decides.
        let youngest = audible.clone().filter_map(|it| it.report.vouch.as_ref()).min_by_key(|vouch| vouch.age).cloned();
        let is_superseded = |upstream: &Upstream| youngest.as_ref().is_some_and(|it| upstream.is_superseded_by(it));
        let reports = audible.filter(|it| !is_superseded(it)).map(|it| &it.report);
        let newest = reports.clone().map(|it| it.commits).fold(own.commits, Lsn::max);
        let newest_spools = reports.map(|it| it.spools).fold(own.spools, Lsn::max);
        self.upstreams
            .iter_mut()
            .for_each(|upstream| upstream.measure(own, newest, newest_spools, is_superseded(upstream)));
    }

    fn note_service(&mut self) {
        let Some((index, since)) = self.current else { return };
        if self.own.now > since + SERVED_AFTER && self.grade(index) <= Grade::Slow {
            let until = (self.own.fed_at + PATIENCE).max(self.own.now + IDLE_PATIENCE);
            (self.patient_until, self.donor) = (until, None);
            self.upstreams.iter_mut().for_each(|upstream| upstream.refusals = 0);
        }
        if self.own.now > since + RETURN_HAS_LASTED {
            self.upstreams[index].returns = 0;
        }
    }

    fn grade(&self, index: usize) -> Grade {
        let (upstream, is_current) = (&self.upstreams[index], self.current.is_some_and(|(it, _)| it == index));
        let grade = upstream.grade(&self.own);
        if upstream.failures > 0 && !is_current { grade.max(Grade::Failed) } else { grade }
    }

    /// Of equals the one that has failed least, so that all get their turn.
    fn best(&self) -> Option<usize> {
        let rank = |&index: &usize| (self.grade(index), self.upstreams[index].failures, self.donor != Some(index));
        (0..self.upstreams.len()).min_by_key(rank)
    }

    fn has_rested(&self, index: usize) -> bool {
        let upstream = &self.upstreams[index];
        upstream.failures == 0 || self.own.now >= upstream.failed_at + RETRY_PAUSE
    }

    fn better_than(&self, current: usize, since: Duration) -> Option<usize> {
        let best = self.best().filter(|&best| self.grade(best) < self.grade(current))?;
        let may_yet_work = self.own.now < since + TRIAL && self.grade(current) != Grade::Loop;
        (self.upstreams[best].failures == 0 || !may_yet_work).then_some(best)
    }

    fn return_from(&mut self, current: usize) -> Option<usize> {
        let is_due = |upstream: &Upstream| {
            // Two replicas that prefer each other must not both return at once, and if they do, not the next time too.
            let stagger = Duration::from_millis(self.own.route_id.0.rotate_right(11 * upstream.returns) % 1000);
            let hold = RETURN_AFTER * (1 << upstream.returns.min(RETURN_DOUBLINGS_MAX)) + stagger;
            self.own.now >= upstream.faltered_at + hold
        };
        let preferred = self.upstreams[..current].iter().position(is_due)?;
        self.upstreams[preferred].returns += 1;
        Some(preferred)
    }
}
