//! What must be known after a restart: by a leader that the voter cannot reach, and by a store of its own files.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use freshet_consensus::admin;
use freshet_env::sim::{Machine, World};
use freshet_primary::{PrimaryOptions, Voter};
use freshet_store::{EngineKind, Store, StoreOptions};
use freshet_types::database::{Isolation, View};
use freshet_types::{KeyRange, Lsn};
use tokio::time::{sleep, timeout};

use crate::nodes::{
    TABLE, addresses, commit, eventually, insert, launch_voter, start_decoder, start_primary, start_replica,
    voter_options,
};

const FIVE: [&str; 5] = ["v1", "v2", "v3", "v4", "v5"];

/// A leader outlasts these stories, even with no quorum.
fn launch(world: &World, host: &str) -> Voter {
    launch_voter(world, host, PrimaryOptions { election_timeout: Duration::from_secs(15), ..voter_options(&FIVE) })
}

async fn five_led_by_v1(world: &World) -> BTreeMap<&'static str, Voter> {
    let voters = BTreeMap::from(FIVE.map(|host| (host, launch(world, host))));
    eventually("all are ready", || voters.values().all(|voter| voter.status().ready)).await;
    admin::lead(&world.machine("operator").env(), &addresses(&FIVE), "v1:1").await.unwrap();
    eventually("v1 leads", || voters["v1"].status().is_leader() && voters["v1"].status().ready).await;
    commit(world, &voters["v1"], 1).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    voters
}

#[test]
fn the_news_of_a_restart_reaches_the_leader_over_links_that_are_already_open() {
    World::run(0, async |world| {
        let voters = five_led_by_v1(&world).await;
        let synced_by_v2 = || {
            let known = voters["v1"].status().group.unwrap().voters;
            known.into_iter().find(|voter| voter.address == "v2:1").unwrap().synced
        };
        world.cut("v1", "v2");
        sleep(Duration::from_secs(5)).await;
        assert!(synced_by_v2() > Lsn::ZERO);

        let _restarted = launch(&world, "v2");
        eventually("the leader forgets what v2 had synced", || synced_by_v2() == Lsn::ZERO).await;
    });
}

#[test]
fn a_leader_that_a_restarted_voter_cannot_reach_does_not_count_the_disk_that_it_had() {
    World::run(0, async |world| {
        let voters = five_led_by_v1(&world).await;
        let before = world.machine("v2").save_disk();
        ["v3", "v4", "v5"].iter().for_each(|host| world.cut("v1", host));
        let mut committing = std::pin::pin!(commit(&world, &voters["v1"], 2));
        timeout(Duration::from_millis(200), &mut committing).await.expect_err("only v1 and v2 have it");

        world.cut("v1", "v2");
        world.machine("v2").restore_disk(&before);
        let _restarted = launch(&world, "v2");
        sleep(Duration::from_secs(4)).await;
        world.heal("v1", "v3");
        timeout(Duration::from_secs(4), &mut committing).await.expect_err("only v1 and v3 have it");

        world.heal("v1", "v4");
        committing.await.unwrap();
    });
}

fn kill_and_open(machine: &Machine, store: &Path) -> Store {
    machine.restart();
    Store::open(
        &machine.env(),
        store,
        StoreOptions { memory_bytes: 1 << 20, engine: EngineKind::Simulated, segment_bytes: 0 },
    )
    .unwrap()
}

#[test]
fn a_job_that_was_open_in_one_term_is_aborted_in_the_store_by_the_next() {
    World::run(0, async |world| {
        let voter = start_primary(&world).await;
        let mut job = voter.sessions().open().unwrap().begin(Isolation::ReadCommitted).unwrap();
        insert(&world, &mut *job, 0..100).await.unwrap();
        commit(&world, &voter, 1000).await.unwrap();
        assert_eq!(voter.status().open_transactions.len(), 1);

        start_primary(&world).await.stop().await;
        let store = kill_and_open(&world.machine("primary"), Path::new("/data/store"));
        assert_eq!(store.recovery_point().unfinished, []);
    });
}

/// Only a log that has the store's tip may continue it. Were a commit in the files beyond the tip, a log that forked
/// just before that commit would be let in, and the lost rows would show once it had passed them.
#[test]
fn whenever_a_replica_is_killed_the_tip_of_its_store_covers_every_commit_in_its_files() {
    let moments_with_unpublished_commits = |seed: u64| {
        World::run(seed, async |world| {
            let (primary, _decoder) = (start_primary(&world).await, start_decoder(&world, "d1", &["primary"]));
            let _replica = start_replica(&world, "r1", &["d1"]).await;
            let (mut commits, mut moments) = (Vec::new(), 0);
            let (copy, stores) = (world.machine("copy"), Path::new("/data/store"));
            for key in 0..1000 {
                commits.push(commit(&world, &primary, key).await.unwrap());
                if key % 50 > 0 {
                    continue;
                }
                copy.restore_disk(&world.machine("r1").save_disk());
                let name = world.machine("r1").env().disk.list(stores).unwrap().remove(0);
                let store = kill_and_open(&copy, &stores.join(name));
                let (applied, tip, end) = (store.applied(), store.tip().lsn, primary.status().position);
                store.publish(end, end).unwrap();
                let (snapshot, mut newest) = (store.snapshot(), Lsn::ZERO);
                let mut rows = snapshot.scan(TABLE, &KeyRange::default()).unwrap();
                while let Some((key, _)) = rows.next().unwrap() {
                    newest = commits[usize::from(u16::from_be_bytes([key[0], key[1]]))];
                }
                assert!(newest <= tip, "the files hold the commit at {newest}, and the tip is {tip}");
                moments += usize::from(newest > applied);
            }
            moments
        })
    };
    // It takes a flush at the right write, which about one seed in eight has. Twenty seeds could all miss it.
    let moments: usize = (0..200).map(moments_with_unpublished_commits).sum();
    assert!(moments >= 50, "only {moments} of the copies held such commits");
}
