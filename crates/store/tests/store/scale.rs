//! Measures what a store's work costs as its segments grow many, and as folds get more threads.
//! It checks answers and prints times, but asserts nothing about them.
//!
//! ```text
//! SEGMENTS=255,4000,100000 cargo test --release --workspace --test store scale:: -- --ignored --nocapture --test-threads 1
//! ```

use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use freshet_types::columnar::Wanted;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::{Change, KeyRange, Op, TableId};
use rand::prelude::*;

use crate::history::{History, ORDERS};
use crate::rig::{self, Rig, key};

/// Segments are tiny, so that finding them counts for more than reading them.
const ROWS_IN_SEGMENT: u64 = 64;
const SEGMENT_BYTES: u64 = 8 << 10;
const READS: u64 = 2000;

fn numbers_from(variable: &str, default: &str) -> Vec<u64> {
    let text = std::env::var(variable).unwrap_or_else(|_| default.into());
    text.split(',').map(|number| number.parse().expect("numbers with commas between")).collect()
}

/// Prints this thread's processor time for each of the `units` in `work`.
fn measure(name: &str, units: u64, work: impl FnOnce()) {
    let start = ThreadTime::now();
    work();
    report(name, units, start.elapsed());
}

fn report(name: &str, units: u64, time: Duration) {
    println!("  {name:<36}{:>10.1} µs", time.as_secs_f64() * 1e6 / units as f64);
}

fn changes(op: Op, table: TableId, keys: impl Iterator<Item = u64>) -> Vec<u8> {
    let (mut changes, mut row) = (Vec::new(), Vec::new());
    (0..16).for_each(|_| Field::Null.encode(&mut row));
    keys.for_each(|number| Change { op, table, key: &key(number), row: &row }.encode(&mut changes));
    changes
}

fn count_by_column(history: &History) -> u64 {
    let (snapshot, mut rows) = (history.store.snapshot(), 0);
    for range in snapshot.column_ranges(ORDERS, &KeyRange::default(), 4) {
        let mut scan = snapshot.scan_columns(ORDERS, &range, &Wanted::default());
        while let Some(count) = scan.advance(8192).unwrap() {
            rows += count as u64;
        }
    }
    rows
}

fn measure_reads(history: &History, segments: u64) {
    let (snapshot, rows, mut random) = (history.store.snapshot(), segments * ROWS_IN_SEGMENT, StdRng::seed_from_u64(1));
    measure("scan, for each segment", segments, || assert_eq!(count_by_column(history), rows));
    let anywhere = Vec::from_iter((0..READS).map(|_| key(random.random_range(0..rows - 50))));
    let get = |key: &Vec<u8>| assert!(snapshot.get(ORDERS, key).unwrap().is_some());
    measure("read by key, anywhere", READS, || anywhere.iter().for_each(get));
    let hot = || anywhere[..100].iter().cycle().take(READS as usize);
    measure("read by key, of 100 keys", READS, || hot().for_each(get));
    measure("first row from one of those", READS / 10, || {
        for start in hot().take(READS as usize / 10) {
            let range = KeyRange { start: start.clone(), end: None };
            assert_eq!(snapshot.scan(ORDERS, &range).unwrap().next().unwrap().unwrap().0, start);
        }
    });
}

/// Runs a vacuum that can fold all that has committed. Returns the processor time of all threads.
async fn vacuum(history: &History) -> Duration {
    let start = ProcessTime::now();
    history.store.flush().unwrap();
    history.store.vacuum().await.unwrap();
    start.elapsed()
}

async fn measure_one_table(rig: &Rig, segments: u64) {
    let mut history = History::new(rig.with_segments(SEGMENT_BYTES).with_memory(1 << 30).create());
    let job = |history: &mut History, op| {
        let xid = history.begin();
        for segment in 0..segments {
            // An update takes half of the rows, and reaches into the next segment.
            let (first, step) = if op == Op::Insert { (0, 1) } else { (ROWS_IN_SEGMENT / 2, 2) };
            let keys = (first..first + ROWS_IN_SEGMENT).step_by(step).map(|row| segment * ROWS_IN_SEGMENT + row);
            history.seal(xid, changes(op, ORDERS, keys.filter(|&key| key < segments * ROWS_IN_SEGMENT)));
        }
        history.commit(xid);
    };
    measure("seal, for each segment", segments, || job(&mut history, Op::Insert));
    vacuum(&history).await;
    assert_eq!(history.store.status().segments, segments);
    measure_reads(&history, segments);
    report("idle vacuum, for each segment", segments, vacuum(&history).await);
    job(&mut history, Op::Update);
    report("fold, for each segment", segments, vacuum(&history).await);
    assert!(history.store.status().folds > 0);
    assert_eq!(count_by_column(&history), segments * ROWS_IN_SEGMENT);
}

#[test]
#[ignore = "a benchmark"]
fn many_segments_in_one_table() {
    for segments in numbers_from("SEGMENTS", "255,4000,20000") {
        println!("{segments} segments");
        rig::on_rocks(async |rig| measure_one_table(rig, segments).await);
    }
}

#[test]
#[ignore = "a benchmark"]
fn many_tables_of_one_segment() {
    for tables in numbers_from("TABLES", "50,5000") {
        println!("{tables} tables");
        rig::on_rocks(async |rig| {
            let mut history = History::new(rig.with_segments(SEGMENT_BYTES).with_memory(1 << 30).create());
            let xid = history.begin();
            measure("seal, for each table", tables, || {
                for table in 0..tables {
                    history.seal(xid, changes(Op::Insert, TableId(ORDERS.0 + table), 0..ROWS_IN_SEGMENT));
                }
            });
            assert_eq!(history.store.status().segments, tables);
            report("idle vacuum, for each table", tables, vacuum(&history).await);
        });
    }
}

/// The store's memory decides how many threads fold.
#[test]
#[ignore = "a benchmark"]
fn folding_a_load_in_random_order() {
    const ROWS: u64 = 100_000;
    for (segments, megabytes) in numbers_from("LOADS", "32,128")
        .into_iter()
        .flat_map(|segments| numbers_from("MEGABYTES", "256,512,1280,4096").into_iter().map(move |it| (segments, it)))
    {
        rig::on_rocks(async |rig| {
            let mut history = History::new(rig.with_segments(16 << 20).with_memory(megabytes << 20).create());
            let (xid, mut random) = (history.begin(), StdRng::seed_from_u64(1));
            let start = (Instant::now(), ProcessTime::now());
            let sealing = ThreadTime::now();
            for _ in 0..segments {
                history.seal(xid, changes(Op::Insert, ORDERS, (0..ROWS).map(|_| random.random())));
            }
            let sealing = sealing.elapsed();
            let loaded = start.0.elapsed();
            history.commit(xid);
            vacuum(&history).await;
            let (wait, work) = (start.0.elapsed() - loaded, start.1.elapsed() - sealing);
            let left = history.store.status().segments;
            println!("{segments} segments, {megabytes} MB: {left} after {wait:.2?}, for {work:.2?} of processor time");
            assert_eq!(count_by_column(&history), segments * ROWS);
        });
    }
}
