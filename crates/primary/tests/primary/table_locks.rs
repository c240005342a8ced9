//! DDL beside writers.

use std::pin::pin;

use freshet_types::database::{Isolation, TableLock};

use crate::harness::*;

#[test]
fn ddl_waits_for_writers_and_later_writers_wait_for_it() {
    small_and_large(async |primary| {
        let (mut early, mut ddl, mut late) = (Txn::begin(primary), Txn::begin(primary), Txn::begin(primary));
        early.add("t", 1, 1).await.unwrap();
        let (mut truncate, mut insert) = (Box::pin(ddl.create("t")), Box::pin(late.insert("t", &[(1, 5)])));
        assert_waits(&mut truncate).await;
        assert_waits(&mut insert).await;
        early.add("t", 2, 1).await.unwrap();
        early.commit().await.unwrap();

        truncate.await.unwrap();
        assert_waits(&mut insert).await;
        assert_eq!(committed(primary, "t").await, [(1, 11), (2, 21), (3, 30)]);
        ddl.commit().await.unwrap();
        assert_eq!(insert.await.unwrap(), [0usize; 0]);
        late.commit().await.unwrap();
        assert_eq!(committed(primary, "t").await, [(1, 5)]);
    });
}

#[test]
fn rollback_to_undoes_ddl_and_frees_the_name() {
    small_and_large(async |primary| {
        let (mut ddl, mut writer) = (Txn::begin(primary), Txn::begin(primary));
        ddl.create("kept").await.unwrap();
        let savepoint = ddl.savepoint();
        ddl.writer().lock_table("t", TableLock::Exclusive).await.unwrap();
        ddl.writer().define_table("t", None).await.unwrap();
        let names = async |txn: &mut Txn| -> Vec<_> {
            txn.view().await.unwrap().tables().unwrap().iter().map(|table| table.name.clone()).collect()
        };
        assert_eq!(names(&mut ddl).await, ["kept"]);
        let mut update = pin!(writer.add("t", 1, 1));
        assert_waits(&mut update).await;

        ddl.rollback_to(savepoint).await.unwrap();
        assert_eq!(update.await.unwrap(), Some(11));
        ddl.commit().await.unwrap();
        assert_eq!(names(&mut Txn::begin(primary)).await, ["kept", "t"]);
    });
}

#[test]
fn two_writers_that_both_want_the_whole_table_deadlock() {
    small_and_large(async |primary| {
        let (mut a, mut b) = (Txn::begin(primary), Txn::begin(primary));
        a.add("t", 1, 1).await.unwrap();
        b.add("t", 2, 1).await.unwrap();
        let mut truncate = pin!(a.create("t"));
        assert_waits(&mut truncate).await;
        assert_eq!(code(b.add("t", 1, 1).await), "40P01");
        drop(b);
        truncate.await.unwrap();
    });
}

#[test]
fn a_writer_passes_waiting_ddl_rather_than_deadlock() {
    small_and_large(async |primary| {
        create_with(primary, "u", &[(1, 10)]).await;
        let (mut a, mut b, mut ddl) = (Txn::begin(primary), Txn::begin(primary), Txn::begin(primary));
        a.add("t", 1, 1).await.unwrap();
        b.add("u", 1, 1).await.unwrap();
        let (mut truncate, mut behind_ddl) = (pin!(ddl.create("t")), Box::pin(b.add("t", 2, 1)));
        assert_waits(&mut truncate).await;
        assert_waits(&mut behind_ddl).await;
        let mut behind_b = pin!(a.add("u", 1, 1));
        assert_waits(&mut behind_b).await;

        assert_eq!(behind_ddl.await.unwrap(), Some(21));
        b.commit().await.unwrap();
        assert_eq!(behind_b.await.unwrap(), Some(12));
    });
}

#[test]
fn ddl_that_gives_up_waiting_holds_no_one_back() {
    story(SMALL, async |primary| {
        let (mut early, mut ddl) = (Txn::begin(primary), Txn::begin(primary));
        early.add("t", 1, 1).await.unwrap();
        let savepoint = ddl.savepoint();
        assert_waits(&mut pin!(ddl.create("t"))).await;
        ddl.rollback_to(savepoint).await.unwrap();
        assert_eq!(Txn::begin(primary).add("t", 2, 1).await.unwrap(), Some(21));
    });
}

#[test]
fn ddl_reads_the_last_writer_even_if_that_is_not_yet_durable_or_in_its_snapshot() {
    small_and_large(async |primary| {
        let (mut writer, mut ddl) = (Txn::begin(primary), Txn::try_begin(primary, Isolation::RepeatableRead).unwrap());
        ddl.view().await.unwrap();
        writer.add("t", 1, 1).await.unwrap();
        writer.inner.commit().await.unwrap();
        let table = ddl.writer().lock_table("t", TableLock::Exclusive).await.unwrap().unwrap();
        assert_eq!(scan(&*ddl.writer().newest_view().await.unwrap(), table.id).unwrap()[0], (1, 11));
    });
}

#[test]
fn repeatable_read_cannot_write_a_table_that_was_redefined_since_its_snapshot() {
    small_and_large(async |primary| {
        let mut txn = Txn::try_begin(primary, Isolation::RepeatableRead).unwrap();
        txn.view().await.unwrap();
        create_with(primary, "t", &[]).await;
        assert_eq!(txn.rows("t").await.unwrap().len(), 3);
        assert_eq!(code(txn.insert("t", &[(7, 70)]).await), "40001");
    });
}

#[test]
fn a_name_is_not_new_once_its_table_is_committed_though_that_is_not_yet_durable() {
    story(SMALL, async |primary| {
        let [mut first, mut job, mut second] = [(); 3].map(|()| Txn::begin(primary));
        first.create("u").await.unwrap();
        let created_at = first.inner.commit().await.unwrap();
        job.insert("u", &[(1, 10)]).await.unwrap();
        assert!(second.writer().newest_view().await.unwrap().table("u").unwrap().is_none());
        assert!(second.writer().lock_new_name("u").await.unwrap().is_some());
        assert!(second.inner.rests_on() >= created_at);
        Txn::begin(primary).insert("u", &[(2, 20)]).await.unwrap();
    });
}
