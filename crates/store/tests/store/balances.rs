//! Who counts a table that is due for it, and who waits.

use freshet_store::{Standing, Store};
use freshet_types::balance::Entry;
use freshet_types::database::View;
use freshet_types::{Change, Op, SqlResult, TableState};

use crate::history::{History, ORDERS, define, insert};
use crate::rig::on_both_engines;

/// A store whose only table has so many rows, and has had its key's index rebuilt since the last count.
fn with_suspect_table(store: Store, rows: u64) -> Store {
    let mut history = History::new(store);
    history.small(define("orders", Some(ORDERS)));
    history.small(insert(0..rows, &"x".repeat(200)));
    let entries = [Entry::Open { is_filling: false }, Entry::Add(rows as i64), Entry::Recount];
    history.reserve(100);
    let balances = history.store.balances();
    balances.watch();
    balances.add_entries(history.end, &entries.map(|entry| (ORDERS, entry)));
    history.store.apply(&balances.take_commits(history.end)).unwrap();
    history.publish();
    history.store
}

fn read(view: &impl View) -> SqlResult<()> {
    view.check_available(&view.table("orders")?.unwrap())
}

#[test]
fn a_reader_counts_a_tiny_table_itself() {
    on_both_engines(async |rig| {
        let store = with_suspect_table(rig.create(), 10);
        assert_eq!((read(&store.snapshot()), store.balances().tables(Standing::Counted)), (Ok(()), vec![ORDERS]));
    });
}

#[test]
fn a_reader_leaves_any_other_to_the_counter_and_can_then_use_its_snapshot() {
    on_both_engines(async |rig| {
        let store = with_suspect_table(rig.create(), 50_000);
        let snapshot = store.snapshot();
        assert!(TableState::is_counting(&read(&snapshot).unwrap_err()));
        assert_eq!(store.balances().tables(Standing::Suspect), [ORDERS]);
        let mut count = store.snapshot().count(ORDERS).unwrap().unwrap();
        while count.step() {}
        assert_eq!(read(&snapshot), Ok(()));
    });
}

/// An update of a key that the store lacks adds a row, and a delete of one removes none.
#[test]
fn any_write_has_a_table_counted_again() {
    on_both_engines(async |rig| {
        let store = with_suspect_table(rig.create(), 10);
        let (balances, at) = (store.balances(), store.snapshot().lsn());
        for op in [Op::Update, Op::Delete] {
            balances.add_entries(at, &[(ORDERS, Entry::Open { is_filling: false })]);
            let mut changes = Vec::new();
            Change { op, table: ORDERS, key: b"unknown", row: &[] }.encode(&mut changes);
            balances.add_commit(at + 100, &changes).unwrap();
            assert_eq!(balances.tables(Standing::Written), [ORDERS], "after {op:?}");
        }
    });
}
