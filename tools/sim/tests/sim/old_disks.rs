//! A voter that is alone has no other to catch up from. So where its disk is behind, it must wait for whoever could
//! know, and stop when one of them says so.

use std::path::Path;
use std::time::Duration;

use freshet_consensus::admin;
use freshet_env::sim::{DiskImage, World};
use freshet_primary::{PrimaryOptions, Voter, restore};
use tokio::time::{sleep, timeout};

use crate::group::{Group, VOTERS};
use crate::nodes::{
    PATIENCE, addresses, commit, eventually, keys, launch_voter, never, shows, start_decoder, start_primary,
    start_replica, until, voter_options,
};

async fn until_ready(voter: &Voter) {
    let waited = timeout(PATIENCE, until(|| voter.status().ready)).await;
    waited.unwrap_or_else(|_| panic!("it is not ready: {:?}", voter.status().cause));
}

async fn start(world: &World, host: &str, list: &[&str]) -> Voter {
    let voter = launch_voter(world, host, voter_options(list));
    until_ready(&voter).await;
    voter
}

async fn change(world: &World, verb: &str, host: &str) -> Result<(), String> {
    let (operator, via, address) = (world.machine("operator").env(), addresses(&VOTERS), format!("{host}:1"));
    let changed = match verb {
        "add" => admin::add(&operator, &via, &address).await,
        _ => admin::remove(&operator, &via, &address).await,
    };
    changed.map_err(|broken| broken.to_string())
}

async fn shown_by(voter: &Voter) -> Vec<u16> {
    until_ready(voter).await;
    keys(&*voter.sessions().open().unwrap()).await.unwrap()
}

fn says(voter: &Voter, words: &str) -> bool {
    let status = voter.status();
    !status.ready && status.cause.is_some_and(|cause| cause.contains(words))
}

/// `v1` is backed up while alone, with key 1. It then grows to three, which commit key 2, and all lose power.
async fn grow_from_one(world: &World) -> DiskImage {
    commit(world, &start(world, "v1", &[]).await, 1).await.unwrap();
    let backup = world.machine("v1").save_disk();
    let voters = VOTERS.map(|host| launch_voter(world, host, voter_options(&VOTERS)));
    change(world, "add", "v2").await.unwrap();
    change(world, "add", "v3").await.unwrap();
    commit(world, &voters[0], 2).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    VOTERS.iter().for_each(|host| world.machine(host).power_cut());
    backup
}

#[test]
fn a_lone_voter_takes_no_second_until_its_list_names_that_one() {
    for list in [&[][..], &["v1"], &["v1", "v3"]] {
        World::run(0, async |world| {
            drop(start(&world, "v1", &[]).await);
            let _newcomers = ["v2", "v3"].map(|host| launch_voter(&world, host, voter_options(&VOTERS)));
            let _lone = start(&world, "v1", list).await;
            assert!(change(&world, "add", "v2").await.unwrap_err().contains("--voters"));
            let _listed = start(&world, "v1", &VOTERS).await;
            change(&world, "add", "v2").await.unwrap();
        });
    }
}

/// The voter's own list is right. It is away, so the learner is asked, whose list names only the two of them.
#[test]
fn a_learner_refuses_no_newcomer_for_what_its_own_list_lacks() {
    World::run(0, async |world| {
        drop(start(&world, "v1", &[]).await);
        let newcomers = ["v2", "v3"].map(|host| launch_voter(&world, host, voter_options(&["v1", host])));
        let _lone = start(&world, "v1", &VOTERS).await;
        let has_members = || newcomers[0].status().group.is_some_and(|group| group.leader.is_some());
        tokio::select! {
            () = until(has_members) => world.machine("v1").kill(),
            added = change(&world, "add", "v2") => panic!("it was never a learner: {added:?}"),
        }
        assert!(!change(&world, "add", "v3").await.unwrap_err().contains("--voters of the only voter"));
    });
}

#[test]
fn nor_does_it_do_without_a_list_afterwards() {
    World::run(0, async |world| {
        grow_from_one(&world).await;
        let others = ["v2", "v3"].map(|host| launch_voter(&world, host, voter_options(&VOTERS)));
        let unlisted = launch_voter(&world, "v1", voter_options(&[]));
        never("it takes part", || unlisted.status().ready).await;
        assert!(says(&unlisted, "--voters"));
        assert_eq!(shown_by(&others[0]).await, [1, 2]);
    });
}

#[test]
fn a_disk_from_when_the_voter_was_alone_stops_at_the_first_call_and_holds_up_nobody() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let backup = grow_from_one(&world).await;
            world.machine("v1").restore_disk(&backup);
            let aged = start(&world, "v1", &[]).await;
            let others = ["v2", "v3"].map(|host| launch_voter(&world, host, voter_options(&VOTERS)));
            eventually("it stops", || says(&aged, "empty its directory")).await;
            assert_eq!(shown_by(&others[0]).await, [1, 2]);

            VOTERS.iter().for_each(|host| world.cut("v1", host));
            let again = launch_voter(&world, "v1", voter_options(&[]));
            never("a restart makes it forget", || again.status().ready).await;
            world.machine("v1").wipe();
            world.heal_all();
            assert_eq!(shown_by(&start(&world, "v1", &VOTERS).await).await, [1, 2]);
        });
    }
}

#[test]
fn an_emptied_voter_with_init_and_no_list_makes_no_database_while_the_others_call_it() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            group.commit(1).await;
            world.machine("v1").wipe();
            group.restart_with("v1", voter_options(&[]));
            assert_eq!(shown_by(&group.voters["v1"]).await, [1]);
        });
    }
}

#[test]
fn one_that_has_made_a_second_database_stops_at_the_first_call() {
    World::run(0, async |world| {
        let group = Group::start(&world).await;
        group.cut_off("v1");
        world.machine("v1").wipe();
        let founder = start(&world, "v1", &[]).await;
        world.heal_all();
        eventually("it stops", || says(&founder, "empty its directory")).await;
    });
}

#[test]
fn a_disk_from_between_two_removals_and_their_return_waits_for_those_on_its_list() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            group.commit(1).await;
            for host in ["v2", "v3"] {
                change(&world, "remove", host).await.unwrap();
                world.machine(host).wipe();
            }
            sleep(Duration::from_secs(1)).await;
            let backup = world.machine("v1").save_disk();
            for host in ["v2", "v3"] {
                group.restart(host);
                change(&world, "add", host).await.unwrap();
            }
            group.commit(2).await;
            VOTERS.iter().for_each(|host| world.machine(host).power_cut());
            ["d1", "d2"].iter().for_each(|host| world.machine(host).pause());

            world.machine("v1").restore_disk(&backup);
            group.restart("v1");
            never("it leads alone", || group.voters["v1"].status().ready).await;
            assert!(says(&group.voters["v1"], "--voters"));
            ["v2", "v3"].into_iter().for_each(|host| group.restart(host));
            assert_eq!(shown_by(&group.voters["v1"]).await, [1, 2]);
        });
    }
}

#[test]
fn voters_that_were_removed_and_still_call_do_not_stop_the_one_that_is_left() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            change(&world, "remove", "v2").await.unwrap();
            change(&world, "remove", "v3").await.unwrap();
            for restarted in ["v2", "v1"] {
                group.restart(restarted);
                group.roles().await;
                never("it stops", || !group.leads("v1")).await;
            }
        });
    }
}

#[test]
fn the_only_voter_answers_nothing_from_a_disk_that_is_behind_its_decoder() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
            let _decoder = start_decoder(&world, "d1", &["primary"]);
            let replica = start_replica(&world, "r1", &["d1"]).await;
            let old_disk = machine.save_disk();
            commit(&world, &primary, 1).await.unwrap();
            shows(&replica, &[1]).await;
            machine.kill();
            let latest_disk = machine.save_disk();

            machine.restore_disk(&old_disk);
            let aged = launch_voter(&world, "primary", voter_options(&[]));
            never("it answers", || aged.status().ready).await;
            assert!(says(&aged, "freshet restore"));

            machine.restore_disk(&latest_disk);
            commit(&world, &start_primary(&world).await, 2).await.unwrap();
        });
    }
}

/// The decoder's disk is empty, or as old as the voter's. A second replica is as far behind as they are.
#[test]
fn nor_from_one_that_only_a_replica_is_ahead_of() {
    for (seed, is_emptied) in (0..10).zip([true, false].into_iter().cycle()) {
        World::run(seed, async |world| {
            let (primary, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
            let replicas = [start_replica(&world, "r1", &["d1"]).await, start_replica(&world, "r2", &["d1"]).await];
            world.cut("r2", "d1");
            sleep(Duration::from_secs(1)).await;
            let old_disks = ["d1", "primary"].map(|host| (world.machine(host), world.machine(host).save_disk()));
            commit(&world, &primary, 1).await.unwrap();
            shows(&replicas[0], &[1]).await;

            old_disks.iter().for_each(|(machine, disk)| machine.restore_disk(disk));
            is_emptied.then(|| world.machine("d1").wipe());
            world.reset("r2", "d1");
            world.heal_all();
            let _decoder = start_decoder(&world, "d1", &["primary"]);
            let aged = launch_voter(&world, "primary", voter_options(&[]));
            never("it answers", || aged.status().ready).await;
            assert!(says(&aged, "freshet restore"));
        });
    }
}

#[test]
fn a_replica_of_another_database_stops_no_voter_through_an_empty_decoder() {
    World::run(0, async |world| {
        let (primary, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
        let stray = start_replica(&world, "r1", &["d1"]).await;
        primary.primary().unwrap().skip_positions(1 << 20);
        commit(&world, &primary, 1).await.unwrap();
        shows(&stray, &[1]).await;
        ["d1", "primary"].iter().for_each(|host| world.machine(host).wipe());
        drop(start_primary(&world).await);
        let decoder = start_decoder(&world, "d1", &["primary"]);
        let _primary = start_primary(&world).await;
        eventually("the decoder follows", || decoder.status().ready).await;
    });
}

#[test]
fn it_stops_when_a_follower_shows_it_later_that_it_is_behind() {
    for (seed, witness) in (0..6).zip(["d1", "r1"].into_iter().cycle()) {
        World::run(seed, async |world| {
            let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
            let _decoder = start_decoder(&world, "d1", &["primary"]);
            let replica = start_replica(&world, "r1", &["d1"]).await;
            let old_disk = machine.save_disk();
            commit(&world, &primary, 1).await.unwrap();
            shows(&replica, &[1]).await;

            world.cut("d1", "primary");
            world.reset("d1", "primary");
            machine.restore_disk(&old_disk);
            let aged = start_primary(&world).await;
            aged.primary().unwrap().skip_positions(1 << 20);
            let _emptied = (witness == "r1").then(|| {
                world.machine("d1").wipe();
                start_decoder(&world, "d1", &["primary"])
            });
            world.heal_all();
            eventually("it stops", || says(&aged, "freshet restore")).await;
        });
    }
}

#[test]
fn the_only_voter_does_not_take_a_damaged_end_of_its_wal_for_a_torn_write() {
    for damage in ["zeros at the end", "zeros throughout", "missing"] {
        World::run(0, async |world| {
            let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
            sleep(Duration::from_secs(1)).await;
            for key in 0..20 {
                commit(&world, &primary, key).await.unwrap();
            }
            machine.restart();
            let (env, wal) = (machine.env(), Path::new("/data/wal"));
            let newest = wal.join(env.disk.list(wal).unwrap().iter().rfind(|name| name.ends_with(".log")).unwrap());
            let mut offsets = Vec::new();
            freshet_log::inspect_segment(&env, &newest, &mut |offset, _| offsets.push(offset)).unwrap();
            let zero_from = |offset| env.disk.open(&newest).unwrap().write_at(offset, &[0; 16 << 10]).unwrap();
            match damage {
                "zeros at the end" => zero_from(offsets[offsets.len() - 5]),
                "zeros throughout" => zero_from(0),
                _ => env.disk.remove(&newest).unwrap(),
            }

            let damaged = launch_voter(&world, "primary", voter_options(&[]));
            never("it answers", || damaged.status().ready).await;
            assert!(machine.halted().unwrap().contains("is damaged at offset"), "{damage}");

            if damage == "zeros at the end" {
                machine.restart();
                assert!(restore::from_voter(&machine.env(), &voter_options(&[])).await.unwrap().is_cut_short);
            }
        });
    }
}

/// In odd runs the power goes once more, some way into the next start.
#[test]
fn nor_does_it_take_damage_for_a_torn_write_after_a_power_cut() {
    for seed in 0..40 {
        World::run(seed, async |world| {
            let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
            sleep(Duration::from_secs(1)).await;
            for key in 0..5 {
                commit(&world, &primary, key).await.unwrap();
            }
            machine.power_cut();
            machine.restart();
            let (env, wal) = (machine.env(), Path::new("/data/wal"));
            let newest = wal.join(env.disk.list(wal).unwrap().iter().rfind(|name| name.ends_with(".log")).unwrap());
            let mut offsets = Vec::new();
            freshet_log::inspect_segment(&env, &newest, &mut |offset, _| offsets.push(offset)).unwrap();
            if seed % 2 == 1 {
                machine.power_cut_after(seed / 2);
                let _cut_short = freshet_log::Log::open_witnessed(&env, wal, voter_options(&[]).log);
                machine.reprieve();
                machine.restart();
            }
            let segment = machine.env().disk.open(&newest).unwrap();
            segment.write_at(offsets[offsets.len() - 3], &[0; 16 << 10]).unwrap();

            let damaged = launch_voter(&world, "primary", voter_options(&[]));
            eventually("it starts or stops", || damaged.status().ready || machine.halted().is_some()).await;
            assert!(machine.halted().is_some_and(|why| why.contains("is damaged at offset")), "seed {seed}");
        });
    }
}

/// The old voter has just taken a base backup, so its store has commits that its WAL lacks.
#[test]
fn an_old_voter_that_is_added_to_a_restored_group_keeps_no_lost_commit() {
    let is_told = |&seed: &u64| {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            ["d1", "d2"].iter().for_each(|host| world.machine(host).kill());
            let [leader, survivor, refilled] = group.roles().await;
            group.commit(1).await;
            group.until_whole().await;
            sleep(Duration::from_millis(500)).await;
            let (behind, fork) = (world.machine(survivor).save_disk(), group.voters[survivor].status().position);
            group.commit(2).await;
            sleep(Duration::from_millis(500)).await;

            // Stores flush at random. After one, the new WAL would begin past the fork, and show it by itself.
            if group.voters[leader].primary().unwrap().store().flushed().replay_from > fork {
                return false;
            }
            VOTERS.iter().for_each(|host| world.delay(host, refilled, Duration::from_millis(50)));
            world.machine(refilled).wipe();
            group.restart(refilled);
            eventually("it has a store", || group.voters[refilled].status().totals.base_backups == 1).await;
            [refilled, leader].iter().for_each(|host| world.machine(host).kill());

            let machine = world.machine(survivor);
            machine.restore_disk(&behind);
            machine.restart();
            restore::from_voter(&machine.env(), &voter_options(&[])).await.unwrap();
            let old = launch_voter(&world, refilled, voter_options(&[survivor, refilled]));
            let restored = start(&world, survivor, &[survivor, refilled]).await;
            commit(&world, &restored, 3).await.unwrap();
            let watching = async {
                while !old.status().ready {
                    sleep(Duration::from_millis(1)).await;
                }
                assert_eq!(shown_by(&old).await, [1, 3]);
            };
            tokio::join!(watching, async { change(&world, "add", refilled).await.unwrap() });
            true
        })
    };
    assert!((0..5).filter(is_told).count() > 0);
}

/// The removal is in the follower's log and not committed, so that one can still be elected, and send the rest.
#[test]
fn a_voter_that_loses_its_disk_while_it_removes_the_only_other_catches_up_from_that_one() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            let [leader, other, gone] = group.roles().await;
            change(&world, "remove", gone).await.unwrap();
            world.machine(gone).wipe();
            group.commit(1).await;
            sleep(Duration::from_millis(200)).await;
            world.cut_one_way(other, leader);
            timeout(Duration::from_millis(300), change(&world, "remove", other)).await.unwrap_err();

            world.machine(leader).wipe();
            world.heal_all();
            group.restart_with(leader, voter_options(&[leader, other]));
            assert_eq!(shown_by(&group.voters[leader]).await, [1]);
        });
    }
}

/// The other never hears that its removal was committed.
#[test]
fn a_damaged_voter_that_has_led_alone_does_not_give_its_files_up_for_those_of_a_removed_one() {
    World::run(0, async |world| {
        let mut group = Group::start(&world).await;
        let [leader, other, gone] = group.roles().await;
        change(&world, "remove", gone).await.unwrap();
        world.machine(gone).wipe();
        change(&world, "remove", other).await.unwrap();
        commit(&world, &group.voters[leader], 1).await.unwrap();

        let machine = world.machine(leader);
        machine.kill();
        machine.flip_bit(Path::new("/data/voter"), 20, 0);
        group.restart_with(leader, voter_options(&[leader, other]));
        never("it copies", || group.voters[leader].status().totals.base_backups > 0).await;
        assert!(says(&group.voters[leader], "freshet restore"));
    });
}

/// d1 has followed an old copy for a while, and then the latest disk is put back.
#[test]
fn a_latest_disk_that_a_follower_of_an_old_copy_has_stopped_goes_on_as_it_says() {
    for (seed, is_note_damaged) in (0..4).zip([false, true].into_iter().cycle()) {
        World::run(seed, async |world| {
            let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
            let old_disk = machine.save_disk();
            commit(&world, &primary, 1).await.unwrap();
            machine.kill();
            let latest_disk = machine.save_disk();
            machine.restore_disk(&old_disk);
            let (_aged, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
            sleep(Duration::from_secs(3)).await;

            machine.restore_disk(&latest_disk);
            let latest = launch_voter(&world, "primary", voter_options(&[]));
            eventually("it stops", || says(&latest, "its disk is behind")).await;
            assert!(says(&latest, "--trust-disk"));
            world.machine("d1").wipe();
            if is_note_damaged {
                machine.env().disk.open(Path::new("/data/behind")).unwrap().write_at(20, b"?").unwrap();
            }
            let again = launch_voter(&world, "primary", voter_options(&[]));
            eventually("it stays so", || says(&again, "its disk is behind")).await;

            let trusting = launch_voter(&world, "primary", PrimaryOptions { trust_disk: true, ..voter_options(&[]) });
            let _decoder = start_decoder(&world, "d1", &["primary"]);
            assert_eq!(shown_by(&trusting).await, [1]);
            let primary = start_primary(&world).await;
            commit(&world, &primary, 2).await.unwrap();
            shows(&start_replica(&world, "r1", &["d1"]).await, &[1, 2]).await;
        });
    }
}

/// The first was made from a copy that turns out not to be the furthest.
#[test]
fn a_second_restore_of_one_history_shares_no_position_with_the_first_and_is_not_stopped_by_its_followers() {
    World::run(0, async |world| {
        let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
        let nearer = machine.save_disk();
        commit(&world, &primary, 1).await.unwrap();
        let further = machine.save_disk();
        let restore_from = async |disk| {
            machine.restore_disk(disk);
            machine.restart();
            restore::from_voter(&machine.env(), &voter_options(&[])).await.unwrap();
            launch_voter(&world, "primary", voter_options(&[]))
        };
        let (first, _decoder) = (restore_from(&nearer).await, start_decoder(&world, "d1", &["primary"]));
        let replica = start_replica(&world, "r1", &["d1"]).await;
        first.primary().unwrap().skip_positions(100 << 20);
        commit(&world, &first, 2).await.unwrap();
        shows(&replica, &[2]).await;
        sleep(Duration::from_secs(5)).await;

        let second = restore_from(&further).await;
        assert_eq!(shown_by(&second).await, [1]);
        assert!(commit(&world, &second, 3).await.unwrap() > replica.status().position);
        never("it stops", || !second.status().ready).await;
        assert!(replica.status().cause.unwrap().contains("another history"));
    });
}
