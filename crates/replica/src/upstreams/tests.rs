//! Stories about one replica's choice, among upstreams that do as they are told.

use std::time::Duration;

use freshet_net::peer::{ProgressReport, RouteId};
use freshet_types::Lsn;

use super::choice::{Choice, TICK};

const OURS: RouteId = RouteId(1000);
/// Stands for "never moves".
const STILL: u64 = 0;

/// Positions count milliseconds of the primary's log.
#[derive(Clone, Default)]
struct Upstream {
    report: ProgressReport,
    is_silent: bool,
    refuses: bool,
    /// How fast it takes in the log, in percent of the speed at which that is written.
    speed: u64,
    /// How far it stays behind at best.
    distance: u64,
    lacks_spools: bool,
    /// Its spools reach us no faster than they reach the first upstream.
    shares_full_link: bool,
}

fn decoder() -> Upstream {
    Upstream { speed: 1000, ..Upstream::default() }
}

fn replica() -> Upstream {
    Upstream { report: ProgressReport { is_relaying: true, ..ProgressReport::default() }, ..decoder() }
}

struct Story {
    choice: Choice,
    upstreams: Vec<Upstream>,
    current: Option<usize>,
    ours: ProgressReport,
    /// The end of the primary's log.
    logged: u64,
    is_primary_up: bool,
    needs_base_backup: bool,
}

impl Story {
    fn new(upstreams: &[Upstream], donor: Option<usize>) -> Story {
        let (choice, upstreams) = (Choice::new(OURS, upstreams.len(), donor), upstreams.to_vec());
        Story {
            choice,
            upstreams,
            current: None,
            ours: ProgressReport::default(),
            logged: 0,
            is_primary_up: true,
            needs_base_backup: false,
        }
    }

    /// It has followed its first upstream for a while.
    fn settled(upstreams: &[Upstream]) -> Story {
        let mut story = Story::new(upstreams, None);
        assert_eq!(story.turns_in(10_000), [0]);
        story
    }

    /// Lets that many milliseconds pass, and returns whom the replica turned to.
    fn turns_in(&mut self, milliseconds: u64) -> Vec<usize> {
        (0..milliseconds / TICK.as_millis() as u64).filter_map(|_| self.tick()).collect()
    }

    fn tick(&mut self) -> Option<usize> {
        let step = TICK.as_millis() as u64;
        self.logged += step * u64::from(self.is_primary_up);
        for (index, upstream) in self.upstreams.iter_mut().enumerate().filter(|(_, it)| !it.is_silent) {
            let ProgressReport { commits, spools, .. } = &mut upstream.report;
            *commits = (*commits + step * upstream.speed / 100).min(Lsn(self.logged.saturating_sub(upstream.distance)));
            *spools = if upstream.lacks_spools { *spools } else { *commits };
            self.choice.on_report(index, upstream.report.clone());
        }
        match self.current.map(|index| &self.upstreams[index]) {
            Some(Upstream { refuses: true, .. }) => {
                self.needs_base_backup |= self.choice.on_lanes_broken(true);
                self.current = None;
            }
            Some(Upstream { is_silent: false, report, shares_full_link, .. }) => {
                self.ours.commits = self.ours.commits.max(report.commits);
                let feeder = if *shares_full_link { &self.upstreams[0].report } else { report };
                self.ours.spools = self.ours.spools.max(feeder.spools);
            }
            _ => {}
        }
        let to = self.choice.tick(TICK, &self.ours)?.to;
        Some(*self.current.insert(to))
    }
}

#[test]
fn a_silent_upstream_is_left_within_half_a_second_and_returned_to_once_it_has_kept_up() {
    let mut story = Story::settled(&[decoder(), decoder()]);
    story.upstreams[0].is_silent = true;
    assert_eq!((story.turns_in(350), story.turns_in(150)), (vec![], vec![1]));
    assert_eq!(story.turns_in(60_000), [0usize; 0]);
    story.upstreams[0] = Upstream { is_silent: false, speed: 200, ..story.upstreams[0].clone() };
    assert_eq!((story.turns_in(63_000), story.turns_in(5000)), (vec![], vec![0]));
}

#[test]
fn nobody_moves_while_the_primary_is_away_nor_when_it_returns() {
    let mut story = Story::settled(&[replica(), replica(), decoder()]);
    story.is_primary_up = false;
    assert_eq!(story.turns_in(300_000), [0usize; 0]);
    (story.is_primary_up, story.upstreams[0].speed, story.upstreams[1].speed) = (true, STILL, STILL);
    assert_eq!(story.turns_in(4000), [0usize; 0], "the lead is still reconnecting");
    story.upstreams[0].speed = 110;
    assert_eq!(story.turns_in(60_000), [0usize; 0], "the lead is catching up, and we could do no better");
    assert!(!story.needs_base_backup);
}

#[test]
fn a_distant_upstream_is_as_good_as_a_near_one() {
    let mut story = Story::settled(&[Upstream { distance: 300, ..decoder() }, decoder()]);
    assert_eq!(story.turns_in(60_000), [0usize; 0]);
}

#[test]
fn our_own_pause_is_not_held_against_an_upstream() {
    let mut story = Story::settled(&[decoder(), decoder()]);
    story.choice.on_report(1, ProgressReport { commits: Lsn(70_000), ..ProgressReport::default() });
    assert_eq!(story.choice.tick(Duration::from_secs(60), &story.ours), None);
}

#[test]
fn when_the_lead_is_lost_we_wait_for_its_deputy_to_reach_a_decoder() {
    let mut story = Story::settled(&[replica(), replica(), decoder()]);
    (story.upstreams[0].is_silent, story.upstreams[1].speed) = (true, STILL);
    assert_eq!(story.turns_in(1300), [1]);
    story.upstreams[1].speed = 200;
    assert_eq!(story.turns_in(60_000), [0usize; 0]);
}

#[test]
fn an_upstream_that_is_alive_but_cut_off_or_slow_is_left() {
    for (first, speed, within) in [(decoder(), STILL, 700), (replica(), STILL, 1700), (decoder(), 50, 2500)] {
        let mut story = Story::settled(&[first, decoder()]);
        story.upstreams[0].speed = speed;
        assert_eq!((story.turns_in(within), story.turns_in(60_000)), (vec![1], vec![]));
    }
}

#[test]
fn there_is_no_return_to_an_upstream_that_has_the_commits_but_not_yet_the_spools() {
    let mut story = Story::new(&[Upstream { lacks_spools: true, ..replica() }, decoder()], Some(1));
    assert_eq!(story.turns_in(60_000), [1]);
    story.upstreams[0].lacks_spools = false;
    assert_eq!(story.turns_in(6000), [0]);
}

#[test]
fn an_upstream_that_starves_its_jobs_is_left() {
    for upstream in [decoder(), replica()] {
        let mut story = Story::settled(&[upstream, decoder()]);
        story.upstreams[0].lacks_spools = true;
        assert_eq!((story.turns_in(4500), story.turns_in(60_000)), (vec![], vec![1]));
    }
}

#[test]
fn a_relay_that_is_catching_up_after_an_outage_is_left_its_link() {
    let mut story = Story::settled(&[replica(), decoder()]);
    (story.upstreams[0].speed, story.upstreams[1].is_silent) = (STILL, true);
    assert!(story.turns_in(60_000).is_empty());
    story.upstreams[1] = Upstream { speed: u32::MAX.into(), ..decoder() };
    story.upstreams[0].speed = 500;
    assert_eq!(story.turns_in(60_000), [0usize; 0]);
}

#[test]
fn a_relay_whose_full_link_we_would_share_is_left_only_on_trial_and_ever_more_seldom() {
    let mut story = Story::settled(&[replica(), Upstream { shares_full_link: true, ..decoder() }]);
    story.upstreams[0].lacks_spools = true;
    assert_eq!([15_000, 25_000, 35_000].map(|time| story.turns_in(time)), [vec![1, 0], vec![1, 0], vec![]]);
    assert_eq!(story.turns_in(1_000_000), [1, 0, 1, 0]);
}

#[test]
fn an_upstream_that_fails_again_and_again_has_to_keep_up_for_longer() {
    let mut story = Story::settled(&[decoder(), decoder()]);
    for hold in [5000, 10_000, 20_000, 20_000] {
        story.upstreams[0].is_silent = true;
        assert_eq!(story.turns_in(500), [1]);
        story.upstreams[0].is_silent = false;
        assert_eq!((story.turns_in(hold - 100), story.turns_in(1000)), (vec![], vec![0]));
    }
}

#[test]
fn an_upstream_that_follows_us_is_left_at_once() {
    let mut story = Story::settled(&[replica(), decoder()]);
    story.upstreams[0].report.route = vec![RouteId(2), OURS, RouteId(2)];
    assert_eq!((story.turns_in(50), story.turns_in(60_000)), (vec![1], vec![]));
    assert_eq!(story.choice.route(), [OURS]);
}

#[test]
fn a_base_backup_is_taken_soon_if_all_refuse_or_the_donor_does_and_late_if_one_may_yet_return() {
    let (refusing, away) = (Upstream { refuses: true, ..decoder() }, Upstream { is_silent: true, ..decoder() });
    for (other, donor, after) in [(&refusing, None, 800), (&away, Some(1), 800), (&away, None, 29_000)] {
        let mut story = Story::new(&[other.clone(), refusing.clone()], donor);
        story.turns_in(after);
        assert!(!story.needs_base_backup);
        story.turns_in(3000);
        assert!(story.needs_base_backup);
    }
}

#[test]
fn a_replica_that_has_long_had_nothing_waits_less_for_an_upstream_that_is_as_stale() {
    let mut story = Story::settled(&[replica(), decoder()]);
    (story.upstreams[0].speed, story.upstreams[1].is_silent) = (STILL, true);
    story.turns_in(60_000);
    (story.upstreams[1].is_silent, story.upstreams[1].refuses) = (false, true);
    story.turns_in(15_000);
    assert!(!story.needs_base_backup);
    story.turns_in(3000);
    assert!(story.needs_base_backup);
}

#[test]
fn no_base_backup_is_taken_while_anyone_serves_us_however_slowly() {
    let mut story = Story::new(&[Upstream { refuses: true, ..decoder() }, Upstream { speed: 50, ..decoder() }], None);
    assert!(story.turns_in(300_000).len() < 70);
    assert!(!story.needs_base_backup);
}

#[test]
fn a_return_that_closes_a_loop_is_undone_at_once_though_the_other_upstream_has_lately_failed() {
    let mut story = Story::new(&[Upstream { is_silent: true, ..replica() }, decoder()], Some(1));
    assert_eq!(story.turns_in(2000), [1]);
    story.choice.on_lanes_broken(false);
    story.upstreams[0].is_silent = false;
    story.upstreams[0].report.route = vec![OURS];
    assert_eq!(story.turns_in(1000), [1]);

    story.upstreams[0].report.route.clear();
    while story.tick() != Some(0) {}
    story.upstreams[0].report.route = vec![OURS];
    assert_eq!(story.turns_in(100), [1]);
}
