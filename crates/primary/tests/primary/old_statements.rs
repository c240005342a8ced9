//! A statement follows the right row, though it has waited so long that the store has forgotten when others committed.

use std::pin::pin;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_primary::{Primary, PrimaryOptions};
use freshet_types::database::Isolation;

use crate::harness::{LARGE, Txn, assert_waits, code, committed, create_with, options};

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

/// They all become old at once. If a vacuum came between them, the last ten or so would fit, and stay.
async fn crowd(primary: &Primary) {
    let horizon = primary.store().horizon_pin();
    for key in 0..30 {
        let mut txn = Txn::begin(primary);
        txn.insert("other", &[(key, 0)]).await.unwrap();
        txn.remove("other", key, None).await.unwrap();
        txn.commit().await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(60)).await;
    drop(horizon);
    tokio::time::sleep(Duration::from_secs(60)).await;
}

async fn have_commits_forgotten(primary: &Primary) {
    crowd(primary).await;
    assert!(primary.store().status().transactions < 5, "an old snapshot keeps every entry");
}

/// The vacuum reads all the keys that lie between those of a rollback.
async fn have_versions_collected(primary: &Primary) {
    crowd(primary).await;
    let mut undone = Txn::begin(primary);
    undone.insert("t", &[(0, 0), (99, 0)]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(undone);
    crowd(primary).await;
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

#[test]
fn a_row_is_followed_through_a_key_whose_versions_have_been_collected() {
    with_little_memory(async |primary, holder| {
        let mut old = Txn::begin(primary);
        let mut all = pin!(old.add_where("t", |_| true, 1));
        assert_waits(&mut all).await;
        remove(primary, "t", 2, Some(8)).await;
        remove(primary, "t", 3, Some(7)).await;
        have_commits_forgotten(primary).await;
        remove(primary, "t", 8, Some(9)).await;
        remove(primary, "t", 7, None).await;
        have_versions_collected(primary).await;
        drop(holder);
        assert_eq!(all.await.unwrap(), [(1, 11), (9, 21)]);
    });
}

/// The delete that made way lies after the mover's began, and the mover's own version at that key is gone.
#[test]
fn a_row_that_waited_for_its_key_and_moved_on_is_followed() {
    with_little_memory(async |primary, holder| {
        let (mut old, mut freer, mut mover) = (Txn::begin(primary), Txn::begin(primary), Txn::begin(primary));
        let mut all = pin!(old.add_where("t", |_| true, 1));
        assert_waits(&mut all).await;
        mover.insert("other", &[(100, 0)]).await.unwrap();
        freer.add("t", 3, 100).await.unwrap();
        {
            let mut moving = pin!(mover.remove("t", 2, Some(3)));
            assert_waits(&mut moving).await;
            freer.remove("t", 3, Some(7)).await.unwrap();
            freer.commit().await.unwrap();
            moving.await.unwrap();
        }
        mover.commit().await.unwrap();
        remove(primary, "t", 3, Some(9)).await;
        have_versions_collected(primary).await;
        drop(holder);
        assert_eq!(all.await.unwrap(), [(1, 11), (9, 21), (7, 131)]);
    });
}

/// Rows move among a few keys, and each change of key may have to wait for another. A row is known by its value.
#[test]
fn old_statements_and_snapshots_are_right_however_rows_have_moved() {
    for seed in 0..12 {
        with_little_memory(async |primary, holder| {
            let mut state: u64 = seed;
            let mut below = |bound: u64| {
                state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
                (state >> 33) % bound
            };
            let mut first = Txn::begin(primary);
            first.insert("t", &[(4, 40), (5, 50), (6, 60)]).await.unwrap();
            first.commit().await.unwrap();
            let (mut old, mut readers) = (Txn::begin(primary), Vec::new());
            let mut all = pin!(old.add_where("t", |_| true, 1));
            assert_waits(&mut all).await;
            for step in 0..40 {
                let (key, next, last) = (2 + below(8), 2 + below(8), 2 + below(10));
                let rows = committed(primary, "t").await;
                let has = |key| rows.iter().any(|&(at, _)| at == key);
                let (mut txn, mut freer) = (Txn::begin(primary), Txn::begin(primary));
                if !has(key) {
                    txn.insert("t", &[(key, 1000 + step)]).await.unwrap();
                } else if !has(next) {
                    txn.remove("t", key, (below(8) > 0).then_some(next)).await.unwrap();
                } else if key != next && !has(last) {
                    freer.add("t", next, 0).await.unwrap();
                    let mut moving = pin!(txn.remove("t", key, Some(next)));
                    assert_waits(&mut moving).await;
                    freer.remove("t", next, (below(4) > 0).then_some(last)).await.unwrap();
                    freer.commit().await.unwrap();
                    moving.await.unwrap();
                }
                txn.commit().await.unwrap();
                if below(10) == 0 {
                    let mut reader = Txn::try_begin(primary, Isolation::RepeatableRead).unwrap();
                    readers.push((reader.rows("t").await.unwrap(), reader));
                } else if below(15) == 0 {
                    have_versions_collected(primary).await;
                }
            }
            have_versions_collected(primary).await;
            let now = committed(primary, "t").await;
            for (seen, mut reader) in readers {
                assert_eq!(reader.rows("t").await.unwrap(), seen, "seed {seed}");
                if let Some(&(key, _)) = seen.iter().find(|row| !now.contains(row)) {
                    assert_eq!(code(reader.lock("t", key).await), "40001", "seed {seed}");
                }
            }
            drop(holder);
            let mut written = all.await.unwrap();
            written.sort();
            let survivors = now.iter().filter(|(_, value)| *value < 1000).map(|&(key, value)| (key, value + 1));
            assert_eq!(written, Vec::from_iter(survivors), "seed {seed}");
        });
    }
}
