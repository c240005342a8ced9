//! The ways in which the protocol before Raft lost commits. Each is told again here, and must lose none.

use std::path::Path;
use std::time::Duration;

use freshet_consensus::admin;
use freshet_env::sim::World;
use freshet_primary::PrimaryOptions;
use tokio::time::{sleep, timeout};

use crate::group::{Group, VOTERS};
use crate::nodes::{RETAIN_BYTES, addresses, eventually, keys, never, until, voter_options};

/// Of the two voters that hold the commit, one is away and the other has lost it. The third must not be elected.
#[test]
fn a_commit_that_is_left_on_one_disk_is_waited_for() {
    for seed in 0..18 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            let [leader, forgetful, lagging] = group.roles().await;
            let (machine, before) = (world.machine(forgetful), world.machine(forgetful).save_disk());
            group.cut_off(lagging);
            group.commit(1).await;
            group.commit(2).await;

            group.cut_off(leader);
            if seed % 2 == 0 {
                world.machine(leader).power_cut();
            }
            match seed % 3 {
                0 => machine.wipe(),
                1 => machine.restore_disk(&before),
                _ => {
                    let wal = Path::new("/data/wal");
                    let oldest = machine.env().disk.list(wal).unwrap().into_iter().find(|name| name.ends_with(".log"));
                    machine.flip_bit(&wal.join(oldest.unwrap()), 20, 0);
                }
            }
            world.reset(lagging, leader);
            world.reset(lagging, forgetful);
            world.heal(lagging, forgetful);
            group.restart(forgetful);
            never("a voter that lacks the commits leads", || group.leads(forgetful) || group.leads(lagging)).await;

            world.heal_all();
            if seed % 2 == 0 {
                group.restart(leader);
            }
            group.commit(3).await;
            group.replicas_show(&[1, 2, 3]).await;
            group.until_whole().await;
        });
    }
}

#[test]
fn a_voter_that_is_told_of_too_few_others_makes_no_second_primary() {
    for seed in 0..6 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            let [leader, other, mistyped] = group.roles().await;
            group.commit(1).await;
            group.cut_off(mistyped);
            let list = &[vec![], vec![mistyped], vec![mistyped, other]][seed as usize % 3];
            group.restart_with(mistyped, PrimaryOptions { trust_disk: seed >= 3, ..voter_options(list) });
            never("it leads", || group.leads(mistyped) || !group.leads(leader)).await;

            group.commit(2).await;
            world.heal_all();
            group.until_whole().await;
            group.replicas_show(&[1, 2]).await;
        });
    }
}

#[test]
fn no_new_database_is_made_while_any_voter_may_hold_the_old_one() {
    World::run(0, async |world| {
        let mut group = Group::start(&world).await;
        let [survivor, first, second] = group.roles().await;
        group.cut_off(survivor);
        for host in [first, second] {
            world.machine(host).wipe();
            group.restart(host);
        }
        never("an empty voter is ready", || [first, second].iter().any(|host| group.voters[host].status().ready)).await;
    });
}

/// No decoder or replica is a copy that counts, so none needs to keep anything for the primary's sake.
#[test]
fn decoders_keep_to_their_cap_with_every_replica_away_and_the_leaders_disk_can_still_be_lost() {
    World::run(0, async |world| {
        let mut group = Group::start(&world).await;
        ["r1", "r2", "d2"].iter().for_each(|host| world.machine(host).pause());
        let all: Vec<u16> = (0..(4 * RETAIN_BYTES / 200) as u16).collect();
        for &key in &all {
            group.commit(key).await;
        }
        sleep(Duration::from_secs(2)).await;
        assert!(group.decoders[0].status().disk.log_bytes <= RETAIN_BYTES);

        let [leader, ..] = group.roles().await;
        world.machine(leader).wipe();
        group.restart(leader);
        ["r1", "r2", "d2"].iter().for_each(|host| world.machine(host).resume());
        group.replicas_show(&all).await;
    });
}

#[test]
fn an_empty_voter_takes_its_base_backup_at_once() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let options = || PrimaryOptions { retain_bytes: 16 << 10, ..voter_options(&VOTERS) };
            let mut group = Group::start_with(&world, |_| options()).await;
            group.commit(1).await;
            sleep(Duration::from_secs(40)).await;
            let [_, emptied, _] = group.roles().await;
            world.machine(emptied).wipe();
            group.restart_with(emptied, options());
            let voter = &group.voters[emptied];
            timeout(Duration::from_secs(3), until(|| voter.status().ready)).await.expect("it does not idle first");
            assert_eq!(voter.status().totals.base_backups, 1);
            assert_eq!(keys(&*voter.sessions().open().unwrap()).await.unwrap(), [1]);
        });
    }
}

#[test]
fn a_voter_that_returns_after_it_was_removed_does_not_pass_for_healthy_and_counts_once_it_is_added() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            let (operator, via) = (world.machine("operator").env(), addresses(&VOTERS));
            let [leader, other, removed] = group.roles().await;
            world.machine(removed).power_cut();
            admin::remove(&operator, &via, &format!("{removed}:1")).await.unwrap();
            group.restart(removed);
            never("it looks healthy", || group.voters[removed].status().ready || !group.leads(leader)).await;

            admin::add(&operator, &via, &format!("{removed}:1")).await.unwrap();
            eventually("it is ready", || group.voters[removed].status().ready).await;
            world.machine(other).power_cut();
            group.commit(1).await;
            group.replicas_show(&[1]).await;
        });
    }
}

#[test]
fn all_voters_lose_power_at_once() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let mut group = Group::start(&world).await;
            group.commit(1).await;
            VOTERS.iter().for_each(|host| world.machine(host).power_cut());
            VOTERS.iter().for_each(|host| group.restart(host));
            group.commit(2).await;
            group.replicas_show(&[1, 2]).await;
        });
    }
}
