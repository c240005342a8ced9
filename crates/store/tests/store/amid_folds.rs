//! What reads cost while a fold moves rows out of the engine, and leaves tombstones in their place.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use cpu_time::ThreadTime;
use freshet_store::Snapshot;
use freshet_types::columnar::Wanted;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::{Change, KeyRange, Op};
use rust_rocksdb::perf::{PerfMetric, PerfStatsLevel, set_perf_stats, with_thread_local};

use crate::history::{History, ORDERS};
use crate::rig::{self, key};

fn invoices(op: Op, keys: Range<u64>, text_bytes: usize) -> Vec<u8> {
    let mut changes = Vec::new();
    for number in keys {
        let (mut row, text) = (Vec::new(), format!("{:032x}", xxhash_rust::xxh3::xxh3_128(&key(number))).repeat(10));
        Field::Int(number as i64).encode(&mut row);
        Field::Text(&text.as_bytes()[..text_bytes]).encode(&mut row);
        Change { op, table: ORDERS, key: &key(number), row: &row }.encode(&mut changes);
    }
    changes
}

fn range_of(keys: &Range<u64>) -> KeyRange {
    KeyRange { start: key(keys.start), end: Some(key(keys.end)) }
}

fn count_by_column(snapshot: &Snapshot, keys: &Range<u64>, in_any_order: bool) -> u64 {
    let query_bytes = Some(snapshot.estimate_bytes(ORDERS, &range_of(keys)));
    let (wanted, mut rows) = (Wanted { places: vec![0, 1], in_any_order, query_bytes, ..Wanted::default() }, 0);
    for range in snapshot.column_ranges(ORDERS, &range_of(keys), 16) {
        let mut scan = snapshot.scan_columns(ORDERS, &range, &wanted);
        while let Some(count) = scan.advance(8192).unwrap() {
            rows += count as u64;
        }
    }
    rows
}

fn count_by_row(snapshot: &Snapshot, range: &KeyRange, rows_max: u64) -> u64 {
    let mut scan = snapshot.scan(ORDERS, range).unwrap();
    (0..rows_max).take_while(|_| scan.next().unwrap().is_some()).count() as u64
}

/// Each kind of read that takes `keys`, all of which have rows, or ten rows at one of their ends.
type Read = (&'static str, fn(&Snapshot, &Range<u64>));
const READS: [Read; 6] = [
    ("by column", |snapshot, keys| assert_eq!(count_by_column(snapshot, keys, false), keys.end - keys.start)),
    ("in any order", |snapshot, keys| assert_eq!(count_by_column(snapshot, keys, true), keys.end - keys.start)),
    ("by row", |snapshot, keys| assert_eq!(count_by_row(snapshot, &range_of(keys), u64::MAX), keys.end - keys.start)),
    ("split", |snapshot, keys| assert!(snapshot.split(ORDERS, &range_of(keys), 16).len() > 1)),
    ("first ten", |snapshot, keys| {
        assert_eq!(count_by_row(snapshot, &KeyRange { start: key(keys.start), end: None }, 10), 10)
    }),
    ("last ten", |snapshot, keys| {
        let tail = snapshot.tail(ORDERS, &KeyRange { start: Vec::new(), end: Some(key(keys.end)) }, 10).unwrap();
        assert!((1..=10).contains(&count_by_row(snapshot, &tail, u64::MAX)));
    }),
];

/// How many tombstones this thread steps over in `read`.
fn tombstones_passed(read: impl FnOnce()) -> u64 {
    set_perf_stats(PerfStatsLevel::EnableCount);
    with_thread_local(|context| {
        read();
        context.metric(PerfMetric::InternalDeleteSkippedCount)
    })
}

/// A fold of so few rows ends with no compaction, so its tombstones stay.
#[test]
fn a_read_steps_over_few_more_tombstones_than_lie_in_its_own_range() {
    const ROWS: u64 = 12_000;
    rig::on_rocks(async |rig| {
        let mut history = History::new(rig.with_segments(128 << 10).with_memory(256 << 20).create());
        history.small(invoices(Op::Insert, 0..ROWS, 298));
        history.collect().await;
        history.store.snapshot().note_rows_scanned(ORDERS, u32::MAX.into());
        history.store.vacuum().await.unwrap();
        history.store.retire();
        let snapshot = history.store.snapshot();
        assert!(tombstones_passed(|| _ = count_by_column(&snapshot, &(0..ROWS), false)) >= ROWS, "there are none");
        let mut excesses = Vec::new();
        for (keys, (name, read)) in [6000..6400, 0..ROWS].iter().flat_map(|keys| READS.map(|read| (keys, read))) {
            let passed = tombstones_passed(|| read(&snapshot, keys));
            let passed_max = if name.ends_with("ten") { ROWS / 40 } else { 2 * (keys.end - keys.start) + ROWS / 3 };
            excesses.extend((passed > passed_max).then(|| format!("{name}, {keys:?}: {passed}")));
        }
        assert_eq!(excesses, [""; 0]);
    });
}

#[test]
fn a_small_report_leaves_its_regions_image_to_the_marker() {
    rig::simulated(1, async |rig| {
        let mut history = History::new(rig.with_segments(1 << 20).create());
        let xid = history.begin();
        history.seal(xid, invoices(Op::Insert, 0..4000, 298));
        history.commit(xid);
        history.small(invoices(Op::Update, 1000..1100, 298));
        let has_image = || history.store.status().mark_bytes > 0;
        assert_eq!((count_by_column(&history.store.snapshot(), &(900..1400), true), has_image()), (500, false));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!((has_image(), count_by_column(&history.store.snapshot(), &(900..1400), true)), (true, 500));
    });
}

#[test]
#[ignore = "a benchmark"]
fn reports_while_many_jobs_are_folded() {
    const ROWS: u64 = 32_000_000;
    const JOBS: u64 = 150;
    const JOB_ROWS: u64 = 20_000;
    const FIRST: u64 = ROWS - JOBS * JOB_ROWS;
    rig::on_rocks(async |rig| {
        let mut history = History::new(rig.with_segments(16 << 20).with_memory(4 << 30).create());
        let xid = history.begin();
        for first in (0..ROWS).step_by(50_000) {
            history.seal(xid, invoices(Op::Insert, first..first + 50_000, if first < FIRST { 0 } else { 298 }));
        }
        history.commit(xid);
        history.collect().await;
        let jobs = Vec::from_iter((0..JOBS).map(|_| history.begin()));
        for (step, (job, &xid)) in (0..40).flat_map(|step| (0..).zip(&jobs).map(move |job| (step, job))) {
            let first = FIRST + job * JOB_ROWS + step * JOB_ROWS / 40;
            history.seal(xid, invoices(Op::Update, first..first + JOB_ROWS / 40, 298));
        }
        jobs.into_iter().for_each(|xid| history.commit(xid));
        history.store.flush().unwrap();
        let measure = |state: &str, keys: Range<u64>| {
            println!("{state}, {} segments:", history.store.status().segments);
            for (name, read) in READS {
                let (snapshot, start) = (history.store.snapshot(), ThreadTime::now());
                let passed = tombstones_passed(|| read(&snapshot, &keys));
                println!("  {name:<14}{:>10.1} ms{passed:>12} tombstones", start.elapsed().as_secs_f64() * 1e3);
            }
        };
        measure("after the commits", ROWS - 200_000..ROWS - 100_000);
        history.store.snapshot().note_rows_scanned(ORDERS, ROWS);
        let mut vacuum = pin!(history.store.vacuum());
        // The vacuum stands still while it is not polled.
        while tombstones_passed(|| READS[2].1(&history.store.snapshot(), &(FIRST + 1_900_000..FIRST + 1_900_010))) == 0
        {
            assert!(futures::poll!(&mut vacuum).is_pending(), "the fold has ended unseen");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        measure("amid the fold", FIRST + 500_000..FIRST + 600_000);
        vacuum.await.unwrap();
        measure("at rest", FIRST + 1_500_000..FIRST + 1_600_000);
    });
}
