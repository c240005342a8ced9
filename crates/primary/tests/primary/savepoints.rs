//! ROLLBACK TO, and what a transaction sees of itself.

use std::collections::BTreeMap;
use std::pin::pin;

use freshet_env::sim::World;
use freshet_types::Record;
use freshet_types::change::ROW_BYTES_MAX;

use crate::harness::*;

#[test]
fn rollback_to_frees_the_locks_taken_since_and_no_others() {
    small_and_large(async |primary| {
        let (mut a, mut b, mut c) = (Txn::begin(primary), Txn::begin(primary), Txn::begin(primary));
        a.lock("t", 1).await.unwrap();
        let savepoint = a.savepoint();
        a.add("t", 1, 1).await.unwrap();
        a.add("t", 2, 1).await.unwrap();
        let (mut on_first, mut on_second) = (pin!(b.add("t", 1, 5)), pin!(c.add("t", 2, 5)));
        assert_waits(&mut on_first).await;
        assert_waits(&mut on_second).await;

        a.rollback_to(savepoint).await.unwrap();
        assert_eq!(on_second.await.unwrap(), Some(25));
        assert_waits(&mut on_first).await;
        a.commit().await.unwrap();
        assert_eq!(on_first.await.unwrap(), Some(15));
    });
}

#[test]
fn a_view_does_not_change_as_its_transaction_goes_on() {
    small_and_large(async |primary| {
        let mut txn = Txn::begin(primary);
        let (table, savepoint) = (txn.table("t").await.unwrap(), txn.savepoint());
        txn.insert("t", &[(0, 0), (4, 40)]).await.unwrap();
        txn.remove("t", 2, None).await.unwrap();
        let (view, then) = (txn.view().await.unwrap(), [(0, 0), (1, 10), (3, 30), (4, 40)]);

        txn.add_where("t", |_| true, 1).await.unwrap();
        txn.insert("t", &[(2, 22)]).await.unwrap();
        assert_eq!(scan(&*view, table).unwrap(), then);
        txn.rollback_to(savepoint).await.unwrap();
        txn.add("t", 1, 7).await.unwrap();
        assert_eq!(scan(&*view, table).unwrap(), then);
        assert_eq!(view.get(table, &keyed(2, 0).key).unwrap(), None);
        assert_eq!(txn.rows("t").await.unwrap(), [(1, 17), (2, 20), (3, 30)]);
    });
}

#[test]
fn random_statements_and_nested_rollbacks_match_a_model() {
    for (seed, large_bytes) in (0..40).zip([LARGE, 60, 200, SMALL].into_iter().cycle()) {
        World::run(seed, async |world| {
            let primary = start(&world.machine("primary"), large_bytes).await;
            create_with(&primary, "t", &[]).await;
            let (mut txn, mut model, mut stack) = (Txn::begin(&primary), BTreeMap::new(), Vec::new());
            for _ in 0..300 {
                let key = world.random(12);
                match world.random(9) {
                    0 | 1 => {
                        let duplicates = txn.insert("t", &[(key, 1), (key, 2)]).await.unwrap();
                        assert_eq!(duplicates.len(), 1 + usize::from(model.contains_key(&key)));
                        model.entry(key).or_insert(1);
                    }
                    2 => {
                        model.entry(key).and_modify(|value| *value += 3);
                        assert_eq!(txn.add("t", key, 3).await.unwrap(), model.get(&key).copied());
                    }
                    3 => assert_eq!(txn.remove("t", key, None).await.unwrap(), model.remove(&key).is_some()),
                    4 => assert_eq!(txn.lock("t", key).await.unwrap(), model.get(&key).copied()),
                    5 => {
                        txn.add_where("t", |value| value % 2 == 0, 1).await.unwrap();
                        model.values_mut().filter(|value| **value % 2 == 0).for_each(|value| *value += 1);
                    }
                    6 => stack.push((txn.savepoint(), model.clone())),
                    7 if !stack.is_empty() => {
                        stack.truncate(1 + world.random(stack.len() as u64) as usize);
                        let (savepoint, then) = stack.last().unwrap().clone();
                        txn.rollback_to(savepoint).await.unwrap();
                        model = then;
                    }
                    _ if world.chance(0.2) => {
                        std::mem::replace(&mut txn, Txn::begin(&primary)).commit().await.unwrap();
                        stack.clear();
                    }
                    _ => tokio::task::yield_now().await,
                }
                assert_eq!(txn.rows("t").await.unwrap(), Vec::from_iter(model.clone()));
            }
            txn.commit().await.unwrap();
            assert_eq!(committed(&primary, "t").await, Vec::from_iter(model));
        });
    }
}

#[test]
fn savepoints_cost_the_log_nothing_and_a_rollback_through_five_thousand_is_one_cut() {
    story(4 << 10, async |primary| {
        let (mut txn, mut stack) = (Txn::begin(primary), Vec::new());
        for key in 100..5100 {
            stack.push(txn.savepoint());
            txn.insert("t", &[(key, 0)]).await.unwrap();
        }
        txn.rollback_to(stack[1]).await.unwrap();
        txn.commit().await.unwrap();

        assert_eq!(committed(primary, "t").await, [(1, 10), (2, 20), (3, 30), (100, 0)]);
        let spooled: Vec<_> =
            read_wal(primary).into_iter().filter(|located| located.record.spool().is_some()).collect();
        assert_eq!(spooled.iter().filter(|located| matches!(located.record, Record::Cut { .. })).count(), 1);
        assert!(spooled.len() < 32, "{} records for 120 kB of changes", spooled.len());
    });
}

#[test]
fn a_row_that_is_too_big_is_refused_and_its_transaction_can_go_on() {
    small_and_large(async |primary| {
        let mut txn = Txn::begin(primary);
        let (table, savepoint) = (txn.table("t").await.unwrap(), txn.savepoint());
        let mut huge = [keyed(9, 90)];
        huge[0].row.resize(ROW_BYTES_MAX + 1, 0);
        assert_eq!(code(txn.writer().insert(table, &huge).await), "54000");
        txn.rollback_to(savepoint).await.unwrap();

        huge[0].row.pop();
        txn.writer().insert(table, &huge).await.unwrap();
        txn.commit().await.unwrap();
        assert_eq!(committed(primary, "t").await[3], (9, 90));
    });
}
