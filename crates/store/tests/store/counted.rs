//! A table with no key, whose rows that occur once are folded into segments.

use std::ops::Range;

use freshet_types::{Change, KeyRange, Op, Value, row};

use crate::history::{History, ORDERS};
use crate::rig::{self, key, on_both_engines};

fn counted(op: Op, numbers: Range<u64>) -> Vec<u8> {
    let mut changes = Vec::new();
    for number in numbers {
        let mut row = Vec::new();
        row::encode(&[Value::Int(number as i64)], &mut row);
        Change { op, table: ORDERS, key: &key(number), row: &row }.encode(&mut changes);
    }
    changes
}

/// Every way of scanning must agree on it.
fn count(history: &History) -> usize {
    let (snapshot, all) = (history.store.snapshot(), KeyRange::default());
    let mut rows = Vec::from_iter(rig::scan(&snapshot, ORDERS, &all).into_iter().map(|(_, row)| row));
    rows.sort();
    assert_eq!(rig::scan_in_any_order(&snapshot, ORDERS, &all, &[0]).expect("it has segments"), rows);
    rows.len()
}

async fn fold(history: &History) {
    history.store.snapshot().note_rows_scanned(ORDERS, 1 << 30);
    history.collect().await;
}

#[test]
fn later_increments_and_decrements_add_to_a_row_in_a_segment() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.with_segments(16 << 10).create());
        history.small(counted(Op::Increment, 0..1000));
        fold(&history).await;
        assert_eq!(count(&history), 1000);
        history.small([counted(Op::Decrement, 0..100), counted(Op::Increment, 999..1000).repeat(500)].concat());
        for _ in 0..3 {
            assert_eq!(count(&history), 1400);
            fold(&history).await;
        }
        assert_eq!(history.versions(ORDERS), 1400, "nothing is left of the deleted rows");
    });
}

#[test]
fn an_increment_stays_out_of_segments_while_an_earlier_one_may_yet_be_staged() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.with_segments(16 << 10).create());
        history.small(counted(Op::Increment, 0..1000));
        let (job, late) = (history.begin(), counted(Op::Increment, 1000..2000));
        let start = history.reserve(late.len());
        history.small(late.clone());
        fold(&history).await;
        history.store.stage(job, start, &late).unwrap();
        history.commit(job);
        assert_eq!(count(&history), 3000);
    });
}
