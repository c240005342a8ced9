//! A replica gives up its store only for one that is whole, newer and of the same history.

use std::path::Path;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::{Voter, restore};
use freshet_replica::Replica;
use freshet_store::{EngineKind, Store, StoreOptions};
use freshet_types::Lsn;
use tokio::time::sleep;

use crate::nodes::{
    commit, eventually, keys, launch_replica, never, shows, start_decoder, start_primary, start_replica, voter_options,
};

/// How far each store in the stopped replica's directory goes, if it can be opened.
fn stores(world: &World) -> Vec<Option<Lsn>> {
    world.machine("r1").restart();
    let (env, dir) = (world.machine("r1").env(), Path::new("/data/store"));
    let options = StoreOptions { memory_bytes: 16 << 20, engine: EngineKind::Simulated, segment_bytes: 0 };
    let open = |name: &String| Store::open(&env, &dir.join(name), options).ok().map(|store| store.applied());
    env.disk.list(dir).unwrap().iter().map(open).collect()
}

#[test]
fn the_old_store_outlasts_a_base_backup_that_is_cut_short() {
    for seed in 0..5 {
        World::run(seed, async |world| {
            let (primary, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
            let replica = start_replica(&world, "r1", &["d1"]).await;
            let first = commit(&world, &primary, 0).await.unwrap();
            shows(&replica, &[0]).await;
            replica.stop().await;
            let all: Vec<u16> = (0..2000).collect();
            for &key in &all[1..] {
                commit(&world, &primary, key).await.unwrap();
                sleep(Duration::from_millis(2)).await;
            }

            world.cap("d1", "r1", Some(20_000));
            let replica = launch_replica(&world, "r1", &["d1"]);
            eventually("it needs a base backup", || replica.status().base_backup.is_some()).await;
            sleep(Duration::from_secs(3)).await;
            world.machine("r1").power_cut();
            assert!(stores(&world).into_iter().any(|applied| applied >= Some(first)));

            world.cap("d1", "r1", None);
            shows(&start_replica(&world, "r1", &["d1"]).await, &all).await;
            assert_eq!(stores(&world).len(), 1, "and it goes once the new one is whole");
        });
    }
}

/// With about one seed in three the primary hears of those commits first, and stops before it offers one.
#[test]
fn a_replica_that_needs_a_base_backup_takes_none_that_lacks_its_commits() {
    let mut refusals = 0;
    for seed in 0..12 {
        World::run(seed, async |world| {
            let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
            let (_decoder, replica) =
                (start_decoder(&world, "d1", &["primary"]), start_replica(&world, "r1", &["d1"]).await);
            let old_disk = machine.save_disk();
            let lost_at = commit(&world, &primary, 1).await.unwrap();
            shows(&replica, &[1]).await;
            replica.stop().await;
            sleep(Duration::from_secs(300)).await;
            world.cap("d1", "primary", Some(500));
            let replica = launch_replica(&world, "r1", &["d1"]);
            eventually("it gives up following", || replica.status().totals.refills == 1).await;

            machine.restore_disk(&old_disk);
            world.machine("d1").wipe();
            world.cap("d1", "primary", None);
            let (primary, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
            primary.primary().unwrap().skip_positions(1 << 20);
            let has_refused = || replica.status().cause.is_some_and(|it| it.contains("lacks commits"));
            let has_stopped = || primary.status().cause.is_some_and(|it| it.contains("its disk is behind"));
            eventually("one of them says why", || has_refused() || has_stopped()).await;
            refusals += u32::from(has_refused());
            never("it takes one", || replica.status().base_backup.is_some()).await;
            assert!(stores(&world).into_iter().any(|applied| applied >= Some(lost_at)));
        });
    }
    assert!(refusals > 0, "no replica was offered one");
}

/// r1 answers with key 0, and is then cut off until no upstream goes back far enough. It is now copying, slowly.
async fn copying(world: &World, primary: &Voter) -> Replica {
    let replica = start_replica(world, "r1", &["d1"]).await;
    commit(world, primary, 0).await.unwrap();
    shows(&replica, &[0]).await;
    world.cut("d1", "r1");
    for key in 1..2000 {
        commit(world, primary, key).await.unwrap();
        sleep(Duration::from_millis(10)).await;
    }
    world.reset("d1", "r1");
    world.heal_all();
    world.cap("d1", "r1", Some(100_000));
    eventually("it needs a base backup", || replica.status().base_backup.is_some()).await;
    replica
}

#[test]
fn a_replica_answers_all_through_the_replacement_of_its_store_but_never_calls_the_old_one_fresh() {
    for seed in 0..3 {
        World::run(seed, async |world| {
            let (primary, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
            let (replica, mut shown) = (copying(&world, &primary).await, 1);
            replica.database().await_fresh(Duration::from_secs(1)).await.unwrap_err();
            while !replica.status().ready {
                let now = keys(&*replica.database()).await.unwrap().len();
                assert!(std::mem::replace(&mut shown, now) <= now);
                sleep(Duration::from_millis(5)).await;
            }
            assert_eq!(keys(&*replica.database()).await.unwrap().len(), 2000);
        });
    }
}

#[test]
fn it_stops_answering_from_the_old_store_once_the_primary_has_given_its_commits_up() {
    World::run(0, async |world| {
        let (primary, machine) = (start_primary(&world).await, world.machine("primary"));
        let (_decoder, old_disk) = (start_decoder(&world, "d1", &["primary"]), machine.save_disk());
        let replica = copying(&world, &primary).await;
        machine.restore_disk(&old_disk);
        machine.restart();
        restore::from_voter(&machine.env(), &voter_options(&[])).await.unwrap();
        world.machine("d1").wipe();
        world.cap("d1", "r1", None);
        let _restored = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
        sleep(Duration::from_secs(4)).await;
        keys(&*replica.database()).await.unwrap_err();
    });
}
