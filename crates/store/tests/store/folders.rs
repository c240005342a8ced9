//! Folds that several threads prepare show the same rows, however they end, and leave no file behind.

use std::pin::pin;

use freshet_types::{Op, TableId};
use futures::poll;
use tokio::task::yield_now;

use crate::history::{History, ORDERS, changes, delete, rows_of};
use crate::rig::{self, Rig, on_both_engines};

const SEGMENT_BYTES: u64 = 2 << 10;
const TABLES: [TableId; 2] = [ORDERS, TableId(ORDERS.0 + 1)];
const ROWS: u64 = 1200;
const PARTS: u64 = 12;

/// Loads both tables in segments that all overlap. Small commits then delete some orders, and
/// replace others. Returns each table's rows.
fn load(history: &mut History) -> [Vec<String>; 2] {
    let xid = history.begin();
    for (table, part) in TABLES.into_iter().flat_map(|table| (0..PARTS).map(move |part| (table, part))) {
        let row = |number: u64| changes(Op::Insert, table, number..number + 1, &format!("row {number}"));
        history.seal(xid, (part..ROWS).step_by(PARTS as usize).flat_map(row).collect());
    }
    history.commit(xid);
    let mut expected = TABLES.map(|_| Vec::from_iter((0..ROWS).map(|number| format!("row {number}"))));
    history.small(changes(Op::Update, ORDERS, 700..900, "replaced"));
    expected[0][700..900].fill("replaced".into());
    history.small(delete(300..500));
    expected[0].drain(300..500);
    history.store.flush().unwrap();
    expected
}

fn all_rows(history: &History) -> [Vec<String>; 2] {
    TABLES.map(|table| rows_of(&history.store.snapshot(), table))
}

fn files(rig: &Rig) -> u64 {
    let names = rig.env().disk.list(&rig.path("store")).unwrap();
    names.iter().filter(|name| name.starts_with("segment-")).count() as u64
}

async fn finish(rig: &Rig, history: &History, expected: &[Vec<String>; 2]) {
    assert_eq!(&all_rows(history), expected);
    history.collect().await;
    assert_eq!(&all_rows(history), expected);
    assert_eq!(files(rig), history.store.status().segments);
}

#[test]
fn a_fold_leaves_one_version_of_each_row_with_one_folder_or_with_many() {
    for memory_bytes in [32 << 10, 128 << 10, 16 << 20] {
        on_both_engines(async |rig| {
            let memory_bytes = if rig.machine.is_some() { memory_bytes } else { 16 << 20 };
            let rig = rig.with_segments(SEGMENT_BYTES).with_memory(memory_bytes);
            let mut history = History::new(rig.create());
            let expected = load(&mut history);
            finish(&rig, &history, &expected).await;
            assert_eq!(TABLES.map(|table| history.versions(table)), [ROWS - 200, ROWS]);
        });
    }
}

#[test]
fn a_power_cut_anywhere_in_a_parallel_fold_loses_no_row_and_brings_none_back() {
    let mut cuts = 0;
    for disk_writes in (1..2000).step_by(37) {
        rig::simulated(disk_writes, async |rig| {
            let rig = rig.with_segments(SEGMENT_BYTES);
            let mut history = History::new(rig.create());
            let (expected, machine) = (load(&mut history), rig.machine.as_ref().unwrap());
            machine.power_cut_after(disk_writes);
            cuts += u64::from(history.store.vacuum().await.is_err());
            machine.reprieve();
            history.store = rig.crash(history.store);
            finish(&rig, &history, &expected).await;
        });
    }
    assert!(cuts > 20, "only {cuts} folds were cut short");
}

#[test]
fn a_vacuum_that_is_cancelled_removes_the_files_that_were_prepared_ahead() {
    let mut most_unnamed = 0;
    for turns in (1..150).step_by(7) {
        rig::simulated(turns, async |rig| {
            let rig = rig.with_segments(SEGMENT_BYTES);
            let mut history = History::new(rig.create());
            let expected = load(&mut history);
            {
                let mut vacuum = pin!(history.store.vacuum());
                for _ in 0..turns {
                    if poll!(&mut vacuum).is_ready() {
                        break;
                    }
                    yield_now().await;
                }
                most_unnamed = most_unnamed.max(files(&rig) - history.store.status().segments);
            }
            finish(&rig, &history, &expected).await;
        });
    }
    assert!(most_unnamed > 16, "at most {most_unnamed} files had no name");
}
