//! A statement follows the right row, though it has waited so long that the store has forgotten when others committed.

use std::pin::pin;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::{Primary, PrimaryOptions};

use crate::harness::{LARGE, Txn, assert_waits, create_with, options};

/// Every transaction is large, and there is room for the entries of about ten. The first row of `t` is locked.
fn with_little_memory(story: impl AsyncFnOnce(&Primary, Txn)) {
    World::run(1, async |world| {
        let options = PrimaryOptions { memory_bytes: 1 << 20, ..options(LARGE) };
        let primary = Primary::start(&world.machine("primary").env(), options).await.unwrap();
        create_with(&primary, "t", &[(1, 10), (2, 20), (3, 30)]).await;
        create_with(&primary, "other", &[]).await;
        let mut holder = Txn::begin(&primary);
        holder.lock("t", 1).await.unwrap();
        story(&primary, holder).await;
    });
}

async fn remove(primary: &Primary, name: &str, key: u64, moved_to: Option<u64>) {
    let mut txn = Txn::begin(primary);
    assert!(txn.remove(name, key, moved_to).await.unwrap());
    txn.commit().await.unwrap();
}

async fn have_commits_forgotten(primary: &Primary) {
    for key in 0..30 {
        let mut txn = Txn::begin(primary);
        txn.insert("other", &[(key, 0)]).await.unwrap();
        txn.remove("other", key, None).await.unwrap();
        txn.commit().await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(primary.store().status().transactions < 5, "an old snapshot keeps every entry");
}

#[test]
fn a_delete_that_made_way_for_a_row_is_not_taken_for_its_own() {
    with_little_memory(async |primary, holder| {
        let (mut old, mut freer, mut mover) = (Txn::begin(primary), Txn::begin(primary), Txn::begin(primary));
        let mut all = pin!(old.add_where("t", |_| true, 1));
        assert_waits(&mut all).await;
        freer.add("t", 3, 100).await.unwrap();
        {
            let mut moving = pin!(mover.remove("t", 2, Some(3)));
            assert_waits(&mut moving).await;
            freer.remove("t", 3, None).await.unwrap();
            freer.commit().await.unwrap();
            moving.await.unwrap();
        }
        mover.commit().await.unwrap();
        have_commits_forgotten(primary).await;
        drop(holder);
        assert_eq!(all.await.unwrap(), [(1, 11), (3, 21)]);
    });
}

#[test]
fn a_row_that_has_moved_on_is_not_taken_for_the_next_at_its_key() {
    with_little_memory(async |primary, holder| {
        let mut old = Txn::begin(primary);
        let mut all = pin!(old.add_where("t", |_| true, 1));
        assert_waits(&mut all).await;
        remove(primary, "t", 2, Some(8)).await;
        remove(primary, "t", 8, Some(9)).await;
        remove(primary, "t", 3, Some(8)).await;
        have_commits_forgotten(primary).await;
        drop(holder);
        assert_eq!(all.await.unwrap(), [(1, 11), (9, 21), (8, 31)]);
    });
}

#[test]
fn an_old_delete_does_not_become_news_while_a_followed_row_is_waited_for() {
    with_little_memory(async |primary, holder| {
        let (mut old, mut writer) = (Txn::begin(primary), Txn::begin(primary));
        let mut all = pin!(old.add_where("t", |_| true, 1));
        assert_waits(&mut all).await;
        remove(primary, "t", 3, None).await;
        remove(primary, "t", 2, Some(3)).await;
        writer.add("t", 3, 100).await.unwrap();
        drop(holder);
        assert_waits(&mut all).await;
        have_commits_forgotten(primary).await;
        writer.commit().await.unwrap();
        assert_eq!(all.await.unwrap(), [(1, 11), (3, 121)]);
    });
}
