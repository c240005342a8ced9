//! Large transactions give way to small ones. Time here is the simulator's, so it is the same on any machine.

use std::ops::Range;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::{Primary, Voter};
use freshet_types::database::KeyedRow;
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use crate::harness::*;

/// The story goes on while sessions queue for a processor, as they say they do.
fn with_sessions_queueing(story: impl AsyncFnOnce(&Primary)) {
    World::run(1, async |world| {
        let env = world.machine("primary").env();
        let voter = Voter::start(&env, options(SMALL), env.network.listen("primary:7500").unwrap()).unwrap();
        while voter.primary().is_none() {
            sleep(Duration::from_millis(10)).await;
        }
        let primary = voter.primary().unwrap();
        create_with(&primary, "t", &[(0, 0)]).await;
        voter.sessions().note_queueing(Duration::from_millis(50));
        story(&primary).await;
    });
}

async fn beside_orders<T>(primary: &Primary, work: impl Future<Output = T>) -> T {
    let orders = async {
        loop {
            let mut order = Txn::begin(primary);
            order.add("t", 0, 1).await.unwrap();
            order.commit().await.unwrap();
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = orders => never,
    }
}

/// Inserts rows of 20 kB, and returns the transaction's last status.
async fn job(primary: &Primary, keys: Range<u64>) -> Option<String> {
    let mut txn = Txn::begin(primary);
    let table = txn.table("t").await.unwrap();
    for key in keys {
        txn.writer().insert(table, &[KeyedRow { row: vec![0; 20_000], ..keyed(key, 0) }]).await.unwrap();
    }
    let cause = primary.status().cause;
    txn.commit().await.unwrap();
    cause
}

#[test]
fn a_job_is_held_back_for_small_transactions_and_says_why_but_still_ends() {
    with_sessions_queueing(async |primary| {
        let cause = beside_orders(primary, job(primary, 1..3000)).await.unwrap();
        assert!(cause.contains("held back to their slowest pace") && cause.ends_with("for a processor"), "{cause}");
        assert!(primary.status().is_pacing);

        sleep(Duration::from_secs(10)).await;
        assert_eq!(job(primary, 3000..6000).await, None, "with no small transactions, nothing holds a job back");
        assert_eq!(committed(primary, "t").await.len(), 6000);
    });
}

#[test]
fn a_small_transaction_never_comes_to_the_gate_however_many_wait_there() {
    with_sessions_queueing(async |primary| {
        let jobs = join_all((1..=30).map(|index| job(primary, index * 1000..index * 1000 + 100)));
        let small = async {
            while primary.status().cause.is_none() {
                sleep(Duration::from_millis(10)).await;
            }
            let (mut small, rows) = (Txn::begin(primary), Vec::from_iter((1..100).map(|key| (key, 0))));
            assert!(small.insert("t", &rows).now_or_never().is_some(), "it waited for nothing");
        };
        beside_orders(primary, async { tokio::join!(jobs, small) }).await;
    });
}
