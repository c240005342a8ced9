//! Lockers are often answered without a look at the store. The answer must be the store's all the same.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::{Primary, PrimaryOptions};
use tokio::time::sleep;

use crate::harness::*;

/// A few rows make a small transaction, and some hundreds a large one.
const MIXED: u64 = 1 << 10;

fn zeros(keys: std::ops::Range<u64>) -> Vec<(u64, i64)> {
    keys.map(|key| (key, 0)).collect()
}

async fn add_alone(primary: &Primary, key: u64, amount: i64) -> Option<i64> {
    let mut txn = Txn::begin(primary);
    let sum = txn.add("u", key, amount).await.unwrap();
    txn.commit().await.unwrap();
    sum
}

#[test]
fn a_small_commit_is_not_remembered_over_a_large_one() {
    story(MIXED, async |primary| {
        create_with(primary, "u", &zeros(0..500)).await;
        assert_eq!(add_alone(primary, 7, 1).await, Some(1));

        let mut batch = Txn::begin(primary);
        batch.add_where("u", |_| true, 100).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let mut waiter = Box::pin(add_alone(primary, 7, 1));
        assert_waits(&mut waiter).await;
        batch.commit().await.unwrap();
        assert_eq!(waiter.await, Some(102));
    });
}

#[test]
fn the_highest_key_is_found_however_it_reached_the_store() {
    World::run(1, async |world| {
        let (machine, forgetful) = (world.machine("primary"), PrimaryOptions { memory_bytes: 0, ..options(MIXED) });
        let primary = Primary::start(&machine.env(), forgetful.clone()).await.unwrap();
        let is_taken = async |primary: &Primary, key| {
            sleep(Duration::from_secs(1)).await;
            Txn::begin(primary).insert("u", &[(key, 0)]).await.unwrap() == [0]
        };
        create_with(&primary, "u", &[(1, 0)]).await;
        assert!(is_taken(&primary, 1).await, "by a small commit");

        let mut batch = Txn::begin(&primary);
        batch.insert("u", &zeros(2..500)).await.unwrap();
        batch.commit().await.unwrap();
        assert!(is_taken(&primary, 499).await, "by a large commit");

        primary.stop().await;
        drop(primary);
        let primary = Primary::start(&machine.env(), forgetful).await.unwrap();
        assert!(is_taken(&primary, 499).await, "in an earlier life");
        assert!(!is_taken(&primary, 500).await);
    });
}

#[test]
fn keys_that_ascend_in_several_places_are_each_taken_once() {
    World::run(1, async |world| {
        let forgetful = PrimaryOptions { memory_bytes: 0, ..options(MIXED) };
        let primary = Primary::start(&world.machine("primary").env(), forgetful).await.unwrap();
        create_with(&primary, "u", &[]).await;
        let mut taken = BTreeSet::new();
        for step in 0..1000 {
            // Mostly a branch's newest keys, and sometimes any at all, or enough for a large transaction.
            let number = if world.random(20) == 0 { world.random(1000) } else { step + world.random(10) };
            let first = world.random(3) * 1000 + number;
            let rows = zeros(first..first + if world.random(200) == 0 { 100 } else { 1 });
            let mut txn = Txn::begin(&primary);
            for row in rows {
                assert_eq!(txn.insert("u", &[row]).await.unwrap().is_empty(), taken.insert(row.0), "key {}", row.0);
            }
            txn.commit().await.unwrap();
        }
    });
}
