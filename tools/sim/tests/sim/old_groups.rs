//! A whole group is behind: all its disks are old, or its members have been replaced. It must stop once anyone shows that.

use std::time::Duration;

use freshet_consensus::admin;
use freshet_env::sim::{DiskImage, World};
use freshet_primary::{PrimaryOptions, Voter, restore};
use freshet_replica::Replica;
use tokio::time::{sleep, timeout};

use crate::group::{Group, VOTERS};
use crate::nodes::{
    DECODERS, addresses, commit, eventually, launch_replica, launch_voter, never, start_decoder, start_primary,
    start_replica, voter_options,
};

const PRESENT: [&str; 3] = ["v1", "v4", "v5"];

fn has_stopped(voter: &Voter) -> bool {
    let status = voter.status();
    !status.ready && status.cause.is_some_and(|cause| cause.contains("its disk is behind"))
}

fn save(world: &World) -> [DiskImage; 3] {
    VOTERS.map(|host| world.machine(host).save_disk())
}

fn put_back(group: &mut Group, disks: &[DiskImage]) {
    VOTERS.iter().zip(disks).for_each(|(host, disk)| group.world.machine(host).restore_disk(disk));
    VOTERS.into_iter().for_each(|host| group.restart(host));
}

/// The snapshot has key 1, and the followers key 2 as well.
async fn after_a_snapshot(world: &World) -> (Group, [DiskImage; 3]) {
    let group = Group::start(world).await;
    group.commit(1).await;
    let snapshot = save(world);
    group.commit(2).await;
    group.replicas_show(&[1, 2]).await;
    VOTERS.iter().for_each(|host| world.machine(host).kill());
    (group, snapshot)
}

#[test]
fn voters_that_are_all_put_back_to_one_snapshot_elect_nobody_while_a_follower_is_ahead() {
    for (seed, are_decoders_emptied) in (0..6).zip([false, true].into_iter().cycle()) {
        World::run(seed, async |world| {
            let (mut group, snapshot) = after_a_snapshot(&world).await;
            let latest = save(&world);
            if are_decoders_emptied {
                DECODERS.iter().for_each(|host| world.machine(host).wipe());
                group.decoders = DECODERS.map(|host| start_decoder(&world, host, &VOTERS));
            }
            put_back(&mut group, &snapshot);
            never("one leads", || VOTERS.iter().any(|host| group.leads(host))).await;
            assert!(group.voters.values().all(has_stopped));

            put_back(&mut group, &latest);
            group.commit(3).await;
            group.replicas_show(&[1, 2, 3]).await;
        });
    }
}

/// No follower is left to tell them again. Then only one is given its latest disk.
#[test]
fn they_wait_through_a_restart_and_go_on_by_themselves_once_a_log_goes_so_far() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let (mut group, snapshot) = after_a_snapshot(&world).await;
            let latest = world.machine("v1").save_disk();
            put_back(&mut group, &snapshot);
            eventually("all stop", || group.voters.values().all(has_stopped)).await;
            sleep(Duration::from_secs(1)).await;
            DECODERS.iter().for_each(|host| world.machine(host).kill());
            VOTERS.into_iter().for_each(|host| group.restart(host));
            never("one leads", || VOTERS.iter().any(|host| group.leads(host))).await;
            assert!(group.voters.values().all(has_stopped));

            world.machine("v1").restore_disk(&latest);
            group.restart("v1");
            group.until_whole().await;
            group.decoders = DECODERS.map(|host| start_decoder(&world, host, &VOTERS));
            group.commit(3).await;
            group.replicas_show(&[1, 2, 3]).await;
        });
    }
}

#[test]
fn they_all_stop_if_they_hear_of_it_only_later_and_go_on_as_they_say() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let (mut group, snapshot) = after_a_snapshot(&world).await;
            VOTERS.iter().for_each(|voter| DECODERS.iter().for_each(|decoder| world.cut(voter, decoder)));
            put_back(&mut group, &snapshot);
            group.commit(3).await;
            group.until_whole().await;
            let [_, _, told] = group.roles().await;
            world.reset(told, "d1");
            world.heal(told, "d1");
            eventually("all stop", || group.voters.values().all(has_stopped)).await;

            ["d1", "d2", "r1", "r2"].iter().for_each(|host| world.machine(host).wipe());
            for host in VOTERS {
                group.restart_with(host, PrimaryOptions { trust_disk: true, ..voter_options(&VOTERS) });
            }
            group.commit(4).await;
        });
    }
}

/// A restore is rehearsed on a copy of v1's disk, and r3 follows that. It is then pointed at the group's decoders.
async fn stray_from_a_rehearsal(world: &World) -> Replica {
    let machine = world.machine("primary");
    machine.restore_disk(&world.machine("v1").save_disk());
    machine.restart();
    restore::from_voter(&machine.env(), &voter_options(&[])).await.unwrap();
    let _copy = (start_primary(world).await, start_decoder(world, "d3", &["primary"]));
    let _follower = start_replica(world, "r3", &["d3"]).await;
    sleep(Duration::from_secs(2)).await;
    machine.kill();
    launch_replica(world, "r3", &DECODERS)
}

#[test]
fn a_replica_of_a_restored_copy_stops_no_voter_of_a_group_that_is_running() {
    for (seed, outage_ms) in (0..5).map(|seed| (seed, 900)).chain((0..4).map(|seed| (seed, 225 * seed))) {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            group.commit(1).await;
            let stray = stray_from_a_rehearsal(&world).await;
            never("a voter stops", || group.voters.values().any(has_stopped)).await;
            assert!(stray.status().cause.is_some_and(|cause| cause.contains("on another history")));

            let [leader, ..] = group.roles().await;
            world.machine(leader).kill();
            sleep(Duration::from_millis(outage_ms)).await;
            group.restart(leader);
            group.until_whole().await;
            group.commit(2).await;
            group.replicas_show(&[1, 2]).await;
        });
    }
}

/// Nothing tells this from disks that have been put back to before a real restore.
#[test]
fn but_voters_that_all_start_together_take_its_word() {
    World::run(0, async |world| {
        let mut group = Group::start(&world).await;
        group.commit(1).await;
        let _stray = stray_from_a_rehearsal(&world).await;
        sleep(Duration::from_secs(2)).await;
        VOTERS.into_iter().for_each(|host| group.restart(host));
        never("one leads", || VOTERS.iter().any(|host| group.leads(host))).await;
        assert!(group.voters.values().all(has_stopped));
    });
}

/// The one that has kept running can elect nobody alone.
#[test]
fn so_does_a_majority_that_starts_with_no_leader_until_it_is_told_to_trust_its_disks() {
    World::run(0, async |world| {
        let mut group = Group::start(&world).await;
        group.commit(1).await;
        let _stray = stray_from_a_rehearsal(&world).await;
        sleep(Duration::from_secs(2)).await;
        let [leader, other, _] = group.roles().await;
        [leader, other].into_iter().for_each(|host| group.restart(host));
        eventually("both stop", || has_stopped(&group.voters[leader]) && has_stopped(&group.voters[other])).await;
        for host in [leader, other] {
            group.restart_with(host, PrimaryOptions { trust_disk: true, ..voter_options(&VOTERS) });
        }
        group.commit(2).await;
        group.replicas_show(&[1, 2]).await;
    });
}

/// v1, v2 and v3 become v1, v4 and v5, which commit key 2. Then v1 is put back to before that, v3 is emptied, and the
/// three are started as at first, cut off from the newcomers. Returns those.
async fn revive_old_members(group: &mut Group) -> [Voter; 2] {
    let (world, via) = (group.world.clone(), addresses(&["v1", "v3", "v4", "v5"]));
    group.commit(1).await;
    sleep(Duration::from_secs(1)).await;
    let (backup, operator) = (world.machine("v1").save_disk(), world.machine("operator").env());
    world.machine("v2").kill();
    let options = || PrimaryOptions { init: false, ..voter_options(&PRESENT) };
    let newcomers = ["v4", "v5"].map(|host| launch_voter(&world, host, options()));
    sleep(Duration::from_secs(5)).await;
    admin::remove(&operator, &via, "v2:1").await.unwrap();
    admin::add(&operator, &via, "v4:1").await.unwrap();
    admin::add(&operator, &via, "v5:1").await.unwrap();
    admin::remove(&operator, &via, "v3:1").await.unwrap();
    admin::lead(&operator, &via, "v4:1").await.unwrap();
    eventually("v4 leads", || newcomers[0].status().is_leader()).await;
    commit(&world, &newcomers[0], 2).await.unwrap();
    sleep(Duration::from_secs(1)).await;

    VOTERS.iter().for_each(|old| ["v4", "v5"].iter().for_each(|new| world.cut(old, new)));
    world.machine("v1").restore_disk(&backup);
    world.machine("v3").wipe();
    VOTERS.into_iter().for_each(|host| group.restart(host));
    newcomers
}

#[test]
fn removed_voters_that_a_decoder_reaches_elect_nobody() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            let _newcomers = revive_old_members(&mut group).await;
            never("one leads", || VOTERS.iter().any(|host| group.leads(host))).await;
            assert!(has_stopped(&group.voters["v1"]) && has_stopped(&group.voters["v2"]));
        });
    }
}

#[test]
fn those_that_have_elected_a_leader_all_stop_once_a_present_voter_reaches_one() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            DECODERS.iter().for_each(|host| world.machine(host).kill());
            let newcomers = revive_old_members(&mut group).await;
            group.until_whole().await;
            sleep(Duration::from_secs(1)).await;
            world.heal_all();
            eventually("all stop", || group.voters.values().all(has_stopped)).await;
            eventually("the present ones go on", || newcomers.iter().all(|it| it.status().ready)).await;
        });
    }
}

/// The two that were removed never hear from the present group, which has no reason to call them.
#[test]
fn so_do_they_once_their_old_fellow_is_of_the_present_group_again() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            DECODERS.iter().for_each(|host| world.machine(host).kill());
            let newcomers = revive_old_members(&mut group).await;
            group.until_whole().await;
            world.machine("v1").wipe();
            ["v2", "v3"].iter().for_each(|host| world.cut("v1", host));
            ["v4", "v5"].iter().for_each(|host| world.heal("v1", host));
            group.restart_with("v1", voter_options(&PRESENT));
            eventually("v1 is back", || group.voters["v1"].status().ready).await;
            world.heal_all();
            eventually("they stop", || has_stopped(&group.voters["v2"]) && has_stopped(&group.voters["v3"])).await;
            never("a present one stops", || newcomers.iter().chain([&group.voters["v1"]]).any(has_stopped)).await;
        });
    }
}

#[test]
fn adding_a_voter_that_has_stopped_for_good_is_refused_and_says_what_to_do() {
    World::run(0, async |world| {
        let mut group = Group::start(&world).await;
        DECODERS.iter().for_each(|host| world.machine(host).kill());
        let newcomers = revive_old_members(&mut group).await;
        group.until_whole().await;
        sleep(Duration::from_secs(1)).await;
        world.heal_all();
        eventually("all stop", || group.voters.values().all(has_stopped)).await;
        eventually("the present ones go on", || newcomers.iter().all(|it| it.status().ready)).await;

        let (operator, via) = (world.machine("operator").env(), addresses(&["v4", "v5"]));
        let add =
            async || timeout(Duration::from_secs(60), admin::add(&operator, &via, "v2:1")).await.expect("it ends");
        assert!(add().await.unwrap_err().to_string().contains("on an empty directory"));
        world.machine("v2").wipe();
        group.restart_with("v2", PrimaryOptions { init: false, ..voter_options(&["v2", "v4", "v5"]) });
        add().await.unwrap();
    });
}
