//! Who waits for whom, and what they find afterwards. Each story is told of small transactions, whose
//! locks are in memory, and of large ones, whose locks are in the store.

use std::pin::pin;

use freshet_types::Lsn;
use freshet_types::database::{Database, Isolation};
use futures::future::join;

use crate::harness::*;

#[test]
fn an_update_waits_for_the_holder_and_builds_on_its_commit() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.add("t", 1, 1).await.unwrap();
        let mut second = pin!(b.add("t", 1, 2));
        assert_waits(&mut second).await;
        a.commit().await.unwrap();
        assert_eq!(second.await.unwrap(), Some(13));
    });
}

#[test]
fn dropping_a_transaction_frees_its_rows_and_undoes_its_writes() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.add("t", 1, 1).await.unwrap();
        a.lock("t", 2).await.unwrap();
        a.insert("t", &[(4, 40)]).await.unwrap();
        let mut all = pin!(b.add_where("t", |_| true, 2));
        assert_waits(&mut all).await;
        drop(a);
        assert_eq!(all.await.unwrap(), [(1, 12), (2, 22), (3, 32)]);
    });
}

#[test]
fn an_update_does_not_wait_for_an_insert_or_for_a_row_that_does_not_qualify() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.insert("t", &[(4, 40)]).await.unwrap();
        a.add("t", 1, 90).await.unwrap();
        assert_eq!(b.add("t", 4, 1).await.unwrap(), None);
        let table = b.table("t").await.unwrap();
        assert_eq!(b.writer().lock_key(table, &keyed(1, 0).key, &|row| Ok(value_of(row) == 100)).await.unwrap(), None);
    });
}

#[test]
fn after_a_wait_each_row_is_checked_again() {
    small_and_large(async |primary| {
        create_with(primary, "u", &[(1, 10), (2, 20), (3, 30), (4, 40), (5, 50), (6, 60)]).await;
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.add("u", 1, 1).await.unwrap(); // still qualifies
        a.add("u", 2, 1000).await.unwrap(); // no longer does
        a.remove("u", 3, None).await.unwrap();
        a.remove("u", 4, None).await.unwrap(); // and another row takes its key
        a.insert("u", &[(4, 40)]).await.unwrap();
        a.add("u", 4, 1).await.unwrap();
        a.remove("u", 5, Some(8)).await.unwrap(); // moves twice
        a.remove("u", 8, Some(9)).await.unwrap();

        let mut small_values = pin!(b.add_where("u", |value| value < 100, 5));
        assert_waits(&mut small_values).await;
        a.commit().await.unwrap();
        assert_eq!(small_values.await.unwrap(), [(1, 16), (9, 55), (6, 65)]);
    });
}

#[test]
fn a_row_that_moves_onto_a_key_that_the_statement_also_saw_is_updated_once() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.remove("t", 3, None).await.unwrap();
        a.remove("t", 1, Some(3)).await.unwrap();
        let mut all = pin!(b.add_where("t", |_| true, 1));
        assert_waits(&mut all).await;
        a.commit().await.unwrap();
        assert_eq!(all.await.unwrap(), [(3, 11), (2, 21)]);
    });
}

#[test]
fn an_insert_waits_for_an_open_write_of_its_key() {
    for (write, commits, duplicate) in [
        ("insert", true, true),
        ("insert", false, false),
        ("delete", true, false),
        ("delete", false, true),
        ("update", true, true),
    ] {
        small_and_large(async |primary| {
            let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
            let row = [(if write == "insert" { 4 } else { 1 }, 0)];
            match write {
                "insert" => drop(a.insert("t", &row).await.unwrap()),
                "delete" => drop(a.remove("t", 1, None).await.unwrap()),
                _ => drop(a.add("t", 1, 1).await.unwrap()),
            }
            let mut insert = pin!(b.insert("t", &row));
            assert_waits(&mut insert).await;
            if commits {
                a.commit().await.unwrap();
            } else {
                drop(a);
            }
            assert_eq!(insert.await.unwrap() == [0], duplicate, "after a {write}");
        });
    }
}

#[test]
fn an_insert_does_not_wait_for_a_mere_lock() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.lock("t", 1).await.unwrap();
        a.lock("t", 2).await.unwrap();
        let mut update = Box::pin(b.add("t", 1, 1));
        assert_waits(&mut update).await;
        assert_eq!(Txn::begin(primary).insert("t", &[(1, 0), (5, 0), (2, 0)]).await.unwrap(), [0, 2]);
    });
}

#[test]
fn repeatable_read_keeps_its_snapshot_and_refuses_a_lost_update() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::try_begin(primary, Isolation::RepeatableRead).unwrap());
        b.insert("t", &[(9, 90)]).await.unwrap();
        let savepoint = b.savepoint();
        a.add("t", 1, 1).await.unwrap();
        a.remove("t", 2, None).await.unwrap();
        a.insert("t", &[(4, 40)]).await.unwrap();
        {
            let mut update = pin!(b.add("t", 1, 2));
            assert_waits(&mut update).await;
            a.commit().await.unwrap();
            assert_eq!(code(update.await), "40001");
        }
        b.rollback_to(savepoint).await.unwrap();
        assert_eq!(code(b.add("t", 2, 2).await), "40001");
        b.rollback_to(savepoint).await.unwrap();
        assert_eq!(b.add("t", 4, 2).await.unwrap(), None);
        assert_eq!(b.insert("t", &[(4, 0)]).await.unwrap(), [0]);
        assert_eq!(b.rows("t").await.unwrap(), [(1, 10), (2, 20), (3, 30), (9, 90)]);
    });
}

#[test]
fn the_transaction_that_closes_a_cycle_is_its_only_victim() {
    small_and_large(async |primary| {
        let (mut a, mut b, mut c) = (Txn::begin(primary), Txn::begin(primary), Txn::begin(primary));
        a.add("t", 1, 1).await.unwrap();
        b.add("t", 2, 1).await.unwrap();
        c.add("t", 3, 1).await.unwrap();
        let mut first = pin!(a.add("t", 2, 1));
        assert_waits(&mut first).await;
        {
            let mut second = pin!(b.add("t", 3, 1));
            assert_waits(&mut second).await;
            assert_eq!(code(c.add("t", 1, 1).await), "40P01");
            drop(c);
            assert_eq!(second.await.unwrap(), Some(31));
        }
        b.commit().await.unwrap();
        assert_eq!(first.await.unwrap(), Some(22));
    });
}

#[test]
fn waiters_get_a_hot_row_in_order_and_one_that_gives_up_is_passed_over() {
    story(SMALL, async |primary| {
        let mut holder = Txn::begin(primary);
        holder.lock("t", 1).await.unwrap();
        let add = async || {
            let mut txn = Txn::begin(primary);
            let value = txn.add("t", 1, 1).await.unwrap();
            txn.commit().await.map(|_| value).unwrap()
        };
        let [mut first, mut quitter, mut last] = [(); 3].map(|()| Box::pin(add()));
        assert_waits(&mut first).await;
        assert_waits(&mut quitter).await;
        assert_waits(&mut last).await;
        drop((quitter, holder));
        assert_eq!(join(last, first).await, (Some(12), Some(11)));
    });
}

#[test]
fn a_commit_frees_its_rows_before_it_is_durable_and_whoever_sees_it_rests_on_it() {
    story(SMALL, async |primary| {
        let mut a = Txn::begin(primary);
        a.add("t", 1, 1).await.unwrap();
        a.remove("t", 2, None).await.unwrap();
        a.insert("t", &[(4, 40)]).await.unwrap();
        a.create("new").await.unwrap();
        let at = a.inner.commit().await.unwrap();

        let [mut update, mut miss, mut duplicate, mut definition, mut unrelated] =
            [(); 5].map(|()| Txn::begin(primary));
        assert_eq!(update.add("t", 1, 1).await.unwrap(), Some(12));
        assert_eq!(miss.add("t", 2, 1).await.unwrap(), None);
        assert_eq!(duplicate.insert("t", &[(4, 0)]).await.unwrap(), [0]);
        definition.table("new").await.unwrap();
        unrelated.add("t", 3, 1).await.unwrap();
        assert!(primary.position().unwrap() < at, "none of that waited for the sync");

        assert_eq!([&update, &miss, &duplicate, &definition].map(|txn| txn.inner.rests_on()), [at; 4]);
        assert!((Lsn::FIRST..at).contains(&unrelated.inner.rests_on()));
        assert_eq!(miss.rows("t").await.unwrap(), [(1, 11), (3, 30), (4, 40)]);
        assert_eq!(miss.inner.commit().await.unwrap(), at, "a commit without writes adds nothing to the log");
    });
}

#[test]
fn the_rows_of_a_large_commit_are_found_before_the_store_knows_that_it_committed() {
    story(LARGE, async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.create("new").await.unwrap();
        a.insert("new", &[(1, 10)]).await.unwrap();
        a.inner.commit().await.unwrap();
        assert_eq!(b.add("new", 1, 1).await.unwrap(), Some(11));
    });
}
