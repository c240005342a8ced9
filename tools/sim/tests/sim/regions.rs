//! A region of four replicas, a round trip of 140 ms from the decoders. Here connections cost no handshake for
//! encryption and no slow start, so the lag is held to well under the two seconds that we aim for.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_decoder::Decoder;
use freshet_env::sim::{Machine, World};
use freshet_primary::Voter;
use freshet_replica::Replica;
use tokio::time::{Instant, sleep, timeout};

use crate::nodes::{DECODERS, PATIENCE, start_decoder, start_primary, start_replica, until};

const REGION: [(&str, &[&str]); 4] = [
    ("r1", &["d1", "d2"]),
    ("r2", &["r1", "d1", "d2"]),
    ("r3", &["r1", "r2", "d1", "d2"]),
    ("r4", &["r1", "r2", "r3", "d1", "d2"]),
];
const ONE_WAY: Duration = Duration::from_millis(70);

struct Region {
    _home: ([Decoder; 2], Voter),
    replicas: Vec<(&'static str, Replica)>,
}

#[derive(Debug, Default)]
struct Seen {
    lag_seconds_max: f64,
    /// Each replica and an upstream that it followed, as "r2<r1".
    links: BTreeSet<String>,
}

impl Region {
    async fn start(world: &World) -> Region {
        each_long_link(|near, far| world.delay(near, far, ONE_WAY));
        let _home = (DECODERS.map(|host| start_decoder(world, host, &["primary"])), start_primary(world).await);
        let mut replicas = Vec::new();
        for (host, upstreams) in REGION {
            replicas.push((host, start_replica(world, host, upstreams).await));
        }
        sleep(Duration::from_millis(2000 + world.random(1000))).await;
        Region { _home, replicas }
    }

    async fn watch(&self, seconds: u64, except: &str) -> Seen {
        let (mut seen, end) = (Seen::default(), Instant::now() + Duration::from_secs(seconds));
        while Instant::now() < end {
            for (host, replica) in self.replicas.iter().filter(|(host, _)| *host != except) {
                let status = replica.status();
                seen.lag_seconds_max = seen.lag_seconds_max.max(status.lag_seconds.unwrap_or(f64::MAX));
                seen.links.extend(status.upstream.map(|upstream| format!("{host}<{}", upstream.replace(":1", ""))));
            }
            sleep(Duration::from_millis(10)).await;
        }
        seen
    }

    fn base_backups(&self) -> Vec<u64> {
        self.replicas.iter().map(|(_, replica)| replica.status().totals.base_backups).collect()
    }
}

impl Seen {
    fn links(&self) -> String {
        self.links.iter().cloned().collect::<Vec<_>>().join(" ")
    }
}

fn each_long_link(act: impl Fn(&str, &str)) {
    DECODERS.iter().for_each(|near| REGION.iter().for_each(|(far, _)| act(near, far)));
}

#[test]
fn whichever_node_falls_silent_the_others_stay_fresh_on_one_copy() {
    let stories = [
        ("d1", "r1<d1 r1<d2 r2<r1 r3<r1 r4<r1"),
        ("r1", "r2<d1 r2<r1 r3<r1 r3<r2 r4<r1 r4<r2"),
        ("r2", "r1<d1 r3<r1 r4<r1"),
    ];
    for (seed, (lost, links)) in (0..18).zip(stories.into_iter().cycle()) {
        World::run(seed, async |world| {
            let region = Region::start(&world).await;
            [Machine::pause, Machine::power_cut][seed as usize % 2](&world.machine(lost));
            let seen = region.watch(15, lost).await;
            assert!(seen.lag_seconds_max < 1.0 && seen.links() == links, "without {lost}: {seen:?}");
        });
    }
}

#[test]
fn replicas_return_to_an_upstream_that_has_recovered_without_a_gap() {
    for (seed, paused) in (0..6).zip(["d1", "r1"].into_iter().cycle()) {
        World::run(seed, async |world| {
            let region = Region::start(&world).await;
            world.machine(paused).pause();
            sleep(Duration::from_secs(12)).await;
            world.machine(paused).resume();
            sleep(Duration::from_secs(3)).await;
            let seen = region.watch(10, "").await;
            assert!(seen.lag_seconds_max < 0.2 && seen.links.len() > 4, "after {paused} has resumed: {seen:?}");
            assert_eq!(region.watch(1, "").await.links(), "r1<d1 r2<r1 r3<r1 r4<r1");
        });
    }
}

#[test]
fn a_primary_that_is_away_moves_no_replica() {
    World::run(0, async |world| {
        let region = Region::start(&world).await;
        world.machine("primary").pause();
        let mut seen = region.watch(60, "").await;
        world.machine("primary").resume();
        seen.links.extend(region.watch(10, "").await.links);
        assert_eq!((seen.links(), region.base_backups()), ("r1<d1 r2<r1 r3<r1 r4<r1".into(), vec![1; 4]));
    });
}

#[test]
fn a_region_that_was_cut_off_catches_up_through_its_lead_even_if_that_takes_a_base_backup() {
    for (seed, (seconds, backups)) in (0..4).zip([(30, 1), (300, 2)].into_iter().cycle()) {
        World::run(seed, async |world| {
            let region = Region::start(&world).await;
            each_long_link(|near, far| world.cut(near, far));
            sleep(Duration::from_secs(seconds)).await;
            world.heal_all();
            let is_fresh = |(_, replica): &(_, Replica)| replica.status().lag_seconds.is_some_and(|lag| lag < 0.2);
            timeout(PATIENCE, until(|| region.replicas.iter().all(is_fresh))).await.expect("all catch up");
            // A replica that had its base backup from a decoder would be following that now.
            assert_eq!(region.watch(10, "r1").await.links(), "r2<r1 r3<r1 r4<r1");
            assert_eq!(region.base_backups(), [backups; 4]);
        });
    }
}
