//! A table that is copied in ranges, each its own transaction.

use freshet_store::DeferredCommit;
use freshet_types::database::View;
use freshet_types::{Change, Checksum, Lsn, Op, Progress, TableId, Xid, copy};

use crate::history::{History, ORDERS, changes, delete, update};
use crate::rig::on_both_engines;

fn begin_range(history: &mut History) -> Xid {
    let xid = history.begin();
    history.small(copy::begin_range(ORDERS, xid));
    xid
}

fn is_being_copied(history: &History) -> bool {
    history.store.snapshot().is_being_copied(ORDERS).unwrap()
}

#[test]
fn an_aborted_range_leaves_the_kept_copy_of_a_key_and_its_own_row_counts_for_nothing() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.small(copy::begin(ORDERS));
        let (kept, lost) = (begin_range(&mut history), begin_range(&mut history));
        history.stage(kept, [changes(Op::Copied, ORDERS, 0..2, "kept"), copy::end_range(ORDERS, kept)].concat());
        history.commit(kept);
        history.stage(lost, changes(Op::Copied, ORDERS, 1..3, "lost"));
        history.abort(lost);
        assert!(is_being_copied(&history));
        history.small(copy::end(ORDERS));
        assert!(!is_being_copied(&history));
        assert_eq!(history.rows(), ["kept"; 2]);
        history.collect().await;
        assert_eq!((history.store.count_versions(ORDERS).unwrap(), history.store.status().transactions), (2, 0));
    });
}

#[test]
fn a_table_is_whole_only_after_every_overdue_range_and_keeps_its_deletes_until_then() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.small(copy::begin(ORDERS));
        history.small([delete(0..1), update(1..2, "streamed")].concat());
        history.collect().await;
        let ranges = Vec::from_iter((0..3).map(|number| {
            let xid = begin_range(&mut history);
            let rows =
                [changes(Op::Copied, ORDERS, number..number + 2, "copied"), copy::end_range(ORDERS, xid)].concat();
            let (start, last) = (history.reserve(rows.len()), Progress { through: history.end, checksum: Checksum(7) });
            history.reserve(1);
            assert!(history.store.defer_commit(DeferredCommit { xid, at: history.end, last }).unwrap());
            (xid, start, rows)
        }));
        history.small(copy::end(ORDERS));
        for (earlier, (xid, start, rows)) in ranges.into_iter().enumerate().rev() {
            history.collect().await;
            history = History::new(rig.crash(history.store));
            assert_eq!((history.store.overdue_commits().len(), is_being_copied(&history)), (earlier + 1, true));
            assert!(history.store.base_backup(&rig.path("backup")).is_err());
            history.store.stage(xid, start, &rows).unwrap();
            history.commit(xid);
        }
        assert!(!is_being_copied(&history));
        assert_eq!(history.rows(), ["streamed", "copied", "copied"]);
        history.store.base_backup(&rig.path("backup")).unwrap();
        assert_eq!(History::new(rig.open("backup")).rows(), history.rows());
    });
}

#[test]
fn any_number_of_tables_may_be_filled_before_the_catalog_names_them() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let tables = Vec::from_iter((0..200).map(|number| TableId(Lsn::FIRST.0 + number)));
        history.small(tables.iter().copied().flat_map(copy::begin).collect());
        let (ended, hidden) = (tables[150], tables[151]);
        history.small([ended, hidden].map(|table| changes(Op::Copied, table, 0..3, "copied")).concat());
        history.small(copy::end(ended));
        history.collect().await;
        let snapshot = history.store.snapshot();
        assert!(tables.iter().all(|&table| snapshot.is_being_copied(table).unwrap() == (table != ended)));
        assert_eq!([ended, hidden].map(|table| history.store.count_versions(table).unwrap()), [0, 3]);
    });
}

#[test]
fn a_copy_that_format_7_began_ends_with_its_one_transaction() {
    on_both_engines(async |rig| {
        let (mut history, mut begin) = (History::new(rig.create()), Vec::new());
        let xid = history.begin();
        let (key, row) = (&ORDERS.0.to_be_bytes(), &xid.0.0.to_be_bytes());
        Change { op: Op::Insert, table: TableId::COPIES, key, row }.encode(&mut begin);
        history.small([begin, delete(0..1)].concat());
        history.collect().await;
        assert!(is_being_copied(&history));
        history.stage(xid, [changes(Op::Copied, ORDERS, 0..2, "copied"), copy::end(ORDERS)].concat());
        history.commit(xid);
        assert!(!is_being_copied(&history));
        assert_eq!(history.rows(), ["copied"]);
    });
}
