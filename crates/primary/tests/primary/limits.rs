//! Memory, the size of the WAL, and how far a batch may run ahead of the decoders.

use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::{Primary, PrimaryOptions};
use freshet_types::Lsn;
use freshet_types::database::{Database, KeyedRow};
use tokio::time::{sleep, timeout};

use crate::harness::*;

fn padded(keys: std::ops::Range<u64>, bytes: usize) -> Vec<KeyedRow> {
    keys.map(|key| KeyedRow { row: vec![0; bytes], ..keyed(key, 0) }).collect()
}

#[test]
fn transactions_grow_large_sooner_when_together_they_fill_their_share_of_memory() {
    World::run(1, async |world| {
        let options = PrimaryOptions { memory_bytes: 16 << 20, ..options(SMALL) };
        let primary = Primary::start(&world.machine("primary").env(), options).await.unwrap();
        create_with(&primary, "t", &[]).await;
        let mut open = Vec::new();
        for first in (0..4000).step_by(100) {
            let mut txn = Txn::begin(&primary);
            let table = txn.table("t").await.unwrap();
            txn.writer().insert(table, &padded(first..first + 100, 1000)).await.unwrap();
            open.push(txn);
        }
        let still_small = open.len() - primary.status().open_transactions.len();
        assert!((1..=20).contains(&still_small), "{still_small} transactions of 100 kB are in a share of 2 MB");

        for txn in open {
            txn.commit().await.unwrap();
        }
        assert_eq!(committed(&primary, "t").await.len(), 4000);
        let mut alone = Txn::begin(&primary);
        let table = alone.table("t").await.unwrap();
        alone.writer().insert(table, &padded(4000..4100, 1000)).await.unwrap();
        assert!(primary.status().open_transactions.is_empty(), "the share was given back");
    });
}

#[test]
fn large_transactions_share_permits_and_one_that_waits_for_a_lock_returns_its_own() {
    World::run(1, async |world| {
        let options = PrimaryOptions { memory_bytes: 16 << 20, ..options(1 << 10) };
        let primary = Primary::start(&world.machine("primary").env(), options).await.unwrap();
        create_with(&primary, "t", &[(0, 0)]).await;
        let [mut first, mut second, mut third, mut small] = [(); 4].map(|()| Txn::begin(&primary));
        let table = third.table("t").await.unwrap();
        third.writer().insert(table, &padded(1..10, 1000)).await.unwrap();
        third.lock("t", 0).await.unwrap();

        assert!(first.writer().try_permit() && second.writer().try_permit());
        assert!(!small.writer().await_permit().await, "a small transaction does not wait");
        let mut permit = third.writer().await_permit();
        assert_waits(&mut permit).await;
        assert_waits(&mut std::pin::pin!(first.add("t", 0, 1))).await;
        assert!(permit.await);

        assert!((0..100).all(|_| second.writer().try_permit()), "with nobody waiting, a permit is renewed");
        third.writer().return_permit();
        assert!(first.writer().try_permit());
    });
}

#[test]
fn a_transaction_that_only_locks_grows_large_too() {
    story(1 << 10, async |primary| {
        create_with(primary, "u", &Vec::from_iter((0..500).map(|key| (key, 0)))).await;
        let (mut locker, mut other) = (Txn::begin(primary), Txn::begin(primary));
        for key in 0..500 {
            locker.lock("u", key).await.unwrap();
        }
        assert_waits(&mut std::pin::pin!(other.add("u", 0, 1))).await;
        assert!(primary.status().open_transactions[0].staged_bytes > 4000);
    });
}

#[test]
fn a_batch_waits_for_the_fastest_live_decoder_and_small_commits_do_not() {
    story(SMALL, async |primary| {
        let (slow, fast, mut batch) = (primary.decoder_link(), primary.decoder_link(), Txn::begin(primary));
        let (table, rows) = (batch.table("t").await.unwrap(), padded(100..700, 100 << 10));
        let (start, mut load) = (primary.position().unwrap(), batch.writer().insert(table, &rows));
        let mut lead_after_a_while = async |received: Lsn| {
            for _ in 0..20 {
                slow.received(start);
                fast.received(received);
                assert!(timeout(Duration::from_millis(100), &mut load).await.is_err());
            }
            primary.position().unwrap() - received
        };
        assert!((16 << 20..20 << 20).contains(&lead_after_a_while(start).await));
        assert!((16 << 20..20 << 20).contains(&lead_after_a_while(primary.position().unwrap()).await));

        let mut small = Txn::begin(primary);
        small.add("t", 1, 1).await.unwrap();
        small.commit().await.unwrap();
        assert!(primary.status().cause.unwrap().contains("decoder"));

        // Both decoders fall silent.
        load.await.unwrap();
    });
}

#[test]
fn the_wal_is_trimmed_under_an_open_transaction_which_still_survives_a_crash() {
    World::run(1, async |world| {
        let (machine, options) = (world.machine("primary"), PrimaryOptions { retain_bytes: 32 << 10, ..options(100) });
        let primary = Primary::start(&machine.env(), options.clone()).await.unwrap();
        create_with(&primary, "t", &[]).await;
        let mut batch = Txn::begin(&primary);
        for key in 0..5000 {
            batch.insert("t", &[(key, world.random(u64::MAX) as i64)]).await.unwrap();
        }
        let written = batch.rows("t").await.unwrap();
        sleep(Duration::from_millis(500)).await;
        assert!(primary.wal().start() > primary.status().open_transactions[0].xid.0);
        assert!(primary.wal().bytes() <= options.retain_bytes);
        batch.commit().await.unwrap();

        machine.power_cut();
        machine.restart();
        assert_eq!(committed(&Primary::start(&machine.env(), options).await.unwrap(), "t").await, written);
    });
}
