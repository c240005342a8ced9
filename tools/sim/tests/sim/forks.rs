//! Every voter is started on an old disk, so the log forks. Whoever holds the lost commits must stop, say so and keep
//! them; whoever does not must go on.
//!
//! Each story is told twice. Three voters are told to trust their disks, so they go on, and use positions again. A lone one leads until it hears of the fork,
//! and is then restored, to accept the loss.

use std::time::Duration;

use freshet_decoder::Decoder;
use freshet_env::sim::{DiskImage, World};
use freshet_primary::{PrimaryOptions, Voter, restore};
use freshet_replica::Replica;
use freshet_types::{Lsn, SqlState};
use tokio::time::{sleep, timeout};

use crate::group::VOTERS;
use crate::nodes::{
    commit, eventually, keys, launch_replica, launch_voter, never, shows, start_decoder, start_replica, until,
    voter_options,
};

const GROUPS: [&[&str]; 2] = [&VOTERS, &["primary"]];

/// Key 1 is on both histories, and key 2 only on the lost one, which d2 and r2 hold and d1 and r1 do not.
struct Fork {
    /// The leader is first.
    voters: Vec<Voter>,
    decoders: [Decoder; 2],
    replicas: [Replica; 2],
    latest_disks: Vec<DiskImage>,
    lost_at: Lsn,
}

impl Fork {
    /// The lost history is longer than the other by about `lead_bytes`.
    async fn make(world: &World, hosts: &[&str], lead_bytes: u64) -> Fork {
        let voters = start(world, hosts).await;
        let decoders = ["d1", "d2"].map(|host| start_decoder(world, host, hosts));
        let replicas =
            [start_replica(world, "r1", &["d1", "d2"]).await, start_replica(world, "r2", &["d2", "d1"]).await];
        commit(world, &voters[0], 1).await.unwrap();
        shows(&replicas[0], &[1]).await;
        hosts.iter().for_each(|host| world.cut("d1", host));
        world.cut("r1", "d2");
        sleep(Duration::from_millis(100)).await;
        let old_disks = save(world, hosts);

        voters[0].primary().unwrap().skip_positions(lead_bytes);
        let lost_at = commit(world, &voters[0], 2).await.unwrap();
        shows(&replicas[1], &[1, 2]).await;
        sleep(Duration::from_secs(2)).await;
        hosts.iter().for_each(|host| world.machine(host).kill());
        let latest_disks = save(world, hosts);

        Fork { voters: fork_at(world, hosts, &old_disks).await, decoders, replicas, latest_disks, lost_at }
    }
}

/// The leader is first.
async fn start(world: &World, hosts: &[&str]) -> Vec<Voter> {
    let options = || PrimaryOptions { trust_disk: hosts.len() > 1, ..voter_options(hosts) };
    let mut voters = Vec::from_iter(hosts.iter().map(|host| launch_voter(world, host, options())));
    eventually("they are ready", || voters.iter().all(|voter| voter.status().ready)).await;
    voters.sort_by_key(|voter| !voter.status().is_leader());
    voters
}

fn save(world: &World, hosts: &[&str]) -> Vec<DiskImage> {
    hosts.iter().map(|host| world.machine(host).save_disk()).collect()
}

fn put_back(world: &World, hosts: &[&str], disks: &[DiskImage]) {
    hosts.iter().zip(disks).for_each(|(host, disk)| world.machine(host).restore_disk(disk));
}

/// The voters use positions again, with d1 following. A lone one does so until d2 can reach it.
async fn fork_at(world: &World, hosts: &[&str], old_disks: &[DiskImage]) -> Vec<Voter> {
    put_back(world, hosts, old_disks);
    for host in hosts {
        world.reset("d1", host);
        world.heal("d1", host);
    }
    if let [lone] = hosts {
        world.cut("d2", lone);
        let aged = start(world, hosts).await.remove(0);
        sleep(Duration::from_secs(1)).await;
        world.reset("d2", lone);
        world.heal("d2", lone);
        eventually("it stops", || aged.status().cause.is_some_and(|it| it.contains("its disk is behind"))).await;
        world.machine(lone).restart();
        restore::from_voter(&world.machine(lone).env(), &voter_options(&[])).await.unwrap();
    }
    start(world, hosts).await
}

fn in_each_group(seed: u64, story: impl AsyncFn(&World, &[&str])) {
    GROUPS.iter().for_each(|hosts| World::run(seed, async |world| story(&world, hosts).await));
}

fn says_forked(cause: Option<String>) -> bool {
    cause.is_some_and(|cause| cause.contains("the primary has gone on without"))
}

#[test]
fn a_follower_on_the_lost_history_stops_however_far_ahead_it_is_and_never_mixes_the_two() {
    for (seed, lead_bytes) in (0..9).zip([1, 1 << 20, 9 << 30].into_iter().cycle()) {
        in_each_group(seed, async |world, hosts| {
            let Fork { voters, decoders: [_d1, d2], replicas: [r1, r2], lost_at, .. } =
                Fork::make(world, hosts, lead_bytes).await;
            let refusal = r2.database().await_fresh(Duration::from_millis(1)).await.unwrap_err();
            assert_eq!(refusal.state, SqlState::CANNOT_CONNECT_NOW);
            let have_stopped = || [d2.status(), r2.status()].into_iter().all(|it| !it.ready && says_forked(it.cause));
            timeout(Duration::from_secs(3), until(have_stopped)).await.expect("both say so");
            assert_eq!(keys(&*r2.database()).await.unwrap_err().state, SqlState::CANNOT_CONNECT_NOW);

            // The new history passes the place where they stand, and r1 could now reach the lost one too.
            let held = (d2.status().position, r2.status().position);
            world.reset("r1", "d2");
            world.heal_all();
            voters[0].primary().unwrap().skip_positions(lead_bytes);
            commit(world, &voters[0], 3).await.unwrap();
            shows(&r1, &[1, 3]).await;
            never("one of them goes on", || !have_stopped()).await;
            assert!(voters[0].status().position > held.0 && held.1 > lost_at);
            assert_eq!((d2.status().position, r2.status().position), held);
            assert_eq!((d2.status().totals.refills, r2.status().totals.base_backups), (0, 1));
        });
    }
}

#[test]
fn it_stays_stopped_through_a_restart_and_goes_on_once_the_primary_has_its_latest_disk_again() {
    for seed in 0..5 {
        in_each_group(seed, async |world, hosts| {
            let Fork { voters, decoders: _decoders, latest_disks, .. } = Fork::make(world, hosts, 1).await;
            commit(world, &voters[0], 3).await.unwrap();
            // So long that no decoder's log goes back to where it stands.
            sleep(Duration::from_secs(300)).await;
            let r2 = launch_replica(world, "r2", &["d2", "d1"]);
            eventually("it says so", || says_forked(r2.status().cause)).await;
            never("it answers", || r2.status().ready).await;

            if hosts.len() == 1 {
                // Or it would show that this disk lacks key 3.
                world.machine("d1").wipe();
            }
            put_back(world, hosts, &latest_disks);
            let voters = start(world, hosts).await;
            commit(world, &voters[0], 4).await.unwrap();
            shows(&r2, &[1, 2, 4]).await;
            assert_eq!(r2.status().totals.base_backups, 0);
        });
    }
}

#[test]
fn emptying_its_directory_gives_the_lost_commits_up() {
    in_each_group(0, async |world, hosts| {
        let Fork { voters, decoders: _decoders, .. } = Fork::make(world, hosts, 9 << 30).await;
        commit(world, &voters[0], 3).await.unwrap();
        world.machine("r2").wipe();
        shows(&start_replica(world, "r2", &["d2", "d1"]).await, &[1, 3]).await;
    });
}

/// A replica that changes upstream keeps the old commit lane for a while, and takes each record from the first to bring it.
#[test]
fn two_lanes_that_bring_different_histories_are_not_spliced() {
    for seed in 0..5 {
        in_each_group(seed, async |world, hosts| {
            let voters = start(world, hosts).await;
            let _decoders = ["d1", "d2"].map(|host| start_decoder(world, host, hosts));
            let replica = start_replica(world, "r1", &["d2", "d1"]).await;
            sleep(Duration::from_secs(8)).await;
            hosts.iter().for_each(|host| world.cut("d1", host));
            world.cut_one_way("d2", "r1");
            sleep(Duration::from_millis(20)).await;
            let old_disks = save(world, hosts);
            commit(world, &voters[0], 2).await.unwrap();
            eventually("it turns", || replica.status().upstream.as_deref() == Some("d1:1")).await;
            sleep(Duration::from_millis(100)).await;
            world.heal("d2", "r1");
            shows(&replica, &[2]).await;

            let voters = fork_at(world, hosts, &old_disks).await;
            voters[0].primary().unwrap().skip_positions(1000);
            commit(world, &voters[0], 3).await.unwrap();
            eventually("it stops", || says_forked(replica.status().cause)).await;
            assert!(replica.status().position < voters[0].status().position);
        });
    }
}
