//! A statement locks rows without reading them again, unless someone has written near them since its view.

use freshet_types::database::KeyedRow;
use freshet_types::{Lsn, Op, SqlResult};

use crate::harness::*;

/// Locks row 1, which held 10 in the view at `seen`, and returns what it holds now.
async fn lock_as_seen(txn: &mut Txn, seen: Lsn) -> SqlResult<Vec<i64>> {
    let table = txn.table("t").await?;
    let locked = txn.writer().lock_rows(table, seen, vec![keyed(1, 10)], &|_| Ok(true)).await?;
    Ok(locked.iter().map(|KeyedRow { row, .. }| value_of(row)).collect())
}

#[test]
fn a_commit_between_the_view_and_the_lock_is_noticed() {
    small_and_large(async |primary| {
        create_with(primary, "t", &[(1, 10)]).await;
        let (mut job, mut other) = (Txn::begin(primary), Txn::begin(primary));
        let view = job.view().await.unwrap();
        other.add("t", 1, 5).await.unwrap();
        let at = other.commit().await.unwrap();
        Txn::begin(primary).inner.view(at).await.unwrap();
        assert_eq!(lock_as_seen(&mut job, view.lsn()).await.unwrap(), [15]);
    });
}

#[test]
fn a_lock_that_is_only_in_the_store_is_waited_for() {
    story(LARGE, async |primary| {
        create_with(primary, "t", &[(1, 10)]).await;
        let (mut job, mut other) = (Txn::begin(primary), Txn::begin(primary));
        other.add("t", 1, 5).await.unwrap();
        wait_until_staged(&mut other).await;
        let view = job.view().await.unwrap();
        let mut locking = Box::pin(lock_as_seen(&mut job, view.lsn()));
        assert_waits(&mut locking).await;
        other.commit().await.unwrap();
        assert_eq!(locking.await.unwrap(), [15]);
    });
}

#[test]
fn a_row_that_was_inserted_and_staged_is_still_new_when_it_is_updated() {
    story(LARGE, async |primary| {
        create_with(primary, "t", &[]).await;
        let mut job = Txn::begin(primary);
        job.insert("t", &[(1, 10)]).await.unwrap();
        wait_until_staged(&mut job).await;
        job.add_where("t", |_| true, 5).await.unwrap();
        let (table, at) = (job.table("t").await.unwrap(), job.commit().await.unwrap());
        Txn::begin(primary).inner.view(at).await.unwrap();
        let (_, newest) = primary.store().newest(table).find(&1u64.to_be_bytes()).unwrap().committed.unwrap();
        assert_eq!((newest.op, value_of(&newest.row)), (Op::Insert, 15));
    });
}

#[test]
fn a_view_of_one_table_waits_for_commits_to_that_table_and_no_other() {
    for large_bytes in [SMALL, LARGE] {
        story(large_bytes, async |primary| {
            create_with(primary, "quiet", &[(1, 10)]).await;
            let (mut job, mut other) = (Txn::begin(primary), Txn::begin(primary));
            let (quiet, busy) = (job.table("quiet").await.unwrap(), job.table("t").await.unwrap());
            assert_eq!(job.rows("quiet").await.unwrap(), [(1, 10)]);
            other.add("t", 1, 5).await.unwrap();
            let at = other.inner.commit().await.unwrap();

            // A large transaction counts as having written every table.
            let early = job.inner.view_of(quiet, at).await.unwrap();
            assert_eq!(early.lsn() < at, large_bytes == SMALL);
            let view = job.inner.view_of(busy, at).await.unwrap();
            assert_eq!(value_of(&view.get(busy, &1u64.to_be_bytes()).unwrap().unwrap()), 15);
        });
    }
}

/// Rolling back waits for every batch that is under way.
async fn wait_until_staged(txn: &mut Txn) {
    let savepoint = txn.savepoint();
    txn.insert("t", &[(99, 0)]).await.unwrap();
    txn.rollback_to(savepoint).await.unwrap();
}
