//! Which voter to read. Every voter sends only what is committed, so any is right, and the choice is about lag alone.
//! This is a state machine: it is told of the voters' reports, of broken links and of time.
//!
//! - Read the **leader**, which knows of a commit first, and holds its large writers back for its decoders.
//! - While the leader cannot be heard or will not serve, read the follower that is **furthest**.
//! - **Give up**, and refill, only when no voter that has anything new still has the log from where we stand.

use std::time::Duration;

use freshet_net::peer::{RETRY_PAUSE, VoterReport};
use freshet_types::Lsn;

pub(crate) const TICK: Duration = Duration::from_millis(50);
/// A longer gap between ticks means that we were not running ourselves, which is no voter's fault.
const TICK_MAX: Duration = Duration::from_millis(100);
/// Four reports.
const SILENT_AFTER: Duration = Duration::from_millis(400);
/// How far a follower may trail another before we change. Each change costs a new connection.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// How long a voter whose link broke is passed over, if there is another.
const REST: Duration = Duration::from_secs(1);

pub(crate) struct Choice {
    voters: Vec<Voter>,
    current: Option<usize>,
    now: Duration,
    /// The furthest position that any voter had at that time. The current one has yet to reach it.
    goal: (Lsn, Duration),
}

#[derive(Clone, Default)]
struct Voter {
    report: VoterReport,
    heard_at: Option<Duration>,
    failed_at: Option<Duration>,
    /// Since we last got anything, it has said that its log begins after our position.
    has_trimmed: bool,
}

impl Choice {
    pub fn new(voters: usize) -> Choice {
        Choice { voters: vec![Voter::default(); voters], current: None, now: Duration::ZERO, goal: Default::default() }
    }

    pub fn on_report(&mut self, index: usize, report: VoterReport) {
        (self.voters[index].report, self.voters[index].heard_at) = (report, Some(self.now));
    }

    pub fn on_watch_broken(&mut self, index: usize) {
        self.voters[index].heard_at = None;
    }

    /// Frames say as much as a report, which one lost packet can hold up.
    pub fn on_frames(&mut self, index: usize, end: Lsn) {
        let report = self.voters[index].report;
        self.on_report(index, VoterReport { committed: report.committed.max(end), ..report });
        self.voters.iter_mut().for_each(|voter| voter.has_trimmed = false);
    }

    pub fn on_link_broken(&mut self, index: usize, has_trimmed: bool) {
        (self.voters[index].failed_at, self.voters[index].has_trimmed) = (Some(self.now), has_trimmed);
        self.current = None;
    }

    /// For a decoder whose commit log ends at `received`.
    pub fn must_refill(&self, received: Lsn) -> bool {
        let could_serve = |voter: &Voter| voter.report.committed > received && !voter.has_trimmed;
        let mut audible = self.audible().map(|index| &self.voters[index]);
        audible.clone().any(|voter| voter.report.is_leader && voter.has_trimmed) && !audible.any(could_serve)
    }

    /// The voters that had trimmed their logs are the very ones to start again from.
    pub fn on_refill(&mut self) {
        self.voters.iter_mut().for_each(|voter| (voter.failed_at, voter.has_trimmed) = (None, false));
    }

    /// Whom to ask for the primary's position or a base backup, even if it will not give us its log.
    pub fn best_informed(&self) -> Option<usize> {
        self.audible().max_by_key(|&index| self.rank(index))
    }

    pub fn current(&self) -> Option<usize> {
        self.current
    }

    pub fn tick(&mut self, elapsed: Duration) {
        self.now += elapsed.min(TICK_MAX);
        let has_rested = |index: usize, rest| self.voters[index].failed_at.is_none_or(|at| self.now >= at + rest);
        let best = self.audible().filter(|&index| has_rested(index, REST)).max_by_key(|&index| self.rank(index));
        let Some(current) = self.current else {
            let retry = self.audible().filter(|&index| has_rested(index, RETRY_PAUSE));
            self.current = best.or_else(|| retry.min_by_key(|&index| self.voters[index].failed_at));
            self.goal = (Lsn::ZERO, self.now);
            return;
        };
        let Some(best) = best else { return };
        let (ours, theirs) = (self.voters[current].report, self.voters[best].report);
        let is_late = ours.committed < self.goal.0 && self.now > self.goal.1 + LATE_AFTER;
        let is_better = self.rank(best) > self.rank(current) && (theirs.is_leader || is_late);
        if is_better || !self.audible().any(|index| index == current) {
            self.current = Some(best);
        }
        if ours.committed >= self.goal.0 || self.current != Some(current) {
            self.goal = (theirs.committed, self.now);
        }
    }

    fn audible(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.voters.len())
            .filter(|&index| self.voters[index].heard_at.is_some_and(|at| self.now <= at + SILENT_AFTER))
    }

    /// Of two that call themselves the leader, the deposed one has stopped committing.
    fn rank(&self, index: usize) -> (bool, Lsn) {
        (self.voters[index].report.is_leader, self.voters[index].report.committed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For so many ticks, each voter reports what `report` says, or is silent.
    fn run(choice: &mut Choice, ticks: u64, report: impl Fn(usize, u64) -> Option<(bool, u64)>) -> Option<usize> {
        for tick in 0..ticks {
            for index in 0..3 {
                if let Some((is_leader, committed)) = report(index, tick) {
                    choice.on_report(index, VoterReport { is_leader, committed: Lsn(committed) });
                }
            }
            choice.tick(TICK);
        }
        choice.current()
    }

    #[test]
    fn it_leaves_a_silent_leader_within_half_a_second_and_finds_the_next() {
        let mut choice = Choice::new(3);
        assert_eq!(run(&mut choice, 2, |index, _| Some((index == 1, 10))), Some(1));
        assert_eq!(run(&mut choice, 10, |index, _| (index != 1).then_some((false, 10 - index as u64))), Some(0));
        assert_eq!(run(&mut choice, 1, |index, _| (index != 1).then_some((index == 2, 10))), Some(2));
    }

    #[test]
    fn it_leaves_a_deposed_leader_that_has_not_heard_so() {
        let mut choice = Choice::new(3);
        assert_eq!(run(&mut choice, 2, |index, _| Some((index == 0, 10))), Some(0));
        assert_eq!(run(&mut choice, 1, |index, _| Some((index != 2, if index == 0 { 10 } else { 11 }))), Some(1));
    }

    #[test]
    fn cut_off_from_the_leader_it_changes_follower_only_for_a_lasting_lead() {
        let mut choice = Choice::new(3);
        assert_eq!(run(&mut choice, 1, |index, _| (index == 1).then_some((false, 0))), Some(1));
        assert_eq!(run(&mut choice, 100, |index, tick| (index > 0).then_some((false, tick + index as u64))), Some(1));
        assert_eq!(
            run(&mut choice, 20, |index, tick| (index > 0).then(|| (false, 200 + tick * (index as u64 - 1)))),
            Some(2)
        );
    }

    #[test]
    fn it_refills_only_when_every_voter_with_something_new_has_trimmed_its_log() {
        let (mut choice, report) = (Choice::new(3), |index, _| Some((index == 0, [100, 100, 5][index])));
        run(&mut choice, 1, report);
        choice.on_link_broken(0, true);
        assert!(!choice.must_refill(Lsn(10)));
        assert_eq!(run(&mut choice, 1, report), Some(1));
        choice.on_link_broken(1, true);
        assert!(choice.must_refill(Lsn(10)));
    }
}
